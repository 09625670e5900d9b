//! `warpsim run --hosts`: starts every host, restarts those that die, and shows their output as one run.
//!
//! The launcher takes no part in the recovery protocol. It talks to each host through the standard input
//! and output of the command that started it, so it needs no port, and the secret and the scenario reach a
//! machine as privately as that command does.
//!
//! | job | modules |
//! | --- | --- |
//! | keeping hosts running | `fleet`, `hosts_file`, `leftovers`, `restarts`, `supervisor`, `kept_command`, `process`, `failures`, `outage` |
//! | showing their lines | `lines`, `recorder`, `link_lag`, `waits` |
//! | ending the run | `endings`, `download`, `gathering`, `collection`, `gathered`, `signals`, `shutdown` |
//! | a host's side | `host_side`, `starts`, `subscribers`, `control_socket`, `grace_period`, `checkpoint_transfer` |
//! | asking machines before hosts start | `trial_login`, `former_machines`, `recall`, `logins`, `query_side` |
//! | knowing where the run has been | `place`, `machine_list`, `forwarding`, `courier` |
//! | both sides | `protocol`, `holdings` |

#![cfg_attr(test, allow(clippy::disallowed_methods))]
#![allow(missing_docs, reason = "only what the `warpsim` crate exports is for users")]

mod checkpoint_transfer;
mod collection;
mod control_socket;
mod courier;
mod download;
mod endings;
mod failures;
mod fleet;
mod former_machines;
mod forwarding;
mod gathered;
mod gathering;
mod grace_period;
mod holdings;
mod host_side;
mod hosts_file;
mod kept_command;
mod leftovers;
mod lines;
mod link_lag;
mod logins;
mod machine_list;
mod outage;
mod place;
mod process;
mod protocol;
mod query_side;
mod recall;
mod recorder;
mod restarts;
mod shutdown;
mod signals;
mod starts;
#[cfg(test)]
#[path = "../../command/src/statuses.rs"]
mod statuses;
mod subscribers;
mod supervisor;
#[cfg(test)]
mod tests;
mod trial_login;
mod waits;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use collection::Collection;
use courier::Courier;
use failures::{LeaderFailures, Refusals};
pub use fleet::{Fleet, has_launched};
pub use former_machines::fetch_last_checkpoint;
use former_machines::{Leads, Recalled, find_checkpoint};
use gathered::Gathered;
pub use holdings::Holdings;
pub use host_side::run_host;
use hosts_file::HostsFile;
pub use kept_command::KeptCommand;
use leftovers::Leftovers;
pub use logins::BUILD_COMMAND;
use outage::OutageTimer;
use place::Places;
pub use process::Process;
use process::{POLL_INTERVAL, ProcessEvent};
use protocol::{HostConfig, HostMessage};
pub use protocol::{MARK, decode, encode};
pub use query_side::answer_query;
use recall::Asker;
use recorder::{HeldBack, Recorder};
use starts::StartNumber;
use supervisor::Supervisor;
use waits::Waits;
use warpsim_catalog::CommitDelta;
use warpsim_cluster::{
    Error, Launch, LauncherId, Settings, Status, StatusEvent, admit_start, note_first_launch, saved_name,
};
use warpsim_command::{
    arguments, claim, console, directory, display, failure, host, launched_hosts, overwrite, overwrite_order,
    partial, preemption, records, scenario, slurm,
};
use warpsim_files::Look;
use warpsim_model::Time;
use warpsim_recovery::{Announcement, Ending, HostId, ProcessorTimes};
use warpsim_run_folder::set_aside;
use warpsim_runtime::{Simulation, Usage};
use warpsim_transport::Secret;

use crate::claim::Claim;
use crate::console::warn_if_disk_is_slow;
use crate::display::Display;
use crate::failure::{Failure, While};
use crate::launched_hosts::LaunchedHosts;
use crate::partial::Parts;
use crate::preemption::{Preemption, StopSignals};

/// How often hosts are started again for parts of a partial result that have not come.
const PARTIAL_RETRIES: u32 = 2;

struct Launcher<'a> {
    fleet: Fleet,
    claim: &'a Claim,
    out: &'a Path,
    /// The path that its hosts are given.
    hosts_out: PathBuf,
    number: StartNumber,
    display: &'a mut Display,
    /// One for each host.
    supervisors: Vec<Supervisor>,
    events: mpsc::Receiver<(HostId, ProcessEvent)>,
    event_sender: mpsc::Sender<(HostId, ProcessEvent)>,
    hosts_file: Option<HostsFile>,
    /// There is none if the hosts die with the launcher.
    launched: Option<LaunchedHosts>,
    /// Keeps a record of each commit here, if the hosts' own records are on other machines.
    recorder: Option<Recorder>,
    quorum_last_heard: Option<Instant>,
    last_commit: Option<Time>,
    /// The last commit that any launcher is known to have recorded. It may not have been shown, but no earlier one may be.
    floor: Time,
    /// What that was at the launch. Hosts that have outlived an earlier launcher have not been told of it.
    first_floor: Time,
    /// Whether its record is sure not to be an old one, because it has drawn the run's id or has shown a commit.
    has_caught_up: bool,
    /// The last floor that the user has been told that the hosts are behind.
    said_behind: Time,
    until: Option<Time>,
    held_back: Option<HeldBack>,
    /// How long the last commit was held back.
    recording_took: Duration,
    /// Whether another start of the run can overtake this one's hosts.
    can_be_overtaken: bool,
    partial_result: Parts,
    /// There is none for hosts that share the launcher's machine.
    gathered: Option<Gathered>,
    collection: Collection,
    leftovers: Leftovers,
    preemption: Preemption,
    /// Each leader's last start of an epoch, in the order in which they were shown.
    starts: Vec<(HostId, Announcement)>,
    leader_failures: LeaderFailures,
    refusals: Refusals,
    outage: OutageTimer,
    waits: Waits,
    /// What hosts have said they have used, until it is put in the next host's configuration.
    processor_times: ProcessorTimes,
    /// When work began, or the run last committed.
    worked_at: Option<Instant>,
    /// Whether hosts of an earlier launcher may be at work.
    is_relaunch: bool,
    /// When a signal began to wait for such hosts, and when a login was last seen to be under way since.
    attaching: Option<(Instant, Instant)>,
    /// Whether the last look at the events ended before it had seen them all.
    has_more_events: bool,
    /// Whether another launcher has stopped a host.
    is_taken_over: bool,
    leads: Leads,
    /// The machines with a former place that has not answered.
    unheard: BTreeSet<String>,
    /// Whether hosts have said that they compute the last commit again.
    is_recomputing: bool,
}

/// Launches the hosts, and returns when the run has ended and they have too.
pub fn run(
    fleet: Fleet,
    settings: Settings,
    simulation: &dyn Simulation,
    claim: &Claim,
    display: &mut Display,
    launch: Instant,
    signals: StopSignals,
) -> Result<(), Failure> {
    let mut leads = Leads::default();
    loop {
        let (known, start) = (leads.clone(), (fleet.clone(), settings.clone(), signals.clone()));
        let ending = launch_hosts(start, simulation, claim, display, launch, &mut leads);
        if leads == known {
            return ending;
        }
        display.warn(if leads.moved_to == known.moved_to {
            "machines that have come back, or whose hosts can't start, may have the last commit, so those are asked first"
        } else {
            "the run has gone on on machines that this folder does not know of, so those are asked first"
        });
    }
}

/// It ends early if what the hosts say adds to the `leads`.
fn launch_hosts(
    (fleet, settings, signals): (Fleet, Settings, StopSignals),
    simulation: &dyn Simulation,
    claim: &Claim,
    display: &mut Display,
    launch: Instant,
    leads: &mut Leads,
) -> Result<(), Failure> {
    let out = &claim.out;
    let starting = warn_if_disk_is_slow(out);
    let is_relaunch = directory::secret(out).is_present();
    let found = LauncherId::read(out);
    let id = found.unwrap_or_else(|| LauncherId::draw(out));
    let mut config = host_config(&fleet, settings, out, id)?;
    if found.is_none() && !fleet.is_local() {
        let folder = directory::of_launcher(out);
        id.renew(out, "", Time::ZERO).while_(format_args!("writing in {}", folder.display()))?;
    }
    let mut recorder = (!fleet.is_local()).then(|| Recorder::open(out, &config.settings, id)).transpose()?;
    drop(starting);
    let floor = recorder.as_ref().map_or(Time::ZERO, |recorder| recorder.synced().max(recorder.hosts_floor));
    let (mut gathered, mut recalled, mut _lock, mut _courier) = (None, Recalled::default(), None, None);
    if let Some(recorder) = &mut recorder {
        (config.memory, config.overwrite) = (recorder.remembered.clone(), claim.overwrite.clone());
        // The former machines' later commit must not pass for a sign that this folder was removed.
        admit_start(out, config.settings.options.until, floor)?;
        let gathered = gathered.insert(Gathered::new(out, &config.settings.job));
        config.number = StartNumber::draw(id.run, &recorder.folder, 0)?;
        let asker = Asker {
            fleet: fleet.clone(),
            name: saved_name(&config.settings.job),
            number: config.number,
            copy_of: id.copy_of,
        };
        (recalled, _lock) =
            find_checkpoint((&asker, &mut config), (out, recorder), floor, (gathered, leads), &signals)?;
        // What the signal has cut short is not known to be lost.
        if recalled.may_have_only_copies && signals.strongest().is_some() {
            if !recalled.unheard.is_empty() {
                let machines = Vec::from_iter(recalled.unheard).join(", ");
                display.warn(&format!("hosts of an earlier launch may still be running on {machines}"));
            }
            return Err(Preemption::new(signals).conclude(display));
        }
        _courier = Some(Courier::start(asker, recorder.machines.clone(), signals.clone())?);
    }
    let floor = floor.max(recalled.floor);
    config.launch.floor = floor;
    let until = config.settings.options.until;
    admit_start(out, until, floor)?;
    if let Some(until) = until.filter(|_| recorder.is_some() && floor == Time::ZERO) {
        note_first_launch(out, until).while_(format_args!("writing in {}", out.display()))?;
    }
    let mut launcher = Launcher {
        hosts_out: config.settings.out.clone(),
        number: config.number,
        recorder,
        gathered,
        floor,
        first_floor: floor,
        leads: leads.clone(),
        unheard: std::mem::take(&mut recalled.unheard),
        leftovers: Leftovers::of(config.gathered.iter().flat_map(|(found, _)| found.files.iter().copied())),
        until,
        can_be_overtaken: config.settings.can_be_overtaken(),
        has_caught_up: found.is_none(),
        hosts_file: fleet.file.clone().map(|file| HostsFile::watch(file, &config)).transpose()?,
        ..Launcher::new(fleet, claim, display, signals)
    };
    launcher.is_relaunch = is_relaunch && !config.is_local;
    if !config.is_local {
        let _slow = warn_if_disk_is_slow(out);
        launcher.launched = Some(LaunchedHosts::open(out, &config.hosts)?);
    }
    let ending = launcher.run_to_end(&mut config, simulation, launch);
    leads.clone_from(&launcher.leads);
    launcher.shut_down();
    // Hosts learn of any other end from each other, and those of a launch that has taken over are to be left alone.
    if matches!(ending, Err(Failure::Other(_))) && !config.is_local && !launcher.is_taken_over {
        if is_relaunch && launcher.preemption.signals.strongest().is_some() {
            launcher.supervisors.iter_mut().for_each(Supervisor::allow_for_earlier_launch);
        }
        launcher.stop_stragglers(config);
    }
    if let Some(launched) = launcher.launched.take().filter(|_| !launcher.is_taken_over) {
        let _slow = warn_if_disk_is_slow(out);
        let machines = |is_such: fn(&&Supervisor) -> bool| {
            launcher
                .supervisors
                .iter()
                .filter(is_such)
                .map(|it| launcher.fleet.hosts[it.host].name.as_str())
                .collect()
        };
        let mut stopped: BTreeSet<_> = machines(|host| host.has_stopped);
        stopped.extend(recalled.stopped.iter().map(String::as_str));
        _ = launched.close(&stopped, &machines(|host| host.may_be_at_work));
    }
    ending
}

fn host_config(fleet: &Fleet, settings: Settings, out: &Path, id: LauncherId) -> Result<HostConfig, Failure> {
    let (mut secret, is_local) = (Secret::generate(), fleet.is_local());
    if !is_local {
        let folder = directory::of_launcher(out);
        directory::make(&folder)?;
        warpsim_cluster::Folder::note_inode(&folder)
            .while_(format_args!("writing in {}", folder.display()))?;
        secret = Secret::kept_in(&directory::secret(out), secret)
            .while_(format_args!("keeping the secret in {}", folder.display()))?;
    }
    let run = (!is_local).then_some(id.run);
    // Hosts of a launch with other flags, or from a copy of the folder, get another secret, so the two never mix.
    let flags = postcard::to_io(&(&settings, &fleet.hosts, run), blake3::Hasher::new()).map_err(|_| {
        Failure::BadInput(miette::miette!(
            "with --hosts, the full paths of --out and --pause-file must be valid UTF-8"
        ))
    })?;

    let launch_secret = secret.derive(flags.finalize().as_bytes());
    let name = launch_secret.public_name();
    let compiled = if is_local { settings.job.compiled.locations() } else { Vec::new() };
    let build = warpsim_cluster::build_hash().while_("reading this program")?.to_owned();
    let mut hosts = fleet.hosts.clone();
    hosts.keep_apart(&secret);
    Ok(HostConfig {
        settings,
        hosts,
        edits: Default::default(),
        gathered: None,
        memory: Default::default(),
        start: warpsim_transport::random(),
        number: StartNumber::default(),
        secret: launch_secret,
        run_secret: secret,
        is_local,
        compiled,
        build,
        age: Duration::ZERO,
        cpu: Usage::own_cpu(),
        processor_times: ProcessorTimes::new(),
        known_places: Places::new(),
        only_stop: false,
        overwrite: Default::default(),
        launch: Launch { name, run, copy_of: id.copy_of.filter(|_| !is_local), ..Launch::default() },
    })
}

impl<'a> Launcher<'a> {
    fn new(fleet: Fleet, claim: &'a Claim, display: &'a mut Display, signals: StopSignals) -> Self {
        let (sender, events) = mpsc::channel();
        let hosts = (0..fleet.hosts.0.len() as u32).map(HostId);
        Self {
            supervisors: hosts.map(|host| Supervisor::new(host, claim, sender.clone())).collect(),
            fleet,
            claim,
            out: &claim.out,
            hosts_out: PathBuf::new(),
            number: StartNumber::default(),
            display,
            events,
            event_sender: sender,
            hosts_file: None,
            launched: None,
            recorder: None,
            quorum_last_heard: None,
            last_commit: None,
            floor: Time::ZERO,
            first_floor: Time::ZERO,
            has_caught_up: false,
            said_behind: Time::ZERO,
            until: None,
            held_back: None,
            recording_took: Duration::ZERO,
            can_be_overtaken: false,
            partial_result: Parts::default(),
            gathered: None,
            collection: Collection::default(),
            leftovers: Leftovers::default(),
            preemption: Preemption::new(signals),
            starts: Vec::new(),
            leader_failures: LeaderFailures::default(),
            refusals: Refusals::default(),
            outage: OutageTimer::default(),
            waits: Waits::default(),
            processor_times: ProcessorTimes::new(),
            worked_at: None,
            is_relaunch: false,
            attaching: None,
            has_more_events: false,
            is_taken_over: false,
            leads: Leads::default(),
            unheard: BTreeSet::new(),
            is_recomputing: false,
        }
    }

    fn run_to_end(
        &mut self,
        config: &mut HostConfig,
        simulation: &dyn Simulation,
        launch: Instant,
    ) -> Result<(), Failure> {
        let mut retries = 0..PARTIAL_RETRIES;
        loop {
            (config.age, config.launch.floor) = (launch.elapsed(), config.launch.floor.max(self.floor()));
            // `--take-over` is used up by the first commit, so a host that is started again must not have it.
            config.settings.takes_over &= self.last_commit.is_none();
            config.number = self.number;
            config.launch.has_committed = self.last_commit.is_some();
            if self.last_commit.is_some() {
                config.gathered = None;
                self.leftovers.note_commit();
                self.gathered.iter_mut().for_each(Gathered::note_progress);
            }
            config.processor_times.extend(std::mem::take(&mut self.processor_times));
            warpsim_run_folder::known_loss().map_err(Error::other)?;
            self.ping_links();
            self.deal_leftovers();
            self.release_commit(Duration::ZERO);
            self.follow_hosts_file(config);
            self.restart_hosts(config);
            config.overwrite.note_started(self.listed_hosts().filter(|it| it.is_stable()).map(|it| it.host));
            self.check_for_failure(POLL_INTERVAL)?;
            self.check_for_leads()?;
            if let Some(notice) = self.waits.advance(POLL_INTERVAL, &self.supervisors, self.out) {
                self.display.warn(&notice);
            }
            if let Some(ending) = self.handle_events()? {
                self.claim.confirm()?;
                if let Ending::Reached(CommitDelta { checkpoint, .. }) = ending {
                    let parts = self.await_partial_result(checkpoint)?;
                    let is_whole = parts.has_all(checkpoint) && parts.pieces(checkpoint).is_some();
                    self.check_not_overtaken(checkpoint.time)?;
                    let published = partial::publish_checkpoint(
                        checkpoint,
                        (parts, false),
                        &self.claim.localise(config.settings.clone()),
                        simulation,
                        self.display,
                    );
                    if let Err(Failure::Other(_)) = published {
                        // The hosts that were to send a part have died, or their logins have. All are started again.
                        let may_come = !is_whole && !config.is_local;
                        if may_come
                            && self.preemption.signals.strongest().is_none()
                            && retries.next().is_some()
                        {
                            self.shut_down();
                            self.collection = Collection::default();
                            self.supervisors.iter_mut().for_each(Supervisor::hurry);
                            continue;
                        }
                        // A signal cuts the wait for the parts short, but all the work has been committed.
                        self.preemption.signals.answer(self.display, Some(checkpoint.time));
                    }
                    if !matches!(published, Err(Failure::BadInput(_))) {
                        self.gather(config);
                    }
                    published?;
                } else if let Ending::Published(_) = ending {
                    self.gathered.iter_mut().for_each(Gathered::note_progress);
                }
                partial::withdraw_if_over(self.out);
                return self.display.ending(self.out, ending);
            }
            if self.should_stop_for_signal() {
                let stopped = self.preemption.conclude(self.display);
                if self.worked_at.is_some() {
                    self.gather(config);
                }
                return Err(stopped);
            }
        }
    }

    /// Handles what hosts say for one poll interval. Returns the run's ending, once its files are in the folder.
    fn handle_events(&mut self) -> Result<Option<Ending>, Failure> {
        let deadline = Instant::now() + POLL_INTERVAL;
        while let Some(left) = deadline.checked_duration_since(Instant::now()) {
            let next = self.events.recv_timeout(left);
            self.has_more_events = next.is_ok();
            let Ok((host, event)) = next else { break };
            self.supervisors[host.index()].observe(&event);
            match event {
                // The host keeps the files, and is started again to send them.
                ProcessEvent::DownloadFailed(error) => {
                    if let Err(lost @ Failure::BadInput(_)) = self.claim.confirm() {
                        return Err(lost);
                    }
                    let why = format!("{error}, while writing the result in {}", self.out.display());
                    self.display.warn(&format!("{why}; it will be fetched again"));
                    self.supervisors[host.index()].count_failure(Error::Other(why));
                }
                ProcessEvent::Message(HostMessage::Text(text)) => {
                    self.display.warn(&format!("{host}: {text}"))
                }
                ProcessEvent::Message(HostMessage::Moved(places)) if self.last_commit.is_none() => {
                    self.leads.moved_to.extend(places);
                    return Err(Error::Other("the run has gone on on other machines".into()).into());
                }
                ProcessEvent::Message(HostMessage::Noted) => {
                    self.recorder.iter().for_each(|recorder| recorder.note_told([self.place_of(host)]))
                }
                ProcessEvent::Message(HostMessage::Superseded(number)) => self.on_superseded(number)?,
                ProcessEvent::Message(HostMessage::Heartbeat) => {
                    let supervisor = &self.supervisors[host.index()];
                    supervisor.send(&self.answer_to_heartbeat());
                    // A host that was down or still starting has missed the request.
                    if self.preemption.wants_checkpoint() {
                        supervisor.request_last_checkpoint();
                    }
                }
                ProcessEvent::Message(HostMessage::Status(StatusEvent {
                    status: Status::Roster(hosts, edits),
                    ..
                })) => {
                    if let Some(file) = &mut self.hosts_file {
                        file.note_roster_of_host(hosts, edits.version);
                    }
                }
                ProcessEvent::Message(HostMessage::Status(StatusEvent {
                    status: Status::Remember(note),
                    ..
                })) => self.recorder.iter().for_each(|recorder| recorder.remember(note)),
                ProcessEvent::Message(HostMessage::Status(StatusEvent {
                    status: Status::Used(incarnation, used),
                    ..
                })) => _ = self.processor_times.insert((host, incarnation), used),
                ProcessEvent::Message(HostMessage::Status(status)) => {
                    // Hosts that remember another folder would only wait for it.
                    if let Status::Announcement(Announcement::Started { last_commit, .. }) = status.status
                        && !self.can_be_overtaken
                    {
                        self.refuse_another_run(last_commit)?;
                    }
                    if let Status::Announcement(Announcement::Recomputing { .. }) = status.status {
                        self.is_recomputing = true;
                        self.check_for_leads()?;
                    }
                    self.show_status(host, status)
                }
                ProcessEvent::Message(HostMessage::Partial(part)) => {
                    self.partial_result.add(part, self.out)?
                }
                ProcessEvent::Message(HostMessage::Transfer(transfer)) => {
                    self.handle_transfer(host, transfer)
                }
                ProcessEvent::Message(HostMessage::Finished(outcome)) => {
                    if let Some(ending) = self.on_finished(host, outcome)? {
                        return Ok(Some(ending));
                    }
                    // It need not stay for the sake of its files.
                    self.supervisors[host.index()].request_stop();
                }
                ProcessEvent::OutputClosed => self.leftovers.note_ended(host),
                ProcessEvent::Message(_) | ProcessEvent::Backpressure { .. } => {}
            }
        }
        Ok(None)
    }
}
