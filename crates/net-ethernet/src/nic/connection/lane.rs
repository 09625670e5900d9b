//! A connection's steps in a [lane](crate::nic::lanes). Each is what its general step comes to there.

use warpsim_model::{Impossible, Portable, Random, Time};
use warpsim_net_base::ids::EndpointId;
use warpsim_net_design::Network;
use warpsim_net_design::nic::NicDesign;
use warpsim_net_design::wire::frame::{Frame, Kind, Template};

use super::{Connection, NicContext, Recovery, WaitsFor};
use crate::group::rows::Stored;

/// What a lane has sent on a connection.
#[derive(Default, Portable)]
#[repr(C)]
pub struct Sending {
    /// What its packets have in common.
    template: Template,
    /// When the last began to leave.
    pub last: Time,
    /// The numbers of its first packet and of its next, and how far sequence numbers are ahead of those.
    first: u32,
    next: u32,
    offset: u32,
}

impl Sending {
    pub fn sent(&self) -> u32 {
        self.next - self.first
    }
}

impl Connection {
    /// Until when routine packets and plain acknowledgements need nothing but the steps below, if they do now. It has then lost
    /// nothing that is still to come, and does not wait for an answer in order to send. None of those steps changes that.
    #[inline(always)]
    pub fn steady_until(&self, network: &Network) -> Option<Time> {
        let is_steady = matches!(&self.recovery, Recovery::Selective(board) if !board.has_gaps())
            && self.has_timer
            && !self.is_retransmitting()
            && !(self.waits_for == WaitsFor::Answer && self.has_backlog());
        is_steady.then(|| network.routing.detours.next_change(self.terms_taken))
    }

    #[inline(always)]
    pub fn sending(&self, me: EndpointId, network: &Network) -> Sending {
        let (next, offset) = (self.progress.next, self.queue.likely_number_of(0).wrapping_neg());
        let template = Template::new([me, self.destination], self.class, network.transport.mtu);
        Sending { template, last: Time::ZERO, first: next, next, offset }
    }

    /// [Sends](Self::send_routine) its next packet, which is routine.
    #[inline(always)]
    pub fn send_in_lane(
        &mut self,
        lane: &mut Sending,
        now: Time,
        random: &mut Random,
        design: &NicDesign,
    ) -> Frame {
        if let Recovery::Selective(board) = &mut self.recovery {
            board.noting_new()(lane.next, now);
        }
        let rule = (&design.load_balancing, design.entropies);
        let entropy = self.congestion.entropies.next(rule, [now, self.congestion.frozen_until], random);
        let sequence = lane.next.wrapping_add(lane.offset);
        (lane.next, lane.last) = (lane.next + 1, now);
        lane.template.frame(sequence, self.first_entropy.wrapping_add(entropy), now)
    }

    /// Catches up with the packets that have been sent so.
    #[inline(always)]
    pub fn catch_up(&mut self, lane: &Sending) {
        let count = lane.next - self.progress.next;
        if count > 0 {
            (self.progress.next, self.progress.unsent) = (lane.next, lane.next);
            self.note_routine(u64::from(count) * u64::from(self.queue.full_bytes()), lane.last);
        }
    }

    /// Takes the [plain](Frame::is_plain_ack_for) acknowledgement of a packet that is of its first part, and is not the last of that.
    #[inline(always)]
    pub fn take_ack_in_lane(
        &mut self,
        lane: &Sending,
        stored: &Stored,
        nic: NicContext,
        network: &Network,
    ) -> Result<(), Impossible> {
        self.catch_up(lane);
        let ack = &Frame::read(0, &stored.header);
        let part = self.queue.inner_of_oldest();
        let packet = part.start + (ack.sequence - part.first);
        if self.take_plain_ack((ack, packet), nic) {
            Ok(())
        } else {
            self.take_other_ack(stored, packet, nic, network)
        }
    }

    #[cold]
    #[inline(never)]
    fn take_other_ack(
        &mut self,
        ack: &Stored,
        packet: u32,
        nic: NicContext,
        network: &Network,
    ) -> Result<(), Impossible> {
        self.on_answer((&Frame::read(0, &ack.onward()), Kind::Ack), packet, nic, network)
    }
}
