//! A connection's steps in a [steady](crate::nic::steady) stretch. Each is what its general step comes to there.

use warpsim_model::{Header, Outlet, Random, Time};
use warpsim_net_base::ids::EndpointId;
use warpsim_net_design::Network;
use warpsim_net_design::congestion::Ack;
use warpsim_net_design::transit::Transit;
use warpsim_net_design::wire::frame::{Frame, Kind};

use super::{Connection, NicContext, Recovery, WaitsFor};
use crate::model::Event;

/// Where its packets go.
pub struct SteadyLink<'a, 'cx> {
    pub outlet: &'a mut Outlet<'cx, Event>,
    /// What they all have in common.
    pub template: Header,
    pub transit: Transit,
    /// When the next may start.
    pub wake_at: Time,
    /// How many more are [routine](Connection::routine_packets), and how many it has sent.
    pub allowed: u32,
    pub sent: u32,
}

impl Connection {
    /// Until when it is *steady*, if it is now: routine packets and plain acknowledgements then need no other steps than those of
    /// a stretch or a [lane](crate::nic::lanes). It has lost nothing that is still to come, does not wait for an answer in order
    /// to send, and keeps its path. None of those steps changes that.
    #[inline(always)]
    pub fn steady_until(&self, network: &Network) -> Option<Time> {
        let is_steady = matches!(&self.recovery, Recovery::Selective(board) if !board.has_gaps())
            && self.window.is_some()
            && self.has_timer
            && !self.is_retransmitting()
            && !(self.waits_for == WaitsFor::Answer && self.has_backlog())
            && self.telemetry.is_none();
        is_steady.then(|| network.routing.detours.next_change(self.terms_taken))
    }

    /// Whether it has yet to send the last packet of its oldest part, so that no acknowledgement can complete that.
    #[inline(always)]
    pub fn is_amid_oldest_part(&self) -> bool {
        self.queue.is_in_oldest_part(self.progress.unsent)
    }

    #[inline(always)]
    pub fn routine_header(&self, me: EndpointId, header_bytes: u32) -> Header {
        let mut frame = Frame::new(Kind::Data, [me, self.destination], 0, 0);
        frame.set_data(self.class, self.queue.full_bytes() - header_bytes, Time::ZERO);
        frame.narrow()
    }

    /// [Sends](Self::send_routine) the packets that are allowed and that start up to a time, and says whether there are any.
    #[inline(always)]
    pub fn send_steadily(
        &mut self,
        link: &mut SteadyLink,
        through: Time,
        random: &mut Random,
        nic: &NicContext,
    ) -> bool {
        let (first, mut now, Transit { length, flight, bytes, .. }) =
            (self.progress.next, link.wake_at, link.transit);
        let (Recovery::Selective(board), true) = (&mut self.recovery, now <= through && link.allowed > 0)
        else {
            return false;
        };
        let (mut number, end, mut note) = (first, first + link.allowed, board.noting_new());
        let offset = self.queue.inner_packet(first).sequence.wrapping_sub(first);
        while now <= through && number < end {
            note(number, now);
            let rule = (&nic.design.load_balancing, nic.design.entropies);
            let entropy = self.congestion.entropies.next(rule, [now, self.congestion.frozen_until], random);
            let stamp =
                Frame::stamp(number.wrapping_add(offset), self.first_entropy.wrapping_add(entropy), now);
            link.outlet.send(Time(now.0 + flight.0), &link.template, stamp);
            (number, now.0) = (number + 1, now.0 + length.0);
        }
        (self.progress.next, self.progress.unsent) = (number, number);
        (link.wake_at, link.allowed, link.sent) = (now, end - number, link.sent + (number - first));
        drop(note);
        self.note_routine(u64::from(number - first) * u64::from(bytes), Time(now.0 - length.0));
        true
    }

    /// Takes a [plain](Frame::is_plain_ack_for) acknowledgement if that is news, and of a packet that was sent once on its present path.
    /// Says whether it has.
    #[inline(always)]
    pub fn take_plain_ack(&mut self, (ack, packet): (&Frame, u32), nic: NicContext) -> bool {
        let (Recovery::Selective(board), progress) = (&mut self.recovery, &mut self.progress) else {
            return false;
        };
        let bytes = u64::from(ack.running_total().wrapping_sub(progress.arrived_bytes as u32));
        if !(progress.unacknowledged..progress.unsent).contains(&packet) || bytes > progress.in_flight() {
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
        self.window =
            self.control(nic).on_ack(&mut self.congestion.control, Ack::new(bytes, false, round_trip), &view);
        true
    }
}
