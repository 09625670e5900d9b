//! What each host has at the end of a run, and what the leader adds that up to.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Instant;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use warpsim_catalog::PieceRange;
use warpsim_engine::Diagnostic;
use warpsim_recovery::{HostId, Plan};
use warpsim_rows::Sorter;
use warpsim_runtime::{WorkerResult, WorkerStats};

/// Writes the files of an outcome into the run's folder.
pub type Publisher = dyn Fn(Outcome, RunStatistics) -> Result<(), String> + Send + Sync;

/// How the workers ended.
pub enum Outcome {
    /// With the last real event. These are the rows of the tables, and the [`RunStatistics`] have the ledgers.
    Ended(Sorter),
    /// With a real bug.
    Halted(Diagnostic),
    /// At the time that they were to stop at.
    Reached,
}

/// What the last epoch's hosts did and used, in all their epochs.
pub struct RunStatistics {
    /// That epoch's plan.
    pub plan: Arc<Plan>,
    /// The hosts that have no work because the others are enough.
    pub spares: BTreeSet<HostId>,
    /// Those that have none because they are slow or sick.
    pub relieved: BTreeSet<HostId>,
    /// The results of their workers, merged. The processor time in it is that of all hosts and their children, except
    /// for the publishing host's own process.
    pub worker_result: WorkerResult,
    /// When the first host started, of all that these have heard of.
    pub launch: Option<Instant>,
    /// The checkpoints that the publishing host has seen recorded.
    pub checkpoints: u64,
    /// What each host has sent since it started: bytes, and messages.
    pub traffic: Vec<(HostId, u64, u64)>,
}

/// What one host sends to the leader when its workers are done.
#[derive(Serialize, Deserialize)]
pub(crate) struct HostResult {
    pub worker_result: WorkerResult,
    pub earlier_stats: WorkerStats,
    pub diagnostic: Option<Diagnostic>,
    pub traffic: (u64, u64),
    /// The rows that it has stored in this epoch, and those that its workers still held.
    pub pieces: PieceRange,
    pub last_rows: Vec<ByteBuf>,
}
