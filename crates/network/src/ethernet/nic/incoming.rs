//! One message at its receiver, and the answers that its packets draw.

use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, Time, prefetch_one};

use super::design::NicDesign;
use super::receive_bitmap::ReceiveBitmap;
use super::segmentation::Segmentation;
use crate::congestion::Protocol;
use crate::endpoint::timer::next_check;
use crate::endpoint::transport::Transport;
use crate::ethernet::frame::{Flag, Frame, Kind};
use crate::event::Manifest;
use crate::ids::PortId;

#[derive(Debug, Serialize, Deserialize, Portable)]
pub struct IncomingFlow {
    pub manifest: Manifest,
    pub segments: Segmentation,
    received: ReceiveBitmap,
    /// The bytes of distinct packets: in all, which wraps round, and since the last acknowledgement.
    bytes: u32,
    unacknowledged: u32,
    has_begun: bool,
    /// Unless all that has come is acknowledged; and whether a timer is set for it.
    held: Option<HeldAck>,
    pub has_timer: bool,
    /// Under selective acknowledgement: whether a packet has asked for one since there was last no gap. Under
    /// go-back-N: whether the sender has been told of the gap.
    has_noted_gap: bool,
    /// When the last of it came, or [`Time::MAX`].
    pub delivered: Time,
}

/// An acknowledgement that waits for more packets to cover.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, Portable)]
struct HeldAck {
    /// The latest packet, and when the first and the latest came.
    packet: Frame,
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

impl IncomingFlow {
    pub fn new(manifest: Manifest, transport: &Transport) -> Self {
        Self {
            manifest,
            segments: Segmentation::new(manifest.size, transport),
            received: ReceiveBitmap::default(),
            bytes: 0,
            unacknowledged: 0,
            has_begun: false,
            held: None,
            has_timer: false,
            has_noted_gap: false,
            delivered: Time::MAX,
        }
    }

    #[inline(always)]
    pub fn is_complete(&self) -> bool {
        self.received.cumulative == self.segments.packets
    }

    /// Takes a packet from the sender, and gives the answer, if it draws one.
    #[inline]
    pub fn receive(&mut self, frame: &Frame, now: Time, design: &NicDesign) -> (Reception, Option<Frame>) {
        let packet = frame.sequence - self.manifest.first;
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
            self.bytes = self.bytes.wrapping_add(self.segments.bytes(packet));
            self.unacknowledged += self.segments.bytes(packet);
        }
        let is_missing = frame.kind() != Kind::Request && !self.received.contains(packet);
        let answer = match design.protocol {
            Protocol::Uet if is_missing => Some(frame.answer(Kind::Nack)),
            Protocol::Uet if frame.asks_only_for_grants() && !self.is_complete() => None,
            Protocol::Uet if self.is_ack_due(frame, reception, design) => {
                Some(self.acknowledge_selectively(frame))
            }
            Protocol::Uet => {
                self.held = Some(HeldAck {
                    packet: *frame,
                    first: self.held.map_or(now, |held| held.first),
                    latest: now,
                });
                None
            }
            Protocol::Roce if is_missing => (!std::mem::replace(&mut self.has_noted_gap, true)).then(|| {
                let mut nack = frame.answer(Kind::Nack);
                nack.sequence = self.manifest.first + self.received.cumulative;
                nack
            }),
            Protocol::Roce => {
                self.has_noted_gap &= reception != Reception::New;
                Some(self.acknowledge(frame))
            }
        };
        (reception, answer)
    }

    /// When to look again at the acknowledgement that it holds, if it holds one. That is `now` if it is due.
    #[inline]
    pub fn next_ack_check(&self, now: Time, design: &NicDesign) -> Option<Time> {
        let HeldAck { first, latest, .. } = self.held?;
        Some(next_check((latest + design.ack_delay).min(first + design.longest_ack_delay), latest, now))
    }

    /// The acknowledgement that it holds, and its plane.
    pub fn release_ack(&mut self) -> Option<(Frame, PortId)> {
        let HeldAck { mut packet, .. } = self.held?;
        packet.set(Flag::Probe, true);
        Some((self.acknowledge_selectively(&packet), packet.input))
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
    fn acknowledge_selectively(&mut self, frame: &Frame) -> Frame {
        let mut ack = self.acknowledge(frame);
        ack.set_map(self.received.map(ack.map_start() - self.manifest.first));
        ack
    }

    #[inline(always)]
    fn acknowledge(&mut self, frame: &Frame) -> Frame {
        (self.unacknowledged, self.held) = (0, None);
        let mut ack = frame.answer(Kind::Ack);
        ack.set_acknowledged(self.manifest.first + self.received.cumulative, self.bytes);
        ack
    }
}
