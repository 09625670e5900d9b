//! Choosing a packet's next link, and its virtual channel on that link.
//!
//! A topology knows the shortest ways on. A [`Rule`] decides which router to make for, and
//! chooses among those ways.

mod channels;
mod detour;
mod rules;

use std::hint::select_unpredictable;

use warpsim_model::{Inputs, Invalid, mix};

pub use self::channels::Channels;
pub use self::detour::Detours;
pub use self::rules::RoutingKind;
use self::rules::Rule;
use crate::ids::{PortId, RouterId};
use crate::packet::{Leg, Packet};
use crate::port::{Port, catch_up};
use crate::scenario;
use crate::topology::{Previous, Topology, Trip, class_after_valleys};
use crate::{Context, Network};

pub struct Routing {
    pub kind: RoutingKind,
    rule: Box<dyn Rule>,
    pub channels: Channels,
    /// The classes of virtual channel that one leg of a route needs.
    classes_per_leg: u8,
    /// The load of its first link from which a packet may go by a waypoint.
    pub waypoints_from: u64,
    keeps_flows_together: bool,
    reads_load: bool,
    salt: u64,
}

impl Routing {
    pub fn new(
        given: &scenario::Scenario,
        rule: Box<dyn Rule>,
        topology: &dyn Topology,
        inputs: &mut dyn Inputs,
    ) -> Result<Self, Invalid> {
        let (kind, shape) = (given.routing.kind, topology.shape());
        let uses_waypoints = rule.waypoints_from().is_some();
        if uses_waypoints && topology.distance(RouterId(0), RouterId(0)).is_none() {
            let problem =
                format!("\"{}\" goes by waypoints, which a {} does not support", kind.name(), shape.name);
            let fix =
                "use a rule that keeps to shortest paths, such as \"minimal\", \"spray\" or \"adaptive\"";
            return Err(Invalid::new("routing.kind", problem, fix));
        }
        let needed = if uses_waypoints { 2 * shape.classes } else { shape.classes };
        let classes = u8::try_from(needed).map_err(|_| {
            let problem = format!("on a {} it needs {needed} virtual channels", shape.name);
            Invalid::new("routing.kind", problem, "use \"minimal\"")
        })?;
        Ok(Self {
            kind,
            channels: Channels::new(given, classes, inputs)?,
            classes_per_leg: shape.classes as u8,
            waypoints_from: rule.waypoints_from().unwrap_or(u64::MAX),
            keeps_flows_together: rule.keeps_flows_together(),
            reads_load: rule.reads_load(),
            salt: mix(given.seed),
            rule,
        })
    }

    /// Whether every packet goes by an intermediate router, however light the load.
    pub fn is_always_indirect(&self) -> bool {
        self.waypoints_from == 0
    }
}

/// What a router knows when it routes a packet.
pub struct Junction<'a> {
    pub network: &'a Network,
    pub at: RouterId,
    pub ports: &'a [Port],
}

/// The port by which a packet goes on from the router `at` towards another, if there is any path to it. The
/// packet's leg and class become those of that link.
#[inline(always)]
pub fn route(
    at: RouterId,
    ports: &mut [Port],
    packet: &mut Packet,
    from_router: bool,
    goal: RouterId,
    network: &Network,
    cx: &mut Context,
) -> Option<PortId> {
    let previous = Previous { input: packet.input, class: packet.class };
    let sole_hop =
        if packet.leg == Leg::Direct { network.topology.sole_hop(at, goal, previous) } else { None };
    // Deferred credits can only make the load seem higher.
    let is_clear =
        |port: &Port| !port.dead & (from_router | (port.load(network) < network.routing.waypoints_from));
    if let Some((output, class)) = sole_hop.filter(|(output, _)| is_clear(&ports[output.index()])) {
        packet.class = class;
        return Some(output);
    }
    if network.routing.reads_load {
        catch_up(ports, cx);
        if let Some((output, class)) = sole_hop.filter(|(output, _)| is_clear(&ports[output.index()])) {
            packet.class = class;
            return Some(output);
        }
    }
    // With a copy for the slow way, the quick way can keep the packet in registers.
    let mut copy = *packet;
    let output =
        Junction { network, at, ports }.deliberate(&mut copy, from_router.then_some(previous), goal, cx);
    packet.begin(copy.leg, copy.waypoint());
    packet.class = copy.class;
    output
}

impl Junction<'_> {
    #[inline(never)]
    fn deliberate(
        &self,
        packet: &mut Packet,
        mut previous: Option<Previous>,
        goal: RouterId,
        cx: &mut Context,
    ) -> Option<PortId> {
        let routing = &self.network.routing;
        let mut trip = Trip { at: self.at, to: goal, salt: self.salt(packet) };
        if previous.is_none()
            && let Some(waypoint) = routing.rule.waypoint(self, trip, cx)
        {
            packet.begin(Leg::Outbound, waypoint);
        }
        match packet.leg {
            Leg::Outbound if packet.waypoint() == self.at => {
                packet.begin(Leg::Inbound, RouterId(0));
                previous = None;
            }
            Leg::Outbound => trip.to = packet.waypoint(),
            Leg::Detour => return self.detour(packet, trip, cx),
            Leg::Direct | Leg::Inbound => {}
        }
        let Some(output) = routing.rule.choose(self, trip) else {
            return self.detour(packet, Trip { to: goal, ..trip }, cx);
        };
        let base = if packet.leg == Leg::Inbound { routing.classes_per_leg } else { 0 };
        let previous = previous.map(|hop| Previous { class: hop.class - base, ..hop });
        packet.class = base + self.network.topology.class(trip, previous, output);
        Some(output)
    }

    /// What breaks ties: the same for a whole flow, or drawn anew for each transmission.
    #[inline]
    fn salt(&self, packet: &Packet) -> u64 {
        let routing = &self.network.routing;
        let flow = mix(routing.salt ^ packet.flow());
        if routing.keeps_flows_together { flow } else { mix(flow ^ packet.transmission.0) }
    }

    /// How congested a port is, in bytes.
    #[inline]
    fn load(&self, port: PortId) -> u64 {
        self.ports[port.index()].load(self.network)
    }

    /// A random number for a port, which is always the same for the same `salt`.
    #[inline]
    fn lot(&self, salt: u64, port: PortId) -> u64 {
        mix(salt ^ (u64::from(self.at.0) << 16 | u64::from(port.0)))
    }

    /// Of the live ports that begin a shortest path, the one that costs least. Ties go by lot.
    #[inline]
    fn cheapest(&self, trip: Trip, cost: impl Fn(PortId) -> u64) -> Option<PortId> {
        // No branch depends on a port, since among dozens each would be mispredicted now and then.
        let mut best = (u128::MAX, 0);
        self.network.topology.next_hops(trip, &mut |offered| {
            let ports = &self.ports[offered.start.into()..offered.end.into()];
            best = ports.iter().zip(offered).fold(best, |best, (port, number)| {
                let rank =
                    u128::from(cost(PortId(number))) << 64 | u128::from(self.lot(trip.salt, PortId(number)));
                select_unpredictable(!port.dead & (rank < best.0), (rank, number), best)
            });
        });
        (best.0 < u128::MAX).then_some(PortId(best.1))
    }

    #[cold]
    fn detour(&self, packet: &mut Packet, trip: Trip, cx: &Context) -> Option<PortId> {
        let Network { topology, routing, detours, .. } = self.network;
        let map = detours.at(cx.now(), &**topology);
        let under_way = packet.leg == Leg::Detour;
        // A detour starts afresh if links have died or come back since it began.
        let output = under_way.then(|| map.next_hop(packet.waypoint(), trip)).flatten().or_else(|| {
            packet.begin(Leg::Detour, self.at);
            map.next_hop(self.at, trip)
        })?;
        let previous = Previous { input: packet.input, class: packet.class };
        packet.class = match under_way {
            true => class_after_valleys(&**topology, self.at, previous, output),
            false => routing.channels.classes,
        };
        Some(output)
    }
}
