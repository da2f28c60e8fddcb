//! BLAKE3's compression of many inputs side by side, each with its own length, counter and flags.
//!
//! The library's lanes take only whole blocks, equally many in each, which leaves the last block of
//! nearly every short input to be hashed alone at many times the cost (journal/hashing-in-lanes.md).
//! Here the rounds are plain Rust in a loop over the lanes, which the compiler turns into the vector
//! instructions of each processor. Only the loading of blocks is written apart for x86-64.

#[cfg(target_arch = "x86_64")]
mod x86;

use super::Hash;
use blake3::{
    BLOCK_LEN, CHUNK_LEN, IncrementCounter,
    platform::{Platform, words_from_le_bytes_32},
};
use smallvec::SmallVec;
use std::array::from_fn;
use zerocopy::{IntoBytes, transmute_ref};

// BLAKE3's flags: on a chunk's first block, on its last, on a parent, on the last of a whole input, and on all.
const START: u8 = 1;
const END: u8 = 2;
const PARENT: u8 = 4;
const ROOT: u8 = 8;
const KEYED: u8 = 16;

const IV: [u32; 4] = [0x6a09_e667, 0xbb67_ae85, 0x3c6e_f372, 0xa54f_f53a];
const BLOCKS_MAX: usize = CHUNK_LEN / BLOCK_LEN;

/// A chunk of up to 1 KiB, or the two chaining values under a parent.
#[derive(Clone, Copy)]
pub struct Job<'a> {
    bytes: &'a [u8],
    number: u32,
    first_flags: u8,
    last_flags: u8,
}

impl<'a> Job<'a> {
    #[inline]
    pub fn chunk(input: &'a [u8], number: usize) -> Self {
        let rest = &input[number * CHUNK_LEN..];
        Self {
            bytes: &rest[..rest.len().min(CHUNK_LEN)],
            number: number.try_into().expect("no input has 4 TiB"),
            first_flags: START,
            last_flags: if input.len() <= CHUNK_LEN { END | ROOT } else { END },
        }
    }

    pub fn parent(children: &'a [Hash; 2], is_root: bool) -> Self {
        let last_flags = if is_root { ROOT } else { 0 };
        Self { bytes: Hash::joined(children), number: 0, first_flags: PARENT, last_flags }
    }

    #[inline]
    fn block_count(&self) -> usize {
        self.bytes.len().div_ceil(BLOCK_LEN).max(1)
    }
}

/// The chaining value of each job, which for a root is the hash.
pub type Kernel = fn(key: &[u8; 32], jobs: &[Job]) -> Vec<Hash>;

/// Those that this processor can run, the quickest first.
pub fn kernels() -> impl Iterator<Item = Kernel> {
    let kernels = [portable as Kernel].into_iter();
    #[cfg(target_arch = "x86_64")]
    let kernels = x86::kernels().chain(kernels);
    kernels
}

/// A tree's nodes are just what the library's own lanes take, and those need no sorting.
pub fn hash_nodes(key: &[u8; 32], families: &[[Hash; 4]], hashes: &mut [Hash]) {
    assert_eq!(families.len(), hashes.len());
    // Its assembly reads up to 48 bytes past any input but the last, so they must lie end to end.
    let inputs: SmallVec<[&[u8; 128]; 16]> = families.iter().map(|it| transmute_ref!(it)).collect();
    let (key, same, out) =
        (words_from_le_bytes_32(key), IncrementCounter::No, hashes.as_mut_bytes());
    Platform::detect().hash_many(&inputs, &key, 0, same, KEYED, START, END | ROOT, out);
}

fn portable(key: &[u8; 32], jobs: &[Job]) -> Vec<Hash> {
    run::<8>(key, jobs, |inputs, offset, words| {
        for (lane, input) in inputs.iter().enumerate() {
            for (word, bytes) in words.iter_mut().zip(block(input, offset).as_chunks().0) {
                word[lane] = u32::from_le_bytes(*bytes);
            }
        }
    })
}

/// The block of `input` that begins at `offset`, padded with zeros.
#[inline(always)]
fn block(input: &[u8], offset: usize) -> [u8; BLOCK_LEN] {
    let rest = &input[offset.min(input.len())..];
    rest.first_chunk().copied().unwrap_or_else(|| {
        let mut block = [0; BLOCK_LEN];
        block[..rest.len()].copy_from_slice(rest);
        block
    })
}

/// Each inner array has one word for each lane.
#[repr(C, align(64))]
struct Lanes<const N: usize> {
    words: [[u32; N]; 16],
    values: [[u32; N]; 8],
    lengths: [u32; N],
    numbers: [u32; N],
    first_flags: [u32; N],
    last_flags: [u32; N],
}

/// `load` fills in the words of each lane's [`block`] at an offset.
#[inline(always)]
fn run<const N: usize>(
    key: &[u8; 32],
    jobs: &[Job],
    load: impl Fn(&[&[u8]; N], usize, &mut [[u32; N]; 16]),
) -> Vec<Hash> {
    let mut hashes = vec![Hash::EMPTY; jobs.len()];
    let mut inputs = [&key[..0]; N];
    let mut lanes = Lanes {
        words: [[0; N]; 16],
        values: [[0; N]; 8],
        lengths: [0; N],
        numbers: [0; N],
        first_flags: [0; N],
        last_flags: [0; N],
    };
    for group in longest_first(jobs).chunks(N) {
        for (value, bytes) in lanes.values.iter_mut().zip(key.as_chunks().0) {
            *value = [u32::from_le_bytes(*bytes); N];
        }
        for (lane, &at) in (0..N).zip(group) {
            let Job { bytes, number, first_flags, last_flags } = jobs[at];
            inputs[lane] = bytes;
            lanes.lengths[lane] = bytes.len() as u32;
            lanes.numbers[lane] = number;
            lanes.first_flags[lane] = first_flags.into();
            lanes.last_flags[lane] = last_flags.into();
        }
        for offset in (0..jobs[group[0]].block_count()).map(|block| block * BLOCK_LEN) {
            load(&inputs, offset, &mut lanes.words);
            lanes.compress(offset as u32);
        }
        for (lane, &at) in (0..N).zip(group) {
            for (bytes, value) in hashes[at].0.as_chunks_mut().0.iter_mut().zip(&lanes.values) {
                *bytes = value[lane].to_le_bytes();
            }
        }
    }
    hashes
}

/// The jobs' places, in a counting sort. Lanes that run together then end together.
fn longest_first(jobs: &[Job]) -> Vec<usize> {
    if jobs.is_sorted_by(|a, b| a.block_count() >= b.block_count()) {
        return (0..jobs.len()).collect();
    }
    let mut starts = [0; BLOCKS_MAX + 1];
    jobs.iter().for_each(|job| starts[job.block_count() - 1] += 1);
    (0..BLOCKS_MAX).rev().for_each(|count| starts[count] += starts[count + 1]);
    let mut order = vec![0; jobs.len()];
    for (at, job) in jobs.iter().enumerate() {
        let start = &mut starts[job.block_count()];
        order[*start] = at;
        *start += 1;
    }
    order
}

impl<const N: usize> Lanes<N> {
    /// Adds the block at `offset` to the value of each lane that has one. The compiler vectorizes this
    /// loop only while its body has no loop, call or branch. `examples/costs.rs` shows if it did.
    #[inline(always)]
    fn compress(&mut self, offset: u32) {
        for lane in 0..N {
            let only_if = |condition: bool, word: u32| word & u32::from(condition).wrapping_neg();
            let left = self.lengths[lane].saturating_sub(offset);
            let flags = u32::from(KEYED)
                | only_if(offset == 0, self.first_flags[lane])
                | only_if(left <= BLOCK_LEN as u32, self.last_flags[lane]);
            let last_row = [self.numbers[lane], 0, left.min(BLOCK_LEN as u32), flags];
            let old: [u32; 8] = from_fn(|at| self.values[at][lane]);
            let mut state = [0; 16];
            state[..8].copy_from_slice(&old);
            state[8..12].copy_from_slice(&IV);
            state[12..].copy_from_slice(&last_row);
            let words = &mut from_fn(|at| self.words[at][lane]);
            round(&mut state, words);
            round(&mut state, words);
            round(&mut state, words);
            round(&mut state, words);
            round(&mut state, words);
            round(&mut state, words);
            round(&mut state, words);
            let has_block = (left > 0) | (offset == 0);
            for (at, old) in old.into_iter().enumerate() {
                self.values[at][lane] = old ^ only_if(has_block, old ^ state[at] ^ state[at + 8]);
            }
        }
    }
}

/// Mixes the columns and the diagonals, and permutes the words for the next round.
#[inline(always)]
fn round(state: &mut [u32; 16], words: &mut [u32; 16]) {
    let [a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p] = *words;
    mix(state, [0, 4, 8, 12], a, b);
    mix(state, [1, 5, 9, 13], c, d);
    mix(state, [2, 6, 10, 14], e, f);
    mix(state, [3, 7, 11, 15], g, h);
    mix(state, [0, 5, 10, 15], i, j);
    mix(state, [1, 6, 11, 12], k, l);
    mix(state, [2, 7, 8, 13], m, n);
    mix(state, [3, 4, 9, 14], o, p);
    *words = [c, g, d, k, h, a, e, n, b, l, m, f, j, o, p, i];
}

/// The function G of BLAKE3's specification.
#[inline(always)]
fn mix(state: &mut [u32; 16], [a, b, c, d]: [usize; 4], x: u32, y: u32) {
    for (word, first, second) in [(x, 16, 12), (y, 8, 7)] {
        state[a] = state[a].wrapping_add(word).wrapping_add(state[b]);
        state[d] = (state[d] ^ state[a]).rotate_right(first);
        state[c] = state[c].wrapping_add(state[d]);
        state[b] = (state[b] ^ state[c]).rotate_right(second);
    }
}
