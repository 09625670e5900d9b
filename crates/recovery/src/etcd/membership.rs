//! Keeping the run's own etcd at three or five members, spread over racks and machines.
//!
//! While etcd has a quorum, a member that has stopped is removed and replaced through a learner, since its
//! disk may be old.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::context::Context;
use crate::eviction::Evictions;
use crate::followers::Followers;
use crate::{Config, EtcdCluster, EtcdMember, HostId, timeouts};

#[derive(Default)]
pub(crate) struct Membership {
    /// When each member's host was last a follower.
    last_seen: BTreeMap<u64, Duration>,
}

/// Five members outlive the loss of two machines, as three copies of a file do.
fn wanted_size(config: &Config) -> usize {
    if config.host_count() >= 5 { 5 } else { config.host_count().min(3) }
}

/// Whether a member runs, or is about to: one that the cluster lists and its host still offers will be started next.
fn is_running(member: &EtcdMember, followers: &Followers) -> bool {
    let status = followers.get(&member.host).map(|follower| &follower.status.etcd);
    status.is_some_and(|status| [status.running, status.offered].contains(&Some(*member)))
}

/// How many of the members share a host's rack, and how many its machine.
fn crowding(host: HostId, members: &[EtcdMember], config: &Config) -> (usize, usize) {
    let here = config.locations[host.index()];
    let others = || members.iter().map(|member| config.locations[member.host.index()]);
    (
        others().filter(|at| at.rack == here.rack).count(),
        others().filter(|at| at.machine == here.machine).count(),
    )
}

/// The offered member that is least likely to fail together with the others, or with the leader.
fn best_offer(
    members: &[EtcdMember],
    followers: &Followers,
    evictions: &Evictions,
    is_shunned: impl Fn(HostId) -> bool,
    config: &Config,
) -> Option<EtcdMember> {
    let vacant = followers.iter().filter(|(host, _)| members.iter().all(|member| member.host != **host));
    let offers =
        vacant.filter_map(|(&host, follower)| Some(EtcdMember { host, ..follower.status.etcd.offered? }));
    let count = config.host_count();
    let ideal = count - 1 - members.len() * count / wanted_size(config) % count;
    offers.min_by_key(|offer| {
        let (in_rack, on_machine) = crowding(offer.host, members, config);
        (
            on_machine,
            is_shunned(offer.host),
            in_rack,
            evictions.contains(offer.host),
            offer.host.index().abs_diff(ideal),
        )
    })
}

/// The members of a new etcd, if half of those that it should have are offered.
pub(super) fn first_members(followers: &Followers, config: &Config) -> Option<Vec<EtcdMember>> {
    // Hosts that have come much later than most may be the ones that keep leaving, and that ended the last etcd.
    let mut arrivals = Vec::from_iter(followers.values().map(|follower| follower.arrived));
    arrivals.sort_unstable();
    let usual = *arrivals.get(arrivals.len() / 2)?;
    let is_latecomer = |host| followers[&host].arrived > usual + timeouts::START;
    let mut members = Vec::new();
    for _ in 0..wanted_size(config) {
        members.extend(best_offer(&members, followers, &Evictions::default(), is_latecomer, config));
    }
    (members.len() * 2 >= wanted_size(config)).then_some(members)
}

impl EtcdCluster {
    pub(crate) fn running_voters(&self, followers: &Followers) -> Vec<EtcdMember> {
        self.voters.iter().copied().filter(|voter| is_running(voter, followers)).collect()
    }

    pub(crate) fn has_quorum(&self, followers: &Followers) -> bool {
        self.running_voters(followers).len() * 2 > self.voters.len()
    }
}

impl Membership {
    /// The membership after the next change that is due, if one is.
    pub fn next_change(
        &mut self,
        etcd: &EtcdCluster,
        followers: &Followers,
        evictions: &Evictions,
        &Context { now, config, .. }: &Context,
    ) -> Option<EtcdCluster> {
        let mut has_failed = |member: &&EtcdMember| {
            let seen = self.last_seen.entry(member.id).or_insert(now);
            if !followers.contains_key(&member.host) {
                return now - *seen >= timeouts::ETCD_MEMBER_AWAY;
            }
            *seen = now;
            !is_running(member, followers)
        };
        let mut next = EtcdCluster { version: etcd.version + 1, ..etcd.clone() };
        let offer = best_offer(&etcd.voters, followers, evictions, |_| false, config);
        if let Some(failed) = etcd.members().filter(&mut has_failed).last() {
            next.voters.retain(|voter| voter != failed);
            next.learner.take_if(|learner| learner == failed);
        } else if let Some(learner) = next.learner.take() {
            next.voters.push(learner);
        } else if etcd.voters.len() < wanted_size(config) {
            next.learner = Some(offer?);
        } else {
            // An offered member may be in a better place than one that runs, for example when a rack has come back.
            let drawback = |member: &EtcdMember| {
                let others = Vec::from_iter(etcd.voters.iter().copied().filter(|other| other != member));
                let rank = |host| {
                    let (in_rack, on_machine) = crowding(host, &others, config);
                    (on_machine, in_rack, evictions.contains(host))
                };
                offer.is_some_and(|offer| rank(offer.host) < rank(member.host))
            };
            next.voters.remove(etcd.voters.iter().position(drawback)?);
        }
        Some(next)
    }
}
