//! Asking the processor for memory before it is needed.

use std::mem::MaybeUninit;

const CACHE_LINE: usize = 64;

/// Starts to bring a short list into the cache, with the place where it would grow, and does not wait.
/// Of a long list it fetches the ends and the middle, since a loop's end would be guessed wrong.
#[inline(always)]
pub fn prefetch<T>(list: &[T]) {
    let start = list.as_ptr().cast::<i8>();
    // A list that has never held anything points into the first page, which is slow to look up.
    let start = std::hint::select_unpredictable(start.addr() < 4096, c"".as_ptr().cast(), start);
    let bytes = size_of_val(list);
    for offset in [0, bytes / 2, bytes + size_of::<T>() / 2] {
        fetch_line(start.wrapping_add(offset));
    }
}

/// Starts to bring one value into the cache, and does not wait.
#[inline]
pub fn prefetch_one<T>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<i8>();
    (0..size_of::<T>()).step_by(CACHE_LINE).for_each(|offset| fetch_line(start.wrapping_add(offset)));
    if align_of::<T>() < CACHE_LINE {
        fetch_line(start.wrapping_add(size_of::<T>().saturating_sub(1)));
    }
}

/// The same for the one cache line at an address, where there need be no value.
#[inline(always)]
pub fn prefetch_at<T>(address: *const T) {
    fetch_line(address.cast());
}

/// The same for the first two lines of a value.
#[inline(always)]
pub fn prefetch_head<T>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<i8>();
    (0..size_of::<T>().min(2 * CACHE_LINE))
        .step_by(CACHE_LINE)
        .for_each(|offset| fetch_line(start.wrapping_add(offset)));
}

/// Starts to take the cache line at an address from any other core that has it, since it is about to be written.
#[inline(always)]
pub fn prefetch_to_write<T>(address: *const T) {
    #[cfg(target_arch = "x86_64")]
    #[expect(unsafe_code)]
    // SAFETY: it reads and writes nothing, whatever the address. The few x86-64 processors that lack it ignore it.
    unsafe {
        std::arch::asm!("prefetchw [{}]", in(reg) address, options(nostack, readonly, preserves_flags));
    }
    _ = address;
}

/// The same for all the lines of a value or a list.
#[inline]
pub fn prefetch_all_to_write<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    let bytes = start.addr() % CACHE_LINE + size_of_val(value);
    (0..bytes).step_by(CACHE_LINE).for_each(|offset| prefetch_to_write(start.wrapping_add(offset)));
}

/// Brings a list into the cache by reading it. The processor drops prefetches that come in a burst, and reads
/// it can't. It still has many under way at once.
#[inline(always)]
#[expect(unsafe_code)]
pub fn touch<T>(list: &[T]) {
    let (start, bytes) = (list.as_ptr().cast::<MaybeUninit<u8>>(), size_of_val(list));
    for line in 0..bytes.div_ceil(CACHE_LINE) {
        // SAFETY: the byte is within the list. It may be padding, which its type allows.
        _ = unsafe { start.add(line * CACHE_LINE).read_volatile() };
    }
}

#[cfg(target_arch = "x86_64")]
#[expect(unsafe_code)]
#[inline]
fn fetch_line(address: *const i8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 processor has SSE, and a prefetch reads nothing, whatever the address.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address) }
}

#[cfg(not(target_arch = "x86_64"))]
fn fetch_line(_: *const i8) {}
