//! One byte of every row in a table, as its difference from a guess.

use super::{
    COLUMN_BITS,
    bits::{Code, Reader, Writer},
};
use crate::SceneError;

/// A guess is chosen on so many rows.
const SAMPLE_ROWS: usize = 32;
/// How many of the columns that vary before it are tried as a guess for one.
const EARLIER_COLUMNS_TRIED: usize = 3;

/// The first bytes of some rows, column after column: as they are, and as the player holds them, or else zeros.
#[derive(Default)]
pub struct Columns {
    row_count: usize,
    new: Vec<u8>,
    old: Vec<u8>,
    /// A scratch column.
    misses: Vec<u8>,
}

#[derive(Clone, Copy)]
enum Guess {
    Zero,
    Old,
    /// How an earlier column's byte has changed. A text's length follows its entry's so.
    Change(usize),
    /// The negative of that. A walk's start follows its goal so.
    Return(usize),
}

#[derive(Clone, Copy)]
pub struct Plan {
    guess: Guess,
    base: u8,
    code: Code,
}

impl Plan {
    pub fn total_bits(&self) -> usize {
        self.code.total_bits
    }

    fn of(guess: Guess, misses: &[u8]) -> Self {
        let (count, first) = (misses.len(), misses[0]);
        let steps = misses.iter().map(|miss| miss.wrapping_sub(first) as i8);
        let (least, greatest) = (steps.clone().fold(0, i8::min), steps.clone().fold(0, i8::max));
        let code = Code::fixed(count, greatest.abs_diff(least).into());
        let fixed = Self { guess, base: first.wrapping_add_signed(least), code };
        if code.low_bits <= 1 {
            return fixed;
        }
        let sum = steps.fold(0i32, |sum, step| sum.wrapping_add(step.into()));
        let mean = (2 * sum + count as i32).div_euclid(2 * count as i32);
        let base = first.wrapping_add(mean as u8);
        let folded = misses.iter().map(|miss| fold(miss.wrapping_sub(base)));
        let code = Code::rice(count, folded.fold(0, u32::wrapping_add).into());
        if code.total_bits < fixed.total_bits() { Self { guess, base, code } } else { fixed }
    }
}

/// 0, -1, 1, -2 and so on become 0, 1, 2, 3.
#[inline]
fn fold(step: u8) -> u32 {
    (step << 1 ^ (step as i8 >> 7) as u8).into()
}

#[inline]
fn unfold(value: u32) -> u8 {
    (value >> 1) as u8 ^ (value as u8 & 1).wrapping_neg()
}

impl Columns {
    /// Column 0 is the length of each sight, and `width` more follow.
    pub fn reset(&mut self, row_count: usize, width: usize) {
        self.row_count = row_count;
        for bytes in [&mut self.new, &mut self.old] {
            bytes.clear();
            bytes.resize(row_count * (1 + width), 0);
        }
    }

    pub fn set_old(&mut self, row: usize, sight: &[u8]) {
        scatter(&mut self.old[row..], self.row_count, sight);
    }

    pub fn set_new(&mut self, row: usize, sight: &[u8]) {
        scatter(&mut self.new[row..], self.row_count, sight);
    }

    pub fn lengths(&self) -> &[u8] {
        &self.new[..self.row_count]
    }

    #[inline]
    pub fn copy_row(&self, row: usize, cells: &mut [u8]) {
        let mut at = row;
        for cell in cells {
            *cell = self.new[at];
            at += self.row_count;
        }
    }

    /// `None` for a column that is as the player holds it.
    pub fn plan(&mut self, has_old: bool) -> Vec<Option<Plan>> {
        let (count, mut varying) = (self.row_count, Vec::new());
        let columns = 0..self.new.len() / count;
        Vec::from_iter(columns.map(|column| {
            let rows = column * count..(column + 1) * count;
            let bytes = &self.new[rows.clone()];
            if *bytes == self.old[rows] {
                return None;
            }
            if bytes[1..] == bytes[..count - 1] {
                return Some(Plan::of(Guess::Zero, &bytes[..1]));
            }
            let plain = Plan::of(Guess::Zero, bytes);
            // Of new rows, only the lengths have been seen to tell of another column.
            let earlier = varying.iter().rev().filter(|&&it| has_old || it == 0);
            let earlier = earlier.take(EARLIER_COLUMNS_TRIED);
            let guesses = earlier.flat_map(|&it| [Guess::Change(it), Guess::Return(it)]);
            let guesses = has_old.then_some(Guess::Old).into_iter().chain(guesses);
            let sampled = guesses.map(|it| self.try_guess(column, it, count.min(SAMPLE_ROWS)));
            let best = match sampled.min_by_key(Plan::total_bits) {
                Some(best) if count > SAMPLE_ROWS => {
                    Some(self.try_guess(column, best.guess, count))
                }
                best => best,
            };
            varying.push(column);
            let pays =
                |best: &Plan| best.total_bits() + (COLUMN_BITS as usize) < plain.total_bits();
            Some(best.filter(pays).unwrap_or(plain))
        }))
    }

    fn try_guess(&mut self, column: usize, guess: Guess, row_count: usize) -> Plan {
        self.find_misses(column, guess, row_count);
        Plan::of(guess, &self.misses)
    }

    fn find_misses(&mut self, column: usize, guess: Guess, row_count: usize) {
        self.guess(column, guess, row_count);
        let bytes = &self.new[column * self.row_count..];
        self.misses.iter_mut().zip(bytes).for_each(|(it, byte)| *it = byte.wrapping_sub(*it));
    }

    /// Leaves the guesses for the first rows in `misses`.
    fn guess(&mut self, column: usize, guess: Guess, row_count: usize) {
        let rows = |column: usize| column * self.row_count..column * self.row_count + row_count;
        let pairs = |column| self.new[rows(column)].iter().zip(&self.old[rows(column)]);
        self.misses.clear();
        match guess {
            Guess::Zero => self.misses.resize(row_count, 0),
            Guess::Old => self.misses.extend_from_slice(&self.old[rows(column)]),
            Guess::Change(it) => self.misses.extend(pairs(it).map(|(a, b)| a.wrapping_sub(*b))),
            Guess::Return(it) => self.misses.extend(pairs(it).map(|(a, b)| b.wrapping_sub(*a))),
        }
    }

    pub fn write(&mut self, out: &mut Writer, column: usize, plan: Option<Plan>) {
        out.flag(plan.is_some());
        let Some(Plan { guess, base, code }) = plan else { return };
        match guess {
            Guess::Zero => out.bits(2, 0),
            Guess::Old => out.bits(2, 1),
            Guess::Change(earlier) => out.bits(2 + COLUMN_BITS, 2 << COLUMN_BITS | earlier as u32),
            Guess::Return(earlier) => out.bits(2 + COLUMN_BITS, 3 << COLUMN_BITS | earlier as u32),
        }
        out.bits(8, base.into());
        self.find_misses(column, guess, if code.total_bits == 0 { 0 } else { self.row_count });
        let steps = self.misses.iter().map(|miss| miss.wrapping_sub(base));
        match code.has_high {
            true => out.series(code, steps.map(fold)),
            false => out.series(code, steps.map(u32::from)),
        }
    }

    /// All columns, once the old bytes are set.
    pub fn read(&mut self, bits: &mut Reader, values: &mut Vec<u32>) -> Result<(), SceneError> {
        self.new.copy_from_slice(&self.old);
        for column in 0..self.new.len() / self.row_count {
            if !bits.flag()? {
                continue;
            }
            let guess = match bits.bits(2)? {
                0 => Guess::Zero,
                1 => Guess::Old,
                kind => match bits.bits(COLUMN_BITS)? as usize {
                    later if later >= column => return Err(SceneError),
                    earlier if kind == 2 => Guess::Change(earlier),
                    earlier => Guess::Return(earlier),
                },
            };
            let (base, is_folded) = (bits.bits(8)? as u8, bits.series(self.row_count, values)?);
            self.guess(column, guess, self.row_count);
            let bytes = self.new[column * self.row_count..].iter_mut();
            for ((byte, guess), &value) in bytes.zip(&self.misses).zip(&*values) {
                let step = if is_folded { unfold(value) } else { value as u8 };
                *byte = guess.wrapping_add(base).wrapping_add(step);
            }
        }
        Ok(())
    }
}

/// Puts the sight's length and its bytes into every `stride`th cell, as far as there are cells.
#[inline]
fn scatter(cells: &mut [u8], stride: usize, sight: &[u8]) {
    cells[0] = sight.len() as u8;
    let mut at = 0;
    for &byte in sight {
        at += stride;
        let Some(cell) = cells.get_mut(at) else { break };
        *cell = byte;
    }
}
