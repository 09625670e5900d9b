//! What etcd holds, and who runs etcd when the site has none.

use serde::{Deserialize, Serialize};

use crate::{Commit, HostId, Round};

/// Where epochs and commits are registered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Registry {
    /// Nowhere: a lone host has nobody to disagree with.
    None,
    /// In the site's etcd.
    Site,
    /// In a [`Council`]. This host can run a member, on these ports.
    Own(Ports),
}

/// The ports of an etcd member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ports {
    /// For the leader of the run.
    pub client: u16,
    /// For other members.
    pub peer: u16,
}

/// An etcd cluster that the run started for itself.
///
/// A member is never restarted, so an old or empty disk never gets to vote. When too few members
/// are left, a quorum of hosts founds a new council, and enters the last commit that it knows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Council {
    /// Tells it from every other council.
    pub token: u64,
    /// Its members.
    pub seats: Vec<Seat>,
}

/// One member of a [`Council`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seat {
    /// Where it runs.
    pub host: HostId,
    /// The seat is lost when the host restarts.
    pub incarnation: u64,
    /// Where it listens.
    pub ports: Ports,
}

/// Counts a run's plans.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Epoch(pub u64);

/// The state of a run, as etcd holds it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// Which run.
    pub run: Round,
    /// Its latest epoch.
    pub epoch: Epoch,
    /// The round that claimed the epoch.
    pub round: Round,
    /// Who leads it.
    pub leader: HostId,
    /// Who works in it.
    pub members: Vec<HostId>,
    /// The latest commit.
    pub commit: Option<Commit>,
}

impl Entry {
    /// Whether this may replace `current`, in one transaction. It shuts out a leader that has been
    /// replaced, and one that has missed a commit.
    pub fn may_follow(&self, current: &Entry) -> bool {
        let time = |entry: &Entry| entry.commit.as_ref().map(|commit| commit.time());
        (self.epoch > current.epoch || self.round == current.round) && time(self) >= time(current)
    }
}

/// What became of an [`Entry`].
#[derive(Clone, Debug)]
pub enum Verdict {
    /// It is registered.
    Accepted,
    /// It may not follow this one.
    Superseded(Entry),
    /// etcd did not answer in time, for this reason.
    Unavailable(String),
}
