//! One host's worker processes, and the shared memory that they talk through.
//!
//! A [`WorkerPool`] starts the workers of one epoch, as further copies of the running program, and reports on them
//! in [`PoolEvent`]s. If the run has other hosts, it also runs this one's gateway. Nothing here knows what
//! a model's events mean: a model is seen only as a [`Simulation`].

mod aggregator;
mod compiled;
mod control;
mod fork;
mod gateway;
mod job;
mod load;
mod memory;
mod memory_gauge;
mod pause_point;
mod pool;
mod pool_event;
mod process_failure;
mod process_limit;
mod procfs;
mod seat;
mod sequential_watchdog;
mod shared;
mod simulation;
mod starvation;
mod threads;
mod time_breakdown;
mod timeline;
mod undo;
mod usage;
mod waiting;
mod watchdog;
mod witness;
mod worker;
mod worker_stats;

pub use compiled::{CompiledFiles, Location as CompiledLocation};
pub use control::WORKER_COMMAND;
pub use fork::keep_ended_children;
pub use job::Job;
pub use memory::{
    Allocator, MEMORY_ADVICE, OUT_OF_MEMORY_STATUS, on_out_of_memory, release_free_memory,
    use_a_heap_for_each_thread, use_one_heap,
};
pub use pause_point::PausePoint;
pub use pool::{FrameInbox, PoolConfig, Storing, WorkerPool};
pub use pool_event::{PoolEvent, Progress, RowBatch, WorkerResult};
pub use process_failure::{ProcessFailure, explain_limit};
pub use process_limit::{
    OUT_OF_THREADS_STATUS, PROCESS_ADVICE, catch_failed_threads, explain_refusal, note_launched, start_rayon,
    start_rayon_on_this_thread, start_thread,
};
pub use procfs::stolen_percent;
pub use sequential_watchdog::{stop_watching, watch_this_thread};
pub use simulation::{Conclusion, Replay, Simulation, Verdict};
pub use starvation::Starvation;
pub use time_breakdown::TimeBreakdown;
pub use usage::Usage;
pub use watchdog::{Watchdog, WatchdogLimits};
pub use witness::{WITNESS_COMMAND, Witness, WitnessProcess};
pub use worker::Template;
pub use worker_stats::WorkerStats;
