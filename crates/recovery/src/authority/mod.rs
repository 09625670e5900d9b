//! A run's *authority* holds the one thing that hosts must agree on: the time of the last commit, which only grows.
//!
//! An epoch prints no line until it has read the latest commit there, and has seen that no disk remembers another authority which
//! may know better (`take_over.rs`). All five have one `interface.rs`.

mod etcd;
mod hosts;
mod interface;
mod kind;
mod knowledge;
mod memory;
mod notice;
mod requests;
mod session;
mod store;
mod take_over;
mod voter;
mod witnesses;

use interface::{Authority, Holdup};
pub use kind::{AuthorityKind, HostsFile};
pub(crate) use knowledge::Knowledge;
pub use memory::{Memory, Note};
pub(crate) use notice::HoldupNotice;
pub use requests::{Mark, Marks, Proposal, RunState};
pub(crate) use session::{Session, Step};
pub(crate) use voter::Voter;
use witnesses::Heard;
