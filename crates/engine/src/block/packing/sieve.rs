//! Dropping the zeroes from a few bytes, and putting them back.
#![allow(unsafe_code)]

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
    work.run(ByteByByte);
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
    use std::arch::x86_64::{
        _mm256_cmpeq_epi8, _mm256_movemask_epi8, _mm256_setzero_si256, _mm256_shuffle_epi8,
    };

    use zerocopy::transmute;

    use super::{Bytes, Loop, Sieve};

    /// For each mask of eight bytes, the places that sifted bytes come from, and those that spread ones do. A place whose top bit is
    /// set gives zero.
    const SHUFFLES: [[u64; 256]; 2] = {
        let (mut shuffles, mut mask) = ([[0; 256]; 2], 0);
        while mask < 256 {
            let (mut sifting, mut spreading, mut place, mut count) = ([0x80; 8], [0x80; 8], 0, 0);
            while place < 8 {
                if mask >> place & 1 == 1 {
                    (sifting[count], spreading[place], count) = (place as u8, count as u8, count + 1);
                }
                place += 1;
            }
            (shuffles[0][mask], shuffles[1][mask]) =
                (u64::from_le_bytes(sifting), u64::from_le_bytes(spreading));
            mask += 1;
        }
        shuffles
    };

    /// Proof that the processor has AVX2.
    #[derive(Clone, Copy)]
    pub struct Instructions(());

    impl Instructions {
        pub fn find() -> Option<Self> {
            (is_x86_feature_detected!("avx2") && is_x86_feature_detected!("popcnt")).then_some(Self(()))
        }

        pub fn run(self, work: impl Loop) {
            #[target_feature(enable = "avx2,popcnt")]
            fn with_instructions(instructions: Instructions, work: impl Loop) {
                work.run(instructions);
            }
            // SAFETY: `self` proves that the processor has them.
            unsafe { with_instructions(self, work) }
        }

        /// Shuffles each eight bytes by their part of the mask.
        #[inline(always)]
        fn shuffle(self, words: [[u8; 8]; 4], shuffles: &[u64; 256], mask: u32) -> [[u8; 8]; 4] {
            const SECOND_WORD: u64 = 0x0808_0808_0808_0808;
            let of = |word: u32| shuffles[usize::from((mask >> (8 * word)) as u8)];
            let (words, places) =
                (transmute!(words), transmute!([of(0), of(1) | SECOND_WORD, of(2), of(3) | SECOND_WORD]));
            // SAFETY: as above.
            transmute!(unsafe { _mm256_shuffle_epi8(words, places) })
        }
    }

    /// Where the bytes that are kept of each eight begin.
    #[inline(always)]
    fn start(mask: u32, word: usize) -> usize {
        (mask & !(u32::MAX << (8 * word))).count_ones() as usize
    }

    impl Sieve for Instructions {
        #[inline(always)]
        fn sift(self, bytes: &Bytes, kept: &mut Bytes) -> u32 {
            let vector = transmute!(*bytes);
            // SAFETY: as above.
            let mask =
                !unsafe { _mm256_movemask_epi8(_mm256_cmpeq_epi8(vector, _mm256_setzero_si256())) } as u32;
            for (word, sifted) in self.shuffle(transmute!(*bytes), &SHUFFLES[0], mask).iter().enumerate() {
                kept[start(mask, word)..][..8].copy_from_slice(sifted);
            }
            mask
        }

        #[inline(always)]
        fn spread(self, kept: &Bytes, mask: u32) -> Bytes {
            let mut words = [[0; 8]; 4];
            for (word, bytes) in words.iter_mut().enumerate() {
                bytes.copy_from_slice(&kept[start(mask, word)..][..8]);
            }
            transmute!(self.shuffle(words, &SHUFFLES[1], mask))
        }
    }
}
