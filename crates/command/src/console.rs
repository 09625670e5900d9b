//! Lines on standard output and standard error.

use std::io;
use std::os::fd::AsFd;
use std::path::Path;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use warpsim_store::held;

use crate::failure::{Failure, While};
use crate::{outlet, printable};

/// Why some of standard output could not be written.
static LOST_OUTPUT: OnceLock<io::Error> = OnceLock::new();
/// Whether standard output gets JSON lines.
pub(crate) static HAS_JSON_LINES: AtomicBool = AtomicBool::new(false);

/// Waits until a JSON line would be written at once, or a signal has come. A line that
/// must not be late is checked after this wait, and so can't grow old in it.
pub fn await_room() {
    if HAS_JSON_LINES.load(Relaxed) {
        outlet::await_room();
    }
}

/// Prints a line. An error is no reason to lose a run, so it is only [noted](check_output).
pub fn print(line: &str) {
    note_written(outlet::print(&printable::text(line)));
}

/// Takes the outcome of a write to standard output. A reader that has gone wanted no more of it.
pub fn note_written(outcome: io::Result<()>) {
    if let Some(error) = outcome.err().filter(|error| error.kind() != io::ErrorKind::BrokenPipe) {
        _ = LOST_OUTPUT.set(error);
    }
}

/// Fails if any of standard output was lost.
pub fn check_output() -> Result<(), Failure> {
    // NFS reports a failed write when any descriptor of the file is closed.
    note_written(io::stdout().as_fd().try_clone_to_owned().map_or(Ok(()), warpsim_store::close));
    LOST_OUTPUT.get().map_or(Ok(()), Err).while_("writing to standard output")
}

/// Prints a line on standard error, and ignores errors.
pub fn warn(line: &str) {
    _ = outlet::warn(&printable::text(&held::named(line)));
}

/// Says that the disk of a folder is being waited for, unless the guard is dropped within seconds.
pub fn warn_if_disk_is_slow(folder: &Path) -> impl Sized + use<> {
    warpsim_cluster::say_if_slow(format!("the disk of {}", folder.display()), |text| warn(&text))
}

/// Tells the user of a failure, and returns the exit status.
pub fn report(failure: Failure) -> u8 {
    let (status, message) = failure.into_exit();
    _ = outlet::warn(&held::named(&message));
    status
}

/// Likewise, but without standard error's lock, which a handler that does not return may hold.
pub fn report_past_handler(failure: Failure) -> u8 {
    let (status, message) = failure.into_exit();
    let line = held::named(&message) + "\n";
    _ = rustix::io::retry_on_intr(|| rustix::io::write(io::stderr(), line.as_bytes()));
    status
}
