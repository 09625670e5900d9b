//! Standard output and standard error, for a run that must answer a signal though nobody reads them.
//!
//! The thread that prints is the one that follows signals. So it waits for room only until a signal comes, and from then on
//! keeps what does not fit. That is written when the run has stopped, as far as its time allows.

use std::io::{self, Write};
use std::os::fd::AsFd;
use std::sync::{Mutex, OnceLock, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{FileType, fstat};
use rustix::io::Errno;

/// How often a line that waits looks for a signal.
const TICK: Duration = Duration::from_millis(20);
/// A pipe that has any room takes this much at once.
const PIPE_BUF: usize = 4096;

/// Tells for how long a reader may keep the process from ending, once a signal has come.
type Patience = dyn Fn() -> Option<Duration> + Send + Sync;

static PATIENCE: OnceLock<Box<Patience>> = OnceLock::new();
/// When a line was first kept.
static BLOCKED_SINCE: OnceLock<Instant> = OnceLock::new();
static UNWRITTEN_OUTPUT: Mutex<Vec<u8>> = Mutex::new(Vec::new());
static UNWRITTEN_ERRORS: Mutex<Vec<u8>> = Mutex::new(Vec::new());

/// From now on, no line waits for its reader once there is a limit to the [patience](Patience).
pub(crate) fn heed(patience: impl Fn() -> Option<Duration> + Send + Sync + 'static) {
    _ = PATIENCE.set(Box::new(patience));
}

pub(crate) fn print(line: &str) -> io::Result<()> {
    write_line(io::stdout(), &UNWRITTEN_OUTPUT, line)
}

pub(crate) fn warn(line: &str) -> io::Result<()> {
    write_line(io::stderr(), &UNWRITTEN_ERRORS, line)
}

/// Whether whatever is drawn on standard error now would have to wait, as after Ctrl-S.
pub(crate) fn is_terminal_stopped() -> bool {
    PATIENCE.get().is_some() && !has_room(io::stderr(), Duration::ZERO)
}

/// Writes what has been kept, unless its reader stays away for as long as a run may take to stop. Returns whether
/// standard output's reader has had it all, or has gone.
pub(crate) fn finish() -> bool {
    let Some((patience, since)) = PATIENCE.get().zip(BLOCKED_SINCE.get()) else { return true };
    loop {
        let is_whole = drain(io::stdout(), &UNWRITTEN_OUTPUT);
        if is_whole & drain(io::stderr(), &UNWRITTEN_ERRORS) || Some(since.elapsed()) >= patience() {
            return is_whole;
        }
        thread::sleep(TICK);
    }
}

/// Writes what fits, and returns whether nothing more is to be.
fn drain(to: impl Write + AsFd, unwritten: &Mutex<Vec<u8>>) -> bool {
    let mut unwritten = unwritten.lock().unwrap_or_else(PoisonError::into_inner);
    write_until(to, &mut unwritten, || true).is_err() || unwritten.is_empty()
}

fn write_line(mut to: impl Write + AsFd, unwritten: &Mutex<Vec<u8>>, line: &str) -> io::Result<()> {
    let is_file = |to| fstat(to).is_ok_and(|found| FileType::from_raw_mode(found.st_mode).is_file());
    let Some(patience) = PATIENCE.get().filter(|_| !is_file(to.as_fd())) else {
        return writeln!(to, "{line}");
    };
    let mut unwritten = unwritten.lock().unwrap_or_else(PoisonError::into_inner);
    writeln!(unwritten, "{line}")?;
    write_until(to, &mut unwritten, || patience().is_some())
}

fn write_until(
    mut to: impl Write + AsFd,
    bytes: &mut Vec<u8>,
    is_hurried: impl Fn() -> bool,
) -> io::Result<()> {
    while !bytes.is_empty() {
        let is_hurried = is_hurried();
        if has_room(&to, if is_hurried { Duration::ZERO } else { TICK }) {
            let most = &bytes[..bytes.len().min(PIPE_BUF)];
            let length = most.iter().rposition(|&byte| byte == b'\n').map_or(most.len(), |last| last + 1);
            to.write_all(&most[..length]).and_then(|()| to.flush()).inspect_err(|_| bytes.clear())?;
            bytes.drain(..length);
        } else if is_hurried {
            BLOCKED_SINCE.get_or_init(Instant::now);
            break;
        }
    }
    Ok(())
}

/// Whatever can't be polled is left for the write to find out.
fn has_room(to: impl AsFd, wait: Duration) -> bool {
    let wait = Timespec::try_from(wait).unwrap_or_default();
    !matches!(poll(&mut [PollFd::new(&to, PollFlags::OUT)], Some(&wait)), Ok(0) | Err(Errno::INTR))
}
