//! The common case of a packet's hop, in as few instructions as possible.
//!
//! Nearly every packet has one way to go, finds its credit, and meets nothing unusual on the link. That case needs
//! few of the rules in `router` and `port`, and constants that can be worked out beforehand. This is only a
//! shortcut: where it does not apply it changes nothing, and where it does, it does exactly what they would.

use warpsim_model::Time;

use crate::event::Event;
use crate::ids::{Channel, RouterId};
use crate::meter::Meter;
use crate::packet::{Leg, Packet};
use crate::port::Port;
use crate::scenario::Queueing;
use crate::topology::Previous;
use crate::{Context, Network};

/// The most kinds of link that it knows.
const KINDS: usize = 4;
/// No sum of a few delays overflows below this time.
const LATEST: u64 = 1 << 62;

/// What the shortcut needs to know of a design.
pub struct Express {
    /// A byte's time on any link, in picoseconds.
    byte_time: u64,
    latencies: [u64; KINDS],
    /// By kind of link: a packet at its first router may go by a waypoint if so many bytes are reserved.
    congested_at: [u64; KINDS],
    last_channel: u8,
}

impl Express {
    /// There is none for a design in which every packet needs more care.
    pub fn new(network: &Network) -> Option<Self> {
        let Network { links, routing, .. } = network;
        let is_plain = network.router.queueing == Queueing::Voq
            && !(links.mixed || network.recording.events || network.faults.duplicates_credits());
        let (kinds, last_channel) = (links.kinds(), routing.channels.last_if_one_per_class()?);
        let byte_time = kinds.first()?.whole_byte_time().filter(|_| is_plain && kinds.len() <= KINDS)?;
        let link = |kind: usize| &kinds[kind.min(kinds.len() - 1)];
        let congested_at = |kind| match routing.waypoints_from {
            0 => 0,
            load => load.saturating_add(link(kind).pipe.into()),
        };
        Some(Self {
            byte_time: byte_time.0,
            latencies: std::array::from_fn(|kind| link(kind).latency.0),
            congested_at: std::array::from_fn(congested_at),
            last_channel,
        })
    }

    /// Sends on the packet that has arrived at the router `at`, whose ports for endpoints begin at
    /// `first_endpoint_port`. Returns `None`, having done nothing, if that is not the common case.
    #[inline(always)]
    pub fn forward(
        &self,
        (at, first_endpoint_port): (RouterId, u16),
        ports: &mut [Port],
        packet: &Packet,
        network: &Network,
        cx: &mut Context,
    ) -> Option<()> {
        let (now, bytes) = (cx.now().0, network.transport.wire_bytes(packet.payload()));
        let (goal, place) = network.placement.home(packet.destination);
        let (port, class, due);
        if goal == at {
            (port, class) = (ports.get_mut(usize::from(first_endpoint_port) + place as usize)?, packet.class);
            self.book(port, bytes, now, network)?;
            due = port.free_at.0;
        } else {
            let previous = Previous { input: packet.input, class: packet.class };
            let hop = network.topology.sole_hop(at, goal, previous).filter(|_| packet.leg == Leg::Direct)?;
            (port, class) = (ports.get_mut(hop.0.index())?, hop.1);
            let channel = usize::from(class.min(self.last_channel));
            let is_first_router = packet.input.0 >= first_endpoint_port;
            let may_divert =
                is_first_router & (u64::from(port.reserved) >= self.congested_at[port.link.index() % KINDS]);
            if may_divert
                || port.dead
                || port.waiting > 0
                || port.used.get(channel)? + bytes > network.router.buffer
            {
                return None;
            }
            due = self.book(port, bytes, now, network)? + network.router.delay.0;
            port.used[channel] += bytes;
            port.reserved = port.reserved.wrapping_add(bytes);
        }
        let (mut onward, credit_at) = (*packet, port.free_at.0 + network.router.credit_delay.0);
        (onward.input, onward.hops, onward.class) = (port.peer_port, packet.hops.saturating_add(1), class);
        cx.send(
            port.peer,
            Time(due + self.latencies[port.link.index() % KINDS] - now),
            Event::Arrival(onward),
        );
        let &Port { peer: upstream, peer_port: upstream_port, link: input_link, .. } =
            &ports[packet.input.index()];
        // A packet from an endpoint has the class 0, as its channel is.
        let credit = Event::Credit {
            port: upstream_port,
            channel: Channel(packet.class.min(self.last_channel)),
            bytes,
        };
        cx.send(upstream, Time(credit_at + self.latencies[input_link.index() % KINDS] - now), credit);
        Some(())
    }

    /// Books the next free stretch of a link at which nothing waits, and says when that begins.
    #[inline(always)]
    fn book(&self, port: &mut Port, bytes: u32, now: u64, network: &Network) -> Option<u64> {
        let start = port.free_at.0.max(now);
        let end = start.wrapping_add(self.byte_time * u64::from(bytes));
        if port.fragile || start >= LATEST || Meter::is_due_between(port.free_at, Time(end), network) {
            return None;
        }
        if start - now > u64::from(port.peak_queue) * self.byte_time {
            std::hint::cold_path();
            port.note_queue(Time(now), network);
        }
        port.free_at = Time(end);
        port.bytes_sent += u64::from(bytes);
        Some(start)
    }
}
