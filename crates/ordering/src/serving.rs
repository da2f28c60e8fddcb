//! How much a witness sends on request. A request is a few bytes, and its answer may be a megabyte.
//!
//! Each peer has an equal share, so those who ask for everything keep nobody else waiting.

use crate::lanes::Batch;
use hollowmere_network::{Budget, time::Instant};
use hollowmere_protocol::{Founding, WitnessId};

/// For all peers together. Among 64 that is 138 kB a tick for each.
const BYTES_PER_S: u64 = 14_500_000;

pub struct Serving {
    /// By peer.
    budgets: Vec<Budget>,
}

impl Serving {
    pub fn new(witness_count: usize) -> Self {
        let share = BYTES_PER_S / (witness_count as u64 - 1);
        // The burst and one batch are all that can be queued ahead of a vote.
        Self { budgets: vec![Budget::per_second(share, share / 5); witness_count] }
    }

    /// How much of each lane a leader may count on voters to fetch in a tick, and voters may demand
    /// of a leader. As many honest peers hold a batch as lanes may cheat, so each lane has one
    /// peer's share. Copies and requests to liars waste up to two thirds of that.
    ///
    /// A fetcher's window is two batches, and no lane could move with less than one. From about
    /// 22 witnesses on, one is more than peers are sure to serve: see `journal/censorship.md`.
    pub fn assured_bytes(founding: &Founding) -> usize {
        let share = BYTES_PER_S / (founding.witnesses.len() as u64 - 1);
        let per_tick = share * u64::from(founding.tick_ms) / 1000;
        (per_tick as usize / 3).clamp(Batch::BYTES_MAX, 2 * Batch::BYTES_MAX)
    }

    /// Whether the peer may have so many bytes, which are then charged to it.
    pub fn spend(&mut self, peer: WitnessId, byte_count: usize, now: Instant) -> bool {
        let budget = &mut self.budgets[usize::from(peer)];
        let is_allowed = budget.debt(now).is_zero();
        if is_allowed {
            budget.spend(byte_count as u64, now);
        }
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn twenty_one_who_ask_for_everything_get_little_and_keep_nobody_else_waiting() {
        let mut serving = Serving::new(64);
        for tick_ms in (0..6_000).step_by(600) {
            let mut sent = 0;
            for now in (tick_ms..tick_ms + 600).map(Instant::from_ms) {
                for cheat in 0..21 {
                    while serving.spend(cheat, 10_000, now) {
                        sent += 10_000;
                    }
                }
            }
            assert!((21 * 125_000..4_200_000).contains(&sent), "{sent} bytes in a tick");
            assert!(serving.spend(40, 30_000, Instant::from_ms(tick_ms + 599)));
        }
    }
}
