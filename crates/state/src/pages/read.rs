//! Reading pages, many at a time. What comes from the disk is patched, and then checked by its hash.

use super::{Damaged, Location, PAGE_FILE, PageFile, PageName, Pages, book::Book};
use crate::patch;
use hollowmere_protocol::{Domain, EntityId, Hash};
use std::sync::Arc;

/// Pages that are read and hashed together: enough to keep a disk busy and to fill the hash's lanes.
pub(super) const PAGES_AT_ONCE: usize = 128;

/// All that reading a page takes, so that no lock is held meanwhile.
pub(super) struct Cold {
    file: Arc<PageFile>,
    location: Location,
    patch: Option<Box<[u8]>>,
    pub hash: Hash,
}

impl Cold {
    pub fn of(book: &Book, index: u32) -> Option<Self> {
        let (page, patch) = (book.page(index), book.patch(index).map(Box::from));
        Some(Self { location: page.location?, file: book.file.clone()?, patch, hash: page.hash })
    }

    /// `None` for a page that is unreadable, or not what its hash says.
    pub fn read_each(pages: &[Self]) -> Vec<Option<Vec<u8>>> {
        let of_one_file = pages.chunk_by(|a, b| Arc::ptr_eq(&a.file, &b.file));
        of_one_file.flat_map(|it| it.chunks(PAGES_AT_ONCE)).flat_map(Self::read_together).collect()
    }

    fn read_together(pages: &[Self]) -> Vec<Option<Vec<u8>>> {
        let parts = pages.iter().map(|page| (page.location.offset(), page.location.length()));
        let mut read = vec![None; pages.len()];
        pages[0].file.disk.read_each(PAGE_FILE, &Vec::from_iter(parts), &mut |at, slot| {
            read[at] = match &pages[at].patch {
                Some(patch) => patch::apply(slot, patch),
                None => Some(slot.to_vec()),
            };
        });
        let mut hashes = hash_each(read.iter().flatten()).into_iter();
        for (page, bytes) in pages.iter().zip(&mut read) {
            bytes.take_if(|_| hashes.next() != Some(page.hash));
        }
        read
    }
}

pub(super) fn hash_each<'a>(pages: impl Iterator<Item = &'a Vec<u8>>) -> Vec<Hash> {
    Domain::PAGE.hash_each(&Vec::from_iter(pages.map(Vec::as_slice)))
}

/// Blocks on the disk under the book's lock.
pub(super) fn read_locked(book: &Book, index: u32) -> Option<Vec<u8>> {
    let from_disk = || Cold::read_each(&[Cold::of(book, index)?]).pop()?;
    book.bytes(index).map(Vec::from).or_else(from_disk)
}

/// `None` for a page that does not exist, is missing, or is damaged.
pub(crate) fn read_each(wanted: &[(&Pages, u32)]) -> Vec<Option<Vec<u8>>> {
    let (mut places, mut cold) = (Vec::new(), Vec::new());
    let in_memory = wanted.iter().enumerate().map(|(place, (pages, number))| {
        let (book, index) = pages.open(*number)?;
        if book.bytes(index).is_none() {
            cold.push(Cold::of(&book, index)?);
            places.push(place);
        }
        book.bytes(index).map(Vec::from)
    });
    let mut read: Vec<_> = in_memory.collect();
    for ((place, page), bytes) in places.into_iter().zip(&cold).zip(Cold::read_each(&cold)) {
        // A slow reader may find that the page has moved, and that its slot is another's by now.
        read[place] = bytes.or_else(|| {
            let (pages, number) = wanted[place];
            let now = pages.open(number).and_then(|(book, index)| book.page(index).location);
            (now != Some(page.location)).then(|| read_each(&[(pages, number)]).pop()?)?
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
