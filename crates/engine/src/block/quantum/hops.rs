//! The innermost loop for switches, which the model fills in with its [hop](warpsim_model::FastPaths::hop).

use std::ops::Range;

use warpsim_model::kernel::{self, Arrival, Narrow, only_with_avx512, with_avx2};
use warpsim_model::{Event, FastPaths, Header, Hops, Impossible, LpId, Model, Wires};

use super::run::Run;
use crate::block::calendar::sorting::Ticket;
use crate::block::quantum_room::Routed;
use crate::fetch::AHEAD;
use crate::panics::hook;

/// The next ticket, and those after it whose ranks are below `end`. A model that has hops leaves a verdict.
pub(super) struct Streak<'a, 'run, M: Model> {
    pub run: &'a mut Run<'run, M>,
    pub end: u32,
    pub verdict: &'a mut Option<Result<(), Impossible>>,
}

/// Packets are routed so many at a time, and at least [`AHEAD`] events early.
const BATCH: usize = 32;
/// With fewer packets, vectors do not pay.
const LEAST_CHARTED: usize = 24;

impl<M: Model> Hops<M> for Streak<'_, '_, M> {
    #[inline(always)]
    fn each(self, hop: impl Fn(&mut M::Lp, u16, &Header, &mut Wires<M>) -> bool) {
        let (model, is_cold) = (self.run.call.model, self.run.is_cold);
        let route = |switch: &M::Lp, port, header: &Header| {
            if is_cold && let Some(event) = &M::Event::from_packet(port, header) {
                hook("`anticipate`", || model.fast_paths().anticipate(switch, event));
            }
            0
        };
        self.each_routed(
            route,
            #[inline(always)]
            |switch, port, header, _, wires| hop(switch, port, header, wires),
        );
    }

    #[inline(always)]
    fn each_charted(
        self,
        chart: Option<(impl Fn(LpId, u16, &Header) -> u64 + Copy, impl Fn(&M::Lp, u16, u64))>,
        route: impl Fn(&M::Lp, u16, &Header) -> u64,
        hop: impl Fn(&mut M::Lp, u16, &Header, u64, &mut Wires<M>) -> bool,
    ) {
        let (end, Self { run, verdict, .. }) = (self.begin(), self);
        let chart = chart.filter(|_| run.arrivals.len() >= LEAST_CHARTED && run.order.stage.is_some());
        if run.routed == 0 {
            run.begin_routing();
            chart.as_ref().inspect(|(way, _)| chart_all(run.arrivals, *way, &mut run.ways.charted));
        }
        *verdict = Some(loop {
            if run.routed <= run.in_hand + AHEAD && run.routed < run.tickets.len() {
                match &chart {
                    Some((_, fetch)) => run.fetch_batch(fetch, &route),
                    None => run.route_batch(&route),
                }
            }
            let ready = if run.routed < run.tickets.len() { end.min(run.routed - AHEAD) } else { end };
            let verdict = match chart.is_some() {
                true => run.hop_until::<true>(ready, &hop),
                false => run.hop_until::<false>(ready, &hop),
            };
            run.spend(BATCH);
            if verdict.is_err() || ready == end || run.call.effects.quantum.needs_attention {
                break verdict;
            }
            run.in_hand += 1;
        });
    }
}

/// Finds the ways of all the packets, as they lie.
#[inline(never)]
fn chart_all(arrivals: &[Arrival], way: impl Fn(LpId, u16, &Header) -> u64 + Copy, ways: &mut Vec<u64>) {
    ways.clear();
    hook("the `chart` of a hop", || {
        if only_with_avx512(
            #[inline(always)]
            || chart_some(arrivals, way, ways),
        )
        .is_none()
        {
            with_avx2(
                #[inline(always)]
                || chart_some(arrivals, way, ways),
            );
        }
    });
}

#[inline(always)]
fn chart_some(arrivals: &[Arrival], way: impl Fn(LpId, u16, &Header) -> u64, ways: &mut Vec<u64>) {
    const AT_A_TIME: usize = 256;
    // The compiler can tell that these are not among what the model reads, and so dares to use vectors.
    let mut some = [0; AT_A_TIME];
    for arrivals in arrivals.chunks(AT_A_TIME) {
        for (arrival, found) in arrivals.iter().zip(&mut some) {
            *found = way(arrival.address().to(), arrival.address().port(), &arrival.header_by_wide_words());
        }
        ways.extend_from_slice(&some[..arrivals.len()]);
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
    #[inline(never)]
    fn begin_routing(&mut self) {
        let routed = &mut self.ways.routed;
        routed.resize(routed.len().max(self.tickets.len()), Routed::default());
        if self.is_cold {
            self.fetch_switches(0..BATCH);
        }
        if !self.events.is_empty() {
            self.anticipate_envelopes();
        }
    }

    /// Takes the next few tickets, whose packets are then routed.
    #[inline(always)]
    fn next_batch(&mut self) -> Range<usize> {
        let batch = self.routed..self.tickets.len().min(self.routed + BATCH);
        self.routed = batch.end;
        if self.is_cold {
            self.fetch_switches(batch.end..batch.end + BATCH);
        }
        batch
    }

    /// Routes the next packets. In a loop this short the processor works on several at once, and their ports have come by
    /// the time that they hop.
    #[inline(never)]
    fn route_batch(&mut self, route: &impl Fn(&M::Lp, u16, &Header) -> u64) {
        let (batch, order) = (self.next_batch(), self.order);
        self.note_ways(
            batch,
            #[inline(always)]
            |arrival| order.may_hop(arrival.address().to()),
            #[inline(always)]
            |switch, arrival, _| route(switch, arrival.address().port(), &arrival.header),
        );
    }

    /// The same in a stage of switches whose packets have been charted. Most need only have their ports fetched.
    #[inline(never)]
    fn fetch_batch(
        &mut self,
        fetch: &impl Fn(&M::Lp, u16, u64),
        route: &impl Fn(&M::Lp, u16, &Header) -> u64,
    ) {
        #[cold]
        #[inline(never)]
        fn route_alone<L>(route: &impl Fn(&L, u16, &Header) -> u64, switch: &L, arrival: &Arrival) -> u64 {
            route(switch, arrival.address().port(), &arrival.header)
        }

        let (batch, all) = (self.next_batch(), std::mem::take(&mut self.ways.charted));
        let charted = &all[..self.arrivals.len()];
        self.note_ways(
            batch,
            |_| true,
            #[inline(always)]
            |switch, arrival, place| match charted[place] {
                0 => route_alone(route, switch, arrival),
                way => (fetch(switch, arrival.address().port(), way), way).1,
            },
        );
        self.ways.charted = all;
    }

    /// Notes the way of each packet in a `batch` that `may_hop`, which follows from its switch and its place.
    #[inline(always)]
    fn note_ways(
        &mut self,
        batch: Range<usize>,
        may_hop: impl Fn(&Arrival) -> bool,
        way_of: impl Fn(&M::Lp, &Arrival, usize) -> u64,
    ) {
        let (arrivals, lps, first_lp) = (self.arrivals, &*self.lps, self.block.start);
        let batch = self.tickets[batch.clone()].iter().zip(&mut self.ways.routed[batch]);
        hook(
            "the `route` of a hop",
            #[inline(always)]
            || {
                for (&Ticket { place, .. }, routed) in batch {
                    let Some(arrival) = arrivals.get(place as usize).filter(|it| may_hop(it)) else {
                        routed.place = u32::MAX;
                        continue;
                    };
                    let lp = arrival.address().to().0.wrapping_sub(first_lp);
                    (routed.place, routed.lp) = (place, lp);
                    routed.way = way_of(&lps[lp as usize].process.state, arrival, place as usize);
                }
            },
        );
    }

    /// Runs the tickets from the one in hand to the one before `end`, or to one that needs attention. The last stays in hand.
    #[inline(never)]
    fn hop_until<const HURRIES: bool>(
        &mut self,
        end: usize,
        hop: &impl Fn(&mut M::Lp, u16, &Header, u64, &mut Wires<M>) -> bool,
    ) -> Result<(), Impossible> {
        with_avx2(
            #[inline(always)]
            move || {
                while self.in_hand < end {
                    // A hop in a hurry calls nothing, so all that it needs stays in registers.
                    let has_hopped = self.hop_some::<HURRIES>(end, hop) || HURRIES && self.hop_in_hand(hop);
                    if !has_hopped {
                        self.handle_in_hand()?;
                    }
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

    /// The same, but it also stops at one that does not hop. Returns whether the last has.
    #[inline(always)]
    fn hop_some<const HURRIES: bool>(
        &mut self,
        end: usize,
        hop: &impl Fn(&mut M::Lp, u16, &Header, u64, &mut Wires<M>) -> bool,
    ) -> bool {
        let (arrivals, base, lps, effects) =
            (self.arrivals, self.order.base, &mut *self.lps, &mut *self.call.effects);
        let mut rest = &self.ways.routed[self.in_hand..end];
        let has_hopped = loop {
            let [Routed { way, place, lp }, ref later @ ..] = *rest else { break true };
            rest = later;
            let (Some(arrival), Some(lp)) = (arrivals.get(place as usize), lps.get_mut(lp as usize)) else {
                std::hint::cold_path();
                break false;
            };
            let wires = &mut kernel::wires_of((arrival, base), effects, HURRIES);
            let has_hopped =
                hop(&mut lp.process.state, arrival.address().port(), &arrival.header, way, wires);
            if !has_hopped || effects.quantum.needs_attention {
                std::hint::cold_path();
                break has_hopped;
            }
        };
        self.in_hand = end - rest.len() - 1;
        has_hopped
    }

    /// Offers the one in hand again, in no hurry.
    #[inline(never)]
    fn hop_in_hand(&mut self, hop: &impl Fn(&mut M::Lp, u16, &Header, u64, &mut Wires<M>) -> bool) -> bool {
        self.hop_some::<false>(self.in_hand + 1, hop)
    }
}
