//! The trait that a topology implements.

use warpsim_model::{Random, Warning};

use super::compass::Compass;
use super::fork::Fork;
use super::shape::Shape;
use crate::containers::port_set::PortSet;
use crate::ids::{EndpointId, PortId, RouterId};
use crate::link::{LinkKind, Tier};

/// A wiring of routers. It answers from formulas where it can, since every worker has a copy.
pub trait Topology: Send + Sync {
    /// How large it is.
    fn shape(&self) -> &Shape;

    /// How many ports a router has for other routers. Some may be unused.
    fn ports(&self, _router: RouterId) -> u16 {
        self.shape().most_ports
    }

    /// Where one of those ports leads. The port at the far end must lead back to this one.
    fn wire(&self, router: RouterId, port: PortId) -> Option<Wire>;

    /// How many endpoints a router has. Their ports follow those for other routers.
    fn endpoints_at(&self, _router: RouterId) -> u32 {
        self.shape().endpoints / self.shape().routers
    }

    /// The endpoints of router 0, then of router 1 and so on, unless they are simply numbered in that order.
    fn endpoint_numbers(&self) -> Option<&[EndpointId]> {
        None
    }

    /// The link between an endpoint and its router.
    fn endpoint_link(&self, _endpoint: EndpointId) -> LinkKind {
        self.shape().endpoint_link
    }

    /// The same at one of its routers, of which it has one in each plane. Only `links.slow` and `router.overrides` make them differ.
    fn endpoint_link_at(&self, _router: RouterId, endpoint: EndpointId) -> LinkKind {
        self.endpoint_link(endpoint)
    }

    /// Places every router, with the number of its cluster. A cluster's routers come together, and
    /// only links of [`Shape::between_clusters`] or longer join two clusters.
    fn arrange(&self, place: &mut dyn FnMut(RouterId, u32)) {
        (0..self.shape().routers).for_each(|router| place(RouterId(router), 0));
    }

    /// If that order depends on latencies: one plane's routers in an order that does not, for random numbers to go by.
    /// Such a topology has no [forks](Self::fork).
    #[doc(hidden)]
    fn drawing_order(&self) -> Option<&[RouterId]> {
        None
    }

    /// The ports by which a shortest path goes on, or none if there is no path. The trip ends at
    /// another router: one that has endpoints, or any of the [`Self::waypoints`] if there is a [`Self::distance`].
    fn next_hops(&self, trip: Trip) -> PortSet;

    /// The class of virtual channel on which a packet leaves by `output`: below [`Shape::classes`],
    /// and such that no cycle of packets can wait for each other.
    fn class(&self, _trip: Trip, _previous: Option<Previous>, _output: PortId) -> u8 {
        0
    }

    /// The bits of [`Trip::salt`] that [`Self::next_hops`] and [`Self::class`] read. The proof of freedom from deadlock
    /// tries all their values.
    fn salt_bits(&self) -> u64 {
        0
    }

    /// For speed only: the port and the class, where [`Self::next_hops`] has just one port, whatever the salt.
    /// Most hops ask nothing else, so it should be very cheap, and may give `None` wherever it is not.
    /// A packet that has come from an endpoint has the class 0, and that endpoint's port as its input.
    fn sole_hop(&self, _at: RouterId, _to: RouterId, _previous: Previous) -> Option<(PortId, u8)> {
        None
    }

    /// For speed only: a dragonfly's next hop is so cheap to find that a call would double its cost.
    #[doc(hidden)]
    fn compass(&self) -> Option<Compass<'_>> {
        None
    }

    /// For speed only: a router's place in a tree, which gives its [`Self::next_hops`] without a call.
    #[doc(hidden)]
    fn fork(&self, _router: RouterId) -> Option<Fork> {
        None
    }

    /// For speed only, in a tree whose links are alike in each tier: how many leaves, in a row, each group of a tier has below it, from
    /// the leaves up. Paths between leaves differ only in how many of those groups part their ends.
    #[doc(hidden)]
    fn tier_spans(&self) -> Option<Vec<u32>> {
        None
    }

    /// For speed only: ECMP's choice among the [`Self::next_hops`], which is `hash` / 2⁶⁴ of the way through them.
    fn hashed_hop(&self, trip: Trip, hash: u64) -> Option<PortId> {
        match self.sole_hop(trip.at, trip.to, Previous { input: PortId(self.ports(trip.at)), class: 0 }) {
            Some((port, _)) => Some(port),
            None => self.next_hops(trip).at_share(hash),
        }
    }

    /// The first router of the plane that a router is in. A topology need not know of planes, which are made for it.
    fn first_of_plane(&self, _router: RouterId) -> RouterId {
        RouterId(0)
    }

    /// So many routers, from the first of each plane, can be waypoints, and so can any that has endpoints.
    fn waypoints(&self) -> u32 {
        self.shape().routers
    }

    /// A random waypoint for a packet at a router.
    fn draw_waypoint(&self, _at: RouterId, random: &mut Random) -> RouterId {
        RouterId(random.below(self.waypoints().into()) as u32)
    }

    /// The router by which a packet from `from` can enter the group of a `waypoint`, or `from` if it is in that group.
    /// Where there are no groups, it is the waypoint. An entrance is its own entrance.
    fn entrance(&self, _from: RouterId, waypoint: RouterId) -> RouterId {
        waypoint
    }

    /// The class on which a packet can set out again from an [`Self::entrance`]. It may be that on which the packet came,
    /// if no shortest path has the two links in the other order on that class.
    fn class_at_entrance(&self) -> u32 {
        self.shape().classes
    }

    /// The links on a shortest path between two waypoints. Rules that go by waypoints need it, for all or for none.
    fn distance(&self, _from: RouterId, _to: RouterId) -> Option<u32> {
        None
    }

    /// For speed only: no path between two routers has fewer links, whether or not routing would take it.
    /// Without it, detours in a network of great diameter have much more to search.
    fn distance_bound(&self, _from: RouterId, _to: RouterId) -> u32 {
        0
    }

    /// A router's place in the order that [valleys](class_after_valleys) go by. No two of a plane have the same.
    fn rank(&self, router: RouterId) -> u32 {
        router.0
    }

    /// How many ports a router is built with, counting those for its endpoints and any that are left unwired.
    fn radix(&self, router: RouterId) -> u32 {
        let wired = (0..self.ports(router)).filter(|&port| self.wire(router, PortId(port)).is_some());
        wired.count() as u32 + self.endpoints_at(router)
    }

    /// The cuts into two halves that may be the narrowest, if formulas give them: how many links each crosses, and their tier.
    /// One of no links is passed over.
    fn bisections(&self) -> Vec<(u64, Tier)> {
        Vec::new()
    }

    /// A warning, if the sizes asked for leave a tenth or more of some kind of port unwired.
    fn unused_ports(&self) -> Option<Warning> {
        None
    }

    /// Whether [`Self::next_hops`] has just the ports that lead one link nearer, so that the wiring alone gives them.
    fn offers_every_shortest_path(&self) -> bool {
        false
    }

    /// The memory that its routing tables take once every router has routed, if it has any.
    fn table_bytes(&self) -> u64 {
        0
    }
}

/// The far end of a port, and the link that leads there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Wire {
    /// The neighbour.
    pub router: RouterId,
    /// The neighbour's port, which leads back.
    pub port: PortId,
    /// The direction of the link that leads to the neighbour.
    pub link: LinkKind,
}

impl Wire {
    /// The wire to the port and the router with these numbers.
    #[inline]
    pub fn to(router: u32, port: u32, link: LinkKind) -> Self {
        Self { router: RouterId(router), port: PortId(port as u16), link }
    }
}

/// Where a packet is, and the other router that it is making for.
#[derive(Clone, Copy, Debug)]
pub struct Trip {
    /// The router that has the packet.
    pub at: RouterId,
    /// The router of its destination, or its waypoint.
    pub to: RouterId,
    /// Random bits that stay the same along the way, to break ties with.
    pub salt: u64,
}

/// How a packet came to a router from the one before.
#[derive(Clone, Copy, Debug)]
pub struct Previous {
    /// The port by which it came in.
    pub input: PortId,
    /// Its class of virtual channel on that link.
    pub class: u8,
}

/// Where any of a router's ports leads, if that is to another router.
pub fn far_end(topology: &dyn Topology, router: RouterId, port: PortId) -> Option<Wire> {
    (port.0 < topology.ports(router)).then(|| topology.wire(router, port))?
}

/// A router's links to other routers.
pub fn wires(topology: &dyn Topology, router: RouterId) -> impl Iterator<Item = (PortId, Wire)> {
    (0..topology.ports(router)).map(PortId).filter_map(move |port| Some((port, topology.wire(router, port)?)))
}

/// The class after a hop on any path at all: it rises at each router that [ranks](Topology::rank) below both of
/// its neighbours on the path. Within a class, ranks only rise and then fall, which no cycle does.
pub fn class_after_valleys(topology: &dyn Topology, at: RouterId, previous: Previous, output: PortId) -> u8 {
    let above =
        |port| topology.wire(at, port).is_some_and(|wire| topology.rank(wire.router) > topology.rank(at));
    previous.class.saturating_add((above(previous.input) && above(output)).into())
}

/// How many classes that rule needs on paths of up to so many links. No two valleys are neighbours.
pub fn classes_by_valleys(links: u32) -> u32 {
    links / 2 + 1
}
