//! What many actions have in common, and a pack therefore stores once.

use super::numbers::{put, take, take_array};

/// An action's expiry is stored as its distance from its tick plus this: the middle of its life.
pub(super) const EXPIRY_BASE_TICKS: u64 = 50;
/// A pattern knows the zeros among so many bytes after the first. That bounds what unpacking can add.
const MASKED_BYTES: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Shape {
    pub world: [u8; 4],
    /// Which of its citizen's keys in the pack signed the action.
    pub key_number: u32,
    pub verb: Pattern,
    pub outcome: Option<Pattern>,
}

/// All of a byte string but its other bytes' values.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Pattern {
    length: u32,
    first: u8,
    /// Bit `i` says that byte `i + 1` is zero.
    zeros: u64,
}

impl Shape {
    pub fn put(&self, out: &mut Vec<u8>) {
        out.extend(self.world);
        put(out, self.key_number.into());
        self.verb.put(out);
        out.push(self.outcome.is_some().into());
        self.outcome.iter().for_each(|outcome| outcome.put(out));
    }

    pub fn take(bytes: &mut &[u8]) -> Option<Self> {
        let (world, key_number) = (*take_array(bytes)?, take(bytes)?.try_into().ok()?);
        let verb = Pattern::take(bytes)?;
        let outcome = match bytes.split_off_first()? {
            0 => None,
            1 => Some(Pattern::take(bytes)?),
            _ => return None,
        };
        Some(Self { world, key_number, verb, outcome })
    }
}

impl Pattern {
    /// Appends to `rest` the bytes that the pattern does not give.
    #[inline(always)]
    pub fn split(bytes: &[u8], rest: &mut Vec<u8>) -> Self {
        let (&first, others) = bytes.split_first().unwrap_or((&0, &[]));
        let (masked, tail) = others.split_at(others.len().min(MASKED_BYTES));
        let (mut kept, mut kept_count, mut zeros) = ([0; MASKED_BYTES], 0, 0);
        // Without a branch, since no processor can foresee the zeros.
        for (at, &byte) in masked.iter().enumerate() {
            kept[kept_count % MASKED_BYTES] = byte;
            kept_count += usize::from(byte != 0);
            zeros |= u64::from(byte == 0) << at;
        }
        let end = rest.len() + kept_count;
        rest.extend_from_slice(&kept);
        rest.truncate(end);
        if !tail.is_empty() {
            rest.extend_from_slice(tail);
        }
        Self { length: bytes.len() as u32, first, zeros }
    }

    /// Appends the byte string behind its length, as a record has it.
    #[inline(always)]
    pub fn join(&self, rest: &mut &[u8], out: &mut Vec<u8>) -> Option<()> {
        out.extend_from_slice(&self.length.to_le_bytes());
        let Some(other_count) = (self.length as usize).checked_sub(1) else { return Some(()) };
        out.push(self.first);
        let (start, masked_count) = (out.len(), other_count.min(MASKED_BYTES));
        out.extend_from_slice(&[0; MASKED_BYTES]);
        out.truncate(start + masked_count);
        let mut given = !self.zeros & !u64::MAX.unbounded_shl(masked_count as u32);
        while given != 0 {
            out[start + given.trailing_zeros() as usize] = *rest.split_off_first()?;
            given &= given - 1;
        }
        if other_count > MASKED_BYTES {
            out.extend_from_slice(rest.split_off(..other_count - MASKED_BYTES)?);
        }
        Some(())
    }

    fn put(&self, out: &mut Vec<u8>) {
        put(out, self.length.into());
        out.push(self.first);
        put(out, self.zeros);
    }

    fn take(bytes: &mut &[u8]) -> Option<Self> {
        let length = take(bytes)?.try_into().ok()?;
        Some(Self { length, first: *bytes.split_off_first()?, zeros: take(bytes)? })
    }
}
