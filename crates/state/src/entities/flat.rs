//! One version of a shard in plain arrays, which change in place. They reach only as far as the
//! last id that was ever written, so a small world is small.

use super::{
    SHARD_IDS, SHARD_LEVEL,
    patch::{Patch, Records, Sparse},
};
use crate::{cache::prefetch, pages::Pages};
use hollowmere_protocol::Hash;
use std::{hint::select_unpredictable, mem::swap};

const FAMILIES_MAX: usize = SHARD_IDS as usize / 3;

static NO_PAGES: Pages = Pages::NONE;

#[derive(Clone, Default)]
pub(super) struct Flat {
    slots: Vec<Slot>,
    /// The records. One that outgrows its room moves to the end of `tail`, and leaves a hole.
    heap: Vec<u8>,
    /// Counts as the bytes that follow `heap`. Apart, so that its growth copies few records.
    tail: Vec<u8>,
    /// The nodes below the shard's root, by [`family_of`].
    families: Vec<Family>,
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

/// The place of a node's family. A family lies just before all that are below it, so the way up from
/// a leaf crosses few pages of memory.
#[inline]
fn family_of(key: u16) -> usize {
    static PLACES: [u16; SHARD_LEVEL as usize * SHARD_IDS as usize / 4] = {
        let (mut places, mut next, mut leaf) = ([0; _], 0, 0);
        while leaf < SHARD_IDS {
            let mut level = SHARD_LEVEL as u32;
            while level > 0 {
                if leaf % (1 << (2 * level)) == 0 {
                    places[((level - 1) * SHARD_IDS / 4 + (leaf >> (2 * level))) as usize] = next;
                    next += 1;
                }
                level -= 1;
            }
            leaf += 4;
        }
        places
    };
    PLACES[usize::from(key / 4)].into()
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
        slot.map_or(&[], |slot| &self.bytes_from(slot.start)[..slot.length()])
    }

    fn bytes_from(&self, start: u32) -> &[u8] {
        let is_in_heap = (start as usize) < self.heap.len();
        let (bytes, before) =
            select_unpredictable(is_in_heap, (&self.heap, 0), (&self.tail, self.heap.len()));
        &bytes[start as usize - before..]
    }

    pub fn pages(&self, place: u16) -> &Pages {
        self.slots.get(usize::from(place)).map_or(&NO_PAGES, |slot| &slot.pages)
    }

    /// That node and its three siblings.
    pub fn family(&self, key: u16) -> &[Hash; 4] {
        self.families.get(family_of(key)).map_or(&[Hash::EMPTY; 4], |family| &family.0)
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
        // The last leaf's family lies after all that are above any of these.
        let count = hashes.last_key_before(SHARD_IDS as u16).map_or(0, |last| family_of(last) + 1);
        let room = count.next_power_of_two().min(FAMILIES_MAX);
        self.families.reserve_exact(room.saturating_sub(self.families.len()));
        hashes.change_each(|key, new| {
            let place = family_of(key);
            if place >= self.families.len() {
                self.families.resize(place + 1, Family::default());
            }
            swap(&mut self.families[place].0[usize::from(key % 4)], new);
        });
        Patch { records: self.replace_records(records), pages, hashes }
    }

    fn replace_records<'a>(
        &mut self,
        records: impl Iterator<Item = (u16, &'a [u8])> + Clone,
    ) -> Records {
        // A record that has grown once will probably grow again.
        let new_room = |slot: &Slot, length: usize| {
            let spare = if slot.room() == 0 { 0 } else { (length / 4).min(255) };
            (length > slot.room()).then_some(length + spare)
        };
        let (mut count, mut old_bytes, mut moved_bytes) = (0, 0, 0);
        for (place, record) in records.clone() {
            let slot = grown_to(&mut self.slots, place.into());
            count += 1;
            old_bytes += slot.length();
            moved_bytes += new_room(slot, record.len()).unwrap_or(0);
        }
        self.tail.reserve(moved_bytes);
        let end = self.heap.len() + self.tail.len() + moved_bytes;
        assert!(u32::try_from(end).is_ok(), "a shard holds less than 4 GiB");
        let mut old = Records::with_capacity(count, old_bytes);
        for (place, record) in records {
            old.push(place, self.record(place));
            let slot = &mut self.slots[usize::from(place)];
            let moved = new_room(slot, record.len()).inspect(|room| {
                slot.start = (self.heap.len() + self.tail.len()) as u32;
                self.tail.resize(self.tail.len() + room, 0);
            });
            slot.resize(record.len(), moved.unwrap_or(slot.room()));
            let room = match (slot.start as usize).checked_sub(self.heap.len()) {
                None => &mut self.heap[slot.start as usize..],
                Some(start) => &mut self.tail[start..],
            };
            room[..record.len()].copy_from_slice(record);
        }
        if self.heap.is_empty() {
            swap(&mut self.heap, &mut self.tail);
        } else if self.tail.len() > self.heap.len() / 3 {
            self.close_holes();
        }
        old
    }

    /// Copies all records to a new heap.
    fn close_holes(&mut self) {
        let mut slots = std::mem::take(&mut self.slots);
        let mut heap = Vec::with_capacity(slots.iter().map(Slot::room).sum());
        for slot in &mut slots {
            let start = std::mem::replace(&mut slot.start, heap.len() as u32);
            heap.extend_from_slice(&self.bytes_from(start)[..slot.room()]);
        }
        (self.slots, self.heap, self.tail) = (slots, heap, Vec::new());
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
            let capacity = flat.heap.capacity() + flat.tail.capacity();
            assert!(capacity < 100_000, "20 MB would have moved to its end");
        }
    }
}
