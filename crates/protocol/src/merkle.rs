//! The one tree shape: four children to a node, a fixed depth, mostly vacant.
//!
//! Level 0 is the leaves and level `depth` the root. Node `i` has the children `4i..4i + 4`.
//! A node with four empty children is empty, so vacant stretches cost nothing to hash or to prove.

use crate::{Domain, ENTITY_DEPTH, Hash};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use smallvec::SmallVec;
use std::{hint::select_unpredictable, mem::replace};

pub fn parent(children: &[Hash; 4]) -> Hash {
    if *children == [Hash::EMPTY; 4] {
        return Hash::EMPTY;
    }
    Domain::NODE.hash(Hash::joined(children))
}

/// As [`parent`] of each, but quicker.
pub fn parents(families: &[[Hash; 4]]) -> Vec<Hash> {
    let mut parents = vec![Hash::EMPTY; families.len()];
    write_parents(families, &mut parents);
    parents
}

/// The same into a slice of as many.
pub fn write_parents(families: &[[Hash; 4]], parents: &mut [Hash]) {
    Domain::NODE.hash_nodes(families, parents);
    for (parent, family) in parents.iter_mut().zip(families) {
        // Which children are empty cannot be predicted, so the first test has no branch for each.
        let starts =
            family.iter().fold(0, |all, it| all | u64::from_le_bytes(it.0.as_chunks().0[0]));
        if starts == 0 && *family == [Hash::EMPTY; 4] {
            *parent = Hash::EMPTY;
        }
    }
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

    /// As [`Self::build`] for one leaf.
    pub fn of_path(leaf: u32, path: &Path) -> Self {
        let mut hashes = Vec::with_capacity(3 * path.len());
        let mut present = vec![0; (3 * path.len()).div_ceil(8)];
        for at in 0..3 * path.len() {
            let own = (leaf >> (2 * (at / 3))) as usize % 4;
            let sibling = path[at / 3][at % 3 + usize::from(at % 3 >= own)];
            if sibling != Hash::EMPTY {
                present[at / 8] |= 1 << (at % 8);
                hashes.push(sibling);
            }
        }
        Self { present, hashes }
    }

    /// As [`Self::build`]. `trace` fills in what is not vacant on a leaf's path.
    pub(crate) fn along(depth: u8, leaves: &[u32], trace: impl Fn(u32, &mut Path)) -> Self {
        let mut paths: Vec<Path> = vec![[[Hash::EMPTY; 4]; _]; leaves.len()];
        leaves.iter().zip(&mut paths).for_each(|(&leaf, path)| trace(leaf, path));
        Self::build(depth, leaves, |level, parent| {
            let below = leaves.partition_point(|leaf| leaf >> (2 * level + 2) < parent);
            paths[below][usize::from(level)]
        })
    }

    /// Checks that the tree under `root` has these leaves, which must rise strictly by index.
    pub fn verify(&self, depth: u8, leaves: &[(u32, Hash)], root: &Hash) -> Result<(), BadProof> {
        Claim::new(self, depth, leaves, root).verify()
    }
}

/// That a proof leads from some leaves to a root, and how far that has been followed.
pub struct Claim<'a> {
    proof: &'a Proof,
    root: &'a Hash,
    levels_left: u8,
    /// The nodes that have been reached, by rising index. None is left of a proof that has failed.
    known: SmallVec<[(u32, Hash); 9]>,
    sibling_count: usize,
    hashes: std::slice::Iter<'a, Hash>,
}

impl<'a> Claim<'a> {
    pub fn new(proof: &'a Proof, depth: u8, leaves: &[(u32, Hash)], root: &'a Hash) -> Self {
        let leaves = if leaves.is_sorted_by(|a, b| a.0 < b.0) { leaves } else { &[] };
        let (known, hashes) = (SmallVec::from_slice(leaves), proof.hashes.iter());
        Self { proof, root, levels_left: depth, known, sibling_count: 0, hashes }
    }

    pub fn verify(self) -> Result<(), BadProof> {
        let [verdict] = Self::verify_each([Some(self)]);
        verdict
    }

    /// The verdict on each claim that is there. They climb their trees side by side, since a few nodes are hashed in
    /// the time of one.
    pub fn verify_each<const N: usize>(mut claims: [Option<Self>; N]) -> [Result<(), BadProof>; N] {
        let (mut families, mut parents) = (Families::new(), SmallVec::<[Hash; 8]>::new());
        while claims.iter().flatten().any(|claim| claim.levels_left > 0) {
            families.clear();
            for claim in claims.iter_mut().flatten().filter(|claim| claim.levels_left > 0) {
                let before = families.len();
                if claim.gather(&mut families).is_none() {
                    families.truncate(before);
                }
                claim.known.truncate(families.len() - before);
            }
            // Three would be hashed as two and then one.
            if families.len() % 4 == 3 {
                families.push(families[0]);
            }
            parents.resize(families.len(), Hash::EMPTY);
            write_parents(&families, &mut parents);
            let mut parents = parents.iter();
            for claim in claims.iter_mut().flatten().filter(|claim| claim.levels_left > 0) {
                claim.known.iter_mut().zip(&mut parents).for_each(|(node, hash)| node.1 = *hash);
                claim.levels_left -= 1;
            }
        }
        let verdict = |claim: &Option<Self>| claim.as_ref().is_none_or(Self::has_reached_root);
        claims.each_ref().map(|claim| if verdict(claim) { Ok(()) } else { Err(BadProof) })
    }

    /// Appends the families of the known nodes, and puts their parents' indexes at the front of those.
    fn gather(&mut self, families: &mut Families) -> Option<()> {
        let (known, mut read, mut written) = (&mut self.known[..], 0, 0);
        while let Some(&(index, _)) = known.get(read) {
            let mut children = [Hash::EMPTY; 4];
            for (child, child_index) in children.iter_mut().zip(index & !3..=index | 3) {
                if known.get(read).is_some_and(|next| next.0 == child_index) {
                    *child = known[read].1;
                    read += 1;
                    continue;
                }
                let byte = self.proof.present.get(self.sibling_count / 8)?;
                if byte >> (self.sibling_count % 8) & 1 == 1 {
                    *child = *self.hashes.next().filter(|&&it| it != Hash::EMPTY)?;
                }
                self.sibling_count += 1;
            }
            families.push(children);
            known[written].0 = index / 4;
            written += 1;
        }
        Some(())
    }

    fn has_reached_root(&self) -> bool {
        let Proof { present, hashes } = self.proof;
        // A set bit that took no hash is a spare one.
        let set_bits: usize = present.iter().map(|byte| byte.count_ones() as usize).sum();
        self.hashes.len() == 0
            && set_bits == hashes.len()
            && present.len() == self.sibling_count.div_ceil(8)
            && self.known[..] == [(0, *self.root)]
    }
}

type Families = SmallVec<[[Hash; 4]; 8]>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the proof does not lead to the certified root")]
pub struct BadProof;

/// A tree built once from its leaves, or the lowest levels of one.
#[derive(Clone, Debug)]
pub struct Tree {
    /// From the leaves up.
    levels: Vec<Level>,
    /// The nodes above the last level, by rising index. A whole tree has only its root here.
    tops: Vec<(u32, Hash)>,
}

/// The nodes of one level that are not vacant.
#[derive(Clone, Debug)]
struct Level {
    hashes: Vec<Hash>,
    /// For each node of the level above: 16 times the place of its first child, and a bit for each child
    /// that it has. These stay in the cache, so a descent searches nothing and waits for no hash.
    links: Vec<u32>,
}

/// The four nodes of each level that lie around the way from a leaf to the root.
pub type Path = [[Hash; 4]; ENTITY_DEPTH as usize];

impl Tree {
    pub fn build(depth: u8, leaves: Vec<(u32, Hash)>) -> Self {
        assert!(leaves.last().is_none_or(|last| u64::from(last.0) >> (2 * depth) == 0));
        let (indexes, hashes) = leaves.into_iter().unzip();
        Self::lowest_levels(depth, indexes, hashes)
    }

    pub(crate) fn lowest_levels(depth: u8, mut indexes: Vec<u32>, mut hashes: Vec<Hash>) -> Self {
        assert!(depth <= ENTITY_DEPTH, "a path has room for no more");
        assert!(indexes.is_sorted_by(|a, b| a < b), "leaves rise strictly");
        let (mut levels, mut families) = (Vec::new(), Vec::new());
        for _ in 0..depth {
            let mut links = vec![0; indexes.len()];
            families.clear();
            families.resize(indexes.len(), [Hash::EMPTY; 4]);
            // Whether a node begins a family cannot be predicted, so nothing here branches on that.
            let (mut count, mut last) = (0, u32::MAX);
            for (at, hash) in hashes.iter().enumerate() {
                let (parent, child) = (indexes[at] / 4, indexes[at] % 4);
                let begins = replace(&mut last, parent) != parent;
                count += usize::from(begins);
                indexes[count - 1] = parent;
                links[count - 1] |= (16 * at as u32 * u32::from(begins)) | 1 << child;
                families[count - 1][child as usize] = *hash;
            }
            indexes.truncate(count);
            links.truncate(count);
            levels.push(Level { hashes: replace(&mut hashes, parents(&families[..count])), links });
        }
        Self { levels, tops: indexes.into_iter().zip(hashes).collect() }
    }

    pub fn root(&self) -> Hash {
        self.tops.first().map_or(Hash::EMPTY, |top| top.1)
    }

    pub(crate) fn tops(&self) -> &[(u32, Hash)] {
        &self.tops
    }

    pub fn prove(&self, leaves: &[u32]) -> Proof {
        Proof::along(self.levels.len() as u8, leaves, |leaf, path| {
            self.descend(0, leaf, path);
        })
    }

    /// The place of `leaf` among the leaves, if it lies under the top at `place`. Also fills in as many
    /// levels of the leaf's path as `path` has.
    pub(crate) fn descend(
        &self,
        mut place: usize,
        leaf: u32,
        path: &mut [[Hash; 4]],
    ) -> Option<usize> {
        for (level, Level { hashes, links }) in self.levels.iter().enumerate().rev() {
            let link = *links.get(place)? as usize;
            let [a, b, c, d] = [0, 1, 2, 3].map(|child| link >> child & 1);
            let children = [(a, 0), (b, a), (c, a + b), (d, a + b + c)];
            for (hash, (count, before)) in path.get_mut(level).into_iter().flatten().zip(children) {
                let next = &hashes[(link / 16 + before).min(hashes.len() - 1)];
                *hash = *select_unpredictable(count == 1, next, &Hash::EMPTY);
            }
            let (count, before) = children[(leaf >> (2 * level)) as usize % 4];
            place = (count == 1).then_some(link / 16 + before)?;
        }
        Some(place)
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
    fn a_false_claim_among_true_ones_is_the_only_one_to_fail() {
        let leaves = [0, 1, 7, 12].map(leaf);
        let trees = [2, 5, 3].map(|depth| (depth, Tree::build(depth, leaves.to_vec())));
        let (roots, own) = (trees.each_ref().map(|it| it.1.root()), &leaves[1..3]);
        let lies: [fn(&mut Proof); 3] =
            [|it| it.hashes[0].0[0] ^= 1, |it| it.hashes.truncate(1), |it| it.present.clear()];
        for (liar, lie) in (0..3).flat_map(|liar| lies.map(|lie| (liar, lie))) {
            let mut proofs = trees.each_ref().map(|it| it.1.prove(&[1, 7]));
            lie(&mut proofs[liar]);
            let claims =
                [0, 1, 2].map(|at| Some(Claim::new(&proofs[at], trees[at].0, own, &roots[at])));
            assert_eq!(
                Claim::verify_each(claims).map(|it| it.is_err()),
                [0, 1, 2].map(|at| at == liar)
            );
        }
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
