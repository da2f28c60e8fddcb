//! Packs ticks one after another, straight from their encoded records.

use super::cursor::Cursor;
use super::numbers::{put, put_near, take_array};
use super::shape::{EXPIRY_BASE_TICKS, Pattern, Shape, ShapeId};
use crate::segment::{self, MAGIC_BYTES};
use bytes::Bytes;
use foldhash::HashMap;
use hollowmere_protocol::{EntityId, Header, TickRecord, decode_first, encode};

/// A pack is full once it holds so many bytes of inputs and outcomes, and its keys take under 4 bytes
/// an action. A flood of new keys ends it at the larger size.
const BYTES_MIN: usize = 32 << 20;
const ACTIONS_PER_KEY: usize = 10;
const BYTES_MAX: usize = 256 << 20;

/// What it gives depends on no map's order.
#[derive(Default)]
pub struct Packer {
    keys: Keys,
    shape_numbers: HashMap<ShapeId, u32>,
    shapes: Vec<u8>,
    entries: Vec<Bytes>,
    action_count: usize,
    unpacked_bytes: usize,
}

impl Packer {
    /// Takes the tick after the last. Panics unless it has one outcome for each action.
    pub fn push(&mut self, record: &TickRecord) {
        self.push_encoded(&[], &encode(record)).expect("each action has its outcome");
    }

    /// The tick's entry starts with `head`. After `None`, for a malformed record, the packer is of no use.
    pub(crate) fn push_encoded(&mut self, head: &[u8], record: &[u8]) -> Option<()> {
        let [mut certificate, mut inputs, mut outcomes] = segment::split_record(record)?;
        let tick = decode_first::<Header>(&mut certificate).ok()?.tick;
        self.unpacked_bytes += inputs.len() + outcomes.len();
        let count = take_u32(&mut inputs).filter(|&it| take_u32(&mut outcomes) == Some(it))?;
        self.action_count += count as usize;
        let mut out = Vec::with_capacity(head.len() + record.len() * 9 / 16);
        out.extend_from_slice(head);
        put(&mut out, count.into());
        let mut last_citizen = 0;
        for _ in 0..count {
            let (world, citizen) = (*take_array(&mut inputs)?, take_u32(&mut inputs)?);
            let key = take_array(&mut inputs)?;
            let sequence = u64::from_le_bytes(*take_array(&mut inputs)?);
            let expiry = u64::from_le_bytes(*take_array(&mut inputs)?);
            let (verb, others) = Pattern::split(&mut inputs)?;
            let outcome = match outcomes.split_off_first()? {
                0 => None,
                1 => Some(Pattern::split(&mut outcomes)?),
                _ => return None,
            };
            let (key_number, first_sequence) = self.keys.find_or_add(citizen, key, sequence);
            let shape = Shape { world, key_number, verb, outcome: outcome.map(|it| it.0) };
            let known = self.shape_numbers.get(&shape.id()).copied();
            let shape_number = known.unwrap_or_else(|| self.add_shape(shape));
            put(&mut out, shape_number.into());
            put(&mut out, citizen.wrapping_sub(last_citizen).into());
            put_near(&mut out, sequence, first_sequence);
            put_near(&mut out, expiry, tick.0.wrapping_add(EXPIRY_BASE_TICKS));
            out.extend_from_slice(take_array::<64>(&mut inputs)?);
            verb.put_rest(others, &mut out);
            if let Some((outcome, others)) = outcome {
                outcome.put_rest(others, &mut out);
            }
            last_citizen = citizen;
        }
        // What is left is the seed.
        out.extend_from_slice(inputs);
        self.entries.push(out.into());
        self.keys.sort_if_due();
        outcomes.is_empty().then_some(())
    }

    #[cold]
    fn add_shape(&mut self, shape: Shape) -> u32 {
        let number = self.shape_numbers.len() as u32;
        self.shape_numbers.insert(shape.id(), number);
        shape.put(&mut self.shapes);
        number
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
    cursor: Cursor,
    /// The place in `all` of each other citizen's first key.
    unsorted: HashMap<EntityId, u32>,
    /// The keys that are not their citizen's first, and how many each citizen has of those.
    later: HashMap<(EntityId, [u8; 32]), (u32, u64)>,
    later_counts: HashMap<EntityId, u32>,
}

impl Keys {
    /// The key's number and its first sequence number.
    #[inline(always)]
    fn find_or_add(&mut self, citizen: EntityId, bytes: &[u8; 32], sequence: u64) -> (u32, u64) {
        let key = |number| Key { citizen, number, first_sequence: sequence, bytes: *bytes };
        let mut at = self.cursor.seek(&self.sorted, citizen, |at| self.all[at].first_sequence);
        if self.sorted.get(at) != Some(&citizen) {
            at = *self.unsorted.entry(citizen).or_insert_with(|| {
                self.all.push(key(0));
                self.all.len() as u32 - 1
            }) as usize;
        }
        if self.all[at].bytes == *bytes {
            return (0, self.all[at].first_sequence);
        }
        *self.later.entry((citizen, *bytes)).or_insert_with(|| {
            let count = self.later_counts.entry(citizen).or_default();
            *count += 1;
            self.all.push(key(*count));
            (*count, sequence)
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
        self.unsorted.clear();
    }
}

#[inline(always)]
fn take_u32(bytes: &mut &[u8]) -> Option<u32> {
    take_array(bytes).map(|it| u32::from_le_bytes(*it))
}
