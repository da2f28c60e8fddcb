//! Making the next value. All new hashes are computed first, for several shards at a time so that
//! they fill the vector lanes. A shard is locked against readers only while they are copied in.

use super::{
    Entities, SHARD_IDS, SHARD_LEVEL, flat::node_key, patch::Sparse, place, share_a_shard,
    version::Version,
};
use crate::{
    Threads,
    cache::{prefetch, prefetch_starts},
    entity::{BLOCK_IDS, Entity, EntityRef},
    pages::Pages,
    tree::Leaf,
};
use hollowmere_protocol::{EntityId, Hash, Shares, entity_leaves, merkle};
use std::{
    mem::{replace, swap},
    sync::Arc,
};

/// A task takes whole shards, with about so many changes.
const SHARE_CHANGES: usize = 768;
/// Shards are hashed together until they have so many changes: few enough to stay in the cache.
const CHANGES_AT_ONCE: usize = 192;
/// How many changes ahead their memory is asked for.
const AHEAD: usize = 8;

/// An entity's new content.
#[derive(Clone, Copy)]
pub(crate) struct Change<'a> {
    pub id: EntityId,
    pub record: &'a [u8],
    /// `None` if they stay as they are.
    pub pages: Option<&'a Pages>,
}

impl<'a> Change<'a> {
    /// What an earlier change of the same entity and this one come to.
    pub fn over(self, earlier: Self) -> Self {
        Self { pages: self.pages.or(earlier.pages), ..self }
    }

    fn of((id, entity): &'a (EntityId, Entity)) -> Self {
        Self { id: *id, record: &entity.record, pages: Some(&entity.pages) }
    }
}

/// One for each entity, by rising id.
fn merged<'a>(changes: &[Change<'a>]) -> Vec<Change<'a>> {
    let mut order = Vec::from_iter((0..).zip(changes).map(|(at, it)| u64::from(it.id) << 32 | at));
    order.sort_unstable();
    let mut merged = Vec::<Change>::with_capacity(order.len());
    for change in order.into_iter().map(|key| changes[key as u32 as usize]) {
        match merged.last_mut().filter(|last| last.id == change.id) {
            Some(earlier) => *earlier = change.over(*earlier),
            None => merged.push(change),
        }
    }
    merged
}

fn by_shard<'a, 'b>(changes: &'a [Change<'b>]) -> impl Iterator<Item = &'a [Change<'b>]> {
    changes.chunk_by(|a, b| share_a_shard(&a.id, &b.id))
}

impl Entities {
    pub fn with(&self, entities: Vec<(EntityId, Entity)>, threads: &Threads) -> Self {
        let changes = Self::deal(threads, &[&entities], |it| it.0, |_, it| Some(Change::of(it)));
        self.with_changes(&changes, threads, |_| (), |(), _, _, _| true, drop).0
    }

    /// As [`Shares::deal`], so that no shard is in two shares.
    pub fn deal<'a, E: Sync>(
        threads: &Threads,
        lists: &[&'a [E]],
        id: impl Fn(&E) -> EntityId + Sync,
        change: impl Fn(usize, &'a E) -> Option<Change<'a>> + Sync,
    ) -> Shares<Change<'a>> {
        Shares::deal(threads, lists, SHARE_CHANGES, |it| (id(it) / SHARD_IDS).into(), change)
    }

    /// A later change of an entity is laid over an earlier one. Each task begins a note, given the number of
    /// its changes. `admit` is shown the old and the new entity by rising id, may add to that note, and says
    /// whether to make the change. `then` is given the notes while the tree above the shards is hashed.
    pub fn with_changes<N: Send, T: Send>(
        &self,
        shares: &Shares<Change>,
        threads: &Threads,
        begin: impl Fn(usize) -> N + Sync,
        admit: impl Fn(&mut N, EntityId, EntityRef, EntityRef) -> bool + Sync,
        then: impl FnOnce(Vec<N>) -> T + Send,
    ) -> (Self, T) {
        let made = threads.map(shares.numbers(), |number| {
            let changes = merged(&shares.gather(number));
            let (mut rest, mut note, mut shards) = (&changes[..], begin(changes.len()), Vec::new());
            while let Some(last) = rest.get(CHANGES_AT_ONCE).or(rest.last()) {
                let count = rest.partition_point(|it| it.id / SHARD_IDS <= last.id / SHARD_IDS);
                let few = rest.split_off(..count).expect("the count is within the slice");
                shards.extend(self.next_shards(few, |id, old, new| admit(&mut note, id, old, new)));
            }
            (shards, note)
        });
        let (shards, notes) = made.into_iter().unzip();
        let (result, entities) = threads.join(|| then(notes), || self.with_shards(shards, threads));
        (entities, result)
    }

    /// `blocks` must rise. `make` gives one block's entities by rising id, and anything else to return.
    pub fn from_blocks<T: Send>(
        blocks: &[u32],
        threads: &Threads,
        make: impl Fn(u32) -> (Vec<(EntityId, Entity)>, T) + Sync,
    ) -> (Self, Vec<T>) {
        let empty = Self::default();
        let tasks = blocks.chunk_by(|a, b| share_a_shard(&(a * BLOCK_IDS), &(b * BLOCK_IDS)));
        let made = threads.map(tasks.collect(), |blocks: &[u32]| {
            let (made, others): (Vec<_>, Vec<_>) = blocks.iter().map(|&block| make(block)).unzip();
            let changes = Vec::from_iter(made.iter().flatten().map(Change::of));
            (empty.next_shards(&changes, |_, _, new| !new.is_vacant()), others)
        });
        let (shards, others): (_, Vec<_>) = made.into_iter().unzip();
        (empty.with_shards(shards, threads), others.into_iter().flatten().collect())
    }

    pub(super) fn with_shards(&self, shards: Vec<Vec<Leaf<Version>>>, threads: &Threads) -> Self {
        Self { shards: self.shards.with(shards.into_iter().flatten().collect(), threads) }
    }

    fn next_shards(
        &self,
        changes: &[Change],
        mut admit: impl FnMut(EntityId, EntityRef, EntityRef) -> bool,
    ) -> Vec<Leaf<Version>> {
        let ids = Vec::from_iter(changes.iter().map(|change| change.id));
        assert!(ids.is_sorted_by(|a, b| a < b), "ids rise strictly");
        let locks = self.lock(&ids);
        let olds = Vec::from_iter(locks.iter().map(|(view, id)| view.entity(place(id))));
        prefetch_starts(olds.iter().map(|old| old.record));
        prefetch_starts(changes.iter().map(|change| change.record));
        prefetch_starts(changes.iter().filter_map(|change| change.pages));
        olds.iter().for_each(|old| old.pages.prefetch());
        changes.iter().filter_map(|change| change.pages).for_each(Pages::prefetch);
        for (at, (view, id)) in locks.iter().enumerate() {
            view.flat().prefetch_path(id, own_levels(changes, at));
        }
        let mut ahead =
            olds.iter().zip(changes).map(|(old, new)| [old.record, new.record].map(prefetch));
        ahead.by_ref().take(AHEAD).for_each(drop);
        let mut admitted = Vec::with_capacity(changes.len());
        let mut parts = Vec::with_capacity(changes.len());
        for (&old, change) in olds.iter().zip(changes) {
            ahead.next();
            let (record, pages) = (change.record, change.pages.unwrap_or(old.pages));
            if admit(change.id, old, EntityRef { record, pages }) {
                admitted.push(*change);
                parts.push((record, pages.hash()));
            }
        }
        drop(locks);
        let shards = by_shard(&admitted).zip(self.hash_paths(&admitted, entity_leaves(&parts)));
        shards.map(|(own, (nodes, root))| self.next_shard(own[0].id, own, nodes, root)).collect()
    }

    /// For each shard that has changes, its new nodes and its root. `hashes` are the changed leaves.
    fn hash_paths(&self, changes: &[Change], mut hashes: Vec<Hash>) -> Vec<(Sparse<Hash>, Hash)> {
        let shards = by_shard(changes).map(|own| {
            let node_count = (0..own.len()).map(|at| usize::from(own_levels(own, at))).sum();
            (self.shard_of(own[0].id).lock(), Sparse::with_capacity(node_count), own.len())
        });
        let (mut shards, mut indexes) =
            (Vec::from_iter(shards), Vec::from_iter(changes.iter().map(|change| change.id)));
        let (mut families, mut parents) = (Vec::with_capacity(indexes.len()), indexes.clone());
        for level in 0..SHARD_LEVEL {
            let mut start = 0;
            for (old, nodes, count) in &mut shards {
                let new = indexes[start..][..*count].iter().zip(&hashes[start..]);
                start += *count;
                // Whether a node begins a family cannot be predicted, so nothing here branches on that.
                let (first, mut end, mut last) = (families.len(), families.len(), u32::MAX);
                for (index, _) in new.clone() {
                    end += usize::from(replace(&mut last, index / 4) != index / 4);
                    parents[end - 1] = index / 4;
                }
                old.view().add_families(level, &parents[first..end], &mut families);
                (*count, end, last) = (end - first, first, u32::MAX);
                for (&index, hash) in new {
                    end += usize::from(replace(&mut last, index / 4) != index / 4);
                    families[end - 1][index as usize % 4] = *hash;
                    nodes.push(node_key(level, index), *hash);
                }
            }
            swap(&mut indexes, &mut parents);
            hashes.truncate(families.len());
            merkle::write_parents(&families, &mut hashes);
            families.clear();
        }
        shards.into_iter().map(|(_, nodes, _)| nodes).zip(hashes).collect()
    }

    /// Of the shard that holds `id`.
    fn next_shard(
        &self,
        id: EntityId,
        changes: &[Change],
        nodes: Sparse<Hash>,
        hash: Hash,
    ) -> Leaf<Version> {
        let (index, mut pages) = (id / SHARD_IDS, Sparse::default());
        for (id, new) in changes.iter().filter_map(|change| Some((change.id, change.pages?))) {
            pages.push(place(id), new.clone());
        }
        let records = changes.iter().map(|change| (place(change.id), change.record));
        let version = (hash != Hash::EMPTY).then(|| match self.shards.get(index) {
            Some(old) => old.with(records, pages, nodes),
            None => Version::default().with(records, pages, nodes),
        });
        Leaf { index, hash, value: version.map(Arc::new) }
    }

    /// For tests: one record is replaced, and no hash follows.
    pub fn with_rotten_record(&self, id: EntityId, record: &[u8]) -> Self {
        self.with_rot(id, &[Change { id, record, pages: None }], Sparse::default())
    }

    /// For tests: a bit of one hash below the root is flipped, and no other hash follows.
    pub fn with_rotten_hash(&self, level: u8, index: u32) -> Self {
        if let Some(level) = level.checked_sub(SHARD_LEVEL) {
            return Self { shards: self.shards.with_rotten_hash(level, index) };
        }
        let (mut nodes, mut hash) = (Sparse::default(), self.hash(level, index));
        hash.0[0] ^= 1;
        nodes.push(node_key(level, index), hash);
        self.with_rot(index << (2 * level), &[], nodes)
    }

    fn with_rot(&self, id: EntityId, changes: &[Change], nodes: Sparse<Hash>) -> Self {
        let shard = self.next_shard(id, changes, nodes, self.shards.hash(0, id / SHARD_IDS));
        Self { shards: self.shards.with(vec![shard], &Threads::ONE) }
    }
}

/// How many nodes of a change's path, from its leaf up, the change before it does not share.
fn own_levels(changes: &[Change], at: usize) -> u8 {
    let Some(before) = at.checked_sub(1) else { return SHARD_LEVEL };
    SHARD_LEVEL.min((changes[before].id ^ changes[at].id).ilog2() as u8 / 2 + 1)
}
