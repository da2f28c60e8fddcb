//! How an instance's memory is made new again without copying all of it. No result depends on this method.
//!
//! Memory is divided into cards. Before a write, added code sets one byte in a second memory, which
//! the module's own code cannot name. That byte stands for a card, and for [`SPILL_BYTES`] after it.
//! The spill lets a mark add the cards of an address and of a constant offset, without their carry.

use crate::validate::{FIRST_PAGES_MAX, PAGE_BYTES, PAGES_MAX};
use std::ops::Range;

pub const SHIFT: u32 = 9;
pub const BYTES: usize = 1 << SHIFT;
/// An address may lie at the end of its card. An offset adds less than a card, and a store 8 bytes.
const SPILL_BYTES: usize = BYTES + 8;
/// Only the first memory is ever restored: an instance that has grown is thrown away.
const COUNT: usize = (FIRST_PAGES_MAX * PAGE_BYTES) as usize / BYTES;
/// Of the second memory. Marking traps only for an address at which the write would trap too.
pub const PAGES: u64 = (PAGES_MAX >> SHIFT) + 1;

/// The memory of a new instance.
pub struct Image {
    bytes: Vec<u8>,
    /// Outside this range it is all zeros.
    data: Range<usize>,
}

/// One bit for each card.
#[derive(Default)]
pub struct Marked([u64; COUNT / 64]);

impl Marked {
    /// For a write of the engine's.
    #[inline]
    pub fn add(&mut self, range: Range<usize>) {
        for card in range.start >> SHIFT..range.end.div_ceil(BYTES).min(COUNT) {
            self.0[card / 64] |= 1 << (card % 64);
        }
    }

    /// Adds the marks in the second memory, and clears them.
    #[inline]
    pub fn take_from(&mut self, marks: &mut [u8]) {
        for (line, bits) in marks[..COUNT].as_chunks_mut::<64>().0.iter_mut().zip(&mut self.0) {
            if line.iter().fold(0, |all, mark| all | mark) != 0 {
                // Each mark is 0 or 1, and the product gathers eight of them in its top byte.
                let gather = |word| u64::from_le_bytes(word).wrapping_mul(0x0102_0408_1020_4080);
                let words = line.as_chunks().0.iter();
                *bits |= words.rfold(0, |bits, &word| bits << 8 | gather(word) >> 56);
                *line = [0; 64];
            }
        }
    }
}

impl Image {
    pub fn new(bytes: Vec<u8>) -> Self {
        let start = bytes.iter().position(|&byte| byte != 0).unwrap_or(0);
        let end = bytes.iter().rposition(|&byte| byte != 0).map_or(0, |at| at + 1);
        Self { bytes, data: start..end }
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    #[inline]
    pub fn restore_marked(&self, memory: &mut [u8], Marked(marked): &Marked) {
        for (line, mut bits) in marked.iter().copied().enumerate() {
            while bits != 0 {
                let first = bits.trailing_zeros();
                let end = first + (bits >> first).trailing_ones();
                let address = |card: u32| (64 * line + card as usize) * BYTES;
                self.restore(memory, address(first)..address(end) + SPILL_BYTES);
                bits &= u64::MAX.unbounded_shl(end);
            }
        }
    }

    #[inline]
    fn restore(&self, memory: &mut [u8], range: Range<usize>) {
        let range = range.start.min(self.bytes.len())..range.end.min(self.bytes.len());
        if range.end <= self.data.start || range.start >= self.data.end {
            memory[range].fill(0);
        } else {
            memory[range.clone()].copy_from_slice(&self.bytes[range]);
        }
    }
}
