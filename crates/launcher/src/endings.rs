//! What the end of a host means for the run.

use std::time::{Duration, Instant};

use warpsim_catalog::CheckpointId;
use warpsim_cluster::{Error, say_if_slow};
use warpsim_model::Time;
use warpsim_recovery::{Ending, HostId, timeouts};
use warpsim_run_folder::Publication;
use warpsim_store::held;
use warpsim_transport::ALIAS_ADVICE;

use super::process::ProcessEvent;
use super::protocol::HostMessage;
use super::supervisor::Supervisor;
use super::{Launcher, POLL_INTERVAL};
use crate::console;
use crate::failure::Failure;
use crate::partial::Parts;

/// How long hosts that have reached `--until` get to send more of the partial result.
const PARTIAL_TIMEOUT: Duration = Duration::from_secs(60);

impl Launcher<'_> {
    /// Waits for the parts of a partial result, for as long as a host is up that might still send one.
    pub(super) fn await_partial_result(&mut self, checkpoint: CheckpointId) -> Result<Parts, Failure> {
        let (mut parts, mut deadline) =
            (std::mem::take(&mut self.partial_result), Instant::now() + PARTIAL_TIMEOUT);
        let _notice =
            say_if_slow("the hosts' parts of the partial result".into(), |text| console::warn(&text));
        // Local hosts' files are read from their folders.
        while !self.fleet.is_local()
            && (!parts.has_all(checkpoint) || parts.pieces(checkpoint).is_none())
            && self.supervisors.iter().any(Supervisor::is_up)
            && self.preemption.signals.strongest().is_none()
            && Instant::now() < deadline
        {
            if self.supervisors.iter().any(Supervisor::is_sending_file) {
                deadline = Instant::now() + PARTIAL_TIMEOUT;
            }
            if let Ok((host, event)) = self.events.recv_timeout(POLL_INTERVAL) {
                self.supervisors[host.index()].observe(&event);
                match event {
                    ProcessEvent::Message(HostMessage::Partial(part)) => parts.add(part, self.out)?,
                    ProcessEvent::Message(HostMessage::Transfer(transfer)) => {
                        self.handle_transfer(host, transfer)
                    }
                    _ => continue,
                }
                deadline = Instant::now() + PARTIAL_TIMEOUT;
            }
            self.supervisors.iter_mut().for_each(|supervisor| drop(supervisor.reap()));
        }
        Ok(parts)
    }

    /// Decides whether the end of one host is the end of the run.
    pub(super) fn on_finished(
        &mut self,
        host: HostId,
        outcome: Result<Ending, Error>,
    ) -> Result<Option<Ending>, Error> {
        if let Ok(Ending::Published(_)) = outcome {
            // If the folder was removed, the files are in a new one of its name.
            held::confirm(self.out).map_err(Error::of_lost_folder)?;
        }
        if let Ok(Ending::Reached(commit)) = &outcome {
            // The hosts are started again, and are then told how far to go.
            if commit.time() < self.first_floor {
                return Ok(None);
            }
            self.refuse_another_run(commit.time())?;
        }
        // Another start may have passed that commit since. The hosts are started again, and find out.
        if matches!(&outcome, Ok(Ending::Reached(commit)) if self.is_news(commit))
            && self.can_be_overtaken
            && self.supervisors[host.index()].is_ending_old()
        {
            return Ok(None);
        }
        // Once etcd has taken a commit, the site may only be changing its passwords.
        if let Err(error) = &outcome
            && self.last_commit.is_none()
            && !self.preemption.wants_checkpoint()
            && self.refusals.add(host, error, self.listed_hosts().count())
        {
            return Err(error.clone());
        }
        let has_never_committed = self.floor() == Time::ZERO;
        let supervisor = &mut self.supervisors[host.index()];
        match outcome {
            Ok(Ending::Failed(why)) => {
                if supervisor.gave_up.is_none() {
                    self.outage.reset();
                }
                supervisor.give_up(why.clone());
                // It has already waited for the hosts that are down. One that is up may still finish the run.
                if !self.preemption.wants_checkpoint() && !self.hopeful_hosts().any(Supervisor::is_up) {
                    return Err(Error::Other(why));
                }
                self.display.warn(&format!("{host} has given up: {why}"));
            }
            Ok(Ending::Left(has_handed_over)) => {
                supervisor.note_left(has_handed_over);
                let how =
                    if has_handed_over { "handed over and left" } else { "left, and could not hand over" };
                self.display.warn(&format!("{host} has {how}"));
            }
            // Without the files, hosts are started again until one that has them sends them.
            Ok(Ending::Published(_)) if !Publication::is_in(self.out) => {}
            Ok(ending) => {
                if let Ending::Reached(commit) = &ending {
                    self.show_commit(host, commit.clone(), None);
                    if !self.release_commit(timeouts::LAST_COMMIT[0]) {
                        let why = "the run reached --until, but can't commit it, because the launcher can't record it";
                        return Err(Error::Other(why.into()));
                    }
                }
                return Ok(Some(ending));
            }
            // Its machine is free for other runs.
            Err(Error::Stopped) if supervisor.is_removed => {}
            Err(Error::Stopped) => {
                self.is_taken_over = true;
                return Err(Error::Stopped);
            }
            // Later on, a dead machine's name may lead to another, and the run goes on without that host.
            Err(Error::BadInput(why)) if has_never_committed && why.ends_with(ALIAS_ADVICE) => {
                return Err(Error::BadInput(why));
            }
            Err(error) => {
                // Starting it again would not bring this launcher's own folder back.
                held::confirm(self.out).map_err(Error::of_lost_folder)?;
                self.display.warn(&format!("{host}: {error}"));
                supervisor.count_failure(error.clone());
                if self.starts.last().is_some_and(|(leader, _)| *leader == host)
                    && let Some(error) = self.leader_failures.add(host, error, Instant::now())
                    && !self.preemption.wants_checkpoint()
                {
                    return Err(error.clone());
                }
            }
        }
        Ok(None)
    }
}
