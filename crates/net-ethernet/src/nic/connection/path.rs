//! How a connection keeps its round trips comparable with the one that its congestion control is built for.

use warpsim_model::Time;
use warpsim_net_design::Network;
use warpsim_net_design::nic::{NicDesign, Terms};
use warpsim_net_design::path::Detour;
use warpsim_net_design::wire::frame::{Flag, Frame};
use warpsim_net_topology::packet::Leg;

use super::{Congestion, Connection, NicContext};
use crate::nic::feedback::Feedback;

impl Congestion {
    /// Takes new `terms`, and says whether they have another profile. A window, and the round trips behind it, then say nothing.
    #[inline]
    pub(super) fn adopt(&mut self, terms: &Terms, NicContext { design, now, .. }: NicContext) -> bool {
        let is_other = terms.profile != self.profile;
        if is_other && design.needs.grants.is_none() {
            self.control = design.profile(terms.profile).control.start(now);
        }
        (self.profile, self.way) = (terms.profile, terms.way);
        is_other
    }
}

impl Connection {
    /// Takes its terms anew if a link has died or come back.
    #[inline(always)]
    pub fn follow_path(&mut self, nic: NicContext, network: &Network) {
        if nic.now >= network.routing.detours.next_change(self.terms_taken) {
            self.renew_terms(nic, network);
        }
    }

    /// Takes its terms anew at the first `answer` that tells of a waypoint, and at the first that tells of a detour.
    #[inline(always)]
    pub fn follow_answer(&mut self, answer: &Frame, nic: NicContext, network: &Network) {
        let [by_waypoint, by_detour] = [Flag::ByWaypoint, Flag::ByDetour].map(|flag| answer.has(flag));
        if !(by_waypoint | by_detour) && answer.leg() == Leg::Direct {
            return;
        }
        std::hint::cold_path();
        let mut way = self.congestion.way;
        way.has_waypoints |= by_waypoint || answer.has_waypoint();
        let is_news = way.detour == Detour::None
            || way.detour == Detour::Ended && nic.now - self.terms_taken > self.timeout;
        if is_news && (by_detour || answer.leg() == Leg::Detour) {
            (way.detour, way.plane) = (Detour::Reported, answer.input.0 as u8);
        }
        if way != std::mem::replace(&mut self.congestion.way, way) {
            self.renew_terms(nic, network);
        }
    }

    #[cold]
    fn renew_terms(&mut self, nic @ NicContext { design, me, now, .. }: NicContext, network: &Network) {
        let terms = design.terms([me, self.destination], me, Some(now), self.congestion.way, network.parts());
        if self.congestion.adopt(&terms, nic) {
            self.window = self.control(nic).window(&self.congestion.control);
            (self.profile_taken, self.has_news) = (now, true);
        }
        self.change_timeout(&terms, network.routing.detours.last_change(now));
        (self.on_wires, self.terms_taken) = (terms.on_wires, now);
        self.span = design.profile(terms.profile).span;
    }

    /// The round trip that has just ended, unless it began on a path of another length.
    #[inline(always)]
    pub(super) fn on_present_path(&self, feedback: Feedback, now: Time) -> Option<Time> {
        feedback.round_trip.filter(|&time| time <= now - self.profile_taken)
    }

    /// The [head start](head_start) of one of its packets.
    #[inline(always)]
    pub(super) fn head_start_of(&self, packet: u32, nic: NicContext) -> Time {
        match self.queue.inner_packets_from(packet) {
            0 => self.queue.short_bytes(packet).map_or(Time::ZERO, |bytes| self.head_start(bytes, nic)),
            _ => Time::ZERO,
        }
    }

    pub(super) fn head_start(&self, bytes: u32, nic: NicContext) -> Time {
        head_start(bytes, self.on_wires, nic.design)
    }
}

/// How much sooner a packet of so many `bytes` is answered than a full one, which spends some time `on_wires`. A control that took its
/// round trip for the path's would see a queue in that of every full packet.
#[inline]
pub(super) fn head_start(bytes: u32, on_wires: Time, design: &NicDesign) -> Time {
    let share = f64::from(design.full_bytes - bytes) / f64::from(design.full_bytes + design.ack_bytes);
    // To round up would take a call, on the oldest processors that it is built for.
    let time = on_wires.0 as i64 as f64 * share;
    Time(time as i64 as u64 + u64::from((time as i64 as f64) < time))
}
