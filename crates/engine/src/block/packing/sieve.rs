//! Dropping the zeroes from a few bytes, and putting them back. Some processors have an instruction for each.
#![allow(unsafe_code)]

use warpsim_model::kernel::with_avx2;

pub(super) const WIDTH: usize = 32;
pub(super) type Bytes = [u8; WIDTH];

/// One way of doing so. All give the same results.
pub(super) trait Sieve: Copy {
    /// Puts the bytes that are not zero at the front of `kept`, and returns a bit for each.
    fn sift(self, bytes: &Bytes, kept: &mut Bytes) -> u32;
    /// The first bytes of `kept`, in the places of the `mask`.
    fn spread(self, kept: &Bytes, mask: u32) -> Bytes;
}

/// A loop that is compiled once for each way.
pub(super) trait Loop {
    /// It is to be inlined.
    fn run(self, sieve: impl Sieve);
}

/// Runs it in the quickest way that this processor has.
pub(super) fn run(work: impl Loop) {
    #[cfg(target_arch = "x86_64")]
    if let Some(instructions) = x86::Instructions::find() {
        return instructions.run(work);
    }
    with_avx2(
        #[inline(always)]
        || work.run(ByteByByte),
    );
}

#[derive(Clone, Copy)]
pub(super) struct ByteByByte;

impl Sieve for ByteByByte {
    #[inline(always)]
    fn sift(self, bytes: &Bytes, kept: &mut Bytes) -> u32 {
        let (mut mask, mut count) = (0, 0);
        for (place, &byte) in bytes.iter().enumerate() {
            kept[count % WIDTH] = byte;
            (mask, count) = (mask | u32::from(byte != 0) << place, count + usize::from(byte != 0));
        }
        mask
    }

    #[inline(always)]
    fn spread(self, kept: &Bytes, mask: u32) -> Bytes {
        let (mut bytes, mut count) = ([0; WIDTH], 0);
        for (place, byte) in bytes.iter_mut().enumerate() {
            let is_kept = (mask >> place) as u8 & 1;
            (*byte, count) = (kept[count % WIDTH] * is_kept, count + usize::from(is_kept));
        }
        bytes
    }
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::{_mm256_maskz_compress_epi8, _mm256_maskz_expand_epi8, _mm256_test_epi8_mask};

    use zerocopy::transmute;

    use super::{Bytes, Loop, Sieve};

    /// Proof that the processor has the features that [`Self::run`] enables.
    #[derive(Clone, Copy)]
    pub struct Instructions(());

    impl Instructions {
        pub fn find() -> Option<Self> {
            let has_all = is_x86_feature_detected!("avx512vbmi2")
                && is_x86_feature_detected!("avx512vl")
                && is_x86_feature_detected!("popcnt");
            has_all.then_some(Self(()))
        }

        pub fn run(self, work: impl Loop) {
            #[target_feature(enable = "avx512vbmi2,avx512vl,popcnt")]
            fn with_instructions(instructions: Instructions, work: impl Loop) {
                work.run(instructions);
            }
            // SAFETY: `self` proves that the processor has them.
            unsafe { with_instructions(self, work) }
        }
    }

    impl Sieve for Instructions {
        #[inline(always)]
        fn sift(self, bytes: &Bytes, kept: &mut Bytes) -> u32 {
            let bytes = transmute!(*bytes);
            // SAFETY: as above.
            let mask = unsafe { _mm256_test_epi8_mask(bytes, bytes) };
            // SAFETY: as above.
            *kept = transmute!(unsafe { _mm256_maskz_compress_epi8(mask, bytes) });
            mask
        }

        #[inline(always)]
        fn spread(self, kept: &Bytes, mask: u32) -> Bytes {
            let kept = transmute!(*kept);
            // SAFETY: as above.
            transmute!(unsafe { _mm256_maskz_expand_epi8(mask, kept) })
        }
    }
}
