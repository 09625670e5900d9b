//! When a connection may send, and what its data packets say.

use warpsim_model::{Random, Time};
use warpsim_net_design::congestion;
use warpsim_net_design::wire::frame::{Flag, Frame, Kind};

use super::{Connection, NicContext, Recovery};
use crate::nic::feedback::Progress;
use crate::nic::send_queue::Packet;

/// What a data packet is to say.
pub(super) struct Leaving {
    packet: Packet,
    is_new: bool,
    is_watched: bool,
    /// For an acknowledgement, and for grants.
    asks: bool,
    target: u32,
}

impl Connection {
    /// The time from which its next packet may go, unless it has none or must wait for an answer.
    #[inline(always)]
    pub fn may_send(&mut self, nic: NicContext) -> Option<Time> {
        let Progress { unacknowledged, next, .. } = self.progress;
        if !self.has_backlog() || next - unacknowledged >= self.span {
            return None;
        }
        let bytes = self.queue.packet(next).bytes;
        match self.window {
            Some(window) => window.may_send(bytes, &self.view(nic)),
            None => self.control(nic).may_send(&self.congestion.control, bytes, &self.view(nic)),
        }
    }

    /// How many of its next packets are *routine*, as nearly all are. Such a packet is new and full, asks for nothing, needs no
    /// more memory and no timer, and leaves room for another. So sending it takes no decisions.
    #[inline(always)]
    pub fn routine_packets(&self) -> u32 {
        let Progress { unacknowledged, next, .. } = self.progress;
        let Some(window) = self.window.filter(|_| self.has_timer && !self.is_retransmitting()) else {
            return 0;
        };
        let most_outstanding = match &self.recovery {
            Recovery::Selective(board) => board.capacity().min(self.span - 1),
            Recovery::GoBackN(_) => self.span - 1,
        };
        let most =
            self.queue.inner_packets_from(next).min(most_outstanding.saturating_sub(next - unacknowledged));
        if most == 0 {
            0
        } else {
            most.min(window.spare_packets(self.progress.in_flight(), self.queue.full_bytes()))
        }
    }

    /// Takes its next packet, which is [routine](Self::routine_packets) and leaves into a `plane` now.
    #[inline(always)]
    pub fn send_routine(&mut self, plane: usize, header: u32, random: &mut Random, nic: NicContext) -> Frame {
        let Packet { sequence, bytes, .. } = self.queue.inner_packet(self.progress.next);
        match &mut self.recovery {
            Recovery::Selective(board) => board.send_new(&mut self.progress, nic.now),
            Recovery::GoBackN(state) => _ = state.send(&mut self.progress, nic.now, nic.design.watch_after),
        }
        self.note_routine(bytes.into(), nic.now);
        let mut frame = self.frame(Kind::Data, sequence, plane, random, nic);
        frame.set_data(self.class, bytes - header, nic.now);
        frame
    }

    /// Routine packets of so many `bytes` in all have left, the last one `now`.
    #[inline(always)]
    pub(super) fn note_routine(&mut self, bytes: u64, now: Time) {
        self.progress.sent_bytes += bytes;
        (self.last_active, self.requests, self.filled_window_at) = (now, 0, Time::MAX);
    }

    /// Takes its next packet, which leaves into a `plane` at `start`.
    #[inline(always)]
    pub fn send(
        &mut self,
        (plane, start): (usize, Time),
        header: u32,
        random: &mut Random,
        nic: NicContext,
    ) -> Frame {
        let Leaving { packet, is_new, is_watched, asks, target } = self.note_sending(start, nic);
        let mut frame = self.frame(Kind::Data, packet.sequence, plane, random, nic);
        frame.set_data(self.class, packet.bytes - header, start);
        frame.set(Flag::Watched, is_watched);
        frame.set(Flag::Retransmitted, !is_new);
        frame.set(Flag::AsksForAck, asks);
        frame.set_running_total(target);
        frame
    }

    /// All of that but the frame.
    #[inline(always)]
    pub(super) fn note_sending(&mut self, start: Time, nic: NicContext) -> Leaving {
        let Progress { next: number, unacknowledged, .. } = self.progress;
        let packet = self.queue.packet(number);
        let is_new = !self.is_retransmitting();
        let fills_span = number + 1 - unacknowledged >= self.span;
        let is_watched = match &mut self.recovery {
            Recovery::Selective(board) => {
                board.send(&mut self.progress, start);
                false
            }
            Recovery::GoBackN(state) => state.send(&mut self.progress, start, nic.design.watch_after),
        };
        self.progress.sent_bytes += u64::from(packet.bytes);
        let (asks, is_at_largest_window, target) = match self.window {
            Some(window) => {
                let view = self.view(nic);
                (window.is_full(packet.bytes, &view), window.is_at_largest(&view), 0)
            }
            None => self.tell_control_of_send(packet.bytes, nic),
        };
        (self.last_active, self.requests) = (nic.now, 0);
        let fills_window = is_at_largest_window || fills_span && nic.design.counts_packets;
        self.filled_window_at = if is_new && fills_window { start } else { Time::MAX };
        Leaving { packet, is_new, is_watched, asks: asks | !is_new | packet.is_last | fills_span, target }
    }

    /// Returns whether the packet asks for an acknowledgement, whether it fills the largest window, and its target.
    #[inline(always)]
    fn tell_control_of_send(&mut self, bytes: u32, nic: NicContext) -> (bool, bool, u32) {
        let view = self.view(nic);
        self.has_yet_to_ask = false;
        let (asks, is_at_largest) = self.control(nic).on_send(&mut self.congestion.control, bytes, &view);
        (asks, is_at_largest, self.target(&view, nic))
    }

    #[inline(always)]
    pub(super) fn frame(
        &mut self,
        kind: Kind,
        sequence: u32,
        plane: usize,
        random: &mut Random,
        nic: NicContext,
    ) -> Frame {
        let times = [nic.now, self.congestion.frozen_until];
        let entropy = self.congestion.entropies(plane).next(
            (&nic.design.load_balancing, nic.design.entropies),
            times,
            random,
        );
        Frame::new(kind, [nic.me, self.destination], sequence, self.first_entropy.wrapping_add(entropy))
    }

    /// The total that it wants its receiver to grant.
    #[inline(always)]
    pub(super) fn target(&self, view: &congestion::Flow, nic: NicContext) -> u32 {
        let demand =
            nic.design.needs.grants.map_or(0, |_| self.control(nic).demand(&self.congestion.control, view));
        self.granted.wrapping_add(demand as u32)
    }
}
