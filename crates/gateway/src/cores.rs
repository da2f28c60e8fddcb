//! How busy the cores are on which this process may run, whoever keeps them so.

use std::{fs, num::NonZero, ops::RangeInclusive};

/// Hundredths of a second since the machine began, summed over those cores.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Times {
    all: u64,
    idle: u64,
    /// This process's part.
    own: u64,
    core_count: u64,
}

pub(crate) struct Cores {
    /// In a container, a quota may allow less than the cores have.
    allowed_count: u64,
    last: Option<Times>,
}

impl Cores {
    pub fn new() -> Self {
        let allowed_count = std::thread::available_parallelism().map_or(usize::MAX, NonZero::get);
        Self { allowed_count: allowed_count as u64, last: Times::read() }
    }

    /// Since the last call, from 0 to 1. Where the system does not tell, that is 0.
    pub fn take_busy_share(&mut self) -> f64 {
        let before = std::mem::replace(&mut self.last, Times::read());
        let times = before.zip(self.last);
        times.map_or(0.0, |(before, now)| now.busy_share_since(before, self.allowed_count))
    }
}

impl Times {
    fn read() -> Option<Self> {
        let read = |path| fs::read_to_string(path).ok();
        Self::parse(&read("/proc/stat")?, &read("/proc/self/status")?, &read("/proc/self/stat")?)
    }

    /// `proc(5)` describes the three files.
    fn parse(machine: &str, status: &str, process: &str) -> Option<Self> {
        let list = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:"))?;
        let allowed = list.trim().split(',').map(range).collect::<Option<Vec<_>>>()?;
        let user_and_system = process.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
        let own = user_and_system.map(|time| time.parse::<u64>().ok()).sum::<Option<_>>()?;
        let mut times = Self { own, ..Self::default() };
        for line in machine.lines().filter_map(|line| line.strip_prefix("cpu")) {
            let (core, line) = line.split_once(' ')?;
            if core.parse().is_ok_and(|core| allowed.iter().any(|it| it.contains(&core))) {
                // Without the time that a host took, most of which is the waking of idle cores.
                let kinds = line.split(' ').take(7).map(|time| time.parse::<u64>().ok());
                let kinds = kinds.collect::<Option<Vec<_>>>()?;
                times.all += kinds.iter().sum::<u64>();
                // A core that waits for a disk is idle too.
                times.idle += kinds.get(3..5)?.iter().sum::<u64>();
                times.core_count += 1;
            }
        }
        Some(times)
    }

    fn busy_share_since(self, before: Self, allowed_count: u64) -> f64 {
        let all = self.all.saturating_sub(before.all);
        if all == 0 || self.core_count != before.core_count {
            return 0.0;
        }
        let busy = all.saturating_sub(self.idle.saturating_sub(before.idle));
        let own = self.own.saturating_sub(before.own) * self.core_count / allowed_count;
        (busy.max(own) as f64 / all as f64).min(1.0)
    }
}

fn range(text: &str) -> Option<RangeInclusive<u32>> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    Some(first.parse().ok()?..=last.parse().ok()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of four cores the process may use three. It has run for `own` on them, and all else for `others`.
    fn times(own: u64, others: u64, idle: u64) -> Times {
        let machine = format!(
            "cpu  9 9 9 9 9 9 9 9 9 9\ncpu0 {own} 0 0 0 0 0 0 0 7 0\ncpu1 0 0 0 {} 0 0 0 0 0 0\n\
             cpu2 0 0 0 0 {idle} 0 0 0 0 0\ncpu3 0 0 {others} 0 0 0 0 {own} 0 0\nintr 5 5\n",
            1_000 * idle
        );
        let process = format!("7 (a) b) S 1 7 7 0 -1 0 5 0 0 0 {own} 0 0 0 20 0 9");
        Times::parse(&machine, "Name:\ta\nCpus_allowed_list:\t0,2-3\n", &process).unwrap()
    }

    #[test]
    fn the_share_is_of_the_allowed_cores_or_of_a_quota_that_is_fuller() {
        let (before, now) = (times(10, 10, 10), times(70, 40, 220));
        assert_eq!([3, 1].map(|quota| now.busy_share_since(before, quota)), [0.3, 0.6]);
        assert_eq!(before.busy_share_since(before, 3), 0.0, "a sandbox may count nothing");
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn this_machines_files_can_be_read() {
        assert!(Times::read().is_some_and(|times| times.core_count > 0));
    }
}
