//! How one version of a shard differs from a neighbouring version.

use crate::{
    cache::{BATCH, prefetch},
    pages::Pages,
};
use hollowmere_protocol::Hash;
use std::{mem::take, ops::Range};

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
    pub fn absorb(&mut self, next: &mut Self, with_hashes: bool) {
        let Records { spans, bytes } = &mut self.records;
        for keys in [&spans.keys, &next.records.spans.keys, &self.pages.keys, &next.pages.keys] {
            prefetch(&keys[..]);
        }
        let theirs = &next.records.bytes;
        spans.absorb(&mut next.records.spans, |span| Span::append(bytes, span.of(theirs)));
        self.pages.absorb(&mut next.pages, take);
        if with_hashes {
            self.hashes.absorb(&mut next.hashes, |hash| *hash);
        }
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

    fn absorb(&mut self, other: &mut Self, mut adopt: impl FnMut(&mut T) -> T) {
        const STRIDE: usize = 8;
        let (mut added, mut at) = (Vec::with_capacity(other.keys.len()), 0);
        for &(key, index) in &other.keys {
            // A version that is held for long has a hundred times as many keys as one tick's.
            while self.keys.get(at + STRIDE).is_some_and(|it| it.0 <= key) {
                at += STRIDE;
            }
            at += self.keys[at..].iter().take(STRIDE).filter(|it| it.0 < key).count();
            if self.keys.get(at).is_none_or(|it| it.0 != key) {
                prefetch(&other.values[usize::from(index)]);
                added.push((at, (key, index)));
            }
        }
        self.values.reserve(added.len());
        for (_, (_, index)) in &mut added {
            let theirs = std::mem::replace(index, self.values.len() as u16);
            self.values.push(adopt(&mut other.values[usize::from(theirs)]));
        }
        let mut end = self.keys.len();
        self.keys.resize(end + added.len(), (0, 0));
        for (count_before, (at, key)) in added.into_iter().enumerate().rev() {
            self.keys.copy_within(at..end, at + count_before + 1);
            self.keys[at + count_before] = key;
            end = at;
        }
    }
}
