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
