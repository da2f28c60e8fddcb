//! Which bytes of the page file are free.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// Slots are multiples of this, so that a page that grew by a few bytes still fits the gap that
/// another left, and no gap is too small to be worth remembering. It wastes 0.6% at 2.6 KB a page.
const GRAIN: u64 = 32;

pub(crate) fn slot_length(page_length: usize) -> u64 {
    (page_length as u64).max(1).next_multiple_of(GRAIN)
}

/// A disk writes whole blocks of 4 KiB. A shorter gap than this would waste most of them, so it is
/// left to merge with its neighbours while there is room to spare.
const RUN_MIN: u64 = 6 << 10;

/// Pages are written in long runs while little is free, and by best fit once too much is.
/// Neighbouring gaps are merged. Unlike free lists by size, this keeps working when pages grow or
/// shrink over the years.
#[derive(Default)]
pub(crate) struct Space {
    end: u64,
    free: u64,
    /// Where the last slot ended.
    next: u64,
    gaps_by_offset: BTreeMap<u64, u64>,
    gaps_by_length: BTreeSet<(u64, u64)>,
}

impl Space {
    pub fn end(&self) -> u64 {
        self.end
    }

    pub fn take(&mut self, length: u64) -> u64 {
        let Some((gap_length, offset)) = self.choose_gap(length) else {
            return self.take_from_end(length);
        };
        self.next = offset + length;
        self.remove_gap(offset, gap_length);
        if gap_length > length {
            self.add_gap(offset + length, gap_length - length);
        }
        offset
    }

    fn choose_gap(&self, length: u64) -> Option<(u64, u64)> {
        let next = self.gaps_by_offset.get(&self.next).map(|&gap_length| (gap_length, self.next));
        let longest = || self.gaps_by_length.last().copied().filter(|gap| gap.0 >= RUN_MIN);
        let best = || self.gaps_by_length.range((length, 0)..).next().copied();
        let spare = (self.end - self.free) / 16;
        next.filter(|gap| gap.0 >= length)
            .or_else(longest)
            .or_else(|| best().filter(|_| self.free > spare))
    }

    pub fn take_from_end(&mut self, length: u64) -> u64 {
        self.end += length;
        self.end - length
    }

    pub fn release(&mut self, mut slot: Range<u64>) {
        if let Some((&offset, &length)) = self.gaps_by_offset.range(..slot.start).next_back()
            && offset + length == slot.start
        {
            self.remove_gap(offset, length);
            slot.start = offset;
        }
        if let Some(&length) = self.gaps_by_offset.get(&slot.end) {
            self.remove_gap(slot.end, length);
            slot.end += length;
        }
        if slot.end == self.end {
            self.end = slot.start;
        } else {
            self.add_gap(slot.start, slot.end - slot.start);
        }
    }

    /// Marks a slot that was found on disk as taken. Slots must come in order and not overlap.
    pub fn restore(&mut self, slot: Range<u64>) {
        if slot.start > self.end {
            self.add_gap(self.end, slot.start - self.end);
        }
        self.end = slot.end;
    }

    fn add_gap(&mut self, offset: u64, length: u64) {
        self.free += length;
        self.gaps_by_offset.insert(offset, length);
        self.gaps_by_length.insert((length, offset));
    }

    fn remove_gap(&mut self, offset: u64, length: u64) {
        self.free -= length;
        self.gaps_by_offset.remove(&offset);
        self.gaps_by_length.remove(&(length, offset));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gaps_left_by_small_pages_serve_a_large_one() {
        let mut space = Space::default();
        let offsets = [64, 64, 64, 64].map(|length| space.take(length));
        for index in [0, 2, 1] {
            space.release(offsets[index]..offsets[index] + 64);
        }
        assert_eq!(space.take(160), 0);
        assert_eq!(space.take(32), 160);
        assert_eq!(space.take(32), 256);
    }
}
