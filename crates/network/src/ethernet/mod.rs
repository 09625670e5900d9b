//! Ethernet fabrics: output-queued switches, and NICs for Ultra Ethernet and RoCE. `docs/ethernet.md` says what they do.
//!
//! They take the place of credit routers and their endpoints, and share the topologies, routing rules, traffic, hellos
//! and faults with those.

pub mod advance;
pub mod design;
pub mod device;
pub mod frame;
pub mod group;
mod longest_path;
pub mod nic;
pub mod parts;
pub mod path;
mod path_cost;
pub mod port;
pub mod routes;
pub mod signal;
pub mod slices;
pub mod switch;
mod telemetry;
pub mod transit;
pub mod transport_header;
mod wake_up;

pub type Event = crate::event::Event<frame::Frame>;
pub type Context<'a> = crate::Context<'a, crate::EthernetModel>;
