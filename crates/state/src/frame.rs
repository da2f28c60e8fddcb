//! What a checkpoint says about one block of ids: its entities, or how they changed.
//!
//! Numbers are [varints](crate::varint). For each entity, by rising id:
//!
//! 1. twice its place in the block, plus 1 if its pages changed;
//! 2. its record;
//! 3. if its pages changed: their count; for each new one its number plus 1, its hash, 8 bytes of
//!    location, and its patch; and then a 0.
//!
//! A record, like a page's patch, follows twice its length. If that number is odd, the bytes are a
//! [patch](crate::patch) to what the frames before had in their place.

use crate::{
    entities::{Contents, Entities},
    entity::{BLOCK_IDS, BLOCK_LEVEL},
    pages::{Location, PageFile, StoredPage},
    patch::{self, Differ},
    varint,
};
use borsh::BorshDeserializeBounded;
use hollowmere_game::PAGES_MAX;
use hollowmere_protocol::{Hash, decode};
use std::sync::Arc;

/// How one block of `new` differs from `old`. Every page that is listed must be placed by now.
pub(crate) fn encode(old: &Contents, new: &Entities, block: u32, file: &Arc<PageFile>) -> Vec<u8> {
    let (mut frame, mut differ) = (Vec::new(), Differ::default());
    let out = &mut frame;
    old.changes_in(new, (BLOCK_LEVEL, block), |id, old, new| {
        let has_new_pages = !new.pages.is_shared_with(old.pages);
        varint::put(out, 2 * (id % BLOCK_IDS) as usize + usize::from(has_new_pages));
        put_changed(out, &mut differ, old.record, new.record);
        if has_new_pages {
            varint::put(out, new.pages.len());
            new.pages.stored_since(old.pages, file, |number, page, old_patch| {
                varint::put(out, number as usize + 1);
                out.extend_from_slice(&page.hash.0);
                out.extend_from_slice(&page.location.map_or(0, Location::bits).to_le_bytes());
                put_changed(out, &mut differ, old_patch, page.patch);
            });
            varint::put(out, 0);
        }
    });
    frame
}

fn put_changed(frame: &mut Vec<u8>, differ: &mut Differ, old: &[u8], new: &[u8]) {
    let shorter = new.len().checked_sub(1).filter(|_| !old.is_empty());
    let patch = shorter.and_then(|length_max| differ.patch((None, old), new, length_max));
    let bytes = patch.unwrap_or(new);
    varint::put(frame, 2 * bytes.len() + usize::from(patch.is_some()));
    frame.extend_from_slice(bytes);
}

/// Says whether the change fitted `bytes`, which it may not after a lost frame.
fn take_changed(frame: &mut &[u8], bytes: &mut Box<[u8]>) -> Option<bool> {
    let head = varint::take(frame)?;
    let taken = frame.split_off(..head / 2)?;
    let new = if head % 2 == 0 { Some(taken.into()) } else { patch::apply(bytes, taken) };
    Some(new.map(|new| *bytes = new.into()).is_some())
}

/// An entity, as the frames so far have it.
#[derive(Clone, Default)]
pub(crate) struct StoredEntity {
    pub record: Box<[u8]>,
    pub pages: Vec<StoredPage>,
}

impl StoredEntity {
    fn set_page_count(&mut self, count: usize) -> Option<()> {
        (count <= PAGES_MAX as usize)
            .then(|| self.pages.resize(count, StoredPage::missing(Hash::EMPTY)))
    }
}

/// `None` if the frame is malformed, or does not fit what came before. Part of it may have applied.
pub(crate) fn apply(block: &mut [StoredEntity], mut frame: &[u8]) -> Option<()> {
    let (frame, mut fits) = (&mut frame, true);
    while !frame.is_empty() {
        let place = varint::take(frame)?;
        let entity = block.get_mut(place / 2)?;
        fits &= take_changed(frame, &mut entity.record)?;
        if place % 2 == 0 {
            continue;
        }
        entity.set_page_count(varint::take(frame)?)?;
        while let Some(number) = varint::take(frame)?.checked_sub(1) {
            let page = entity.pages.get_mut(number)?;
            page.hash = Hash(frame.split_off(..32)?.try_into().ok()?);
            let bits = u64::from_le_bytes(frame.split_off(..8)?.try_into().ok()?);
            page.location = Location::from_bits(bits);
            fits &= take_changed(frame, &mut page.patch)?;
        }
    }
    fits.then_some(())
}

/// The same for a frame of 93ed34e, which has no patches.
pub(crate) fn apply_plain(block: &mut [StoredEntity], frame: &[u8]) -> Option<()> {
    type OffsetAndLength = (u64, u32);
    #[derive(BorshDeserializeBounded)]
    struct Entry {
        place: u16,
        record: Box<[u8]>,
        page_count: u32,
        pages: Vec<(u32, Hash, Option<OffsetAndLength>)>,
    }
    for entry in decode::<Vec<Entry>>(frame).ok()? {
        let entity = block.get_mut(usize::from(entry.place))?;
        entity.record = entry.record;
        entity.set_page_count(entry.page_count as usize)?;
        for (number, hash, at) in entry.pages {
            let location = at.and_then(|(offset, length)| Location::new(offset, length as usize));
            *entity.pages.get_mut(number as usize)? =
                StoredPage { location, ..StoredPage::missing(hash) };
        }
    }
    Some(())
}
