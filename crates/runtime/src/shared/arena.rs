//! One worker's part of the [shared heap](super::heap): a `dlmalloc` heap behind a lock.
#![allow(unsafe_code)]

use std::cell::Cell;
use std::ptr::null_mut;
use std::time::Duration;

use crossbeam_utils::{Backoff, CachePadded};
use dlmalloc::Dlmalloc;
use rustix::process::{Resource, getrlimit};
use spin::mutex::{SpinMutex, SpinMutexGuard};

use super::granules::{GRANULE, Granules};

/// How long to sleep between tries, once a lock has been held for longer than any allocation takes.
const RETRY: Duration = Duration::from_micros(200);

/// The standard library's lock works only within a process, so this one spins. It is contended only when one
/// worker frees what another allocated, just as that one allocates.
pub(super) struct Arena(CachePadded<SpinMutex<Dlmalloc<GranuleSource>>>);

impl Arena {
    pub fn new(granules: Granules, number: usize) -> Self {
        // The kernel leaves shared memory out of its limit on a process's data, so each arena keeps to that itself.
        let limit = getrlimit(Resource::Data).current.map_or(usize::MAX, |bytes| bytes as usize / GRANULE);
        let supply = GranuleSource { granules, arena: number, taken: Cell::new(0), limit };
        Self(SpinMutex::new(Dlmalloc::new_with_allocator(supply)).into())
    }

    #[inline]
    pub fn lock(&self) -> SpinMutexGuard<'_, Dlmalloc<GranuleSource>> {
        self.0.try_lock().unwrap_or_else(|| self.wait_for_lock())
    }

    /// The holder may have been stopped. A handler that spun all that while would be taken for an endless loop.
    #[cold]
    fn wait_for_lock(&self) -> SpinMutexGuard<'_, Dlmalloc<GranuleSource>> {
        let backoff = Backoff::new();
        loop {
            if backoff.is_completed() {
                std::thread::sleep(RETRY)
            } else {
                backoff.snooze()
            }
            if let Some(guard) = self.0.try_lock() {
                return guard;
            }
        }
    }
}

/// Where an arena gets its memory.
pub(super) struct GranuleSource {
    granules: Granules,
    arena: usize,
    /// How many granules it has, and may have.
    taken: Cell<usize>,
    limit: usize,
}

// SAFETY: `Granules::take` hands out each granule once, zeroed, and nothing is ever given back.
unsafe impl dlmalloc::Allocator for GranuleSource {
    fn alloc(&self, size: usize) -> (*mut u8, usize, u32) {
        let (count, taken) = (size.div_ceil(GRANULE), self.taken.get());
        // An arena that stays small stays on small pages, and so does a large list, which may never be filled.
        let wants_huge_page = taken > 0 && count == 1;
        let is_allowed = count <= self.limit - taken;
        match is_allowed.then(|| self.granules.take(count, self.arena, wants_huge_page)).flatten() {
            Some(start) => {
                self.taken.set(taken + count);
                (start, count * GRANULE, 0)
            }
            None => (null_mut(), 0, 0),
        }
    }

    fn remap(&self, _: *mut u8, _: usize, _: usize, _: bool) -> *mut u8 {
        null_mut()
    }

    fn free_part(&self, _: *mut u8, _: usize, _: usize) -> bool {
        false
    }

    fn free(&self, _: *mut u8, _: usize) -> bool {
        false
    }

    fn can_release_part(&self, _: u32) -> bool {
        false
    }

    fn allocates_zeros(&self) -> bool {
        true
    }

    fn page_size(&self) -> usize {
        4096
    }
}
