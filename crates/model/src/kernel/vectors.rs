//! Running a loop with the instructions that this processor has. The loop is written once, in plain Rust.
//!
//! The `work` must be marked `#[inline(always)]`, and so must all that it calls in its loop.
#![allow(unsafe_code)]

/// Returns what `$work` gives when it is compiled for some features, if the processor has them.
macro_rules! return_if_it_has {
    ($features:literal = $($feature:tt)&&*, $work:expr) => {
        #[cfg(target_arch = "x86_64")]
        if $(is_x86_feature_detected!($feature))&* {
            #[target_feature(enable = $features)]
            fn compiled<T>(work: impl FnOnce() -> T) -> T {
                work()
            }
            // SAFETY: the processor has every feature that it was compiled for.
            return unsafe { compiled($work) };
        }
    };
}

/// Runs `work` with AVX2, and the shifts and products that came with that, if there are those.
#[inline(always)]
pub fn with_avx2<T>(work: impl FnOnce() -> T) -> T {
    return_if_it_has!("avx2,bmi1,bmi2" = "avx2" && "bmi1" && "bmi2", work);
    work()
}

/// The same, but without those it gives nothing.
#[inline(always)]
pub fn only_with_avx2<T>(work: impl FnOnce() -> T) -> Option<T> {
    return_if_it_has!(
        "avx2,bmi1,bmi2,lzcnt,popcnt" = "avx2" && "bmi1" && "bmi2" && "lzcnt" && "popcnt",
        #[inline(always)]
        || Some(work())
    );
    drop(work);
    None
}

/// Runs `work` with AVX-512. Without that it gives nothing.
#[inline(always)]
pub fn only_with_avx512<T>(work: impl FnOnce() -> T) -> Option<T> {
    return_if_it_has!(
        "avx512f,avx512bw,avx512dq,avx512vl,bmi1,bmi2,lzcnt,popcnt" =
            "avx512f" && "avx512bw" && "avx512dq" && "avx512vl" && "bmi1" && "bmi2" && "lzcnt" && "popcnt",
        #[inline(always)]
        || Some(work())
    );
    drop(work);
    None
}
