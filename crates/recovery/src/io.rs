//! What a [`Node`](crate::Node) is told by its host, and what it asks of it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use warpsim_catalog::{CheckpointId, Commit, EpochId, Inventory, Retention, RunId};
use warpsim_model::Time;
use warpsim_partition::Load;

use crate::{
    Announcement, Batch, Ending, Failure, HostId, Mark, Marks, Message, Note, Pids, Plan, Proposal, Purpose,
    Roster, RunState, Stored,
};

/// Something that happened. One that names a past epoch is ignored.
#[derive(Clone, Debug)]
pub enum Input {
    /// Time passed. Due several times a heartbeat.
    Tick,
    /// The run is about to be stopped, so checkpoints are wanted without delay.
    PrepareToStop,
    /// Whoever was about to stop the run has been succeeded.
    CarryOn,
    /// This host is to hand its work and its files over to the others, and leave.
    Leave,
    /// The launcher has read its hosts file again.
    Roster(Arc<Roster>),
    /// The round trip to other hosts so far, and the [`Config::most_working`](crate::Config::most_working) that suits it.
    NetworkMeasured(Duration, usize),
    /// A message from another host.
    Message(HostId, Message),
    /// That host has closed its link, so it may have died.
    Closed(HostId),
    /// That host is not running, so there is no need to wait for its timeout.
    Gone(HostId),
    /// Answers [`Action::ListDisk`].
    DiskListed(EpochId, Inventory),
    /// Answers [`Action::ListStore`], with the run's id there, and all the ids that have been found in the store. Those under
    /// other names come with the last commit there, if that would be this run's.
    StoreListed(EpochId, Inventory, RunId, BTreeMap<RunId, Time>),
    /// This host's disk, or the store that it has listed, has lost a file of a checkpoint, or has one again that it lacked.
    ListingOutdated,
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
    /// How this host has fared for processor time.
    ProcessorTime {
        /// What it and its children have used, without the workers that are running.
        used: Duration,
        /// How long its protocol has waited for a core since the last such input.
        waited: Duration,
    },
    /// The workers have taken a checkpoint, and this host begins to store its file, which has this many bytes of state.
    Storing(CheckpointId, u64),
    /// That replica has synced the file. With no replicas, this host names itself.
    Copied(CheckpointId, HostId),
    /// The file and the rows before it are synced here and on all replicas.
    Stored(CheckpointId, Stored),
    /// Answers [`Action::Record`]: the record is synced.
    Recorded(CheckpointId),
    /// Answers the [`Action::Copy`] of this number. All is synced but the transfers in these places, which have failed.
    BatchDone(EpochId, Purpose, u64, Vec<usize>),
    /// The epoch can't go on here.
    Failed(EpochId, Failure),
    /// Answers [`Action::Propose`] with what etcd holds now, or with why it did not answer.
    Proposed(u64, Result<RunState, String>),
    /// Answers [`Action::Remember`] once the note is synced.
    Remembered(RunId),
    /// A launcher hears this host. It says so every second, with its last commit if it is sure that its record is not an old one.
    LauncherHeard(Option<Time>),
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
    /// Take note of the addresses in this roster, which is now the latest.
    Adopt(Arc<Roster>),
    /// List this host's disk.
    ListDisk(EpochId),
    /// List the shared store, and draw an id for the run there if it has none. If the run has had other names, first
    /// look for those again.
    ListStore(EpochId, Option<FormerNames>),
    /// Sync this mark to the shared store, then list the marks there, and remove the earlier ones.
    MarkStore(Mark),
    /// Load the plan's origin, and start the workers, if this host has any.
    /// Give up on a peer after this much silence.
    Start(Arc<Plan>, Duration),
    /// End the workers and their links.
    Stop,
    /// Ask the workers for a checkpoint.
    Checkpoint,
    /// Sync this record to the disk. The plan's leader also syncs it to the shared store.
    Record(Commit),
    /// Make these copies, beside all else. They go on though the epoch ends.
    Copy(Batch),
    /// Remove the checkpoints that are no longer wanted. The plan's leader does so in the shared store too, as far as its
    /// [token](Plan::token) covers them.
    Prune(Retention),
    /// Apply the proposal in the site's etcd, within the timeout. The number names the request.
    Propose(u64, Proposal, Duration),
    /// Add this to the [`Memory`](crate::Memory) in this host's folder, and sync that.
    Remember(Note),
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

/// What disks remember of a run's past in a shared store.
#[derive(Clone, Debug)]
pub struct FormerNames {
    /// Its ids in stores.
    pub ids: BTreeSet<RunId>,
    /// The last commit that they know of.
    pub floor: Time,
}
