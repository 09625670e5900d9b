//! What endpoints send, and when.
//!
//! To add a pattern, implement [`Workload`] and [`Pattern`] in a file of its own, and list it with
//! [`Kinds::traffic`](crate::Kinds::traffic). One that differs from `uniform` only in where its messages go needs
//! just [`Destinations`], and is listed as a [`Stream`] of those.

mod batches;
mod blank;
mod blueprint;
#[doc(hidden)]
pub mod collectives;
#[doc(hidden)]
pub mod destinations;
mod endpoint_list;
mod entries;
mod host;
#[doc(hidden)]
pub mod imported;
#[doc(hidden)]
pub mod job;
mod members;
mod pattern;
mod rank_grid;
#[doc(hidden)]
pub mod rpc;
mod selection;
mod shuffle;
#[doc(hidden)]
pub mod simai;
mod size_file;
mod sizes;
mod slots;
mod stream;
mod tally;
mod trace;
mod volume;
mod workload;
mod zipf;

#[doc(hidden)]
pub use self::blank::open_lists;
pub use self::blueprint::Blueprint;
#[doc(hidden)]
pub use self::blueprint::{Fabric, Scope};
#[doc(hidden)]
pub use self::entries::{EntryKeys, settle};
pub use self::host::{Activity, Host};
pub use self::members::Members;
#[doc(hidden)]
pub use self::pattern::AnyPattern;
pub use self::pattern::Pattern;
pub use self::selection::Selection;
pub use self::sizes::{Size, Sizes};
pub use self::stream::{Destinations, Stream};
pub use self::tally::{Tally, Totals};
pub use self::volume::{Cost, OfferedLoad, Volume};
pub use self::workload::{Conclusion, Drawn, Length, Partners, Sequencing, Workload};
