//! `links.slow`: any topology, with some links at a share of their rate. Its paths stay as they are.

use std::collections::BTreeMap;

use warpsim_model::{Invalid, Random, Warning};

use super::cables;
use super::fork::Fork;
use super::shape::Shape;
use super::wiring::{Previous, Topology, Trip, Wire, wires};
use crate::ids::{EndpointId, PortId, RouterId};
use crate::keys::Keys;
use crate::link::{LinkKind, Links, Tier};
use crate::names::Names;
use crate::port_set::PortSet;
use crate::scenario::Slow;

pub struct Slowed {
    whole: Box<dyn Topology>,
    /// The links between routers that are slow, by the port that sends on them.
    ports: BTreeMap<(RouterId, PortId), LinkKind>,
    /// Those to endpoints, each with its place in the order from fastest to slowest.
    endpoints: BTreeMap<Attachment, (usize, LinkKind)>,
}

/// Rails decide later which endpoints a router has, so its links to those go by what they would otherwise be.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Attachment {
    AtRouter(RouterId, usize),
    OfEndpoint(EndpointId),
}

/// A link that several entries name runs at the lowest of their shares.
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
    for (place, (number, given)) in entries.into_iter().enumerate() {
        let path = format!("links.slow.{number}");
        let (cables, attachments) = choose(&given, Keys(&path), &*whole, names)?;
        let share = Keys(&path).within("factor", given.factor, 0.001..=1.0)?;
        for (router, port) in cables {
            let Some(wire) = whole.wire(router, port) else { continue };
            ports.insert((router, port), links.slowed(wire.link, share)?);
            if let Some(back) = whole.wire(wire.router, wire.port) {
                ports.insert((wire.router, wire.port), links.slowed(back.link, share)?);
            }
        }
        for (attachment, link) in attachments {
            endpoints.insert(attachment, (place, links.slowed(link, share)?));
        }
    }
    Ok(Box::new(Slowed { whole, ports, endpoints }))
}

/// Links between routers, by one end of each; and those to endpoints.
type Chosen = (Vec<(RouterId, PortId)>, Vec<(Attachment, LinkKind)>);

fn choose(given: &Slow, keys: Keys, whole: &dyn Topology, names: &Names) -> Result<Chosen, Invalid> {
    keys.only_beside("cable", given.cable, "routers", given.routers.is_some())?;
    let endpoint_at =
        |position: u32| whole.endpoint_numbers().map_or(EndpointId(position), |all| all[position as usize]);
    match (&given.router, &given.routers, given.endpoint) {
        (Some(router), None, None) => {
            let router = names.find_router(keys, "router", Some(router), whole.shape().routers)?;
            let cables = wires(whole, router).map(|(port, _)| (router, port));
            let before = (whole.first_of_plane(router).0..router.0).map(RouterId);
            let first: u32 = before.map(|other| whole.endpoints_at(other)).sum();
            let links =
                (first..first + whole.endpoints_at(router)).map(|it| whole.endpoint_link(endpoint_at(it)));
            Ok((
                cables.collect(),
                links.map(|link| (Attachment::AtRouter(router, link.index()), link)).collect(),
            ))
        }
        (None, Some(ends), None) => {
            let (router, ports) = cables::between((ends, given.cable), keys, whole, names)?;
            Ok((ports.into_iter().map(|port| (router, port)).collect(), Vec::new()))
        }
        (None, None, Some(number)) => {
            let found = (0..whole.shape().endpoints).map(endpoint_at).find(|it| u64::from(it.0) == number);
            let missing =
                || keys.invalid("endpoint", format!("there is no endpoint {number}"), "name one that exists");
            let endpoint = found.ok_or_else(missing)?;
            Ok((Vec::new(), vec![(Attachment::OfEndpoint(endpoint), whole.endpoint_link(endpoint))]))
        }
        _ => Err(keys.invalid(
            "router",
            "it is not clear which links are slow",
            "give one of `router`, `routers` and `endpoint`",
        )),
    }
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
        let names = [Attachment::AtRouter(router, link.index()), Attachment::OfEndpoint(endpoint)];
        names
            .iter()
            .filter_map(|name| self.endpoints.get(name))
            .max_by_key(|slow| slow.0)
            .map_or(link, |slow| slow.1)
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

    fn table_bytes(&self) -> u64 {
        self.whole.table_bytes()
    }
}
