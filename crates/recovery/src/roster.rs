//! Who is in a run. A launcher may change that while its hosts run, and can't reach them all: guests have no login, and a
//! login may be lost. So each message names the version of its sender's roster, and a host sends its own to any that is behind.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::HostId;

/// What a host may fail together with. Machines and racks are named by their first hosts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Location {
    /// Its machine.
    pub machine: HostId,
    /// Its rack. One that is not known may be any, so it counts as none.
    pub rack: Option<HostId>,
}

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
