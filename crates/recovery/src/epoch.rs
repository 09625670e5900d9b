//! The leader's view of a running epoch: it takes each checkpoint from stored to settled.

use std::sync::Arc;
use std::time::Duration;

use warpsim_engine::{Profile, Totals};
use warpsim_model::Time;

use crate::departure::Departure;
use crate::message::{Duty, Outbox, Settled, Status, Work};
use crate::plan::COPIES;
use crate::relief::Relief;
use crate::{
    Action, Announcement, CheckpointId, Commit, Config, Council, Entry, HostId, Move, Pids, Plan, Registry,
    Retention, Seat, Verdict,
};

/// Three members outlive any one failure, and a council that meets a second is replaced.
const SEATS: usize = 3;
/// How long an epoch works before a checkpoint that is overdue.
const LEAST_WORK: Duration = Duration::from_secs(1);
/// How often etcd may fail to take the commit that the user asked to stop at.
const LAST_COMMIT_TRIES: u32 = 5;

pub(crate) struct Running {
    pub plan: Arc<Plan>,
    pub council: Option<Council>,
    /// The members that could run etcd.
    candidates: Vec<Seat>,
    roster: Option<Arc<Vec<(HostId, Pids)>>>,
    pub began: Duration,
    /// When a checkpoint was last asked for, in this epoch.
    asked_to_cut: Option<Duration>,
    pub departure: Departure,
    /// The time of the latest checkpoint that this host's workers have cut.
    pub cut: Option<Time>,
    /// The commit that members are recording.
    pending: Option<Commit>,
    /// The last checkpoint that was settled, or else the origin.
    previous: Option<CheckpointId>,
    /// The entry that etcd has yet to answer.
    registering: Option<Entry>,
    registered: Option<Entry>,
    etcd_failures: u32,
    /// Whether the pending commit has waited for etcd in vain.
    skip_etcd: bool,
}

pub(crate) enum Step {
    None,
    /// The members have new duties.
    Changed,
    Settled(Settled),
    /// The workers are at the time to stop at, and the members are too few to commit it.
    Stranded,
    Failed(String),
}

impl Running {
    pub fn new(
        plan: Plan,
        council: Option<Council>,
        candidates: Vec<Seat>,
        now: Duration,
        config: &Config,
    ) -> Self {
        Self {
            departure: Departure::new(now, &plan, config),
            cut: None,
            previous: plan.origin.as_ref().map(|origin| origin.commit.checkpoint),
            plan: Arc::new(plan),
            council,
            candidates,
            roster: None,
            began: now,
            asked_to_cut: None,
            pending: None,
            registering: None,
            registered: None,
            etcd_failures: 0,
            skip_etcd: false,
        }
    }

    pub fn duty(&self, host: HostId, status: &Status) -> Duty {
        if self.plan.rank_of(host).is_none() {
            return Duty::StandBy;
        }
        let work = if let Status::Working(_, work) = status { Some(work) } else { None };
        Duty::Work {
            plan: work.is_none().then(|| self.plan.clone()),
            roster: self.roster.clone().filter(|_| work.is_some_and(|work| !work.has_roster)),
            record: self.pending.clone(),
        }
    }

    fn settled_time(&self) -> Option<Time> {
        self.previous.map(|id| id.time)
    }

    /// Whether to ask for a checkpoint now: the last is settled and was asked for at least `interval` ago. The
    /// interval runs on through recoveries, or failures that came more often would stop all progress.
    pub fn pace(&mut self, now: Duration, last_commit: Duration, interval: Duration) -> bool {
        let first = (last_commit + interval).max(self.began + interval.min(LEAST_WORK));
        let is_urgent = self.departure.needs_cut(self.asked_to_cut);
        let due = if is_urgent { now } else { self.asked_to_cut.map_or(first, |asked| asked + interval) };
        let is_due = self.roster.is_some() && self.cut <= self.settled_time() && now >= due;
        if is_due {
            self.asked_to_cut = Some(now);
        }
        is_due
    }

    /// Plans to leave if some hosts are slow, or if the load is uneven. That load is then returned, to divide by.
    pub fn consider_moving(
        &mut self,
        now: Duration,
        works: &[&Work],
        relief: &mut Relief,
        config: &Config,
        out: &mut Outbox,
    ) -> Option<Profile> {
        if !self.is_routine() {
            return None;
        }
        let crews = self.of_crews(works);
        let slow = relief.review(now, &self.plan, &crews);
        if !slow.is_empty() {
            out.announce(Announcement::Moving(Move::Relieve(slow)));
            self.departure.leave_slow_hosts(now);
            return None;
        }
        let profile = self.departure.leave_if_uneven(now, &crews, &self.plan, config)?;
        out.announce(Announcement::Moving(Move::Uneven));
        Some(profile)
    }

    /// Whether work may be moved: the epoch is under way, and has nothing to replay or to finish.
    fn is_routine(&self) -> bool {
        let is_replaying = self.plan.lost().is_some_and(|lost| Some(lost) > self.settled_time());
        self.roster.is_some() && self.plan.caution.is_none() && !is_replaying && !self.departure.is_planned()
    }

    /// Those of the members' `works` that come from a crew.
    fn of_crews<'w>(&self, works: &[&'w Work]) -> Vec<&'w Work> {
        let shares = self.plan.members.iter().zip(works);
        shares.filter(|(share, _)| share.workers > 0).map(|(_, &work)| work).collect()
    }

    /// Takes one step, given the work of every member, by rank.
    pub fn step(&mut self, now: Duration, works: &[&Work], config: &Config, out: &mut Outbox) -> Step {
        if self.roster.is_none() {
            let hosts = self.plan.members.iter().map(|share| share.host);
            if works.iter().any(|work| work.pids.is_none()) {
                return Step::None;
            }
            self.roster =
                Some(Arc::new(hosts.zip(works.iter().flat_map(|work| work.pids.clone())).collect()));
            return Step::Changed;
        }
        let Some(commit) = self.pending.clone() else { return self.propose(works, config) };
        let recorded = |work: &&&Work| work.recorded == Some(commit.checkpoint);
        let mine = self.plan.rank_of(config.me).map(|rank| &works[rank]);
        let enough = config.majority().max(COPIES).min(works.len());
        if works.iter().filter(recorded).count() < enough || !mine.is_some_and(|work| recorded(&work)) {
            return Step::None;
        }

        let is_last = Some(commit.time()) == self.plan.stop(config.until);
        let mut announce = self.plan.may_announce(config) && (commit.time() > self.plan.recorded || is_last);
        if announce && config.registry != Registry::None {
            let registered =
                self.registered.as_ref().is_some_and(|entry| entry.commit.as_ref() == Some(&commit));
            let may_retry = !self.skip_etcd || is_last && self.etcd_failures < LAST_COMMIT_TRIES;
            if !registered && may_retry {
                self.register(Some(commit), out);
                return Step::None;
            }
            announce = registered;
        }
        if is_last && !announce {
            return Step::Failed(format!(
                "the run reached {}, but too few hosts or etcd members are left to commit it",
                commit.time()
            ));
        }
        let mut spare = Vec::from_iter(self.previous.replace(commit.checkpoint));
        if !announce {
            spare.extend(self.plan.origin.as_ref().map(|origin| origin.commit.checkpoint));
            spare.extend(
                self.registered.as_ref().and_then(|entry| entry.commit.as_ref()).map(|last| last.checkpoint),
            );
        }
        (self.pending, self.skip_etcd) = (None, false);
        self.departure.note_checkpoint(now, self.asked_to_cut);
        Step::Settled(Settled { retention: Retention { from: commit.time(), spare }, commit, announce })
    }

    /// Begins to record the next checkpoint, if every crew has stored its parcel.
    fn propose(&mut self, works: &[&Work], config: &Config) -> Step {
        let (crews, stop) = (self.of_crews(works), self.plan.stop(config.until));
        let is_wanted = |time| Some(time) > self.settled_time() || Some(time) == stop;
        let Some(time) = crews[0].stored.keys().copied().find(|&time| is_wanted(time)) else {
            return Step::None;
        };
        if !works.iter().all(|work| self.has_spoken(work)) {
            return Step::None;
        }
        let mut totals = Totals::default();
        let mut rows = self.plan.origin.as_ref().map_or(Vec::new(), |origin| origin.commit.rows.clone());
        for work in crews {
            let Some(&(part, log)) = work.stored.get(&time) else { return Step::None };
            totals.merge(part);
            rows.extend((!log.is_empty()).then_some(log));
        }
        if let Some(lost) =
            self.plan.latest.as_ref().filter(|lost| lost.time() == time && lost.totals != totals)
        {
            return Step::Failed(format!(
                "the checkpoint at {time} was computed again, and its digest is {} where {} was recorded: \
                 the model is not deterministic (try --check-handlers)",
                totals.digest, lost.totals.digest
            ));
        }
        if Some(time) == stop && !self.plan.may_announce(config) {
            return Step::Stranded;
        }
        let checkpoint = CheckpointId { time, round: self.plan.round };
        self.pending = Some(Commit { checkpoint, totals, run: self.plan.run, rows });
        Step::Changed
    }

    /// Whether a member has printed the `resumed` line that is due by now, which no commit may overtake.
    fn has_spoken(&self, work: &Work) -> bool {
        let recomputed = self.plan.lost().filter(|&time| Some(time) <= self.settled_time());
        // It stops reporting a checkpoint as stored when it hears that it is settled.
        work.has_roster && recomputed.is_none_or(|time| !work.stored.contains_key(&time))
    }

    /// Claims the epoch in etcd. Work does not wait for that; only announcements do.
    pub fn claim(&mut self, config: &Config, out: &mut Outbox) {
        if self.plan.quorate && config.registry != Registry::None {
            if self.council.is_none() {
                self.found_council(config, out);
            }
            self.register(self.plan.latest.clone(), out);
        }
    }

    fn register(&mut self, commit: Option<Commit>, out: &mut Outbox) {
        if self.registering.is_none() {
            let Plan { run, epoch, round, leader, .. } = *self.plan;
            let members = self.plan.members.iter().map(|share| share.host).collect();
            let entry = Entry { run, epoch, round, leader, members, commit };
            out.act(Action::Register(self.council.clone(), entry.clone()));
            self.registering = Some(entry);
        }
    }

    /// Returns the entry that stands in this epoch's way, if any.
    pub fn hear(&mut self, verdict: Verdict, config: &Config, out: &mut Outbox) -> Option<Entry> {
        let entry = self.registering.take()?;
        match verdict {
            Verdict::Accepted => (self.registered, self.etcd_failures) = (Some(entry), 0),
            Verdict::Superseded(current) => return Some(current),
            Verdict::Unavailable(why) => {
                out.notice(format!("etcd does not answer, so commits are not announced for now: {why}"));
                self.etcd_failures += 1;
                self.skip_etcd = self.pending.is_some();
                self.found_council(config, out);
            }
        }
        None
    }

    /// Seats the last hosts, on different machines if it can, since the first tends to lead. After a
    /// failure it moves on to others.
    fn found_council(&mut self, config: &Config, out: &mut Outbox) {
        let Registry::Own(_) = config.registry else { return };
        let in_turn = self.candidates.iter().rev().cycle().skip(SEATS * self.etcd_failures as usize);
        let mut seats: Vec<Seat> = in_turn.take(self.candidates.len()).copied().collect();
        let mut machines = std::collections::BTreeSet::new();
        seats.sort_by_cached_key(|seat| !machines.insert(config.machines[seat.host.index()]));
        seats.truncate(SEATS);
        self.council = Some(Council { token: out.unique(), seats });
    }
}
