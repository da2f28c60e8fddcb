//! Keeps this witness from queuing more on its links than they carry.
//!
//! A link may be far slower than its operator said, so each link tells its backlog and its pace. The
//! uplink is *full* once a queue stands on a link that every quorum needs. The door then admits only
//! what leaves in time, a leader passes no batches on, and repeats are spaced. A peer can slow only
//! its own link, so cheats begin none of that unless the quorum needs them.
//!
//! Late batches are asked for, and the answers make further batches late. So on a strained link a
//! peer gets a batch only if it still asks for it once an earlier copy would have arrived.

use crate::{lanes::Batch, pace::ROUND};
use hollowmere_host::time::Instant;
use hollowmere_network::Backlog;
use hollowmere_protocol::{EpochFounding, Hash, WitnessId};
use std::{collections::BTreeMap, time::Duration};

/// The batches of one seal may take half as long to leave on a link that is as fast as it should be.
const QUEUE_USUAL: Duration = Duration::from_millis(250);
const QUEUE_SHORT: Duration = Duration::from_millis(100);
/// The uplink stays full until its queue has been short, and the door has had room, for so long.
const FULL_MEMORY: Duration = Duration::from_secs(3);
/// Repeats are never put off for longer.
const DELAY_MAX: Duration = Duration::from_secs(3);
/// A short queue and a round trip, with a little to spare.
const COPY_TIME: Duration = Duration::from_millis(400);
/// Longer than any peer waits before it asks again.
const ASK_MEMORY: Duration = Duration::from_secs(10);

pub struct Uplink {
    quorum: usize,
    tick_length: Duration,
    /// Of the links that are up.
    backlogs: BTreeMap<WitnessId, Backlog>,
    full_until: Option<Instant>,
    /// When a peer first asked for a batch while its strained link had only a short queue.
    asked_at: BTreeMap<(WitnessId, Hash), Instant>,
}

impl Uplink {
    pub fn new(founding: &EpochFounding) -> Self {
        let (quorum, tick_length) = (founding.quorum(), founding.tick_length());
        let (backlogs, full_until, asked_at) = Default::default();
        Self { quorum, tick_length, backlogs, full_until, asked_at }
    }

    pub fn handle_backlogs(&mut self, backlogs: Vec<(WitnessId, Backlog)>, now: Instant) {
        self.backlogs = backlogs.into_iter().collect();
        self.asked_at.retain(|_, at| now < *at + ASK_MEMORY);
        self.full_until.take_if(|until| now >= *until);
        if self.queue() > if self.is_full() { QUEUE_SHORT } else { QUEUE_USUAL } {
            self.full_until = Some(now + FULL_MEMORY);
        }
    }

    /// The queues may be short only because the door holds back.
    pub fn handle_full_door(&mut self, now: Instant) {
        self.full_until = self.full_until.map(|_| now + FULL_MEMORY);
    }

    pub fn is_full(&self) -> bool {
        self.full_until.is_some()
    }

    /// On the slowest link that a quorum needs.
    fn queue(&self) -> Duration {
        let mut times = Vec::from_iter(self.backlogs.values().map(|it| it.time()));
        times.sort_unstable();
        times.get(self.quorum - 2).copied().unwrap_or_default()
    }

    /// Of the lane's batches for one tick: what leaves in half of it, and less the longer the queue.
    ///
    /// Each lane may have another slowest link, and a voter needs all lanes. So that link counts,
    /// down to a quarter of the room on those of a quorum, since its peer may be a cheat.
    pub fn bytes_max(&self) -> usize {
        let room = |it: &Backlog| it.room_within((self.tick_length / 2).saturating_sub(it.time()));
        let mut rooms = Vec::from_iter(self.backlogs.values().map(room));
        rooms.sort_unstable();
        match rooms.iter().nth_back(self.quorum - 2) {
            Some(of_a_quorum) if self.is_full() => rooms[0].max(of_a_quorum / 4),
            _ => usize::MAX,
        }
    }

    /// By how much to put repeats off. One that comes before a message and its answer are through
    /// their queues is sent in vain, and repeats alone can keep a thin link full.
    pub fn delay(&self) -> Duration {
        if self.is_full() { (ROUND + 2 * self.queue()).min(DELAY_MAX) } else { Duration::ZERO }
    }

    fn strained(&self, peer: WitnessId) -> Option<&Backlog> {
        let backlog = self.backlogs.get(&peer);
        backlog.filter(|it| self.is_full() || it.is_choked || it.time() > QUEUE_USUAL)
    }

    pub fn has_room(&self, peer: WitnessId) -> bool {
        self.strained(peer).is_none_or(|backlog| backlog.time() <= QUEUE_SHORT)
    }

    /// The peer asks for this batch, and perhaps for its ancestors. Returns whether to answer now.
    pub fn handle_asked(&mut self, peer: WitnessId, batch: &Batch, now: Instant) -> bool {
        self.strained(peer).is_none()
            || self.has_room(peer)
                && now >= *self.asked_at.entry((peer, batch.head.digest)).or_insert(now) + COPY_TIME
    }

    pub fn handle_answered(&mut self, peer: WitnessId, batch: &Batch) {
        self.asked_at.remove(&(peer, batch.head.digest));
        self.backlogs.entry(peer).and_modify(|backlog| backlog.bytes += batch.bytes.len());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{lanes::Head, testing::Scene};

    /// Links of 100 kB a second, each with a queue of so many milliseconds.
    fn tell(uplink: &mut Uplink, queues_ms: &[usize], at_ms: u64) {
        let backlog = |ms| Backlog { bytes: 100 * ms, bytes_per_s: 100_000, is_choked: false };
        let backlogs = (1..).zip(queues_ms.iter().map(backlog));
        uplink.handle_backlogs(backlogs.collect(), Instant::from_ms(at_ms));
    }

    fn among(witness_count: usize, queues_ms: &[usize]) -> Uplink {
        let mut uplink = Uplink::new(&Scene::of(witness_count).founding);
        tell(&mut uplink, queues_ms, 0);
        uplink
    }

    #[test]
    fn a_third_of_slow_links_limit_no_door_but_one_more_does() {
        let uplink = among(7, &[9_000, 9_000, 200, 0, 0, 0]);
        assert_eq!((uplink.bytes_max(), uplink.delay().as_millis()), (usize::MAX, 0));
        let uplink = among(7, &[9_000, 9_000, 300, 0, 0, 0]);
        assert_eq!((uplink.bytes_max(), uplink.delay().as_millis()), (0, 1_200));
    }

    #[test]
    fn a_dead_seat_of_four_hides_no_queue() {
        assert!(among(4, &[300, 0]).is_full());
    }

    #[test]
    fn a_full_uplinks_door_follows_the_slowest_link_down_to_a_quarter() {
        let mut uplink = among(4, &[300; 3]);
        for (slowest_ms, bytes_max) in [(0, 30_000), (50, 20_000), (9_000, 7_500)] {
            tell(&mut uplink, &[slowest_ms, 0, 0], 1_000);
            assert_eq!(uplink.bytes_max(), bytes_max);
        }
    }

    #[test]
    fn the_limit_lasts_while_the_door_holds_back_and_ends_three_seconds_later() {
        let mut uplink = among(4, &[2_000; 3]);
        for at_ms in (1_000..=20_000).step_by(1_000) {
            tell(&mut uplink, &[0; 3], at_ms);
            uplink.handle_full_door(Instant::from_ms(at_ms));
        }
        assert_eq!(uplink.bytes_max(), 30_000);
        tell(&mut uplink, &[50; 3], 23_000);
        assert_eq!((uplink.bytes_max(), uplink.delay()), (usize::MAX, Duration::ZERO));
    }

    #[test]
    fn a_strained_link_gets_no_copy_of_a_batch_that_may_be_on_its_way() {
        let (mut uplink, batch) = (among(4, &[0; 3]), Scene::new().batch(0, Head::default(), 1));
        assert!(uplink.handle_asked(1, &batch, Instant::default()));
        let answers = [1, 2, 3, 4, 5, 6].map(|step| {
            tell(&mut uplink, &[if step < 3 { 300 } else { 0 }; 3], 300 * step);
            let has_room = uplink.handle_asked(1, &batch, Instant::from_ms(300 * step));
            has_room.then(|| uplink.handle_answered(1, &batch)).is_some()
        });
        assert_eq!(answers, [false, false, false, false, true, false]);
    }
}
