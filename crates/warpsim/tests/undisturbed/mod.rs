//! Exact counts hold only while every host answers, and a busy machine may silence any. Such a trial shows nothing.

use std::io::Write;

const TRIALS: usize = 8;

/// Repeats a trial until it returns true, which says that no host fell silent and that its counts have been checked.
/// A wrong count fails at once, and so does a test in which no trial gets that far.
pub fn once(mut trial: impl FnMut() -> bool) {
    assert!((0..TRIALS).any(|_| trial()), "a host fell silent in each of {TRIALS} trials");
}

/// What a trial that shows nothing returns. Its cause goes where the harness does not hide it, since a false suspicion looks the same.
pub fn void(cause: &str) -> bool {
    let thread = std::thread::current();
    _ = writeln!(
        std::io::stderr(),
        "VOID TRIAL of {}: {}",
        thread.name().unwrap_or("a test"),
        cause.trim_end()
    );
    false
}
