//! One step of a collective at one rank of a job: who its peers really are, and how long the library lets it take at least.
//! Packets and flow estimates both go by this.

use warpsim_model::{Bytes, Time};

use super::library::gpu::{Gpu, Load};
use super::program::{Group, Planned, Program};
use crate::traffic::collectives::collective::Collective;
use crate::traffic::collectives::rings::Seat;
use crate::traffic::collectives::seating::{Seating, place_at};
use crate::traffic::collectives::step::Step;

pub struct Exchange<'a> {
    pub collective: &'a Collective,
    pub step: &'a Step,
    pub group: Group,
    /// The rank's, in the group.
    pub place: u32,
    pub seating: Option<&'a Seating>,
    /// Its seat in one of several rings, each of which has an order of its own.
    pub in_ring: Option<Seat>,
}

impl Exchange<'_> {
    /// The places that it sends to, each with the size that the algorithm gives its message.
    pub fn messages(&self) -> impl Iterator<Item = (u32, Bytes)> {
        let place = |seat| self.in_ring.map_or_else(|| place_at(self.seating, seat), |it| it.successor);
        self.step.messages().map(move |(seat, size)| (place(seat), size))
    }

    /// The places that send to it. In a ring, it gets as much as it sends, so they are left out.
    pub fn senders(&self) -> impl Iterator<Item = u32> {
        self.step.senders().filter(|_| self.in_ring.is_none()).map(|seat| place_at(self.seating, seat))
    }

    /// How long the rank needs for what it has `sent`, and for what it receives. `is_near` says whether a rank is in its
    /// server. Sizes that have no `sizing` are drawn by their senders, and so count only there.
    pub fn least_time(
        &self,
        library: &Gpu,
        mut sent: Load,
        (program, sizing): (&impl Program, Option<u8>),
        is_near: impl Fn(u32) -> bool,
    ) -> Time {
        let mut received = Load::default();
        for (sender, sizing) in self.senders().map_while(|sender| Some((sender, sizing?))) {
            let planned = Planned { task: 0, places: [sender, self.place], size: self.step.size };
            let rank = program.member(self.group, sender);
            received.add(program.size_by(sizing, rank, planned), is_near(rank));
        }
        if self.step.in_network().is_some() {
            sent.add(self.step.size, false);
        }
        library.least_time(self.collective, &sent, &received)
    }
}
