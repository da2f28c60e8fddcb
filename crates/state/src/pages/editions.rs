//! Which version of each page the editions of one book pick.
//!
//! Each tick visits thousands of books that are in no cache, so all of this is one allocation.

use std::ops::Range;

/// In place of a page's count: the index holds no page.
const FREE: u32 = u32::MAX;

/// The default stands for a single edition, in which each page's index is its number.
#[derive(Default)]
pub(super) struct Editions {
    /// For each index, how many editions pick it. Then, from the oldest edition on: its pages'
    /// indexes, their count, and its id.
    words: Vec<u32>,
    /// How many of the words are counts. While there are no words, this is the single edition's id.
    head: u32,
}

impl Editions {
    pub fn is_single(&self) -> bool {
        self.words.is_empty()
    }

    pub fn prefetch(&self) {
        let newest = self.words.len().saturating_sub(64);
        crate::cache::prefetch(&self.words[..newest.min(self.head as usize)]);
        crate::cache::prefetch(&self.words[newest..]);
    }

    /// Of an edition's pages. `None` while there is a single edition.
    pub fn indexes(&self, id: u32) -> Option<&[u32]> {
        (!self.is_single()).then(|| &self.words[self.find(id)])
    }

    /// Takes an index that holds no page, in a book that has `index_count` of them. Also returns how
    /// many it must have from now on.
    pub fn take_index(&mut self, index_count: usize) -> (u32, usize) {
        self.begin_counting(index_count);
        let free = self.words[..index_count].iter().position(|&count| count == FREE);
        if free.is_none() {
            let added = (index_count / 4).max(2);
            self.words.splice(index_count..index_count, std::iter::repeat_n(FREE, added));
            self.head += added as u32;
        }
        let index = free.unwrap_or(index_count);
        self.words[index] = 0;
        (index as u32, self.head as usize)
    }

    /// Returns its id.
    pub fn add(&mut self, index_count: usize, indexes: &[u32]) -> u32 {
        self.begin_counting(index_count);
        let counts = &mut self.words[..index_count];
        indexes.iter().for_each(|&index| counts[index as usize] += 1);
        let mut id = self.words[self.words.len() - 1];
        while self.newest_first().any(|it| it.0 == id) {
            id = id.wrapping_add(1);
        }
        self.words.extend_from_slice(indexes);
        self.words.extend([indexes.len() as u32, id]);
        id
    }

    /// Shows `free` each index that only this edition picked. There must be others.
    pub fn remove(&mut self, id: u32, mut free: impl FnMut(u32)) {
        let own = self.find(id);
        let (counts, rest) = self.words.split_at_mut(own.start);
        for &index in &rest[..own.len()] {
            counts[index as usize] -= 1;
            if counts[index as usize] == 0 {
                counts[index as usize] = FREE;
                free(index);
            }
        }
        self.words.drain(own.start..own.end + 2);
    }

    /// If one edition is left, `renumber` must put the pages with these indexes first, and drop the rest.
    pub fn end_counting(&mut self, renumber: impl FnOnce(&[u32])) {
        let only = self.newest_first().next().filter(|it| it.1.start == self.head as usize);
        if let Some((id, own)) = only {
            renumber(&self.words[own]);
            *self = Self { words: Vec::new(), head: id };
        }
    }

    fn begin_counting(&mut self, index_count: usize) {
        if self.is_single() {
            self.words.reserve(index_count * 13 / 4 + 10);
            self.words.resize(index_count, 1);
            self.words.extend((0..=index_count as u32).chain([self.head]));
            self.head = index_count as u32;
        }
    }

    fn find(&self, id: u32) -> Range<usize> {
        self.newest_first().find(|it| it.0 == id).expect("the edition is alive").1
    }

    /// Each edition's id, and where its indexes lie.
    fn newest_first(&self) -> impl Iterator<Item = (u32, Range<usize>)> {
        let mut end = self.words.len();
        std::iter::from_fn(move || {
            let &[count, id] = self.words[self.head as usize..end].last_chunk()?;
            end -= 2 + count as usize;
            Some((id, end..end + count as usize))
        })
    }
}
