//! A switch's place in a tree, from which its shortest ways follow in a few instructions.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use warpsim_model::Portable;

use crate::divisor::Divisor;
use crate::ids::{PortId, RouterId};

/// Its first ports lead up. The rest lead down to its children in turn, each of which has a run of the leaves below it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, Portable)]
pub struct Fork {
    /// The leaves below it, by their numbers in the first plane. A leaf has none.
    pub(super) first_leaf: u32,
    pub(super) leaves: u32,
    pub(super) leaves_of_child: Divisor,
    pub(crate) ports_up: u32,
    pub(super) ports_to_child: u32,
}

impl Fork {
    /// The ports towards another leaf: down if it is below the switch, and otherwise up.
    #[inline(always)]
    pub fn ports_towards(&self, leaf: RouterId) -> Range<u32> {
        let Some(child) = self.child_towards(leaf) else { return 0..self.ports_up };
        let first = self.ports_up + child * self.ports_to_child;
        first..first + self.ports_to_child
    }

    /// Which of its children has a leaf below it, if any has.
    #[inline(always)]
    pub fn child_towards(&self, leaf: RouterId) -> Option<u32> {
        let within = leaf.0.wrapping_sub(self.first_leaf);
        if within < self.leaves { Some(self.leaves_of_child.split(within).0) } else { None }
    }

    /// Unless it is a leaf.
    #[inline(always)]
    pub fn first_port_to_child(&self) -> Option<PortId> {
        (self.leaves > 0).then_some(PortId(self.ports_up as u16))
    }

    /// How many ports lead to each child.
    #[inline(always)]
    pub fn cables(&self) -> u32 {
        self.ports_to_child
    }

    /// Which child a port leads to, and by which of those, unless it leads up.
    pub fn child_and_cable(&self, port: PortId) -> Option<(u32, u32)> {
        let down = u32::from(port.0).checked_sub(self.ports_up)?;
        Some((down / self.ports_to_child, down % self.ports_to_child))
    }
}
