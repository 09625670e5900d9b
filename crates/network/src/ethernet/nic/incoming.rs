//! A busy connection at its receiver, and the answers that its packets draw.

use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, Time};

use super::design::{NicDesign, ProfileId};
use super::pacer::ConnectionId;
use super::packet_set::PacketSet;
use super::part::{Lane, Part};
use crate::Network;
use crate::endpoint::timer::next_check;
use crate::ethernet::frame::{Flag, Frame, Kind};
use crate::ethernet::path::Way;
use crate::ids::{EndpointId, PortId};
use crate::packet::Leg;

/// What every packet needs comes first.
#[derive(Debug, Serialize, Deserialize, Portable)]
#[repr(C)]
pub struct Incoming {
    pub received: PacketSet,
    /// The bytes of distinct packets: in all, which wraps round, and since the last acknowledgement.
    bytes: u32,
    unacknowledged: u32,
    /// It means nothing while all that has come is acknowledged.
    held: HeldAck,
    /// Whether a timer is set for that.
    pub has_timer: bool,
    has_begun: bool,
    has_waypoints: bool,
    /// Under selective acknowledgement: whether a packet has asked for one since there was last no gap. Under
    /// go-back-N: whether the sender has been told of the gap.
    has_noted_gap: bool,
    pub lane: Option<Lane>,
    /// For how long an acknowledgement may be held.
    longest_hold: Time,
    pub id: ConnectionId,
    pub profile: ProfileId,
    /// The parts that its sender has not closed, and the packets of all that it has announced.
    pub open_parts: u32,
    packets: u32,
}

/// An acknowledgement that waits for more packets to cover.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, Portable)]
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
    #[inline]
    pub fn new(ends @ [source, me]: [EndpointId; 2], part: Part, network: &Network) -> Self {
        // It must not hold an acknowledgement past its sender's timeout, which is shortest without detours.
        let terms = network.nic().terms(ends, me, None, Way::default(), network.parts());
        Self {
            id: (source, part.first),
            lane: part.lane,
            profile: terms.profile,
            open_parts: 0,
            packets: 0,
            received: PacketSet::default(),
            bytes: 0,
            unacknowledged: 0,
            has_begun: false,
            has_waypoints: false,
            held: HeldAck::default(),
            // The other half of what the timeout leaves is for queues.
            longest_hold: Time(terms.timeout.saturating_sub(terms.slowest_round_trip).0 / 2),
            has_timer: false,
            has_noted_gap: false,
        }
    }

    /// Takes the profile that its sender will, at the first `frame` that has come by way of a waypoint.
    #[inline]
    pub fn follow_waypoints(&mut self, frame: &Frame, network: &Network) {
        if frame.has_waypoint() && !std::mem::replace(&mut self.has_waypoints, true) {
            let (me, way) = (frame.destination(), Way { has_waypoints: true, ..Way::default() });
            self.profile = network.nic().terms([frame.source(), me], me, None, way, network.parts()).profile;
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

    /// Takes a `packet` from the sender, and gives the kind of its [answer](Self::answer), if it draws one.
    #[inline(always)]
    pub fn receive(
        &mut self,
        (frame, kind): (&Frame, Kind),
        packet: u32,
        now: Time,
        network: &Network,
    ) -> (Reception, Option<Kind>) {
        let design = network.nic();
        let reception = match kind {
            Kind::Data if packet > self.received.cumulative && !design.is_selective => Reception::OutOfOrder,
            Kind::Data if self.received.insert(packet) => Reception::New,
            Kind::Data => Reception::Copy,
            _ => Reception::Header,
        };
        if reception == Reception::New {
            if self.unacknowledged == 0 {
                self.held.first = now;
            }
            let bytes = frame.payload() + network.transport.header;
            (self.bytes, self.unacknowledged) = (self.bytes.wrapping_add(bytes), self.unacknowledged + bytes);
        }
        let is_missing =
            reception == Reception::OutOfOrder || kind == Kind::Trimmed && !self.received.contains(packet);
        let answer = match design.is_selective {
            true if is_missing => Some(Kind::Nack),
            true if kind != Kind::Data && frame.asks_only_for_grants() && !self.is_complete() => None,
            true if self.is_ack_due(frame, reception, design) => Some(Kind::Ack),
            true => {
                let (sequence, entropy, plane) = (frame.sequence, frame.entropy, frame.input);
                self.held = HeldAck { sequence, packet, entropy, plane, latest: now, ..self.held };
                None
            }
            false if is_missing => (!std::mem::replace(&mut self.has_noted_gap, true)).then_some(Kind::Nack),
            false => {
                self.has_noted_gap &= reception != Reception::New;
                Some(Kind::Ack)
            }
        };
        (reception, answer)
    }

    /// An acknowledgement of a `packet`, or a negative one.
    #[inline(always)]
    pub fn answer(&mut self, frame: &Frame, packet: u32, kind: Kind, design: &NicDesign) -> Frame {
        let mut answer = frame.answer(kind);
        answer.set_acknowledged(packet, self.received.cumulative, self.bytes);
        answer.set(Flag::ByWaypoint, frame.has_waypoint());
        answer.set(Flag::ByDetour, frame.leg() == Leg::Detour);
        if kind == Kind::Ack {
            self.unacknowledged = 0;
            if design.is_selective {
                let map = self.received.has_gaps().then(|| self.received.map(answer.map_start(packet)));
                answer.set_map(map.unwrap_or(0));
            }
        }
        answer
    }

    fn held(&self) -> Option<HeldAck> {
        (self.unacknowledged > 0).then_some(self.held)
    }

    /// When to look again at the acknowledgement that it holds, if it holds one. That is `now` if it is due.
    #[inline]
    pub fn next_ack_check(&self, now: Time, design: &NicDesign) -> Option<Time> {
        let HeldAck { first, latest, .. } = self.held()?;
        let due = (latest + design.profile(self.profile).ack_delay).min(first + self.longest_hold);
        Some(next_check(due, latest, now))
    }

    /// The acknowledgement that it holds, and its plane.
    pub fn release_ack(&mut self, me: EndpointId, design: &NicDesign) -> Option<(Frame, PortId)> {
        let HeldAck { sequence, packet, entropy, plane, .. } = self.held()?;
        let mut latest = Frame::new(Kind::Data, [self.id.0, me], sequence, entropy);
        latest.set(Flag::Probe, true);
        Some((self.answer(&latest, packet, Kind::Ack, design), plane))
    }

    #[inline(always)]
    fn is_ack_due(&mut self, frame: &Frame, reception: Reception, design: &NicDesign) -> bool {
        let mut is_due = !std::mem::replace(&mut self.has_begun, true);
        if self.has_noted_gap || frame.has(Flag::AsksForAck) {
            self.has_noted_gap = self.received.has_gaps();
            is_due |= frame.has(Flag::AsksForAck) || !self.has_noted_gap;
        }
        is_due
            || reception != Reception::New
            || frame.has(Flag::Marked)
            || self.unacknowledged >= design.ack_every
    }
}
