//! Hopping a quantum's packets in a [`Convoy`]: all are planned, each is booked in its turn, and then all are sent.
//!
//! That is only for a stage of switches by itself, where no send can be due before the stage has ended.

use warpsim_model::kernel::{self, Narrow, by_vectors};
use warpsim_model::{Convoy, Header, Impossible, Model, Wires};

use super::run::{Run, Running};
use crate::fetch::fetch_head;
use crate::panics::hook;

impl<M: Model> Run<'_, M> {
    #[inline(never)]
    pub fn plan_convoy(&mut self, convoy: impl Convoy<M>, route: &impl Fn(&M::Lp, u16, &Header) -> u32) {
        let (arrivals, lps, first_lp) = (self.arrivals, &*self.lps, self.block.start);
        let switches =
            arrivals.iter().map(|it| &lps[it.address().to().0.wrapping_sub(first_lp) as usize].process.state);
        if self.is_cold {
            arrivals.iter().for_each(|it| fetch_head(it.address().to(), lps, first_lp));
        }
        hook(
            "the `route` of a hop",
            #[inline(always)]
            || {
                let ways = self.column.begin(arrivals.len());
                if !convoy.knows_ways() {
                    for ((arrival, switch), way) in arrivals.iter().zip(switches.clone()).zip(ways) {
                        *way = route(switch, arrival.address().port(), &arrival.header);
                    }
                }
                self.column.plan(convoy, arrivals);
                if convoy.knows_ways() && (self.is_cold || warpsim_model::trial::on(8)) {
                    for ((arrival, switch), &way) in arrivals.iter().zip(switches).zip(self.column.ways()) {
                        convoy.fetch(switch, arrival.address().port(), way);
                    }
                }
            },
        );
        self.anticipate_envelopes();
    }

    /// Runs the tickets from the one in hand to the one before `end`, or to one that needs attention. The last stays in hand.
    #[inline(always)]
    pub fn book_until(
        &mut self,
        end: usize,
        convoy: impl Convoy<M>,
        route: &impl Fn(&M::Lp, u16, &Header) -> u32,
        hop: &impl Fn(&mut M::Lp, u16, &Header, u32, &mut Wires<M>) -> bool,
    ) -> Result<(), Impossible> {
        by_vectors(
            #[inline(always)]
            move |_| {
                while self.in_hand < end {
                    let mut until = end;
                    if warpsim_model::trial::on(16) {
                        if self.routed <= self.in_hand + 4 && self.routed < self.tickets.len() { self.fetch_batch(convoy); }
                        if self.routed < self.tickets.len() { until = end.min(self.routed - 4); }
                    }
                    self.in_hand = self.book_plainly(until, convoy);
                    if self.in_hand == until && until < end { continue; }
                    if self.in_hand == end {
                        break;
                    }
                    self.hop_alone(convoy.knows_ways(), route, hop)?;
                    if self.call.effects.quantum.needs_attention {
                        return Ok(());
                    }
                    self.in_hand += 1;
                }
                self.in_hand -= 1;
                Ok(())
            },
        )
    }

    #[inline(never)]
    fn fetch_batch(&mut self, convoy: impl Convoy<M>) {
        let batch = self.routed..self.tickets.len().min(self.routed + 32);
        self.routed = batch.end;
        let (arrivals, lps, first_lp) = (self.arrivals, &*self.lps, self.block.start);
        let ways = &self.column.ways()[..arrivals.len()];
        for ticket in &self.tickets[batch] {
            if let Some(arrival) = arrivals.get(ticket.place as usize) {
                let switch = &lps[arrival.address().to().0.wrapping_sub(first_lp) as usize].process.state;
                convoy.fetch(switch, arrival.address().port(), ways[ticket.place as usize]);
            }
        }
    }

    /// The innermost loop, which calls nothing. It returns the first ticket that it has not booked.
    #[inline(always)]
    fn book_plainly(&mut self, end: usize, convoy: impl Convoy<M>) -> usize {
        let (arrivals, lps, first_lp) = (self.arrivals, &mut *self.lps, self.block.start);
        let mut book = self.column.booker(convoy, (arrivals, self.order.base), self.call.effects);
        let mut tickets = &self.tickets[self.in_hand..end];
        while let [ticket, rest @ ..] = tickets
            && let Some(arrival) = arrivals.get(ticket.place as usize)
            && let Some(lp) = lps.get_mut(arrival.address().to().0.wrapping_sub(first_lp) as usize)
            && book(ticket.place as usize, &mut lp.process.state)
        {
            tickets = rest;
        }
        end - tickets.len()
    }

    /// Runs the event in hand, which the convoy has no use for.
    #[inline(never)]
    fn hop_alone(
        &mut self,
        may_route_again: bool,
        route: &impl Fn(&M::Lp, u16, &Header) -> u32,
        hop: &impl Fn(&mut M::Lp, u16, &Header, u32, &mut Wires<M>) -> bool,
    ) -> Result<(), Impossible> {
        let place = self.tickets[self.in_hand].place as usize;
        let has_hopped = self.arrivals.get(place).is_some_and(
            #[inline(always)]
            |arrival| {
                let (address, header) = (arrival.address(), &arrival.header);
                let switch =
                    &mut self.lps[address.to().0.wrapping_sub(self.block.start) as usize].process.state;
                let way = match self.column.ways()[place] {
                    u32::MAX if may_route_again => route(switch, address.port(), header),
                    way => way,
                };
                hop(
                    switch,
                    address.port(),
                    header,
                    way,
                    &mut kernel::wires_of(arrival, self.order.base, self.call.effects),
                )
            },
        );
        if has_hopped { Ok(()) } else { self.handle_in_hand() }
    }

    /// Makes the sends of all the packets that were booked.
    #[inline]
    pub fn send_convoy(&mut self) -> Result<(), Impossible> {
        let (packets, mut odd) = ((self.arrivals, self.order.base), Vec::new());
        self.column.file(packets, self.call.effects, &mut odd);
        odd.into_iter().try_for_each(|place| {
            self.running = Running::At(place);
            self.column.send(place as usize, packets, self.call.effects);
            self.attend()
        })
    }
}
