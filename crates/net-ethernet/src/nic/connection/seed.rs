//! A connection that has no slot yet, and the steps of a [lone packet](crate::nic::lone). Each is what its general step comes to there.

use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};
use warpsim_model::{Impossible, Portable, Random, Time};
use warpsim_net_base::ids::EndpointId;
use warpsim_net_design::Network;
use warpsim_net_design::congestion::{Ack, Flow};
use warpsim_net_design::entropy::{Entropies, plane_of};
use warpsim_net_design::nic::{NicDesign, Terms};
use warpsim_net_design::part::{Lane, Part};
use warpsim_net_design::path::Way;
use warpsim_net_design::wire::frame::{Flag, Frame, Kind};
use warpsim_net_device::timer::next_check;
use warpsim_net_topology::packet::Leg;

use super::path::head_start;
use super::{Connection, NicContext, WaitsFor};
use crate::nic::table::Key;
use crate::nic::terms_cache::TermsCache;

/// All that a new connection is made from, but for its peer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, Portable)]
#[repr(Rust, packed(4))]
pub struct Seed {
    /// When its lone packet left, or [`Time::MAX`].
    sent: Time,
    pub(super) created: Time,
    /// Of its first part.
    pub(super) first: u32,
    pub(super) packets: NonZeroU32,
    pub(super) last_bytes: u16,
    pub(super) lane: Option<Lane>,
    pub(super) class: u8,
    pub(super) first_entropy: u16,
}

const _: () = assert!(size_of::<Seed>() == 32);

impl Seed {
    #[inline(always)]
    pub fn new(part: Part, class: u8, first_entropy: u16, created: Time) -> Self {
        let (Part { first, last_bytes, lane, .. }, packets) = (part, NonZeroU32::new(part.packets));
        let packets = packets.expect("a part has packets");
        Self { sent: Time::MAX, created, first, packets, last_bytes, lane, class, first_entropy }
    }

    #[inline(always)]
    pub fn key(&self, peer: EndpointId) -> Key {
        Key { peer, lane: self.lane, first: self.first }
    }

    /// What it takes from its path to a `peer`, if it knows of no other `way`.
    #[inline(always)]
    pub fn terms(
        &self,
        (me, peer): (EndpointId, EndpointId),
        way: Option<Way>,
        known: &mut TermsCache,
        network: &Network,
    ) -> Terms {
        let planes = if network.nic().is_sprayed() { 1 } else { network.planes().into() };
        let way = way.unwrap_or(Way { plane: plane_of(self.first_entropy, planes) as u8, ..Way::default() });
        known.get(([me, peer], me), Some(self.created), way, network)
    }

    #[inline(always)]
    pub fn is_lone(&self, design: &NicDesign) -> bool {
        design.has_lone_packets && { self.packets }.get() == 1
    }

    #[inline(always)]
    pub fn sent(&self) -> Option<Time> {
        Some(self.sent).filter(|&time| time != Time::MAX)
    }

    /// Takes its lone packet, which leaves now.
    #[inline(always)]
    pub fn send(&mut self, peer: EndpointId, header: u32, random: &mut Random, nic: NicContext) -> Frame {
        warpsim_model::note_fast_path!("lone packets");
        let NicContext { design, me, now, .. } = nic;
        let rule = (&design.load_balancing, design.entropies);
        let entropy = Entropies::new(rule.0, now).next(rule, [now, Time::ZERO], random);
        let mut frame =
            Frame::new(Kind::Data, [me, peer], self.first, self.first_entropy.wrapping_add(entropy));
        frame.set_data(self.class, u32::from(self.last_bytes) - header, now);
        frame.set(Flag::AsksForAck, true);
        self.sent = now;
        frame
    }

    /// The same for the reference, by the general step.
    #[inline(never)]
    pub fn send_by_connection(
        &mut self,
        (peer, plane): (EndpointId, usize),
        random: &mut Random,
        known: &mut TermsCache,
        nic: NicContext,
        network: &Network,
    ) -> Frame {
        let mut connection = self.connection((nic.me, peer), known, network);
        self.sent = nic.now;
        connection.send((plane, nic.now), network.transport.header, random, nic)
    }

    /// The connection that it stands for.
    pub fn connection(
        &self,
        (me, peer): (EndpointId, EndpointId),
        known: &mut TermsCache,
        network: &Network,
    ) -> Connection {
        let mut connection =
            Connection::new(peer, self, &self.terms((me, peer), None, known, network), network);
        connection.catch_up_with(self, me, network);
        connection
    }

    /// Whether an `answer` acknowledges the first copy of its lone packet, and says nothing of other paths.
    #[inline(always)]
    pub fn is_plainly_answered(&self, answer: &Frame, nic: NicContext, network: &Network) -> bool {
        let Some(sent) = self.sent() else { return false };
        answer.kind() == Kind::Ack
            && (answer.sequence, answer.cumulative(0), answer.running_total())
                == (self.first, 1, self.last_bytes.into())
            && answer.map() == if nic.design.is_selective { 0 } else { sent.0 }
            && [Flag::Retransmitted, Flag::Probe, Flag::ByWaypoint, Flag::ByDetour]
                .iter()
                .all(|&flag| !answer.has(flag))
            && answer.leg() == Leg::Direct
            && nic.now < network.routing.detours.next_change(self.created)
    }

    /// As [`Self::is_ended_by`], for the reference, by the general step.
    #[inline(never)]
    pub fn is_connection_ended_by(
        &self,
        answer: &Frame,
        known: &mut TermsCache,
        nic: NicContext,
        network: &Network,
    ) -> Result<bool, Impossible> {
        let mut connection = self.connection((nic.me, answer.source()), known, network);
        connection.on_answer((answer, Kind::Ack), 0, nic, network)?;
        Ok(connection.has_completed_part() && !connection.is_worth_keeping(nic))
    }

    /// Whether such an `answer` leaves nothing that is [worth keeping](Connection::is_worth_keeping).
    #[inline(always)]
    pub fn is_ended_by(
        &self,
        answer: &Frame,
        known: &mut TermsCache,
        nic: NicContext,
        network: &Network,
    ) -> bool {
        warpsim_model::note_fast_path!("answers to lone packets");
        let (NicContext { design, me, now, waiting_flows }, bytes) = (nic, u32::from(self.last_bytes));
        if { self.lane }.is_none() {
            return true;
        }
        let Terms { profile, timeout, on_wires, .. } =
            self.terms((me, answer.source()), None, known, network);
        let round_trip = Some(now - self.sent + head_start(bytes, on_wires, design));
        let ack = Ack::new(bytes.into(), answer.has(Flag::Marked), round_trip);
        let flow = Flow::new(now, [0, 0], false, waiting_flows, timeout);
        design.profile(profile).control.is_as_new_after(self.created, ack, &flow)
    }
}

impl Connection {
    /// For one that has just sprouted from a `seed` at the NIC `me`. Returns when its timer is due, if it has one.
    #[inline(always)]
    pub fn catch_up_with(&mut self, seed: &Seed, me: EndpointId, network: &Network) -> Option<Time> {
        self.waits_for = WaitsFor::Link;
        seed.sent().map(|sent| self.repeat_sending(sent, me, network))
    }

    #[inline(never)]
    fn repeat_sending(&mut self, now: Time, me: EndpointId, network: &Network) -> Time {
        // Neither the plane nor the entropy of a first packet leaves any trace.
        let nic = NicContext { design: network.nic(), me, now, waiting_flows: 0 };
        self.note_sending(now, nic);
        (self.waits_for, self.has_timer) = (WaitsFor::Answer, true);
        next_check(now + self.timeout, now, now)
    }
}
