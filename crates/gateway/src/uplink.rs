//! The machine's one link, which players share with the batches and votes for other witnesses.
//!
//! A link sends in the order of arrival, so a tick's updates, written all at once, would hold up the next votes for as
//! long as they take. The gateway therefore counts what both have sent, and writes only while the link's queue is short.

use hollowmere_host::{Budget, time::Instant};
use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

/// The longest queue that players' bytes may join. With less, a timer's lateness would leave the link idle.
const QUEUE_MS: u64 = 4;
/// Of the link's rate. Packets' headers and acknowledgements take the rest.
const PAYLOAD_PERCENT: u64 = 90;
/// Players give way to other witnesses up to this share, so that serving a snapshot cannot starve them.
const PEERS_PERCENT_MAX: u64 = 75;
const PEERS_BURST_MS: u64 = 100;

pub(crate) struct Uplink {
    link: Budget,
    peers: Budget,
    peer_bytes: Arc<AtomicU64>,
    /// The last reading of `peer_bytes`, and its time.
    counted: (u64, Instant),
}

impl Uplink {
    /// `peer_bytes` counts all that is sent to other witnesses.
    pub fn new(mbit_s: u32, peer_bytes: Arc<AtomicU64>) -> Self {
        let per_s = u64::from(mbit_s) * 125_000 * PAYLOAD_PERCENT / 100;
        Self {
            link: Budget::per_second(per_s, per_s * QUEUE_MS / 1000),
            peers: Budget::per_second(
                per_s * PEERS_PERCENT_MAX / 100,
                per_s * PEERS_BURST_MS / 1000,
            ),
            counted: (0, Instant::default()),
            peer_bytes,
        }
    }

    /// How long players' bytes have to wait.
    pub fn debt(&mut self, now: Instant) -> Duration {
        let total = self.peer_bytes.load(Relaxed);
        let (before, read_at) = std::mem::replace(&mut self.counted, (total, now));
        if total > before {
            let bytes = (total - before).min(self.peers.left(now));
            self.peers.spend(bytes, now);
            // Nothing says when they were sent, and after a long pause most have left.
            self.link.spend(bytes, read_at);
        }
        self.link.debt(now)
    }

    pub fn spend(&mut self, bytes: u64, now: Instant) {
        self.link.spend(bytes, now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Players have 10 MB to send on a link of 500 Mbit/s. Returns when they are done, and the longest
    /// queue on the link just after they wrote, both in ms.
    fn round(peer_bytes_at: impl Fn(u64) -> u64) -> (u64, u64) {
        const BYTES_PER_MS: u64 = 62_500;
        let peer_bytes = Arc::new(AtomicU64::new(0));
        let mut uplink = Uplink::new(500, peer_bytes.clone());
        let (mut pieces, mut queue, mut longest, mut ms) = (200, 0u64, 0, 0);
        while pieces > 0 {
            ms += 1;
            queue = queue.saturating_sub(BYTES_PER_MS) + peer_bytes_at(ms);
            peer_bytes.fetch_add(peer_bytes_at(ms), Relaxed);
            while pieces > 0 && uplink.debt(Instant::from_ms(ms)).is_zero() {
                uplink.spend(50_000, Instant::from_ms(ms));
                (pieces, queue) = (pieces - 1, queue + 50_000);
                longest = longest.max(queue / BYTES_PER_MS);
            }
        }
        (ms, longest)
    }

    #[test]
    fn updates_use_an_idle_link_and_join_no_long_queue_behind_batches() {
        let (done_ms, queue_ms) = round(|_| 0);
        assert!(done_ms <= 180 && queue_ms <= 5, "{done_ms} ms, {queue_ms} ms");
        let (done_ms, queue_ms) = round(|ms| if ms % 120 == 20 { 2_000_000 } else { 0 });
        assert!(done_ms <= 250 && queue_ms <= 5, "{done_ms} ms, {queue_ms} ms");
    }

    #[test]
    fn peers_that_fill_the_link_do_not_starve_the_players() {
        assert!(round(|_| 62_500).0 < 1_200);
    }
}
