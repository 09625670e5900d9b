//! Everything that can happen at a router or an endpoint.

use std::fmt;
use std::hash::{Hash, Hasher};

use serde::{Deserialize, Serialize};
use warpsim_model::{Bytes, Credit, Header, Impossible, Packed, Portable, Time, impossible};
use warpsim_net_base::ids::{EndpointId, EntryId, PortId};
use warpsim_net_topology::packet::Packet;

use crate::wire::any_packet::{AnyPacket, AnySignal, SIGNAL_FORM};
use crate::wire::transfer::{Flow, Side, Transfer};

/// An event of the fabric whose packets are `P`.
#[derive(Clone, Copy, Serialize, Deserialize, Portable)]
#[serde(bound = "")]
#[repr(u8)]
pub enum Event<P: AnyPacket = Packet> {
    /// At a router, a packet has come through the router's delay. At an endpoint, its last bit has arrived.
    Arrival(P),
    Signal(P::Signal),
    /// A port for which a packet waits may have become free.
    Wake(PortId),
    /// A source has begun to transmit a message to this endpoint.
    Manifest(Announcement),
    /// A traffic pattern's timer.
    Traffic {
        entry: EntryId,
        tag: u32,
    },
    /// It is time for a router to greet its neighbours.
    HelloTimer = 6,
    /// A neighbour's greeting.
    Greeting(Greeting),
    /// One of the scenario's faults.
    Fault(Fault),
    /// An endpoint's host has a message ready for the NIC.
    Handover = 12,
    /// A message's first bit has come through a server's scale-up switch.
    ScaleUpHead(Transfer),
    /// The last bit of a flow's oldest message has.
    ScaleUpTail(Flow),
    /// All of a message has, which had both of its ports to itself.
    ScaleUpWhole(Transfer),
    /// A scale-up port may have finished with a message, or may have one to begin.
    ScaleUpAlarm(Side),
    /// A probe is due to take a sample. It carries the bytes that its link had sent at the last.
    Probe {
        probe: u32,
        sent: [u32; 2],
    } = 32,
    Reduction(crate::wire::reduction::Signal),
    /// All of a reduction's result has come to one of the endpoint's ranks.
    Reduced(Manifest),
}

const _: () = assert!(size_of::<Event>() == 36);

impl Event {
    /// The words for [`Self::kind`].
    pub const KINDS: &[&str] = &[
        "packet",
        "ack",
        "credit",
        "wake",
        "manifest",
        "traffic",
        "timeout",
        "hello-timer",
        "greeting",
        "fault",
        "loss",
        "trimmed",
        "request",
        "nack",
        "grant",
        "pause",
        "resume",
        "close",
        "handover",
        "scale-up-head",
        "scale-up-tail",
        "scale-up-alarm",
        "probe",
        "reduction",
        "flit",
        "header",
    ];
}

impl<P: AnyPacket> Event<P> {
    #[cold]
    pub fn unexpected_at(self, device: &str) -> Impossible {
        impossible!("{device} has no use for {self:?}")
    }

    pub fn kind(&self) -> u8 {
        match self {
            Self::Arrival(packet) => packet.event_kind(),
            Self::Signal(signal) => signal.event_kind(),
            Self::Wake(_) => 3,
            Self::Manifest(_) => 4,
            Self::Traffic { .. } => 5,
            Self::HelloTimer => 7,
            Self::Greeting(_) => 8,
            Self::Fault(_) => 9,
            Self::Handover => 18,
            Self::ScaleUpHead(_) => 19,
            Self::ScaleUpTail(_) | Self::ScaleUpWhole(_) => 20,
            Self::ScaleUpAlarm(_) => 21,
            Self::Probe { .. } => 22,
            Self::Reduction(_) | Self::Reduced(_) => 23,
        }
    }
}

/// As deriving it would give, but for a signal, which speaks for itself.
impl<P: AnyPacket> fmt::Debug for Event<P> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (name, content): (_, &dyn fmt::Debug) = match self {
            Self::Signal(signal) => return signal.fmt(f),
            Self::Traffic { entry, tag } => return write!(f, "Traffic {{ entry: {entry:?}, tag: {tag} }}"),
            Self::Probe { probe, .. } => ("Probe", probe),
            Self::HelloTimer => return f.write_str("HelloTimer"),
            Self::Handover => return f.write_str("Handover"),
            Self::Arrival(it) => ("Arrival", it),
            Self::Wake(it) => ("Wake", it),
            Self::Manifest(it) => ("Manifest", it),
            Self::Reduction(it) => ("Reduction", it),
            Self::Reduced(it) => ("Reduced", it),
            Self::Greeting(it) => ("Greeting", it),
            Self::Fault(it) => ("Fault", it),
            Self::ScaleUpHead(it) => ("ScaleUpHead", it),
            Self::ScaleUpTail(it) => ("ScaleUpTail", it),
            Self::ScaleUpWhole(it) => ("ScaleUpWhole", it),
            Self::ScaleUpAlarm(it) => ("ScaleUpAlarm", it),
        };
        f.debug_tuple(name).field(content).finish()
    }
}

/// Much as deriving it would give, but sure to be inlined into the engines' loops.
impl<P: AnyPacket> Hash for Event<P> {
    #[inline(always)]
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        // The common case needs no word to say what it is, and a signal has its own.
        match self {
            Self::Arrival(packet) => return hasher.write(packet.as_bytes()),
            Self::Signal(signal) => return signal.hash(hasher),
            _ => std::mem::discriminant(self).hash(hasher),
        }
        match self {
            Self::Wake(port) => port.hash(hasher),
            Self::Manifest(it) => it.hash(hasher),
            Self::Reduced(it) => it.hash(hasher),
            Self::Reduction(it) => it.hash(hasher),
            Self::ScaleUpHead(it) | Self::ScaleUpWhole(it) => it.hash(hasher),
            Self::ScaleUpTail(flow) => flow.hash(hasher),
            Self::ScaleUpAlarm(side) => side.hash(hasher),
            Self::Traffic { entry, tag } => (entry, tag).hash(hasher),
            Self::Arrival(_) | Self::Signal(_) | Self::HelloTimer | Self::Handover => {}
            Self::Greeting(greeting) => greeting.hash(hasher),
            Self::Fault(fault) => fault.hash(hasher),
            Self::Probe { probe, sent } => (probe, sent[0], sent[1]).hash(hasher),
        }
    }
}

/// The forms of the other packed events.
const MANIFEST: u8 = SIGNAL_FORM + 1;
const GREETING: u8 = SIGNAL_FORM + 2;

impl<P: AnyPacket> warpsim_model::Event for Event<P> {
    #[inline]
    fn is_maintenance(&self) -> bool {
        match self {
            Self::Signal(signal) => signal.is_maintenance(),
            _ => matches!(self, Self::HelloTimer | Self::Greeting(_) | Self::Fault(_) | Self::Probe { .. }),
        }
    }

    #[inline(always)]
    fn as_credit(&self) -> Option<Credit> {
        if let Self::Signal(signal) = self { signal.as_credit() } else { None }
    }

    #[inline(always)]
    fn from_credit(credit: Credit) -> Option<Self> {
        P::Signal::from_credit(credit).map(Self::Signal)
    }

    #[inline(always)]
    fn as_packet(&self) -> Option<(u16, Header)> {
        if let Self::Arrival(packet) = self { packet.to_header() } else { None }
    }

    #[inline(always)]
    fn from_packet(port: u16, header: &Header) -> Option<Self> {
        Some(Self::Arrival(P::from_header(port, header)?))
    }

    #[inline(always)]
    fn as_alarm(&self) -> Option<u32> {
        match self {
            Self::Wake(port) => Some(port.0.into()),
            Self::Signal(signal) => signal.as_alarm(),
            _ => None,
        }
    }

    #[inline(always)]
    fn from_alarm(number: u32) -> Option<Self> {
        Some(P::Signal::from_alarm(number).map_or(Self::Wake(PortId(number as u16)), Self::Signal))
    }

    #[inline(always)]
    fn likeness(&self) -> u8 {
        match self {
            Self::Arrival(packet) => packet.event_kind(),
            _ => {
                u8::from(matches!(self, Self::Wake(_)))
                    + 2 * u8::from(matches!(self, Self::Manifest(_)))
                    + 3 * u8::from(matches!(self, Self::Traffic { .. }))
            }
        }
    }

    #[inline]
    fn pack(&self) -> Option<Packed> {
        match *self {
            Self::Arrival(packet) => Some(Packed::of_bytes(packet.form(), &packet).on_link()),
            Self::Signal(signal) => signal.pack(),
            Self::Manifest(Announcement {
                source,
                manifest: Manifest { first, size, created, entry, tag, origin: 0 },
            }) => {
                let ([early, late], size) = (Packed::split(created.0), size.0.try_into().ok()?);
                Some(Packed::new(MANIFEST, [source.0, first, size, early, late, entry.0.into(), tag]))
            }
            Self::Greeting(Greeting { port, sequence }) => {
                let [low, high] = Packed::split(sequence);
                Some(Packed::new(GREETING, [port.0.into(), low, high]).on_link())
            }
            _ => None,
        }
    }

    #[inline]
    fn unpack(packed: &Packed) -> Option<Self> {
        let fields: [u32; 7] = *packed.fields.first_chunk()?;
        Some(match (packed.form, fields) {
            (..SIGNAL_FORM, _) => Self::Arrival(packed.read()?),
            (SIGNAL_FORM, _) => Self::Signal(P::Signal::unpack(packed)?),
            (MANIFEST, [source, first, size, early, late, entry, tag]) => {
                let (size, created) = (Bytes(size.into()), Time(Packed::join(early, late)));
                let manifest =
                    Manifest { first, size, created, entry: EntryId(entry as u16), tag, origin: 0 };
                Self::Manifest(Announcement { source: EndpointId(source), manifest })
            }
            (GREETING, [port, low, high, ..]) => {
                Self::Greeting(Greeting { port: PortId(port as u16), sequence: Packed::join(low, high) })
            }
            _ => return None,
        })
    }
}

#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize, Portable)]
#[repr(Rust, packed(2))]
pub struct Greeting {
    pub port: PortId,
    pub sequence: u64,
}

#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize, Portable)]
#[repr(Rust, packed(2))]
pub struct Announcement {
    pub source: EndpointId,
    pub manifest: Manifest,
}

/// What the headers of a message's packets would say about the message. It goes straight to the
/// destination, once, and gets there before any of them can, so that packets need not carry it from
/// hop to hop. It takes no bandwidth, and nothing happens until the packets come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, Portable)]
#[repr(Rust, packed(2))]
pub struct Manifest {
    /// The sequence number of its first packet.
    pub first: u32,
    pub size: Bytes,
    pub created: Time,
    pub entry: EntryId,
    /// What it means to its traffic pattern.
    pub tag: u32,
    /// What to add to the number of the endpoint whose NIC sends it, for that of its source. They differ if it is forwarded.
    pub origin: i16,
}

impl Manifest {
    pub fn source(&self, sender: EndpointId) -> EndpointId {
        EndpointId(sender.0.wrapping_add_signed(self.origin.into()))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Portable)]
pub enum Fault {
    /// Some of the router's links fail. If they do so silently, it only stops being greeted.
    Failure,
    /// They work again.
    Repair,
    DuplicateAck,
    DuplicateCredit,
    StaleHello,
    /// Circuits light some of the router's links, or are about to darken them.
    Reconfiguration,
}

#[cfg(test)]
mod tests {
    use warpsim_model::{Event as _, mix};

    use super::*;
    use crate::wire::credit_signal::Signal;
    use warpsim_net_base::ids::{Channel, RouterId};
    use warpsim_net_topology::packet::Leg;

    #[test]
    fn whatever_is_packed_comes_back_and_only_large_numbers_are_not() {
        let mut packed = 0;
        for i in 0..20_000 {
            // Numbers of every width, so that each limit is tried from both sides.
            let number = |field: u64, bits: u64| mix(i << 8 | field) >> (63 - mix(!i << 8 | field) % bits);
            let [source, destination] = [0, 1].map(|field| EndpointId(number(field, 32) as u32));
            let (time, port, small) = (Time(number(2, 64)), PortId(number(3, 16) as u16), number(4, 8) as u8);
            let mut packet =
                Packet::new(source, destination, time, number(5, 32) as u32, number(6, 24) as u32);
            packet.begin(
                [Leg::Direct, Leg::Outbound, Leg::Inbound, Leg::Detour][i as usize % 4],
                RouterId(number(7, 24) as u32),
            );
            (packet.input, packet.header.class, packet.header.hops) = (port, small, number(8, 16) as u16);
            let manifest = Manifest {
                first: source.0,
                size: Bytes(number(9, 64)),
                created: time,
                entry: EntryId(port.0),
                tag: destination.0,
                origin: i16::from(i % 8 == 0),
            };
            for event in [
                Event::Arrival(packet),
                Event::Signal(Signal::Credit { port, channel: Channel(small), bytes: source.0 }),
                Event::Manifest(Announcement { source, manifest }),
                Event::Greeting(Greeting { port, sequence: time.0 }),
            ] {
                let Some(fields) = event.pack() else { continue };
                assert_eq!(
                    serde_json::to_string(&<Event>::unpack(&fields)).unwrap(),
                    serde_json::to_string(&event).unwrap()
                );
                packed += 1;
            }
        }
        assert!(packed > 30_000);
    }
}
