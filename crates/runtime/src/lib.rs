//! One host's worker processes, and the shared memory that they talk through.
//!
//! A [`WorkerPool`] starts the workers of one epoch, as further copies of the running program, and reports on them
//! in [`PoolEvent`]s. If the run has other hosts, its workers talk to theirs by the sockets that it is given. Nothing here knows what
//! a model's events mean: a model is seen only as a [`Simulation`].

#![cfg_attr(test, allow(clippy::disallowed_methods))]

mod compiled;
mod failures;
mod finisher;
mod helper;
mod huge_pages;
mod job;
mod metrics;
pub(crate) mod pause_point;
mod pool;
pub(crate) mod procfs;
mod program;
mod shared;
mod simulation;
mod sockets;
pub(crate) mod threads;
pub(crate) mod waiting;
mod witness;
mod worker;

pub use crate::pause_point::PausePoint;
pub use crate::procfs::stolen_percent;
pub use crate::waiting::OnMachine;
pub use compiled::{CompiledFiles, Location as CompiledLocation};
pub use failures::memory::{
    Allocator, MEMORY_ADVICE, OUT_OF_MEMORY_STATUS, available_memory, keep_free_memory, on_out_of_memory,
    release_free_memory, use_a_heap_for_each_thread, use_one_heap,
};
pub use failures::process_failure::{ProcessFailure, explain_limit};
pub use failures::process_limit::{
    OUT_OF_THREADS_STATUS, PROCESS_ADVICE, catch_failed_threads, explain_refusal, note_launched,
    on_out_of_threads, start_rayon, start_rayon_on_this_thread, start_thread,
};
pub use failures::sequential_watchdog::{stop_watching, watch_this_thread};
pub use failures::watchdog::{Watchdog, WatchdogLimits};
pub use finisher::{FINISHER_COMMAND, Finished, Finisher, FinisherProcess};
pub use job::Job;
pub use metrics::starvation::Starvation;
pub use metrics::time_breakdown::TimeBreakdown;
pub use metrics::usage::Usage;
pub use metrics::worker_stats::WorkerStats;
pub use pool::control::WORKER_COMMAND;
pub use pool::fork::keep_ended_children;
pub use pool::pool_event::{PoolEvent, Progress, RowBatch, WorkerResult};
pub use pool::{PoolConfig, Storing, WorkerPool};
pub use program::{program_command, program_file};
pub use simulation::{Conclusion, FailedFinish, Replay, Simulation, Verdict};
pub use sockets::{ChannelKeys, ChannelSocket};
pub use witness::{WITNESS_COMMAND, Witness, WitnessProcess};
pub use worker::Template;
