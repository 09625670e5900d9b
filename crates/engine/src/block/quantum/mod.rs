//! Running a *quantum*: the safe events of one bucket of the calendar. Nearly all of most runs' time is spent here.
//!
//! If the bucket is within the model's [least delay](Model::least_delay_except_downlinks), a switch can affect
//! only its own endpoints in it, and no other LP can affect any. So the quantum is *staged*: first all switches run,
//! and then the rest, one LP after another. Otherwise all events run in the order of their keys. Either way:
//!
//! 1. The [credits] are counted, unsorted. One that is awaited joins the other events.
//! 2. Those are put in [order]. Where few endpoints have more than one, their first are [leaders], and need none.
//! 3. One tight loop [runs](merge) them. Their sends go [straight into](warpsim_model::kernel::Quantum) the calendar. The
//!    few that are due within the quantum are *late*, and are merged in from a heap. One alarm at a time needs none.
//!    A model may have a tighter loop of its own for [hops], or may [advance] each LP through the whole quantum.
//! 4. What was sent to other blocks is put in the mail.
//!
//! No safe quantum is ever undone, so a handler's failure is a real bug. Any other is a [`FastPathFailure`](super::FastPathFailure).
//! Only a [long window](super::long_window) is undone, as a whole, and its quanta spend the worker's [budget](super::budget).

mod advance;
mod credits;
mod fetching;
mod groups;
mod hops;
mod leaders;
mod merge;
mod order;
mod run;
mod twins;

use order::Order;
use run::{Run, Running};
use warpsim_model::kernel::{Call, Contents, DOWNLINK, Key, Narrow, STAGES, SWITCHES, Stub, prefetch_head};
use warpsim_model::{FastPaths, LpId, Model, Time};

use super::calendar::quanta::Taken;
use super::lineup::Lineup;
use super::page::Mark;
use super::quantum_room::QuantumRoom;
use super::{Block, Turn, Workspace};
use crate::current_event::CurrentEvent;
use crate::panics::hook;

/// A stage is busy if its LPs have so many events each in a turn.
const BUSY: usize = 96;
/// What was warmed up stays so only if the LPs, and so many bytes for each event of a turn, come to no more than this.
const WARM_BYTES: u64 = 1 << 20;
const BYTES_AN_EVENT: u64 = 40;
/// With more events than this for each LP, too few are leaders.
const MOST_LINED_UP: usize = 2;
/// Each event of a quantum may lead to so many late ones, besides [those that any may have](crate::worker::Tuning::most_late).
const LATE_FOR_EACH: usize = 16;
/// A wake-up stands for the work of about so many events.
const WAKE_UP_WORK: usize = 2;

impl<M: Model> Turn<'_, M> {
    /// Begins a turn: warms up the LPs of each stage that was busy in the last.
    pub(super) fn warm_up_stages(&mut self) {
        let Block { warmth, lps, calendar, last_cost, .. } = self.block;
        let (places, is_small) =
            (calendar.places(), size_of_val(&lps[..]) as u64 + BYTES_AN_EVENT * *last_cost <= WARM_BYTES);
        // An LP that is advanced is fetched just before.
        let advances = self.model.fast_paths().advancer().is_some() && calendar.is_staged();
        for (stage, warmth) in warmth.iter_mut().enumerate() {
            let (events, count) = (std::mem::take(&mut warmth.events), places.count(stage));
            warmth.is_warm = events >= BUSY * count && is_small && !advances;
            if warmth.is_warm && count > 0 {
                // Their heads say where the rest is.
                places.members(stage).for_each(|lp| prefetch_head(&lps[lp]));
                let warm_up = |lp: usize| self.model.fast_paths().warm_up(&lps[lp].process.state);
                hook("`warm_up`", || places.members(stage).for_each(warm_up));
            }
        }
    }

    /// Runs and commits the next quantum before `horizon`, if there is one.
    #[inline]
    pub(super) fn run_quantum(&mut self, horizon: Key) -> Taken {
        let has_history = self.block.has_history();
        if self.setup.is_cautious || has_history && !self.block.calendar.is_staged() {
            return Taken::Open;
        }
        let taken = self.block.calendar.begin_quantum(horizon, self.plan.horizon.time());
        let Taken::Quantum(mut limit) = taken else { return taken };
        let weight = self.block.census_clock.tick();
        // The calendar may have been tuned just now.
        let is_staged = self.block.calendar.is_staged();
        for stage in 0..STAGES {
            self.block.calendar.take_due(stage, limit, &mut self.worker.quantum_room.due);
            if !self.block.groups.is_empty() {
                self.prepare_groups(stage, limit);
            }
            if !self.has_work_due() || !is_staged && stage + 1 < STAGES {
                continue;
            }
            if has_history && !self.settle_due() {
                self.block.calendar.put_back(&mut self.worker.quantum_room.due);
                return Taken::Open;
            }
            self.run_due(is_staged.then_some(stage), limit, weight);
            // After a failure only earlier events still matter, since one of them may fail too.
            limit = self.block.bug.as_ref().map_or(limit, |&(trigger, _)| trigger);
        }
        self.block.calendar.end_quantum(limit);
        if !self.block.groups.is_empty() {
            self.follow_groups(limit);
        }
        taken
    }

    #[inline(always)]
    fn has_work_due(&self) -> bool {
        !(self.worker.quantum_room.due.is_empty() && self.block.groups.is_empty())
    }

    /// Whether what is due in a `stage` may be advanced through. An instant's work comes before its events, so only whole
    /// instants can be. And a credit that is counted early may yet have to happen among the packets.
    #[inline(always)]
    pub(super) fn may_advance(&self, stage: Option<usize>, limit: Key) -> bool {
        let due = &self.worker.quantum_room.due;
        self.setup.tuning.skips_handlers
            && stage.is_some()
            && limit == Key::at(limit.time())
            && due.events.len() + due.arrivals.len() <= Stub::PLACES
            && due.refunds.is_empty()
            && self.worker.effects.quantum.early.refunds.is_empty()
    }

    /// Makes the history of the LPs that have events due final. If any of them has gone too far, or has sends that are
    /// unconfirmed, it changes nothing and returns false.
    #[inline(never)]
    fn settle_due(&mut self) -> bool {
        fn narrow(items: &[impl Narrow], base: Time) -> impl Iterator<Item = (LpId, Key)> + Clone {
            items.iter().map(move |item| (item.address().to(), item.key(base)))
        }
        let Contents { events, arrivals, refunds } = &self.worker.quantum_room.due;
        let Block { lps, history, calendar, ids, .. } = self.block;
        let due = events.iter().map(|event| (event.to, event.key));
        let due = due.chain(narrow(arrivals, calendar.base())).chain(narrow(refunds, calendar.base()));
        let due = due.map(|(lp, key)| ((lp.0 - ids.start) as usize, key));
        let is_ready = |(lp, key): (usize, Key)| !lps[lp].was_undone && history.is_ready(&lps[lp], key);
        if !calendar.is_staged() || !due.clone().all(is_ready) {
            return false;
        }
        for (lp, _) in due {
            history.free_shared_snapshot(&lps[lp]);
            lps[lp].mark = Mark::NOWHERE;
        }
        true
    }

    /// Runs what is due in one stage, or in all.
    #[inline(never)]
    fn run_due(&mut self, stage: Option<usize>, limit: Key, weight: u32) {
        let Workspace { quantum_room: QuantumRoom { due, .. }, effects, ledger, .. } = self.worker;
        let (block, early) = (&mut *self.block, &mut effects.quantum.early);
        // Stages that run together share the count.
        let mut note = |stage: usize| block.warmth[stage].note(due.events.len() + due.arrivals.len());
        let is_cold = self.setup.outgrows_cache
            && !if let Some(stage) = stage { note(stage) } else { note(0) & note(1) };
        let has_credits = !due.refunds.is_empty();
        if has_credits {
            std::mem::swap(&mut early.refunds, &mut due.refunds);
            (early.base, early.zero) = (block.calendar.base(), block.last_mark);
            block.last_mark += early.refunds.len() as u64;
            let lps = (&mut block.lps[..], block.ids.start);
            let fetches = (is_cold, stage.is_none_or(|stage| stage == SWITCHES));
            let counted = credits::count_early(self.model, lps, early, fetches, &mut due.events);
            ledger.totals.merge(counted);
            self.note_safe(counted.real as usize);
        }
        if self.has_work_due() {
            self.run_events(stage, limit, is_cold, weight);
        }
        if has_credits {
            self.worker.effects.quantum.early.clear();
        }
    }

    #[inline]
    fn run_events(&mut self, stage: Option<usize>, limit: Key, is_cold: bool, weight: u32) {
        let advancer = self.model.fast_paths().advancer().filter(|_| self.may_advance(stage, limit));
        let may_group = advancer.is_some() && !self.block.has_history() && self.block.suspended.is_empty();
        let Workspace { quantum_room, effects, ledger, last_real, lookaheads, budget, .. } = self.worker;
        let QuantumRoom { due, sorter, turns, late, unusual, notes, lineup, ways, .. } = quantum_room;
        let (block, calendar) = (&mut *self.block.lps, &mut self.block.calendar);
        let (spacing, events) = (calendar.spacing(), due.events.len() + due.arrivals.len());
        let end_of_ring = calendar.swap_buckets(&mut effects.quantum);
        let has_leaders = stage.is_some_and(|stage| {
            let range = self.setup.tuning.least_lined_up..=MOST_LINED_UP * calendar.places().count(stage);
            stage != SWITCHES && self.model.fast_paths().advancer().is_none() && range.contains(&events)
        });
        let (order, tickets, leaders, packet_tickets) = if has_leaders {
            lineup.arrange(
                due,
                (self.block.ids.start, block.len()),
                (calendar.base(), calendar.time_scale()),
            );
            let Lineup { leaders, followers, .. } = &*lineup;
            let order = Order::new(calendar, stage, followers.packets.len() + followers.envelopes.len());
            let leaders = [&leaders.packets[..], &leaders.envelopes];
            (order, order.sort_some(due, followers, sorter), leaders, followers.packets.len())
        } else {
            let order = Order::new(calendar, stage, events);
            let tickets = if advancer.is_some() { &[] } else { order.sort(due, sorter) };
            (order, tickets, Default::default(), due.arrivals.len())
        };

        let mut least_delays = *lookaheads;
        match stage {
            Some(_) => least_delays[DOWNLINK] = least_delays[DOWNLINK].max(Time(1)),
            None => least_delays = least_delays.map(|least| least.max(spacing.length())),
        }
        effects.quantum.block = if weight > 0 { 0..0 } else { self.block.ids.clone() }.into();
        if weight > 0 {
            self.block.census_clock.note_sample(events);
        }
        // An event after the last real one may prolong the run, which is noted when it is dispatched.
        let filed_before = end_of_ring.min(last_real.time());
        effects.quantum.open((order.base, spacing), limit.time(), least_delays, filed_before);
        if notes.len() < events {
            notes.resize(events, 0);
        }
        let mut run = Run {
            call: Call { model: self.model, effects, output: &mut ledger.output },
            lookaheads: &self.setup.lookaheads,
            lps: block,
            block: self.block.ids.clone(),
            order,
            arrivals: &due.arrivals,
            events: &mut due.events,
            late,
            unusual,
            limit,
            has_hops: self.setup.tuning.skips_handlers && stage.is_none_or(|stage| stage == SWITCHES),
            ways,
            is_cold,
            leaders,
            tickets,
            packet_tickets,
            notes: &mut notes[..tickets.len()],
            routed: 0,
            in_hand: 0,
            running: Running::Hop,
            alarms: 0,
            totals: &mut ledger.totals,
            recalled: 0,
            ordered_twins: Key::MAX,
            is_guess: budget.is_in_window(),
            budget,
            most_events: self.setup.tuning.most_late + LATE_FOR_EACH * events,
            bug: None,
        };
        match advancer {
            Some(advancer) => {
                let groups = may_group.then_some(&mut self.block.groups);
                run.advance(advancer, (groups, turns), spacing.length(), self.setup.tuning.splits_calls)
            }
            None => run.run(),
        }
        let Run { alarms, recalled, bug, .. } = run;
        CurrentEvent::installed().clear();
        effects.quantum.close();
        let wake_ups = match self.model.fast_paths().advancer() {
            Some(_) => due.events.iter().filter(|it| it.key.is_wake_up()).count(),
            None => 0,
        };
        let ran = due.events.drain(..).len() + due.arrivals.drain(..).len() + alarms - recalled;
        if bug.is_some() {
            self.worker.activity.suspensions += 1;
            self.block.bug = bug;
            if !self.block.groups.is_empty() {
                self.abandon_groups(limit.time());
            }
        }
        self.note_safe(ran - wake_ups);
        self.worker.work += wake_ups * WAKE_UP_WORK;
        self.dispatch_quantum(weight);
    }
}
