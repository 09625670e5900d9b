//! A busy connection at its receiver, and the answers that its packets draw.

use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, Time, prefetch_one};

use super::design::{NicDesign, ProfileId};
use super::pacer::ConnectionId;
use super::part::{Lane, Part};
use super::receive_bitmap::ReceiveBitmap;
use crate::Network;
use crate::congestion::Protocol;
use crate::endpoint::timer::next_check;
use crate::ethernet::frame::{Flag, Frame, Kind};
use crate::ids::{EndpointId, PortId};

#[derive(Debug, Serialize, Deserialize, Portable)]
pub struct Incoming {
    pub id: ConnectionId,
    pub lane: Option<Lane>,
    pub profile: ProfileId,
    /// The parts that its sender has not closed, and the packets of all that it has announced.
    pub open_parts: u32,
    packets: u32,
    received: ReceiveBitmap,
    /// The bytes of distinct packets: in all, which wraps round, and since the last acknowledgement.
    bytes: u32,
    unacknowledged: u32,
    has_begun: bool,
    /// Unless all that has come is acknowledged; for how long it may be; and whether a timer is set for it.
    held: Option<HeldAck>,
    longest_hold: Time,
    pub has_timer: bool,
    /// Under selective acknowledgement: whether a packet has asked for one since there was last no gap. Under
    /// go-back-N: whether the sender has been told of the gap.
    has_noted_gap: bool,
}

/// An acknowledgement that waits for more packets to cover.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, Portable)]
struct HeldAck {
    /// Of the latest packet.
    sequence: u32,
    packet: u32,
    entropy: u16,
    plane: PortId,
    /// When the first and the latest came.
    first: Time,
    latest: Time,
}

/// What a packet was to its receiver.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reception {
    New,
    Copy,
    /// Go-back-N has no use for it.
    OutOfOrder,
    /// It has no payload.
    Header,
}

impl Incoming {
    /// For the first `part` that it is to carry.
    pub fn new(ends @ [source, me]: [EndpointId; 2], part: Part, network: &Network) -> Self {
        let terms = network.ethernet().terms(ends, me, network.parts());
        Self {
            id: (source, part.first),
            lane: part.lane,
            profile: terms.profile,
            open_parts: 0,
            packets: 0,
            received: ReceiveBitmap::default(),
            bytes: 0,
            unacknowledged: 0,
            has_begun: false,
            held: None,
            // The other half of what the timeout leaves is for queues.
            longest_hold: Time(terms.timeout.saturating_sub(terms.round_trip).0 / 2),
            has_timer: false,
            has_noted_gap: false,
        }
    }

    /// Adds a part of so many `packets`, and returns the number of its first.
    pub fn expect(&mut self, packets: u32) -> u32 {
        (self.open_parts, self.packets) = (self.open_parts + 1, self.packets + packets);
        self.packets - packets
    }

    #[inline(always)]
    pub fn is_complete(&self) -> bool {
        self.received.cumulative == self.packets
    }

    #[inline(always)]
    pub fn has_gap_before(&self, packet: u32) -> bool {
        packet > self.received.cumulative
    }

    /// Takes a `packet` from the sender, and gives the answer, if it draws one.
    #[inline]
    pub fn receive(
        &mut self,
        frame: &Frame,
        packet: u32,
        now: Time,
        network: &Network,
    ) -> (Reception, Option<Frame>) {
        let design = &network.ethernet().nic;
        let reception = match frame.kind() {
            Kind::Data if self.received.contains(packet) => Reception::Copy,
            Kind::Data if design.protocol == Protocol::Roce && packet > self.received.cumulative => {
                Reception::OutOfOrder
            }
            Kind::Data => Reception::New,
            _ => Reception::Header,
        };
        if reception == Reception::New {
            self.received.insert(packet);
            let bytes = network.transport.wire_bytes(frame.payload());
            (self.bytes, self.unacknowledged) = (self.bytes.wrapping_add(bytes), self.unacknowledged + bytes);
        }
        let is_missing = frame.kind() != Kind::Request && !self.received.contains(packet);
        let answer = match design.protocol {
            Protocol::Uet if is_missing => Some(frame.answer(Kind::Nack)),
            Protocol::Uet if frame.asks_only_for_grants() && !self.is_complete() => None,
            Protocol::Uet if self.is_ack_due(frame, reception, design) => {
                Some(self.acknowledge_selectively(frame, packet))
            }
            Protocol::Uet => {
                self.held = Some(HeldAck {
                    sequence: frame.sequence,
                    packet,
                    entropy: frame.entropy,
                    plane: frame.input,
                    first: self.held.map_or(now, |held| held.first),
                    latest: now,
                });
                None
            }
            Protocol::Roce if is_missing => (!std::mem::replace(&mut self.has_noted_gap, true)).then(|| {
                let mut nack = frame.answer(Kind::Nack);
                nack.set_acknowledged(packet, self.received.cumulative, self.bytes);
                nack
            }),
            Protocol::Roce => {
                self.has_noted_gap &= reception != Reception::New;
                Some(self.acknowledge(frame, packet))
            }
        };
        (reception, answer)
    }

    /// When to look again at the acknowledgement that it holds, if it holds one. That is `now` if it is due.
    #[inline]
    pub fn next_ack_check(&self, now: Time, design: &NicDesign) -> Option<Time> {
        let HeldAck { first, latest, .. } = self.held?;
        let due = (latest + design.profile(self.profile).ack_delay).min(first + self.longest_hold);
        Some(next_check(due, latest, now))
    }

    /// The acknowledgement that it holds, and its plane.
    pub fn release_ack(&mut self, me: EndpointId) -> Option<(Frame, PortId)> {
        let HeldAck { sequence, packet, entropy, plane, .. } = self.held?;
        let mut latest = Frame::new(Kind::Data, [self.id.0, me], sequence, entropy);
        latest.set(Flag::Probe, true);
        Some((self.acknowledge_selectively(&latest, packet), plane))
    }

    #[inline(always)]
    pub fn prefetch(&self) {
        prefetch_one(self);
        self.received.prefetch();
    }

    #[inline(always)]
    fn is_ack_due(&mut self, frame: &Frame, reception: Reception, design: &NicDesign) -> bool {
        let has_asked = self.has_noted_gap || frame.has(Flag::AsksForAck);
        self.has_noted_gap = has_asked && self.received.has_gaps();
        let is_first = !std::mem::replace(&mut self.has_begun, true);
        is_first
            || reception != Reception::New
            || frame.has(Flag::Marked)
            || frame.has(Flag::AsksForAck)
            || (has_asked && !self.received.has_gaps())
            || self.unacknowledged >= design.ack_every
    }

    #[inline(always)]
    fn acknowledge_selectively(&mut self, frame: &Frame, packet: u32) -> Frame {
        let mut ack = self.acknowledge(frame, packet);
        ack.set_map(self.received.map(ack.map_start(packet)));
        ack
    }

    #[inline(always)]
    fn acknowledge(&mut self, frame: &Frame, packet: u32) -> Frame {
        (self.unacknowledged, self.held) = (0, None);
        let mut ack = frame.answer(Kind::Ack);
        ack.set_acknowledged(packet, self.received.cumulative, self.bytes);
        ack
    }
}
