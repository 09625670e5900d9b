//! Division by a number that is fixed for the run, done as one multiplication.

/// A divisor and its reciprocal, with which a division takes one multiplication.
#[derive(Clone, Copy, Debug)]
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

#[cfg(test)]
mod tests {
    use super::*;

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
