//! A router with credit flow control. It uses virtual cut-through, or else [`wormhole`] switching.
//!
//! ```text
//!  Arrival ─▶ routing ─▶ queues and crossbar ─▶ output port ══▶ Arrival
//!  Credit ◀── when the packet's last bit has left ──┘    ▲── Credit
//! ```

mod crossbar;
pub mod express;
mod reading;
mod route_view;
mod voq;
mod way;
mod wormhole;

use serde::{Deserialize, Serialize};
use warpsim_model::{Impossible, Portable, Time, prefetch_at, touch};
use warpsim_net_base::ids::{Channel, PortId, RouterId};
use warpsim_net_base::state::AnyState;
use warpsim_net_design::Network;
use warpsim_net_design::wire::credit_signal::Signal;
use warpsim_net_design::wire::event::{Event, Fault, Greeting};
use warpsim_net_device::hello::HelloState;
use warpsim_net_device::link_layer::link_end::Far;
use warpsim_net_device::reduction::Aggregator;
use warpsim_net_figures::observation::{DropSite, Observation};
use warpsim_net_figures::occupancy::Occupancy;
use warpsim_net_topology::packet::{Header, Leg, Packet};
use warpsim_net_topology::routing::Origin;

use self::crossbar::Crossbar;
use self::route_view::RouteView;
use self::voq::OutputQueues;
use self::wormhole::FlitQueues;
use crate::egress::EgressQueues;
use crate::loss::drop_packet;
use crate::model::Context;
use crate::port::{Buffered, Hop, Port, PortCounters};
use crate::ports::Ports;
use crate::worm::Worm;

/// What every packet looks at comes first.
#[derive(Debug, Serialize, Deserialize, Portable)]
#[repr(C)]
pub struct Router {
    pub id: RouterId,
    first_endpoint_port: u16,
    /// Whether nothing but a lack of credit, its own or that of a packet ahead, can keep a packet from its output, and
    /// its ports [fit the wires](Ports::fit_wires).
    is_express: bool,
    /// Whether its own links differ in bandwidth, so that a packet may leave faster than it came.
    has_mixed_links: bool,
    plane: u8,
    pub ports: Ports,
    queues: Queues,
    hello: HelloState,
    /// What the routing rule remembers.
    routing: AnyState,
    pub aggregator: Option<Box<Aggregator>>,
}

#[derive(Debug, Serialize, Deserialize, Portable)]
enum Queues {
    Voq(OutputQueues),
    /// Where the crossbar has a limit.
    Crossbar(Crossbar),
    Wormhole(Box<FlitQueues>),
}

/// What routing has chosen for a packet.
#[derive(Clone, Copy)]
struct Exit {
    output: PortId,
    class: u8,
    channel: Channel,
}

/// Only a packet that comes from an endpoint and goes to a router may be given a waypoint.
#[inline(always)]
fn is_never_turned([input, output]: [PortId; 2], first_endpoint_port: u16) -> bool {
    input.0 < first_endpoint_port || output.0 >= first_endpoint_port
}

impl Exit {
    #[inline(always)]
    fn hop(self, packet: &Header, network: &Network) -> Hop {
        let Self { output, class, channel } = self;
        let (bytes, hops) = (network.transport.wire_bytes(packet.payload()), packet.hops.saturating_add(1));
        Hop { bytes, output, hops, class, channel }
    }
}

impl Router {
    pub fn start(id: RouterId, network: &Network, cx: &mut Context) -> Self {
        let Network { topology, placement, .. } = network;
        let first_endpoint_port = topology.ports(id);
        let to_routers = (0..first_endpoint_port).map(|port| match topology.wire(id, PortId(port)) {
            Some(wire) => Port::new(
                network,
                Far::Router,
                cx.link_to(placement.router_lp(wire.router)),
                wire.port,
                wire.link,
            ),
            None => Port::default(),
        });
        let plane = placement.plane_of(id);
        let to_endpoints = placement.endpoints_at(id).map(|endpoint| {
            let (lp, link) = (placement.endpoint_lp(endpoint), topology.endpoint_link_at(id, endpoint));
            Port::new(network, Far::Endpoint, cx.link_to(lp), PortId(plane.into()), link)
        });
        let mut ports = Ports::new(to_routers.chain(to_endpoints).collect()).with_egress_queues(network);
        let is_watched = network.recording.buffers || network.probes.iter().any(|probe| probe.lp == cx.me());
        ports.occupancy = is_watched.then(|| Occupancy::new(ports.all.len()));
        let speedup = network.router[network.router.overrides.variant_of(id)].speedup;
        let queues = match speedup {
            _ if network.router.is_wormhole => Queues::Wormhole(FlitQueues::new(ports.all.len())),
            None => Queues::Voq(OutputQueues::new(ports.all.len())),
            Some(_) => Queues::Crossbar(Crossbar::new(ports.all.len(), network)),
        };
        let has_mixed_links = network.links.mixed && ports.differ_in_bandwidth(network);
        let router = Self {
            id,
            first_endpoint_port,
            is_express: false,
            has_mixed_links,
            plane,
            ports,
            queues,
            hello: HelloState::start(network, cx),
            routing: network.routing.start(),
            aggregator: None,
        };
        Self { is_express: router.may_be_express(network), ..router }
    }

    fn may_be_express(&self, network: &Network) -> bool {
        self.ports.fit_wires(network)
            && matches!(self.queues, Queues::Voq(_))
            && !self.has_mixed_links
            && self.ports.occupancy.is_none()
            && self.ports.egress.is_none()
            && !self.ports.duplicates_next_credit
            && network.marking.is_none()
    }

    /// For a what-if that adds the first reduction or removes the last. Egress queues are empty until a link is booked past its start.
    pub fn refit_egress(&mut self, network: &Network) {
        let fresh = EgressQueues::if_needed(self.ports.all.len(), network);
        if fresh.is_some() != self.ports.egress.is_some() {
            self.ports.egress = fresh;
            self.is_express = self.may_be_express(network);
        }
    }

    #[inline(always)]
    pub fn handle(&mut self, event: &Event, network: &Network, cx: &mut Context) -> Result<(), Impossible> {
        match event {
            Event::Arrival(packet) => self.on_arrival(packet, network, cx),
            _ => self.handle_other(event, network, cx),
        }
    }

    /// Out of line, so that the engine's loop keeps its registers for packets.
    #[inline(never)]
    fn handle_other(&mut self, event: &Event, network: &Network, cx: &mut Context) -> Result<(), Impossible> {
        match *event {
            Event::Signal(Signal::Credit { port, channel, bytes }) => {
                self.ports.refund(port, channel, bytes, cx)?;
                if self.ports[port].waiting > 0 {
                    match &mut self.queues {
                        Queues::Voq(queues) => {
                            queues.drain(port, channel, &mut self.ports, network, cx);
                            if network.router.has_pools {
                                queues.drain_all(port, &mut self.ports, network, cx);
                            }
                        }
                        Queues::Crossbar(crossbar) => crossbar.arbitrate(port, &mut self.ports, network, cx),
                        Queues::Wormhole(queues) => queues.allocate(&mut self.ports, network, cx),
                    }
                }
            }
            Event::Signal(Signal::Flit { port, channel })
                if let Queues::Wormhole(queues) = &mut self.queues =>
            {
                queues.on_flit((port, channel), &mut self.ports, network, cx)?
            }
            Event::Wake(port) => {
                match &mut self.queues {
                    Queues::Voq(_) => {}
                    Queues::Crossbar(crossbar) => crossbar.on_wake(port, &mut self.ports, network, cx),
                    Queues::Wormhole(queues) => queues.on_wake(&mut self.ports, network, cx),
                }
                self.ports.on_wake(port, network, cx);
            }
            Event::HelloTimer => self.hello.on_timer(self.id, &mut self.ports.all, network, cx),
            Event::Greeting(Greeting { port, sequence }) => {
                self.hello.on_greeting(port, sequence, &mut self.ports[port], network, cx.now())?
            }
            Event::Fault(Fault::DuplicateCredit) => {
                (self.ports.duplicates_next_credit, self.is_express) = (true, false)
            }
            Event::Fault(Fault::Failure | Fault::Repair | Fault::Reconfiguration) => {
                self.hello.on_change_of_links(self.id, &mut self.ports.all, network, cx.now())
            }
            Event::Fault(Fault::StaleHello) => {}
            _ => return Err(event.unexpected_at("a router")),
        }
        Ok(())
    }

    #[inline(always)]
    fn on_arrival(&mut self, packet: &Packet, network: &Network, cx: &mut Context) -> Result<(), Impossible> {
        match self.only_exit(packet.input, packet, network) {
            Some(exit) if self.is_settled(exit, packet.input, network, cx) => {
                self.buffer([packet, packet], exit, network, cx)
            }
            _ => self.route(packet, network, cx),
        }
    }

    /// Whether the routing rule would look for no other way than the only shortest one.
    #[inline(always)]
    fn is_settled(&self, exit: Exit, input: PortId, network: &Network, cx: &Context) -> bool {
        let port = &self.ports[exit.output];
        !port.dead
            && (is_never_turned([input, exit.output], self.first_endpoint_port)
                || port.load(network, cx) < network.routing.waypoints_from)
    }

    /// The way out, if the topology has just one.
    #[inline(always)]
    fn only_exit(&self, input: PortId, header: &Header, network: &Network) -> Option<Exit> {
        let (goal, place) = network.placement.home_in(self.plane, header.destination);
        if goal == self.id {
            return Some(self.exit_to_endpoint(place, header));
        }
        let (output, class) =
            network.routing.sole_hop(&*network.topology, (self.id, goal), (header, input))?;
        Some(Exit { output, class, channel: network.routing.channel(header, class) })
    }

    #[inline(always)]
    fn exit_to_endpoint(&self, place: u32, header: &Header) -> Exit {
        Exit {
            output: PortId(self.first_endpoint_port + place as u16),
            class: header.class,
            channel: Channel(0),
        }
    }

    /// Takes a packet for which the routing rule has a choice to make.
    #[inline(never)]
    fn route(&mut self, arrived: &Packet, network: &Network, cx: &mut Context) -> Result<(), Impossible> {
        let (goal, _) = network.placement.home_in(self.plane, arrived.destination);
        let origin = match arrived.input.0 < self.first_endpoint_port {
            true => Origin::Router,
            false if cx.is_own() => Origin::EndpointAgain,
            false => Origin::Endpoint,
        };
        let (view, state) = (&mut RouteView { ports: &self.ports.all, network, cx }, &mut self.routing);
        let Some(way) =
            network.routing.route(&*network.topology, view, state, (self.id, goal), arrived, origin)
        else {
            self.discard(arrived, network, cx);
            return Ok(());
        };
        // That is a detour, or a path with more valleys than there can be channels.
        if way.class >= network.routing.channels.classes {
            cx.observe(Observation::ChannelsNeeded(network.routing.channels.needed_for(way.class)));
        }
        // Reading a copy that has just been changed stalls the processor, so only a packet that needs one gets it.
        let (mut packet, mut turned) = (arrived, None);
        if (way.leg, way.waypoint) != (arrived.leg, arrived.waypoint()) {
            let copy = turned.insert(*arrived);
            copy.begin(way.leg, way.waypoint);
            packet = copy;
        }
        let channel = network.routing.channel(arrived, way.class);
        self.admit([arrived, packet], Exit { output: way.output, class: way.class, channel }, network, cx)
    }

    /// Takes a packet, as it arrived and as routing has left it, with its way out.
    #[inline(always)]
    fn admit(
        &mut self,
        [arrived, packet]: [&Packet; 2],
        exit: Exit,
        network: &Network,
        cx: &mut Context,
    ) -> Result<(), Impossible> {
        let arrival = (packet.input, &packet.header, &packet.words());
        if self.is_express && self.try_exit(arrival, (exit, true), network, &mut cx.wires()) {
            return Ok(());
        }
        std::hint::cold_path();
        self.buffer([arrived, packet], exit, network, cx)
    }

    /// Takes a packet that may have to wait.
    #[inline(never)]
    fn buffer(
        &mut self,
        [arrived, packet]: [&Packet; 2],
        exit: Exit,
        network: &Network,
        cx: &mut Context,
    ) -> Result<(), Impossible> {
        let mut hop = exit.hop(packet, network);
        if !self.is_express {
            hop.channel =
                network.priorities.copy_of(hop.channel, network.priorities.of_channel(packet.channel));
        }
        if !self.is_express && !network.router.is_wormhole {
            // A packet that has lagged comes again from the router itself.
            if let Some(occupancy) = self.ports.occupancy.as_mut().filter(|_| !cx.is_own()) {
                occupancy.enter(
                    (packet.input, packet.channel),
                    hop.bytes,
                    cx.now() - network.router[network.router.overrides.variant_of(self.id)].delay,
                    network,
                );
            }
            if self.has_mixed_links {
                let lag = self.ports.lag(arrived.input, hop.output, hop.bytes, network, cx);
                if lag > Time::ZERO {
                    // It keeps its waypoint. A second draw would favour those that lie behind slower links.
                    let again = if packet.leg == Leg::Outbound { packet } else { arrived };
                    cx.schedule(lag, Event::Arrival(*again));
                    return Ok(());
                }
            }
        }
        match &mut self.queues {
            Queues::Voq(queues) => queues.admit(packet, hop, &mut self.ports, network, cx),
            Queues::Crossbar(crossbar) => {
                crossbar.admit(Buffered { packet: *packet, hop }, &mut self.ports, network, cx)
            }
            Queues::Wormhole(queues) => queues.on_head(
                Worm::new(packet, hop, network.router.credit_unit),
                &mut self.ports,
                network,
                cx,
            ),
        }
    }

    /// Drops a packet that has no path, as it comes in.
    #[cold]
    fn discard(&mut self, packet: &Packet, network: &Network, cx: &mut Context) {
        cx.observe(Observation::Stranded(cx.now()));
        drop_packet(*packet, cx.now(), DropSite::NoPath, network, cx);
        let (lane, bytes) = ((packet.input, packet.channel), network.transport.wire_bytes(packet.payload()));
        if let Queues::Wormhole(queues) = &mut self.queues {
            return queues.discard(lane, bytes, &mut self.ports, network, cx);
        }
        let gone_at = self.ports.discard(lane, bytes, network, cx);
        if let Some(occupancy) = self.ports.occupancy.as_mut().filter(|_| cx.is_own()) {
            occupancy.leave(lane, None, bytes, gone_at);
        }
    }

    #[inline(always)]
    fn fetch_port(&self, port: PortId) {
        prefetch_at(self.ports.all.as_ptr().wrapping_add(port.index()));
    }

    /// Prefetches what an event will probably use.
    #[inline(always)]
    pub fn anticipate(&self, event: &Event, network: &Network) {
        match *event {
            Event::Arrival(ref packet) => {
                self.fetch_port(packet.input);
                // Another topology may be a user's, whose panics are for the handler to meet.
                if network.topology.compass().is_some()
                    && self.is_express
                    && let Some(exit) = self.only_exit(packet.input, packet, network)
                {
                    self.fetch_port(exit.output);
                    prefetch_at(self.ports.counters.as_ptr().wrapping_add(exit.output.index()));
                }
            }
            Event::Signal(Signal::Credit { port, channel, .. }) => {
                self.fetch_port(port);
                if let Queues::Voq(queues) = &self.queues
                    && !queues.is_empty()
                {
                    queues.anticipate_credit(port, channel, &self.ports);
                }
            }
            _ => {}
        }
    }

    /// Brings into the cache what a busy turn will need.
    #[inline]
    pub fn warm_up(&self) {
        touch(&self.ports.all);
        if let Queues::Voq(queues) = &self.queues
            && !queues.is_empty()
        {
            self.ports.warm_up_for_waiting();
            queues.warm_up();
        }
    }

    pub fn ports(&self) -> impl Iterator<Item = (&Port, &PortCounters)> {
        self.ports.all.iter().zip(&self.ports.counters)
    }

    /// The packets that are waiting in its buffers.
    pub fn buffered(&self) -> Vec<&Buffered> {
        match &self.queues {
            Queues::Voq(queues) => queues.buffered().collect(),
            Queues::Crossbar(crossbar) => crossbar.buffered().collect(),
            Queues::Wormhole(queues) => queues.heads().collect(),
        }
    }

    /// All that takes room there, which may be only a part of a packet.
    pub fn held(&self) -> Vec<Buffered> {
        match &self.queues {
            Queues::Wormhole(queues) => queues.held().collect(),
            _ => self.buffered().into_iter().copied().collect(),
        }
    }

    /// Of those, the ones that wait for nothing but a credit.
    pub fn blocked(&self) -> Vec<&Buffered> {
        match &self.queues {
            Queues::Voq(queues) => queues.buffered().collect(),
            Queues::Crossbar(crossbar) => crossbar.heads().collect(),
            Queues::Wormhole(queues) => queues.fronts().collect(),
        }
    }
}
