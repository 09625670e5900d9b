//! Stopping every host, so that no process outlives the run.

use std::sync::Arc;
use std::time::{Duration, Instant};

use super::protocol::HostConfig;
use super::supervisor::Supervisor;
use super::{Launcher, POLL_INTERVAL};

/// How long hosts get to exit by themselves before their commands are killed.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(3);
/// How long one that has been killed may take to die.
const TO_DIE: Duration = Duration::from_secs(2);
/// Likewise for a command that has to log in first.
const LOGIN_AND_SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(8);

impl Launcher<'_> {
    /// Tells every host to stop, and ends its command.
    pub(super) fn shut_down(&mut self) {
        self.stop_commands(SHUTDOWN_TIMEOUT);
    }

    /// Logs in afresh wherever a host has not said that it has stopped. Its connection may have hung, or been down
    /// just then, and it would go on to compute the whole run alone.
    pub(super) fn stop_stragglers(&mut self, config: HostConfig) {
        let (config, mut line) = (HostConfig { only_stop: true, ..config }, None);
        for host in self.supervisors.iter_mut().filter(|host| host.may_be_at_work) {
            let line = line.get_or_insert_with(|| Arc::<str>::from(config.to_line()));
            _ = host.start(self.fleet.command(host.host, host.command.has_shell), line.clone());
        }
        let is_urgent = self.preemption.signals.is_urgent();
        self.stop_commands(if is_urgent { SHUTDOWN_TIMEOUT } else { LOGIN_AND_SHUTDOWN_TIMEOUT });
        for Supervisor { host, .. } in self.supervisors.iter().filter(|host| host.may_be_at_work) {
            self.display.warn(&format!("{host} has not said that it has stopped, and may still be running"));
        }
    }

    fn stop_commands(&mut self, timeout: Duration) {
        self.supervisors.iter().for_each(Supervisor::request_stop);
        let deadline = Instant::now() + timeout;
        while self.supervisors.iter().any(Supervisor::is_running) && Instant::now() < deadline {
            let first = self.events.recv_timeout(POLL_INTERVAL / 10).ok();
            for (host, event) in first.into_iter().chain(self.events.try_iter()) {
                self.supervisors[host.index()].observe(&event);
            }
            self.supervisors.iter_mut().for_each(|host| drop(host.reap()));
        }
        self.supervisors.iter_mut().for_each(Supervisor::kill);
        let deadline = Instant::now() + TO_DIE;
        for supervisor in &mut self.supervisors {
            if !supervisor.await_end(deadline) {
                self.display
                    .warn(&format!("{} was killed, but has not ended: its disk may hang", supervisor.host));
            }
        }
    }
}
