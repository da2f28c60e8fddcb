//! How much a witness sends on request. A request is a few bytes, and its answer may be a megabyte.
//!
//! Each peer has an equal share, so those who ask for everything keep nobody else waiting.

use hollowmere_network::{Budget, time::Instant};
use hollowmere_protocol::WitnessId;

/// For all peers together. Among 64 that is 138 kB a tick for each, and the rule against censorship
/// needs 125 kB: a batch in each of 21 lanes, from 22 honest holders.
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
