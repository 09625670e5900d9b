//! What the devices of every fabric share: their links, the hosts above their NICs, reductions, hellos and probes.
//!
//! A kind of fabric brings its own devices and packets, as a [`model::FabricKind`]. Each is a model of its own to the engines.

#![allow(missing_docs, reason = "only what `warpsim-network` exports is for users")]

pub mod any_device;
pub mod any_network;
pub mod cargo;
pub mod change;
pub mod hello;
pub mod host;
pub mod link_layer;
pub mod model;
pub mod network_model;
pub mod out_of_band;
pub mod outgoing;
mod reducing;
pub mod reduction;
pub mod sampling;
mod scale_up;
pub mod submission;
pub mod timer;
