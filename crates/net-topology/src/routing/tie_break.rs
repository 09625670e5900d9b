//! Breaking a tie among ports: each draws a lot, which is a hash of its number, and the lowest wins.
//!
//! The hash is one to one, so no two lots are equal, and the winner's number can be had back from its lot. That
//! leaves a plain minimum, which a processor with wide vectors finds for four or eight ports at a time.
#![allow(
    unsafe_code,
    reason = "a function for wider vectors may be called only where the processor has them"
)]

use std::hint::select_unpredictable as select;

use warpsim_model::mix;

use crate::containers::port_set::{PortSet, bits};
use crate::ids::{PortId, RouterId};

/// With no more ports than this, it is quickest to find the cost and the lot of each.
pub(super) const FEW: u32 = 3;

/// What a router draws its lots with.
#[inline(always)]
pub fn seed(at: RouterId, salt: u64) -> u64 {
    salt ^ u64::from(at.0) << 16
}

/// A port's lot.
#[inline(always)]
fn lot(port: PortId, seed: u64) -> u64 {
    mix(seed ^ u64::from(port.0))
}

/// The port with the lowest [`lot`], if there are any.
#[inline(always)]
pub fn draw(ports: &PortSet, seed: u64) -> Option<PortId> {
    let mut lowest = None;
    ports.for_each_word(|first, word| {
        lowest = Some(lowest_in_word(word, seed ^ u64::from(first)).min(lowest.unwrap_or(u64::MAX)));
    });
    Some(holder(lowest?, seed))
}

/// The same among the ports that cost least. One whose cost is `u64::MAX` never wins.
#[inline(always)]
pub fn draw_among_cheapest(
    ports: &PortSet,
    seed: u64,
    mut cost: impl FnMut(PortId) -> u64,
) -> Option<PortId> {
    if !ports.has_at_most(FEW) {
        return draw_among_cheapest_of_many(ports, seed, cost);
    }
    let (mut winner, mut best) = (None, rank(u64::MAX, 0));
    for port in ports.few() {
        let own = rank(cost(port), lot(port, seed));
        (winner, best) = (select(own < best, Some(port), winner), best.min(own));
    }
    winner
}

#[inline(never)]
fn draw_among_cheapest_of_many(
    ports: &PortSet,
    seed: u64,
    mut cost: impl FnMut(PortId) -> u64,
) -> Option<PortId> {
    // No port can beat one that costs nothing and wins every tie, so in a quiet network a choice reads just one.
    let winner = draw(ports, seed)?;
    if cost(winner) == 0 {
        return Some(winner);
    }
    best_of_words(ports, seed, |first, word| best_in_word((first, word), seed, &mut cost))
}

/// The winner, given the [`rank`] of the best in each [word](PortSet::for_each_word) of the ports.
#[inline(always)]
pub(super) fn best_of_words(
    ports: &PortSet,
    seed: u64,
    mut best_in: impl FnMut(u32, u64) -> u128,
) -> Option<PortId> {
    let mut best = u128::MAX;
    ports.for_each_word(
        #[inline(always)]
        |first, word| best = best.min(best_in(first, word)),
    );
    (best < rank(u64::MAX, 0)).then(|| holder(best as u64, seed))
}

/// That rank, from the cost of every port.
#[inline(always)]
pub(super) fn best_in_word(
    (first, word): (u32, u64),
    seed: u64,
    mut cost: impl FnMut(PortId) -> u64,
) -> u128 {
    let (mut cheapest, mut least) = (0, u64::MAX);
    // No branch depends on a cost, since among dozens of ports each would be mispredicted now and then.
    for bit in bits(word) {
        let cost = cost(PortId((first + bit) as u16));
        cheapest = select(cost < least, 0, cheapest) | u64::from(cost <= least) << bit;
        least = least.min(cost);
    }
    rank(least, lowest_in_word(cheapest, seed ^ u64::from(first)))
}

/// Orders ports by cost, and then by lot.
#[inline(always)]
pub(super) fn rank(cost: u64, lot: u64) -> u128 {
    u128::from(cost) << 64 | u128::from(lot)
}

/// The port that has a lot.
#[inline(always)]
pub(super) fn holder(lot: u64, seed: u64) -> PortId {
    PortId((unmix(lot) ^ seed) as u16)
}

#[inline(always)]
pub(super) fn lowest_in_word(word: u64, seed: u64) -> u64 {
    #[cfg(target_arch = "x86_64")]
    if has_many_bits(word) && is_x86_feature_detected!("avx512dq") {
        // SAFETY: the processor has just been found to have the feature.
        return unsafe { lowest_by_eights(word, seed) };
    } else if has_many_bits(word) && is_x86_feature_detected!("avx2") {
        // SAFETY: likewise.
        return unsafe { lowest_by_fours(word, seed) };
    }
    lowest_one_by_one(word, seed)
}

#[inline(always)]
fn lowest_one_by_one(word: u64, seed: u64) -> u64 {
    bits(word).fold(u64::MAX, |lowest, bit| lowest.min(lot(PortId(bit as u16), seed)))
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

#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx2")]
fn lowest_by_fours(word: u64, seed: u64) -> u64 {
    use std::arch::x86_64::*;

    let all = |value: u64| _mm256_set1_epi64x(value as i64);
    // The first product is a sum: of one for a port's two lowest bits, and one for the rest.
    let start = seed ^ (seed >> 30);
    let [a, b, c, d] = [0, 1, 2, 3].map(|lane| ((start ^ lane) & 3).wrapping_mul(FACTORS[0]) as i64);
    let (by_lane, lane_bits) = (_mm256_setr_epi64x(a, b, c, d), _mm256_setr_epi64x(1, 2, 4, 8));
    // Only signed numbers can be compared, so the top bits are flipped.
    let mut lowest = all(u64::MAX >> 1);
    for first in (word.trailing_zeros() & !3..u64::BITS - word.leading_zeros()).step_by(4) {
        let mut x = _mm256_add_epi64(by_lane, all((start & !3 ^ u64::from(first)).wrapping_mul(FACTORS[0])));
        x = _mm256_xor_si256(x, _mm256_srli_epi64(x, 27));
        let cross = _mm256_add_epi64(
            _mm256_mul_epu32(_mm256_srli_epi64(x, 32), all(FACTORS[1])),
            _mm256_mul_epu32(x, all(FACTORS[1] >> 32)),
        );
        x = _mm256_add_epi64(_mm256_mul_epu32(x, all(FACTORS[1])), _mm256_slli_epi64(cross, 32));
        x = _mm256_xor_si256(x, _mm256_srli_epi64(x, 31));
        let is_absent = _mm256_cmpeq_epi64(_mm256_and_si256(all(word >> first), lane_bits), all(0));
        x = _mm256_xor_si256(_mm256_or_si256(x, is_absent), all(1 << 63));
        lowest = _mm256_blendv_epi8(lowest, x, _mm256_cmpgt_epi64(lowest, x));
    }
    // SAFETY: any bits are numbers.
    let [a, b, c, d]: [i64; 4] = unsafe { std::mem::transmute(lowest) };
    a.min(b).min(c.min(d)) as u64 ^ 1 << 63
}

/// What [`mix`] multiplies by.
const FACTORS: [u64; 2] = [0xbf58_476d_1ce4_e5b9, 0x94d0_49bb_1331_11eb];

/// Undoes [`mix`].
#[inline(always)]
fn unmix(mut x: u64) -> u64 {
    x = (x ^ (x >> 31) ^ (x >> 62)).wrapping_mul(const { inverse(FACTORS[1]) });
    x = (x ^ (x >> 27) ^ (x >> 54)).wrapping_mul(const { inverse(FACTORS[0]) });
    x ^ (x >> 30) ^ (x >> 60)
}

/// The number whose wrapping product with an odd one is 1. Each step of Newton's method doubles the right bits.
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

    #[cfg(target_arch = "x86_64")]
    #[test]
    fn four_ports_at_a_time_draw_the_lots_that_they_do_alone() {
        let mut random = Random::new(1, 0);
        for _ in (0..20_000).filter(|_| is_x86_feature_detected!("avx2")) {
            let (word, seed) = ((random.bits() >> random.below(64) | 1) << random.below(64), random.bits());
            // SAFETY: the processor has the feature.
            assert_eq!(unsafe { lowest_by_fours(word, seed) }, lowest_one_by_one(word, seed));
        }
    }

    #[test]
    fn the_winner_is_the_port_with_the_lowest_hash() {
        let mut random = Random::new(1, 0);
        for _ in 0..20_000 {
            let (seed, radix) = (random.bits(), 1 + random.below(600));
            let ports = PortSet::from_iter((0..random.below(80)).map(|_| PortId(random.below(radix) as u16)));
            let costs = Vec::from_iter((0..radix).map(|_| [0, 7, 7, 9, u64::MAX][random.below(5) as usize]));
            let live = ports.iter().filter(|port| costs[port.index()] < u64::MAX);
            let cheapest = live.min_by_key(|&port| (costs[port.index()], lot(port, seed)));
            assert_eq!(draw_among_cheapest(&ports, seed, |port| costs[port.index()]), cheapest);
            assert_eq!(draw(&ports, seed), ports.iter().min_by_key(|port| mix(seed ^ u64::from(port.0))));
        }
    }
}
