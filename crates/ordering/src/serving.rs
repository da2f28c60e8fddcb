//! How much a witness sends on request. A request is a few bytes, and its answer may be a megabyte.
//!
//! Each peer has an equal share, so those who ask for everything keep nobody else waiting.

use hollowmere_protocol::WitnessId;

/// For all peers together: a sixth of a link of 1 Gbit/s.
const ROUND_BYTES: isize = 12_500_000;

pub struct Serving {
    share: isize,
    /// By peer. The answer that overdraws a credit is paid for in later rounds.
    credits: Vec<isize>,
}

impl Serving {
    pub fn new(witness_count: usize) -> Self {
        let share = ROUND_BYTES / (witness_count as isize - 1);
        Self { share, credits: vec![share; witness_count] }
    }

    /// Whether the peer may have so many bytes, which are then charged to it.
    pub fn spend(&mut self, peer: WitnessId, byte_count: usize) -> bool {
        let credit = &mut self.credits[usize::from(peer)];
        let is_allowed = *credit > 0;
        if is_allowed {
            *credit -= byte_count as isize;
        }
        is_allowed
    }

    pub fn next_round(&mut self) {
        for credit in &mut self.credits {
            *credit = (*credit + self.share).min(self.share);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn twenty_one_who_ask_for_everything_get_little_and_keep_nobody_else_waiting() {
        let (mut serving, mut sent) = (Serving::new(64), 0);
        for _ in 0..100 {
            for cheat in 0..21 {
                while serving.spend(cheat, 10_000) {
                    sent += 10_000;
                }
            }
            assert!(serving.spend(40, 30_000));
            serving.next_round();
        }
        assert!(sent < 100 * 4_200_000, "{sent} bytes");
    }
}
