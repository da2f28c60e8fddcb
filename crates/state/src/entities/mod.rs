//! All entities and their hash tree, as an immutable value that is cheap to clone.
//!
//! The ids are cut into shards. The small tree above them is copied where it changes. A shard
//! changes in place, and keeps what it replaced for as long as an older value needs it (`version`).

mod contents;
mod flat;
mod patch;
#[cfg(test)]
mod tests;
mod update;
mod version;

pub(crate) use contents::Contents;
pub(crate) use patch::Span;
pub(crate) use update::Change;

use crate::{
    cache::{BATCH, prefetch, prefetch_starts},
    entity::{Entity, EntityRef},
    pages::Pages,
    tree::Tree,
};
use hollowmere_protocol::{
    ENTITY_DEPTH, EntityId, EntityProof, Hash,
    merkle::{Path, Proof},
};
use std::{ops::Range, sync::LazyLock};
use version::{Locked, Version, View};

/// Larger shards would leave threads idle, and smaller ones cost more for each changed entity.
const SHARD_LEVEL: u8 = 6;
const SHARD_IDS: u32 = 1 << (2 * SHARD_LEVEL);

static VACANT: LazyLock<Version> = LazyLock::new(Version::default);

#[derive(Clone)]
pub(crate) struct Entities {
    shards: Tree<Version>,
}

impl Default for Entities {
    fn default() -> Self {
        Self { shards: Tree::empty(ENTITY_DEPTH - SHARD_LEVEL) }
    }
}

/// Of an id within its shard.
fn place(id: EntityId) -> u16 {
    (id % SHARD_IDS) as u16
}

fn share_a_shard(a: &EntityId, b: &EntityId) -> bool {
    a / SHARD_IDS == b / SHARD_IDS
}

/// A closure that is lent an entity or a record runs under that shard's lock. Such a closure must
/// not block, nor use or drop a world.
impl Entities {
    pub fn root(&self) -> Hash {
        self.shards.root()
    }

    fn shard_of(&self, id: EntityId) -> &Version {
        self.shards.get(id / SHARD_IDS).unwrap_or_else(|| &VACANT)
    }

    pub fn read<T>(&self, id: EntityId, read: impl FnOnce(EntityRef) -> T) -> T {
        self.shard_of(id).read(|view| read(view.entity(place(id))))
    }

    /// A copy.
    pub fn get(&self, id: EntityId) -> Entity {
        self.read(id, |entity| entity.to_owned())
    }

    pub fn pages(&self, id: EntityId) -> Pages {
        self.read(id, |entity| entity.pages.clone())
    }

    /// As [`Self::pages`] for each, but the waits for memory overlap.
    pub fn pages_of(&self, ids: &[EntityId]) -> Vec<Pages> {
        let (locks, mut pages) = (self.lock(ids), Vec::with_capacity(ids.len()));
        locks.iter().for_each(|(view, id)| view.flat().pages(place(id)).prefetch());
        locks.iter().for_each(|(view, id)| pages.push(view.pages(place(id)).clone()));
        pages
    }

    /// Lends each one's record in turn. The waits for memory overlap, so give it a few dozen.
    pub fn records_of(&self, ids: &[EntityId], mut visit: impl FnMut(EntityId, &[u8])) {
        let locks = self.lock(ids);
        let mut records = Vec::with_capacity(ids.len());
        locks.iter().for_each(|(view, id)| records.push(view.record(place(id))));
        prefetch_starts(records.iter().copied());
        records.iter().copied().for_each(prefetch);
        ids.iter().zip(records).for_each(|(&id, record)| visit(id, record));
    }

    /// Locks the shards of all these ids, and asks for their slots.
    fn lock<'a>(&'a self, ids: &'a [EntityId]) -> Locks<'a> {
        let numbers = Vec::from_iter(ids.chunk_by(share_a_shard).map(|run| run[0] / SHARD_IDS));
        let shards = self.shards.get_many(&numbers);
        shards.iter().flatten().for_each(|&version| prefetch(version));
        shards.iter().flatten().for_each(|version| version.prefetch());
        let shards = shards.into_iter().map(|shard| shard.unwrap_or_else(|| &VACANT).lock());
        let locks = Locks(shards.zip(ids.chunk_by(share_a_shard)).collect());
        locks.iter().for_each(|(view, id)| view.flat().prefetch_slot(place(id)));
        locks
    }

    pub fn prove(&self, id: EntityId) -> EntityProof {
        self.shard_of(id).read(|view| {
            view.flat().prefetch_path(id, SHARD_LEVEL);
            let EntityRef { record, pages } = view.entity(place(id));
            prefetch(record);
            pages.prefetch();
            let proof = Proof::build(ENTITY_DEPTH, &[id], |level, parent| {
                match level.checked_sub(SHARD_LEVEL) {
                    None => view.family(level, parent),
                    Some(level) => self.shards.family(level, parent),
                }
            });
            EntityProof { record: record.to_vec().into(), pages: pages.hash(), proof }
        })
    }

    /// The levels below `from` are left empty.
    pub fn path(&self, id: EntityId, from: u8) -> Path {
        let (mut path, parent) = (Path::default(), |level| id >> (2 * level + 2));
        if from < SHARD_LEVEL {
            self.shard_of(id).read(|view| {
                for level in from..SHARD_LEVEL {
                    path[usize::from(level)] = view.family(level, parent(level));
                }
            });
        }
        for level in from.max(SHARD_LEVEL)..ENTITY_DEPTH {
            path[usize::from(level)] = self.shards.family(level - SHARD_LEVEL, parent(level));
        }
        path
    }

    pub fn hash(&self, level: u8, index: u32) -> Hash {
        let in_shard = |view: View| view.family(level, index / 4)[index as usize % 4];
        match level.checked_sub(SHARD_LEVEL) {
            None => self.shard_of(index << (2 * level)).read(in_shard),
            Some(level) => self.shards.hash(level, index),
        }
    }

    /// The indexes of the subtrees at `level`, which is within a shard, that are not empty.
    pub fn occupied(&self, level: u8) -> Vec<u32> {
        let ids = self.stretches(self, (ENTITY_DEPTH, 0));
        let indexes = ids.flat_map(|ids| ids.start >> (2 * level)..ids.end >> (2 * level));
        indexes.filter(|&index| self.hash(level, index) != Hash::EMPTY).collect()
    }

    /// The lowest id from this one on that is not vacant.
    pub fn occupied_from(&self, mut id: EntityId) -> Option<EntityId> {
        while id >> (2 * ENTITY_DEPTH) == 0 {
            let is_empty = |level: &u8| self.hash(*level, id >> (2 * level)) == Hash::EMPTY;
            let Some(level) = (0..ENTITY_DEPTH).take_while(is_empty).last() else {
                return Some(id);
            };
            id = (id + 1).next_multiple_of(1 << (2 * level));
        }
        None
    }

    /// Of every leaf, vacant or not, under one node within a shard.
    pub fn leaf_hashes(&self, level: u8, index: u32) -> Vec<Hash> {
        let parents = index << (2 * (level - 1))..(index + 1) << (2 * (level - 1));
        let shard = self.shard_of(4 * parents.start);
        shard.read(|view| parents.flat_map(|parent| view.family(0, parent)).collect())
    }

    /// Visits, in order, the entities under one node that are not vacant.
    pub fn each(&self, level: u8, index: u32, mut visit: impl FnMut(EntityId, EntityRef)) {
        self.changes_since(&Self::default(), (level, index), |id, _, entity| visit(id, entity));
    }

    /// Visits, in order, the old and the new version of each entity under one node whose record
    /// differs, or whose pages are not the same ones in memory.
    pub fn changes_since(
        &self,
        old: &Self,
        node: (u8, u32),
        mut visit: impl FnMut(EntityId, EntityRef, EntityRef),
    ) {
        for ids in self.stretches(old, node) {
            let (old, new) = (old.shard_of(ids.start), self.shard_of(ids.start));
            if std::ptr::eq(old, new) {
                continue;
            }
            let (old, new) = (old.lock(), new.lock());
            let (old, new) = (old.view(), new.view());
            let places = old.places_apart(new, place(ids.start)..place(ids.end - 1) + 1, true);
            let ids = places.iter().map(|&it| ids.start / SHARD_IDS * SHARD_IDS + u32::from(it));
            let pairs = ids.zip(old.entities(&places).into_iter().zip(new.entities(&places)));
            let unshared = pairs.filter(|(_, (old, new))| {
                !std::ptr::eq(old.record, new.record) || !old.pages.is_shared_with(new.pages)
            });
            for batch in Vec::from_iter(unshared).chunks(BATCH) {
                prefetch_starts(batch.iter().flat_map(|(_, (old, new))| [old.record, new.record]));
                batch.iter().for_each(|(_, (old, new))| _ = [old.record, new.record].map(prefetch));
                let paged =
                    batch.iter().filter(|(_, (old, new))| !old.pages.is_shared_with(new.pages));
                paged.clone().for_each(|(_, (old, _))| old.pages.prefetch());
                Pages::prefetch_each(paged.map(|(_, (_, new))| new.pages));
                for &(id, (old, new)) in batch {
                    if old.record != new.record || !old.pages.is_shared_with(new.pages) {
                        visit(id, old, new);
                    }
                }
            }
        }
    }

    /// The ids under one node, shard by shard, without the shards that both values lack.
    fn stretches(
        &self,
        other: &Self,
        (level, index): (u8, u32),
    ) -> impl Iterator<Item = Range<EntityId>> {
        let (start, end) = (index << (2 * level), (index + 1) << (2 * level));
        let starts = (start..end).step_by(SHARD_IDS as usize).filter(move |start| {
            [self, other].iter().any(|entities| entities.shards.get(start / SHARD_IDS).is_some())
        });
        starts.map(move |start| start..end.min(start + SHARD_IDS))
    }
}

/// Some ids in runs that share a shard, each run with that shard.
struct Locks<'a>(Vec<(Locked<'a>, &'a [EntityId])>);

impl Locks<'_> {
    fn iter(&self) -> impl Iterator<Item = (View<'_>, EntityId)> + Clone {
        self.0
            .iter()
            .flat_map(|(shard, ids)| std::iter::repeat(shard.view()).zip(ids.iter().copied()))
    }
}
