//! What a group's lanes and downlinks have in common, and how frames enter and leave its rows.
//!
//! An acknowledgement's event at the switch is counted as it enters them, and any frame's event at its NIC as it leaves. So is a
//! packet's at the switch, since its two events are cheaper together. That one is then counted as if the packet had come straight
//! from its NIC. Where it has not, the difference is made up as it enters.

use warpsim_model::{Kept, LpId, Portable, Time};
use warpsim_net_base::ids::{EndpointId, PortId, RouterId};
use warpsim_net_base::link::LinkKind;
use warpsim_net_design::Network;
use warpsim_net_design::wire::frame::{Frame, Kind};

use super::clock::{Clock, NEVER};
use super::payoff::Payoff;
use super::rows::{ACKS, DATA, Rows};
use super::ticket::Ticket;

#[derive(Portable)]
pub struct Shared {
    pub switch: LpId,
    pub router: RouterId,
    /// The switch's port to the first NIC.
    pub first_port: PortId,
    /// Only NICs with this kind of link have lanes. A full packet takes so long to come to the switch over that.
    pub link: LinkKind,
    pub flight: Time,
    /// By NIC: its id, and the class of the data that its rows take, if they take any frames.
    pub ids: Vec<EndpointId>,
    pub classes: Vec<Option<u8>>,
    pub clock: Clock,
    /// By kind of frame: those that come to the switch, and those that come to the NICs.
    pub at_switch: [Rows; 2],
    pub at_nics: [Rows; 2],
    pub kept: Kept,
    pub payoff: Payoff,
    /// Whether it does without the processor's vectors, so that the check mode covers that too.
    pub is_plain: bool,
}

impl Shared {
    /// Puts a `ticket` into its row at the switch, if it is for one of the group's NICs and its place is free. Says whether it has.
    #[inline(always)]
    pub fn post(&mut self, (kind, nic): (usize, Option<u32>), ticket: Ticket) -> bool {
        let Some(nth) = nic.map(|nth| nth as usize) else { return false };
        let row = self.at_switch[kind].of(self.clock.step_of(ticket.at), nth);
        let is_free = row.time_of(nth) == NEVER;
        if is_free {
            row.put(nth, ticket);
        }
        is_free
    }

    /// The kind and the ticket of a `frame` for the `nth` NIC, if it fits in one.
    #[inline(always)]
    pub fn ticket_for(
        &self,
        frame: &Frame,
        (nth, at): (usize, i32),
        network: &Network,
    ) -> Option<(usize, Ticket)> {
        let (kind, ticket) =
            (if frame.kind() == Kind::Data { DATA } else { ACKS }, Ticket::of(frame, at, self.clock));
        (self.frame((kind, nth), ticket, network).narrow() == frame.narrow()).then_some((kind, ticket))
    }

    /// Takes note that a `frame` whose event at the switch has been counted has become a `ticket`.
    #[inline(always)]
    pub fn note_entry(&mut self, kind: usize, ticket: Ticket, frame: &Frame) {
        if kind == DATA {
            self.kept.remove(self.as_if_straight(ticket, frame));
        }
    }

    /// The reverse, which gives the frame.
    #[inline(always)]
    pub fn redeem(&mut self, (kind, nth): (usize, usize), ticket: Ticket, network: &Network) -> Frame {
        let frame = self.frame((kind, nth), ticket, network);
        if kind == DATA {
            self.kept.add(1, self.as_if_straight(ticket, &frame));
        }
        frame
    }

    #[inline(always)]
    fn frame(&self, (kind, nth): (usize, usize), ticket: Ticket, network: &Network) -> Frame {
        match kind {
            DATA => ticket.data((self.ids[nth], self.classes[nth].unwrap_or(0)), self.clock, network),
            _ => ticket.ack(self.ids[nth]),
        }
    }

    #[inline(always)]
    fn as_if_straight(&self, ticket: Ticket, frame: &Frame) -> u128 {
        ticket.at_switch(self.switch, Time(frame.sent().0.wrapping_add(self.flight.0)), frame)
    }
}
