//! A dragonfly's next hop, with no call and no branch.

use std::hint::select_unpredictable as select;

use crate::divisor::SmallDivisor;
use crate::ids::RouterId;

/// The first of the parallel links from one group to another. Each of the others joins the next two routers round.
#[derive(Clone, Copy)]
#[repr(align(8))]
pub(super) struct Bundle {
    /// In its low half, the router that it leaves from, or `u16::MAX` between a group and itself; and in its high half that
    /// router's port. A choice between two fields would be compiled to a branch.
    onward: u32,
    /// The router that it comes to.
    pub landing: u16,
}

impl Bundle {
    pub fn new(gateway: u16, port: u16, landing: u16) -> Self {
        Self { onward: u32::from(port) << u16::BITS | u32::from(gateway), landing }
    }

    #[inline(always)]
    pub fn gateway(&self) -> u32 {
        self.onward % (1 << u16::BITS)
    }

    #[inline(always)]
    pub fn port(&self) -> u32 {
        self.onward >> u16::BITS
    }
}

/// Finds the way in a dragonfly that has one link between any two groups.
#[derive(Clone, Copy)]
pub struct Compass<'a> {
    pub(super) groups: u32,
    pub(super) group_size: SmallDivisor,
    /// How many ports each router has to other routers.
    pub ports: u16,
    /// By how far another group is ahead, plus `groups`.
    pub(super) bundles: &'a [Bundle],
}

impl Compass<'_> {
    /// The port from one router towards another or itself, and whether it is a global one. It takes no branch.
    #[inline(always)]
    pub fn towards(&self, from: RouterId, to: RouterId) -> (u32, bool) {
        let (group, place) = self.group_size.split(from.0);
        let ahead = self.groups.wrapping_sub(group).wrapping_add(self.group_size.split(to.0).0) as usize;
        // Said so, the test leaves any loop. A check of bounds would keep vectors out.
        assert!(!self.bundles.is_empty());
        let bundle = &self.bundles[ahead.min(self.bundles.len() - 1)];
        let (there, is_global) = (to.0.wrapping_sub(from.0 - place), bundle.gateway() == place);
        let onward = select(is_global, bundle.port(), bundle.gateway());
        (select(there < self.group_size.get(), there, onward), is_global)
    }
}
