//! The records and pages of an old value, without its hashes: all that a later one is compared with.
//!
//! Whoever holds a value for long keeps an old copy of all that changes meanwhile. An entity's change
//! changes several nodes too, so most of that work would be for hashes.

use super::{Entities, SHARD_IDS};
use crate::{Threads, cache::BATCH, entity::EntityRef, pages::Pages, tree::Leaf};
use hollowmere_protocol::{ENTITY_DEPTH, EntityId};
use std::sync::Arc;

#[derive(Default)]
pub(crate) struct Contents(Entities);

impl Contents {
    pub fn of(entities: &Entities) -> Self {
        let leaves = entities.stretches(entities, (ENTITY_DEPTH, 0)).map(|ids| {
            let (index, version) = (ids.start / SHARD_IDS, entities.shard_of(ids.start));
            let value = Some(Arc::new(version.without_hashes()));
            Leaf { index, hash: entities.shards.hash(0, index), value }
        });
        Self(Entities::default().with_shards(vec![leaves.collect()], &Threads::ONE))
    }

    /// As [`Entities::changes_since`] these.
    pub fn changes_in(
        &self,
        new: &Entities,
        node: (u8, u32),
        visit: impl FnMut(EntityId, EntityRef, EntityRef),
    ) {
        new.changes_since(&self.0, node, visit);
    }

    /// By rising id, the lists of pages of `new` that are not the same ones in memory as here.
    pub fn new_pages_in(&self, new: &Entities) -> Vec<Pages> {
        let mut lists = Vec::new();
        for ids in new.stretches(&self.0, (ENTITY_DEPTH, 0)) {
            let (old, new) = (self.0.shard_of(ids.start).lock(), new.shard_of(ids.start).lock());
            let (old, new) = (old.view(), new.view());
            let places = old.places_apart(new, 0..SHARD_IDS as u16, false);
            let pairs = old.entities(&places).into_iter().zip(new.entities(&places));
            let unshared = pairs.filter(|(old, new)| !old.pages.is_shared_with(new.pages));
            let unshared = Vec::from_iter(unshared.map(|(_, new)| new.pages));
            for few in unshared.chunks(BATCH) {
                few.iter().for_each(|pages| pages.prefetch());
                lists.extend(few.iter().copied().cloned());
            }
        }
        lists
    }
}
