//! Groups of fully connected routers, with equally many global links between each pair of groups.
//!
//! A router's port `i` leads to the group's `i`-th router, and its global ports follow.

use std::hint::select_unpredictable as select;

use schemars::JsonSchema;
use serde::Deserialize;
use warpsim_model::{Invalid, Warning};

use super::blueprint::{Blueprint, KEYS};
use super::compass::{Bundle, Compass};
use super::global_links::{End, GlobalLinks};
use super::shape::{Shape, Size, largest, links_between_halves};
use super::wiring::{Previous, Topology, Trip, Wire};
use crate::containers::port_set::PortSet;
use crate::divisor::SmallDivisor;
use crate::ids::{PortId, RouterId};
use crate::link::{LinkKind, Tier};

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
    group_size: SmallDivisor,
    global_links: GlobalLinks,
    local: LinkKind,
    global: LinkKind,
    /// Whether one link joins two groups, and groups have local links. [`Topology::sole_hop`] is quickest then.
    is_plain: bool,
    /// Whether the routing rule must be asked at each router of a packet's first group, so that there is no sole hop there.
    asks_again: bool,
    /// By how far another group is ahead, plus `groups`.
    bundles: Vec<Bundle>,
}

/// What a [`Bundle`] offers between two routers of different groups.
#[derive(Clone, Copy)]
struct Exits {
    /// The first of the near router's own ports in it, and how many links of the bundle are left from that one on.
    own_port: u32,
    left: u32,
    /// Whether those links come to the far router.
    is_direct: bool,
    /// Another router whose link does, if there is one.
    helper: Option<u32>,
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
            classes: if groups > 1 && size > 1 { 2 } else { 1 },
            endpoint_link,
            between_clusters: (groups > 1).then(|| blueprint.latency_of(global)),
        };
        let bundle = |ahead: u32| {
            let goal = Some(ahead % groups).filter(|&goal| goal > 0)?;
            let (near, far) = global_links.ends(0, goal).zip(global_links.ends(goal, 0)).next()?;
            Some(Bundle::new(near.gateway as u16, (size + near.nth) as u16, far.gateway as u16))
        };
        let none = Bundle::new(u16::MAX, 0, 0);
        Ok(Self {
            bundles: (0..2 * groups).map(|ahead| bundle(ahead).unwrap_or(none)).collect(),
            is_plain: global_links.parallel() <= 1 && size > 1 && !blueprint.reconsiders,
            asks_again: blueprint.reconsiders,
            shape,
            groups,
            group_size: SmallDivisor::new(size),
            global_links,
            local,
            global,
        })
    }

    /// The places of two routers in their groups, whether those are the same, and the links from one to the other.
    #[inline(always)]
    fn locate(&self, at: RouterId, to: RouterId) -> Option<([u32; 2], bool, Bundle)> {
        let ((group, here), (goal, there)) = (self.group_size.split(at.0), self.group_size.split(to.0));
        Some(([here, there], group == goal, *self.bundles.get((goal + self.groups - group) as usize)?))
    }

    #[inline(always)]
    fn exits(&self, [here, there]: [u32; 2], bundle: Bundle) -> Exits {
        let (size, parallel) = (self.group_size.get(), self.global_links.parallel());
        let (gateway, landing) = (bundle.gateway(), u32::from(bundle.landing));
        let round = |place: u32| place.min(place.wrapping_sub(size));
        let (own, arriving) = (round((here + size).wrapping_sub(gateway)), round(there + size - landing));
        Exits {
            own_port: bundle.port() + u32::from(here < gateway),
            left: parallel.saturating_sub(own),
            is_direct: (own == arriving) & (own < parallel),
            helper: ((own != arriving) & (arriving < parallel)).then_some(round(gateway + arriving)),
        }
    }

    /// The class rises at a global link, unless there are no other links.
    #[inline(always)]
    fn class_on(&self, is_global: bool, class: u8) -> u8 {
        class | u8::from(is_global & (self.group_size.get() > 1))
    }

    /// The sole hop, if there is one, in a dragonfly of any sizes.
    #[inline(never)]
    fn sole_in_general(&self, at: RouterId, to: RouterId, class: u8) -> Option<(PortId, u8)> {
        let (places, is_local, bundle) = self.locate(at, to)?;
        let Exits { own_port, left, helper, .. } = self.exits(places, bundle);
        let is_global = !is_local & (left > 0);
        let is_sole =
            is_local | (!self.asks_again & (is_global != helper.is_some()) & (left <= self.group_size.get()));
        let output = select(is_local, places[1], select(is_global, own_port, helper.unwrap_or(0)));
        is_sole.then_some((PortId(output as u16), self.class_on(is_global, class)))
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
        if let Some((port, _)) = self.compass().map(|compass| compass.towards(trip.at, trip.to)) {
            return PortSet::only(PortId(port as u16));
        }
        let Some((places, is_local, bundle)) = self.locate(trip.at, trip.to) else {
            return PortSet::default();
        };
        if is_local {
            return PortSet::only(PortId(places[1] as u16));
        }
        let (Exits { own_port, left, helper, .. }, size) =
            (self.exits(places, bundle), self.group_size.get());
        if left == 0 && helper.is_none() {
            let end = bundle.gateway() + self.global_links.parallel();
            let gateways = PortSet::range(bundle.gateway()..end.min(size));
            return if end > size { gateways.union(PortSet::range(0..end - size)) } else { gateways };
        }
        let own = PortSet::range(own_port..own_port + self.group_size.split(left + size - 1).0);
        own.union(helper.map_or_else(PortSet::default, |helper| PortSet::only(PortId(helper as u16))))
    }

    fn class(&self, _: Trip, previous: Option<Previous>, output: PortId) -> u8 {
        self.class_on(
            u32::from(output.0) >= self.group_size.get(),
            previous.map_or(0, |previous| previous.class),
        )
    }

    #[inline(always)]
    fn sole_hop(&self, at: RouterId, to: RouterId, previous: Previous) -> Option<(PortId, u8)> {
        let Some(compass) = self.compass() else { return self.sole_in_general(at, to, previous.class) };
        let (output, is_global) = compass.towards(at, to);
        Some((PortId(output as u16), previous.class | u8::from(is_global)))
    }

    #[inline(always)]
    fn compass(&self) -> Option<Compass<'_>> {
        self.is_plain.then_some(Compass {
            groups: self.groups,
            group_size: self.group_size,
            ports: self.ports(RouterId(0)),
            bundles: &self.bundles,
        })
    }

    /// A router takes its own link to the group, if it has one, so that the path ends with the global link. Otherwise the
    /// waypoint's place in its group chooses among parallel links.
    fn entrance(&self, from: RouterId, waypoint: RouterId) -> RouterId {
        let Some(([here, there], false, bundle)) = self.locate(from, waypoint) else { return from };
        let (size, parallel) = (self.group_size, self.global_links.parallel());
        let after = |place: u32, first: u16| size.split(place + size.get() - u32::from(first)).1;
        let own = after(here, bundle.gateway() as u16);
        let link = if own < parallel { own } else { after(there, bundle.landing) % parallel };
        RouterId(waypoint.0 - there + size.split(u32::from(bundle.landing) + link).1)
    }

    /// A global link, then a local one, are in the same order as on a shortest path. So the class rises only at global links.
    fn class_at_entrance(&self) -> u32 {
        (self.groups > 1).into()
    }

    fn distance(&self, from: RouterId, to: RouterId) -> Option<u32> {
        let (places, is_local, bundle) = self.locate(from, to)?;
        let Exits { left, is_direct, helper, .. } = self.exits(places, bundle);
        let across = 3 - u32::from((left > 0) | helper.is_some()) - u32::from(is_direct);
        Some(select(is_local, (from != to).into(), across))
    }

    fn radix(&self, router: RouterId) -> u32 {
        self.group_size.get() - 1 + self.global_links.ports + self.endpoints_at(router)
    }

    fn bisections(&self) -> Vec<(u64, Tier)> {
        match self.groups {
            1 => vec![(links_between_halves(self.group_size.get()), Tier::Local)],
            _ => vec![(self.global_links.bisection(), Tier::Global)],
        }
    }

    fn unused_ports(&self) -> Option<Warning> {
        self.global_links.unused_ports()
    }
}
