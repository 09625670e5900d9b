//! How a connection keeps its round trips comparable with the one that its congestion control is built for.

use warpsim_model::Time;

use super::{Connection, NicContext};
use crate::Network;
use crate::ethernet::frame::{Flag, Frame};

impl Connection {
    /// Takes its terms anew if a link has died or come back.
    #[inline(always)]
    pub fn follow_path(&mut self, nic: NicContext, network: &Network) {
        if nic.now >= network.routing.detours.next_change(self.terms_taken) {
            self.renew_terms(nic, network);
        }
    }

    /// Takes its terms anew at the first `answer` to a packet that went by a waypoint.
    #[inline(always)]
    pub fn follow_waypoints(&mut self, answer: &Frame, nic: NicContext, network: &Network) {
        if answer.has(Flag::ByWaypoint) && !std::mem::replace(&mut self.congestion.has_met_waypoints, true) {
            self.renew_terms(nic, network);
        }
    }

    #[cold]
    fn renew_terms(&mut self, NicContext { design, me, now, .. }: NicContext, network: &Network) {
        let terms = design.terms(
            [me, self.destination],
            me,
            Some(now),
            self.congestion.has_met_waypoints,
            network.parts(),
        );
        // A window, and the round trips behind it, say nothing of a path of another length.
        let control = &design.profile(terms.profile).control;
        let fresh = control.start(now);
        if let window @ Some(_) = control.window(&fresh).filter(|_| terms.profile != self.profile) {
            (self.congestion.control, self.window, self.has_news) = (fresh, window, true);
        }
        (self.profile, self.on_wires, self.terms_taken) = (terms.profile, terms.on_wires, now);
        (self.span, self.routine_until) = (design.profile(terms.profile).span, 0);
        self.timeout = terms.timeout;
    }

    /// The [head start](Self::head_start) of one of its packets.
    #[inline(always)]
    pub(super) fn head_start_of(&self, packet: u32, nic: NicContext) -> Time {
        match self.queue.inner_packets_from(packet) {
            0 => self.queue.short_bytes(packet).map_or(Time::ZERO, |bytes| self.head_start(bytes, nic)),
            _ => Time::ZERO,
        }
    }

    /// How much sooner a packet of so many `bytes` is answered than a full one. A control that took its round trip for the
    /// path's would see a queue in that of every full packet.
    pub(super) fn head_start(&self, bytes: u32, nic: NicContext) -> Time {
        let full = self.queue.full_bytes();
        let share = f64::from(full - bytes) / f64::from(full + nic.design.ack_bytes);
        Time((self.on_wires.0 as f64 * share).ceil() as u64)
    }
}
