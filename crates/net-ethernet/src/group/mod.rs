//! For speed only: running a leaf and its NICs as a [group](warpsim_model::Group). Most of a training step's packets go from
//! one NIC to the next on the same leaf, in the middle of a long message. `journal/leaf-groups.md` has the reasons.
//!
//! ```text
//!  lanes ─▶ rows at the switch ─▶ downlinks ─▶ rows at the NICs ─▶ lanes
//!    ▼            ▲     ▼                              ▼
//!    └─▶ calendar ┘     └▶ an output ─▶ calendar ─▶ a NIC ─▶ calendar
//! ```
//!
//! Frames wait in [rows], by the step of time in which they come. In each step, [vectors](vector) work out when each of the
//! switch's [downlinks](crate::switch::downlinks) sends, and then each NIC's [lane](crate::nic::lanes). Both do only the plain case.
//! One that meets anything else stops, and the general code takes that output or that NIC through the rest of the quantum.
//! [`Leaf`](crate::leaf::Leaf) puts them together. The handler never has a group, so the reference checks all of this.

pub mod clock;
pub mod payoff;
pub mod rows;
mod shared;
pub mod ticket;
pub mod vector;

pub use self::shared::Shared;
