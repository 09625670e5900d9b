//! Running a loop with the processor's widest vectors, if it has them. The loop is written once, in plain Rust.
#![allow(unsafe_code)]

/// Runs `work`, and tells it whether it has been compiled for AVX-512. It must be marked `#[inline(always)]`, and so
/// must all that it calls in its loops.
#[inline(always)]
pub fn by_vectors<T>(work: impl FnOnce(bool) -> T) -> T {
    #[cfg(target_arch = "x86_64")]
    {
        #[target_feature(enable = "avx512f,avx512bw,avx512dq,avx512vl,bmi1,bmi2,lzcnt,popcnt")]
        fn wide<T>(work: impl FnOnce(bool) -> T) -> T {
            work(true)
        }

        macro_rules! has {
            ($($feature:tt),*) => { $(is_x86_feature_detected!($feature))&* };
        }
        if has!("avx512f", "avx512bw", "avx512dq", "avx512vl", "bmi1", "bmi2", "lzcnt", "popcnt") {
            // SAFETY: the processor has every feature that it was compiled for.
            return unsafe { wide(work) };
        }
    }
    work(false)
}
