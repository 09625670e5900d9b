//! The command that runs one host, such as `ssh`, with a thread for each of its three pipes.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process_group};

use super::download::Download;
use super::protocol::{HEARTBEAT_INTERVAL, HostMessage};
use crate::claim::Claim;

/// A command is killed once its host has missed this many heartbeats in a row.
const MAX_MISSED_HEARTBEATS: u32 = 8;

/// What comes of a process's output.
pub(super) enum ProcessEvent {
    Message(HostMessage),
    /// The files that it sent can't be written.
    DownloadFailed(io::Error),
    /// Its standard output has ended, so no more messages will come.
    OutputClosed,
}

pub(super) struct Process {
    child: Child,
    pub started: Instant,
    /// Lines for its standard input.
    input: mpsc::Sender<Arc<str>>,
    /// Set whenever bytes come from its standard output.
    has_output: Arc<AtomicBool>,
    /// How long it has been silent. Logging in may take any time, so this starts with its first output.
    silence: Option<Duration>,
}

impl Process {
    /// Starts the command. Files that the host sends are written in the claimed folder, and all else goes to `report`.
    pub fn spawn(
        mut command: Command,
        claim: &Claim,
        report: impl Fn(ProcessEvent) + Clone + Send + 'static,
    ) -> io::Result<Self> {
        // Standard error is piped too, so that a host that outlives the launcher does not hold its terminal.
        let mut child =
            command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
        let (Some(mut stdin), Some(stdout), Some(stderr)) =
            (child.stdin.take(), child.stdout.take(), child.stderr.take())
        else {
            unreachable!("all three are piped")
        };
        let ((input, lines), has_output) = (mpsc::channel::<Arc<str>>(), Arc::<AtomicBool>::default());
        spawn_thread(move || drop(lines.iter().try_for_each(|line| stdin.write_all(line.as_bytes()))))?;
        let output = events(ActivityReader(stdout, has_output.clone()), Download::new(claim.clone()));
        let (errors, report_error) = (events(stderr, Download::new(claim.clone())), report.clone());
        spawn_thread(move || output.chain([ProcessEvent::OutputClosed]).for_each(report))?;
        spawn_thread(move || errors.for_each(report_error))?;
        Ok(Self { child, started: Instant::now(), input, has_output, silence: None })
    }

    /// Queues a line for its standard input. It never blocks.
    pub fn send(&self, line: impl Into<Arc<str>>) {
        _ = self.input.send(line.into());
    }

    /// Kills a command that has long been silent: `ssh` can wait for hours on a machine that lost power.
    /// If the host is alive after all, the next command attaches to it.
    pub fn kill_if_silent(&mut self, elapsed: Duration) {
        self.silence = match self.has_output.swap(false, Relaxed) {
            true => Some(Duration::ZERO),
            false => self.silence.map(|silence| silence + elapsed),
        };
        if self.silence.take_if(|silence| *silence > HEARTBEAT_INTERVAL * MAX_MISSED_HEARTBEATS).is_some() {
            self.kill();
        }
    }

    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().ok()?
    }

    /// Waits for it to exit, and kills it if it is still there at the deadline.
    pub fn wait_or_kill(mut self, deadline: Instant) {
        while let Ok(None) = self.child.try_wait() {
            if Instant::now() > deadline {
                self.kill();
            }
            thread::sleep(Duration::from_millis(2));
        }
    }

    fn kill(&mut self) {
        _ = kill_process_group(Pid::from_child(&self.child), Signal::KILL);
        _ = self.child.kill();
    }
}

fn events(pipe: impl Read, mut download: Download) -> impl Iterator<Item = ProcessEvent> {
    let lines = BufReader::new(pipe).split(b'\n').map_while(Result::ok).filter(|line| !line.is_empty());
    lines.filter_map(move |line| match download.filter(HostMessage::from_line(&line)) {
        Ok(message) => message.map(ProcessEvent::Message),
        Err(error) => Some(ProcessEvent::DownloadFailed(error)),
    })
}

/// Sets a flag at each read, since on a slow connection a long line may take longer than many heartbeats.
struct ActivityReader<R>(R, Arc<AtomicBool>);

impl<R: Read> Read for ActivityReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer).inspect(|_| self.1.store(true, Relaxed))
    }
}

/// The stacks are small, since there are three threads for each of up to a thousand hosts.
fn spawn_thread(work: impl FnOnce() + Send + 'static) -> io::Result<()> {
    thread::Builder::new().stack_size(256 << 10).spawn(work).map(drop)
}
