//! Takes the zeros out of eight bytes and puts them back, without a branch, since no processor can
//! foresee where they are. Bit `i` of a mask stands for byte `i` of a little-endian word.

/// For one mask. Each of its bytes moves down by as many places as there are others below it: first by one
/// place, then by two, then by four, as the bits of that number say. These are the bytes that take each step.
#[derive(Clone, Copy)]
struct Moves {
    bytes: u64,
    steps: [u64; 3],
    count: usize,
}

static MOVES: [Moves; 256] = {
    let (mut all, mut at) = ([Moves { bytes: 0, steps: [0; 3], count: 0 }; 256], 0);
    while at < 8 * 256 {
        let (mask, place) = (at / 8, at % 8);
        if mask >> place & 1 == 1 {
            let (distance, moves) = (place - all[mask].count, &mut all[mask]);
            moves.bytes |= 0xff << (8 * place);
            moves.count += 1;
            let mut step = 0;
            while step < 3 {
                let from = place - distance % (1 << step);
                moves.steps[step] |= (0xff * (distance as u64 >> step & 1)) << (8 * from);
                step += 1;
            }
        }
        at += 1;
    }
    all
};

/// The 16 bytes from `at` on, with zeros for any beyond the end.
#[inline(always)]
pub(super) fn pair_at(bytes: &[u8], at: usize) -> [u64; 2] {
    [word_at(bytes, at), word_at(bytes, at + 8)]
}

#[inline(always)]
fn word_at(bytes: &[u8], at: usize) -> u64 {
    let bytes = bytes.get(at..).unwrap_or_default();
    let short = || bytes.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte));
    bytes.first_chunk().map_or_else(short, |&whole| u64::from_le_bytes(whole))
}

/// The mask of the bytes that are zero.
#[inline(always)]
pub(super) fn zeros(word: u64) -> u8 {
    const LOW_BITS: u64 = 0x7f7f_7f7f_7f7f_7f7f;
    let top_bits = !((word & LOW_BITS).wrapping_add(LOW_BITS) | word | LOW_BITS);
    ((top_bits >> 7).wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8
}

/// Appends those bytes of the word that the mask names.
#[inline(always)]
pub(super) fn put(out: &mut Vec<u8>, word: u64, mask: u8) {
    let Moves { bytes, steps, count } = &MOVES[usize::from(mask)];
    let (mut word, end) = (word & bytes, out.len().wrapping_add(*count));
    for (step, moving) in steps.iter().enumerate() {
        word = word & !moving | (word & moving) >> (8 << step);
    }
    out.extend_from_slice(&word.to_le_bytes());
    out.truncate(end);
}

/// The reverse, with zeros for the other bytes.
#[inline(always)]
pub(super) fn take(rest: &mut &[u8], mask: u8) -> Option<u64> {
    let Moves { bytes, steps, count } = &MOVES[usize::from(mask)];
    let mut word = word_at(rest, 0);
    *rest = rest.get(*count..)?;
    for (step, moving) in steps.iter().enumerate().rev() {
        word = word & !moving | word << (8 << step) & moving;
    }
    Some(word & bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn zeros_in_any_places_go_and_come_back() {
        for mask in 0..=u8::MAX {
            let values = [1, 0x7f, 0x80, 0x81, 0xff, 2, 0x40, 0xfe];
            let bytes: [u8; 8] = std::array::from_fn(|at| values[at] * (mask >> at & 1));
            let (word, mut out) = (u64::from_le_bytes(bytes), Vec::new());
            assert_eq!(zeros(word), !mask);
            put(&mut out, word, mask);
            assert_eq!(out, Vec::from_iter(bytes.into_iter().filter(|&byte| byte != 0)));
            for after in [&[][..], &[9; 8]] {
                let mut rest = &[&out, after].concat()[..];
                assert_eq!((take(&mut rest, mask), rest), (Some(word), after));
            }
            assert!(out.pop().is_none() || take(&mut &out[..], mask).is_none());
        }
    }
}
