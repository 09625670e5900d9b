//! Groups of fully connected routers, with equally many global links between each pair of groups.
//!
//! A group's global links are numbered as *slots*: first those to the next group, then those to the
//! one after, and so on round. Slots are dealt out to the group's routers in turn. A router's port
//! `i` leads to the group's `i`-th router, and its global ports follow.

use std::hint::select_unpredictable as select;

use schemars::JsonSchema;
use serde::Deserialize;
use warpsim_model::{Invalid, Warning};

use super::blueprint::{Blueprint, KEYS};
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
    /// The global links between two groups.
    parallel: Divisor,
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
        let globals = match groups {
            1 => 0,
            _ => KEYS.count("global_links_per_router", given.global_links_per_router)?,
        };
        if groups == 1 && given.global_links_per_router.is_some() {
            blueprint.inputs.ignore("topology.global_links_per_router", "there is only one group");
        }
        let key = largest([
            ("topology.global_links_per_router", globals),
            ("topology.endpoints_per_router", each),
            ("topology.routers_per_group", size),
            ("topology.groups", groups),
        ]);
        let (routers, endpoints, most_ports) =
            Size::regular(f64::from(groups) * f64::from(size), (size + globals).into(), each).check(key)?;
        let parallel = (size * globals).checked_div(groups - 1).unwrap_or(1);
        if parallel == 0 {
            let problem = format!(
                "too few global links: a group has {}, for {} other groups",
                size * globals,
                groups - 1
            );
            let fix = format!(
                "give each router {}, or use {} groups at most",
                (groups - 1).div_ceil(size),
                size * globals + 1
            );
            return Err(KEYS.invalid("global_links_per_router", problem, fix));
        }
        let pairs = |count: u32| u64::from(count) * u64::from(count - 1) / 2;
        let endpoint_link = blueprint.link(Tier::Endpoint)?;
        let local = blueprint.link_if(size > 1, Tier::Local)?;
        let global = blueprint.link_if(groups > 1, Tier::Global)?;
        let shape = Shape {
            name: format!("dragonfly of {groups} groups"),
            key,
            routers,
            endpoints,
            links: u64::from(groups) * pairs(size) + pairs(groups) * u64::from(parallel),
            most_ports,
            classes: groups.min(2),
            endpoint_link,
            between_clusters: (groups > 1).then(|| blueprint.latency_of(global)),
        };
        let sole_exit = |ahead: u32| match (ahead % groups).checked_sub(1) {
            None => Some((u16::MAX, 0)),
            Some(slot) => (parallel == 1).then_some(((slot % size) as u16, (size + slot / size) as u16)),
        };
        Ok(Self {
            sole_exits: (0..2 * groups).map(sole_exit).collect(),
            shape,
            groups,
            group_size: Divisor::new(size),
            parallel: Divisor::new(parallel),
            local,
            global,
        })
    }

    fn global_ports_per_router(&self) -> u32 {
        u32::from(self.shape.most_ports) - self.group_size.get()
    }

    /// The router, within its group, that has a slot; and the port.
    #[inline]
    fn owner(&self, slot: u32) -> (u32, u32) {
        let (nth, router) = self.group_size.split(slot);
        (router, self.group_size.get() + nth)
    }

    /// The slot of the `copy`-th link from one group to another.
    #[inline]
    fn slot(&self, from: u32, to: u32, copy: u32) -> u32 {
        let ahead = if to > from { to - from } else { to + self.groups - from };
        (ahead - 1) * self.parallel.get() + copy
    }

    /// The path over each link between the groups of two routers, each given as its group and its place.
    #[inline]
    fn exits(&self, (group, here): (u32, u32), (goal, there): (u32, u32)) -> impl Iterator<Item = Exit> {
        let size = self.group_size.get();
        let (mut gateway, mut port) = self.owner(self.slot(group, goal, 0));
        let (mut landing, _) = self.owner(self.slot(goal, group, 0));
        (0..self.parallel.get()).map(move |_| {
            let links = 1 + u32::from(gateway != here) + u32::from(landing != there);
            let exit = Exit { port: select(gateway == here, port, gateway), links };
            // The next slot is at the next router, or at the first one's next port.
            (gateway, port) = select(gateway + 1 == size, (0, port + 1), (gateway + 1, port));
            landing = select(landing + 1 == size, 0, landing + 1);
            exit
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
        let (skipped, copy) = self.parallel.split((port - size) * size + here);
        (skipped + 1 < self.groups).then(|| {
            let goal = group + skipped + 1;
            let goal = goal.checked_sub(self.groups).unwrap_or(goal);
            let (landing, port) = self.owner(self.slot(goal, group, copy));
            Wire::to(goal * size + landing, port, self.global)
        })
    }

    fn arrange(&self, place: &mut dyn FnMut(RouterId, u32)) {
        (0..self.shape.routers).for_each(|router| place(RouterId(router), self.group_size.split(router).0));
    }

    fn next_hops(&self, trip: Trip) -> PortSet {
        let (from, to) = (self.group_size.split(trip.at.0), self.group_size.split(trip.to.0));
        if from.0 == to.0 {
            return PortSet::only(PortId(to.1 as u16));
        }
        let fewest = self.exits(from, to).map(|exit| exit.links).min();
        let shortest = self.exits(from, to).filter(|exit| Some(exit.links) == fewest);
        shortest.map(|exit| PortId(exit.port as u16)).collect()
    }

    fn class(&self, _: Trip, previous: Option<Previous>, output: PortId) -> u8 {
        previous.map_or(0, |previous| previous.class) | u8::from(u32::from(output.0) >= self.group_size.get())
    }

    fn sole_hop(&self, at: RouterId, to: RouterId, previous: Previous) -> Option<(PortId, u8)> {
        let ((group, here), (goal, there)) = (self.group_size.split(at.0), self.group_size.split(to.0));
        let &(gateway, port) = self.sole_exits.get((goal + self.groups - group) as usize)?.as_ref()?;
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
        self.group_size.get() - 1 + self.global_ports_per_router() + self.endpoints_at(router)
    }

    fn bisection_links(&self) -> Option<u64> {
        let links = match self.groups {
            1 => links_between_halves(self.group_size.get()),
            groups => links_between_halves(groups) * u64::from(self.parallel.get()),
        };
        (links > 0).then_some(links)
    }

    fn unused_ports(&self) -> Option<Warning> {
        let ports = self.group_size.get() * self.global_ports_per_router();
        let unused = ports - (self.groups - 1) * self.parallel.get();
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
