//! One host's worker processes, and the shared memory that they talk through.
//!
//! A [`Crew`] starts the workers of one epoch, as further copies of the running program, and passes on
//! their [`News`]. If the run has other hosts, it also runs this one's gateway. Nothing here knows what
//! events mean: a model is seen only as a [`Simulation`].

mod aggregator;
mod ailment;
mod compiled;
mod control;
mod crew;
mod effort;
mod fork;
mod gateway;
mod job;
mod leash;
mod load;
mod memory;
mod news;
mod procfs;
mod sequential_watchdog;
mod shared;
mod simulation;
mod starvation;
mod timesheet;
mod usage;
mod waiting;
mod watchdog;
mod worker;

pub use ailment::{Ailment, explain_end_of_time};
pub use compiled::CompiledFiles;
pub use crew::{Assignment, Crew, Inlet};
pub use effort::Effort;
pub use job::Job;
pub use leash::Leash;
pub use memory::{Allocator, MEMORY_ADVICE, OUT_OF_MEMORY_STATUS, catch_failed_threads, on_out_of_memory};
pub use news::{Ending, News, Progress, RowBatch};
pub use sequential_watchdog::watch_this_thread;
pub use simulation::{Conclusion, Replay, Simulation, Verdict};
pub use starvation::Starvation;
pub use timesheet::Timesheet;
pub use usage::Usage;
pub use watchdog::{Limits, Watchdog};
pub use worker::{Template, WORKER_COMMAND};
