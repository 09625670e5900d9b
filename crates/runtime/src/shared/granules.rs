//! The mapping under the [shared heap](super::heap), which is handed out to arenas in pieces of one size.
#![allow(unsafe_code)]

use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering::Relaxed};
use std::{io, ptr, slice};

use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous, munmap};
use rustix::process::{Resource, getrlimit};

use crate::procfs::field;

/// The size of a piece, which is that of a huge page.
pub(crate) const GRANULE: usize = 2 << 20;
/// Within a granule, a [zone](super::arena) owns whole stretches of this size.
pub(super) const STRETCH: usize = 128 << 10;
/// The address space that is left for a worker's stack, where there is a limit on it.
const SPARE_ADDRESS_SPACE: usize = 32 << 20;
/// `MADV_COLLAPSE` asks Linux 6.1 and later for a huge page at once.
pub(crate) const COLLAPSE: libc::c_int = 25;

/// How much of the free address space the heap takes, where there is a limit on that.
#[derive(Clone, Copy)]
pub(crate) enum AddressSpace {
    /// For workers, which allocate nowhere else.
    All = 1,
    /// For a process that also has threads, and sorts and publishes tables.
    Half = 2,
}

/// Whether granules are huge pages, each of which is all in memory however little of it is used.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Pages {
    Small,
    /// Only once an arena has outgrown them, or has many.
    HugeOnceFull,
    /// For arenas that are sure to be large. That spares each granule 512 faults and a copy.
    Huge,
}

#[derive(Clone, Copy)]
pub(super) struct Granules {
    /// The granules begin at `base`, and this many have been handed out.
    base: *mut u8,
    used: &'static AtomicUsize,
    /// The arena that each granule belongs to.
    owners: &'static [AtomicU32],
    /// For each stretch: one more than the number of the zone that it belongs to, or else zero.
    zones: &'static [AtomicU32],
    pub pages: Pages,
}

// SAFETY: `base` points to memory that every thread and every worker may use.
unsafe impl Send for Granules {}
// SAFETY: likewise.
unsafe impl Sync for Granules {}

impl Granules {
    /// Maps as much as the machine has memory, or as the limit on address space allows. Pages cost nothing
    /// until they are used.
    pub fn map(arenas: usize, space: AddressSpace) -> io::Result<Self> {
        let system = rustix::system::sysinfo();
        let memory = (system.totalram + system.totalswap) as usize * system.mem_unit as usize;
        let allowed = free_address_space() / space as usize;
        let mut count = (memory / GRANULE + 2 * arenas).min(allowed / GRANULE).max(1);
        let base = loop {
            match map_aligned(count * GRANULE) {
                Ok(base) => break base,
                Err(_) if count > 1 => count = count * 3 / 4,
                Err(error) => return Err(error),
            }
        };
        let used = &shared_slice(1, |_| AtomicUsize::new(0))?[0];
        Ok(Self {
            base,
            used,
            owners: shared_zeros(count)?,
            zones: shared_zeros(count * (GRANULE / STRETCH))?,
            pages: Pages::HugeOnceFull,
        })
    }

    /// Gives an arena `count` granules in a row, if enough are left.
    pub fn take(&self, count: usize, arena: usize, wants_huge_page: bool) -> Option<*mut u8> {
        let after = |used: usize| used.checked_add(count).filter(|&end| end <= self.owners.len());
        let first = self.used.fetch_update(Relaxed, Relaxed, after).ok()?;
        self.owners[first..first + count].iter().for_each(|owner| owner.store(arena as u32, Relaxed));
        let start = self.base.wrapping_add(first * GRANULE);
        if wants_huge_page && self.pages != Pages::Small {
            for granule in (0..count).map(|nth| start.wrapping_add(nth * GRANULE)) {
                // SAFETY: the granule is this arena's and holds nothing yet.
                unsafe { granule.write(0) };
                self.make_huge(granule);
            }
        }
        Some(start)
    }

    /// Turns a granule that has been written to into a huge page. Where that fails, its pages only stay small.
    pub fn make_huge(&self, start: *mut u8) {
        if self.pages != Pages::Small {
            // SAFETY: the advice changes no contents.
            unsafe { libc::madvise(start.cast(), GRANULE, COLLAPSE) };
        }
    }

    /// The arena that an allocation came from, unless it lies outside the mapping.
    #[inline]
    pub fn owner_of(&self, pointer: *mut u8) -> Option<usize> {
        let owner = self.owners.get(pointer.addr().wrapping_sub(self.base.addr()) / GRANULE)?;
        Some(owner.load(Relaxed) as usize)
    }

    /// Notes that `count` stretches in a row are a zone's from now on.
    pub fn give_to_zone(&self, start: *mut u8, count: usize, zone: usize) {
        let first = (start.addr() - self.base.addr()) / STRETCH;
        self.zones[first..first + count].iter().for_each(|owner| owner.store(zone as u32 + 1, Relaxed));
    }

    /// The zone that an allocation came from, if any.
    #[inline]
    pub fn zone_of(&self, pointer: *mut u8) -> Option<usize> {
        let owner = self.zones.get(pointer.addr().wrapping_sub(self.base.addr()) / STRETCH)?;
        (owner.load(Relaxed) as usize).checked_sub(1)
    }

    /// The bytes of an arena's granules that are in memory, whichever worker touched them.
    pub fn resident_bytes(&self, arena: usize) -> u64 {
        let page = rustix::param::page_size();
        let mut pages = vec![0_u8; GRANULE.div_ceil(page)];
        let resident = |granule: usize| {
            let start = self.base.wrapping_add(granule * GRANULE);
            // SAFETY: the granule is mapped, and `pages` has a byte for each of its pages.
            match unsafe { libc::mincore(start.cast(), GRANULE, pages.as_mut_ptr()) } {
                0 => pages.iter().filter(|&&state| state & 1 == 1).count() * page,
                _ => GRANULE,
            }
        };
        let is_own = |&granule: &usize| self.owners[granule].load(Relaxed) as usize == arena;
        (0..self.used.load(Relaxed)).filter(is_own).map(resident).sum::<usize>() as u64
    }
}

/// How much more this process may map.
fn free_address_space() -> usize {
    let Some(limit) = getrlimit(Resource::As).current else { return usize::MAX };
    let mapped = field("/proc/self/status", "VmSize:").unwrap_or(0) << 10;
    (limit.saturating_sub(mapped) as usize).saturating_sub(SPARE_ADDRESS_SPACE)
}

/// Maps shared memory that begins at a multiple of [`GRANULE`]. Skipping to such an address within a mapping would
/// not do, since a huge page must be aligned in the kernel's file behind the mapping too.
fn map_aligned(bytes: usize) -> io::Result<*mut u8> {
    let flags = MapFlags::PRIVATE | MapFlags::NORESERVE;
    // SAFETY: the kernel chooses a range that nothing uses, and the rest stays within that range.
    unsafe {
        let reserved = mmap_anonymous(ptr::null_mut(), bytes + GRANULE, ProtFlags::empty(), flags)?;
        let start = reserved.cast::<u8>().add(reserved.cast::<u8>().align_offset(GRANULE));
        map_shared(start, bytes).inspect_err(|_| _ = munmap(reserved, bytes + GRANULE))
    }
}

/// Maps zeroed shared memory at `start`, or anywhere if that is null.
///
/// # Safety
/// Nothing may be in use where it is asked for.
unsafe fn map_shared(start: *mut u8, bytes: usize) -> io::Result<*mut u8> {
    let place = if start.is_null() { MapFlags::empty() } else { MapFlags::FIXED };
    let (protection, flags) =
        (ProtFlags::READ | ProtFlags::WRITE, MapFlags::SHARED | MapFlags::NORESERVE | place);
    // SAFETY: the range is free, and the advice only keeps it out of core dumps.
    unsafe {
        let start = mmap_anonymous(start.cast(), bytes, protection, flags)?;
        madvise(start, bytes, Advice::LinuxDontDump)?;
        Ok(start.cast())
    }
}

/// Values in shared memory of their own.
pub(crate) fn shared_slice<T>(length: usize, make: impl Fn(usize) -> T) -> io::Result<&'static [T]> {
    // SAFETY: the mapping is new, page-aligned, long enough and never unmapped, and every value is written first.
    unsafe {
        let start = map_shared(ptr::null_mut(), length * size_of::<T>())?.cast::<T>();
        (0..length).for_each(|index| start.add(index).write(make(index)));
        Ok(slice::from_raw_parts(start, length))
    }
}

/// The same for a table of zeros, which takes no memory where it is not used.
fn shared_zeros(length: usize) -> io::Result<&'static [AtomicU32]> {
    // SAFETY: likewise, and a new mapping is filled with zeros.
    unsafe {
        Ok(slice::from_raw_parts(map_shared(ptr::null_mut(), length * size_of::<u32>())?.cast(), length))
    }
}
