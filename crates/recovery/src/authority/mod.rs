//! A run's *authority* holds the one thing that hosts must agree on: the time of the last commit, which only grows.
//!
//! An epoch prints no line until it has read the latest commit there, and has seen that no disk remembers another authority which
//! may know better (`take_over.rs`). Only etcd must be sent each commit. The others have it in the members' records, or from its line.

mod answers;
mod etcd;
mod hosts;
mod kind;
mod memory;
mod notice;
mod requests;
mod session;
mod store;
mod take_over;
mod voter;
mod witnesses;

use answers::Holdup;
pub(crate) use answers::{Knowledge, Latest};
pub use kind::{AuthorityKind, HostsFile};
pub use memory::{Memory, Note};
pub(crate) use notice::HoldupNotice;
pub use requests::{Mark, Marks, Proposal, RunState};
pub(crate) use session::{Session, Step};
pub(crate) use voter::Voter;
use witnesses::Heard;
