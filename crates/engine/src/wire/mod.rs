//! Events and anti-messages as they travel between hosts, where a byte costs more than a dozen instructions.
//!
//! Packets and credits that are certain go in [parcels](parcel), in their narrow forms.
//!
//! All else goes in *batches*. In a batch, each [`Entry`] is a [row] of numbers in the [table] for its form.
//! Both ends of a connection keep a [`Dictionary`] of the model's links, with the last row that crossed each. A
//! table is sorted by link, and only its differences from those rows are sent, [column by column](mod@column).
//! Where the network is fast, sorting is not worth its time, and both tables and parcels are sent [plain].
//!
//! A batch keeps no order, except that its anti-messages come first. An anti-message names its event by key
//! alone, and a key can recur after a rollback. So an anti-message must go in a later batch than its own event,
//! and in no later one than the next event with that key. No parcel may overtake it.

mod append;
mod bits;
mod codec;
mod column;
mod entry;
mod gathering;
mod lane;
mod links;
mod parcel;
mod plain;
mod row;
mod table;

pub(crate) use append::append;
pub use codec::{Codec, Dictionary};
pub use entry::{Entry, Malformed};
pub(crate) use parcel::{Lane, Packer, Parcel, Parcelled};
