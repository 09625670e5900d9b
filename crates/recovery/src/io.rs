//! What a [`Node`](crate::Node) is told by its host, and what it asks of it.

use std::sync::Arc;
use std::time::Duration;

use warpsim_catalog::{CheckpointId, Commit, EpochId, Inventory, Retention};
use warpsim_engine::Load;
use warpsim_model::Time;

use crate::{
    Announcement, Ending, EtcdCluster, EtcdMember, Failure, HostId, Message, Pids, Plan, Proposal, RunState,
    Stored,
};

/// Something that happened. One that names a past epoch is ignored.
#[derive(Clone, Debug)]
pub enum Input {
    /// Time passed. Due several times a heartbeat.
    Tick,
    /// The run is about to be stopped, so checkpoints are wanted without delay.
    PrepareToStop,
    /// The round trip to other hosts so far, and the [`Config::most_working`](crate::Config::most_working) that suits it.
    NetworkMeasured(Duration, usize),
    /// A message from another host.
    Message(HostId, Message),
    /// That host is not running, so there is no need to wait for its timeout.
    Gone(HostId),
    /// Answers [`Action::ListDisk`].
    DiskListed(EpochId, Inventory),
    /// Answers [`Action::ListStore`].
    StoreListed(EpochId, Inventory),
    /// Answers [`Action::MarkStore`].
    StoreMarked(Mark, Marks),
    /// For how long this host's disk, or its way to the shared store, has not answered. It is repeated, and is
    /// zero once all is well again.
    DiskSilent(Duration),
    /// Answers [`Action::Start`]: the workers are running, and [`Inventory::has_joined`] is synced.
    Started(EpochId, Pids),
    /// How many events the whole run has committed.
    Committed(EpochId, u64),
    /// What this host's workers have had to do lately.
    Load(EpochId, Arc<Load>),
    /// Whether this machine has lately kept its workers from running, and if so, what that has cost the run.
    Starved(EpochId, Option<Duration>),
    /// The processor time that this host and its children have used, without that of the workers that are running.
    Used(Duration),
    /// The workers have taken a checkpoint, and this host begins to store its file, which has this many bytes of state.
    Storing(CheckpointId, u64),
    /// That replica has synced the file. With no replicas, this host names itself.
    Copied(CheckpointId, HostId),
    /// The file and the rows before it are synced here and on all replicas.
    Stored(CheckpointId, Stored),
    /// Answers [`Action::Record`]: the record is synced.
    Recorded(CheckpointId),
    /// The epoch can't go on here.
    Failed(EpochId, Failure),
    /// Answers [`Action::Propose`] with what etcd holds now, or with why it did not answer.
    Proposed(u64, Result<RunState, String>),
    /// Answers [`Action::CheckEtcdMember`] with what came of the read.
    EtcdMemberChecked(u64, CheckResult),
    /// Answers [`Action::Reconfigure`] with whether etcd has all those voters. If not, it may only have removed members.
    Reconfigured(u64, Result<bool, String>),
    /// Answers [`Action::RememberEtcd`] once it is synced. At the start, it gives what was remembered.
    EtcdRemembered(EtcdCluster),
    /// This host's etcd member has stopped, or could not start.
    EtcdMemberStopped(EtcdMember),
    /// This host has published the run's files, or is done with [`Action::Fetch`]. The bytes are for every host.
    Published(Vec<u8>),
    /// Answers [`Action::AnnounceOrDrop`] with whether the line was printed.
    Announced(bool),
    /// [`Action::Fetch`] has failed.
    FetchFailed,
}

/// Something to do. Actions on the disk must take effect in the order given.
#[derive(Clone, Debug)]
pub enum Action {
    /// Send a message. It may be lost, late or overtaken.
    Send(HostId, Message),
    /// List this host's disk.
    ListDisk(EpochId),
    /// List the shared store.
    ListStore(EpochId),
    /// Sync this mark to the shared store, then list the marks there, and remove the earlier ones.
    MarkStore(Mark),
    /// Load the plan's origin, make up its lost copies, and start the workers, if this host has any.
    /// Give up on a peer after this much silence.
    Start(Arc<Plan>, Duration),
    /// End the workers and their links.
    Stop,
    /// Ask the workers for a checkpoint.
    Checkpoint,
    /// Sync this record to the disk. The plan's leader also syncs it to the shared store.
    Record(Commit),
    /// Remove the checkpoints that are no longer wanted. The plan's leader does so in the shared store too.
    Prune(Retention),
    /// Apply the proposal within the timeout: in this etcd through its first member, or with none, in the site's.
    /// The number names the request.
    Propose(u64, Option<EtcdCluster>, Proposal, Duration),
    /// Make a linearizable read through this member within the timeout. It succeeds only if the member reaches a quorum.
    CheckEtcdMember(u64, EtcdMember, Duration),
    /// Through this etcd's first member, remove, add and promote members until it has just those listed.
    Reconfigure(u64, EtcdCluster),
    /// Sync to the disk that the run has this etcd.
    RememberEtcd(EtcdCluster),
    /// End the member that runs here, and remove its data. Then start this member of this etcd, if one is given.
    RunEtcdMember(Option<(EtcdCluster, EtcdMember)>),
    /// That host says that the run is published, with these bytes. Get the files, if this host is to have them.
    Fetch(HostId, Vec<u8>),
    /// Tell the user.
    Announce(Announcement),
    /// Tell the user, unless this much time has passed since the input that led to it.
    AnnounceOrDrop(Announcement, Duration),
    /// The run is over. Others may still need to hear of it, so carry on until [`Action::Exit`].
    End(Ending),
    /// Nothing is left to do.
    Exit,
}

/// What came of a read through a member of the run's own etcd.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CheckResult {
    /// It succeeded.
    Answered,
    /// It failed, perhaps because of the network. The member may still vote.
    Silent,
    /// The member's host answered promptly on its port, and the member did not even serve a read that needs no peer.
    Hung,
}

/// What a leader asks of the shared store.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Mark {
    /// The epoch that has a line to print.
    pub epoch: EpochId,
    /// That line's time.
    pub time: Time,
    /// Names the etcd that has granted the epoch, or else its leader. All sites' etcds have one name.
    pub author: u64,
}

/// What the store held once a [`Mark`] was synced.
#[derive(Clone, Debug)]
pub struct Marks {
    /// The latest time that was marked.
    pub latest: Time,
    /// The times and authors of the earlier marks, which have now been removed if the store allows that.
    pub overtaken: Vec<(Time, u64)>,
}
