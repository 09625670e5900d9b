//! The leader: it keeps track of its followers, and meets every failure with a new roll call.

use std::sync::Arc;
use std::time::Duration;

use warpsim_engine::Profile;

use crate::epoch::{Running, Step};
use crate::followers::Followers;
use crate::inquest::{Finding, Inquest};
use crate::message::{Duty, Orders, Outbox, Settled};
use crate::relief::{Legacy, Relief};
use crate::roll_call::{Attendance, Decision, RollCall};
use crate::{Action, Announcement, Config, Ending, Entry, HostId, Input, Move, Plan, Seat, Trouble};

pub(crate) struct Leader {
    pub followers: Followers,
    phase: Phase,
    settled: Option<Settled>,
    last_commit: Duration,
    registered: Option<Entry>,
    inquest: Inquest,
    relief: Relief,
    /// The load that work was last moved for.
    profile: Option<Arc<Profile>>,
    /// How many hosts the leader before this one has sent over to work.
    bequeathed: usize,
    /// Whether followers have yet to be sent a change of orders.
    pub has_news: bool,
}

enum Phase {
    Calling(RollCall),
    Running(Box<Running>),
}

impl Leader {
    pub fn new(now: Duration, out: &mut Outbox) -> Self {
        Self {
            followers: Followers::new(now),
            phase: Phase::Calling(RollCall::new(now, out)),
            settled: None,
            last_commit: now,
            registered: None,
            inquest: Inquest::default(),
            relief: Relief::default(),
            profile: None,
            bequeathed: 0,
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
        let fit = Vec::from_iter(self.followers.hosts().filter(|&host| !self.relief.spares(host)));
        let heir = fit.iter().min_by_key(|&&host| self.followers[host].offences)?;
        Some((*heir, self.relief.bequeath(fit.len())))
    }

    pub fn forget_the_silent(&mut self, now: Duration, silence: Duration, out: &mut Outbox) {
        for (host, follower) in self.followers.take_the_silent(now, silence) {
            if let Phase::Running(epoch) = &self.phase
                && epoch.plan.crews().any(|share| share.host == host)
                && self.relief.lapse(
                    now,
                    (host, follower.incarnation),
                    epoch.plan.crews().count(),
                    self.followers.works(),
                )
            {
                out.announce(Announcement::Moving(Move::Relieve(vec![host])));
            }
        }
    }

    pub fn orders(&self, host: HostId) -> Orders {
        let (round, duty, council) = match &self.phase {
            Phase::Calling(call) => (call.round, Duty::AnswerRollCall, None),
            Phase::Running(epoch) => {
                (epoch.plan.round, epoch.duty(host, &self.followers[host].status), epoch.council.clone())
            }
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
        let (reports, awaited) = self.followers.answers_to(call, now, config);
        let (quiet, registered) = (now - self.followers.last_arrival, self.registered.as_ref());
        let fit = reports.keys().filter(|&&host| !is_spared(host)).count();
        if !awaited.iter().all(|&host| is_spared(host)) || fit < self.bequeathed && quiet < config.timing.lull
        {
            return None;
        }
        let here = Attendance { reports, quiet, registered };
        let mut plan = match call.decide(now, &here, config, out) {
            Decision::Wait => return None,
            Decision::GiveUp(why) => return Some(Ending::Failed(why)),
            Decision::Go(plan) => *plan,
        };
        // Slow hosts are waited for only if they are needed.
        if !awaited.is_empty() && (plan.lost().is_some() || !plan.may_announce(config)) {
            return None;
        }
        plan.spare(self.relief.resting().filter(|&host| is_spared(host)).collect(), config);
        (plan.profile, plan.caution) = (self.profile.clone(), self.inquest.caution(plan.start()));
        let seats = here.reports.iter().filter_map(|(&host, report)| {
            Some(Seat { host, incarnation: self.followers[host].incarnation, ports: report.ports? })
        });
        let epoch = Running::new(plan, here.sitting_council(), seats.collect(), now, config);
        self.open(epoch, now, config, out);
        None
    }

    fn open(&mut self, mut epoch: Running, now: Duration, config: &Config, out: &mut Outbox) {
        let plan = &epoch.plan;
        if !plan.may_announce(config) {
            let need = if plan.quorate { "copies on three machines" } else { "a quorum" };
            out.notice(format!(
                "going on with {} of {} hosts; commits need {need}, and are not announced until more return",
                plan.members.len(),
                config.hosts()
            ));
        }
        let is_absent = |host| plan.rank_of(host).is_none() && !plan.relieved.contains(&host);
        self.followers.bench_the_absent(now, is_absent, config);
        epoch.claim(config, out);
        self.bequeathed = 0;
        self.enter(Phase::Running(Box::new(epoch)));
    }

    fn supervise(&mut self, now: Duration, config: &Config, out: &mut Outbox) -> Option<Ending> {
        let Phase::Running(epoch) = &mut self.phase else { return None };
        let plan = epoch.plan.clone();
        let works = match self.followers.works_in(&plan) {
            Ok(works) => works?,
            Err((host, trouble)) => return self.recover(now, &plan, host, trouble, config, out),
        };

        if let Some(profile) = epoch.consider_moving(now, &works, &mut self.relief, config, out) {
            self.profile = Some(Arc::new(profile));
        }

        // Newcomers wait for a checkpoint, so that a host that comes and goes can't stop all progress.
        let is_wanted = |host| !self.relief.spares(host) || !plan.may_announce(config);
        let admitting = now - self.followers.last_arrival >= config.timing.lull
            && self.followers.eligible(now).any(|(host, _)| plan.rank_of(host).is_none() && is_wanted(host));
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
            Step::Stranded if self.followers.pardon(now) => self.call_roll(now, out),
            Step::Stranded => {
                return Some(Ending::Failed("too few hosts are left to commit the time to stop at".into()));
            }
            Step::Failed(why) => return Some(Ending::Failed(why)),
            Step::Settled(settled) => {
                let commit = settled.commit.clone();
                self.note_commit(now, settled);
                if Some(commit.time()) == plan.stop(config.until) {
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

    fn note_commit(&mut self, now: Duration, settled: Settled) {
        (self.settled, self.has_news, self.last_commit) = (Some(settled), true, now);
        self.followers.has_judged = false;
        self.inquest.note_commit();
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
        match self.inquest.examine(plan, host, trouble) {
            Finding::GiveUp(why) => return Some(Ending::Failed(why)),
            Finding::Recover { why, parties } => {
                self.followers.judge(now, &parties, config);
                out.notice(format!("recovering, because of {host}: {why}"));
                self.call_roll(now, out);
            }
        }
        None
    }
}
