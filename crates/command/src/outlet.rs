//! Standard output and standard error, for a run that must answer a signal though nobody reads them.
//!
//! The thread that prints is the one that follows signals. So it waits for room only until a signal comes, and from then on
//! keeps what does not fit. That is written when the run has stopped, as far as its time allows.

use std::io::{self, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{FileType, Mode, OFlags, fstat, major, open};
use rustix::io::Errno;

/// How often a line that waits looks for a signal.
const TICK: Duration = Duration::from_millis(20);
/// A pipe that has any room takes this much at once.
const PIPE_BUF: usize = 4096;
/// The major numbers of the terminals that `sshd`, `tmux` and their like give to programs.
const PSEUDOTERMINALS: std::ops::RangeInclusive<u32> = 136..=143;

/// Tells for how long a reader may keep the process from ending, once a signal has come.
type Patience = dyn Fn() -> Option<Duration> + Send + Sync;

static PATIENCE: OnceLock<Box<Patience>> = OnceLock::new();
/// When a line was first kept.
static BLOCKED_SINCE: OnceLock<Instant> = OnceLock::new();
static OUTPUT: Mutex<Stream> = Mutex::new(Stream::NEW);
static ERRORS: Mutex<Stream> = Mutex::new(Stream::NEW);

struct Stream {
    unwritten: Vec<u8>,
    /// The stream's terminal, [opened anew](reopen_terminal).
    terminal: Option<OwnedFd>,
}

impl Stream {
    const NEW: Self = Self { unwritten: Vec::new(), terminal: None };
}

fn lock(stream: &Mutex<Stream>) -> MutexGuard<'_, Stream> {
    stream.lock().unwrap_or_else(PoisonError::into_inner)
}

/// From now on, no line waits for its reader once there is a limit to the [patience](Patience).
pub(crate) fn heed(patience: impl Fn() -> Option<Duration> + Send + Sync + 'static) {
    lock(&OUTPUT).terminal = reopen_terminal(io::stdout().as_fd());
    lock(&ERRORS).terminal = reopen_terminal(io::stderr().as_fd());
    _ = PATIENCE.set(Box::new(patience));
}

/// A terminal that has room may have too little for a line, so only a write that can't block is safe. The descriptor that
/// the process was given shares its flags with the shell, so they are left alone.
fn reopen_terminal(given: BorrowedFd) -> Option<OwnedFd> {
    let found = fstat(given).ok().filter(|found| FileType::from_raw_mode(found.st_mode).is_char_device())?;
    if !PSEUDOTERMINALS.contains(&major(found.st_rdev)) {
        return None;
    }
    let flags = OFlags::WRONLY | OFlags::NONBLOCK | OFlags::NOCTTY | OFlags::CLOEXEC;
    #[expect(clippy::disallowed_methods, reason = "a terminal is in no folder")]
    let reopen = |path: &str| open(path, flags, Mode::empty()).ok();
    // After `su` the terminal is another user's, but a process may always open the one that controls it.
    reopen(&format!("/proc/self/fd/{}", given.as_raw_fd()))
        .or_else(|| rustix::termios::tcgetsid(given).ok().and_then(|_| reopen("/dev/tty")))
}

pub(crate) fn print(line: &str) -> io::Result<()> {
    write(io::stdout(), &OUTPUT, &format!("{line}\n"))
}

/// Waits until a line can be printed without waiting, or a signal has come.
pub(crate) fn await_room() {
    while PATIENCE.get().is_none_or(|patience| patience().is_none()) && !has_room(io::stdout(), TICK) {}
}

pub(crate) fn warn(line: &str) -> io::Result<()> {
    draw(&format!("{line}\n"))
}

/// Writes on standard error, with no end of line.
pub(crate) fn draw(text: &str) -> io::Result<()> {
    write(io::stderr(), &ERRORS, text)
}

/// Whether whatever is drawn on standard error now would have to wait, as after Ctrl-S.
pub(crate) fn is_terminal_stopped() -> bool {
    PATIENCE.get().is_some() && !has_room(io::stderr(), Duration::ZERO)
}

/// Writes what has been kept, unless its reader stays away for as long as a run may take to stop. Returns whether
/// standard output's reader has had it all, or has gone.
pub fn finish() -> bool {
    let Some((patience, since)) = PATIENCE.get().zip(BLOCKED_SINCE.get()) else { return true };
    loop {
        let is_whole = drain(io::stdout(), &OUTPUT);
        if is_whole & drain(io::stderr(), &ERRORS) || Some(since.elapsed()) >= patience() {
            return is_whole;
        }
        thread::sleep(TICK);
    }
}

/// Writes what fits, and returns whether nothing more is to be.
fn drain(to: impl Write + AsFd, stream: &Mutex<Stream>) -> bool {
    let mut stream = lock(stream);
    write_until(to, &mut stream, || true).is_err() || stream.unwritten.is_empty()
}

fn write(mut to: impl Write + AsFd, stream: &Mutex<Stream>, text: &str) -> io::Result<()> {
    let is_file = |to| fstat(to).is_ok_and(|found| FileType::from_raw_mode(found.st_mode).is_file());
    let Some(patience) = PATIENCE.get().filter(|_| !is_file(to.as_fd())) else {
        return to.write_all(text.as_bytes());
    };
    let mut stream = lock(stream);
    stream.unwritten.extend(text.as_bytes());
    write_until(to, &mut stream, || patience().is_some())
}

fn write_until(
    mut to: impl Write + AsFd,
    Stream { unwritten: bytes, terminal }: &mut Stream,
    is_hurried: impl Fn() -> bool,
) -> io::Result<()> {
    while !bytes.is_empty() {
        let is_hurried = is_hurried();
        let (wait, mut written) = (if is_hurried { Duration::ZERO } else { TICK }, 0);
        if has_room(&to, wait) {
            let most = &bytes[..bytes.len().min(PIPE_BUF)];
            let length = most.iter().rposition(|&byte| byte == b'\n').map_or(most.len(), |last| last + 1);
            let outcome = match terminal.as_ref().map(|terminal| rustix::io::write(terminal, &most[..length]))
            {
                None => to.write_all(&most[..length]).and_then(|()| to.flush()).map(|()| length),
                // Its room is too small for an end of line, or another process is writing.
                Some(Err(Errno::AGAIN | Errno::INTR)) => {
                    thread::sleep(wait);
                    Ok(0)
                }
                Some(outcome) => outcome.map_err(io::Error::from),
            };
            written = outcome.inspect_err(|_| bytes.clear())?;
            bytes.drain(..written);
        }
        if written == 0 && is_hurried {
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
