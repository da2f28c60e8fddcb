//! Which ticks a log file may hold although it cannot be read.
//!
//! Peers give up a record that all say they lack, and wait for one that too many claim. So a node must
//! claim what an unreadable file may hold, and no more. Neither a clock nor a peer can say what that
//! is. The log therefore notes a tick that no file goes beyond, before it confirms any later one.

use borsh::{BorshDeserializeBounded, BorshSerialize};
use hollowmere_protocol::Tick;
use std::collections::BTreeMap;

/// The note is written once in so many ticks, and a file is taken to hold at most so many too many.
const MARGIN_TICKS: u64 = 100;

#[derive(Clone, Default, BorshSerialize, BorshDeserializeBounded)]
pub(crate) struct Noted {
    bound: Tick,
    unreadable: Vec<(u64, Tick)>,
}

#[derive(Default)]
pub(crate) struct Reach {
    /// No confirmed tick is later, but in the files below. Tick 0 stands for no note.
    bound: Tick,
    /// The files that could not be read, each with the last tick that it may hold. Each may be the last
    /// copy of its ticks, so it is tried again, and never removed.
    pub unreadable: BTreeMap<u64, Tick>,
}

impl Reach {
    /// `newest` is the last tick of the files that could be read.
    pub fn new(noted: Option<Noted>, unreadable: Vec<u64>, newest: Tick) -> Self {
        // A note that the log has outgrown is from a backup, or was left behind by a power cut.
        let bound = noted.as_ref().map(|noted| noted.bound).filter(|&bound| bound >= newest);
        let known = BTreeMap::from_iter(noted.unwrap_or_default().unreadable);
        let last_in = |number| (number, known.get(&number).copied().or(bound).unwrap_or(Tick::MAX));
        let unreadable = unreadable.into_iter().map(last_in).collect();
        Self { bound: bound.unwrap_or_default(), unreadable }
    }

    pub fn may_hide(&self, tick: Tick) -> bool {
        self.unreadable.values().any(|&last| tick <= last)
    }

    pub fn handle_unreadable(&mut self, number: u64, newest: Tick) {
        self.unreadable.entry(number).or_insert(self.bound.max(newest));
    }

    /// What must be saved before this tick is confirmed, if anything.
    pub fn extend_to(&mut self, tick: Tick) -> Option<Noted> {
        (tick >= self.bound).then(|| {
            self.bound = tick.saturating_add(MARGIN_TICKS);
            Noted { bound: self.bound, unreadable: self.unreadable.clone().into_iter().collect() }
        })
    }
}
