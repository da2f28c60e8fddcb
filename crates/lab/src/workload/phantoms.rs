//! What `phantoms` changes in a workload.

use std::ops::Range;

use anyhow::{Result, ensure};

use super::Workload;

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

    pub(super) fn check_phantoms(self) -> Result<Self> {
        let Self { world, faults, follower, seatings, .. } = &self;
        if !world.phantoms {
            return Ok(self);
        }
        ensure!(world.witnesses >= 4, "`phantoms` needs at least 4 witnesses");
        ensure!(
            faults.is_empty() && follower.is_none() && seatings.change_count() == 0,
            "`phantoms` does not go with a fault, a follower or `sizes`"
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
        Ok(self)
    }
}
