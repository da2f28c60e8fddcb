//! The actions that wait at a door.
//!
//! While there is room for all of them their order does not matter, and they wait in a plain queue.
//! Once there is not, all move into a [`Fair`] one before any is served, so coming first wins nothing.
//! They move many at a time, since that queue's nodes are then in the processor's cache.
//!
//! A queue that empties now and then holds a burst, and an action may wait in it for a tick and a
//! half. One that stays filled **stands**: more comes than the lane takes, and waiting would only
//! make everybody late. It then keeps half a tick's work for half a tick at most, and turns the rest
//! away, as in CoDel (Nichols and Jacobson, 2012).

use crate::Fair;
use hollowmere_host::time::Instant;
use hollowmere_protocol::Action;
use std::{collections::VecDeque, time::Duration};

/// In units of work. This bounds the queue's memory.
const WORK_MAX: u64 = 32_768;
/// A lane that is shut may open at any moment, so the door always holds this much for it.
const WORK_MIN: u64 = 4 * GRAIN;
/// Senders are weighed no finer than this, or the dearest actions would always be the ones to go.
const GRAIN: u64 = Action::WORK_MAX as u64;
/// A lane that is asked for more gets a larger share within so many ticks, if the cap has room.
const GROWING_TICKS: u32 = 5;
/// With more actions than this unserved, the door's own time is what is short.
const PLAIN_MAX: usize = 8_192;

pub trait Waiting {
    /// Its sender in a [`Fair`] queue.
    fn path(&self) -> [u64; 4];

    /// When its sender last had an action admitted. Of equals, whoever has gone without longest wins.
    fn served_at(&self) -> Instant;

    fn work(&self) -> u64;

    fn turn_away(self);
}

/// All in the fair queue came before all in the plain one. Each item comes with the time of its arrival.
pub struct Backlog<T> {
    tick_length: Duration,
    plain: VecDeque<(Instant, T)>,
    plain_work: u64,
    fair: Fair<(Instant, T), GRAIN>,
    /// When each item of the fair queue came, in that order.
    arrivals: VecDeque<(Instant, [u64; 4])>,
    /// When an item last found nothing waiting.
    empty_at: Instant,
    /// Until when it is remembered that the queue stood, and so that no larger share is coming.
    overloaded_until: Instant,
    /// The lane's largest room in this span of a tick, and in the one before.
    rooms: [u64; 2],
    span_ends_at: Instant,
}

impl<T: Waiting> Backlog<T> {
    pub fn new(tick_length: Duration) -> Self {
        Self {
            tick_length,
            plain: VecDeque::new(),
            plain_work: 0,
            fair: Fair::default(),
            arrivals: VecDeque::new(),
            empty_at: Instant::default(),
            overloaded_until: Instant::default(),
            rooms: [0; 2],
            span_ends_at: Instant::default(),
        }
    }

    pub fn work(&self) -> u64 {
        self.plain_work + self.fair.weight(&[])
    }

    /// The most room that the lane has lately had at once.
    pub fn next_room(&self) -> u64 {
        self.rooms[0].max(self.rooms[1])
    }

    pub fn push(&mut self, item: T, now: Instant) {
        if self.work() == 0 {
            self.empty_at = now;
        }
        self.plain_work += item.work();
        self.plain.push_back((now, item));
        let work_max = self.work_max(now);
        if self.plain.len() > PLAIN_MAX || self.work() > work_max {
            self.make_fair();
        }
        // Or room would be made by turning fresh items away, and then the stale ones would go too.
        self.drop_stale(now);
        while self.fair.weight(&[]) > work_max {
            let (_, item) = self.fair.pop_heaviest().expect("something has that weight");
            item.turn_away();
        }
    }

    /// To be called before [`Self::pop`], with the work and the number of items that could be served now.
    /// Returns whether some must wait for others.
    pub fn open(&mut self, room: u64, count: usize, now: Instant) -> bool {
        if now >= self.span_ends_at {
            (self.rooms, self.span_ends_at) = ([0, self.rooms[0]], now + self.tick_length);
        }
        self.rooms[0] = self.rooms[0].max(room.min(WORK_MAX));
        let count_max =
            self.plain.len() + if self.fair.is_empty() { 0 } else { self.arrivals.len() };
        if self.work() > room || count_max > count {
            self.make_fair();
        }
        self.drop_stale(now);
        !self.fair.is_empty()
    }

    /// The item whose turn it is, if it fits into `room`.
    pub fn pop(&mut self, room: u64) -> Option<T> {
        if let Some(work) = self.fair.next_cost() {
            return (work <= room).then(|| self.fair.pop())?.map(|(_, item)| item);
        }
        let (_, item) = self.plain.pop_front_if(|(_, item)| item.work() <= room)?;
        self.plain_work -= item.work();
        Some(item)
    }

    fn drop_stale(&mut self, now: Instant) {
        // A lane gets new room three times a tick, so even in half a tick each action has had a chance.
        let stands = self.work() > 0 && self.stands(now);
        if stands {
            self.overloaded_until = now + self.tick_length * GROWING_TICKS;
        }
        let wait_max = if stands { self.tick_length / 2 } else { self.tick_length * 3 / 2 };
        let is_stale = |came_at: Instant| came_at + wait_max <= now;
        while let Some((_, path)) = self.arrivals.pop_front_if(|(came_at, _)| is_stale(*came_at)) {
            if let Some((_, item)) = self.fair.pop_if(&path, |(came_at, _)| is_stale(*came_at)) {
                item.turn_away();
            }
        }
        if self.fair.is_empty() {
            self.arrivals.clear();
        }
    }

    fn stands(&self, now: Instant) -> bool {
        let halves = if now < self.overloaded_until { 3 } else { 2 * GROWING_TICKS };
        now >= self.empty_at + self.tick_length * halves / 2
    }

    fn work_max(&self, now: Instant) -> u64 {
        if self.stands(now) {
            (self.next_room() * 3 / 2).clamp(WORK_MIN, WORK_MAX)
        } else {
            WORK_MAX
        }
    }

    fn make_fair(&mut self) {
        self.plain_work = 0;
        for (came_at, item) in self.plain.drain(..) {
            let (path, rank) = (item.path(), item.served_at().as_ms());
            self.arrivals.push_back((came_at, path));
            self.fair.push_ranked(&path, rank, item.work(), (came_at, item));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A sender, and the item's number.
    impl Waiting for (u64, u64) {
        fn path(&self) -> [u64; 4] {
            [self.0; 4]
        }

        fn served_at(&self) -> Instant {
            Instant::default()
        }

        fn work(&self) -> u64 {
            GRAIN
        }

        fn turn_away(self) {
            panic!("{self:?} was turned away");
        }
    }

    fn serve(backlog: &mut Backlog<(u64, u64)>, count: usize) -> Vec<(u64, u64)> {
        backlog.open(count as u64 * GRAIN, usize::MAX, Instant::default());
        std::iter::from_fn(|| backlog.pop(GRAIN)).take(count).collect()
    }

    #[test]
    fn what_comes_behind_a_fair_queue_has_its_share_and_passes_nothing_of_its_own_sender() {
        let (mut backlog, now) = (Backlog::new(Duration::from_millis(600)), Instant::default());
        (0..6).for_each(|number| backlog.push((1, number), now));
        assert_eq!(serve(&mut backlog, 1), [(1, 0)]);
        backlog.push((2, 0), now);
        assert!(serve(&mut backlog, 2).contains(&(2, 0)));
        backlog.push((1, 6), now);
        assert_eq!(serve(&mut backlog, 9), [2, 3, 4, 5, 6].map(|number| (1, number)));
        assert_eq!(backlog.work(), 0);
    }
}
