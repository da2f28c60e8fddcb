//! A fuzzer's input, read as choices. Once it runs out, every choice is the honest one.

use parking_lot::Mutex;

#[derive(Clone, Copy)]
pub struct Script<'a>(pub &'a [u8]);

impl<'a> Script<'a> {
    /// Reads on in a script that tasks share.
    pub fn resume<T>(shared: &Mutex<Vec<u8>>, read: impl FnOnce(&mut Script) -> T) -> T {
        let mut left = shared.lock();
        let mut script = Script(&left);
        let (value, used) = (read(&mut script), left.len() - script.0.len());
        left.drain(..used);
        value
    }

    pub fn is_over(&self) -> bool {
        self.0.is_empty()
    }

    pub fn take(&mut self, most: usize) -> &'a [u8] {
        self.0.split_off(..most.min(self.0.len())).unwrap_or_default()
    }

    pub fn byte(&mut self) -> u8 {
        self.take(1).first().copied().unwrap_or(0)
    }

    pub fn bytes(&mut self) -> &'a [u8] {
        let length = self.byte();
        self.take(length.into())
    }

    pub fn below(&mut self, bound: usize) -> usize {
        let width = (usize::BITS - bound.saturating_sub(1).leading_zeros()).div_ceil(8);
        let number = (0..width).fold(0, |high, _| high << 8 | usize::from(self.byte()));
        number % bound.max(1)
    }

    pub fn pick<'b, T>(&mut self, items: &'b [T]) -> &'b T {
        &items[self.below(items.len())]
    }

    /// Small, or next to a power of two, where the bugs are.
    pub fn number(&mut self) -> u64 {
        match self.byte() {
            small @ ..128 => small.into(),
            large => {
                let power = 1u64.checked_shl(u32::from(large & 15) * 4 + 4).unwrap_or(0);
                power.wrapping_add(u64::from(large >> 4 & 7)).wrapping_sub(5)
            }
        }
    }

    /// A copy with up to three edits.
    pub fn spoil(&mut self, honest: &[u8]) -> Vec<u8> {
        let mut bytes = honest.to_vec();
        for _ in 0..self.byte() % 4 {
            self.edit(&mut bytes, true);
        }
        bytes
    }

    /// One edit that keeps the length.
    pub fn overwrite(&mut self, bytes: &mut [u8]) {
        let mut edited = bytes.to_vec();
        self.edit(&mut edited, false);
        bytes.copy_from_slice(&edited);
    }

    fn edit(&mut self, bytes: &mut Vec<u8>, may_resize: bool) {
        let kind = self.byte();
        // Tags and lengths gather at both ends.
        let at = match kind >> 6 {
            0 => self.below(bytes.len().min(256)),
            1 => bytes.len() - self.below(bytes.len().min(256) + 1),
            _ => self.below(bytes.len()),
        };
        let old = &bytes[at..];
        let new = match kind % if may_resize { 12 } else { 8 } {
            0 => vec![self.byte()],
            1 => vec![old.first().unwrap_or(&0).wrapping_add(self.byte() % 8).wrapping_sub(4)],
            2 => self.number().to_le_bytes()[..2].to_vec(),
            3 => self.number().to_le_bytes()[..4].to_vec(),
            4 | 5 => self.number().to_le_bytes().to_vec(),
            6 => {
                bytes[self.below(bytes.len())..].iter().take(self.byte().into()).copied().collect()
            }
            7 => self.bytes().to_vec(),
            8 => return bytes.truncate(at),
            9 => return drop(bytes.splice(at..at, self.bytes().iter().copied())),
            10 => return drop(bytes.drain(at..bytes.len().min(at + usize::from(self.byte())))),
            _ => return *bytes = self.bytes().to_vec(),
        };
        bytes[at..].iter_mut().zip(new).for_each(|(old, new)| *old = new);
    }
}
