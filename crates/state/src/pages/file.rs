//! The page file: moving pages into its slots, and how much its pages' patches may take.

use super::{
    Pages,
    book::{Book, Page},
    read_each,
};
use crate::{
    Disk,
    space::{Space, slot_length},
};
use hollowmere_protocol::Hash;
use parking_lot::{Mutex, MutexGuard};
use std::{
    io,
    num::NonZeroU64,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
};

pub(crate) const PAGE_FILE: &str = "pages";
/// Of a file system.
const BLOCK_BYTES: usize = 4 << 10;
/// What a patch takes in memory besides its bytes.
const PATCH_OVERHEAD: usize = 56;
/// A page is written whole once its patch would be longer, which takes about 30 usual changes.
const PATCH_BYTES_MAX: usize = 768;

/// Where a page lies in the page file: a set bit, 47 bits of offset and 16 of length.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Location(NonZeroU64);

impl Location {
    pub fn new(offset: u64, length: usize) -> Option<Self> {
        let length = u16::try_from(length).ok().filter(|_| offset >> 47 == 0)?;
        Self::from_bits(1 << 63 | offset << 16 | u64::from(length))
    }

    pub fn from_bits(bits: u64) -> Option<Self> {
        NonZeroU64::new(bits).filter(|_| bits >> 63 == 1).map(Self)
    }

    pub fn bits(self) -> u64 {
        self.0.get()
    }

    pub fn offset(self) -> u64 {
        self.bits() << 1 >> 17
    }

    pub fn length(self) -> usize {
        usize::from(self.bits() as u16)
    }

    pub fn slot(self) -> Range<u64> {
        self.offset()..self.offset() + slot_length(self.length())
    }
}

pub(crate) struct PageFile {
    pub disk: Arc<dyn Disk>,
    space: Mutex<Space>,
    /// Kept apart from `space`, so that dropping a world never waits for a checkpoint.
    released: Mutex<Vec<Location>>,
    /// The memory that all patches take, and may take.
    patch_bytes: AtomicUsize,
    patch_budget: usize,
    /// The end of `space`, for those who must not wait for its lock.
    end: AtomicU64,
    /// Nothing has been written beyond this.
    length: AtomicU64,
}

impl PageFile {
    pub fn new(disk: Arc<dyn Disk>, patch_budget: usize) -> Arc<Self> {
        let (space, released, patch_bytes, end, length) = Default::default();
        Arc::new(Self { disk, space, released, patch_bytes, patch_budget, end, length })
    }

    /// Before the first page is placed.
    pub fn restore_length(&self, length: u64) {
        self.length.store(length, Relaxed);
    }

    /// Marks slots that were found on disk as taken. They must come in order and not overlap.
    pub fn restore(&self, slots: Vec<Location>) {
        let mut space = self.space.lock();
        slots.into_iter().for_each(|location| space.restore(location.slot()));
        self.end.store(space.end(), Relaxed);
    }

    /// The bytes up to the last slot in use.
    pub fn end(&self) -> u64 {
        self.end.load(Relaxed)
    }

    /// Checkpoints hold each patch about twice, so a small file's patches are bounded by its size too.
    fn patch_budget(&self) -> usize {
        (self.end() / 16).min(self.patch_budget as u64) as usize
    }

    /// The longest patch that a page may get now. It falls to nothing over the budget's last quarter,
    /// so the pages with the longest patches are the first to be written whole.
    pub(super) fn patch_length_max(&self) -> usize {
        let room = self.patch_budget().saturating_sub(self.patch_bytes.load(Relaxed));
        PATCH_BYTES_MAX.min(room / (self.patch_budget() / 4 / PATCH_BYTES_MAX).max(1))
    }

    /// Whether idle pages should be written whole, to make room for the patches of busy ones.
    pub fn has_many_patches(&self) -> bool {
        self.patch_bytes.load(Relaxed) > self.patch_budget() / 2
    }

    pub(super) fn count_patch(&self, patch: &[u8]) {
        self.patch_bytes.fetch_add(patch.len() + PATCH_OVERHEAD, Relaxed);
    }

    pub(super) fn discount_patch(&self, patch: &[u8]) {
        self.patch_bytes.fetch_sub(patch.len() + PATCH_OVERHEAD, Relaxed);
    }

    pub(super) fn release(&self, slots: impl IntoIterator<Item = Location>) {
        self.released.lock().extend(slots);
    }

    /// The numbers of the pages that are not missing, but not in this file either.
    pub fn homeless(self: &Arc<Self>, pages: &Pages) -> Vec<u32> {
        let is_at_home = |book: &Book| book.is_in(self) && book.homeless().next().is_none();
        if pages.open(0).is_none_or(|(book, _)| is_at_home(&book)) {
            return Vec::new();
        }
        pages.filter_map(|number, book, index| {
            let is_here = book.is_in(self) && book.page(index).location.is_some();
            (!is_here && !book.is_missing(index)).then_some(number)
        })
    }

    /// Moves the [homeless](Self::homeless) pages of these lists into free slots, without syncing.
    /// Says how many there were.
    pub fn settle(self: &Arc<Self>, lists: &[Pages]) -> io::Result<usize> {
        let mut homeless = Vec::new();
        for pages in lists {
            homeless.extend(self.homeless(pages).into_iter().map(|number| (pages, number)));
        }
        self.rewrite(&homeless, &mut Vec::new()).map(|()| homeless.len())
    }

    /// Reads the pages and [places](Self::place) them. Damaged ones stay as they are.
    pub fn rewrite(
        self: &Arc<Self>,
        pages: &[(&Pages, u32)],
        vacated: &mut Vec<Pages>,
    ) -> io::Result<()> {
        let read = read_each(pages);
        let sound = pages.iter().zip(&read).filter_map(|(&page, it)| Some((page, it.as_deref()?)));
        self.place(&Vec::from_iter(sound), vacated)
    }

    /// Writes pages whole into free slots, without syncing. The bytes must match the hashes.
    /// `vacated` is given the slots that they leave, which the last checkpoint may still name.
    pub fn place(
        self: &Arc<Self>,
        pages: &[((&Pages, u32), &[u8])],
        vacated: &mut Vec<Pages>,
    ) -> io::Result<()> {
        pages.iter().for_each(|((pages, _), _)| self.adopt(pages));
        let released = std::mem::take(&mut *self.released.lock());
        let mut space = self.space.lock();
        for location in released {
            space.release(location.slot());
        }
        let slots = pages.iter().map(|&(page, bytes)| {
            let location = Location::new(space.take(slot_length(bytes.len())), bytes.len());
            (location.expect("a page is short, and the file is under 128 TiB"), page, bytes)
        });
        let mut slots: Vec<_> = slots.collect();
        self.extend(space)?;

        slots.sort_unstable_by_key(|slot| slot.0);
        let mut buffer = Vec::new();
        for run in slots.chunk_by(|a, b| a.0.slot().end == b.0.offset()) {
            let start = run[0].0.offset();
            buffer.clear();
            for (location, _, bytes) in run {
                buffer.extend_from_slice(bytes);
                buffer.resize((location.slot().end - start) as usize, 0);
            }
            let written_at = match self.disk.write(PAGE_FILE, start, &buffer) {
                Err(error) if is_bad_sector(&error) => self.append_blocks(&mut buffer)?,
                written => written.map(|()| start)?,
            };
            vacated.extend(run.iter().filter_map(|&(to, page, _)| {
                let to = Location::new(written_at + (to.offset() - start), to.length());
                relocate(page, to.expect("the file is under 128 TiB"))
            }));
        }
        Ok(())
    }

    /// For a file that an earlier release wrote.
    pub fn pad(&self) -> io::Result<()> {
        self.extend(self.space.lock())
    }

    /// Makes room for the slots that were just taken. The file always ends with a whole block, since a
    /// file system must read a partial one to extend the file, and a bad sector there would forbid that.
    fn extend(&self, space: MutexGuard<Space>) -> io::Result<()> {
        self.end.store(space.end(), Relaxed);
        let length = self.length.load(Relaxed);
        let wanted = length.max(space.end()).next_multiple_of(BLOCK_BYTES as u64);
        if wanted > length {
            // Under the lock, or this byte could land on another writer's page.
            match self.disk.write(PAGE_FILE, wanted - 1, &[0]) {
                Err(error) if !is_bad_sector(&error) => return Err(error),
                _ => self.length.store(wanted, Relaxed),
            }
        }
        Ok(())
    }

    /// Writes whole blocks after the last slot, which needs no read, and says where. The slots that the
    /// bytes were meant for stay out of use until the next start.
    fn append_blocks(&self, bytes: &mut Vec<u8>) -> io::Result<u64> {
        bytes.resize(bytes.len().next_multiple_of(BLOCK_BYTES), 0);
        let mut space = self.space.lock();
        let (end, start) = (space.end(), space.end().next_multiple_of(BLOCK_BYTES as u64));
        space.take_from_end(start - end + bytes.len() as u64);
        self.extend(space)?;
        self.disk.write(PAGE_FILE, start, bytes).map(|()| start)
    }

    /// Makes this the file of the list's book. What the book has in another file moves to memory.
    fn adopt(self: &Arc<Self>, pages: &Pages) {
        let Some(edition) = &pages.0 else { return };
        let mut book = edition.book.lock();
        if book.is_in(self) {
            return;
        }
        for index in 0..book.pages().count() as u32 {
            if book.page(index).location.is_some() {
                let bytes = super::read::read_locked(&book, index);
                book.relocate(index, None);
                bytes.into_iter().for_each(|bytes| book.hold_bytes(index, bytes.into()));
            }
        }
        book.file = Some(self.clone());
    }
}

/// To write a part of a block the kernel must read the rest, so a sector that cannot be read fails writes too.
pub(crate) fn is_bad_sector(error: &io::Error) -> bool {
    error.raw_os_error() == Some(rustix::io::Errno::IO.raw_os_error())
}

/// Returns a list that holds nothing but the page's old slot.
fn relocate((pages, number): (&Pages, u32), to: Location) -> Option<Pages> {
    let (mut book, index) = pages.open(number)?;
    let location = Some(book.relocate(index, Some(to))?);
    let holder = book.add_page(Page { hash: Hash::EMPTY, location });
    Some(Pages::edition(&pages.0.as_ref()?.book, &mut book, &[holder], Hash::EMPTY))
}
