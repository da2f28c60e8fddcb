//! New bytes as their difference from old ones: runs that are copied, and runs that are spelled out.
//!
//! A run begins with twice its length, plus 1 if it is copied. Its offset in the old bytes follows,
//! or else its own bytes. Unlike a compressor's output, two patches can be joined into one without
//! the old bytes, so a page's patch grows while the page stays on disk.

use crate::varint;
use smallvec::SmallVec;

/// Nothing longer is patched, which bounds what a damaged patch can allocate.
const BYTES_MAX: usize = 8 << 10;
/// A shorter copy saves nothing.
const COPY_MIN: usize = 6;
/// Moved bytes are looked for up to this far from where they were expected.
const REACH: usize = 48;

#[derive(Clone, Copy)]
enum Run<'a> {
    Copied { from: usize, length: usize },
    Spelled(&'a [u8]),
}

impl<'a> Run<'a> {
    fn take(patch: &mut &'a [u8]) -> Option<Self> {
        let head = varint::take(patch)?;
        Some(match head % 2 {
            1 => Self::Copied { from: varint::take(patch)?, length: head / 2 },
            _ => Self::Spelled(patch.split_off(..head / 2)?),
        })
    }

    fn len(self) -> usize {
        match self {
            Self::Copied { length, .. } => length,
            Self::Spelled(bytes) => bytes.len(),
        }
    }

    fn part(self, start: usize, end: usize) -> Self {
        match self {
            Self::Copied { from, .. } => Self::Copied { from: from + start, length: end - start },
            Self::Spelled(bytes) => Self::Spelled(&bytes[start..end]),
        }
    }

    fn goes_on_in(&self, next: &Self) -> bool {
        match (*self, *next) {
            (Self::Copied { from, length }, Self::Copied { from: next, .. }) => {
                from + length == next
            }
            (Self::Spelled(_), Self::Spelled(_)) => true,
            _ => false,
        }
    }
}

/// `None` if the patch is malformed, or reaches beyond `old`.
pub(crate) fn apply(old: &[u8], mut patch: &[u8]) -> Option<Vec<u8>> {
    let mut new = Vec::with_capacity(old.len());
    while !patch.is_empty() {
        new.extend_from_slice(match Run::take(&mut patch)? {
            Run::Copied { from, length } => old.get(from..)?.get(..length)?,
            Run::Spelled(bytes) => bytes,
        });
        if new.len() > BYTES_MAX {
            return None;
        }
    }
    Some(new)
}

/// Makes patches, in buffers that it uses again.
#[derive(Default)]
pub(crate) struct Differ {
    /// Where a copy begins in the new bytes, where in the old ones, and its length.
    copies: Vec<(usize, usize, usize)>,
    patch: Vec<u8>,
}

impl Differ {
    /// A patch that gives `new`, unless it would be longer than `length_max`. It is never empty.
    /// If `old` came of the patch `earlier`, it applies to the same bytes as that one did.
    pub fn patch(
        &mut self,
        (earlier, old): (Option<&[u8]>, &[u8]),
        new: &[u8],
        length_max: usize,
    ) -> Option<&[u8]> {
        if new.is_empty() || old.len().max(new.len()) > BYTES_MAX {
            return None;
        }
        self.find_copies(old, new, length_max)?;
        let (mut runs, mut done) = (SmallVec::<[Run; 32]>::new(), 0);
        for &(at, from, length) in &self.copies {
            runs.extend((done < at).then(|| Run::Spelled(&new[done..at])));
            match earlier {
                Some(earlier) => runs.extend(runs_within(earlier, from, from + length)),
                None => runs.push(Run::Copied { from, length }),
            }
            done = at + length;
        }
        runs.extend((done < new.len()).then(|| Run::Spelled(&new[done..])));

        self.patch.clear();
        for joined in runs.chunk_by(Run::goes_on_in) {
            let length: usize = joined.iter().map(|run| run.len()).sum();
            if let Run::Copied { from, .. } = joined[0] {
                varint::put(&mut self.patch, 2 * length + 1);
                varint::put(&mut self.patch, from);
                continue;
            }
            varint::put(&mut self.patch, 2 * length);
            for run in joined {
                if let Run::Spelled(bytes) = run {
                    self.patch.extend_from_slice(bytes);
                }
            }
        }
        (self.patch.len() <= length_max).then_some(&self.patch)
    }

    /// Gives up once more than `spelled_max` bytes were not found, so its time is linear.
    fn find_copies(&mut self, old: &[u8], new: &[u8], mut spelled_max: usize) -> Option<()> {
        self.copies.clear();
        let mut places = Places { by_hash: [0; 256], end: 0 };
        // Where the last copy ended, in the new bytes and in the old ones.
        let (mut done, mut old_done, mut at) = (0, 0, 0);
        while at + COPY_MIN <= new.len() {
            let expected = old_done + at - done;
            let start = new[at..].first_chunk::<4>();
            let found_at = |from: usize| {
                let old = old.get(from..).filter(|old| old.first_chunk() == start)?;
                let length = common_length(old, &new[at..]);
                (length >= COPY_MIN).then_some((from, length))
            };
            // Most changes overwrite a number and move nothing.
            let found = found_at(expected).or_else(|| {
                (at - done >= 8).then_some(())?;
                places.note(old, old_done.saturating_sub(REACH), expected + REACH);
                found_at(places.by_hash[hash(new[at..].first_chunk()?)].into())
            });
            let Some((from, length)) = found else {
                at += 1;
                spelled_max.checked_sub((at - done).saturating_sub(REACH))?;
                continue;
            };
            let before = old[..from].iter().rev().zip(new[done..at].iter().rev());
            let back = before.take_while(|(old, new)| old == new).count();
            spelled_max = spelled_max.checked_sub(at - back - done)?;
            self.copies.push((at - back, from - back, length + back));
            (at, done, old_done) = (at + length, at + length, from + length);
        }
        Some(())
    }
}

/// Where in the old bytes some word was last seen.
struct Places {
    by_hash: [u16; 256],
    end: usize,
}

impl Places {
    fn note(&mut self, old: &[u8], start: usize, end: usize) {
        let start = start.max(self.end);
        for (at, word) in (start..end).zip(old.get(start..).unwrap_or_default().array_windows()) {
            self.by_hash[hash(word)] = at as u16;
        }
        self.end = self.end.max(end);
    }
}

fn hash(word: &[u8; 8]) -> usize {
    (u64::from_le_bytes(*word).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as usize
}

#[inline(never)]
fn common_length(a: &[u8], b: &[u8]) -> usize {
    let chunks = a.as_chunks::<32>().0.iter().zip(b.as_chunks::<32>().0);
    let mut length = 32 * chunks.take_while(|(a, b)| a == b).count();
    for (a, b) in a[length..].as_chunks().0.iter().zip(b[length..].as_chunks().0) {
        let difference = u64::from_le_bytes(*a) ^ u64::from_le_bytes(*b);
        if difference != 0 {
            return length + difference.trailing_zeros() as usize / 8;
        }
        length += 8;
    }
    length + a[length..].iter().zip(&b[length..]).take_while(|(a, b)| a == b).count()
}

/// The runs that make this part of what `patch` gives.
fn runs_within(mut patch: &[u8], start: usize, end: usize) -> impl Iterator<Item = Run<'_>> {
    let mut next = 0;
    std::iter::from_fn(move || {
        while next < end {
            let (at, run) = (next, Run::take(&mut patch)?);
            next += run.len();
            if next > start {
                return Some(run.part(start.saturating_sub(at), end.min(next) - at));
            }
        }
        None
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use hollowmere_testing::Random;

    /// Few letters make many false leads.
    fn text(random: &mut Random, length_max: u32, letters: u32) -> Vec<u8> {
        (0..random.below(length_max)).map(|_| random.below(letters) as u8).collect()
    }

    #[test]
    fn a_patch_gives_the_newest_bytes_from_the_first_after_any_edits() {
        let (mut random, mut differ) = (Random(1), Differ::default());
        for round in 0..6_000 {
            let letters = [1, 2, 256][round % 3];
            let first = text(&mut random, 1 << (round % 13), letters);
            let (mut old, mut patch) = (first.clone(), None::<Vec<u8>>);
            for _ in 0..12 {
                let mut new = old.clone();
                for _ in 0..random.below(4) {
                    let start = random.below(new.len() as u32 + 1) as usize;
                    let end = new.len().min(start + random.below(70) as usize);
                    new.splice(start..end, text(&mut random, 70, letters));
                }
                let Some(next) = differ.patch((patch.as_deref(), &old), &new, usize::MAX) else {
                    assert!(new.is_empty());
                    break;
                };
                assert_eq!(apply(&first, next).as_ref(), Some(&new));
                (old, patch) = (new, Some(next.into()));
            }
        }
    }

    #[test]
    fn bytes_that_only_moved_are_not_spelled_and_new_ones_get_no_patch() {
        let (mut random, mut differ) = (Random(2), Differ::default());
        let [old, other] = [(); 2].map(|()| [0; 2_000].map(|_| random.below(256) as u8));
        let scrolled = [&old[..30], &other[..100], &old[30..1_900]].concat();
        assert!(differ.patch((None, &old), &scrolled, 110).is_some());
        assert!(differ.patch((None, &old), &other, 1_000).is_none());
    }

    #[test]
    fn a_damaged_patch_gives_little_or_nothing() {
        let mut random = Random(3);
        for _ in 0..100_000 {
            let new = apply(&[7; 4_096], &text(&mut random, 24, 256));
            assert!(new.is_none_or(|new| new.len() <= BYTES_MAX));
        }
        assert_eq!(apply(&[7; 4_096], &[0x81, 0x40, 0].repeat(3)), None);
    }
}
