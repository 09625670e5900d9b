//! The leader: it keeps track of its followers, and meets every failure with a new roll call.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use warpsim_engine::Profile;
use warpsim_model::Time;

use crate::epoch::{Running, Step};
use crate::message::{Duty, Orders, Outbox, Settled, Status};
use crate::relief::{Legacy, Relief};
use crate::roll_call::{Attendance, Decision, RollCall};
use crate::{
    Action, Announcement, Caution, Config, Ending, Entry, HostId, Input, Move, Plan, Round, Seat, Trouble,
};

/// How many faults in a row, with no commit between them, end the run.
const FAULT_LIMIT: u32 = 5;
/// And how many killed workers: a machine that is short of memory would kill them for ever.
const KILL_LIMIT: u32 = 100;

pub(crate) struct Leader {
    /// This host is one of them.
    followers: BTreeMap<HostId, Follower>,
    phase: Phase,
    settled: Option<Settled>,
    last_commit: Duration,
    last_arrival: Duration,
    registered: Option<Entry>,
    suspect: Option<Suspect>,
    relief: Relief,
    /// The load that work was last moved for.
    profile: Option<Arc<Profile>>,
    /// How many hosts the leader before this one has sent over to work.
    bequeathed: usize,
    faults: u32,
    kills: u32,
    /// Whether a host has been to blame for a recovery, since the last commit.
    has_judged: bool,
    /// Whether followers have yet to be sent a change of orders.
    pub has_news: bool,
}

enum Phase {
    Calling(RollCall),
    Running(Box<Running>),
    /// A diagnostic is being published.
    Convicting(Round),
}

struct Follower {
    incarnation: u64,
    heard: Duration,
    status: Status,
    offences: u32,
    /// It is left out of plans until then.
    benched_until: Duration,
}

/// An event whose handler ran away.
#[derive(Clone, Copy)]
struct Suspect {
    time: Time,
    /// Whether it did so without speculation too. It may still not be the run's first bug, or lie
    /// past the run's end, so everything before it is committed before its last try.
    repeated: bool,
}

impl Leader {
    pub fn new(now: Duration, out: &mut Outbox) -> Self {
        Self {
            followers: BTreeMap::new(),
            phase: Phase::Calling(RollCall::new(now, out)),
            settled: None,
            last_commit: now,
            last_arrival: now,
            registered: None,
            suspect: None,
            relief: Relief::default(),
            profile: None,
            bequeathed: 0,
            faults: 0,
            kills: 0,
            has_judged: false,
            has_news: false,
        }
    }

    /// The heir of a leader that was too slow.
    pub fn succeed(now: Duration, legacy: &Legacy, out: &mut Outbox) -> Self {
        let (relief, bequeathed) = (Relief::inherit(now, legacy), legacy.working as usize);
        let mut leader = Self { relief, bequeathed, ..Self::new(now, out) };
        leader.call_roll_to_move(now, out);
        leader
    }

    /// Whom to hand over to, and what, if this host has been relieved and the epoch is over.
    pub fn heir(&self, config: &Config) -> Option<(HostId, Legacy)> {
        if !self.relief.spares(config.me) || !matches!(self.phase, Phase::Calling(_)) {
            return None;
        }
        let fit = Vec::from_iter(self.followers().filter(|&host| !self.relief.spares(host)));
        let heir = fit.iter().min_by_key(|host| self.followers[host].offences)?;
        Some((*heir, self.relief.bequeath(fit.len())))
    }

    pub fn followers(&self) -> impl ExactSizeIterator<Item = HostId> {
        self.followers.keys().copied()
    }

    pub fn leads(&self, host: HostId) -> bool {
        self.followers.contains_key(&host)
    }

    /// Returns whether the follower is new.
    pub fn hear(&mut self, now: Duration, host: HostId, incarnation: u64, status: Status) -> bool {
        if let Some(known) = self.followers.get_mut(&host).filter(|known| known.incarnation == incarnation) {
            (known.heard, known.status) = (now, status);
            return false;
        }
        let follower = Follower { incarnation, heard: now, status, offences: 0, benched_until: now };
        self.followers.insert(host, follower);
        self.last_arrival = now;
        true
    }

    pub fn forget(&mut self, host: HostId) {
        self.followers.remove(&host);
    }

    pub fn forget_the_silent(&mut self, now: Duration, silence: Duration, out: &mut Outbox) {
        let silent = self.followers.extract_if(.., |_, follower| now - follower.heard >= silence);
        for (host, Follower { incarnation, .. }) in silent {
            if let Phase::Running(epoch) = &self.phase
                && epoch.plan.crews().any(|share| share.host == host)
                && self.relief.lapse(now, host, incarnation, epoch.plan.crews().count())
            {
                out.announce(Announcement::Moving(Move::Relieve(vec![host])));
            }
        }
    }

    pub fn orders(&self, host: HostId) -> Orders {
        let (round, duty, council) = match &self.phase {
            Phase::Calling(call) => (call.round, Duty::AnswerRollCall, None),
            Phase::Running(epoch) => {
                (epoch.plan.round, epoch.duty(host, &self.followers[&host].status), epoch.council.clone())
            }
            Phase::Convicting(round) => (*round, Duty::StandBy, None),
        };
        Orders { round, duty, settled: self.settled.clone(), council }
    }

    /// Takes note of an answer from this host's workers, the shared store or etcd.
    pub fn learn(&mut self, now: Duration, input: Input, config: &Config, out: &mut Outbox) {
        match (input, &mut self.phase) {
            (Input::Surveyed(round, stock), Phase::Calling(call)) if call.round == round => {
                call.surveyed(stock)
            }
            (Input::Storing(id), Phase::Running(epoch)) if epoch.plan.round == id.round => {
                epoch.cut = Some(id.time)
            }
            (Input::Registered(round, verdict), Phase::Running(epoch)) if epoch.plan.round == round => {
                let council = epoch.council.clone();
                let current = epoch.hear(verdict, config, out);
                self.has_news |= epoch.council != council;
                if current.is_some() {
                    self.registered = current;
                    self.call_roll(now, out);
                }
            }
            _ => {}
        }
    }

    /// Does whatever is now possible.
    pub fn advance(&mut self, now: Duration, config: &Config, out: &mut Outbox) -> Option<Ending> {
        match self.phase {
            Phase::Calling(_) => self.try_to_plan(now, config, out),
            Phase::Running(_) => self.supervise(now, config, out),
            Phase::Convicting(_) => None,
        }
    }

    fn call_roll(&mut self, now: Duration, out: &mut Outbox) {
        self.enter(Phase::Calling(RollCall::new(now, out)));
    }

    fn call_roll_to_move(&mut self, now: Duration, out: &mut Outbox) {
        let mut call = RollCall::new(now, out);
        call.is_move = true;
        self.enter(Phase::Calling(call));
    }

    fn enter(&mut self, phase: Phase) {
        (self.phase, self.has_news) = (phase, true);
    }

    fn try_to_plan(&mut self, now: Duration, config: &Config, out: &mut Outbox) -> Option<Ending> {
        let Phase::Calling(call) = &mut self.phase else { return None };
        let is_spared = |host| host != config.me && self.relief.spares(host);
        let (mut reports, mut is_anyone_late) = (Vec::new(), false);
        for (&host, follower) in self.followers.iter().filter(|(_, follower)| follower.benched_until <= now) {
            match &follower.status {
                Status::Present(round, report) if *round == call.round => reports.push((host, report)),
                // It still sends heartbeats, but its disk may hang for ever.
                _ if host != config.me
                    && now - call.began.max(self.last_arrival) > config.timing.patience => {}
                _ if is_spared(host) => is_anyone_late = true,
                _ => return None,
            }
        }
        let (quiet, registered) = (now - self.last_arrival, self.registered.as_ref());
        let fit = reports.iter().filter(|(host, _)| !is_spared(*host)).count();
        if fit < self.bequeathed && quiet < config.timing.lull {
            return None;
        }
        let here = Attendance { reports: reports.into_iter().collect(), quiet, registered };
        let mut plan = match call.decide(now, &here, config, out) {
            Decision::Wait => return None,
            Decision::GiveUp(why) => return Some(Ending::Failed(why)),
            Decision::Go(plan) => *plan,
        };
        if is_anyone_late && (plan.lost().is_some() || !plan.may_announce(config)) {
            return None;
        }
        plan.profile = self.profile.clone();
        plan.spare(self.relief.resting().filter(|&host| is_spared(host)).collect(), config);
        if let Some(last) = plan.latest.filter(|last| config.until.is_some_and(|until| last.time() >= until))
        {
            let too_few = || Ending::Failed("too few hosts are left to confirm the last commit".into());
            return Some(if plan.quorate { Ending::Reached(last) } else { too_few() });
        }
        if !plan.may_announce(config) {
            let need = if plan.quorate { "copies on three machines" } else { "a quorum" };
            out.notice(format!(
                "going on with {} of {} hosts; commits need {need}, and are not announced until more return",
                plan.members.len(),
                config.hosts()
            ));
        }
        self.suspect = self.suspect.filter(|suspect| suspect.time >= plan.start());
        plan.caution = self.suspect.map(|suspect| suspect.caution(plan.start()));
        let seats = here.reports.iter().filter_map(|(&host, report)| {
            Some(Seat { host, incarnation: self.followers[&host].incarnation, ports: report.ports? })
        });
        let mut epoch = Running::new(plan, here.sitting_council(), seats.collect(), now, config);
        epoch.claim(config, out);
        for (&host, follower) in &mut self.followers {
            if epoch.plan.rank_of(host).is_none() && !is_spared(host) && follower.benched_until <= now {
                follower.offences += 1;
                follower.bench(now, config);
            }
        }
        self.bequeathed = 0;
        self.enter(Phase::Running(Box::new(epoch)));
        None
    }

    fn supervise(&mut self, now: Duration, config: &Config, out: &mut Outbox) -> Option<Ending> {
        let Phase::Running(epoch) = &mut self.phase else { return None };
        let plan = epoch.plan.clone();
        let mut works = Vec::with_capacity(plan.members.len());
        for host in plan.members.iter().map(|share| share.host) {
            let trouble = match self.followers.get(&host).map(|follower| &follower.status) {
                Some(Status::Present(round, _)) if *round == plan.round => continue,
                Some(Status::Working(round, work)) if *round == plan.round => {
                    works.push(work);
                    let Some(trouble) = &work.trouble else { continue };
                    trouble.clone()
                }
                Some(_) => Trouble::Mishap("it restarted, or lost touch".into()),
                None => Trouble::Mishap("it does not answer".into()),
            };
            return self.recover(now, &plan, host, trouble, config, out);
        }
        if works.len() < plan.members.len() {
            return None;
        }

        if epoch.is_routine() {
            let crews = epoch.of_crews(&works);
            let slow = self.relief.review(now, &plan, &crews);
            if !slow.is_empty() {
                out.announce(Announcement::Moving(Move::Relieve(slow)));
                epoch.departure.leave_slow_hosts(now);
            } else if let Some(profile) = epoch.departure.leave_if_uneven(now, &crews, &plan, config) {
                out.announce(Announcement::Moving(Move::Uneven));
                self.profile = Some(Arc::new(profile));
            }
        }

        // Newcomers wait for a checkpoint, so that a host that comes and goes can't stop all progress.
        let is_wanted = |host| !self.relief.spares(host) || !plan.may_announce(config);
        let admitting = now - self.last_arrival >= config.timing.lull
            && self.followers.iter().any(|(&host, follower)| {
                follower.benched_until <= now && plan.rank_of(host).is_none() && is_wanted(host)
            });
        let is_moving = epoch.departure.is_planned();
        match epoch.step(now, &works, config, out) {
            Step::None if epoch.departure.is_due(now) => self.call_roll_to_move(now, out),
            Step::None => {
                let soon = config.checkpoint_every.min(config.timing.lull);
                if epoch.pace(now, self.last_commit, if admitting { soon } else { config.checkpoint_every }) {
                    let is_awaited = admitting || is_moving || plan.may_announce(config);
                    out.act(Action::Cut { is_awaited, after: epoch.cut });
                }
            }
            Step::Changed => self.has_news = true,
            Step::Stranded if admitting => self.call_roll(now, out),
            Step::Stranded if now - epoch.began < config.timing.solitude => {}
            Step::Stranded => {
                return Some(Ending::Failed("too few hosts are left to commit the time to stop at".into()));
            }
            Step::Failed(why) => return Some(Ending::Failed(why)),
            Step::Settled(settled) => {
                let commit = settled.commit;
                (self.settled, self.has_news, self.last_commit) = (Some(settled), true, now);
                (self.faults, self.kills, self.has_judged) = (0, 0, false);
                if Some(commit.time()) == config.until {
                    return Some(Ending::Reached(commit));
                }
                if admitting || plan.caution.is_some_and(|caution| commit.time() >= caution.until) {
                    self.call_roll(now, out);
                } else if is_moving {
                    self.call_roll_to_move(now, out);
                } else if self.relief.recall(now) {
                    out.announce(Announcement::Moving(Move::Recall));
                    self.call_roll_to_move(now, out);
                }
            }
        }
        None
    }

    fn recover(
        &mut self,
        now: Duration,
        plan: &Plan,
        host: HostId,
        trouble: Trouble,
        config: &Config,
        out: &mut Outbox,
    ) -> Option<Ending> {
        let why = match trouble {
            Trouble::Mishap(why) => why,
            Trouble::Fault(why) => {
                self.faults += 1;
                if self.faults == FAULT_LIMIT {
                    return Some(Ending::Failed(format!("{host}: {why}, {FAULT_LIMIT} times running")));
                }
                self.judge(now, &[host], config);
                why
            }
            Trouble::Killed(why) => {
                self.kills += 1;
                if self.kills == KILL_LIMIT {
                    return Some(Ending::Failed(format!("{host}: {why}, again and again; is memory short?")));
                }
                why
            }
            Trouble::Unreachable(peer) => {
                self.judge(now, &[host, peer], config);
                format!("it can't reach {peer}")
            }
            Trouble::Runaway { time, diagnostic } => {
                if plan.caution.is_some() && time == plan.start() {
                    out.act(Action::Convict(diagnostic));
                    self.enter(Phase::Convicting(plan.round));
                    return None;
                }
                self.suspect = Some(Suspect { time, repeated: plan.caution.is_some() });
                format!("a handler ran away at {time}, which will be passed without speculation")
            }
        };
        out.notice(format!("recovering, because of {host}: {why}"));
        self.call_roll(now, out);
        None
    }

    /// A host that answers the leader may still spoil every epoch: it can't reach some peer, say. From
    /// the second such failure on, the party that has been in more of them sits out.
    fn judge(&mut self, now: Duration, parties: &[HostId], config: &Config) {
        if !parties.iter().all(|party| self.leads(*party)) {
            return;
        }
        let is_first = !std::mem::replace(&mut self.has_judged, true);
        let others =
            self.followers.iter_mut().filter(|(host, _)| parties.contains(host) && **host != config.me);
        let counted = others.map(|(_, follower)| {
            follower.offences += 1;
            follower
        });
        if let Some(culprit) = counted.max_by_key(|follower| follower.offences).filter(|_| !is_first) {
            culprit.bench(now, config);
        }
    }
}

impl Follower {
    fn bench(&mut self, now: Duration, config: &Config) {
        self.benched_until = now + config.timing.patience * (1 << self.offences.min(8));
    }
}

impl Suspect {
    fn caution(self, start: Time) -> Caution {
        let stop_short = self.repeated && start < self.time;
        Caution { until: if stop_short { self.time } else { self.time + Time(1) } }
    }
}
