//! Every version of one entity's pages that some world still names, under one lock.
//!
//! An edition picks one version for each page number. Nearly all books have a single edition. Then
//! a page's index is its number, nothing is counted, and a page takes 40 bytes.

use super::{Location, PageFile, StoredPage, editions::Editions};
use crate::cache::prefetch;
use hollowmere_protocol::Hash;
use parking_lot::Mutex;
use smallvec::SmallVec;
use std::sync::Arc;

#[derive(Clone, Copy)]
pub(super) struct Page {
    pub hash: Hash,
    /// Versions of one page share a slot if they differ only in their patches.
    pub location: Option<Location>,
}

pub(super) struct Book {
    /// That of every location.
    pub file: Option<Arc<PageFile>>,
    pages: Box<[Page]>,
    /// By rising index.
    held: Vec<Held>,
    /// `None` while there is one edition.
    editions: Option<Box<Editions>>,
    /// The id of that one.
    only_edition: u32,
}

/// What is in memory of one page.
#[derive(Default)]
struct Held {
    index: u32,
    is_idle: bool,
    patch: Option<Box<[u8]>>,
    /// They match the page's hash.
    bytes: Option<Box<[u8]>>,
}

impl Book {
    pub fn of_missing(hashes: Vec<Hash>) -> Self {
        let pages = hashes.iter().map(|&hash| Page { hash, location: None }).collect();
        Self { file: None, pages, held: Vec::new(), editions: None, only_edition: 0 }
    }

    pub fn of_stored(file: &Arc<PageFile>, stored: Vec<StoredPage>) -> Self {
        let pages = stored.iter().map(|it| Page { hash: it.hash, location: it.location }).collect();
        let mut book = Self {
            file: Some(file.clone()),
            pages,
            held: Vec::new(),
            editions: None,
            only_edition: 0,
        };
        for (index, page) in (0..).zip(stored).filter(|(_, page)| !page.patch.is_empty()) {
            book.hold_patch(index, page.patch);
        }
        book
    }

    /// Asks for all of each book but its pages' bytes, a pointer at a time, so that the waits overlap.
    pub fn prefetch_each<'a>(books: impl Iterator<Item = &'a Mutex<Self>> + Clone) {
        books.clone().for_each(prefetch);
        for book in books.clone().filter_map(Mutex::try_lock) {
            _ = (prefetch(&*book.pages), prefetch(&*book.held));
            book.editions.as_deref().map(prefetch);
        }
        books
            .filter_map(Mutex::try_lock)
            .for_each(|it| it.editions.iter().for_each(|it| it.prefetch()));
    }

    pub fn is_in(&self, file: &Arc<PageFile>) -> bool {
        self.file.as_ref().is_some_and(|own| Arc::ptr_eq(own, file))
    }

    /// By index. Some may be vacant, and have no location.
    pub fn pages(&self) -> impl Iterator<Item = &Page> {
        self.pages.iter().chain(self.added())
    }

    fn added(&self) -> &[Page] {
        self.editions.as_ref().map_or(&[], |it| &it.added[..])
    }

    pub fn page(&self, index: u32) -> &Page {
        match (index as usize).checked_sub(self.pages.len()) {
            None => &self.pages[index as usize],
            Some(at) => &self.added()[at],
        }
    }

    fn page_mut(&mut self, index: u32) -> &mut Page {
        match (index as usize).checked_sub(self.pages.len()) {
            None => &mut self.pages[index as usize],
            Some(at) => &mut self.editions().added[at],
        }
    }

    pub fn index(&self, edition: u32, number: u32) -> u32 {
        self.editions.as_ref().map_or(number, |it| it.indexes(edition)[number as usize])
    }

    /// In place of what `indexes` held.
    pub fn copy_indexes(&mut self, edition: u32, indexes: &mut Vec<u32>) {
        self.editions().indexes(edition).clone_into(indexes);
    }

    pub fn bytes(&self, index: u32) -> Option<&[u8]> {
        self.held[self.find(index).ok()?].bytes.as_deref()
    }

    pub fn patch(&self, index: u32) -> Option<&[u8]> {
        self.held[self.find(index).ok()?].patch.as_deref()
    }

    pub fn is_missing(&self, index: u32) -> bool {
        self.page(index).location.is_none() && self.bytes(index).is_none()
    }

    /// The indexes of the pages that are only in memory.
    pub fn homeless(&self) -> impl Iterator<Item = u32> {
        let whole = self.held.iter().filter(|held| held.patch.is_none()).map(|held| held.index);
        whole.filter(|&index| self.page(index).location.is_none())
    }

    pub fn hold_bytes(&mut self, index: u32, bytes: Box<[u8]>) {
        self.hold(index).bytes = Some(bytes);
    }

    /// The page must have a slot, and no patch yet.
    pub fn hold_patch(&mut self, index: u32, patch: Box<[u8]>) {
        self.file.as_ref().expect("the page has a slot").count_patch(&patch);
        self.hold(index).patch = Some(patch);
    }

    /// Whether the page has a patch that was here at the last call too.
    pub fn age_patch(&mut self, index: u32) -> bool {
        let Ok(at) = self.find(index) else { return false };
        self.held[at].patch.is_some() && std::mem::replace(&mut self.held[at].is_idle, true)
    }

    /// Lets go of the page's bytes, if the disk can give them back.
    pub fn cool(&mut self, index: u32) {
        let (Some(_), Ok(at)) = (self.page(index).location, self.find(index)) else { return };
        self.held[at].bytes = None;
        if self.held[at].patch.is_none() {
            self.let_go(index);
        }
    }

    pub fn has_bytes_with(&self, hash: &Hash) -> bool {
        self.held.iter().any(|held| held.bytes.is_some() && self.page(held.index).hash == *hash)
    }

    pub fn cool_all_with(&mut self, hash: &Hash) {
        for at in (0..self.held.len()).rev() {
            let Held { index, bytes, .. } = &self.held[at];
            if bytes.is_some() && self.page(*index).hash == *hash {
                self.cool(*index);
            }
        }
    }

    /// From now on the page is whole in that slot, and nowhere else. Its old slot is not freed.
    pub fn relocate(&mut self, index: u32, location: Option<Location>) -> Option<Location> {
        self.let_go(index);
        std::mem::replace(&mut self.page_mut(index).location, location)
    }

    /// Returns its index, which an edition must pick before the lock is released.
    pub fn add_page(&mut self, page: Page) -> u32 {
        let index = self.editions().take_index(Page { location: None, ..page });
        *self.page_mut(index) = page;
        index
    }

    /// Returns its id. Some edition must be alive.
    pub fn add_edition(&mut self, indexes: &[u32]) -> u32 {
        self.editions().add(indexes)
    }

    /// Frees what only this edition needed.
    pub fn remove_edition(&mut self, id: u32) {
        let Some(editions) = &mut self.editions else {
            while let Some(last) = self.held.last() {
                self.let_go(last.index);
            }
            let pages = std::mem::take(&mut self.pages);
            self.file.iter().for_each(|file| file.release(pages.iter().flat_map(|it| it.location)));
            return;
        };
        let (freed, only) = (editions.remove(id), editions.only());
        for index in freed {
            let slot = self.relocate(index, None);
            if slot.is_some() && self.pages().all(|page| page.location != slot) {
                self.file.iter().for_each(|file| file.release(slot));
            }
        }
        if let Some(id) = only {
            self.renumber(id);
        }
    }

    /// Puts the pages of the one edition that is left in the order of their numbers.
    fn renumber(&mut self, id: u32) {
        let indexes = self.editions.as_ref().expect("they were counted").indexes(id);
        let pages: SmallVec<[Page; 16]> = indexes.iter().map(|&index| *self.page(index)).collect();
        let numbers =
            (0..).zip(indexes).filter_map(|(number, &it)| Some((self.find(it).ok()?, number)));
        let numbers: SmallVec<[(usize, u32); 16]> = numbers.collect();
        assert_eq!(numbers.len(), self.held.len(), "all other pages were let go");
        numbers.into_iter().for_each(|(at, number)| self.held[at].index = number);
        self.held.sort_unstable_by_key(|held| held.index);
        self.held.shrink_to_fit();
        match pages.len() == self.pages.len() {
            true => self.pages.copy_from_slice(&pages),
            false => self.pages = pages[..].into(),
        }
        (self.editions, self.only_edition) = (None, id);
    }

    fn editions(&mut self) -> &mut Editions {
        self.editions.get_or_insert_with(|| Editions::new(self.only_edition, self.pages.len()))
    }

    fn find(&self, index: u32) -> Result<usize, usize> {
        self.held.binary_search_by_key(&index, |held| held.index)
    }

    fn hold(&mut self, index: u32) -> &mut Held {
        let at = self.find(index).unwrap_or_else(|at| {
            if self.held.len() == self.held.capacity() {
                self.held.reserve_exact(2 + self.held.len() / 4);
            }
            self.held.insert(at, Held { index, ..Held::default() });
            at
        });
        &mut self.held[at]
    }

    fn let_go(&mut self, index: u32) {
        let Ok(at) = self.find(index) else { return };
        if let (Some(patch), Some(file)) = (self.held.remove(at).patch, &self.file) {
            file.discount_patch(&patch);
        }
        if self.held.is_empty() {
            self.held = Vec::new();
        }
    }
}
