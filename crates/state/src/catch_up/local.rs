//! The local copy while it is brought to match a certified root. Only checked pieces enter it.

use super::message::{BlockRequest, Change, fingerprint};
use crate::{
    PageName,
    entity::{BLOCK_IDS, BLOCK_LEVEL, BLOCKS_MAX, Entities, Entity, Pages},
    page::Page,
};
use hollowmere_protocol::{
    ENTITY_DEPTH, EntityId, Hash, entity_leaf,
    merkle::{self, Tree},
    pages_hash,
};
use std::{collections::BTreeMap, sync::Arc};

/// An entity and a page number, whatever version of the page is there.
pub(super) type PagePlace = (EntityId, u32);

/// A piece that does not lead to the certified root.
pub(super) struct False;

pub(super) struct LocalCopy {
    pub entities: Entities,
    /// What each block should be. Those that are left out should be vacant.
    target: BTreeMap<u32, Hash>,
}

impl LocalCopy {
    pub fn new(entities: Entities) -> Self {
        Self { entities, target: BTreeMap::new() }
    }

    pub fn missing_pages(&self) -> Vec<PagePlace> {
        let mut missing = Vec::new();
        self.entities.each(ENTITY_DEPTH, 0, |id, _, entity| {
            let pages = (0..).zip(entity.pages.iter()).filter(|(_, page)| page.is_missing());
            missing.extend(pages.map(|(number, _)| (id, number)));
        });
        missing
    }

    pub fn missing_page(&self, (entity, number): PagePlace) -> Option<(PageName, &Arc<Page>)> {
        let page = self.entities.get(entity)?.pages.get(number as usize)?;
        page.is_missing().then_some((PageName { entity, number, hash: page.hash }, page))
    }

    /// Returns the blocks that differ.
    pub fn aim(&mut self, blocks: Vec<(u32, Hash)>, root: &Hash) -> Result<Vec<u32>, False> {
        let in_order = blocks.is_sorted_by(|a, b| a.0 < b.0);
        if !in_order || blocks.last().is_some_and(|last| last.0 >= BLOCKS_MAX) {
            return Err(False);
        }
        if Tree::build(ENTITY_DEPTH - BLOCK_LEVEL, blocks.clone()).root() != *root {
            return Err(False);
        }
        self.target = blocks.into_iter().collect();
        Ok((0..BLOCKS_MAX).filter(|&block| self.differs(block)).collect())
    }

    pub fn differs(&self, block: u32) -> bool {
        self.entities.hash(BLOCK_LEVEL, block) != self.target_of(block)
    }

    fn target_of(&self, block: u32) -> Hash {
        self.target.get(&block).copied().unwrap_or(Hash::EMPTY)
    }

    pub fn request(&self, block: u32, salt: u8) -> BlockRequest {
        let mut leaves = self.entities.leaf_hashes(BLOCK_LEVEL, block);
        while leaves.pop_if(|leaf| *leaf == Hash::EMPTY).is_some() {}
        BlockRequest {
            block,
            fingerprints: leaves.iter().map(|leaf| fingerprint(leaf, salt)).collect(),
        }
    }

    /// Takes the entities if, with our other leaves, they hash to the block's certified hash. Adds
    /// the pages that are missing because of that to `missing`, and says whether anything changed.
    pub fn adopt(
        &mut self,
        block: u32,
        changes: Vec<(u16, Change)>,
        missing: &mut impl Extend<PagePlace>,
    ) -> Result<bool, False> {
        let ours = self.entities.leaf_hashes(BLOCK_LEVEL, block);
        let mut theirs = ours.clone();
        if !changes.is_sorted_by(|a, b| a.0 < b.0) {
            return Err(False);
        }
        for (place, change) in &changes {
            *theirs.get_mut(usize::from(*place)).ok_or(False)? = match change {
                Change::Entity { record, pages } => {
                    entity_leaf(record, &pages_hash(pages.iter().copied()))
                }
                Change::LeftOut(leaf) => *leaf,
            };
        }
        if root_of(&theirs) != self.target_of(block) {
            return Err(False);
        }

        let mut leaves = Vec::new();
        for (place, change) in changes {
            let (id, place) = (block * BLOCK_IDS + u32::from(place), usize::from(place));
            if let Change::Entity { record, pages } = change
                && ours[place] != theirs[place]
            {
                let old = Entity::or_vacant(self.entities.get(id));
                let new = Entity { record, pages: reuse(&old.pages, pages) };
                missing.extend(new.pages_since(old).map(|(number, _)| (id, number)));
                leaves.push(new.into_leaf(id));
            }
        }
        let changed = !leaves.is_empty();
        self.entities = self.entities.with(leaves, &crate::Threads::ONE);
        Ok(changed)
    }
}

fn root_of(leaves: &[Hash]) -> Hash {
    match leaves {
        [root] => *root,
        _ => root_of(&leaves.as_chunks().0.iter().map(merkle::parent).collect::<Vec<_>>()),
    }
}

fn reuse(old: &Pages, hashes: Vec<Hash>) -> Pages {
    if old.iter().map(|page| &page.hash).eq(&hashes) {
        return old.clone();
    }
    let pages = hashes.into_iter().enumerate().map(|(number, hash)| {
        old.get(number)
            .filter(|old| old.hash == hash)
            .cloned()
            .unwrap_or_else(|| Page::missing(hash))
    });
    Pages::new(pages.collect())
}
