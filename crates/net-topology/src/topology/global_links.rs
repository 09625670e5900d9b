//! The links between the groups of a dragonfly, of which each pair of groups has equally many.
//!
//! A group's global links are numbered as *slots*: first those to the next group, then those to the
//! one after, and so on round. Slots are dealt out in turn to the group's *gateways*, which are the
//! routers that have global ports.

use std::hint::select_unpredictable as select;
use std::ops::Range;

use warpsim_model::{Invalid, Warning};

use super::blueprint::{Blueprint, KEYS};
use super::shape::links_between_halves;
use crate::divisor::Divisor;

const KEY: &str = "global_links_per_router";

pub struct GlobalLinks {
    groups: u32,
    /// In one group.
    gateways: Divisor,
    /// A gateway's global ports.
    pub ports: u32,
    /// The links between two groups.
    parallel: Divisor,
}

/// One end of a global link, within its group.
#[derive(Clone, Copy)]
pub struct End {
    pub gateway: u32,
    /// Which of the gateway's global ports it is.
    pub nth: u32,
}

impl GlobalLinks {
    /// The global ports of a gateway, from the key that says how many there are.
    pub fn ports(groups: u32, given: Option<u64>, blueprint: &mut Blueprint) -> Result<u32, Invalid> {
        if groups > 1 {
            return KEYS.count(KEY, given);
        }
        if given.is_some() {
            blueprint.inputs.ignore(&format!("topology.{KEY}"), "there is only one group");
        }
        Ok(0)
    }

    pub fn new(groups: u32, gateways: u32, ports: u32) -> Result<Self, Invalid> {
        let slots = u32::try_from(u64::from(gateways) * u64::from(ports)).unwrap_or(u32::MAX);
        let parallel = slots.checked_div(groups - 1).unwrap_or(1);
        if parallel == 0 {
            let problem =
                format!("too few global links: a group has {slots}, for {} other groups", groups - 1);
            let needed = (groups - 1).div_ceil(gateways);
            return Err(KEYS.invalid(
                KEY,
                problem,
                format!("give each router {needed}, or use {} groups at most", slots + 1),
            ));
        }
        Ok(Self { groups, gateways: Divisor::new(gateways), ports, parallel: Divisor::new(parallel) })
    }

    /// The links between two groups.
    #[inline]
    pub fn parallel(&self) -> u32 {
        self.parallel.get()
    }

    pub fn count(&self) -> u64 {
        u64::from(self.groups) * u64::from(self.groups - 1) / 2 * u64::from(self.parallel())
    }

    /// The links between two halves of the groups.
    pub fn bisection(&self) -> u64 {
        links_between_halves(self.groups) * u64::from(self.parallel())
    }

    /// The group that a global port leads to, and the end there, if the port is wired.
    pub fn far_end(&self, group: u32, near: End) -> Option<(u32, End)> {
        let (skipped, copy) = self.parallel.split(near.nth * self.gateways.get() + near.gateway);
        (skipped + 1 < self.groups).then(|| {
            let goal = group + skipped + 1;
            let goal = goal.checked_sub(self.groups).unwrap_or(goal);
            (goal, self.owner(self.first_slot(goal, group) + copy))
        })
    }

    /// The near ends of the links from one group to another. Those the other way come in the same order.
    #[inline]
    pub fn ends(&self, from: u32, to: u32) -> impl Iterator<Item = End> {
        let mut next = self.owner(self.first_slot(from, to));
        (0..self.parallel()).map(move |_| {
            let End { gateway, nth } = next;
            let wraps = gateway + 1 == self.gateways.get();
            next = End { gateway: select(wraps, 0, gateway + 1), nth: nth + u32::from(wraps) };
            End { gateway, nth }
        })
    }

    /// Which of a gateway's global ports lead to another group.
    #[inline]
    pub fn ports_between(&self, from: u32, to: u32, gateway: u32) -> Range<u32> {
        let owned_before = |slot| self.gateways.split(slot + self.gateways.get() - 1 - gateway).0;
        let first = self.first_slot(from, to);
        owned_before(first)..owned_before(first + self.parallel())
    }

    #[inline]
    fn owner(&self, slot: u32) -> End {
        let (nth, gateway) = self.gateways.split(slot);
        End { gateway, nth }
    }

    #[inline]
    fn first_slot(&self, from: u32, to: u32) -> u32 {
        let ahead = if to > from { to - from } else { to + self.groups - from };
        (ahead - 1) * self.parallel()
    }

    /// See [`Topology::unused_ports`](super::Topology::unused_ports).
    pub fn unused_ports(&self) -> Option<Warning> {
        let ports = self.gateways.get() * self.ports;
        let unused = ports - (self.groups - 1) * self.parallel();
        if unused == 0 || unused < ports.div_ceil(10) {
            return None;
        }
        let uses_all = |groups: &u32| ports.is_multiple_of(groups - 1);
        let (fewer, more) = ((2..self.groups).rfind(uses_all)?, (self.groups..=ports + 1).find(uses_all)?);
        let text = format!(
            "{unused} of each group's {ports} global ports are unwired, because they can't be shared equally among \
             the {} other groups. With `topology.groups` = {fewer} or {more}, all would be used.",
            self.groups - 1
        );
        Some(Warning { code: "unused_ports", text })
    }
}
