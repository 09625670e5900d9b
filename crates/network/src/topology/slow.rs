//! `links.slow`: any topology, with the links of some routers at a share of their rate. Its paths stay as they are.

use std::collections::BTreeMap;

use warpsim_model::{Invalid, Random, Warning};

use super::shape::Shape;
use super::wiring::{Previous, Topology, Trip, Wire, wires};
use crate::ids::{EndpointId, PortId, RouterId};
use crate::keys::Keys;
use crate::link::{LinkKind, Links, Tier};
use crate::names::Names;
use crate::port_set::PortSet;

pub struct Slowed {
    whole: Box<dyn Topology>,
    /// The links that are slow, by the port that sends on them; and those to endpoints, by the router and what the
    /// link would otherwise be.
    ports: BTreeMap<(RouterId, PortId), LinkKind>,
    endpoints: BTreeMap<(RouterId, usize), LinkKind>,
}

/// A link between two slow routers runs at the lower of their shares.
pub fn apply(
    whole: Box<dyn Topology>,
    names: &Names,
    links: &mut Links,
) -> Result<Box<dyn Topology>, Invalid> {
    if links.given.slow.is_empty() {
        return Ok(whole);
    }
    let (mut ports, mut endpoints) = (BTreeMap::new(), BTreeMap::new());
    let mut entries = Vec::from_iter(links.given.slow.iter().cloned().enumerate());
    entries.sort_by(|one, other| other.1.factor.total_cmp(&one.1.factor));
    for (number, given) in entries {
        let path = format!("links.slow.{number}");
        let router = names.find_router(Keys(&path), "router", Some(&given.router), whole.shape().routers)?;
        let share = Keys(&path).within("factor", given.factor, 0.001..=1.0)?;
        for (port, wire) in wires(&*whole, router) {
            ports.insert((router, port), links.slowed(wire.link, share)?);
            if let Some(back) = whole.wire(wire.router, wire.port) {
                ports.insert((wire.router, wire.port), links.slowed(back.link, share)?);
            }
        }
        let first: u32 = (whole.first_of_plane(router).0..router.0)
            .map(|before| whole.endpoints_at(RouterId(before)))
            .sum();
        for position in first..first + whole.endpoints_at(router) {
            let endpoint =
                whole.endpoint_numbers().map_or(EndpointId(position), |all| all[position as usize]);
            let link = whole.endpoint_link(endpoint);
            endpoints.insert((router, link.index()), links.slowed(link, share)?);
        }
    }
    Ok(Box::new(Slowed { whole, ports, endpoints }))
}

#[deny(clippy::missing_trait_methods)]
impl Topology for Slowed {
    fn wire(&self, router: RouterId, port: PortId) -> Option<Wire> {
        let wire = self.whole.wire(router, port)?;
        Some(Wire { link: self.ports.get(&(router, port)).copied().unwrap_or(wire.link), ..wire })
    }

    fn endpoint_link(&self, endpoint: EndpointId) -> LinkKind {
        self.whole.endpoint_link(endpoint)
    }

    fn endpoint_link_at(&self, router: RouterId, endpoint: EndpointId) -> LinkKind {
        let link = self.whole.endpoint_link(endpoint);
        self.endpoints.get(&(router, link.index())).copied().unwrap_or(link)
    }

    fn first_of_plane(&self, router: RouterId) -> RouterId {
        self.whole.first_of_plane(router)
    }

    fn shape(&self) -> &Shape {
        self.whole.shape()
    }

    fn ports(&self, router: RouterId) -> u16 {
        self.whole.ports(router)
    }

    fn endpoints_at(&self, router: RouterId) -> u32 {
        self.whole.endpoints_at(router)
    }

    fn endpoint_numbers(&self) -> Option<&[EndpointId]> {
        self.whole.endpoint_numbers()
    }

    fn arrange(&self, place: &mut dyn FnMut(RouterId, u32)) {
        self.whole.arrange(place);
    }

    fn next_hops(&self, trip: Trip) -> PortSet {
        self.whole.next_hops(trip)
    }

    fn class(&self, trip: Trip, previous: Option<Previous>, output: PortId) -> u8 {
        self.whole.class(trip, previous, output)
    }

    fn salt_bits(&self) -> u64 {
        self.whole.salt_bits()
    }

    fn sole_hop(&self, at: RouterId, to: RouterId, previous: Previous) -> Option<(PortId, u8)> {
        self.whole.sole_hop(at, to, previous)
    }

    fn compass(&self) -> Option<super::compass::Compass<'_>> {
        None
    }

    fn hashed_hop(&self, trip: Trip, hash: u64) -> Option<PortId> {
        self.whole.hashed_hop(trip, hash)
    }

    fn waypoints(&self) -> u32 {
        self.whole.waypoints()
    }

    fn draw_waypoint(&self, at: RouterId, random: &mut Random) -> RouterId {
        self.whole.draw_waypoint(at, random)
    }

    fn entrance(&self, from: RouterId, waypoint: RouterId) -> RouterId {
        self.whole.entrance(from, waypoint)
    }

    fn class_at_entrance(&self) -> u32 {
        self.whole.class_at_entrance()
    }

    fn distance(&self, from: RouterId, to: RouterId) -> Option<u32> {
        self.whole.distance(from, to)
    }

    fn distance_bound(&self, from: RouterId, to: RouterId) -> u32 {
        self.whole.distance_bound(from, to)
    }

    fn rank(&self, router: RouterId) -> u32 {
        self.whole.rank(router)
    }

    fn radix(&self, router: RouterId) -> u32 {
        self.whole.radix(router)
    }

    fn bisections(&self) -> Vec<(u64, Tier)> {
        self.whole.bisections()
    }

    fn unused_ports(&self) -> Option<Warning> {
        self.whole.unused_ports()
    }

    fn table_bytes(&self) -> u64 {
        self.whole.table_bytes()
    }
}
