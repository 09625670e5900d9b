//! One worker's part of the [shared heap](super::heap): a `dlmalloc` heap behind a lock.
//!
//! An arena has *zones*, which are small arenas that take their memory from it. Each keeps the small allocations of one
//! block of LPs together. A turn then touches a few hundred pages and not thousands, and misses the TLB far less often.
//!
//! What one block frees in its zone is of no use to another. So zones stop growing once too much of them lies unused, as
//! when the load has moved on. What does not fit in its own zone then goes to one that has room, or else to the arena.
#![allow(unsafe_code)]

use std::cell::Cell;
use std::num::NonZero;
use std::ptr::{NonNull, null_mut};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use crossbeam_utils::{Backoff, CachePadded};
use dlmalloc::Dlmalloc;
use rustix::process::{Resource, getrlimit};
use spin::mutex::{SpinMutex, SpinMutexGuard};

use super::granules::{GRANULE, Granules, Pages, STRETCH};

/// How long to sleep between tries, once a lock has been held for longer than any allocation takes.
const RETRY: Duration = Duration::from_micros(200);

/// A zone leaves allocations of this size to its parent, where any block can use the room again.
const LARGE: usize = 16 << 10;
/// A zone grows by so many stretches at most, and by one while it is small.
const MOST_STRETCHES: usize = 4;
/// An arena's zones grow while no more than so many of their bytes are unused, and one in so many of those in use.
const MOST_UNUSED: usize = 2 << 20;
const UNUSED_ONE_IN: usize = 4;
/// A huge page is all in memory at once, so an arena grows by those only once it has so many granules.
const FEW_GRANULES: usize = 16;
/// Where pages are huge from the start, so are those of a list of up to so many granules. All workers queue for one lock to get a small page.
const SMALL_LIST: usize = 3;
/// What `dlmalloc` puts before an allocation. A zone leaves room for that, so that the next stretch can be allocated.
const HEADER: usize = 2 * size_of::<usize>();

thread_local! {
    static ALLOCATED: Cell<i64> = const { Cell::new(0) };
}

/// The bytes that this thread has taken from all arenas, less those that it has given back.
pub(crate) fn allocated_bytes() -> i64 {
    ALLOCATED.get()
}

/// The standard library's lock works only within a process, so this one spins. It is contended only when one
/// worker frees what another allocated, just as that one allocates.
pub(super) struct Arena {
    heap: CachePadded<SpinMutex<Dlmalloc<Source>>>,
    /// The arena that it is a zone of.
    parent: Option<&'static Arena>,
    /// How many bytes of it are in use. It changes only under the lock.
    used: AtomicUsize,
    zones: OnceLock<&'static [Arena]>,
    /// How many bytes its zones have taken.
    zone_bytes: AtomicUsize,
    /// The zone that takes what does not fit in the others, until it is full too.
    overflow: AtomicUsize,
}

impl Arena {
    pub fn new(granules: Granules, number: usize) -> Self {
        // The kernel leaves shared memory out of its limit on a process's data, so each arena keeps to that itself.
        let limit = getrlimit(Resource::Data).current.map_or(usize::MAX, |bytes| bytes as usize / GRANULE);
        let (small, taken) = Default::default();
        Self::with(Source { granules, number, small, taken, limit: limit.into(), parent: None })
    }

    /// The zone that has this `number` among all of the heap's.
    pub fn zone(&'static self, granules: Granules, number: usize) -> Self {
        Self::with(Source {
            granules,
            number,
            small: Cell::new(None),
            taken: Cell::new(0),
            limit: usize::MAX.into(),
            parent: Some(self),
        })
    }

    fn with(source: Source) -> Self {
        Self {
            parent: source.parent,
            heap: SpinMutex::new(Dlmalloc::new_with_allocator(source)).into(),
            used: 0.into(),
            zones: OnceLock::new(),
            zone_bytes: 0.into(),
            overflow: 0.into(),
        }
    }

    /// Tells it which its zones are.
    pub fn adopt(&self, zones: &'static [Arena]) {
        _ = self.zones.set(zones);
    }

    /// Has `allocate` take `size` bytes from where they belong, or from elsewhere in the parent if the zone is full.
    #[inline]
    pub fn allocate(&self, size: usize, allocate: impl Fn(&mut Dlmalloc<Source>) -> *mut u8) -> *mut u8 {
        let arena = self.for_size(size);
        match (arena.resize(0, size, &allocate), arena.parent) {
            (pointer, Some(parent)) if pointer.is_null() => parent.allocate_overflow(size, &allocate),
            (pointer, _) => pointer,
        }
    }

    /// Blocks move between workers, and leave their old zones empty. Were that room not used again, the arena would keep
    /// growing.
    #[cold]
    fn allocate_overflow(&self, size: usize, allocate: impl Fn(&mut Dlmalloc<Source>) -> *mut u8) -> *mut u8 {
        let (zones, number) = (self.zones.wait(), self.overflow.load(Relaxed));
        let pointer = zones[number].resize(0, size, &allocate);
        if !pointer.is_null() {
            return pointer;
        }
        self.overflow.store((number + 1) % zones.len(), Relaxed);
        self.resize(0, size, &allocate)
    }

    /// Has `change` turn an allocation of `old` bytes into one of `new` bytes. It has failed if it returns null.
    #[inline]
    pub fn resize(
        &self,
        old: usize,
        new: usize,
        change: impl FnOnce(&mut Dlmalloc<Source>) -> *mut u8,
    ) -> *mut u8 {
        let mut heap = self.lock();
        let pointer = change(&mut heap);
        if !pointer.is_null() {
            self.used.store(self.used.load(Relaxed) + new - old, Relaxed);
            ALLOCATED.set(ALLOCATED.get() + new as i64 - old as i64);
        }
        pointer
    }

    fn may_zones_grow(&self) -> bool {
        let used: usize =
            self.zones.get().into_iter().copied().flatten().map(|zone| zone.used.load(Relaxed)).sum();
        self.zone_bytes.load(Relaxed) <= used + used / UNUSED_ONE_IN + MOST_UNUSED
    }

    /// Where an allocation of this size belongs.
    #[inline]
    pub fn for_size(&self, size: usize) -> &Self {
        self.parent.filter(|_| size >= LARGE).unwrap_or(self)
    }

    #[inline]
    fn lock(&self) -> SpinMutexGuard<'_, Dlmalloc<Source>> {
        self.heap.try_lock().unwrap_or_else(|| self.wait_for_lock())
    }

    /// The holder may have been stopped. A handler that spun all that while would be taken for an endless loop.
    #[cold]
    fn wait_for_lock(&self) -> SpinMutexGuard<'_, Dlmalloc<Source>> {
        let backoff = Backoff::new();
        loop {
            if backoff.is_completed() {
                std::thread::sleep(RETRY)
            } else {
                backoff.snooze()
            }
            if let Some(guard) = self.heap.try_lock() {
                return guard;
            }
        }
    }
}

/// Where an arena gets its memory: in granules, or for a zone in stretches of its parent's.
pub(super) struct Source {
    granules: Granules,
    number: usize,
    /// A granule that stays on small pages until the arena has outgrown it.
    small: Cell<Option<NonZero<usize>>>,
    /// How many of those it has, and may have.
    taken: Cell<usize>,
    limit: Cell<usize>,
    parent: Option<&'static Arena>,
}

impl Source {
    fn take_granules(&self, size: usize) -> Option<(*mut u8, usize)> {
        let (count, taken) = (size.div_ceil(GRANULE), self.taken.get());
        // A large list stays on small pages, since it may never be filled.
        let wants_huge_page = match self.granules.pages {
            Pages::Huge => count <= SMALL_LIST,
            _ => taken >= FEW_GRANULES && count == 1,
        };
        let is_allowed = count <= self.limit.get() - taken;
        let start = is_allowed.then(|| self.granules.take(count, self.number, wants_huge_page))??;
        self.taken.set(taken + count);
        let small = NonZero::new(start.addr()).filter(|_| count == 1 && !wants_huge_page);
        if let Some(outgrown) = self.small.replace(small) {
            self.granules.make_huge(start.with_addr(outgrown.get()));
        }
        Some((start, count * GRANULE))
    }

    fn take_stretches(&self, parent: &Arena, size: usize) -> Option<(*mut u8, usize)> {
        if self.taken.get() == self.limit.get() || !parent.may_zones_grow() {
            // For good, since to find that out takes far longer than an allocation.
            self.limit.set(self.taken.get());
            return None;
        }
        let count = (size + HEADER).div_ceil(STRETCH).max(MOST_STRETCHES.min(self.taken.get() / 16));
        let bytes = count * STRETCH - HEADER;
        // SAFETY: the size is not zero, and the alignment is a power of two.
        let start = NonNull::new(unsafe { parent.lock().malloc(bytes, STRETCH) })?.as_ptr();
        self.granules.give_to_zone(start, count, self.number);
        self.taken.set(self.taken.get() + count);
        parent.zone_bytes.fetch_add(bytes, Relaxed);
        Some((start, bytes))
    }
}

// SAFETY: each granule or stretch is handed out once, and nothing is ever given back. Granules come zeroed.
unsafe impl dlmalloc::Allocator for Source {
    fn alloc(&self, size: usize) -> (*mut u8, usize, u32) {
        let taken = match self.parent {
            Some(parent) => self.take_stretches(parent, size),
            None => self.take_granules(size),
        };
        taken.map_or((null_mut(), 0, 0), |(start, bytes)| (start, bytes, 0))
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
        self.parent.is_none()
    }

    fn page_size(&self) -> usize {
        4096
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::shared::AddressSpace;

    #[test]
    fn zones_keep_their_small_allocations_apart_and_leave_large_ones_to_their_arena() {
        let granules = Granules::map(1, AddressSpace::All).unwrap();
        let arena: &Arena = Box::leak(Box::new(Arena::new(granules, 0)));
        let zones = [0, 1].map(|number| arena.zone(granules, number));
        let zones = Box::leak(Box::new(zones));
        arena.adopt(zones);
        for turn in 0..20_000 {
            let (number, size) = (turn % 2, if turn % 101 == 0 { LARGE } else { 1 + turn % 1500 });
            // SAFETY: the size is not zero, and the alignment is a power of two.
            let start = zones[number].allocate(size, |heap| unsafe { heap.malloc(size, 8) });
            for byte in [start, start.wrapping_add(size - 1)] {
                assert_eq!(granules.zone_of(byte), (size < LARGE).then_some(number));
                assert_eq!(granules.owner_of(byte), Some(0));
            }
        }
    }

    #[test]
    fn an_arena_never_grows_by_a_tenth_at_once() {
        let granules = Granules::map(1, AddressSpace::All).unwrap();
        let arena = Arena::new(granules, 0);
        let grow = |kibibytes| {
            // SAFETY: the size is not zero, and the alignment is a power of two.
            (0..kibibytes).for_each(|_| _ = arena.allocate(1024, |heap| unsafe { heap.malloc(1024, 8) }));
            granules.resident_bytes(0)
        };
        let mut resident = grow(1024);
        while resident < 40 << 20 {
            let before = std::mem::replace(&mut resident, grow(64));
            assert!(resident <= before + before / 10, "it grew from {before} bytes to {resident}");
        }
    }

    #[test]
    fn the_room_that_a_block_leaves_in_its_zone_is_used_again() {
        const LOAD: usize = 32 << 20;
        let granules = Granules::map(1, AddressSpace::All).unwrap();
        let arena: &Arena = Box::leak(Box::new(Arena::new(granules, 0)));
        let zones = Box::leak(Box::new([0, 1].map(|number| arena.zone(granules, number))));
        arena.adopt(zones);
        // SAFETY: the size is not zero, and the alignment is a power of two.
        let allocate = |zone: &Arena| zone.allocate(1024, |heap| unsafe { heap.calloc(1024, 8) });
        for start in Vec::from_iter((0..LOAD / 1024).map(|_| allocate(&zones[0]))) {
            zones[0].resize(1024, 0, |heap| {
                // SAFETY: it came from this zone, and is freed once.
                unsafe { heap.c_free(start) };
                start
            });
        }
        (0..LOAD / 1024).for_each(|_| assert!(!allocate(&zones[1]).is_null()));
        let resident = granules.resident_bytes(0) as usize;
        assert!(resident < LOAD * 3 / 2, "it takes {resident} bytes");
    }
}
