//! Notices and undoes what a call writes to its process's memory: to statics, thread-locals and the heap.
//!
//! All private memory but the stack is write-protected. The first write to a page faults, and the page is copied and
//! opened. After the call, the open pages are compared with their copies. New allocations come from a heap of their
//! own, so memory that a call only uses for a while is no change.
//!
//! What the kernel holds, such as an open file, is not undone, and a call that needs more than is offered here ends the
//! process. So this is for a forked process whose findings are checked in an ordinary one.
#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::hint::black_box;
use std::io::{self, Read};
use std::ops::Range;
use std::sync::atomic::{AtomicPtr, AtomicUsize, Ordering::SeqCst};
use std::{mem, ptr, slice};

use rustix::mm::{MapFlags, MprotectFlags, ProtFlags, mmap_anonymous, mprotect};
use serde::{Deserialize, Serialize};
use warpsim_files::outside as fs;
use warpsim_model::mix;

/// The kernel kills a process whose restartable sequences it can't write to. This has the C library register none.
pub(crate) const GLIBC_TUNABLE: &str = "glibc.pthread.rseq=0";

/// The address space for new allocations, and as much for the copies. It is less where there is a limit on that.
const ROOM: usize = 1 << 30;
/// So many pages may stay open between calls. To compare one costs far less than a fault.
const MOST_OPEN: usize = 32;
/// Pages are compared in pieces of this size, and then in groups of eight bytes.
const PIECE: usize = 128;
/// Each allocation begins at a group, and the group before it holds its size.
const HEADER: usize = 8;
/// It stands for them all in a hash, and is unlikely to be a value of its own.
const ANY_NEW_ADDRESS: u64 = 0xa11c_0ca7_ed00_4e77;

static INSTALLED: AtomicPtr<UndoLog> = AtomicPtr::new(ptr::null_mut());

/// How memory differs from what was last kept.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Changes {
    /// The address of each changed group of eight bytes, with a bit for each of those that has changed.
    pub bytes: Vec<(usize, u8)>,
    /// A hash of the new contents and the old. Those of successive changes add up by exclusive or.
    pub hash: u64,
    /// How many bytes there are in those groups, and in the allocations that are left.
    pub size: usize,
}

/// It lives on the stack, which is not undone.
pub(crate) struct UndoLog {
    thread: libc::pthread_t,
    page_size: usize,
    /// The memory that was there at first.
    old: Vec<Range<usize>>,
    /// The heap is protected below `kept`, and all zeros but for its `live` allocations between that and `top`.
    heap: Range<usize>,
    kept: Cell<usize>,
    top: Cell<usize>,
    live: Cell<usize>,
    /// Where the last allocation ends.
    last: Cell<usize>,
    /// An entry for each of the `open` pages: its address, and then its copy.
    entries: Range<usize>,
    open: AtomicUsize,
}

impl UndoLog {
    /// Does some `work` with a log, and ends the process, which must have one thread. It returns only if it can't.
    pub fn run_and_exit(work: impl FnOnce(&Self)) -> io::Result<()> {
        // Nothing may be freed while the list is read, since that could shrink a mapping.
        let mut maps = String::with_capacity(1 << 18);
        fs::open("/proc/self/maps")?.read_to_string(&mut maps)?;
        let room = map_room()?;
        let middle = room.start + room.len() / 2;
        let mut log = Self {
            // SAFETY: it only reads the thread's own pointer.
            thread: unsafe { libc::pthread_self() },
            page_size: rustix::param::page_size(),
            old: Vec::with_capacity(maps.lines().count()),
            heap: room.start..middle,
            kept: room.start.into(),
            top: room.start.into(),
            live: 0.into(),
            last: room.start.into(),
            entries: middle..room.end,
            open: 0.into(),
        };
        let stack = (&raw const log).addr();
        log.old.extend(maps.lines().filter_map(private_range).filter(|range| !range.contains(&stack)));
        // SAFETY: zeros are a valid action, and the handler only copies memory and makes system calls.
        unsafe {
            let mut action: libc::sigaction = mem::zeroed();
            (action.sa_sigaction, action.sa_flags) = (on_fault as *const () as usize, libc::SA_SIGINFO);
            libc::sigaction(libc::SIGSEGV, &action, ptr::null_mut());
        }
        INSTALLED.store((&raw const log).cast_mut(), SeqCst);
        log.old.iter().for_each(|range| protect(range.clone(), MprotectFlags::READ));
        // A panic must not unwind past the log, which stays installed.
        _ = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| work(&log)));
        leave()
    }

    /// Whether the program's allocator takes from this heap. The records of any other one can't be undone.
    pub fn has_the_allocator(&self) -> bool {
        self.heap.contains(&(&raw const *black_box(Box::new(0_u8))).addr())
    }

    /// Makes a call, and undoes all that it has done unless it returns true. It must leave nothing that it has
    /// allocated in its caller's variables.
    pub fn keep_if(&self, call: &dyn Fn() -> bool) {
        // The compiler must not carry what it knows of a static from one call to the next.
        let keeps = black_box(call)();
        if !keeps {
            for (page, copy) in self.open_pages() {
                // SAFETY: the page is open, and no call is running. All memory goes back together, so it is as a
                // whole what it once was.
                unsafe { ptr::copy_nonoverlapping(copy.as_ptr(), at(page), copy.len()) };
            }
            // SAFETY: that much of the heap is writable, and nothing points to it any more.
            unsafe { at(self.kept.get()).write_bytes(0, self.new_memory().len()) };
            self.top.set(self.kept.get());
        }
        if keeps || self.open.load(SeqCst) > MOST_OPEN {
            self.open_pages().for_each(|(page, _)| protect(page..page + self.page_size, MprotectFlags::READ));
            self.open.store(0, SeqCst);
            self.top.set(self.top.get().next_multiple_of(self.page_size));
            protect(self.kept.replace(self.top.get())..self.top.get(), MprotectFlags::READ);
        }
        self.live.set(0);
    }

    /// What has been written so far in this call, but for an `ignored` group. There are no bytes if it has all been put back.
    pub fn changes(&self, ignored: Option<usize>) -> Changes {
        // Where the new allocations lie does not count, or each call that fills one cache would leave another state.
        let (first, last) = (self.kept.get() as u64, self.top.get() as u64);
        let value = |group: &[u8; 8]| match u64::from_ne_bytes(*group) {
            value if (first..=last).contains(&value) => ANY_NEW_ADDRESS,
            value => value,
        };
        let (mut groups, mut changes) = (self.new_memory().as_chunks::<8>().0.iter(), Changes::default());
        while let Some(&size) = groups.find(|&&group| group != [0; 8]) {
            let size = u64::from_ne_bytes(size);
            changes.size += size as usize;
            let contents = groups.by_ref().take(size.div_ceil(8) as usize);
            changes.hash = contents.fold(mix(changes.hash ^ size), |hash, group| mix(hash ^ value(group)));
        }
        for (page, copy) in self.open_pages() {
            // SAFETY: the page is mapped, and what is allocated here lies in no open page.
            let now = unsafe { slice::from_raw_parts(at(page), self.page_size) };
            if now == copy {
                continue;
            }
            let pieces =
                (0..now.len()).step_by(PIECE).filter(|&at| now[at..at + PIECE] != copy[at..at + PIECE]);
            for offset in pieces.flat_map(|at| (at..at + PIECE).step_by(8)) {
                let (address, new, old) =
                    (page + offset, &now.as_chunks().0[offset / 8], &copy.as_chunks().0[offset / 8]);
                if new != old && Some(address) != ignored {
                    changes
                        .bytes
                        .push((address, (0..8).map(|byte| u8::from(new[byte] != old[byte]) << byte).sum()));
                    changes.size += 8;
                    changes.hash ^= hash((address, value(new))) ^ hash((address, value(old)));
                }
            }
        }
        changes
    }

    fn new_memory(&self) -> &[u8] {
        // SAFETY: it is part of the heap, which is never unmapped.
        unsafe { slice::from_raw_parts(at(self.kept.get()), self.top.get() - self.kept.get()) }
    }

    fn entry(&self, number: usize) -> usize {
        self.entries.start + number * (size_of::<usize>() + self.page_size)
    }

    /// The address and the copy of each.
    fn open_pages(&self) -> impl Iterator<Item = (usize, &[u8])> {
        (0..self.open.load(SeqCst)).map(|number| at(self.entry(number)).cast::<usize>()).map(|entry| {
            // SAFETY: `open_page` has written the entry, and only adds others.
            unsafe { (entry.read(), slice::from_raw_parts(entry.add(1).cast(), self.page_size)) }
        })
    }

    fn open_page(&self, page: usize) {
        let (number, kept) = (self.open.fetch_add(1, SeqCst), self.heap.start..self.kept.get());
        let is_protected = self.old.iter().chain([&kept]).any(|range| range.contains(&page));
        if !is_protected || self.entry(number + 1) > self.entries.end {
            leave();
        }
        let entry = at(self.entry(number)).cast::<usize>();
        // SAFETY: the page can be read, and the entry is aligned and within its mapping.
        unsafe {
            entry.write(page);
            ptr::copy_nonoverlapping(at(page), entry.add(1).cast(), self.page_size);
        }
        protect(page..page + self.page_size, MprotectFlags::READ | MprotectFlags::WRITE);
    }

    fn allocate(&self, layout: Layout) -> *mut u8 {
        let start = self
            .gap(self.top.get(), layout)
            .or_else(|| self.gap(self.last.get().max(self.kept.get()), layout))
            .or_else(|| self.gap(self.kept.get(), layout))
            .unwrap_or_else(|| leave());
        // SAFETY: the header lies in a free part of the heap, and is aligned.
        unsafe { at(start - HEADER).cast::<u64>().write(layout.size() as u64) };
        self.last.set((start + layout.size()).next_multiple_of(HEADER));
        self.top.set(self.top.get().max(self.last.get()));
        self.live.set(self.live.get() + 1);
        at(start)
    }

    /// The first place for an allocation at or after `free`, which lies inside of no other.
    fn gap(&self, mut free: usize, layout: Layout) -> Option<usize> {
        loop {
            let start = (free + HEADER).next_multiple_of(layout.align());
            let end = start.checked_add(layout.size()).filter(|&end| end <= self.heap.end)?;
            // SAFETY: it is below `top`, and is free or a header, since no earlier group had a size.
            while free < end.min(self.top.get()) && unsafe { at(free).cast::<u64>().read() } == 0 {
                free += HEADER;
            }
            if free >= end.min(self.top.get()) {
                return Some(start);
            }
            // SAFETY: likewise.
            free += HEADER + (unsafe { at(free).cast::<u64>().read() } as usize).next_multiple_of(HEADER);
        }
    }

    /// Older memory is left as it is, since it may be wanted back.
    fn free(&self, start: usize, size: usize) {
        if (self.kept.get()..self.top.get()).contains(&start) {
            // SAFETY: it is an allocation that has just been given up.
            unsafe { at(start - HEADER).write_bytes(0, HEADER + size) };
            match self.live.replace(self.live.get() - 1) {
                1 => self.top.set(self.kept.get()),
                _ if (start + size).next_multiple_of(HEADER) == self.top.get() => {
                    self.top.set(start - HEADER)
                }
                _ => {}
            }
        }
    }
}

/// The process's log, if it has one. A thread's work can't be undone, so the process ends if a second one gets here.
#[inline]
fn installed() -> Option<&'static UndoLog> {
    // SAFETY: a log stays until its process ends, and only its own thread goes on to use its cells.
    unsafe {
        let log = INSTALLED.load(SeqCst).as_ref()?;
        if log.thread == libc::pthread_self() { Some(log) } else { leave() }
    }
}

extern "C" fn on_fault(_: libc::c_int, info: *mut libc::siginfo_t, _: *mut libc::c_void) {
    // SAFETY: the kernel passes the details of the fault.
    let (address, log) = (unsafe { (*info).si_addr() }.addr(), installed().unwrap_or_else(|| leave()));
    log.open_page(address - address % log.page_size);
}

fn protect(pages: Range<usize>, flags: MprotectFlags) {
    // SAFETY: they stay readable, and a write to one is let through by `on_fault`.
    unsafe { mprotect(at(pages.start).cast(), pages.len(), flags) }.unwrap_or_else(|_| leave());
}

fn map_room() -> io::Result<Range<usize>> {
    let (access, mut size) = (ProtFlags::READ | ProtFlags::WRITE, 2 * ROOM);
    loop {
        // SAFETY: the kernel chooses a range that nothing uses.
        match unsafe {
            mmap_anonymous(ptr::null_mut(), size, access, MapFlags::PRIVATE | MapFlags::NORESERVE)
        } {
            Ok(start) => return Ok(start.expose_provenance()..start.addr() + size),
            Err(_) if size > 1 << 20 => size /= 2,
            Err(error) => return Err(error.into()),
        }
    }
}

/// That of a line of `/proc/self/maps`, if it is writable.
fn private_range(line: &str) -> Option<Range<usize>> {
    let (start, end) = line.split_once(" rw-p ")?.0.split_once('-')?;
    Some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
}

fn at(address: usize) -> *mut u8 {
    ptr::with_exposed_provenance_mut(address)
}

fn hash(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(value)
}

fn leave() -> ! {
    signal_hook::low_level::exit(0)
}

/// The log's heap in a process that has one, and the system's allocator everywhere else.
pub(crate) struct UndoableOrSystem;

// SAFETY: the log's heap hands out each byte to one allocation at a time, and zeroed. Once there is a log, nothing goes
// back to the system.
unsafe impl GlobalAlloc for UndoableOrSystem {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are passed on.
        installed().map_or_else(|| unsafe { System.alloc(layout) }, |log| log.allocate(layout))
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: likewise.
        installed().map_or_else(|| unsafe { System.alloc_zeroed(layout) }, |log| log.allocate(layout))
    }

    #[inline]
    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        match installed() {
            Some(log) => log.free(pointer.addr(), layout.size()),
            // SAFETY: likewise.
            None => unsafe { System.dealloc(pointer, layout) },
        }
    }

    #[inline]
    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: likewise, and the caller promises that the new size makes a layout.
        unsafe {
            let Some(log) = installed() else { return System.realloc(pointer, layout, size) };
            let moved = log.allocate(Layout::from_size_align_unchecked(size, layout.align()));
            moved.copy_from_nonoverlapping(pointer, layout.size().min(size));
            log.free(pointer.addr(), layout.size());
            moved
        }
    }
}
