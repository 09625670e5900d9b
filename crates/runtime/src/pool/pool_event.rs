//! What a worker pool reports to its host.

use std::sync::mpsc;

use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use warpsim_engine::gvt::Report;
use warpsim_engine::worker::Checkpoint;
use warpsim_engine::{Diagnostic, Load};
use warpsim_model::Time;
use warpsim_model::kernel::Rows;

use crate::{Starvation, Usage, WorkerStats};

/// Something that has happened in a [`WorkerPool`](crate::WorkerPool).
#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "only a few are sent each second")]
pub enum PoolEvent {
    /// How far the whole run has got.
    Progress(Progress),
    /// The host's load since the last such event, if it is to report that.
    Load(Load),
    /// This machine has begun or ceased to keep its workers from running.
    Starved(Starvation),
    /// Rows of tables. Those that come before a checkpoint are exactly those of the events before its time.
    Rows(RowBatch),
    /// This host's shards of a checkpoint that all hosts have taken.
    Checkpoint(Checkpoint),
    /// The run has met a real bug, at an LP of this host.
    Halted(Diagnostic),
    /// The workers are done: the run has ended, halted, or taken the checkpoint that it was to stop at.
    /// Other hosts may still need the frames that this one has sent.
    Done(WorkerResult),
    /// A [hook](warpsim_engine::HookPanic) of the model's has panicked, or the engine of a debug build, so the run can't go on.
    Panicked(String),
    /// A [fast path](warpsim_engine::worker::FastPathFailure) has failed by this time, so this epoch can't go on.
    FastPathFailed(Time),
    /// A worker has failed, and this epoch can't go on.
    Failed {
        /// Which worker, if it was one.
        worker: Option<usize>,
        /// What is known.
        reason: String,
    },
}

/// Rows that one worker has committed. Nothing more is read from that worker until this is dropped.
#[derive(Debug)]
pub struct RowBatch {
    /// The rows.
    pub rows: Rows,
    pub(crate) _release: mpsc::Sender<()>,
}

/// How far a run has got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// GVT, or the time of the last real event if that is less.
    pub time: Time,
    /// Events committed since time zero.
    pub committed: u64,
    /// Events run in this epoch.
    pub processed: u64,
    /// Events undone in this epoch.
    pub rolled_back: u64,
}

impl Progress {
    pub(crate) fn of(run: &Report) -> Self {
        let &Report { committed, processed, rolled_back, last_real, .. } = run;
        Self { time: run.gvt().min(last_real).time(), committed, processed, rolled_back }
    }
}

/// What one or more workers hand in when they are done.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerResult {
    /// Their ledgers, for [`Simulation::conclude`](crate::Simulation::conclude). There are none unless
    /// the run ended well.
    pub ledgers: Vec<ByteBuf>,
    /// The rows of tables that they still held.
    pub rows: Rows,
    /// More of those, which they have [packed](warpsim_rows::pack).
    pub packed_rows: Vec<ByteBuf>,
    /// How many they are.
    pub workers: usize,
    /// What they did.
    pub stats: WorkerStats,
    /// What they used.
    pub usage: Usage,
}

impl WorkerResult {
    /// Adds the result of other workers.
    pub fn merge(&mut self, other: Self) {
        self.ledgers.extend(other.ledgers);
        self.rows.extend(&other.rows);
        self.packed_rows.extend(other.packed_rows);
        self.workers += other.workers;
        self.stats.merge(other.stats);
        self.usage.merge(other.usage);
    }
}
