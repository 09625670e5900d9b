//! What disks, stores and etcds keep of a run's past, and what hosts tell each other of it. The [authority](crate::authority) goes by that.

mod kind;
mod knowledge;
mod memory;
mod requests;

pub use kind::{AuthorityKind, HostsFile};
pub(crate) use knowledge::Knowledge;
pub(crate) use memory::Run;
pub use memory::{Memory, Note};
pub use requests::{Mark, Marks, Proposal, RunState};
