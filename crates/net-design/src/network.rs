//! The parts of a network that every handler may read. `model.rs` gives each event to its handler.

use std::ops::Range;

use warpsim_model::{Bandwidth, LpId, Time, Warning};
use warpsim_net_base::host_costs::HostCosts;
use warpsim_net_base::ids::{EndpointId, EntryId, PortId};
use warpsim_net_base::link::{LinkKind, Links};
use warpsim_net_base::priority::Priorities;
use warpsim_net_topology::layout::placement::Placement;
use warpsim_net_topology::layout::servers::Servers;
use warpsim_net_topology::routing::Routing;
use warpsim_net_topology::topology::Topology;
use warpsim_net_workload::traffic::{AnyPattern, Scope};

use crate::circuits::Circuits;
use crate::contention::Contention;
use crate::cost::PriceList;
use crate::deadlock_verdict::Deadlock;
use crate::ethernet::Fabric;
use crate::expectations::Expectation;
use crate::faults::Faults;
use crate::forest::Forest;
use crate::marking::RouterMarking;
use crate::nic::NicDesign;
use crate::parts::Parts;
use crate::probe::Probe;
use crate::recording::Recording;
use crate::router::timings::Timings;
use crate::router::{Hello, RouterDesign};
use crate::shared_gpus;
use crate::transit::Transits;
use crate::transport::Transport;

/// A link gives a packet up after so many replays.
pub const MOST_REPLAYS: u16 = 255;

/// A network's design and its workload: all that stays the same during a run.
pub struct Network {
    pub seed: u64,
    pub topology: Box<dyn Topology>,
    /// Its `kind`.
    pub topology_kind: &'static str,
    pub placement: Placement,
    pub links: Links,
    pub router: RouterDesign,
    pub timings: Timings,
    pub routing: Routing,
    pub deadlock: Deadlock,
    pub transport: Transport,
    pub hello: Option<Hello>,
    /// How fast an endpoint with the scenario's own links can send, into all planes together.
    pub injection_bandwidth: Bandwidth,
    pub servers: Servers,
    pub contention: Contention,
    pub forest: Forest,
    pub host: HostCosts,
    pub faults: Faults,
    pub circuits: Circuits,
    pub traffic: Vec<Box<dyn AnyPattern>>,
    /// What the scenario calls each of those, if anything.
    pub traffic_names: Vec<Option<String>>,
    pub traffic_scopes: Vec<Scope>,
    /// Whether any of the patterns wants to hear of acknowledgements.
    pub traffic_awaits_acks: bool,
    /// Whether many packets end a message that a pattern reacts to.
    pub traffic_often_reacts: bool,
    pub recording: Recording,
    pub probes: Vec<Probe>,
    pub expectations: Vec<Expectation>,
    pub costs: Option<PriceList>,
    /// No event takes less from one router or endpoint to another.
    pub least_delay: Time,
    /// The same, but for those from a router to an endpoint.
    pub least_delay_except_downlinks: Time,
    /// The priority class of each traffic entry.
    pub classes: Vec<u8>,
    /// How credit routers rank those classes. Ethernet switches use the classes themselves.
    pub priorities: Priorities,
    /// If its routers are Ethernet switches.
    pub ethernet: Option<Fabric>,
    pub transits: Transits,
    /// Routers with credits book no packet ahead for a later time, since a higher class or a reduction may overtake it.
    pub booking_horizon: Time,
    /// If its transport has connections.
    pub nic: Option<NicDesign>,
    /// If its routers have credits, and mark packets for such a transport.
    pub marking: Option<Box<RouterMarking>>,
}

impl Network {
    /// The window of an endpoint that has this `link` into each plane.
    pub fn window_behind(&self, link: LinkKind) -> u64 {
        let injection = self.links.full_rate(link) * self.placement.planes.into();
        self.transport.window_for(injection.min(self.injection_bandwidth))
    }

    pub fn window_of(&self, source: EndpointId) -> u64 {
        match self.links.mixed {
            true => self.window_behind(self.placement.attachment(source, 0, &*self.topology).2),
            false => self.transport.window,
        }
    }

    /// For the devices of an Ethernet fabric.
    #[inline(always)]
    pub fn ethernet(&self) -> &Fabric {
        self.ethernet.as_ref().expect("only an Ethernet fabric has Ethernet devices")
    }

    /// For the NICs that have connections.
    #[inline(always)]
    pub fn nic(&self) -> &NicDesign {
        self.nic.as_ref().expect("only a transport with connections has such NICs")
    }

    pub fn parts(&self) -> Parts<'_> {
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
    pub fn outages(&self) -> impl Iterator<Item = (LpId, PortId, &[Range<Time>])> {
        self.faults.outages().chain(self.circuits.darkness())
    }

    /// When links fail or are repaired, and circuits change. One that is dark from the start is a part of the design.
    pub fn link_changes(&self) -> Vec<Time> {
        let edges = |(.., outages): (_, _, &[Range<Time>])| {
            Vec::from_iter(outages.iter().flat_map(|it| [it.start, it.end]))
        };
        let circuits = self.circuits.darkness().flat_map(edges).filter(|&time| time > Time::ZERO);
        self.faults.outages().flat_map(edges).chain(circuits).collect()
    }

    /// Whether a port's link loses all the packets that start at this time.
    pub fn is_out(&self, (lp, port): (LpId, PortId), time: Time) -> bool {
        self.faults.is_down(lp, port, time) || self.circuits.is_dark((lp, port), time)
    }

    /// The greatest chance that a link loses a full packet by corrupting it.
    pub fn loss(&self) -> f64 {
        let chances =
            self.links.numbers().map(|kind| self.links.corruption(kind, self.transport.largest_packet()));
        let worst = chances.fold(0.0, f64::max);
        match self.links.given.retry {
            // No run has enough packets to meet a smaller chance.
            true => Some(libm::pow(worst, f64::from(MOST_REPLAYS + 1)))
                .filter(|&it| it > f64::EPSILON)
                .unwrap_or(0.0),
            false => worst,
        }
    }

    /// Whether a link may have lost a packet by this time, however light the load: it is lossy, or has been down.
    pub fn may_have_lost_packets(&self, time: Time) -> bool {
        let mut outages = self.outages().flat_map(|(.., outages)| outages);
        self.loss() > 0.0 || outages.any(|outage| outage.start <= time)
    }

    /// What is doubtful in the design, whatever a run shows.
    pub fn warnings(&self) -> Vec<Warning> {
        let shared =
            shared_gpus::warning(&self.traffic, &self.traffic_scopes, &self.placement, |it| self.label(it));
        let of_traffic = self.traffic.iter().flat_map(|pattern| pattern.warnings());
        self.topology.unused_ports().into_iter().chain(of_traffic).chain(shared).collect()
    }

    pub fn planes(&self) -> u16 {
        self.placement.planes as u16
    }

    /// What sentences call a traffic entry: its name, or its number.
    pub fn label(&self, entry: EntryId) -> String {
        self.traffic_names[entry.index()].clone().unwrap_or_else(|| format!("{entry:?}"))
    }
}
