//! How much of this witness's lane really reaches its peers, if that is less than the door admits.
//!
//! A link may be far slower than its operator said. The peers' whole reports show that: they claim
//! more of the lane each time, but lack batches that left well over a round trip ago. While most of
//! the committee is behind in that way, the door admits three quarters of what arrives, so the queue
//! drains. Then the limit rises, ever faster. A third of liars can neither set it nor hide a queue.

use super::Batch;
use hollowmere_host::time::Instant;
use hollowmere_protocol::{Action, WitnessId};
use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

/// The batches of one seal may take half as long to leave on a link that is as fast as it should be.
const QUEUE_MAX: Duration = Duration::from_millis(250);
/// The longest action always fits.
const LIMIT_BYTES_MIN: usize = Action::WORK_MAX * Action::BYTES_PER_WORK;
/// After so long without a report, a peer no longer counts as behind.
const REPORT_AGE_MAX: Duration = Duration::from_secs(5);
const SENT_KEPT: usize = 2 * super::BATCHES_MAX;

#[derive(Default)]
pub struct Uplink {
    /// Oldest first.
    sent: VecDeque<Sent>,
    sent_bytes: u64,
    peers: BTreeMap<WitnessId, Peer>,
    /// In bytes for a tick, and for how many ticks it has risen.
    limit: Option<(usize, usize)>,
}

struct Sent {
    height: u64,
    at: Instant,
    bytes_before: u64,
}

/// How many of the lane's bytes a peer had, by its report of that time.
#[derive(Clone, Copy)]
struct Received {
    bytes: u64,
    at: Instant,
}

struct Peer {
    last: Received,
    /// The last report before it fell behind.
    behind_since: Option<Received>,
    /// When it last lacked nothing old.
    level_at: Option<Instant>,
}

impl Uplink {
    pub fn handle_sent(&mut self, batch: &Batch, now: Instant) {
        self.note_sent(batch.head.height, batch.bytes.len(), now);
    }

    fn note_sent(&mut self, height: u64, byte_count: usize, at: Instant) {
        self.sent.retain(|it| it.height < height && height - it.height < SENT_KEPT as u64);
        self.sent.push_back(Sent { height, at, bytes_before: self.sent_bytes });
        self.sent_bytes += byte_count as u64;
    }

    /// The peer has the lane up to `height`. `round_trip` is that of idle links.
    pub fn handle_report(
        &mut self,
        from: WitnessId,
        height: u64,
        round_trip: Duration,
        now: Instant,
    ) {
        let lacked = self.sent.iter().find(|it| it.height > height);
        let last =
            Received { bytes: lacked.map_or(self.sent_bytes, |it| it.bytes_before), at: now };
        let peer =
            self.peers.entry(from).or_insert(Peer { last, behind_since: None, level_at: None });
        let before = std::mem::replace(&mut peer.last, last);
        if lacked.is_none_or(|it| now <= it.at + round_trip + QUEUE_MAX) {
            (peer.behind_since, peer.level_at) = (None, Some(now));
        } else if last.bytes > before.bytes
            && peer.level_at.is_some_and(|at| now < at + REPORT_AGE_MAX)
        {
            // A peer that gets nothing, or catches up after an outage, says nothing of the link's speed.
            peer.behind_since.get_or_insert(before);
        }
    }

    /// Call it once in each tick.
    pub fn handle_tick(&mut self, witness_count: usize, tick: Duration, now: Instant) {
        let mut rates = Vec::from_iter(self.peers.values().filter_map(|peer| {
            let since = peer.behind_since.filter(|_| now < peer.last.at + REPORT_AGE_MAX)?;
            let byte_count = peer.last.bytes.saturating_sub(since.bytes) as f64;
            Some((byte_count * tick.div_duration_f64((peer.last.at - since.at).max(tick))) as usize)
        }));
        rates.sort_unstable();
        self.limit = match rates.get(witness_count / 2) {
            Some(rate) => Some((LIMIT_BYTES_MIN.max(rate / 4 * 3), 0)),
            None => self.limit.and_then(|(bytes, age)| {
                Some((bytes.checked_add(bytes.checked_mul(age)? / 256)?, age + 1))
            }),
        };
    }

    /// Of the batches for one tick.
    pub fn bytes_max(&self) -> usize {
        self.limit.map_or(usize::MAX, |(bytes, _)| bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Among seven, after ten ticks with three batches of 10 kB each. `height` is by peer and tick.
    fn limit(height: impl Fn(WitnessId, u64) -> u64) -> usize {
        let (mut uplink, ms) = (Uplink::default(), Duration::from_millis);
        for tick in 1..=10 {
            for height in 3 * tick - 2..=3 * tick {
                uplink.note_sent(height, 10_000, Instant::from_ms(200 * height));
            }
            let now = Instant::from_ms(600 * tick);
            (1..7).for_each(|peer| uplink.handle_report(peer, height(peer, tick), ms(200), now));
            uplink.handle_tick(7, ms(600), now);
        }
        uplink.bytes_max()
    }

    #[test]
    fn a_queue_limits_the_door_to_less_than_arrives_whatever_a_third_say() {
        assert_eq!(limit(|_, tick| tick), 7_500);
        assert_eq!(limit(|peer, tick| if peer < 3 { 3 * tick } else { tick }), 7_500);
        assert_eq!(limit(|peer, tick| if peer < 3 { tick / 5 } else { tick }), 7_500);
    }

    #[test]
    fn neither_liars_nor_lost_batches_limit_it() {
        assert_eq!(limit(|peer, tick| if peer < 3 { tick } else { 3 * tick - 1 }), usize::MAX);
        assert_eq!(limit(|_, tick| 3 * tick.min(2) - 1), usize::MAX);
        assert_eq!(limit(|_, tick| if tick < 10 { 1 } else { 9 }), usize::MAX);
    }
}
