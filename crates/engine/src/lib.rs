//! warpsim's engines. They are plain state machines, with no sockets, clocks or files, so that a
//! seeded test can drive the code that ships through any interleaving.
//!
//! - [`sequential`] is the reference, and [`check`] runs it while testing the model's handlers.
//! - [`retrace`] runs it to find the events that led to an impossible state.
//! - [`watching`] replays a finished run on all cores, while a watcher in each part of the model sees every event.
//! - [`what_if`] converts a checkpoint of one design for another.
//! - [`partition`] deals the LPs out to hosts, workers and blocks.
//! - [`worker`] shares a host's blocks out among its workers, round by round.
//! - `block` is Time Warp: running ahead, rollback, suspension and fossil collection.
//! - `round` is what those two have in common: plans, mail and the scheduler.
//! - [`gvt`] is how workers agree on what is final, within a host and between hosts.

mod block;
pub mod check;
pub mod current_event;
mod diagnostic;
mod execution;
mod fetch;
pub mod gvt;
mod ledger;
mod lookahead;
mod order;
mod panics;
mod range_index;
pub mod retrace;
mod round;
pub mod sequential;
pub mod watching;
pub mod what_if;
mod wire;
pub mod worker;

pub use diagnostic::Diagnostic;
pub use ledger::{Digest, Ledger, Totals};
pub use panics::{
    EnginePanic, HookPanic, catch_engine_panics, catch_estimate_panics, catch_hook_panics, on_poisoned_lock,
};
pub use warpsim_catalog::{HostId, Owners, count_lps};
pub use warpsim_partition::{self as partition, Load, Profile, Scaling, Traffic, round_trips_in_a_round};
pub use wire::{Codec, Dictionary, Entry, Malformed};
