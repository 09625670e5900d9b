//! What can happen to a packet on a link, in any kind of fabric.

pub mod errors;
pub mod link_end;
pub mod loss;
pub mod meter;
