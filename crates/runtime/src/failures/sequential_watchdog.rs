//! The watchdog of a sequential run, which has no host to watch it.
#![allow(unsafe_code)]

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use std::{io, process, thread};

use rustix::process::Signal;
use rustix::thread::gettid;
use warpsim_engine::current_event::CurrentEvent;

use crate::failures::memory;
use crate::procfs;
use crate::shared::SharedHeap;
use crate::{ProcessFailure, Watchdog, WatchdogLimits};

const CHECK_EVERY: Duration = Duration::from_millis(100);
/// The kernel's OOM killer gives no message, so the run stops itself once it can grow by less than `1 / LEAST_HEADROOM`
/// of its size.
const LEAST_HEADROOM: u64 = 32;

static IS_STOPPED: AtomicBool = AtomicBool::new(false);

/// What a watched thread tells its watchdog. It has cache lines of its own, since it is written for every event.
#[derive(Default)]
#[repr(align(128))]
struct Marks {
    current_event: [AtomicU64; 3],
    is_aborting: AtomicBool,
}

/// Watches the handlers that this thread calls. If one loops or aborts, or memory runs out, `report` is
/// called, perhaps on another thread, and the process ends with the status that it returns.
pub fn watch_this_thread(
    limit: Duration,
    report: impl Fn(ProcessFailure) -> u8 + Send + Sync + 'static,
) -> io::Result<()> {
    let (marks, watched): (&Marks, _) = (Box::leak(Box::default()), gettid());
    let (current_event, report) = (CurrentEvent(&marks.current_event), Arc::new(report));
    current_event.install();
    let report_memory = report.clone();
    memory::on_out_of_memory(move || report_memory(ProcessFailure::OutOfMemory(current_event.read())));
    let hold_the_abort = move || {
        while gettid() == watched && current_event.read().is_some() {
            marks.is_aborting.store(true, Relaxed);
            thread::sleep(CHECK_EVERY);
        }
    };
    // SAFETY: the signal handler only touches atomics, asks for its thread and sleeps, which are async-signal-safe.
    unsafe { signal_hook::low_level::register(Signal::ABORT.as_raw(), hold_the_abort) }?;
    let (mut watchdog, limits) =
        (Watchdog::default(), WatchdogLimits { handler: limit, pause: Duration::MAX });
    let mut look = move || match current_event.read() {
        Some(call) if marks.is_aborting.load(Relaxed) => Some(ProcessFailure::Aborted(call)),
        call if is_nearly_out_of_memory() => Some(ProcessFailure::OutOfMemory(call)),
        call => watchdog.check(process::id(), call, limits),
    };
    let watch = move || {
        // A checked handler allocates from there, and may hold the lock when its stack overflows.
        SharedHeap::stay_out();
        loop {
            thread::sleep(CHECK_EVERY);
            if IS_STOPPED.load(Relaxed) {
                return;
            }
            if let Some(failure) = look() {
                // An ordinary exit would unmap the stack on which a thread that has overflowed its own is held.
                super::abrupt_exit::exit_abruptly(report(failure));
            }
        }
    };
    crate::start_thread(thread::Builder::new().name("watchdog".into()), watch)
}

/// Ends that watch for good, once this process leaves the handlers to its workers.
pub fn stop_watching() {
    IS_STOPPED.store(true, Relaxed);
}

fn is_nearly_out_of_memory() -> bool {
    let resident = procfs::stat("self").map_or(0, |stat| procfs::resident_bytes(&stat));
    memory::headroom().is_some_and(|headroom| headroom < resident / LEAST_HEADROOM)
}
