//! Jobs: ranks that compute, and communicate through collectives and messages. `docs/jobs.md` and `docs/collectives.md` describe them.
//!
//! ```text
//!  repeated ─┐            ┌─▶ collective ─▶ phase
//!  training ─┼─▶ program ─▶ rank ─▶ the endpoint
//!  chakra ───┤            ├─▶ groups ─▶ rings
//!  inference ┤            └─▶ account
//!  simai ────┤
//!  trace ────┘
//! ```

mod account;
mod axes;
mod bus_bandwidth;
pub mod chakra;
mod choice;
mod collective;
mod description;
mod double_tree;
mod estimate;
mod group;
mod groups;
mod in_network;
pub mod inference;
mod layout;
mod library;
pub mod outline;
mod part;
mod pattern;
mod phase;
mod program;
mod rail_trees;
mod rank;
pub mod repeated;
mod rings;
pub mod simai;
mod slices;
mod small_map;
mod split;
pub mod stencil;
pub mod training;
mod transformer;
mod whole;

pub use self::pattern::{Job, Ranks};
pub(super) use self::program::{News, Program, Task};
pub(super) use self::rank::NOTICE_TAGS;
