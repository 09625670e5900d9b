//! Any topology, with some of its links of other kinds. Its paths stay as they are.

use warpsim_model::{Random, Warning};

use super::fork::Fork;
use super::shape::Shape;
use super::wiring::{Previous, Topology, Trip, Wire};
use crate::containers::port_set::PortSet;
use crate::ids::{EndpointId, PortId, RouterId};
use crate::link::{LinkKind, Tier};

/// Says which kind each link has in place of the topology's own.
pub trait Relink: Send + Sync {
    /// For the `wire` that leaves a router's port.
    fn between_routers(&self, router: RouterId, port: PortId, wire: Wire) -> LinkKind;

    /// For both directions of an endpoint's `link`.
    fn to_endpoint(&self, router: RouterId, endpoint: EndpointId, link: LinkKind) -> LinkKind;
}

pub struct Relinked<R> {
    pub whole: Box<dyn Topology>,
    pub kinds: R,
}

#[deny(clippy::missing_trait_methods)]
impl<R: Relink> Topology for Relinked<R> {
    fn wire(&self, router: RouterId, port: PortId) -> Option<Wire> {
        let wire = self.whole.wire(router, port)?;
        Some(Wire { link: self.kinds.between_routers(router, port, wire), ..wire })
    }

    fn endpoint_link(&self, endpoint: EndpointId) -> LinkKind {
        self.whole.endpoint_link(endpoint)
    }

    fn endpoint_link_at(&self, router: RouterId, endpoint: EndpointId) -> LinkKind {
        self.kinds.to_endpoint(router, endpoint, self.whole.endpoint_link_at(router, endpoint))
    }

    fn tier_spans(&self) -> Option<Vec<u32>> {
        None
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

    fn drawing_order(&self) -> Option<&[RouterId]> {
        self.whole.drawing_order()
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

    fn fork(&self, router: RouterId) -> Option<Fork> {
        self.whole.fork(router)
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

    fn offers_every_shortest_path(&self) -> bool {
        self.whole.offers_every_shortest_path()
    }

    fn table_bytes(&self) -> u64 {
        self.whole.table_bytes()
    }
}
