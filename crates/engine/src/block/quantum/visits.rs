//! Running a stage as one [visit](Model::visit) to each LP that has events. `journal/visits.md` has the reasons.
//!
//! The LP is found once, and fetched once, and its context is made once. Its packets and its alarms then run in a loop that
//! the model fills in. Any other event ends that loop, and is run as in any quantum.

use warpsim_model::kernel::{self, Arrival, Envelope, Key, Narrow, STAGES};
use warpsim_model::{Context, Event, Header, Impossible, Model, Time, Visit};

use super::run::{Run, Running, widen_alarm};
use crate::Totals;
use crate::block::calendar::sorting::Ticket;
use crate::current_event::CurrentEvent;
use crate::fetch::fetch_lp;
use crate::panics::hook;

/// How many visits ahead to fetch what an LP points to. The LP itself is fetched twice as far ahead.
const AHEAD: usize = 2;
/// By stage: an LP with so many events is warmed up whole.
const BUSY: [usize; STAGES] = [24, 5];
/// So many events push their LPs out of the cache, however few those are.
const CROWD: usize = 2048;

impl<M: Model> Run<'_, M> {
    /// Runs all the tickets, which must be [grouped by their LPs](super::order::Order::position_shift).
    #[inline(never)]
    pub fn run_visits(&mut self, stage: usize, position_shift: u32) -> Result<(), Impossible> {
        let visits = self.note_ends_of_visits(position_shift);
        let fetches = self.is_cold || self.tickets.len() >= CROWD;
        let lead = if fetches { 2 * AHEAD } else { 0 };
        for furthest in 0..visits + lead {
            if fetches {
                self.fetch_for_visits(&self.notes[..visits], furthest, BUSY[stage]);
            }
            if let Some(nth) = furthest.checked_sub(lead) {
                self.visit(self.notes[nth] as usize)?;
            }
        }
        Ok(())
    }

    /// Notes before which ticket each visit ends, with no branch for each, and returns how many there are.
    #[inline(never)]
    fn note_ends_of_visits(&mut self, position_shift: u32) -> usize {
        let Some((first, rest)) = self.tickets.split_first() else { return 0 };
        let (ends, mut nth, mut rank) = (&mut self.notes[..], 0, first.rank);
        for (place, ticket) in (1..).zip(rest) {
            ends[nth] = place;
            nth += usize::from(ticket.rank ^ rank >= 1 << position_shift);
            rank = ticket.rank;
        }
        ends[nth] = self.tickets.len() as u32;
        nth + 1
    }

    /// Of the visits with these `ends`: fetches the LP of the `furthest`, and what that of a nearer one points to.
    #[inline(always)]
    fn fetch_for_visits(&self, ends: &[u32], furthest: usize, busy: usize) {
        let start = |nth: usize| ends.get(nth.wrapping_sub(1)).map_or(0, |&end| end as usize);
        let lp = |nth| self.receiver(self.tickets[start(nth)].place);
        if furthest < ends.len() {
            fetch_lp(lp(furthest), self.lps, self.block.start);
        }
        let near = furthest.wrapping_sub(AHEAD);
        let Some(&end) = ends.get(near) else { return };
        match &self.tickets[start(near)..end as usize] {
            few if few.len() < busy => few.iter().for_each(|ticket| self.anticipate_at(ticket.place)),
            _ => {
                let state = &self.lps[(lp(near).0 - self.block.start) as usize].process.state;
                hook("`warm_up`", || self.call.model.warm_up(state));
            }
        }
    }

    /// Runs the tickets before `end`, which are all for one LP, and its late events.
    #[inline(always)]
    fn visit(&mut self, end: usize) -> Result<(), Impossible> {
        let (lp, model) = (self.receiver(self.tickets[self.in_hand].place), self.call.model);
        loop {
            if self.late.is_empty() {
                let (process, mut verdict) =
                    (&mut self.lps[(lp.0 - self.block.start) as usize].process, Ok(()));
                let events = Events {
                    cx: kernel::context(&mut self.call, lp, Key::ZERO, &mut process.counters),
                    tickets: &self.tickets[..end],
                    arrivals: self.arrivals,
                    envelopes: self.events,
                    base: self.order.base,
                    in_hand: &mut self.in_hand,
                    running: &mut self.running,
                    alarms: &mut self.alarms,
                    totals: self.totals,
                    verdict: &mut verdict,
                };
                model.visit(&mut process.state, events);
                verdict?;
                self.attend()?;
            }
            if self.in_hand == end && !self.has_late() || self.run_next_before(end)? {
                return Ok(());
            }
        }
    }

    /// Runs the late events that are due, and then the next ticket. Returns true if that was not before `end`.
    #[inline(never)]
    fn run_next_before(&mut self, end: usize) -> Result<bool, Impossible> {
        let note_event = CurrentEvent::installed().marker();
        loop {
            if self.has_late() {
                self.run_late(&note_event)?;
            }
            let Some(&Ticket { place, .. }) = self.tickets[..end].get(self.in_hand) else { return Ok(true) };
            (self.in_hand, self.running) = (self.in_hand + 1, Running::At(place));
            self.handle(place, &note_event)?;
            self.attend()?;
            if self.late.is_empty() {
                return Ok(false);
            }
        }
    }
}

/// What is left of a visit, with those parts of its [`Run`] that the loop needs.
struct Events<'a, M: Model> {
    cx: Context<'a, M>,
    tickets: &'a [Ticket],
    arrivals: &'a [Arrival],
    envelopes: &'a [Envelope<M::Event>],
    base: Time,
    in_hand: &'a mut usize,
    running: &'a mut Running,
    alarms: &'a mut usize,
    totals: &'a mut Totals,
    verdict: &'a mut Result<(), Impossible>,
}

impl<M: Model> Visit<M> for Events<'_, M> {
    /// It ends early after a failure or an event that needs attention, and before an envelope that it has no use for.
    #[inline(always)]
    fn each<S>(
        self,
        state: &mut S,
        mut on_packet: impl FnMut(&mut S, u16, &Header, &mut Context<M>) -> Result<(), Impossible>,
        mut on_alarm: impl FnMut(&mut S, &M::Event, &mut Context<M>) -> Result<(), Impossible>,
    ) {
        let Self { mut cx, tickets, arrivals, envelopes, base, in_hand, running, alarms, totals, verdict } =
            self;
        let (lp, current_event) = (cx.me(), CurrentEvent::installed());
        current_event.marker()(Key::ZERO, lp);
        loop {
            let place = tickets.get(*in_hand).map_or(u32::MAX, |ticket| ticket.place);
            let arrival = arrivals.get(place as usize);
            let envelope = || envelopes.get((place as usize).wrapping_sub(arrivals.len()));
            let key = match arrival {
                Some(arrival) => arrival.key(base),
                None => envelope().map_or(Key::MAX, |envelope| envelope.key),
            };
            let outcome = 'event: {
                let alarm = if let Some(alarm) = kernel::quantum(&mut cx).take_alarm_before(key) {
                    *alarms += 1;
                    alarm
                } else if let Some(arrival) = arrival {
                    (*in_hand, *running) = (*in_hand + 1, Running::At(place));
                    current_event.move_to(key);
                    kernel::move_to(&mut cx, key);
                    break 'event on_packet(state, arrival.address().port(), &arrival.header, &mut cx);
                } else if let Some(number) = envelope().and_then(|envelope| envelope.event.as_alarm()) {
                    *in_hand += 1;
                    Envelope { key, to: lp, event: number }
                } else {
                    return;
                };
                *running = Running::Alarm(alarm);
                totals.count(&widen_alarm::<M::Event>(alarm));
                current_event.move_to(alarm.key);
                kernel::move_to(&mut cx, alarm.key);
                on_alarm(state, &widen_alarm(alarm).event, &mut cx)
            };
            if outcome.is_err() || kernel::quantum(&mut cx).needs_attention {
                std::hint::cold_path();
                *verdict = outcome;
                return;
            }
        }
    }
}
