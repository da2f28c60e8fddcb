//! BLAKE3, keyed by the kind of thing hashed, so that no bytes can pass for another kind.

use crate::encoding::hex_array;
use blake3::{
    IncrementCounter,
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

    pub const fn named(name: &str) -> Self {
        let mut key = [0; 32];
        key.split_at_mut(name.len()).0.copy_from_slice(name.as_bytes());
        Self(key)
    }

    pub fn hash(&self, bytes: &[u8]) -> Hash {
        Hash(*blake3::keyed_hash(&self.0, bytes).as_bytes())
    }

    /// As [`Self::hash`] of each, but up to sixteen at once, in the lanes of the processor's vectors.
    pub(crate) fn hash_each(&self, inputs: &[&[u8; 128]]) -> Vec<Hash> {
        // BLAKE3's flags for an input of one chunk: on every block, on the first, and on the last.
        const KEYED: u8 = 16;
        const CHUNK_START: u8 = 1;
        const CHUNK_END_AND_ROOT: u8 = 2 | 8;
        let mut hashes = vec![[0; 32]; inputs.len()];
        Platform::detect().hash_many(
            inputs,
            &words_from_le_bytes_32(&self.0),
            0,
            IncrementCounter::No,
            KEYED,
            CHUNK_START,
            CHUNK_END_AND_ROOT,
            hashes.as_flattened_mut(),
        );
        hashes.into_iter().map(Hash).collect()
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
