//! Where a run's id and its last commit are kept, outside the [protocol](warpsim_recovery::AuthorityKind) that decides on them.

#[cfg_attr(not(feature = "etcd"), path = "without_etcd.rs")]
mod etcd;
mod first_launch;
mod launcher_id;
mod memory;
pub(crate) mod shared_ids;

pub(crate) use etcd::Etcd;
pub(crate) use first_launch::refuse_latecomer;
pub use first_launch::{admit_start, note_first_launch};
pub use launcher_id::LauncherId;
pub(crate) use memory::{FILE, MemoryFile, note_copied, remembered_alone};
pub use memory::{LaunchersMemory, last_recorded, may_lack_a_commit, remember_commit, remembered_in};
