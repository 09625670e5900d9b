//! What all parts of the network model share: identities, containers, links, and the reading of keys and files.
//!
//! A model's author uses these through `warpsim-network`.

#![allow(missing_docs, reason = "only what `warpsim-network` exports is for users")]

pub mod containers;
pub mod host_costs;
pub mod ids;
pub mod latency_figures;
pub mod link;
mod machine;
pub mod priority;
pub mod rounding;
pub mod scenario;
pub mod spans;
pub mod state;
pub mod table_file;
pub mod text_file;
