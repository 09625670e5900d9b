//! One hop of a packet's route: what is the same under every rule.

use warpsim_model::{Invalid, mix};

use super::channels::{ChannelKeys, Channels};
use super::context::{RouteContext, Switch};
use super::detour::Detours;
use super::rule::{AnyRule, Choice, Departure, Traits};
use super::tie_break;
use crate::containers::port_set::PortSet;
use crate::ids::{Channel, PortId, RouterId};
use crate::layout::addresses::Addresses;
use crate::layout::placement::Placement;
use crate::packet::{Header, Leg, Packet};
use crate::priority::Priorities;
use crate::state::AnyState;
use crate::topology::{Previous, Topology, Trip, class_after_valleys};

#[doc(hidden)]
pub struct Routing {
    /// The rule's `kind`.
    pub name: &'static str,
    rule: Box<dyn AnyRule>,
    pub traits: Traits,
    pub channels: Channels,
    pub detours: Detours,
    /// The classes of virtual channel on which the legs before and after a waypoint begin.
    pub outbound_class: u8,
    pub inbound_class: u8,
    /// The load of its first link from which a packet may go by a waypoint.
    pub waypoints_from: u64,
    salt: u64,
    addresses: Addresses,
}

/// Where a packet has come to a router from.
#[derive(Clone, Copy, PartialEq, Eq)]
#[doc(hidden)]
pub enum Origin {
    Router,
    Endpoint,
    /// From an endpoint, and it has been routed here before: whether it goes by a waypoint is settled.
    EndpointAgain,
}

/// How a packet goes on from a router.
#[derive(Clone, Copy)]
#[doc(hidden)]
pub struct Way {
    pub output: PortId,
    /// What the packet has on that link.
    pub class: u8,
    pub leg: Leg,
    pub waypoint: RouterId,
}

impl Routing {
    #[doc(hidden)]
    pub fn new(
        seed: u64,
        channels: ChannelKeys,
        name: &'static str,
        mut rule: Box<dyn AnyRule>,
        topology: &dyn Topology,
        priorities: &Priorities,
        placement: &Placement,
    ) -> Result<Self, Invalid> {
        let (traits, shape) = (rule.traits(), topology.shape());
        let uses_waypoints = traits.waypoints_from.is_some();
        if uses_waypoints && topology.distance(RouterId(0), RouterId(0)).is_none() {
            let problem = format!("\"{name}\" goes by waypoints, which a {} does not support", shape.name);
            let fix =
                "use a rule that keeps to shortest paths, such as \"minimal\", \"spray\" or \"adaptive\"";
            return Err(Invalid::new("routing.kind", problem, fix));
        }
        // A packet that turns aside may already have taken a local link on class 0.
        let outbound_class = u8::from(traits.reconsiders);
        let inbound_class = u32::from(outbound_class)
            + match (uses_waypoints, traits.goes_by_entrances) {
                (false, _) => 0,
                (true, false) => shape.classes,
                (true, true) => topology.class_at_entrance(),
            };
        let needed = inbound_class + shape.classes;
        let classes = u8::try_from(needed).map_err(|_| {
            let problem = format!("on a {} it needs {needed} virtual channels", shape.name);
            Invalid::new("routing.kind", problem, "use \"minimal\"")
        })?;
        rule.prepare(topology, &placement.numbering);
        Ok(Self {
            name,
            channels: Channels::new(channels, name, classes, priorities)?,
            detours: Detours::default(),
            outbound_class,
            inbound_class: inbound_class as u8,
            waypoints_from: traits.waypoints_from.unwrap_or(u64::MAX),
            salt: mix(seed),
            addresses: placement.addresses.clone(),
            traits,
            rule,
        })
    }

    /// What a router remembers for the rule at time zero.
    pub fn start(&self) -> AnyState {
        self.rule.start()
    }

    /// Whether the rule takes no notice of load.
    pub fn is_oblivious(&self) -> bool {
        self.traits.is_oblivious
    }

    /// Whether every packet goes by an intermediate router, however light the load.
    pub fn is_always_indirect(&self) -> bool {
        self.waypoints_from == 0
    }

    /// How a packet goes on where the rule has a choice to make, or a link is dead. It is `None` if there is no path.
    #[inline(always)]
    pub fn route(
        &self,
        topology: &dyn Topology,
        switch: &mut impl Switch,
        state: &mut AnyState,
        (at, goal): (RouterId, RouterId),
        packet: &Packet,
        origin: Origin,
    ) -> Option<Way> {
        self.follow(topology, switch, state, (at, goal), (packet, origin), || self.salt(packet))
    }

    /// The port and the class that [`Self::route`] gives, where the packet's leg goes on and the topology has just one way.
    /// They hold only if that port is live and, for a packet from an endpoint, less loaded than [`Self::waypoints_from`].
    #[inline(always)]
    pub fn sole_hop(
        &self,
        topology: &dyn Topology,
        (at, goal): (RouterId, RouterId),
        (header, input): (&Header, PortId),
    ) -> Option<(PortId, u8)> {
        if header.leg == Leg::Direct {
            return topology.sole_hop(at, goal, Previous { input, class: header.class });
        }
        let (base, to) = self.leg_under_way(header, at, goal)?;
        let (output, class) =
            topology.sole_hop(at, to, Previous { input, class: header.class.saturating_sub(base) })?;
        (base + class < self.channels.classes).then_some((output, base + class))
    }

    /// The same where there may be several ways, if the choice can be made without the rule. `least_loaded` is as in
    /// [`Switch::least_loaded`].
    #[inline(always)]
    pub fn foresee(
        &self,
        topology: &dyn Topology,
        (at, goal): (RouterId, RouterId),
        (header, input, from_router): (&Header, PortId, bool),
        least_loaded: impl FnOnce(&PortSet, u64) -> Option<PortId>,
    ) -> Option<(PortId, u8)> {
        let choice = self.traits.choice.filter(|_| from_router || !self.is_always_indirect())?;
        let (base, to) = self.leg_under_way(header, at, goal)?;
        let trip = Trip { at, to, salt: self.salt(header) };
        // Moving the set would read it in other pieces than it was written in, which stalls.
        let (ports, seed) = (&topology.next_hops(trip), tie_break::seed(at, trip.salt));
        let output = ports.sole().or_else(|| match choice {
            Choice::Pick => tie_break::draw(ports, seed),
            Choice::LeastLoaded => least_loaded(ports, seed),
        })?;
        let previous = from_router.then_some(Previous { input, class: header.class.saturating_sub(base) });
        Some((output, base + topology.class(trip, previous, output)))
    }

    /// The [leg](Self::leg) that a packet is on, unless that ends here or is a detour.
    #[inline(always)]
    fn leg_under_way(&self, header: &Header, at: RouterId, goal: RouterId) -> Option<(u8, RouterId)> {
        Some(self.leg(header.leg, header.waypoint(), goal))
            .filter(|&(_, to)| header.leg != Leg::Detour && to != at)
    }

    /// The first class of a leg, and the router at which it ends.
    #[inline(always)]
    fn leg(&self, leg: Leg, waypoint: RouterId, goal: RouterId) -> (u8, RouterId) {
        match leg {
            Leg::Outbound => (self.outbound_class, waypoint),
            Leg::Inbound => (self.inbound_class, goal),
            Leg::Direct | Leg::Detour => (0, goal),
        }
    }

    /// As [`Self::route`], for a switch that has no virtual channels, and a salt of its own.
    pub fn route_without_channels(
        &self,
        topology: &dyn Topology,
        switch: &mut impl Switch,
        state: &mut AnyState,
        Trip { at, to, salt }: Trip,
        mut packet: Packet,
        from_router: bool,
    ) -> Option<Way> {
        packet.class = self.leg(packet.leg, to, to).0;
        let origin = if from_router { Origin::Router } else { Origin::Endpoint };
        self.follow(topology, switch, state, (at, to), (&packet, origin), || salt)
    }

    /// Whether the rule gives all of a flow's packets the same salt.
    pub fn keeps_flows_together(&self) -> bool {
        self.traits.keeps_flows_together
    }

    #[inline(always)]
    fn follow(
        &self,
        topology: &dyn Topology,
        switch: &mut impl Switch,
        state: &mut AnyState,
        (at, goal): (RouterId, RouterId),
        (packet, origin): (&Packet, Origin),
        salt: impl FnOnce() -> u64,
    ) -> Option<Way> {
        let (mut leg, mut waypoint) = (packet.leg, packet.waypoint());
        let base = |leg| self.leg(leg, goal, goal).0;
        let end = |leg, waypoint| self.leg(leg, waypoint, goal).1;
        let previous = Previous { input: packet.input, class: packet.class.saturating_sub(base(leg)) };
        if (leg == Leg::Inbound || (leg == Leg::Outbound && waypoint != at))
            && let Some((output, class)) = topology.sole_hop(at, end(leg, waypoint), previous)
            && switch.is_live(output)
        {
            return Some(Way { output, class: base(leg) + class, leg, waypoint });
        }

        let cx = &mut RouteContext { topology, switch, at, flow: (packet.source, packet.destination) };
        let (salt, mut previous) = (salt(), (origin == Origin::Router).then_some(previous));
        if leg == Leg::Detour {
            return self.detour(packet, Trip { at, to: goal, salt }, cx);
        }
        let mut departure = Departure::default();
        let may_turn = match origin {
            Origin::Endpoint => self.traits.waypoints_from.is_some(),
            // A shortest path has only two groups, so one that has yet to reach its last is still in its first.
            Origin::Router => {
                self.traits.reconsiders && leg == Leg::Direct && topology.entrance(at, goal) != at
            }
            Origin::EndpointAgain => false,
        };
        if may_turn {
            departure = self.rule.depart(state, goal, salt, cx);
            (leg, waypoint) = departure.waypoint.map_or((leg, waypoint), |chosen| (Leg::Outbound, chosen));
        }
        if leg == Leg::Outbound && waypoint == at {
            (leg, waypoint, previous) = (Leg::Inbound, RouterId(0), None);
        }
        let to = end(leg, waypoint);
        let Some(output) = departure.port.or_else(|| self.rule.choose(state, to, salt, cx)) else {
            return self.detour(packet, Trip { at, to: goal, salt }, cx);
        };
        let class = base(leg) + topology.class(Trip { at, to, salt }, previous, output);
        Some(Way { output, class, leg, waypoint })
    }

    /// The channel that a packet takes between two routers.
    #[inline(always)]
    pub fn channel(&self, packet: &Header, class: u8) -> Channel {
        self.channels.of(|| self.addresses.flow(packet.source, packet.destination), class)
    }

    /// What breaks ties: the same for a whole flow, or drawn anew for each transmission.
    #[inline]
    fn salt(&self, packet: &Header) -> u64 {
        let flow = mix(self.salt ^ self.addresses.flow(packet.source, packet.destination));
        if self.traits.keeps_flows_together { flow } else { mix(flow ^ packet.transmission.0) }
    }

    #[cold]
    fn detour(&self, packet: &Packet, trip: Trip, cx: &RouteContext) -> Option<Way> {
        let hop_from = |origin| Some((self.detours.next_hop(cx.topology, cx.now(), origin, trip)?, origin));
        let under_way = packet.leg == Leg::Detour;
        // A detour starts afresh if links have died or come back since it began.
        let (output, waypoint) =
            under_way.then(|| hop_from(packet.waypoint())).flatten().or_else(|| hop_from(trip.at))?;
        let previous = Previous { input: packet.input, class: packet.class };
        let class = match under_way {
            true => class_after_valleys(cx.topology, trip.at, previous, output),
            false => self.channels.classes,
        };
        Some(Way { output, class, leg: Leg::Detour, waypoint })
    }
}
