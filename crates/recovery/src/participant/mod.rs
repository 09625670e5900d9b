//! What every host does, the leader too: it follows the heartbeats' orders, and keeps its status up to date.

mod holder;
mod voter;

use std::sync::Arc;
use std::time::Duration;

use holder::Holder;
use voter::Voter;
use warpsim_catalog::{CheckpointId, CommitDelta, EpochId};
use warpsim_model::Time;

use crate::crowding::Crowding;
use crate::failure_rate::FailureRate;
use crate::login::Login;
use crate::message::{
    Activity, Heartbeat, Measurements, Orders, Participation, Relayed, Report, Stage, Status, Work,
};
use crate::outbox::Outbox;
use crate::parts::{Assembly, Encoded, Receipt};
use crate::sickness::eviction::Evictions;
use crate::sickness::lapses::Interruptions;
use crate::timeouts::MOST_STRETCH;
use crate::{Action, Announcement, Config, Failure, HostId, Input, Pids, Plan, timeouts};

/// Timeouts stretch by one more times their length for each view change beyond this many, up to [`MOST_STRETCH`] times.
const TOLERATED_VIEW_CHANGES: u32 = 2;
/// How many listings may wait for a disk. All else that it is to do waits behind them.
const MOST_LISTINGS: usize = 3;

/// A time, and how many events the whole run had committed by then.
pub(crate) type Reading = (Duration, u64);

#[derive(Default)]
pub(crate) struct Participant {
    activity: Activity,
    /// Its answer in the last view change, the whole records that this names, and what has come of the next plan.
    report: Encoded,
    listed_records: Vec<CheckpointId>,
    next_plan: Assembly<Arc<Plan>>,
    holder: Holder,
    measurements: Measurements,
    pub voter: Voter,
    pub login: Login,
    /// The greatest number of any term that it has heard of.
    pub term: u64,
    /// The plan of this epoch, or else of the last that this host took part in.
    pub plan: Option<Arc<Plan>>,
    /// What the last heartbeat said, so that this host can go on from there if it becomes the leader.
    pub orders: Orders,
    pub evictions: Evictions,
    evictions_digest: u64,
    pub interruptions: Interruptions,
    pub crowding: Crowding,
    pub disk_silence: Duration,
    used: Duration,
    /// The listings that its disk has yet to make, each with when it was asked for, and how long the last one took.
    listings: Vec<(EpochId, Duration)>,
    listing_time: Duration,
    /// The time of the last commit that this host knows of.
    floor: Time,
    /// The checkpoint that this host has begun to store, and when, until it is to be recorded.
    pub storing: Option<(CheckpointId, Duration)>,
    /// The last record that was ordered in this epoch, when that was, and the last that all members have.
    recording: Option<CheckpointId>,
    recording_since: Duration,
    recorded_by_all: Option<CheckpointId>,
    resumption: Resumption,
    announced: Option<Time>,
    /// Whether the last heartbeat is fresh enough to print a line on.
    pub has_lease: bool,
    /// The line that is being printed.
    printing: Option<Announcement>,
    /// Since when it has been unable to print, by the real clock, and whether that is so long that it skips lines.
    blocked_since: Option<Duration>,
    skips_lines: bool,
    /// The time before which it does not ask for a lease again.
    next_lease_request: Duration,
    /// How far the workers of this epoch had got when they last said so.
    pub progress: Option<Reading>,
    pub failure_rate: FailureRate,
    /// When this host last recorded a checkpoint.
    pub recorded_at: Duration,
    /// When it was told that the run will soon be stopped.
    pub stopping_since: Option<Duration>,
    /// How many view changes there have been since the last checkpoint.
    pub recent_view_changes: u32,
    /// Counts view changes too, but only a commit lowers it, and only by half. Timeouts stretch with it.
    strain: u32,
    /// The last commit that a heartbeat has told of.
    pub last_commit: Option<CheckpointId>,
    /// When that was, by the real clock.
    commit_heard_at: Option<Duration>,
    /// When a heartbeat last told of an epoch.
    epoch_seen_at: Duration,
    /// When this host first recorded a checkpoint at the time to stop at.
    pub reached_stop_at: Option<Duration>,
}

/// How much the user has been told of where this epoch resumes.
#[derive(Clone, Copy, Default, PartialEq)]
enum Resumption {
    #[default]
    Untold,
    Recomputing(Time),
    Told,
}

impl Participant {
    pub fn new(config: &Config) -> Self {
        Self { voter: Voter::new(config), floor: config.floor, ..Self::default() }
    }

    pub fn status(&self, now: Duration, config: &Config) -> Status {
        let mut measurements = self.measurements.clone();
        let me = self.plan.as_ref().and_then(|plan| plan.member(config.me));
        if let Some((me, (_, since))) = me.zip(self.storing) {
            let targets = if me.replicas.is_empty() { &[me.host][..] } else { &me.replicas };
            let is_pending = |to: &&_| self.measurements.copy_times.iter().all(|(done, _)| done != *to);
            measurements.copy_times.extend(targets.iter().filter(is_pending).map(|&to| (to, now - since)));
        }
        let activity = self.activity.clone();
        // One file may hang on a disk that answers probes, and no commit is made without every member's record.
        let task_since = match &activity {
            Activity::Working(_, work) if work.recorded != self.recording => self.recording_since,
            _ => self.listings.first().map_or(now, |&(_, since)| since),
        };
        // It stretches, since a store that is merely slow holds up each leader's disk in turn.
        let patience = timeouts::DISK_TASK_FACTOR * self.stretch();
        let clock = now + self.interruptions.paused;
        Status {
            activity,
            knowledge: self.voter.knowledge.clone(),
            term: self.term,
            floor: self.floor,
            take_over_age: config.takes_over.then_some(clock),
            commit_age: self.commit_heard_at.map(|at| clock - at),
            has_steady_login: self.login.is_steady(now),
            machine_id: config.machine_id,
            disk_silence: (self.disk_silence / self.crowding.own()).max((now - task_since) / patience),
            evictions: self.evictions_digest,
            interruptions: self.interruptions,
            is_listing: !self.listings.is_empty(),
            listing_time: self.listing_time,
            is_listing_outdated: self.holder.is_listing_outdated,
            without_epoch: now - self.epoch_seen_at,
            used: self.used,
            measurements,
        }
    }

    /// How long to wait for a silent host. If machines are merely overloaded, a fixed wait would end every
    /// epoch before its first commit.
    pub fn suspicion(&self, config: &Config) -> Duration {
        timeouts::suspicion(config.size) * self.stretch_by_failures()
            + timeouts::for_crowding(self.crowding.with_leader())
    }

    /// Stretches a wait further, for a host that is more crowded than it allows for.
    pub fn patience_with(&self, host: HostId, usual: Duration) -> Duration {
        usual
            + timeouts::for_crowding(self.crowding.of(host))
                .saturating_sub(timeouts::for_crowding(self.crowding.with_leader()))
    }

    /// Whether a host has been unheard for too long. Work gets on only while every working host runs, so those then have longer.
    pub fn is_silent(&self, host: HostId, now: Duration, heard: Duration, patience: Duration) -> bool {
        let patience = self.patience_with(host, patience);
        let works =
            || self.running_plan().and_then(|plan| plan.member(host)).is_some_and(|it| it.workers > 0);
        let is_seen_to_run = || self.progress.is_some_and(|(at, _)| now - at < patience) && works();
        now - heard >= patience && (now - heard >= patience * timeouts::LINK_FACTOR || !is_seen_to_run())
    }

    /// The length of the leases that it grants its leader. They do not grow with the number of hosts.
    pub fn lease_length(&self, config: &Config) -> Duration {
        let requests =
            if let Activity::Working(_, work) = &self.activity { work.leaders_requests } else { 0 };
        let wanted = (timeouts::ANSWER * 2).saturating_mul(self.stretch().max(requests));
        wanted.min(self.suspicion(config)).min(timeouts::LONGEST_LEASE)
    }

    pub fn has_nothing_to_hand_over(&self) -> bool {
        self.plan.is_none() && self.floor == Time::ZERO
    }

    /// Its epoch's plan, once all members have begun.
    pub fn running_plan(&self) -> Option<&Plan> {
        self.plan
            .as_deref()
            .filter(|_| matches!(&self.activity, Activity::Working(_, work) if work.has_processes))
    }

    /// How many times as long as usual timeouts are.
    pub fn stretch(&self) -> u32 {
        self.stretch_by_failures().max(self.crowding.with_leader())
    }

    fn stretch_by_failures(&self) -> u32 {
        if self.orders.needs_paused_hosts {
            MOST_STRETCH
        } else {
            self.strain.saturating_sub(TOLERATED_VIEW_CHANGES).max(1)
        }
    }

    /// Whether epochs that failed have stretched them all the way.
    pub fn is_most_stretched(&self) -> bool {
        self.strain >= TOLERATED_VIEW_CHANGES + MOST_STRETCH
    }

    /// Asks for a listing, unless the disk is too far behind. The current one is then asked for once there is room.
    pub fn list_disk(&mut self, now: Duration, epoch: EpochId, out: &mut Outbox) {
        if self.listings.len() < MOST_LISTINGS {
            self.listings.push((epoch, now));
            self.holder.is_listing_outdated = false;
            out.act(Action::ListDisk(epoch));
        }
    }

    pub fn stand_down(&mut self, config: &Config, out: &mut Outbox) {
        (self.measurements, self.storing, self.progress) = Default::default();
        if let Activity::Working(..) = std::mem::take(&mut self.activity) {
            self.plan.iter().for_each(|plan| out.lease.note_epoch_over(plan, config));
            out.act(Action::Stop);
        }
    }

    pub fn obey(&mut self, now: Duration, heartbeat: &Heartbeat, config: &Config, out: &mut Outbox) {
        let orders = &heartbeat.orders;
        self.voter.obey(orders, config, out);
        if let Some(evictions) = &heartbeat.evictions {
            (self.evictions, self.evictions_digest) = (evictions.clone(), orders.evictions);
        }
        self.orders.clone_from(orders);
        if orders.stage != Stage::ViewChange {
            self.epoch_seen_at = now;
        }
        if let Some(commit) = &orders.to_announce
            && self.last_commit.replace(commit.checkpoint) != self.last_commit
        {
            self.commit_heard_at = Some(out.lease.clock);
            // A host that needs a lease has yet to print the commit, which a shorter timeout might keep it from.
            if !(self.needs_lease(config) && matches!(self.activity, Activity::Working(..))) {
                self.strain /= 2;
            }
        }
        // A host that sits out only has to list its disk again.
        let sits_out = orders.stage != Stage::ViewChange && heartbeat.participation == Participation::None;
        let lists_again = sits_out && self.holder.is_listing_outdated;
        match &self.activity {
            Activity::Working(epoch, _) if *epoch == orders.epoch && !lists_again => {
                self.follow_epoch(now, heartbeat, config, out)
            }
            Activity::Listed(epoch, ..) if *epoch == orders.epoch && !lists_again => {
                let had_plan = self.next_plan.value().is_some();
                heartbeat.plan.iter().for_each(|part| self.next_plan.add(part));
                if let Some(plan) = self.next_plan.value().filter(|_| !had_plan && orders.is_relayed) {
                    plan.relay(config.me, || plan.encoded().parts().map(Relayed::Plan).collect(), out);
                }
                let report = self.report.part_after(heartbeat.report);
                self.activity = Activity::Listed(orders.epoch, report, self.next_plan.receipt());
                // A message to this host's last incarnation may have been long on its way.
                let is_for_me = |plan: &Plan| {
                    plan.member(config.me).is_some_and(|me| me.incarnation == config.incarnation)
                        || heartbeat.participation == Participation::Invited && !plan.needs(config.me)
                };
                let is_usable = |plan: &&Arc<Plan>| {
                    orders.stage >= Stage::Loading
                        && plan.epoch == orders.epoch
                        && is_for_me(plan)
                        && plan.roster <= config.roster.version
                };
                if let Some(plan) = self.next_plan.value().filter(is_usable).cloned() {
                    match plan.flaw(config) {
                        None => self.start(now, &plan, config, out),
                        Some(flaw) => {
                            out.notice(format!(
                                "{} refuses the plan of {}, since {flaw}",
                                config.me, plan.leader
                            ));
                            self.activity = Activity::Refused(plan.epoch, flaw);
                        }
                    }
                }
            }
            Activity::Listing(epoch) | Activity::Refused(epoch, _) if *epoch == orders.epoch => {}
            _ => {
                self.stand_down(config, out);
                if orders.stage == Stage::ViewChange {
                    self.recent_view_changes += 1;
                    self.strain = (self.strain + 1).min(TOLERATED_VIEW_CHANGES + MOST_STRETCH);
                }
                if orders.stage == Stage::ViewChange
                    || heartbeat.participation == Participation::Invited
                    || sits_out && (lists_again || self.voter.knowledge.is_leaving)
                {
                    self.activity = Activity::Listing(orders.epoch);
                    self.list_disk(now, orders.epoch, out);
                }
            }
        }
    }

    pub fn take_relayed(&mut self, of: EpochId, thing: Relayed, out: &mut Outbox) {
        match (thing, &mut self.activity, &self.plan) {
            (Relayed::Plan(part), Activity::Listed(epoch, _, receipt), _) if *epoch == of => {
                self.next_plan.add(&part);
                // The leader is not told of each part.
                if self.next_plan.value().is_some() {
                    *receipt = self.next_plan.receipt();
                }
            }
            (Relayed::Processes(processes), Activity::Working(epoch, work), Some(plan))
                if *epoch == of && !work.has_processes =>
            {
                announce_start(work, plan, processes, out)
            }
            _ => {}
        }
    }

    fn start(&mut self, now: Duration, plan: &Arc<Plan>, config: &Config, out: &mut Outbox) {
        out.act(Action::Start(plan.clone(), self.suspicion(config) * timeouts::LINK_FACTOR));
        out.lease.note_plan(plan);
        // A disk that was lost or away catches up on the records that the others have.
        let mut known = Vec::from_iter(plan.origin.iter().map(|origin| &origin.commit).chain(&plan.latest));
        known.dedup_by_key(|commit| commit.checkpoint);
        known.retain(|commit| !self.listed_records.contains(&commit.checkpoint));
        known.into_iter().for_each(|commit| out.act(Action::Record(commit.clone())));
        self.activity = Activity::Working(plan.epoch, Work::default());
        self.failure_rate
            .note_epoch(now, self.plan.as_ref().is_some_and(|last| last.recoveries < plan.recoveries));
        (self.plan, self.floor) = (Some(plan.clone()), self.floor.max(plan.floor));
        (self.recording, self.recorded_by_all, self.resumption, self.blocked_since) = Default::default();
    }

    fn follow_epoch(&mut self, now: Duration, heartbeat: &Heartbeat, config: &Config, out: &mut Outbox) {
        let (Activity::Working(_, work), Some(plan)) = (&mut self.activity, &self.plan) else { return };
        let orders = &heartbeat.orders;
        work.leaders_requests = orders.lease_requests;
        if let Some(commit) = &heartbeat.to_record
            && self.recording.replace(commit.checkpoint) != self.recording
        {
            (self.floor, self.recording_since) = (self.floor.max(commit.time()), now);
            work.stored.retain(|&time, _| time > commit.time());
            if self.storing.take_if(|(id, _)| *id == commit.checkpoint).is_some() {
                self.measurements.copy_times.clear();
            }
            out.act(Action::Record(plan.record_of(commit)));
        }
        if let Some(checkpoint) = heartbeat.retention.and_then(|retention| retention.last_two[1])
            && self.recorded_by_all.replace(checkpoint) != self.recorded_by_all
        {
            self.recent_view_changes = 0;
        }
        if orders.latest.is_some() && orders.is_durable {
            self.holder.note_may_commit(self.floor);
        }
        // A launcher that is far away may yet stop the run at an earlier checkpoint, and ask for its files.
        let may_prune = self.stopping_since.is_none_or(|since| now - since >= timeouts::LINGER);
        self.holder.obey(heartbeat, work, may_prune, out);
        let counts = heartbeat.participation == Participation::Counted;
        if let Some(latest) = orders.latest.filter(|_| counts) {
            self.voter.knowledge.caught_up.insert(latest.run);
            self.floor = self.floor.max(latest.time);
        }
        if orders.to_announce.is_some() {
            out.lease.note_commit();
        }
        work.is_bound = out.lease.is_held_outside(plan, config);
        if let Some(processes) = heartbeat.processes.clone().filter(|_| !work.has_processes) {
            if orders.is_relayed {
                plan.relay(config.me, || vec![Relayed::Processes(processes.clone())], out);
            }
            announce_start(work, plan, processes, out);
        }
        if !counts {
            self.pass_over_lines(plan.stop(config.until));
        } else if work.has_processes && orders.may_print {
            let is_due = self.resumption == Resumption::Untold
                || self.announced < orders.to_announce.as_ref().map(CommitDelta::time)
                || matches!(self.resumption, Resumption::Recomputing(lost) if self.recorded_by_all.is_some_and(|it| it.time >= lost));
            // Among many hosts, the regular heartbeats are too far apart to carry a lease.
            if is_due && !self.has_lease && now >= self.next_lease_request {
                (work.lease_requests, self.next_lease_request) =
                    (work.lease_requests + 1, now + timeouts::PRINTING);
            }
            // A host whose output nobody reads, or that is too slow for a lease, must not stop the run's commits.
            let clock = out.lease.clock;
            let is_blocked = !self.can_print() && (is_due || self.printing.is_some() || self.skips_lines);
            self.blocked_since = is_blocked.then(|| self.blocked_since.unwrap_or(clock));
            self.skips_lines = self.blocked_since.is_some_and(|since| clock - since >= timeouts::WAIT_NOTICE);
            if self.can_print() || self.skips_lines {
                self.announce_progress(orders.to_announce.as_ref(), config, out);
            }
        }
    }

    /// No commit waits for the lines of a host that does not count, so it prints none for what it has recorded so far. The one
    /// that the run is to `stop` at can't be late.
    fn pass_over_lines(&mut self, stop: Option<Time>) {
        let last = stop.map_or(self.floor, |stop| self.floor.min(Time(stop.0.saturating_sub(1))));
        (self.resumption, self.announced) =
            (Resumption::Told, self.announced.max(Some(last).filter(|_| Some(last) != stop)));
        self.report_lines();
    }

    /// Tells the user where the epoch resumes, and only then of its commits.
    fn announce_progress(&mut self, commit: Option<&CommitDelta>, config: &Config, out: &mut Outbox) {
        let Some(plan) = self.plan.clone() else { return };
        if self.resumption == Resumption::Untold {
            self.resumption = plan.lost().map_or(Resumption::Told, Resumption::Recomputing);
            if let Some(lost) = plan.lost() {
                out.announce(Announcement::Recomputing { from: plan.start(), to: lost });
            } else if plan.origin.is_some() || plan.recoveries > 0 || plan.moves > 0 {
                self.print(Announcement::Resumed(plan.start()), config, out);
            }
        }
        if let Resumption::Recomputing(lost) = self.resumption
            && (commit.is_some() || self.recorded_by_all.is_some_and(|it| it.time >= lost))
        {
            self.resumption = Resumption::Told;
            self.print(Announcement::Resumed(lost), config, out);
        }
        match commit.filter(|commit| self.announced < Some(commit.time())) {
            Some(commit) if Some(commit.time()) == plan.stop(config.until) => {
                self.announce_last_commit(commit, out)
            }
            Some(commit) => {
                self.announced = Some(commit.time());
                self.print(Announcement::Commit(commit.clone()), config, out);
            }
            None => {}
        }
        self.report_lines();
    }

    /// The commit that the run stops at can't be late, since none follows it.
    pub fn announce_last_commit(&mut self, commit: &CommitDelta, out: &mut Outbox) {
        if self.announced < Some(commit.time()) {
            self.announced = Some(commit.time());
            out.announce(Announcement::Commit(commit.clone()));
        }
    }

    /// Prints a line that a later commit, on any host, would make untrue.
    fn print(&mut self, line: Announcement, config: &Config, out: &mut Outbox) {
        if !self.needs_lease(config) {
            // A launcher shows only the leader's lines, and a spare's epoch may have gone on without it.
            let may_be_late = config.locations.len() > 1 && matches!(line, Announcement::Resumed(_));
            return if !may_be_late {
                out.announce(line)
            };
        }
        if self.can_print() {
            self.printing = Some(line.clone());
            out.act(Action::AnnounceOrDrop(line, timeouts::PRINTING));
        }
    }

    fn needs_lease(&self, config: &Config) -> bool {
        let leads = self.plan.as_ref().is_some_and(|plan| plan.leader == config.me);
        config.needs_leases() || leads && config.leader_needs_lease()
    }

    fn can_print(&self) -> bool {
        self.has_lease && self.printing.is_none()
    }

    /// Lets the leader go on to the next commit, once this host's lines are out.
    fn report_lines(&mut self) {
        if let Activity::Working(_, work) = &mut self.activity
            && (self.printing.is_none() || self.skips_lines)
        {
            (work.has_resumed, work.announced) = (self.resumption == Resumption::Told, self.announced);
        }
    }

    fn note_announced(&mut self, is_printed: bool) {
        if is_printed && matches!(self.printing, Some(Announcement::Commit(_))) {
            self.strain /= 2;
        }
        match self.printing.take() {
            _ if is_printed || self.skips_lines => self.report_lines(),
            Some(Announcement::Commit(_)) => self.announced = None,
            _ => self.resumption = Resumption::Untold,
        }
    }

    pub fn has_hung_disk(&self) -> bool {
        self.disk_silence >= timeouts::DISK_HANG
    }

    fn note_disk_silence(&mut self, silence: Duration, config: &Config, out: &mut Outbox) {
        let had_hung = self.has_hung_disk();
        self.disk_silence = silence;
        if self.has_hung_disk() != had_hung {
            let owner = if config.locations.len() > 1 { format!(" of {}", config.me) } else { String::new() };
            let or_store = if config.shared_store { " or the shared store" } else { "" };
            let state = if had_hung { "answers again" } else { "does not answer" };
            out.notice(format!("the disk{owner}{or_store} {state}"));
        }
    }

    /// Takes note of what this host's disk and workers have done.
    pub fn handle(&mut self, now: Duration, input: Input, config: &Config, out: &mut Outbox) {
        match (input, &mut self.activity) {
            (Input::Remembered(run), _) => self.voter.note_synced(run),
            (Input::Proposed(_, answer), _) => self.voter.knowledge.reaches_etcd = answer.is_ok(),
            (Input::Announced(is_printed), _) => self.note_announced(is_printed),
            (Input::LauncherHeard(last_commit), _) => {
                self.login.note_answer(now);
                self.floor =
                    self.floor.max(self.voter.hear_launcher(last_commit, config).unwrap_or_default());
            }
            (Input::ProcessorTime { used, waited }, _) => {
                self.used = used;
                self.crowding.note_wait(out.lease.clock, waited);
            }
            (Input::ListingOutdated, _) => self.holder.is_listing_outdated = true,
            (Input::DiskSilent(silence), _) => self.note_disk_silence(silence, config, out),
            (Input::DiskListed(of, mut inventory), activity) => {
                if let Some(last) = self.listings.iter().position(|&(epoch, _)| epoch == of) {
                    self.listing_time = now - self.listings[last].1;
                    self.listings.drain(..=last);
                }
                inventory.recorded = inventory.recorded.max(self.floor);
                self.floor = inventory.recorded;
                self.holder.note_listing(&inventory);
                let (workers, history) = (config.workers, self.plan.as_ref().map(|plan| plan.history()));
                if *activity == Activity::Listing(of) {
                    let whole = inventory.commits.iter().filter(|commit| !commit.is_abridged());
                    self.listed_records = whole.map(|commit| commit.checkpoint).collect();
                    let token = self.plan.as_ref().map(|plan| (plan.epoch, plan.token.clone()));
                    let report = Report { inventory, workers, stolen: config.stolen, history, token };
                    (self.report, self.next_plan) =
                        (Encoded::new(out.unique(), &report), Assembly::default());
                    let nothing = Receipt::default();
                    *activity = Activity::Listed(of, self.report.part_after(nothing), nothing);
                } else if let Activity::Listing(wanted) = *activity
                    && self.listings.iter().all(|&(epoch, _)| epoch != wanted)
                {
                    self.list_disk(now, wanted, out);
                }
            }
            (input, &mut Activity::Working(epoch, ref mut work)) => match input {
                Input::Started(of, pids) if of == epoch => work.pids = Some(pids),
                Input::Failed(of, failure) if of == epoch => {
                    if let Failure::Unreachable(peer) | Failure::Unshared(peer) = failure {
                        work.failed_peers.insert(peer);
                    }
                    work.failure.get_or_insert(failure);
                }
                Input::Load(of, load) if of == epoch => self.measurements.load = Some(load),
                Input::Starved(of, lost) if of == epoch => self.measurements.starved = lost,
                Input::Committed(of, events) if of == epoch => self.progress = Some((now, events)),
                Input::Storing(id, bytes) if id.epoch == epoch => {
                    self.measurements.file_bytes = bytes;
                    (self.storing, self.measurements.copy_times) = (Some((id, now)), Vec::new());
                }
                Input::Copied(id, to) => {
                    let since = self.storing.filter(|(storing, _)| *storing == id);
                    self.measurements.copy_times.extend(since.map(|(_, since)| (to, now - since)));
                }
                Input::Stored(id, stored) if id.epoch == epoch => _ = work.stored.insert(id.time, stored),
                Input::BatchDone(of, purpose, number, failed) if of == epoch => {
                    if let Some(batch) = work.batches.get_mut(&purpose).filter(|it| it.number == number) {
                        batch.failed = Some(failed);
                    }
                }
                Input::Recorded(id) if id.epoch == epoch => {
                    (work.recorded, self.recorded_at) = (Some(id), now);
                    if self.plan.as_ref().is_some_and(|plan| plan.stop(config.until) == Some(id.time)) {
                        self.reached_stop_at.get_or_insert(now);
                    }
                }
                _ => {}
            },
            _ => {}
        }
    }
}

fn announce_start(work: &mut Work, plan: &Plan, processes: Arc<Vec<(HostId, Pids)>>, out: &mut Outbox) {
    work.has_processes = true;
    out.announce(Announcement::Started { leader: plan.leader, roster: processes, last_commit: plan.floor });
}
