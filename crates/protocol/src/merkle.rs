//! The one tree shape: four children to a node, a fixed depth, mostly vacant.
//!
//! Level 0 is the leaves and level `depth` the root. Node `i` has the children `4i..4i + 4`.
//! A node with four empty children is empty, so vacant stretches cost nothing to hash or to prove.

use crate::{Domain, Hash};
use borsh::{BorshDeserializeBounded, BorshSerialize};

pub fn parent(children: &[Hash; 4]) -> Hash {
    if *children == [Hash::EMPTY; 4] {
        return Hash::EMPTY;
    }
    Domain::NODE.hash(children.map(|child| child.0).as_flattened())
}

/// As [`parent`] of each, but quicker.
pub fn parents(families: &[[Hash; 4]]) -> Vec<Hash> {
    let bytes: Vec<_> = families.iter().map(|family| family.map(|child| child.0)).collect();
    let inputs = bytes.as_flattened().as_flattened();
    let or_empty = |(hash, input)| if input == &[0; 128] { Hash::EMPTY } else { Hash(hash) };
    Domain::NODE.hash_nodes(inputs).into_iter().zip(inputs.as_chunks().0).map(or_empty).collect()
}

/// The siblings needed to get from some leaves to the root: level by level, left to right.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct Proof {
    /// One bit for each sibling, lowest bit first: 0 if it is empty, 1 if it is next in `hashes`.
    pub present: Vec<u8>,
    pub hashes: Vec<Hash>,
}

impl Proof {
    /// `leaves` must rise strictly. `family(level, parent)` reads the four nodes of that level under `parent`.
    pub fn build(depth: u8, leaves: &[u32], mut family: impl FnMut(u8, u32) -> [Hash; 4]) -> Self {
        let hashes = Vec::with_capacity(3 * usize::from(depth) + leaves.len());
        let mut proof = Self { present: Vec::new(), hashes };
        let mut sibling_count = 0;
        let mut known = leaves.to_vec();
        for level in 0..depth {
            for members in known.chunk_by(|a, b| a / 4 == b / 4) {
                let first = members[0] & !3;
                for (index, hash) in (first..=first + 3).zip(family(level, first / 4)) {
                    if members.contains(&index) {
                        continue;
                    }
                    if sibling_count % 8 == 0 {
                        proof.present.push(0);
                    }
                    if hash != Hash::EMPTY {
                        proof.present[sibling_count / 8] |= 1 << (sibling_count % 8);
                        proof.hashes.push(hash);
                    }
                    sibling_count += 1;
                }
            }
            for index in known.iter_mut() {
                *index /= 4;
            }
            known.dedup();
        }
        proof
    }

    /// Checks that the tree under `root` has these leaves, which must rise strictly by index.
    pub fn verify(&self, depth: u8, leaves: &[(u32, Hash)], root: &Hash) -> Result<(), BadProof> {
        if !leaves.is_sorted_by(|a, b| a.0 < b.0) {
            return Err(BadProof);
        }
        let mut hashes = self.hashes.iter();
        let mut sibling_count = 0usize;
        let mut known = leaves.to_vec();
        for _ in 0..depth {
            let (mut read, mut written) = (0, 0);
            while let Some(&(index, _)) = known.get(read) {
                let mut children = [Hash::EMPTY; 4];
                for (child, child_index) in children.iter_mut().zip(index & !3..=index | 3) {
                    if known.get(read).is_some_and(|next| next.0 == child_index) {
                        *child = known[read].1;
                        read += 1;
                        continue;
                    }
                    let byte = self.present.get(sibling_count / 8).ok_or(BadProof)?;
                    if byte >> (sibling_count % 8) & 1 == 1 {
                        *child = *hashes.next().filter(|&&it| it != Hash::EMPTY).ok_or(BadProof)?;
                    }
                    sibling_count += 1;
                }
                known[written] = (index / 4, parent(&children));
                written += 1;
            }
            known.truncate(written);
        }
        // A set bit that took no hash is a spare one.
        let set_bits: usize = self.present.iter().map(|byte| byte.count_ones() as usize).sum();
        let used_up = hashes.next().is_none()
            && set_bits == self.hashes.len()
            && self.present.len() == sibling_count.div_ceil(8);
        if used_up && known == [(0, *root)] { Ok(()) } else { Err(BadProof) }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the proof does not lead to the certified root")]
pub struct BadProof;

/// A tree built once from its leaves.
#[derive(Clone, Debug)]
pub struct Tree {
    levels: Vec<Level>,
}

/// The nodes of one level that are not vacant.
#[derive(Clone, Debug, Default)]
struct Level {
    indexes: Vec<u32>,
    hashes: Vec<Hash>,
    /// Where each node's children begin in the level below, and then where the last one's end.
    starts: Vec<u32>,
}

impl Tree {
    pub fn build(depth: u8, leaves: Vec<(u32, Hash)>) -> Self {
        assert!(leaves.is_sorted_by(|a, b| a.0 < b.0), "leaves rise strictly");
        assert!(leaves.last().is_none_or(|last| u64::from(last.0) >> (2 * depth) == 0));
        let (indexes, hashes) = leaves.into_iter().unzip();
        let mut levels = vec![Level { indexes, hashes, starts: Vec::new() }];
        for level in 0..usize::from(depth) {
            let Level { indexes, hashes, .. } = &levels[level];
            let (mut above, mut families) = (Level::default(), Vec::new());
            for (at, (&index, &hash)) in (0..).zip(indexes.iter().zip(hashes)) {
                if above.indexes.last() != Some(&(index / 4)) {
                    above.indexes.push(index / 4);
                    above.starts.push(at);
                    families.push([Hash::EMPTY; 4]);
                }
                families[above.indexes.len() - 1][index as usize % 4] = hash;
            }
            above.starts.push(indexes.len() as u32);
            above.hashes = families.chunks(64).flat_map(parents).collect();
            levels.push(above);
        }
        Self { levels }
    }

    pub fn root(&self) -> Hash {
        self.levels[self.levels.len() - 1].hashes.first().copied().unwrap_or_default()
    }

    /// Goes down from the root first, so that the proof of one leaf searches four nodes of each level.
    pub fn prove(&self, leaves: &[u32]) -> Proof {
        let depth = self.levels.len() - 1;
        let [first, last] = [leaves.first(), leaves.last()].map(|it| it.map_or(0, |&leaf| leaf));
        let mut windows = vec![0..self.levels[depth].indexes.len(); depth + 1];
        for level in (1..=depth).rev() {
            let (Level { indexes, starts, .. }, window) = (&self.levels[level], &windows[level]);
            let (indexes, starts) = (&indexes[window.clone()], &starts[window.start..]);
            let from = indexes.partition_point(|&index| index < first >> (2 * level));
            let until = indexes.partition_point(|&index| index <= last >> (2 * level));
            windows[level - 1] = starts[from] as usize..starts[until] as usize;
        }
        Proof::build(depth as u8, leaves, |level, parent| {
            let (nodes, window) = (&self.levels[usize::from(level)], &windows[usize::from(level)]);
            let mut family = [Hash::EMPTY; 4];
            for at in window.clone().filter(|&at| nodes.indexes[at] / 4 == parent) {
                family[nodes.indexes[at] as usize % 4] = nodes.hashes[at];
            }
            family
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn leaf(index: u32) -> (u32, Hash) {
        (index, Domain::PAGE.hash_encoded(&index))
    }

    #[test]
    fn a_proof_holds_for_its_own_leaves_and_no_others() {
        let tree = Tree::build(4, [0, 1, 7, 64, 65, 255].map(leaf).to_vec());
        let proof = tree.prove(&[1, 2, 64]);
        let verify = |leaves: &[(u32, Hash)]| proof.verify(4, leaves, &tree.root());
        assert_eq!(verify(&[leaf(1), (2, Hash::EMPTY), leaf(64)]), Ok(()));
        assert_eq!(verify(&[leaf(1), leaf(2), leaf(64)]), Err(BadProof));
        assert_eq!(verify(&[(1, Hash::EMPTY), (2, Hash::EMPTY), leaf(64)]), Err(BadProof));
        assert_eq!(verify(&[leaf(1), (2, Hash::EMPTY), (65, leaf(64).1)]), Err(BadProof));
        assert_eq!(verify(&[]), Err(BadProof));
    }

    #[test]
    fn parents_hashed_together_are_those_hashed_alone() {
        let child = |at: u32| if at % 23 < 8 { Hash::EMPTY } else { leaf(at).1 };
        let families: Vec<_> = (0..50).map(|at| [0, 1, 2, 3].map(|i| child(4 * at + i))).collect();
        let alone: Vec<_> = families.iter().map(parent).collect();
        assert!(alone.contains(&Hash::EMPTY));
        for count in 0..=families.len() {
            assert_eq!(parents(&families[..count]), alone[..count]);
        }
    }

    #[test]
    fn an_index_beyond_the_tree_does_not_wrap_around() {
        let tree = Tree::build(2, vec![leaf(3)]);
        assert_eq!(tree.prove(&[3]).verify(2, &[(19, leaf(3).1)], &tree.root()), Err(BadProof));
    }
}
