//! Groups of fully connected routers, with equally many global links between each pair of groups.
//!
//! A router's port `i` leads to the group's `i`-th router, and its global ports follow.

use std::hint::select_unpredictable as select;

use schemars::JsonSchema;
use serde::Deserialize;
use warpsim_model::{Invalid, Warning};

use super::blueprint::{Blueprint, KEYS};
use super::global_links::{End, GlobalLinks};
use super::shape::{Shape, Size, largest, links_between_halves};
use super::wiring::{Previous, Topology, Trip, Wire};
use crate::divisor::Divisor;
use crate::ids::{PortId, RouterId};
use crate::link::{LinkKind, Tier};
use crate::port_set::PortSet;

pub const ABOUT: &str =
    "Fully connected groups of routers, with equally many global links between each pair of groups.";

#[derive(Deserialize, JsonSchema)]
pub struct DragonflyKeys {
    /// How many groups there are.
    groups: u64,
    /// How many routers a group has.
    routers_per_group: u64,
    /// The endpoints at each router.
    endpoints_per_router: u64,
    /// A router's ports to other groups. Each pair of groups gets as many links as fit, and needs one at least.
    global_links_per_router: Option<u64>,
}

pub struct Dragonfly {
    shape: Shape,
    groups: u32,
    group_size: Divisor,
    global_links: GlobalLinks,
    local: LinkKind,
    global: LinkKind,
    /// By how far another group is ahead, plus `groups`: the router that has the only link to it, and the port.
    sole_exits: Vec<Option<(u16, u16)>>,
}

/// A way out of a group.
struct Exit {
    /// The port that leads to the global link, or is it.
    port: u32,
    links: u32,
}

impl Dragonfly {
    pub fn new(given: DragonflyKeys, blueprint: &mut Blueprint) -> Result<Self, Invalid> {
        let groups = KEYS.count("groups", given.groups)?;
        let size = KEYS.count("routers_per_group", given.routers_per_group)?;
        let each = KEYS.count("endpoints_per_router", given.endpoints_per_router)?;
        let globals = GlobalLinks::ports(groups, given.global_links_per_router, blueprint)?;
        let key = largest([
            ("topology.global_links_per_router", globals),
            ("topology.endpoints_per_router", each),
            ("topology.routers_per_group", size),
            ("topology.groups", groups),
        ]);
        let (routers, endpoints, most_ports) =
            Size::regular(f64::from(groups) * f64::from(size), (size + globals).into(), each).check(key)?;
        let global_links = GlobalLinks::new(groups, size, globals)?;
        let endpoint_link = blueprint.link(Tier::Endpoint)?;
        let local = blueprint.link_if(size > 1, Tier::Local)?;
        let global = blueprint.link_if(groups > 1, Tier::Global)?;
        let shape = Shape {
            name: format!("dragonfly of {groups} groups"),
            key,
            routers,
            endpoints,
            links: u64::from(routers) * u64::from(size - 1) / 2 + global_links.count(),
            most_ports,
            classes: groups.min(2),
            endpoint_link,
            between_clusters: (groups > 1).then(|| blueprint.latency_of(global)),
        };
        let sole_exit = |ahead: u32| match ahead % groups {
            0 => Some((u16::MAX, 0)),
            goal => {
                let end = global_links.ends(0, goal).next().filter(|_| global_links.parallel() == 1)?;
                Some((end.gateway as u16, (size + end.nth) as u16))
            }
        };
        Ok(Self {
            sole_exits: (0..2 * groups).map(sole_exit).collect(),
            shape,
            groups,
            group_size: Divisor::new(size),
            global_links,
            local,
            global,
        })
    }

    /// Where several links join two groups: the hop over the only one that this router has, unless another might tie
    /// with it by landing at the destination.
    #[inline(never)]
    fn own_exit(&self, (group, here): (u32, u32), (goal, there): (u32, u32)) -> Option<(PortId, u8)> {
        let own = self.global_links.ports_between(group, goal, here);
        let is_sole = own.len() == 1 && self.global_links.ports_between(goal, group, there).is_empty();
        is_sole.then_some((PortId((self.group_size.get() + own.start) as u16), 1))
    }

    /// The path over each link between the groups of two routers, each given as its group and its place.
    #[inline]
    fn exits(&self, (group, here): (u32, u32), (goal, there): (u32, u32)) -> impl Iterator<Item = Exit> {
        let ends = self.global_links.ends(group, goal).zip(self.global_links.ends(goal, group));
        ends.map(move |(near, far)| Exit {
            port: select(near.gateway == here, self.group_size.get() + near.nth, near.gateway),
            links: 1 + u32::from(near.gateway != here) + u32::from(far.gateway != there),
        })
    }
}

impl Topology for Dragonfly {
    fn shape(&self) -> &Shape {
        &self.shape
    }

    fn wire(&self, router: RouterId, port: PortId) -> Option<Wire> {
        let (size, port) = (self.group_size.get(), u32::from(port.0));
        let (group, here) = self.group_size.split(router.0);
        if port < size {
            return (port != here).then(|| Wire::to(group * size + port, here, self.local));
        }
        let (goal, far) = self.global_links.far_end(group, End { gateway: here, nth: port - size })?;
        Some(Wire::to(goal * size + far.gateway, size + far.nth, self.global))
    }

    fn arrange(&self, place: &mut dyn FnMut(RouterId, u32)) {
        (0..self.shape.routers).for_each(|router| place(RouterId(router), self.group_size.split(router).0));
    }

    fn next_hops(&self, trip: Trip) -> PortSet {
        let (from, to) = (self.group_size.split(trip.at.0), self.group_size.split(trip.to.0));
        if from.0 == to.0 {
            return PortSet::only(PortId(to.1 as u16));
        }
        PortSet::cheapest_of(self.exits(from, to).map(|exit| (PortId(exit.port as u16), exit.links)))
    }

    fn class(&self, _: Trip, previous: Option<Previous>, output: PortId) -> u8 {
        previous.map_or(0, |previous| previous.class) | u8::from(u32::from(output.0) >= self.group_size.get())
    }

    fn sole_hop(&self, at: RouterId, to: RouterId, previous: Previous) -> Option<(PortId, u8)> {
        let ((group, here), (goal, there)) = (self.group_size.split(at.0), self.group_size.split(to.0));
        let Some((gateway, port)) = *self.sole_exits.get((goal + self.groups - group) as usize)? else {
            return self.own_exit((group, here), (goal, there));
        };
        let is_global = u32::from(gateway) == here;
        let output = select(group == goal, there as u16, select(is_global, port, gateway));
        Some((PortId(output), previous.class | u8::from(is_global)))
    }

    fn distance(&self, from: RouterId, to: RouterId) -> Option<u32> {
        let (from, to) = (self.group_size.split(from.0), self.group_size.split(to.0));
        if from.0 == to.0 {
            return Some((from != to).into());
        }
        self.exits(from, to).map(|exit| exit.links).min()
    }

    fn radix(&self, router: RouterId) -> u32 {
        self.group_size.get() - 1 + self.global_links.ports + self.endpoints_at(router)
    }

    fn bisection_links(&self) -> Option<u64> {
        let links = match self.groups {
            1 => links_between_halves(self.group_size.get()),
            _ => self.global_links.bisection(),
        };
        (links > 0).then_some(links)
    }

    fn unused_ports(&self) -> Option<Warning> {
        self.global_links.unused_ports()
    }
}
