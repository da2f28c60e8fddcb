//! What the rows of a table have beyond its columns, which is mostly text.

use super::bits::{Code, Reader, Writer};
use crate::SceneError;
use std::{cmp::Reverse, ops::Range};

/// Fewer letters do not pay for an alphabet.
const ALPHABET_LETTERS_MIN: usize = 96;

/// None of `tails` is empty, and there is at least one.
pub fn write(out: &mut Writer, tails: &[&[u8]]) {
    // A repeat is missed if another tail took its slot meanwhile, so no input can make the search long.
    let (mut slots, mut spelled, mut letters) = ([0u32; 256], Vec::<&[u8]>::new(), Vec::new());
    let repeats = Vec::from_iter(tails.iter().map(|&tail| {
        let slot = &mut slots[slot_of(tail)];
        if slot.checked_sub(1).is_some_and(|earlier| spelled[earlier as usize] == tail) {
            return *slot;
        }
        spelled.push(tail);
        letters.extend_from_slice(tail);
        *slot = spelled.len() as u32;
        0
    }));
    out.series(Code::best_for(repeats.iter().copied()), repeats.iter().copied());

    let alphabet = alphabet_of(&letters);
    out.bits(8, alphabet.len() as u32);
    if !alphabet.is_empty() {
        let mut ranks = [0; 256];
        for (&letter, rank) in alphabet.iter().zip(0..=u8::MAX) {
            out.bits(8, letter.into());
            ranks[usize::from(letter)] = rank;
        }
        letters.iter_mut().for_each(|letter| *letter = ranks[usize::from(*letter)]);
    }
    let values = letters.iter().map(|&letter| u32::from(letter));
    out.series(Code::best_for(values.clone()), values);
}

fn slot_of(tail: &[u8]) -> usize {
    let bytes = tail.iter().take(8).fold(tail.len() as u64, |all, &it| all << 7 ^ u64::from(it));
    (bytes.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as usize
}

/// The most frequent letter first. Empty if the letters had better stand for themselves.
fn alphabet_of(letters: &[u8]) -> Vec<u8> {
    if letters.len() < ALPHABET_LETTERS_MIN {
        return Vec::new();
    }
    let mut counts = [0u32; 256];
    letters.iter().for_each(|&letter| counts[usize::from(letter)] += 1);
    let mut alphabet = Vec::from_iter((0..=u8::MAX).filter(|&it| counts[usize::from(it)] > 0));
    alphabet.sort_unstable_by_key(|&letter| (Reverse(counts[usize::from(letter)]), letter));
    if alphabet.len() < 256.min(letters.len() / 3) { alphabet } else { Vec::new() }
}

/// Returns the letters that were spelled out, and where among them each tail lies. The caller bounds the `lengths`.
pub fn read(
    bits: &mut Reader,
    lengths: &[usize],
    values: &mut Vec<u32>,
) -> Result<(Vec<u8>, Vec<Range<usize>>), SceneError> {
    let (mut spelled, mut tails, mut end) = (Vec::<Range<usize>>::new(), Vec::new(), 0);
    bits.series(lengths.len(), values)?;
    for (&length, &repeat) in lengths.iter().zip(&*values) {
        if repeat == 0 {
            end += length;
            spelled.push(end - length..end);
        }
        let tail = if repeat == 0 { spelled.last() } else { spelled.get(repeat as usize - 1) };
        tails.push(tail.filter(|tail| tail.len() == length).ok_or(SceneError)?.clone());
    }
    let alphabet: Vec<u8> = match bits.bits(8)? {
        0 => (0..=u8::MAX).collect(),
        count => (0..count).map(|_| Ok(bits.bits(8)? as u8)).collect::<Result<_, _>>()?,
    };
    bits.series(end, values)?;
    if values.iter().max().is_some_and(|&rank| rank as usize >= alphabet.len()) {
        return Err(SceneError);
    }
    Ok((values.iter().map(|&rank| alphabet[rank as usize]).collect(), tails))
}
