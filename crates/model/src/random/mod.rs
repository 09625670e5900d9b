//! Random numbers that are the same on every machine.

mod logarithm;

use std::fmt;

use serde::{Deserialize, Serialize};
use zerocopy::{FromBytes, Immutable, IntoBytes};

use crate::{Portable, Time};

/// Scrambles a word, one to one. Use it to hash flows, or to derive one seed from another.
#[inline]
pub const fn mix(mut x: u64) -> u64 {
    x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ (x >> 31)
}

/// A counter-based generator (SplitMix64): its whole state is one word.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize, Portable, IntoBytes, FromBytes, Immutable)]
#[repr(C)]
pub struct Random {
    counter: u64,
}

/// The counter tells the reader of a diagnostic nothing, and a what-if may keep a copy of one that nothing is drawn from.
impl fmt::Debug for Random {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Random")
    }
}

impl Random {
    const STEP: u64 = 0x9e37_79b9_7f4a_7c15;

    /// Multiplying by this undoes multiplying by [`Self::STEP`].
    const INVERSE_STEP: u64 = 0xf1de_83e1_9937_733d;

    /// One of a seed's independent streams. Those below 2³² belong to the LPs.
    pub const fn new(seed: u64, stream: u64) -> Self {
        Self { counter: mix(mix(seed.wrapping_add(Self::STEP)) ^ stream) }
    }

    /// 64 random bits.
    #[inline]
    pub fn bits(&mut self) -> u64 {
        self.counter = self.counter.wrapping_add(Self::STEP);
        mix(self.counter)
    }

    /// Moves on as if this many numbers had been drawn, or back if `draws` is negative.
    pub fn skip(&mut self, draws: i64) {
        self.counter = self.counter.wrapping_add(Self::STEP.wrapping_mul(draws as u64));
    }

    /// How many draws `other` must [skip](Self::skip) to become this generator.
    pub fn draws_since(self, other: Self) -> i64 {
        self.counter.wrapping_sub(other.counter).wrapping_mul(Self::INVERSE_STEP) as i64
    }

    /// Uniform in `0..bound`.
    #[inline]
    pub fn below(&mut self, bound: u64) -> u64 {
        ((u128::from(self.bits()) * u128::from(bound)) >> 64) as u64
    }

    /// Uniform in `[0, 1)`.
    #[inline]
    pub fn fraction(&mut self) -> f64 {
        (self.bits() >> 11) as f64 / (1u64 << 53) as f64
    }

    /// True with the given probability.
    #[inline]
    pub fn chance(&mut self, probability: f64) -> bool {
        self.fraction() < probability
    }

    /// An exponentially distributed delay, to the nearest picosecond.
    #[inline]
    pub fn exponential(&mut self, mean: Time) -> Time {
        let (draw, mean) = (1.0 - self.fraction(), mean.0 as f64);
        let (near, doubt) = (logarithm::nearly(draw) * mean, logarithm::ERROR * mean);
        let [least, most] = [0.5 - doubt, 0.5 + doubt].map(|half| (half - near) as i64);
        if least == most && doubt < 0.5 { Time(least as u64) } else { exact_exponential(draw, mean) }
    }
}

/// What [`Random::exponential`] always gives. It is worked out so only where the quick way leaves the rounding in doubt.
#[cold]
fn exact_exponential(draw: f64, mean: f64) -> Time {
    Time((0.5 - libm::log(draw) * mean) as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exponential_delays_have_their_mean() {
        let mut random = Random::new(1, 0);
        let mean = (0..100_000).map(|_| random.exponential(Time(1000)).0).sum::<u64>() / 100_000;
        assert!((990..1010).contains(&mean), "{mean}");
    }

    #[test]
    fn the_quick_logarithm_is_well_within_its_error_and_changes_no_delay() {
        let mut random = Random::new(1, 0);
        for nth in 0..2_000_000 {
            let number = (1 + (random.bits() >> (11 + nth % 53))) as f64 / (1u64 << 53) as f64;
            assert!(
                (logarithm::nearly(number) - libm::log(number)).abs() < logarithm::ERROR / 5.0,
                "{number}"
            );
            let (mean, draw) = (random.bits() >> (nth % 64), 1.0 - { random }.fraction());
            assert_eq!(random.exponential(Time(mean)), exact_exponential(draw, mean as f64));
        }
    }

    #[test]
    fn draws_can_be_counted_and_skipped() {
        let (start, mut random) = (Random::new(1, 0), Random::new(1, 0));
        (0..5).for_each(|_| _ = random.bits());
        assert_eq!((random.draws_since(start), start.draws_since(random)), (5, -5));
        random.skip(-5);
        assert_eq!(random, start);
    }

    #[test]
    fn seeds_and_streams_do_not_mirror_each_other() {
        assert_ne!(Random::new(1, 2).bits(), Random::new(2, 1).bits());
    }
}
