//! Starting hosts again, and giving up when that is in vain.

use std::sync::Arc;
use std::time::Duration;

use warpsim_cluster::Error;
use warpsim_model::Time;
use warpsim_recovery::HostId;
use warpsim_runtime::explain_refusal;

use super::machine_list::MachineList;
use super::place::Place;
use super::protocol::{HostConfig, Update, encode};
use super::recorder::Recorder;
use super::starts::StartNumber;
use super::supervisor::Supervisor;
use super::{Launcher, POLL_INTERVAL};
use crate::failure::Failure;

impl Launcher<'_> {
    /// Has the hosts join and leave as the hosts file says, if that is to be read again.
    pub(super) fn follow_hosts_file(&mut self, config: &mut HostConfig) {
        let Some(file) = &mut self.hosts_file else { return };
        let before = config.edits.version;
        file.follow(config).inspect(|notice| self.display.warn(notice));
        if config.edits.version == before {
            return;
        }
        self.fleet.hosts = config.hosts.clone();
        let listed = MachineList::of(&self.fleet, config);
        config.known_places.extend(listed.places.iter().map(Place::without_template));
        let written = self.recorder.as_mut().map(|it| it.write_down(listed, None));
        let launched = self.launched.as_mut().map(|launched| launched.add(&config.hosts));
        for failure in written.into_iter().chain(launched).filter_map(Result::err) {
            self.display.warn(&failure.to_string());
        }
        for host in (self.supervisors.len() as u32..config.hosts.0.len() as u32).map(HostId) {
            let mut added = Supervisor::new(host, self.claim, self.event_sender.clone());
            added.is_added = true;
            self.supervisors.push(added);
        }
        for supervisor in &mut self.supervisors {
            supervisor.is_removed = config.edits.removed.contains(&supervisor.host);
            supervisor.send(&file.line);
        }
    }

    /// A host of a start with this `later` number has refused one of this launch. If the folder has given no such number, its
    /// disk has been rolled back, and this start is the later one after all.
    pub(super) fn on_superseded(&mut self, later: u64) -> Result<(), Failure> {
        let Some(Recorder { folder, .. }) = self.recorder.as_ref().filter(|_| self.number.number < later)
        else {
            return Ok(());
        };
        if StartNumber::last_in(folder) > self.number.number {
            self.is_taken_over = true;
            return Err(Error::Stopped.into());
        }
        StartNumber::draw(self.number.launcher, folder, later).map(|number| self.number = number)
    }

    /// Ends a launch that begins by computing its last commit again, once it can reach a place that may have the files of that
    /// and has not been asked for them.
    pub(super) fn check_for_leads(&mut self) -> Result<(), Error> {
        let is_beginning = self.recorder.is_some() && self.last_commit.is_none();
        if !self.is_recomputing || !is_beginning || self.preemption.signals.strongest().is_some() {
            return Ok(());
        }
        let mut leads = self.leads.clone();
        leads.has_failing_hosts |= self.listed_hosts().any(Supervisor::is_failing);
        let reached = self.listed_hosts().filter(|it| it.command.has_ever_run);
        let machines = reached.map(|it| self.fleet.hosts[it.host].name.as_str());
        leads.came_back.extend(machines.filter(|&it| self.unheard.contains(it)).map(String::from));
        if leads == self.leads {
            return Ok(());
        }
        self.leads = leads;
        Err(Error::Other("machines that have not been asked may have the last commit".into()))
    }

    pub(super) fn answer_to_heartbeat(&self) -> Arc<str> {
        encode(&Update::Heard(
            self.has_caught_up.then(|| self.last_commit.map_or(Time::ZERO, |_| self.floor())),
        ))
        .into()
    }

    /// Notes the hosts that have died, and starts those that are due.
    pub(super) fn restart_hosts(&mut self, config: &HostConfig) {
        let (mut encoded, answer) = (None, self.answer_to_heartbeat());
        for supervisor in &mut self.supervisors {
            supervisor.advance(POLL_INTERVAL);
            if let Some(warning) = (!self.fleet.is_local()).then(|| supervisor.kill_if_stuck()).flatten() {
                self.display.warn(&warning);
            }
            if let Some(warning) = supervisor.reap() {
                self.display.warn(&warning);
            }
            if self.preemption.wants_checkpoint() {
                supervisor.hurry();
            }
            // Local hosts work under their launcher's lock.
            if supervisor.is_due() && !(self.fleet.is_local() && warpsim_run_folder::fence().is_err()) {
                let config = encoded.get_or_insert_with(|| Arc::<str>::from(config.to_line()));
                let command = self.fleet.command(supervisor.host, supervisor.command.has_shell);
                let program = command.get_program().to_owned();
                if let Err(error) = supervisor.start(command, config.clone()) {
                    let error =
                        Error::of_path(format_args!("can't run {program:?}"), &explain_refusal(error));
                    self.display.warn(&format!("{}: {error}", supervisor.host));
                    supervisor.fail_to_start(error);
                } else {
                    // A host that is attached to has not read the configuration.
                    self.hosts_file.iter().for_each(|file| supervisor.send(&file.line));
                    supervisor.send(&answer);
                }
            }
        }
    }

    /// Fails if most hosts have failed for good, or if none has been up for too long. A stop has its own deadline.
    pub(super) fn check_for_failure(&mut self, elapsed: Duration) -> Result<(), Error> {
        if self.preemption.wants_checkpoint() {
            return Ok(());
        }
        let errors =
            Vec::from_iter(self.listed_hosts().filter_map(|host| host.permanent_error(self.worked_at)));
        if errors.len() * 2 > self.listed_hosts().count() {
            return Err(errors[0].clone());
        }
        if self.hopeful_hosts().any(Supervisor::is_stable) {
            self.outage.reset();
        }
        let gave_up = self.listed_hosts().find_map(|host| host.gave_up.clone());
        self.outage.advance(elapsed, gave_up.as_deref()).map_err(Error::Other)
    }

    pub(super) fn listed_hosts(&self) -> impl Iterator<Item = &Supervisor> {
        self.supervisors.iter().filter(|host| !host.is_removed)
    }

    /// The hosts that have not given up. One that has is started again, but is no reason to wait, or hosts that
    /// give up in turn would keep the run going for ever.
    pub(super) fn hopeful_hosts(&self) -> impl Iterator<Item = &Supervisor> {
        self.supervisors.iter().filter(|host| host.gave_up.is_none())
    }
}
