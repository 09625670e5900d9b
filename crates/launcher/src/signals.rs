//! Stopping the whole run at a signal, whether that came to the launcher or to its hosts.

use std::time::{Duration, Instant};

use super::Launcher;
use super::grace_period::ANSWER_TIMEOUT;
use super::supervisor::Supervisor;
use crate::launched_hosts::LaunchedHosts;
use crate::preemption::{LAST_COMMIT_TIMEOUT, STOPPING, StopAction};

/// A signal may come before hosts that are still at work for an earlier launcher have been heard. It waits for their logins
/// for this long at most, and then so long for what they have to say.
const ATTACH_TIMEOUT: Duration = Duration::from_secs(10);
const ATTACH_PAUSE: Duration = Duration::from_secs(1);

impl Launcher<'_> {
    /// Follows the signals of this process, and those of the hosts.
    pub(super) fn should_stop_for_signal(&mut self) -> bool {
        if self.are_hosts_signalled(Instant::now()) {
            let signals = self.listed_hosts().filter_map(Supervisor::stop_signal);
            signals.for_each(|(signal, _)| self.preemption.signals.record(signal));
        }
        if self.is_signal_waiting_to_attach() || self.has_more_events && self.preemption.must_catch_up() {
            return false;
        }
        let action = self.preemption.poll();
        if let Some(StopAction::Checkpoint) = action {
            self.display.warn(STOPPING);
            self.supervisors.iter().for_each(Supervisor::request_last_checkpoint);
        }
        matches!(action, Some(StopAction::Exit))
    }

    /// A run that has not begun stops without a checkpoint, but one that has only not been heard from has work to save.
    fn is_signal_waiting_to_attach(&mut self) -> bool {
        let (signals, now) = (&self.preemption.signals, Instant::now());
        if !self.is_relaunch
            || !self.starts.is_empty()
            || signals.strongest().is_none()
            || signals.is_urgent()
        {
            return false;
        }
        let (since, last_login) = self.attaching.get_or_insert((now, now));
        if self.supervisors.iter().any(Supervisor::is_logging_in) {
            *last_login = now;
        }
        // Hosts that are not known to have stopped are worth a longer wait.
        let were_left_running = self.launched.as_ref().is_some_and(LaunchedHosts::has_earlier_hosts);
        let timeout = if were_left_running { LAST_COMMIT_TIMEOUT } else { ATTACH_TIMEOUT };
        now < (*since + timeout).min(*last_login + ATTACH_PAUSE)
    }

    /// Whether a signal was for the whole run. One that only a minority of the hosts got is a failure of those hosts,
    /// unless all the others were down when it came, and have stayed so.
    pub(super) fn are_hosts_signalled(&self, now: Instant) -> bool {
        let times = Vec::from_iter(self.listed_hosts().filter_map(|host| Some(host.stop_signal()?.1)));
        let Some(&first) = times.iter().min() else { return false };
        let running = self.listed_hosts().filter(|host| host.is_running()).count();
        let is_for_most = times.len() * 2 > running && times.len() * 2 >= self.listed_hosts().count();
        let mut others = self.listed_hosts().filter(|host| host.stop_signal().is_none());
        is_for_most || now > first + ANSWER_TIMEOUT / 2 && others.all(|host| host.is_down_since(first))
    }
}
