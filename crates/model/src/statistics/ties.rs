//! Choosing among values that are equal and yet not the same, such as deliveries that are compared by latency alone.
//!
//! To keep whichever came first would make a total depend on the order of events.

use std::any::TypeId;

use postcard::ser_flavors::Flavor;
use serde::Serialize;

use crate::Time;

/// Whether equal values of a type may not be the same. Ties of plain numbers are common, and need no rank.
#[inline(always)]
pub(super) fn may_differ<T: 'static>() -> bool {
    let id = TypeId::of::<T>();
    id != TypeId::of::<Time>() && id != TypeId::of::<u64>() && id != TypeId::of::<u32>()
}

/// A hash of all that a value saves. Of equal values, the one with the least is kept.
#[inline]
pub(super) fn rank<T: Serialize>(value: &T) -> u64 {
    postcard::serialize_with_flavor(value, Rank(1)).unwrap_or(u64::MAX)
}

struct Rank(u64);

impl Flavor for Rank {
    type Output = u64;

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0 = (self.0 ^ u64::from(byte)).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29);
        Ok(())
    }

    #[inline]
    fn finalize(self) -> postcard::Result<u64> {
        Ok(self.0)
    }
}
