//! Ethernet fabrics: output-queued switches, and NICs for Ultra Ethernet and RoCE. `docs/ethernet.md` says what they do.
//!
//! They take the place of credit routers and their endpoints, and share the topologies, routing rules, traffic, hellos
//! and faults with those.

#![allow(missing_docs, reason = "only what `warpsim-network` exports is for users")]

mod advance;
mod device;
mod finish;
mod group;
mod kind;
mod leaf;
pub mod model;
pub mod nic;
mod port;
pub mod routes;
pub mod slices;
mod switch;
mod wake_up;

pub use model::EthernetModel;
