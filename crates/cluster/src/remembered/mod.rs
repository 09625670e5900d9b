//! What a folder remembers of its run's authority.

pub(crate) mod launcher_id;
pub(crate) mod memory;

pub use launcher_id::LauncherId;
pub(crate) use memory::{FILE, MemoryFile, note_copied, remembered_alone};
pub use memory::{LaunchersMemory, last_recorded, may_lack_a_commit, remember_commit, remembered_in};
