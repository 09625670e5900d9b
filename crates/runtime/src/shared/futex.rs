//! Sleeping until there is something to do, so that hundreds of workers fit on one machine.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustix::thread::futex::{self, Flags, Timespec};

const AWAKE: u32 = 0;

/// How readily a sleeper is woken.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Sleep {
    /// For any work.
    Light = 1,
    /// Only for work that nobody else can do.
    Deep = 2,
}

/// A futex that one thread sleeps on. Waking it costs a system call only if the thread is asleep.
///
/// Each side writes, fences, and then reads what the other writes. So either the sleeper sees what it waits for
/// or the waker sees the sleeper.
pub(crate) struct Futex<'a, W = AtomicU32>(pub &'a W);

impl<W: FutexWord> Futex<'_, W> {
    /// Sleeps until it is woken, unless what it waits for `is_ready` already. It may wake early.
    pub fn sleep(&self, depth: Sleep, at_most: Duration, is_ready: impl FnOnce() -> bool) {
        self.0.set(depth as u32);
        W::fence();
        if !is_ready() {
            self.0.wait(depth as u32, at_most);
        }
        self.0.set(AWAKE);
    }

    /// Whether the thread sleeps, and has not been woken.
    pub fn is_asleep(&self) -> bool {
        self.0.get() != AWAKE
    }

    /// Wakes threads that sleep no deeper than `depth`, until at least `wanted` of them are awake.
    pub fn wake_some(futexes: impl Iterator<Item = Self> + Clone, depth: Sleep, wanted: usize) {
        W::fence();
        let awake = futexes.clone().filter(|futex| !futex.is_asleep()).count();
        let sleepers = futexes.filter(|futex| (1..=depth as u32).contains(&futex.0.get()));
        sleepers.take(wanted.saturating_sub(awake)).for_each(|futex| {
            futex.0.set(AWAKE);
            futex.0.wake();
        });
    }
}

/// A word that the kernel can make a thread wait on. `loom` tests the protocol with a model of it.
pub(crate) trait FutexWord {
    fn get(&self) -> u32;
    fn set(&self, value: u32);
    fn fence();
    /// Returns at once unless the word holds `value`.
    fn wait(&self, value: u32, at_most: Duration);
    fn wake(&self);
}

impl FutexWord for AtomicU32 {
    #[inline]
    fn get(&self) -> u32 {
        self.load(Relaxed)
    }

    fn set(&self, value: u32) {
        self.store(value, Relaxed);
    }

    fn fence() {
        std::sync::atomic::fence(std::sync::atomic::Ordering::SeqCst);
    }

    fn wait(&self, value: u32, at_most: Duration) {
        // Every error means the same: look again.
        _ = futex::wait(self, Flags::empty(), value, Timespec::try_from(at_most).ok().as_ref());
    }

    fn wake(&self) {
        _ = futex::wake(self, Flags::empty(), 1);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use loom::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst, fence};
    use loom::sync::{Condvar, Mutex};

    use super::*;

    /// The kernel's futex, with no timeout, so that a lost wake-up is a deadlock.
    #[derive(Default)]
    struct ModelWord(AtomicU32, Mutex<()>, Condvar);

    impl FutexWord for ModelWord {
        fn get(&self) -> u32 {
            self.0.load(Relaxed)
        }

        fn set(&self, value: u32) {
            self.0.swap(value, Relaxed);
        }

        fn fence() {
            fence(SeqCst);
        }

        fn wait(&self, value: u32, _: Duration) {
            let queue = self.1.lock().unwrap();
            if self.0.fetch_add(0, Relaxed) == value {
                drop(self.2.wait(queue));
            }
        }

        fn wake(&self) {
            let _queue = self.1.lock().unwrap();
            self.2.notify_one();
        }
    }

    #[test]
    fn no_wake_up_is_lost_in_any_interleaving() {
        loom::model(|| {
            let shared = Arc::new((ModelWord::default(), AtomicBool::new(false)));
            let waker = loom::thread::spawn({
                let shared = shared.clone();
                move || {
                    shared.1.store(true, Relaxed);
                    Futex::wake_some([&shared.0].into_iter().map(Futex), Sleep::Light, 1);
                }
            });
            Futex(&shared.0).sleep(Sleep::Light, Duration::MAX, || shared.1.load(Relaxed));
            waker.join().unwrap();
        });
    }
}
