//! One message at its sender, from its creation until all of it is acknowledged or it is given up.

use serde::{Deserialize, Serialize};
use warpsim_model::{Impossible, Portable, Random, Time, ensure, prefetch, prefetch_one};

use super::design::NicDesign;
use super::entropy::{Entropies, Permutation, RepsCache};
use super::go_back_n::GoBackN;
use super::scoreboard::Scoreboard;
use super::segmentation::Segmentation;
use crate::Network;
use crate::congestion::{self, Ack, AnyControl, Protocol};
use crate::endpoint::timer::next_check;
use crate::ethernet::frame::{Flag, Frame, Kind, serial_difference};
use crate::event::Manifest;
use crate::ids::EndpointId;
use crate::keys::LONGEST_DELAY;
use crate::scenario::LoadBalancing;
use crate::state::AnyState;

/// As in uet-htsim, a flow that has stopped asking relies on grants that nobody has asked for. But those come last, and
/// may never come, so after so many requests it asks for what it needs.
const MODEST_REQUESTS: u8 = 3;
/// From then on it doubles the time between its requests, so often at most.
const MOST_BACK_OFF: u8 = 10;

#[derive(Debug, Serialize, Deserialize, Portable)]
pub struct Flow {
    pub ends: [EndpointId; 2],
    /// The sequence number of its first packet.
    pub first: u32,
    pub segments: Segmentation,
    pub class: u8,
    pub waits_for: WaitsFor,
    pub has_timer: bool,
    /// A random number that is added to each of its entropies, so that flows hash differently.
    first_entropy: u16,
    /// The requests that have gone unanswered in a row, and when it last sent or heard anything.
    probes: u16,
    last_active: Time,
    /// Its requests for grants since its last data packet.
    requests: u8,
    /// When its last data packet left, if that was new and filled its largest window; and the latest round trip that it has seen.
    filled_window_at: Option<Time>,
    round_trip: Time,
    /// The total of its receiver's grants, as far as it has heard.
    granted: u32,
    recovery: Recovery,
    control: AnyState,
    /// For each plane, if it sprays.
    entropies: Vec<Entropies>,
    /// After a timeout, REPS tries no new entropies until then.
    frozen_until: Time,
}

/// What a flow's next packet waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Portable)]
pub enum WaitsFor {
    /// An acknowledgement or a grant. A flow that has sent everything waits for that too.
    Answer,
    /// The time that its congestion control has named.
    Pacing,
    /// Its turn on the link.
    Link,
}

#[derive(Debug, Serialize, Deserialize, Portable)]
enum Recovery {
    Selective(Scoreboard),
    GoBackN(GoBackN),
}

/// How far a flow has got, in packets from its first.
struct SendPointers {
    /// The first that is not acknowledged, the one to send next, and the first that has never been sent.
    unacknowledged: u32,
    next: u32,
    unsent: u32,
}

/// What a flow needs to know of its NIC.
#[derive(Clone, Copy)]
pub struct NicContext<'a> {
    pub design: &'a NicDesign,
    pub control: &'a dyn AnyControl,
    pub now: Time,
    pub waiting_flows: u32,
}

/// What a flow does when its timer goes off.
pub enum Expiry {
    GiveUp,
    Request(Frame),
    Nothing,
}

impl Flow {
    pub fn new(
        ends: [EndpointId; 2],
        manifest: Manifest,
        first_entropy: u16,
        nic: NicContext,
        network: &Network,
    ) -> Self {
        let (design, planes) = (nic.design, network.planes().into());
        Self {
            ends,
            first: manifest.first,
            segments: Segmentation::new(manifest.size, &network.transport),
            class: network.classes[manifest.entry.index()],
            waits_for: WaitsFor::Answer,
            has_timer: false,
            first_entropy,
            probes: 0,
            last_active: manifest.created,
            requests: 0,
            filled_window_at: None,
            round_trip: Time::ZERO,
            granted: 0,
            recovery: match design.protocol {
                Protocol::Uet => Recovery::Selective(Scoreboard::default()),
                Protocol::Roce => Recovery::GoBackN(GoBackN::default()),
            },
            control: nic.control.start(manifest.created),
            entropies: match design.load_balancing {
                LoadBalancing::Ecmp => Vec::new(),
                LoadBalancing::Oblivious => vec![Entropies::Oblivious(Permutation::default()); planes],
                LoadBalancing::Reps => vec![Entropies::Reps(RepsCache::default()); planes],
            },
            frozen_until: Time::ZERO,
        }
    }

    /// The plane that it keeps to if it does not spray.
    #[inline]
    pub fn pinned_plane(&self, planes: usize) -> usize {
        (usize::from(self.first_entropy) * planes) >> u16::BITS
    }

    #[inline(always)]
    fn pointers(&self) -> SendPointers {
        match &self.recovery {
            Recovery::Selective(board) => {
                SendPointers { unacknowledged: board.acknowledged, next: board.next(), unsent: board.sent() }
            }
            Recovery::GoBackN(state) => {
                SendPointers { unacknowledged: state.acknowledged, next: state.next, unsent: state.sent }
            }
        }
    }

    #[inline]
    pub fn is_acknowledged(&self) -> bool {
        self.pointers().unacknowledged == self.segments.packets
    }

    /// How often its first unacknowledged packet has been trimmed, since it became the first.
    #[inline]
    pub fn trims_of_oldest(&self) -> u32 {
        match &self.recovery {
            Recovery::Selective(board) => board.trims_of_oldest,
            Recovery::GoBackN(_) => 0,
        }
    }

    #[inline(always)]
    fn view(&self, NicContext { now, waiting_flows, .. }: NicContext) -> congestion::Flow {
        let (in_flight, backlog) = match &self.recovery {
            Recovery::Selective(board) => board.flight_and_backlog(self.segments),
            Recovery::GoBackN(state) => state.flight_and_backlog(self.segments),
        };
        let has_new_data = self.pointers().unsent < self.segments.packets;
        congestion::Flow { now, in_flight, backlog, has_new_data, waiting_flows }
    }

    /// The time from which its next packet may go, unless it has none or must wait for an answer.
    #[inline]
    pub fn may_send(&self, nic: NicContext) -> Option<Time> {
        let SendPointers { unacknowledged, next, .. } = self.pointers();
        if next == self.segments.packets || next - unacknowledged >= nic.design.span {
            return None;
        }
        nic.control.may_send(&self.control, self.segments.bytes(next), &self.view(nic))
    }

    /// Takes its next packet, which leaves into a `plane` at `start`.
    #[inline]
    pub fn send(
        &mut self,
        (plane, start): (usize, Time),
        header: u32,
        random: &mut Random,
        nic: NicContext,
    ) -> Frame {
        let (SendPointers { next: packet, unsent, .. }, control) = (self.pointers(), nic.control);
        match &mut self.recovery {
            Recovery::Selective(board) => board.send(self.segments, start),
            Recovery::GoBackN(state) => state.send(start),
        }
        let (bytes, view) = (self.segments.bytes(packet), self.view(nic));
        let asks = control.on_send(&mut self.control, bytes, &view);
        let mut frame = self.frame(Kind::Data, packet, plane, random, nic);
        frame.set_data(self.class, bytes - header, start);
        frame.set(Flag::Retransmitted, packet < unsent);
        let is_at_limit = packet + 1 == self.segments.packets
            || packet + 1 - self.pointers().unacknowledged >= nic.design.span;
        frame.set(Flag::AsksForAck, asks || packet < unsent || is_at_limit);
        frame.set_running_total(self.target(&view, nic));
        (self.last_active, self.requests) = (nic.now, 0);
        let is_filled = packet == unsent && control.is_at_largest_window(&self.control, &view);
        self.filled_window_at = is_filled.then_some(start);
        frame
    }

    #[inline(always)]
    fn frame(
        &mut self,
        kind: Kind,
        packet: u32,
        plane: usize,
        random: &mut Random,
        nic: NicContext,
    ) -> Frame {
        let times = [nic.now, self.frozen_until];
        let choose = |entropies: &mut Entropies| entropies.next(nic.design.entropies, times, random);
        let entropy = self.first_entropy.wrapping_add(self.entropies.get_mut(plane).map_or(0, choose));
        Frame::new(kind, self.ends, self.first + packet, entropy)
    }

    /// The total that it wants its receiver to grant.
    #[inline(always)]
    fn target(&self, view: &congestion::Flow, NicContext { design, control, .. }: NicContext) -> u32 {
        let demand = design.needs.grants.map_or(0, |_| control.demand(&self.control, view));
        self.granted.wrapping_add(demand as u32)
    }

    /// Takes what its receiver has sent back.
    #[inline]
    pub fn on_answer(&mut self, answer: &Frame, nic: NicContext) -> Result<(), Impossible> {
        let (NicContext { design, control, now, .. }, first, segments) = (nic, self.first, self.segments);
        ensure!(answer.source() == self.ends[1], "the answer is for a flow to {:?}", self.ends[1]);
        (self.probes, self.last_active) = (0, now);
        let packet = answer.sequence - first;
        match answer.kind() {
            // This acknowledgement is so old that its count of bytes may have wrapped round, and later ones cover it.
            Kind::Ack if packet + design.span < self.pointers().unacknowledged => return Ok(()),
            Kind::Ack => {
                let feedback = match &mut self.recovery {
                    Recovery::Selective(board) => board.on_ack(answer, first, segments, now)?,
                    Recovery::GoBackN(state) => state.on_ack(answer, first, segments, now)?,
                };
                let ack = Ack {
                    bytes: feedback.bytes,
                    is_marked: answer.has(Flag::Marked),
                    round_trip: feedback.round_trip,
                };
                let view = self.view(nic);
                self.round_trip = feedback.round_trip.unwrap_or(self.round_trip);
                control.on_ack(&mut self.control, ack, &view);
            }
            Kind::Nack => {
                // Trimmed headers come back quickly, but a larger window would only make more of them.
                self.filled_window_at = None;
                let feedback = match &mut self.recovery {
                    Recovery::Selective(board) => board.on_nack(answer, packet, segments, now),
                    Recovery::GoBackN(state) => state.on_nack(packet, segments),
                };
                let (Some(feedback), view) = (feedback, self.view(nic)) else { return Ok(()) };
                control.on_nack(&mut self.control, feedback.bytes as u32, feedback.round_trip, &view);
            }
            _ => {
                let (bytes, view) =
                    (serial_difference(answer.running_total(), self.granted).max(0) as u32, self.view(nic));
                self.granted = self.granted.wrapping_add(bytes);
                control.on_grant(&mut self.control, bytes, &view);
                return Ok(());
            }
        }
        // A trim at the last hop would have happened on any path.
        let has_crossed = answer.kind() == Kind::Ack || answer.has(Flag::TrimmedAtLastHop);
        if let Some(entropies) = self.entropies.get_mut(answer.input.index())
            && has_crossed
            && !(answer.has(Flag::Marked) || answer.has(Flag::Probe))
        {
            entropies.recycle(answer.entropy.wrapping_sub(self.first_entropy));
        }
        Ok(())
    }

    /// If its last packet filled its largest window: the round trip that has kept it waiting until `now`.
    #[inline]
    pub fn window_round_trip(&self, now: Time) -> Option<Time> {
        Some(self.round_trip.max(now.saturating_sub(self.filled_window_at?)))
    }

    /// When its timer is next to go off, if at all. That is within a timeout, since it may send in the meantime.
    pub fn next_check(&self, NicContext { design, now, .. }: NicContext) -> Option<Time> {
        Some(next_check(self.deadline(design)?.min(now + design.timeout), self.last_active, now))
    }

    /// When something is overdue. A flow with nothing in flight may wait for a grant, which may have been lost. If its
    /// last request was answered, it only waits for its turn, and asks less and less often, or else the requests of a
    /// large flood would fill the link.
    fn deadline(&self, design: &NicDesign) -> Option<Time> {
        if let Some(since) = self.waiting_since() {
            return Some(since + design.timeout);
        }
        let back_off = self.requests.saturating_sub(MODEST_REQUESTS).min(MOST_BACK_OFF);
        let wait = design.timeout * if self.probes == 0 { 1 << back_off } else { 1 };
        (self.waits_for == WaitsFor::Answer).then(|| self.last_active + wait.min(LONGEST_DELAY))
    }

    fn waiting_since(&self) -> Option<Time> {
        match &self.recovery {
            Recovery::Selective(board) => board.waiting_since(),
            Recovery::GoBackN(state) => state.waiting_since(),
        }
    }

    /// Takes its last request for answered if one of its NIC's has since been answered late, at `answered_at`. Its own
    /// may be queued behind, and thousands of flows that asked again at once would get each other given up.
    pub fn note_late_answer(&mut self, answered_at: Time) {
        if answered_at > self.last_active {
            // Those before the last don't add to its back-off. If it is cut off, they may be dozens.
            let unanswered = self.probes.saturating_sub(1).try_into().unwrap_or(u8::MAX);
            self.requests = self.requests.saturating_sub(unanswered);
            self.probes = 0;
        }
    }

    /// Marks the overdue packets for retransmission. If the flow may not send, it asks its receiver, by way of `plane`.
    pub fn expire(
        &mut self,
        plane: usize,
        random: &mut Random,
        nic: NicContext,
    ) -> Result<Expiry, Impossible> {
        let NicContext { design, now, .. } = nic;
        if self.deadline(design).is_none_or(|deadline| deadline > now) {
            return Ok(Expiry::Nothing);
        }
        let overdue = match &mut self.recovery {
            Recovery::Selective(board) => board.expire(now - design.timeout, self.segments),
            Recovery::GoBackN(state) => state.expire(now - design.timeout, self.segments),
        };
        let view = self.view(nic);
        if overdue.bytes > 0 {
            nic.control.on_timeout(&mut self.control, overdue.bytes, &view);
            self.frozen_until = now + design.freeze;
        } else {
            ensure!(
                design.needs.grants.is_some(),
                "the congestion control holds back a flow that has nothing in flight"
            );
        }
        if overdue.timeouts.max(self.probes) > design.max_retries {
            return Ok(Expiry::GiveUp);
        }
        if design.protocol == Protocol::Roce || self.may_send(nic).is_some() {
            return Ok(Expiry::Nothing);
        }
        (self.probes, self.last_active) = (self.probes + u16::from(overdue.bytes == 0), now);
        self.requests = self.requests.saturating_add((overdue.bytes == 0).into());
        let is_modest = overdue.bytes == 0 && self.requests <= MODEST_REQUESTS;
        let packet = self.pointers().next.min(self.pointers().unsent.saturating_sub(1));
        let mut request = self.frame(Kind::Request, packet, plane, random, nic);
        request.set(Flag::AsksForAck, overdue.bytes > 0);
        request.set(Flag::Probe, true);
        if request.asks_only_for_grants() {
            request.set_sent(now);
        }
        request.set_running_total(if is_modest { self.granted } else { self.target(&view, nic) });
        Ok(Expiry::Request(request))
    }

    #[inline(always)]
    pub fn prefetch(&self) {
        prefetch_one(self);
        self.control.prefetch();
        prefetch(&self.entropies);
        if let Recovery::Selective(board) = &self.recovery {
            board.prefetch();
        }
    }
}
