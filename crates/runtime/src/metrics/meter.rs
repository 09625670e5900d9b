//! The meter by which a worker holds its guesses to their budget. It is read after each of them.

use std::cell::Cell;

use rustix::time::{ClockId, Timespec, clock_gettime};
use warpsim_engine::worker::Meter;

use crate::shared::allocated_bytes;

pub(crate) const METER: Meter = Meter { bytes: allocated_bytes, time: processor_time };

/// Not wall time, so that a guess is not blamed for a busy or paused machine. That takes a system call, so it is read again only
/// when the kernel's coarse clock has ticked.
fn processor_time() -> u64 {
    thread_local! {
        static LAST: Cell<[u64; 2]> = const { Cell::new([0; 2]) };
    }
    let read = |clock| {
        let Timespec { tv_sec, tv_nsec } = clock_gettime(clock);
        tv_sec as u64 * 1_000_000_000 + tv_nsec as u64
    };
    let tick = read(ClockId::MonotonicCoarse);
    if tick != LAST.get()[0] {
        LAST.set([tick, read(ClockId::ThreadCPUTime)]);
    }
    LAST.get()[1]
}
