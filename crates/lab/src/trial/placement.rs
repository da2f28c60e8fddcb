//! Where on this machine a trial's processes run: on which cores, and in which network.

use std::{
    io,
    process::{Child, Command},
};

use anyhow::{Result, ensure};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::packets::Namespace;

/// What is left out is as for the thread that starts the process.
#[derive(Clone, Default)]
pub struct Placement {
    pub cores: Option<CpuSet>,
    pub namespace: Option<Namespace>,
}

impl Placement {
    /// A child inherits both from the thread that starts it, so this one goes there for a moment.
    pub fn spawn(&self, command: &mut Command) -> io::Result<Child> {
        let own_cores = sched_getaffinity(None)?;
        sched_setaffinity(None, self.cores.as_ref().unwrap_or(&own_cores))?;
        let child = match &self.namespace {
            Some(namespace) => namespace.within(|| command.spawn()),
            None => command.spawn(),
        };
        sched_setaffinity(None, &own_cores)?;
        child
    }
}

/// Takes the last of the calling thread's cores away from it, and from all that it starts from now on.
pub fn reserve_cores(count: usize, key: &str) -> Result<CpuSet> {
    let mut others = sched_getaffinity(None)?;
    let all = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| others.is_set(core)));
    ensure!(
        count < all.len(),
        "`{key}` is {count}, and would leave the bots none of {} cores",
        all.len()
    );
    let mut reserved = CpuSet::new();
    for &core in all.iter().rev().take(count) {
        others.unset(core);
        reserved.set(core);
    }
    sched_setaffinity(None, &others)?;
    Ok(reserved)
}

#[cfg(test)]
mod tests {
    use rustix::process::Pid;

    use super::*;
    use crate::trial::machine::Owned;

    #[test]
    fn only_a_child_that_is_placed_on_reserved_cores_runs_there() {
        let all = sched_getaffinity(None).unwrap().count() as usize;
        let refusal = reserve_cores(all, "shared_cores").unwrap_err();
        assert!(refusal.to_string().contains("shared_cores"), "{refusal}");
        if all == 1 {
            return;
        }
        let reserved = reserve_cores(1, "shared_cores").unwrap();
        let [placed, other] = [Some(reserved), None].map(|cores| {
            let placement = Placement { cores, namespace: None };
            let child = Owned(placement.spawn(Command::new("sleep").arg("600")).unwrap());
            sched_getaffinity(Some(Pid::from_child(&child.0))).unwrap()
        });
        assert_eq!((placed, other.count() as usize), (reserved, all - 1));
        assert!((0..CpuSet::MAX_CPU).all(|core| !(placed.is_set(core) && other.is_set(core))));
    }
}
