//! BLAKE3, keyed by the kind of thing hashed, so that no bytes can pass for another kind.
//!
//! The library hashes several chunks at once, in the lanes of the processor's vectors, but only those of
//! one long input. A tick has thousands of short ones, so two functions here fill the lanes themselves.

use crate::encoding::hex_array;
use blake3::{
    CHUNK_LEN, IncrementCounter,
    platform::{Platform, words_from_le_bytes_32},
};
use borsh::BorshSerialize;
use std::io::{BufWriter, Write};

/// Only inputs of equal length can be hashed side by side, so a scene's leaves are padded to a multiple of this.
pub(crate) const PADDING_BYTES: usize = CHUNK_LEN / 4;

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

    /// As [`Self::hash`] of each, but up to sixteen at once. `N` is a multiple of 64, and at most a chunk.
    pub(crate) fn hash_many<const N: usize>(&self, inputs: &[&[u8; N]]) -> Vec<Hash> {
        // BLAKE3's flags: on every block, on the first, and on the last.
        let (keyed, start, end) = (16, 1, 2 | 8);
        let (key, mut values) = (words_from_le_bytes_32(&self.0), vec![[0; 32]; inputs.len()]);
        let out = values.as_flattened_mut();
        Platform::detect().hash_many(inputs, &key, 0, IncrementCounter::No, keyed, start, end, out);
        values.into_iter().map(Hash).collect()
    }

    /// As [`Self::hash`] of each. Quicker for inputs of one to four times [`PADDING_BYTES`].
    pub(crate) fn hash_padded(&self, inputs: &[&[u8]]) -> Vec<Hash> {
        fn those_of<const N: usize>(domain: &Domain, inputs: &[&[u8]]) -> std::vec::IntoIter<Hash> {
            let inputs = inputs.iter().filter_map(|&input| input.try_into().ok());
            domain.hash_many::<N>(&inputs.collect::<Vec<_>>()).into_iter()
        }
        let mut by_length = [
            (PADDING_BYTES, those_of::<PADDING_BYTES>(self, inputs)),
            (2 * PADDING_BYTES, those_of::<{ 2 * PADDING_BYTES }>(self, inputs)),
            (3 * PADDING_BYTES, those_of::<{ 3 * PADDING_BYTES }>(self, inputs)),
            (4 * PADDING_BYTES, those_of::<{ 4 * PADDING_BYTES }>(self, inputs)),
        ];
        let hash = |input: &&[u8]| match by_length.iter_mut().find(|it| it.0 == input.len()) {
            Some((_, hashes)) => hashes.next().expect("it was hashed above"),
            None => self.hash(input),
        };
        inputs.iter().map(hash).collect()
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
        let inputs: Vec<_> = (0..1_000).map(|at| &bytes[at..][..at * 37 % 23 * 64]).collect();
        for batch in inputs.chunks(61).chain(inputs.chunks(3)) {
            let alone: Vec<_> = batch.iter().map(|input| Domain::SCENE.hash(input)).collect();
            assert_eq!(Domain::SCENE.hash_padded(batch), alone);
        }
    }
}
