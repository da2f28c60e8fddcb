//! What was read last, by tick, up to a weight.

use hollowmere_protocol::Tick;
use std::collections::VecDeque;

/// Few enough to search one by one, and more than the ticks in one action's life.
const ENTRIES_MAX: usize = 256;

pub(crate) struct Cache<T> {
    bytes_max: usize,
    /// The most recently used first.
    entries: VecDeque<(Tick, T, usize)>,
}

impl<T: Clone> Cache<T> {
    pub fn new(bytes_max: usize) -> Self {
        Self { bytes_max, entries: VecDeque::new() }
    }

    pub fn get(&mut self, tick: Tick) -> Option<T> {
        let entry = self.entries.remove(self.entries.iter().position(|it| it.0 == tick)?)?;
        self.entries.push_front(entry.clone());
        Some(entry.1)
    }

    pub fn remove(&mut self, tick: Tick) {
        self.entries.retain(|entry| entry.0 != tick);
    }

    /// The newest entry stays even if it is over the limit alone.
    pub fn insert(&mut self, tick: Tick, value: T, bytes: usize) {
        let mut total = bytes;
        self.entries.truncate(ENTRIES_MAX - 1);
        self.entries.retain(|entry| {
            total += entry.2;
            entry.0 != tick && total <= self.bytes_max
        });
        self.entries.push_front((tick, value, bytes));
    }
}
