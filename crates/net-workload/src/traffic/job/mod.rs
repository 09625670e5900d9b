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
pub(super) mod bus_bandwidth;
pub mod chakra;
pub(super) mod choice;
mod description;
pub(super) mod estimate;
mod exchange;
mod groups;
pub mod inference;
pub(super) mod layout;
mod library;
pub(super) mod pattern;
pub(super) mod program;
mod rank;
pub mod repeated;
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
