//! The leader's dealings with etcd: it finds or founds one, keeps its members whole, and sends it proposals.

use std::time::Duration;

use super::{Founding, Membership, Term};
use crate::eviction::Evictions;
use crate::leader::Context;
use crate::view_change::{Followers, latest_floor};
use crate::{Action, Config, EtcdCluster, EtcdMode, Proposal, RunState, timeouts};

#[derive(Default)]
pub(crate) struct Session {
    /// The latest etcd that any follower remembers.
    pub cluster: Option<EtcdCluster>,
    /// What that etcd held when it last answered.
    pub state: Option<RunState>,
    pub restart_members: bool,
    pub outage: Option<Outage>,
    founding: Founding,
    membership: Membership,
    /// The proposal that is under way, and the time before which no other is sent.
    proposing: Option<u64>,
    next_proposal: Duration,
    /// Likewise for a change of members.
    changing: Option<(u64, EtcdCluster)>,
    next_change: Duration,
    /// Which member to ask. It moves on when a request fails.
    turn: usize,
}

/// A time in which etcd is needed in vain.
#[derive(Default)]
pub(crate) struct Outage {
    pub why: String,
    since: Duration,
    failed_requests: u32,
    is_reported: bool,
}

impl Session {
    /// The term of the epoch that etcd last granted, if that was to this leader.
    pub fn term(&self, config: &Config) -> Option<Term> {
        let state = self.state.as_ref().filter(|state| state.members.first() == Some(&config.me))?;
        Some((self.cluster.as_ref().map_or(0, |etcd| etcd.generation), state.number))
    }

    /// Adopts, restarts or founds an etcd.
    pub fn find_cluster(&mut self, followers: &Followers, cx: &mut Context) {
        let before = self.cluster.as_ref().map(|etcd| etcd.id);
        for known in followers.values().filter_map(|follower| follower.status.etcd.remembered.as_ref()) {
            if known.is_newer_than(self.cluster.as_ref()) {
                self.cluster = Some(known.clone());
            }
        }
        let mut is_lost = self.outage.as_ref().is_some_and(|it| cx.now - it.since >= timeouts::ETCD_STUCK);
        if let Some(etcd) = self.cluster.as_mut().filter(|etcd| etcd.is_founded()) {
            let is_own = cx.config.etcd != EtcdMode::Site;
            self.restart_members = is_own && etcd.should_restart(followers, cx.config);
            is_lost = is_own && (is_lost || !etcd.has_quorum(followers) && !self.restart_members);
            // If a disk is old, Raft may elect a member with an old log. So the hosts' own records count too.
            if self.restart_members && etcd.floor < latest_floor(followers) {
                (etcd.floor, etcd.version) = (latest_floor(followers), etcd.version + 1);
            }
        }
        self.founding.advance(&mut self.cluster, is_lost, followers, cx);
        if self.cluster.as_ref().map(|etcd| etcd.id) != before {
            let (cluster, founding) = (self.cluster.take(), std::mem::take(&mut self.founding));
            *self = Self { cluster, founding, ..Self::default() };
        }
    }

    /// Sends the proposal, unless an earlier one is under way. The caller repeats it until the state shows it.
    pub fn propose(&mut self, proposal: Proposal, followers: &Followers, cx: &mut Context) {
        if cx.config.etcd == EtcdMode::None {
            self.state = proposal.apply(&self.state.clone().unwrap_or_default()).or(self.state.take());
        } else if self.proposing.is_none() && cx.now >= self.next_proposal {
            let failed = self.outage.as_ref().map_or(0, |outage| outage.failed_requests);
            let timeout = timeouts::ETCD_REQUEST * (1 + failed / 4).min(8);
            match self.members_to_ask(followers, cx.config) {
                Ok(etcd) => {
                    let request = *self.proposing.insert(cx.out.unique());
                    cx.out.act(Action::Propose(request, etcd, proposal, timeout));
                }
                Err(why) => _ = self.note_outage(why, cx),
            }
        }
    }

    /// The etcd with only its running voters, beginning with the one to ask; or else what it waits for.
    fn members_to_ask(&self, followers: &Followers, config: &Config) -> Result<EtcdCluster, String> {
        let (present, all) = (followers.len(), config.host_count());
        let Some(etcd) = self.cluster.as_ref().filter(|etcd| etcd.is_founded()) else {
            return Err(format!("starting etcd takes more than {present} of the {all} hosts"));
        };
        let mut voters = etcd.running_voters(followers);
        if config.etcd != EtcdMode::Site && voters.is_empty() {
            return Err(format!("none of its {} members is in reach", etcd.voters.len()));
        }
        let first = self.turn.checked_rem(voters.len()).unwrap_or(0);
        voters.rotate_left(first);
        Ok(EtcdCluster { voters, ..etcd.clone() })
    }

    pub fn hear_answer(&mut self, request: u64, answer: Result<RunState, String>, cx: &mut Context) {
        match answer {
            _ if self.proposing.take_if(|sent| *sent == request).is_none() => {}
            Ok(state) => {
                self.state = Some(state);
                if self.outage.take().is_some_and(|outage| outage.is_reported) {
                    cx.out.notice("etcd answers again".into());
                }
                // Two leaders that reach etcd but not each other should each get some work done.
                if self.term(cx.config).is_none() {
                    self.next_proposal = cx.now + timeouts::ETCD_NOTICE;
                }
            }
            Err(why) => {
                (self.turn, self.next_proposal) = (self.turn + 1, cx.now + timeouts::ETCD_RETRY);
                self.note_outage(why, cx).failed_requests += 1;
            }
        }
    }

    fn note_outage(&mut self, why: String, cx: &mut Context) -> &mut Outage {
        let outage = self.outage.get_or_insert(Outage { since: cx.now, ..Outage::default() });
        if cx.now - outage.since >= timeouts::ETCD_NOTICE && !std::mem::replace(&mut outage.is_reported, true)
        {
            cx.out.notice(format!("commits are not announced until etcd answers ({why}); work goes on"));
        }
        outage.why = why;
        outage
    }

    /// Replaces the members that have failed. Only the leader of the granted epoch may call it.
    pub fn repair_members(&mut self, followers: &Followers, evictions: &Evictions, cx: &mut Context) {
        let is_due = self.changing.is_none() && cx.now >= self.next_change;
        let Some(etcd) = self.cluster.as_ref().filter(|etcd| is_due && etcd.has_quorum(followers)) else {
            return;
        };
        self.next_change = cx.now + timeouts::ETCD_RETRY * 4;
        if let Some(next) = self.membership.next_change(etcd, followers, evictions, cx) {
            // The first voter is asked. It is a random one of those that vote already.
            let (request, running, mut asked) =
                (cx.out.unique(), etcd.running_voters(followers), next.clone());
            asked.voters.sort_by_key(|voter| (!running.contains(voter), voter.id.wrapping_mul(request | 1)));
            self.changing = Some((request, next));
            cx.out.act(Action::Reconfigure(request, asked));
        }
    }

    pub fn hear_reconfigured(&mut self, request: u64, is_done: bool) {
        let changed = self.changing.take_if(|(sent, _)| *sent == request).filter(|_| is_done);
        if let Some((_, next)) = changed.filter(|(_, next)| next.is_newer_than(self.cluster.as_ref())) {
            (self.cluster, self.next_change) = (Some(next), Duration::ZERO);
        }
    }
}
