//! How much a witness sends on request. A request is a few bytes, and its answer may be a megabyte.
//!
//! An honest peer asks for little, or for much but seldom. So whoever has asked for little lately is
//! always served, and those who have asked for much share one budget.

use hollowmere_protocol::WitnessId;

const LITTLE_BYTES: usize = 100_000;
/// For each round.
const SHARED_BYTES: usize = 2_000_000;
const PEER_BYTES_MAX: usize = 1_500_000;

pub struct Serving {
    /// For each peer: in this round, and with earlier rounds fading.
    bytes: Vec<(usize, usize)>,
    round_bytes: usize,
}

impl Serving {
    pub fn new(witness_count: usize) -> Self {
        Self { bytes: vec![(0, 0); witness_count], round_bytes: 0 }
    }

    /// `for_vote` is for what a leader's proposal names, which all voters may need at once.
    pub fn allows(&self, peer: WitnessId, for_vote: bool) -> bool {
        let (in_round, lately) = self.bytes[usize::from(peer)];
        in_round <= PEER_BYTES_MAX
            && (for_vote || lately < LITTLE_BYTES || self.round_bytes < SHARED_BYTES)
    }

    pub fn count(&mut self, peer: WitnessId, byte_count: usize) {
        let (in_round, lately) = &mut self.bytes[usize::from(peer)];
        for count in [in_round, lately, &mut self.round_bytes] {
            *count += byte_count;
        }
    }

    pub fn next_round(&mut self) {
        self.bytes.iter_mut().for_each(|bytes| *bytes = (0, bytes.1 / 2));
        self.round_bytes = 0;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn twenty_one_who_ask_for_everything_get_little_and_keep_nobody_else_waiting() {
        let mut serving = Serving::new(64);
        for _ in 0..10 {
            for cheat in 0..21 {
                while serving.allows(cheat, false) {
                    serving.count(cheat, 10_000);
                }
            }
            assert!(serving.round_bytes < 4_200_000, "{} bytes", serving.round_bytes);
            assert!(serving.allows(40, false));
            serving.count(40, 30_000);
            serving.next_round();
        }
    }
}
