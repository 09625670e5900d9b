//! Sleeping until there is something to do, so that hundreds of workers fit on one machine.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU32, fence};
use std::time::Duration;

use rustix::thread::futex::{self, Flags, Timespec};

const AWAKE: u32 = 0;
const ASLEEP: u32 = 1;

/// A futex that one port sleeps on. Ringing it costs a system call only if the port is asleep.
///
/// Each side writes, fences, and then reads what the other writes. So either the sleeper sees the news
/// or the ringer sees the sleeper.
#[derive(Clone, Copy)]
pub(crate) struct Bell<'a>(&'a AtomicU32);

impl<'a> Bell<'a> {
    pub fn new(futex: &'a AtomicU32) -> Self {
        Self(futex)
    }

    /// Sleeps until the bell rings, unless there `is_news` already. It may wake early.
    pub fn sleep(self, at_most: Duration, is_news: impl FnOnce() -> bool) {
        self.0.store(ASLEEP, Relaxed);
        fence(SeqCst);
        if !is_news() {
            // Every error means the same: look again.
            let _ = futex::wait(self.0, Flags::empty(), ASLEEP, Timespec::try_from(at_most).ok().as_ref());
        }
        self.0.store(AWAKE, Relaxed);
    }

    /// Whether the port sleeps, and has not been rung.
    pub fn is_asleep(self) -> bool {
        self.0.load(Relaxed) == ASLEEP
    }

    /// Wakes the port, after the news has been written.
    pub fn ring(self) {
        fence(SeqCst);
        if self.0.load(Relaxed) == ASLEEP && self.0.swap(AWAKE, Relaxed) == ASLEEP {
            let _ = futex::wake(self.0, Flags::empty(), 1);
        }
    }
}
