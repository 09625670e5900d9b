//! What warpsim's commands share: their flags, scenarios, failures and terminal output, and a run's folder.
//!
//! Programs use it through the `warpsim` crate.

#![cfg_attr(test, allow(clippy::disallowed_methods))]
#![allow(missing_docs, reason = "only what the `warpsim` crate exports is for users")]

pub mod arguments;
mod bar_terminal;
pub mod claim;
pub mod console;
pub mod directory;
pub mod display;
pub mod estimate;
pub mod failure;
pub mod figures;
pub mod forecast;
pub mod host;
pub mod kept_checkpoints;
pub mod launched_hosts;
pub mod outcome;
pub mod outlet;
pub mod overwrite;
pub mod overwrite_order;
pub mod partial;
pub mod preemption;
pub mod publish;
mod received_pieces;
pub mod records;
pub mod run_names;
pub mod scenario;
pub mod service_url;
pub mod slurm;
#[cfg(test)]
mod statuses;
pub mod store_requests;
pub mod tables;
pub mod upgrade;
pub mod what_if;
pub mod worker_time;
