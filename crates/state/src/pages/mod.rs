//! Cold pages: known by their hash, and held in memory, on disk, or not at all.
//!
//! On disk a page is a slot of the page file and perhaps a [patch](crate::patch), which says how it
//! has changed since the slot was written. Patches are in memory and in checkpoints, like records.
//!
//! A slot is free again when the last [`Pages`] that needs it is dropped. The store holds the world
//! of its last checkpoint, so nothing that a restart needs is ever overwritten, and pinning a
//! snapshot takes no bookkeeping.

mod book;
mod editions;
mod file;
mod read;
mod warm;

pub(crate) use file::{Location, PAGE_FILE, PageFile, is_bad_sector};
pub(crate) use read::read_each;
pub use warm::NewPages;
pub(crate) use warm::{PageWrites, Warm, Warmed};

use book::{Book, Page};
use borsh::{BorshDeserializeBounded, BorshSerialize};
use hollowmere_protocol::{EntityId, Hash, pages_hash};
use parking_lot::{Mutex, MutexGuard};
use std::sync::Arc;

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

/// A page as a checkpoint names it.
#[derive(Clone)]
pub(crate) struct StoredPage<Patch = Box<[u8]>> {
    pub hash: Hash,
    pub location: Option<Location>,
    /// Empty if the slot holds the page itself.
    pub patch: Patch,
}

impl StoredPage {
    pub fn missing(hash: Hash) -> Self {
        Self { hash, location: None, patch: Box::default() }
    }
}

/// One entity's pages at one time. Their contents never change, but where they are held may.
#[derive(Clone, Default)]
pub(crate) struct Pages(Option<Arc<Edition>>);

struct Edition {
    hash: Hash,
    book: Arc<Mutex<Book>>,
    /// Among the editions of its book.
    id: u32,
    count: u32,
}

impl Drop for Edition {
    fn drop(&mut self) {
        self.book.lock().remove_edition(self.id);
    }
}

impl Pages {
    pub const NONE: Self = Self(None);

    pub fn in_memory(pages: Vec<Vec<u8>>) -> Self {
        if pages.is_empty() {
            return Self::NONE;
        }
        let mut book = Book::of_missing(read::hash_each(pages.iter()));
        (0..).zip(pages).for_each(|(index, bytes)| book.hold_bytes(index, bytes.into()));
        Self::of_book(book)
    }

    pub fn missing(hashes: Vec<Hash>) -> Self {
        Self::of_book(Book::of_missing(hashes))
    }

    /// The pages take over their slots, and will free them.
    pub fn stored(file: &Arc<PageFile>, pages: Vec<StoredPage>) -> Self {
        if pages.is_empty() { Self::NONE } else { Self::of_book(Book::of_stored(file, pages)) }
    }

    fn of_book(book: Book) -> Self {
        let count = book.pages().count() as u32;
        Self((count > 0).then(|| {
            let hash = pages_hash(book.pages().map(|page| page.hash));
            Arc::new(Edition { hash, book: Arc::new(Mutex::new(book)), id: 0, count })
        }))
    }

    /// A further edition of `shared`, whose lock gave `book`. It must not be dropped under that lock.
    fn edition(shared: &Arc<Mutex<Book>>, book: &mut Book, indexes: &[u32], hash: Hash) -> Self {
        let count = indexes.len() as u32;
        Self((count > 0).then(|| {
            Arc::new(Edition { hash, book: shared.clone(), id: book.add_edition(indexes), count })
        }))
    }

    pub fn hash(&self) -> Hash {
        self.0.as_ref().map_or(Hash::EMPTY, |edition| edition.hash)
    }

    /// Of what [`Self::hash`] reads.
    pub fn prefetch(&self) {
        self.0.as_deref().map(crate::cache::prefetch);
    }

    /// Of all that finding or dropping their pages reads.
    pub fn prefetch_each<'a>(lists: impl Iterator<Item = &'a Self> + Clone) {
        lists.clone().for_each(Self::prefetch);
        Book::prefetch_each(lists.filter_map(|pages| Some(&*pages.0.as_ref()?.book)));
    }

    pub fn len(&self) -> usize {
        self.0.as_ref().map_or(0, |edition| edition.count as usize)
    }

    pub fn is_shared_with(&self, other: &Self) -> bool {
        self.0.as_ref().map(Arc::as_ptr) == other.0.as_ref().map(Arc::as_ptr)
    }

    pub fn hashes(&self) -> Vec<Hash> {
        self.filter_map(|_, book, index| Some(book.page(index).hash))
    }

    pub fn hash_of(&self, number: u32) -> Option<Hash> {
        self.open(number).map(|(book, index)| book.page(index).hash)
    }

    /// The page's hash, if its bytes are neither in memory nor on disk.
    pub fn lacks(&self, number: u32) -> Option<Hash> {
        let (book, index) = self.open(number)?;
        book.is_missing(index).then(|| book.page(index).hash)
    }

    /// The numbers of the pages that it [lacks](Self::lacks).
    pub fn lacking(&self) -> Vec<u32> {
        self.filter_map(|number, book, index| book.is_missing(index).then_some(number))
    }

    /// Itself, unless bad memory has made its hash differ from that of its pages' hashes.
    pub fn rehashed(&self) -> Self {
        self.with_hashes(self.hashes())
    }

    /// The pages with these hashes. Those that this list does not have at the same number are missing.
    pub fn with_hashes(&self, hashes: Vec<Hash>) -> Self {
        let Some(old) = &self.0 else { return Self::missing(hashes) };
        let hash = pages_hash(hashes.iter().copied());
        if hash == old.hash && hashes == self.hashes() {
            return self.clone();
        }
        let mut book = old.book.lock();
        let indexes = (0..).zip(hashes).map(|(number, hash)| {
            let index = (number < old.count).then(|| book.index(old.id, number));
            let same = index.filter(|&index| book.page(index).hash == hash);
            same.unwrap_or_else(|| book.add_page(Page { hash, location: None }))
        });
        let indexes = Vec::from_iter(indexes);
        Self::edition(&old.book, &mut book, &indexes, hash)
    }

    /// Shows the pages, with their numbers, that it does not share with `old`, and the patch that
    /// `old` has at each number.
    pub fn stored_since(
        &self,
        old: &Self,
        file: &Arc<PageFile>,
        mut visit: impl FnMut(u32, StoredPage<&[u8]>, &[u8]),
    ) {
        let Some(new) = &self.0 else { return };
        let old = old.0.as_ref().filter(|old| Arc::ptr_eq(&old.book, &new.book));
        let book = new.book.lock();
        for number in 0..new.count {
            let index = book.index(new.id, number);
            let old = old.filter(|old| number < old.count).map(|old| book.index(old.id, number));
            if old != Some(index) {
                let Page { hash, location } = *book.page(index);
                let location = location.filter(|_| book.is_in(file));
                let patch = location.and(book.patch(index)).unwrap_or_default();
                let old_patch = old.and_then(|old| book.patch(old)).unwrap_or_default();
                visit(number, StoredPage { hash, location, patch }, old_patch);
            }
        }
    }

    /// The slot that holds the page itself, with no patch.
    pub fn whole_in(&self, file: &Arc<PageFile>, number: u32) -> Option<Location> {
        let (book, index) = self.open(number)?;
        book.page(index).location.filter(|_| book.is_in(file) && book.patch(index).is_none())
    }

    /// Gives up a page's slot without freeing it.
    pub fn disown(&self, number: u32) {
        if let Some((mut book, index)) = self.open(number) {
            book.relocate(index, None);
        }
    }

    /// The numbers of the patched pages that have not been written since the last call.
    pub fn idle_patches(&self) -> Vec<u32> {
        self.filter_map(|number, book, index| book.age_patch(index).then_some(number))
    }

    /// The locked book, and the page's index in it.
    fn open(&self, number: u32) -> Option<(MutexGuard<'_, Book>, u32)> {
        let edition = self.0.as_ref().filter(|edition| number < edition.count)?;
        let book = edition.book.lock();
        let index = book.index(edition.id, number);
        Some((book, index))
    }

    /// `each` gets a page's number, the book and the page's index in it.
    fn filter_map<T>(&self, mut each: impl FnMut(u32, &mut Book, u32) -> Option<T>) -> Vec<T> {
        let Some(edition) = &self.0 else { return Vec::new() };
        let mut book = edition.book.lock();
        let found = (0..edition.count).filter_map(|number| {
            let index = book.index(edition.id, number);
            each(number, &mut book, index)
        });
        found.collect()
    }
}
