//! Packs ticks one after another, straight from their encoded records.

use super::numbers::{put, put_near, take_array};
use super::shape::{EXPIRY_BASE_TICKS, Pattern, Shape};
use crate::segment::{self, MAGIC_BYTES};
use bytes::Bytes;
use foldhash::HashMap;
use hollowmere_protocol::{EntityId, Header, Tick, TickRecord, decode_first, encode};

/// A pack is full once it holds so many bytes of inputs and outcomes, and its keys take under 4 bytes
/// an action. A flood of new keys ends it at the larger size.
const BYTES_MIN: usize = 32 << 20;
const ACTIONS_PER_KEY: usize = 10;
const BYTES_MAX: usize = 256 << 20;

/// What it gives depends on no map's order.
#[derive(Default)]
pub struct Packer {
    keys: Keys,
    shape_numbers: HashMap<Shape, u32>,
    shapes: Vec<u8>,
    entries: Vec<Bytes>,
    action_count: usize,
    unpacked_bytes: usize,
}

impl Packer {
    /// Takes the tick after the last. Panics unless it has one outcome for each action.
    pub fn push(&mut self, record: &TickRecord) {
        self.push_encoded(&encode(record)).expect("each action has its outcome");
    }

    /// After `None`, for a malformed record, the packer is of no use.
    pub(crate) fn push_encoded(&mut self, record: &[u8]) -> Option<()> {
        let [mut certificate, inputs, outcomes] = segment::split_record(record)?;
        self.push_split(
            decode_first::<Header>(&mut certificate).ok()?.tick,
            [&[], inputs, outcomes],
        )
    }

    /// The same for a record that is split already. The tick's entry starts with `head`.
    pub(crate) fn push_split(
        &mut self,
        tick: Tick,
        [head, mut inputs, mut outcomes]: [&[u8]; 3],
    ) -> Option<()> {
        let record_bytes = inputs.len() + outcomes.len();
        self.unpacked_bytes += record_bytes;
        let count = take_u32(&mut inputs).filter(|&it| take_u32(&mut outcomes) == Some(it))?;
        self.action_count += count as usize;
        let mut out = Vec::with_capacity(head.len() + record_bytes * 9 / 16);
        out.extend_from_slice(head);
        put(&mut out, count.into());
        let (mut last_citizen, mut rest) = (0, Vec::new());
        for _ in 0..count {
            let (world, citizen) = (*take_array(&mut inputs)?, take_u32(&mut inputs)?);
            let key = take_array(&mut inputs)?;
            let sequence = u64::from_le_bytes(*take_array(&mut inputs)?);
            let expiry = u64::from_le_bytes(*take_array(&mut inputs)?);
            rest.clear();
            let verb = Pattern::split(take_string(&mut inputs)?, &mut rest);
            let outcome = match outcomes.split_off_first()? {
                0 => None,
                1 => Some(Pattern::split(take_string(&mut outcomes)?, &mut rest)),
                _ => return None,
            };
            let (key_number, first_sequence) = self.keys.find_or_add(citizen, key, sequence);
            let shape = Shape { world, key_number, verb, outcome };
            let shape_count = self.shape_numbers.len() as u32;
            let shape_number = *self.shape_numbers.entry(shape).or_insert_with(|| {
                shape.put(&mut self.shapes);
                shape_count
            });
            put(&mut out, shape_number.into());
            put(&mut out, citizen.wrapping_sub(last_citizen).into());
            put_near(&mut out, sequence, first_sequence);
            put_near(&mut out, expiry, tick.0.wrapping_add(EXPIRY_BASE_TICKS));
            out.extend_from_slice(take_array::<64>(&mut inputs)?);
            out.extend_from_slice(&rest);
            last_citizen = citizen;
        }
        // What is left is the seed.
        out.extend_from_slice(inputs);
        self.entries.push(out.into());
        self.keys.sort_if_due();
        outcomes.is_empty().then_some(())
    }

    /// Whether a canonical pack ends here.
    pub fn is_full(&self) -> bool {
        let has_few_keys = self.action_count >= ACTIONS_PER_KEY * self.keys.all.len();
        self.unpacked_bytes >= if has_few_keys { BYTES_MIN } else { BYTES_MAX }
    }

    /// The pack, in parts.
    pub fn finish(self) -> Vec<Bytes> {
        self.finish_as(super::MAGIC)
    }

    /// The offsets behind `magic`, the tables, and then each entry.
    pub(crate) fn finish_as(mut self, magic: &[u8; MAGIC_BYTES]) -> Vec<Bytes> {
        self.keys.sort();
        let (mut tables, mut last_citizen) = (Vec::new(), 0);
        put(&mut tables, self.keys.all.len() as u64);
        for key in &self.keys.all {
            put(&mut tables, (key.citizen - last_citizen).into());
            tables.extend(key.bytes);
            put(&mut tables, key.first_sequence);
            last_citizen = key.citizen;
        }
        put(&mut tables, self.shape_numbers.len() as u64);
        tables.extend(self.shapes);
        let offsets = segment::offsets(magic, tables.len(), self.entries.iter().map(Bytes::len));
        [offsets, tables.into()].into_iter().chain(self.entries).collect()
    }
}

struct Key {
    citizen: EntityId,
    /// Among its citizen's keys, in the order in which they came.
    number: u32,
    first_sequence: u64,
    bytes: [u8; 32],
}

/// A tick's actions are sorted by citizen. So most keys are found by a walk through sorted memory,
/// where a map would miss the cache for each. The maps are for the others.
#[derive(Default)]
struct Keys {
    /// The first are sorted by citizen, and those are their citizens.
    all: Vec<Key>,
    sorted: Vec<EntityId>,
    cursor: usize,
    /// Where the citizens that came since the last sort have their first keys.
    newcomers: HashMap<EntityId, u32>,
    /// Only for keys that are not their citizen's first.
    known: HashMap<(EntityId, [u8; 32]), (u32, u64)>,
    /// How many of those each citizen has.
    counts: HashMap<EntityId, u32>,
}

impl Keys {
    /// The key's number and its first sequence number.
    #[inline(always)]
    fn find_or_add(&mut self, citizen: EntityId, bytes: &[u8; 32], sequence: u64) -> (u32, u64) {
        self.cursor = super::tables::seek(&self.sorted, self.cursor, citizen);
        let add_first = || {
            self.all.push(Key { citizen, number: 0, first_sequence: sequence, bytes: *bytes });
            self.all.len() as u32 - 1
        };
        let first = match self.sorted.get(self.cursor) {
            Some(&found) if found == citizen => self.cursor,
            _ => *self.newcomers.entry(citizen).or_insert_with(add_first) as usize,
        };
        if self.all[first].bytes == *bytes {
            return (0, self.all[first].first_sequence);
        }
        *self.known.entry((citizen, *bytes)).or_insert_with(|| {
            let number = *self.counts.entry(citizen).and_modify(|count| *count += 1).or_insert(1);
            self.all.push(Key { citizen, number, first_sequence: sequence, bytes: *bytes });
            (number, sequence)
        })
    }

    fn sort_if_due(&mut self) {
        if self.all.len() > self.sorted.len() + self.sorted.len() / 8 {
            self.sort();
        }
    }

    fn sort(&mut self) {
        self.all.sort_by_key(|key| (key.citizen, key.number));
        self.sorted = self.all.iter().map(|key| key.citizen).collect();
        self.newcomers.clear();
    }
}

#[inline(always)]
fn take_u32(bytes: &mut &[u8]) -> Option<u32> {
    take_array(bytes).map(|it| u32::from_le_bytes(*it))
}

#[inline(always)]
fn take_string<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = take_u32(bytes)?;
    bytes.split_off(..length as usize)
}
