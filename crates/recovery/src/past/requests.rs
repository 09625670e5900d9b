//! What is asked of etcd and of the store, and what they answer.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use warpsim_catalog::{CommitDelta, EpochId, RunId};
use warpsim_model::Time;

use crate::{HostId, timeouts};

/// The one value that etcd holds for a run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunState {
    /// The run's id, which is that of its first epoch.
    pub run: RunId,
    /// Counts the epochs that were granted.
    pub number: u64,
    /// The only epoch that may commit.
    pub epoch: EpochId,
    /// Its hosts, the leader first.
    pub members: Vec<HostId>,
    /// The last commit.
    pub commit: Option<CommitDelta>,
    /// For each of that commit's files, the hosts that hold it.
    pub manifest: Vec<Vec<HostId>>,
    /// How much longer than usual a lease may last, since answers are slow. The next epoch waits that much longer too.
    pub allowance: Duration,
    /// The other ids that the run has had. A value that has granted no epoch has only these, and leads to the value of that id.
    pub former_ids: BTreeSet<RunId>,
    /// The last commit under the names that share an id with this one, if they were read with it.
    #[serde(skip)]
    pub under_other_names: Time,
}

impl RunState {
    /// The time of the run's last commit, under any name that was read.
    pub fn last_commit(&self) -> Time {
        self.commit.as_ref().map_or(Time::ZERO, CommitDelta::time).max(self.under_other_names)
    }

    /// For how long a leader that has just been shut out may still have a lease.
    pub fn longest_lease(&self) -> Duration {
        timeouts::ETCD_LEASE + self.allowance.min(timeouts::ETCD_ALLOWANCE)
    }
}

/// A change to the [`RunState`].
#[derive(Clone, Debug)]
pub enum Proposal {
    /// Change nothing.
    Read,
    /// Grant the right to commit to this epoch of these hosts, and so take it from the last. The run's value is found by the ids that their
    /// disks remember.
    StartEpoch(EpochId, Vec<HostId>, BTreeSet<RunId>),
    /// Raise the allowance to this, if the epoch is still the one that may commit.
    Renew(EpochId, Duration),
    /// Record this commit, with its manifest, the allowance from now on, and the ids that the run has had.
    Commit(CommitDelta, Vec<Vec<HostId>>, Duration, BTreeSet<RunId>),
}

impl Proposal {
    /// What is to replace the `current` state, in one compare-and-swap, unless the proposal is refused.
    /// Proposing the same thing twice does no harm.
    pub fn apply(&self, current: &RunState) -> Option<RunState> {
        match self.clone() {
            Self::Read => None,
            Self::StartEpoch(epoch, members, _) => (epoch != current.epoch).then(|| RunState {
                run: if current.number == 0 { RunId(epoch.0) } else { current.run },
                number: current.number + 1,
                epoch,
                members,
                ..current.clone()
            }),
            Self::Renew(epoch, allowance) => (epoch == current.epoch && allowance > current.allowance)
                .then(|| RunState { allowance, ..current.clone() }),
            Self::Commit(commit, manifest, allowance, ids) => {
                let is_onward = current.commit.as_ref().is_none_or(|last| last.time() <= commit.time());
                (commit.checkpoint.epoch == current.epoch && is_onward).then(|| RunState {
                    commit: Some(commit),
                    manifest,
                    allowance,
                    former_ids: ids
                        .union(&current.former_ids)
                        .copied()
                        .filter(|&id| id != current.run)
                        .collect(),
                    ..current.clone()
                })
            }
        }
    }
}

/// What a leader asks of the shared store.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Mark {
    /// The epoch that has a line to print.
    pub epoch: EpochId,
    /// That line's time.
    pub time: Time,
    /// Names its leader. It is zero with an etcd, which keeps the lines of all leaders in order by itself.
    pub author: u64,
}

/// What the store held once a [`Mark`] was synced.
#[derive(Clone, Debug)]
pub struct Marks {
    /// The latest time that was marked.
    pub latest: Time,
    /// The times and authors of the earlier marks, which have now been removed if the store allows that.
    pub overtaken: Vec<(Time, u64)>,
    /// Whether there was no other mark.
    pub is_first: bool,
}
