//! Reading checkpoints back. Damage is no error here: what is damaged is left out, the root then
//! differs from the certified one, and a download fetches what differs. A failed read is reported.

use crate::{
    Disk, Threads, aside,
    checkpoint::{self, Claim, Entry, Frame, UNFINISHED},
    entity::{BLOCK_IDS, Entities, Entity, Pages},
    page::{Location, PAGE_FILE, Page, PageFile},
    store::Saved,
    tree::Leaf,
};
use hollowmere_protocol::{ENTITY_DEPTH, Hash};
use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    sync::Arc,
};

pub(crate) struct Loaded {
    pub saved: Saved,
    pub claim: Claim,
    pub damaged_blocks: BTreeSet<u32>,
    pub read_error: Option<String>,
}

#[derive(Default)]
struct Block {
    leaves: Vec<Leaf<Entity>>,
    slots: Vec<(Location, u32, Arc<Page>)>,
    is_damaged: bool,
    lacks_pages: bool,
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

    let reader = checkpoint::Reader { disk, error: Default::default() };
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
            if frame.whole {
                own.clear();
            }
            own.push((number, frame));
        }
    }

    let blocks = threads.map(frames.iter().collect(), |(&block, frames)| {
        let read =
            frames.iter().map(|(number, frame)| checkpoint::read_frame(&reader, *number, frame));
        load_block(block, read, file, page_file_length)
    });
    let (mut leaves, mut slots, mut damaged_blocks) = (Vec::new(), Vec::new(), BTreeSet::new());
    for (&index, block) in frames.keys().zip(blocks) {
        leaves.extend(block.leaves);
        slots.extend(block.slots);
        if block.lacks_pages {
            claim = Claim::Unfinished;
        }
        if block.is_damaged || lost_a_file {
            damaged_blocks.insert(index);
        }
    }
    for block in restore_space(file, slots, threads) {
        claim = Claim::Unfinished;
        damaged_blocks.insert(block);
    }

    let saved = Saved {
        entities: Entities::empty(ENTITY_DEPTH).with(leaves, threads),
        tick: None,
        kept: None,
        files: files.into_keys().collect(),
        whole_in: frames.iter().map(|(&block, frames)| (block, frames[0].0)).collect(),
    };
    Ok(Loaded { saved, claim, damaged_blocks, read_error: reader.error.into_inner() })
}

/// What the checkpoints claim to be, by their indexes alone, from the newest back. A damaged index
/// is left out, and one that cannot be read is an error.
pub(crate) fn claims(disk: &dyn Disk) -> io::Result<impl Iterator<Item = io::Result<Claim>>> {
    let files = disk.list()?.into_iter();
    let numbered =
        files.filter_map(|(name, length)| Some((checkpoint::file_number(&name)?, length)));
    let newest_first = BTreeMap::from_iter(numbered).into_iter().rev();
    Ok(newest_first.filter_map(move |(number, length)| {
        let reader = checkpoint::Reader { disk, error: Default::default() };
        match checkpoint::read_index(&reader, number, length) {
            Some(index) => Some(Ok(index.claim)),
            None => reader.error.into_inner().map(|error| Err(io::Error::other(error))),
        }
    }))
}

fn load_block(
    index: u32,
    frames: impl Iterator<Item = Option<Vec<Entry>>>,
    file: &Arc<PageFile>,
    file_length: u64,
) -> Block {
    let mut block = Block::default();
    let mut entities = vec![(Box::default(), Vec::new()); BLOCK_IDS as usize];
    for frame in frames {
        block.is_damaged |= frame.is_none();
        for entry in frame.into_iter().flatten() {
            let Some((record, pages)) = entities.get_mut(usize::from(entry.id_in_block)) else {
                continue;
            };
            *record = entry.record;
            pages.resize(entry.page_count as usize, (Hash::EMPTY, None));
            for (number, hash, location) in entry.pages {
                if let Some(page) = pages.get_mut(number as usize) {
                    *page = (hash, location);
                }
            }
        }
    }
    for (id, (record, pages)) in (index * BLOCK_IDS..).zip(entities) {
        let pages = pages.into_iter().map(|(hash, location)| {
            let page = Page::missing(hash);
            if let Some(location) = location.filter(|at| at.slot().end <= file_length) {
                page.settle(file, location);
                block.slots.push((location, index, page.clone()));
            } else {
                block.lacks_pages = true;
                block.is_damaged |= location.is_some();
            }
            page
        });
        let leaf = Entity { record, pages: Pages::new(pages.collect()) }.into_leaf(id);
        if leaf.value.is_some() {
            block.leaves.push(leaf);
        }
    }
    block
}

/// Works out which slots are free. Where a lost frame left an old version of a page in force, its
/// slot may belong to another page by now. Of two pages that overlap, one that no longer matches
/// its hash, or else the later one, becomes missing. Returns the blocks of such pages.
fn restore_space(
    file: &PageFile,
    mut slots: Vec<(Location, u32, Arc<Page>)>,
    threads: &Threads,
) -> Vec<u32> {
    threads.sort(&mut slots, |slot| (slot.0.offset, slot.1));
    let mut space = file.space.lock();
    let mut blocks = Vec::new();
    for (at, (location, block, page)) in slots.iter().enumerate() {
        let overlaps_next =
            slots.get(at + 1).is_some_and(|next| next.0.offset < location.slot().end);
        if location.offset < space.end() || (overlaps_next && page.read().is_none()) {
            page.disown();
            blocks.push(*block);
        } else {
            space.restore(location.slot());
        }
    }
    drop(space);
    threads.map(slots, drop);
    blocks
}
