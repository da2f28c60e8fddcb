//! What a checkpoint says about one block of ids: its entities, or how they changed.
//!
//! Numbers are [varints](crate::varint). For each entity, by rising id:
//!
//! 1. twice its place in the block, plus 1 if its pages changed;
//! 2. twice the length of its record, plus 1 if that is a [patch](crate::patch), and those bytes;
//! 3. if its pages changed: their count; for each new one its number plus 1, its hash, 8 bytes of
//!    location, and its patch with the length in front; and then a 0.

use crate::{
    entities::Entities,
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
pub(crate) fn encode(old: &Entities, new: &Entities, block: u32, file: &Arc<PageFile>) -> Vec<u8> {
    let (mut frame, mut differ) = (Vec::new(), Differ::default());
    let out = &mut frame;
    new.changes_since(old, (BLOCK_LEVEL, block), |id, old, new| {
        let has_new_pages = !new.pages.is_shared_with(old.pages);
        varint::put(out, 2 * (id % BLOCK_IDS) as usize + usize::from(has_new_pages));

        let shorter = new.record.len().checked_sub(1).filter(|_| !old.record.is_empty());
        let patch = shorter.and_then(|it| differ.patch((None, old.record), new.record, it));
        let record = patch.unwrap_or(new.record);
        varint::put(out, 2 * record.len() + usize::from(patch.is_some()));
        out.extend_from_slice(record);

        if has_new_pages {
            varint::put(out, new.pages.len());
            new.pages.stored_since(old.pages, file, |number, page| {
                varint::put(out, number as usize + 1);
                out.extend_from_slice(&page.hash.0);
                out.extend_from_slice(&page.location.map_or(0, Location::bits).to_le_bytes());
                varint::put(out, page.patch.len());
                out.extend_from_slice(page.patch);
            });
            varint::put(out, 0);
        }
    });
    frame
}

/// An entity, as the frames so far have it.
#[derive(Clone, Default)]
pub(crate) struct StoredEntity {
    pub record: Vec<u8>,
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
        let (place, length) = (varint::take(frame)?, varint::take(frame)?);
        let (entity, record) = (block.get_mut(place / 2)?, frame.split_off(..length / 2)?);
        if length % 2 == 0 {
            record.clone_into(&mut entity.record);
        } else if let Some(record) = patch::apply(&entity.record, record) {
            entity.record = record;
        } else {
            fits = false;
        }
        if place % 2 == 0 {
            continue;
        }
        entity.set_page_count(varint::take(frame)?)?;
        while let Some(number) = varint::take(frame)?.checked_sub(1) {
            let hash = Hash(frame.split_off(..32)?.try_into().ok()?);
            let bits = u64::from_le_bytes(frame.split_off(..8)?.try_into().ok()?);
            let (location, length) = (Location::from_bits(bits), varint::take(frame)?);
            let patch = frame.split_off(..length)?.into();
            *entity.pages.get_mut(number)? = StoredPage { hash, location, patch };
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
        record: Vec<u8>,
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
