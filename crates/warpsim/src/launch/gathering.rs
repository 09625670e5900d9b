//! A run that stops may be launched again on other machines, or on fewer. So the launcher gathers the checkpoint that it stops
//! at in its own folder, and gives it to the hosts of the next launch if they may lack it. `checkpoint_transfer` is a host's side.

use std::time::{Duration, Instant};

use warpsim_catalog::CheckpointId;
use warpsim_cluster::say_if_slow;
use warpsim_recovery::{HostId, timeouts};
use warpsim_store::DataFile;

use super::holdings::Transfer;
use super::process::ProcessEvent;
use super::protocol::{HostMessage, Update, encode};
use super::supervisor::Supervisor;
use super::{Launcher, POLL_INTERVAL};
use crate::display;

/// The gathering is given up once no host has offered or sent a file for this long.
const PATIENCE: Duration = timeouts::TABLE_CHUNK;

impl Launcher<'_> {
    pub(super) fn handle_transfer(&mut self, host: HostId, transfer: Transfer) {
        let Self { gathering: Some(gathering), supervisors, fleet, .. } = self else { return };
        let listed =
            supervisors.iter().filter(|it| !it.is_removed).map(|it| fleet.hosts[it.host].name.as_str());
        let answer = |transfer| supervisors[host.index()].send(&encode(&Update::Transfer(transfer)).into());
        match transfer {
            Transfer::Offer(holdings) => {
                gathering.offers.insert(host, holdings);
                gathering.has_new_offers = true;
            }
            Transfer::Want(ids) => {
                ids.into_iter().for_each(|id| answer(Transfer::File(id, gathering.read(id))))
            }
            Transfer::File(id, bytes) => {
                match bytes.and_then(|bytes| DataFile::check(id, bytes.into_vec().into()).ok()) {
                    Some(file) => gathering
                        .add(&file, || listed.clone().collect())
                        .unwrap_or_else(|why| gathering.give_up(why)),
                    None => gathering.note_unreadable(host, id),
                }
            }
        }
    }

    /// Asks for the files that have been offered since, and asks others for those of a host that is lost.
    fn ask_for_files(&mut self, checkpoint: CheckpointId) {
        let Self { gathering: Some(gathering), supervisors, .. } = self else { return };
        let lost = gathering.offers.extract_if(.., |host, _| !may_send(&supervisors[host.index()])).count();
        if std::mem::take(&mut gathering.has_new_offers) || lost > 0 {
            for (host, files) in
                gathering.choose(checkpoint).map_err(|why| gathering.give_up(why)).unwrap_or_default()
            {
                supervisors[host.index()].send(&encode(&Update::Transfer(Transfer::Want(files))).into());
            }
        }
    }

    /// Stops the hosts, unless they have stopped by themselves, and waits for this checkpoint's files.
    pub(super) fn gather(&mut self, checkpoint: CheckpointId) {
        let is_under_way = |launcher: &Self| launcher.gathering.as_ref().is_some_and(|it| !it.is_over());
        if is_under_way(self) {
            let order = encode(&Update::StopAt(checkpoint)).into();
            self.supervisors.iter().for_each(|supervisor| supervisor.send(&order));
        }
        let _notice =
            say_if_slow("the hosts' files of the last checkpoint".into(), |text| display::warn(&text));
        let mut deadline = Instant::now() + PATIENCE;
        while is_under_way(self) {
            self.ask_for_files(checkpoint);
            if !is_under_way(self) {
                return;
            }
            if !self.supervisors.iter().any(may_send)
                || Instant::now() > deadline
                || self.preemption.signals.is_urgent()
            {
                return self.gathering.iter_mut().for_each(|it| it.give_up("not all of its files have come"));
            }
            let began = Instant::now();
            if let Ok((host, event)) = self.events.recv_timeout(POLL_INTERVAL) {
                self.supervisors[host.index()].observe(&event);
                if let ProcessEvent::Message(HostMessage::Transfer(transfer)) = event {
                    self.handle_transfer(host, transfer);
                    deadline = Instant::now() + PATIENCE;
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
