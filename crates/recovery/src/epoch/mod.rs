//! The leader's view of a running epoch. Each checkpoint is stored on three disks, then recorded by every
//! member, then raised in the authority, and only then announced.

mod migration;
mod slow_hosts;
mod slowdown;
mod spares;

use std::sync::Arc;
use std::time::Duration;

use warpsim_balance::{Balancer, Placement};
use warpsim_catalog::Totals;
use warpsim_catalog::{CheckpointId, CommitDelta};
use warpsim_model::Time;

use crate::attendance::Attendance;
use crate::context::Context;
use crate::epoch::slow_hosts::SlowHostDetector;
use crate::epoch::slowdown::SlowdownMeter;
use crate::followers::Followers;
use crate::keeper::Keeper;
use crate::message::{Activity, Latest, Measurements, Stage, Work};
use crate::parts::{Encoded, Part, Receipt};
use crate::{Action, Config, Failure, HostId, Member, Pids, Plan, timeouts};

/// The interval between checkpoints is this many times the cost of one. A lone machine fails far less often.
const INTERVAL_OVER_COST: u32 = 13;
const INTERVAL_OVER_COST_ALONE: u32 = 100;
/// A cluster in which nothing has failed comes to that too, by intervals of this many times its age.
const INTERVAL_OVER_CALM: u32 = 5;

pub(crate) struct Epoch {
    pub plan: Arc<Plan>,
    /// The plan, as it is sent to the members.
    encoded_plan: Encoded,
    pub stage: Stage,
    /// Its members' processes, once all have begun.
    pub processes: Option<Arc<Vec<(HostId, Pids)>>>,
    /// Until when the plan, or later the list of processes, is left to relays.
    relayed_until: Option<Duration>,
    pub began: Duration,
    /// The most bytes of the plan that members have had, all together, while they waited to begin, and since when.
    received: (usize, Duration),
    /// How long its members took to begin.
    pub start_time: Duration,
    pub attendance: Attendance,
    pub quorum: Quorum,
    pub standing: Standing,
    printed: Printed,
    /// Whether a host outside it may still print an earlier line than the next commit's.
    pub awaits_leases: bool,
    /// The time by which those that the leader knows of have lost their leases.
    leases_end: Duration,
    /// See [`Orders::lease_requests`](crate::message::Orders). With the time before which there is no other.
    pub lease_requests: (u32, Duration),
    /// Who must be asked again before it may print anything.
    pub lacks_lease: Option<Lessor>,
    /// The time of the last commit that another epoch has made. Only later commits are announced.
    pub floor: Time,
    /// When a checkpoint was last asked for.
    pub requested: Option<Duration>,
    /// When the last checkpoint that is recorded was last seen to wait for its line.
    lacked_line: Duration,
    /// The last commit that members were told to record, and the last that all have.
    pub recording: Option<CommitDelta>,
    pub recorded: Option<CommitDelta>,
    /// When all members had recorded the last checkpoint, or else when the epoch began.
    pub recorded_at: Duration,
    pub keeper: Keeper,
    /// The last commit that the authority has taken.
    pub committed: Option<CommitDelta>,
    /// What the last checkpoint cost the median host's workers, and what checkpoints cost the whole run.
    cost: Option<Duration>,
    slowdown: SlowdownMeter,
    /// What a checkpoint cost in this leader's last epoch.
    pub inherited_cost: Option<Duration>,
    pub migration: Option<Migration>,
    /// Whether that is for the sake of hosts that are to leave.
    pub is_handing_over: bool,
    /// Its first failure, and until when the leader waits to hear of more.
    pub failure: Option<(HostId, Failure, Duration)>,
    pub slow_hosts: SlowHostDetector,
    pub balancer: Balancer,
    /// Whether the user has been told that fewer hosts would be quicker.
    pub has_advised: bool,
}

/// What an epoch's hosts are enough for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Quorum {
    /// Only to work.
    Minority,
    /// Also to ask the authority, and to print lines with a time.
    Majority,
    /// Also to commit: its checkpoints get all their copies, and their records reach enough hosts.
    Durable,
}

impl Quorum {
    /// That of the hosts which count in an epoch, by the roster and the machines as they are known now. No commit is made unless
    /// this is [`Self::Durable`].
    pub fn of(plan: &Plan, hosts: impl Iterator<Item = HostId> + Clone, config: &Config) -> Self {
        let has_copies =
            |writer: &Member| config.is_durable_on(writer.replicas.iter().copied().chain([writer.host]));
        if config.can_commit(hosts.clone()) && plan.working().all(has_copies) {
            Self::Durable
        } else if config.are_most(hosts) {
            Self::Majority
        } else {
            Self::Minority
        }
    }
}

/// How far an epoch has come with the run's authority.
#[derive(Clone, Copy)]
pub(crate) enum Standing {
    /// It may begin before a commit that has been announced.
    Unconfirmed,
    /// It does not, but its hosts have yet to sync the run's id.
    MayResume(Latest),
    MayCommit(Latest),
}

impl Standing {
    pub fn latest(self) -> Option<Latest> {
        match self {
            Self::Unconfirmed => None,
            Self::MayResume(latest) | Self::MayCommit(latest) => Some(latest),
        }
    }
}

/// What grants leases, beside the hosts.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Lessor {
    Etcd,
    Store,
}

/// What every member has printed.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Printed {
    Nothing,
    /// Where it resumes. One that did so after a commit would seem to go back.
    Resumed,
    /// That, and the last commit if there is one.
    All,
}

/// A decision to end the epoch at its next checkpoint, or else at a deadline.
pub(crate) struct Migration {
    pub decided: Duration,
    pub deadline: Duration,
}

impl Epoch {
    pub fn new(now: Duration, plan: Plan, keeper: Keeper, config: &Config) -> Self {
        let attendance = Attendance::of(&plan);
        let quorum = Quorum::of(&plan, attendance.hosts(), config);
        let (requested, recording, recorded, committed, cost, migration) = Default::default();
        let placement = Placement {
            layout: config.layout.clone(),
            working: plan.workers(),
            sharing: plan.sharing.clone(),
        };
        Self {
            began: now,
            received: (0, now),
            start_time: Duration::ZERO,
            recorded_at: now,
            lacked_line: now,
            floor: plan.floor,
            quorum,
            attendance,
            standing: Standing::Unconfirmed,
            printed: Printed::Nothing,
            awaits_leases: true,
            leases_end: now,
            lease_requests: (0, now),
            lacks_lease: None,
            slowdown: SlowdownMeter::default(),
            inherited_cost: None,
            slow_hosts: SlowHostDetector::default(),
            balancer: Balancer::new(now, placement, config.size, plan.moves),
            has_advised: false,
            is_handing_over: false,
            failure: None,
            encoded_plan: plan.encoded(),
            relayed_until: timeouts::are_many(plan.members.len()).then_some(now + timeouts::RELAY),
            stage: Stage::SendingPlan,
            processes: None,
            plan: Arc::new(plan),
            requested,
            recording,
            recorded,
            keeper,
            committed,
            cost,
            migration,
        }
    }

    pub fn is_durable(&self) -> bool {
        self.quorum == Quorum::Durable
    }

    pub fn may_print(&self) -> bool {
        self.quorum != Quorum::Minority
    }

    pub fn has_enough_workers(&self) -> bool {
        self.plan.sharing.most_working.is_some_and(|most| self.plan.working().count() >= most)
    }

    pub fn is_recomputing(&self) -> bool {
        self.plan.lost() > self.recorded_time()
    }

    /// Lets the members begin, once none lacks more of the plan than its last part.
    pub fn note_receipts(&mut self, followers: &Followers) {
        let is_ready = |host| {
            matches!(followers.get(&host).map(|follower| &follower.status.activity),
                Some(Activity::Listed(.., receipt)) if self.encoded_plan.is_nearly_received(*receipt))
        };
        if self.stage == Stage::SendingPlan && self.attendance.hosts().all(is_ready) {
            self.stage = Stage::Loading;
        }
    }

    /// The member that has least of the plan, if some have not begun though they have had time.
    pub fn late_beginner(&mut self, followers: &Followers, now: Duration) -> Option<HostId> {
        if self.processes.is_some() {
            return None;
        }
        let waiting =
            self.attendance.hosts().filter_map(|host| match followers.get(&host)?.status.activity {
                Activity::Listed(.., receipt) => Some((receipt.bytes, host)),
                _ => None,
            });
        let bytes = waiting.clone().map(|(bytes, _)| bytes).sum();
        if bytes > self.received.0 {
            self.received = (bytes, now);
        }
        waiting.min().map(|(_, host)| host).filter(|_| now - self.received.1 >= timeouts::BEGINNING)
    }

    pub fn is_relayed(&self, now: Duration) -> bool {
        Some(now) < self.relayed_until
    }

    /// The part of the plan that a member is to be sent next.
    pub fn part_after(&self, receipt: Receipt) -> Part {
        self.encoded_plan.part_after(receipt)
    }

    /// The members that have reported a failure.
    pub fn failures<'f>(&self, followers: &'f Followers) -> Vec<(HostId, &'f Failure, &'f Work)> {
        let failure = |member: &Member| {
            let work = followers.get(&member.host)?.status.activity.work_in(self.plan.epoch)?;
            Some((member.host, work.failure.as_ref()?, work))
        };
        self.plan.members.iter().filter_map(failure).collect()
    }

    /// The measurements of the working members, all of which must be followers.
    pub fn measurements<'f>(&self, followers: &'f Followers) -> Vec<(HostId, &'f Measurements)> {
        self.plan
            .working()
            .map(|member| (member.host, &followers[&member.host].status.measurements))
            .collect()
    }

    /// Takes the next checkpoint one step further. Returns whether all members have just recorded it.
    pub fn advance(
        &mut self,
        works: &[(HostId, &Work)],
        followers: &Followers,
        &Context { now, config, .. }: &Context,
    ) -> Result<bool, String> {
        self.printed = match works.iter().all(|(_, work)| work.has_resumed) {
            false => Printed::Nothing,
            true if works.iter().all(|(_, work)| work.has_printed(self.committed.as_ref())) => Printed::All,
            true => Printed::Resumed,
        };
        // Another leader's lease is over once half of the hosts no longer grant it.
        let free = works.iter().filter(|(_, work)| !work.is_bound).map(|&(host, _)| host);
        let is_sole_leader =
            free.clone().count() == works.len() || config.votes(free) * 2 >= config.host_count();
        self.awaits_leases = now < self.leases_end || !is_sole_leader;
        if self.processes.is_none() {
            let pids = works.iter().map(|(host, work)| Some((*host, work.pids.clone()?)));
            if let Some(processes) = pids.collect() {
                (self.stage, self.processes) = (Stage::Running, Some(Arc::new(processes)));
                self.relayed_until = self.relayed_until.and(Some(now + timeouts::RELAY));
            }
            self.start_time = now - self.began;
            return Ok(false);
        }
        self.relayed_until.take_if(|_| works.iter().all(|(_, work)| work.has_processes));
        let Some(commit) =
            self.recording.clone().filter(|commit| Some(commit.time()) != self.recorded_time())
        else {
            return self.begin_recording(works, followers).map(|()| false);
        };
        if works.iter().any(|(_, work)| work.recorded != Some(commit.checkpoint)) {
            return Ok(false);
        }
        self.keeper.note_recorded(commit.checkpoint);
        self.balancer.note_checkpoint(now, self.requested);
        (self.recorded, self.recorded_at) = (Some(commit), now);
        Ok(true)
    }

    pub fn recorded_time(&self) -> Option<Time> {
        self.recorded.as_ref().map(CommitDelta::time)
    }

    /// Orders the next checkpoint to be recorded, if every working member has stored its part, and the earlier rows have their copies.
    fn begin_recording(&mut self, works: &[(HostId, &Work)], followers: &Followers) -> Result<(), String> {
        if self.keeper.holds_up_commits() {
            return Ok(());
        }
        let working =
            works.iter().filter(|(host, _)| self.plan.member(*host).is_some_and(|it| it.workers > 0));
        let stored = Vec::from_iter(working.map(|(_, work)| &work.stored));
        let Some(&time) = stored[0].keys().find(|&&time| Some(time) > self.recorded_time()) else {
            return Ok(());
        };
        let Some(mut parts) = stored.iter().map(|parts| parts.get(&time)).collect::<Option<Vec<_>>>() else {
            return Ok(());
        };
        let mut totals = Totals::default();
        parts.iter().for_each(|part| totals.merge(part.totals));
        if let Some((_, lost)) = self.plan.latest_totals.filter(|&(at, lost)| at == time && lost != totals) {
            return Err(format!(
                "the checkpoint at {time} was computed again, and its digest is {} where {} was recorded: \
                 the model is not deterministic (try --check-handlers)",
                totals.digest, lost.digest
            ));
        }
        let pieces = parts.iter().map(|part| part.rows.end).collect();
        self.recording =
            Some(CommitDelta::new(CheckpointId { time, epoch: self.plan.epoch }, totals, pieces));
        self.slow_hosts.note_checkpoint(&self.measurements(followers));
        parts.sort_by_key(|part| part.cost);
        self.cost = Some(parts[parts.len() / 2].cost);
        Ok(())
    }

    /// The recorded commit that the authority has yet to take, unless it is no later than the floor, or lacks copies.
    pub fn uncommitted(&self, config: &Config) -> Option<&CommitDelta> {
        let commit = self.recorded.as_ref().filter(|_| self.is_durable())?;
        let is_news = commit.time() > self.floor || Some(commit.time()) == self.plan.stop(config.until);
        (is_news && self.committed.as_ref() != Some(commit)).then_some(commit)
    }

    /// The commit that the authority is to take now, once no host can still print an earlier line.
    pub fn next_commit(&self, config: &Config) -> Option<&CommitDelta> {
        // A launcher keeps lines in order by itself. But commits must not come faster than their leases from a store or an etcd.
        let is_strict = config.needs_leases() || config.shared_store || self.lacks_lease.is_some();
        let needed = if is_strict { Printed::All } else { Printed::Resumed };
        let commit = self.uncommitted(config).filter(|_| self.keeper.may_commit());
        commit.filter(|_| self.printed >= needed && !self.awaits_leases)
    }

    pub fn have_all_printed(&self) -> bool {
        self.printed == Printed::All
    }

    pub fn awaits_lines(&self) -> bool {
        self.standing.latest().is_some() && !self.have_all_printed()
    }

    /// Among many hosts, the regular heartbeats are too far apart to keep up the leader's lease.
    pub fn request_lease(&mut self, cx: &Context) {
        let (count, next) = self.lease_requests;
        if !self.awaits_lines() {
            self.lease_requests = (0, cx.now);
        } else if timeouts::are_many(cx.config.size)
            && cx.now >= next
            && !cx.out.lease.is_granted_by_most(self.attendance.hosts(), cx.config)
        {
            self.lease_requests = (count + 1, cx.now + timeouts::ANSWER * 2 * cx.me.crowding.own().min(4));
        }
    }

    /// Makes no commit before this time, when some other epoch's leases end.
    pub fn await_leases(&mut self, end: Duration) {
        (self.leases_end, self.awaits_leases) = (self.leases_end.max(end), true);
    }

    /// Whether it must begin again, because other hosts have committed this time. A line that it has yet to print would be
    /// below theirs.
    pub fn is_behind(&self, time: Time) -> bool {
        let has_passed_it =
            self.have_all_printed() && self.recording.as_ref().is_some_and(|last| last.time() >= time);
        time > self.floor && !has_passed_it
    }

    pub fn note_committed(&mut self, commit: CommitDelta, config: &Config) {
        self.keeper.note_committed(commit.checkpoint, self.plan.stop(config.until));
        (self.committed, self.printed) = (Some(commit), Printed::Resumed);
    }

    /// Asks for a checkpoint, if one is due.
    pub fn request_checkpoint(&mut self, cx: &mut Context) {
        if let Some(reading) = cx.me.progress {
            self.slowdown.note(reading, Some(self.recorded_at).filter(|&at| Some(at) > self.requested));
        }
        let fixed = cx.me.stopping_since.map(|_| timeouts::QUICK_HEARTBEAT).or(cx.config.checkpoint_every);
        let interval = fixed.unwrap_or_else(|| self.interval_by_cost(cx));
        let first = self.first_checkpoint(interval, cx);
        let is_due = cx.now >= self.requested.map_or(first, |requested| requested.saturating_add(interval))
            || self.migration.as_ref().is_some_and(|migration| self.requested < Some(migration.decided));
        // Where storing takes longer than the interval, checkpoints would queue up, and a stop would wait for them all.
        let is_pending = |at: Duration| self.recorded_at <= at && cx.now - at < timeouts::CHECKPOINT_REQUEST;
        // Nor is one that waits only for a lease to be passed over.
        let is_about_to_commit =
            cx.now < self.leases_end && self.committed.is_some() && self.committed != self.recorded;
        let is_busy = self.requested.is_some_and(is_pending) || cx.me.storing.is_some() || is_about_to_commit;
        if !self.may_stop_here(cx) && is_due && !is_busy && self.recording == self.recorded {
            self.requested = Some(cx.now);
            tracing::info!(?interval, cost = ?self.measured_cost(), "asking for a checkpoint");
            self.slowdown.begin();
            cx.out.act(Action::Checkpoint);
        }
    }

    /// Whether the run is about to stop at the checkpoint that it has recorded for that. Its next start would go on from any
    /// later one, though no line had named it.
    fn may_stop_here(&mut self, cx: &Context) -> bool {
        if self.uncommitted(cx.config).is_some() || !self.have_all_printed() {
            self.lacked_line = cx.now;
        }
        let [after_line, at_most] = timeouts::STOP_AT_CHECKPOINT;
        let until = (self.lacked_line.max(self.recorded_at) + after_line).min(self.recorded_at + at_most);
        let was_for_stop = |(since, requested)| since <= requested && requested < self.recorded_at;
        cx.now < until && cx.me.stopping_since.zip(self.requested).is_some_and(was_for_stop)
    }

    /// When the epoch's first checkpoint is due. The interval runs on from the last one of an earlier epoch, or failures
    /// that came more often would stop all progress. But there must be some work to save.
    fn first_checkpoint(&self, interval: Duration, cx: &Context) -> Duration {
        let is_informed = self.inherited_cost.is_some() && cx.config.checkpoint_every.is_none();
        let longest = match cx.me.recent_view_changes {
            ..=1 if is_informed => timeouts::FIRST_CHECKPOINT_INFORMED,
            view_changes => timeouts::FIRST_CHECKPOINT / view_changes.clamp(1, 4),
        };
        cx.me.recorded_at.saturating_add(interval).max(self.began + interval.min(longest))
    }

    /// What its checkpoints have been measured to cost, or else the last epoch's.
    pub fn measured_cost(&self) -> Option<Duration> {
        self.cost.max(self.slowdown.measured()).or(self.inherited_cost)
    }

    fn interval_by_cost(&self, cx: &Context) -> Duration {
        let [least, most] = timeouts::CHECKPOINT_INTERVAL;
        let cost = self.measured_cost().map(|cost| cost.max(self.slowdown.cost(cx.now)));
        let by_cost = match (cost, cx.config.host_count()) {
            (None, 1) => timeouts::FIRST_CHECKPOINT_ALONE,
            (None, _) => timeouts::FIRST_CHECKPOINT,
            (Some(cost), 1) => cost.saturating_mul(INTERVAL_OVER_COST_ALONE),
            (Some(cost), _) => {
                let is_calm = self.plan.recoveries == 0 && self.plan.moves == 0;
                let calm = self.requested.filter(|_| is_calm).map_or(Duration::ZERO, |at| at - self.began);
                let [least, most] =
                    [INTERVAL_OVER_COST, INTERVAL_OVER_COST_ALONE].map(|it| cost.saturating_mul(it));
                calm.saturating_mul(INTERVAL_OVER_CALM).clamp(least, most)
            }
        };
        let by_failures =
            cost.and_then(|cost| cx.me.failure_rate.best_interval(cx.now, cost)).unwrap_or(most);
        // The longer nothing has failed, the less likely it is to. And each epoch that has ended before its first
        // checkpoint was stored brings this one's forward.
        let interval = by_cost.max((cx.now - self.began) / 20).min(by_failures);
        interval.clamp(least, most) / cx.me.recent_view_changes.clamp(1, 4)
    }
}
