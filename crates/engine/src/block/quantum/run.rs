//! Running one event of a quantum, and dealing with what it leaves to do.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

use warpsim_model::kernel::{self, Arrival, Call, Envelope, Key, Narrow};
use warpsim_model::{Event, Impossible, LpId, Model, impossible};

use super::order::Order;
use crate::block::budget::Budget;
use crate::block::calendar::sorting::Ticket;
use crate::block::quantum_room::{Late, Ways};
use crate::block::{Bug, FastPathFailure, Lp};
use crate::current_event::{self, CurrentEvent};
use crate::ledger::Counting;
use crate::lookahead::Lookaheads;
use crate::panics::{attempt, handler};
use crate::{Diagnostic, Totals};

/// Which event is running.
#[derive(Clone, Copy)]
pub(super) enum Running {
    /// That of the ticket in hand, in a streak of hops. No handler is to blame for a failure then.
    Hop,
    /// The one at this place.
    At(u32),
    Alarm(Envelope<u32>),
}

/// The state of the loop, which outlives a handler's panic.
pub(super) struct Run<'a, M: Model> {
    pub call: Call<'a, M>,
    pub lookaheads: &'a Lookaheads,
    pub lps: &'a mut [Lp<M>],
    pub block: Range<u32>,
    pub order: Order<'a>,
    pub arrivals: &'a [Arrival],
    pub events: &'a mut Vec<Envelope<M::Event>>,
    pub late: &'a mut BinaryHeap<Late>,
    pub unusual: &'a mut Vec<Envelope<M::Event>>,
    pub limit: Key,
    /// Whether any of its packets [may hop](Order::may_hop).
    pub has_hops: bool,
    /// Whether the LPs may have left the cache.
    pub is_cold: bool,
    /// A number for each ticket, for [fetching ahead](super::fetching).
    pub notes: &'a mut [u32],
    pub ways: &'a mut Ways,
    /// How many tickets have their ways.
    pub routed: usize,
    /// The places of the packets and of the envelopes that have no tickets, and are yet to run.
    pub leaders: [&'a [u32]; 2],
    /// How many tickets are those of packets.
    pub packet_tickets: usize,
    pub tickets: &'a [Ticket],
    /// Which of those is that of the hop that is running. Outside a streak of hops, it is the next.
    pub in_hand: usize,
    pub running: Running,
    /// How many alarms have run that had no place.
    pub alarms: usize,
    pub totals: &'a mut Totals,
    /// How many of the events are counted otherwise: credits that were recalled.
    pub recalled: usize,
    /// The key of the last wake-up that has had its [twins](super::twins) put in order.
    pub ordered_twins: Key,
    /// Whether it is part of a long window, and so spends the `budget`.
    pub is_guess: bool,
    pub budget: &'a mut Budget,
    /// It is abandoned if its envelopes, with the late ones, come to more than so many.
    pub most_events: usize,
    /// The earliest failure so far.
    pub bug: Option<(Key, Bug)>,
}

impl<M: Model> Run<'_, M> {
    #[inline(always)]
    pub fn begin_hops(&mut self) {
        self.running = Running::Hop;
        self.mark_stretch(CurrentEvent::installed(), LpId(self.block.start));
    }

    /// Has a call that never returns blamed on the whole quantum.
    #[inline(always)]
    pub fn mark_stretch(&self, current_event: CurrentEvent<'static>, lp: LpId) {
        current_event.marker()(current_event::Call::stretch(self.limit.time()), lp);
    }

    /// For an event in a streak of hops, which an alarm ends.
    #[inline(never)]
    pub fn handle_in_hand(&mut self) -> Result<(), Impossible> {
        let (had_alarm, place) =
            (self.call.effects.quantum.alarm.is_some(), self.tickets[self.in_hand].place);
        self.running = Running::At(place);
        self.handle(place, &CurrentEvent::installed().marker())?;
        self.spend(1);
        let quantum = &mut self.call.effects.quantum;
        quantum.handlers_run += 1;
        quantum.needs_attention |= quantum.alarm.is_some() != had_alarm;
        if !quantum.needs_attention {
            self.begin_hops();
        }
        Ok(())
    }

    #[inline(always)]
    pub fn handle(&mut self, place: u32, note_event: &impl Fn(Key, LpId)) -> Result<(), Impossible> {
        match self.arrivals.get(place as usize) {
            Some(arrival) => self.handle_packet(arrival, note_event),
            None => self.handle_envelope(place, note_event),
        }
    }

    /// Each kind of event has its own call of the handler, in which the compiler knows the kind.
    #[inline(always)]
    pub fn handle_packet(
        &mut self,
        arrival: &Arrival,
        note_event: &impl Fn(Key, LpId),
    ) -> Result<(), Impossible> {
        // Moving the event out of its option would read it in other pieces than it was written in, which stalls.
        let event = M::Event::from_packet(arrival.address().port(), &arrival.header);
        let event = event.as_ref().expect("`send_packet` needs `Event::from_packet`");
        let event = (arrival.key(self.order.base), arrival.address().to(), event);
        deliver(&mut self.call, (self.lps, self.block.start), event, note_event)
    }

    #[inline(always)]
    pub fn handle_envelope(&mut self, place: u32, note_event: &impl Fn(Key, LpId)) -> Result<(), Impossible> {
        let index = place as usize - self.arrivals.len();
        if let key = self.events[index].key
            && key.is_wake_up()
            && key != self.ordered_twins
        {
            self.order_twins(key, place);
        }
        let envelope @ &Envelope { key, to, ref event } = &self.events[index];
        if let Some(number) = event.as_alarm() {
            return self.handle_alarm(Envelope { key, to, event: number }, note_event);
        }
        self.totals.count(envelope);
        deliver(&mut self.call, (self.lps, self.block.start), (key, to, event), note_event)
    }

    #[inline(always)]
    pub fn handle_alarm(
        &mut self,
        alarm: Envelope<u32>,
        note_event: &impl Fn(Key, LpId),
    ) -> Result<(), Impossible> {
        self.totals.count(&widen_alarm::<M::Event>(alarm));
        let event = (alarm.key, alarm.to, &widen_alarm(alarm).event);
        deliver(&mut self.call, (self.lps, self.block.start), event, note_event)
    }

    #[inline(always)]
    pub fn receiver(&self, place: u32) -> LpId {
        match self.arrivals.get(place as usize) {
            Some(arrival) => arrival.address().to(),
            None => self.events[place as usize - self.arrivals.len()].to,
        }
    }

    #[inline(always)]
    pub fn running_event(&self) -> Envelope<M::Event> {
        let place = match self.running {
            Running::Hop => self.tickets[self.in_hand].place,
            Running::At(place) => place,
            Running::Alarm(alarm) => return widen_alarm(alarm),
        };
        match self.arrivals.get(place as usize) {
            Some(arrival) => arrival.widen(self.order.base),
            None => self.events[place as usize - self.arrivals.len()],
        }
    }

    /// Follows a call of the model's that stood for so many `events`.
    #[inline(always)]
    pub fn spend(&mut self, events: usize) {
        if self.is_guess {
            self.budget.spend_in_window(events);
        }
    }

    /// Deals with the sends of the running event that were not routine, and with the credits that it recalled.
    #[inline(always)]
    pub fn attend(&mut self) -> Result<(), Impossible> {
        self.spend(1);
        if self.call.effects.quantum.needs_attention { self.attend_to_some() } else { Ok(()) }
    }

    #[inline(never)]
    fn attend_to_some(&mut self) -> Result<(), Impossible> {
        self.check_for_storm()?;
        let (lp, effects) = (self.running_event().to, &mut *self.call.effects);
        effects.quantum.needs_attention = false;
        // Nearly always the LP has just set a short timer.
        if let [sent] = effects.sends[..]
            && sent.to == lp
            && sent.key < self.limit
            && effects.quantum.early.recalled.is_empty()
        {
            effects.sends.clear();
            self.add_late(sent);
            return Ok(());
        }
        self.attend_to_all()
    }

    #[inline(never)]
    fn attend_to_all(&mut self) -> Result<(), Impossible> {
        self.lookaheads.check(self.call.model, &self.running_event(), &self.call.effects.sends)?;
        self.sort_out_effects();
        Ok(())
    }

    /// The same for a call that has advanced an LP.
    #[inline(never)]
    pub fn attend_to_advance(&mut self, lp: LpId) -> Result<(), Impossible> {
        self.check_for_storm()?;
        let effects = &mut *self.call.effects;
        effects.quantum.needs_attention = false;
        for (sent, time) in effects.sends.iter().zip(effects.departures.drain(..)) {
            self.lookaheads.check_one(self.call.model, (lp, time), sent)?;
        }
        self.sort_out_effects();
        Ok(())
    }

    /// A storm of late events may never end, and may lie past the run's first bug. A quantum can't pause to find that out.
    #[inline(always)]
    fn check_for_storm(&mut self) -> Result<(), Impossible> {
        if self.events.len() > self.most_events {
            std::hint::cold_path();
            self.running = Running::Hop;
            return Err(impossible!("a quantum has too many late events"));
        }
        Ok(())
    }

    fn sort_out_effects(&mut self) {
        while let Some(sent) = self.call.effects.sends.pop() {
            let is_running = |stage| self.order.places.stage(sent.to) == stage;
            if self.block.contains(&sent.to.0)
                && sent.key < self.limit
                && self.order.stage.is_none_or(is_running)
            {
                self.add_late(sent);
            } else {
                self.unusual.push(sent);
            }
        }
        while let Some(refund) = self.call.effects.quantum.early.recalled.pop() {
            let credit = refund.widen(self.order.base);
            if credit.key < self.limit {
                self.totals.uncount(&refund, self.order.base);
                self.recalled += 1;
                self.add_late(credit);
            }
        }
    }

    #[inline(always)]
    fn add_late(&mut self, envelope: Envelope<M::Event>) {
        let Envelope { key, to, .. } = envelope;
        let place = self.arrivals.len() + self.events.len();
        self.late.push(Reverse((self.order.rank(to, key.time()), key, place as u32)));
        self.events.push(envelope);
    }

    /// After any failure but a handler's. The handler might have failed otherwise, or not at all, and no state is kept
    /// to try it on. So GVT must not pass any of these events.
    #[cold]
    pub fn abandon(&mut self) {
        self.bug = Some((self.first_key(), Err(FastPathFailure(self.limit.time()))));
        self.call.effects.quantum.refuse_alarms();
        self.drop_effects();
        self.late.clear();
    }

    /// That of the earliest of its events.
    #[cold]
    pub fn first_key(&self) -> Key {
        let places = 0..(self.arrivals.len() + self.events.len()) as u32;
        places.map(|place| self.order.key_at(place, self.arrivals, self.events)).fold(self.limit, Key::min)
    }

    fn drop_effects(&mut self) {
        let effects = &mut *self.call.effects;
        effects.clear();
        effects.quantum.early.recalled.clear();
        effects.quantum.needs_attention = false;
    }

    /// Describes the handler's failure at the event in hand. Only earlier events still matter, since one of them may fail too.
    #[cold]
    pub fn fail(&mut self, reason: &Impossible) {
        let trigger = &self.running_event();
        if let Some(alarm) = self.call.effects.quantum.refuse_alarms().filter(|alarm| alarm.key < trigger.key)
        {
            self.add_late(widen_alarm(alarm));
        }
        let Call { model, effects, .. } = &mut self.call;
        let state = &mut self.lps[(trigger.to.0 - self.block.start) as usize].process.state;
        for address in effects.quantum.early.refunds.clone().iter().map(Narrow::address) {
            attempt(|| {
                let port = (address.to() == trigger.to).then(|| model.credits(state, address.port()))?;
                port.map(|port| kernel::recall(port, trigger.key, &mut effects.quantum))
            });
        }
        self.bug = Some((trigger.key, Ok(Box::new(Diagnostic::of_event(*model, trigger, state, reason)))));
        self.drop_effects();
        self.limit = trigger.key;
        self.late.retain(|&Reverse((_, key, _))| key < trigger.key);
        // Those are left to run as late ones.
        let tickets = &std::mem::take(&mut self.tickets)[std::mem::take(&mut self.in_hand)..];
        let leaders = std::mem::take(&mut self.leaders).into_iter().flatten().copied();
        for place in tickets.iter().map(|ticket| ticket.place).chain(leaders) {
            let key = self.order.key_at(place, self.arrivals, self.events);
            let rank = self.order.rank(self.receiver(place), key.time());
            self.late.extend((key < self.limit).then_some(Reverse((rank, key, place))));
        }
        self.packet_tickets = 0;
    }
}

#[inline(always)]
fn widen_alarm<E: Event>(alarm: Envelope<u32>) -> Envelope<E> {
    let read = |number| E::from_alarm(number).expect("`Event::as_alarm` needs `Event::from_alarm`");
    alarm.map(|number| kernel::decode(|| read(number)))
}

/// Makes an event happen at one of the LPs from `first_lp` on.
#[inline(always)]
fn deliver<M: Model>(
    call: &mut Call<M>,
    (lps, first_lp): (&mut [Lp<M>], u32),
    (key, to, event): (Key, LpId, &M::Event),
    note_event: &impl Fn(Key, LpId),
) -> Result<(), Impossible> {
    let process = &mut lps[to.0.wrapping_sub(first_lp) as usize].process;
    note_event(key, to);
    handler(
        #[inline(always)]
        || {
            kernel::deliver(
                &mut process.state,
                event,
                &mut kernel::context(call, to, key, &mut process.counters),
            )
        },
    )
}
