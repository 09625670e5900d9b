//! Dragonfly+, also called Megafly: each group is a two-tier fat tree, whose spines have the global links.
//!
//! All groups' leaves are numbered first, and then their spines. A leaf's port `i` leads to its group's `i`-th
//! spine. A spine's port `i` leads to the `i`-th leaf, and its global ports follow. A shortest path goes up,
//! across and down, so one class of virtual channel keeps it free of deadlock.

use schemars::JsonSchema;
use serde::Deserialize;
use warpsim_model::{Invalid, Warning};

use super::blueprint::{Blueprint, KEYS};
use super::global_links::{End, GlobalLinks};
use super::shape::{Shape, Size, largest};
use super::wiring::{Previous, Topology, Trip, Wire};
use crate::containers::port_set::PortSet;
use crate::divisor::Divisor;
use crate::ids::{PortId, RouterId};
use crate::link::{LinkKind, Tier};

pub const ABOUT: &str = "Groups that are two-tier fat trees, whose spines have equally many global links to each other \
                         group. Its leaves are numbered first.";

#[derive(Deserialize, JsonSchema)]
pub struct DragonflyPlusKeys {
    /// How many groups there are.
    groups: u64,
    /// The switches of a group that have endpoints.
    leaves_per_group: u64,
    /// The switches of a group that have global links. Each has a link to each of its leaves. Default: as many as
    /// leaves.
    spines_per_group: Option<u64>,
    /// At each leaf.
    endpoints_per_router: u64,
    /// At each spine.
    global_links_per_router: Option<u64>,
}

pub struct DragonflyPlus {
    shape: Shape,
    /// In one group.
    leaves: Divisor,
    spines: Divisor,
    first_spine: u32,
    global_links: GlobalLinks,
    local: LinkKind,
    global: LinkKind,
}

enum Switch {
    Leaf { group: u32, place: u32 },
    Spine { group: u32, place: u32 },
}

impl DragonflyPlus {
    pub fn new(given: DragonflyPlusKeys, blueprint: &mut Blueprint) -> Result<Self, Invalid> {
        let groups = KEYS.count("groups", given.groups)?;
        let leaves = KEYS.count("leaves_per_group", given.leaves_per_group)?;
        let spines = KEYS.count("spines_per_group", given.spines_per_group.unwrap_or(leaves.into()))?;
        let each = KEYS.count("endpoints_per_router", given.endpoints_per_router)?;
        let globals = GlobalLinks::ports(groups, given.global_links_per_router, blueprint)?;
        let key = largest([
            ("topology.global_links_per_router", globals),
            ("topology.endpoints_per_router", each),
            ("topology.spines_per_group", spines),
            ("topology.leaves_per_group", leaves),
            ("topology.groups", groups),
        ]);
        let size = Size {
            routers: f64::from(groups) * f64::from(leaves + spines),
            endpoints: f64::from(groups) * f64::from(leaves) * f64::from(each),
            most_ports: spines.max(leaves + globals).into(),
            most_endpoints: each,
        };
        let (routers, endpoints, most_ports) = size.check(key)?;
        let global_links = GlobalLinks::new(groups, spines, globals)?;
        let endpoint_link = blueprint.link(Tier::Endpoint)?;
        let (local, global) = (blueprint.link(Tier::Local)?, blueprint.link_if(groups > 1, Tier::Global)?);
        let shape = Shape {
            name: format!("dragonfly+ of {groups} groups"),
            key,
            routers,
            endpoints,
            links: u64::from(groups * leaves) * u64::from(spines) + global_links.count(),
            most_ports,
            classes: 1,
            endpoint_link,
            between_clusters: (groups > 1).then(|| blueprint.latency_of(global)),
        };
        let (first_spine, leaves, spines) = (groups * leaves, Divisor::new(leaves), Divisor::new(spines));
        Ok(Self { shape, leaves, spines, first_spine, global_links, local, global })
    }

    #[inline]
    fn switch(&self, RouterId(router): RouterId) -> Switch {
        if router < self.first_spine {
            let (group, place) = self.leaves.split(router);
            Switch::Leaf { group, place }
        } else {
            let (group, place) = self.spines.split(router - self.first_spine);
            Switch::Spine { group, place }
        }
    }

    fn spine(&self, group: u32, place: u32) -> u32 {
        self.first_spine + group * self.spines.get() + place
    }
}

impl Topology for DragonflyPlus {
    fn shape(&self) -> &Shape {
        &self.shape
    }

    fn ports(&self, router: RouterId) -> u16 {
        let is_leaf = router.0 < self.first_spine;
        (if is_leaf { self.spines.get() } else { self.leaves.get() + self.global_links.ports }) as u16
    }

    fn wire(&self, router: RouterId, port: PortId) -> Option<Wire> {
        let (leaves, port) = (self.leaves.get(), u32::from(port.0));
        Some(match self.switch(router) {
            Switch::Leaf { group, place } => Wire::to(self.spine(group, port), place, self.local),
            Switch::Spine { group, place } if port < leaves => {
                Wire::to(group * leaves + port, place, self.local)
            }
            Switch::Spine { group, place } => {
                let (goal, far) =
                    self.global_links.far_end(group, End { gateway: place, nth: port - leaves })?;
                Wire::to(self.spine(goal, far.gateway), leaves + far.nth, self.global)
            }
        })
    }

    fn endpoints_at(&self, router: RouterId) -> u32 {
        if router.0 < self.first_spine { self.shape.endpoints / self.first_spine } else { 0 }
    }

    /// Each leaf is followed by its share of the spines, so that equal cuts are equal work.
    fn arrange(&self, place: &mut dyn FnMut(RouterId, u32)) {
        let share = |leaves: u32| {
            (u64::from(leaves) * u64::from(self.spines.get()) / u64::from(self.leaves.get())) as u32
        };
        for leaf in 0..self.first_spine {
            let (group, _) = self.leaves.split(leaf);
            place(RouterId(leaf), group);
            (share(leaf)..share(leaf + 1)).for_each(|spine| place(RouterId(self.first_spine + spine), group));
        }
    }

    fn next_hops(&self, trip: Trip) -> PortSet {
        let (leaves, (goal, leaf)) = (self.leaves.get(), self.leaves.split(trip.to.0));
        match self.switch(trip.at) {
            Switch::Leaf { group, .. }
                if group == goal || self.global_links.parallel() >= self.spines.get() =>
            {
                PortSet::range(0..self.spines.get())
            }
            Switch::Leaf { group, .. } => {
                self.global_links.ends(group, goal).map(|end| PortId(end.gateway as u16)).collect()
            }
            Switch::Spine { group, .. } if group == goal => PortSet::only(PortId(leaf as u16)),
            Switch::Spine { group, place } => {
                let ports = self.global_links.ports_between(group, goal, place);
                PortSet::range(leaves + ports.start..leaves + ports.end)
            }
        }
    }

    fn sole_hop(&self, at: RouterId, to: RouterId, _: Previous) -> Option<(PortId, u8)> {
        let (goal, leaf) = self.leaves.split(to.0);
        let port = match self.switch(at) {
            Switch::Leaf { group, .. } if group == goal || self.global_links.parallel() > 1 => return None,
            Switch::Leaf { group, .. } => self.global_links.ends(group, goal).next()?.gateway,
            Switch::Spine { group, .. } if group == goal => leaf,
            Switch::Spine { group, place } => {
                let ports = self.global_links.ports_between(group, goal, place);
                (ports.len() == 1).then_some(self.leaves.get() + ports.start)?
            }
        };
        Some((PortId(port as u16), 0))
    }

    fn waypoints(&self) -> u32 {
        self.first_spine
    }

    fn distance(&self, from: RouterId, to: RouterId) -> Option<u32> {
        let is_local = self.leaves.split(from.0).0 == self.leaves.split(to.0).0;
        Some(if from == to { 0 } else { 3 - u32::from(is_local) })
    }

    fn radix(&self, router: RouterId) -> u32 {
        u32::from(self.ports(router)) + self.endpoints_at(router)
    }

    /// Between halves of the groups, or at the uplinks of half the leaves.
    fn bisections(&self) -> Vec<(u64, Tier)> {
        let uplinks = u64::from(self.first_spine / 2) * u64::from(self.spines.get());
        vec![(self.global_links.bisection(), Tier::Global), (uplinks, Tier::Local)]
    }

    fn unused_ports(&self) -> Option<Warning> {
        self.global_links.unused_ports()
    }
}
