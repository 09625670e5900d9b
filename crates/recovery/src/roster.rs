//! Who is in a run. A launcher may change that while its hosts run, and can't reach them all: guests have no login, and a
//! login may be lost. So each message names the version of its sender's roster, and a host sends its own to any that is behind.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::message::{Body, Signal};
use crate::outbox::Outbox;
use crate::{Config, HostId, Location, timeouts};

/// The hosts file, as the protocol knows it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Roster {
    /// Hosts go by the latest that they have heard of.
    pub version: RosterVersion,
    /// Where each host is that the file has ever listed.
    pub locations: BTreeMap<HostId, Location>,
    /// The hosts that it lists now. Only they vote, or begin to lead.
    pub voters: BTreeSet<HostId>,
    /// The [hash](crate::HostsFile::lines) of its lines.
    pub lines: u64,
    /// How to reach the hosts, in a form of the caller's.
    #[serde(with = "serde_bytes")]
    pub addresses: Vec<u8>,
}

/// Orders rosters. The default is that of the file with which the run was launched.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RosterVersion {
    edits: u64,
    /// The start of the launcher that made the last, since two starts may each have made as many.
    start: u64,
}

impl RosterVersion {
    /// The one that this start of a launcher gives to its next roster.
    pub fn next(self, start: u64) -> Self {
        Self { edits: self.edits.saturating_add(1), start }
    }
}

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
