//! BLAKE3, keyed by the kind of thing hashed, so that no bytes can pass for another kind.
//!
//! The library hashes several chunks at once, in the lanes of the processor's vectors, but only those of
//! one long input. A tick has thousands of short ones, so [`Domain::hash_each`] fills the lanes itself.

use crate::encoding::hex_array;
use blake3::{
    BLOCK_LEN, CHUNK_LEN, IncrementCounter,
    hazmat::{Mode, merge_subtrees_non_root, merge_subtrees_root},
    platform::{Platform, le_bytes_from_words_32, words_from_le_bytes_32},
};
use borsh::BorshSerialize;
use std::io::{BufWriter, Write};

hex_array!(Hash, 32);

impl Hash {
    /// Stands for nothing at all: a vacant leaf, or a subtree of vacant leaves.
    pub const EMPTY: Self = Self([0; 32]);
}

impl Default for Hash {
    fn default() -> Self {
        Self::EMPTY
    }
}

// BLAKE3's flags: on a chunk's first block, on its last, on the last of a whole input, and on all.
const START: u8 = 1;
const END: u8 = 2;
const ROOT: u8 = 8;
const KEYED: u8 = 16;

/// Enough to fill the lanes, and few enough to stay in the processor's cache.
const WRITTEN_AT_ONCE: usize = 256;

/// Up to 1 KiB of an input.
struct Chunk<'a> {
    bytes: &'a [u8],
    number: u64,
    /// Whether the input has no other chunk.
    is_root: bool,
}

impl Chunk<'_> {
    fn last_flags(&self) -> u8 {
        if self.is_root { END | ROOT } else { END }
    }

    /// The flags of its last whole block, which are none if a short block follows.
    fn end_flags(&self) -> u8 {
        let is_whole = !self.bytes.is_empty() && self.bytes.len().is_multiple_of(BLOCK_LEN);
        if is_whole { self.last_flags() } else { 0 }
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

    /// As [`Self::hash`] of each, but quicker, above all for inputs of about the same length.
    pub fn hash_each(&self, inputs: &[&[u8]]) -> Vec<Hash> {
        let (mut chunks, mut counts) = (Vec::with_capacity(inputs.len()), Vec::new());
        for input in inputs {
            let count = input.len().div_ceil(CHUNK_LEN).max(1);
            chunks.extend((0..count).map(|number| {
                let bytes = &input[number * CHUNK_LEN..input.len().min((number + 1) * CHUNK_LEN)];
                Chunk { bytes, number: number as u64, is_root: count == 1 }
            }));
            counts.push(count);
        }
        let mut values = self.hash_chunks(&chunks);
        let mut rest = &mut values[..];
        let roots = counts
            .into_iter()
            .map(|count| self.merge(rest.split_off_mut(..count).expect("each chunk has a value")));
        roots.collect()
    }

    /// As [`Self::hash_each`] of the bytes that `write` appends for each item.
    pub fn hash_each_written<T>(
        &self,
        items: impl IntoIterator<Item = T>,
        mut write: impl FnMut(T, &mut Vec<u8>),
    ) -> Vec<Hash> {
        let (mut items, mut bytes, mut hashes) = (items.into_iter(), Vec::new(), Vec::new());
        loop {
            let ranges = items.by_ref().take(WRITTEN_AT_ONCE).map(|item| {
                let start = bytes.len();
                write(item, &mut bytes);
                start..bytes.len()
            });
            let ranges: Vec<_> = ranges.collect();
            if ranges.is_empty() {
                return hashes;
            }
            hashes.extend(self.hash_each(&Vec::from_iter(ranges.into_iter().map(|at| &bytes[at]))));
            bytes.clear();
        }
    }

    /// As [`Self::hash_encoded`] of each, but quicker.
    pub fn hash_each_encoded(&self, values: impl IntoIterator<Item: BorshSerialize>) -> Vec<Hash> {
        self.hash_each_written(values, |value, bytes| {
            value.serialize(bytes).expect("writing to memory cannot fail")
        })
    }

    /// The chaining value of each chunk. Lanes take only whole blocks, and equally many in each, so
    /// chunks go side by side with those of their shape, and a short last block is added alone.
    fn hash_chunks(&self, chunks: &[Chunk]) -> Vec<[u8; 32]> {
        let shape =
            |chunk: &Chunk| (chunk.number, chunk.bytes.len() / BLOCK_LEN, chunk.end_flags());
        let mut order: Vec<_> = chunks.iter().map(shape).zip(0usize..).collect();
        order.sort_by_key(|&(shape, _)| shape);
        let mut values = vec![self.0; chunks.len()];
        for alike in order.chunk_by(|a, b| a.0 == b.0) {
            let (number, block_count, end) = alike[0].0;
            let mut joined = Vec::with_capacity(alike.len() * block_count * BLOCK_LEN);
            for &(_, at) in alike {
                joined.extend_from_slice(&chunks[at].bytes[..block_count * BLOCK_LEN]);
            }
            macro_rules! in_lanes {
                ($($count:literal)*) => {
                    match block_count {
                        $($count => self.hash_blocks::<{ $count * BLOCK_LEN }>(&joined, number, end),)*
                        _ => continue,
                    }
                };
            }
            let hashed = in_lanes!(1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16);
            for (&(_, at), value) in alike.iter().zip(hashed) {
                values[at] = value;
            }
        }
        let platform = Platform::detect();
        for (chunk, value) in chunks.iter().zip(&mut values).filter(|it| it.0.end_flags() == 0) {
            let (blocks, tail) = chunk.bytes.as_chunks::<BLOCK_LEN>();
            let (mut words, mut block) = (words_from_le_bytes_32(value), [0; BLOCK_LEN]);
            block[..tail.len()].copy_from_slice(tail);
            let flags = KEYED | if blocks.is_empty() { START } else { 0 } | chunk.last_flags();
            platform.compress_in_place(&mut words, &block, tail.len() as u8, chunk.number, flags);
            *value = le_bytes_from_words_32(&words);
        }
        values
    }

    /// As [`Self::hash`] of each 128 bytes, but up to sixteen at once.
    pub(crate) fn hash_nodes(&self, inputs: &[u8]) -> Vec<[u8; 32]> {
        self.hash_blocks::<128>(inputs, 0, END | ROOT)
    }

    /// Of the first `N` bytes of chunks that each have this number in their input. Those bytes must be
    /// `joined` end to end, as the library's own inputs are: its assembly reads up to 48 bytes past
    /// any but the last, which in a buffer of its own might be past the end of mapped memory.
    fn hash_blocks<const N: usize>(
        &self,
        joined: &[u8],
        number: u64,
        end_flags: u8,
    ) -> Vec<[u8; 32]> {
        let blocks: Vec<&[u8; N]> = joined.as_chunks().0.iter().collect();
        let (key, mut values) = (words_from_le_bytes_32(&self.0), vec![[0; 32]; blocks.len()]);
        let (same, out) = (IncrementCounter::No, values.as_flattened_mut());
        Platform::detect().hash_many(&blocks, &key, number, same, KEYED, START, end_flags, out);
        values
    }

    /// The hash of an input whose chunks have these values. Pairing from the left gives BLAKE3's tree.
    fn merge(&self, mut values: &mut [[u8; 32]]) -> Hash {
        let mode = Mode::KeyedHash(&self.0);
        loop {
            match values {
                [only] => return Hash(*only),
                [left, right] => return Hash(merge_subtrees_root(left, right, mode).into()),
                _ => {}
            }
            let count = values.len().div_ceil(2);
            for at in 0..count {
                values[at] = match &values[2 * at..] {
                    [left, right, ..] => merge_subtrees_non_root(left, right, mode),
                    odd => odd[0],
                };
            }
            values = &mut values[..count];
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn inputs_of_every_length_hash_together_as_they_do_alone() {
        let mut bytes = vec![0; 20_000];
        Domain::PAGE.hasher().finalize_xof().fill(&mut bytes);
        let inputs: Vec<_> = (0..10_000).map(|at| &bytes[at..][..at * 37 % 10_000]).collect();
        for batch in [3, 61, 10_000].into_iter().flat_map(|count| inputs.chunks(count)) {
            let alone: Vec<_> = batch.iter().map(|input| Domain::SCENE.hash(input)).collect();
            assert_eq!(Domain::SCENE.hash_each(batch), alone);
        }
    }
}
