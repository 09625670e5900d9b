//! The leader's dealings with etcd: it finds or founds one, keeps its members whole, and sends it proposals.

use std::time::Duration;

use warpsim_catalog::EpochId;
use warpsim_model::Time;

use super::health::Health;
use super::witnesses::Witnesses;
use super::{Membership, Term, former_hosts, founding};
use crate::context::Context;
use crate::eviction::Evictions;
use crate::followers::Followers;
use crate::{Action, CheckResult, Config, EtcdCluster, EtcdMode, HostId, Plan, Proposal, RunState, timeouts};

/// A leader is to blame once this many of its requests have failed after another host's has succeeded.
const LONE_FAILURES: u32 = 3;

#[derive(Default)]
pub(crate) struct Session {
    /// The latest etcd that any follower remembers, and when it became that.
    pub cluster: Option<EtcdCluster>,
    adopted_at: Duration,
    /// When it was last seen not to be founded yet.
    proposed_until: Duration,
    /// How many have been replaced for their silence since one last answered. Each doubles the time that the next gets.
    given_up: u32,
    /// When one was last found silent although its members ran. It may only be slow.
    pub slow_at: Option<Duration>,
    /// Why that etcd can't have a quorum yet, in words for the user.
    obstacle: Option<String>,
    /// What that etcd held when it last answered.
    pub state: Option<RunState>,
    /// When the lease of that answer ends, by the real clock.
    lease_end: Duration,
    /// Since when it has granted no epochs but this leader's.
    pub granted_since: Option<Duration>,
    pub outage: Option<Outage>,
    membership: Membership,
    health: Health,
    witnesses: Witnesses,
    /// The proposal that is under way, with the real clock and the running time as it was sent; and the time before which
    /// no other is.
    proposing: Option<(u64, Duration, Duration)>,
    next_proposal: Duration,
    /// The last epoch that it has proposed to start.
    started: Option<EpochId>,
    /// Likewise for a change of members.
    changing: Option<(u64, EtcdCluster)>,
    next_change: Duration,
    /// Which member to ask. It moves on when a request fails.
    turn: usize,
}

/// A period in which the leader's requests to etcd fail.
#[derive(Default)]
pub(crate) struct Outage {
    pub why: String,
    since: Duration,
    failed_requests: u32,
    /// When the user was last told, and all the reasons that were given.
    reported: Option<Duration>,
    reasons: Vec<String>,
    /// How many requests had failed when another host was found to get an answer.
    failed_before_others_succeeded: Option<u32>,
}

impl Session {
    /// The term of the epoch that etcd last granted, if that was to this leader.
    pub fn term(&self, config: &Config) -> Option<Term> {
        let state = self.state.as_ref().filter(|state| state.members.first() == Some(&config.me))?;
        let own = self.cluster.as_ref().filter(|etcd| etcd.is_own());
        Some((own.map_or(0, |etcd| etcd.generation), state.number))
    }

    /// Whether etcd has said, a moment ago, that no other epoch has been started since this one.
    pub fn grants_lease(&self, epoch: EpochId, cx: &Context) -> bool {
        self.state.as_ref().is_some_and(|state| state.epoch == epoch) && cx.out.lease.clock < self.lease_end
    }

    fn adopt_latest(&mut self, followers: &Followers) {
        for known in followers.values().filter_map(|follower| follower.status.etcd.remembered.as_ref()) {
            if known.is_newer_than(self.cluster.as_ref()) {
                self.cluster = Some(known.clone());
            }
        }
    }

    /// Adopts or founds the run's own etcd.
    pub fn find_cluster(&mut self, followers: &Followers, cx: &mut Context) {
        let before = self.cluster.as_ref().map(|etcd| etcd.id);
        self.adopt_latest(followers);
        // One that is only proposed waits for its founders' disks, and would have to wait for them afresh.
        if self.cluster.as_ref().is_some_and(|etcd| !etcd.is_founded()) {
            self.proposed_until = cx.now;
        }
        let outage = self.outage.as_ref().filter(|_| self.cluster.as_ref().map(|etcd| etcd.id) == before);
        let silent_since = outage.map(|outage| outage.since.max(self.adopted_at).max(self.proposed_until));
        let silence = cx.now - silent_since.unwrap_or(cx.now);
        let is_stuck = silence >= timeouts::ETCD_STUCK * (1 << self.given_up);
        let is_slow = silence >= timeouts::ETCD_NOTICE && self.has_quorum(followers);
        self.slow_at = if is_slow { Some(cx.now) } else { self.slow_at };
        let obstacle =
            founding::advance(&mut self.cluster, is_stuck, followers, &mut self.witnesses, cx).err();
        if self.cluster.as_ref().map(|etcd| etcd.id) != before {
            let (cluster, outage) = (self.cluster.take(), self.outage.take());
            let (given_up, slow_at) = (self.given_up + u32::from(is_stuck && is_slow), self.slow_at);
            *self = Self { cluster, outage, given_up, slow_at, adopted_at: cx.now, ..Self::default() };
        }
        self.obstacle = obstacle.filter(|_| !self.has_quorum(followers) || self.is_replaced(followers));
        match self.obstacle.clone() {
            Some(why) => _ = self.note_outage(why, cx),
            None => {
                _ = self.outage.take_if(|outage| outage.failed_requests == 0 && outage.reported.is_none())
            }
        }
    }

    /// Whether these hosts know of every commit that was made under another hosts file.
    pub fn has_former_hosts(&self, followers: &Followers, config: &Config) -> bool {
        former_hosts::check((self.cluster.as_ref(), Time::ZERO), followers, config, |_, _| true).is_ok()
    }

    /// Whether an epoch of the hosts that pass the test would have too few of a former hosts file's machines to announce
    /// anything. Only in the site's etcd must they be its members.
    pub fn lacks_former_members(
        &self,
        followers: &Followers,
        config: &Config,
        is_member: impl Fn(HostId) -> bool,
    ) -> bool {
        let last = (self.cluster.as_ref(), Time::ZERO);
        config.etcd == EtcdMode::Site
            && former_hosts::check(last, followers, config, |host, _| is_member(host)).is_err()
    }

    /// Whether the etcd that has granted this epoch is known to be the run's latest. Its own is that from when it is founded
    /// until it is replaced. The site's, or a lone host's disk, knows nothing of the commits that were made without it.
    pub fn has_taken_over(&mut self, plan: &Plan, followers: &Followers, cx: &mut Context) -> bool {
        if matches!(cx.config.etcd, EtcdMode::Own(_)) {
            return !self.is_replaced(followers);
        }
        let before = self.cluster.clone();
        self.adopt_latest(followers);
        let Some(state) = &self.state else { return false };
        if let Err(why) = founding::take_over(&mut self.cluster, state, plan, followers, cx.config) {
            self.note_outage(why, cx);
            return false;
        }
        self.outage.take_if(|outage| outage.failed_requests == 0);
        // The epoch has yet to be held against a new floor.
        self.cluster == before
    }

    fn is_replaced(&self, followers: &Followers) -> bool {
        self.cluster.as_ref().is_some_and(|etcd| former_hosts::have_replaced(etcd, followers))
    }

    fn has_quorum(&self, followers: &Followers) -> bool {
        self.cluster.as_ref().is_some_and(|etcd| etcd.is_founded() && etcd.has_quorum(followers))
    }

    pub fn may_propose(&self, cx: &Context) -> bool {
        self.proposing.is_none() && cx.now >= self.next_proposal
    }

    /// What the epochs that this etcd grants sign their [marks](crate::Mark) with.
    pub fn name(&self, config: &Config) -> Option<u64> {
        self.cluster.as_ref().filter(|_| config.etcd != EtcdMode::None).map(|etcd| etcd.id)
    }

    /// Sends the proposal, unless an earlier one is under way. The caller repeats it until the state shows it.
    pub fn propose(&mut self, proposal: Proposal, followers: &Followers, cx: &mut Context) {
        if cx.config.etcd == EtcdMode::None {
            self.state = proposal.apply(&self.state.clone().unwrap_or_default()).or(self.state.take());
        } else if self.may_propose(cx) {
            let failed = self.outage.as_ref().map_or(0, |outage| outage.failed_requests);
            let timeout = timeouts::ETCD_REQUEST * (1 + failed / 4).min(8);
            let etcd = self.members_to_ask(followers);
            if etcd.is_some() || cx.config.etcd == EtcdMode::Site {
                if let Proposal::StartEpoch(epoch, _) = proposal {
                    self.started = Some(epoch);
                }
                let (request, ..) = *self.proposing.insert((cx.out.unique(), cx.out.lease.clock, cx.now));
                cx.out.act(Action::Propose(request, etcd, proposal, timeout));
            }
        }
    }

    /// The run's own etcd with only its running voters, if it has any, beginning with the one to ask.
    fn members_to_ask(&self, followers: &Followers) -> Option<EtcdCluster> {
        let etcd = self.cluster.as_ref().filter(|etcd| etcd.is_founded())?;
        let mut voters = etcd.running_voters(followers);
        let first = self.turn.checked_rem(voters.len())?;
        voters.rotate_left(first);
        Some(EtcdCluster { voters, ..etcd.clone() })
    }

    pub fn hear_answer(&mut self, request: u64, answer: Result<RunState, String>, cx: &mut Context) {
        let Some((_, clock, since)) = self.proposing.take_if(|(sent, ..)| *sent == request) else { return };
        match answer {
            Ok(state) => {
                // Where one process prints all lines, a slow etcd is no reason to hold them back. A pause is.
                let allowance = if cx.config.needs_leases() { Duration::ZERO } else { cx.now - since };
                self.lease_end = clock + allowance + timeouts::ETCD_LEASE;
                // The leader of another start may have the same index.
                let is_shut_out = Some(state.epoch) != self.started;
                let is_next = |last: &RunState| {
                    state.number.checked_sub(last.number) == Some((state.epoch != last.epoch).into())
                };
                let unbroken = self.granted_since.filter(|_| self.state.as_ref().is_some_and(is_next));
                self.granted_since = (!is_shut_out).then(|| unbroken.unwrap_or(cx.now));
                (self.state, self.given_up) = (Some(state), 0);
                if self.outage.take().is_some_and(|outage| outage.reported.is_some()) {
                    cx.out.notice("etcd answers again".into());
                }
                // Two leaders that reach etcd but not each other should each get some work done.
                if is_shut_out {
                    let leases = cx.out.lease.after_shutting_out(cx.config).unwrap_or_default();
                    self.next_proposal = cx.now + leases + timeouts::ETCD_NOTICE;
                }
            }
            Err(why) => {
                (self.turn, self.next_proposal) = (self.turn + 1, cx.now + timeouts::ETCD_RETRY);
                self.note_outage(why, cx).failed_requests += 1;
            }
        }
    }

    /// Tells the user once an outage has lasted, and again if it turns out to have a new reason.
    fn note_outage(&mut self, why: String, cx: &mut Context) -> &mut Outage {
        let outage = self.outage.get_or_insert(Outage { since: cx.now, ..Outage::default() });
        outage.why = self.obstacle.clone().unwrap_or(why);
        let is_due = match outage.reported {
            None => cx.now - outage.since >= timeouts::ETCD_NOTICE,
            Some(at) => {
                let has_lasted = cx.now - self.adopted_at.max(at) >= timeouts::WAIT_NOTICE;
                has_lasted && !outage.reasons.contains(&outage.why)
            }
        };
        if is_due {
            outage.reported = Some(cx.now);
            outage.reasons.push(outage.why.clone());
            cx.out.notice(format!(
                "commits are not announced until etcd answers ({}); work goes on",
                outage.why
            ));
        }
        outage
    }

    /// Whether an etcd that should work has long been silent, so that the followers are to try it too.
    pub fn wants_probes(&self) -> bool {
        let is_failing = |outage: &Outage| outage.reported.is_some() && outage.failed_requests > 0;
        self.obstacle.is_none() && self.outage.as_ref().is_some_and(is_failing)
    }

    /// Whether etcd answers other hosts, and still not this one.
    pub fn fails_only_here(&mut self, followers: &Followers) -> bool {
        let Some(outage) = &mut self.outage else { return false };
        let (failed, before) = (outage.failed_requests, outage.failed_before_others_succeeded);
        let do_others_succeed = followers.values().any(|follower| follower.status.etcd.has_answered);
        outage.failed_before_others_succeeded = do_others_succeed.then(|| before.unwrap_or(failed));
        outage.failed_before_others_succeeded.is_some_and(|before| failed >= before + LONE_FAILURES)
    }

    /// Replaces the members that have failed. Only the leader of the granted epoch may call it.
    pub fn repair_members(&mut self, followers: &Followers, evictions: &Evictions, cx: &mut Context) {
        let is_due = self.changing.is_none() && cx.now >= self.next_change;
        let Some(etcd) = self.cluster.as_ref().filter(|etcd| is_due && etcd.has_quorum(followers)) else {
            return;
        };
        self.next_change = cx.now + timeouts::ETCD_RETRY * 4;
        let running = etcd.running_voters(followers);
        self.health.check(etcd, &running, cx);
        if let Some(next) = self.membership.next_change(etcd, followers, evictions, &self.health, cx) {
            // The first voter is asked. It is a random one of those that vote already, and answer.
            let (request, mut asked) = (cx.out.unique(), next.clone());
            asked.voters.sort_by_key(|voter| {
                (!running.contains(voter), self.health.doubts(voter), voter.id.wrapping_mul(request | 1))
            });
            self.changing = Some((request, next));
            cx.out.act(Action::Reconfigure(request, asked));
        }
    }

    pub fn hear_checked(&mut self, request: u64, result: CheckResult, cx: &Context) {
        self.health.hear(request, result, cx);
    }

    pub fn hear_reconfigured(&mut self, request: u64, has_all_voters: Option<bool>) {
        if let Some(all) = has_all_voters {
            self.membership.lists_removed_voter = !all;
        }
        // An earlier removal may have been made though its answer was lost. That must not hold up this one.
        let count = self.cluster.as_ref().map_or(0, |etcd| etcd.members().count());
        let is_done =
            |next: &EtcdCluster| has_all_voters.is_some_and(|all| all || next.members().count() < count);
        let changed = self.changing.take_if(|(sent, _)| *sent == request).filter(|(_, next)| is_done(next));
        if let Some((_, next)) = changed.filter(|(_, next)| next.is_newer_than(self.cluster.as_ref())) {
            (self.cluster, self.next_change) = (Some(next), Duration::ZERO);
        }
    }
}
