//! Which ticks to ask for next. The [`Fetcher`] says whom to ask, and when to ask again.
//!
//! The next request is always for the first ticks that are neither here nor awaited.
//!
//! A cheat could hand out true ticks one by one and claim that there are no more yet. So all peers
//! are asked now and then how far the world is. That poll also shows who is dead.

use super::stall::Stall;
use crate::serve::ANSWER_TICKS_MAX;
use hollowmere_host::time::Instant;
use hollowmere_network::{
    Peers,
    fetcher::{AskId, Fetcher, Holds, Verdict, common_tip},
};
use hollowmere_protocol::{Tick, WitnessId};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

const ANSWER_BYTES: usize = 1 << 20;
/// Bounds the memory for the tick that the reader waits for, which may be very large.
const ASKS_PER_TICK_MAX: usize = 3;
/// A fetch that is over by then troubles nobody else.
const TIP_POLL_FIRST: Duration = Duration::from_millis(500);
const TIP_POLL_EVERY: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug)]
pub(super) struct Ask {
    pub peer: WitnessId,
    pub from: Tick,
    pub count: u16,
    /// These are the very ticks that the reader waits for.
    pub urgent: bool,
}

pub(super) enum Outcome<T> {
    /// Verified and consecutive. `newest` is only the peer's word.
    Records {
        records: Vec<T>,
        bytes: usize,
        newest: Tick,
    },
    Lacks {
        newest: Tick,
    },
    /// Too large to hold before the reader waits for it.
    Large,
    Silent,
    Lied,
}

pub(super) struct Plan<T> {
    fetcher: Fetcher<Ask>,
    peers: Peers,
    /// The ticks that the reader has not taken.
    wanted: Range<Tick>,
    /// Answers by their first tick. They may overlap.
    ready: BTreeMap<Tick, Vec<T>>,
    /// How many answers may be ready or awaited.
    ahead_max: usize,
    /// Ticks that are asked for only once they are urgent.
    large: BTreeSet<Tick>,
    ticks_per_ask: u64,
    tip_poll_at: Instant,
    stall: Stall,
}

impl<T> Plan<T> {
    pub fn new(wanted: Range<Tick>, peers: &Peers, ahead_max: usize, now: Instant) -> Self {
        // Until an answer has shown how large ticks are. Requests can go side by side only for ticks
        // that are known to exist, and then each must get an answer of its own however large they are.
        let ticks_per_ask = if wanted.start < common_tip(peers, now) { 1 } else { 64 };
        Self {
            fetcher: Fetcher::new(peers, ahead_max, now),
            peers: peers.clone(),
            wanted,
            ready: BTreeMap::new(),
            ahead_max,
            large: BTreeSet::new(),
            ticks_per_ask,
            tip_poll_at: now + TIP_POLL_FIRST,
            stall: Stall::new(now),
        }
    }

    pub fn is_ready(&self) -> bool {
        self.ready.first_key_value().is_some_and(|(&from, _)| from <= self.wanted.start)
    }

    pub fn take_ready(&mut self) -> Vec<T> {
        assert!(self.is_ready());
        let (from, mut records) = self.ready.pop_first().expect("it is ready");
        records.drain(..records.len().min((self.wanted.start - from) as usize));
        self.wanted.start += records.len() as u64;
        self.large = self.large.split_off(&self.wanted.start);
        records
    }

    /// Whether to ask all peers for their tips now.
    pub fn poll_tips_due(&mut self, now: Instant) -> bool {
        let is_due = now >= self.tip_poll_at;
        if is_due {
            self.tip_poll_at = now + TIP_POLL_EVERY;
        }
        is_due
    }

    /// The driver drops a request once this is false.
    pub fn is_in_flight(&self, id: AskId) -> bool {
        self.fetcher.flights().any(|(other, _)| other == id)
    }

    pub fn poll_ask(&mut self, now: Instant) -> Option<(AskId, Ask)> {
        self.poll_gap(now).or_else(|| self.poll_extra(now))
    }

    /// One tick, of no more than an early one's size.
    fn poll_extra(&mut self, now: Instant) -> Option<(AskId, Ask)> {
        if self.is_ready() || self.wanted.is_empty() {
            self.stall.handle_progress(now);
        }
        let from = self.wanted.start;
        let ask = |peer| Ask { peer, from, count: 1, urgent: false };
        self.stall.poll_ask((&self.peers, from), &mut self.fetcher, ask, now)
    }

    fn poll_gap(&mut self, now: Instant) -> Option<(AskId, Ask)> {
        while self.fetcher.poll_overdue(now).is_some() {}
        let gap = self.first_gap()?;
        let (from, urgent) = (gap.start, gap.start == self.wanted.start);
        let ahead = self.ready.len() + self.fetcher.awaited().count();
        if !urgent && (ahead >= self.ahead_max || from > common_tip(&self.peers, now)) {
            return None;
        }
        let holds = |peer| match self.peers.table().tip(peer) >= from {
            true => Holds::Claims,
            false if urgent => Holds::Maybe,
            false => Holds::No,
        };
        let peer = self.fetcher.choose(holds, now)?;
        let mut earlier = self.asks_for(from..from + 1);
        earlier.retain(|id| !self.stall.has_asked(*id));
        if earlier.len() == ASKS_PER_TICK_MAX {
            // The oldest stays, or no answer that takes long would ever arrive.
            self.fetcher.take(earlier[1]);
        }
        let count = (gap.end - from).min(self.ticks_per_ask) as u16;
        let ask = Ask { peer, from, count, urgent };
        Some((self.fetcher.handle_sent(peer, ask, now), ask))
    }

    fn first_gap(&self) -> Option<Range<Tick>> {
        let ready = self.ready.iter().map(|(&from, records)| (from, records.len() as u64));
        let awaited = self.fetcher.awaited().map(|ask| (ask.from, ask.count.into()));
        let large = self.large.range(self.wanted.start + 1..).map(|&tick| (tick, 1));
        let mut covered = Vec::from_iter(ready.chain(awaited).chain(large));
        covered.sort_unstable();
        let mut gap = self.wanted.clone();
        for (from, count) in covered {
            if from > gap.start {
                return Some(gap.start..from);
            }
            gap.start = gap.start.max(from + count);
        }
        (!gap.is_empty()).then_some(gap)
    }

    fn asks_for(&self, ticks: Range<Tick>) -> Vec<AskId> {
        let asks = self.fetcher.flights().filter(|(_, flight)| ticks.contains(&flight.work.from));
        asks.map(|(id, _)| id).collect()
    }

    pub fn handle_outcome(&mut self, id: AskId, outcome: Outcome<T>, now: Instant) {
        let Some(flight) = self.fetcher.take(id) else { return };
        let ask = flight.work;
        let verdict = match outcome {
            Outcome::Records { records, bytes, newest } => {
                self.peers.table().handle_tip(ask.peer, newest, now);
                let (count, end) = (records.len() as u64, ask.from + records.len() as u64);
                let is_last = newest == end - 1 && common_tip(&self.peers, now) < end;
                let is_short = count < ask.count.into() && !is_last;
                // An answer ends after a few of the peer's files. Where those are short, only many
                // small requests side by side are quicker than one answer a round trip.
                let most = if is_short { 2 * count } else { ANSWER_TICKS_MAX };
                let fit = ANSWER_BYTES as u64 * count / bytes.max(1) as u64;
                self.ticks_per_ask = fit.min(most).clamp(1, ANSWER_TICKS_MAX);
                for beaten in self.asks_for(ask.from..end) {
                    self.fetcher.take(beaten);
                }
                self.ready.insert(ask.from, records);
                self.stall.handle_progress(now);
                if is_last { Verdict::Awaited } else { Verdict::Useful }
            }
            Outcome::Lacks { newest } => {
                self.peers.table().handle_tip(ask.peer, newest, now);
                Verdict::Useless
            }
            // Nothing proves it, so it must not be free.
            Outcome::Large if !ask.urgent => {
                self.large.insert(ask.from);
                Verdict::Useless
            }
            Outcome::Silent => Verdict::Useless,
            Outcome::Large | Outcome::Lied => Verdict::False,
        };
        self.fetcher.judge(&flight, verdict, now);
    }
}

#[cfg(test)]
mod tests;
