//! Running a *quantum*: the safe events of one bucket of the calendar. Nearly all of most runs' time is spent here.
//!
//! 1. The quantum's [credits](warpsim_model::Credits) are counted, unsorted. One that is awaited joins the other events.
//! 2. Those are sorted. If the quantum is within the model's least delay, no LP can affect another in it, so they are
//!    sorted by [lane](super::lanes) first. Each LP still sees its own events in the order of their keys.
//! 3. One tight loop runs them. Their sends go [straight into](warpsim_model::kernel::Quantum) the calendar. The few that
//!    are due within the quantum are *late*, and are merged in from a heap.
//! 4. What was sent to other blocks is put in the mail.
//!
//! Nothing here is ever undone, so a failure is a real bug.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::panic::{self, AssertUnwindSafe};

use warpsim_model::kernel::{self, Call, EarlyCredits, Envelope, Key, LpSpan, as_event};
use warpsim_model::{Credit, Event, Impossible, LpId, Model, Time, touch};

use super::calendar::Taken;
use super::calendar::sorting::{Ticket, digit_bits, time_digits};
use super::lanes::{Lanes, POSITION_BITS, from_first_cold_lane};
use super::page::Mark;
use super::quantum_room::{Late, QuantumRoom};
use super::{Block, Lp, Turn, Workspace};
use crate::current_event::CurrentEvent;
use crate::fetch::{AHEAD, anticipate, fetch_head, fetch_lp};
use crate::lookahead::Lookaheads;
use crate::panics::{attempt, catch, hook};
use crate::{Diagnostic, Totals};

/// In one quantum of so many, no send is filed by its handler, so that the calendar's census sees them all.
pub(super) const CENSUS_EVERY: u32 = 32;

impl<M: Model> Turn<'_, M> {
    /// Runs and commits the next quantum before `horizon`, if there is one.
    #[inline]
    pub(super) fn run_quantum(&mut self, horizon: Key) -> Taken {
        let (has_history, Workspace { quantum_room, effects, lookaheads, .. }) =
            (self.block.has_history(), &mut *self.worker);
        if has_history && Time(1 << self.block.calendar.shift()) > lookaheads[2] {
            return Taken::Open;
        }
        let taken = self.block.calendar.take_quantum(
            horizon,
            &mut quantum_room.events,
            &mut effects.quantum.early.credits,
        );
        if let Taken::Quantum(limit) = taken {
            if has_history && !self.settle_quantum() {
                return Taken::Open;
            }
            if !self.worker.effects.quantum.early.credits.is_empty() {
                self.count_credits();
            }
            if !self.worker.quantum_room.events.is_empty() {
                self.run_events(limit);
            }
            self.worker.effects.quantum.early.clear();
        }
        taken
    }

    /// Makes the history of the quantum's LPs final. If any of them has gone too far, or has sends that are
    /// unconfirmed, it puts the quantum back and returns false.
    #[inline(never)]
    fn settle_quantum(&mut self) -> bool {
        let (events, credits) =
            (&mut self.worker.quantum_room.events, &mut self.worker.effects.quantum.early.credits);
        let Block { lps, history, calendar, ids, .. } = self.block;
        let index = |lp: LpId| (lp.0 - ids.start) as usize;
        let due = events
            .iter()
            .map(|event| (index(event.to), event.key))
            .chain(credits.iter().map(|credit| (index(credit.to), credit.key)));
        let is_ready = |(lp, key): (usize, Key)| !lps[lp].was_undone && history.is_ready(&lps[lp], key);
        // The calendar may have been tuned since the quantum's length was looked at.
        if Time(1 << calendar.shift()) <= self.worker.lookaheads[2] && due.clone().all(is_ready) {
            for (lp, _) in due {
                history.free_shared_snapshot(&lps[lp]);
                lps[lp].mark = Mark::NOWHERE;
            }
            return true;
        }
        events.extend(credits.drain(..).map(|credit| as_event(&credit)));
        calendar.put_back(events);
        false
    }

    /// Counts the quantum's credits early, as far as they can be.
    #[inline]
    fn count_credits(&mut self) {
        let Workspace { quantum_room, effects, ledger, .. } = self.worker;
        let EarlyCredits { credits, previous, first_mark, .. } = &mut effects.quantum.early;
        previous.resize(credits.len(), 0);
        let lps = (&mut self.block.lps[..], self.block.ids.start);
        if self.setup.outgrows_cache && !self.block.lanes.is_any_warm() {
            touch_ports(self.model, (&mut *lps.0, lps.1), credits);
        }
        let totals = count_early(self.model, lps, (credits, previous), *first_mark, &mut quantum_room.events);
        ledger.totals.merge(totals);
        self.note_safe(totals.real as usize);
    }

    #[inline(never)]
    fn run_events(&mut self, limit: Key) {
        let Workspace { quantum_room, effects, ledger, last_real, lookaheads, .. } = self.worker;
        let (block, model) = (&mut *self.block, self.model);
        if block.lanes.positions.len() != block.lps.len() {
            let lane = |lp: &Lp<M>| hook("`lane`", || model.lane(&lp.process.state));
            block.lanes = Lanes::new(&Vec::from_iter(block.lps.iter().map(lane)));
        }
        let QuantumRoom { events, sorter, late, unusual, .. } = quantum_room;
        let (shift, bits, first_lp) = (block.calendar.shift(), digit_bits(events.len()), block.ids.start);
        let (Lanes { positions, lanes }, is_independent) =
            (&mut block.lanes, Time(1 << shift) <= lookaheads[2]);
        let groups = Groups { positions: if is_independent { positions } else { &[] }, first_lp, bits };
        let tickets = match is_independent {
            true => sorter.sort(events, move |event, bits| {
                Groups { bits, ..groups }.of(event.to) << bits | time_digits(event, shift, bits)
            }),
            false => sorter.sort(events, move |event, bits| time_digits(event, shift, 2 * bits)),
        };

        let cold = match (self.setup.outgrows_cache, is_independent) {
            (false, _) => &[],
            (true, false) => tickets,
            (true, true) => from_first_cold_lane(lanes, tickets, bits),
        };
        block.quanta = block.quanta.wrapping_add(1);
        let takes_census = block.quanta.is_multiple_of(CENSUS_EVERY);
        let files = !takes_census && block.calendar.is_filed_after(limit);
        let end_of_ring = block.calendar.swap_buckets(&mut effects.quantum);
        effects.quantum.open(limit.time(), *lookaheads);
        effects.quantum.block = block.ids.clone().into();
        // An event after the last real one may prolong the run, which is noted when it is dispatched.
        effects.quantum.filed_before = if files { end_of_ring.min(last_real.time()) } else { Time::ZERO };
        let mut run = Run {
            call: Call { model, effects, output: &mut ledger.output },
            lookaheads: &self.setup.lookaheads,
            lps: &mut block.lps,
            block: block.ids.clone().into(),
            groups,
            events,
            late,
            unusual,
            limit,
            in_hand: 0,
            unfetched: &[],
            totals: Totals::default(),
            recalled: 0,
            bug: None,
        };
        run.fetch_for(cold, tickets.len() - cold.len());
        run.run(tickets);
        run.run_late_before(None);
        let Run { totals, recalled, bug, .. } = run;
        CurrentEvent::installed().clear();
        effects.quantum.close();
        ledger.totals.merge(totals);
        let ran = events.drain(..).len() - recalled;
        self.worker.activity.suspensions += u64::from(bug.is_some());
        self.block.bug = bug;
        self.note_safe(ran);
        self.dispatch_quantum(takes_census);
    }
}

/// Brings the ports that `credits` are for into the cache. A loop this short has many reads under way at once.
#[inline(never)]
fn touch_ports<M: Model>(model: &M, (lps, first_lp): (&mut [Lp<M>], u32), credits: &[Envelope<Credit>]) {
    attempt(|| {
        for (nth, envelope) in credits.iter().enumerate() {
            credits.get(nth + 4 * AHEAD).inspect(|later| fetch_head(later.to, lps, first_lp));
            let lp = &mut lps[envelope.to.0.wrapping_sub(first_lp) as usize].process.state;
            model.credits(lp, envelope.event.port()).inspect(|port| touch(std::slice::from_ref(*port)));
        }
        Some(())
    });
}

/// Counts `credits` early, with marks from `first_mark` on, and notes the marks that their ports had. Those that
/// must happen in their turn are added to the `events`.
#[inline(never)]
fn count_early<M: Model>(
    model: &M,
    (lps, first_lp): (&mut [Lp<M>], u32),
    (credits, previous): (&[Envelope<Credit>], &mut [u64]),
    first_mark: u64,
    events: &mut Vec<Envelope<M::Event>>,
) -> Totals {
    let mut totals = Totals::default();
    for (mark, (envelope, previous)) in (first_mark..).zip(credits.iter().zip(previous)) {
        credits
            .get((mark - first_mark) as usize + 4 * AHEAD)
            .inspect(|later| fetch_head(later.to, lps, first_lp));
        let lp = &mut lps[envelope.to.0.wrapping_sub(first_lp) as usize].process.state;
        let count = || kernel::count_early(model.credits(lp, envelope.event.port())?, envelope.event, mark);
        // If the model panics here, it will again in the credit's turn, as it would in any engine.
        match panic::catch_unwind(AssertUnwindSafe(count)).ok().flatten() {
            Some(mark) => {
                *previous = mark;
                totals.count_credit(envelope);
            }
            None => events.push(as_event(envelope)),
        }
    }
    totals
}

/// The groups of LPs by which a quantum's events are sorted first. With no positions, all LPs are one group.
#[derive(Clone, Copy)]
struct Groups<'a> {
    positions: &'a [u16],
    first_lp: u32,
    bits: u32,
}

impl Groups<'_> {
    #[inline(always)]
    fn of(&self, lp: LpId) -> u32 {
        let position = self.positions.get(lp.0.wrapping_sub(self.first_lp) as usize);
        position.map_or(0, |&position| u32::from(position) >> (POSITION_BITS - self.bits))
    }
}

/// The state of the loop over a quantum's events, which outlives a handler's panic.
struct Run<'a, M: Model> {
    call: Call<'a, M>,
    lookaheads: &'a Lookaheads,
    lps: &'a mut [Lp<M>],
    block: LpSpan,
    groups: Groups<'a>,
    events: &'a mut Vec<Envelope<M::Event>>,
    late: &'a mut BinaryHeap<Late>,
    unusual: &'a mut Vec<Envelope<M::Event>>,
    limit: Key,
    /// Which of its streak's tickets is that of the event that is running, or that ran last.
    in_hand: usize,
    /// Each event fetches for the first of these, whose LP has been fetched already.
    unfetched: &'a [Ticket],
    totals: Totals,
    /// How many of the events are credits that had been counted already.
    recalled: usize,
    /// The earliest failure so far.
    bug: Option<(Key, Box<Diagnostic>)>,
}

impl<'a, M: Model> Run<'a, M> {
    /// Begins to fetch for the `cold` events. The `warm` ones before them need nothing, so the memory works while they run.
    #[inline]
    fn fetch_for(&mut self, cold: &'a [Ticket], warm: usize) {
        let first_lp = self.groups.first_lp;
        for ticket in cold.iter().take(AHEAD) {
            fetch_lp(self.events[ticket.place as usize].to, self.lps, first_lp);
        }
        self.unfetched = cold;
        for _ in warm..AHEAD {
            fetch_next(self.call.model, &mut self.unfetched, self.events, self.lps, first_lp);
        }
    }

    /// Runs the events that have these tickets, and the late ones that come among them.
    #[inline]
    fn run(&mut self, mut tickets: &[Ticket]) {
        while let Some(next) = tickets.first() {
            if self.bug.is_some() {
                return self.set_aside(tickets);
            }
            self.run_late_before(Some(next));
            let first_late = self.late.peek().map(|&Reverse((group, key, _))| (group, key));
            // A streak may end after one event, so to look through all tickets each time would take quadratic time.
            let stop = first_late
                .map_or(tickets.len(), |late| tickets.partition_point(|ticket| self.turn_of(ticket) < late));
            if self.bug.is_none() {
                tickets = &tickets[self.run_streak(&tickets[..stop])..];
            }
        }
    }

    /// Runs the late events that come before a ticket's, or all.
    #[inline]
    fn run_late_before(&mut self, ticket: Option<&Ticket>) {
        while let Some(&Reverse((group, key, place))) = self.late.peek()
            && ticket.is_none_or(|ticket| self.bug.is_none() && (group, key) < self.turn_of(ticket))
        {
            self.late.pop();
            self.run_streak(&[Ticket { rank: 0, place }]);
        }
    }

    #[inline]
    fn turn_of(&self, ticket: &Ticket) -> (u32, Key) {
        let envelope = &self.events[ticket.place as usize];
        (self.groups.of(envelope.to), envelope.key)
    }

    /// Runs the events of the first few tickets, and returns how many.
    #[inline(never)]
    fn run_streak(&mut self, tickets: &[Ticket]) -> usize {
        let Self { call, lps, events, totals, in_hand, groups, unfetched, .. } = self;
        let streak = Streak { events, tickets, unfetched, first_lp: groups.first_lp };
        let run = || streak.run(call, lps, totals, in_hand);
        let verdict = catch("the handler", run).flatten();
        let last = tickets[self.in_hand].place as usize;
        if let Err(reason) = verdict.and_then(|()| self.attend(last)) {
            self.fail(last, &reason);
        }
        self.in_hand + 1
    }

    /// Deals with the sends of an event that were not routine, and with the credits that it recalled.
    #[inline]
    fn attend(&mut self, place: usize) -> Result<(), Impossible> {
        if !std::mem::take(&mut self.call.effects.quantum.needs_attention) {
            return Ok(());
        }
        self.lookaheads.check(self.call.model, &self.events[place], &self.call.effects.sends)?;
        while let Some(sent) = self.call.effects.sends.pop() {
            if self.block.holds(sent.to) && sent.key < self.limit {
                self.add_late(sent);
            } else {
                self.unusual.push(sent);
            }
        }
        while let Some(credit) = self.call.effects.quantum.early.recalled.pop() {
            if credit.key < self.limit {
                self.totals.uncount_credit(&credit);
                self.recalled += 1;
                self.add_late(as_event(&credit));
            }
        }
        Ok(())
    }

    #[inline]
    fn add_late(&mut self, envelope: Envelope<M::Event>) {
        self.late.push(Reverse((self.groups.of(envelope.to), envelope.key, self.events.len() as u32)));
        self.events.push(envelope);
    }

    /// Describes the failure of an event. Only earlier events still matter, since one of them may fail too.
    #[cold]
    fn fail(&mut self, place: usize, reason: &Impossible) {
        let (Call { model, effects, .. }, trigger) = (&mut self.call, self.events[place]);
        let state = &mut self.lps[(trigger.to.0 - self.groups.first_lp) as usize].process.state;
        for credit in effects.quantum.early.credits.clone().iter().filter(|credit| credit.to == trigger.to) {
            attempt(|| {
                let port = model.credits(state, credit.event.port());
                port.map(|port| kernel::recall(port, trigger.key, &mut effects.quantum))
            });
        }
        effects.clear();
        effects.quantum.early.recalled.clear();
        self.bug = Some((trigger.key, Box::new(Diagnostic::of_event(*model, &trigger, state, reason))));
        self.limit = trigger.key;
        self.late.retain(|&Reverse((_, key, _))| key < trigger.key);
    }

    /// After a failure: leaves the events that are before it to run as late ones, and drops the others.
    #[cold]
    fn set_aside(&mut self, tickets: &[Ticket]) {
        for ticket in tickets {
            let (group, key) = self.turn_of(ticket);
            self.late.extend((key < self.limit).then_some(Reverse((group, key, ticket.place))));
        }
    }
}

#[inline(always)]
fn fetch_next<M: Model>(
    model: &M,
    unfetched: &mut &[Ticket],
    events: &[Envelope<M::Event>],
    lps: &[Lp<M>],
    first_lp: u32,
) {
    if let Some(near) = unfetched.split_off_first() {
        unfetched.get(AHEAD - 1).inspect(|far| fetch_lp(events[far.place as usize].to, lps, first_lp));
        anticipate(model, &events[near.place as usize], lps, first_lp);
    }
}

/// The innermost loop. It ends early after an event that needs attention.
struct Streak<'a, 'run, E> {
    events: &'a [Envelope<E>],
    tickets: &'a [Ticket],
    unfetched: &'a mut &'run [Ticket],
    first_lp: u32,
}

impl<E: Event> Streak<'_, '_, E> {
    #[inline(never)]
    fn run<M: Model<Event = E>>(
        self,
        call: &mut Call<M>,
        lps: &mut [Lp<M>],
        totals: &mut Totals,
        in_hand: &mut usize,
    ) -> Result<(), Impossible> {
        let (Self { events, tickets, unfetched, first_lp }, note_event) =
            (self, CurrentEvent::installed().marker());
        let mut own = Totals::default();
        for (nth, ticket) in tickets.iter().enumerate() {
            fetch_next(call.model, unfetched, events, lps, first_lp);
            *in_hand = nth;
            let envelope = &events[ticket.place as usize];
            let process = &mut lps[envelope.to.0.wrapping_sub(first_lp) as usize].process;
            note_event(envelope.key, envelope.to);
            own.count(envelope);
            let cx = &mut kernel::context(call, envelope.to, envelope.key, &mut process.counters);
            kernel::deliver(&mut process.state, &envelope.event, cx)?;
            if call.effects.quantum.needs_attention {
                break;
            }
        }
        totals.merge(own);
        Ok(())
    }
}
