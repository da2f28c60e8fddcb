//! An entity: a small hot record in memory, and the names of its cold pages.

use crate::pages::Pages;

/// Checkpoints and catch-up handle entities in blocks: the subtrees at this level.
pub(crate) const BLOCK_LEVEL: u8 = 5;
pub(crate) const BLOCK_IDS: u32 = 1 << (2 * BLOCK_LEVEL);
pub(crate) const BLOCKS_MAX: u32 = 1 << (2 * (hollowmere_protocol::ENTITY_DEPTH - BLOCK_LEVEL));

/// The default is what a vacant id holds.
#[derive(Default)]
pub(crate) struct Entity {
    pub record: Box<[u8]>,
    pub pages: Pages,
}

#[derive(Clone, Copy)]
pub(crate) struct EntityRef<'a> {
    pub record: &'a [u8],
    pub pages: &'a Pages,
}

impl EntityRef<'_> {
    pub fn is_vacant(self) -> bool {
        self.record.is_empty() && self.pages.is_shared_with(&Pages::NONE)
    }

    pub fn to_owned(self) -> Entity {
        Entity { record: self.record.into(), pages: self.pages.clone() }
    }
}
