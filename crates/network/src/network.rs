//! The parts of a network that every handler may read. `model.rs` gives each event to its handler.

use std::ops::Range;

use warpsim_model::{Bandwidth, LpId, Time};

use crate::credits::priority::Priorities;
use crate::deadlock::Deadlock;
use crate::endpoint::host_costs::HostCosts;
use crate::endpoint::transport::Transport;
use crate::ethernet::design::Fabric;
use crate::ethernet::nic::design::NicDesign;
use crate::ethernet::parts::Parts;
use crate::ethernet::transit::Transits;
use crate::ids::{EndpointId, EntryId, PortId};
use crate::layout::placement::Placement;
use crate::layout::servers::Servers;
use crate::link_layer::circuits::Circuits;
use crate::link_layer::faults::Faults;
use crate::link_layer::link::{LinkKind, Links};
use crate::probe::design::Probe;
use crate::reduction::Forest;
use crate::report::Recording;
use crate::report::cost::PriceList;
use crate::report::expectations::Expectation;
use crate::router::design::{Hello, RouterDesign};
use crate::router::marking::RouterMarking;
use crate::router::timings::Timings;
use crate::routing::Routing;
use crate::scale_up::Contention;
use crate::topology::Topology;
use crate::traffic::{AnyPattern, Scope};

/// A network's design and its workload: all that stays the same during a run.
pub struct Network {
    pub(crate) seed: u64,
    pub(crate) topology: Box<dyn Topology>,
    /// Its `kind`.
    pub(crate) topology_kind: &'static str,
    pub(crate) placement: Placement,
    pub(crate) links: Links,
    pub(crate) router: RouterDesign,
    pub(crate) timings: Timings,
    pub(crate) routing: Routing,
    pub(crate) deadlock: Deadlock,
    pub(crate) transport: Transport,
    pub(crate) hello: Option<Hello>,
    /// How fast an endpoint with the scenario's own links can send, into all planes together.
    pub(crate) injection_bandwidth: Bandwidth,
    pub(crate) servers: Servers,
    pub(crate) contention: Contention,
    pub(crate) forest: Forest,
    pub(crate) host: HostCosts,
    pub(crate) faults: Faults,
    pub(crate) circuits: Circuits,
    pub(crate) traffic: Vec<Box<dyn AnyPattern>>,
    /// What the scenario calls each of those, if anything.
    pub(crate) traffic_names: Vec<Option<String>>,
    pub(crate) traffic_scopes: Vec<Scope>,
    /// Whether any of the patterns wants to hear of acknowledgements.
    pub(crate) traffic_awaits_acks: bool,
    /// Whether many packets end a message that a pattern reacts to.
    pub(crate) traffic_often_reacts: bool,
    pub(crate) recording: Recording,
    pub(crate) probes: Vec<Probe>,
    pub(crate) expectations: Vec<Expectation>,
    pub(crate) costs: Option<PriceList>,
    /// No event takes less from one router or endpoint to another.
    pub(crate) least_delay: Time,
    /// The same, but for those from a router to an endpoint.
    pub(crate) least_delay_except_downlinks: Time,
    /// The priority class of each traffic entry.
    pub(crate) classes: Vec<u8>,
    /// How credit routers rank those classes. Ethernet switches use the classes themselves.
    pub(crate) priorities: Priorities,
    /// If its routers are Ethernet switches.
    pub(crate) ethernet: Option<Fabric>,
    pub(crate) transits: Transits,
    /// Routers with credits book no packet ahead for a later time, since a higher class or a reduction may overtake it.
    pub(crate) booking_horizon: Time,
    /// If its transport has connections.
    pub(crate) nic: Option<NicDesign>,
    /// If its routers have credits, and mark packets for such a transport.
    pub(crate) marking: Option<Box<RouterMarking>>,
}

impl Network {
    /// The window of an endpoint that has this `link` into each plane.
    pub(crate) fn window_behind(&self, link: LinkKind) -> u64 {
        let injection = self.links.full_rate(link) * self.placement.planes.into();
        self.transport.window_for(injection.min(self.injection_bandwidth))
    }

    pub(crate) fn window_of(&self, source: EndpointId) -> u64 {
        match self.links.mixed {
            true => self.window_behind(self.placement.attachment(source, 0, &*self.topology).2),
            false => self.transport.window,
        }
    }

    /// For the devices of an Ethernet fabric.
    #[inline(always)]
    pub(crate) fn ethernet(&self) -> &Fabric {
        self.ethernet.as_ref().expect("only an Ethernet fabric has Ethernet devices")
    }

    /// For the NICs that have connections.
    #[inline(always)]
    pub(crate) fn nic(&self) -> &NicDesign {
        self.nic.as_ref().expect("only a transport with connections has such NICs")
    }

    pub(crate) fn parts(&self) -> Parts<'_> {
        let Self { topology, placement, links, router, routing, transport, classes, .. } = self;
        Parts {
            topology: &**topology,
            placement,
            links,
            router,
            routing,
            transport,
            planes: self.planes(),
            classes,
        }
    }

    /// Each port whose link is ever down or dark, and when.
    pub(crate) fn outages(&self) -> impl Iterator<Item = (LpId, PortId, &[Range<Time>])> {
        self.faults.outages().chain(self.circuits.darkness())
    }

    /// When links fail or are repaired, and circuits change. One that is dark from the start is a part of the design.
    pub(crate) fn link_changes(&self) -> Vec<Time> {
        let edges = |(.., outages): (_, _, &[Range<Time>])| {
            Vec::from_iter(outages.iter().flat_map(|it| [it.start, it.end]))
        };
        let circuits = self.circuits.darkness().flat_map(edges).filter(|&time| time > Time::ZERO);
        self.faults.outages().flat_map(edges).chain(circuits).collect()
    }

    /// Whether a port's link loses all the packets that start at this time.
    pub(crate) fn is_out(&self, (lp, port): (LpId, PortId), time: Time) -> bool {
        self.faults.is_down(lp, port, time) || self.circuits.is_dark((lp, port), time)
    }

    pub(crate) fn planes(&self) -> u16 {
        self.placement.planes as u16
    }

    /// What sentences call a traffic entry: its name, or its number.
    pub(crate) fn label(&self, entry: EntryId) -> String {
        self.traffic_names[entry.index()].clone().unwrap_or_else(|| format!("{entry:?}"))
    }
}
