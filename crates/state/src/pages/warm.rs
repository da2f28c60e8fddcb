//! How execution meets pages: it reads them ahead into memory, and writes new versions of them.

use super::{
    Edition, Pages,
    book::{Book, Page},
    read::{Cold, PAGES_AT_ONCE, hash_each},
};
use crate::{
    budget::Budget,
    cache::{BATCH, prefetch, prefetch_counts_before},
    patch::Differ,
};
use hollowmere_protocol::{Domain, Founding, Hash};
use parking_lot::Mutex;
use smallvec::SmallVec;
use std::{
    collections::VecDeque,
    sync::{
        Arc, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

type WeakBook = Weak<Mutex<Book>>;
/// Written pages of one entity, by rising number.
pub(crate) type PageWrites = SmallVec<[(u32, Vec<u8>); 1]>;
/// An entity's pages, and what is written to them, which leaves no gap.
pub(crate) type Writes<'a> = (&'a Pages, PageWrites);

/// The pages that one tick wrote and that no patch describes, for [`crate::Store::spill`]. They are
/// only in memory so far. This keeps none of them alive.
#[derive(Clone, Debug, Default)]
pub struct NewPages {
    books: Arc<[WeakBook]>,
    count: usize,
    bytes: usize,
}

impl NewPages {
    pub fn count(&self) -> usize {
        self.count
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// For each of their entities, the versions of its pages that are only in memory.
    pub(crate) fn homeless(&self) -> impl Iterator<Item = Pages> {
        self.books.iter().filter_map(Weak::upgrade).map(|shared| {
            let mut book = shared.lock();
            let indexes = Vec::from_iter(book.homeless());
            Pages::edition(&shared, &mut book, &indexes, Hash::EMPTY)
        })
    }
}

impl FromIterator<Self> for NewPages {
    fn from_iter<I: IntoIterator<Item = Self>>(parts: I) -> Self {
        let (mut books, mut count, mut bytes) = (Vec::new(), 0, 0);
        for part in parts {
            books.extend_from_slice(&part.books);
            (count, bytes) = (count + part.count, bytes + part.bytes);
        }
        Self { books: books.into(), count, bytes }
    }
}

/// The pages that are in memory although the disk could give them, oldest first.
pub(crate) struct Warm {
    queue: Mutex<VecDeque<(WeakBook, Hash)>>,
    count_max: usize,
    /// The pages that were read since one last had to wait for the disk.
    at_hand_count: AtomicUsize,
}

/// The last pages that were read. They join the queue when this is dropped, unless a new version has
/// replaced them by then, as it does for most.
pub(crate) struct Warmed<'a> {
    warm: &'a Warm,
    pages: Vec<(Arc<Mutex<Book>>, Hash)>,
}

impl Drop for Warmed<'_> {
    fn drop(&mut self) {
        let held = self.pages.iter().filter(|(book, hash)| book.lock().has_bytes_with(hash));
        let held = Vec::from_iter(held.map(|(book, hash)| (Arc::downgrade(book), *hash)));
        if !held.is_empty() {
            self.warm.enqueue(held);
        }
    }
}

impl Warm {
    pub fn new(founding: &Founding) -> Self {
        Self::for_count(Budget::of(founding).warm_pages)
    }

    fn for_count(count_max: usize) -> Self {
        Self { queue: Mutex::default(), count_max, at_hand_count: AtomicUsize::new(0) }
    }

    /// Whether to read pages before their tick. That hides the disk's delay, but visits each page
    /// twice, and so only costs time while the operating system has all that ticks read in its cache.
    pub fn gains_by_reading_ahead(&self) -> bool {
        self.at_hand_count.load(Relaxed) < self.count_max
    }

    /// Reads those of the pages that are not in memory. Damage is left for whoever needs the page.
    pub fn prefetch(&self, wanted: &[(&Pages, u32)]) -> Warmed<'_> {
        Pages::prefetch_each(wanted.iter().map(|it| it.0));
        let (mut wanted, mut warmed) = (wanted.iter(), Warmed { warm: self, pages: Vec::new() });
        loop {
            let mut cold = Cold::default();
            let pages = wanted.by_ref().filter_map(|&(pages, number)| {
                let (book, index) = pages.open(number).filter(|it| it.0.bytes(it.1).is_none())?;
                cold.add(&book, index).and(Some((pages.0.as_deref()?, number)))
            });
            let pages = Vec::from_iter(pages.take(PAGES_AT_ONCE));
            if pages.is_empty() {
                return warmed;
            }
            let (read, were_at_hand) = cold.read();
            self.at_hand_count.update(Relaxed, Relaxed, |count| {
                if were_at_hand { self.count_max.min(count + pages.len()) } else { 0 }
            });
            warmed = Warmed { warm: self, pages: Vec::with_capacity(pages.len()) };
            for ((edition, number), bytes) in pages.into_iter().zip(read) {
                let Some(bytes) = bytes else { continue };
                let mut book = edition.book.lock();
                let index = book.index(edition.id, number);
                book.hold_bytes(index, bytes.into());
                warmed.pages.push((edition.book.clone(), book.page(index).hash));
            }
        }
    }

    /// The pages that these writes make, in the same order.
    pub fn write_each(&self, writes: Vec<Writes>) -> (Vec<Pages>, NewPages) {
        let written = || writes.iter().flat_map(|(old, new)| new.iter().map(move |it| (*old, it)));
        // A patch is found by comparing with the old bytes.
        let _warmed = self.prefetch(&Vec::from_iter(written().map(|(old, page)| (old, page.0))));
        let mut hashes = hash_each(written().map(|(_, page)| &page.1)).into_iter();

        let mut writer = Writer::default();
        writer.patched.reserve(hashes.len());
        writer.joined_hashes.reserve(32 * writes.iter().map(|it| it.0.len() + 1).sum::<usize>());
        let firsts =
            Vec::from_iter(writes.iter().skip(1).map(|it| (it.0, it.1.first().map(|it| it.0))));
        let mut ahead = firsts.into_iter().map(|(old, number)| {
            let (book, index) = old.open(number?)?;
            book.patch(index).map(prefetch);
            book.bytes(index).map(prefetch)
        });
        let lists = writes.into_iter().map(|(old, pages)| {
            ahead.next();
            let hashed = pages.into_iter().zip(hashes.by_ref());
            writer.write(old, hashed.map(|((number, bytes), hash)| (number, hash, bytes)))
        });
        let mut lists: Vec<_> = lists.collect();

        let mut joined = &writer.joined_hashes[..];
        let unhashed = Vec::from_iter(lists.iter_mut().filter_map(Pages::unhashed));
        let inputs = unhashed.iter().filter_map(|it| joined.split_off(..32 * it.count as usize));
        let hashes = Domain::PAGES.hash_each(&Vec::from_iter(inputs));
        unhashed.into_iter().zip(hashes).for_each(|(edition, hash)| edition.hash = hash);

        let Writer { patched, homeless, count, bytes, .. } = writer;
        self.enqueue(patched);
        (lists, NewPages { books: homeless.into(), count, bytes })
    }

    fn enqueue(&self, pages: Vec<(WeakBook, Hash)>) {
        let mut queue = self.queue.lock();
        queue.extend(pages);
        let excess = queue.len().saturating_sub(self.count_max);
        let oldest = Vec::from_iter(queue.drain(..excess));
        drop(queue);
        for oldest in oldest.chunks(BATCH) {
            oldest.iter().for_each(|it| prefetch_counts_before(it.0.as_ptr().cast()));
            let books =
                Vec::from_iter(oldest.iter().filter_map(|it| Some((it.0.upgrade()?, it.1))));
            Book::prefetch_each(books.iter().map(|it| &*it.0));
            books.iter().for_each(|(book, hash)| book.lock().cool_all_with(hash));
        }
    }
}

impl Drop for Warm {
    fn drop(&mut self) {
        self.count_max = 0;
        self.enqueue(Vec::new());
    }
}

impl Pages {
    fn unhashed(&mut self) -> Option<&mut Edition> {
        Arc::get_mut(self.0.as_mut().filter(|edition| edition.hash == Hash::EMPTY)?)
    }
}

#[derive(Default)]
struct Writer {
    differ: Differ,
    indexes: Vec<u32>,
    /// The pages' hashes of each list that has none of its own yet, end to end.
    joined_hashes: Vec<u8>,
    patched: Vec<(WeakBook, Hash)>,
    /// The books with pages that got no patch, and those pages' number and size.
    homeless: Vec<WeakBook>,
    count: usize,
    bytes: usize,
}

impl Writer {
    fn write(
        &mut self,
        old: &Pages,
        pages: impl ExactSizeIterator<Item = (u32, Hash, Vec<u8>)>,
    ) -> Pages {
        if pages.len() == 0 {
            return old.clone();
        }
        let count_before = self.count;
        let new = match &old.0 {
            Some(old) => self.rewrite(old, pages),
            None => self.begin(pages),
        };
        if self.count > count_before {
            self.homeless.extend(new.0.iter().map(|edition| Arc::downgrade(&edition.book)));
        }
        new
    }

    fn begin(&mut self, pages: impl Iterator<Item = (u32, Hash, Vec<u8>)>) -> Pages {
        let pages = Vec::from_iter(pages);
        let mut book = Book::of_missing(pages.iter().map(|page| page.1).collect());
        for (index, (number, _, bytes)) in (0..).zip(pages) {
            assert_eq!(number, index, "the ledger leaves no gap between pages");
            (self.count, self.bytes) = (self.count + 1, self.bytes + bytes.len());
            book.hold_bytes(index, bytes.into());
        }
        Pages::of_book(book)
    }

    fn rewrite(
        &mut self,
        old: &Edition,
        pages: impl Iterator<Item = (u32, Hash, Vec<u8>)>,
    ) -> Pages {
        let mut book = old.book.lock();
        let indexes = &mut self.indexes;
        book.copy_indexes(old.id, indexes);
        for (number, hash, bytes) in pages {
            assert!(number as usize <= indexes.len(), "the ledger leaves no gap between pages");
            let before = indexes.get(number as usize).copied();
            let patch = before.and_then(|before| {
                let location = book.page(before).location?;
                let length_max = book.file.as_ref()?.patch_length_max().min(bytes.len() / 2);
                let old = (book.patch(before), book.bytes(before)?);
                Some((location, Box::from(self.differ.patch(old, &bytes, length_max)?)))
            });
            let index = book.add_page(Page { hash, location: patch.as_ref().map(|it| it.0) });
            if let Some((_, patch)) = patch {
                book.hold_patch(index, patch);
                self.patched.push((Arc::downgrade(&old.book), hash));
            } else {
                (self.count, self.bytes) = (self.count + 1, self.bytes + bytes.len());
            }
            book.hold_bytes(index, bytes.into());
            match before {
                Some(before) => {
                    book.cool(before);
                    indexes[number as usize] = index;
                }
                None => indexes.push(index),
            }
        }
        for &index in &*indexes {
            self.joined_hashes.extend_from_slice(&book.page(index).hash.0);
        }
        Pages::edition(&old.book, &mut book, indexes, Hash::EMPTY)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Disk, Folder, pages::PageFile};
    use hollowmere_protocol::{page_hash, pages_hash};
    use hollowmere_testing::Random;
    use std::{io, sync::atomic::AtomicBool};

    /// Holds one file, and says what it is told about having had it at hand.
    #[derive(Default)]
    struct Told(Mutex<Vec<u8>>, AtomicBool);

    impl Disk for Told {
        fn list(&self) -> io::Result<Vec<(String, u64)>> {
            unreachable!("no store is opened")
        }

        fn read(&self, _: &str, _: u64, _: &mut [u8]) -> io::Result<()> {
            unreachable!("pages are read together")
        }

        fn read_each(
            &self,
            _: &str,
            parts: &[(u64, usize)],
            take: &mut dyn FnMut(usize, &[u8]),
        ) -> bool {
            for (place, &(offset, length)) in parts.iter().enumerate() {
                take(place, &self.0.lock()[offset as usize..][..length]);
            }
            self.1.load(Relaxed)
        }

        fn write(&self, _: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
            let (mut file, end) = (self.0.lock(), offset as usize + bytes.len());
            let length = file.len().max(end);
            file.resize(length, 0);
            file[offset as usize..end].copy_from_slice(bytes);
            Ok(())
        }

        fn sync(&self, _: &str) -> io::Result<()> {
            unreachable!("no checkpoint is made")
        }

        fn rename(&self, _: &str, _: &str) -> io::Result<()> {
            unreachable!("no checkpoint is made")
        }

        fn remove(&self, _: &str) -> io::Result<()> {
            unreachable!("no checkpoint is made")
        }
    }

    #[test]
    fn pages_are_read_ahead_until_many_were_at_hand_and_again_after_one_was_not() {
        let (disk, warm) = (Arc::new(Told::default()), Warm::for_count(10));
        let lists = Vec::from_iter((0..30).map(|at| Pages::in_memory(vec![vec![at; 100]])));
        PageFile::new(disk.clone(), usize::MAX).settle(&lists).unwrap();
        for (at, pages) in lists.iter().enumerate() {
            disk.1.store(at != 15, Relaxed);
            warm.prefetch(&[(pages, 0)]);
            assert_eq!(warm.gains_by_reading_ahead(), matches!(at, 0..9 | 15..25), "after {at}");
        }
    }

    #[test]
    fn editions_that_are_forked_moved_and_dropped_in_any_order_keep_their_pages() {
        let (file, warm) =
            (PageFile::new(Arc::new(Told::default()), usize::MAX), Warm::for_count(3));
        // A small file has no room for patches.
        let ballast = [Pages::in_memory(vec![vec![0; 4_096]; 200])];
        file.settle(&ballast).unwrap();
        for seed in 0..100 {
            let random = &mut Random(seed);
            let first = Vec::from_iter((0..=random.below(20)).map(|at| vec![at as u8; 200]));
            let mut alive = vec![(Pages::in_memory(first.clone()), first)];
            for _ in 0..60 {
                let at = random.below(alive.len() as u32) as usize;
                let (old, mut plain) = alive[at].clone();
                match random.below(7) {
                    0 => _ = file.settle(&[old]).unwrap(),
                    1..4 if alive.len() > 1 => drop(alive.remove(at)),
                    _ => {
                        let number = random.below(plain.len() as u32 + 1);
                        plain.resize(plain.len().max(number as usize + 1), vec![9; 200]);
                        plain[number as usize][random.below(200) as usize] ^= 0x55;
                        let write = [(number, plain[number as usize].clone())].into();
                        alive.push((warm.write_each(vec![(&old, write)]).0.remove(0), plain));
                    }
                }
                for (pages, plain) in &alive {
                    assert_eq!(pages.hash(), pages_hash(plain.iter().map(|it| page_hash(it))));
                    let read = (0..).map_while(|number| pages.read(0, number).unwrap());
                    assert!(read.eq(plain.iter().cloned()), "seed {seed}");
                }
            }
        }
    }

    #[test]
    fn only_the_newest_pages_that_were_read_or_patched_stay_in_memory() {
        let home = tempfile::tempdir().unwrap();
        let file = PageFile::new(Arc::new(Folder::open(home.path()).unwrap()), usize::MAX);
        let lists = Vec::from_iter((0..100).map(|at| Pages::in_memory(vec![vec![at; 4_000]])));
        file.settle(&lists).unwrap();
        let warm = Warm::for_count(10);
        let is_warm = |pages: &&Pages| pages.open(0).is_some_and(|it| it.0.bytes(it.1).is_some());

        warm.prefetch(&Vec::from_iter(lists.iter().map(|pages| (pages, 0))));
        assert_eq!(lists.iter().filter(is_warm).count(), 10);
        let shorten = |(at, pages)| warm.write_each(vec![(pages, [(0, vec![at; 3_999])].into())]).0;
        let patched = Vec::from_iter((0..).zip(&lists).flat_map(shorten));
        assert!((1..=10).contains(&lists.iter().chain(&patched).filter(is_warm).count()));
    }
}
