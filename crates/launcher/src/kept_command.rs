//! The command that runs a program on a host, such as `ssh`: when it is started again, and when it is given up as stuck.

use std::process::ExitStatus;
use std::time::{Duration, Instant};

use super::process::Process;

/// The wait before a restart. It doubles, up to the maximum, each time that the command ends before it is stable.
pub(super) const MIN_BACKOFF: Duration = Duration::from_millis(100);
pub(super) const MAX_BACKOFF: Duration = Duration::from_secs(5);
/// A command that has run this long is not in a crash loop.
pub(super) const STABLE_AFTER: Duration = Duration::from_secs(5);
/// A command is killed once it has been silent for this long.
const MAX_SILENCE: Duration = Duration::from_secs(40);
/// Likewise before its first output. This doubles each time, since logging in may rightly take long.
pub(super) const LOGIN_TIMEOUT: Duration = Duration::from_secs(120);

pub struct KeptCommand {
    pub process: Option<Process>,
    /// When to start it if it is not running.
    pub(super) restart_at: Instant,
    backoff: Duration,
    login_timeout: Duration,
    pub has_ever_run: bool,
    /// Whether a shell is taken to read it. There is no telling, so until the program has run, each try assumes the
    /// opposite of the last.
    pub has_shell: bool,
    /// Whether it has got through to the program since it was last started.
    pub is_connected: bool,
    pub has_closed_output: bool,
    is_killed: bool,
}

impl Default for KeptCommand {
    fn default() -> Self {
        Self {
            process: None,
            restart_at: Instant::now(),
            backoff: MIN_BACKOFF,
            login_timeout: LOGIN_TIMEOUT,
            has_ever_run: false,
            has_shell: true,
            is_connected: false,
            has_closed_output: false,
            is_killed: false,
        }
    }
}

impl KeptCommand {
    /// Whether it is time to start it.
    pub fn is_due(&self) -> bool {
        self.process.is_none() && self.restart_at <= Instant::now()
    }

    pub fn begin(&mut self, process: Process) {
        self.process = Some(process);
        (self.is_connected, self.has_closed_output, self.is_killed) = (false, false, false);
    }

    /// Takes note that the program has answered.
    pub fn note_connected(&mut self) {
        if !self.is_connected && !self.has_run_for(LOGIN_TIMEOUT) {
            self.login_timeout = LOGIN_TIMEOUT;
        }
        (self.has_ever_run, self.is_connected) = (true, true);
    }

    pub fn advance(&mut self, elapsed: Duration) {
        self.process.iter_mut().for_each(|process| process.advance(elapsed));
    }

    /// Kills a command that will not get on, and says what it does. `ssh` can wait for hours on a machine that lost power.
    pub fn kill_if_stuck(&mut self) -> Option<&'static str> {
        let process = self.process.as_mut().filter(|_| !self.is_killed)?;
        let why = if !self.is_connected && process.wants_terminal() {
            "asks a question on the terminal, where it can't be answered. Log in by hand once to accept the machine's \
             key, and use a key that needs no password"
        } else if process.has_spoken && process.silence > MAX_SILENCE {
            "has fallen silent"
        } else if process.silence > self.login_timeout {
            self.login_timeout *= 2;
            "has not logged in"
        } else {
            return None;
        };
        process.kill();
        self.is_killed = true;
        Some(why)
    }

    /// If it has exited: how, and whether it had been stable. Its restart is then to be [planned](Self::plan_restart).
    pub fn reap(&mut self) -> Option<(ExitStatus, bool)> {
        let status = self.process.as_mut().filter(|_| self.has_closed_output)?.exit_status()?;
        self.has_shell ^= !self.has_ever_run;
        Some((status, self.process.take()?.started.elapsed() > STABLE_AFTER))
    }

    pub fn plan_restart(&mut self, was_stable: bool, least_delay: Duration) {
        self.backoff = if was_stable { MIN_BACKOFF } else { (self.backoff * 2).min(MAX_BACKOFF) };
        self.restart_at = self.restart_at.max(Instant::now() + self.backoff.max(least_delay));
    }

    pub(super) fn has_run_for(&self, time: Duration) -> bool {
        self.process.as_ref().is_some_and(|process| process.started.elapsed() > time)
    }

    pub fn kill(&mut self) {
        if let Some(process) = &mut self.process
            && process.exit_status().is_none()
        {
            process.kill();
        }
    }

    /// Returns whether it has exited by the deadline.
    pub fn await_end(&mut self, deadline: Instant) -> bool {
        self.process.take().is_none_or(|process| process.await_end(deadline))
    }
}
