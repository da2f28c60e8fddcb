//! The next change of size that the operators vote for, and when each came into force.

use hollowmere_protocol::{Epoch, Founding};

use super::Schedule;
use crate::workload::Seatings;

/// By their machines. One of the lists is empty.
pub struct Resizing {
    /// The epoch that votes.
    pub epoch: Epoch,
    pub added: Vec<usize>,
    pub removed: Vec<usize>,
}

impl Schedule {
    /// Each change is put to the vote once the one before is in force, until it is accepted.
    pub fn resizing(&self, seatings: &Seatings, chain: &Founding, now_ms: u64) -> Option<Resizing> {
        let epoch = chain.committees.newest().epoch();
        let is_due = now_ms >= self.start_ms && self.log.resized_ms.len() as u64 == epoch.0;
        let after = seatings.all().get(epoch.0 as usize + 1).filter(|_| is_due)?;
        let only_in = |one: &[usize], other: &[usize]| {
            one.iter().copied().filter(|it| !other.contains(it)).collect()
        };
        let before = seatings.of(epoch);
        Some(Resizing { epoch, added: only_in(after, before), removed: only_in(before, after) })
    }

    pub fn handle_sizes(&mut self, chain: &Founding, now_ms: u64) {
        let resized = chain
            .committees
            .iter()
            .filter_map(|it| it.next().filter(|next| next.size() != it.size()));
        let boundaries = resized.map(|committee| chain.boundary_ms(committee.first_tick()));
        self.log.resized_ms = boundaries.filter(|&at_ms| at_ms <= now_ms).collect();
    }
}
