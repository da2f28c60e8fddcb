//! The part of a tree that lies around the ways from some leaves to the root. The trees of entities and of receipts
//! both go by id, so they share one [`Shape`].
//!
//! Both ends walk the families in the same order: leaf by leaf, and for each from the bottom up to the first family
//! that it shares with the leaf before. So the witness reads each path once, and no node is ever named.

use borsh::{BorshDeserializeBounded, BorshSerialize};
use bytes::Bytes;
use hollowmere_protocol::{
    ENTITY_DEPTH, EntityId, Hash,
    merkle::{self, Path},
};
use std::array;

const DEPTH: usize = ENTITY_DEPTH as usize;

pub struct Shape {
    /// Rising.
    pub ids: Vec<EntityId>,
    /// From the leaves up, each by rising parent.
    levels: [Vec<Family>; DEPTH],
}

/// Four nodes under one parent.
#[derive(Clone, Copy)]
struct Family {
    parent: u32,
    /// A bit for each child that lies on a way. The others are siblings.
    own: u8,
    /// The place of the parent's family in the next level.
    up: u32,
}

/// The hashes of a shape's families.
pub struct Nodes([Vec<[Hash; 4]>; DEPTH]);

/// The siblings that the other end lacks.
#[derive(Default, BorshSerialize, BorshDeserializeBounded)]
pub struct Siblings {
    /// For each family, a bit for each child that is next in `hashes`. Any other is as in the base, or else empty.
    masks: Bytes,
    hashes: Vec<Hash>,
}

/// Finds families, if those of each level are asked for in rising order.
struct Seeker<'a>(&'a Shape, [usize; DEPTH]);

impl Seeker<'_> {
    fn find(&mut self, level: usize, parent: u32) -> Option<(usize, Family)> {
        let (families, at) = (&self.0.levels[level], &mut self.1[level]);
        while families.get(*at)?.parent < parent {
            *at += 1;
        }
        Some((*at, families[*at])).filter(|(_, family)| family.parent == parent)
    }
}

impl Shape {
    /// `ids` must rise strictly, and lie in the tree.
    pub fn new(ids: Vec<EntityId>) -> Self {
        let mut levels: [Vec<Family>; DEPTH] = Default::default();
        let mut known = ids.clone();
        for level in 0..DEPTH {
            let (mut families, mut below) = (Vec::new(), 0);
            for children in known.chunk_by(|a, b| a / 4 == b / 4) {
                if level > 0 {
                    let own = &mut levels[level - 1][below..below + children.len()];
                    own.iter_mut().for_each(|family| family.up = families.len() as u32);
                    below += children.len();
                }
                let own = children.iter().fold(0, |own, child| own | 1 << (child % 4));
                families.push(Family { parent: children[0] / 4, own, up: 0 });
            }
            known = families.iter().map(|family| family.parent).collect();
            levels[level] = families;
        }
        Self { ids, levels }
    }

    pub fn place_of(&self, id: EntityId) -> Option<usize> {
        self.ids.binary_search(&id).ok()
    }

    pub fn family_count(&self) -> usize {
        self.levels.iter().map(Vec::len).sum()
    }

    fn seeker(&self) -> Seeker<'_> {
        Seeker(self, [0; DEPTH])
    }

    /// Each id, and in how many of the lowest levels its family is not that of the id before it.
    fn walk(&self) -> impl Iterator<Item = (EntityId, usize)> {
        let levels = |pair: &[u32]| (pair[1], (pair[0] ^ pair[1]).ilog2() as usize / 2);
        self.ids.first().map(|&id| (id, DEPTH)).into_iter().chain(self.ids.windows(2).map(levels))
    }

    /// `since` is the shape that the other end holds of the tick before, and that of the leaves which have changed.
    /// `path` gives an id's path from a level up.
    pub fn write(
        &self,
        since: Option<(&Self, &Self)>,
        path: impl Fn(EntityId, u8) -> Path,
    ) -> Siblings {
        let (mut masks, mut hashes) = (Vec::with_capacity(self.family_count()), Vec::new());
        let (mut own, mut since) = (self.seeker(), since.map(|it| (it.0.seeker(), it.1.seeker())));
        for (id, level_count) in self.walk() {
            // The siblings that may have to be sent, and whether the other end holds their family.
            let mut lacked = [(0, false); DEPTH];
            for (level, lacked) in lacked.iter_mut().enumerate().take(level_count) {
                let parent = id >> (2 * level + 2);
                let changed = since.as_mut().and_then(|(base, changed)| {
                    base.find(level, parent)?;
                    Some(changed.find(level, parent).map_or(0, |(_, family)| family.own))
                });
                let (_, family) = own.find(level, parent).expect("it lies on the way");
                *lacked = (changed.unwrap_or(15) & !family.own, changed.is_some());
            }
            let lowest = lacked.iter().position(|&(children, _)| children != 0);
            let path = lowest.map(|lowest| path(id, lowest as u8));
            for (level, &(children, is_held)) in lacked.iter().enumerate().take(level_count) {
                let mut mask = 0;
                for child in (0..4).filter(|child| children >> child & 1 == 1) {
                    let hash = path.as_ref().expect("a sibling is lacked")[level][child];
                    if is_held || hash != Hash::EMPTY {
                        mask |= 1 << child;
                        hashes.push(hash);
                    }
                }
                masks.push(mask);
            }
        }
        Siblings { masks: masks.into(), hashes }
    }

    /// `None` unless the leaves, one for each id, lead to `root` with these siblings.
    pub fn read(
        &self,
        base: Option<(&Self, &Nodes)>,
        (leaves, siblings): (Vec<Hash>, Siblings),
        root: Hash,
    ) -> Option<Nodes> {
        let mut nodes: [Vec<_>; DEPTH] =
            array::from_fn(|at| Vec::with_capacity(self.levels[at].len()));
        let (mut masks, mut hashes) = (siblings.masks.iter(), siblings.hashes.into_iter());
        let mut base = base.map(|(shape, nodes)| (shape.seeker(), nodes));
        for (id, level_count) in self.walk() {
            for (level, nodes) in nodes.iter_mut().enumerate().take(level_count) {
                let held = base.as_mut().and_then(|(seeker, held)| {
                    Some(held.0[level][seeker.find(level, id >> (2 * level + 2))?.0])
                });
                let (mut family, mask) = (held.unwrap_or([Hash::EMPTY; 4]), masks.next()?);
                for child in (0..4).filter(|child| mask >> child & 1 == 1) {
                    family[child] = hashes.next()?;
                }
                nodes.push(family);
            }
        }
        let mut below = leaves;
        for (families, nodes) in self.levels.iter().zip(&mut nodes) {
            let mut own = below.into_iter();
            for (family, hashes) in families.iter().zip(nodes.iter_mut()) {
                for child in (0..4).filter(|child| family.own >> child & 1 == 1) {
                    hashes[child] = own.next()?;
                }
            }
            below = merkle::parents(nodes);
        }
        below.iter().all(|&top| top == root).then_some(Nodes(nodes))
    }

    /// The path of one of the ids, from the level `from` up.
    pub fn path(&self, nodes: &Nodes, id: EntityId, from: u8) -> Path {
        let found = self.levels[0].binary_search_by_key(&(id / 4), |family| family.parent);
        let (mut path, mut at) = (Path::default(), found.expect("the id is among the leaves"));
        for (level, family) in path.iter_mut().enumerate() {
            if level >= from.into() {
                *family = nodes.0[level][at];
            }
            at = self.levels[level][at].up as usize;
        }
        path
    }
}
