//! What can happen to a packet on a link, in any kind of fabric.

pub mod circuits;
pub mod errors;
pub mod spans;
