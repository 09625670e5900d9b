//! Running a stage as one [visit](Model::visit) to each LP that has events. `journal/visits.md` has the reasons.
//!
//! A visit merges three sources: the LP's packets, which the [`Itinerary`] puts in order; the quantum's one alarm; and the
//! heap of late events, which takes all its other envelopes too. The packets and the alarm run in a loop that the model
//! fills in, which compares only times. It is left for any other event, and for a send that needs attention.

use std::cmp::Reverse;

use warpsim_model::kernel::{self, Envelope, Itinerary, Key, Narrow, SWITCHES, Stub};
use warpsim_model::{Event, Impossible, LpId, Model, Time, Visitor, Visits};

use super::run::{Run, Running};
use crate::current_event::CurrentEvent;
use crate::fetch::fetch_lp;
use crate::ledger::Counting;
use crate::panics::hook;

/// How many visits ahead to fetch an LP, what that points to, and what those point to.
const AHEAD: [usize; 3] = [4, 2, 1];
/// At most so many of a visit's events are anticipated.
const ANTICIPATED: usize = 6;
/// So few LPs stay in the cache, unless the worker has very many others.
const FEW_LPS: usize = 24;

/// All the visits of one stage.
struct Tour<'a, 'run, M: Model> {
    run: &'a mut Run<'run, M>,
    itinerary: &'a mut Itinerary,
    bucket_length: Time,
    verdict: &'a mut Option<Result<(), Impossible>>,
}

impl<M: Model> Run<'_, M> {
    /// Runs all events of a `stage`, in a bucket of this length, unless one fails.
    #[inline(never)]
    pub fn run_visits(
        &mut self,
        itinerary: &mut Itinerary,
        stage: usize,
        bucket_length: Time,
    ) -> Result<(), Impossible> {
        let (model, packets, mut verdict) = (self.call.model, self.arrivals.len(), None);
        itinerary.reset(self.lps.len(), packets + self.events.len());
        itinerary.add(0, self.arrivals.iter().map(|arrival| arrival.address().to()), self.block.start);
        itinerary.add(packets, self.events.iter().map(|envelope| envelope.to), self.block.start);
        model.visit(stage == SWITCHES, Tour { run: self, itinerary, bucket_length, verdict: &mut verdict });
        verdict.expect("`Model::has_visits` needs `Model::visit`")
    }

    #[inline(never)]
    fn make_late(&mut self, place: u32) {
        let key = self.order.key_at(place, self.arrivals, self.events);
        self.late.push(Reverse((self.order.rank(self.receiver(place), key.time()), key, place)));
    }

    /// Takes an envelope of the LP whose visit begins.
    #[inline(always)]
    fn take_envelope(&mut self, place: u32) {
        let (Envelope { key, to, event }, alarm) =
            (&self.events[place as usize - self.arrivals.len()], &mut self.call.effects.quantum.alarm);
        match event.as_alarm() {
            Some(number) if alarm.is_none() && key.is_routine_of(*to) => {
                *alarm = Some(Envelope { key: *key, to: *to, event: number });
                self.recalled += 1;
            }
            _ => self.make_late(place),
        }
    }

    /// Fetches the LP of the `furthest` visit, and what those of nearer ones point to.
    #[inline(always)]
    fn fetch_for_visits(&self, visitor: &impl Visitor<M>, itinerary: &Itinerary, furthest: usize) {
        let [far, early, late] =
            AHEAD.map(|ahead| itinerary.lps().get((furthest + ahead).wrapping_sub(AHEAD[0])));
        let state = |lp: u32| &self.lps[lp as usize].process.state;
        far.inspect(|&&lp| fetch_lp(LpId(lp), self.lps, 0));
        if let Some(&lp) = early
            && !hook(
                "`fetch_early`",
                #[inline(always)]
                || visitor.fetch_early(state(lp), itinerary.places(lp).len()),
            )
        {
            self.anticipate_visit(itinerary, lp);
        }
        if let Some(&lp) = late {
            let packets = itinerary.places(lp).filter_map(|place| self.arrivals.get(place as usize));
            hook(
                "`fetch_late`",
                #[inline(always)]
                || visitor.fetch_late(state(lp), packets.map(|arrival| &arrival.header)),
            );
        }
    }

    #[inline(never)]
    fn anticipate_visit(&self, itinerary: &Itinerary, lp: u32) {
        itinerary.places(lp).take(ANTICIPATED).for_each(|place| self.anticipate_at(place));
    }

    /// Gives the handler the earliest event of the visit in hand, and then any others that are before its next packet.
    #[inline(never)]
    fn run_earliest(&mut self, packet: Option<Stub>) -> Result<bool, Impossible> {
        let (note_event, mut has_run) = (CurrentEvent::installed().marker(), false);
        let place = packet.map(Stub::place);
        let next = place.map_or(Key::MAX, |place| self.arrivals[place as usize].key(self.order.base));
        loop {
            let late = self.late.peek().map_or(Key::MAX, |Reverse(late)| late.1);
            let (place, is_packet) =
                if let Some(alarm) = self.call.effects.quantum.take_alarm_before(late.min(next)) {
                    (self.alarms, self.running) = (self.alarms + 1, Running::Alarm(alarm));
                    self.handle_alarm(alarm, &note_event)?;
                    (None, false)
                } else if late < next {
                    (self.late.pop().map(|Reverse(late)| late.2), false)
                } else if has_run {
                    return Ok(false);
                } else {
                    (place, true)
                };
            if let Some(place) = place {
                self.running = Running::At(place);
                self.handle(place, &note_event)?;
            }
            self.attend()?;
            if is_packet {
                return Ok(true);
            }
            has_run = true;
        }
    }
}

impl<M: Model> Visits<M> for Tour<'_, '_, M> {
    #[inline(always)]
    fn each(self, mut visitor: impl Visitor<M>) {
        let Self { run, itinerary, bucket_length, verdict } = self;
        let (visits, current_event) = (itinerary.lps().len(), CurrentEvent::installed());
        let lead = if run.is_cold || visits > FEW_LPS { AHEAD[0] } else { 0 };
        *verdict = Some(Ok(()));
        for furthest in 0..visits + lead {
            if lead > 0 {
                run.fetch_for_visits(&visitor, itinerary, furthest);
            }
            let Some(&index) = itinerary.lps().get(furthest.wrapping_sub(lead)) else { continue };
            if let failure @ Err(_) =
                run.visit(index, &mut visitor, (itinerary, bucket_length), current_event)
            {
                *verdict = Some(failure);
                return;
            }
        }
        visitor.finish(&mut kernel::context(
            &mut run.call,
            LpId(run.block.start),
            Key::ZERO,
            &mut run.lps[0].process.counters,
        ));
    }
}

impl<M: Model> Run<'_, M> {
    /// Runs all the events of the LP that has this `index` in the block.
    #[inline(always)]
    fn visit<V: Visitor<M>>(
        &mut self,
        index: u32,
        visitor: &mut V,
        (itinerary, bucket_length): (&mut Itinerary, Time),
        current_event: CurrentEvent<'static>,
    ) -> Result<(), Impossible> {
        let (lp, arrivals, base) = (LpId(self.block.start + index), self.arrivals, self.order.base);
        while let Some(place) = itinerary.take_from(index, arrivals.len()) {
            self.take_envelope(place);
        }
        self.mark_stretch(current_event, lp);
        let is_taken = V::TAKES_BATCHES && self.offer_batch(index, visitor, itinerary)?;
        let mut packets =
            if is_taken { &[] } else { itinerary.sorted(index, arrivals, [base, bucket_length]) };
        loop {
            self.attend()?;
            self.run_usual(index, visitor, &mut packets, current_event)?;
            if self.call.effects.quantum.needs_attention {
                continue;
            } else if packets.is_empty() && !self.has_late() {
                return Ok(());
            } else if self.run_earliest(packets.first().copied())? {
                packets = &packets[1..];
            }
        }
    }

    /// Offers the visitor all of an LP's packets, if it has no other events but an alarm. Says whether it has taken them.
    #[inline(always)]
    fn offer_batch(
        &mut self,
        index: u32,
        visitor: &mut impl Visitor<M>,
        itinerary: &mut Itinerary,
    ) -> Result<bool, Impossible> {
        // A credit that has been counted early may yet have to happen among the packets.
        if !self.late.is_empty() || !self.call.effects.quantum.early.refunds.is_empty() {
            return Ok(false);
        }
        let (lp, process) = (LpId(self.block.start + index), &mut self.lps[index as usize].process);
        let Some(state) = visitor.select(&mut process.state) else { return Ok(false) };
        let batch = itinerary.batch(index, self.arrivals, [self.order.base, self.limit.time()]);
        self.call.effects.departures = Some(Vec::new());
        let key = Key::of_packet(self.order.base, lp, 0);
        let is_taken = visitor.on_batch(
            state,
            batch,
            &mut kernel::context(&mut self.call, lp, key, &mut process.counters),
        );
        let departures = self.call.effects.departures.take().unwrap_or_default();
        if self.call.effects.quantum.needs_attention {
            self.attend_to_batch(lp, &departures)?;
        }
        Ok(is_taken)
    }

    /// Gives the visitor `packets` and alarms, until the next event is another or one needs attention.
    #[inline(always)]
    fn run_usual<V: Visitor<M>>(
        &mut self,
        index: u32,
        visitor: &mut V,
        packets: &mut &[Stub],
        current_event: CurrentEvent<'static>,
    ) -> Result<(), Impossible> {
        let (lp, process) = (LpId(self.block.start + index), &mut self.lps[index as usize].process);
        let Some(state) = visitor.select(&mut process.state) else { return Ok(()) };
        let cx = &mut kernel::context(&mut self.call, lp, Key::ZERO, &mut process.counters);
        let until = self.late.peek().map_or(Time::MAX, |Reverse(late)| late.1.time());
        loop {
            let next = packets.first().map_or(until, |stub| stub.time(self.order.base));
            let slot = &mut kernel::quantum(cx).alarm;
            if let Some(alarm) =
                slot.as_ref().filter(|alarm| alarm.key.time() <= next).map(kernel::copy_fresh)
            {
                if Some(alarm.event) != V::ALARM.as_alarm() || alarm.key.time() >= until {
                    return Ok(());
                }
                (*slot, self.alarms, self.running) = (None, self.alarms + 1, Running::Alarm(alarm));
                self.totals.count(&alarm.map(|_| V::ALARM));
                current_event.move_to(alarm.key);
                kernel::move_to(cx, alarm.key);
                visitor.on_alarm(state, cx);
            } else if let [stub, rest @ ..] = *packets
                && next < until
            {
                (*packets, self.running) = (rest, Running::At(stub.place()));
                let arrival = &self.arrivals[stub.place() as usize];
                let port = arrival.address().port();
                let key = Key::of_packet(next, lp, port);
                current_event.move_to(key);
                kernel::move_to(cx, key);
                visitor.on_packet(state, (port, &arrival.header), cx)?;
            } else {
                return Ok(());
            }
            if kernel::quantum(cx).needs_attention {
                return Ok(());
            }
        }
    }
}
