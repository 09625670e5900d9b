//! A host that was started by hand prints a `commit` or `resumed` line only while it holds a lease. An epoch that lacks
//! some hosts makes no commit until their leases have run out.
//!
//! Each message echoes what its receiver's clock read when the sender last heard from it, and so is later than that.
//! A follower's lease runs from the echo in its leader's heartbeat, and a leader's from those of most hosts. This is
//! the real clock, which goes on while a host is paused. No two clocks are compared.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::{Config, HostId, Member, timeouts};

/// An incarnation of a host, and a reading of its clock.
pub(crate) type Stamp = (u64, Duration);

#[derive(Default)]
pub(crate) struct Lease {
    pub clock: Duration,
    /// The round trip to other hosts, as it was measured before work began.
    pub round_trip: Duration,
    /// From each host's last message: its own stamp, and the one that it echoed.
    stamps: BTreeMap<HostId, (Stamp, Stamp)>,
}

impl Lease {
    pub fn note_message(&mut self, from: HostId, stamp: Stamp, echo: Stamp) {
        self.stamps.insert(from, (stamp, echo));
    }

    /// What a message to this host is to echo.
    pub fn echo(&self, to: HostId) -> Stamp {
        self.stamps.get(&to).map(|&(stamp, _)| stamp).unwrap_or_default()
    }

    pub fn length(&self, config: &Config) -> Duration {
        timeouts::suspicion(config.host_count()) + self.round_trip
    }

    pub fn is_granted_by(&self, host: HostId, config: &Config) -> bool {
        let is_fresh = |&(_, (incarnation, sent)): &(Stamp, Stamp)| {
            incarnation == config.incarnation && self.clock.saturating_sub(sent) < self.length(config)
        };
        !config.needs_leases() || host == config.me || self.stamps.get(&host).is_some_and(is_fresh)
    }

    /// Whether most hosts grant it, or else all of these, if they are too few for that.
    pub fn is_granted_by_most(&self, members: &[Member], config: &Config) -> bool {
        let granting = members.iter().filter(|member| self.is_granted_by(member.host, config)).count();
        granting == members.len() || config.is_majority(granting)
    }
}
