//! A heap that a host's worker processes share, so that any of them can run any LP.
//!
//! One anonymous shared mapping is made before the workers are forked, so it has the same address in all of
//! them, and plain `Vec`s and `Box`es in it mean the same to each. The program's global allocator takes from
//! it in a thread that has [entered](SharedHeap::enter) it, and from the system everywhere else.
//!
//! Each worker allocates from an *arena* of its own, which is a `dlmalloc` heap made of granules of the mapping.
//! Memory goes back to the arena that it came from, whoever frees it.
#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering::Relaxed};
use std::{io, ptr, slice};

use crossbeam_utils::CachePadded;
use dlmalloc::Dlmalloc;
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous};
use rustix::process::{Resource, getrlimit};
use spin::mutex::SpinMutex;

use crate::memory::field;

/// Arenas grow by whole huge pages.
const GRANULE: usize = 2 << 20;
/// The address space that is left for a worker's stack, where there is a limit on it.
const SPARE_ADDRESS_SPACE: usize = 32 << 20;
/// `MADV_COLLAPSE` asks Linux 6.1 and later for a huge page at once.
const COLLAPSE: libc::c_int = 25;

thread_local! {
    /// The heap that this thread has entered, and its arena there.
    static CURRENT: Cell<Option<(&'static SharedHeap, &'static Arena)>> = const { Cell::new(None) };
}

/// It is never unmapped, and vanishes with the last process that has it.
pub(crate) struct SharedHeap {
    /// The granules begin at `base`, and so many have been handed out.
    base: *mut u8,
    used: &'static AtomicUsize,
    /// The arena that each granule belongs to.
    owners: &'static [AtomicU32],
    arenas: &'static [Arena],
}

/// A futex would be private to one process, so this lock spins. It is contended only when one worker frees
/// what another allocated, just as that one allocates.
type Arena = CachePadded<SpinMutex<Dlmalloc<Granules>, spin::Yield>>;

impl SharedHeap {
    /// Maps as much as the machine has memory, or as the limit on address space allows. Pages cost nothing
    /// until they are used.
    pub fn create(arenas: usize) -> io::Result<&'static Self> {
        let system = rustix::system::sysinfo();
        let memory = (system.totalram + system.totalswap) as usize * system.mem_unit as usize;
        let (base, granules) = map_granules(memory / GRANULE + 2 * arenas)?;
        let used = &shared_slice(1, |_| AtomicUsize::new(0))?[0];
        let owners = shared_slice(granules, |_| AtomicU32::new(0))?;
        // The kernel leaves shared memory out of its limit on a process's data, so each arena keeps to that itself.
        let limit = getrlimit(Resource::Data).current.map_or(usize::MAX, |bytes| bytes as usize / GRANULE);
        let arena = |index| {
            let granules = Granules { base, used, owners, arena: index as u32, taken: Cell::new(0), limit };
            SpinMutex::new(Dlmalloc::new_with_allocator(granules)).into()
        };
        Ok(Box::leak(Box::new(Self { base, used, owners, arenas: shared_slice(arenas, arena)? })))
    }

    /// From now on, all that the calling thread allocates comes from this arena. What it allocates must not be
    /// freed by a thread that has not entered the heap.
    pub fn enter(&'static self, arena: usize) {
        CURRENT.set(Some((self, &self.arenas[arena])));
    }

    /// Makes a value in an arena, with all that it allocates, and never frees it.
    pub fn leak<T>(&'static self, arena: usize, make: impl FnOnce() -> T) -> io::Result<&'static T> {
        let before = CURRENT.replace(Some((self, &self.arenas[arena])));
        let value = Box::leak(Box::new(make()));
        CURRENT.set(before);
        match self.owner_of(ptr::from_mut(value).cast()) {
            Some(_) => Ok(value),
            None => {
                Err(io::Error::other("workers need `warpsim_runtime::Allocator` as the global allocator"))
            }
        }
    }

    /// The most that an arena has held, in bytes.
    pub fn peak_bytes(&self, arena: usize) -> u64 {
        let owners = &self.owners[..self.used.load(Relaxed).min(self.owners.len())];
        (owners.iter().filter(|owner| owner.load(Relaxed) as usize == arena).count() * GRANULE) as u64
    }

    #[inline]
    fn owner_of(&self, pointer: *mut u8) -> Option<&Arena> {
        let owner = self.owners.get(pointer.addr().wrapping_sub(self.base.addr()) / GRANULE)?;
        Some(&self.arenas[owner.load(Relaxed) as usize])
    }
}

/// Maps up to `granules`, aligned to their size. Returns the first, and how many there are.
fn map_granules(mut granules: usize) -> io::Result<(*mut u8, usize)> {
    if let Some(limit) = getrlimit(Resource::As).current {
        let mapped = field("/proc/self/status", "VmSize:").unwrap_or(0) << 10;
        let room = (limit.saturating_sub(mapped) as usize).saturating_sub(SPARE_ADDRESS_SPACE);
        granules = granules.min(room / GRANULE).max(1);
    }
    loop {
        match map_shared((granules + 1) * GRANULE) {
            Ok(start) => return Ok((start.wrapping_add(start.align_offset(GRANULE)), granules)),
            Err(_) if granules > 1 => granules = granules * 3 / 4,
            Err(error) => return Err(error),
        }
    }
}

fn map_shared(bytes: usize) -> io::Result<*mut u8> {
    let (protection, flags) = (ProtFlags::READ | ProtFlags::WRITE, MapFlags::SHARED | MapFlags::NORESERVE);
    // SAFETY: the kernel chooses a range that nothing uses, and the advice only keeps it out of core dumps.
    unsafe {
        let start = mmap_anonymous(ptr::null_mut(), bytes, protection, flags)?;
        madvise(start, bytes, Advice::LinuxDontDump)?;
        Ok(start.cast())
    }
}

/// Values in shared memory of their own.
fn shared_slice<T>(length: usize, make: impl Fn(usize) -> T) -> io::Result<&'static [T]> {
    let start = map_shared(length * size_of::<T>())?.cast::<T>();
    // SAFETY: the mapping is new, page-aligned, long enough and never unmapped, and every value is written first.
    unsafe {
        (0..length).for_each(|index| start.add(index).write(make(index)));
        Ok(slice::from_raw_parts(start, length))
    }
}

/// Where one arena gets its memory.
struct Granules {
    base: *mut u8,
    used: &'static AtomicUsize,
    owners: &'static [AtomicU32],
    arena: u32,
    /// How many granules it has, and may have.
    taken: Cell<usize>,
    limit: usize,
}

// SAFETY: `base` points to memory that every thread and every worker may use.
unsafe impl Send for Granules {}

// SAFETY: `alloc` hands out each granule once, and nothing is ever given back.
unsafe impl dlmalloc::Allocator for Granules {
    fn alloc(&self, size: usize) -> (*mut u8, usize, u32) {
        let count = size.div_ceil(GRANULE);
        let is_allowed = count <= self.limit - self.taken.get();
        let take =
            |used: usize| used.checked_add(count).filter(|&end| is_allowed && end <= self.owners.len());
        let Ok(first) = self.used.fetch_update(Relaxed, Relaxed, take) else {
            return (ptr::null_mut(), 0, 0);
        };
        self.owners[first..first + count].iter().for_each(|owner| owner.store(self.arena, Relaxed));
        let start = self.base.wrapping_add(first * GRANULE);
        // An arena that stays small stays on small pages, and so does a large list, which may never be filled.
        if self.taken.replace(self.taken.get() + count) > 0 && count == 1 {
            // SAFETY: the granule is this arena's and holds nothing yet. The advice needs one page to be there,
            // and changes no contents. Where it fails, the pages are only small.
            unsafe {
                start.write(0);
                libc::madvise(start.cast(), GRANULE, COLLAPSE);
            }
        }
        (start, count * GRANULE, 0)
    }

    fn remap(&self, _: *mut u8, _: usize, _: usize, _: bool) -> *mut u8 {
        ptr::null_mut()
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

/// The shared heap in a thread that has entered it, and the system's allocator everywhere else.
pub(crate) struct SharedOrSystem;

// SAFETY: every call is passed on to an allocator, and memory goes back to the one that it came from.
unsafe impl GlobalAlloc for SharedOrSystem {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are passed on.
        unsafe {
            match CURRENT.get() {
                Some((_, arena)) => arena.lock().malloc(layout.size(), layout.align()),
                None => System.alloc(layout),
            }
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are passed on.
        unsafe {
            match CURRENT.get() {
                Some((_, arena)) => arena.lock().calloc(layout.size(), layout.align()),
                None => System.alloc_zeroed(layout),
            }
        }
    }

    #[inline]
    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: the caller's promises are passed on.
        unsafe {
            match CURRENT.get().and_then(|(heap, _)| heap.owner_of(pointer)) {
                Some(arena) => arena.lock().free(pointer, layout.size(), layout.align()),
                None => System.dealloc(pointer, layout),
            }
        }
    }

    #[inline]
    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller's promises are passed on.
        unsafe {
            match CURRENT.get().and_then(|(heap, _)| heap.owner_of(pointer)) {
                Some(arena) => arena.lock().realloc(pointer, layout.size(), layout.align(), size),
                None => System.realloc(pointer, layout, size),
            }
        }
    }
}
