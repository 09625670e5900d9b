//! Congestion control for `uet` and `roce`: when each flow may send.
//!
//! To add one, implement [`Control`] in a file of its own, and list it with
//! [`Kinds::congestion_control`](crate::Kinds::congestion_control).

mod blueprint;
mod control;
pub(crate) mod dcqcn;
pub(crate) mod dctcp;
pub(crate) mod fixed;
pub(crate) mod hpcc;
pub(crate) mod nscc;
pub(crate) mod rccc;
pub(crate) mod swift;

pub use self::blueprint::{Blueprint, KEYS, Protocol};
pub use self::control::{Ack, Control, Flow, Grants, Needs, Telemetry, Window};
pub(crate) use self::control::{AnyControl, ControlState};
