//! An entity: a small hot record in memory, and the names of its cold pages.

use crate::{
    page::Page,
    tree::{Leaf, Tree},
};
use hollowmere_protocol::{EntityId, Hash, entity_leaf, entity_leaves, pages_hash};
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

/// Shared between the versions of an entity, since most actions change only its record.
#[derive(Clone, Default)]
pub(crate) struct Pages(Option<Arc<PageList>>);

struct PageList {
    hash: Hash,
    pages: Box<[Arc<Page>]>,
}

impl Pages {
    pub fn new(pages: Vec<Arc<Page>>) -> Self {
        let hash = pages_hash(pages.iter().map(|page| page.hash));
        Self((!pages.is_empty()).then(|| Arc::new(PageList { hash, pages: pages.into() })))
    }

    pub fn hash(&self) -> Hash {
        self.0.as_ref().map_or(Hash::EMPTY, |list| list.hash)
    }

    pub fn is_shared_with(&self, other: &Self) -> bool {
        self.0.as_ref().map(Arc::as_ptr) == other.0.as_ref().map(Arc::as_ptr)
    }
}

impl std::ops::Deref for Pages {
    type Target = [Arc<Page>];

    fn deref(&self) -> &[Arc<Page>] {
        self.0.as_ref().map_or(&[], |list| &list.pages)
    }
}

impl Entity {
    /// What a vacant id holds.
    pub fn or_vacant(entity: Option<&Self>) -> &Self {
        static VACANT: std::sync::LazyLock<Entity> = std::sync::LazyLock::new(Entity::default);
        entity.unwrap_or_else(|| &VACANT)
    }

    /// The pages, with their numbers, that it does not share with an older version of itself.
    pub fn pages_since<'a>(&'a self, old: &'a Self) -> impl Iterator<Item = (u32, &'a Arc<Page>)> {
        let pages = if self.pages.is_shared_with(&old.pages) { &[] } else { &self.pages[..] };
        (0..).zip(pages).filter(|&(number, page)| {
            old.pages.get(number as usize).is_none_or(|old| !Arc::ptr_eq(old, page))
        })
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
