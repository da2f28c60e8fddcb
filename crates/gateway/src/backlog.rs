//! The actions that wait at a door.
//!
//! While there is room for all of them their order does not matter, and they wait in a plain queue.
//! Once there is not, all move into a [`Fair`] one before any is served, so coming first wins nothing.
//!
//! An action waits for a tick and a half at most. Once one has had to be turned away, the door is
//! **overloaded**, and holds no more than its lane takes in a tick. The rest is turned away at once,
//! and does not add a standing queue to the wait of those that get in.

use crate::Fair;
use hollowmere_host::time::Instant;
use std::{collections::VecDeque, time::Duration};

/// In units of work. This bounds the queue's memory.
const WORK_MAX: u64 = 32_768;
/// A lane that is shut may open at any moment, so the door always holds this much for it.
const WORK_MIN: u64 = 1_024;
/// With more actions than this unserved, the door's own time is what is short.
const PLAIN_MAX: usize = 8_192;

pub trait Waiting {
    /// Its sender in a [`Fair`] queue.
    fn path(&self) -> [u64; 4];

    fn work(&self) -> u64;

    fn turn_away(self);
}

/// One of the two queues is always empty. Each item comes with its deadline.
pub struct Backlog<T> {
    tick_length: Duration,
    plain: VecDeque<(Instant, T)>,
    plain_work: u64,
    fair: Fair<(Instant, T)>,
    /// When each item of the fair queue must have left, in that order.
    deadlines: VecDeque<(Instant, [u64; 4])>,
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
            deadlines: VecDeque::new(),
            overloaded_until: Instant::default(),
            rooms: [0; 2],
            span_ends_at: Instant::default(),
        }
    }

    pub fn work(&self) -> u64 {
        self.plain_work + self.fair.weight(&[])
    }

    pub fn push(&mut self, item: T, now: Instant) {
        // A lane gets new room in every tick. This leaves time to share that out.
        let deadline = now + self.tick_length * 3 / 2;
        self.plain_work += item.work();
        self.plain.push_back((deadline, item));
        let work_max = self.work_max(now);
        if !self.fair.is_empty() || self.plain.len() > PLAIN_MAX || self.plain_work > work_max {
            self.make_fair();
        }
        while self.fair.weight(&[]) > work_max {
            let (_, item) = self.fair.pop_heaviest().expect("something has that weight");
            self.turn_away(item, now);
        }
    }

    /// To be called before [`Self::pop`], with the work and the number of items that could be served now.
    /// Returns whether some must wait for others.
    pub fn open(&mut self, room: u64, count: usize, now: Instant) -> bool {
        if now >= self.span_ends_at {
            (self.rooms, self.span_ends_at) = ([0, self.rooms[0]], now + self.tick_length);
        }
        self.rooms[0] = self.rooms[0].max(room.min(WORK_MAX));
        if self.plain_work > room || self.plain.len() > count {
            self.make_fair();
        }
        while let Some((_, path)) = self.deadlines.pop_front_if(|(deadline, _)| *deadline <= now) {
            if let Some((_, item)) = self.fair.pop_if(&path, |(deadline, _)| *deadline <= now) {
                self.turn_away(item, now);
            }
        }
        !self.fair.is_empty()
    }

    /// The item whose turn it is, if it fits into `room`.
    pub fn pop(&mut self, room: u64) -> Option<T> {
        if let Some((_, item)) = self.plain.pop_front_if(|(_, item)| item.work() <= room) {
            self.plain_work -= item.work();
            return Some(item);
        }
        self.fair.next_cost().filter(|&work| work <= room)?;
        self.fair.pop().map(|(_, item)| item)
    }

    fn work_max(&self, now: Instant) -> u64 {
        let next_room = self.rooms[0].max(self.rooms[1]);
        if now < self.overloaded_until { next_room.clamp(WORK_MIN, WORK_MAX) } else { WORK_MAX }
    }

    fn make_fair(&mut self) {
        self.plain_work = 0;
        for (deadline, item) in self.plain.drain(..) {
            let path = item.path();
            self.deadlines.push_back((deadline, path));
            self.fair.push(&path, item.work(), (deadline, item));
        }
    }

    fn turn_away(&mut self, item: T, now: Instant) {
        self.overloaded_until = now + 2 * self.tick_length;
        item.turn_away();
    }
}
