//! A connection's steps in a [lane](crate::nic::lane). Each is what its general step comes to there.

use warpsim_model::{Header, Portable, Random, Time};

use super::{Connection, NicContext, Recovery, WaitsFor};
use warpsim_net_design::Network;
use warpsim_net_design::congestion::Ack;
use warpsim_net_design::nic::NicDesign;
use warpsim_net_design::wire::frame::{Frame, Kind};

/// What a lane keeps of a connection that it sends on.
#[derive(Default, Portable)]
pub struct Sending {
    /// What its packets have in common.
    template: Header,
    /// The number of its next packet, and of the first that may not be [routine](Connection::routine_packets).
    pub next: u32,
    pub end: u32,
    /// How far a packet's sequence number is ahead of its number.
    offset: u32,
    /// Whether the link is the connection's.
    has_turn: bool,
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
    pub fn sending(&self, has_turn: bool, nic: NicContext, network: &Network) -> Sending {
        let (mut frame, next) =
            (Frame::new(Kind::Data, [nic.me, self.destination], 0, 0), self.progress.next);
        frame.set_data(self.class, network.transport.mtu, Time::ZERO);
        let end = next + if has_turn { self.routine_packets() } else { 0 };
        Sending { template: frame.narrow(), next, end, offset: self.queue.sequence_offset(), has_turn }
    }

    /// [Sends](Self::send_routine) its next packet, which is before the [end](Sending::end).
    #[inline(always)]
    pub fn send_in_lane(
        &mut self,
        lane: &mut Sending,
        now: Time,
        random: &mut Random,
        design: &NicDesign,
    ) -> Header {
        if let Recovery::Selective(board) = &mut self.recovery {
            board.note_new(lane.next, now);
        }
        let rule = (&design.load_balancing, design.entropies);
        let entropy = self.congestion.entropies.next(rule, [now, self.congestion.frozen_until], random);
        let mut header = lane.template;
        Frame::stamp(lane.next.wrapping_add(lane.offset), self.first_entropy.wrapping_add(entropy), now)(
            &mut header,
        );
        lane.next += 1;
        header
    }

    /// Catches up with the packets that have been sent so, of which the `last` left at that time.
    #[inline(always)]
    pub fn catch_up(&mut self, lane: &Sending, last: Time) {
        let count = lane.next - self.progress.next;
        if count > 0 {
            (self.progress.next, self.progress.unsent) = (lane.next, lane.next);
            self.note_routine(u64::from(count) * u64::from(self.queue.full_bytes()), last);
        }
    }

    /// Takes a [plain](Frame::is_plain_ack_for) acknowledgement if that is news, and of a packet of its first part that was sent once on
    /// its present path. Says whether it has. It must have caught up.
    #[inline(always)]
    pub fn take_plain_ack(&mut self, lane: &mut Sending, ack: &Frame, nic: NicContext) -> bool {
        let (Recovery::Selective(board), progress) = (&mut self.recovery, &mut self.progress) else {
            return false;
        };
        let Some(packet) = self.queue.inner_number_in_oldest(ack.sequence) else { return false };
        let bytes = u64::from(ack.running_total().wrapping_sub(progress.arrived_bytes as u32));
        let is_news =
            (progress.unacknowledged..progress.unsent).contains(&packet) && bytes <= progress.in_flight();
        if !is_news || ack.source() != self.destination {
            return false;
        }
        let Some(sent) = board.first_copy_sent(packet, nic.now).filter(|&sent| sent >= self.profile_taken)
        else {
            return false;
        };
        board.acknowledge_before(packet + 1);
        (progress.unacknowledged, progress.arrived_bytes) = (packet + 1, progress.arrived_bytes + bytes);
        (self.round_trip, _) = (nic.now - sent, self.note_answer(ack, nic));
        let (round_trip, view) = (Some(self.round_trip), self.view(nic));
        self.echo(ack, false, round_trip, nic);
        self.window = self.control(nic).on_ack(
            &mut self.congestion.control,
            Ack::new(bytes, false, round_trip),
            &view,
        );
        if lane.has_turn {
            lane.end = lane.next + self.routine_packets();
        }
        true
    }
}
