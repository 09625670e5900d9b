//! Several copies of a fabric, with no link between them. Every endpoint has a link into each.
//!
//! Routers are numbered plane by plane, so a question about one is a question about its twin in plane 0.

use schemars::JsonSchema;
use serde::Deserialize;
use warpsim_model::{Invalid, Random, Warning};

use super::blueprint::KEYS;
use super::fork::Fork;
use super::shape::{Shape, Size};
use super::wiring::{Previous, Topology, Trip, Wire};
use crate::containers::port_set::PortSet;
use crate::divisor::Divisor;
use crate::ids::{EndpointId, PortId, RouterId};
use crate::link::{LinkKind, Tier};

/// The keys that every kind of topology has.
#[derive(Deserialize, JsonSchema)]
pub struct PlaneKeys {
    /// So many copies of the fabric, with a link from each endpoint into each. Routers are numbered plane by plane.
    /// Default: `1`.
    planes: Option<u64>,
}

impl PlaneKeys {
    #[doc(hidden)]
    pub fn count(&self) -> Result<u32, Invalid> {
        Ok(KEYS.within("planes", self.planes.unwrap_or(1), 1..=u8::MAX.into())? as u32)
    }
}

#[doc(hidden)]
pub struct Planes {
    shape: Shape,
    one: Box<dyn Topology>,
    count: u32,
    routers_each: Divisor,
}

impl Planes {
    /// So many copies of `one`.
    pub fn of(one: Box<dyn Topology>, count: u32) -> Result<Box<dyn Topology>, Invalid> {
        if count == 1 {
            return Ok(one);
        }
        let each = one.shape().clone();
        let routers = f64::from(each.routers) * f64::from(count);
        let size = Size { routers, endpoints: each.endpoints.into(), most_ports: 0.0, most_endpoints: 0 };
        let shape = Shape {
            name: format!("{} in {count} planes", each.name),
            routers: size.check("topology.planes")?.0,
            links: each.links * u64::from(count),
            ..each
        };
        Ok(Box::new(Self { routers_each: Divisor::new(each.routers), shape, one, count }))
    }

    #[inline]
    fn twin(&self, router: RouterId) -> RouterId {
        RouterId(self.routers_each.split(router.0).1)
    }

    #[inline]
    fn twin_trip(&self, trip: Trip) -> Trip {
        Trip { at: self.twin(trip.at), to: self.twin(trip.to), ..trip }
    }
}

#[deny(clippy::missing_trait_methods)]
impl Topology for Planes {
    fn shape(&self) -> &Shape {
        &self.shape
    }

    fn ports(&self, router: RouterId) -> u16 {
        self.one.ports(self.twin(router))
    }

    fn wire(&self, router: RouterId, port: PortId) -> Option<Wire> {
        let wire = self.one.wire(self.twin(router), port)?;
        Some(Wire { router: RouterId(self.first_of_plane(router).0 + wire.router.0), ..wire })
    }

    fn endpoints_at(&self, router: RouterId) -> u32 {
        self.one.endpoints_at(self.twin(router))
    }

    fn endpoint_numbers(&self) -> Option<&[EndpointId]> {
        self.one.endpoint_numbers()
    }

    fn endpoint_link(&self, endpoint: EndpointId) -> LinkKind {
        self.one.endpoint_link(endpoint)
    }

    fn endpoint_link_at(&self, router: RouterId, endpoint: EndpointId) -> LinkKind {
        self.one.endpoint_link_at(self.twin(router), endpoint)
    }

    /// Twins come together, since they share their endpoints. That of plane 0 is last, and the endpoints follow it.
    fn arrange(&self, place: &mut dyn FnMut(RouterId, u32)) {
        self.one.arrange(&mut |router, cluster| {
            for plane in (0..self.count).rev() {
                place(RouterId(plane * self.routers_each.get() + router.0), cluster);
            }
        });
    }

    fn drawing_order(&self) -> Option<&[RouterId]> {
        self.one.drawing_order()
    }

    fn next_hops(&self, trip: Trip) -> PortSet {
        self.one.next_hops(self.twin_trip(trip))
    }

    fn class(&self, trip: Trip, previous: Option<Previous>, output: PortId) -> u8 {
        self.one.class(self.twin_trip(trip), previous, output)
    }

    fn salt_bits(&self) -> u64 {
        self.one.salt_bits()
    }

    fn sole_hop(&self, at: RouterId, to: RouterId, previous: Previous) -> Option<(PortId, u8)> {
        self.one.sole_hop(self.twin(at), self.twin(to), previous)
    }

    fn compass(&self) -> Option<super::compass::Compass<'_>> {
        None
    }

    fn fork(&self, router: RouterId) -> Option<Fork> {
        self.one.fork(self.twin(router))
    }

    fn tier_spans(&self) -> Option<Vec<u32>> {
        self.one.tier_spans()
    }

    fn hashed_hop(&self, trip: Trip, hash: u64) -> Option<PortId> {
        self.one.hashed_hop(self.twin_trip(trip), hash)
    }

    fn first_of_plane(&self, router: RouterId) -> RouterId {
        RouterId(router.0 - self.twin(router).0)
    }

    fn waypoints(&self) -> u32 {
        self.one.waypoints()
    }

    fn draw_waypoint(&self, at: RouterId, random: &mut Random) -> RouterId {
        RouterId(self.first_of_plane(at).0 + self.one.draw_waypoint(self.twin(at), random).0)
    }

    fn entrance(&self, from: RouterId, waypoint: RouterId) -> RouterId {
        RouterId(self.first_of_plane(from).0 + self.one.entrance(self.twin(from), self.twin(waypoint)).0)
    }

    fn class_at_entrance(&self) -> u32 {
        self.one.class_at_entrance()
    }

    fn distance(&self, from: RouterId, to: RouterId) -> Option<u32> {
        self.one.distance(self.twin(from), self.twin(to))
    }

    fn distance_bound(&self, from: RouterId, to: RouterId) -> u32 {
        self.one.distance_bound(self.twin(from), self.twin(to))
    }

    fn rank(&self, router: RouterId) -> u32 {
        self.one.rank(self.twin(router))
    }

    fn radix(&self, router: RouterId) -> u32 {
        self.one.radix(self.twin(router))
    }

    fn bisections(&self) -> Vec<(u64, Tier)> {
        self.one.bisections().into_iter().map(|(links, tier)| (links * u64::from(self.count), tier)).collect()
    }

    fn unused_ports(&self) -> Option<Warning> {
        self.one.unused_ports()
    }

    fn offers_every_shortest_path(&self) -> bool {
        self.one.offers_every_shortest_path()
    }

    fn table_bytes(&self) -> u64 {
        self.one.table_bytes()
    }
}
