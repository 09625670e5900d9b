//! Running out of memory, which is a limit of the machine and never a verdict on a design.
#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::io;
use std::io::Write;
use std::path::Path;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use warpsim_files::outside as fs;

use crate::procfs::field;
use crate::shared::heap::SharedOrSystem;

/// What a user is told to do when memory has run out.
pub const MEMORY_ADVICE: &str = "That is no verdict on the design, and nothing was published. Give the run more memory \
    or more machines, and run it again on the same folder: it goes on from its last checkpoint, if it has one";

/// The exit status of a worker or a launched host that has run out of memory. It is `ENOMEM`.
pub const OUT_OF_MEMORY_STATUS: u8 = 12;

/// This much memory is set aside, so that the handler can allocate.
const RESERVE_BYTES: usize = 4 << 20;

/// A block of this size has at least one whole huge page.
const LARGE_BLOCK: usize = 4 << 20;

static PREFERS_HUGE_PAGES: AtomicBool = AtomicBool::new(false);

type Handler = Box<dyn FnOnce() -> u8 + Send>;

static HANDLER: Mutex<Option<(Handler, Vec<u8>)>> = Mutex::new(None);

/// Has `handler` called if an allocation fails. The process then exits with the status that it returns.
pub fn on_out_of_memory(handler: impl FnOnce() -> u8 + Send + 'static) {
    let armed = (Box::new(handler) as Handler, Vec::with_capacity(RESERVE_BYTES));
    if let Ok(mut slot) = HANDLER.lock() {
        *slot = Some(armed);
    }
}

/// Tells the user that this process has run out of memory, without allocating.
fn report_out_of_memory() {
    _ = writeln!(io::stderr(), "warpsim ran out of memory. {MEMORY_ADVICE}.");
}

/// The system's allocator, or in a worker the heap that its host's workers share. Where Rust would abort the
/// process, it [calls the handler](on_out_of_memory), or else tells the user and exits with status 1.
pub struct Allocator;

// SAFETY: every call is passed on as it is, and a failure ends the process without unwinding.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller's promises are passed on.
        in_huge_pages(or_exit(unsafe { SharedOrSystem.alloc(layout) }), layout)
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: likewise.
        in_huge_pages(or_exit(unsafe { SharedOrSystem.alloc_zeroed(layout) }), layout)
    }

    #[inline]
    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: likewise.
        or_exit(unsafe { SharedOrSystem.realloc(pointer, layout, size) })
    }

    #[inline]
    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: likewise.
        unsafe { SharedOrSystem.dealloc(pointer, layout) }
    }
}

/// Has this process's large blocks come in huge pages. A host fills several with each checkpoint, and frees them at once. See
/// journal/cheap-losses.md.
pub(crate) fn prefer_huge_pages() {
    PREFERS_HUGE_PAGES.store(true, Relaxed);
}

#[inline]
fn in_huge_pages(block: *mut u8, layout: Layout) -> *mut u8 {
    if layout.size() >= LARGE_BLOCK && PREFERS_HUGE_PAGES.load(Relaxed) {
        let before = block.addr() % rustix::param::page_size();
        // SAFETY: the pages are mapped, and this advice changes none of their contents.
        unsafe {
            libc::madvise(block.wrapping_sub(before).cast(), before + layout.size(), libc::MADV_HUGEPAGE)
        };
    }
    block
}

#[inline]
fn or_exit(pointer: *mut u8) -> *mut u8 {
    if pointer.is_null() { exit_out_of_memory() } else { pointer }
}

/// If the handler runs out of memory too, this is called again and finds none. `extern` keeps a panic from
/// unwinding out of the allocator.
#[cold]
pub(crate) extern "C" fn exit_out_of_memory() -> ! {
    let armed = HANDLER.try_lock().ok().and_then(|mut slot| slot.take());
    let status = match armed {
        Some((handler, reserve)) => {
            drop(reserve);
            handler()
        }
        None => {
            report_out_of_memory();
            1
        }
    };
    signal_hook::low_level::exit(status.into())
}

/// Has all of this process's threads allocate from one heap. Call it before any is started. The C library would give
/// each its own, whose end can't be trimmed, and a host would grow until a checkpoint had passed through every thread.
pub fn use_one_heap() {
    limit_heaps(1);
}

/// The opposite, whatever `MALLOC_ARENA_MAX` says, so that no thread waits for another's lock to allocate.
/// Each takes 64 MiB of addresses, so where those are limited only the first few threads get one.
pub fn use_a_heap_for_each_thread() {
    let is_limited = rustix::process::getrlimit(rustix::process::Resource::As).current.is_some();
    limit_heaps(if is_limited { 3 } else { i32::MAX });
}

fn limit_heaps(#[cfg_attr(not(target_env = "gnu"), expect(unused))] most: i32) {
    // SAFETY: it changes only a setting, under the allocator's own lock.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, most);
    }
}

/// Has this process's heap grow by large steps, unless addresses are scarce, and not shrink until it is
/// [released](release_free_memory). Threads that share it would otherwise wait for each other at every step.
pub fn keep_free_memory() {
    let is_limited = |resource| rustix::process::getrlimit(resource).current.is_some();
    if [rustix::process::Resource::As, rustix::process::Resource::Data].into_iter().any(is_limited) {
        return;
    }
    // SAFETY: it changes only settings, under the allocator's own lock.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::mallopt(libc::M_TRIM_THRESHOLD, 256 << 20);
        libc::mallopt(libc::M_TOP_PAD, 64 << 20);
    }
}

/// Gives the memory that this process has freed back to the system.
pub fn release_free_memory() {
    // SAFETY: these touch only settings and memory that is free, under the allocator's own locks.
    #[cfg(target_env = "gnu")]
    unsafe {
        // Unless these are fixed, they rise to fit the largest block so far.
        libc::mallopt(libc::M_TRIM_THRESHOLD, 1 << 20);
        libc::mallopt(libc::M_TOP_PAD, 128 << 10);
        libc::mallopt(libc::M_MMAP_THRESHOLD, 4 << 20);
        libc::malloc_trim(0);
    }
}

/// How many processes the kernel has ever killed for lack of memory.
pub(crate) fn kills() -> Option<u64> {
    field("/proc/vmstat", "oom_kill")
}

/// How many more bytes this process can use before the kernel kills something: on the machine, or within
/// the limit of a container or a batch job.
pub(crate) fn headroom() -> Option<u64> {
    let swap = field("/proc/meminfo", "SwapFree:").unwrap_or(0) << 10;
    Some(available_memory()?.saturating_add(swap))
}

/// How many more bytes this process can use without swapping: on the machine, and within the limits of its cgroups.
pub fn available_memory() -> Option<u64> {
    let on_machine = field("/proc/meminfo", "MemAvailable:").map(|kibibytes| kibibytes << 10);
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    headroom_in_groups(&groups, Path::new("/sys/fs/cgroup")).into_iter().chain(on_machine).min()
}

/// The least headroom of a process's cgroups and their ancestors. Cached files can be dropped, and so don't count.
fn headroom_in_groups(groups: &str, root: &Path) -> Option<u64> {
    let of_line = |line: &str| {
        let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
        let (limit, used) = match controllers {
            "" => ("memory.max", "anon"),
            "memory" => ("memory.limit_in_bytes", "total_rss"),
            _ => return None,
        };
        let of_group = |group: &Path| {
            let folder = root.join(controllers).join(group);
            let limit: u64 = fs::read_to_string(folder.join(limit)).ok()?.trim().parse().ok()?;
            Some(limit.saturating_sub(field(folder.join("memory.stat"), used)?))
        };
        Path::new(group).ancestors().filter_map(of_group).min()
    };
    groups.lines().filter_map(of_line).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_batch_jobs_limit_binds_the_groups_within_it() {
        let root = tempfile::tempdir().unwrap();
        for (group, limit) in [("job", "1000\n"), ("job/step", "max\n")] {
            let folder = root.path().join(group);
            std::fs::create_dir(&folder).unwrap();
            std::fs::write(folder.join("memory.max"), limit).unwrap();
            std::fs::write(folder.join("memory.stat"), "anon_thp 5\nanon 700\nfile 290\n").unwrap();
        }
        assert_eq!(headroom_in_groups("0::/job/step\n", root.path()), Some(300));
        assert_eq!(headroom_in_groups("0::/\n", root.path()), None);
    }
}
