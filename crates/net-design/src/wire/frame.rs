//! What crosses an Ethernet link.

use std::fmt;
use std::mem::offset_of;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use warpsim_model::{Header, Portable, Time};
use warpsim_net_base::ids::{EndpointId, PortId, RouterId};
use warpsim_net_topology::packet::{Leg, Packet};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes};

use super::transport_header::TransportHeader;
use crate::wire::any_packet::AnyPacket;
use crate::wire::signal::Signal;

/// A data packet, or a control packet. Every hop copies it, and the digest reads it, as it lies in memory.
/// Three of its fields mean different things in different kinds, and have a method for each meaning.
///
/// Its first 32 bytes are a [`Header`]. What follows its input is its *extension*. While that is all zero the frame travels
/// in the engine's narrow lane, and otherwise in an envelope, which is slower.
#[derive(Clone, Copy, Serialize, Deserialize, Portable, IntoBytes, FromBytes, Immutable)]
#[repr(C, packed(4))]
pub struct Frame {
    /// Above the 24 bits of the source are its kind, its priority class and its leg.
    source_and_kind: u32,
    destination_and_flags: u32,
    /// A time of sending, or a selective acknowledgement's map. It lies within one half of the header, or reading it
    /// would wait for both halves of a fresh copy to reach the cache.
    time_or_map: u64,
    /// The data packet that it is or that it answers, by its place among all the packets of its sender.
    pub sequence: u32,
    /// A running count of bytes, which wraps round; or a [long](DISTANT) distance.
    running_total: u32,
    /// What switches hash, together with its two ends.
    pub entropy: u16,
    /// A payload, or the distance from that packet to an acknowledgement's cumulative number, on their connection.
    payload_or_offset: u16,
    /// Above the waypoint is the low byte of its [hops](Self::hops).
    waypoint_and_hops: u32,
    /// The port by which it enters the device that it is sent to.
    pub input: PortId,
    extension: Extension,
}

#[derive(
    Clone, Copy, Default, PartialEq, Serialize, Deserialize, Portable, IntoBytes, FromBytes, Immutable,
)]
#[repr(C)]
struct Extension {
    /// The hops that the header has no room for.
    hops: u16,
}

/// An endpoint's number or a router's takes so many bits.
const ID_BITS: u32 = 24;
const ID_MASK: u32 = (1 << ID_BITS) - 1;
const KIND_MASK: u32 = 0b111 << ID_BITS;
const CLASS_SHIFT: u32 = ID_BITS + 3;
const LEG_SHIFT: u32 = ID_BITS + 6;
/// These stand in an acknowledgement for the distance to its cumulative number. One that is too `DISTANT` for its field takes the
/// place of the count of bytes.
const WHOLE_PART: i16 = i16::MAX;
const DISTANT: i16 = i16::MIN;

/// All kinds but `Data` are control packets, which go ahead of data and are never paused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Data,
    /// The header of a data packet for which a switch had no room.
    Trimmed,
    /// From a sender that may send no data. It draws a grant in its turn; and at once, an acknowledgement if it asks for
    /// one, or else the total of the grants so far.
    Request,
    Ack,
    /// The packet was trimmed; or under go-back-N, it came in the place of the one with the cumulative number.
    Nack,
    Grant,
}

/// An answer repeats the flags of the packet that it answers.
#[derive(Clone, Copy)]
pub enum Flag {
    Marked = 1,
    AsksForAck = 2,
    Retransmitted = 4,
    TrimmedAtLastHop = 8,
    /// It is a request or a delayed acknowledgement, so it says nothing of a data packet's path.
    Probe = 16,
    /// It is a last try, and its sender is to be told if it is lost.
    Watched = 32,
    /// Only in an answer: its packet came by way of a waypoint.
    ByWaypoint = 64,
    /// The same for a detour.
    ByDetour = 128,
}

impl Frame {
    /// Endpoints' numbers must be below this.
    pub const ENDPOINTS: u32 = 1 << ID_BITS;
    /// How many priority classes there can be.
    pub const CLASSES: u8 = 8;

    #[inline]
    pub fn new(kind: Kind, [source, destination]: [EndpointId; 2], sequence: u32, entropy: u16) -> Self {
        let source_and_kind = source.0 | (kind as u32) << ID_BITS;
        Self {
            source_and_kind,
            destination_and_flags: destination.0,
            sequence,
            entropy,
            ..Self::new_zeroed()
        }
    }

    /// Makes a frame that has no extension into the one that has come to a `port`.
    #[inline(always)]
    pub fn refill(&mut self, (port, header): (u16, &Header)) -> &Self {
        self.as_mut_bytes()[..size_of::<Header>()].copy_from_slice(header.as_bytes());
        // A copy reads the port and the extension as one word, and would wait for two writes to reach the cache.
        let rest: u32 = zerocopy::transmute!([port, 0]);
        self.as_mut_bytes()[size_of::<Header>()..].copy_from_slice(rest.as_bytes());
        self
    }

    /// The frame that has come to a `port`. Where only some fields are read, no others are copied.
    #[inline(always)]
    pub fn read(port: u16, header: &Header) -> Self {
        let words: [u32; 9] = std::array::from_fn(|nth| header.get(nth).copied().unwrap_or(port.into()));
        let [_, time_or_map, ..]: [u64; 4] = zerocopy::transmute!(*header);
        Self { time_or_map, ..zerocopy::transmute!(words) }
    }

    /// All of it but its input and its extension.
    #[inline(always)]
    pub fn header_bytes(&self) -> &Header {
        Header::ref_from_prefix(self.as_bytes()).expect("a frame begins with a header").0
    }

    /// What a switch does to a copy of a `header` that has room for one more hop.
    #[inline(always)]
    pub fn through_switch(header: &Header, is_marked: bool) -> impl FnOnce(&mut Header) + use<> {
        let [flags, hops] = [offset_of!(Frame, destination_and_flags), offset_of!(Frame, waypoint_and_hops)]
            .map(|it| it / size_of::<u32>());
        let words = (
            header[flags] | (Flag::Marked as u32 * u32::from(is_marked)) << ID_BITS,
            header[hops] + (1 << ID_BITS),
        );
        move |copy| (copy[flags], copy[hops]) = words
    }

    /// Fills in a data packet's `class`, its `payload`, and when its first bit is `sent`.
    #[inline]
    pub fn set_data(&mut self, class: u8, payload: u32, sent: Time) {
        self.source_and_kind |= u32::from(class) << CLASS_SHIFT;
        (self.payload_or_offset, self.time_or_map) = (payload as u16, sent.0);
    }

    /// Notes when a request for grants is made, so that its answer shows how long it took.
    pub fn set_sent(&mut self, sent: Time) {
        self.time_or_map = sent.0;
    }

    /// A control packet that goes back to its source with its entropy, its flags and its time of sending.
    #[inline]
    pub fn answer(&self, kind: Kind) -> Self {
        let back = Self::new(kind, [self.destination(), self.source()], self.sequence, self.entropy);
        let destination_and_flags = self.source().0 | self.destination_and_flags & !ID_MASK;
        Self { destination_and_flags, time_or_map: self.time_or_map, ..back }
    }

    /// Fills in the answer to a `packet`: all packets before `cumulative` have come, and so many `bytes` in all.
    #[inline]
    pub fn set_acknowledged(&mut self, packet: u32, cumulative: u32, bytes: u32) {
        let ahead = serial_difference(cumulative, packet);
        let is_near = i32::from(DISTANT) < ahead && ahead < WHOLE_PART.into();
        (self.payload_or_offset, self.running_total) =
            if is_near { (ahead as u16, bytes) } else { (DISTANT as u16, ahead as u32) };
    }

    /// Those bytes, unless it has had no room for them.
    #[inline]
    pub fn acknowledged_bytes(&self) -> Option<u32> {
        (self.payload_or_offset != DISTANT as u16).then_some(self.running_total)
    }

    /// Makes an acknowledgement say only that all of its packet's part has come, and all earlier ones.
    pub fn set_whole_part(&mut self) {
        self.payload_or_offset = WHOLE_PART as u16;
    }

    /// Whether it [says that](Self::set_whole_part).
    #[inline(always)]
    pub fn is_for_whole_part(&self) -> bool {
        self.payload_or_offset == WHOLE_PART as u16
    }

    /// How many switches it has crossed.
    #[inline(always)]
    pub fn hops(&self) -> u16 {
        self.extension.hops | (self.waypoint_and_hops >> ID_BITS) as u16
    }

    /// The frame as it crosses its next link, with so many `hops` more.
    #[inline(always)]
    pub fn on_link(&self, input: PortId, hops: u8) -> Self {
        let hops = self.hops().saturating_add(hops.into());
        let waypoint_and_hops = self.waypoint().0 | u32::from(hops) << ID_BITS;
        Self { input, waypoint_and_hops, extension: Extension { hops: hops & !0xff }, ..*self }
    }

    /// The same, if that has no extension: its present header, and what is to be done to a copy of it. A header that was
    /// changed before it was copied would go by way of the stack.
    #[inline(always)]
    pub fn header_on_link<const IS_PLAIN: bool>(
        &self,
        hops: u8,
    ) -> Option<(&Header, impl FnOnce(&mut Header))> {
        const WORD: usize = offset_of!(Frame, waypoint_and_hops) / size_of::<u32>();
        let (word, overflows) = self.waypoint_and_hops.overflowing_add(u32::from(hops) << ID_BITS);
        let (header, _) = Header::ref_from_prefix(self.as_bytes()).ok()?;
        let is_narrow = IS_PLAIN || !overflows && self.header().is_some();
        is_narrow.then_some((header, move |header: &mut Header| header[WORD] = word))
    }

    /// All of a frame that has no extension, but for its input.
    #[inline(always)]
    pub fn narrow(self) -> Header {
        let [header @ .., _]: [u32; 9] = zerocopy::transmute!(self);
        header
    }

    /// It is `None` if the frame has an extension.
    #[inline(always)]
    fn header(&self) -> Option<&Header> {
        let (header, _) = Header::ref_from_prefix(self.as_bytes()).ok()?;
        (self.extension == Extension::default()).then_some(header)
    }

    #[inline]
    pub fn trim(&mut self) {
        self.source_and_kind = self.source_and_kind & !KIND_MASK | (Kind::Trimmed as u32) << ID_BITS;
    }

    #[inline(always)]
    pub fn kind(&self) -> Kind {
        match (self.source_and_kind & KIND_MASK) >> ID_BITS {
            0 => Kind::Data,
            1 => Kind::Trimmed,
            2 => Kind::Request,
            3 => Kind::Ack,
            4 => Kind::Nack,
            _ => Kind::Grant,
        }
    }

    /// Whether it is a control packet or has the `full` payload, stays narrow on its next link, and may be lost in silence.
    #[inline(always)]
    pub fn is_plain(&self, full: u32) -> bool {
        std::hint::select_unpredictable(self.kind() == Kind::Data, self.payload(), full) == full
            && self.header_on_link::<false>(1).is_some()
            && !self.has(Flag::Watched)
    }

    /// Whether it is a data packet between these ends that has the `full` payload and no flag, and has taken a shortest path.
    #[inline(always)]
    pub fn is_routine(&self, [source, destination]: [EndpointId; 2], full: u32) -> bool {
        const CLASS_MASK: u32 = (Frame::CLASSES as u32 - 1) << CLASS_SHIFT;
        self.source_and_kind & !CLASS_MASK == source.0
            && self.destination_and_flags == destination.0
            && self.payload() == full
    }

    /// What makes a copy of a routine packet's header into that of the one with a `sequence` number.
    #[inline(always)]
    pub fn stamp(sequence: u32, entropy: u16, sent: Time) -> impl FnOnce(&mut Header) {
        move |header| {
            let mut write = |offset: usize, bytes: &[u8]| {
                header.as_mut_bytes()[offset..][..bytes.len()].copy_from_slice(bytes)
            };
            write(offset_of!(Self, time_or_map), sent.0.as_bytes());
            write(offset_of!(Self, sequence), sequence.as_bytes());
            write(offset_of!(Self, entropy), entropy.as_bytes());
        }
    }

    /// The *plain* acknowledgement of a routine packet: all up to that have come, and no other, with so many `bytes` in all.
    #[inline(always)]
    pub fn plain_ack(&self, bytes: u32) -> Self {
        let back = Self::new(Kind::Ack, [self.destination(), self.source()], self.sequence, self.entropy);
        Self { payload_or_offset: 1, running_total: bytes, ..back }
    }

    /// Whether it is such a one, and has taken a shortest path to this `destination`.
    #[inline(always)]
    pub fn is_plain_ack_for(&self, destination: EndpointId) -> bool {
        self.source_and_kind >> ID_BITS == Kind::Ack as u32
            && self.destination_and_flags == destination.0
            && self.map() == 0
            && self.payload_or_offset == 1
    }

    /// Whether it goes from a connection's receiver back to its sender.
    #[inline(always)]
    pub fn is_answer(&self) -> bool {
        matches!(self.kind(), Kind::Ack | Kind::Nack | Kind::Grant)
    }

    /// Whether it is a request from a connection that has nothing in flight.
    #[inline(always)]
    pub fn asks_only_for_grants(&self) -> bool {
        self.kind() == Kind::Request && !self.has(Flag::AsksForAck)
    }

    /// Whether the routing has sent it by way of one.
    #[inline]
    pub fn has_waypoint(&self) -> bool {
        matches!(self.leg(), Leg::Outbound | Leg::Inbound)
    }

    /// Whether it began as a data packet, and so counts in the results.
    #[inline]
    pub fn is_counted(&self) -> bool {
        matches!(self.kind(), Kind::Data | Kind::Trimmed)
    }

    #[inline(always)]
    pub fn source(&self) -> EndpointId {
        EndpointId(self.source_and_kind & ID_MASK)
    }

    #[inline(always)]
    pub fn destination(&self) -> EndpointId {
        EndpointId(self.destination_and_flags & ID_MASK)
    }

    #[inline(always)]
    pub fn class(&self) -> u8 {
        (self.source_and_kind >> CLASS_SHIFT) as u8 % Self::CLASSES
    }

    #[inline(always)]
    pub fn has(&self, flag: Flag) -> bool {
        self.destination_and_flags & (flag as u32) << ID_BITS != 0
    }

    #[inline(always)]
    pub fn set(&mut self, flag: Flag, is_set: bool) {
        self.destination_and_flags |= (flag as u32 * u32::from(is_set)) << ID_BITS;
    }

    /// All its [flags](Flag).
    #[inline(always)]
    pub fn flags(&self) -> u8 {
        (self.destination_and_flags >> ID_BITS) as u8
    }

    #[inline(always)]
    pub fn set_flags(&mut self, flags: u8) {
        self.destination_and_flags |= u32::from(flags) << ID_BITS;
    }

    /// Of a data packet.
    #[inline(always)]
    pub fn payload(&self) -> u32 {
        self.payload_or_offset.into()
    }

    /// When a data packet's first bit left its source, or a request for grants was made. An answer has it too, unless it
    /// has a [map](Self::map).
    #[inline]
    pub fn sent(&self) -> Time {
        Time(self.time_or_map)
    }

    /// Of the answer to a `packet`. Like that, it is a packet number of their connection.
    #[inline]
    pub fn cumulative(&self, packet: u32) -> u32 {
        match self.payload_or_offset as i16 {
            DISTANT => packet.wrapping_add(self.running_total),
            ahead => packet.wrapping_add_signed(ahead.into()),
        }
    }

    /// The packet number at which the map in the selective acknowledgement of a `packet` begins.
    #[inline]
    pub fn map_start(&self, packet: u32) -> u32 {
        mapped(packet, self.cumulative(packet)).start
    }

    /// A bit for each of the 64 packets from there on that has arrived.
    #[inline]
    pub fn map(&self) -> u64 {
        self.time_or_map
    }

    #[inline]
    pub fn set_map(&mut self, map: u64) {
        self.time_or_map = map;
    }

    /// For all that the connection has had since it got busy: the bytes that an acknowledgement has seen, that a grant allows, or that any other
    /// kind asks to be allowed.
    #[inline]
    pub fn running_total(&self) -> u32 {
        self.running_total
    }

    #[inline]
    pub fn set_running_total(&mut self, bytes: u32) {
        self.running_total = bytes;
    }

    #[inline(always)]
    pub fn leg(&self) -> Leg {
        match self.source_and_kind >> LEG_SHIFT {
            0 => Leg::Direct,
            1 => Leg::Outbound,
            2 => Leg::Inbound,
            _ => Leg::Detour,
        }
    }

    pub fn waypoint(&self) -> RouterId {
        RouterId(self.waypoint_and_hops & ID_MASK)
    }

    pub fn begin(&mut self, leg: Leg, waypoint: RouterId) {
        self.source_and_kind = (self.source_and_kind % (1 << LEG_SHIFT)) | (leg as u32) << LEG_SHIFT;
        self.waypoint_and_hops = self.waypoint_and_hops & !ID_MASK | waypoint.0;
    }

    pub fn transport_header(&self) -> TransportHeader {
        let Self { source_and_kind, time_or_map, running_total, entropy, payload_or_offset, .. } = *self;
        let flags = (self.destination_and_flags >> ID_BITS) as u8;
        TransportHeader { source_and_kind, flags, time_or_map, running_total, entropy, payload_or_offset }
    }

    /// The frame that has crossed routers with credits as this `packet`.
    pub fn of_packet(packet: &Packet, header: TransportHeader) -> Self {
        let mut frame = Self {
            source_and_kind: header.source_and_kind,
            destination_and_flags: packet.destination.0 | u32::from(header.flags) << ID_BITS,
            sequence: packet.sequence,
            time_or_map: header.time_or_map,
            running_total: header.running_total,
            entropy: header.entropy,
            payload_or_offset: header.payload_or_offset,
            waypoint_and_hops: u32::from(packet.hops) << ID_BITS,
            input: packet.input,
            extension: Extension { hops: packet.hops & !0xff },
        };
        frame.begin(packet.leg, packet.waypoint());
        frame.set(Flag::Marked, packet.is_marked());
        frame
    }
}

/// What the [routine](Frame::is_routine) packets of one connection have in common.
#[derive(Clone, Copy, Default, Portable)]
pub struct Template(u64);

impl Template {
    #[inline(always)]
    pub fn new(ends: [EndpointId; 2], class: u8) -> Self {
        let mut frame = Frame::new(Kind::Data, ends, 0, 0);
        frame.set_data(class, 0, Time::ZERO);
        Self(zerocopy::transmute!([frame.source_and_kind, frame.destination_and_flags]))
    }

    #[inline(always)]
    pub fn frame(self, sequence: u32, entropy: u16, (payload, sent): (u32, Time)) -> Frame {
        let [source_and_kind, destination_and_flags] = zerocopy::transmute!(self.0);
        let mut frame =
            Frame { source_and_kind, destination_and_flags, sequence, entropy, ..Frame::new_zeroed() };
        frame.set_data(0, payload, sent);
        frame
    }
}

impl TransportHeader {
    pub fn source(self) -> EndpointId {
        EndpointId(self.source_and_kind & ID_MASK)
    }
}

impl AnyPacket for Frame {
    type Signal = Signal;

    fn event_kind(&self) -> u8 {
        match self.kind() {
            Kind::Data => 0,
            Kind::Ack => 1,
            Kind::Trimmed => 11,
            Kind::Request => 12,
            Kind::Nack => 13,
            Kind::Grant => 14,
        }
    }

    #[inline]
    fn form(&self) -> u8 {
        (self.kind() != Kind::Data).into()
    }

    #[inline(always)]
    fn to_header(&self) -> Option<(u16, Header)> {
        Some((self.input.0, *self.header()?))
    }

    #[inline(always)]
    fn from_header(port: u16, header: &Header) -> Option<Self> {
        let mut frame = Self { input: PortId(port), ..Self::new_zeroed() };
        frame.as_mut_bytes()[..size_of::<Header>()].copy_from_slice(header.as_bytes());
        Some(frame)
    }

    fn ends(&self) -> [EndpointId; 2] {
        [self.source(), self.destination()]
    }
}

/// The packets that the map in the selective acknowledgement of a `packet` tells of, if the `cumulative` one is missing.
#[inline]
pub fn mapped(packet: u32, cumulative: u32) -> Range<u32> {
    let start = packet.saturating_sub(u64::BITS - 1).max(cumulative.saturating_add(1));
    start..start.saturating_add(u64::BITS)
}

/// By how much one running total is ahead of another, which is negative if it is behind.
#[inline]
pub fn serial_difference(total: u32, other: u32) -> i32 {
    total.wrapping_sub(other) as i32
}

impl fmt::Debug for Frame {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { sequence, entropy, .. } = *self;
        match self.kind() {
            Kind::Data => write!(f, "packet {sequence} of {}B", self.payload()),
            Kind::Trimmed => write!(f, "trimmed packet {sequence}"),
            Kind::Request => write!(f, "request about packet {sequence}"),
            Kind::Ack => match self.acknowledged_bytes() {
                Some(bytes) => write!(f, "acknowledgement of packet {sequence} and {bytes}B in all"),
                None => write!(f, "acknowledgement of packet {sequence}"),
            },
            Kind::Nack => write!(f, "negative acknowledgement of packet {sequence}"),
            Kind::Grant => write!(f, "grant of {}B in all", self.running_total()),
        }?;
        let mark = if self.has(Flag::Marked) { ", marked" } else { "" };
        write!(f, " from {:?} to {:?}, entropy {entropy}{mark}", self.source(), self.destination())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_names_its_cumulative_number_at_any_distance() {
        let packet: u32 = 1 << 31;
        for distance in (0..30).flat_map(|bits| (1 << bits) - 2..(1 << bits) + 2).flat_map(|it| [it, -it]) {
            let mut answer = Frame::new(Kind::Nack, [EndpointId(0); 2], 0, 0);
            let cumulative = packet.wrapping_add_signed(distance);
            answer.set_acknowledged(packet, cumulative, 7);
            assert!(answer.cumulative(packet) == cumulative && !answer.is_for_whole_part(), "{distance}");
            assert!(answer.acknowledged_bytes().is_none_or(|bytes| bytes == 7), "{distance}");
        }
    }
}
