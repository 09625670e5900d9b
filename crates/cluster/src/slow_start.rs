//! Says what a run or a host waits for as it starts, when nothing else watches its disk yet.

use std::sync::mpsc::{self, RecvTimeoutError};

use warpsim_recovery::timeouts;

/// Has `say` tell the user that `what` is being waited for, unless the guard is dropped within seconds.
/// That happens on a thread of its own, which touches no disk.
#[must_use]
pub fn say_if_slow(what: String, say: impl FnOnce(String) + Send + 'static) -> mpsc::Sender<()> {
    let (guard, dropped) = mpsc::channel();
    // A process that can't have another thread can do without the notice.
    _ = std::thread::Builder::new().stack_size(128 << 10).spawn(move || {
        if dropped.recv_timeout(timeouts::WAIT_NOTICE) == Err(RecvTimeoutError::Timeout) {
            say(format!("waiting for {what}"));
        }
    });
    guard
}
