//! Each host's part in keeping etcd: it remembers which one the run has, and runs a member if told to.

use std::collections::BTreeSet;
use std::time::Duration;

use super::EtcdStatus;
use crate::message::Orders;
use crate::outbox::Outbox;
use crate::{Action, Config, EtcdCluster, EtcdMember, EtcdMode, Heritage, Proposal, timeouts};

#[derive(Default)]
pub(crate) struct LocalMember {
    pub status: EtcdStatus,
    /// The latest etcd that this host has heard of, which may not be synced yet.
    known: Option<EtcdCluster>,
    /// Whether a plan has named predecessors that this host's disk may lack.
    has_inherited: bool,
    /// The hosts files that plans have asked about.
    asked_for: BTreeSet<u64>,
    /// How many members have stopped here in quick succession, and the time before which no other is offered.
    stops: u32,
    next_offer: Duration,
    next_probe: Duration,
}

impl LocalMember {
    pub fn renew_offer(&mut self, now: Duration, config: &Config, out: &mut Outbox) {
        if let EtcdMode::Own(ports) = config.etcd
            && now >= self.next_offer
        {
            self.status.offered.get_or_insert_with(|| EtcdMember {
                id: out.unique(),
                host: config.me,
                ports,
            });
        }
    }

    pub fn note_remembered(&mut self, mut etcd: EtcdCluster) {
        self.status.agreed.merge(&etcd.agreed());
        etcd.predecessors.keep_latest();
        self.known.get_or_insert_with(|| etcd.clone());
        self.status.remembered = Some(etcd);
    }

    /// Learns what the other hosts know of former hosts files, and tells of those that the leader asks for.
    pub fn inherit(&mut self, heritage: &Heritage, config: &Config) {
        self.has_inherited |= !self.status.agreed.predecessors.contains_all(&heritage.predecessors);
        self.status.agreed.predecessors.merge(&heritage.predecessors);
        self.asked_for.extend(&heritage.open);
        let told = config.former_hosts.iter().filter(|it| it.is_recent || self.asked_for.contains(&it.id));
        self.status.former_hosts = told.cloned().collect();
    }

    /// Readies its status to be sent.
    pub fn abridge(&self, status: &mut EtcdStatus) {
        status.agreed.predecessors.keep_latest_and(&self.asked_for);
    }

    /// Syncs what it has inherited, once the epoch has committed. Any sooner, its disk would say that a hosts file needs
    /// no waiting for, and yet might know nothing of the commits that were made under it.
    pub fn keep_heritage(&mut self, out: &mut Outbox) {
        if let Some(etcd) = self.known.as_ref().filter(|etcd| etcd.is_founded())
            && std::mem::take(&mut self.has_inherited)
        {
            let predecessors = self.status.agreed.predecessors.clone();
            out.act(Action::RememberEtcd(EtcdCluster { predecessors, ..etcd.clone() }));
        }
    }

    /// A host on which etcd can't run tries less and less often, so that other hosts get their turn.
    pub fn note_stopped(&mut self, now: Duration, member: EtcdMember) {
        if self.status.running.take_if(|running| *running == member).is_some() {
            let [least, most] = timeouts::ETCD_MEMBER_BACKOFF;
            self.stops = if now > self.next_offer + most { 0 } else { self.stops };
            self.next_offer = now + (least * ((1 << self.stops.min(16)) / 2)).min(most);
            (self.stops, self.status.offered) = (self.stops + 1, None);
        }
    }

    pub fn obey(&mut self, orders: &Orders, out: &mut Outbox) {
        let Some(etcd) = orders.etcd.as_ref().filter(|etcd| etcd.is_newer_than(self.known.as_ref())) else {
            return;
        };
        let is_same = self.known.replace(etcd.clone()).is_some_and(|last| last.id == etcd.id);
        let is_listed = |member: &mut EtcdMember| etcd.is_founded() && etcd.members().any(|it| it == member);
        out.act(Action::RememberEtcd(etcd.clone()));
        if let Some(member) = self.status.offered.take_if(is_listed) {
            self.status.running = Some(member);
            out.act(Action::RunEtcdMember(Some((etcd.clone(), member))));
        } else if self.status.running.take_if(|member| !is_same || !is_listed(member)).is_some() {
            out.act(Action::RunEtcdMember(None));
        }
    }

    /// Tries etcd now and then, while it does not answer the leader. The trouble may be the leader's alone.
    pub fn probe(&mut self, now: Duration, orders: &Orders, out: &mut Outbox) {
        self.status.has_answered &= orders.probe_etcd;
        if orders.probe_etcd && now >= self.next_probe {
            self.next_probe = now + timeouts::ETCD_NOTICE;
            let (request, mut etcd) = (out.unique(), orders.etcd.clone().filter(EtcdCluster::is_own));
            for EtcdCluster { voters, .. } in etcd.iter_mut() {
                voters.sort_by_key(|voter| voter.id.wrapping_mul(request | 1));
            }
            out.act(Action::Propose(request, etcd, Proposal::Read, timeouts::ETCD_NOTICE));
        }
    }
}
