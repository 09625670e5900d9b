//! The command that runs one host, such as `ssh`, with a thread for each of its three pipes.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process_group, waitid};

use super::download::Download;
use super::protocol::{HEARTBEAT_INTERVAL, HostMessage, WAIT_REQUEST};
use crate::claim::Claim;

/// How long a launcher waits for its processes' output, before it sees to other things.
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// What comes of a process's output.
pub(super) enum ProcessEvent {
    Message(HostMessage),
    /// No more of its output is read until this is dropped, so rows do not pile up in memory.
    Backpressure {
        _release: mpsc::Sender<()>,
    },
    /// The files that it sent can't be written.
    DownloadFailed(io::Error),
    /// Its standard output has ended, so no more messages will come.
    OutputClosed,
}

pub struct Process {
    child: Child,
    pub started: Instant,
    /// Lines for its standard input.
    input: mpsc::Sender<Arc<str>>,
    reader: Arc<ReaderState>,
    /// Whether any bytes have come from its standard output.
    pub has_spoken: bool,
    /// For how long the launcher has waited for more of them.
    pub silence: Duration,
    /// For how long the launcher has not asked for more, because its disk has yet to take what came before.
    pub disk_wait: Duration,
}

/// What the thread that reads a process's output has been doing.
#[derive(Default)]
struct ReaderState {
    /// Set whenever bytes come.
    has_read: AtomicBool,
    /// Likewise if they end no line.
    has_read_in_line: AtomicBool,
    is_writing: AtomicBool,
}

impl Process {
    /// Starts the command. Files that the host sends are written in the claimed folder, and all else goes to `report`.
    pub(super) fn spawn(
        command: Command,
        claim: &Claim,
        report: impl Fn(ProcessEvent) + Clone + Send + 'static,
    ) -> io::Result<Self> {
        let reader = || {
            let (mut download, report) = (Download::new(claim.clone()), report.clone());
            move |line: &[u8]| match download.filter(HostMessage::from_line(line)) {
                Ok(Some(message @ (HostMessage::Partial(_) | HostMessage::Transfer(_)))) => {
                    let (_release, released) = mpsc::channel();
                    report(ProcessEvent::Message(message));
                    report(ProcessEvent::Backpressure { _release });
                    _ = released.recv();
                }
                Ok(rest) => rest.map(ProcessEvent::Message).into_iter().for_each(&report),
                Err(error) => report(ProcessEvent::DownloadFailed(error)),
            }
        };
        let (on_output, on_error) = (reader(), reader());
        Self::with_readers(command, on_output, on_error, move || report(ProcessEvent::OutputClosed))
    }

    /// Starts the command, and passes on each line of its standard output and its standard error.
    pub fn with_readers(
        mut command: Command,
        on_output: impl FnMut(&[u8]) + Send + 'static,
        on_error: impl FnMut(&[u8]) + Send + 'static,
        on_output_closed: impl FnOnce() + Send + 'static,
    ) -> io::Result<Self> {
        // Standard error is piped too, so that a host that outlives the launcher does not hold its terminal.
        let mut child =
            command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
        let (Some(mut stdin), Some(stdout), Some(stderr)) =
            (child.stdin.take(), child.stdout.take(), child.stderr.take())
        else {
            unreachable!("all three are piped")
        };
        let ((input, lines), reader) = (mpsc::channel::<Arc<str>>(), Arc::<ReaderState>::default());
        let state = reader.clone();
        let read_output = move || {
            read_lines(stdout, state, on_output);
            on_output_closed()
        };
        let threads =
            spawn_thread(move || drop(lines.iter().try_for_each(|line| stdin.write_all(line.as_bytes()))))
                .and_then(|()| spawn_thread(read_output))
                .and_then(|()| spawn_thread(move || read_lines(stderr, Arc::default(), on_error)));
        // A child that was never waited for would count against the limit on processes for good.
        threads.inspect_err(|_| _ = child.kill().and_then(|()| child.wait()))?;
        let (silence, disk_wait) = Default::default();
        Ok(Self { child, started: Instant::now(), input, reader, has_spoken: false, silence, disk_wait })
    }

    /// Queues a line for its standard input. It never blocks.
    pub fn send(&self, line: impl Into<Arc<str>>) {
        _ = self.input.send(line.into());
    }

    /// A way for other threads to [send](Self::send).
    pub fn input(&self) -> mpsc::Sender<Arc<str>> {
        self.input.clone()
    }

    /// Adds time to whichever wait is under way. It reads no clock, so a pause of the launcher is nobody's silence.
    pub fn advance(&mut self, elapsed: Duration) {
        if self.reader.has_read.swap(false, Relaxed) {
            (self.has_spoken, self.silence, self.disk_wait) = (true, Duration::ZERO, Duration::ZERO);
        } else if self.reader.is_writing.load(Relaxed) {
            let beats = |time: Duration| time.div_duration_f32(HEARTBEAT_INTERVAL) as u64;
            if beats(self.disk_wait + elapsed) > beats(self.disk_wait) {
                self.send(WAIT_REQUEST);
            }
            self.disk_wait += elapsed;
        } else {
            self.silence += elapsed;
        }
    }

    /// Whether more of a long line has come since the last call. A file is one line, which may take any time, and a heartbeat is not long.
    pub(super) fn is_sending_file(&self) -> bool {
        self.reader.has_read_in_line.swap(false, Relaxed)
    }

    /// Whether it has been stopped for using the terminal, which only the launcher's own process group may do.
    pub fn wants_terminal(&self) -> bool {
        let options = WaitIdOptions::STOPPED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        let status = waitid(WaitId::Pid(Pid::from_child(&self.child)), options).ok().flatten();
        let stopped_by = status.and_then(|status| status.stopping_signal());
        [Signal::TTIN, Signal::TTOU].iter().any(|signal| stopped_by == Some(signal.as_raw()))
    }

    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().ok()?
    }

    /// Returns whether it has exited by the deadline. One whose disk hangs can't, though it is killed.
    pub fn await_end(mut self, deadline: Instant) -> bool {
        while let Ok(None) = self.child.try_wait() {
            if Instant::now() > deadline {
                return false;
            }
            thread::sleep(Duration::from_millis(2));
        }
        true
    }

    pub fn kill(&mut self) {
        _ = kill_process_group(Pid::from_child(&self.child), Signal::KILL);
        _ = self.child.kill();
    }
}

fn read_lines(pipe: impl Read, state: Arc<ReaderState>, mut on_line: impl FnMut(&[u8])) {
    let lines = BufReader::new(ActivityReader(pipe, state.clone())).split(b'\n');
    for line in lines.map_while(Result::ok).filter(|line| !line.is_empty()) {
        state.is_writing.store(true, Relaxed);
        on_line(&line);
        state.is_writing.store(false, Relaxed);
    }
}

/// Sets a flag at each read, since on a slow connection a long line may take longer than many heartbeats.
struct ActivityReader<R>(R, Arc<ReaderState>);

impl<R: Read> Read for ActivityReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.0.read(buffer)?;
        self.1.has_read.store(true, Relaxed);
        self.1.has_read_in_line.fetch_or(count > 0 && !buffer[..count].contains(&b'\n'), Relaxed);
        Ok(count)
    }
}

/// The stacks are small, since there are three threads for each of up to a thousand hosts.
fn spawn_thread(work: impl FnOnce() + Send + 'static) -> io::Result<()> {
    thread::Builder::new().stack_size(256 << 10).spawn(work).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_part_of_a_long_line_shows_that_a_file_is_coming_and_a_heartbeat_does_not() {
        let is_file = |bytes: &[u8]| {
            let state = Arc::<ReaderState>::default();
            read_lines(bytes, state.clone(), |_| {});
            state.has_read_in_line.load(Relaxed)
        };
        assert!(is_file(&[b'A'; 100_000]));
        assert!(!is_file(super::super::protocol::encode(&HostMessage::Heartbeat).as_bytes()));
    }

    #[test]
    fn a_wait_for_the_launchers_disk_is_not_the_hosts_silence_and_the_host_is_told_of_it() {
        let ((sender, events), mut command) = (mpsc::channel(), Command::new("head"));
        command.arg("-n1");
        let mut process =
            Process::spawn(command, &Claim::unused(), move |event| drop(sender.send(event))).unwrap();
        process.reader.is_writing.store(true, Relaxed);
        process.advance(Duration::from_secs(300));
        assert_eq!(process.silence, Duration::ZERO);
        let echo = events.recv_timeout(Duration::from_secs(240)).unwrap();
        assert!(
            matches!(echo, ProcessEvent::Message(HostMessage::Text(text)) if text == WAIT_REQUEST.trim_end())
        );
        process.kill();
        process.await_end(Instant::now() + Duration::from_secs(60));
    }
}
