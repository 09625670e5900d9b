//! Breaking a tie among ports: each draws a lot, which is a hash of its number, and the lowest wins.
//!
//! The hash is one to one, so no two lots are equal, and the winner's number can be had back from its lot. That
//! leaves a plain minimum, which a processor with wide vectors finds for eight ports at a time.
#![allow(
    unsafe_code,
    reason = "a function for wider vectors may be called only where the processor has them"
)]

use warpsim_model::mix;

use crate::ids::PortId;
use crate::port_set::{PortSet, bits};

/// The port with the lowest `mix(seed ^ port)`, if there are any.
#[inline(always)]
pub fn draw(ports: &PortSet, seed: u64) -> Option<PortId> {
    match ports.words() {
        (0, []) => None,
        (low, []) => Some(lowest_in_word(low, seed).1),
        (low, high) => draw_from_words(low, high, seed),
    }
}

#[inline(never)]
fn draw_from_words(low: u64, high: &[u64], seed: u64) -> Option<PortId> {
    let mut lowest = (low != 0).then(|| lowest_in_word(low, seed));
    for (first, &word) in (1..).map(|place| 64 * place).zip(high).filter(|(_, word)| **word != 0) {
        let (lot, PortId(bit)) = lowest_in_word(word, seed ^ first as u64);
        lowest = lowest.filter(|lowest| lowest.0 < lot).or(Some((lot, PortId(first as u16 + bit))));
    }
    Some(lowest?.1)
}

/// The lowest lot of a word that has some bit set, and that bit.
#[inline(always)]
fn lowest_in_word(word: u64, seed: u64) -> (u64, PortId) {
    #[cfg(target_arch = "x86_64")]
    if has_many_bits(word) && is_x86_feature_detected!("avx512dq") {
        // SAFETY: the processor has just been found to have the feature.
        let lot = unsafe { lowest_by_eights(word, seed) };
        return (lot, PortId((unmix(lot) ^ seed) as u16));
    }
    bits(word).fold((u64::MAX, PortId(0)), |lowest, bit| {
        let lot = mix(seed ^ u64::from(bit & 63));
        std::hint::select_unpredictable(lot <= lowest.0, (lot, PortId(bit as u16)), lowest)
    })
}

/// More than three.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
fn has_many_bits(word: u64) -> bool {
    (0..3).fold(word, |word, _| word & word.wrapping_sub(1)) != 0
}

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512dq")]
fn lowest_by_eights(mut word: u64, seed: u64) -> u64 {
    use std::arch::x86_64::*;

    let all = |value: u64| _mm512_set1_epi64(value as i64);
    let skipped = word.trailing_zeros();
    let mut ports = _mm512_add_epi64(_mm512_setr_epi64(0, 1, 2, 3, 4, 5, 6, 7), all(skipped.into()));
    let mut lowest = all(u64::MAX);
    word >>= skipped;
    while word != 0 {
        let mut x = _mm512_xor_si512(ports, all(seed));
        x = _mm512_mullo_epi64(_mm512_xor_si512(x, _mm512_srli_epi64(x, 30)), all(FACTORS[0]));
        x = _mm512_mullo_epi64(_mm512_xor_si512(x, _mm512_srli_epi64(x, 27)), all(FACTORS[1]));
        x = _mm512_xor_si512(x, _mm512_srli_epi64(x, 31));
        lowest = _mm512_mask_min_epu64(lowest, word as u8, lowest, x);
        (ports, word) = (_mm512_add_epi64(ports, all(8)), word >> 8);
    }
    _mm512_reduce_min_epu64(lowest)
}

/// What [`mix`] multiplies by.
#[cfg(target_arch = "x86_64")]
const FACTORS: [u64; 2] = [0xbf58_476d_1ce4_e5b9, 0x94d0_49bb_1331_11eb];

/// Undoes [`mix`].
#[cfg(target_arch = "x86_64")]
#[inline(always)]
fn unmix(mut x: u64) -> u64 {
    x = (x ^ (x >> 31) ^ (x >> 62)).wrapping_mul(const { inverse(FACTORS[1]) });
    x = (x ^ (x >> 27) ^ (x >> 54)).wrapping_mul(const { inverse(FACTORS[0]) });
    x ^ (x >> 30) ^ (x >> 60)
}

/// The number whose wrapping product with an odd one is 1. Each step of Newton's method doubles the right bits.
#[cfg(target_arch = "x86_64")]
const fn inverse(odd: u64) -> u64 {
    let mut guess = odd;
    while odd.wrapping_mul(guess) != 1 {
        guess = guess.wrapping_mul(2u64.wrapping_sub(odd.wrapping_mul(guess)));
    }
    guess
}

#[cfg(test)]
mod tests {
    use warpsim_model::Random;

    use super::*;

    #[test]
    fn the_winner_is_the_port_with_the_lowest_hash() {
        let mut random = Random::new(1, 0);
        for _ in 0..20_000 {
            let (seed, radix) = (random.bits(), 1 + random.below(600));
            let ports = PortSet::from_iter((0..random.below(80)).map(|_| PortId(random.below(radix) as u16)));
            assert_eq!(draw(&ports, seed), ports.iter().min_by_key(|port| mix(seed ^ u64::from(port.0))));
        }
    }
}
