//! What can happen to a packet on a link, in any kind of fabric.

pub mod circuits;
pub mod errors;
pub(crate) mod faults;
pub(crate) mod link_end;
pub(crate) mod loss;
pub(crate) mod meter;
pub(crate) mod port;

pub(crate) use warpsim_net_base::{link, spans};
