//! A run that stops may be launched again on other machines, or on fewer. So the launcher gathers the checkpoint that it stops
//! at in its own folder, and gives it to the hosts of the next launch if they may lack it. `checkpoint_transfer` is a host's side.

use std::time::Instant;

use miette::miette;
use warpsim_cluster::say_if_slow;
use warpsim_model::Time;
use warpsim_recovery::{HostId, timeouts};

use super::gathered::Intake;
use super::holdings::Transfer;
use super::process::ProcessEvent;
use super::protocol::{HostConfig, HostMessage, Update, encode};
use super::supervisor::Supervisor;
use super::{Launcher, POLL_INTERVAL};
use crate::console;
use crate::failure::Failure;

impl Launcher<'_> {
    /// Answers a host that is starting, and keeps the offer of one that has stopped by itself.
    pub(super) fn handle_transfer(&mut self, host: HostId, transfer: Transfer) {
        match (transfer, &self.gathered) {
            (Transfer::Offer(offer), _) => self.collection.note_offer(host, offer),
            (Transfer::Want(ids), Some(gathered)) => {
                for id in ids {
                    let file = gathered.read(id);
                    self.leftovers.note_request(
                        id,
                        matches!(file, Transfer::File(_, Some(_))),
                        Instant::now(),
                    );
                    self.send_transfer(host, file);
                }
            }
            (Transfer::Has(ids), _) => self.leftovers.note_waiting(host, &ids, Instant::now()),
            _ => {}
        }
    }

    pub(super) fn deal_leftovers(&mut self) {
        for (host, files) in self.leftovers.deal(Instant::now()) {
            self.send_transfer(host, Transfer::Deal(files));
        }
    }

    fn send_transfer(&self, host: HostId, transfer: Transfer) {
        self.supervisors[host.index()].send(&encode(&Update::Transfer(transfer)).into());
    }

    /// Copies the last commit's checkpoint as the run stops, unless the next launch will find it anyway.
    pub(super) fn gather(&mut self, config: &HostConfig) {
        let (Some(mut gathered), time) = (self.gathered.take(), self.last_commit.unwrap_or(self.floor))
        else {
            return;
        };
        let here = config.gathered.as_ref().map_or(Time::ZERO, |(found, _)| found.commit.time());
        let _notice =
            say_if_slow("the hosts' files of the last checkpoint".into(), |text| console::warn(&text));
        if here >= time {
            return;
        } else if self.last_commit.is_some() {
            gathered.note_progress();
        }
        if config.settings.store.is_none()
            && !gathered.has_hosts_files_of(time)
            && let Err(why) = gathered.intake().and_then(|intake| self.await_files(time, &intake))
        {
            // The part that has come may have filled the disk.
            if self.last_commit.is_some() || here == Time::ZERO {
                gathered.remove();
            }
            console::warn(&format!(
                "the last checkpoint was not copied here ({why}), so the next launch needs the present machines' files"
            ));
        }
    }

    /// Stops the hosts, unless they have stopped by themselves, and waits for their files.
    fn await_files(&mut self, time: Time, intake: &Intake) -> Result<(), Failure> {
        let order = encode(&Update::StopAt(time)).into();
        self.supervisors.iter().for_each(|supervisor| supervisor.send(&order));
        let mut heard = Instant::now();
        loop {
            self.collection.note_lost(|host| !may_send(&self.supervisors[host.index()]));
            for (host, files) in self.collection.requests(time) {
                self.send_transfer(host, Transfer::Want(files));
            }
            if let Some(commit) = self.collection.complete() {
                return intake.record(commit);
            }
            if self.supervisors.iter().any(Supervisor::is_sending_file) {
                heard = Instant::now();
            }
            if !self.supervisors.iter().any(|it| may_send(it) && self.collection.awaits(it.host))
                || heard.elapsed() > timeouts::TABLE_CHUNK
                || self.preemption.signals.is_urgent()
            {
                return Err(Failure::Other(miette!("not all of its files have come")));
            }
            let began = Instant::now();
            if let Ok((host, event)) = self.events.recv_timeout(POLL_INTERVAL) {
                self.supervisors[host.index()].observe(&event);
                // A host's offer comes behind its parts of the partial result.
                if let ProcessEvent::Message(HostMessage::Transfer(_) | HostMessage::Partial(_)) = event {
                    heard = Instant::now();
                }
                if let ProcessEvent::Message(HostMessage::Transfer(transfer)) = event {
                    intake.take(host, transfer, &mut self.collection)?;
                }
            }
            for supervisor in &mut self.supervisors {
                supervisor.advance(began.elapsed().min(POLL_INTERVAL));
                supervisor.reap();
            }
        }
    }
}

fn may_send(host: &Supervisor) -> bool {
    host.is_running() && !host.is_logging_in() && !host.is_silent()
}
