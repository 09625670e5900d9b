//! Checkpoints at rest: parcels and commit records, on a host's disk, a shared folder or S3.
//!
//! ```text
//! parcels/<time>-<round>-<rank>-<of>-<first LP>-<end LP>    one host's shards of one checkpoint
//! rows/<round>-<rank>-<index>                               a piece: rows of tables, which checkpoints list
//! commits/<time>-<round>                                    says that the checkpoint was whole
//! joined                                                    says that this disk's host has worked with others
//! ```
//!
//! Every parcel, piece and record is immutable and checksummed, and has its name only once it is synced. There is no
//! index to go stale: a listing says all there is to know.

mod folder;
mod name;
mod parcel;
mod piece;
mod seal;
mod store;

pub use folder::make_folder;
pub use parcel::Parcel;
pub use piece::Piece;
pub use seal::Damaged;
pub use store::{Error, Store};
