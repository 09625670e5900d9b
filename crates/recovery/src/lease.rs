//! A host that was started by hand prints a `commit` or `resumed` line only while it holds a lease. An epoch that lacks
//! some hosts makes no commit until their leases have run out. None is longer for there being more hosts.
//! A launched leader holds one too, since its launcher knows
//! nothing of hosts that are started by hand after it.
//!
//! Each message echoes what its receiver's clock read when the sender last heard from it, and so is later than that.
//! A follower's lease runs from the echo in its leader's heartbeat. A leader's runs from those of most hosts, for as
//! long as each of them says. This is the real clock, which goes on while a host is paused. No two clocks are
//! compared. A leader also needs the lease of the site's etcd and of the store, if the run has them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Config, HostId, Plan, timeouts};

/// What each message says of leases.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LeaseTimes {
    /// The sender's clock.
    clock: Duration,
    /// The receiver's incarnation and clock, when the sender last heard from it.
    echo: (u64, Duration),
    /// For how long from then the receiver holds the sender's lease.
    length: Duration,
}

#[derive(Default)]
pub(crate) struct Lease {
    pub clock: Duration,
    /// How long a lease from this host now lasts.
    pub length: Duration,
    /// The round trip to other hosts, as it was measured before work began.
    pub round_trip: Duration,
    /// Each host's last message: when it came, from which incarnation, and its times.
    heard: BTreeMap<HostId, (Duration, u64, LeaseTimes)>,
    /// When the leases end that this host has granted to leaders, by their incarnations.
    granted: BTreeMap<(HostId, u64), Duration>,
    /// Whether those are all that matter. It can't know what it granted before it started, but a commit has waited for that.
    has_seen_commit: bool,
    /// When the followers of the epochs that it has led may have printed their last lines.
    last_lines: BTreeMap<HostId, Duration>,
    /// The followers that have come into the epoch which it leads since that began.
    latecomers: BTreeSet<HostId>,
}

impl Lease {
    pub fn note_message(&mut self, from: HostId, incarnation: u64, times: LeaseTimes) {
        self.heard.insert(from, (self.clock, incarnation, times));
    }

    /// A host that has a part in another's plan leads no more. One that seems not to run may: a firewall can refuse connections too.
    pub fn note_plan(&mut self, plan: &Plan) {
        let stopped = self.granted.iter_mut().filter(|((leader, _), _)| plan.member(*leader).is_some());
        stopped.for_each(|(_, end)| *end = self.clock.min(*end));
    }

    pub fn note_commit(&mut self) {
        self.has_seen_commit = true;
    }

    /// If this host has led the epoch, its followers' leases run from the last that it has heard of them.
    pub fn note_epoch_over(&mut self, plan: &Plan, config: &Config) {
        if plan.leader == config.me {
            self.granted.insert((config.me, config.incarnation), self.clock);
            for host in
                plan.members.iter().map(|member| member.host).chain(std::mem::take(&mut self.latecomers))
            {
                self.last_lines.insert(host, self.clock + self.left_to(host));
            }
        }
    }

    pub fn note_latecomer(&mut self, host: HostId) {
        self.latecomers.insert(host);
    }

    /// For how much longer a follower of this host may print, if it is given no further lease.
    pub fn left_to(&self, follower: HostId) -> Duration {
        let heard = self.heard.get(&follower).map_or(Duration::ZERO, |(heard, ..)| *heard);
        (heard + self.until_last_line()).saturating_sub(self.clock)
    }

    /// The times for a message. They grant a lease if it is to this host's leader.
    pub fn times(&mut self, to: HostId, is_to_leader: bool) -> LeaseTimes {
        let (heard, incarnation, theirs) = self.heard.get(&to).copied().unwrap_or_default();
        let length = if is_to_leader { self.length + self.round_trip } else { Duration::ZERO };
        if is_to_leader {
            let end = self.granted.entry((to, incarnation)).or_default();
            *end = (heard + length).max(*end);
        }
        LeaseTimes { clock: self.clock, echo: (incarnation, theirs.clock), length }
    }

    /// The longest time from a leader's last heartbeat to a follower's line.
    pub fn until_last_line(&self) -> Duration {
        timeouts::LEASE + self.round_trip + timeouts::PRINTING
    }

    fn is_granted(&self, by: HostId, config: &Config, length: impl Fn(&LeaseTimes) -> Duration) -> bool {
        let is_fresh = |(.., times): &(_, _, LeaseTimes)| {
            times.echo.0 == config.incarnation && self.clock.saturating_sub(times.echo.1) < length(times)
        };
        by == config.me || self.heard.get(&by).is_some_and(is_fresh)
    }

    pub fn is_granted_by_leader(&self, leader: HostId, config: &Config) -> bool {
        !config.needs_leases() || self.is_granted(leader, config, |_| timeouts::LEASE + self.round_trip)
    }

    pub fn is_granted_by_follower(&self, follower: HostId, config: &Config) -> bool {
        self.is_granted(follower, config, |times| times.length)
    }

    /// Whether most hosts grant it, or else all of these, if they are too few for that.
    pub fn is_granted_by_most(&self, hosts: impl Iterator<Item = HostId> + Clone, config: &Config) -> bool {
        let granting = hosts.clone().filter(|&host| self.is_granted_by_follower(host, config));
        granting.clone().count() == hosts.count() || config.are_most(granting)
    }

    /// For how much longer a follower of this host that has no part in the plan may print.
    pub fn left_to_outsiders(&self, plan: &Plan) -> Duration {
        let outsiders = self.last_lines.iter().filter(|(host, _)| plan.member(**host).is_none());
        outsiders.map(|(_, end)| end.saturating_sub(self.clock)).max().unwrap_or_default()
    }

    /// Whether another leader's followers may still print, under a lease from this host. A store or an etcd has its own.
    pub fn is_held_outside(&self, plan: &Plan, config: &Config) -> bool {
        let may_print = |end: Duration| self.clock < end + self.until_last_line();
        let leader = plan.member(plan.leader).map(|it| (it.host, it.incarnation));
        let mut others = self.granted.iter().filter(|(holder, _)| Some(**holder) != leader);
        config.needs_leases()
            && config.authority.needs_majority()
            && (!self.has_seen_commit && may_print(timeouts::LONGEST_LEASE + self.round_trip)
                || others.any(|(_, &end)| may_print(end)))
            && plan.may_have_outsiders(config)
    }
}
