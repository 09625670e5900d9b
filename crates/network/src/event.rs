//! Everything that can happen at a router or an endpoint.

use std::hash::{Hash, Hasher};

use serde::{Deserialize, Serialize};
use warpsim_model::{Bytes, Impossible, Time, impossible};

use crate::ids::{Channel, EndpointId, EntryId, PortId};
use crate::packet::Packet;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[repr(u8)]
pub enum Event {
    /// At a router, a packet's head has come through the router's delay. At an endpoint, its last bit
    /// has arrived.
    Arrival(Packet),
    /// So many bytes of the buffer at the far end of a port are free again.
    Credit { port: PortId, channel: Channel, bytes: u32 },
    /// A port for which a packet waits may have become free.
    Wake(PortId),
    /// A source has begun to transmit a message to this endpoint.
    Manifest(Announcement),
    /// A traffic pattern's timer.
    Traffic { entry: EntryId, tag: u32 },
    /// An endpoint's oldest unacknowledged packet may be overdue.
    Timeout,
    /// It is time for a router to greet its neighbours.
    HelloTimer,
    /// A neighbour's greeting.
    Greeting(Greeting),
    /// One of the scenario's faults.
    Fault(Fault),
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
    ];

    #[cold]
    pub fn unexpected_at(self, device: &str) -> Impossible {
        impossible!("{device} has no use for {self:?}")
    }

    pub fn kind(&self) -> u8 {
        match self {
            Self::Arrival(packet) => packet.is_ack().into(),
            Self::Credit { .. } => 2,
            Self::Wake(_) => 3,
            Self::Manifest(_) => 4,
            Self::Traffic { .. } => 5,
            Self::Timeout => 6,
            Self::HelloTimer => 7,
            Self::Greeting(_) => 8,
            Self::Fault(_) => 9,
        }
    }
}

/// What deriving it would give, but sure to be inlined into the engines' loops.
impl Hash for Event {
    #[inline(always)]
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        std::mem::discriminant(self).hash(hasher);
        match self {
            Self::Arrival(packet) => packet.hash(hasher),
            Self::Credit { port, channel, bytes } => (port, channel, bytes).hash(hasher),
            Self::Wake(port) => port.hash(hasher),
            Self::Manifest(announcement) => announcement.hash(hasher),
            Self::Traffic { entry, tag } => (entry, tag).hash(hasher),
            Self::Timeout | Self::HelloTimer => {}
            Self::Greeting(greeting) => greeting.hash(hasher),
            Self::Fault(fault) => fault.hash(hasher),
        }
    }
}

impl warpsim_model::Event for Event {
    #[inline]
    fn is_maintenance(&self) -> bool {
        matches!(self, Self::HelloTimer | Self::Greeting(_) | Self::Fault(_))
    }
}

#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize)]
#[repr(Rust, packed(2))]
pub struct Greeting {
    pub port: PortId,
    pub sequence: u64,
}

#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize)]
#[repr(Rust, packed(2))]
pub struct Announcement {
    pub source: EndpointId,
    pub manifest: Manifest,
}

/// What the headers of a message's packets would say about the message. It goes straight to the
/// destination, once, and gets there before any of them can, so that packets need not carry it from
/// hop to hop. It takes no bandwidth, and nothing happens until the packets come.
#[derive(Clone, Copy, Debug, Hash, Serialize, Deserialize)]
#[repr(Rust, packed(2))]
pub struct Manifest {
    /// The sequence number of its first packet.
    pub first: u32,
    pub size: Bytes,
    pub created: Time,
    pub entry: EntryId,
    /// What it means to its traffic pattern.
    pub tag: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Fault {
    /// Some of the router's links fail. Nothing tells the router so: it only stops being greeted.
    Failure,
    /// They work again.
    Repair,
    DuplicateAck,
    DuplicateCredit,
    StaleHello,
}
