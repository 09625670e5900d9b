//! A simulated machine: a node, its workers, and a disk that loses what was not synced.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use warpsim_catalog::{
    CheckpointFileId, CheckpointId, Commit, EpochId, Inventory, PieceId, PieceRange, Retention, RunId, Unread,
};
use warpsim_model::Time;
use warpsim_recovery::{AuthorityKind, HostId, Input, Mark, Memory, Node, Note, Plan};

use crate::copier::Copying;
use crate::crowding::Waits;

#[derive(Default)]
pub struct Machine {
    pub process: Option<Process>,
    pub disk: Disk,
    /// An image of the disk from earlier on.
    pub backup: Disk,
    pub paused_until: Duration,
    /// Until then, others work on though it is paused, since their links to it have not timed out.
    pub excused_until: Duration,
    /// Its workers get a quarter of the time that they want.
    pub is_starved: bool,
    pub waits: Waits,
    /// The percentage of its time that other VMs have taken so far.
    pub stolen: u32,
    /// How long its disk takes over each task, beyond the usual.
    pub disk_delay: Duration,
    /// How much longer again it takes to list its files.
    pub listing_delay: Duration,
    /// Whether its disk gets no further once it comes to a record, though it answers probes.
    pub hangs_on_records: bool,
    /// Whether a host that is started by hand finds the launcher's record there.
    pub has_launchers_folder: bool,
    pub sickness: Option<Sickness>,
}

/// What may be wrong with a machine whose host runs and sends its heartbeats.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Sickness {
    /// A firewall drops the connections that others open to it.
    AcceptsNoConnections,
    /// Or those that it opens.
    OpensNoConnections,
    CannotReachEtcd,
    DiskHangs,
    WorkersCrash,
    WorkersAreKilled,
    WorkersCrashLate,
}

pub struct Process {
    pub node: Node,
    pub authority: AuthorityKind,
    pub born: Duration,
    pub inbox: VecDeque<Input>,
    /// When it wakes if nothing comes, and how often it has.
    pub next_tick: Duration,
    pub ticks: u32,
    /// What the disk has yet to do, in order, and when it finished its last task.
    pub disk_queue: VecDeque<DiskTask>,
    pub disk_idle_since: Duration,
    /// When its disk was last not hanging, and the silence that the node was last told of.
    pub disk_answered_at: Duration,
    pub disk_silence: Duration,
    pub epoch: Option<EpochTask>,
    pub copying: Vec<Copying>,
    /// Whether it is stopped by a signal.
    pub is_stopped: bool,
}

pub struct EpochTask {
    pub plan: Arc<Plan>,
    /// How much longer it will wait for a peer.
    pub patience: Duration,
    /// Whether all its peers have begun the epoch. From then on a link fails only if the peer's machine does not answer.
    pub is_linked: bool,
    /// The time that its machine has cost lately, by starving the workers.
    pub starved: Duration,
    /// Checkpoint files that are not yet on all their disks.
    pub to_store: VecDeque<CheckpointFileId>,
    /// Once the first of them is on its way, the hosts that have yet to sync it.
    pub awaited: Option<BTreeSet<HostId>>,
    /// How many pieces of rows it has written.
    pub pieces: u32,
}

/// The flag says whether a task is for the shared store, or for that too.
pub enum DiskTask {
    List(EpochId, bool),
    Write(CheckpointFileId, bool),
    Record(Commit, bool),
    /// With the plan, if it is for the store too.
    Prune(Retention, Option<Arc<Plan>>),
    Mark(Mark),
    Remember(Note),
}

/// A host's disk, or the shared store.
#[derive(Clone, Default)]
pub struct Disk {
    /// Each checkpoint file, and whether it is intact.
    pub files: BTreeMap<CheckpointFileId, bool>,
    /// Whether every read fails for now.
    pub fails_reads: bool,
    /// The files that have failed, and whether the pieces have. They are left out of listings.
    pub passed_over: BTreeSet<CheckpointFileId>,
    pub passes_over_pieces: bool,
    /// Each record, unless it is damaged.
    pub commits: BTreeMap<CheckpointId, Option<Commit>>,
    pub pieces: BTreeSet<PieceId>,
    pub kept: BTreeSet<EpochId>,
    pub has_joined: bool,
    pub uncommitted_after: Option<Time>,
    /// The times that leaders have marked in the store, each with its author.
    pub marks: BTreeSet<(Time, u64)>,
    /// Whether it refuses to remove them.
    pub keeps_marks: bool,
    /// What this host's folder remembers, and what the machine's other folders did when the hosts file last changed.
    pub memory: Memory,
    pub other_folders: BTreeMap<HostId, Memory>,
    /// The run's id in the store.
    pub run: Option<RunId>,
    pub published: Option<Vec<u8>>,
}

impl Disk {
    pub fn inventory(&self) -> Inventory {
        let latest = self.commits.values().flatten().next_back();
        let loadable = self.checkpoints().into_iter().filter_map(|id| self.commits.get(&id)?.as_ref());
        let is_unread = |id: &_| self.commits.get(id).is_some_and(|it| it.is_none() || self.fails_reads);
        Inventory {
            files: self.files.keys().filter(|file| !self.passed_over.contains(file)).copied().collect(),
            kept: self.kept.iter().copied().collect(),
            rows: if self.passes_over_pieces { Vec::new() } else { PieceRange::covering(&self.pieces) },
            commits: loadable.chain(latest).filter(|_| !self.fails_reads).cloned().collect(),
            recorded: self.commits.keys().next_back().map_or(Time::ZERO, |last| last.time),
            has_joined: self.has_joined,
            unread: Unread {
                files: self.files.keys().filter(|file| self.passed_over.contains(file)).copied().collect(),
                rows: if self.passes_over_pieces { PieceRange::covering(&self.pieces) } else { Vec::new() },
                records: self.checkpoints().into_iter().filter(is_unread).collect(),
            },
            uncommitted_after: self.uncommitted_after,
        }
    }

    /// Those of which it has a file.
    pub fn checkpoints(&self) -> BTreeSet<CheckpointId> {
        self.files.keys().map(|file| file.checkpoint).collect()
    }

    pub fn prune(&mut self, is_wanted: impl Fn(CheckpointId) -> bool) {
        self.files.retain(|file, _| is_wanted(file.checkpoint) || self.kept.contains(&file.checkpoint.epoch));
    }

    pub fn write(&mut self, file: CheckpointFileId) {
        self.files.insert(file, true);
        self.passed_over.remove(&file);
    }

    /// Whether the file can be read. One that fails is passed over.
    pub fn read(&mut self, file: &CheckpointFileId) -> bool {
        let is_read = self.files.get(file).map(|&is_intact| is_intact && !self.fails_reads);
        self.passed_over.extend((is_read == Some(false)).then_some(file));
        is_read == Some(true)
    }

    pub fn read_rows(&mut self, rows: PieceRange) -> bool {
        let has_all = rows.ids().all(|piece| self.pieces.contains(&piece));
        self.passes_over_pieces |= has_all && self.fails_reads;
        has_all && !self.fails_reads
    }

    /// Reads work again, and what was passed over is tried again. Returns whether they had failed.
    pub fn mend_reads(&mut self) -> bool {
        self.passed_over.retain(|file| self.files.get(file) == Some(&false));
        self.passes_over_pieces = false;
        std::mem::take(&mut self.fails_reads)
    }
}

impl Machine {
    pub fn task_in(&mut self, epoch: EpochId) -> Option<&mut EpochTask> {
        self.process.as_mut()?.epoch.as_mut().filter(|task| task.plan.epoch == epoch)
    }
}
