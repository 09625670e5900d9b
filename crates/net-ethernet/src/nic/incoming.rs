//! A busy connection at its receiver, and the answers that its packets draw.

use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, Time};
use warpsim_net_base::ids::{EndpointId, PortId};
use warpsim_net_design::Network;
use warpsim_net_design::nic::{NicDesign, ProfileId};
use warpsim_net_design::part::Lane;
use warpsim_net_design::path::Way;
use warpsim_net_design::wire::event::Manifest;
use warpsim_net_design::wire::frame::{Flag, Frame, Kind, mapped};
use warpsim_net_device::timer::next_check;
use warpsim_net_topology::packet::Leg;

use super::pacer::ConnectionId;
use super::packet_set::PacketSet;
use super::part_queue::{PartQueue, Queued, Span};
use super::table::{Key, Listed};
use super::terms_cache::TermsCache;

/// What every packet needs comes first.
#[derive(Debug, Serialize, Deserialize, Portable)]
#[repr(C)]
pub struct Incoming {
    /// A copy of the part that was last [looked up](Self::look_up), which it still has, and when its message was created.
    pub created: Time,
    recent: Span,
    /// Whether a timer is set for the acknowledgement that it holds.
    pub has_timer: bool,
    has_begun: bool,
    /// Under selective acknowledgement: whether a packet has asked for one since there was last no gap. Under
    /// go-back-N: whether the sender has been told of the gap.
    has_noted_gap: bool,
    /// The bytes of distinct packets: in all, which wraps round, and since the last acknowledgement.
    bytes: u32,
    unacknowledged: u32,
    pub received: PacketSet,
    /// It is blank while all that has come is acknowledged.
    held: HeldAck,
    source: EndpointId,
    lane: Option<Lane>,
    has_waypoints: bool,
    /// Once it has needed them: its profile, and for how long an acknowledgement may be held.
    profile: Option<ProfileId>,
    longest_hold: Time,
    /// The sequence numbers of its first packet here and at its sender.
    first: u32,
    since: u32,
    /// From the first that has not come on.
    pub parts: PartQueue<Expected, 0>,
}

/// The full packets that a receiver expects next.
#[derive(Clone, Copy, Portable)]
pub struct Expectation {
    pub source: EndpointId,
    /// Of the first.
    pub sequence: u32,
    /// All that it has had before that, and since its last acknowledgement.
    pub bytes: u32,
    pub unacknowledged: u32,
}

impl Expectation {
    /// All that it will have had once the packet with a `sequence` number has come.
    #[inline(always)]
    pub fn bytes_through(&self, sequence: u32, full_bytes: u32) -> u32 {
        self.bytes.wrapping_add((sequence.wrapping_sub(self.sequence) + 1).wrapping_mul(full_bytes))
    }

    pub const NOTHING: Self = Self { source: EndpointId(u32::MAX), sequence: 0, bytes: 0, unacknowledged: 0 };
}

/// What a receiver notes of a part.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, Portable)]
pub struct Expected {
    pub manifest: Manifest,
    /// Whether the receiver keeps track of its message apart.
    pub is_tracked: bool,
    /// All of it, unless its sender has given it up.
    pub has_come: bool,
}

impl Expected {
    /// The first part of a connection, from its `first` sequence number on.
    #[inline(always)]
    pub fn queued(manifest: Manifest, (first, packets): (u32, u32), is_tracked: bool) -> Queued<Self> {
        let notes = Self { manifest, is_tracked, has_come: false };
        Queued { span: Span { first, start: 0, packets }, notes }
    }
}

/// An acknowledgement that waits for more packets to cover. Those of them that are beyond a gap fit in one map.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, Portable)]
struct HeldAck {
    /// Of the highest packet.
    sequence: u32,
    packet: u32,
    /// The lowest that was beyond a gap when it came.
    lowest_early: Option<NonZeroU32>,
    /// Of the latest packet.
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

impl Listed for Incoming {
    #[inline(always)]
    fn key(&self) -> Key {
        Key { peer: self.source, lane: self.lane, first: self.first }
    }

    fn firsts(&self) -> impl Iterator<Item = u32> {
        self.parts.iter().map(|part| part.span.first)
    }
}

impl Incoming {
    /// All that it needs until a part is whole.
    pub const BYTES_FOR_PACKETS: usize = std::mem::offset_of!(Self, first);

    /// For the first `part` that it is to carry.
    #[inline(always)]
    pub fn new(source: EndpointId, lane: Option<Lane>, part: Queued<Expected>) -> Self {
        Self {
            recent: part.span,
            created: part.notes.manifest.created,
            source,
            first: part.span.first,
            since: part.span.first,
            lane,
            received: PacketSet::default(),
            bytes: 0,
            unacknowledged: 0,
            has_begun: false,
            has_waypoints: false,
            held: HeldAck::default(),
            profile: None,
            longest_hold: Time::ZERO,
            has_timer: false,
            has_noted_gap: false,
            parts: PartQueue::new(part),
        }
    }

    /// Takes up where a connection left off that it has forgotten, which got busy with the packet `since` and had so many `bytes`.
    pub fn continue_from(&mut self, since: u32, bytes: u32) {
        (self.since, self.bytes, self.has_begun) = (since, bytes, true);
    }

    pub fn id(&self) -> ConnectionId {
        (self.source, self.since)
    }

    /// The number of the packet with a `sequence` number, unless it has forgotten that.
    #[inline(always)]
    pub fn look_up(&mut self, sequence: u32) -> Option<u32> {
        self.recent.number_of(sequence).or_else(|| {
            std::hint::cold_path();
            let part = self.parts.with_sequence(sequence);
            (self.recent, self.created) = (part.span, part.notes.manifest.created);
            self.recent.number_of(sequence)
        })
    }

    /// Whether all of the part that was last looked up has come.
    #[inline(always)]
    pub fn has_whole_part(&self) -> bool {
        self.received.contains_all(self.recent.start..self.recent.end())
    }

    /// Forgets its oldest part, and says whether it has others.
    #[inline]
    pub fn drop_oldest(&mut self) -> bool {
        let has_more = self.parts.pop();
        if self.recent.first < self.parts.oldest.span.first {
            (self.recent, self.created) = (self.parts.oldest.span, self.parts.oldest.notes.manifest.created);
        }
        has_more
    }

    /// Its profile at the endpoint `me`, and for how long an acknowledgement may be held.
    #[inline(always)]
    pub fn terms(&mut self, me: EndpointId, known: &mut TermsCache, network: &Network) -> (ProfileId, Time) {
        let profile = *self.profile.get_or_insert_with(|| {
            // It must not hold an acknowledgement past its sender's timeout, which is shortest without detours.
            let way = Way { has_waypoints: self.has_waypoints, ..Way::default() };
            let terms = known.get(([self.source, me], me), None, way, network);
            // The other half of what the timeout leaves is for queues.
            self.longest_hold = Time(terms.timeout.saturating_sub(terms.slowest_round_trip).0 / 2);
            terms.profile
        });
        (profile, self.longest_hold)
    }

    /// Takes the profile that its sender will, from the first `frame` that has come by way of a waypoint.
    #[inline]
    pub fn follow_waypoints(&mut self, frame: &Frame) {
        if frame.has_waypoint() && !std::mem::replace(&mut self.has_waypoints, true) {
            self.profile = None;
        }
    }

    #[inline(always)]
    pub fn is_complete(&self) -> bool {
        self.received.cumulative == self.parts.newest().span.end()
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
            self.count(frame.payload() + network.transport.header, now);
        }
        let is_missing =
            reception == Reception::OutOfOrder || kind == Kind::Trimmed && !self.received.contains(packet);
        let answer = match design.is_selective {
            true if is_missing => Some(Kind::Nack),
            true if kind != Kind::Data && frame.asks_only_for_grants() && !self.is_complete() => None,
            true if self.is_ack_due(frame, reception, design) || !self.can_hold(packet) => Some(Kind::Ack),
            true => {
                self.hold(frame, packet, now);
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

    /// What comes next in a [steady](super::steady) stretch, if it is in one.
    #[inline(always)]
    pub fn expectation(&self) -> Option<Expectation> {
        let Self { source, bytes, unacknowledged, recent, .. } = *self;
        let next = self.received.cumulative;
        let is_steady =
            self.has_timer && !self.received.has_gaps() && !self.has_noted_gap && recent.has_number(next);
        is_steady.then(|| Expectation {
            source,
            sequence: recent.first + (next - recent.start),
            bytes,
            unacknowledged,
        })
    }

    /// As [`Self::receive`] and [`Self::answer`], for so many packets that have come as it [expected](Self::expectation). If any are
    /// `held` after its last acknowledgement, it is told how many, when the first came, and the latest.
    #[inline(always)]
    pub fn receive_expected(
        &mut self,
        count: u32,
        held: Option<(u32, Time, (Time, Frame))>,
        design: &NicDesign,
    ) {
        let answered = count - held.map_or(0, |(held, ..)| held);
        if answered > 0 {
            self.bytes = self.bytes.wrapping_add(answered * design.full_bytes);
            self.note_acknowledgement();
        }
        self.received.cumulative += count;
        if let Some((held, first, (time, latest))) = held {
            self.count(held * design.full_bytes, first);
            self.hold(&latest, self.received.cumulative - 1, time);
        }
    }

    #[inline(always)]
    fn note_acknowledgement(&mut self) {
        (self.unacknowledged, self.held) = Default::default();
    }

    #[inline(always)]
    fn count(&mut self, bytes: u32, now: Time) {
        if self.unacknowledged == 0 {
            self.held.first = now;
        }
        (self.bytes, self.unacknowledged) = (self.bytes.wrapping_add(bytes), self.unacknowledged + bytes);
    }

    #[inline(always)]
    fn hold(&mut self, frame: &Frame, packet: u32, now: Time) {
        let held = &mut self.held;
        (held.entropy, held.plane, held.latest) = (frame.entropy, frame.input, now);
        if packet >= held.packet {
            (held.sequence, held.packet) = (frame.sequence, packet);
        }
        if packet > self.received.cumulative {
            held.lowest_early = NonZeroU32::new(held.lowest_early.map_or(packet, |it| packet.min(it.get())));
        }
    }

    /// The lowest and the highest of the held packets that only a map can acknowledge.
    #[inline(always)]
    fn held_beyond_gap(&self) -> Option<[u32; 2]> {
        let (lowest, gap) = (self.held.lowest_early?.get(), self.received.cumulative);
        (self.held.packet > gap).then(|| [lowest.max(gap + 1), self.held.packet])
    }

    /// Whether one acknowledgement can cover a `packet` and all that it holds.
    #[inline(always)]
    fn can_hold(&self, packet: u32) -> bool {
        let gap = self.received.cumulative;
        self.held_beyond_gap().is_none_or(|[lowest, highest]| {
            packet < gap || mapped(highest.max(packet), gap).contains(&lowest.min(packet))
        })
    }

    /// The acknowledgement that it holds, if the answer of this `kind` to a `packet` would end that without covering it.
    /// It is to follow the answer on its path.
    #[inline(always)]
    pub fn ack_left_out(&self, (frame, packet): (&Frame, u32), kind: Kind) -> Option<Frame> {
        let ends = self.held_beyond_gap().filter(|_| kind == Kind::Ack)?;
        let map = mapped(packet, self.received.cumulative);
        ends.iter().any(|end| !map.contains(end)).then(|| self.held_ack(frame.destination(), frame.entropy))
    }

    #[inline(never)]
    fn held_ack(&self, me: EndpointId, entropy: u16) -> Frame {
        let mut ack = Frame::new(Kind::Ack, [me, self.source], self.held.sequence, entropy);
        ack.set(Flag::Probe, true);
        ack.set_acknowledged(self.held.packet, self.received.cumulative, self.bytes);
        ack.set_map(self.map_for(self.held.packet));
        ack
    }

    #[inline(always)]
    fn map_for(&self, packet: u32) -> u64 {
        let received = &self.received;
        if received.has_gaps() { received.map(mapped(packet, received.cumulative).start) } else { 0 }
    }

    /// An acknowledgement of a `packet`, or a negative one.
    #[inline(always)]
    pub fn answer(&mut self, frame: &Frame, packet: u32, kind: Kind, design: &NicDesign) -> Frame {
        let mut answer = blank_answer(frame, kind);
        answer.set_acknowledged(packet, self.received.cumulative, self.bytes);
        if kind == Kind::Ack {
            self.note_acknowledgement();
            if design.is_selective {
                answer.set_map(self.map_for(packet));
            }
        }
        answer
    }

    fn held(&self) -> Option<HeldAck> {
        (self.unacknowledged > 0).then_some(self.held)
    }

    /// When to look again at the acknowledgement that it holds, if it holds one. That is `now` if it is due.
    #[inline]
    pub fn next_ack_check(
        &mut self,
        (me, now): (EndpointId, Time),
        known: &mut TermsCache,
        network: &Network,
    ) -> Option<Time> {
        let HeldAck { first, latest, .. } = self.held()?;
        let (profile, longest_hold) = self.terms(me, known, network);
        let due = (latest + network.nic().profile(profile).ack_delay).min(first + longest_hold);
        Some(next_check(due, latest, now))
    }

    /// The acknowledgement that it holds, and its plane.
    pub fn release_ack(&mut self, me: EndpointId) -> Option<(Frame, PortId)> {
        let HeldAck { entropy, plane, .. } = self.held()?;
        let ack = self.held_ack(me, entropy);
        self.note_acknowledgement();
        Some((ack, plane))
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
            || design.draws_ack(self.unacknowledged)
    }
}

#[inline(always)]
fn blank_answer(frame: &Frame, kind: Kind) -> Frame {
    let mut answer = frame.answer(kind);
    answer.set(Flag::ByWaypoint, frame.has_waypoint());
    answer.set(Flag::ByDetour, frame.leg() == Leg::Detour);
    answer
}

/// The acknowledgement of a `frame` whose part has come and is forgotten.
pub fn answer_to_forgotten(frame: &Frame, design: &NicDesign) -> Frame {
    let mut ack = blank_answer(frame, Kind::Ack);
    ack.set_whole_part();
    if design.is_selective {
        ack.set_map(0);
    }
    ack
}

const _: () = assert!(size_of::<Incoming>() <= 184, "with its serial, it fills three cache lines");
