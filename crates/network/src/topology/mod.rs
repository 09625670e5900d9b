//! How routers are wired, and which ways between them are shortest.
//!
//! To add a topology, implement [`Topology`] in a file of its own and list it at the end of this one.
//! `hyperx.rs` is the shortest example. Any new keys are fields of [`scenario::Topology`]. Then add it to
//! `every_design` in the tests, which try its wiring, its paths, its clusters and its freedom from deadlock.

mod lattice;
mod shape;
mod wiring_file;

use std::ops::Range;

use schemars::JsonSchema;
use serde::Deserialize;
use warpsim_model::{Inputs, Invalid, Warning};

pub use self::shape::Shape;
use self::shape::{Size, largest, links_between_halves};
use crate::ids::{EndpointId, PortId, RouterId};
use crate::keys::Keys;
use crate::link::{LinkKind, Links};
use crate::scenario;

const KEYS: Keys = Keys("topology");

/// A wiring of routers. It answers from formulas where it can, since every worker has a copy.
pub trait Topology: Send + Sync {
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

    fn endpoint_link(&self, _endpoint: EndpointId) -> LinkKind {
        self.shape().endpoint_link
    }

    /// Places every router, with the number of its cluster. A cluster's routers come together, and
    /// only links of [`Shape::between_clusters`] or longer join two clusters.
    fn arrange(&self, place: &mut dyn FnMut(RouterId, u32)) {
        (0..self.shape().routers).for_each(|router| place(RouterId(router), 0));
    }

    /// Offers the ports by which a shortest path goes on, or none if there is no path. The trip ends at
    /// another router: one that has endpoints, or any at all if there is a [`Self::distance`].
    fn next_hops(&self, trip: Trip, offer: &mut dyn FnMut(Range<u16>));

    /// The class of virtual channel on which a packet leaves by `output`: below [`Shape::classes`],
    /// and such that no cycle of packets can wait for each other.
    fn class(&self, _trip: Trip, _previous: Option<Previous>, _output: PortId) -> u8 {
        0
    }

    /// For speed only: the port and the class, where [`Self::next_hops`] is sure to offer just one port.
    /// A packet that has come from an endpoint has the class 0, and that endpoint's port as its input.
    fn sole_hop(&self, _at: RouterId, _to: RouterId, _previous: Previous) -> Option<(PortId, u8)> {
        None
    }

    /// The links on a shortest path. Rules that go by waypoints need it, for all routers or for none.
    fn distance(&self, _from: RouterId, _to: RouterId) -> Option<u32> {
        None
    }

    /// For speed only: no path between two routers has fewer links, whether or not routing would take it.
    /// Without it, detours in a network of great diameter have much more to search.
    fn distance_bound(&self, _from: RouterId, _to: RouterId) -> u32 {
        0
    }

    /// How many ports a router is built with, counting those for its endpoints and any that are left unwired.
    fn radix(&self, router: RouterId) -> u32 {
        let wired = (0..self.ports(router)).filter(|&port| self.wire(router, PortId(port)).is_some());
        wired.count() as u32 + self.endpoints_at(router)
    }

    /// How many links join two halves of the network where fewest do, if a formula gives that.
    fn bisection_links(&self) -> Option<u64> {
        None
    }

    /// A warning, if the sizes asked for leave a tenth or more of some kind of port unwired.
    fn unused_ports(&self) -> Option<Warning> {
        None
    }

    /// The memory that its routing tables take once every router has routed, if it has any.
    fn table_bytes(&self) -> u64 {
        0
    }
}

/// The far end of a port, and the link that leads there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Wire {
    pub router: RouterId,
    pub port: PortId,
    pub link: LinkKind,
}

impl Wire {
    fn to(router: u32, port: u32, link: LinkKind) -> Self {
        Self { router: RouterId(router), port: PortId(port as u16), link }
    }
}

/// Where a packet is, and the other router that it is making for.
#[derive(Clone, Copy, Debug)]
pub struct Trip {
    pub at: RouterId,
    pub to: RouterId,
    /// Random bits that stay the same along the way, to break ties with.
    pub salt: u64,
}

/// How a packet came to a router from the one before.
#[derive(Clone, Copy, Debug)]
pub struct Previous {
    pub input: PortId,
    pub class: u8,
}

/// Which of the shortest paths routing may take.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Paths {
    DimensionOrder,
    Any,
}

/// What each topology's `new` is given.
pub struct Blueprint<'a> {
    pub given: &'a scenario::Topology,
    pub paths: Paths,
    /// It asks these for each kind of link that it has.
    pub links: &'a mut Links,
    pub inputs: &'a mut dyn Inputs,
}

/// Where any of a router's ports leads, if that is to another router.
pub fn far_end(topology: &dyn Topology, router: RouterId, port: PortId) -> Option<Wire> {
    (port.0 < topology.ports(router)).then(|| topology.wire(router, port))?
}

/// A router's links to other routers.
pub fn wires(topology: &dyn Topology, router: RouterId) -> impl Iterator<Item = (PortId, Wire)> {
    (0..topology.ports(router)).map(PortId).filter_map(move |port| Some((port, topology.wire(router, port)?)))
}

/// The class after a hop on any path at all: it rises at each router that is numbered below both of
/// its neighbours on the path. Within a class, numbers only rise and then fall, which no cycle does.
pub fn class_after_valleys(topology: &dyn Topology, at: RouterId, previous: Previous, output: PortId) -> u8 {
    let above = |port| topology.wire(at, port).is_some_and(|wire| wire.router > at);
    previous.class.saturating_add((above(previous.input) && above(output)).into())
}

/// One port, as [`Topology::next_hops`] offers it.
#[inline]
fn only(port: u32) -> Range<u16> {
    port as u16..port as u16 + 1
}

/// Makes each `Kind` a value of `topology.kind` that `file::Type::new` builds. The comment above it is
/// what the schema and the scenario reference say of it.
macro_rules! topologies {
    ($($($(#[$doc:meta])* $kind:ident)|+ => $file:ident::$topology:ident,)*) => {
        $(mod $file;)*

        #[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, JsonSchema)]
        #[serde(rename_all = "kebab-case")]
        pub enum TopologyKind {
            $($($(#[$doc])* $kind,)+)*
        }

        pub fn build(blueprint: Blueprint) -> Result<Box<dyn Topology>, Invalid> {
            Ok(match blueprint.given.kind {
                $($(TopologyKind::$kind)|+ => Box::new($file::$topology::new(blueprint)?),)*
            })
        }
    };
}

topologies! {
    /// Fully connected groups of routers, with equally many global links between each pair of groups.
    Dragonfly => dragonfly::Dragonfly,
    /// A folded Clos network. Its leaves are numbered first.
    FatTree => fat_tree::FatTree,
    /// A grid whose rows close into rings.
    Torus |
    /// A grid. One of `[1]` is a single switch.
    Mesh => grid::Grid,
    /// A grid whose rows are fully connected.
    Hyperx => hyperx::HyperX,
    /// Any wiring, from a file.
    Graph => graph::Graph,
}
