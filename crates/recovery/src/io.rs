//! What a [`Node`](crate::Node) is told by its host, and what it asks of it.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use warpsim_catalog::{CheckpointId, Commit, EpochId, Inventory, PieceRange, Retention};
use warpsim_engine::{Load, Totals};
use warpsim_model::Time;

use crate::{EtcdCluster, EtcdMember, HostId, Message, Plan, Proposal, RunState};

/// Something that happened. One that names a past epoch is ignored.
#[derive(Clone, Debug)]
pub enum Input {
    /// Time passed. Due several times a heartbeat.
    Tick,
    /// The run is about to be stopped, so checkpoints are wanted without delay.
    Hurry,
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
    /// The workers have taken a checkpoint, and this host begins to store its file, which has so many bytes of state.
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
    /// Answers [`Action::Reconfigure`].
    Reconfigured(u64, Result<(), String>),
    /// Answers [`Action::RememberEtcd`] once it is synced. At the start, it gives what was remembered.
    EtcdRemembered(EtcdCluster),
    /// This host's etcd member has stopped, or could not start.
    EtcdMemberStopped(EtcdMember),
    /// This host has published the run's files, or is done with [`Action::Fetch`]. The bytes are for every host.
    Published(Vec<u8>),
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
    /// The run is over. Others may still need to hear of it, so carry on until [`Action::Exit`].
    End(Ending),
    /// Nothing is left to do.
    Exit,
}

/// One host's part of a checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stored {
    /// The events of its LPs.
    pub totals: Totals,
    /// The table rows that it has stored in this epoch.
    pub rows: PieceRange,
    /// The wall time that saving and packing it has cost its workers.
    pub cost: Duration,
}

/// The process ids of one host.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pids {
    /// Its own.
    pub host: u32,
    /// Its workers'.
    pub workers: Vec<u32>,
}

/// What the user is told.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Announcement {
    /// An epoch's processes are running.
    Started {
        /// Who leads it.
        leader: HostId,
        /// Each member's processes.
        roster: Arc<Vec<(HostId, Pids)>>,
    },
    /// Work goes on from the checkpoint of this time.
    Resumed(Time),
    /// The last commit's checkpoint is lost, and is being computed again.
    Recomputing {
        /// From the checkpoint of this time.
        from: Time,
        /// The time of the lost one.
        to: Time,
    },
    /// A checkpoint is durable, and etcd has accepted it.
    Commit(Commit),
    /// Work is about to be divided afresh, though nothing has failed.
    Moving(Move),
    /// Something went wrong, and the run copes.
    Notice(String),
}

/// Why work is moved.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Move {
    /// This host holds the others up, for this reason, and is left out.
    Evict(HostId, String),
    /// A host that was left out is tried again.
    Retry,
    /// Some hosts have far more work than others.
    Uneven,
    /// So many hosts would be quicker, for this reason.
    Resize(usize, String),
}

/// Why an epoch can't go on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Failure {
    /// One that a new epoch cures, such as a missing file.
    Transient(String),
    /// A worker was killed or stopped from outside.
    Killed(String),
    /// One that may well recur on this host, such as a worker's crash outside any handler.
    Crashed(String),
    /// The link to this peer was closed.
    Disconnected(HostId),
    /// This peer does not answer.
    Unreachable(HostId),
    /// A handler looped or aborted.
    Runaway {
        /// The time of its event.
        time: Time,
        /// What to tell the user, if speculation is not to blame.
        why: String,
    },
    /// One that every epoch would meet.
    Fatal(String),
}

/// How a run ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    /// With a result or a diagnostic: the bytes of [`Input::Published`].
    Published(Vec<u8>),
    /// With this commit, at or past the time to stop at.
    Reached(Commit),
    /// It can't go on, for this reason.
    Failed(String),
}
