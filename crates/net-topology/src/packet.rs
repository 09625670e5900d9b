//! What crosses a link.

use std::fmt;
use std::mem::offset_of;
use std::ops::{Deref, DerefMut};

use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, Time};
use zerocopy::{Immutable, IntoBytes, TryFromBytes};

use crate::ids::{Channel, EndpointId, PortId, RouterId};

/// A data packet or an acknowledgement, at one of a device's ports.
#[derive(Clone, Copy, Serialize, Deserialize, Portable, IntoBytes, TryFromBytes, Immutable)]
#[repr(C)]
pub struct Packet {
    pub header: Header,
    /// The port by which it enters the device that it is sent to.
    pub input: PortId,
}

/// What crosses the link. Every hop copies it, and the digest reads it, as it lies in memory.
#[derive(Clone, Copy, Serialize, Deserialize, Portable, IntoBytes, TryFromBytes, Immutable)]
#[repr(C, packed(2))]
pub struct Header {
    pub source: EndpointId,
    pub destination: EndpointId,
    /// When its first bit left the source. No two of a source's packets leave together, so this also
    /// names the transmission, and an acknowledgement carries the one that it answers.
    pub transmission: Time,
    /// Its place among all the packets of its source. A retry repeats it, and so does an acknowledgement.
    pub sequence: u32,
    /// Its top bits are [`WATCHED`] and [`MARKED`].
    payload: u32,
    /// The low and the high bits of its waypoint.
    waypoint_low: u16,
    waypoint_high: u8,
    pub leg: Leg,
    /// How many routers it has crossed.
    pub hops: u16,
    /// Its class of virtual channel, which routing raises to keep the network free of deadlock.
    pub class: u8,
    /// The channel whose buffer it enters.
    pub channel: Channel,
}

/// The source of the data is to be [told](crate::link_layer::loss) if this packet is dropped.
const WATCHED: u32 = 1 << 31;
/// It has met [congestion](crate::router::marking).
const MARKED: u32 = 1 << 30;

/// The part of its route that a packet is on.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Portable, IntoBytes, TryFromBytes, Immutable,
)]
#[repr(u8)]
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
        let header = Header {
            source,
            destination,
            transmission,
            sequence,
            payload,
            leg: Leg::Direct,
            waypoint_low: 0,
            waypoint_high: 0,
            channel: Channel(0),
            class: 0,
            hops: 0,
        };
        Self { header, input: PortId(0) }
    }

    /// The answer to this packet.
    #[inline]
    pub fn acknowledgement(&self) -> Self {
        Self::new(self.destination, self.source, self.transmission, self.sequence, 0)
            .watched_if(self.is_watched())
    }

    #[inline]
    pub fn watched_if(self, is_watched: bool) -> Self {
        let payload = self.payload | if is_watched { WATCHED } else { 0 };
        Self { header: Header { payload, ..self.header }, ..self }
    }

    pub fn marked(mut self) -> Self {
        self.header.payload |= MARKED;
        self
    }

    /// The packet that has these words, and has come in at `port`.
    #[inline(always)]
    pub fn from_words(port: u16, words: &warpsim_model::Header) -> Option<Self> {
        // Copied whole, it would pass through the stack twice in pieces that overlap, which stalls the processor.
        let &Header {
            source,
            destination,
            transmission,
            sequence,
            payload,
            waypoint_low,
            waypoint_high,
            leg,
            hops,
            class,
            channel,
        } = Header::of(words)?;
        let header = Header {
            source,
            destination,
            transmission,
            sequence,
            payload,
            waypoint_low,
            waypoint_high,
            leg,
            hops,
            class,
            channel,
        };
        Some(Self { header, input: PortId(port) })
    }
}

impl Deref for Packet {
    type Target = Header;

    #[inline(always)]
    fn deref(&self) -> &Header {
        &self.header
    }
}

impl DerefMut for Packet {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut Header {
        &mut self.header
    }
}

impl Header {
    /// The header that the engine holds in these words, if they are a packet's.
    #[inline(always)]
    pub fn of(words: &warpsim_model::Header) -> Option<&Self> {
        zerocopy::try_transmute_ref!(words).ok()
    }

    /// A copy of it that takes no branch, for words that are known to be a packet's.
    #[inline(always)]
    pub fn of_sound(words: &warpsim_model::Header) -> Self {
        let mut words = *words;
        words[offset_of!(Self, leg) / 4] &=
            u32::from_ne_bytes([u8::MAX, u8::MAX, u8::MAX, Leg::Detour as u8]);
        *Self::of(&words).expect("any two bits are a leg")
    }

    /// The same if it is [direct](Leg::Direct), in one test.
    #[inline(always)]
    pub fn of_direct(words: &warpsim_model::Header) -> Option<&Self> {
        (words.as_bytes()[offset_of!(Self, leg)] == Leg::Direct as u8).then(|| Self::of(words))?
    }

    /// The inverse of [`Self::of`].
    #[inline(always)]
    pub fn words(&self) -> warpsim_model::Header {
        zerocopy::transmute!(*self)
    }

    /// Gives the header in these `words` what it carries on its next link.
    #[inline(always)]
    pub fn amend(words: &mut warpsim_model::Header, hops: u16, class: u8, channel: Channel) {
        words[7] = Self::last_word(hops, class, channel);
    }

    /// The word that has just those.
    #[inline(always)]
    pub fn last_word(hops: u16, class: u8, channel: Channel) -> u32 {
        Self::word_of([hops.into(), class.into(), channel.0.into()])
    }

    /// The same from whole words, each of which fits its part.
    #[inline(always)]
    pub fn word_of([hops, class, channel]: [u32; 3]) -> u32 {
        const _: () = assert!(offset_of!(Header, hops) == 28 && offset_of!(Header, channel) == 31);
        let hops = if cfg!(target_endian = "little") { hops } else { (hops as u16).to_le().into() };
        u32::from_le(hops | class << 16 | channel << 24)
    }

    /// Its own hops, class and channel as whole words.
    #[inline(always)]
    pub fn last_parts(&self) -> [u32; 3] {
        let (hops, class, channel) = Self::parts_of(self.words()[7]);
        [hops.into(), class.into(), channel.0.into()]
    }

    /// The inverse of that.
    #[inline(always)]
    pub fn parts_of(last_word: u32) -> (u16, u8, Channel) {
        let word = last_word.to_le();
        (u16::from_le(word as u16), (word >> 16) as u8, Channel((word >> 24) as u8))
    }

    #[inline]
    pub fn is_watched(&self) -> bool {
        self.payload & WATCHED != 0
    }

    pub fn is_marked(&self) -> bool {
        self.payload & MARKED != 0
    }

    #[inline]
    pub fn is_ack(&self) -> bool {
        self.payload() == 0
    }

    #[inline]
    pub fn payload(&self) -> u32 {
        self.payload & !(WATCHED | MARKED)
    }

    #[inline]
    pub fn waypoint(&self) -> RouterId {
        // Reading both at once from a packet that has just been written field by field would stall.
        RouterId(
            u32::from(std::hint::black_box(self.waypoint_high)) << u16::BITS | u32::from(self.waypoint_low),
        )
    }

    #[inline]
    pub fn begin(&mut self, leg: Leg, waypoint: RouterId) {
        (self.leg, self.waypoint_low, self.waypoint_high) =
            (leg, waypoint.0 as u16, (waypoint.0 >> u16::BITS) as u8);
    }
}

impl fmt::Debug for Packet {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Header { source, destination, transmission, sequence, .. } = self.header;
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
