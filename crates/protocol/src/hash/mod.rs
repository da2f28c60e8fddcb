//! BLAKE3, keyed by the kind of thing hashed, so that no bytes can pass for another kind.
//!
//! The library hashes several chunks at once, in the lanes of the processor's vectors, but only those of
//! one long input. A tick has thousands of short ones, so [`Domain::hash_each`] fills the lanes itself.

mod lanes;

use crate::encoding::hex_array;
use blake3::{
    CHUNK_LEN,
    hazmat::{HasherExt, Mode, merge_subtrees_non_root, merge_subtrees_root},
};
use borsh::BorshSerialize;
use lanes::{Job, Kernel};
use std::{
    cell::Cell,
    io::{BufWriter, Write},
};
use zerocopy::{FromBytes, Immutable, IntoBytes};

hex_array!(
    #[derive(FromBytes, IntoBytes, Immutable)]
    #[repr(transparent)]
    Hash,
    32
);

impl Hash {
    /// Stands for nothing at all: a vacant leaf, or a subtree of vacant leaves.
    pub const EMPTY: Self = Self([0; 32]);

    /// Their bytes, end to end.
    pub fn joined(hashes: &[Self]) -> &[u8] {
        hashes.as_bytes()
    }
}

impl Default for Hash {
    fn default() -> Self {
        Self::EMPTY
    }
}

/// Enough to fill the lanes, and few enough to stay in the processor's cache.
const WRITTEN_AT_ONCE: usize = 256;
const WRITTEN_BYTES: usize = 16 << 10;
const LANES_MAX: usize = 16;

thread_local! {
    /// A new buffer would not be in the cache, and would be copied as it grows.
    static WRITTEN: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// Nearly all the work of hashing an input whose first bytes are not known yet.
#[derive(Clone)]
pub struct HashedAhead {
    domain: Domain,
    head_bytes: usize,
    /// The bytes that follow the head in the first of the pieces.
    first: Vec<u8>,
    /// The chaining values of the other pieces, each of which is as long as all before it.
    later: Vec<Hash>,
}

impl HashedAhead {
    /// The hash of the head and the tail, unless the head has another length than was expected.
    pub fn finish(&self, head: &[u8]) -> Option<Hash> {
        let (last, middle) = self.later.split_last().filter(|_| head.len() == self.head_bytes)?;
        let mode = Mode::KeyedHash(&self.domain.0);
        let first = self.domain.hash_piece(&[head, &self.first].concat(), 0).0;
        let left =
            middle.iter().fold(first, |left, it| merge_subtrees_non_root(&left, &it.0, mode));
        Some(Hash(merge_subtrees_root(&left, &last.0, mode).into()))
    }
}

/// A BLAKE3 key: a name padded with zeros. A prefix would cost a tree node a third block.
#[derive(Clone, Copy)]
pub struct Domain([u8; 32]);

impl Domain {
    pub const WORLD: Self = Self::named("hollowmere/world");
    pub const HEADER: Self = Self::named("hollowmere/header");
    pub const ACTION: Self = Self::named("hollowmere/action");
    pub const INPUTS: Self = Self::named("hollowmere/inputs");
    pub const NODE: Self = Self::named("hollowmere/node");
    pub const RECEIPTS: Self = Self::named("hollowmere/receipts");
    pub const ENTITY: Self = Self::named("hollowmere/entity");
    pub const PAGES: Self = Self::named("hollowmere/pages");
    pub const PAGE: Self = Self::named("hollowmere/page");
    pub const SCENE: Self = Self::named("hollowmere/scene");
    pub const SIGHTS: Self = Self::named("hollowmere/sights");
    pub const SPLIT: Self = Self::named("hollowmere/split");

    pub const fn named(name: &str) -> Self {
        let mut key = [0; 32];
        key.split_at_mut(name.len()).0.copy_from_slice(name.as_bytes());
        Self(key)
    }

    pub fn hash(&self, bytes: &[u8]) -> Hash {
        Hash(*blake3::keyed_hash(&self.0, bytes).as_bytes())
    }

    /// As [`Self::hash`] of each, but five to ten times as quick for short inputs.
    pub fn hash_each(&self, inputs: &[&[u8]]) -> Vec<Hash> {
        self.hash_each_in(quickest(), inputs)
    }

    /// [`Self::hash_each`] once in each kind of lanes that this processor has, for tests and fuzzers.
    pub fn hash_each_in_every_way(&self, inputs: &[&[u8]]) -> Vec<Vec<Hash>> {
        lanes::kernels().map(|kernel| self.hash_each_in(kernel, inputs)).collect()
    }

    fn hash_each_in(&self, kernel: Kernel, inputs: &[&[u8]]) -> Vec<Hash> {
        let counts = inputs.iter().map(|input| input.len().div_ceil(CHUNK_LEN).max(1));
        let mut jobs = Vec::with_capacity(inputs.len());
        for (input, count) in inputs.iter().zip(counts.clone()) {
            (0..count).for_each(|number| jobs.push(Job::chunk(input, number)));
        }
        let values = kernel(&self.0, &jobs);
        if jobs.len() == inputs.len() { values } else { self.merge_each_in(kernel, values, counts) }
    }

    /// As [`Self::hash_each`] of the bytes that `write` appends for each item.
    pub fn hash_each_written<T>(
        &self,
        items: impl IntoIterator<Item = T>,
        mut write: impl FnMut(T, &mut Vec<u8>),
    ) -> Vec<Hash> {
        let (mut items, mut bytes) = (items.into_iter().fuse(), WRITTEN.take());
        let (mut hashes, mut ends) =
            (Vec::with_capacity(items.size_hint().0), [0; WRITTEN_AT_ONCE + 1]);
        loop {
            bytes.clear();
            let mut count = 0;
            while count < WRITTEN_AT_ONCE
                && (bytes.len() < WRITTEN_BYTES || count % LANES_MAX > 0)
                && let Some(item) = items.next()
            {
                write(item, &mut bytes);
                count += 1;
                ends[count] = bytes.len();
            }
            if count == 0 {
                WRITTEN.set(
                    Some(bytes).filter(|it| it.capacity() <= 4 * WRITTEN_BYTES).unwrap_or_default(),
                );
                return hashes;
            }
            let inputs = ends[..=count].array_windows().map(|&[start, end]| &bytes[start..end]);
            hashes.extend(self.hash_each(&Vec::from_iter(inputs)));
        }
    }

    /// As [`Self::hash_encoded`] of each, but quicker.
    pub fn hash_each_encoded(&self, values: impl IntoIterator<Item: BorshSerialize>) -> Vec<Hash> {
        self.hash_each_written(values, |value, bytes| {
            value.serialize(bytes).expect("writing to memory cannot fail")
        })
    }

    pub(crate) fn hash_nodes(&self, families: &[[Hash; 4]], hashes: &mut [Hash]) {
        lanes::hash_nodes(&self.0, families, hashes);
    }

    /// The chaining value of each 1 KiB chunk, named by its whole input and its number there. Whoever
    /// keeps these need hash only the chunks that change. An input's only chunk has another value than
    /// the same bytes have in a longer input.
    pub fn hash_chunks<'a>(
        &self,
        chunks: impl IntoIterator<Item = (&'a [u8], usize)>,
    ) -> Vec<Hash> {
        let jobs = chunks.into_iter().map(|(input, number)| Job::chunk(input, number));
        quickest()(&self.0, &Vec::from_iter(jobs))
    }

    /// The chaining value of one of an input's several pieces. All but the last must be equally long,
    /// and that length a power of two of at least 1 KiB.
    pub fn hash_piece(&self, piece: &[u8], offset: usize) -> Hash {
        Hash(self.hasher().set_input_offset(offset as u64).update(piece).finalize_non_root())
    }

    /// For an input that will be so many bytes and then `tail`. `None` if it is too short to gain.
    pub fn hash_ahead(&self, head_bytes: usize, mut tail: &[u8]) -> Option<HashedAhead> {
        let mut offset = head_bytes.max(CHUNK_LEN).next_power_of_two();
        let (first, mut later) = (tail.split_off(..offset - head_bytes)?.to_vec(), Vec::new());
        while !tail.is_empty() {
            later.push(self.hash_piece(tail.split_off(..offset.min(tail.len()))?, offset));
            offset *= 2;
        }
        (!later.is_empty()).then_some(HashedAhead { domain: *self, head_bytes, first, later })
    }

    /// The hashes of inputs that have so many of these chaining values each, and at least one.
    pub fn merge_each(
        &self,
        values: Vec<Hash>,
        counts: impl IntoIterator<Item = usize>,
    ) -> Vec<Hash> {
        self.merge_each_in(quickest(), values, counts.into_iter())
    }

    /// Pairing from the left gives BLAKE3's tree. The parents of all inputs share the lanes.
    fn merge_each_in(
        &self,
        kernel: Kernel,
        mut values: Vec<Hash>,
        counts: impl Iterator<Item = usize>,
    ) -> Vec<Hash> {
        let mut rest = &mut values[..];
        let own = counts.map(|count| rest.split_off_mut(..count).expect("each chunk has a value"));
        let mut open = Vec::from_iter(own.enumerate());
        let mut hashes = vec![Hash::EMPTY; open.len()];
        loop {
            open.retain(|(at, level)| {
                hashes[*at] = level[0];
                level.len() > 1
            });
            if open.is_empty() {
                return hashes;
            }
            let mut jobs = Vec::with_capacity(2 * open.len());
            for (_, level) in &open {
                jobs.extend(level.as_chunks().0.iter().map(|it| Job::parent(it, level.len() == 2)));
            }
            let mut parents = kernel(&self.0, &jobs).into_iter();
            for (_, level) in &mut open {
                let count = level.len();
                level[..count / 2].fill_with(|| parents.next().expect("each pair has one"));
                level[count / 2] = level[count - 1];
                *level = &mut std::mem::take(level)[..count.div_ceil(2)];
            }
        }
    }

    pub fn hash_encoded(&self, value: &(impl BorshSerialize + ?Sized)) -> Hash {
        // Most values are small and hashed by the thousand, so they stay off the heap.
        let mut small = [0; 256];
        let mut free = &mut small[..];
        if value.serialize(&mut free).is_ok() {
            let unused = free.len();
            return self.hash(&small[..small.len() - unused]);
        }
        let mut hasher = self.hasher();
        let mut writer = BufWriter::with_capacity(32 << 10, &mut hasher);
        value.serialize(&mut writer).and_then(|()| writer.flush()).expect("hashing cannot fail");
        drop(writer);
        Hash(hasher.finalize().into())
    }

    pub fn hasher(&self) -> blake3::Hasher {
        blake3::Hasher::new_keyed(&self.0)
    }
}

fn quickest() -> Kernel {
    lanes::kernels().next().expect("one runs anywhere")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tail_that_was_hashed_ahead_gives_the_hash_of_the_whole() {
        let mut bytes = vec![0; 70_000];
        Domain::PAGE.hasher().finalize_xof().fill(&mut bytes);
        for head_bytes in [0, 1, 300, 1_024, 1_025, 5_000] {
            let near_powers = (10..=16).flat_map(|bits| (1 << bits) - 1..=(1 << bits) + 1);
            for length in near_powers.chain([5_000, 70_000]).filter(|&it| it >= head_bytes) {
                let (head, tail) = bytes[..length].split_at(head_bytes);
                let Some(ahead) = Domain::SCENE.hash_ahead(head_bytes, tail) else {
                    assert!(length <= head_bytes.max(CHUNK_LEN).next_power_of_two());
                    continue;
                };
                assert_eq!(ahead.finish(head), Some(Domain::SCENE.hash(&bytes[..length])));
                assert_eq!(ahead.finish(&bytes[..head_bytes + 1]), None);
            }
        }
    }

    #[test]
    fn inputs_of_every_length_hash_together_as_they_do_alone() {
        let mut bytes = vec![0; 20_000];
        Domain::PAGE.hasher().finalize_xof().fill(&mut bytes);
        let inputs: Vec<_> = (0..10_000).map(|at| &bytes[at..][..at * 37 % 10_000]).collect();
        for batch in [1, 3, 61, 10_000].into_iter().flat_map(|count| inputs.chunks(count)) {
            let alone: Vec<_> = batch.iter().map(|input| Domain::SCENE.hash(input)).collect();
            for together in Domain::SCENE.hash_each_in_every_way(batch) {
                assert_eq!(together, alone);
            }
        }
    }
}
