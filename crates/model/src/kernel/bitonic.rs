//! Sorting a few [stubs](Stub) by vectors, with no branch.
//!
//! AVX2 has no minimum of whole words. But words below [`INFINITY`] have the order of the floating-point numbers with the same bits.
#![allow(unsafe_code)]

use std::arch::x86_64::*;

use super::Stub;

/// It is above the stubs of any bucket that is no longer than [`LONGEST`].
const INFINITY: f64 = f64::INFINITY;
pub(super) const LONGEST: u64 = super::REACH.0 / 4;

/// Sorts the first so many `stubs`, which are no more than 16. It spoils the rest.
#[target_feature(enable = "avx2")]
#[inline]
pub(super) fn sort(stubs: &mut [Stub; 16], count: usize) {
    // SAFETY: a stub is a plain word, and any bits are valid in either type.
    let words: [__m256d; 4] = unsafe { std::mem::transmute(*stubs) };
    let padded = |nth: usize| {
        let first = 4 * nth as i64;
        let places = _mm256_setr_epi64x(first, first + 1, first + 2, first + 3);
        let is_used = _mm256_castsi256_pd(_mm256_cmpgt_epi64(_mm256_set1_epi64x(count as i64), places));
        sort_four(_mm256_blendv_pd(_mm256_set1_pd(INFINITY), words[nth], is_used))
    };
    let eight = |nth: usize| finish_each(order(padded(nth), reversed(padded(nth + 1))));
    let mut store = |nth: usize, words: [__m256d; 2]| {
        // SAFETY: likewise.
        stubs[nth..nth + 8]
            .copy_from_slice(&unsafe { std::mem::transmute::<[__m256d; 2], [Stub; 8]>(words) });
    };
    let low = eight(0);
    if count <= 8 {
        return store(0, low);
    }
    let high = eight(2);
    let ([first, third], [second, fourth]) =
        (order(low[0], reversed(high[1])), order(low[1], reversed(high[0])));
    store(0, finish_each(order(first, second)));
    store(8, finish_each(order(third, fourth)));
}

/// The lower of each pair, and the higher.
#[target_feature(enable = "avx2")]
#[inline]
fn order(one: __m256d, other: __m256d) -> [__m256d; 2] {
    [_mm256_min_pd(one, other), _mm256_max_pd(one, other)]
}

#[target_feature(enable = "avx2")]
#[inline]
fn reversed(words: __m256d) -> __m256d {
    _mm256_permute4x64_pd::<0b00_01_10_11>(words)
}

/// Compares each word with its `partner`. The places whose bits are set in `UPPER` get the higher.
#[target_feature(enable = "avx2")]
#[inline]
fn exchange<const UPPER: i32>(words: __m256d, partner: __m256d) -> __m256d {
    let [low, high] = order(words, partner);
    _mm256_blend_pd::<UPPER>(low, high)
}

#[target_feature(enable = "avx2")]
#[inline]
fn order_neighbours(words: __m256d) -> __m256d {
    exchange::<0b1010>(words, _mm256_permute_pd::<0b0101>(words))
}

#[target_feature(enable = "avx2")]
#[inline]
fn sort_four(words: __m256d) -> __m256d {
    let pairs = order_neighbours(words);
    order_neighbours(exchange::<0b1100>(pairs, reversed(pairs)))
}

/// Sorts two vectors, each of which rises and then falls, or would if it were rotated.
#[target_feature(enable = "avx2")]
#[inline]
fn finish_each([one, other]: [__m256d; 2]) -> [__m256d; 2] {
    let finish =
        |words| order_neighbours(exchange::<0b1100>(words, _mm256_permute4x64_pd::<0b01_00_11_10>(words)));
    [finish(one), finish(other)]
}
