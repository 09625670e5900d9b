//! etcd, the one authority: what it holds, the rule by which that changes, and which etcd a run has.

mod former_hosts;
mod founding;
mod health;
mod hosts_files;
mod local_member;
mod membership;
mod session;
mod succession;
mod witnesses;

use std::collections::BTreeSet;
use std::sync::Arc;

pub use hosts_files::{HostsFile, HostsFiles};
pub(crate) use local_member::LocalMember;
pub(crate) use membership::Membership;
use serde::{Deserialize, Serialize};
pub(crate) use session::Session;
pub use succession::{Founding, Predecessors, Succession};
use warpsim_catalog::{CommitDelta, EpochId};
use warpsim_model::Time;

use crate::HostId;

/// Which etcd a run has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EtcdMode {
    /// None: a lone host has nobody to disagree with.
    None,
    /// The site's.
    Site,
    /// One that the hosts run themselves. This host can run a member on these ports.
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

/// A member of the run's own etcd.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EtcdMember {
    /// Tells it from every other member, even one on the same ports.
    pub id: u64,
    /// Where it runs.
    pub host: HostId,
    /// Where it listens.
    pub ports: Ports,
}

/// An etcd that the run has, as its hosts remember it. The site's has no members here, nor has the disk that stands in
/// for one on a lone host.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EtcdCluster {
    /// A random name.
    pub id: u64,
    /// Counts the etcds that the run has had. Hosts heed only the latest.
    pub generation: u32,
    /// Counts the changes to this record. It is zero until the hosts have agreed on this etcd.
    pub version: u32,
    /// Which hosts must agree.
    pub founders: Founders,
    /// The time of the last commit before this etcd was founded.
    pub floor: Time,
    /// For the site's, the number of its last epoch. The run may go back to that etcd without a new generation.
    pub epoch: u64,
    /// The etcds of other hosts files that it takes over from.
    pub predecessors: Predecessors,
    /// The members that vote.
    pub voters: Vec<EtcdMember>,
    /// A new member, which has no vote until it has caught up.
    pub learner: Option<EtcdMember>,
}

impl EtcdCluster {
    /// The voters and the learner.
    pub fn members(&self) -> impl Iterator<Item = &EtcdMember> + Clone {
        self.voters.iter().chain(&self.learner)
    }

    pub(crate) fn is_founded(&self) -> bool {
        self.version > 0
    }

    pub(crate) fn is_own(&self) -> bool {
        !self.voters.is_empty()
    }

    fn founding(&self) -> Founding {
        Founding { generation: self.generation, floor: self.floor, epoch: self.epoch }
    }

    fn agreed(&self) -> Succession {
        let agreed = Succession { last: self.founding(), predecessors: self.predecessors.clone() };
        if self.is_founded() { agreed } else { Succession::default() }
    }

    pub(crate) fn is_newer_than(&self, other: Option<&Self>) -> bool {
        Some((self.generation, self.version)) > other.map(|other| (other.generation, other.version))
    }

    pub(crate) fn is_well_formed(&self, host_count: usize, mode: EtcdMode) -> bool {
        self.members().all(|member| member.host.index() < host_count)
            && self.is_own() == matches!(mode, EtcdMode::Own(_))
            && self.generation.max(self.version) < u32::MAX / 2
    }
}

/// The hosts that must agree to a new etcd.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Founders {
    /// How many they must be.
    count: usize,
    /// The hosts of the last etcd's voters. Half of them must be founders, so that the old etcd can't keep a quorum
    /// behind a partition.
    last_voters: Vec<HostId>,
}

/// A hosts file that the run had before, as the folders that one host can see remember it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormerHosts {
    /// Tells it from other hosts files.
    pub id: u64,
    /// Its last etcd, which has generation zero if none was heard of.
    pub last: Founding,
    /// Each of its hosts' [machine](crate::Location::machine).
    pub machines: Vec<HostId>,
    /// The machines whose disks this host has read.
    pub seen: BTreeSet<HostId>,
    /// Whether the run has the same lines now.
    pub has_same_lines: bool,
    /// Whether its checkpoints went to a shared store, so that its commits did not need three machines.
    pub had_store: bool,
    /// Whether its commits went to a site's etcd, so that they did not need most of the hosts.
    pub had_site_etcd: bool,
    /// Whether its launcher kept its record in another folder than the one that this host sees.
    pub had_other_launcher: bool,
    /// Its [launcher's folder](HostsFile::launchers_folder).
    pub launchers_folder: Option<u64>,
    /// Whether this host knows the record in that folder.
    pub is_in_record: bool,
    /// Whether the run still has the store or the site's etcd that has a record of all that was announced under it.
    pub is_covered: bool,
    /// Whether it is among the last few of some folder. A host tells its leader of any other only when it is asked.
    pub is_recent: bool,
}

/// What a plan passes on of the run's former hosts files, since statuses and heartbeats have room only for the last few.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Heritage {
    /// All that any of its hosts knows to have been taken over from.
    predecessors: Predecessors,
    /// The hosts files that may have to be waited for. Each host is to say what it knows of them, however old they are.
    open: BTreeSet<u64>,
}

/// What a host tells its leader about etcd.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct EtcdStatus {
    /// The etcd that its disk names.
    pub remembered: Option<EtcdCluster>,
    /// The last one that it knows to have been agreed on, under any hosts file. Only the latest predecessors are sent.
    pub agreed: Succession,
    /// Those of its [`Config::former_hosts`](crate::Config::former_hosts) that are recent, or that a plan has asked for.
    pub former_hosts: Arc<[FormerHosts]>,
    /// Its [`Config::floor`](crate::Config::floor). A launcher's record that it has read stands in for former machines,
    /// even if its disk then hangs.
    pub floor: Time,
    /// A member that it could run. Each is started once at most, so none ever votes with an old or empty disk.
    pub offered: Option<EtcdMember>,
    pub running: Option<EtcdMember>,
    /// Whether etcd has answered this host, while it does not answer the leader.
    pub has_answered: bool,
}

/// Orders the leaders of a run: etcd's generation, and then the epoch's number in that etcd.
pub(crate) type Term = (u32, u64);

/// The one value that etcd holds for a run.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunState {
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
}

/// A change to the [`RunState`].
#[derive(Clone, Debug)]
pub enum Proposal {
    /// Change nothing.
    Read,
    /// Grant the right to commit to this epoch of these hosts, and so take it from the last.
    StartEpoch(EpochId, Vec<HostId>),
    /// Record this commit, with its manifest.
    Commit(CommitDelta, Vec<Vec<HostId>>),
}

impl Proposal {
    /// What is to replace the `current` state, in one compare-and-swap, unless the proposal is refused.
    /// Proposing the same thing twice does no harm.
    pub fn apply(&self, current: &RunState) -> Option<RunState> {
        match self.clone() {
            Self::Read => None,
            Self::StartEpoch(epoch, members) => (epoch != current.epoch).then(|| RunState {
                number: current.number + 1,
                epoch,
                members,
                ..current.clone()
            }),
            Self::Commit(commit, manifest) => {
                let is_onward = current.commit.as_ref().is_none_or(|last| last.time() <= commit.time());
                (commit.checkpoint.epoch == current.epoch && is_onward).then(|| RunState {
                    commit: Some(commit),
                    manifest,
                    ..current.clone()
                })
            }
        }
    }
}
