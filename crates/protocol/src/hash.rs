//! BLAKE3, keyed by the kind of thing hashed, so that no bytes can pass for another kind.
//!
//! The library hashes several chunks at once, in the lanes of the processor's vectors, but only those of
//! one long input. A tick has thousands of short ones, so two functions here fill the lanes themselves.

use crate::encoding::hex_array;
use blake3::{
    CHUNK_LEN, IncrementCounter,
    hazmat::{HasherExt, Mode, merge_subtrees_non_root, merge_subtrees_root},
    platform::{Platform, words_from_le_bytes_32},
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

    /// As [`Self::hash`] of each, but up to sixteen at once.
    pub(crate) fn hash_nodes(&self, inputs: &[&[u8; 128]]) -> Vec<Hash> {
        self.chunks(inputs, 0, true).into_iter().map(Hash).collect()
    }

    /// As [`Self::hash`] of each. An input of a few chunks cannot fill the lanes, but several can.
    pub(crate) fn hash_each(&self, inputs: &[&[u8]]) -> Vec<Hash> {
        const CHUNKS_MAX: usize = 8;
        let is_medium =
            |input: &[u8]| (2 * CHUNK_LEN..CHUNKS_MAX * CHUNK_LEN).contains(&input.len());
        let medium = || inputs.iter().filter(|input| is_medium(input));
        let mut by_number: [_; CHUNKS_MAX] = std::array::from_fn(|number| {
            let whole = medium().filter_map(|input| input.as_chunks::<CHUNK_LEN>().0.get(number));
            self.chunks(&whole.collect::<Vec<_>>(), number as u64, false).into_iter()
        });
        let hash = |input: &&[u8]| {
            if !is_medium(input) {
                return self.hash(input);
            }
            let (mut values, mut count) = ([[0; 32]; CHUNKS_MAX], input.len().div_ceil(CHUNK_LEN));
            for (number, chunk) in input.chunks(CHUNK_LEN).enumerate() {
                values[number] = if chunk.len() == CHUNK_LEN {
                    by_number[number].next().expect("it was hashed above")
                } else {
                    let offset = (number * CHUNK_LEN) as u64;
                    self.hasher().set_input_offset(offset).update(chunk).finalize_non_root()
                };
            }
            // Pairing from the left gives BLAKE3's tree.
            let mode = Mode::KeyedHash(&self.0);
            while count > 2 {
                for at in 0..count.div_ceil(2) {
                    values[at] = match &values[2 * at..count] {
                        [left, right, ..] => merge_subtrees_non_root(left, right, mode),
                        odd => odd[0],
                    };
                }
                count = count.div_ceil(2);
            }
            Hash(merge_subtrees_root(&values[0], &values[1], mode).into())
        };
        inputs.iter().map(hash).collect()
    }

    /// Of chunks that each have this number in their input. `N` is a multiple of 64.
    fn chunks<const N: usize>(
        &self,
        chunks: &[&[u8; N]],
        number: u64,
        is_root: bool,
    ) -> Vec<[u8; 32]> {
        // BLAKE3's flags: on every block, on the first, and on the last.
        let (keyed, start, end) = (16, 1, if is_root { 2 | 8 } else { 2 });
        let (key, mut values) = (words_from_le_bytes_32(&self.0), vec![[0; 32]; chunks.len()]);
        let out = values.as_flattened_mut();
        Platform::detect().hash_many(
            chunks,
            &key,
            number,
            IncrementCounter::No,
            keyed,
            start,
            end,
            out,
        );
        values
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
        for batch in inputs.chunks(61).chain(inputs.chunks(3)) {
            let alone: Vec<_> = batch.iter().map(|input| Domain::SCENE.hash(input)).collect();
            assert_eq!(Domain::SCENE.hash_each(batch), alone);
        }
    }
}
