//! Numbers as bits, highest bit first.

use crate::SceneError;

/// Every value is below 2 to this power, as an id is.
const VALUE_BITS: u32 = 24;
/// Of a count of bits.
const LENGTH_BITS: u32 = 5;

/// How a series of values is written: the lowest bits of each, and then perhaps the rest of each in unary (Rice coding).
#[derive(Clone, Copy)]
pub struct Code {
    pub low_bits: u32,
    pub has_high: bool,
    /// Of all the values.
    pub total_bits: usize,
}

impl Code {
    pub fn fixed(count: usize, greatest: u32) -> Self {
        let low_bits = bit_length(greatest);
        Self { low_bits, has_high: false, total_bits: count * low_bits as usize }
    }

    /// For values of which most are small. `total_bits` is close, but not exact.
    pub fn rice(count: usize, sum: u64) -> Self {
        let low_bits = bit_length((sum / count.max(1) as u64) as u32).saturating_sub(1);
        // Shifting a value drops just under a half on average.
        let dropped = (count as u64 * ((1 << low_bits) - 1) / 2).min(sum);
        let high_bits = ((sum - dropped) >> low_bits) as usize;
        Self { low_bits, has_high: true, total_bits: count * (low_bits as usize + 1) + high_bits }
    }

    pub fn shorter(self, other: Self) -> Self {
        if other.total_bits < self.total_bits { other } else { self }
    }

    pub fn best_for(values: impl ExactSizeIterator<Item = u32>) -> Self {
        let count = values.len();
        let (all, sum) = values.fold((0, 0), |(all, sum), it| (all | it, sum + u64::from(it)));
        Self::fixed(count, all).shorter(Self::rice(count, sum))
    }
}

fn bit_length(value: u32) -> u32 {
    u32::BITS - value.leading_zeros()
}

#[derive(Default)]
pub struct Writer {
    bytes: Vec<u8>,
    /// The lowest `pending_count` bits are not yet in `bytes`.
    pending: u64,
    pending_count: u32,
}

impl Writer {
    /// At most 32 bits, which hold all of `value`.
    #[inline]
    pub fn bits(&mut self, count: u32, value: u32) {
        self.pending = self.pending << count | u64::from(value);
        self.pending_count += count;
        if self.pending_count >= 32 {
            self.pending_count -= 32;
            let word = (self.pending >> self.pending_count) as u32;
            self.bytes.extend_from_slice(&word.to_be_bytes());
        }
    }

    pub fn flag(&mut self, is_set: bool) {
        self.bits(1, is_set.into());
    }

    pub fn number(&mut self, value: u32) {
        self.bits(LENGTH_BITS, bit_length(value));
        self.bits(bit_length(value), value);
    }

    pub fn series(&mut self, code: Code, values: impl Iterator<Item = u32> + Clone) {
        let Code { low_bits, has_high, .. } = code;
        self.bits(LENGTH_BITS, low_bits);
        self.flag(has_high);
        if low_bits > 0 {
            values.clone().for_each(|value| self.bits(low_bits, value & ((1 << low_bits) - 1)));
        }
        if has_high {
            for mut zeros in values.map(|value| value >> low_bits) {
                while zeros >= 32 {
                    self.bits(32, 0);
                    zeros -= 32;
                }
                self.bits(zeros + 1, 1);
            }
        }
    }

    pub fn finish(mut self) -> Vec<u8> {
        let word = (self.pending << (32 - self.pending_count)) as u32;
        self.bytes.extend(&word.to_be_bytes()[..self.pending_count.div_ceil(8) as usize]);
        self.bytes
    }
}

pub struct Reader<'a> {
    bytes: &'a [u8],
    /// In bits.
    at: usize,
}

impl<'a> Reader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, at: 0 }
    }

    /// The next 57 bits or more, with zeros beyond the end.
    #[inline]
    fn peek(&self) -> u64 {
        let rest = &self.bytes[self.at / 8..];
        let word = rest.first_chunk().copied().unwrap_or_else(|| {
            let mut word = [0; 8];
            word[..rest.len()].copy_from_slice(rest);
            word
        });
        u64::from_be_bytes(word) << (self.at % 8)
    }

    fn expect(&self, bit_count: usize) -> Result<(), SceneError> {
        if self.at + bit_count <= 8 * self.bytes.len() { Ok(()) } else { Err(SceneError) }
    }

    #[inline]
    fn take(&mut self, count: u32) -> u32 {
        let value = (self.peek() >> 1 >> (63 - count)) as u32;
        self.at += count as usize;
        value
    }

    pub fn bits(&mut self, count: u32) -> Result<u32, SceneError> {
        self.expect(count as usize)?;
        Ok(self.take(count))
    }

    pub fn flag(&mut self) -> Result<bool, SceneError> {
        Ok(self.bits(1)? == 1)
    }

    fn length(&mut self) -> Result<u32, SceneError> {
        Some(self.bits(LENGTH_BITS)?).filter(|&length| length <= VALUE_BITS).ok_or(SceneError)
    }

    pub fn number(&mut self) -> Result<u32, SceneError> {
        let length = self.length()?;
        self.bits(length)
    }

    /// Replaces `values`, and returns whether they had high parts. The caller bounds `count`.
    pub fn series(&mut self, count: usize, values: &mut Vec<u32>) -> Result<bool, SceneError> {
        let (low_bits, has_high) = (self.length()?, self.flag()?);
        self.expect(count * low_bits as usize)?;
        values.clear();
        match low_bits {
            0 => values.resize(count, 0),
            _ => values.extend((0..count).map(|_| self.take(low_bits))),
        }
        if has_high {
            self.add_high_parts(low_bits, values)?;
        }
        Ok(has_high)
    }

    fn add_high_parts(&mut self, low_bits: u32, values: &mut [u32]) -> Result<(), SceneError> {
        const WINDOW: usize = 56;
        // Reversed, so that each one is found and cleared in a cycle or two.
        let ones_at = |reader: &Self| reader.peek().reverse_bits() & ((1 << WINDOW) - 1);
        let (mut ones, mut start) = (ones_at(self), self.at);
        for value in values {
            while ones == 0 {
                self.expect(WINDOW)?;
                self.at += WINDOW;
                ones = ones_at(self);
            }
            let end = self.at + ones.trailing_zeros() as usize;
            ones &= ones - 1;
            let high = end - std::mem::replace(&mut start, end + 1);
            if high >> (VALUE_BITS - low_bits) != 0 {
                return Err(SceneError);
            }
            *value |= (high as u32) << low_bits;
        }
        self.at = start;
        Ok(())
    }

    /// Only the spare bits of a last byte may be left.
    pub fn finish(self) -> Result<(), SceneError> {
        if self.at.div_ceil(8) == self.bytes.len() { Ok(()) } else { Err(SceneError) }
    }
}
