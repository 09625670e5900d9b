//! The launcher's hold on one host: its process, and when to start it again.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process_group};
use warpsim_cluster::Error;
use warpsim_recovery::HostId;

use super::dispatch::{Dispatch, HURRY, PULSE};
use super::download::Download;
use crate::preemption::Notice;

/// The wait before a restart, which doubles while the host keeps dying young.
const WAITS: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(5));
/// How often a host may fail for reasons of its own.
const TRIES: u32 = 3;
/// How many pulses a host may miss.
const MISSED_PULSES: u32 = 8;
/// The exit status of a Rust program that has panicked.
const PANIC_STATUS: i32 = 101;

pub(super) enum Heard {
    Line(Dispatch),
    /// The files that it sent can't be written.
    DownloadFailed(io::Error),
    /// The end of its standard output.
    HangUp,
}

pub(super) struct Slot {
    pub host: HostId,
    /// The launcher's folder.
    out: PathBuf,
    post: mpsc::Sender<(HostId, Heard)>,
    process: Option<Process>,
    /// When to start it, unless it is running or retired.
    due: Option<Instant>,
    wait: Duration,
    has_ever_run: bool,
    failures: u32,
    last_error: Option<Error>,
}

struct Process {
    child: Child,
    born: Instant,
    /// Lines for its standard input.
    input: mpsc::Sender<Arc<str>>,
    has_stirred: Arc<AtomicBool>,
    /// For how long it has been quiet, once it has spoken.
    quiet: Option<Duration>,
    /// Whether the command has got through to the host.
    is_ready: bool,
    has_hung_up: bool,
    has_ended: bool,
    notice: Option<Notice>,
}

impl Slot {
    pub fn new(host: HostId, out: &Path, post: mpsc::Sender<(HostId, Heard)>) -> Self {
        let due = Some(Instant::now());
        Self {
            host,
            out: out.to_owned(),
            post,
            process: None,
            due,
            wait: WAITS.0,
            has_ever_run: false,
            failures: 0,
            last_error: None,
        }
    }

    pub fn is_due(&self) -> bool {
        self.process.is_none() && self.due.is_some_and(|due| due <= Instant::now())
    }

    pub fn start(&mut self, mut command: Command, briefing: Arc<str>) -> io::Result<()> {
        // Its errors come through here too, so that it holds nothing of the launcher's open.
        let mut child =
            command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
        let piped = "it was just asked for";
        let (mut stdin, (input, lines)) = (child.stdin.take().expect(piped), mpsc::channel::<Arc<str>>());
        spawn(move || {
            drop([briefing].into_iter().chain(lines).try_for_each(|line| stdin.write_all(line.as_bytes())))
        })?;
        let has_stirred = Arc::<AtomicBool>::default();
        self.relay(Watched(child.stdout.take().expect(piped), has_stirred.clone()), Some(Heard::HangUp))?;
        self.relay(child.stderr.take().expect(piped), None)?;
        self.process = Some(Process {
            child,
            born: Instant::now(),
            input,
            has_stirred,
            quiet: None,
            is_ready: false,
            has_hung_up: false,
            has_ended: false,
            notice: None,
        });
        Ok(())
    }

    fn relay(&self, pipe: impl Read + Send + 'static, at_end: Option<Heard>) -> io::Result<()> {
        let (host, post) = (self.host, self.post.clone());
        let lines = BufReader::new(pipe).split(b'\n').map_while(Result::ok).filter(|line| !line.is_empty());
        let mut download = Download::new(self.out.clone());
        let heard = lines.filter_map(move |line| match download.filter(Dispatch::from_line(&line)) {
            Ok(dispatch) => dispatch.map(Heard::Line),
            Err(error) => Some(Heard::DownloadFailed(error)),
        });
        let heard = heard.chain(at_end);
        spawn(move || heard.for_each(|heard| drop(post.send((host, heard)))))
    }

    pub fn hear(&mut self, heard: Heard) -> Option<Dispatch> {
        let Heard::Line(dispatch) = heard else {
            self.process.as_mut()?.has_hung_up = true;
            return None;
        };
        match dispatch {
            Dispatch::Ready => {
                if !self.has_ever_run {
                    (self.has_ever_run, self.failures) = (true, 0);
                }
                self.process.as_mut()?.is_ready = true;
            }
            Dispatch::Noticed(notice) => self.process.as_mut()?.notice = Some(notice),
            Dispatch::Ended(_) => self.process.as_mut()?.has_ended = true,
            _ => {}
        }
        Some(dispatch)
    }

    /// Ends a command that has long been quiet: `ssh` can wait for hours on a machine that lost power.
    /// If the host is alive after all, the next command attaches to it.
    pub fn mind_silence(&mut self, elapsed: Duration) {
        let Some(process) = &mut self.process else { return };
        let has_stirred = process.has_stirred.swap(false, Relaxed);
        process.quiet =
            if has_stirred { Some(Duration::ZERO) } else { process.quiet.map(|quiet| quiet + elapsed) };
        if process.quiet.take_if(|quiet| *quiet > PULSE * MISSED_PULSES).is_some() {
            process.kill();
        }
    }

    /// Notes that the host's process has ended, and returns what the user should know of that.
    pub fn reap(&mut self) -> Option<String> {
        let status = self.process.as_mut().filter(|process| process.has_hung_up)?.child.try_wait().ok()??;
        let Process { born, has_ended, .. } = self.process.take()?;
        self.wait = if born.elapsed() > WAITS.1 { WAITS.0 } else { (self.wait * 2).min(WAITS.1) };
        self.due = self.due.map(|_| Instant::now() + if status.success() { WAITS.1 / 2 } else { self.wait });
        // A machine that is down may come back, so it is never retired.
        if !self.has_ever_run || status.code() == Some(PANIC_STATUS) {
            self.failures += 1;
            self.last_error =
                Some(Error::Other(format!("most hosts can't be started; {}: {status}", self.host)));
        }
        (!has_ended && self.due.is_some())
            .then(|| format!("{} has ended ({status}), and will be started again", self.host))
    }

    /// Counts a failure that the host has explained.
    pub fn blame(&mut self, error: Error) {
        self.failures += 1;
        if self.failures >= TRIES || matches!(error, Error::BadInput(_)) {
            self.retire(error);
        }
    }

    pub fn retire(&mut self, why: Error) {
        (self.due, self.failures, self.last_error) = (None, TRIES, Some(why));
    }

    /// Why it is not expected to run, if it isn't.
    pub fn hopeless(&self) -> Option<&Error> {
        self.last_error.as_ref().filter(|_| self.failures >= TRIES)
    }

    pub fn is_running(&self) -> bool {
        self.process.is_some()
    }

    /// Whether the host itself takes part, which takes more than a command that is running.
    pub fn is_up(&self) -> bool {
        self.process.as_ref().is_some_and(|process| process.is_ready && !process.has_ended)
    }

    /// The signal that its process has told of.
    pub fn notice(&self) -> Option<Notice> {
        self.process.as_ref()?.notice
    }

    /// Asks for a last checkpoint. The host is not started again.
    pub fn hurry(&mut self) {
        self.due = None;
        _ = self.process.as_ref().map(|process| process.input.send(HURRY.into()));
    }

    pub fn dismiss(&mut self) {
        _ = self.process.as_ref().map(|process| process.input.send("\n".into()));
    }

    /// Waits for its process, and kills it if it is still there at the deadline.
    pub fn end_by(&mut self, deadline: Instant) {
        let Some(mut process) = self.process.take() else { return };
        while let Ok(None) = process.child.try_wait() {
            if Instant::now() > deadline {
                process.kill();
            }
            thread::sleep(Duration::from_millis(2));
        }
    }
}

impl Process {
    fn kill(&mut self) {
        _ = kill_process_group(Pid::from_child(&self.child), Signal::KILL);
        _ = self.child.kill();
    }
}

/// A pipe that shows each sign of life, since the lines that hold the tables may take long.
struct Watched<R>(R, Arc<AtomicBool>);

impl<R: Read> Read for Watched<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer).inspect(|_| self.1.store(true, Relaxed))
    }
}

fn spawn(work: impl FnOnce() + Send + 'static) -> io::Result<()> {
    thread::Builder::new().stack_size(256 << 10).spawn(work).map(drop)
}
