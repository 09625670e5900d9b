//! The leader's dealings with etcd: it finds or founds one, keeps its members whole, and sends it proposals.

use std::time::Duration;

use super::{Founding, Membership, Term};
use crate::eviction::Evictions;
use crate::message::Outbox;
use crate::view_change::{Followers, latest_floor};
use crate::{Action, Config, EtcdCluster, EtcdMember, EtcdMode, Proposal, RunState, timeouts};

#[derive(Default)]
pub(crate) struct Session {
    /// The latest etcd that any follower remembers.
    pub cluster: Option<EtcdCluster>,
    /// What that etcd held when it last answered.
    pub state: Option<RunState>,
    pub restart_members: bool,
    founding: Founding,
    membership: Membership,
    /// The request that is under way, and the time before which no other is sent.
    proposal: (Option<u64>, Duration),
    change: (Option<(u64, EtcdCluster)>, Duration),
    /// How many requests have failed in a row, and in all. The second picks the member to ask.
    failures: (u32, usize),
    /// Since when etcd has been needed in vain, and why.
    outage: Option<(Duration, String)>,
    has_complained: bool,
}

impl Session {
    /// The term of the epoch that etcd last granted, if that was to this leader.
    pub fn term(&self, config: &Config) -> Option<Term> {
        let state = self.state.as_ref().filter(|state| state.members.first() == Some(&config.me))?;
        Some((self.cluster.as_ref().map_or(0, |etcd| etcd.generation), state.number))
    }

    /// Why nothing can be announced, if etcd is to blame.
    pub fn outage(&self) -> Option<&str> {
        self.outage.as_ref().map(|(_, why)| why.as_str())
    }

    /// Adopts, founds or revives an etcd.
    pub fn find_cluster(&mut self, now: Duration, followers: &Followers, config: &Config, out: &mut Outbox) {
        let before = self.cluster.as_ref().map(|etcd| etcd.id);
        for known in followers.values().filter_map(|follower| follower.status.etcd.remembered.as_ref()) {
            if known.is_newer_than(self.cluster.as_ref()) {
                self.cluster = Some(known.clone());
            }
        }
        let is_own = matches!(config.etcd, EtcdMode::Own(_));
        let founded = self.cluster.as_ref().filter(|etcd| is_own && etcd.version > 0);
        self.restart_members = founded.is_some_and(|etcd| etcd.should_restart(followers));
        let is_dead = founded.is_some_and(|etcd| !etcd.has_quorum(followers)) && !self.restart_members;
        let is_stuck = self.outage.as_ref().is_some_and(|(since, _)| now - *since >= timeouts::ETCD_STUCK);
        let is_lost = is_dead || is_stuck && !self.is_site(config);
        // Raft may elect a member with an old log if another's disk is old, so the hosts' own records count too.
        if let Some(etcd) =
            self.cluster.as_mut().filter(|etcd| self.restart_members && etcd.floor < latest_floor(followers))
        {
            (etcd.floor, etcd.version) = (latest_floor(followers), etcd.version + 1);
        }
        self.founding.advance(&mut self.cluster, is_lost, followers, config, out);
        if self.cluster.as_ref().map(|etcd| etcd.id) != before {
            if self.has_complained {
                out.notice("the run's etcd is lost for good, so the hosts start a new one".into());
            }
            let (cluster, founding) = (self.cluster.take(), std::mem::take(&mut self.founding));
            *self = Self { cluster, founding, ..Self::default() };
        }
    }

    fn is_site(&self, config: &Config) -> bool {
        config.etcd == EtcdMode::Site && self.cluster.as_ref().is_some_and(|etcd| etcd.version > 0)
    }

    /// Sends the proposal, unless an earlier one is under way. The caller repeats it until the state shows it.
    pub fn propose(
        &mut self,
        now: Duration,
        proposal: Proposal,
        followers: &Followers,
        config: &Config,
        out: &mut Outbox,
    ) {
        if config.etcd == EtcdMode::None {
            self.state = proposal.apply(&self.state.clone().unwrap_or_default()).or(self.state.take());
        } else if self.proposal.0.is_none() && now >= self.proposal.1 {
            match self.reachable(followers, config) {
                Ok(etcd) => {
                    let (request, timeout) =
                        (out.unique(), timeouts::ETCD_REQUEST * (1 + self.failures.0 / 4).min(8));
                    self.proposal.0 = Some(request);
                    out.act(Action::Propose(request, etcd, proposal, timeout));
                }
                Err(why) => self.note_outage(now, why, out),
            }
        }
    }

    /// The etcd with only its running voters, beginning with the one to ask; or else what it waits for.
    fn reachable(&self, followers: &Followers, config: &Config) -> Result<EtcdCluster, String> {
        let (present, all) = (followers.len(), config.host_count());
        let founded = self.cluster.clone().filter(|etcd| etcd.version > 0);
        let mut etcd =
            founded.ok_or_else(|| format!("starting etcd takes more than {present} of the {all} hosts"))?;
        let (mut running, voters) = (etcd.running_voters(followers), etcd.voters.len());
        if config.etcd != EtcdMode::Site && running.is_empty() {
            return Err(format!("none of its {voters} members is in reach"));
        }
        let turn = self.failures.1.checked_rem(running.len()).unwrap_or(0);
        running.rotate_left(turn);
        etcd.voters = running;
        Ok(etcd)
    }

    pub fn hear_answer(
        &mut self,
        now: Duration,
        request: u64,
        answer: Result<RunState, String>,
        config: &Config,
        out: &mut Outbox,
    ) {
        if self.proposal.0.take_if(|sent| *sent == request).is_none() {
            return;
        }
        match answer {
            Ok(state) => {
                if std::mem::take(&mut self.has_complained) {
                    out.notice("etcd answers again".into());
                }
                (self.state, self.outage, self.failures.0) = (Some(state), None, 0);
                // Two leaders that reach etcd but not each other should each get some work done.
                if self.term(config).is_none() {
                    self.proposal.1 = now + timeouts::ETCD_NOTICE;
                }
            }
            Err(why) => {
                self.failures = (self.failures.0.saturating_add(1), self.failures.1 + 1);
                self.proposal.1 = now + timeouts::ETCD_RETRY;
                self.note_outage(now, why, out);
            }
        }
    }

    fn note_outage(&mut self, now: Duration, why: String, out: &mut Outbox) {
        let since = self.outage.take().map_or(now, |(since, _)| since);
        if now - since >= timeouts::ETCD_NOTICE && !std::mem::replace(&mut self.has_complained, true) {
            out.notice(format!("commits are not announced until etcd answers ({why}); work goes on"));
        }
        self.outage = Some((since, why));
    }

    /// Replaces the members that have failed. Only the leader of the granted epoch may call it.
    pub fn repair_members(
        &mut self,
        now: Duration,
        followers: &Followers,
        evictions: &Evictions,
        config: &Config,
        out: &mut Outbox,
    ) {
        let Some(etcd) = self.cluster.as_ref().filter(|etcd| etcd.has_quorum(followers)) else { return };
        if let Some(next) = self.membership.next_change(now, etcd, followers, evictions, config)
            && self.change.0.is_none()
            && now >= self.change.1
        {
            // Ask a member that votes already, and will stay.
            let (request, running, mut asked) = (out.unique(), etcd.running_voters(followers), next.clone());
            let turn = |voter: &EtcdMember| voter.id.wrapping_mul(request | 1);
            asked.voters.sort_by_key(|voter| (!running.contains(voter), turn(voter)));
            self.change.0 = Some((request, next));
            out.act(Action::Reconfigure(request, asked));
        }
    }

    pub fn hear_reconfigured(&mut self, now: Duration, request: u64, is_done: bool) {
        match self.change.0.take_if(|(sent, _)| *sent == request) {
            Some((_, next)) if is_done && next.is_newer_than(self.cluster.as_ref()) => {
                self.cluster = Some(next)
            }
            _ => self.change.1 = now + timeouts::ETCD_RETRY * 4,
        }
    }
}
