//! A heap that a host's worker processes share, so that any of them can run any LP.
//!
//! One anonymous shared mapping is made before the workers are forked, so it has the same address in all of
//! them, and plain `Vec`s and `Box`es in it mean the same to each. The program's global allocator takes from
//! it in a process that has [entered](SharedHeap::enter) it, and from the system everywhere else.
//!
//! Each worker allocates from an [`Arena`] of its own. Memory goes back to the arena that it came from,
//! whoever frees it. A worker that dies may leave the heap in any state, so its death ends the epoch, and the
//! next epoch has a new heap.
#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::io;
use std::ptr::{self, null_mut};
use std::sync::OnceLock;
use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::{Acquire, Release};

use super::arena::Arena;
use super::granules::{AddressSpace, Granules, Pages, shared_slice};
use crate::shared::undo::UndoableOrSystem;

/// What `dlmalloc` aligns every allocation to.
const MALLOC_ALIGNMENT: usize = 2 * size_of::<usize>();

/// The heap has about so many zones, and each arena has at least so many. An unused one takes next to no memory.
const ZONES: usize = 512;
const LEAST_ZONES: usize = 16;

/// The heap that this process has made or inherited. It is never unmapped, and vanishes with the last process
/// that has it.
static HEAP: OnceLock<SharedHeap> = OnceLock::new();
/// The arena that this process allocates from, if any.
static CURRENT: AtomicPtr<Arena> = AtomicPtr::new(null_mut());

thread_local! {
    static PRIVATE_FREES: Cell<u64> = const { Cell::new(0) };
    static STAYS_OUT: Cell<bool> = const { Cell::new(false) };
}

pub(crate) struct SharedHeap {
    granules: Granules,
    arenas: &'static [Arena],
    /// By arena. Each has equally many.
    zones: &'static [Arena],
}

impl SharedHeap {
    /// Makes this process's heap. It can have only one.
    pub fn create(arenas: usize, space: AddressSpace, pages: Pages) -> io::Result<&'static Self> {
        let mut granules = Granules::map(arenas, space)?;
        granules.pages = pages;
        let arenas = shared_slice(arenas, |number| Arena::new(granules, number))?;
        let each = LEAST_ZONES.max(ZONES / arenas.len());
        let zones = shared_slice(arenas.len() * each, |number| arenas[number / each].zone(granules, number))?;
        arenas.iter().zip(zones.chunks(each)).for_each(|(arena, zones)| arena.adopt(zones));
        HEAP.set(Self { granules, arenas, zones })
            .map_err(|_| io::Error::other("it has a shared heap already"))?;
        Ok(HEAP.wait())
    }

    /// From now on, all that this process allocates comes from this arena.
    pub fn enter(&'static self, arena: usize) {
        CURRENT.store(ptr::from_ref(&self.arenas[arena]).cast_mut(), Release);
    }

    /// The same for one of its zones. Any number will do, and a few that follow each other are different zones.
    pub fn enter_zone(&'static self, arena: usize, zone: usize) {
        let each = self.zones.len() / self.arenas.len();
        CURRENT.store(ptr::from_ref(&self.zones[arena * each + zone % each]).cast_mut(), Release);
    }

    /// Has all that this process allocates come from an arena, until `work` returns.
    pub fn within<T>(&'static self, arena: usize, work: impl FnOnce() -> T) -> T {
        self.enter(arena);
        let value = work();
        CURRENT.store(null_mut(), Release);
        value
    }

    /// This thread never allocates from the heap, even while its process does.
    pub fn stay_out() {
        STAYS_OUT.set(true);
    }

    /// How often this thread has freed memory that lies outside the heap.
    pub fn private_frees() -> u64 {
        PRIVATE_FREES.get()
    }

    /// Makes a value in an arena, with all that it allocates, and never frees it.
    pub fn leak<'a, T>(&'static self, arena: usize, make: impl FnOnce() -> T) -> io::Result<&'a T> {
        let value = self.within(arena, || Box::leak(Box::new(make())));
        match owner_of(ptr::from_mut(value).cast()) {
            Some(_) => Ok(value),
            None => {
                Err(io::Error::other("workers need `warpsim_runtime::Allocator` as the global allocator"))
            }
        }
    }

    /// The memory that an arena has in use, in bytes. None is ever given back, so this is also its peak.
    pub fn resident_bytes(&self, arena: usize) -> u64 {
        self.granules.resident_bytes(arena)
    }
}

#[inline]
fn current_arena() -> Option<&'static Arena> {
    // SAFETY: it is null, or points to an arena, and those are never freed.
    unsafe { CURRENT.load(Acquire).as_ref() }.filter(|_| !STAYS_OUT.get())
}

#[inline]
fn owner_of(pointer: *mut u8) -> Option<&'static Arena> {
    let heap = HEAP.get()?;
    match heap.granules.zone_of(pointer) {
        Some(zone) => Some(&heap.zones[zone]),
        None => Some(&heap.arenas[heap.granules.owner_of(pointer)?]),
    }
}

/// A list that fills whole cache lines, such as a router's ports, begins at one, so that no item lies across two.
#[inline]
fn alignment_for(layout: Layout) -> usize {
    const CACHE_LINE: usize = 64;
    let fills_lines = layout.size() >= 4 * CACHE_LINE && layout.size().is_multiple_of(CACHE_LINE);
    if fills_lines && layout.align() <= MALLOC_ALIGNMENT { CACHE_LINE } else { layout.align() }
}

/// The shared heap in a process that has entered it, and the system's allocator everywhere else.
pub(crate) struct SharedOrSystem;

// SAFETY: every call is passed on to an allocator, and memory goes back to the one that it came from.
unsafe impl GlobalAlloc for SharedOrSystem {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are passed on.
        unsafe {
            match current_arena() {
                Some(arena) => {
                    arena.allocate(layout.size(), |heap| {
                        let wanted = alignment_for(layout);
                        // To align a list takes spare room, so it would never fit in the hole that one of its own size has left.
                        if wanted > layout.align() {
                            let start = heap.malloc(layout.size(), layout.align());
                            if start.addr().is_multiple_of(wanted) {
                                return start;
                            }
                            heap.c_free(start);
                        }
                        heap.malloc(layout.size(), wanted)
                    })
                }
                None => UndoableOrSystem.alloc(layout.align_to(alignment_for(layout)).unwrap_or(layout)),
            }
        }
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are passed on.
        unsafe {
            match current_arena() {
                Some(arena) => {
                    arena.allocate(layout.size(), |heap| heap.calloc(layout.size(), layout.align()))
                }
                None => UndoableOrSystem.alloc_zeroed(layout),
            }
        }
    }

    #[inline]
    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: the caller's promises are passed on.
        unsafe {
            match owner_of(pointer) {
                // It may have more alignment than `layout` says, so this is the call that needs no layout.
                Some(arena) => {
                    arena.resize(layout.size(), 0, |heap| {
                        heap.c_free(pointer);
                        pointer
                    });
                }
                None => {
                    // A witness has no shared heap, and would take the count for a write of the model's.
                    if HEAP.get().is_some() {
                        PRIVATE_FREES.set(PRIVATE_FREES.get() + 1);
                    }
                    UndoableOrSystem.dealloc(pointer, layout)
                }
            }
        }
    }

    #[inline]
    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller's promises are passed on.
        unsafe {
            let Some(arena) = owner_of(pointer) else {
                return UndoableOrSystem.realloc(pointer, layout, size);
            };
            if ptr::eq(arena.for_size(size), arena) {
                let resized = arena.resize(layout.size(), size, |heap| match layout.align() {
                    ..=MALLOC_ALIGNMENT => heap.c_realloc(pointer, size),
                    // With more alignment than that, it was allocated with exactly this much.
                    align => heap.realloc(pointer, layout.size(), align, size),
                });
                if !resized.is_null() {
                    return resized;
                }
            }
            // It has outgrown its zone, or that is full.
            let moved = arena.allocate(size, |heap| heap.malloc(size, layout.align()));
            if !moved.is_null() {
                moved.copy_from_nonoverlapping(pointer, layout.size().min(size));
                self.dealloc(pointer, layout);
            }
            moved
        }
    }
}
