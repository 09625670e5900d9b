//! Checkpoints and rows on the hosts' disks and in a shared store: writing, copying, loading and checking them.

pub(crate) mod copier;
pub(crate) mod disk_probe;
pub(crate) mod disk_queue;
pub(crate) mod former_ids;
pub(crate) mod full_disk;
pub(crate) mod hangs;
pub(crate) mod idle_folders;
pub(crate) mod other_names;
pub(crate) mod packs;
pub(crate) mod record_transfer;
pub(crate) mod replication;
pub(crate) mod retries;
pub(crate) mod rows;
pub(crate) mod scrub;
pub(crate) mod shared_store;
pub(crate) mod spare_pieces;
pub(crate) mod watch;
