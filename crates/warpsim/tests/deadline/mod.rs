//! One deadline for all the waits of a test, so that a hang fails the suite and does not block it.

use std::cell::Cell;
use std::io::Write;
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::thread;
use std::time::Duration;

/// Only a hang takes this long.
const DEADLINE: Duration = Duration::from_secs(900);

thread_local! {
    /// Dropped when the test's thread ends.
    static IS_RUNNING: Cell<Option<Sender<()>>> = const { Cell::new(None) };
}

/// Ends the suite unless the calling test ends, or calls this again, in time. A blocked thread can't be made to panic.
pub fn arm() {
    let ((is_running, has_ended), test) = (channel(), thread::current());
    IS_RUNNING.set(Some(is_running));
    thread::spawn(move || {
        if has_ended.recv_timeout(DEADLINE) == Err(RecvTimeoutError::Timeout) {
            _ = writeln!(std::io::stderr(), "FAILED, for it hangs: {}", test.name().unwrap_or("a test"));
            std::process::exit(101);
        }
    });
}
