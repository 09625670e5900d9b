//! The words that shared memory is divided into.

#![expect(unsafe_code, reason = "words that one process has to itself are copied in bulk")]

use std::sync::atomic::{AtomicU64, Ordering};

/// Words in a pair of cache lines, which is what processors fetch together.
pub(super) const LINE: usize = 16;

/// An atomic word. Rings are generic over it so that `loom` can test them.
pub(crate) trait Word: Sized {
    fn load(&self, order: Ordering) -> u64;
    fn store(&self, value: u64, order: Ordering);
    fn fetch_add(&self, value: u64, order: Ordering) -> u64;
    fn fetch_or(&self, value: u64, order: Ordering) -> u64;

    /// Stores eight of the `bytes` in each word.
    ///
    /// # Safety
    ///
    /// Nobody else may use the words meanwhile.
    unsafe fn copy_in(words: &[Self], bytes: &[[u8; 8]]) {
        words
            .iter()
            .zip(bytes)
            .for_each(|(word, &bytes)| word.store(u64::from_ne_bytes(bytes), Ordering::Relaxed));
    }

    /// Appends their bytes to a buffer.
    ///
    /// # Safety
    ///
    /// Nobody may change the words meanwhile.
    unsafe fn copy_out(words: &[Self], buffer: &mut Vec<u8>) {
        buffer.extend(words.iter().flat_map(|word| word.load(Ordering::Relaxed).to_ne_bytes()));
    }
}

macro_rules! word {
    ($atomic:ty { $($more:item)* }) => {
        impl Word for $atomic {
            $($more)*

            #[inline]
            fn load(&self, order: Ordering) -> u64 {
                self.load(order)
            }

            #[inline]
            fn store(&self, value: u64, order: Ordering) {
                self.store(value, order)
            }

            #[inline]
            fn fetch_add(&self, value: u64, order: Ordering) -> u64 {
                self.fetch_add(value, order)
            }

            #[inline]
            fn fetch_or(&self, value: u64, order: Ordering) -> u64 {
                self.fetch_or(value, order)
            }
        }
    };
}

// The compiler does not join atomic accesses, and would copy one word at a time.
word!(AtomicU64 {
    #[inline]
    unsafe fn copy_in(words: &[Self], bytes: &[[u8; 8]]) {
        let place = words[..bytes.len()].as_ptr().cast::<[u8; 8]>().cast_mut();
        // SAFETY: atomics may be changed through a shared reference, and the caller has these to itself.
        unsafe { place.copy_from_nonoverlapping(bytes.as_ptr(), bytes.len()) }
    }

    #[inline]
    unsafe fn copy_out(words: &[Self], buffer: &mut Vec<u8>) {
        // SAFETY: the words have no padding, and stay as they are while they are read.
        buffer.extend_from_slice(unsafe { std::slice::from_raw_parts(words.as_ptr().cast(), size_of_val(words)) });
    }
});
#[cfg(test)]
word!(loom::sync::atomic::AtomicU64 {});
