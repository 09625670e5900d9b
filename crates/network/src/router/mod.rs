//! A virtual cut-through router with credit flow control.
//!
//! ```text
//!  Arrival ─▶ routing ─▶ queues (VOQ or FIFO) ─▶ output port ══▶ Arrival
//!  Credit ◀── when the packet's last bit has left ──┘    ▲── Credit
//! ```

mod fifo;
mod hello;
mod per_channel;
mod ports;
mod route_view;
mod voq;

use std::hint::select_unpredictable;

use serde::{Deserialize, Serialize};
use warpsim_model::{Bytes, Impossible, Invalid, Portable, Time, prefetch_one};

use self::fifo::Fifos;
use self::hello::Greeter;
pub use self::hello::Hello;
pub use self::ports::Buffered;
use self::ports::Ports;
use self::route_view::RouteView;
use self::voq::OutputQueues;
use crate::event::{Event, Fault, Greeting};
use crate::express::Express;
use crate::ids::{Channel, PortId, RouterId};
use crate::keys::Keys;
use crate::link::Links;
use crate::loss::drop_packet;
use crate::meter::Meter;
use crate::packet::Packet;
use crate::port::{Far, Port};
use crate::scenario::{self, Queueing};
use crate::state::AnyState;
use crate::topology::Previous;
use crate::{Context, Network};

const LARGEST_BUFFER: Bytes = Bytes(1 << 30);

/// What all routers have in common.
pub struct RouterDesign {
    pub delay: Time,
    pub credit_delay: Time,
    /// The bytes of each virtual channel of each input.
    pub buffer: u32,
    pub queueing: Queueing,
}

impl RouterDesign {
    pub fn new(given: &scenario::Router, largest_packet: u32) -> Result<Self, Invalid> {
        let keys = Keys("router");
        let packet = Bytes(largest_packet.into());
        if given.buffer < packet {
            let problem = format!("a buffer of {} is smaller than a packet", given.buffer);
            return Err(keys.invalid(
                "buffer",
                problem,
                format!("make it at least `mtu` + `header`, which is {packet}"),
            ));
        }
        let buffer = keys.within("buffer", Some(given.buffer), packet..=LARGEST_BUFFER)?.0 as u32;
        Ok(Self {
            delay: keys.delay("delay", Some(given.delay))?,
            credit_delay: keys.delay("credit_delay", Some(given.credit_delay))?,
            buffer,
            queueing: given.queueing,
        })
    }

    /// The least time that anything takes from one router to the next, beyond the link's latency. A packet has
    /// the router's delay to go through, and a credit waits for its packet's last bit and then for the credit delay.
    pub fn least_overhead(&self, links: &Links, smallest_packet: u32) -> Time {
        let serialisation = links.kinds().iter().map(|link| link.time_for(smallest_packet)).min();
        self.delay.min(serialisation.unwrap_or_default() + self.credit_delay)
    }
}

/// What every packet looks at comes first.
#[derive(Debug, Serialize, Deserialize, Portable)]
#[repr(C)]
pub struct Router {
    pub id: RouterId,
    first_endpoint_port: u16,
    pub ports: Ports,
    queues: Queues,
    greeter: Greeter,
    /// What the routing rule remembers.
    routing: AnyState,
}

#[derive(Debug, Serialize, Deserialize, Portable)]
enum Queues {
    Voq(OutputQueues),
    Fifo(Fifos),
}

impl Router {
    pub fn start(id: RouterId, network: &Network, cx: &mut Context) -> Self {
        let Network { topology, placement, .. } = network;
        let first_endpoint_port = topology.ports(id);
        let to_routers = (0..first_endpoint_port).map(|port| match topology.wire(id, PortId(port)) {
            Some(wire) => {
                Port::new(network, Far::Router, placement.router_lp(wire.router), wire.port, wire.link)
            }
            None => Port::default(),
        });
        let to_endpoints = placement.endpoints_at(id).map(|endpoint| {
            let (lp, link) = (placement.endpoint_lp(endpoint), topology.endpoint_link(endpoint));
            Port::new(network, Far::Endpoint, lp, PortId(0), link)
        });
        let ports = Ports::new(to_routers.chain(to_endpoints).collect());
        let queues = match network.router.queueing {
            Queueing::Voq => Queues::Voq(OutputQueues::default()),
            Queueing::Fifo => Queues::Fifo(Fifos::new(ports.all.len())),
        };
        Self {
            id,
            first_endpoint_port,
            ports,
            queues,
            greeter: Greeter::start(first_endpoint_port, network, cx),
            routing: network.routing.start(),
        }
    }

    #[inline(always)]
    pub fn handle(&mut self, event: Event, network: &Network, cx: &mut Context) -> Result<(), Impossible> {
        match event {
            Event::Arrival(packet) => return self.on_arrival(packet, network, cx),
            Event::Credit { port, channel, bytes } => {
                self.ports.refund(port, channel, bytes)?;
                if self.ports[port].waiting > 0 {
                    match &mut self.queues {
                        Queues::Voq(queues) => queues.drain(port, channel, &mut self.ports, network, cx),
                        Queues::Fifo(fifos) => fifos.arbitrate(port, &mut self.ports, network, cx),
                    }
                }
            }
            Event::Wake(port) if let Queues::Fifo(fifos) = &mut self.queues => {
                fifos.on_wake(port, &mut self.ports, network, cx);
            }
            Event::HelloTimer => self.greeter.on_timer(self.id, &mut self.ports.all, network, cx),
            Event::Greeting(Greeting { port, sequence }) => {
                self.greeter.on_greeting(port, sequence, &mut self.ports[port])?
            }
            Event::Fault(Fault::DuplicateCredit) => self.ports.duplicates_next_credit = true,
            Event::Fault(Fault::Failure | Fault::Repair | Fault::StaleHello) => {}
            _ => return Err(event.unexpected_at("a router")),
        }
        Ok(())
    }

    /// See [`Express::forward`].
    #[inline(always)]
    pub fn forward_quickly(
        &mut self,
        express: &Express,
        packet: &Packet,
        network: &Network,
        cx: &mut Context,
    ) -> Option<()> {
        express.forward((self.id, self.first_endpoint_port), &mut self.ports.all, packet, network, cx)
    }

    #[inline(always)]
    fn on_arrival(&mut self, arrived: Packet, network: &Network, cx: &mut Context) -> Result<(), Impossible> {
        let channels = &network.routing.channels;
        let from_router = arrived.input.0 < self.first_endpoint_port;
        let input_channel = select_unpredictable(from_router, channels.of(&arrived), Channel(0));
        let bytes = network.transport.wire_bytes(arrived.payload());
        let mut packet = arrived;
        packet.hops = packet.hops.saturating_add(1);
        let (goal, place) = network.placement.home(packet.destination);
        let (output, channel) = if goal == self.id {
            (PortId(self.first_endpoint_port + place as u16), Channel(0))
        } else {
            let (view, state) = (RouteView { ports: &mut self.ports.all, network, cx }, &mut self.routing);
            let Some(output) = network.routing.route(
                &*network.topology,
                view,
                state,
                (self.id, goal),
                &mut packet,
                from_router,
            ) else {
                self.discard(packet, input_channel, bytes, network, cx);
                return Ok(());
            };
            (output, channels.of(&packet))
        };
        if network.links.mixed {
            let lag = self.ports.lag(packet.input, output, bytes, network, cx);
            if lag > Time::ZERO {
                cx.schedule(lag, Event::Arrival(arrived));
                return Ok(());
            }
        }
        // Made anew for each use, so that the usual way need not store it.
        let buffered = || Buffered { packet, bytes, input_channel, output, channel };
        match &mut self.queues {
            Queues::Voq(queues) if queues.let_through(&buffered(), &mut self.ports, network) => {
                self.ports.forward(&buffered(), network, cx);
                Ok(())
            }
            Queues::Voq(queues) => queues.admit(buffered(), &mut self.ports, network, cx),
            Queues::Fifo(fifos) => fifos.admit(buffered(), &mut self.ports, network, cx),
        }
    }

    /// Drops a packet that has no path, as it comes in.
    #[cold]
    fn discard(&mut self, packet: Packet, channel: Channel, bytes: u32, network: &Network, cx: &mut Context) {
        drop_packet(packet, cx.now(), network, cx);
        let gone_at = cx.now() + network.links[self.ports[packet.input].link].time_for(bytes);
        self.ports.return_credit(packet.input, channel, bytes, gone_at, network, cx);
    }

    /// Prefetches the ports that an event will probably use.
    #[inline]
    pub fn anticipate(&self, event: &Event, network: &Network) {
        let fetch = |port: u16| self.ports.all.get(usize::from(port)).map_or((), prefetch_one);
        match *event {
            Event::Credit { port, .. } => fetch(port.0),
            Event::Arrival(packet) => {
                fetch(packet.input.0);
                match network.placement.home(packet.destination) {
                    (goal, place) if goal == self.id => fetch(self.first_endpoint_port + place as u16),
                    (to, _) => {
                        let previous = Previous { input: packet.input, class: packet.class };
                        network.topology.sole_hop(self.id, to, previous).inspect(|(port, _)| fetch(port.0));
                    }
                }
            }
            _ => {}
        }
    }

    pub fn ports(&self) -> impl Iterator<Item = (&Port, &Meter)> {
        self.ports.all.iter().zip(&self.ports.meters)
    }

    /// The packets that are waiting in its buffers.
    pub fn buffered(&self) -> Vec<&Buffered> {
        match &self.queues {
            Queues::Voq(queues) => queues.buffered().collect(),
            Queues::Fifo(fifos) => fifos.buffered().collect(),
        }
    }

    /// Of those, the ones that wait for nothing but a credit.
    pub fn blocked(&self) -> Vec<&Buffered> {
        match &self.queues {
            Queues::Voq(queues) => queues.buffered().collect(),
            Queues::Fifo(fifos) => fifos.heads().collect(),
        }
    }
}
