//! Where a run's id and its last commit are kept, outside the [protocol](warpsim_recovery::AuthorityKind) that decides on them.

#[cfg_attr(not(feature = "etcd"), path = "without_etcd.rs")]
mod etcd;
mod first_launch;

pub(crate) use etcd::Etcd;
pub(crate) use first_launch::refuse_latecomer;
pub use first_launch::{admit_start, note_first_launch};
