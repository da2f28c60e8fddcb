//! Entries as a persistent hash trie, so that a change copies and hashes only its leaf and the path above.
//!
//! The shape follows from the entries alone. Those that fit in [`LEAF_BYTES_MAX`] are one leaf. More
//! are split in two by one bit of their entity's id: the lowest bit at depth 0, the next at depth 1.
//! Entries are sorted by the same bits, so each node holds a stretch of them.

use super::{CrowdSize, Entry, SceneError, SightKey, entries, take_entry};
use crate::{Domain, Hash};
use smallvec::SmallVec;
use std::sync::Arc;

/// Smaller leaves make one change cheaper, and a busy crowd dearer: journal/scenes.md has the figures.
const LEAF_BYTES_MAX: usize = 4096;
/// The tries of one player's surroundings.
const STEPS_USUAL: usize = 18;
pub(super) const ID_BITS: u8 = 24;

/// What a parent's hash covers of each child: its hash and its size.
pub(super) type Summary = (Hash, CrowdSize);

#[derive(Clone, Debug, Default)]
pub(super) struct Trie {
    pub hash: Hash,
    pub size: CrowdSize,
    node: Node,
}

#[derive(Clone, Debug, Default)]
enum Node {
    #[default]
    Empty,
    Leaf(Arc<[u8]>),
    Split(Arc<[Trie; 2]>),
}

pub(super) fn split_summary([left, right]: [Summary; 2]) -> Summary {
    (Domain::SPLIT.hash_encoded(&(left, right)), left.1.plus(right.1))
}

impl Trie {
    pub fn summary(&self) -> Summary {
        (self.hash, self.size)
    }

    /// In order.
    pub fn leaves(&self) -> impl Iterator<Item = &[u8]> {
        let (mut next, mut later) = (Some(self), Vec::new());
        std::iter::from_fn(move || {
            let mut trie = next.take().or_else(|| later.pop())?;
            while let Node::Split(children) = &trie.node {
                later.push(&children[1]);
                trie = &children[0];
            }
            Some(trie.leaf())
        })
    }

    /// Goes from this node at depth `from` towards `key`, until depth `to` or a leaf. Shows each
    /// sibling on the way to `pass`, and returns the node reached and its depth.
    pub fn descend(
        &self,
        key: SightKey,
        (from, to): (u8, u8),
        mut pass: impl FnMut(&Self),
    ) -> (&Self, u8) {
        let (mut trie, mut depth) = (self, from);
        while depth < to
            && let Node::Split(children) = &trie.node
        {
            pass(&children[1 - key.side(depth)]);
            trie = &children[key.side(depth)];
            depth += 1;
        }
        (trie, depth)
    }

    /// The entries of a node that is no split.
    pub fn leaf(&self) -> &[u8] {
        match &self.node {
            Node::Empty => &[],
            Node::Leaf(bytes) => bytes,
            Node::Split(_) => unreachable!("the caller went down to a leaf"),
        }
    }

    pub fn allocation(&self) -> Option<*const u8> {
        match &self.node {
            Node::Empty => None,
            Node::Leaf(bytes) => Some(bytes.as_ptr()),
            Node::Split(children) => Some(children.as_ptr().cast()),
        }
    }

    /// The trie at `depth` of these entries, which are in order.
    pub fn of(bytes: &[u8], depth: u8) -> Self {
        let mut builder = Builder::default();
        builder.cut(bytes, depth);
        builder.finish().pop().expect("one trie was planned")
    }
}

/// Changes several tries. All their new leaves are hashed together, which is quicker.
#[derive(Default)]
pub(super) struct Builder {
    /// Children before their parent.
    steps: SmallVec<[Step; STEPS_USUAL]>,
    merged: Vec<u8>,
}

enum Step {
    Kept(Trie),
    /// Without its hash.
    Leaf(Trie),
    Split,
}

impl Builder {
    /// `changes` are in order, and belong under this node. Returns the new length.
    pub fn apply(
        &mut self,
        trie: &Trie,
        depth: u8,
        changes: &[Entry],
    ) -> Result<usize, SceneError> {
        if changes.is_empty() {
            self.steps.push(Step::Kept(trie.clone()));
            return Ok(trie.size.bytes as usize);
        }
        let Node::Split(children) = &trie.node else {
            let mut merged = std::mem::take(&mut self.merged);
            let citizen_count = merge(trie, changes, &mut merged)?;
            let length = merged.len();
            if length <= LEAF_BYTES_MAX {
                self.leaf(&merged, citizen_count);
            } else {
                self.cut(&merged, depth);
            }
            self.merged = merged;
            return Ok(length);
        };
        let (left, right) = changes.split_at(changes.partition_point(|it| it.key.side(depth) == 0));
        let length = self.apply(&children[0], depth + 1, left)?
            + self.apply(&children[1], depth + 1, right)?;
        if length > LEAF_BYTES_MAX {
            self.steps.push(Step::Split);
        } else {
            let (right, left) = (self.pop_leaf(), self.pop_leaf());
            let citizen_count = left.size.count + right.size.count;
            self.leaf(&[left.leaf(), right.leaf()].concat(), citizen_count);
        }
        Ok(length)
    }

    fn pop_leaf(&mut self) -> Trie {
        match self.steps.pop() {
            Some(Step::Kept(leaf) | Step::Leaf(leaf)) => leaf,
            _ => unreachable!("what is this short is a leaf"),
        }
    }

    fn cut(&mut self, bytes: &[u8], depth: u8) {
        if bytes.len() <= LEAF_BYTES_MAX || depth == ID_BITS {
            let citizen_count = CrowdSize::of(entries(bytes)).count;
            return self.leaf(bytes, citizen_count);
        }
        let left = entries(bytes).take_while(|entry| entry.key.side(depth) == 0);
        let (left, right) = bytes.split_at(left.map(|entry| entry.bytes.len()).sum());
        self.cut(left, depth + 1);
        self.cut(right, depth + 1);
        self.steps.push(Step::Split);
    }

    fn leaf(&mut self, bytes: &[u8], citizen_count: u32) {
        if bytes.is_empty() {
            return self.steps.push(Step::Kept(Trie::default()));
        }
        let size = CrowdSize { count: citizen_count, bytes: bytes.len() as u32 };
        let leaf = Trie { hash: Hash::EMPTY, size, node: Node::Leaf(bytes.into()) };
        self.steps.push(Step::Leaf(leaf));
    }

    /// One trie for each call of [`Self::apply`], in order.
    pub fn finish(self) -> Vec<Trie> {
        let leaves = self.steps.iter().filter_map(|step| match step {
            Step::Leaf(leaf) => Some(leaf.leaf()),
            _ => None,
        });
        let mut hashes =
            Domain::SIGHTS.hash_each(&leaves.collect::<SmallVec<[_; STEPS_USUAL]>>()).into_iter();
        // For each height, its splits: their steps' places, and those of their children.
        let mut splits = Vec::<Vec<(usize, [usize; 2])>>::new();
        let mut summaries = SmallVec::<[Summary; STEPS_USUAL]>::with_capacity(self.steps.len());
        let mut open = SmallVec::<[_; STEPS_USUAL]>::new();
        for (at, step) in self.steps.iter().enumerate() {
            let (summary, height) = match step {
                Step::Kept(trie) => (trie.summary(), 0),
                Step::Leaf(leaf) => ((hashes.next().expect("each was hashed"), leaf.size), 0),
                Step::Split => {
                    let children = open.pop().zip(open.pop()).expect("children come first");
                    let (right, left): ((usize, usize), (usize, usize)) = children;
                    let below = left.1.max(right.1);
                    splits.resize(splits.len().max(below + 1), Vec::new());
                    splits[below].push((at, [left.0, right.0]));
                    ((Hash::EMPTY, summaries[left.0].1.plus(summaries[right.0].1)), below + 1)
                }
            };
            summaries.push(summary);
            open.push((at, height));
        }
        for splits in splits {
            let children = splits.iter().map(|(_, children)| children.map(|at| summaries[at]));
            for (hash, &(at, _)) in
                Domain::SPLIT.hash_each_encoded(children).into_iter().zip(&splits)
            {
                summaries[at].0 = hash;
            }
        }

        let mut tries = Vec::<Trie>::with_capacity(open.len());
        for (step, (hash, size)) in self.steps.into_iter().zip(summaries) {
            let node = match step {
                Step::Kept(trie) | Step::Leaf(trie) => trie.node,
                Step::Split => {
                    let (right, left) = tries.pop().zip(tries.pop()).expect("children come first");
                    Node::Split(Arc::new([left, right]))
                }
            };
            tries.push(Trie { hash, size, node });
        }
        tries
    }
}

/// Writes the leaf's entries, as `changes` leave them, to `merged`. Returns their count of citizens.
fn merge(leaf: &Trie, changes: &[Entry], merged: &mut Vec<u8>) -> Result<u32, SceneError> {
    let (mut old, mut citizen_count) = (leaf.leaf(), leaf.size.count);
    merged.clear();
    merged.reserve(LEAF_BYTES_MAX);
    for change in changes {
        let (run, mut kept, mut replaced) = (old, 0, &[][..]);
        while let Some(entry) = take_entry(&mut { old }).filter(|entry| entry.key <= change.key) {
            old = &old[entry.bytes.len()..];
            if entry.key == change.key {
                citizen_count -= u32::from(entry.key.is_citizen());
                replaced = entry.sight();
                break;
            }
            kept += entry.bytes.len();
        }
        if change.sight() == replaced {
            return Err(SceneError);
        }
        merged.extend_from_slice(&run[..kept]);
        if !change.sight().is_empty() {
            merged.extend_from_slice(change.bytes);
            citizen_count += u32::from(change.key.is_citizen());
        }
    }
    merged.extend_from_slice(old);
    Ok(citizen_count)
}
