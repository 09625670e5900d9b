//! The protocol's thread: it feeds the node, and hands each action to whoever carries it out.

use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::task::JoinHandle;
use warpsim_catalog::CheckpointId;
use warpsim_engine::Scaling;
use warpsim_model::Time;
use warpsim_recovery::timeouts::TICK;
use warpsim_recovery::{Action, Announcement, Ending, Input, Node, RosterVersion, timeouts};
use warpsim_runtime::{Simulation, explain_refusal};
use warpsim_store::held;
use warpsim_transport::Hosts;

use crate::authority::{Etcd, refuse_latecomer};
use crate::context::{ConfirmClaim, Context, Event, StoreHealth, named};
use crate::epoch_task::EpochTask;
use crate::net::peers::{Listener, Peers};
use crate::publishing::distribution;
use crate::publishing::results::Collector;
use crate::remembered::{MemoryFile, note_copied};
use crate::roster::{lines_of, roster_of};
use crate::storage::copier::Copier;
use crate::storage::shared_store::{check_settings, open_store};
use crate::storage::{disk_probe, disk_queue, full_disk, scrub};
use crate::{
    Completion, Edits, Error, Folder, Outcome, Place, Publisher, Settings, Source, Status, StatusEvent,
    saved_name,
};
use crate::{admit_start, processor_time};

/// How often an idle host looks whether another that shares its folder has published.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// One machine's part of a run.
pub struct Host {
    /// The scenario and how to run it.
    pub settings: Settings,
    /// Which host this is, and among whom.
    pub place: Place,
    /// The scenario's model.
    pub simulation: Arc<dyn Simulation>,
    /// Called if this host leads when the run ends.
    pub publisher: Arc<Publisher>,
    /// Called before files are published in the run's folder, or those in it are taken for this run's.
    pub confirm_claim: Arc<ConfirmClaim>,
    /// Gets what the user should see. An event that comes with a deadline is to be dropped after that, and answered
    /// with [`StopHandle::note_announced`].
    pub status_events: mpsc::Sender<(StatusEvent, Option<Instant>)>,
}

/// Stops a host, from another thread.
#[derive(Clone)]
pub struct StopHandle(mpsc::Sender<Event>);

impl StopHandle {
    /// Makes [`Host::run`] return [`Error::Stopped`]. If a launched run is over, its guests are served first.
    pub fn stop(&self) {
        _ = self.0.send(Event::Fatal(Error::Stopped));
    }

    /// Says that the run will soon be stopped. From now on, if this host leads, it takes one checkpoint after another.
    pub fn prepare_to_stop(&self) {
        _ = self.0.send(Event::Input(Input::PrepareToStop));
    }

    /// Takes that back.
    pub fn carry_on(&self) {
        _ = self.0.send(Event::Input(Input::CarryOn));
    }

    /// Has the host hand its work and its files over, and end.
    pub fn leave(&self) {
        _ = self.0.send(Event::Input(Input::Leave));
    }

    /// Tells the host of all that its launcher has ever listed, and what has become of them.
    pub fn change_hosts(&self, hosts: &Hosts, edits: &Edits) {
        _ = self.0.send(Event::Input(Input::Roster(roster_of(Some(hosts), edits))));
    }

    /// Says that a launcher hears this host, with its last commit if it is sure that its record is not an old one.
    pub fn note_launcher(&self, last_commit: Option<Time>) {
        _ = self.0.send(Event::Input(Input::LauncherHeard(last_commit)));
    }

    /// Says whether a line was printed by its deadline.
    pub fn note_announced(&self, is_printed: bool) {
        _ = self.0.send(Event::Input(Input::Announced(is_printed)));
    }
}

struct Supervisor {
    host: Host,
    context: Arc<Context>,
    node: Node,
    peers: Option<Peers>,
    etcd: Option<Arc<Etcd>>,
    /// Actions on the disk, each with whether it is for the shared store too.
    disk_queue: UnboundedSender<(Action, bool)>,
    epoch: Option<EpochTask>,
    copier: Copier,
    /// The last checkpoint that all members of its epoch have recorded.
    last_recorded: Option<CheckpointId>,
    /// What the scenario's rounds are expected to hold, until work has begun.
    scaling: Option<Scaling>,
    /// The last that the node was told of.
    round_trip: Option<Duration>,
    collector: Collector,
    is_publishing: bool,
    /// Whether it has been told to stop, and stays only for guests.
    is_stopping: bool,
    is_handing_over: bool,
    /// What it is to exit with, if it is leaving because its disk is full.
    full_disk: Option<Error>,
    /// The last roster that a launcher has sent, or been told of.
    launchers_roster: Option<RosterVersion>,
    ending: Option<Ending>,
}

impl Host {
    /// Takes part in the run until it is over. `on_start` is given the means to stop it sooner.
    pub fn run(self, folder: &Folder, on_start: impl FnOnce(StopHandle)) -> Result<Ending, Error> {
        let status_events = self.status_events.clone();
        let starting =
            crate::say_if_slow(format!("the disk of {}, or a port", folder.path().display()), move |text| {
                let status = Status::Announcement(Announcement::Notice(text));
                _ = status_events.send((StatusEvent { source: Source::Follower, status }, None));
            });
        let _log = folder.start_log();
        folder.note_store(self.settings.store.is_some());
        folder.note_peers(&self.place);
        // Two threads carry frames; all that blocks is sent elsewhere.
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build();
        let runtime = runtime.map_err(|error| Error::other(explain_refusal(error)))?;
        // A runtime that has one thread for that makes do with it if it can start no more.
        drop(runtime.spawn_blocking(|| {}));
        let ((events, inbox), (disk_queue, disk_actions)) = (mpsc::channel(), unbounded_channel());
        on_start(StopHandle(events.clone()));
        let inside = runtime.enter();
        let mut supervisor = self
            .prepare(folder, events, &inbox, disk_queue)
            .inspect_err(|error| tracing::error!("{error}"))?;
        drop(starting);
        let context = &supervisor.context;
        let disk = context.spawn(disk_queue::serve(context.clone(), folder.path().into(), disk_actions));
        let probe = context.spawn(disk_probe::watch(context.clone(), folder.path().into()));
        let scrubber = context.spawn(scrub::run(context.clone()));
        let ending = supervisor.supervise(&inbox).inspect_err(|error| tracing::error!("{error}"));

        let Supervisor { epoch, copier, disk_queue, peers, .. } = supervisor;
        probe.abort();
        scrubber.abort();
        drop((epoch, copier, disk_queue));
        peers.into_iter().for_each(Peers::close);
        _ = runtime.block_on(tokio::time::timeout(timeouts::TRANSFER, disk));
        drop(inside);
        runtime.shutdown_timeout(timeouts::TRANSFER);
        ending
    }

    fn prepare(
        self,
        folder: &Folder,
        events: mpsc::Sender<Event>,
        inbox: &mpsc::Receiver<Event>,
        disk_queue: UnboundedSender<(Action, bool)>,
    ) -> Result<Supervisor, Error> {
        let Self { settings, place, simulation, .. } = &self;
        let job = saved_name(&settings.job);
        let disk = folder.store(&settings.out, &job, place, |copy| note_copied(copy, &job))?;
        let all_runs = settings.store.as_ref().map(|url| open_store(url, &settings.job)).transpose()?;
        let notify =
            |text| self.show(Source::Follower, Status::Announcement(Announcement::Notice(text)), None);
        let shared = settings.own_store()?;
        let mut store_health = StoreHealth::default();
        if let Some(bucket) = shared.as_ref().filter(|store| store.is_bucket()) {
            store_health.has_ever_worked =
                tokio::runtime::Handle::current().block_on(check_settings(bucket, notify))?.into();
        }
        let listener = Listener::open(settings, place, folder.path(), inbox, notify)?;
        let etcd = (!settings.etcd.is_empty()).then(|| Etcd::new(settings).map(Arc::new)).transpose()?;
        let mut config = settings.config(place, &**simulation);
        config.machine_id = listener.as_ref().and_then(|listener| listener.network.machine_id());
        let memory = MemoryFile::recall(&settings.out, &job, &mut config, notify)?;
        // A launcher that knows of a later commit has looked at its own folder.
        let until = config.until.filter(|&until| place.launch.is_none_or(|launch| launch.floor <= until));
        refuse_latecomer(place, &settings.out, until, config.floor)?;
        admit_start(&settings.out, until, config.floor)?;
        let context = Arc::new(Context {
            me: place.me,
            hands_on_files: place.launch.map_or(config.locations.len() > 1, |launch| launch.run.is_some()),
            has_launcher: place.launch.is_some(),
            roster: tokio::sync::watch::Sender::new(config.roster.clone()),
            config,
            settings: settings.clone(),
            simulation: simulation.clone(),
            confirm_claim: self.confirm_claim.clone(),
            folder_lock: folder.folder_lock(),
            disk,
            memory,
            shared,
            all_runs,
            store_health,
            crowding: 1.into(),
            outsiders_doublings: 0.into(),
            buffers: Default::default(),
            scrub: Default::default(),
            network: listener.as_ref().map(|listener| listener.network.clone()),
            event_links: Arc::default(),
            unreachable_holders: Default::default(),
            recent_reads: Default::default(),
            keepers: Default::default(),
            earlier_stats: Default::default(),
            events,
        });
        let published = distribution::find_published(&context)?;
        Ok(Supervisor {
            node: match published.clone() {
                Some(completion) => Node::finished(context.config.clone(), completion.to_bytes()),
                None => Node::new(context.config.clone()),
            },
            is_publishing: published.is_some(),
            is_stopping: false,
            is_handing_over: false,
            full_disk: None,
            launchers_roster: None,
            ending: published.map(|completion| Ending::Published(completion.to_bytes())),
            peers: listener.map(|listener| listener.serve(&context)),
            etcd,
            scaling: context.network.as_ref().map(|_| simulation.scaling()),
            host: self,
            context,
            disk_queue,
            epoch: None,
            copier: Copier::default(),
            last_recorded: None,
            round_trip: None,
            collector: Collector::default(),
        })
    }

    fn show(&self, source: Source, mut status: Status, deadline: Option<Instant>) {
        if let Status::Announcement(Announcement::Notice(text)) = &mut status {
            *text = held::named(text);
        }
        match &status {
            // Each of a thousand hosts would list all the others' processes.
            Status::Announcement(Announcement::Started { leader, .. }) => tracing::info!(?leader, "Started"),
            Status::Announcement(announcement) => tracing::info!("{announcement:?}"),
            _ => {}
        }
        // If nobody listens, the run goes on all the same.
        _ = self.status_events.send((StatusEvent { source, status }, deadline));
    }
}

impl Supervisor {
    fn supervise(&mut self, inbox: &mpsc::Receiver<Event>) -> Result<Ending, Error> {
        let (born, mut looked, mut input) = (Instant::now(), Instant::now(), Input::Tick);
        let mut look: Option<JoinHandle<()>> = None;
        let mut meter = processor_time::Meter::of_this_thread();
        let tick =
            self.host.settings.checkpoint_every.map_or(TICK, |every| (every / 4).clamp(TICK / 20, TICK));
        let (mut backlog, mut now) = (VecDeque::new(), Instant::now());
        loop {
            // This comes first, so that the time for which it has just waited is not held against others.
            if let Some(reading) = meter.read(now - born, &self.context) {
                self.node.handle(now - born, reading);
            }
            self.forecast(now - born);
            self.node.handle(now - born, input);
            self.context.crowding.store(self.node.crowding(), Relaxed);
            self.collector.launch = now.checked_sub(self.node.age());
            while let Some(action) = self.node.poll_action() {
                if let Action::Exit = action {
                    backlog.into_iter().chain(inbox.try_iter()).for_each(|event| drop(self.receive(event)));
                    return match (self.ending.take(), self.full_disk.take()) {
                        (Some(Ending::Left(_) | Ending::Preempted(_)), Some(error)) => Err(error),
                        (ending, _) => Ok(ending.expect("a run ends before its hosts exit")),
                    };
                }
                self.perform(action, now)?;
            }
            self.inform_launcher();
            if self.is_stopping && !self.node.awaits_guest() {
                return Err(Error::Stopped);
            }
            if self.epoch.is_none()
                && !self.is_publishing
                && self.ending.is_none()
                && looked.elapsed() > LOOK_EVERY
                && look.as_ref().is_none_or(JoinHandle::is_finished)
            {
                looked = Instant::now();
                look = Some(distribution::look_for_result(
                    self.context.clone(),
                    self.host.place.completion.clone(),
                ));
            }
            // Messages that have piled up come at one reading of the clock. A leader that is short of cores would otherwise find a step
            // due at each, and fall ever further behind.
            let is_pile = matches!(backlog.front(), Some(Event::Input(Input::Message(..))));
            if backlog.is_empty() {
                backlog.extend(
                    inbox
                        .recv_timeout(self.node.may_sleep().unwrap_or(tick))
                        .into_iter()
                        .chain(inbox.try_iter()),
                );
            }
            now = if is_pile { now } else { Instant::now() };
            input = match backlog.pop_front() {
                // It has nothing to offer the others, so it leaves without a word to them.
                Some(Event::OverAndChanged) if self.ending.is_none() => {
                    return Ok(Ending::Published(Vec::new()));
                }
                event => event.map_or(Ok(Input::Tick), |event| self.receive(event))?,
            };
        }
    }

    /// Says when a hand-over begins, and tells a launcher of a roster that an earlier one has left behind.
    fn inform_launcher(&mut self) {
        if !std::mem::replace(&mut self.is_handing_over, self.node.is_handing_over()) && self.is_handing_over
        {
            self.show(Status::HandingOver);
        }
        let roster = self.context.roster.borrow().clone();
        if self.launchers_roster.is_some_and(|version| version < roster.version)
            && let Some((hosts, edits)) = lines_of(&roster)
        {
            self.launchers_roster = Some(roster.version);
            self.show(Status::Roster(hosts, edits));
        }
    }

    /// Until work begins, tells the node how many hosts are of use, by the round trips that have been measured so far.
    fn forecast(&mut self, clock: Duration) {
        let Context { settings, config, network, .. } = &*self.context;
        if let Some(scaling) = &self.scaling
            && let Some(round_trip) = network.as_ref().and_then(|network| network.round_trip())
            && self.round_trip.replace(round_trip) != Some(round_trip)
        {
            self.node.handle(
                clock,
                Input::NetworkMeasured(round_trip, settings.useful_hosts(config, scaling, round_trip)),
            );
        }
    }

    fn receive(&mut self, event: Event) -> Result<Input, Error> {
        match event {
            Event::Input(input) => {
                self.is_publishing &= !matches!(input, Input::FetchFailed);
                if let Input::Roster(roster) = &input {
                    self.launchers_roster = Some(roster.version);
                }
                return Ok(input);
            }
            // A launcher stops its hosts as soon as it has the ending, and knows nothing of guests.
            Event::Fatal(Error::Stopped) if self.context.has_launcher && self.node.awaits_guest() => {
                self.is_stopping = true
            }
            Event::DiskIsFull(_) if self.full_disk.is_some() => {}
            Event::DiskIsFull(error) if full_disk::is_worth_staying(&self.context) => {
                self.context.notice(format!("{} hands over, since {error}", self.context.me));
                self.context.spawn(full_disk::stop_once_there_is_room(self.context.clone(), error.clone()));
                self.full_disk = Some(error);
                return Ok(Input::Leave);
            }
            Event::Fatal(error) | Event::DiskIsFull(error) => return Err(error),
            Event::OverAndChanged => {}
            Event::Show(status) => self.show(status),
            Event::HostResult(epoch, host, result) => {
                self.collector.add(&self.context, &self.node, epoch, host, *result)
            }
            // The outcome is complete, so it is published even if the epoch fails from now on.
            Event::Collected(epoch, outcome) => {
                if let Some(statistics) =
                    self.collector.take(epoch, &self.node).filter(|_| !self.is_publishing)
                {
                    let (plan, publisher) = (statistics.plan.clone(), self.host.publisher.clone());
                    let ledgers = statistics.worker_result.ledgers.iter().map(|it| it.len() as u64);
                    let rows = if let Outcome::Ended(rows) = &outcome { rows.packed_bytes() } else { 0 };
                    let bytes = rows + ledgers.sum::<u64>();
                    let write = move || publisher(outcome, statistics);
                    self.context.spawn(distribution::publish(self.context.clone(), plan, bytes, write));
                    self.is_publishing = true;
                }
            }
            Event::PublishingHangs(failure) => {
                self.is_publishing = false;
                // Another epoch may have begun since, and its outcome been dropped.
                if let Some(epoch) = self.epoch.as_ref().filter(|_| self.leads_epoch()) {
                    return Ok(Input::Failed(epoch.plan.epoch, named(failure)));
                }
            }
        }
        Ok(Input::Tick)
    }

    fn perform(&mut self, action: Action, decided: Instant) -> Result<(), Error> {
        match action {
            Action::ListDisk(_)
            | Action::ListStore(..)
            | Action::MarkStore(_)
            | Action::Record(_)
            | Action::Prune(_)
            | Action::Remember(_) => {
                if let Action::Prune(retention) = action
                    && let Some(last) = retention.last_two[1]
                {
                    self.collector.checkpoints += u64::from(self.last_recorded.replace(last) != Some(last));
                }
                if let Action::Remember(note) = action {
                    self.show(Status::Remember(note));
                }
                _ = self.disk_queue.send((action, self.leads_epoch()));
            }
            Action::Start(plan, timeout) => {
                self.scaling = None;
                self.peers.iter().for_each(|peers| peers.add_guests(&plan));
                _ = self.disk_queue.send((Action::Start(plan.clone(), timeout), false));
                self.collector.begin_epoch(&plan);
                self.epoch = Some(EpochTask::start(self.context.clone(), plan, timeout));
            }
            Action::Copy(batch) => {
                if let Some(epoch) = &self.epoch {
                    self.copier.begin(&self.context, epoch.plan.clone(), batch);
                }
            }
            Action::Stop => {
                self.epoch = None;
                if self.ending.is_none() {
                    self.show(Status::EpochOver);
                }
            }
            Action::Adopt(roster) => {
                if let Some((peers, (hosts, edits))) = self.peers.as_ref().zip(lines_of(&roster)) {
                    peers.change_hosts(hosts, edits);
                }
                self.context.roster.send_replace(roster);
            }
            Action::Checkpoint => self.epoch.iter().for_each(EpochTask::request_checkpoint),
            Action::Fetch(source, bytes) => {
                let completion = Completion::from_bytes(&bytes).map_err(Error::other)?;
                self.context.spawn(completion.fetch_files(self.context.clone(), source));
                self.is_publishing = true;
            }
            Action::Announce(announcement) => self.show(Status::Announcement(announcement)),
            Action::AnnounceOrDrop(line, within) => {
                self.host.show(self.source(), Status::Announcement(line), Some(decided + within))
            }
            Action::End(ending) => {
                if let Ending::Reached(commit) = &ending
                    && self.leads_epoch()
                    && let Some(statistics) = self.collector.take(commit.checkpoint.epoch, &self.node)
                {
                    (self.host.publisher)(Outcome::Reached, statistics).map_err(Error::Other)?;
                }
                self.ending = Some(ending);
            }
            Action::Send(to, message) => {
                self.peers.as_ref().expect("a lone host has no peers").send(to, message)
            }
            Action::Propose(request, proposal, limit) => {
                let (etcd, context) = (self.etcd.clone(), self.context.clone());
                // Once etcd has let the run in, a refusal is an outage, even for a host that has never asked before.
                let is_starting = !self.node.has_read_authority();
                self.context.spawn(async move {
                    if let Some(etcd) = etcd {
                        let answer = etcd.propose(&proposal, limit).await;
                        match etcd.check_access(&answer) {
                            Err(refusal) if is_starting => context.raise(Event::Fatal(refusal)),
                            _ => context.tell(Input::Proposed(request, answer)),
                        }
                    }
                });
            }
            Action::Exit => unreachable!("the caller has left"),
        }
        Ok(())
    }

    fn leads_epoch(&self) -> bool {
        self.epoch.as_ref().is_some_and(|epoch| epoch.plan.leader == self.context.me)
    }

    fn show(&self, status: Status) {
        self.host.show(self.source(), status, None);
    }

    fn source(&self) -> Source {
        match self.node.leads_most_hosts() {
            Some(false) => Source::MinorityLeader,
            None if !self.leads_epoch() => Source::Follower,
            _ => Source::Leader,
        }
    }
}
