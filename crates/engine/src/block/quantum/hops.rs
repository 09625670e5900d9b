//! The innermost loop for switches, which the model fills in with its [hop](Model::hop).

use warpsim_model::kernel::{self, Narrow};
use warpsim_model::{Convoy, Header, Hops, Impossible, Model, Wires};

use super::run::Run;
use crate::fetch::AHEAD;
use crate::panics::hook;

/// The next ticket, and those after it whose ranks are below `end`. A model that has hops leaves a verdict.
pub(super) struct Streak<'a, 'run, M: Model> {
    pub run: &'a mut Run<'run, M>,
    pub end: u32,
    pub verdict: &'a mut Option<Result<(), Impossible>>,
}

/// Packets are routed so many at a time, and at least [`AHEAD`] events early.
const BATCH: usize = 24;

impl<M: Model> Hops<M> for Streak<'_, '_, M> {
    #[inline(always)]
    fn each(self, hop: impl Fn(&mut M::Lp, u16, &Header, &mut Wires<M>) -> bool) {
        let end = self.begin();
        *self.verdict = Some(self.run.hop_until::<false>(
            end,
            #[inline(always)]
            |switch, port, header, _, wires| hop(switch, port, header, wires),
        ));
    }

    #[inline(always)]
    fn each_routed(
        self,
        route: impl Fn(&M::Lp, u16, &Header) -> u32,
        hop: impl Fn(&mut M::Lp, u16, &Header, u32, &mut Wires<M>) -> bool,
    ) {
        let (end, Self { run, verdict, .. }) = (self.begin(), self);
        *verdict = Some(loop {
            if run.routed <= run.in_hand + AHEAD && run.routed < run.tickets.len() {
                run.route_batch(&route);
            }
            let ready = if run.routed < run.tickets.len() { end.min(run.routed - AHEAD) } else { end };
            let verdict = run.hop_until::<true>(
                ready,
                #[inline(always)]
                |switch, port, header, way, wires| hop(switch, port, header, way, wires),
            );
            if verdict.is_err() || ready == end || run.call.effects.quantum.needs_attention {
                break verdict;
            }
            run.in_hand += 1;
        });
    }

    #[inline(always)]
    fn each_in_convoy(
        self,
        convoy: impl Convoy<M>,
        route: impl Fn(&M::Lp, u16, &Header) -> u32,
        hop: impl Fn(&mut M::Lp, u16, &Header, u32, &mut Wires<M>) -> bool,
    ) {
        if !self.run.has_convoy {
            return self.each_routed(route, hop);
        }
        let end = self.begin();
        if !self.run.column.is_planned() {
            self.run.plan_convoy(convoy, &route);
        }
        *self.verdict = Some(self.run.book_until(end, convoy, &route, &hop));
    }
}

impl<M: Model> Streak<'_, '_, M> {
    /// Says before which ticket it ends.
    #[inline(always)]
    fn begin(&self) -> usize {
        let Run { tickets, in_hand, .. } = &*self.run;
        match self.end {
            u32::MAX => tickets.len(),
            end => {
                in_hand
                    + 1
                    + tickets[in_hand + 1..].iter().take(BATCH).take_while(|ticket| ticket.rank < end).count()
            }
        }
    }
}

impl<M: Model> Run<'_, M> {
    /// Routes the next packets. In a loop this short the processor works on several at once, and their ports have come
    /// by the time that they hop.
    #[inline(never)]
    fn route_batch(&mut self, route: &impl Fn(&M::Lp, u16, &Header) -> u32) {
        let batch = self.routed..self.tickets.len().min(self.routed + BATCH);
        self.routed = batch.end;
        if self.is_cold {
            self.fetch_switches(if batch.start == 0 { 0 } else { batch.end }..batch.end + BATCH);
        }
        if batch.start == 0 && !self.events.is_empty() {
            self.anticipate_envelopes();
        }
        let (arrivals, lps, first_lp, order) = (self.arrivals, &*self.lps, self.block.start, self.order);
        let batch = self.tickets[batch.clone()].iter().zip(&mut self.notes[batch]);
        hook(
            "the `route` of a hop",
            #[inline(always)]
            || {
                for (ticket, way) in batch {
                    if let Some(arrival) = arrivals.get(ticket.place as usize)
                        && order.may_hop(arrival.address().to())
                    {
                        let address = arrival.address();
                        let switch = &lps[address.to().0.wrapping_sub(first_lp) as usize].process.state;
                        *way = route(switch, address.port(), &arrival.header);
                    }
                }
            },
        );
    }

    /// Runs the tickets from the one in hand to the one before `end`, or to one that needs attention. The last stays in hand.
    #[inline(never)]
    fn hop_until<const IS_ROUTED: bool>(
        &mut self,
        end: usize,
        hop: impl Fn(&mut M::Lp, u16, &Header, u32, &mut Wires<M>) -> bool,
    ) -> Result<(), Impossible> {
        let tickets = &self.tickets[..end];
        // The count is kept only in memory, since the hop needs every register.
        while let Some(ticket) = tickets.get(self.in_hand) {
            if !IS_ROUTED && self.is_cold {
                std::hint::cold_path();
                self.fetch_for_hops();
            }
            let has_hopped = match self.arrivals.get(ticket.place as usize) {
                Some(arrival) if self.order.may_hop(arrival.address().to()) => {
                    let (address, way) =
                        (arrival.address(), if IS_ROUTED { self.notes[self.in_hand] } else { 0 });
                    let switch =
                        &mut self.lps[address.to().0.wrapping_sub(self.block.start) as usize].process.state;
                    let wires = &mut kernel::wires_of(arrival, self.order.base, self.call.effects);
                    hop(switch, address.port(), &arrival.header, way, wires)
                }
                _ => {
                    std::hint::cold_path();
                    false
                }
            };
            if !has_hopped {
                std::hint::cold_path();
                self.handle_in_hand()?;
            }
            if self.call.effects.quantum.needs_attention {
                std::hint::cold_path();
                return Ok(());
            }
            self.in_hand += 1;
        }
        self.in_hand -= 1;
        Ok(())
    }
}
