//! Which of a fabric's paths a flow's packets take.

use warpsim_model::{Bytes, Random, Time, mix};
use warpsim_net_base::ids::{EndpointId, EntryId, PortId, RouterId};
use warpsim_net_design::balancing::LoadBalancing;
use warpsim_net_design::entropy::plane_of;
use warpsim_net_design::part::Lane;
use warpsim_net_ethernet::routes;
use warpsim_net_topology::packet::{Leg, Packet};
use warpsim_net_topology::routing::{self, Origin};
use warpsim_net_topology::topology::Trip;

use super::View;

/// How a flow is spread within a plane.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Spreading {
    /// Each of its [strands](Strand) keeps to one path.
    Pinned,
    /// All shortest paths get as much, so the slowest sets the pace.
    Even,
    /// Each gets what it can carry.
    Adaptive,
}

/// An equal part of a message, which keeps to one plane.
#[derive(Clone, Copy)]
pub struct Strand {
    pub plane: u8,
    entropy: u16,
}

impl View<'_> {
    pub fn spreading(&self) -> Spreading {
        let network = self.network;
        let is_hashed = network.ethernet.as_ref().is_some_and(|fabric| fabric.is_hashed);
        match network.nic.as_ref().filter(|_| is_hashed).map(|nic| &nic.load_balancing) {
            Some(LoadBalancing::Reps) if network.routing.keeps_flows_together() => Spreading::Adaptive,
            Some(LoadBalancing::Oblivious | LoadBalancing::Own(_)) => Spreading::Even,
            _ if network.routing.keeps_flows_together() => Spreading::Pinned,
            _ if network.routing.is_oblivious() => Spreading::Even,
            _ => Spreading::Adaptive,
        }
    }

    /// Whether a connection keeps to one plane. Otherwise each message takes them all.
    pub fn keeps_to_planes(&self) -> bool {
        self.network.nic.as_ref().is_some_and(|nic| !nic.is_sprayed())
    }

    /// Whether the messages of an entry wait for no others between the same ends.
    pub fn has_own_connections(&self, entry: EntryId) -> bool {
        let has_own = self.traffic[entry.index()].has_own_connections();
        self.network.nic.as_ref().is_some_and(|nic| has_own || nic.connections.is_none())
    }

    /// Gives `each` the strands of a message. Where packets draw at random, it goes by the message's `number`.
    pub fn strands(
        &self,
        ends: [EndpointId; 2],
        (entry, size, number): (EntryId, Bytes, u32),
        mut each: impl FnMut(Strand),
    ) {
        let (network, planes) = (self.network, self.placement.planes);
        let Some(nic) = network.nic.as_ref().filter(|nic| !nic.is_sprayed()) else {
            return (0..planes).for_each(|plane| each(Strand { plane: plane as u8, entropy: 0 }));
        };
        let mut take = |entropy| each(Strand { plane: plane_of(entropy, planes as usize) as u8, entropy });
        let drawn =
            mix(mix(network.seed ^ u64::from(number)) ^ self.placement.addresses.flow(ends[0], ends[1]));
        let Some(lanes) = nic.connections.filter(|_| !self.has_own_connections(entry)).map(u64::from) else {
            return take(drawn as u16);
        };
        for nth in 0..network.transport.packets(size).min(lanes) {
            let lane = Lane { class: self.classes[entry.index()], number: ((drawn / 2 + nth) % lanes) as u8 };
            take(lane.first_entropy(ends, network));
        }
    }

    /// Gives `each` the outputs by which a [pinned](Spreading::Pinned) strand goes from router to router at some time. It
    /// returns whether those lead to the destination.
    pub fn follow(
        &self,
        ends @ [from, to]: [EndpointId; 2],
        strand: Strand,
        now: Time,
        mut each: impl FnMut(RouterId, PortId),
    ) -> bool {
        let (network, topology, routing) = (self.network, self.topology, &self.network.routing);
        let [(mut at, input, _), (goal, ..)] =
            ends.map(|end| self.placement.attachment(end, strand.plane, topology));
        let (mut packet, mut origin) = (Packet::new(from, to, Time::ZERO, 0, 1), Origin::Endpoint);
        let (mut state, mut random) = (routing.start(), Random::new(0, 0));
        packet.input = input;
        while at != goal {
            let switch = &mut Idle { view: self, at, now, random: &mut random };
            let way = match &network.ethernet {
                None => routing.route(topology, switch, &mut state, (at, goal), &packet, origin),
                Some(fabric) => {
                    let trip =
                        Trip { at, to: goal, salt: routes::salt_of_flow(ends, strand.entropy, network) };
                    let hashed = (fabric.is_hashed && packet.leg == Leg::Direct)
                        .then(|| topology.hashed_hop(trip, routes::hash(at, trip.salt)))
                        .flatten()
                        .filter(|&port| self.detours.is_live(at, port, now));
                    match hashed {
                        Some(output) => {
                            Some(routing::Way { output, class: 0, leg: Leg::Direct, waypoint: at })
                        }
                        None => {
                            let from_router = origin == Origin::Router;
                            routing.route_without_channels(
                                topology,
                                switch,
                                &mut state,
                                trip,
                                packet,
                                from_router,
                            )
                        }
                    }
                }
            };
            let Some((way, wire)) = way.and_then(|way| Some((way, topology.wire(at, way.output)?))) else {
                return false;
            };
            each(at, way.output);
            packet.begin(way.leg, way.waypoint);
            (packet.class, packet.input, origin, at) = (way.class, wire.port, Origin::Router, wire.router);
        }
        true
    }
}

/// A router that has nothing queued.
struct Idle<'a> {
    view: &'a View<'a>,
    at: RouterId,
    now: Time,
    random: &'a mut Random,
}

impl routing::Switch for Idle<'_> {
    fn now(&self) -> Time {
        self.now
    }

    fn random(&mut self) -> &mut Random {
        self.random
    }

    fn is_live(&self, port: PortId) -> bool {
        self.view.detours.is_live(self.at, port, self.now)
    }

    fn load(&mut self, _: PortId) -> u64 {
        0
    }
}
