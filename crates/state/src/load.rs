//! Reading checkpoints back. Damage is no error here: what is damaged is left out, the root then
//! differs from the certified one, and a download fetches what differs. A failed read is reported.

use crate::{
    Threads, aside,
    checkpoint::{self, Claim, Frame, Reader, UNFINISHED},
    entities::{Contents, Entities},
    entity::{BLOCK_IDS, Entity},
    frame::StoredEntity,
    pages::{Location, PAGE_FILE, PageFile, Pages, StoredPage},
    store::Saved,
};
use hollowmere_protocol::{ENTITY_DEPTH, EntityId};
use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
};

pub(crate) struct Loaded {
    pub entities: Entities,
    pub saved: Saved,
    pub claim: Claim,
    pub damaged_blocks: BTreeSet<u32>,
    pub read_error: Option<String>,
}

#[derive(Default)]
struct Block {
    slots: Vec<Location>,
    is_damaged: bool,
    lacks_pages: bool,
}

/// Removes a state that can be computed again, and no other file.
pub fn discard(disk: &dyn crate::Disk) -> io::Result<()> {
    let is_own = |name: &String| {
        [PAGE_FILE, UNFINISHED].contains(&name.as_str()) || checkpoint::file_number(name).is_some()
    };
    disk.list()?
        .into_iter()
        .map(|(name, _)| name)
        .filter(is_own)
        .try_for_each(|it| disk.remove(&it))?;
    // A listing syncs the names.
    disk.list().map(drop)
}

pub(crate) fn load(file: &Arc<PageFile>, threads: &Threads) -> io::Result<Loaded> {
    let disk = &*file.disk;
    let mut files = BTreeMap::new();
    let mut page_file_length = 0;
    for (name, length) in aside::finish(disk)? {
        if let Some(number) = checkpoint::file_number(&name) {
            files.insert(number, length);
        } else if name == UNFINISHED {
            disk.remove(&name)?;
        } else if name == PAGE_FILE {
            page_file_length = length;
        }
    }
    file.restore_length(page_file_length);

    let reader = checkpoint::Reader { disk, prefix: "", error: Default::default() };
    let mut claim = Claim::Unfinished;
    let mut lost_a_file = false;
    let mut frames: BTreeMap<u32, Vec<(u64, Frame)>> = BTreeMap::new();
    for (&number, &length) in &files {
        let Some(index) = checkpoint::read_index(&reader, number, length) else {
            tracing::warn!(file = checkpoint::file_name(number), "a checkpoint's index is damaged");
            claim = Claim::Unfinished;
            lost_a_file = true;
            continue;
        };
        claim = index.claim;
        for frame in index.frames {
            let own = frames.entry(frame.block).or_default();
            if frame.is_whole() {
                own.clear();
            }
            own.push((number, frame));
        }
    }

    let numbers = Vec::from_iter(frames.keys().copied());
    let (entities, blocks) = Entities::from_blocks(&numbers, threads, |block| {
        load_block(block, (&reader, &frames[&block]), file, page_file_length)
    });
    let mut damaged_blocks = BTreeSet::new();
    let mut slots = Vec::with_capacity(blocks.iter().map(|block| block.slots.len()).sum());
    for (&index, block) in frames.keys().zip(blocks) {
        slots.extend(block.slots);
        if block.lacks_pages {
            claim = Claim::Unfinished;
        }
        if block.is_damaged || lost_a_file {
            damaged_blocks.insert(index);
        }
    }
    for block in restore_space(file, &entities, slots, threads) {
        claim = Claim::Unfinished;
        damaged_blocks.insert(block);
    }

    let saved = Saved {
        contents: Contents::of(&entities),
        vacated: Vec::new(),
        tick: None,
        kept: None,
        files,
        whole_in: frames
            .iter()
            .map(|(&block, frames)| (block, (frames[0].0, frames[0].1.length)))
            .collect(),
    };
    Ok(Loaded { entities, saved, claim, damaged_blocks, read_error: reader.error.into_inner() })
}

fn load_block(
    index: u32,
    (reader, frames): (&Reader, &[(u64, Frame)]),
    file: &Arc<PageFile>,
    file_length: u64,
) -> (Vec<(EntityId, Entity)>, Block) {
    let (mut loaded, mut block) = (Vec::new(), Block::default());
    let mut entities = vec![StoredEntity::default(); BLOCK_IDS as usize];
    for frame in frames {
        block.is_damaged |= checkpoint::apply_frame(reader, frame, &mut entities).is_none();
    }
    for (id, StoredEntity { record, mut pages }) in (index * BLOCK_IDS..).zip(entities) {
        for page in &mut pages {
            if let Some(location) = page.location.filter(|at| at.slot().end <= file_length) {
                block.slots.push(location);
            } else {
                block.lacks_pages = true;
                block.is_damaged |= page.location.is_some();
                *page = StoredPage::missing(page.hash);
            }
        }
        loaded.push((id, Entity { record, pages: Pages::stored(file, pages) }));
    }
    block.slots.shrink_to_fit();
    (loaded, block)
}

/// Works out which slots are free. Where a lost frame left an old version of a page in force, its
/// slot may belong to another page by now. Of two pages that overlap, one that no longer matches
/// its hash, or else the later one, becomes missing. Returns the blocks of such pages.
fn restore_space(
    file: &Arc<PageFile>,
    entities: &Entities,
    mut slots: Vec<Location>,
    threads: &Threads,
) -> Vec<u32> {
    threads.sort(&mut slots, |&slot| slot);
    let (disputed, mut blocks) = (overlapping(&slots), Vec::new());
    if !disputed.is_empty() {
        let mut claims = Vec::new();
        entities.each(ENTITY_DEPTH, 0, |id, entity| {
            entity.pages.stored_since(&Pages::NONE, file, |number, page, _| {
                let location = page.location.filter(|location| disputed.contains(location));
                claims.extend(location.map(|at| (at, id, number, entity.pages.clone())));
            });
        });
        claims.sort_by_key(|claim| claim.0);
        slots.retain(|slot| !disputed.contains(slot));
        let mut end = 0;
        for (location, id, number, pages) in claims {
            if location.offset() >= end && pages.read(id, number).is_ok() {
                end = location.slot().end;
                slots.push(location);
            } else {
                pages.disown(number);
                blocks.push(id / BLOCK_IDS);
            }
        }
        slots.sort();
    }
    file.restore(slots);
    blocks
}

/// Those of the sorted slots that overlap another.
fn overlapping(slots: &[Location]) -> BTreeSet<Location> {
    let mut overlapping = BTreeSet::new();
    slots.iter().copied().reduce(|furthest, next| {
        if next.offset() < furthest.slot().end {
            overlapping.extend([furthest, next]);
        }
        std::cmp::max_by_key(furthest, next, |location| location.slot().end)
    });
    overlapping
}
