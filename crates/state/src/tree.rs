//! The tree of `protocol::merkle` as a persistent value: an update copies the paths that it
//! changes and shares the rest, so old versions stay readable.

use crate::{
    Threads,
    cache::{prefetch, prefetch_counts},
};
use hollowmere_protocol::{
    Hash,
    merkle::{self, Proof},
};
use std::sync::Arc;

/// A task updates one subtree of this level, whose paths stay in the cache.
const TASK_LEVEL: u8 = 4;
const LEAVES_AT_ONCE: usize = 1 << (2 * TASK_LEVEL);

pub(crate) struct Tree<T> {
    depth: u8,
    hash: Hash,
    root: Link<Node<T>>,
}

type Link<T> = Option<Arc<T>>;

/// A node holds its children's hashes, so that hashing it reads no other memory.
#[repr(C)]
struct Node<T> {
    children: Children<T>,
    hashes: [Hash; 4],
}

enum Children<T> {
    Nodes([Link<Node<T>>; 4]),
    Leaves([Link<T>; 4]),
}

/// A leaf's new content. `value` is `None` exactly if `hash` is empty.
pub(crate) struct Leaf<T> {
    pub index: u32,
    pub hash: Hash,
    pub value: Link<T>,
}

impl<T> Clone for Tree<T> {
    fn clone(&self) -> Self {
        Self { depth: self.depth, hash: self.hash, root: self.root.clone() }
    }
}

/// Which child of a node at `level` leads to leaf `index`.
fn branch(index: u32, level: u8) -> usize {
    (index >> (2 * (level - 1)) & 3) as usize
}

impl<T: Send + Sync> Tree<T> {
    pub fn empty(depth: u8) -> Self {
        Self { depth, hash: Hash::EMPTY, root: None }
    }

    pub fn root(&self) -> Hash {
        self.hash
    }

    pub fn get(&self, index: u32) -> Option<&T> {
        self.find(1, index / 4)?.leaves()[index as usize % 4].as_deref()
    }

    /// As `get` for each, but level by level, so that the waits for memory overlap.
    pub fn get_many(&self, indexes: &[u32]) -> Vec<Option<&T>> {
        let root = |index: &u32| self.root.as_deref().filter(|_| index >> (2 * self.depth) == 0);
        let mut nodes: Vec<_> = indexes.iter().map(root).collect();
        for level in (2..=self.depth).rev() {
            for (node, &index) in nodes.iter_mut().zip(indexes) {
                *node = node.and_then(|node| node.nodes()[branch(index, level)].as_deref());
            }
        }
        nodes
            .into_iter()
            .zip(indexes)
            .map(|(node, &index)| node?.leaves()[branch(index, 1)].as_deref())
            .collect()
    }

    pub fn hash(&self, level: u8, index: u32) -> Hash {
        if level == self.depth {
            return self.hash;
        }
        self.family(level, index / 4)[index as usize % 4]
    }

    /// The four nodes at `level` under the node `parent`.
    pub fn family(&self, level: u8, parent: u32) -> [Hash; 4] {
        self.find(level + 1, parent).map_or([Hash::EMPTY; 4], |node| node.hashes)
    }

    pub fn prove(&self, leaves: &[u32]) -> Proof {
        Proof::build(self.depth, leaves, |level, parent| self.family(level, parent))
    }

    fn find(&self, level: u8, index: u32) -> Option<&Node<T>> {
        if index >> (2 * (self.depth - level)) != 0 {
            return None;
        }
        let mut node = self.root.as_deref()?;
        for height in (1..=self.depth - level).rev() {
            node = node.nodes()[branch(index, height)].as_deref()?;
        }
        Some(node)
    }

    /// Frees what no other tree shares, level by level so that the waits for memory overlap. Gives
    /// such leaves to `free`, some at a time.
    pub fn dismantle(self, mut free: impl FnMut(Vec<T>)) {
        fn last_owned<T>(links: &mut Vec<Arc<T>>) -> Vec<T> {
            let first = links.len().saturating_sub(LEAVES_AT_ONCE);
            links[first..].iter().for_each(prefetch_counts);
            let unshared = links[first..].iter().filter(|link| Arc::strong_count(link) == 1);
            unshared.for_each(|link| prefetch(&**link));
            links.drain(first..).filter_map(Arc::into_inner).collect()
        }
        let (mut nodes, mut leaves) = (Vec::from_iter(self.root), Vec::new());
        while !nodes.is_empty() {
            for node in last_owned(&mut nodes) {
                match node.children {
                    Children::Nodes(links) => nodes.extend(links.into_iter().flatten()),
                    Children::Leaves(links) => leaves.extend(links.into_iter().flatten()),
                }
            }
            while !leaves.is_empty() {
                free(last_owned(&mut leaves));
            }
        }
    }

    /// `leaves` must rise strictly by index.
    pub fn with(&self, mut leaves: Vec<Leaf<T>>, threads: &Threads) -> Self {
        let Some(last) = leaves.last() else { return self.clone() };
        assert!(last.index >> (2 * self.depth) == 0, "leaf {} is outside the tree", last.index);
        assert!(leaves.is_sorted_by(|a, b| a.index < b.index), "leaves rise strictly");
        let (lower, threads) = (TASK_LEVEL.min(self.depth), threads.for_items(2 * leaves.len()));
        let subtrees = leaves.chunk_by_mut(|a, b| (a.index ^ b.index) >> (2 * lower) == 0);
        let mut nodes = threads.map(subtrees.collect(), |leaves: &mut [Leaf<T>]| {
            update_by_levels(self.find(lower, leaves[0].index >> (2 * lower)), lower, leaves)
        });
        for level in lower + 1..=self.depth {
            let families = nodes.chunk_by(|a, b| a.index / 4 == b.index / 4);
            let olds = Vec::from_iter(families.map(|it| self.find(level, it[0].index / 4)));
            nodes = parents(&olds, &mut nodes, Node::nodes, Children::Nodes);
        }
        let Leaf { hash, value: root, .. } = nodes.remove(0);
        Self { depth: self.depth, hash, root }
    }

    /// For tests: a bit of one hash below the root is flipped, and no other hash follows.
    pub fn with_rotten_hash(&self, level: u8, index: u32) -> Self {
        fn copy<T>(node: &Node<T>, height: u8, index: u32) -> Arc<Node<T>> {
            let (mut hashes, at) = (node.hashes, branch(index, height));
            hashes[at].0[0] ^= u8::from(height == 1);
            let mut children = match &node.children {
                Children::Nodes(nodes) => Children::Nodes(nodes.clone()),
                Children::Leaves(leaves) => Children::Leaves(leaves.clone()),
            };
            if let (Children::Nodes(nodes), 2..) = (&mut children, height) {
                nodes[at] = nodes[at].as_deref().map(|node| copy(node, height - 1, index));
            }
            Arc::new(Node { children, hashes })
        }
        let root = self.root.as_deref().map(|root| copy(root, self.depth - level, index));
        Self { root, ..*self }
    }
}

impl<T> Node<T> {
    fn nodes(&self) -> &[Link<Self>; 4] {
        match &self.children {
            Children::Nodes(nodes) => nodes,
            Children::Leaves(_) => unreachable!("only level 1 holds leaves"),
        }
    }

    fn leaves(&self) -> &[Link<T>; 4] {
        match &self.children {
            Children::Leaves(leaves) => leaves,
            Children::Nodes(_) => unreachable!("level 1 holds the leaves"),
        }
    }
}

/// Down and up again a level at a time, so that the waits for memory overlap, and the hashing too.
fn update_by_levels<T>(
    top: Option<&Node<T>>,
    top_level: u8,
    leaves: &mut [Leaf<T>],
) -> Leaf<Node<T>> {
    let mut olds = vec![vec![top]];
    for level in (2..=top_level).rev() {
        let mut below = Vec::with_capacity(leaves.len());
        let families = leaves.chunk_by(|a, b| (a.index ^ b.index) >> (2 * level) == 0);
        for (node, family) in olds[olds.len() - 1].iter().zip(families) {
            let children = family.chunk_by(|a, b| branch(a.index ^ b.index, level) == 0);
            below.extend(
                children.map(|own| (*node)?.nodes()[branch(own[0].index, level)].as_deref()),
            );
        }
        olds.push(below);
    }
    let lowest = olds.pop().expect("it began with the top");
    let mut nodes = parents(&lowest, leaves, Node::leaves, Children::Leaves);
    while let Some(olds) = olds.pop() {
        nodes = parents(&olds, &mut nodes, Node::nodes, Children::Nodes);
    }
    nodes.remove(0)
}

/// The new parents of some changed leaves or nodes. `olds` are those that they replace.
fn parents<T, C>(
    olds: &[Option<&Node<T>>],
    changed: &mut [Leaf<C>],
    links: impl Fn(&Node<T>) -> &[Link<C>; 4],
    children: impl Fn([Link<C>; 4]) -> Children<T>,
) -> Vec<Leaf<Node<T>>> {
    let found = || olds.iter().flatten();
    found().for_each(|&old| prefetch(old));
    found().flat_map(|old| links(old)).flatten().for_each(prefetch_counts);
    let families = changed.chunk_by_mut(|a, b| a.index / 4 == b.index / 4).zip(olds);
    let (hashes, rest): (Vec<_>, Vec<_>) = families
        .map(|(family, old)| {
            let mut hashes = old.map_or([Hash::EMPTY; 4], |old| old.hashes);
            let links = std::array::from_fn(|at| {
                match family.iter_mut().find(|child| child.index as usize % 4 == at) {
                    Some(child) => {
                        hashes[at] = child.hash;
                        child.value.take()
                    }
                    None => links((*old)?)[at].clone(),
                }
            });
            (hashes, (family[0].index / 4, children(links)))
        })
        .unzip();
    let nodes = merkle::parents(&hashes).into_iter().zip(hashes).zip(rest);
    let nodes = nodes.map(|((hash, hashes), (index, children))| {
        let value = (hash != Hash::EMPTY).then(|| Arc::new(Node { children, hashes }));
        Leaf { index, hash, value }
    });
    nodes.collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use hollowmere_protocol::Domain;
    use std::collections::BTreeMap;

    #[test]
    fn every_version_keeps_the_root_and_the_proofs_of_the_specification() {
        let threads = Threads::new(3);
        let mut versions = vec![(Tree::empty(7), BTreeMap::new())];
        for round in 0..8u32 {
            let (tree, mut model) = versions.last().cloned().unwrap();
            let leaves = (round..1 << 14).step_by(3 + 2 * round as usize).map(|index| {
                let value = (index % 4 != round % 4).then_some(index ^ round);
                let hash = value.map_or(Hash::EMPTY, |value| Domain::PAGE.hash_encoded(&value));
                model.insert(index, (hash, value));
                Leaf { index, hash, value: value.map(Arc::new) }
            });
            versions.push((tree.with(leaves.collect(), &threads), model));
        }
        for (tree, model) in versions {
            let plain = merkle::Tree::build(7, model.iter().map(|(&at, v)| (at, v.0)).collect());
            assert_eq!(tree.root(), plain.root());
            assert_eq!(tree.prove(&[0, 9, 9000]), plain.prove(&[0, 9, 9000]));
            assert!(model.iter().all(|(&index, leaf)| tree.get(index) == leaf.1.as_ref()));
            assert_eq!(tree.get(1 << 14), None);
        }
    }
}
