//! A *round* takes a tick to all streams, one after the other, and is the measure of how loaded a gateway is.

use crate::{Delivered, Pace};
use hollowmere_host::time::Instant;
use hollowmere_protocol::Tick;
use std::{collections::VecDeque, time::Duration};

/// Under half a millisecond's work.
const STREAMS_AT_ONCE: usize = 32;

pub(super) struct Round<S> {
    pub began: Instant,
    /// `None` for a round of heartbeats.
    tick: Option<Tick>,
    /// Those whom it has not reached.
    order: VecDeque<S>,
    /// How many threads are serving some of the others.
    visitors: usize,
    done: Visited,
    /// Players inside who were waiting for a turn as it began.
    waiting: u64,
    /// For how long it was told to wait for the link, and until when. A thread that is starved waits longer than that.
    held: Duration,
    held_until: Instant,
    /// The same while the pace was still climbing to the link's rate. That is no sign of load, so it is not counted.
    excused: Duration,
}

/// What one thread has done for a few streams.
#[derive(Clone, Copy, Default)]
pub(super) struct Visited {
    pub pace: Pace,
    pub bytes: u64,
    pub dear_bytes: u64,
}

pub(super) struct Outcome<S> {
    /// `None` for a round of heartbeats.
    pub delivered: Option<Delivered>,
    pub pace: Pace,
    pub took: Duration,
    pub is_link_full: bool,
    pub unreached: VecDeque<S>,
}

impl<S> Round<S> {
    pub fn new(tick: Option<Tick>, order: VecDeque<S>, waiting: u64, now: Instant) -> Self {
        let (visitors, done, held, excused) = Default::default();
        Self { began: now, tick, order, visitors, done, waiting, held, held_until: now, excused }
    }

    pub fn has_streams_left(&self) -> bool {
        !self.order.is_empty()
    }

    pub fn is_over(&self) -> bool {
        self.order.is_empty() && self.visitors == 0
    }

    /// The next few. [`Self::handle_visited`] must follow.
    pub fn take(&mut self) -> Vec<S> {
        self.visitors += 1;
        self.order.drain(..STREAMS_AT_ONCE.min(self.order.len())).collect()
    }

    /// `rest` were taken, and not reached.
    pub fn handle_visited(&mut self, visited: Visited, rest: impl DoubleEndedIterator<Item = S>) {
        self.visitors -= 1;
        self.done.pace.add(visited.pace);
        self.done.bytes += visited.bytes;
        self.done.dear_bytes += visited.dear_bytes;
        rest.rev().for_each(|stream| self.order.push_front(stream));
    }

    pub fn hold(&mut self, debt: Duration, is_climbing: bool, now: Instant) {
        let held = if is_climbing { &mut self.excused } else { &mut self.held };
        *held += (now + debt) - self.held_until.max(now);
        self.held_until = self.held_until.max(now + debt);
    }

    /// The rates are what the operator allows players, and what the link has for them.
    pub fn end(self, tick_length: Duration, bytes_per_s: [u64; 2], now: Instant) -> Outcome<S> {
        let Visited { mut pace, bytes, dear_bytes } = self.done;
        let [at_the_rate, on_the_link] =
            bytes_per_s.map(|per_s| Duration::from_secs_f64(bytes as f64 / per_s.max(1) as f64));
        // It may have been quick only by what the operator's rate had saved up.
        let took = (now - self.began).saturating_sub(self.excused).max(at_the_rate);
        // Short sleeps last longer than they were asked to, so `held` alone is too little.
        let paced = self.held.max(at_the_rate).max(on_the_link).min(took);
        pace.has_waited = paced > took / 2;
        // A rush of ticks ends a round sooner, and says nothing of the link.
        let is_link_full = pace.has_waited && took > tick_length * 3 / 4;
        let (served, left_out) = (pace.streams, self.waiting + self.order.len() as u64);
        let delivered = self.tick.map(|tick| Delivered {
            tick,
            took,
            paced,
            served,
            left_out,
            bytes,
            dear_bytes,
            is_link_full,
            busy_percent: 0,
        });
        Outcome { delivered, pace, took, is_link_full, unreached: self.order }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_for_a_pace_that_still_climbs_fills_no_link() {
        let outcomes = [false, true].map(|is_climbing| {
            let mut round = Round::<()>::new(None, VecDeque::new(), 0, Instant::default());
            round.hold(Duration::from_millis(550), is_climbing, Instant::from_ms(10));
            let outcome = round.end(Duration::from_millis(600), [1; 2], Instant::from_ms(580));
            (outcome.took.as_millis(), outcome.is_link_full)
        });
        assert_eq!(outcomes, [(580, true), (30, false)]);
    }
}
