//! What the launcher knows of one host, and when it starts that host again.

use std::io;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use warpsim_cluster::Error;
use warpsim_recovery::HostId;
use warpsim_runtime::{MEMORY_ADVICE, OUT_OF_MEMORY_STATUS};

use super::process::{Process, ProcessEvent};
use super::protocol::{CHECKPOINT_REQUEST, HostMessage, STOP_REQUEST};
use crate::preemption::StopSignal;

/// The wait before a restart. It doubles, up to the maximum, each time that the host dies before it is stable.
const MIN_BACKOFF: Duration = Duration::from_millis(100);
const MAX_BACKOFF: Duration = Duration::from_secs(5);
/// A host whose command has run this long is not in a crash loop.
const STABLE_AFTER: Duration = Duration::from_secs(5);
/// How often a host may fail for reasons of its own. The loss of its machine is not counted.
const MAX_FAILURES: u32 = 3;
/// The exit status of a Rust program that has panicked.
const PANIC_STATUS: i32 = 101;

pub(super) struct Supervisor {
    pub host: HostId,
    /// The launcher's folder.
    out: PathBuf,
    events: mpsc::Sender<(HostId, ProcessEvent)>,
    process: Option<Process>,
    state: ProcessState,
    /// When to start the host if it is not running. `None` means never again.
    restart_at: Option<Instant>,
    backoff: Duration,
    has_ever_run: bool,
    /// When the host last said something, or was seen to end.
    last_heard: Option<Instant>,
    failures: u32,
    /// How often it has run out of memory. Unlike `failures`, this is not reset when the host starts successfully.
    memory_failures: u32,
    last_error: Option<Error>,
}

/// What has been heard from the current process.
#[derive(Default)]
struct ProcessState {
    /// A heartbeat has come, so the command has got through to the host.
    is_connected: bool,
    has_finished: bool,
    has_closed_output: bool,
    /// The signal that the host has received, and when it said so.
    stop_signal: Option<(StopSignal, Instant)>,
}

impl Supervisor {
    pub fn new(host: HostId, out: &Path, events: mpsc::Sender<(HostId, ProcessEvent)>) -> Self {
        Self {
            host,
            out: out.to_owned(),
            events,
            process: None,
            state: ProcessState::default(),
            restart_at: Some(Instant::now()),
            backoff: MIN_BACKOFF,
            has_ever_run: false,
            last_heard: None,
            failures: 0,
            memory_failures: 0,
            last_error: None,
        }
    }

    /// Whether it is time to start the host.
    pub fn is_due(&self) -> bool {
        self.process.is_none() && self.restart_at.is_some_and(|at| at <= Instant::now())
    }

    /// Runs the command, and sends it the encoded [`HostConfig`](super::protocol::HostConfig).
    pub fn start(&mut self, command: Command, config: Arc<str>) -> io::Result<()> {
        let (host, events) = (self.host, self.events.clone());
        let process = Process::spawn(command, &self.out, move |event| drop(events.send((host, event))))?;
        process.send(config);
        (self.process, self.state) = (Some(process), ProcessState::default());
        Ok(())
    }

    pub fn observe(&mut self, event: &ProcessEvent) {
        match event {
            ProcessEvent::OutputClosed => self.state.has_closed_output = true,
            ProcessEvent::Message(HostMessage::Heartbeat) => {
                if !self.has_ever_run {
                    (self.has_ever_run, self.failures) = (true, 0);
                }
                self.state.is_connected = true;
            }
            ProcessEvent::Message(HostMessage::Signalled(signal)) => {
                self.state.stop_signal = Some((*signal, Instant::now()))
            }
            ProcessEvent::Message(HostMessage::Finished(_)) => self.state.has_finished = true,
            _ => {}
        }
        if self.state.is_connected {
            self.last_heard = Some(Instant::now());
        }
    }

    pub fn kill_if_silent(&mut self, elapsed: Duration) {
        self.process.iter_mut().for_each(|process| process.kill_if_silent(elapsed));
    }

    /// If the process has exited, plans the restart. Returns a warning for the user if the exit was unexpected.
    pub fn reap(&mut self) -> Option<String> {
        let status = self.process.as_mut().filter(|_| self.state.has_closed_output)?.exit_status()?;
        let was_stable = self.process.take()?.started.elapsed() > STABLE_AFTER;
        self.backoff = if was_stable { MIN_BACKOFF } else { (self.backoff * 2).min(MAX_BACKOFF) };
        // A host that exits normally has little left to do, so it is in no hurry.
        let delay = if status.success() { MAX_BACKOFF / 2 } else { self.backoff };
        self.restart_at = self.restart_at.map(|_| Instant::now() + delay);
        if status.code() == Some(OUT_OF_MEMORY_STATUS.into()) {
            return Some(self.count_memory_failure());
        }
        // A machine that has run the host before may be rebooting, so its failures are not counted.
        if !self.has_ever_run || status.code() == Some(PANIC_STATUS) {
            self.failures += 1;
            self.last_error =
                Some(Error::Other(format!("most hosts can't be started; {}: {status}", self.host)));
        }
        (!self.state.has_finished && self.restart_at.is_some())
            .then(|| format!("{} has ended ({status}), and will be started again", self.host))
    }

    fn count_memory_failure(&mut self) -> String {
        let what = format!("{} ran out of memory", self.host);
        self.memory_failures += 1;
        if self.memory_failures >= MAX_FAILURES {
            self.retire(Error::Other(format!("{what}. {MEMORY_ADVICE}")));
        }
        what
    }

    /// Counts an error that the host has reported.
    pub fn count_failure(&mut self, error: Error) {
        self.failures += 1;
        if self.failures >= MAX_FAILURES || matches!(error, Error::BadInput(_)) {
            self.retire(error);
        }
    }

    /// Never starts the host again.
    pub fn retire(&mut self, why: Error) {
        (self.restart_at, self.failures, self.last_error) = (None, MAX_FAILURES, Some(why));
    }

    /// Why the host is no longer expected to run, if it isn't.
    pub fn permanent_error(&self) -> Option<&Error> {
        self.last_error.as_ref().filter(|_| self.failures >= MAX_FAILURES)
    }

    /// Whether its command is running. That may still be logging in.
    pub fn is_running(&self) -> bool {
        self.process.is_some()
    }

    /// Whether the host itself is running.
    pub fn is_up(&self) -> bool {
        self.is_running() && self.state.is_connected && !self.state.has_finished
    }

    /// Whether the host is up, and not in a crash loop.
    pub fn is_stable(&self) -> bool {
        self.is_up() && self.process.as_ref().is_some_and(|process| process.started.elapsed() > STABLE_AFTER)
    }

    /// Whether the host has been down ever since this time.
    pub fn is_down_since(&self, time: Instant) -> bool {
        !self.is_up() && self.last_heard <= Some(time)
    }

    /// The signal that the running host has received, if any, and when it said so.
    pub fn stop_signal(&self) -> Option<(StopSignal, Instant)> {
        self.state.stop_signal.filter(|_| self.is_running())
    }

    pub fn request_last_checkpoint(&self) {
        self.process.iter().for_each(|process| process.send(CHECKPOINT_REQUEST));
    }

    pub fn request_stop(&self) {
        self.process.iter().for_each(|process| process.send(STOP_REQUEST));
    }

    pub fn wait_or_kill(&mut self, deadline: Instant) {
        self.process.take().into_iter().for_each(|process| process.wait_or_kill(deadline));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_host_that_keeps_running_out_of_memory_is_not_restarted_for_ever() {
        let (sender, events) = mpsc::channel();
        let mut supervisor = Supervisor::new(HostId(1), Path::new("unused"), sender);
        supervisor.has_ever_run = true;
        for _ in 0..MAX_FAILURES {
            assert!(supervisor.permanent_error().is_none());
            supervisor.failures = 0;
            let mut command = Command::new("sh");
            command.args(["-c", &format!("exit {OUT_OF_MEMORY_STATUS}")]);
            supervisor.start(command, "".into()).unwrap();
            while supervisor.reap().is_none() {
                if let Ok((_, event)) = events.recv_timeout(MIN_BACKOFF) {
                    supervisor.observe(&event);
                }
            }
        }
        assert!(supervisor.permanent_error().unwrap().to_string().starts_with("host 1 ran out of memory"));
    }
}
