//! A tick's encoded inputs are the same at every node, so their pieces can come from many peers.
//!
//! `header.inputs` is a BLAKE3 hash, which is the root of a tree, and each piece is one of its subtrees.
//! An [`Outline`] lists their hashes. Once those lead to a certified root, each piece proves itself, and
//! whoever sends a false one is known at once.

use crate::segment::RECORD_BYTES_MAX;
use borsh::{BorshDeserializeBounded, BorshSerialize};
use bytes::Bytes;
use hollowmere_protocol::{Domain, Hash};

/// A power of two. A resting link sends so much at once, and a far and lossy TCP connection in about a second.
pub(crate) const PIECE_BYTES: usize = 256 << 10;
/// Keys and signatures are most of the bytes, and no level shrinks those.
const PACKING_LEVEL: i32 = 1;

#[derive(Clone, Debug, BorshSerialize, BorshDeserializeBounded)]
pub(crate) struct Outline {
    /// Of every piece but the last.
    pub hashes: Vec<Hash>,
    /// The last piece, [packed](pack). Its hash depends on its place, which proves the number of pieces.
    /// Otherwise hashes from another level of the tree would pass, and true pieces would then seem false.
    last: Bytes,
}

impl Outline {
    pub fn of(inputs: &[u8]) -> Self {
        let mut pieces = inputs.chunks(PIECE_BYTES);
        let last = pack(pieces.next_back().unwrap_or_default());
        Self { hashes: pieces.enumerate().map(|(at, piece)| hash(at, piece)).collect(), last }
    }

    /// The root that it leads to, and its last piece.
    pub fn open(&self) -> Option<(Hash, Bytes)> {
        let last =
            unpack(&self.last).filter(|_| self.hashes.len() < RECORD_BYTES_MAX / PIECE_BYTES)?;
        if self.hashes.is_empty() {
            return Some((Domain::INPUTS.hash(&last), last));
        }
        let hashes = [&self.hashes[..], &[hash(self.hashes.len(), &last)]].concat();
        Some((Domain::INPUTS.merge_each(hashes, [self.hashes.len() + 1])[0], last))
    }
}

pub(crate) fn hash(number: usize, piece: &[u8]) -> Hash {
    Domain::INPUTS.hash_piece(piece, number * PIECE_BYTES)
}

pub(crate) fn pack(piece: &[u8]) -> Bytes {
    zstd::bulk::compress(piece, PACKING_LEVEL).expect("writing to memory cannot fail").into()
}

/// A piece that is not empty, and never more than one.
fn unpack(packed: &[u8]) -> Option<Bytes> {
    let length = zstd::zstd_safe::get_frame_content_size(packed).ok()??;
    let piece = zstd::bulk::decompress(packed, length.min(PIECE_BYTES as u64) as usize).ok()?;
    (!piece.is_empty()).then(|| piece.into())
}

/// The piece, if it is the one that has this number and hash.
pub(crate) fn check(packed: &[u8], number: usize, expected: Hash) -> Option<Bytes> {
    unpack(packed).filter(|piece| hash(number, piece) == expected)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn bytes(length: usize) -> Vec<u8> {
        (0..length).map(|at| (at % 251) as u8).collect()
    }

    #[test]
    fn an_outline_leads_to_the_root_of_inputs_of_any_length_and_proves_each_piece_in_its_place() {
        let edges = (1..=6).flat_map(|count| [0, 1].map(|more| count * PIECE_BYTES + more));
        for inputs in edges.chain([5, 1_025]).map(bytes) {
            let outline = Outline::of(&inputs);
            assert_eq!(outline.open().unwrap().0, Domain::INPUTS.hash(&inputs));
            for (at, (piece, &hash)) in inputs.chunks(PIECE_BYTES).zip(&outline.hashes).enumerate()
            {
                assert!(check(&pack(piece), at, hash).is_some_and(|it| it == piece));
                assert_eq!(check(&pack(piece), at + 1, hash), None);
                assert_eq!(check(&pack(&piece[..PIECE_BYTES / 2]), at, hash), None);
            }
        }
    }

    #[test]
    fn hashes_from_higher_in_the_tree_do_not_pass_for_those_of_pieces() {
        let inputs = bytes(4 * PIECE_BYTES + 9);
        let outline = Outline::of(&inputs);
        let parent = |first| hash(first, &inputs[first * PIECE_BYTES..][..2 * PIECE_BYTES]);
        let higher = Outline { hashes: [0, 2].map(parent).into(), ..outline };
        assert_ne!(higher.open().unwrap().0, Domain::INPUTS.hash(&inputs));
    }

    #[test]
    fn nothing_unpacks_to_more_than_a_piece_or_to_none() {
        for length in [0, PIECE_BYTES + 1, 100 << 20] {
            assert_eq!(unpack(&pack(&vec![0; length])), None);
        }
        assert_eq!(unpack(&pack(&bytes(PIECE_BYTES)).repeat(2)), None);
    }
}
