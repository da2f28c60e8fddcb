//! What `phantoms` changes in a workload.

use std::ops::Range;

use anyhow::{Result, ensure};

use super::{Fault, Harm, Who, Workload};

impl Workload {
    /// How many of these witnesses, from the first, have a process and a gateway of their own.
    pub fn real(&self, witness_count: usize) -> usize {
        if self.world.phantoms { 1 } else { witness_count }
    }

    /// The founding citizens that the real bots play. Phantoms play all later ones.
    pub fn bots_citizens(&self) -> Range<u32> {
        let lanes = if self.world.phantoms { self.world.witnesses as u32 } else { 1 };
        0..self.stuffers_citizens().start / lanes
    }

    pub(super) fn check_phantoms(mut self) -> Result<Self> {
        let Self { world, faults, follower, seatings, .. } = &self;
        if !world.phantoms {
            return Ok(self);
        }
        ensure!(world.witnesses >= 4, "`phantoms` needs at least 4 witnesses");
        ensure!(
            follower.is_none() && seatings.change_count() == 0,
            "`phantoms` does not go with a follower or `sizes`"
        );
        let stops_the_real_one = |Fault { harm, who, .. }: &Fault| {
            matches!(harm, Harm::Kill | Harm::PowerLoss | Harm::Pause | Harm::Wipe)
                && *who == Who::Ids(vec![0])
        };
        ensure!(
            faults.iter().all(stops_the_real_one),
            "with `phantoms`, a fault is a kill, a power_loss, a pause or a wipe of `ids = [0]`"
        );
        ensure!(world.share_history.is_none(), "phantoms share no history");
        ensure!(
            world.machine_cores.is_some() || world.tick_work.is_some(),
            "`phantoms` needs `machine_cores` or `tick_work`"
        );
        ensure!(
            self.most_online() <= self.bots_citizens().end,
            "with `phantoms`, each witness needs `online` citizens of its own"
        );
        self.phantoms_phases = self.phases.clone();
        // Players leave a witness that has stopped, and these would have nowhere to go.
        for phase in self.phases.iter_mut().filter(|_| !self.faults.is_empty()) {
            (phase.online, phase.spectators) = (0, 0);
            (phase.actions_per_s, phase.churn_per_s) = (0.0, 0.0);
        }
        Ok(self)
    }
}
