//! The leader: it keeps track of its followers, and meets every failure with a view change.

mod blame;
mod departures;
mod orders;
mod supervision;
mod view_change;
mod waiting;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use warpsim_balance::Sharing;
use warpsim_catalog::{EpochId, PieceLocation};
use warpsim_partition::Scaling;

use crate::authority::{HoldupNotice, Session};
use crate::context::Context;
use crate::epoch::{Epoch, Quorum};
use crate::followers::{Follower, Followers};
use crate::keeper::Keeper;
use crate::leader::view_change::ViewChange;
use crate::leader::waiting::WaitNotice;
use crate::lease::Lease;
use crate::message::{Activity, Status, Term, WorkLimit};
use crate::parts::Assembly;
use crate::reach::Answers;
use crate::sickness::eviction::{Evictions, max_outliers};
use crate::sickness::failure_policy::FailurePolicy;
use crate::sickness::lapses::Lapses;
use crate::sickness::suspects::Suspects;
use crate::succession::{self, Calls};
use crate::{Action, Config, Ending, HostId, Input, Plan, timeouts};

pub(crate) struct Leader {
    pub followers: Followers,
    pub answers: Answers,
    pub calls: Calls,
    pub evictions: Evictions,
    suspects: Suspects,
    is_experienced: bool,
    lapses: Lapses,
    needs_paused_hosts: bool,
    phase: Phase,
    authority: Session,
    /// That of its last epoch which could print lines.
    term: Option<Term>,
    /// The hosts that are to have a heartbeat at once: they ask for a lease, have new copies to make, or have not been called yet.
    pub to_tell: BTreeSet<HostId>,
    /// Those that it has been waiting for, and that are to be [probed](crate::silence).
    pub overdue: Vec<HostId>,
    policy: FailurePolicy,
    /// How the next epoch is to share the work, unless it is the first.
    sharing: Option<Arc<Sharing>>,
    untold_limit: Option<WorkLimit>,
    /// What a checkpoint cost in its last epoch.
    checkpoint_cost: Option<Duration>,
    next_review: Duration,
    wait_notice: WaitNotice,
    holdup_notice: HoldupNotice,
}

enum Phase {
    ViewChange(Box<ViewChange>),
    Epoch(Box<Epoch>),
}

impl Leader {
    pub fn new(cx: &mut Context) -> Self {
        let (mut evictions, order) =
            (cx.me.evictions.clone(), succession::order(cx.config, &cx.me.evictions));
        evictions.forgive(cx.config.me);
        let mut sharing = cx.me.plan.as_ref().map(|plan| plan.sharing.clone());
        if let Some(sharing) = sharing.as_mut().filter(|_| cx.me.orders.most_working.is_some()) {
            Arc::make_mut(sharing).most_working = cx.me.orders.most_working;
        }
        Self {
            followers: Followers::new(),
            answers: Answers::default(),
            calls: Calls::new(order, cx.config.me, cx.now + cx.me.suspicion(cx.config)),
            evictions,
            suspects: Suspects::default(),
            is_experienced: cx.me.plan.is_some(),
            lapses: Lapses::default(),
            needs_paused_hosts: false,
            phase: Phase::ViewChange(ViewChange::new(false, cx).into()),
            authority: Session::new(cx),
            term: None,
            to_tell: BTreeSet::new(),
            overdue: Vec::new(),
            holdup_notice: HoldupNotice::default(),
            policy: FailurePolicy::new(cx.me.orders.failure_counts.clone()),
            sharing,
            untold_limit: cx.me.orders.untold_limit,
            checkpoint_cost: None,
            next_review: cx.now,
            wait_notice: WaitNotice::default(),
        }
    }

    /// Whether this host has been evicted and its epoch is over, so that another is to lead.
    pub fn has_resigned(&self, config: &Config) -> bool {
        self.evictions.contains(config.me) && matches!(self.phase, Phase::ViewChange(_))
    }

    /// Whether the hosts of its epoch let it print lines.
    pub fn has_lease(&self, lease: &Lease, config: &Config) -> bool {
        matches!(&self.phase, Phase::Epoch(epoch) if lease.is_granted_by_most(epoch.attendance.hosts(), config))
    }

    /// Whether any host has a line to print.
    pub fn awaits_lines(&self) -> bool {
        matches!(&self.phase, Phase::Epoch(epoch) if epoch.awaits_lines())
    }

    /// Where the rows are that this epoch has inherited, if it is under way.
    pub fn inherited_rows(&self, of: EpochId) -> Option<Vec<PieceLocation>> {
        let Phase::Epoch(epoch) = &self.phase else { return None };
        (epoch.plan.epoch == of).then(|| epoch.keeper.inherited_rows(&epoch.plan))
    }

    /// What [`Config::size`] is to be. It falls only at a commit, when no host that has gone can still print.
    pub fn size(&self, config: &Config) -> usize {
        let size =
            config.host_count() + self.followers.keys().filter(|&&host| !config.is_voter(host)).count();
        if matches!(&self.phase, Phase::Epoch(epoch) if epoch.committed.is_some() && epoch.have_all_printed())
        {
            size
        } else {
            size.max(config.size)
        }
    }

    /// Whether a status shows that this leader or its sender had given up on a host that was running.
    pub fn had_lost_touch(&self, sender: (HostId, u64), status: &Status) -> bool {
        self.lapses.had_lost_touch(sender, status.interruptions, !self.followers.contains_key(&sender.0))
    }

    /// Returns whether the host needs a heartbeat at once: it is a new follower, or a report or a plan is on its way.
    pub fn note_status(
        &mut self,
        now: Duration,
        host: HostId,
        incarnation: u64,
        status: Status,
        config: &Config,
    ) -> bool {
        self.answers.note(now, host);
        self.calls.call(host);
        let known = self.followers.remove(&host).filter(|follower| follower.incarnation == incarnation);
        self.lapses.note(now, (host, incarnation), status.interruptions, known.is_none(), config);
        let (mut is_due, arrived) = (known.is_none(), known.as_ref().map_or(now, |known| known.arrived));
        self.authority.note_status(now, host, &status);
        let requests = |status: &Status| match &status.activity {
            Activity::Working(_, work) => work.lease_requests,
            _ => 0,
        };
        if known.as_ref().is_some_and(|known| requests(&known.status) < requests(&status)) {
            self.to_tell.insert(host);
        }
        let mut report = Assembly::default();
        if let Activity::Listed(_, part, _) = &status.activity {
            if let Some(known) = known {
                (is_due, report) = (known.status.activity != status.activity, known.report);
            }
            report.add(part);
        }
        self.followers.insert(host, Follower { incarnation, status, report, arrived, heard: now });
        is_due
    }

    /// Judges the epoch afresh, since the roster has changed, or two hosts have turned out to share a machine. It is ended if only
    /// a new plan would let its hosts commit.
    pub fn note_hosts_changed(&mut self, cx: &mut Context) {
        let Phase::Epoch(epoch) = &mut self.phase else { return };
        let (could_commit, quorum) =
            (epoch.is_durable(), Quorum::of(&epoch.plan, epoch.attendance.hosts(), cx.config));
        // What an epoch may do is settled with the other leaders as it begins, so it never grows.
        epoch.quorum = epoch.quorum.min(quorum);
        match (could_commit, cx.config.can_commit(epoch.attendance.hosts())) {
            (false, true) => self.change_view(true, cx),
            (true, true) if !epoch.is_durable() => epoch.end_at_next_checkpoint(cx.now),
            (true, false) => say_too_few(cx.config.votes(epoch.attendance.hosts()), cx),
            _ => {}
        }
    }

    /// Takes note of an answer from the shared store or from etcd.
    pub fn handle(&mut self, input: Input, cx: &mut Context) {
        match (input, &mut self.phase) {
            (Input::StoreListed(of, store, run, found), Phase::ViewChange(view)) if of == view.epoch => {
                view.store = Some(self.authority.store.hear_listing(store, run, found))
            }
            (Input::StoreMarked(mark, marks), _) => self.authority.store.hear_answer(mark, marks, cx),
            (Input::Proposed(request, answer), _) => self.authority.own.hear_answer(request, answer, cx),
            _ => {}
        }
    }

    /// Does whatever is now possible. It fails with the run's ending.
    pub fn advance(&mut self, cx: &mut Context) -> Result<(), Ending> {
        // Such a host follows no leader that lacks experience, so two that lacked it would never agree.
        self.is_experienced |= cx.me.is_most_stretched();
        let suspicion = cx.me.suspicion(cx.config);
        self.followers.retain(|&host, its| !cx.me.is_silent(host, cx.now, its.heard, suspicion));
        self.evictions.expire(cx.out.age, |host| Some(self.followers.get(&host)?.incarnation));
        self.to_tell.extend(self.calls.next(cx.now, self.answers.count() - 1, self.followers.len() - 1));
        self.leave_out_hung_disks(cx);
        // A review takes time for each host, so it is not made at every message.
        let is_review = cx.now >= self.next_review;
        if is_review {
            self.next_review =
                cx.now + timeouts::QUICK_HEARTBEAT.min(timeouts::heartbeat(cx.config.size) / 2);
            self.review(cx);
        }
        self.see_hosts_off(cx);
        let Phase::ViewChange(view) = &mut self.phase else { return self.supervise(is_review, cx) };
        if cx.config.shared_store
            && view.store.is_some()
            && let Some(former) = self.authority.store.names_to_seek(&self.followers)
        {
            view.store = None;
            cx.out.act(Action::ListStore(view.epoch, Some(former)));
        }
        if !self.evictions.contains(cx.config.me)
            && let Some(plan) =
                view.advance(&self.followers, &self.evictions, &self.authority, cx).map_err(Ending::Failed)?
            && view.check_until(&self.followers, &self.authority, cx).map_err(Ending::Refused)?
        {
            let store = view.store.take().unwrap_or_default();
            let keeper = Keeper::new(&plan, &store, &self.followers, &self.evictions, cx);
            self.start_epoch(plan, keeper, cx);
        }
        Ok(())
    }

    /// Says what the run is waiting for, and hands the lead over if this host can't reach etcd, its launcher or the other hosts.
    fn review(&mut self, cx: &mut Context) {
        let me = cx.config.me;
        let wait = match &self.phase {
            Phase::ViewChange(view) => view.wait(&self.followers, me),
            Phase::Epoch(epoch) => epoch.wait(&self.followers, cx),
        };
        let overdue = self.wait_notice.update(wait, cx);
        // If most hosts are slow to answer, they are busy, or this one is.
        if timeouts::are_many(cx.config.size) && overdue.len() * 2 < self.followers.len() {
            let is_quiet = |host: &HostId| {
                self.followers.get(host).is_some_and(|it| cx.now - it.heard >= timeouts::ANSWER)
            };
            self.overdue = overdue.into_iter().filter(is_quiet).collect();
        }
        if let Phase::Epoch(epoch) = &self.phase {
            let leases =
                || epoch.awaits_leases.then(|| "the leases of the hosts that are absent have run out".into());
            let until = self.authority.holdup();
            // An epoch that is still starting can't tell whether the wait is over.
            if until.is_some() || epoch.processes.is_some() {
                self.holdup_notice.update(until.or_else(leases).filter(|_| epoch.may_print()), cx);
            }
        }
        self.needs_paused_hosts = self.lacks_steady_hosts(cx.config);
        self.answers.review(cx);
        self.release_needed_hosts(cx);
        let why = if self.authority.own.fails_only_here(&self.followers) {
            "it can't reach etcd"
        } else if self.has_lost_launcher(cx) {
            "the launcher can't reach it"
        } else if let Some(wronged) = self.lapses.due_to_leader(cx.now, cx.config) {
            // So may those be that it does not hear now.
            let unheard = cx
                .config
                .hosts()
                .filter(|it| !self.followers.contains_key(it) && !self.evictions.contains(*it));
            [wronged, unheard.collect()].concat().into_iter().for_each(|host| self.evictions.forgive(host));
            "the other hosts keep losing touch with it"
        } else {
            return;
        };
        if !self.evictions.contains(me) {
            cx.out.announce(self.evictions.evict((me, cx.config.incarnation), why, cx.out.age));
            self.change_view(true, cx);
        }
    }

    /// Whether some hosts keep being [paused](crate::pauses), and the rest are too few to leave them out.
    fn lacks_steady_hosts(&self, config: &Config) -> bool {
        let steady = self.followers.keys().copied().filter(|&host| !self.lapses.keeps_pausing(host));
        config.hosts().any(|host| self.lapses.keeps_pausing(host))
            && (config.votes(steady.clone()) * 2 < config.host_count() || !config.can_commit(steady))
    }

    /// Whether the launcher hears a host that could lead, and not this one.
    fn has_lost_launcher(&self, cx: &Context) -> bool {
        let could_lead = |host| cx.config.is_voter(host) && !self.evictions.contains(host);
        let is_heard = |it: &Follower| {
            it.status.has_steady_login && cx.now - it.heard <= timeouts::heartbeat(cx.config.size)
        };
        cx.me.login.is_lost(cx.now, cx.config.size, cx.me.crowding.own())
            && self.followers.iter().any(|(&host, it)| is_heard(it) && could_lead(host))
    }

    fn change_view(&mut self, is_move: bool, cx: &mut Context) {
        if let Phase::Epoch(epoch) = &self.phase {
            self.checkpoint_cost = epoch.measured_cost();
        }
        self.phase = Phase::ViewChange(ViewChange::new(is_move, cx).into());
    }

    fn first_sharing(&mut self, plan: &Plan, cx: &Context) -> Arc<Sharing> {
        let Config { most_working, layout, outlook, .. } = cx.config;
        let (all, most) = (cx.config.host_count(), *most_working);
        let (most, limit) = match most.min(all - plan.contended_count()) {
            // A run that has work for all listed hosts has some for any that join.
            hosts if hosts == all => (usize::MAX, None),
            hosts if hosts < most => (hosts, Some(WorkLimit::StolenTime)),
            hosts if hosts == Scaling::new(layout, None).pieces => (hosts, Some(WorkLimit::Parts)),
            hosts => (hosts, Some(WorkLimit::Network)),
        };
        self.untold_limit = limit;
        Sharing::among(most, cx.out.lease.round_trip).expecting(outlook).into()
    }

    fn start_epoch(&mut self, mut plan: Plan, keeper: Keeper, cx: &mut Context) {
        // If commits need the hosts that were too slow, or they may have a lost checkpoint, or they are many, they are
        // admitted as soon as they have listed their disks.
        let can_spare =
            cx.config.can_commit(plan.members.iter().map(|member| member.host)) && plan.lost().is_none();
        for (&host, follower) in self.followers.iter().filter(|(host, _)| plan.member(**host).is_none()) {
            let may_evict = can_spare && self.evictions.has_room_for(1, self.followers.len());
            if may_evict && follower.report.value().is_none() && !self.evictions.contains(host) {
                let offender = (host, follower.incarnation);
                cx.out.announce(self.evictions.evict(offender, "its disk does not answer", cx.out.age));
            }
        }
        if let Some(Plan { epoch, members: last, .. }) = cx.me.plan.as_deref() {
            let silent =
                Vec::from_iter(last.iter().filter(|it| {
                    !self.followers.contains_key(&it.host) && !self.evictions.contains(it.host)
                }));
            for member in silent.iter().filter(|_| silent.len() <= max_outliers(last.len())) {
                let offender = (member.host, member.incarnation);
                if let Some(eviction) = self.evictions.note_silence(offender, *epoch, last.len(), cx.out.age)
                {
                    cx.out.announce(eviction);
                }
            }
        }
        plan.evicted = self.evictions.evicted();
        plan.sharing = self.sharing.clone().unwrap_or_else(|| self.first_sharing(&plan, cx));
        plan.set_spares_aside(cx.config.may_resize);
        plan.sharing =
            self.sharing.insert(plan.sharing.settled(&cx.config.layout, &plan.workers()).into()).clone();
        plan.assign_replicas(cx.config.shared_store);
        plan.conservative_until = self.policy.conservative_until(plan.start());
        let members = cx.config.votes(plan.members.iter().map(|it| it.host));
        let outsiders = cx.out.lease.left_to_outsiders(&plan);
        let mut epoch = Epoch::new(cx.now, plan, keeper, cx.config);
        epoch.inherited_cost = self.checkpoint_cost;
        if cx.config.needs_leases() {
            epoch.await_leases(cx.now + outsiders);
        }
        if epoch.may_print() {
            let heard = self.followers.values().map(|follower| follower.status.term);
            let last = heard.chain(self.term.map(|term| term.number)).max().unwrap_or(0);
            self.term =
                Some(Term { has_majority: cx.config.is_majority(members), number: last.saturating_add(1) });
        }
        if !epoch.is_durable() {
            say_too_few(members, cx);
        }
        epoch.note_receipts(&self.followers);
        self.phase = Phase::Epoch(Box::new(epoch));
    }
}

fn say_too_few(members: usize, cx: &mut Context) {
    let need = match cx.config.authority.needs_majority() && !cx.config.is_majority(members) {
        true => "most of the hosts",
        false => "copies on three machines, and in two racks if there are several",
    };
    cx.out.notice(format!(
        "going on with {members} of {} hosts; commits need {need}, and are not announced until more hosts return. If one is \
         gone for good, remove its line from the hosts file",
        cx.config.host_count()
    ));
}
