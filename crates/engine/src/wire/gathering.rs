//! Gathering some bits of a word at its low end, and putting them back. Many processors have an instruction for each.
#![allow(unsafe_code)]

/// One way of doing so. All give the same results.
pub(super) trait Gatherer: Copy {
    /// The bits of `word` that are in the `mask`, side by side.
    fn gather(self, word: u64, mask: u64) -> u64;
    /// The low bits of `number`, in the places of the `mask`.
    fn scatter(self, number: u64, mask: u64) -> u64;
}

/// A loop that is compiled once for each way.
pub(super) trait Loop {
    /// It is to be inlined.
    fn run(self, gatherer: impl Gatherer);
}

/// Runs it in the quickest way that this processor has.
#[inline]
pub(super) fn run(work: impl Loop) {
    #[cfg(target_arch = "x86_64")]
    if let Some(instructions) = x86::Instructions::find() {
        return instructions.run(work);
    }
    work.run(Shifts);
}

/// A shift for each run of ones in the mask.
#[derive(Clone, Copy)]
struct Shifts;

impl Gatherer for Shifts {
    #[inline]
    fn gather(self, word: u64, mask: u64) -> u64 {
        runs(mask).fold(0, |number, (run, gap)| number | (word & run) >> gap)
    }

    #[inline]
    fn scatter(self, number: u64, mask: u64) -> u64 {
        runs(mask).fold(0, |word, (run, gap)| word | number << gap & run)
    }
}

/// Each run of ones in `mask`, from the lowest, with the number of zeroes below it.
#[inline]
pub(super) fn runs(mut mask: u64) -> impl Iterator<Item = (u64, u32)> {
    let mut ones = 0;
    std::iter::from_fn(move || {
        let start = (mask != 0).then(|| mask.trailing_zeros())?;
        let (run, gap) = (mask & !mask.wrapping_add(1 << start), start - ones);
        (mask, ones) = (mask ^ run, ones + (run >> start).trailing_ones());
        Some((run, gap))
    })
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::{_pdep_u64, _pext_u64};

    use super::{Gatherer, Loop};

    /// Proof that the processor has BMI2.
    #[derive(Clone, Copy)]
    pub struct Instructions(());

    impl Instructions {
        /// Some that have no VAES take hundreds of cycles for these instructions.
        #[inline]
        pub fn find() -> Option<Self> {
            (is_x86_feature_detected!("bmi2") && is_x86_feature_detected!("vaes")).then_some(Self(()))
        }

        #[inline]
        pub fn run(self, work: impl Loop) {
            #[target_feature(enable = "bmi2")]
            fn with_instructions(instructions: Instructions, work: impl Loop) {
                work.run(instructions);
            }
            // SAFETY: `self` proves that the processor has them.
            unsafe { with_instructions(self, work) }
        }
    }

    impl Gatherer for Instructions {
        #[inline(always)]
        fn gather(self, word: u64, mask: u64) -> u64 {
            // SAFETY: as above.
            unsafe { _pext_u64(word, mask) }
        }

        #[inline(always)]
        fn scatter(self, number: u64, mask: u64) -> u64 {
            // SAFETY: as above.
            unsafe { _pdep_u64(number, mask) }
        }
    }
}

#[cfg(test)]
mod tests {
    use warpsim_model::mix;

    use super::*;

    struct Compare;

    impl Loop for Compare {
        fn run(self, quickest: impl Gatherer) {
            for (word, mask) in
                (0..1000).map(|seed| (mix(seed), mix(!seed) >> (seed % 64))).chain([(7, 0), (7, !0)])
            {
                let number = Shifts.gather(word, mask);
                assert_eq!(
                    (quickest.gather(word, mask), number.unbounded_shr(mask.count_ones())),
                    (number, 0)
                );
                assert_eq!([quickest.scatter(number, mask), Shifts.scatter(number, mask)], [word & mask; 2]);
                assert_eq!(quickest.scatter(word, mask), Shifts.scatter(word, mask));
            }
        }
    }

    #[test]
    fn every_processor_gathers_the_same_bits_and_puts_them_back() {
        run(Compare);
    }
}
