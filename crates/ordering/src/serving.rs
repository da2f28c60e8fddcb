//! How much a witness sends on request. A request is a few bytes, and its answer may be a megabyte.
//!
//! Each peer has an equal share, so those who ask for everything keep nobody else waiting.

use hollowmere_network::time::Instant;
use hollowmere_protocol::WitnessId;
use std::time::Duration;

/// For all peers together: half of a link of 1 Gbit/s.
const BYTES_PER_MS: u64 = 62_500;
/// What a peer may owe and still be served. With one batch on top, that is all that can be queued
/// ahead of a vote.
const CREDIT: Duration = Duration::from_millis(200);

pub struct Serving {
    /// By peer: when all that it was sent is paid for.
    paid_at: Vec<Instant>,
}

impl Serving {
    pub fn new(witness_count: usize) -> Self {
        Self { paid_at: vec![Instant::default(); witness_count] }
    }

    /// Whether the peer may have so many bytes, which are then charged to it.
    pub fn spend(&mut self, peer: WitnessId, byte_count: usize, now: Instant) -> bool {
        let peer_count = self.paid_at.len() as u64 - 1;
        let paid_at = &mut self.paid_at[usize::from(peer)];
        let is_allowed = *paid_at <= now + CREDIT;
        if is_allowed {
            let cost_ms = (byte_count as u64 * peer_count).div_ceil(BYTES_PER_MS);
            *paid_at = now.max(*paid_at) + Duration::from_millis(cost_ms);
        }
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn twenty_one_who_ask_for_everything_get_their_shares_and_keep_nobody_else_waiting() {
        let (mut serving, mut sent) = (Serving::new(64), 0);
        for now in (0..10_000).step_by(50).map(Instant::from_ms) {
            for cheat in 0..21 {
                while serving.spend(cheat, 10_000, now) {
                    sent += 10_000;
                }
            }
            assert!(serving.spend(40, 30_000, now));
        }
        assert!((180_000_000..215_000_000).contains(&sent), "{sent} bytes in 10 s");
    }
}
