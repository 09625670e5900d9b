//! A connection's steps in a [lane](crate::nic::lanes). Each is what its general step comes to there.

use warpsim_model::{Impossible, Portable, Random, Time};
use warpsim_net_base::ids::EndpointId;
use warpsim_net_design::Network;
use warpsim_net_design::congestion::Ack;
use warpsim_net_design::nic::NicDesign;
use warpsim_net_design::wire::frame::{Frame, Kind, Template};

use super::{Connection, NicContext, Recovery, WaitsFor};
use crate::group::rows::Stored;

/// What a lane has sent on a connection.
#[derive(Default, Portable)]
#[repr(C)]
pub struct Sending {
    /// When the last began to leave.
    pub last: Time,
    /// The numbers of its first packet and of its next, and how far sequence numbers are ahead of those.
    first: u32,
    next: u32,
    offset: u32,
    /// What its packets have in common.
    first_entropy: u16,
    template: Template,
}

impl Sending {
    pub fn sent(&self) -> u32 {
        self.next - self.first
    }

    /// The packet that has been [noted](Connection::note_sent) last, if it has this `entropy`.
    #[inline(always)]
    pub fn frame(&self, entropy: u16) -> Frame {
        let sequence = self.next.wrapping_add(self.offset).wrapping_sub(1);
        self.template.frame(sequence, self.first_entropy.wrapping_add(entropy), self.last)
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
        let (next, offset) = (self.progress.next, self.queue.sequence_offset());
        let template = Template::new([me, self.destination], self.class, network.transport.mtu);
        Sending { template, last: Time::ZERO, first: next, next, offset, first_entropy: self.first_entropy }
    }

    /// Whether the entropy of its next packet is a random one, if that leaves `now` or later.
    #[inline(always)]
    pub fn will_draw(&self, now: Time) -> bool {
        self.congestion.entropies.will_draw() && self.congestion.frozen_until <= now
    }

    /// That entropy, whether or not it is.
    #[inline(always)]
    pub fn next_entropy(&mut self, now: Time, random: &mut Random, design: &NicDesign) -> u16 {
        self.congestion.entropies.next(
            (&design.load_balancing, design.entropies),
            [now, self.congestion.frozen_until],
            random,
        )
    }

    /// Its next packet, which is [routine](Self::send_routine), begins to leave `now`.
    #[inline(always)]
    pub fn note_sent(&mut self, lane: &mut Sending, now: Time) {
        if let Recovery::Selective(board) = &mut self.recovery {
            board.note_new(lane.next, now);
        }
        (lane.next, lane.last) = (lane.next + 1, now);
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
    /// Returns how many [routine packets](Self::routine_packets) it then has.
    #[inline(never)]
    pub fn take_plain_ack(
        &mut self,
        lane: &Sending,
        ack: &Stored,
        nic: &NicContext,
        network: &Network,
    ) -> Result<u32, Impossible> {
        self.catch_up(lane);
        let (frame, part, progress) =
            (&Frame::read(0, &ack.header), self.queue.inner_of_oldest(), &mut self.progress);
        let packet = part.start + (frame.sequence - part.first);
        let bytes = u64::from(frame.running_total().wrapping_sub(progress.arrived_bytes as u32));
        // Nearly always it is news, and of a packet that was sent once on the present path.
        let Recovery::Selective(board) = &mut self.recovery else { unreachable!("it is steady") };
        let is_news =
            progress.unacknowledged <= packet && packet < progress.unsent && bytes <= progress.in_flight();
        let sent = if is_news { board.first_copy_sent(packet, nic.now) } else { None };
        let Some(sent) = sent.filter(|&sent| sent >= self.profile_taken) else {
            return self.take_other_ack(ack, packet, nic, network);
        };
        board.acknowledge_before(packet + 1);
        (progress.unacknowledged, progress.arrived_bytes) = (packet + 1, progress.arrived_bytes + bytes);
        (self.round_trip, _) = (nic.now - sent, self.note_answer(frame, *nic));
        self.echo(frame, false, Some(self.round_trip), *nic);
        let (news, view) = (Ack::new(bytes, false, Some(self.round_trip)), self.view(*nic));
        self.window = self.control(*nic).on_ack(&mut self.congestion.control, news, &view);
        Ok(self.routine_packets())
    }

    #[cold]
    #[inline(never)]
    fn take_other_ack(
        &mut self,
        ack: &Stored,
        packet: u32,
        nic: &NicContext,
        network: &Network,
    ) -> Result<u32, Impossible> {
        self.on_answer((&Frame::read(0, &ack.onward()), Kind::Ack), packet, *nic, network)?;
        Ok(self.routine_packets())
    }
}
