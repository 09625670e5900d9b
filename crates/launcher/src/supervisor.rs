//! What the launcher knows of one host, and when it starts that host again.

use std::io;
use std::process::Command;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use warpsim_cluster::Error;
use warpsim_recovery::HostId;
use warpsim_recovery::timeouts::WAIT_NOTICE;
use warpsim_runtime::{MEMORY_ADVICE, OUT_OF_MEMORY_STATUS, OUT_OF_THREADS_STATUS, PROCESS_ADVICE};

use super::failures::{Failures, WELL_AFTER};
use super::kept_command::{KeptCommand, MAX_BACKOFF, STABLE_AFTER};
use super::link_lag::LinkLag;
use super::process::{Process, ProcessEvent};
use super::protocol::{CHECKPOINT_REQUEST, HostMessage, STOP_REQUEST};
use crate::claim::Claim;
use crate::preemption::StopSignal;

/// The wait before a host that has given up is started again. By then the others have, if the whole run has failed.
const DELAY_AFTER_GIVING_UP: Duration = Duration::from_secs(20);
const DELAY_AFTER_LEAVING: Duration = Duration::from_secs(8);
/// The longest wait before a restart while the run is stopping.
const DELAY_WHILE_STOPPING: Duration = Duration::from_secs(1);
/// The exit status of a Rust program that has panicked.
const PANIC_STATUS: i32 = 101;

pub(super) struct Supervisor {
    pub host: HostId,
    /// The launcher's folder.
    claim: Claim,
    events: mpsc::Sender<(HostId, ProcessEvent)>,
    pub command: KeptCommand,
    state: ProcessState,
    /// Whether the host may be running, though perhaps out of the launcher's sight.
    pub may_be_at_work: bool,
    /// Whether it has ever said that it ended or was stopped. One that fails may not have got as far as an earlier launch's host.
    pub has_stopped: bool,
    /// When the host last said something, or was seen to end.
    last_heard: Option<Instant>,
    /// The loss of its machine is not among them.
    failures: Option<Failures>,
    /// Why the host gave the run up, if it has since the last commit.
    pub gave_up: Option<String>,
    /// Whether its line has been removed from the hosts file. It is then not started again.
    pub is_removed: bool,
    /// Whether it has left since it was last started, and other machines have its files.
    pub has_handed_over: bool,
    /// Whether its line was added after the launch. Its machine may still be booting, which is no reason to end the run.
    pub is_added: bool,
}

/// What has been heard from the current process.
#[derive(Default)]
struct ProcessState {
    has_finished: bool,
    has_failed: bool,
    /// The signal that the host has received, and when it said so.
    stop_signal: Option<(StopSignal, Instant)>,
    link: LinkLag,
}

impl Supervisor {
    pub fn new(host: HostId, claim: &Claim, events: mpsc::Sender<(HostId, ProcessEvent)>) -> Self {
        Self {
            host,
            claim: claim.clone(),
            events,
            command: KeptCommand::default(),
            state: ProcessState::default(),
            may_be_at_work: false,
            has_stopped: false,
            last_heard: None,
            failures: None,
            gave_up: None,
            is_removed: false,
            has_handed_over: false,
            is_added: false,
        }
    }

    /// Whether it is time to start the host.
    pub fn is_due(&self) -> bool {
        self.command.is_due() && !self.is_removed
    }

    /// Takes note that a host which has not been heard from may be at work all the same, for an earlier launcher.
    pub fn allow_for_earlier_launch(&mut self) {
        self.may_be_at_work |= !self.command.has_ever_run;
    }

    /// Brings the next start forward, since the last checkpoint can't wait.
    pub fn hurry(&mut self) {
        self.command.restart_at = self.command.restart_at.min(Instant::now() + DELAY_WHILE_STOPPING);
    }

    /// Runs the command, and sends it the encoded [`HostConfig`](super::protocol::HostConfig).
    pub fn start(&mut self, command: Command, config: Arc<str>) -> io::Result<()> {
        self.has_handed_over = false;
        let (host, events) = (self.host, self.events.clone());
        let process = Process::spawn(command, &self.claim, move |event| drop(events.send((host, event))))?;
        process.send(config);
        self.state = ProcessState { link: self.state.link.successor(), ..ProcessState::default() };
        self.command.begin(process);
        Ok(())
    }

    pub fn observe(&mut self, event: &ProcessEvent) {
        match event {
            ProcessEvent::OutputClosed => self.command.has_closed_output = true,
            ProcessEvent::Message(HostMessage::Heartbeat) => {
                if !self.command.has_ever_run {
                    self.failures = None;
                } else if self.command.has_run_for(WELL_AFTER) && !self.state.has_failed {
                    self.failures.iter_mut().for_each(Failures::note_well);
                }
                self.command.note_connected();
            }
            ProcessEvent::Message(HostMessage::Signalled(signal)) => {
                self.state.stop_signal = Some((*signal, Instant::now()))
            }
            ProcessEvent::Message(HostMessage::Finished(outcome)) => {
                self.state.has_finished = true;
                self.has_stopped |= matches!(outcome, Ok(_) | Err(Error::Stopped));
            }
            ProcessEvent::Message(HostMessage::Clock(clock)) => {
                self.state.link.note_clock(*clock, Instant::now())
            }
            ProcessEvent::Message(HostMessage::Pong(number)) => {
                self.state.link.note_pong(*number, Instant::now())
            }
            _ => {}
        }
        if self.command.is_connected {
            self.may_be_at_work = !self.state.has_finished;
            self.last_heard = Some(Instant::now());
        }
    }

    /// See [`LinkLag::fresh_until`].
    pub fn fresh_until(&self) -> Option<Instant> {
        self.state.link.fresh_until(Instant::now())
    }

    /// See [`LinkLag::is_ending_old`].
    pub fn is_ending_old(&mut self) -> bool {
        crate::console::await_room();
        self.state.link.is_ending_old(Instant::now())
    }

    /// Sends a ping, if one is due.
    pub fn ping(&mut self) {
        if let Some(process) = &self.command.process
            && let Some(number) = self.state.link.next_ping(Instant::now())
        {
            process.send(format!("{}{number}\n", super::protocol::PING));
        }
    }

    pub fn advance(&mut self, elapsed: Duration) {
        self.command.advance(elapsed);
    }

    /// Kills a command that will not get on, and says why. If the host is alive after all, the next command attaches to it.
    pub fn kill_if_stuck(&mut self) -> Option<String> {
        self.command.kill_if_stuck().map(|why| format!("the command that starts {} {why}", self.host))
    }

    /// Whether its command runs, and has missed several heartbeats.
    pub fn is_silent(&self) -> bool {
        self.command.process.as_ref().is_some_and(|process| process.silence >= WAIT_NOTICE)
    }

    /// See [`Process::is_sending_file`].
    pub fn is_sending_file(&self) -> bool {
        self.command.process.as_ref().is_some_and(Process::is_sending_file)
    }

    /// Whether the launcher's disk holds up what the host sends.
    pub fn awaits_disk(&self) -> bool {
        self.command.process.as_ref().is_some_and(|process| process.disk_wait >= WAIT_NOTICE)
    }

    /// If the process has exited, plans the restart. Returns a warning for the user if the exit was unexpected.
    pub fn reap(&mut self) -> Option<String> {
        let (host, (status, was_stable)) = (self.host, self.command.reap()?);
        let mut warning = format!("{host} has ended ({status}), and will be started again");
        if status.code() == Some(OUT_OF_MEMORY_STATUS.into()) {
            warning = format!("{host} ran out of memory");
            self.count_crash(format!("{warning}. {MEMORY_ADVICE}"));
        } else if status.code() == Some(OUT_OF_THREADS_STATUS.into()) {
            self.count_crash(format!("{host} can't start a thread. {PROCESS_ADVICE}"));
        } else if !(self.command.has_ever_run || self.is_added) || status.code() == Some(PANIC_STATUS) {
            // A machine that has run the host before may be rebooting, so only a panic is counted there.
            self.count_crash(format!("most hosts can't be started; {host}: {status}"));
        }
        // A host that exits normally has little left to do, so it is in no hurry.
        self.plan_restart(was_stable, if status.success() { MAX_BACKOFF / 2 } else { Duration::ZERO });
        (!self.state.has_finished && !self.is_removed).then_some(warning)
    }

    fn plan_restart(&mut self, was_stable: bool, least_delay: Duration) {
        // A host whose machine is away disturbs nobody, so it is tried often.
        let failures = self.failures.as_ref().filter(|_| self.command.is_connected);
        self.command
            .plan_restart(was_stable, least_delay.max(failures.map_or(Duration::ZERO, Failures::delay)));
    }

    /// Takes note that the command could not be run at all.
    pub fn fail_to_start(&mut self, error: Error) {
        self.count_failure(error);
        self.plan_restart(false, Duration::ZERO);
    }

    /// Counts an error that the host has reported.
    pub fn count_failure(&mut self, error: Error) {
        self.state.has_failed = true;
        Failures::add(&mut self.failures, error, false, Instant::now());
    }

    fn count_crash(&mut self, why: String) {
        Failures::add(&mut self.failures, Error::Other(why), true, Instant::now());
    }

    /// Takes note that the host has given the run up. It may only have been cut off from the others.
    pub fn give_up(&mut self, why: String) {
        (self.gave_up, self.command.restart_at) = (Some(why), Instant::now() + DELAY_AFTER_GIVING_UP);
    }

    /// Takes note that the run has made a commit, which shows that no failure so far was the end of it.
    pub fn note_commit(&mut self) {
        self.gave_up = None;
        if self.is_stable() {
            self.failures = None;
        }
        self.failures.iter_mut().for_each(Failures::note_commit);
    }

    /// Why the host is no longer expected to run, if it isn't. See [`Failures::hopeless`].
    pub fn permanent_error(&self, worked_at: Option<Instant>) -> Option<&Error> {
        self.failures.as_ref()?.hopeless(worked_at)
    }

    /// Whether its machine can be reached, but the host has failed there and is not yet known to be well.
    pub fn is_failing(&self) -> bool {
        self.command.has_ever_run && self.failures.is_some()
    }

    /// Whether its command is running. That may still be logging in.
    pub fn is_running(&self) -> bool {
        self.command.process.is_some()
    }

    /// Whether its command has yet to get through to the host.
    pub fn is_logging_in(&self) -> bool {
        self.is_running() && !self.command.is_connected
    }

    /// Whether the host itself is running.
    pub fn is_up(&self) -> bool {
        self.is_running() && self.command.is_connected && !self.state.has_finished
    }

    /// Whether the host is up, and not in a crash loop.
    pub fn is_stable(&self) -> bool {
        self.is_up() && self.command.has_run_for(STABLE_AFTER)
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
        self.command.process.iter().for_each(|process| process.send(CHECKPOINT_REQUEST));
    }

    pub fn send(&self, line: &Arc<str>) {
        self.command.process.iter().for_each(|process| process.send(line.clone()));
    }

    /// Takes note that the host has left at a signal. Its machine may be about to go.
    pub fn note_left(&mut self, has_handed_over: bool) {
        self.has_handed_over = has_handed_over;
        self.command.restart_at = Instant::now() + DELAY_AFTER_LEAVING;
    }

    pub fn request_stop(&self) {
        self.command.process.iter().for_each(|process| process.send(STOP_REQUEST));
    }

    pub fn kill(&mut self) {
        self.command.kill();
    }

    pub fn await_end(&mut self, deadline: Instant) -> bool {
        self.command.await_end(deadline)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::failures::MAX_CRASHES;
    use crate::kept_command::MIN_BACKOFF;

    #[test]
    fn a_host_that_keeps_running_out_of_memory_is_not_restarted_for_ever() {
        runs_out_of_memory_each_time_after(Duration::ZERO);
    }

    #[test]
    fn a_host_that_runs_out_of_memory_only_after_minutes_is_not_restarted_for_ever_either() {
        runs_out_of_memory_each_time_after(2 * WELL_AFTER);
    }

    #[test]
    fn a_host_that_has_long_been_well_since_a_crash_is_not_given_up_at_its_next_error() {
        let long_ago = Instant::now() - Duration::from_secs(3000);
        let mut supervisor = Supervisor::new(HostId(1), &Claim::unused(), mpsc::channel().0);
        supervisor.command.has_ever_run = true;
        Failures::add(&mut supervisor.failures, Error::Other("it crashed".into()), true, long_ago);
        supervisor.start(Command::new("true"), "".into()).unwrap();
        supervisor.command.process.as_mut().unwrap().started = long_ago;
        supervisor.observe(&ProcessEvent::Message(HostMessage::Heartbeat));
        supervisor.count_failure(Error::Other("the disk is full".into()));
        assert!(supervisor.permanent_error(Some(long_ago)).is_none());
    }

    #[test]
    fn a_host_whose_error_always_comes_after_minutes_is_not_restarted_for_ever() {
        let mut supervisor = Supervisor::new(HostId(1), &Claim::unused(), mpsc::channel().0);
        supervisor.command.has_ever_run = true;
        let mut tries_until_hopeless = || {
            supervisor.note_commit();
            (1..100).find(|_| {
                supervisor.start(Command::new("true"), "".into()).unwrap();
                supervisor.command.process.as_mut().unwrap().started -= 2 * WELL_AFTER;
                // However often one try fails, it is one try.
                for _ in 0..3 {
                    supervisor.observe(&ProcessEvent::Message(HostMessage::Heartbeat));
                    supervisor.count_failure(Error::Other("the disk is full".into()));
                }
                supervisor.kill();
                supervisor.await_end(Instant::now() + Duration::from_secs(60));
                supervisor.permanent_error(Some(Instant::now())).is_some()
            })
        };
        assert_eq!([tries_until_hopeless(), tries_until_hopeless()], [Some(6), Some(5)]);
    }

    fn runs_out_of_memory_each_time_after(time: Duration) {
        let (sender, events) = mpsc::channel();
        let mut supervisor = Supervisor::new(HostId(1), &Claim::unused(), sender);
        supervisor.command.has_ever_run = true;
        for _ in 0..MAX_CRASHES {
            assert!(supervisor.permanent_error(None).is_none());
            supervisor.observe(&ProcessEvent::Message(HostMessage::Heartbeat));
            let mut command = Command::new("sh");
            command.args(["-c", &format!("exit {OUT_OF_MEMORY_STATUS}")]);
            supervisor.start(command, "".into()).unwrap();
            supervisor.command.process.as_mut().unwrap().started -= time;
            supervisor.observe(&ProcessEvent::Message(HostMessage::Heartbeat));
            while supervisor.reap().is_none() {
                if let Ok((_, event)) = events.recv_timeout(MIN_BACKOFF) {
                    supervisor.observe(&event);
                }
            }
        }
        assert!(
            supervisor.permanent_error(None).unwrap().to_string().starts_with("host 1 ran out of memory")
        );
    }
}
