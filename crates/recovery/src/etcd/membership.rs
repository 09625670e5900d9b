//! Keeping the run's own etcd at three or five members, spread over racks and machines.
//!
//! While etcd has a quorum, a member that has stopped is removed and replaced through a learner, since its
//! disk may be old. So is a voter that [does not answer](super::health), and a learner that does not catch up. Each such
//! failure doubles the time that the next member on that host gets, so that slow members are not replaced for ever.
//!
//! A silent voter may still vote, or wake up. So it stays until another has joined in a place that is no worse.
//! One whose process hangs does not vote, and leaves first, like one that has stopped. Its place is not held against it.
//!
//! If no successor can join in such a place, two *stand-ins* join elsewhere and the silent voter stays. Seven voters outlive
//! the loss of two machines if it does not vote, and the loss of a rack if it does.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::health::Health;
use crate::context::Context;
use crate::eviction::Evictions;
use crate::followers::Followers;
use crate::{Config, EtcdCluster, EtcdMember, HostId, timeouts};

#[derive(Default)]
pub(crate) struct Membership {
    /// When each member's host was last a follower.
    last_seen: BTreeMap<u64, Duration>,
    /// The hosts on which a voter has been silent, or a learner has failed.
    suspects: BTreeMap<HostId, Suspect>,
    /// How many voters have hung on each host.
    hangs: BTreeMap<HostId, u32>,
    learner: Option<EtcdMember>,
    /// The hosts whose learners have failed since one was last promoted. Every host may be slow to start one.
    failed_learners: BTreeSet<HostId>,
    dismissal: Option<Dismissal>,
    /// Whether etcd has removed a voter that is still listed, because the answer was lost. None can join until it is struck off.
    pub(super) lists_removed_voter: bool,
}

#[derive(Default)]
struct Suspect {
    /// How many members have failed there.
    strikes: u32,
    /// Until then it gets a member only if one is lacking.
    shunned_until: Duration,
}

/// A removal that has been asked for, and will count against the member's host once it is made.
struct Dismissal {
    member: EtcdMember,
    was_learner: bool,
    has_stopped: bool,
    has_hung: bool,
}

/// How many voters there are with stand-ins.
const WITH_STAND_INS: usize = 7;

fn doubled(wait: Duration, times: u32) -> Duration {
    wait * (1 << times.min(timeouts::ETCD_MOST_DOUBLINGS))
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

/// How many of these hosts share a host's rack, and how many its machine.
fn crowding(host: HostId, hosts: impl Iterator<Item = HostId> + Clone, config: &Config) -> (usize, usize) {
    let here = config.locations[host.index()];
    let others = || hosts.clone().map(|other| config.locations[other.index()]);
    (
        others().filter(|at| at.rack == here.rack).count(),
        others().filter(|at| at.machine == here.machine).count(),
    )
}

/// How badly voters on these hosts are spread: how much they share machines, and whether the loss of one rack would
/// cost the quorum.
fn exposure(hosts: impl Iterator<Item = HostId> + Clone, config: &Config) -> (usize, bool) {
    let crowds = Vec::from_iter(hosts.clone().map(|host| crowding(host, hosts.clone(), config)));
    (
        crowds.iter().map(|(_, on_machine)| on_machine).sum(),
        crowds.iter().any(|(in_rack, _)| in_rack * 2 >= crowds.len()),
    )
}

/// The members that are offered by the hosts that run none of these.
fn offers(members: &[EtcdMember], followers: &Followers) -> Vec<EtcdMember> {
    let vacant = followers.iter().filter(|(host, _)| members.iter().all(|member| member.host != **host));
    vacant
        .filter_map(|(&host, follower)| Some(EtcdMember { host, ..follower.status.etcd.offered? }))
        .collect()
}

/// The offered member that is least likely to fail together with the others, or with the leader.
fn best_offer(
    offers: Vec<EtcdMember>,
    members: &[EtcdMember],
    is_unfit: impl Fn(HostId) -> bool,
    is_shunned: impl Fn(HostId) -> bool,
    config: &Config,
) -> Option<EtcdMember> {
    let count = config.host_count();
    let ideal = count - 1 - members.len() * count / wanted_size(config) % count;
    offers.into_iter().min_by_key(|offer| {
        let (in_rack, on_machine) = crowding(offer.host, members.iter().map(|it| it.host), config);
        (
            on_machine,
            is_shunned(offer.host),
            in_rack,
            is_unfit(offer.host),
            offer.host.index().abs_diff(ideal),
        )
    })
}

/// The next stand-in to join, if there are enough on machines of their own, in racks whose voters all answer, and if no
/// rack would then have most voters.
fn next_stand_in(
    offers: &[EtcdMember],
    etcd: &EtcdCluster,
    health: &Health,
    is_unfit: impl Fn(HostId) -> bool + Copy,
    config: &Config,
) -> Option<EtcdMember> {
    let silent = etcd.voters.iter().filter(|voter| health.doubts(voter)).map(|voter| voter.host);
    let mut voters = etcd.voters.clone();
    while voters.len() < WITH_STAND_INS {
        let is_apart = |offer: &EtcdMember| {
            crowding(offer.host, silent.clone(), config).0 == 0
                && crowding(offer.host, voters.iter().map(|voter| voter.host), config).1 == 0
        };
        let apart = offers.iter().copied().filter(is_apart).collect();
        voters.push(best_offer(apart, &voters, is_unfit, |_| false, config)?);
    }
    let (_, is_exposed) = exposure(voters.iter().map(|voter| voter.host), config);
    voters.get(etcd.voters.len()).copied().filter(|_| !is_exposed)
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
        let offers = offers(&members, followers);
        members.extend(best_offer(offers, &members, |_| false, is_latecomer, config));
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
    pub(super) fn next_change(
        &mut self,
        etcd: &EtcdCluster,
        followers: &Followers,
        evictions: &Evictions,
        health: &Health,
        cx: &mut Context,
    ) -> Option<EtcdCluster> {
        self.note_outcome(etcd, health, cx);
        let (now, config) = (cx.now, cx.config);
        let mut has_failed = |member: &&EtcdMember| {
            let seen = self.last_seen.entry(member.id).or_insert(now);
            if !followers.contains_key(&member.host) {
                return now - *seen >= timeouts::ETCD_MEMBER_AWAY;
            }
            *seen = now;
            !is_running(member, followers)
        };
        let failed = etcd.members().filter(&mut has_failed).last();
        let is_unfit = |host| evictions.contains(host) || self.hangs.contains_key(&host);
        let best = |offers: Vec<_>| best_offer(offers, &etcd.voters, is_unfit, |_| false, config);
        let mut offers = offers(&etcd.voters, followers);
        let suspicion = |member: &EtcdMember| self.suspicion(member.host, etcd, config);
        let is_short = etcd.voters.len() < wanted_size(config);
        let hosts = || etcd.voters.iter().map(|voter| voter.host);
        let others = |voter: EtcdMember| hosts().filter(move |host| *host != voter.host);
        let is_silent = |voter: &EtcdMember| {
            let failures = self.strikes(voter.host) + self.hangs.get(&voter.host).unwrap_or(&0);
            health.lateness(voter) >= doubled(timeouts::ETCD_MEMBER_SILENT, failures)
        };
        if !is_short {
            offers.retain(|offer| self.suspects.get(&offer.host).is_none_or(|it| now >= it.shunned_until));
        }
        let present = exposure(hosts(), config);
        let can_succeed = |offer: &EtcdMember| {
            etcd.voters.iter().filter(|voter| is_silent(voter)).any(|voter| {
                let then = exposure(others(*voter).chain([offer.host]), config);
                then.0 <= present.0 && then.1 <= present.1
            })
        };
        // The offers that would fill a gap, or could take the place of a silent voter.
        let mut needed = Vec::from_iter(offers.iter().copied().filter(|it| is_short || can_succeed(it)));
        // How bad a host's place would be, if it took that voter's.
        let rank = |host, voter: &EtcdMember| {
            let (in_rack, on_machine) = crowding(host, others(*voter), config);
            (on_machine, in_rack, evictions.contains(host))
        };
        let most_dispensable = *etcd.voters.iter().max_by_key(|voter| {
            let spread = Reverse(exposure(others(**voter), config));
            (!is_running(voter, followers), spread, health.doubts(voter), rank(voter.host, voter))
        })?;
        let lacks_successor = match etcd.voters.len() {
            5 => etcd.voters.iter().any(is_silent) && needed.iter().all(|it| suspicion(it) != (0, 0, 0)),
            6 => etcd.voters.iter().any(|it| health.doubts(it)) && !health.doubts(&most_dispensable),
            _ => false,
        };
        // Six voters may not outlive a rack, so the seventh is not tried again where a member has failed.
        let untried = Vec::from_iter(offers.iter().copied().filter(|offer| self.strikes(offer.host) == 0));
        let stand_in =
            lacks_successor.then(|| next_stand_in(&untried, etcd, health, is_unfit, config)).flatten();
        needed = stand_in.map_or(needed, |offer| vec![offer]);
        let keeps_stand_ins = etcd.voters.len() >= WITH_STAND_INS && health.calm < timeouts::ETCD_STAND_INS;
        let size = if keeps_stand_ins { WITH_STAND_INS } else { wanted_size(config) };
        let least_suspicion = needed.iter().map(suspicion).min();
        needed.retain(|offer| Some(suspicion(offer)) == least_suspicion);
        let is_overdue = |member: &&EtcdMember| {
            let (lateness, strikes) = (health.lateness(member), self.strikes(member.host));
            if etcd.learner != Some(**member) {
                // The others have just answered, but some of them may have left since.
                let can_spare =
                    (etcd.running_voters(followers).iter().filter(|it| !health.doubts(it)).count())
                        > etcd.voters.len() / 2;
                // One that may still vote leaves first only if no successor could join before that.
                let has_no_spare_host = etcd.voters.len() <= wanted_size(config)
                    && followers.keys().all(|follower| hosts().any(|host| host == *follower));
                let leaves_first = health.is_hung(member) || has_no_spare_host || self.lists_removed_voter;
                return can_spare && leaves_first && is_silent(member);
            }
            // Where its rack has a silent voter, the whole rack may be firewalled. So stand-ins don't wait as long for
            // the first try there, and no try keeps six voters, which may not outlive a rack, from becoming five.
            let silent = etcd.voters.iter().filter(|it| health.doubts(it)).map(|it| it.host);
            let is_beside_silent = crowding(member.host, silent, config).0 > 0;
            if is_beside_silent
                && etcd.voters.len() == 5
                && etcd.voters.iter().any(is_silent)
                && strikes == 0
                && self.failed_learners.is_empty()
                && next_stand_in(&untried, etcd, health, is_unfit, config).is_some()
            {
                return lateness >= timeouts::ETCD_LEARNER / 2;
            }
            let is_in_the_way = least_suspicion.is_some_and(|least| least < suspicion(member))
                || is_beside_silent && etcd.voters.len() > size;
            let doublings = if is_in_the_way { 0 } else { strikes + self.failed_learners.len() as u32 };
            lateness >= doubled(timeouts::ETCD_LEARNER, doublings)
        };
        let mut next = EtcdCluster { version: etcd.version + 1, ..etcd.clone() };
        if let Some(&member) = failed.or_else(|| etcd.members().find(is_overdue)) {
            next.voters.retain(|voter| *voter != member);
            let was_learner = next.learner.take_if(|learner| *learner == member).is_some();
            if failed.is_none() || was_learner && followers.contains_key(&member.host) {
                let (has_stopped, has_hung) = (failed.is_some(), health.is_hung(&member));
                self.dismissal = Some(Dismissal { member, was_learner, has_stopped, has_hung });
            }
        } else if let Some(learner) = next.learner.take() {
            next.voters.push(learner);
        } else if is_short || stand_in.is_some() || etcd.voters.len() == size && !needed.is_empty() {
            next.learner = Some(best(needed)?);
        } else if etcd.voters.len() > size {
            let member = most_dispensable;
            next.voters.retain(|voter| *voter != member);
            if health.doubts(&member) && is_running(&member, followers) {
                let has_hung = health.is_hung(&member);
                self.dismissal = Some(Dismissal { member, was_learner: false, has_stopped: false, has_hung });
            }
        } else {
            // An offered member may be in a better place than one that runs, for example when a rack has come back.
            // It joins before the other leaves, since it may never catch up.
            let is_better = |offer: &EtcdMember| {
                etcd.voters.iter().any(|voter| rank(offer.host, voter) < rank(voter.host, voter))
            };
            next.learner = Some(best(offers).filter(is_better)?);
        }
        Some(next)
    }

    /// Takes note of a learner that has been promoted, and of a member that has been dismissed.
    fn note_outcome(&mut self, etcd: &EtcdCluster, health: &Health, cx: &mut Context) {
        if std::mem::replace(&mut self.learner, etcd.learner).is_some_and(|it| etcd.voters.contains(&it)) {
            self.failed_learners.clear();
        }
        self.dismissal.take_if(|it| etcd.voters.contains(&it.member) && !health.doubts(&it.member));
        let done = self.dismissal.take_if(|it| etcd.members().all(|member| *member != it.member));
        let Some(Dismissal { member: EtcdMember { host, .. }, was_learner, has_stopped, has_hung }) = done
        else {
            return;
        };
        if has_hung {
            *self.hangs.entry(host).or_default() += 1;
        } else {
            let suspect = self.suspects.entry(host).or_default();
            suspect.shunned_until = cx.now + doubled(timeouts::ETCD_HOST_SHUNNED, suspect.strikes);
            suspect.strikes += 1;
        }
        self.failed_learners.extend(was_learner.then_some(host));
        // The host of one that has stopped says why.
        if !has_stopped {
            let fault = if was_learner { "has not caught up" } else { "does not answer" };
            cx.out.notice(format!(
                "the etcd member on {host} {fault}, though most others answer, and is replaced"
            ));
        }
    }

    fn strikes(&self, host: HostId) -> u32 {
        self.suspects.get(&host).map_or(0, |suspect| suspect.strikes)
    }

    /// Orders hosts by how likely a new member is to fail there. One firewall may cut off a whole machine or rack.
    fn suspicion(&self, host: HostId, etcd: &EtcdCluster, config: &Config) -> (u32, usize, usize) {
        let unproven =
            self.suspects.keys().filter(|suspect| etcd.voters.iter().all(|it| it.host != **suspect));
        let (in_rack, on_machine) = crowding(host, unproven.copied(), config);
        (self.strikes(host), on_machine, in_rack)
    }
}
