//! Fabrics with credits: their routers, and the endpoints on those. `docs/network-model.md` says what they do.

#![allow(missing_docs, reason = "only what `warpsim-network` exports is for users")]

mod connected;
pub mod device;
mod egress;
mod endpoint;
mod finish;
mod kind;
mod loss;
pub mod model;
mod port;
mod ports;
pub mod router;
mod uplinks;
mod worm;

pub use model::CreditModel;
