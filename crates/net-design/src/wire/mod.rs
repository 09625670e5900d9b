//! What devices send each other.

pub mod any_packet;
pub mod credit_signal;
pub mod event;
pub mod frame;
mod packet;
pub mod reduction;
pub mod signal;
pub mod telemetry;
pub mod transfer;
pub mod transport_header;

/// The most routers that a packet can count. Its count stays at one more.
pub const MOST_HOPS: u16 = u16::MAX - 1;
