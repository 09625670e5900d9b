//! A host that was started by hand prints a `commit` or `resumed` line only while it holds a lease. An epoch that lacks
//! some hosts makes no commit until their leases have run out. A launched leader holds one too, since its launcher knows
//! nothing of hosts that are started by hand after it.
//!
//! Each message echoes what its receiver's clock read when the sender last heard from it, and so is later than that.
//! A follower's lease runs from the echo in its leader's heartbeat. A leader's runs from those of most hosts, for as
//! long as they would wait for it. This is the real clock, which goes on while a host is paused. No two clocks are
//! compared. With the site's etcd a leader needs that one's lease as well, which runs from its last answered request.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Config, HostId, Member, Plan, timeouts};

/// What each message says of leases.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Stamp {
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
    /// How long this host now waits for a silent leader.
    pub suspicion: Duration,
    /// The round trip to other hosts, as it was measured before work began.
    pub round_trip: Duration,
    /// Each host's last message: when it came, from which incarnation, and its stamp.
    heard: BTreeMap<HostId, (Duration, u64, Stamp)>,
    /// When the leases end that this host has granted to leaders.
    granted: BTreeMap<HostId, Duration>,
}

impl Lease {
    pub fn note_message(&mut self, from: HostId, incarnation: u64, stamp: Stamp) {
        self.heard.insert(from, (self.clock, incarnation, stamp));
    }

    /// A host that is not running prints nothing.
    pub fn note_gone(&mut self, host: HostId) {
        self.granted.remove(&host);
    }

    /// The stamp for a message, which grants a lease if it is to this host's leader.
    pub fn stamp(&mut self, to: HostId, is_to_leader: bool) -> Stamp {
        let (heard, incarnation, theirs) = self.heard.get(&to).copied().unwrap_or_default();
        let length = if is_to_leader { self.suspicion + self.round_trip } else { Duration::ZERO };
        if is_to_leader {
            let end = self.granted.entry(to).or_default();
            *end = (heard + length).max(*end);
        }
        Stamp { clock: self.clock, echo: (incarnation, theirs.clock), length }
    }

    /// The longest time from a leader's last heartbeat to a follower's line.
    pub fn until_last_line(&self, config: &Config) -> Duration {
        self.of_follower(config) + timeouts::printing(config.host_count())
    }

    /// The longest time from the site's etcd shutting an epoch out to that epoch's last line, if the run has that etcd.
    pub fn after_shutting_out(&self, config: &Config) -> Option<Duration> {
        config.needs_etcd_lease().then(|| timeouts::ETCD_LEASE + self.until_last_line(config))
    }

    fn of_follower(&self, config: &Config) -> Duration {
        timeouts::suspicion(config.host_count()) + self.round_trip
    }

    fn is_granted(&self, by: HostId, config: &Config, length: impl Fn(&Stamp) -> Duration) -> bool {
        let is_fresh = |(.., stamp): &(_, _, Stamp)| {
            stamp.echo.0 == config.incarnation && self.clock.saturating_sub(stamp.echo.1) < length(stamp)
        };
        by == config.me || self.heard.get(&by).is_some_and(is_fresh)
    }

    pub fn is_granted_by_leader(&self, leader: HostId, config: &Config) -> bool {
        !config.needs_leases() || self.is_granted(leader, config, |_| self.of_follower(config))
    }

    pub fn is_granted_by_follower(&self, follower: HostId, config: &Config) -> bool {
        self.is_granted(follower, config, |stamp| stamp.length)
    }

    /// Whether most hosts grant it, or else all of these, if they are too few for that.
    pub fn is_granted_by_most(&self, members: &[Member], config: &Config) -> bool {
        let granting = members.iter().filter(|it| self.is_granted_by_follower(it.host, config)).count();
        granting == members.len() || config.is_majority(granting)
    }

    /// Whether a host that has no part in the plan may still print under a lease from this one.
    pub fn is_held_outside(&self, plan: &Plan, config: &Config) -> bool {
        let may_print = |end: Duration| self.clock < end + self.until_last_line(config);
        // It can't know what it granted before it started.
        let forgotten = timeouts::suspicion(config.host_count()) * timeouts::MOST_STRETCH + self.round_trip;
        let mut holders = self.granted.iter().filter(|(leader, _)| plan.member(**leader).is_none());
        config.needs_leases()
            && plan.members.len() < config.host_count()
            && (may_print(forgotten) || holders.any(|(_, &end)| may_print(end)))
    }
}
