//! The site's etcd as the authority. It holds one value for a run, which names the only epoch that may commit.
//!
//! Two groups of hosts that can't reach each other may both reach etcd. So each answer is a lease to print lines, and an epoch
//! that shuts another out waits for that one's.

use std::collections::BTreeSet;
use std::time::Duration;

use warpsim_catalog::{CommitDelta, EpochId, RunId};
use warpsim_model::Time;

use super::{Authority, Heard, Holdup};
use crate::context::Context;
use crate::epoch::Epoch;
use crate::followers::Followers;
use crate::message::{Latest, Term};
use crate::past::{Proposal, RunState};
use crate::{Action, Config, Member, Plan, timeouts};

/// A leader is to blame once this many of its requests have failed after another host's has succeeded.
const LONE_FAILURES: u32 = 3;

/// A leader's dealings with etcd.
#[derive(Default)]
pub(super) struct Etcd {
    /// What it held when it last answered.
    state: Option<RunState>,
    /// The ids that disks remember from etcds, which its next commit takes along, and the last commit under the names that have those.
    former_ids: BTreeSet<RunId>,
    under_other_names: Time,
    /// When the lease of that answer ends, by the real clock.
    lease_end: Duration,
    /// The [allowance](RunState::allowance) that answers as slow as that one call for.
    wanted_allowance: Duration,
    /// Since when it has granted no epochs but this leader's.
    granted_since: Option<Duration>,
    /// The last of those, with its number, which is another each time that it has been started there.
    granted: Option<(EpochId, u64)>,
    outage: Option<Outage>,
    /// The proposal that is under way, with the real clock and the running time as it was sent; and the time before which
    /// no other is.
    proposing: Option<(u64, Duration, Duration)>,
    next_proposal: Duration,
    /// The last epoch that it has proposed to start.
    started: Option<EpochId>,
}

/// A period in which the leader's requests fail.
#[derive(Default)]
struct Outage {
    why: String,
    since: Duration,
    failed_requests: u32,
    /// How many had failed when another host was found to get an answer.
    failed_before_others_succeeded: Option<u32>,
}

impl Authority for Etcd {
    fn read(
        &mut self,
        _: RunId,
        epoch: &mut Epoch,
        heard: &Heard,
        cx: &mut Context,
    ) -> Result<Latest, Holdup> {
        self.former_ids.extend(heard.memory.ids_in_etcds());
        self.confirm(Latest::default(), epoch, cx)
    }

    /// The run's id, and the last commit that was made without this epoch.
    fn confirm(&mut self, _: Latest, epoch: &mut Epoch, cx: &mut Context) -> Result<Latest, Holdup> {
        let Plan { epoch: id, leader, members, .. } = &*epoch.plan.clone();
        let Some(state) = self.state.clone().filter(|state| state.epoch == *id) else {
            let others = members.iter().map(|member| member.host).filter(|host| host != leader);
            let members = [*leader].into_iter().chain(others).collect();
            self.propose(Proposal::StartEpoch(*id, members, self.former_ids.clone()), cx);
            return Err(Holdup::Pending);
        };
        // The epoch that was shut out may be of the absent hosts, or of another start, and may not know it yet. Another start
        // shows by a commit that this host has not heard of, or by having shut this epoch out.
        let before = self.granted.replace((*id, state.number));
        let is_news = state.commit.as_ref().is_some_and(|it| Some(it.checkpoint) != cx.me.last_commit);
        let lacks_hosts = epoch.plan.may_have_outsiders(cx.config);
        if before != self.granted && (lacks_hosts || is_news || before.is_some_and(|it| it.0 == *id)) {
            epoch.await_leases(self.granted_since.unwrap_or(cx.now) + leases(&state, cx));
        }
        if !self.grants_lease(epoch, cx) && !epoch.have_all_printed() {
            self.propose(Proposal::Renew(*id, self.wanted_allowance), cx);
        }
        let others = state.commit.filter(|commit| commit.checkpoint.epoch != *id);
        Ok(Latest {
            run: state.run,
            time: others.map_or(Time::ZERO, |commit| commit.time()).max(self.under_other_names),
            ..Latest::default()
        })
    }

    fn is_ready(&self, epoch: &Epoch, cx: &Context) -> bool {
        self.taken(epoch).is_none() && self.outage.is_none() && self.may_propose(cx)
    }

    fn take(&mut self, epoch: &Epoch, cx: &mut Context) -> Option<CommitDelta> {
        // The answer may come once the epoch has recorded a later checkpoint.
        if let Some(taken) = self.taken(epoch) {
            return Some(taken.clone());
        }
        let commit = epoch.next_commit(cx.config)?.clone();
        // Once etcd has a lower allowance, nobody waits for the lease that it has given under a higher one.
        if self.state.as_ref().is_some_and(|state| self.wanted_allowance < state.allowance) {
            self.lease_end = Duration::ZERO;
        }
        let holders = |member: &Member| [&[member.host][..], &member.replicas].concat();
        let manifest = epoch.plan.working().filter(|_| !cx.config.shared_store).map(holders).collect();
        self.propose(Proposal::Commit(commit, manifest, self.wanted_allowance, self.former_ids.clone()), cx);
        None
    }

    /// Whether etcd has said, a moment ago, that no other epoch has been started since this one.
    fn grants_lease(&self, epoch: &Epoch, cx: &Context) -> bool {
        self.state.as_ref().is_some_and(|state| state.epoch == epoch.plan.epoch)
            && cx.out.lease.clock < self.lease_end
    }

    fn term(&self, _: Option<Term>, config: &Config) -> Option<Term> {
        let granted = self.state.as_ref().filter(|state| state.members.first() == Some(&config.me));
        granted.map(|state| Term { has_majority: true, number: state.number })
    }

    fn last_commit(&self) -> Option<&CommitDelta> {
        self.state.as_ref()?.commit.as_ref()
    }

    fn hear_answer(&mut self, request: u64, answer: Result<RunState, String>, cx: &mut Context) {
        let Some((_, clock, since)) = self.proposing.take_if(|(sent, ..)| *sent == request) else { return };
        match answer {
            Ok(state) => {
                let took = cx.now - since;
                self.lease_end = clock + took.min(state.allowance) + timeouts::ETCD_LEASE;
                let is_slow = took >= timeouts::ETCD_LEASE / 2;
                self.wanted_allowance = (took * 2 * u32::from(is_slow)).min(timeouts::ETCD_ALLOWANCE);
                // The leader of another start may have the same index.
                let is_shut_out = Some(state.epoch) != self.started;
                let is_next = |last: &RunState| {
                    state.number.checked_sub(last.number) == Some((state.epoch != last.epoch).into())
                };
                let unbroken = self.granted_since.filter(|_| self.state.as_ref().is_some_and(is_next));
                self.granted_since = (!is_shut_out).then(|| unbroken.unwrap_or(cx.now));
                if self.has_long_failed(cx.now) {
                    cx.out.notice("etcd answers again".into());
                }
                // Two leaders that reach etcd but not each other should each get some work done.
                if is_shut_out {
                    self.next_proposal = cx.now + leases(&state, cx) + timeouts::TURN;
                }
                self.under_other_names = self.under_other_names.max(state.under_other_names);
                (self.state, self.outage) = (Some(state), None);
            }
            Err(why) => {
                self.next_proposal = cx.now + timeouts::ETCD_RETRY;
                let outage = self.outage.get_or_insert(Outage { since: cx.now, ..Outage::default() });
                (outage.why, outage.failed_requests) = (why, outage.failed_requests + 1);
            }
        }
    }

    fn failure(&self) -> Option<(&str, Duration)> {
        self.outage.as_ref().map(|outage| (&*outage.why, outage.since))
    }

    fn fails_only_here(&mut self, followers: &Followers) -> bool {
        let Some(outage) = &mut self.outage else { return false };
        let (failed, before) = (outage.failed_requests, outage.failed_before_others_succeeded);
        let do_others_succeed = followers.values().any(|follower| follower.status.knowledge.reaches_etcd);
        outage.failed_before_others_succeeded = do_others_succeed.then(|| before.unwrap_or(failed));
        outage.failed_before_others_succeeded.is_some_and(|before| failed >= before + LONE_FAILURES)
    }
}

impl Etcd {
    /// A commit that it has taken from this epoch, which has yet to learn that, while that is the one which it has granted.
    fn taken(&self, epoch: &Epoch) -> Option<&CommitDelta> {
        let state = self.state.as_ref().filter(|state| state.epoch == epoch.plan.epoch)?;
        state
            .commit
            .as_ref()
            .filter(|&it| it.checkpoint.epoch == state.epoch && epoch.committed.as_ref() != Some(it))
    }

    fn may_propose(&self, cx: &Context) -> bool {
        self.proposing.is_none() && cx.now >= self.next_proposal
    }

    /// Sends the proposal, unless an earlier one is under way. The caller repeats it until the state shows it.
    fn propose(&mut self, proposal: Proposal, cx: &mut Context) {
        if self.may_propose(cx) {
            let failed = self.outage.as_ref().map_or(0, |outage| outage.failed_requests);
            if let Proposal::StartEpoch(epoch, ..) = proposal {
                self.started = Some(epoch);
            }
            let (request, ..) = *self.proposing.insert((cx.out.unique(), cx.out.lease.clock, cx.now));
            cx.out.act(Action::Propose(request, proposal, timeouts::ETCD_REQUEST * (1 + failed / 4).min(8)));
        }
    }
}

/// The longest time from shutting an epoch out to that epoch's last line.
fn leases(state: &RunState, cx: &Context) -> Duration {
    state.longest_lease() + cx.out.lease.until_last_line()
}
