//! Entries as a persistent hash trie, so that a change copies and hashes only its leaf and the path above.
//!
//! The shape follows from the entries alone. Those that fit in [`LEAF_BYTES_MAX`] are one leaf. More
//! are split in two by one bit of their entity's id: the lowest bit at depth 0, the next at depth 1.
//! Entries are sorted by the same bits, so each node holds a stretch of them.

use super::{CrowdSize, Entry, SceneError, SightKey, entries, take_entry};
use crate::{
    Domain, Hash,
    cache::{prefetch, prefetch_counts_before},
};
use smallvec::SmallVec;
use std::{cell::Cell, ops::Range, sync::Arc};

/// Smaller leaves make one change cheaper, and a busy crowd dearer: journal/scenes.md has the figures.
const LEAF_BYTES_MAX: usize = 4096;
/// The tries of one player's surroundings.
const STEPS_USUAL: usize = 18;
pub(super) const ID_BITS: u8 = 24;
/// A thread keeps its buffer of new leaves unless that has grown beyond this.
const BUFFER_BYTES_MAX: usize = 512 << 10;

thread_local! {
    /// A new buffer would not be in the cache, and would be copied as it grows.
    static BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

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

    /// Of all that [`Builder::apply`] will read for these changes.
    pub fn prefetch(&self, depth: u8, changes: &[Entry]) {
        match &self.node {
            Node::Leaf(bytes) if !changes.is_empty() => prefetch(&**bytes),
            Node::Split(children) if !changes.is_empty() => {
                let (left, right) = sides(changes, depth);
                children[0].prefetch(depth + 1, left);
                children[1].prefetch(depth + 1, right);
            }
            _ => {}
        }
    }

    /// The trie at `depth` of these entries, which are in order.
    pub fn of(bytes: &[u8], depth: u8) -> Self {
        let mut builder = Builder::default();
        builder.bytes.extend_from_slice(bytes);
        builder.cut(0..bytes.len(), depth);
        builder.finish().pop().expect("one trie was planned")
    }
}

/// A trie, its depth, and the changes that belong under it.
pub(super) type Changed<'a> = (&'a Trie, u8, &'a [Entry<'a>]);

/// Of the start of each node that the changes will read or count, level by level.
pub(super) fn prefetch_nodes(tries: &[Changed]) {
    let mut level = SmallVec::<[_; STEPS_USUAL]>::from_slice(tries);
    while !level.is_empty() {
        let starts = level.iter().filter_map(|it| it.0.allocation());
        starts.collect::<SmallVec<[_; STEPS_USUAL]>>().into_iter().for_each(prefetch_counts_before);
        for (trie, depth, changes) in std::mem::take(&mut level) {
            if let (Node::Split(children), [_, ..]) = (&trie.node, changes) {
                prefetch(&**children);
                let (left, right) = sides(changes, depth);
                level.extend([(&children[0], depth + 1, left), (&children[1], depth + 1, right)]);
            }
        }
    }
}

/// The changes under each child of a node at `depth`.
fn sides<'a, 'b>(changes: &'a [Entry<'b>], depth: u8) -> (&'a [Entry<'b>], &'a [Entry<'b>]) {
    changes.split_at(changes.partition_point(|it| it.key.side(depth) == 0))
}

/// Changes several tries. Their new leaves are written to one buffer that stays in the cache, and are
/// hashed together there. Then all get memory of their own in one loop, whose waits for it overlap.
pub(super) struct Builder<'a> {
    /// Children before their parent.
    steps: SmallVec<[Step<'a>; STEPS_USUAL]>,
    bytes: Vec<u8>,
}

enum Step<'a> {
    Kept(&'a Trie),
    /// Where its bytes lie, and its count of citizens.
    Leaf(Range<usize>, u32),
    Split,
}

static EMPTY: Trie =
    Trie { hash: Hash::EMPTY, size: CrowdSize { count: 0, bytes: 0 }, node: Node::Empty };

impl Default for Builder<'_> {
    fn default() -> Self {
        Self { steps: SmallVec::new(), bytes: BUFFER.take() }
    }
}

impl Drop for Builder<'_> {
    fn drop(&mut self) {
        if self.bytes.capacity() <= BUFFER_BYTES_MAX {
            self.bytes.clear();
            BUFFER.set(std::mem::take(&mut self.bytes));
        }
    }
}

impl<'a> Builder<'a> {
    /// `changes` are in order, and belong under this node. Returns the new length.
    pub fn apply(
        &mut self,
        trie: &'a Trie,
        depth: u8,
        changes: &[Entry],
    ) -> Result<usize, SceneError> {
        if changes.is_empty() {
            self.steps.push(Step::Kept(trie));
            return Ok(trie.size.bytes as usize);
        }
        let Node::Split(children) = &trie.node else {
            let start = self.bytes.len();
            let citizen_count = merge(trie, changes, &mut self.bytes)?;
            let end = self.bytes.len();
            if end - start <= LEAF_BYTES_MAX {
                self.leaf(start..end, citizen_count);
            } else {
                self.cut(start..end, depth);
            }
            return Ok(end - start);
        };
        let (left, right) = sides(changes, depth);
        let length = self.apply(&children[0], depth + 1, left)?
            + self.apply(&children[1], depth + 1, right)?;
        if length > LEAF_BYTES_MAX {
            self.steps.push(Step::Split);
        } else {
            self.join_leaves();
        }
        Ok(length)
    }

    /// Makes one leaf of the last two steps.
    fn join_leaves(&mut self) {
        let (start, mut citizen_count) = (self.bytes.len(), 0);
        for step in self.steps.drain(self.steps.len() - 2..) {
            citizen_count += match step {
                Step::Kept(leaf) => {
                    self.bytes.extend_from_slice(leaf.leaf());
                    leaf.size.count
                }
                Step::Leaf(place, count) => {
                    self.bytes.extend_from_within(place);
                    count
                }
                Step::Split => unreachable!("what is this short is a leaf"),
            };
        }
        self.leaf(start..self.bytes.len(), citizen_count);
    }

    fn cut(&mut self, place: Range<usize>, depth: u8) {
        let all = entries(&self.bytes[place.clone()]);
        if place.len() <= LEAF_BYTES_MAX || depth == ID_BITS {
            let citizen_count = CrowdSize::of(all).count;
            return self.leaf(place, citizen_count);
        }
        let left = all.take_while(|entry| entry.key.side(depth) == 0);
        let middle = place.start + left.map(|entry| entry.bytes.len()).sum::<usize>();
        self.cut(place.start..middle, depth + 1);
        self.cut(middle..place.end, depth + 1);
        self.steps.push(Step::Split);
    }

    fn leaf(&mut self, place: Range<usize>, citizen_count: u32) {
        let step =
            if place.is_empty() { Step::Kept(&EMPTY) } else { Step::Leaf(place, citizen_count) };
        self.steps.push(step);
    }

    /// One trie for each call of [`Self::apply`], in order.
    pub fn finish(self) -> Vec<Trie> {
        let leaves = self.steps.iter().filter_map(|step| match step {
            Step::Leaf(place, _) => Some(&self.bytes[place.clone()]),
            _ => None,
        });
        let leaves: SmallVec<[_; STEPS_USUAL]> = leaves.collect();
        let mut hashes = Domain::SIGHTS.hash_each(&leaves).into_iter();
        // For each height, its splits: their steps' places, and those of their children.
        let mut splits = Vec::<Vec<(usize, [usize; 2])>>::new();
        let mut summaries = SmallVec::<[Summary; STEPS_USUAL]>::with_capacity(self.steps.len());
        let mut open = SmallVec::<[_; STEPS_USUAL]>::new();
        for (at, step) in self.steps.iter().enumerate() {
            let (summary, height) = match step {
                Step::Kept(trie) => (trie.summary(), 0),
                Step::Leaf(place, count) => {
                    let size = CrowdSize { count: *count, bytes: place.len() as u32 };
                    ((hashes.next().expect("each was hashed"), size), 0)
                }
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

        // A count changes only once all earlier writes have reached the cache, so the counts go first.
        let kept = self.steps.iter().filter_map(|step| match step {
            Step::Kept(trie) => Some(trie.node.clone()),
            _ => None,
        });
        let mut kept = kept.collect::<SmallVec<[_; STEPS_USUAL]>>().into_iter();
        let leaves: SmallVec<[_; STEPS_USUAL]> = leaves.into_iter().map(Arc::from).collect();
        let (mut leaves, mut tries) = (leaves.into_iter(), Vec::<Trie>::with_capacity(open.len()));
        for (step, (hash, size)) in self.steps.iter().zip(summaries) {
            let node = match step {
                Step::Kept(_) => kept.next().expect("each was counted"),
                Step::Leaf(..) => Node::Leaf(leaves.next().expect("each was copied")),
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

/// Appends the leaf's entries, as `changes` leave them, to `merged`. Returns their count of citizens.
fn merge(leaf: &Trie, changes: &[Entry], merged: &mut Vec<u8>) -> Result<u32, SceneError> {
    let (mut old, mut citizen_count) = (leaf.leaf(), leaf.size.count);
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
