//! Unpacks single ticks. The bytes may be anybody's: they can make a wrong record, but nothing worse.

use super::numbers::{take, take_array, take_near};
use super::shape::{EXPIRY_BASE_TICKS, Shape};
use crate::segment;
use hollowmere_protocol::{Certificate, EntityId, Tick, TickRecord, encode};

/// A pack's keys and shapes.
pub(crate) struct Tables {
    /// Sorted, and one for each key.
    citizens: Vec<EntityId>,
    /// Each with its first sequence number.
    keys: Vec<([u8; 32], u64)>,
    shapes: Vec<Shape>,
}

impl Tables {
    pub fn parse(mut bytes: &[u8]) -> Option<Self> {
        let (bytes, mut citizen) = (&mut bytes, 0u32);
        let mut tables = Self { citizens: Vec::new(), keys: Vec::new(), shapes: Vec::new() };
        for _ in 0..take(bytes)? {
            citizen = citizen.checked_add(take(bytes)?.try_into().ok()?)?;
            tables.citizens.push(citizen);
            tables.keys.push((*take_array(bytes)?, take(bytes)?));
        }
        for _ in 0..take(bytes)? {
            tables.shapes.push(Shape::take(bytes)?);
        }
        bytes.is_empty().then_some(tables)
    }

    pub fn record(&self, certificate: &Certificate, packed: &[u8]) -> Option<TickRecord> {
        let mut record = encode(certificate);
        self.unpack(certificate.header.tick, packed, &mut record)?;
        segment::decode_record(&record)
    }

    /// Appends the tick's inputs and outcomes, encoded as in its record.
    pub fn unpack(&self, tick: Tick, mut packed: &[u8], out: &mut Vec<u8>) -> Option<()> {
        out.reserve(2 * packed.len());
        let mut outcomes = Vec::with_capacity(packed.len() / 4);
        let packed = &mut packed;
        let count = u32::try_from(take(packed)?).ok()?;
        out.extend(count.to_le_bytes());
        outcomes.extend(count.to_le_bytes());
        let (mut citizen, mut cursor) = (0u32, 0);
        for _ in 0..count {
            let shape = self.shapes.get(usize::try_from(take(packed)?).ok()?)?;
            citizen = citizen.wrapping_add(take(packed)?.try_into().ok()?);
            cursor = seek(&self.citizens, cursor, citizen);
            let at = cursor.checked_add(shape.key_number as usize)?;
            let (key, first_sequence) =
                self.keys.get(at).filter(|_| self.citizens[at] == citizen)?;
            let expiry_base = tick.0.wrapping_add(EXPIRY_BASE_TICKS);
            let mut head = [0; 56];
            head[..4].copy_from_slice(&shape.world);
            head[4..8].copy_from_slice(&citizen.to_le_bytes());
            head[8..40].copy_from_slice(key);
            head[40..48].copy_from_slice(&take_near(packed, *first_sequence)?.to_le_bytes());
            head[48..].copy_from_slice(&take_near(packed, expiry_base)?.to_le_bytes());
            out.extend_from_slice(&head);
            let signature = take_array::<64>(packed)?;
            shape.verb.join(packed, out)?;
            out.extend_from_slice(signature);
            outcomes.push(shape.outcome.is_some().into());
            if let Some(outcome) = &shape.outcome {
                outcome.join(packed, &mut outcomes)?;
            }
        }
        out.extend_from_slice(packed);
        out.extend_from_slice(&outcomes);
        Some(())
    }
}

/// The first place in `sorted` with `citizen` or a later one. Quick if that is a little after `near`.
#[inline(always)]
pub(super) fn seek(sorted: &[EntityId], near: usize, citizen: EntityId) -> usize {
    const WINDOW: usize = 16;
    if let Some(window) = sorted.get(near..).and_then(<[_]>::first_chunk::<WINDOW>) {
        let before_count = window.iter().filter(|&&it| it < citizen).count();
        if (1..WINDOW).contains(&before_count) {
            return near + before_count;
        }
        if before_count == 0 && (near == 0 || sorted[near - 1] < citizen) {
            return near;
        }
    }
    sorted.partition_point(|&it| it < citizen)
}
