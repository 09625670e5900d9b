//! A dragonfly's next hop, with no call and no branch.

use std::hint::select_unpredictable as select;

use serde::{Deserialize, Serialize};
use warpsim_model::Portable;

use crate::ids::RouterId;
use crate::layout::divisor::SmallDivisor;

/// The first of the parallel links from one group to another. Each of the others joins the next two routers round.
#[derive(Clone, Copy)]
#[repr(align(8))]
pub(super) struct Bundle {
    /// The router that it leaves from, or `u16::MAX` between a group and itself; and that router's port. A choice between
    /// two fields would be compiled to a branch.
    pub onward: [u16; 2],
    /// The router that it comes to.
    pub landing: u16,
}

impl Bundle {
    #[inline(always)]
    pub fn gateway(&self) -> u32 {
        self.onward[0].into()
    }
}

/// Where a router is, as routing needs it.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, Portable)]
pub struct Seat {
    /// The first router of its group, and its own place there.
    first: u32,
    place: u32,
    /// Where the bundle from its group to group 0 is listed.
    bundles_from: u32,
}

/// Finds the way in a dragonfly that has one link between any two groups.
#[derive(Clone, Copy)]
pub struct Compass<'a> {
    pub(super) groups: u32,
    pub(super) group_size: SmallDivisor,
    /// By how far another group is ahead, plus `groups`.
    pub(super) bundles: &'a [Bundle],
}

impl Compass<'_> {
    /// Where a router is.
    #[inline(always)]
    pub fn seat(&self, RouterId(router): RouterId) -> Seat {
        let (group, place) = self.group_size.split(router);
        Seat { first: router - place, place, bundles_from: self.groups - group }
    }

    /// The port towards a router, and whether it is a global one. It takes no branch, and `to` may be the router itself.
    #[inline(always)]
    pub fn towards(&self, seat: &Seat, to: RouterId) -> Option<(u32, bool)> {
        let bundle = self.bundles.get((seat.bundles_from + self.group_size.split(to.0).0) as usize)?;
        let (there, is_global) = (to.0.wrapping_sub(seat.first), bundle.gateway() == seat.place);
        let onward = bundle.onward[usize::from(is_global)].into();
        Some((select(there < self.group_size.get(), there, onward), is_global))
    }
}
