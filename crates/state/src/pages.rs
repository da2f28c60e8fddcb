//! An entity's list of pages, and the pages that are kept in memory for the coming ticks.

use crate::{
    Damaged, NewPages, PageName,
    cache::{prefetch, prefetch_counts},
    page::{PAGES_AT_ONCE, Page},
};
use hollowmere_protocol::{Domain, EntityId, Founding, Hash, pages_hash};
use parking_lot::Mutex;
use std::{
    collections::VecDeque,
    sync::{Arc, Weak},
};

/// Several ticks' worth at peak, and at most 64 MB.
const WARM_PAGES_MAX: usize = 16_384;

/// Shared between the versions of an entity, since most actions change only its record.
#[derive(Clone, Default)]
pub(crate) struct Pages(Option<Arc<PageList>>);

struct PageList {
    hash: Hash,
    pages: Box<[Arc<Page>]>,
}

impl Pages {
    pub const NONE: Self = Self(None);

    pub fn new(pages: Vec<Arc<Page>>) -> Self {
        Self::hashed(pages_hash(pages.iter().map(|page| page.hash)), pages)
    }

    fn hashed(hash: Hash, pages: Vec<Arc<Page>>) -> Self {
        Self((!pages.is_empty()).then(|| Arc::new(PageList { hash, pages: pages.into() })))
    }

    pub fn in_memory(pages: Vec<Vec<u8>>) -> Self {
        Self::new(Page::new_each(pages))
    }

    pub fn hash(&self) -> Hash {
        self.0.as_ref().map_or(Hash::EMPTY, |list| list.hash)
    }

    pub fn hashes(&self) -> Vec<Hash> {
        self.iter().map(|page| page.hash).collect()
    }

    /// Of what [`Self::hash`] reads.
    pub fn prefetch(&self) {
        self.0.as_deref().map(prefetch);
    }

    pub fn rehashed(&self) -> Self {
        if pages_hash(self.hashes()) == self.hash() {
            self.clone()
        } else {
            Self::new(self.to_vec())
        }
    }

    pub fn is_shared_with(&self, other: &Self) -> bool {
        self.0.as_ref().map(Arc::as_ptr) == other.0.as_ref().map(Arc::as_ptr)
    }

    /// The pages, with their numbers, that it does not share with an older version of itself.
    pub fn since<'a>(&'a self, old: &'a Self) -> impl Iterator<Item = (u32, &'a Arc<Page>)> {
        let pages = if self.is_shared_with(old) { &[] } else { &self[..] };
        (0..).zip(pages).filter(|&(number, page)| {
            old.get(number as usize).is_none_or(|old| !Arc::ptr_eq(old, page))
        })
    }

    pub fn read(&self, entity: EntityId, number: u32) -> Result<Option<Vec<u8>>, Damaged> {
        let Some(page) = self.get(number as usize) else { return Ok(None) };
        let bytes = page.read().ok_or(Damaged(PageName { entity, number, hash: page.hash }))?;
        Ok(Some(Arc::unwrap_or_clone(bytes)))
    }

    pub fn damaged(lists: &[(EntityId, &Self)]) -> Vec<PageName> {
        let reads =
            lists.iter().flat_map(|&(id, it)| (0..it.len()).map(move |n| it.read(id, n as u32)));
        reads.filter_map(|read| Some(read.err()?.0)).collect()
    }
}

impl std::ops::Deref for Pages {
    type Target = [Arc<Page>];

    fn deref(&self) -> &[Arc<Page>] {
        self.0.as_ref().map_or(&[], |list| &list.pages)
    }
}

pub(crate) struct Warm(Mutex<VecDeque<Weak<Page>>>);

type Writes<'a> = (&'a Pages, Vec<(u32, Vec<u8>)>);

impl Warm {
    pub fn new(_: &Founding) -> Self {
        Self(Mutex::default())
    }

    /// Tells the disk of all these pages before any is read, so that it works on them side by side.
    pub fn prefetch(&self, wanted: &[(&Pages, u32)]) {
        let pages = wanted.iter().filter_map(|(pages, number)| pages.get(*number as usize));
        let mut cold = Vec::from_iter(pages.inspect(|&page| prefetch(&**page)));
        cold.retain(|page| page.expect());
        for page in cold.chunks(PAGES_AT_ONCE).flat_map(Page::warm_each) {
            let mut warm = self.0.lock();
            warm.push_back(Arc::downgrade(page));
            if warm.len() > WARM_PAGES_MAX
                && let Some(oldest) = warm.pop_front().and_then(|page| page.upgrade())
            {
                oldest.cool();
            }
        }
    }

    pub fn write_each(&self, mut writes: Vec<Writes>) -> (Vec<Pages>, NewPages) {
        writes.iter().flat_map(|it| it.0.iter()).for_each(prefetch_counts);
        let written = writes.iter_mut().flat_map(|it| &mut it.1);
        let written = Vec::from_iter(written.map(|(_, page)| std::mem::take(page)));
        let bytes = written.iter().map(Vec::len).sum();
        let written = Page::new_each(written);
        let new_pages = NewPages(written.iter().map(Arc::downgrade).collect(), bytes);
        let mut written = written.into_iter();
        let lists = writes.iter().map(|(old, own)| {
            let mut pages = old.to_vec();
            for (&(number, _), new) in own.iter().zip(&mut written) {
                assert!(number as usize <= pages.len(), "the ledger leaves no gap between pages");
                match pages.get_mut(number as usize) {
                    Some(page) => *page = new,
                    None => pages.push(new),
                }
            }
            pages
        });
        let lists = Vec::from_iter(lists);
        let hashes = Domain::PAGES.hash_each_written(&lists, |list, bytes| {
            list.iter().for_each(|page| bytes.extend_from_slice(&page.hash.0));
        });
        (
            hashes.into_iter().zip(lists).map(|(hash, list)| Pages::hashed(hash, list)).collect(),
            new_pages,
        )
    }
}
