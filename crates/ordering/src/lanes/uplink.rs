//! How much of this witness's lane really reaches its peers, if that is less than the door admits.
//!
//! A link may be far slower than its operator said. The peers' whole reports show that: they claim
//! more and more of the lane, yet the oldest batch that they lack grows older. A stall, a lost batch
//! or a recovery shows only one of the two. While most who report are behind in that way, the
//! door admits half of what arrives, so the queue drains. Then the limit rises, ever faster. A third
//! of liars cannot set the limit.
//!
//! Shutting the door is not enough. Late ticks make witnesses repeat their messages, and the repeats
//! alone can keep such a link full. So they are spaced by the time that the queue takes.

use super::BATCHES_MAX;
use crate::pace::ROUND;
use hollowmere_host::time::Instant;
use hollowmere_protocol::{Action, WitnessId};
use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

/// The batches of one seal may take half as long to leave on a link that is as fast as it should be.
const QUEUE_USUAL: Duration = Duration::from_millis(250);
/// A queue that grows by less may be jitter.
const GROWTH_MIN: Duration = Duration::from_millis(100);
/// Repeats are never further apart, so whole reports stay younger than [`REPORT_AGE_MAX`].
const DELAY_MAX: Duration = Duration::from_secs(3);
/// An older report says nothing of the link.
const REPORT_AGE_MAX: Duration = Duration::from_secs(5);
/// The longest action always fits.
const LIMIT_BYTES_MIN: usize = Action::WORK_MAX * Action::BYTES_PER_WORK;
const SENT_KEPT: u64 = 2 * BATCHES_MAX as u64;

#[derive(Default)]
pub struct Uplink {
    /// Oldest first.
    sent: VecDeque<Sent>,
    sent_bytes: u64,
    peers: BTreeMap<WitnessId, Peer>,
    /// The shortest to a quorum that was measured. It creeps up, since routes change.
    idle_round_trip: Option<Duration>,
    /// In bytes for a tick, and for how many ticks it has risen.
    limit: Option<(usize, usize)>,
    delay: Duration,
}

struct Sent {
    height: u64,
    at: Instant,
    bytes_before: u64,
}

/// What one whole report of a peer shows.
#[derive(Clone, Copy)]
struct Received {
    at: Instant,
    bytes: u64,
    /// By how much the oldest batch that the peer lacks is overdue.
    queue: Duration,
}

struct Peer {
    /// When it last lacked nothing old.
    level_at: Instant,
    /// Its first and its last report since.
    lagging: Option<(Received, Received)>,
    /// Whether those have shown a queue that moves and grows.
    is_behind: bool,
}

impl Uplink {
    pub fn handle_sent(&mut self, height: u64, byte_count: usize, at: Instant) {
        self.sent.retain(|it| it.height < height && height - it.height < SENT_KEPT);
        self.sent.push_back(Sent { height, at, bytes_before: self.sent_bytes });
        self.sent_bytes += byte_count as u64;
    }

    /// The peer has the lane up to `height`.
    pub fn handle_report(&mut self, from: WitnessId, height: u64, now: Instant) {
        let Some(round_trip) = self.idle_round_trip else { return };
        let lacked = self.sent.iter().find(|it| it.height > height);
        let Some(lacked) = lacked.filter(|it| now > it.at + round_trip + QUEUE_USUAL) else {
            self.peers.insert(from, Peer { level_at: now, lagging: None, is_behind: false });
            return;
        };
        let Some(peer) = self.peers.get_mut(&from) else { return };
        let queue = now - (lacked.at + round_trip);
        let last = Received { at: now, bytes: lacked.bytes_before, queue };
        let first = peer.lagging.map_or(last, |(first, _)| first);
        peer.lagging = Some((first, last));
        peer.is_behind |= last.bytes > first.bytes
            && last.queue > first.queue + GROWTH_MIN
            && (first.at + ROUND / 2..peer.level_at + REPORT_AGE_MAX).contains(&now);
    }

    /// Call it once in each tick, with the last `round_trip` that was measured to a quorum.
    pub fn handle_tick(
        &mut self,
        faults_max: usize,
        tick: Duration,
        round_trip: Duration,
        now: Instant,
    ) {
        let idle = self.idle_round_trip.map_or(round_trip, |it| round_trip.min(it + it / 128));
        self.idle_round_trip = Some(idle);
        let behind = self.peers.values().filter(|peer| peer.is_behind).filter_map(|peer| {
            let (first, last) = peer.lagging.filter(|(_, last)| now < last.at + REPORT_AGE_MAX)?;
            let tick_count = (last.at - first.at).div_duration_f64(tick);
            let rate = last.bytes.saturating_sub(first.bytes) as f64 / tick_count;
            Some((rate as usize, last.queue))
        });
        let (mut rates, mut queues): (Vec<_>, Vec<_>) = behind.unzip();
        rates.sort_unstable();
        queues.sort_unstable();
        // More than this are most of those who run, this witness included, and not only liars.
        let is_heard = |peer: &&Peer| {
            now < peer.lagging.map_or(peer.level_at, |(_, last)| last.at) + REPORT_AGE_MAX
        };
        let too_few = faults_max.max(self.peers.values().filter(is_heard).count().div_ceil(2));
        self.limit = match rates.get(too_few) {
            Some(rate) => Some((LIMIT_BYTES_MIN.max(rate / 2), 0)),
            None => self.limit.and_then(|(bytes, age)| {
                Some((bytes.checked_add(bytes.checked_mul(age)? / 256)?, age + 1))
            }),
        };
        // Other messages may still be queued once the batches are through, and pings show that.
        let queue = queues.iter().nth_back(too_few).copied().unwrap_or_default();
        let delay = queue.max(round_trip - idle);
        let is_full = self.limit.is_some() && delay > QUEUE_USUAL;
        self.delay = if is_full { delay.min(DELAY_MAX) } else { Duration::ZERO };
    }

    /// Of the batches for one tick.
    pub fn bytes_max(&self) -> usize {
        self.limit.map_or(usize::MAX, |(bytes, _)| bytes)
    }

    /// How long a message waits on a link that is full, or else zero. A repeat that comes sooner
    /// only queues behind its first copy.
    pub fn delay(&self) -> Duration {
        self.delay
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const UNLIMITED: (usize, u128) = (usize::MAX, 0);

    /// The limit and the delay among seven, after so many ticks with three batches of 10 kB each.
    /// `height` is what each peer reports in each tick.
    fn after(tick_count: u64, height: impl Fn(WitnessId, u64) -> u64) -> (usize, u128) {
        after_among(6, 2, tick_count, height)
    }

    fn after_among(
        peer_count: WitnessId,
        faults_max: usize,
        tick_count: u64,
        height: impl Fn(WitnessId, u64) -> u64,
    ) -> (usize, u128) {
        let (mut uplink, ms) = (Uplink::default(), Duration::from_millis);
        for tick in 1..=tick_count {
            for height in 3 * tick - 2..=3 * tick {
                uplink.handle_sent(height, 10_000, Instant::from_ms(200 * height));
            }
            let now = Instant::from_ms(600 * tick);
            (1..=peer_count).for_each(|peer| uplink.handle_report(peer, height(peer, tick), now));
            uplink.handle_tick(faults_max, ms(600), ms(200), now);
        }
        (uplink.bytes_max(), uplink.delay().as_millis())
    }

    /// From the third tick on, only one batch in three gets through.
    fn slow(tick: u64) -> u64 {
        (3 * tick).min(tick + 4)
    }

    #[test]
    fn a_queue_limits_the_door_to_half_of_what_arrives_whatever_two_liars_say() {
        for lie in [slow, |tick| 3 * tick, |tick| slow(tick).min(6 + tick / 5)] {
            let height = |peer, tick| if peer < 3 { lie(tick) } else { slow(tick) };
            assert_eq!(after(10, height), (5_000, 2_800));
        }
    }

    #[test]
    fn neither_liars_nor_lost_batches_nor_a_longer_route_limit_it() {
        assert_eq!(after(10, |peer, tick| if peer < 3 { slow(tick) } else { 3 * tick }), UNLIMITED);
        assert_eq!(after(10, |_, tick| 3 * tick.min(2)), UNLIMITED);
        assert_eq!(after(10, |_, tick| if tick < 4 { 6 } else { 3 * tick - 6 }), UNLIMITED);
        assert_eq!(after(15, |_, tick| if tick < 15 { 6 } else { 9 }), UNLIMITED);
    }

    #[test]
    fn a_dead_seat_of_four_hides_no_queue_and_lets_no_liar_feign_one() {
        assert_eq!(after_among(2, 1, 10, |_, tick| slow(tick)), (5_000, 2_800));
        assert_eq!(after_among(1, 1, 10, |_, tick| slow(tick)), UNLIMITED);
    }

    /// Known issue: see `journal/bugs/batches-full-links.md`.
    #[test]
    #[should_panic(expected = "a sound door still refuses")]
    fn the_door_takes_its_old_load_ten_seconds_after_a_dip() {
        let (bytes, _) = after(27, |_, tick| if tick < 10 { slow(tick) } else { 3 * tick });
        assert!(bytes >= 30_000, "a sound door still refuses");
    }

    #[test]
    fn the_limit_goes_once_the_queue_has() {
        assert_eq!(after(200, |_, tick| if tick < 10 { slow(tick) } else { 3 * tick }), UNLIMITED);
    }
}
