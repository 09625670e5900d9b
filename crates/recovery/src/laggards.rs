//! Passing the [roster](crate::Roster) on to the hosts that have an earlier one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::message::{Body, Signal};
use crate::outbox::Outbox;
use crate::{Config, HostId, RosterVersion, timeouts};

/// Which hosts have an earlier roster than this one.
#[derive(Default)]
pub(crate) struct Laggards {
    /// Those that are known to, each with when it is to be sent this one.
    due: BTreeMap<HostId, Duration>,
    /// Those that are known not to, or not to be running.
    settled: BTreeSet<HostId>,
}

impl Laggards {
    pub fn settle(&mut self, host: HostId) {
        self.due.remove(&host);
        self.settled.insert(host);
    }

    /// Has the removed hosts answer that may not know of their removal. They might otherwise go on by themselves for ever.
    pub fn probe_removed(&self, config: &Config, out: &mut Outbox) {
        let removed =
            config.roster.locations.keys().filter(|&&host| !config.is_voter(host) && host != config.me);
        removed
            .filter(|host| !self.settled.contains(host))
            .for_each(|&host| out.send(host, Body::Signal(Signal::Probe)));
    }

    /// A roster is large, so the launcher first gets a moment to tell the host itself.
    pub fn note(
        &mut self,
        now: Duration,
        host: HostId,
        its: RosterVersion,
        config: &Config,
        out: &mut Outbox,
    ) {
        if its >= config.roster.version {
            self.settle(host);
        } else if now >= *self.due.entry(host).or_insert(now + timeouts::heartbeat(config.size)) {
            self.due.insert(host, now + timeouts::suspicion(config.size));
            out.send(host, Body::Roster(config.roster.clone()));
        }
    }
}
