//! Which version of each page the editions of one book pick.
//!
//! Each tick visits thousands of books that are in no cache, so for most this is one allocation.

use super::book::Page;
use smallvec::SmallVec;
use std::ops::Range;

/// In place of a count: the index holds no page.
const FREE: u32 = u32::MAX;

pub(super) struct Editions {
    /// The pages whose indexes follow those of the book's own array.
    pub added: SmallVec<[Page; 1]>,
    /// For each index, how many editions pick it. Then, from the oldest edition on: its pages'
    /// indexes, their count, and its id.
    words: SmallVec<[u32; 44]>,
    /// How many of the words are counts.
    index_count: usize,
}

impl Editions {
    /// Of a book that has had one edition, with this id.
    pub fn new(id: u32, page_count: usize) -> Box<Self> {
        let (added, words) = Default::default();
        let mut editions = Box::new(Self { added, words, index_count: page_count });
        editions.words.reserve_exact(3 * page_count + 5);
        editions.words.resize(page_count, 1);
        editions.words.extend((0..=page_count as u32).chain([id]));
        editions
    }

    /// Of what lies outside its own allocation.
    pub fn prefetch(&self) {
        if self.added.spilled() {
            crate::cache::prefetch(&self.added[..]);
        }
        if self.words.spilled() {
            let newest = self.words.len().saturating_sub(64);
            crate::cache::prefetch(&self.words[..newest.min(self.index_count)]);
            crate::cache::prefetch(&self.words[newest..]);
        }
    }

    /// Of an edition's pages.
    pub fn indexes(&self, id: u32) -> &[u32] {
        &self.words[self.find(id)]
    }

    /// An index that holds no page. `vacant` fills any that it adds.
    pub fn take_index(&mut self, vacant: Page) -> u32 {
        let count = self.index_count;
        let index =
            self.words[..count].iter().position(|&uses| uses == FREE).unwrap_or_else(|| {
                let more = self.added.len().max(1);
                self.words.insert_many(count, std::iter::repeat_n(FREE, more));
                self.added.resize(self.added.len() + more, vacant);
                self.index_count += more;
                count
            });
        self.words[index] = 0;
        index as u32
    }

    /// Returns its id.
    pub fn add(&mut self, indexes: &[u32]) -> u32 {
        let counts = &mut self.words[..self.index_count];
        indexes.iter().for_each(|&index| counts[index as usize] += 1);
        let mut id = self.words[self.words.len() - 1];
        while self.newest_first().any(|it| it.0 == id) {
            id = id.wrapping_add(1);
        }
        self.words.extend_from_slice(indexes);
        self.words.extend_from_slice(&[indexes.len() as u32, id]);
        id
    }

    /// Returns the indexes that only this edition picked. There must be others.
    pub fn remove(&mut self, id: u32) -> SmallVec<[u32; 4]> {
        let (own, mut freed) = (self.find(id), SmallVec::new());
        let (counts, rest) = self.words.split_at_mut(own.start);
        for &index in &rest[..own.len()] {
            counts[index as usize] -= 1;
            if counts[index as usize] == 0 {
                counts[index as usize] = FREE;
                freed.push(index);
            }
        }
        self.words.drain(own.start..own.end + 2);
        freed
    }

    /// The id of the edition, if one is left.
    pub fn only(&self) -> Option<u32> {
        Some(self.newest_first().next().filter(|it| it.1.start == self.index_count)?.0)
    }

    fn find(&self, id: u32) -> Range<usize> {
        self.newest_first().find(|it| it.0 == id).expect("the edition is alive").1
    }

    /// Each edition's id, and where its indexes lie.
    fn newest_first(&self) -> impl Iterator<Item = (u32, Range<usize>)> {
        let mut end = self.words.len();
        std::iter::from_fn(move || {
            let &[count, id] = self.words[self.index_count..end].last_chunk()?;
            end -= 2 + count as usize;
            Some((id, end..end + count as usize))
        })
    }
}
