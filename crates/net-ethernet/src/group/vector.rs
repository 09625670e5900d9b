//! Eight whole numbers at a time. Work that is written for any [`Vector`] runs with AVX2 where the processor has that, and gives
//! the same numbers without it.
//!
//! The compiler makes vectors of a plain loop only if it sees that no two rows overlap, which it can't in a ring of rows.
#![allow(unsafe_code)]

use std::ops::{Add, BitAnd, BitOr, Not, Sub};

use warpsim_model::kernel::{only_with_avx2, only_with_avx512};

pub const WIDTH: usize = 8;

/// A vector in memory.
pub type Column = [i32; WIDTH];

/// Sums wrap round. A *mask* has -1 for true and 0 for false.
pub trait Vector:
    Copy
    + Add<Output = Self>
    + Sub<Output = Self>
    + BitAnd<Output = Self>
    + BitOr<Output = Self>
    + Not<Output = Self>
{
    fn load(column: &Column) -> Self;
    fn column(self) -> Column;
    fn all(number: i32) -> Self;
    fn lt(self, other: Self) -> Self;
    fn eq(self, other: Self) -> Self;
    fn max(self, other: Self) -> Self;
    /// Of a mask: takes the `first` where it is true.
    fn select(self, first: Self, second: Self) -> Self;
    /// Of a mask: a bit for each that is true.
    fn bits(self) -> u8;

    /// The mask that has those.
    #[inline(always)]
    fn from_bits(bits: u8) -> Self {
        let each = Self::load(&[1, 2, 4, 8, 16, 32, 64, 128]);
        (Self::all(bits.into()) & each).eq(each)
    }

    /// Of a mask: writes `numbers` where it is true.
    #[inline(always)]
    fn write(self, column: &mut Column, numbers: Self) {
        *column = self.select(numbers, Self::load(column)).column();
    }
}

/// Its `run` must be marked `#[inline(always)]`, and so must all that it calls with vectors.
pub trait Work {
    type Output;

    fn run<V: Vector>(&mut self) -> Self::Output;
}

/// Runs it with the processor's vectors, unless it `is_plain`.
#[inline(always)]
pub fn run<W: Work>(work: &mut W, is_plain: bool) -> W::Output {
    #[cfg(target_arch = "x86_64")]
    if !is_plain {
        // That has twice as many registers.
        let with_more = only_with_avx512(
            #[inline(always)]
            || work.run::<avx2::Avx2>(),
        );
        let with_any = || {
            only_with_avx2(
                #[inline(always)]
                || work.run::<avx2::Avx2>(),
            )
        };
        if let Some(output) = with_more.or_else(with_any) {
            return output;
        }
    }
    run_plainly(work)
}

#[inline(never)]
fn run_plainly<W: Work>(work: &mut W) -> W::Output {
    work.run::<Plain>()
}

macro_rules! operators {
    ($type:ty, $each:ident, $($trait:ident $method:ident $with:expr,)*) => {
        $(impl $trait for $type {
            type Output = Self;

            #[inline(always)]
            fn $method(self, other: Self) -> Self {
                $each!(self, other, $with)
            }
        })*

        impl Not for $type {
            type Output = Self;

            #[inline(always)]
            fn not(self) -> Self {
                self.eq(Self::all(0))
            }
        }
    };
}

#[derive(Clone, Copy)]
struct Plain(Column);

impl Plain {
    #[inline(always)]
    fn each(self, other: Self, with: impl Fn(i32, i32) -> i32) -> Self {
        Self(std::array::from_fn(|nth| with(self.0[nth], other.0[nth])))
    }
}

macro_rules! plainly {
    ($one:expr, $other:expr, $with:expr) => {
        $one.each($other, $with)
    };
}

operators!(Plain, plainly, Add add i32::wrapping_add, Sub sub i32::wrapping_sub, BitAnd bitand i32::bitand, BitOr bitor i32::bitor,);

impl Vector for Plain {
    #[inline(always)]
    fn load(column: &Column) -> Self {
        Self(*column)
    }

    #[inline(always)]
    fn column(self) -> Column {
        self.0
    }

    #[inline(always)]
    fn all(number: i32) -> Self {
        Self([number; WIDTH])
    }

    #[inline(always)]
    fn lt(self, other: Self) -> Self {
        self.each(other, |one, other| -i32::from(one < other))
    }

    #[inline(always)]
    fn eq(self, other: Self) -> Self {
        self.each(other, |one, other| -i32::from(one == other))
    }

    #[inline(always)]
    fn max(self, other: Self) -> Self {
        self.each(other, i32::max)
    }

    #[inline(always)]
    fn select(self, first: Self, second: Self) -> Self {
        self & first | self.each(second, |mask, number| !mask & number)
    }

    #[inline(always)]
    fn bits(self) -> u8 {
        (0..WIDTH).fold(0, |bits, nth| bits | (self.0[nth] as u8 & 1 << nth))
    }
}

#[cfg(target_arch = "x86_64")]
mod avx2 {
    use std::arch::x86_64::*;

    use super::*;

    /// Only [`run`] names this type, once it has found that the processor has AVX2.
    #[derive(Clone, Copy)]
    pub(super) struct Avx2(__m256i);

    macro_rules! by_avx2 {
        ($one:expr, $other:expr, $instruction:expr) => {{
            let (one, other) = ($one.0, $other.0);
            // SAFETY: the processor has AVX2.
            Avx2(unsafe { $instruction(one, other) })
        }};
    }

    operators!(Avx2, by_avx2, Add add _mm256_add_epi32, Sub sub _mm256_sub_epi32, BitAnd bitand _mm256_and_si256, BitOr bitor _mm256_or_si256,);

    impl Vector for Avx2 {
        #[inline(always)]
        fn load(column: &Column) -> Self {
            // SAFETY: any bytes are a value of either type.
            Self(unsafe { std::mem::transmute::<Column, __m256i>(*column) })
        }

        #[inline(always)]
        fn column(self) -> Column {
            // SAFETY: any bytes are a value of either type.
            unsafe { std::mem::transmute::<__m256i, Column>(self.0) }
        }

        #[inline(always)]
        fn all(number: i32) -> Self {
            // SAFETY: the processor has AVX2.
            Self(unsafe { _mm256_set1_epi32(number) })
        }

        #[inline(always)]
        fn lt(self, other: Self) -> Self {
            by_avx2!(other, self, _mm256_cmpgt_epi32)
        }

        #[inline(always)]
        fn eq(self, other: Self) -> Self {
            by_avx2!(self, other, _mm256_cmpeq_epi32)
        }

        #[inline(always)]
        fn max(self, other: Self) -> Self {
            by_avx2!(self, other, _mm256_max_epi32)
        }

        #[inline(always)]
        fn select(self, first: Self, second: Self) -> Self {
            // SAFETY: the processor has AVX2.
            Self(unsafe {
                let (first, second, mask) = (
                    _mm256_castsi256_ps(first.0),
                    _mm256_castsi256_ps(second.0),
                    _mm256_castsi256_ps(self.0),
                );
                _mm256_castps_si256(_mm256_blendv_ps(second, first, mask))
            })
        }

        #[inline(always)]
        fn bits(self) -> u8 {
            // SAFETY: the processor has AVX2.
            unsafe { _mm256_movemask_ps(_mm256_castsi256_ps(self.0)) as u8 }
        }
    }
}
