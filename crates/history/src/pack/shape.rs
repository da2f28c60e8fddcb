//! What many actions have in common, and a pack therefore stores once.

use super::numbers::{put, take, take_array};
use super::words;

/// An action's expiry is stored as its distance from its tick plus this: the middle of its life.
pub(super) const EXPIRY_BASE_TICKS: u64 = 50;
/// A pattern knows the zeros among so many bytes after the first. That bounds what unpacking can add.
const MASKED_BYTES: usize = 64;

/// Tells a shape from all others, and is quicker to hash and compare than its fields.
pub(super) type ShapeId = (u128, u128, u64);

#[derive(Clone, Copy)]
pub(super) struct Shape {
    pub world: [u8; 4],
    /// Which of its citizen's keys in the pack signed the action.
    pub key_number: u32,
    pub verb: Pattern,
    pub outcome: Option<Pattern>,
}

/// All of a byte string but its other bytes' values.
#[derive(Clone, Copy)]
pub(super) struct Pattern {
    length: u32,
    first: u8,
    /// Bit `i` says that byte `i + 1` is zero.
    zeros: u64,
}

impl Shape {
    #[inline(always)]
    pub fn id(&self) -> ShapeId {
        let signer = u64::from(u32::from_le_bytes(self.world)) << 32 | u64::from(self.key_number);
        (self.verb.id(), self.outcome.map_or(u128::MAX, Pattern::id), signer)
    }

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
    /// Takes a byte string that lies behind its length. Also gives all of `bytes` from the string's second on.
    #[inline(always)]
    pub fn split<'a>(bytes: &mut &'a [u8]) -> Option<(Self, &'a [u8])> {
        let length = u32::from_le_bytes(*take_array(bytes)?);
        let others = bytes.get(1..).unwrap_or_default();
        let first = bytes.split_off(..length as usize)?.first().copied().unwrap_or(0);
        let mut pattern = Self { length, first, zeros: 0 };
        for at in pattern.pairs() {
            let zeros = u16::from_le_bytes(words::pair_at(others, at).map(words::zeros));
            pattern.zeros |= u64::from(zeros) << at;
        }
        pattern.zeros &= pattern.masked();
        Some((pattern, others))
    }

    /// Appends those of the `others` that the pattern does not give.
    #[inline(always)]
    pub fn put_rest(&self, others: &[u8], out: &mut Vec<u8>) {
        for at in self.pairs() {
            let ([low, high], masks) = (words::pair_at(others, at), self.given_at(at));
            words::put(out, low, masks[0]);
            words::put(out, high, masks[1]);
        }
        if self.other_count() > MASKED_BYTES {
            out.extend_from_slice(&others[MASKED_BYTES..self.other_count()]);
        }
    }

    /// Appends the byte string behind its length, as a record has it.
    #[inline(always)]
    pub fn join(&self, rest: &mut &[u8], out: &mut Vec<u8>) -> Option<()> {
        let [a, b, c, d] = self.length.to_le_bytes();
        let end = out.len().wrapping_add(4).wrapping_add(self.length as usize);
        out.extend_from_slice(&[a, b, c, d, self.first]);
        for at in self.pairs() {
            let [low, high] = self.given_at(at);
            let pair = [words::take(rest, low)?, words::take(rest, high)?];
            out.extend_from_slice(pair.map(u64::to_le_bytes).as_flattened());
        }
        if self.other_count() > MASKED_BYTES {
            out.extend_from_slice(rest.split_off(..self.other_count() - MASKED_BYTES)?);
        }
        out.truncate(end);
        Some(())
    }

    #[inline(always)]
    fn other_count(&self) -> usize {
        self.length.saturating_sub(1) as usize
    }

    /// Where each 16 of the masked bytes begin. Most strings need one such pair of words, so all get one.
    #[inline(always)]
    fn pairs(&self) -> impl Iterator<Item = usize> + use<> {
        (0..self.other_count().clamp(1, MASKED_BYTES).div_ceil(16)).map(|pair| 16 * pair)
    }

    /// One bit for each of the string's masked bytes.
    #[inline(always)]
    fn masked(&self) -> u64 {
        !u64::MAX.unbounded_shl(self.length.saturating_sub(1))
    }

    /// The masks of those among 16 bytes that a packed action holds.
    #[inline(always)]
    fn given_at(&self, at: usize) -> [u8; 2] {
        (((!self.zeros & self.masked()) >> at) as u16).to_le_bytes()
    }

    #[inline(always)]
    fn id(self) -> u128 {
        u128::from(self.zeros) << 64 | u128::from(self.length) << 8 | u128::from(self.first)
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
