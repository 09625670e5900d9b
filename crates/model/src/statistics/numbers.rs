//! Sums, maxima and minima.

use std::fmt::Debug;
use std::ops::AddAssign;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::ties::{may_differ, rank};
use super::{Sealed, Statistics};

/// A sum of `u64`s or `u128`s. One that would overflow stays at the type's greatest value.
#[derive(Default, Serialize, Deserialize)]
pub struct Sum<T = u64>(T);

macro_rules! sums {
    ($($integer:ty),*) => {$(
        impl AddAssign<$integer> for Sum<$integer> {
            #[inline(always)]
            fn add_assign(&mut self, value: $integer) {
                // Out of line, so that the sum is one addition in memory, and a branch that is never taken.
                #[cold]
                #[inline(never)]
                fn saturate(sum: &mut $integer) {
                    *sum = <$integer>::MAX;
                }

                let has_overflowed;
                (self.0, has_overflowed) = self.0.overflowing_add(value);
                if has_overflowed {
                    saturate(&mut self.0);
                }
            }
        }

        impl Sealed for Sum<$integer> {}

        impl Statistics for Sum<$integer> {
            type Total = $integer;

            fn merge(&mut self, other: Self) {
                *self += other.0;
            }

            fn total(self) -> $integer {
                self.0
            }
        }
    )*};
}

sums!(u64, u128);

/// A sum of `f64`s that is kept exactly, as one long fixed-point number, and rounded only at the end.
#[derive(Default, Serialize, Deserialize)]
pub struct RealSum {
    /// In units of the least `f64`, lowest first. Carries wait in each digit's spare bits until the end.
    digits: Vec<i128>,
    /// The sum of the values that were infinite or not a number, which is the same in any order.
    non_finite: f64,
}

const DIGIT_BITS: usize = 16;
const FRACTION_BITS: u32 = f64::MANTISSA_DIGITS - 1;
/// The least positive `f64` is two to this power.
const LEAST_EXPONENT: i32 = f64::MIN_EXP - f64::MANTISSA_DIGITS as i32;

impl RealSum {
    fn add_to_digit(&mut self, place: usize, value: i128) {
        if self.digits.len() <= place {
            self.digits.resize(place + 1, 0);
        }
        self.digits[place] = self.digits[place].wrapping_add(value);
    }
}

impl AddAssign<f64> for RealSum {
    fn add_assign(&mut self, value: f64) {
        if !value.is_finite() {
            self.non_finite += value;
            return;
        }
        let bits = value.abs().to_bits();
        let (exponent, fraction) = ((bits >> FRACTION_BITS) as usize, bits % (1 << FRACTION_BITS));
        let significand = i128::from(fraction | u64::from(exponent > 0) << FRACTION_BITS);
        let shift = exponent.saturating_sub(1);
        let size = significand << (shift % DIGIT_BITS);
        self.add_to_digit(shift / DIGIT_BITS, if value < 0.0 { -size } else { size });
    }
}

impl Sealed for RealSum {}

impl Statistics for RealSum {
    type Total = f64;

    fn merge(&mut self, other: Self) {
        self.non_finite += other.non_finite;
        other.digits.into_iter().enumerate().for_each(|(place, digit)| self.add_to_digit(place, digit));
    }

    fn total(self) -> f64 {
        if self.non_finite != 0.0 {
            return if self.non_finite.is_nan() { f64::NAN } else { self.non_finite };
        }
        let worth = |digit: i128, place: usize| {
            libm::scalbn(digit as f64, (place * DIGIT_BITS) as i32 + LEAST_EXPONENT)
        };
        let (mut sum, mut carry) = (0.0, 0_i128);
        for (place, digit) in self.digits.iter().enumerate() {
            // Each digit is left as near zero as it can be, so that higher ones never cancel lower ones.
            let value = digit.wrapping_add(carry);
            let rest = i128::from(value as i16);
            sum += worth(rest, place);
            carry = value.wrapping_sub(rest) >> DIGIT_BITS;
        }
        sum + worth(carry, self.digits.len())
    }
}

/// The greatest of some values. If there are none, its total is the type's default.
#[derive(Serialize, Deserialize)]
pub struct Max<T>(Option<T>);

/// The least of some values, if there are any.
#[derive(Serialize, Deserialize)]
pub struct Min<T>(Option<T>);

macro_rules! extreme {
    ($name:ident, $beats:ident, $total:ty, $finish:expr $(, $bound:path)?) => {
        impl<T> Default for $name<T> {
            fn default() -> Self {
                Self(None)
            }
        }

        impl<T: Copy + Ord + Serialize + 'static> $name<T> {
            /// Takes one value into account.
            #[inline(always)]
            pub fn record(&mut self, value: T) {
                match self.0 {
                    Some(extreme) if extreme.$beats(&value) => {}
                    Some(extreme) if may_differ::<T>() && !value.$beats(&extreme) => self.break_tie(value),
                    _ => self.0 = Some(value),
                }
            }

            #[inline(never)]
            fn break_tie(&mut self, value: T) {
                if self.0.is_some_and(|extreme| rank(&value) < rank(&extreme)) {
                    self.0 = Some(value);
                }
            }
        }

        impl<T> Sealed for $name<T> {}

        impl<T: Copy + Ord + Debug + Serialize + DeserializeOwned + Send + 'static $(+ $bound)?> Statistics for $name<T> {
            type Total = $total;

            fn merge(&mut self, other: Self) {
                other.0.into_iter().for_each(|value| self.record(value));
            }

            fn total(self) -> $total {
                $finish(self.0)
            }
        }
    };
}

extreme!(Max, gt, T, Option::unwrap_or_default, Default);
extreme!(Min, lt, Option<T>, std::convert::identity);

#[cfg(test)]
mod tests {
    use super::*;

    fn sum(values: &[f64]) -> f64 {
        let mut sum = RealSum::default();
        values.iter().for_each(|&value| sum += value);
        sum.total()
    }

    #[test]
    fn a_sum_that_would_overflow_stays_at_the_greatest_value() {
        let (mut narrow, mut wide) = (Sum::<u64>::default(), Sum::<u128>::default());
        (0..3).for_each(|_| narrow += u64::MAX - 5);
        (0..3).for_each(|_| wide += u128::MAX - 5);
        assert_eq!((narrow.total(), wide.total()), (u64::MAX, u128::MAX));
    }

    #[test]
    fn a_real_sum_loses_nothing_to_large_values_that_cancel() {
        for small in [0.0, 0.1, -3.5, 5e-324, -f64::MIN_POSITIVE, 1e200] {
            assert_eq!(sum(&[1e300, small, -0.5e300, -0.5e300]), small);
        }
        assert_eq!(sum(&[0.1; 10]), 1.0);
    }

    #[test]
    fn a_real_sum_keeps_what_is_not_finite() {
        assert_eq!(sum(&[1.0, f64::INFINITY]), f64::INFINITY);
        assert!(sum(&[f64::NEG_INFINITY, 1.0, f64::INFINITY]).is_nan());
    }
}
