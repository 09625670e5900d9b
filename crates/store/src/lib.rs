//! Checkpoints at rest, on a host's disk, a shared folder or S3.
//!
//! ```text
//! checkpoints/<time>-<epoch>-<rank>-<of>-<first>-<end>      a checkpoint file: the state of one host's LPs
//! rows/<epoch>-<rank>-<index>                               a piece: rows of tables, which checkpoints list
//! commits/<time>-<epoch>                                    the record that a checkpoint was stored whole
//! joined                                                    says that this disk's host has worked with others
//! ```
//!
//! Every file is immutable and checksummed, and has its name only once it is synced. There is no index to go
//! stale: a listing says all there is to know.

mod checksum;
mod file;
mod folder;
mod name;
pub mod own;
mod store;

pub use checksum::Damaged;
pub use file::{DataFile, FileId};
pub use folder::make_folder;
pub use store::{Error, Store};
