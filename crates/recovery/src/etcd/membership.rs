//! Keeping the run's own etcd at three or five members, spread over racks and machines.
//!
//! While etcd has a quorum, a member that has stopped is removed and replaced through a learner, since its
//! disk may be old. Members start again from their disks only when there is no quorum without them.

use std::collections::BTreeMap;
use std::time::Duration;

use super::MemberState;
use crate::eviction::Evictions;
use crate::leader::Context;
use crate::view_change::Followers;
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

/// A member that is listed while it is still offered is about to run.
fn state_of(member: &EtcdMember, followers: &Followers) -> Option<MemberState> {
    match followers.get(&member.host)?.status.etcd.member? {
        (other, _) if other != *member => None,
        (_, MemberState::Stopped) => Some(MemberState::Stopped),
        _ => Some(MemberState::Running),
    }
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
    config: &Config,
) -> Option<EtcdMember> {
    let offers = followers.iter().filter_map(|(&host, follower)| match follower.status.etcd.member? {
        (offer, MemberState::Offered) if members.iter().all(|member| member.host != host) => {
            Some(EtcdMember { host, ..offer })
        }
        _ => None,
    });
    let count = config.host_count();
    let ideal = count - 1 - members.len() * count / wanted_size(config) % count;
    offers.min_by_key(|offer| {
        let (in_rack, on_machine) = crowding(offer.host, members, config);
        (on_machine, in_rack, evictions.contains(offer.host), offer.host.index().abs_diff(ideal))
    })
}

pub(super) fn first_members(followers: &Followers, config: &Config) -> Vec<EtcdMember> {
    let mut members = Vec::new();
    for _ in 0..wanted_size(config) {
        members.extend(best_offer(&members, followers, &Evictions::default(), config));
    }
    members
}

impl EtcdCluster {
    pub(crate) fn running_voters(&self, followers: &Followers) -> Vec<EtcdMember> {
        let is_running = |voter: &EtcdMember| state_of(voter, followers) == Some(MemberState::Running);
        self.voters.iter().copied().filter(is_running).collect()
    }

    pub(crate) fn has_quorum(&self, followers: &Followers) -> bool {
        self.running_voters(followers).len() * 2 > self.voters.len()
    }

    /// Whether to start stopped members from their disks. It takes one more than a quorum, so that one old
    /// disk can't hide every host that knows of the last commit. Two can't either, if all five members are
    /// there, or three hosts of any majority, or a shared store with the records.
    pub(crate) fn should_restart(&self, followers: &Followers, config: &Config) -> bool {
        let is_ready = |voter: &&EtcdMember| {
            state_of(voter, followers).is_some() && followers[&voter.host].status.floor.is_some()
        };
        let with_data = self.voters.iter().filter(is_ready).count();
        let (voters, all) = (self.voters.len(), config.host_count());
        let listed = followers.values().filter(|follower| follower.status.floor.is_some()).count();
        let outlives_two = with_data >= voters / 2 + 3 || listed >= all.min(all.div_ceil(2) + 2);
        !self.has_quorum(followers)
            && with_data >= voters.min(voters / 2 + 2)
            && (outlives_two || config.shared_store)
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
            state_of(member, followers) != Some(MemberState::Running)
        };
        let mut next = EtcdCluster { version: etcd.version + 1, ..etcd.clone() };
        let offer = best_offer(&etcd.voters, followers, evictions, config);
        if let Some(failed) = etcd.members().filter(&mut has_failed).last() {
            next.voters.retain(|voter| voter != failed);
            next.learner.take_if(|learner| learner == failed);
        } else if let Some(learner) = next.learner.take() {
            next.voters.push(learner);
        } else if etcd.voters.len() < wanted_size(config) {
            next.learner = Some(offer?);
        } else {
            // The offer may be better placed than a member, as when a rack has come back.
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
