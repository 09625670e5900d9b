//! A network's design: all that stays the same during a run, from the scenario's keys to the [`Network`] that handlers read.

#![allow(missing_docs, reason = "only what `warpsim-network` exports is for users")]

pub mod balancing;
pub mod circuits;
pub mod congestion;
pub mod contention;
pub mod cost;
pub mod deadlock;
pub mod deadlock_verdict;
pub mod entropy;
pub mod ethernet;
pub mod expectations;
pub mod faults;
pub mod forest;
pub mod hello_rounds;
pub mod idle_latency;
pub mod marking;
pub mod network;
pub mod nic;
pub mod part;
mod parts;
pub mod path;
pub mod per_channel;
pub mod probe;
pub mod recording;
pub mod round_trip;
pub mod router;
pub mod scenario;
pub mod scheduling;
mod shared_gpus;
pub mod switch;
mod time_scales;
pub mod transit;
pub mod transport;
pub mod transports;
pub mod weights;
pub mod wire;

pub use network::Network;
