//! Division by a number that is fixed for the run, done as one multiplication.

use serde::{Deserialize, Serialize};
use warpsim_model::Portable;

/// A divisor and its reciprocal, with which a division takes one multiplication.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, Portable)]
pub struct Divisor {
    value: u32,
    reciprocal: u64,
}

impl Divisor {
    /// It panics if `value` is zero.
    pub fn new(value: u32) -> Self {
        Self { value, reciprocal: u64::MAX / u64::from(value) }
    }

    /// The number that it divides by.
    #[inline]
    pub fn get(self) -> u32 {
        self.value
    }

    /// The quotient and the remainder.
    #[inline]
    pub fn split(self, number: u32) -> (u32, u32) {
        // The reciprocal is rounded down, which adding one to the number makes up for.
        let quotient = ((u128::from(self.reciprocal) * (u128::from(number) + 1)) >> 64) as u32;
        (quotient, number - quotient * self.value)
    }
}

/// The same in fewer instructions, for a divisor of up to 2¹⁶ and numbers below 2²⁴, such as those of routers.
#[derive(Clone, Copy)]
pub struct SmallDivisor {
    value: u32,
    /// It is rounded up, which adds too little to a quotient to reach the next whole number. Vectors can multiply by so few bits at once.
    reciprocal: u32,
    /// How many of those are after the point.
    fraction: u32,
}

impl SmallDivisor {
    /// It panics unless `value` is from 1 to 2¹⁶.
    pub fn new(value: u32) -> Self {
        assert!(value <= 1 << 16, "{value} is too large a divisor");
        let fraction = 24 + value.next_power_of_two().ilog2();
        Self { value, reciprocal: (1_u64 << fraction).div_ceil(value.into()) as u32, fraction }
    }

    /// The number that it divides by.
    #[inline(always)]
    pub fn get(self) -> u32 {
        self.value
    }

    /// The quotient and the remainder.
    #[inline(always)]
    pub fn split(self, number: u32) -> (u32, u32) {
        let quotient = ((u64::from(number) * u64::from(self.reciprocal)) >> self.fraction) as u32;
        (quotient, number - quotient * self.value)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_divisor_is_exact_round_its_last_multiple() {
        let most = (1 << 24) - 1;
        for divisor in 1..=1 << 16 {
            let multiple = most - most % divisor;
            for number in [0, divisor - 1, divisor, multiple - 1, multiple, most] {
                assert_eq!(SmallDivisor::new(divisor).split(number), (number / divisor, number % divisor));
            }
        }
    }

    #[test]
    fn it_agrees_with_division() {
        let awkward = [1, 2, 3, 7, 16, 459, 65_535, 65_536, 1 << 24, u32::MAX - 1, u32::MAX];
        for divisor in awkward {
            for number in awkward.into_iter().chain(0..1000) {
                assert_eq!(Divisor::new(divisor).split(number), (number / divisor, number % divisor));
            }
        }
    }
}
