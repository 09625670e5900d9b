//! Congestion control for `uet` and `roce`: when each flow may send.
//!
//! To add one, implement [`Control`] in a file of its own, and list it with
//! [`Kinds::congestion_control`](crate::scenario::kinds::Kinds::congestion_control).

mod blueprint;
mod control;
pub mod dcqcn;
pub mod dctcp;
pub mod fixed;
pub mod hpcc;
pub mod nscc;
pub mod rccc;
pub mod swift;

pub use self::blueprint::{Blueprint, KEYS, Protocol};
pub use self::control::{Ack, AnyControl, Control, ControlState, Flow, Grants, Needs, Telemetry, Window};
