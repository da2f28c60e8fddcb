//! How one version of a shard differs from a neighbouring version.

use super::{SHARD_IDS, SHARD_LEVEL};
use crate::{
    cache::{BATCH, prefetch},
    pages::Pages,
};
use hollowmere_protocol::Hash;
use std::{mem::take, ops::Range};

/// All places and [`node_key`](super::flat::node_key)s are lower.
const KEYS_MAX: usize = SHARD_LEVEL as usize * SHARD_IDS as usize;

/// The records, page lists and tree nodes that a version has in place of its neighbour's.
#[derive(Clone, Default)]
pub(super) struct Patch {
    pub records: Records,
    pub pages: Sparse<Pages>,
    /// By [`node_key`](super::flat::node_key).
    pub hashes: Sparse<Hash>,
}

impl Patch {
    /// A drop, in which the waits for the page lists' memory overlap.
    pub fn free(mut self) {
        for lists in self.pages.values.chunks_mut(BATCH) {
            Pages::prefetch_each(lists.iter());
            lists.fill(Pages::NONE);
        }
    }

    /// Takes from the neighbour's patch whatever this one lacks, so that the neighbour can go.
    pub fn absorb(&mut self, next: &mut Self) {
        let Records { spans, bytes } = &mut self.records;
        for keys in [&spans.keys, &next.records.spans.keys, &self.hashes.keys, &next.hashes.keys] {
            prefetch(&keys[..]);
        }
        let theirs = &next.records.bytes;
        spans.absorb(&mut next.records.spans, |span| Span::append(bytes, span.of(theirs)));
        self.pages.absorb(&mut next.pages, take);
        self.hashes.absorb(&mut next.hashes, |hash| *hash);
    }
}

/// Where some bytes lie in a buffer.
#[derive(Clone, Copy, Default)]
pub(crate) struct Span {
    start: u32,
    length: u32,
}

impl Span {
    pub fn append(buffer: &mut Vec<u8>, bytes: &[u8]) -> Self {
        let start = buffer.len().try_into().expect("a buffer holds less than 4 GiB");
        buffer.extend_from_slice(bytes);
        Self { start, length: bytes.len() as u32 }
    }

    pub fn of(self, buffer: &[u8]) -> &[u8] {
        &buffer[self.start as usize..][..self.length as usize]
    }
}

/// Records by their place in the shard, end to end in one buffer.
#[derive(Clone, Default)]
pub(super) struct Records {
    spans: Sparse<Span>,
    bytes: Vec<u8>,
}

impl Records {
    pub fn with_capacity(count: usize, bytes: usize) -> Self {
        Self { spans: Sparse::with_capacity(count), bytes: Vec::with_capacity(bytes) }
    }

    pub fn count(&self) -> usize {
        self.spans.keys.len()
    }

    pub fn push(&mut self, place: u16, record: &[u8]) {
        self.spans.push(place, Span::append(&mut self.bytes, record));
    }

    pub fn get(&self, place: u16) -> Option<&[u8]> {
        Some(self.spans.get(place)?.of(&self.bytes))
    }

    pub fn places(&self, within: Range<u16>) -> impl Iterator<Item = u16> {
        self.spans.keys(within)
    }

    pub fn range(&self, places: Range<u16>) -> impl Iterator<Item = (u16, &[u8])> + Clone {
        self.spans.range(places).map(|(place, span)| (place, span.of(&self.bytes)))
    }
}

/// A sorted map whose values never move, so that adding a few to many shifts only the keys.
#[derive(Clone, Default)]
pub(super) struct Sparse<T> {
    /// Rising, each with the index of its value.
    keys: Vec<(u16, u16)>,
    values: Vec<T>,
}

impl<T> Sparse<T> {
    pub fn with_capacity(count: usize) -> Self {
        Self { keys: Vec::with_capacity(count), values: Vec::with_capacity(count) }
    }

    /// Keys must be pushed in rising order.
    pub fn push(&mut self, key: u16, value: T) {
        self.keys.push((key, self.values.len() as u16));
        self.values.push(value);
    }

    pub fn get(&self, key: u16) -> Option<&T> {
        Some(self.range(key..key + 1).next()?.1)
    }

    pub fn range(&self, keys: Range<u16>) -> impl Iterator<Item = (u16, &T)> + Clone {
        let from = &self.keys[self.keys.partition_point(|it| it.0 < keys.start)..];
        let within = from.iter().take_while(move |it| it.0 < keys.end);
        within.map(|&(key, at)| (key, &self.values[usize::from(at)]))
    }

    pub fn keys(&self, within: Range<u16>) -> impl Iterator<Item = u16> {
        self.range(within).map(|(key, _)| key)
    }

    pub fn last_key_before(&self, end: u16) -> Option<u16> {
        Some(self.keys[..self.keys.partition_point(|it| it.0 < end)].last()?.0)
    }

    pub fn change_each(&mut self, mut change: impl FnMut(u16, &mut T)) {
        for &(key, at) in &self.keys {
            change(key, &mut self.values[usize::from(at)]);
        }
    }

    /// Leaves `other` fit only to be dropped.
    fn absorb(&mut self, other: &mut Self, mut adopt: impl FnMut(&mut T) -> T) {
        // Whether a key is new cannot be predicted, so nothing here branches on that.
        let mut has = [0_u64; KEYS_MAX / 64];
        self.keys.iter().for_each(|&(key, _)| has[usize::from(key / 64)] |= 1 << (key % 64));
        let mut count = 0;
        for at in 0..other.keys.len() {
            let entry @ (key, _) = other.keys[at];
            other.keys[count] = entry;
            count += usize::from(has[usize::from(key / 64)] >> (key % 64) & 1 == 0);
        }
        let mut added = take(&mut other.keys);
        added.truncate(count);
        added.iter().for_each(|&(_, index)| prefetch(&other.values[usize::from(index)]));
        self.values.reserve(added.len());
        for (_, index) in &mut added {
            let theirs = std::mem::replace(index, self.values.len() as u16);
            self.values.push(adopt(&mut other.values[usize::from(theirs)]));
        }
        let mut end = self.keys.len();
        self.keys.resize(end + added.len(), (0, 0));
        for (count_before, entry) in added.into_iter().enumerate().rev() {
            while end > 0 && self.keys[end - 1].0 > entry.0 {
                self.keys[end + count_before] = self.keys[end - 1];
                end -= 1;
            }
            self.keys[end + count_before] = entry;
        }
    }
}
