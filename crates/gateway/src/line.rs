//! Those who wait for a place at a full gateway.
//!
//! A waiter holds no connection. It is told when to ask again, and keeps its turn for as long as it does.
//! Turns go by arrival, but one network gets only every [`SPACING`]th, so none can put a crowd
//! ahead of the next newcomer.
//!
//! A waiter is missed only while it could have been heard. A gateway that gets neither a hello nor a tick may be
//! paused or cut off, so no turn lapses in such a silence, and all begin anew after it.

use crate::Origin;
use foldhash::HashMap;
use hollowmere_host::time::Instant;
use hollowmere_protocol::{EntityId, api::Wait};
use std::{collections::VecDeque, time::Duration};

/// About 10 MB.
const LENGTH_MAX: usize = 1 << 16;
const SPACING: u64 = 8;
/// A waiter who was let in for a moment is not told when to return, and may try other gateways first.
const RESTORED_MS: u32 = 20_000;
const SWEEP: Duration = Duration::from_secs(1);
/// An estimate goes by about so many of the last seconds.
const MEMORY_S: f64 = 60.0;

/// An address, and the citizen whom it wants to follow.
pub type Waiter = (Origin, Option<EntityId>);

/// A stamp of [`Line::clock`], then the number of the arrival.
pub type Turn = (u64, u64);

#[derive(Default)]
pub struct Line {
    /// Sorted.
    order: VecDeque<(Turn, Waiter)>,
    /// Each waiter's turn, when it last came, and for how many milliseconds that keeps the turn.
    turns: HashMap<Waiter, (Turn, Instant, u32)>,
    /// Counts the arrivals that were not put back for their network.
    clock: u64,
    arrivals: u64,
    /// The latest stamp of each network that is in line.
    stamps: HashMap<u64, u64>,
    heard_at: Instant,
    swept_at: Instant,
    /// The places that would be free if nobody had left since then.
    free_before: i64,
    /// How many places have come free, and in how many seconds. Both fade.
    freed: f64,
    freed_in_s: f64,
}

impl Line {
    pub fn len(&self) -> usize {
        self.order.len()
    }

    /// How many are before this waiter, or would be if it came now.
    pub fn ahead_of(&self, waiter: Waiter) -> usize {
        self.rank(self.turn_of(waiter, false))
    }

    /// Gives the waiter a turn, or renews it. `free` places are there for those before it, and
    /// a negative number says how many must leave before one is.
    pub fn wait(&mut self, waiter: Waiter, goes_first: bool, free: i64, now: Instant) -> Wait {
        let turn = self.turn_of(waiter, goes_first);
        let ahead = self.rank(turn);
        let return_ms = return_ms(ahead as u32);
        if self.turns.insert(waiter, (turn, now, return_ms + Wait::GRACE_MS)).is_none() {
            self.order.insert(ahead, (turn, waiter));
            self.arrivals += 1;
            self.clock += u64::from(turn.0 == self.clock + 1);
            note_stamp(&mut self.stamps, waiter, turn);
            if self.order.len() > LENGTH_MAX {
                let (_, last) = self.order.pop_back().expect("the line is long");
                self.turns.remove(&last);
            }
        }
        Wait { ahead: ahead as u32, estimate_s: self.estimate_s(ahead, free), return_ms }
    }

    /// Keeps the waiter's turn, if it has one, for as long again as it was last told.
    pub fn renew(&mut self, waiter: Waiter, now: Instant) {
        self.turns.entry(waiter).and_modify(|(_, came_at, _)| *came_at = now);
    }

    /// For each hello and each new tick. A gap of over `gap_max` between two is a silence.
    pub fn hear(&mut self, gap_max: Duration, now: Instant) {
        if now > self.heard_at + gap_max {
            self.turns.values_mut().for_each(|(_, came_at, _)| *came_at = now);
        }
        self.heard_at = self.heard_at.max(now);
    }

    /// The waiter has a place, whether or not it stood in line.
    pub fn admit(&mut self, waiter: Waiter) -> Option<Turn> {
        let (turn, ..) = self.turns.remove(&waiter)?;
        let rank = self.rank(turn);
        self.order.remove(rank);
        if rank == 0 {
            self.clock = self.clock.max(turn.0);
        }
        self.free_before -= 1;
        Some(turn)
    }

    /// Undoes [`Self::admit`], unless the waiter has taken another turn.
    pub fn restore(&mut self, waiter: Waiter, turn: Turn, now: Instant) {
        if self.turns.entry(waiter).or_insert((turn, now, RESTORED_MS)).0 == turn {
            self.order.insert(self.rank(turn), (turn, waiter));
            self.free_before += 1;
        }
    }

    pub fn estimate_s(&self, ahead: usize, free: i64) -> Option<u32> {
        let needed = (ahead as i64 + 1 - free).max(0) as f64;
        let has_moved = self.freed >= 0.5;
        has_moved.then(|| (needed * self.freed_in_s / self.freed).ceil() as u32)
    }

    /// Drops those who did not come back, and measures the line's pace.
    pub fn sweep(&mut self, free: i64, now: Instant) {
        if self.order.is_empty() {
            self.stamps.clear();
            (self.freed, self.freed_in_s, self.free_before, self.swept_at) = (0.0, 0.0, free, now);
        }
        if now < self.swept_at + SWEEP {
            return;
        }
        let elapsed_s = (now - std::mem::replace(&mut self.swept_at, now)).as_secs_f64();
        let kept = MEMORY_S / (MEMORY_S + elapsed_s);
        let freed = free - std::mem::replace(&mut self.free_before, free);
        self.freed = (self.freed + freed as f64).max(0.0) * kept;
        self.freed_in_s = (self.freed_in_s + elapsed_s) * kept;
        self.turns.retain(|_, &mut (_, came_at, kept_ms)| {
            self.heard_at < came_at + Duration::from_millis(kept_ms.into())
        });
        self.order.retain(|(_, waiter)| self.turns.contains_key(waiter));
        self.stamps.clear();
        for &(turn, waiter) in &self.order {
            note_stamp(&mut self.stamps, waiter, turn);
        }
    }

    fn turn_of(&self, waiter: Waiter, goes_first: bool) -> Turn {
        if let Some(&(turn, ..)) = self.turns.get(&waiter) {
            return turn;
        }
        let earliest = if goes_first { 0 } else { self.clock + 1 };
        // Only one of a network goes first, since anybody can claim the right to.
        let spaced = self.stamps.get(&waiter.0.network()).map(|last| last + SPACING);
        (spaced.map_or(earliest, |stamp| stamp.max(self.clock + 1)), self.arrivals)
    }

    fn rank(&self, turn: Turn) -> usize {
        self.order.partition_point(|&(other, _)| other < turn)
    }
}

fn note_stamp(stamps: &mut HashMap<u64, u64>, (origin, _): Waiter, (stamp, _): Turn) {
    let latest = stamps.entry(origin.network()).or_default();
    *latest = stamp.max(*latest);
}

/// The front asks often, so that no place stays empty for long. A line of 5,000 opens 700 connections
/// a second, and the longest 3,200.
fn return_ms(ahead: u32) -> u32 {
    (Wait::RETURN_MS_MIN + 5 * ahead).min(8_000).max(ahead).min(Wait::RETURN_MS_MAX)
}
