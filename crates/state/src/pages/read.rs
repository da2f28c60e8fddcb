//! Reading pages, many at a time. What comes from the disk is patched, and then checked by its hash.

use super::{
    Damaged, Location, PAGE_FILE, PageFile, PageName, Pages,
    book::{Book, Page},
};
use crate::{entities::Span, patch};
use hollowmere_protocol::{Domain, EntityId, Hash};
use std::sync::Arc;

/// Pages that are read and hashed together: enough to keep a disk busy and to fill the hash's lanes.
pub(super) const PAGES_AT_ONCE: usize = 128;

/// All that reading some pages takes, so that no lock is held meanwhile.
#[derive(Default)]
pub(super) struct Cold {
    /// Nearly always one. Every thread uses its counts, so they are not changed for each page.
    files: Vec<Arc<PageFile>>,
    pages: Vec<ColdPage>,
    patches: Vec<u8>,
}

struct ColdPage {
    /// Into [`Cold::files`].
    file: usize,
    location: Location,
    patch: Option<Span>,
    hash: Hash,
}

impl Cold {
    /// `None` if the page is not on disk.
    pub fn add(&mut self, book: &Book, index: u32) -> Option<Location> {
        let (Page { hash, location }, file) = (*book.page(index), book.file.as_ref()?);
        let location = location?;
        if !self.files.last().is_some_and(|last| Arc::ptr_eq(last, file)) {
            self.files.push(file.clone());
        }
        let patch = book.patch(index).map(|patch| Span::append(&mut self.patches, patch));
        self.pages.push(ColdPage { file: self.files.len() - 1, location, patch, hash });
        Some(location)
    }

    /// `None` for a page that is unreadable, or not what its hash says. Also says whether all were
    /// [at hand](crate::Disk::read_each).
    pub fn read(&self) -> (Vec<Option<Vec<u8>>>, bool) {
        let (mut read, mut were_at_hand) = (vec![None; self.pages.len()], true);
        let (of_one_file, mut rest) = (self.pages.chunk_by(|a, b| a.file == b.file), &mut read[..]);
        for pages in of_one_file.flat_map(|it| it.chunks(PAGES_AT_ONCE)) {
            let read = rest.split_off_mut(..pages.len()).expect("each page has a place");
            were_at_hand &= self.read_together(pages, read);
        }
        (read, were_at_hand)
    }

    fn read_together(&self, pages: &[ColdPage], read: &mut [Option<Vec<u8>>]) -> bool {
        let parts = pages.iter().map(|page| (page.location.offset(), page.location.length()));
        let disk = &self.files[pages[0].file].disk;
        let were_at_hand = disk.read_each(PAGE_FILE, &Vec::from_iter(parts), &mut |at, slot| {
            read[at] = match pages[at].patch {
                Some(patch) => patch::apply(slot, patch.of(&self.patches)),
                None => Some(slot.to_vec()),
            };
        });
        let mut hashes = hash_each(read.iter().flatten()).into_iter();
        for (page, bytes) in pages.iter().zip(read) {
            bytes.take_if(|_| hashes.next() != Some(page.hash));
        }
        were_at_hand
    }
}

pub(super) fn hash_each<'a>(pages: impl Iterator<Item = &'a Vec<u8>>) -> Vec<Hash> {
    Domain::PAGE.hash_each(&Vec::from_iter(pages.map(Vec::as_slice)))
}

/// Blocks on the disk under the book's lock.
pub(super) fn read_locked(book: &Book, index: u32) -> Option<Vec<u8>> {
    let mut cold = Cold::default();
    let from_disk = || cold.add(book, index).and_then(|_| cold.read().0.pop()?);
    book.bytes(index).map(Vec::from).or_else(from_disk)
}

/// `None` for a page that does not exist, is missing, or is damaged.
pub(crate) fn read_each(wanted: &[(&Pages, u32)]) -> Vec<Option<Vec<u8>>> {
    let (mut places, mut cold) = (Vec::new(), Cold::default());
    let in_memory = wanted.iter().enumerate().map(|(place, (pages, number))| {
        let (book, index) = pages.open(*number)?;
        if book.bytes(index).is_none() {
            places.push((place, cold.add(&book, index)?));
        }
        book.bytes(index).map(Vec::from)
    });
    let mut read: Vec<_> = in_memory.collect();
    for ((place, location), bytes) in places.into_iter().zip(cold.read().0) {
        // A slow reader may find that the page has moved, and that its slot is another's by now.
        read[place] = bytes.or_else(|| {
            let (pages, number) = wanted[place];
            let now = pages.open(number).and_then(|(book, index)| book.page(index).location);
            (now != Some(location)).then(|| read_each(&[(pages, number)]).pop()?)?
        });
    }
    read
}

impl Pages {
    /// `None` if there is no page of this number. May block on the disk.
    pub fn read(&self, entity: EntityId, number: u32) -> Result<Option<Vec<u8>>, Damaged> {
        self.read_in(Vec::new(), entity, number)
    }

    /// The same, and a page that is in memory is copied to `spare`.
    pub fn read_in(
        &self,
        mut spare: Vec<u8>,
        entity: EntityId,
        number: u32,
    ) -> Result<Option<Vec<u8>>, Damaged> {
        let Some((book, index)) = self.open(number) else { return Ok(None) };
        if let Some(bytes) = book.bytes(index) {
            bytes.clone_into(&mut spare);
            return Ok(Some(spare));
        }
        let hash = book.page(index).hash;
        drop(book);
        let bytes = read_each(&[(self, number)]).pop().flatten();
        bytes.map(Some).ok_or(Damaged(PageName { entity, number, hash }))
    }

    /// Reads every page of these entities, and names those that cannot be had.
    pub fn damaged(entities: &[(EntityId, &Self)]) -> Vec<PageName> {
        let all = entities.iter().flat_map(|&(entity, pages)| {
            let names = (0..).zip(pages.hashes());
            names.map(move |(number, hash)| (PageName { entity, number, hash }, (pages, number)))
        });
        let (names, wanted): (Vec<_>, Vec<_>) = all.unzip();
        let read = wanted.chunks(PAGES_AT_ONCE).flat_map(read_each);
        names.into_iter().zip(read).filter(|(_, bytes)| bytes.is_none()).map(|it| it.0).collect()
    }
}
