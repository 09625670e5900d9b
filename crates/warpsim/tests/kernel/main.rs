//! The Time Warp kernel, through the command line and on real processes.

#![allow(clippy::disallowed_methods)]

mod bad_input;
mod dead_holders;
#[path = "../deadline/mod.rs"]
mod deadline;
mod exactness;
mod fast_paths;
mod habits;
mod isolation;
mod limits;
mod long_runs;
mod memory_estimate;
mod messages;
mod moving_load;
mod overtaking;
mod partial_results;
mod process_limit;
mod processes;
mod program;
mod shared_flags;
mod stealing;
mod storms;
mod suspension;
mod tables;
mod thread_limit;
#[path = "../undisturbed/mod.rs"]
mod undisturbed;
mod unlike_hosts;
