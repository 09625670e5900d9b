//! What crosses a link.

use std::fmt;
use std::hash::{Hash, Hasher};

use serde::{Deserialize, Serialize};
use warpsim_model::{Packed, Portable, Time};

use crate::ids::{EndpointId, PortId, RouterId};

/// A data packet or an acknowledgement. Every hop copies it, so it has no padding.
#[derive(Clone, Copy, Serialize, Deserialize, Portable)]
#[serde(from = "Stored", into = "Stored")]
#[repr(C, packed(2))]
pub struct Packet {
    pub source: EndpointId,
    pub destination: EndpointId,
    /// When its first bit left the source. No two of a source's packets leave together, so this also
    /// names the transmission, and an acknowledgement carries the one that it answers.
    pub transmission: Time,
    /// Its place among all the packets of its source. A retry repeats it.
    pub sequence: u32,
    payload: u32,
    waypoint: u32,
    /// How many routers it has crossed.
    pub hops: u16,
    /// The port by which it enters the router that it is sent to.
    pub input: PortId,
    pub leg: Leg,
    /// Its class of virtual channel, which routing raises to keep the network free of deadlock.
    pub class: u8,
}

/// The part of its route that a packet is on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Portable)]
pub enum Leg {
    /// On a shortest path to its destination.
    Direct,
    /// On its way to a random waypoint.
    Outbound,
    /// Past that waypoint.
    Inbound,
    /// On a detour round dead links, which began at the waypoint.
    Detour,
}

impl Leg {
    const ALL: [Self; 4] = [Self::Direct, Self::Outbound, Self::Inbound, Self::Detour];
}

impl Packet {
    /// The most payload that a packet can carry.
    pub const MAX_PAYLOAD: u32 = (1 << 24) - 1;

    /// A data packet, whose payload is at least a byte.
    #[inline]
    pub fn new(
        source: EndpointId,
        destination: EndpointId,
        transmission: Time,
        sequence: u32,
        payload: u32,
    ) -> Self {
        Self {
            source,
            destination,
            transmission,
            sequence,
            payload,
            leg: Leg::Direct,
            waypoint: 0,
            class: 0,
            hops: 0,
            input: PortId(0),
        }
    }

    /// The answer to this packet.
    #[inline]
    pub fn acknowledgement(&self) -> Self {
        Self::new(self.destination, self.source, self.transmission, 0, 0)
    }

    #[inline]
    pub fn is_ack(&self) -> bool {
        self.payload() == 0
    }

    #[inline]
    pub fn payload(&self) -> u32 {
        self.payload
    }

    /// The same for all packets from one source to one destination.
    #[inline]
    pub fn flow(&self) -> u64 {
        u64::from(self.source.0) << 32 | u64::from(self.destination.0)
    }

    #[inline]
    pub fn waypoint(&self) -> RouterId {
        RouterId(self.waypoint)
    }

    #[inline]
    pub fn begin(&mut self, leg: Leg, waypoint: RouterId) {
        (self.leg, self.waypoint) = (leg, waypoint.0);
    }

    /// Its fields for a [`Packed`] event, unless its numbers are unusually large.
    #[inline]
    pub fn to_fields(self) -> Option<[u32; 7]> {
        let (input, hops, class) = (u32::from(self.input.0), u32::from(self.hops), u32::from(self.class));
        let [early, late] = Packed::split(self.transmission.0);
        let hop = self.payload() << 16 | hops << 10 | input;
        let route = self.waypoint().0 << 8 | class << 2 | self.leg as u32;
        let fits = self.payload() >> 16 | hops >> 6 | input >> 10 | class >> 6 | self.waypoint().0 >> 24 == 0;
        fits.then_some([hop, self.source.0, self.destination.0, early, late, self.sequence, route])
    }

    #[inline]
    pub fn from_fields([hop, source, destination, early, late, sequence, route]: [u32; 7]) -> Self {
        let transmission = Time(Packed::join(early, late));
        Self {
            leg: Leg::ALL[route as usize & 3],
            waypoint: route >> 8,
            class: route as u8 >> 2,
            hops: hop as u16 >> 10,
            input: PortId(hop as u16 % (1 << 10)),
            ..Self::new(EndpointId(source), EndpointId(destination), transmission, sequence, hop >> 16)
        }
    }
}

/// A packet as serde has it, where a number takes a byte for every seven bits.
#[derive(Serialize, Deserialize)]
struct Stored {
    source: EndpointId,
    destination: EndpointId,
    transmission: Time,
    sequence: u32,
    payload: u32,
    input: PortId,
    /// The leg and the low bits of the class and the hops fill one byte. The rest are mostly zero.
    route: u64,
}

impl From<Packet> for Stored {
    #[inline]
    fn from(packet: Packet) -> Self {
        let Packet { source, destination, transmission, sequence, input, .. } = packet;
        let (class, hops) = (u64::from(packet.class), u64::from(packet.hops));
        let route = packet.leg as u64
            | (class & 3) << 2
            | hops << 4
            | class >> 2 << 20
            | u64::from(packet.waypoint().0) << 26;
        Self { source, destination, transmission, sequence, payload: packet.payload(), input, route }
    }
}

impl From<Stored> for Packet {
    #[inline]
    fn from(Stored { source, destination, transmission, sequence, payload, input, route }: Stored) -> Self {
        Self {
            leg: Leg::ALL[route as usize & 3],
            class: (route >> 2 & 3 | route >> 20 << 2) as u8,
            hops: (route >> 4) as u16,
            waypoint: (route >> 26) as u32,
            input,
            ..Self::new(source, destination, transmission, sequence, payload)
        }
    }
}

/// Every field, in the words in which they lie in memory: the digest pays by the word.
impl Hash for Packet {
    #[inline(always)]
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let word = |low: u32, high: u32| u64::from(high) << 32 | u64::from(low);
        let (hop, route) = (
            u32::from(self.input.0) << 16 | u32::from(self.hops),
            u64::from(self.class) << 8 | self.leg as u64,
        );
        hasher.write_u64(word(self.source.0, self.destination.0));
        hasher.write_u64(self.transmission.0);
        hasher.write_u64(word(self.sequence, self.payload));
        hasher.write_u64(word(self.waypoint, hop));
        hasher.write_u64(route);
    }
}

impl fmt::Debug for Packet {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { source, destination, transmission, sequence, .. } = *self;
        if self.is_ack() {
            write!(
                f,
                "acknowledgement from {source:?} to {destination:?} of the packet sent at {transmission}"
            )
        } else {
            let payload = self.payload();
            write!(
                f,
                "packet {sequence} of {payload}B from {source:?} to {destination:?}, sent at {transmission}"
            )
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_largest_numbers_survive_serde() {
        for (class, hops, waypoint) in [(u8::MAX, 0, 0), (0, u16::MAX, 0), (0, 0, (1 << 24) - 1)] {
            let mut packet =
                Packet { class, hops, ..Packet::new(EndpointId(1), EndpointId(2), Time(3), 4, 5) };
            packet.begin(Leg::Inbound, RouterId(waypoint));
            let back = Packet::from(Stored::from(packet));
            assert_eq!(
                (back.class, back.hops, back.waypoint().0, back.leg),
                (class, hops, waypoint, Leg::Inbound)
            );
        }
    }
}
