//! Cold pages: known by their hash, and held in memory, in a slot of the page file, or not at all.
//!
//! A slot is free again when the last [`crate::World`] that names its page is dropped. The store
//! holds the world of its last checkpoint, so nothing that a restart needs is ever overwritten, and
//! pinning a snapshot takes no bookkeeping.

use crate::{
    Disk,
    space::{Space, slot_length},
};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use hollowmere_protocol::{Domain, EntityId, Hash, page_hash};
use parking_lot::Mutex;
use std::{
    io,
    ops::Range,
    sync::{Arc, Weak},
};

pub(crate) const PAGE_FILE: &str = "pages";
/// Pages that are hashed together: enough for those of like length to fill the lanes.
pub(crate) const PAGES_AT_ONCE: usize = 128;

/// One version of one page, as a peer can be asked for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub struct PageName {
    pub entity: EntityId,
    pub number: u32,
    pub hash: Hash,
}

/// The disk did not give a page back as it was written. Any peer's copy will mend it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("page {} of entity {} is damaged on disk", .0.number, .0.entity)]
pub struct Damaged(pub PageName);

/// Where a page lies in the page file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserializeBounded)]
pub(crate) struct Location {
    pub offset: u64,
    pub length: u32,
}

impl Location {
    pub fn slot(self) -> Range<u64> {
        self.offset..self.offset.saturating_add(slot_length(self.length as usize))
    }
}

/// The pages that one tick wrote, for [`crate::Store::spill`]. This keeps none of them alive.
#[derive(Clone, Debug)]
pub struct NewPages(pub(crate) Arc<[Weak<Page>]>, pub(crate) usize);

impl FromIterator<Self> for NewPages {
    fn from_iter<I: IntoIterator<Item = Self>>(parts: I) -> Self {
        let parts = Vec::from_iter(parts);
        let pages = parts.iter().flat_map(|part| part.0.iter().cloned());
        Self(pages.collect(), parts.iter().map(Self::bytes).sum())
    }
}

impl NewPages {
    pub fn bytes(&self) -> usize {
        self.1
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }
}

pub(crate) struct Page {
    pub hash: Hash,
    copies: Mutex<Copies>,
}

#[derive(Default)]
struct Copies {
    memory: Option<Arc<Vec<u8>>>,
    disk: Option<(Arc<PageFile>, Location)>,
}

impl Page {
    pub fn new_each(pages: Vec<Vec<u8>>) -> Vec<Arc<Self>> {
        let hashes = Domain::PAGE.hash_each(&Vec::from_iter(pages.iter().map(Vec::as_slice)));
        hashes.into_iter().zip(pages).map(|(hash, bytes)| Self::hashed(hash, bytes)).collect()
    }

    fn hashed(hash: Hash, bytes: Vec<u8>) -> Arc<Self> {
        let copies = Copies { memory: Some(Arc::new(bytes)), disk: None };
        Arc::new(Self { hash, copies: Mutex::new(copies) })
    }

    pub fn missing(hash: Hash) -> Arc<Self> {
        Arc::new(Self { hash, copies: Mutex::default() })
    }

    /// The page takes over the slot, and will free it.
    pub fn settle(&self, file: &Arc<PageFile>, location: Location) {
        *self.copies.lock() = Copies { memory: None, disk: Some((file.clone(), location)) };
    }

    /// Gives up a slot without freeing it.
    pub fn disown(&self) {
        self.copies.lock().disk = None;
    }

    pub fn is_missing(&self) -> bool {
        let copies = self.copies.lock();
        copies.memory.is_none() && copies.disk.is_none()
    }

    pub fn location_in(&self, file: &Arc<PageFile>) -> Option<Location> {
        let copies = self.copies.lock();
        copies.disk.as_ref().filter(|disk| Arc::ptr_eq(&disk.0, file)).map(|disk| disk.1)
    }

    /// `None` if it is missing, unreadable, or not what its hash says.
    pub fn read(&self) -> Option<Arc<Vec<u8>>> {
        let copies = self.copies.lock();
        if let Some(bytes) = &copies.memory {
            return Some(bytes.clone());
        }
        drop(copies);
        self.read_unchecked().filter(|bytes| page_hash(bytes) == self.hash).map(Arc::new)
    }

    fn read_unchecked(&self) -> Option<Vec<u8>> {
        let (file, location) = self.copies.lock().disk.clone()?;
        let mut bytes = vec![0; location.length as usize];
        file.disk.read(PAGE_FILE, location.offset, &mut bytes).ok()?;
        Some(bytes)
    }

    /// Lets the disk start on a read that will follow. Says whether one is needed.
    pub fn expect(&self) -> bool {
        let copies = self.copies.lock();
        let Some((file, at)) = copies.disk.as_ref().filter(|_| copies.memory.is_none()) else {
            return false;
        };
        file.disk.expect(PAGE_FILE, at.offset, at.length.into());
        true
    }

    /// Reads these pages into memory until [`Self::cool`]. Returns those that were sound.
    pub fn warm_each<'a>(pages: &[&'a Arc<Self>]) -> Vec<&'a Arc<Self>> {
        let read = pages.iter().filter_map(|&page| Some((page, page.read_unchecked()?)));
        let read: Vec<_> = read.collect();
        let hashes = Domain::PAGE.hash_each(&Vec::from_iter(read.iter().map(|it| &it.1[..])));
        let mut sound = Vec::new();
        for ((page, bytes), hash) in read.into_iter().zip(hashes) {
            if hash == page.hash {
                page.copies.lock().memory = Some(Arc::new(bytes));
                sound.push(page);
            }
        }
        sound
    }

    pub fn cool(&self) {
        let mut copies = self.copies.lock();
        if copies.disk.is_some() {
            copies.memory = None;
        }
    }
}

impl Drop for Page {
    fn drop(&mut self) {
        if let Some((file, location)) = &self.copies.get_mut().disk {
            file.released.lock().push(*location);
        }
    }
}

pub(crate) struct PageFile {
    pub disk: Arc<dyn Disk>,
    pub space: Mutex<Space>,
    /// Kept apart from `space`, so that dropping a world never waits for a checkpoint.
    released: Mutex<Vec<Location>>,
}

impl PageFile {
    pub fn new(disk: Arc<dyn Disk>) -> Arc<Self> {
        Arc::new(Self { disk, space: Mutex::default(), released: Mutex::default() })
    }

    /// Moves pages from memory into free slots, without syncing. The bytes must match the hashes.
    pub fn place(self: &Arc<Self>, pages: &[(&Page, &[u8])]) -> io::Result<()> {
        let released = std::mem::take(&mut *self.released.lock());
        let mut space = self.space.lock();
        for location in released {
            space.release(location.slot());
        }
        let slots = pages.iter().map(|&(page, bytes)| {
            let offset = space.take(slot_length(bytes.len()));
            (Location { offset, length: bytes.len() as u32 }, page, bytes)
        });
        let mut slots: Vec<_> = slots.collect();
        drop(space);

        slots.sort_unstable_by_key(|slot| slot.0.offset);
        let mut buffer = Vec::new();
        for run in slots.chunk_by(|a, b| a.0.slot().end == b.0.offset) {
            let start = run[0].0.offset;
            buffer.clear();
            for (location, _, bytes) in run {
                buffer.extend_from_slice(bytes);
                buffer.resize((location.slot().end - start) as usize, 0);
            }
            self.disk.write(PAGE_FILE, start, &buffer)?;
            for &(location, page, _) in run.iter() {
                page.settle(self, location);
            }
        }
        Ok(())
    }
}
