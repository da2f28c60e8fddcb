//! An entity: a small hot record in memory, and the names of its cold pages.

use crate::{
    pages::Pages,
    tree::{Leaf, Tree},
};
use hollowmere_protocol::{EntityId, Hash, entity_leaf, entity_leaves};
use std::sync::Arc;

pub(crate) type Entities = Tree<Entity>;

/// Checkpoints and catch-up handle entities in blocks: the subtrees at this level.
pub(crate) const BLOCK_LEVEL: u8 = 5;
pub(crate) const BLOCK_IDS: u32 = 1 << (2 * BLOCK_LEVEL);
pub(crate) const BLOCKS_MAX: u32 = 1 << (2 * (hollowmere_protocol::ENTITY_DEPTH - BLOCK_LEVEL));

#[derive(Default)]
pub(crate) struct Entity {
    pub record: Box<[u8]>,
    pub pages: Pages,
}

impl Entity {
    /// What a vacant id holds.
    pub fn or_vacant(entity: Option<&Self>) -> &Self {
        static VACANT: std::sync::LazyLock<Entity> = std::sync::LazyLock::new(Entity::default);
        entity.unwrap_or_else(|| &VACANT)
    }

    pub fn into_leaf(self, id: EntityId) -> Leaf<Self> {
        let hash = entity_leaf(&self.record, &self.pages.hash());
        self.with_hash(id, hash)
    }

    /// As [`Self::into_leaf`] for each, but quicker.
    pub fn into_leaves(entities: Vec<(EntityId, Self)>) -> Vec<Leaf<Self>> {
        let parts = entities.iter().map(|(_, entity)| (&*entity.record, entity.pages.hash()));
        let hashes = entity_leaves(&parts.collect::<Vec<_>>());
        let hashed = entities.into_iter().zip(hashes);
        hashed.map(|((id, entity), hash)| entity.with_hash(id, hash)).collect()
    }

    pub fn with_hash(self, id: EntityId, hash: Hash) -> Leaf<Self> {
        Leaf { index: id, hash, value: (hash != Hash::EMPTY).then(|| Arc::new(self)) }
    }
}
