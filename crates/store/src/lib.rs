//! Checkpoints at rest, on a host's disk, a shared folder or S3.
//!
//! ```text
//! checkpoints/<time>-<epoch>-<rank>-<of>-<first>-<end>      a checkpoint file: the state of one host's LPs
//! rows/<epoch>-<rank>-<index>                               a piece: rows of tables, which checkpoints list
//! rows/pack-<hash>                                          many small pieces, on a host's disk
//! commits/<time>-<epoch>                                    the record that a checkpoint was stored whole
//! kept/<epoch>                                              says that this epoch's checkpoints are never pruned
//! kept/<time>-<epoch>                                       which files of such a checkpoint were here, for `verify`
//! interrupted/<time>-<epoch>                                says that a sequential run has stopped at this checkpoint, at a signal
//! epochs/<epoch>                                            says that this epoch is of the run that has this disk
//! announced/<time>-<author>                                 under a run's id in a shared store, says that a line of this time may be printed
//! holdings                                                  which files of its last commit this disk was given, for `verify`
//! uncommitted                                               the time after which this disk's checkpoints could not be committed
//! joined                                                    says that this disk's host has worked with others
//! ```
//!
//! Every file is checksummed, and has its name only once it is synced. None changes, except `holdings` and `uncommitted`, and that a pruned checkpoint's
//! record may be [abridged](Store::prune). There is no index to go stale: a listing and the packs' headers say all there is to know.

#![cfg_attr(test, allow(clippy::disallowed_methods))]

#[cfg(feature = "s3")]
mod bucket;
mod checksum;
mod disk;
mod error;
mod file;
mod folder;
mod hangs;
pub mod held;
mod mount_point;
pub mod mount_table;
mod multipart;
mod name;
pub mod own;
mod reread;
mod shared;
mod store;

pub use checksum::Damaged;
pub use error::{DISK_IS_FULL, Error};
pub use file::{DataFile, Entry, FileId, JobMark};
pub use folder::{close, entries_of, is_absent, make_folder, sync_and_close, unless_absent};
pub use hangs::Hangs;
pub use shared::{LineMarks, SharedStore};
pub use store::{Merging, PIECES_IN_A_PACK, Store};
