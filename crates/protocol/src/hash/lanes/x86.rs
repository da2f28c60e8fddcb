//! Loads blocks into the lanes of AVX-512 and AVX2. No byte beyond an input is read.

#![allow(unsafe_code)]

use super::{BLOCK_LEN, Hash, Job, Kernel, block, run};
use std::arch::x86_64::*;
use zerocopy::transmute;

pub fn kernels() -> impl Iterator<Item = Kernel> {
    let has_avx512 = is_x86_feature_detected!("avx512f")
        && is_x86_feature_detected!("avx512bw")
        && is_x86_feature_detected!("bmi2");
    // SAFETY: each is handed out only if the processor has the features that it enables.
    let all: [(bool, Kernel); 2] = [
        (has_avx512, |key, jobs| unsafe { avx512(key, jobs) }),
        (is_x86_feature_detected!("avx2"), |key, jobs| unsafe { avx2(key, jobs) }),
    ];
    all.into_iter().filter_map(|(is_there, kernel)| is_there.then_some(kernel))
}

#[target_feature(enable = "avx512f,avx512bw,bmi2")]
fn avx512(key: &[u8; 32], jobs: &[Job]) -> Vec<Hash> {
    run::<16>(key, jobs, |inputs, offset, words| {
        prefetch(inputs, offset);
        let mut rows = [_mm512_setzero_si512(); 16];
        for (row, input) in rows.iter_mut().zip(inputs) {
            let rest = &input[offset.min(input.len())..];
            let mask = _bzhi_u64(u64::MAX, rest.len().min(BLOCK_LEN) as u32);
            // SAFETY: the mask selects only bytes of `rest`, and the others are not accessed.
            *row = unsafe { _mm512_maskz_loadu_epi8(mask, rest.as_ptr().cast()) };
        }
        // Four perfect shuffles turn sixteen rows into columns.
        let low = _mm512_setr_epi32(0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
        let high = _mm512_add_epi32(low, _mm512_set1_epi32(8));
        for _ in 0..4 {
            let old = rows;
            for at in 0..8 {
                rows[2 * at] = _mm512_permutex2var_epi32(old[at], low, old[at + 8]);
                rows[2 * at + 1] = _mm512_permutex2var_epi32(old[at], high, old[at + 8]);
            }
        }
        *words = transmute!(rows);
    })
}

#[target_feature(enable = "avx2")]
fn avx2(key: &[u8; 32], jobs: &[Job]) -> Vec<Hash> {
    run::<8>(key, jobs, |inputs, offset, words| {
        prefetch(inputs, offset);
        let mut blocks = [[_mm_setzero_si128(); 4]; 8];
        for (quarters, input) in blocks.iter_mut().zip(inputs) {
            *quarters = transmute!(block(input, offset));
        }
        // Each half of a vector takes four lanes, and two perfect shuffles turn four rows into columns.
        let shuffle = |[a, b, c, d]: [__m256i; 4]| {
            [
                _mm256_unpacklo_epi32(a, c),
                _mm256_unpackhi_epi32(a, c),
                _mm256_unpacklo_epi32(b, d),
                _mm256_unpackhi_epi32(b, d),
            ]
        };
        for (quarter, words) in words.as_chunks_mut::<4>().0.iter_mut().enumerate() {
            let row = |at: usize| _mm256_setr_m128i(blocks[at][quarter], blocks[at + 4][quarter]);
            *words = transmute!(shuffle(shuffle([row(0), row(1), row(2), row(3)])));
        }
    })
}

/// The processor does not follow so many streams by itself. Short inputs are mostly in the cache.
#[inline]
#[target_feature(enable = "sse")]
fn prefetch(longest_first: &[&[u8]], offset: usize) {
    if longest_first[0].len() > 8 * BLOCK_LEN {
        for input in longest_first {
            let ahead = input.as_ptr().wrapping_add(offset + 2 * BLOCK_LEN);
            _mm_prefetch::<_MM_HINT_T0>(ahead.cast());
            _mm_prefetch::<_MM_HINT_T0>(ahead.wrapping_add(BLOCK_LEN).cast());
        }
    }
}
