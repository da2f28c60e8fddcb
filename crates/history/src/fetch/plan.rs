//! Whom to ask for which ticks next.
//!
//! The ticks ahead are cut into jobs, a window of which is in flight. A job that takes too long is
//! asked of another peer as well, and the first good answer wins. So a peer that is dead, slow or
//! lying costs a second, and is then passed over for those that did better.
//!
//! A peer's first large answer takes some eight round trips, while TCP finds its pace, and the next
//! only one. So it is not held against the peer.
//!
//! A cheat could hand out true ticks one by one and claim that there are no more yet. So all peers
//! are asked now and then how far the world is. This roll call also shows who is dead.
//!
//! Cheats can also teach us that slow is usual, and honest peers look bad after our own link was
//! down. So while we gain too little on the world, the next ask goes by lot, which nobody can steer.

use crate::serve::ANSWER_TICKS_MAX;
use hollowmere_protocol::Tick;
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::{IteratorRandom, SliceRandom};
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

const JOB_BYTES: usize = 1 << 20;
const WINDOW_MIN: usize = 2;
const ASKS_PER_JOB_MAX: usize = 3;
/// After so many, the first answer may be a large one on a thin link.
const ASKS_IN_VAIN_MAX: u32 = 6;
const ASKS_PER_PEER_MAX: usize = 8;
const DELAY_UNKNOWN: Duration = Duration::from_millis(500);
/// An answer that took longer stood in a queue, where more asks would only stand behind it. A first
/// answer from afar takes up to 2 s with none.
const DELAY_QUEUED: Duration = Duration::from_secs(3);
const DELAY_MAX: Duration = Duration::from_secs(30);
/// A fetch that is over by then troubles nobody else.
const ROLL_CALL_FIRST: Duration = Duration::from_millis(500);
const ROLL_CALL_EVERY: Duration = Duration::from_secs(10);
/// A liar's answer may be as large as any.
const ROLL_CALL_AFTER_LIE: Duration = Duration::from_secs(600);
/// How far we may fall short of twice the world's pace before a lot is drawn.
const SLACK: Duration = Duration::from_secs(3);
/// Nobody has it, so the answer holds only the peer's newest tick.
const ROLL_CALL: Tick = Tick::MAX;

#[derive(Clone, Copy, Debug)]
pub(super) struct Ask {
    pub peer: usize,
    pub from: Tick,
    pub count: u16,
    /// These are the very ticks that the reader waits for.
    pub urgent: bool,
    at: Duration,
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
    /// Too large to hold for a job that is not urgent.
    Large,
    Silent,
    Lied,
}

struct Job<T> {
    end: Tick,
    large: bool,
    records: Vec<T>,
}

struct Peer {
    has_answered: bool,
    delay: Duration,
    newest: Option<Tick>,
    rests_until: Duration,
    call_at: Duration,
    heard_at: Option<Duration>,
}

impl Peer {
    /// How far it says the world is, unless it has missed a roll call since.
    fn claim(&self, now: Duration) -> Option<Tick> {
        self.newest.filter(|_| self.heard_at.is_some_and(|at| now < at + ROLL_CALL_EVERY * 2))
    }
}

/// Times are since the start of the fetch.
pub(super) struct Plan<T> {
    /// By first tick, with no gaps between them.
    jobs: BTreeMap<Tick, Job<T>>,
    unplanned: Range<Tick>,
    /// In flight, by number. One that is taken out of here is to be dropped.
    pub asks: BTreeMap<u64, Ask>,
    ask_count: u64,
    peers: Vec<Peer>,
    /// Breaks ties. It is shuffled, so that neither the dead nor cheats stand in a row.
    order: Vec<usize>,
    lots: Xoshiro256PlusPlus,
    lot_at: Duration,
    window: usize,
    window_max: usize,
    ticks_per_job: u64,
    usual_delay: Duration,
    /// Whether the last answer was large, and how many jobs were asked again since.
    is_heavy: bool,
    asks_in_vain: u32,
    tick_length: Duration,
}

impl<T> Plan<T> {
    pub fn new(
        ticks: Range<Tick>,
        peer_count: usize,
        seed: u64,
        window_max: usize,
        tick_length: Duration,
    ) -> Self {
        let peer = || Peer {
            has_answered: false,
            delay: DELAY_UNKNOWN,
            newest: None,
            rests_until: Duration::ZERO,
            call_at: ROLL_CALL_FIRST,
            heard_at: None,
        };
        let mut lots = Xoshiro256PlusPlus::seed_from_u64(seed);
        let mut order = Vec::from_iter(0..peer_count);
        order.shuffle(&mut lots);
        Self {
            jobs: BTreeMap::new(),
            unplanned: ticks,
            asks: BTreeMap::new(),
            ask_count: 0,
            peers: (0..peer_count).map(|_| peer()).collect(),
            order,
            lots,
            lot_at: SLACK,
            window: window_max.min(4),
            window_max,
            ticks_per_job: 64,
            usual_delay: Duration::ZERO,
            is_heavy: false,
            asks_in_vain: 0,
            tick_length,
        }
    }

    pub fn is_ready(&self) -> bool {
        self.jobs.first_key_value().is_some_and(|(_, job)| !job.records.is_empty())
    }

    pub fn take_ready(&mut self) -> Vec<T> {
        assert!(self.is_ready());
        self.jobs.pop_first().expect("it is ready").1.records
    }

    pub fn poll_ask(&mut self, now: Duration) -> Option<(u64, Ask)> {
        let ask = self.poll_job(now).or_else(|| self.poll_roll_call(now))?;
        self.ask_count += 1;
        self.asks.insert(self.ask_count, ask);
        Some((self.ask_count, ask))
    }

    fn poll_roll_call(&mut self, now: Duration) -> Option<Ask> {
        let peer = *self.order.iter().find(|&&id| now >= self.peers[id].call_at)?;
        self.peers[peer].call_at = now + ROLL_CALL_EVERY;
        // The silence goes on, so the new call is as old as the one that it replaces.
        let at = self.drop_call(peer).map_or(now, |call| call.at);
        Some(Ask { peer, from: ROLL_CALL, count: 0, urgent: false, at })
    }

    fn drop_call(&mut self, peer: usize) -> Option<Ask> {
        let (number, _) = self.asks_for(ROLL_CALL).find(|(_, ask)| ask.peer == peer)?;
        self.asks.remove(&number)
    }

    /// More than a third of those who answer say that they have it. It steers whom we ask, and no more.
    fn vouched(&self, now: Duration) -> Tick {
        let mut claims = Vec::from_iter(self.peers.iter().filter_map(|peer| peer.claim(now)));
        claims.sort_unstable();
        claims.iter().nth_back(claims.len() / 3).map_or(0, |&claim| claim)
    }

    fn poll_job(&mut self, now: Duration) -> Option<Ask> {
        let vouched = self.vouched(now);
        let helpers = self.peers.iter().filter(|peer| peer.has_answered);
        let horizon = helpers.filter_map(|peer| peer.newest).fold(vouched, Tick::max);
        while !self.unplanned.is_empty()
            && (self.jobs.is_empty()
                || self.jobs.len() < self.window && self.unplanned.start <= horizon)
        {
            let start = self.unplanned.start;
            let end = start.saturating_add(self.ticks_per_job).min(self.unplanned.end);
            self.jobs.insert(start, Job { end, large: false, records: Vec::new() });
            self.unplanned.start = end;
        }
        if self.jobs.range(..=vouched).next().is_none() {
            // We are not behind.
            self.lot_at = now + SLACK;
        }
        let patience = (self.usual_delay * 2).max(self.tick_length + Duration::from_millis(400));
        let mut ask =
            self.jobs.iter().take(self.window).enumerate().find_map(|(at, (&from, job))| {
                let urgent = at == 0;
                let ask_count = self.asks_for(from).count() as u32;
                // Asking again is cheap unless answers are large, and a few dead peers must not add up.
                let is_cheap = !self.is_heavy && self.asks_in_vain < ASKS_IN_VAIN_MAX;
                let patience = patience * if is_cheap { 1 } else { ask_count };
                let due = self.asks_for(from).all(|(_, ask)| now >= ask.at + patience);
                if !due || !job.records.is_empty() || !urgent && (job.large || from > horizon) {
                    return None;
                }
                let peer = self.choose_peer(from, urgent, now)?;
                let count = (job.end - from).min(self.ticks_per_job) as u16;
                Some(Ask { peer, from, count, urgent, at: now })
            })?;
        if now >= self.lot_at {
            ask.peer = self.draw_lot(ask.from, now).unwrap_or(ask.peer);
        }
        let earlier: Vec<u64> = self.asks_for(ask.from).map(|(number, _)| number).collect();
        if !earlier.is_empty() {
            self.asks_in_vain = self.asks_in_vain.saturating_add(1);
            // It may be our own link that is slow, and then more asks only make it worse.
            self.window = (self.window * 3 / 4).max(WINDOW_MIN);
        }
        if earlier.len() == ASKS_PER_JOB_MAX {
            // The oldest stays, or no answer that takes long would ever arrive.
            self.give_up(earlier[1], now);
        }
        Some(ask)
    }

    fn asks_for(&self, from: Tick) -> impl Iterator<Item = (u64, &Ask)> {
        self.asks.iter().filter(move |(_, ask)| ask.from == from).map(|(it, ask)| (*it, ask))
    }

    fn choose_peer(&self, from: Tick, urgent: bool, now: Duration) -> Option<usize> {
        let costs = self.order.iter().filter_map(|&id| {
            let peer = &self.peers[id];
            let own = || self.asks.values().filter(|ask| ask.peer == id);
            let has_it = peer.newest.is_none_or(|newest| newest >= from);
            if now < peer.rests_until || !urgent && (!has_it || own().count() >= ASKS_PER_PEER_MAX)
            {
                return None;
            }
            let delay = own().map(|ask| now.saturating_sub(ask.at)).fold(peer.delay, Duration::max);
            Some(((own().any(|ask| ask.from == from), delay * (own().count() as u32 + 1)), id))
        });
        costs.min_by_key(|(cost, _)| *cost).map(|(_, id)| id)
    }

    fn draw_lot(&mut self, from: Tick, now: Duration) -> Option<usize> {
        let busy = Vec::from_iter(self.asks.values().map(|ask| ask.peer));
        let holders = self.peers.iter_mut().enumerate().filter(|(id, peer)| {
            peer.claim(now) >= Some(from) && now >= peer.rests_until && !busy.contains(id)
        });
        let (id, peer) = holders.choose(&mut self.lots)?;
        // It is judged afresh, and its connection may have gone cold.
        peer.has_answered = false;
        // After a long wait there are two, since one in three may fall on a cheat.
        self.lot_at = now.max(self.lot_at + SLACK);
        Some(id)
    }

    fn give_up(&mut self, number: u64, now: Duration) {
        let ask = self.asks.remove(&number).expect("it is in flight");
        let delay = &mut self.peers[ask.peer].delay;
        *delay = (now.saturating_sub(ask.at) * 2).max(*delay);
    }

    pub fn handle_outcome(&mut self, number: u64, outcome: Outcome<T>, now: Duration) {
        let Some(ask) = self.asks.remove(&number) else { return };
        let took = now.saturating_sub(ask.at);
        if !matches!(outcome, Outcome::Silent) {
            self.drop_call(ask.peer);
            self.peers[ask.peer].heard_at = Some(now);
        }
        let vouched = self.vouched(now);
        let peer = &mut self.peers[ask.peer];
        let (rest_ms, newest) = match outcome {
            Outcome::Records { records, bytes, newest } => {
                let end = ask.from + records.len() as u64;
                let is_last = newest.max(vouched) < end;
                // Waiting for a tick to be certified is not slowness.
                let waited = is_last && took <= self.tick_length * 3 / 2;
                let delay = if waited { took.min(DELAY_UNKNOWN / 2) } else { took };
                peer.delay = if peer.has_answered || delay >= DELAY_QUEUED {
                    (peer.delay + delay * 3) / 4
                } else {
                    delay.min(DELAY_UNKNOWN / 2)
                };
                (peer.has_answered, peer.newest) = (true, Some(newest));
                // One quick answer shows that our link is not the slow thing.
                let remembered = (self.usual_delay * 7 + delay) / 8;
                self.usual_delay = delay.max(remembered.min(delay + DELAY_QUEUED / 2));
                self.lot_at =
                    (self.lot_at + self.tick_length * records.len() as u32 / 2).min(now + SLACK);
                let window = if delay < DELAY_QUEUED { self.window + 1 } else { self.window - 1 };
                self.window = window.clamp(WINDOW_MIN, self.window_max);
                (self.is_heavy, self.asks_in_vain) = (bytes > JOB_BYTES / 4, 0);
                let fit = (JOB_BYTES * records.len() / bytes.max(1)) as u64;
                // An answer ends after a few of the peer's files. Where those are short, only many small
                // jobs side by side are quicker than one answer a round trip.
                let is_short = records.len() < ask.count.into() && !is_last;
                let most = if is_short { 2 * records.len() as u64 } else { 4 * self.ticks_per_job };
                self.ticks_per_job = fit.min(most).clamp(1, ANSWER_TICKS_MAX);
                return self.finish_job(ask.from, records, now);
            }
            Outcome::Large if !ask.urgent => {
                self.jobs.entry(ask.from).and_modify(|job| job.large = true);
                // Nothing proves it, so it must not be free.
                (0, peer.newest.unwrap_or(ask.from))
            }
            Outcome::Lacks { newest } if newest < ask.from && !ask.urgent => {
                peer.newest = Some(newest);
                return;
            }
            Outcome::Lacks { newest } => (200, newest.min(ask.from - 1)),
            // It may be our own link that is down, and then no peer should pay for it later.
            Outcome::Silent if ask.from == ROLL_CALL => return,
            Outcome::Silent => (500, 0),
            Outcome::Large | Outcome::Lied => {
                peer.call_at = now + ROLL_CALL_AFTER_LIE;
                (10_000, 0)
            }
        };
        // What it says it has no longer makes us plan ahead.
        peer.newest = Some(newest);
        peer.rests_until = now + Duration::from_millis(rest_ms);
        peer.delay = (peer.delay.max(took).max(DELAY_UNKNOWN) * 2).min(DELAY_MAX);
    }

    fn finish_job(&mut self, from: Tick, records: Vec<T>, now: Duration) {
        for number in Vec::from_iter(self.asks_for(from).map(|(number, _)| number)) {
            self.give_up(number, now);
        }
        let end = from + records.len() as u64;
        let job = self.jobs.insert(from, Job { end, large: false, records });
        let job_end = job.expect("an ask in flight has its job").end;
        if job_end == self.unplanned.start {
            self.unplanned.start = end;
        } else {
            // As one job, the rest would come one short answer at a time.
            for start in (end..job_end).step_by(self.ticks_per_job as usize) {
                let end = job_end.min(start + self.ticks_per_job);
                self.jobs.insert(start, Job { end, large: false, records: Vec::new() });
            }
        }
    }
}
