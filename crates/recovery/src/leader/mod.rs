//! The leader: it keeps track of its followers, and meets every failure with a view change.

pub(crate) mod attendance;
mod departures;
pub(crate) mod epoch;
pub(crate) mod followers;
mod migration;
pub(crate) mod slowdown;
mod spares;
mod view_change;
mod waiting;

use std::collections::BTreeSet;
use std::mem::discriminant;
use std::sync::Arc;
use std::time::Duration;

use warpsim_balance::Sharing;
use warpsim_catalog::CommitDelta;
use warpsim_engine::Scaling;

use crate::authority::{HoldupNotice, Session, Step};
use crate::context::Context;
use crate::leader::epoch::{Epoch, Migration, Startup};
use crate::leader::followers::{Follower, Followers};
use crate::leader::view_change::ViewChange;
use crate::leader::waiting::WaitNotice;
use crate::lease::Lease;
use crate::message::{Activity, Claim, Heartbeat, Orders, Participation, Stage, Status, Term};
use crate::parts::Assembly;
use crate::sickness::eviction::{Evictions, Offender, max_outliers};
use crate::sickness::failure_policy::{FailureCounts, FailurePolicy};
use crate::sickness::lapses::Lapses;
use crate::sickness::reach::Answers;
use crate::sickness::suspects::Suspects;
use crate::{AuthorityKind, Config, Ending, Failure, HostId, Input, Plan, timeouts};

/// After this many epochs in a row have been blamed on hosts, all suspects are left out even if commits then stop.
const MOST_TRIES: u32 = 4;

pub(crate) struct Leader {
    pub followers: Followers,
    pub answers: Answers,
    pub evictions: Evictions,
    suspects: Suspects,
    is_experienced: bool,
    lapses: Lapses,
    phase: Phase,
    authority: Session,
    /// That of its last epoch which could print lines.
    term: Option<Term>,
    /// The followers that have asked for a lease since the last heartbeat.
    pub lease_requests: BTreeSet<HostId>,
    /// Those that it has been waiting for, and that are to be [probed](crate::silence).
    pub overdue: Vec<HostId>,
    policy: FailurePolicy,
    /// How the next epoch is to share the work, unless it is the first.
    sharing: Option<Arc<Sharing>>,
    /// What a checkpoint cost in its last epoch.
    checkpoint_cost: Option<Duration>,
    next_review: Duration,
    wait_notice: WaitNotice,
    holdup_notice: HoldupNotice,
}

enum Phase {
    ViewChange(ViewChange),
    Epoch(Box<Epoch>),
}

impl Leader {
    pub fn new(cx: &mut Context) -> Self {
        let mut evictions = cx.me.evictions.clone();
        evictions.forgive(cx.config.me);
        Self {
            followers: Followers::new(),
            answers: Answers::default(),
            evictions,
            suspects: Suspects::default(),
            is_experienced: cx.me.plan.is_some() || cx.me.is_most_stretched(),
            lapses: Lapses::default(),
            phase: Phase::ViewChange(ViewChange::new(false, cx)),
            authority: Session::new(cx),
            term: None,
            lease_requests: BTreeSet::new(),
            overdue: Vec::new(),
            holdup_notice: HoldupNotice::default(),
            policy: FailurePolicy::new(cx.me.failure_counts.clone()),
            sharing: cx.me.plan.as_ref().map(|plan| plan.sharing.clone()),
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

    pub fn claim(&self, config: &Config) -> Claim {
        let granted =
            self.authority.etcd.state.as_ref().filter(|state| state.members.first() == Some(&config.me));
        let term = match config.authority {
            AuthorityKind::Etcd => granted.map(|state| Term { has_majority: true, number: state.number }),
            _ => self.term,
        };
        Claim { term, is_experienced: self.is_experienced }
    }

    pub fn orders(&self, now: Duration, config: &Config) -> Orders {
        let common = Orders {
            claim: self.claim(config),
            reach: self.answers.reach,
            probe_etcd: self.authority.etcd.has_long_failed(now),
            evictions: self.evictions.digest(),
            penalty: self.evictions.penalty(config.me),
            failure_counts: self.policy.failure_counts.clone(),
            ..Orders::default()
        };
        match &self.phase {
            Phase::ViewChange(view) => Orders { epoch: view.epoch, ..common },
            Phase::Epoch(epoch) => Orders {
                epoch: epoch.plan.epoch,
                stage: if epoch.roster().is_some() { Stage::Running } else { Stage::Starting },
                may_begin: epoch.startup != Startup::SendingPlan,
                is_relayed: epoch.is_relayed(now),
                latest: epoch.standing.latest(),
                may_print: epoch.standing.latest().is_some()
                    && !epoch.lacks_etcd_lease
                    && !epoch.lacks_store_lease,
                lease_requests: epoch.lease_requests.0,
                to_record: epoch.recording.as_ref().map(|commit| commit.checkpoint),
                to_announce: epoch
                    .committed
                    .as_ref()
                    .map(|commit| CommitDelta { pieces: Vec::new(), ..*commit }),
                ..common
            },
        }
    }

    pub fn heartbeat(&self, orders: Orders, to: HostId, config: &Config) -> Heartbeat {
        let report = self.followers.get(&to).map(|follower| follower.report.receipt()).unwrap_or_default();
        let hears_receiver = self.answers.contains(to);
        let lacks_evictions =
            self.followers.get(&to).is_some_and(|it| it.status.evictions != orders.evictions);
        let evictions = (lacks_evictions || self.evictions.are_few()).then(|| self.evictions.clone());
        let mut heartbeat = Heartbeat {
            orders,
            evictions,
            to_record: None,
            size: config.size,
            hears_receiver,
            participation: Participation::None,
            report,
            plan: None,
            roster: None,
            retention: None,
        };
        if let (Phase::Epoch(epoch), Some(follower)) = (&self.phase, self.followers.get(&to)) {
            (heartbeat.retention, heartbeat.participation) =
                (epoch.retention, epoch.attendance.participation(to));
            let is_relayed = heartbeat.orders.is_relayed && epoch.plan.has_relay_for(to);
            match &follower.status.activity {
                Activity::Listed(.., receipt) if heartbeat.participation != Participation::None => {
                    heartbeat.plan = (!is_relayed).then(|| epoch.part_after(*receipt))
                }
                Activity::Working(_, work) => {
                    heartbeat.roster = epoch.roster().cloned().filter(|_| !work.has_roster && !is_relayed);
                    heartbeat.to_record =
                        epoch.recording.as_ref().filter(|it| work.recorded != Some(it.checkpoint)).cloned();
                }
                _ => {}
            }
        }
        heartbeat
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
        let known = self.followers.remove(&host).filter(|follower| follower.incarnation == incarnation);
        self.lapses.note(now, (host, incarnation), status.interruptions, known.is_none(), config);
        let (mut is_due, arrived) = (known.is_none(), known.as_ref().map_or(now, |known| known.arrived));
        self.authority.note_status(now, host, &status);
        let requests = |status: &Status| match &status.activity {
            Activity::Working(_, work) => work.lease_requests,
            _ => 0,
        };
        if known.as_ref().is_some_and(|known| requests(&known.status) < requests(&status)) {
            self.lease_requests.insert(host);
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

    /// Takes note of an answer from the shared store or from etcd.
    pub fn handle(&mut self, input: Input, cx: &mut Context) {
        match (input, &mut self.phase) {
            (Input::StoreListed(of, mut store, run, found), Phase::ViewChange(view)) if of == view.epoch => {
                store.recorded = store.recorded.max(self.authority.store.latest_mark());
                (self.authority.store.run, self.authority.store.found) = (run, found);
                view.store = Some(store)
            }
            (Input::StoreMarked(mark, marks), _) => self.authority.store.hear_answer(mark, marks, cx),
            (Input::Proposed(request, answer), _) => self.authority.etcd.hear_answer(request, answer, cx),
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
        self.leave_out_hung_disks(cx);
        // A review takes time for each host, so it is not made at every message.
        let is_review = cx.now >= self.next_review;
        if is_review {
            self.next_review =
                cx.now + timeouts::QUICK_HEARTBEAT.min(timeouts::heartbeat(cx.config.size) / 2);
            self.review(cx);
        }
        self.see_hosts_off(is_review, cx);
        let Phase::ViewChange(view) = &mut self.phase else { return self.supervise(is_review, cx) };
        if !self.evictions.contains(cx.config.me)
            && let Some(plan) =
                view.advance(&self.followers, &self.evictions, &self.authority, cx).map_err(Ending::Failed)?
            && view.check_until(&self.followers, &self.authority, cx).map_err(Ending::Refused)?
        {
            self.start_epoch(plan, cx);
        }
        Ok(())
    }

    /// Quarantines the hosts whose disks hang, this one included, for as long as they do. If most disks are silent,
    /// they are probably one, and the run can only wait for it.
    fn leave_out_hung_disks(&mut self, cx: &mut Context) {
        let silent_for = |span| self.followers.iter().filter(move |(_, it)| it.status.disk_silence >= span);
        if silent_for(timeouts::DISK_HANG).next().is_none()
            || silent_for(timeouts::DISK_HANG / 2).count() * 2 > self.followers.len()
        {
            return;
        }
        // A disk that commits can't do without may be merely slow, and is given longer each time.
        let answering = self.followers.iter().filter(|(_, it)| it.status.disk_silence < timeouts::DISK_HANG);
        let stretch =
            if cx.config.can_commit(answering.map(|(&host, _)| host)) { 1 } else { cx.me.stretch() };
        let hung = silent_for(timeouts::DISK_HANG * stretch).map(|(&host, it)| (host, it.incarnation));
        let hung = Vec::from_iter(hung);
        for (host, incarnation) in hung {
            self.evictions.quarantine((host, incarnation), cx.out.age);
            if let Phase::Epoch(epoch) = &mut self.phase
                && epoch.attendance.counts(host)
                && !epoch.drop_spares(&[host], cx)
            {
                cx.out.notice(format!("recovering, because of {host}: its disk does not answer"));
                self.change_view(false, cx);
            }
        }
    }

    /// Says what the run is waiting for, and hands the lead over if this host can't reach etcd, or the other hosts.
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
            if until.is_some() || epoch.roster().is_some() {
                self.holdup_notice.update(until.or_else(leases).filter(|_| epoch.may_print()), cx);
            }
        }
        self.answers.review(cx);
        self.release_needed_hosts(cx);
        let why = if self.authority.etcd.fails_only_here(&self.followers) {
            "it can't reach etcd"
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

    /// Ends the long quarantines if commits have come to need those hosts. A new leader first lets the others find it.
    fn release_needed_hosts(&mut self, cx: &Context) {
        let has_led_for = self.followers.get(&cx.config.me).map(|me| cx.now - me.arrived);
        if !matches!(&self.phase, Phase::Epoch(epoch) if !epoch.is_durable())
            || has_led_for < Some(timeouts::suspicion(cx.config.size) * 2)
        {
            return;
        }
        let hosts = || self.followers.keys().copied();
        let free = || hosts().filter(|&host| !self.evictions.is_quarantined(host));
        let dispensable = Vec::from_iter(hosts().filter(|&host| self.evictions.is_dispensable(host)));
        if !cx.config.can_commit(free()) && cx.config.can_commit(free().chain(dispensable.iter().copied())) {
            dispensable.into_iter().for_each(|host| self.evictions.release(host, cx.out.age));
        }
    }

    fn change_view(&mut self, is_move: bool, cx: &mut Context) {
        if let Phase::Epoch(epoch) = &self.phase {
            self.checkpoint_cost = epoch.measured_cost();
        }
        self.phase = Phase::ViewChange(ViewChange::new(is_move, cx));
    }

    fn start_epoch(&mut self, mut plan: Plan, cx: &mut Context) {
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
        let uncontended = cx.config.host_count() - plan.contended_count();
        plan.sharing = self
            .sharing
            .get_or_insert_with(|| {
                // A run that has work for all listed hosts has some for any that join.
                let most = Some(cx.config.most_working.min(uncontended))
                    .filter(|&most| most < cx.config.host_count());
                Sharing::among(most.unwrap_or(usize::MAX), cx.me.round_trip).into()
            })
            .clone();
        plan.set_spares_aside(cx.config.may_resize);
        plan.sharing =
            self.sharing.insert(plan.sharing.settled(&cx.config.layout, &plan.workers()).into()).clone();
        plan.assign_replicas(cx.config.shared_store);
        plan.conservative_until = self.policy.conservative_until(plan.start());
        let (members, all) = (cx.config.votes(plan.members.iter().map(|it| it.host)), cx.config.host_count());
        if cx.me.plan.is_none() && plan.spares().next().is_some() {
            let (why, advice) = match uncontended < cx.config.most_working {
                true => ("the others lose a tenth of their processor time or more to other VMs", ""),
                false if plan.working().count() == Scaling::new(&cx.config.layout, None).pieces => {
                    ("the scenario has no more parts that are worth a host", "")
                }
                false => (
                    "more would make this scenario slower on this network",
                    ". Give --workers to use all of them",
                ),
            };
            cx.out.notice(format!(
                "{} of the {members} hosts get work, since {why}; the rest stand in for any that fail{advice}",
                plan.working().count()
            ));
        }
        let outsiders = cx.out.lease.left_to_outsiders(&plan);
        let mut epoch = Epoch::new(cx.now, plan, cx.config);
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
            let need = match cx.config.needs_majority() && !cx.config.is_majority(members) {
                true => "most of the hosts",
                false => "copies on three machines, and in two racks if there are several",
            };
            cx.out.notice(format!(
                "going on with {members} of {all} hosts; commits need {need}, and are not announced until more \
                 hosts return. If one is gone for good, remove its line from the hosts file"
            ));
        }
        epoch.note_receipts(&self.followers);
        self.phase = Phase::Epoch(Box::new(epoch));
    }

    fn supervise(&mut self, is_review: bool, cx: &mut Context) -> Result<(), Ending> {
        let Phase::Epoch(epoch) = &mut self.phase else { return Ok(()) };
        epoch.note_receipts(&self.followers);
        if epoch.failure.is_some() {
            return self.recover(cx);
        }
        epoch.invite_spares(&self.followers, &self.evictions, cx);
        match epoch.check_attendance(&self.followers, cx).map(|()| epoch.works(&self.followers)) {
            Err((host, failure)) => {
                // Once failures recur, several hosts may be sick, and one epoch is to show them all.
                let may_be_many = !self.evictions.is_empty()
                    && failure.is_sign_of_sickness()
                    && epoch.plan.members.len() > 4;
                let links_fail = epoch.began + cx.me.suspicion(cx.config) * timeouts::LINK_FACTOR;
                let from =
                    if let Failure::Unreachable(_) = failure { links_fail.max(cx.now) } else { cx.now };
                let due = if may_be_many { from + timeouts::suspicion(cx.config.size) } else { cx.now };
                epoch.failure = Some((host, failure, due));
                return self.recover(cx);
            }
            Ok(Some(works)) if epoch.advance(&works, &self.followers, cx).map_err(Ending::Failed)? => {
                self.policy.failure_counts = FailureCounts::default();
                self.evictions.note_checkpoint();
                if epoch.is_durable() {
                    self.suspects = Suspects::default();
                }
            }
            Ok(_) => {}
        }
        match self.authority.consult(epoch, &self.followers, cx) {
            Step::Nothing => {}
            // A commit is announced before the epoch that made it may be left.
            Step::Committed => return Ok(()),
            Step::Overtaken(time, place) => {
                let advice = match cx.config.authority {
                    AuthorityKind::Etcd | AuthorityKind::Store => {
                        " (if those were another run of this scenario, give this one a --run-name)"
                    }
                    _ => "",
                };
                cx.out.notice(format!(
                    "other hosts have committed {time}{place}, so these begin again to catch up{advice}"
                ));
                self.change_view(false, cx);
                return Ok(());
            }
        }
        if epoch.roster().is_some() {
            if is_review {
                epoch.consider_migration(&self.followers, &mut self.evictions, cx);
            }
            epoch.request_lease(cx);
            epoch.request_checkpoint(cx);
        }
        self.consider_leaving(cx)
    }

    /// Ends an epoch that has failed, once the other members have had time to report.
    fn recover(&mut self, cx: &mut Context) -> Result<(), Ending> {
        let Phase::Epoch(epoch) = &self.phase else { return Ok(()) };
        let has_lost_one = epoch.attendance.hosts().any(|host| !self.followers.contains_key(&host));
        let Some((host, failure, _)) =
            epoch.failure.clone().filter(|&(.., due)| cx.now >= due || has_lost_one)
        else {
            return Ok(());
        };
        let (id, hosts) = (epoch.plan.epoch, cx.config.host_count());
        let excused = cx.config.hosts().filter(|&host| self.evictions.is_quarantined(host)).count();
        let excused = excused.min((hosts - 1) / 2) as u32;
        let (why, first) =
            self.policy.examine(&epoch.plan, host, failure.clone(), excused).map_err(Ending::Failed)?;
        // Nobody is blamed if this host is alone, or if a suspect has fallen silent, since that already explains the
        // failure.
        let are_present = |suspects: &Vec<HostId>| suspects.iter().all(|it| self.followers.contains_key(it));
        if self.followers.len() > 1 && !first.is_empty() && are_present(&first) {
            let named = [first].into_iter().chain(like_failures(epoch, &failure, &self.followers, cx.config));
            let pairs = Vec::from_iter(named.filter(are_present).filter_map(|suspects| {
                let mut ends = suspects.into_iter().map(|host| (host, self.followers[&host].incarnation));
                ends.next().map(|reporter| [reporter, ends.next().unwrap_or(reporter)])
            }));
            self.policy.failure_counts.blamed = self.policy.failure_counts.blamed.saturating_add(1);
            let blamed = BTreeSet::from_iter(pairs.iter().flatten().copied());
            self.evictions.blame(blamed.iter().copied(), id, cx.out.age);
            if let Failure::Hung(_, waited, _) = failure {
                blamed.iter().for_each(|it| self.evictions.quarantine_after_hang(it.0, waited, cx.out.age));
            } else {
                self.leave_out_suspects(&pairs, cx);
            }
            // If nobody is left, the search begins again, since some may have been mended meanwhile.
            if self.followers.keys().all(|&host| self.evictions.is_quarantined(host)) {
                let others = self.followers.keys().filter(|&&host| host != cx.config.me);
                others.for_each(|&host| self.evictions.release(host, cx.out.age));
            }
        }
        cx.out.notice(format!("recovering, because of {host}: {why}"));
        self.change_view(false, cx);
        Ok(())
    }

    /// Quarantines the hosts that best explain this epoch's failures, of which the first ended it, and the earlier ones.
    fn leave_out_suspects(&mut self, pairs: &[[Offender; 2]], cx: &Context) {
        let Self { followers, evictions, suspects, policy, .. } = self;
        let (in_a_row, age) = (policy.failure_counts.blamed, cx.out.age);
        pairs.iter().for_each(|&pair| suspects.note(pair, cx.now));
        suspects.retain(|(host, its), _| followers.get(&host).is_some_and(|it| it.incarnation == its));
        let find_cover = |suspects: &Suspects| {
            let known = suspects.hosts();
            let is_free = |host: &HostId| known.contains(host) || !evictions.is_quarantined(*host);
            // If half of the hosts seem sick, the cause is more likely common to all.
            let can_spare = |cover: &BTreeSet<HostId>| {
                let rest = followers.keys().copied().filter(|host| is_free(host) && !cover.contains(host));
                cover.len() * 2 < cx.config.host_count() && cx.config.can_commit(rest)
            };
            let out = known.iter().copied().filter(|&host| evictions.is_quarantined(host)).collect();
            suspects.cover(out, |host| evictions.leadership_penalty(host).1, can_spare)
        };
        let cover = find_cover(suspects).or_else(|_| {
            suspects.retain(|_, at| cx.now - at < timeouts::EVIDENCE);
            find_cover(suspects)
        });
        let (is_spared, Ok(mut cover) | Err(mut cover)) = (cover.is_ok(), cover);
        let mut do_commits_need_them = !is_spared;
        if is_spared || in_a_row > MOST_TRIES {
            suspects.hosts().difference(&cover).for_each(|&host| evictions.release(host, age));
            // One earlier failure may have been chance.
            let latest = BTreeSet::from_iter(pairs.iter().flatten().map(|&(host, _)| host));
            cover.retain(|host| in_a_row > 2 || latest.contains(host));
        } else {
            cover.retain(|&host| pairs.iter().take(1).flatten().any(|end| end.0 == host));
            let rest =
                followers.keys().copied().filter(|it| !cover.contains(it) && !evictions.is_quarantined(*it));
            do_commits_need_them = !cx.config.can_commit(rest);
        }
        for host in cover {
            let offender = (host, followers[&host].incarnation);
            evictions.consider_quarantine(offender, in_a_row, do_commits_need_them, age);
        }
    }

    /// Ends the epoch if it has done what it was to do.
    fn consider_leaving(&mut self, cx: &mut Context) -> Result<(), Ending> {
        let Phase::Epoch(epoch) = &self.phase else { return Ok(()) };
        let stop = epoch.plan.stop(cx.config.until);
        // Ending prints that commit, which another start may have passed. A store is waited for longer than etcd.
        if let Some(commit) = epoch.committed.clone().filter(|commit| Some(commit.time()) == stop) {
            if epoch.have_all_printed() || !(epoch.lacks_store_lease || epoch.lacks_etcd_lease) {
                return Err(Ending::Reached(commit));
            } else if !epoch.lacks_etcd_lease {
                return Ok(());
            }
        }
        let is_at_stop = stop.is_some() && epoch.recorded_time() == stop;
        let [in_one_epoch, in_all] = timeouts::LAST_COMMIT;
        let waited = cx.now - cx.me.reached_stop_at.unwrap_or(cx.now);
        let is_overdue = is_at_stop && cx.now - epoch.recorded_at >= in_one_epoch || waited >= in_all;
        if is_overdue {
            let why = match (self.authority.etcd.failure(), self.authority.holdup()) {
                (Some(why), _) => format!("etcd does not answer: {why}"),
                (None, Some(what)) => format!("no commit is announced until {what}"),
                (None, None) => "too few hosts are left".into(),
            };
            return Err(Ending::Failed(format!(
                "the run reached --until, but can't commit it, because {why}"
            )));
        }
        // A checkpoint is announced before its epoch is left, unless the authority holds it up.
        let is_printing = epoch.committed.is_some() && !epoch.have_all_printed() && cx.config.shared_store;
        let is_settled =
            epoch.uncommitted(cx.config).is_none() && !is_printing || self.authority.holdup().is_some();
        let has_passed_runaway =
            epoch.plan.conservative_until.is_some_and(|until| Some(until) <= epoch.recorded_time());
        if is_settled && has_passed_runaway && !is_at_stop {
            self.change_view(false, cx);
        } else if let Some(Migration { decided, deadline, sharing }) = &epoch.migration
            && (cx.now >= *deadline || is_settled && (epoch.recorded_at > *decided || is_at_stop))
        {
            if epoch.is_handing_over && self.are_all_leaving(cx.config) && !cx.config.is_launched {
                let commit = epoch
                    .committed
                    .as_ref()
                    .map(CommitDelta::time)
                    .filter(|_| epoch.committed == epoch.recorded);
                return if commit.is_some() && epoch.awaits_lines() {
                    Ok(())
                } else {
                    Err(Ending::Preempted(commit))
                };
            }
            self.sharing = sharing.clone().or(self.sharing.take());
            self.change_view(true, cx);
        }
        Ok(())
    }
}

/// The hosts that may be to blame for each of the epoch's failures that is of the same kind as its `first`.
fn like_failures(epoch: &Epoch, first: &Failure, followers: &Followers, config: &Config) -> Vec<Vec<HostId>> {
    let mut named = Vec::new();
    for (host, failure, work) in epoch.failures(followers) {
        match *failure {
            _ if discriminant(failure) != discriminant(first) => {}
            Failure::Unreachable(_) | Failure::Unshared(_) => {
                named.extend(work.failed_peers.iter().map(|&peer| vec![host, peer]))
            }
            Failure::Hung(culprit, ..) => named.push(vec![culprit]),
            Failure::Crashed(_) | Failure::Killed(_) => named.push(vec![host]),
            _ => {}
        }
    }
    // What most hosts suffer from is not cured by leaving them out.
    let alone = BTreeSet::from_iter(named.iter().filter(|suspects| suspects.len() == 1));
    if config.is_majority(alone.len()) { Vec::new() } else { named }
}
