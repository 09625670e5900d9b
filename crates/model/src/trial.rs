//! Temporary.
#![allow(unsafe_code, missing_docs)]
pub static X: std::sync::atomic::AtomicU32 = std::sync::atomic::AtomicU32::new(0);
#[inline(always)]
pub fn on(bit: u32) -> bool {
    X.load(std::sync::atomic::Ordering::Relaxed) & bit != 0
}
