//! What the engines need in order to call a model. None of it is for a model's author.
//!
//! It is in this crate only because a handler's [`Context`](crate::Context) works on it directly.

#[cfg(target_arch = "x86_64")]
mod bitonic;
mod buckets;
mod early;
mod effects;
mod lists;
mod narrow;
mod places;
mod products;
mod quantum;
mod spacing;
mod span;
mod stubs;
mod vectors;

pub use buckets::{Buckets, Contents, Item, RING, STAGES, list_of, lists_of};
pub use early::{Counter, EarlyCredits};
pub use effects::{Counters, Effects};
pub(crate) use lists::{TRAP, UNFILED};
pub use narrow::{Address, Arrival, Narrow, REACH, Refund, credit_event, decode, has_decoding_panicked};
pub(crate) use narrow::{LazyKey, packet_event};
pub use places::{Places, SWITCHES, stage_of};
pub use products::Products;
pub use quantum::{DOWNLINK, LONGEST_NARROW, Quantum};
pub use spacing::Spacing;
pub use span::{LpSpan, Neighbours};
pub use stubs::Stub;
pub(crate) use stubs::{are_in_order, sort as sort_stubs, sort_tracks};
pub use vectors::{only_with_avx2, only_with_avx512, with_avx2};

pub use crate::context::{Call, context, has_tally_panicked};
pub use crate::credits::{count_early, deliver, hop_or_deliver, recall};
pub use crate::event::copy_fresh;
pub use crate::event::{Envelope, Key};
pub use crate::output::Shares;
pub use crate::prefetch::{prefetch_all_to_write, prefetch_head, prefetch_to_write};
pub use crate::rows::{Rows, TableSize};
pub use crate::statistics::Sealed;
pub use crate::statistics::{DeferredRows, first_start};
pub use crate::table::ColumnKind;
pub use crate::wires::group::until;
pub use crate::wires::packets::{PacketRoom, packets};
pub use crate::wires::{try_hop, wires, wires_of};

/// Saving an LP's state for a rollback.
pub mod snapshot {
    pub use crate::snapshot::{Error, load, restore, save, take};
}
