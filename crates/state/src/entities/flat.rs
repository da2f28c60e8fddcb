//! One version of a shard in plain arrays, which change in place. They reach only as far as the
//! last id that was ever written, so a small world is small.

use super::{
    SHARD_IDS, SHARD_LEVEL,
    patch::{Patch, Records, Sparse},
};
use crate::{cache::prefetch, pages::Pages};
use hollowmere_protocol::Hash;
use std::mem::swap;

static NO_PAGES: Pages = Pages::NONE;

#[derive(Clone, Default)]
pub(super) struct Flat {
    slots: Vec<Slot>,
    /// The records. One that outgrows its room moves to the end, and leaves a hole.
    heap: Vec<u8>,
    /// The nodes below the shard's root, from the leaves up.
    levels: [Vec<Family>; SHARD_LEVEL as usize],
}

#[derive(Clone, Default)]
struct Slot {
    start: u32,
    /// The record's length, times 256, plus the spare bytes after it.
    size: u32,
    pages: Pages,
}

impl Slot {
    fn length(&self) -> usize {
        (self.size >> 8) as usize
    }

    fn room(&self) -> usize {
        self.length() + (self.size & 255) as usize
    }

    fn resize(&mut self, length: usize, room: usize) {
        assert!(length < 1 << 24, "a record is shorter than 16 MiB");
        self.size = (length << 8 | (room - length).min(255)) as u32;
    }
}

/// Four siblings, on two cache lines.
#[derive(Clone, Default)]
#[repr(align(64))]
struct Family([Hash; 4]);

/// Names a node within its shard. Keys rise by level, and then by index.
pub(super) fn node_key(level: u8, index: u32) -> u16 {
    (u32::from(level) * SHARD_IDS + index % (SHARD_IDS >> (2 * level))) as u16
}

/// The level and the index within the shard.
fn node_of(key: u16) -> (usize, usize) {
    (usize::from(key) / SHARD_IDS as usize, usize::from(key) % SHARD_IDS as usize)
}

fn grown_to<T: Clone + Default>(items: &mut Vec<T>, index: usize) -> &mut T {
    if index >= items.len() {
        items.resize((index + 1).next_power_of_two(), T::default());
    }
    &mut items[index]
}

impl Flat {
    /// All places from this one on are vacant.
    pub fn end(&self) -> u16 {
        self.slots.len() as u16
    }

    pub fn record(&self, place: u16) -> &[u8] {
        let slot = self.slots.get(usize::from(place));
        slot.map_or(&[], |slot| &self.heap[slot.start as usize..][..slot.length()])
    }

    pub fn pages(&self, place: u16) -> &Pages {
        self.slots.get(usize::from(place)).map_or(&NO_PAGES, |slot| &slot.pages)
    }

    /// That node and its three siblings.
    pub fn family(&self, key: u16) -> &[Hash; 4] {
        let (level, index) = node_of(key);
        self.levels[level].get(index / 4).map_or(&[Hash::EMPTY; 4], |family| &family.0)
    }

    pub fn prefetch_slot(&self, place: u16) {
        self.slots.get(usize::from(place)).map(prefetch);
    }

    /// Of the families on the way up from a leaf, at so many levels.
    pub fn prefetch_path(&self, leaf: u32, level_count: u8) {
        for level in 0..level_count {
            prefetch(self.family(node_key(level, leaf >> (2 * level))));
        }
    }

    /// Writes all of these, and returns what they replaced. The records' places must rise.
    pub fn replace<'a>(
        &mut self,
        records: impl Iterator<Item = (u16, &'a [u8])> + Clone,
        mut pages: Sparse<Pages>,
        mut hashes: Sparse<Hash>,
    ) -> Patch {
        pages.change_each(|place, new| {
            swap(&mut grown_to(&mut self.slots, place.into()).pages, new);
        });
        hashes.change_each(|key, new| {
            let (level, index) = node_of(key);
            swap(&mut grown_to(&mut self.levels[level], index / 4).0[index % 4], new);
        });
        Patch { records: self.replace_records(records), pages, hashes }
    }

    fn replace_records<'a>(
        &mut self,
        records: impl Iterator<Item = (u16, &'a [u8])> + Clone,
    ) -> Records {
        // A record that has grown once will probably grow again.
        let new_room = |slot: &Slot, length: usize| {
            let spare = if slot.room() == 0 { 0 } else { (length / 8).min(255) };
            (length > slot.room()).then_some(length + spare)
        };
        let (mut count, mut old_bytes, mut moved_bytes) = (0, 0, 0);
        for (place, record) in records.clone() {
            let slot = grown_to(&mut self.slots, place.into());
            count += 1;
            old_bytes += slot.length();
            moved_bytes += new_room(slot, record.len()).unwrap_or(0);
        }
        if self.heap.len() + moved_bytes > self.heap.capacity() {
            self.close_holes(moved_bytes);
        }
        let mut old = Records::with_capacity(count, old_bytes);
        for (place, record) in records {
            old.push(place, self.record(place));
            let slot = &mut self.slots[usize::from(place)];
            let moved = new_room(slot, record.len()).inspect(|room| {
                slot.start = self.heap.len() as u32;
                self.heap.resize(self.heap.len() + room, 0);
            });
            slot.resize(record.len(), moved.unwrap_or(slot.room()));
            self.heap[slot.start as usize..][..record.len()].copy_from_slice(record);
        }
        old
    }

    /// Copies the records to a new heap, with room for `more_bytes` and then for an eighth more.
    fn close_holes(&mut self, more_bytes: usize) {
        let needed = self.slots.iter().map(Slot::room).sum::<usize>() + more_bytes;
        let mut heap = Vec::with_capacity(needed + needed / 8);
        assert!(u32::try_from(heap.capacity()).is_ok(), "a shard holds less than 4 GiB");
        for slot in &mut self.slots {
            let start = std::mem::replace(&mut slot.start, heap.len() as u32);
            heap.extend_from_slice(&self.heap[start as usize..][..slot.room()]);
        }
        self.heap = heap;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_that_keep_growing_and_shrinking_use_their_holes_again() {
        let (mut flat, bytes) = (Flat::default(), [7; 2000]);
        for round in 0..1000 {
            let length = |place| if (place + round) % 10 == 0 { 2000 } else { 10 };
            let records = (0..100).map(|place| (place, &bytes[..length(place)]));
            flat.replace_records(records.clone());
            assert!(records.into_iter().all(|(place, record)| flat.record(place) == record));
            assert!(flat.heap.capacity() < 100_000, "20 MB would have moved to its end");
        }
    }
}
