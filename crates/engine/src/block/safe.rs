//! Running the events that lookahead proves safe. Nearly all of most runs' time is spent here.
//!
//! A *batch* is the safe events of one bucket of the calendar. Its [passive](super::passive) events are held
//! back, and the others run in *streaks*: a tight loop over a sorted list, whose sends pile up and are put on their
//! way together afterwards. That keeps each loop small, and spares the processor reading back whole what a handler
//! has just written piece by piece. A streak ends where an event needs more care.

use warpsim_model::{Context, Effects, Envelope, Event, Impossible, Key, Model, Output, Time, TimeSpan};

use super::passive::reconsider_deferred;
use super::{Lp, Turn, Workspace};
use crate::Totals;
use crate::breadcrumb::Breadcrumb;
use crate::execution::{Process, tally_marked};
use crate::lookahead::Lookaheads;
use crate::panics::{catch, hook};

/// The most events in a streak, so that what they send stays in the cache.
const LONGEST_STREAK: usize = 512;

/// Whether an event may have to be undone.
#[derive(Clone, Copy)]
pub(super) enum Certainty {
    Safe,
    Speculative,
}

/// Why a streak ended.
enum Break {
    /// It ran out of events, or one that it sent may be next.
    Exhausted,
    /// The next event is for an LP that has speculated.
    History,
    /// The next event's handler failed.
    Failed(Impossible),
}

impl<M: Model> Turn<'_, M> {
    /// Runs and commits a stretch of the block's safe events. Returns true if there are no more.
    pub fn run_safe_events(&mut self) -> bool {
        let enough = self.worker.work + self.pool.tuning.safe_stretch;
        while self.worker.work < enough {
            let Some(limit) = self.end_of_next_batch() else { return true };
            let defers = self.worker.effects.fast_path.defers || !self.block.passive.is_empty();
            if defers {
                self.defer_passive_events(limit);
            }
            let is_finished = self.run_batch(limit);
            if defers {
                self.absorb_deferred_events();
            }
            if !is_finished {
                return true;
            }
        }
        false
    }

    fn end_of_next_batch(&mut self) -> Option<Key> {
        let (block, horizon) = (&mut *self.block, self.plan.horizon);
        block.calendar.tune_if_due();
        if block.passive.is_empty() && !block.calendar.has_before(horizon) {
            return None;
        }
        let first =
            block.calendar.first_bucket(horizon).into_iter().chain(block.passive.first_bucket(horizon));
        first.min().map(|end| end.min(horizon))
    }

    /// Runs the ordinary events before `limit`. Returns false if it stops at a maintenance event that is later
    /// than every real one: no straggler can undo that, but the end of the run still can.
    fn run_batch(&mut self, limit: Key) -> bool {
        while self.block.calendar.has_before(limit) {
            let next = self.block.calendar.due(limit).last().expect("one is due");
            if next.key > self.worker.last_real {
                if next.event.is_maintenance() {
                    return false;
                }
                self.worker.last_real = next.key;
            }
            let (events, end) = self.run_streak(limit);
            self.note_safe(events);
            self.dispatch_fast_path();
            if !self.worker.effects.sends.is_empty() {
                self.commit_sends();
            }
            match end {
                Break::Exhausted => {}
                Break::History => self.run_after_history(limit),
                Break::Failed(reason) => self.suspend_at_next_event(limit, reason),
            }
        }
        true
    }

    pub(super) fn note_safe(&mut self, events: usize) {
        self.worker.activity.processed += events as u64;
        self.worker.work += events;
        self.block.saving_debt = self.block.saving_debt.saturating_sub(events);
    }

    /// Runs and counts some events before `limit`, and says how many. Their sends are left in the piles.
    fn run_streak(&mut self, limit: Key) -> (usize, Break) {
        let Workspace { effects, ledger, last_real, .. } = self.worker;
        let block = &mut *self.block;
        let due = block.calendar.due(limit.min(last_real.next()));
        let due = &due[due.len().saturating_sub(LONGEST_STREAK)..];
        effects.fast_path.times = TimeSpan::between(limit.time(), last_real.time());
        effects.fast_path.block = block.ids.clone().into();
        effects.needs_attention = false;
        let mut streak = Streak {
            lookaheads: &self.pool.lookaheads,
            output: &mut ledger.output,
            totals: Totals::default(),
            first_lp: block.ids.start,
            left: due.len(),
            kept_sends: 0,
        };
        let (model, lps) = (self.model, &mut block.lps[..]);
        let end = match self.pool.outgrows_cache {
            true => catch("the handler", || streak.run::<true>(model, due, lps, effects)),
            false => catch("the handler", || streak.run::<false>(model, due, lps, effects)),
        };
        let end = end.unwrap_or_else(Break::Failed);
        Breadcrumb::installed().clear();
        effects.fast_path.times = TimeSpan::NONE;
        if matches!(end, Break::Failed(_)) {
            // What the failed event sent by the fast path stands. All of it is later than a bug that is real.
            effects.sends.truncate(streak.kept_sends);
            effects.observations.clear();
            streak.totals.uncount(&due[streak.left - 1]);
        }
        let (events, left) = (due.len() - streak.left, streak.left);
        ledger.totals.merge(streak.totals);
        ledger.totals.note_end(due[left..].iter());
        block.calendar.consume(events);
        (events, end)
    }

    #[cold]
    fn suspend_at_next_event(&mut self, limit: Key, reason: Impossible) {
        let envelope =
            self.block.calendar.pop_before(limit).expect("the event that failed is still the first");
        self.worker.activity.processed += 1;
        self.stop_deferring(envelope.to, envelope.key);
        self.suspend(envelope, None, reason);
    }

    /// Runs the next event, once its LP is rid of its history.
    fn run_after_history(&mut self, limit: Key) {
        let Some(envelope) = self.block.calendar.pop_before(limit) else { return };
        self.worker.work += 1;
        if !self.settle(envelope) {
            return;
        }
        match self.execute(&envelope, Certainty::Safe) {
            Ok(()) => {
                self.worker.ledger.totals.count(&envelope);
                self.worker.effects.observations.clear();
                self.note_real_sends();
                self.confirm_or_cancel(&envelope);
                self.dispatch();
            }
            Err(reason) => self.suspend(envelope, None, reason),
        }
    }

    /// Runs one event, outside any streak. A safe event's observations are tallied for good.
    #[inline]
    pub(super) fn execute(
        &mut self,
        envelope: &Envelope<M::Event>,
        certainty: Certainty,
    ) -> Result<(), Impossible> {
        let (index, Workspace { effects, ledger, discarded, activity, .. }) =
            (self.block.index(envelope.to), &mut *self.worker);
        activity.processed += 1;
        let output = match certainty {
            Certainty::Safe => &mut ledger.output,
            Certainty::Speculative => discarded,
        };
        self.block.lps[index]
            .process
            .execute(self.model, &self.pool.lookaheads, envelope, effects, output)
            .map(drop)
    }

    /// Puts what committed events sent, other than by the fast path, on its way.
    #[inline]
    pub(super) fn commit_sends(&mut self) {
        self.note_real_sends();
        self.dispatch();
    }

    #[inline]
    fn note_real_sends(&mut self) {
        let Workspace { effects, last_real, .. } = self.worker;
        for sent in effects.sends.iter().filter(|sent| !sent.event.is_maintenance()) {
            *last_real = sent.key.max(*last_real);
        }
    }
}

impl<M: Model> Lp<M> {
    /// Runs an event by the model's shortcut if it can, and otherwise by its handler.
    #[inline(always)]
    pub(super) fn run_on_fast_path(
        &mut self,
        model: &M,
        envelope: &Envelope<M::Event>,
        effects: &mut Effects<M>,
    ) -> Result<(), Impossible> {
        let Process { counters, state } = &mut self.process;
        let mut cx = Context::with_hints(envelope.to, envelope.key, counters, &self.hints, effects);
        if hook(
            "`shortcut`",
            #[inline(always)]
            || model.shortcut(state, &envelope.event, &mut cx),
        ) {
            Ok(())
        } else {
            self.handle(model, envelope, effects)
        }
    }

    /// Out of line, so that the loop keeps its registers for the shortcut.
    #[inline(never)]
    fn handle(
        &mut self,
        model: &M,
        envelope: &Envelope<M::Event>,
        effects: &mut Effects<M>,
    ) -> Result<(), Impossible> {
        let Process { counters, state } = &mut self.process;
        model.handle(
            state,
            envelope.event,
            &mut Context::with_hints(envelope.to, envelope.key, counters, &self.hints, effects),
        )
    }
}

/// The state of a streak, which outlives a handler's panic.
struct Streak<'a, M: Model> {
    lookaheads: &'a Lookaheads,
    output: &'a mut Output<M::Statistics>,
    /// Those of the events that have run, but for their end.
    totals: Totals,
    first_lp: u32,
    /// How many of its events have yet to run.
    left: usize,
    /// How many of the sends outside the fast path are those of events that succeeded.
    kept_sends: usize,
}

impl<M: Model> Streak<'_, M> {
    /// Runs `events`, of which the earliest is last.
    #[inline(never)]
    fn run<const FETCHES_AHEAD: bool>(
        &mut self,
        model: &M,
        events: &[Envelope<M::Event>],
        lps: &mut [Lp<M>],
        effects: &mut Effects<M>,
    ) -> Break {
        let (breadcrumb, first_lp, mut left) = (Breadcrumb::installed(), self.first_lp, events);
        while let Some((envelope, later)) = left.split_last() {
            if FETCHES_AHEAD {
                crate::fetch::fetch_ahead(model, later, lps, first_lp);
            }
            let lp = &mut lps[envelope.to.0.wrapping_sub(first_lp) as usize];
            if lp.has_history() {
                return Break::History;
            }
            breadcrumb.mark(envelope.key, envelope.to);
            self.totals.count_without_end(envelope);
            if let Err(reason) = lp.run_on_fast_path(model, envelope, effects) {
                return Break::Failed(reason);
            }
            left = later;
            if effects.needs_attention {
                match self.attend(model, envelope, lp, effects) {
                    // Events that are not before what it has sent must wait until that is in the calendar.
                    Ok(soonest) if soonest <= events[0].key.time() => {
                        left = &later[later.partition_point(|other| other.key.time() >= soonest)..];
                    }
                    Ok(_) => {}
                    Err(reason) => return Break::Failed(reason),
                }
            }
            self.left -= 1;
        }
        Break::Exhausted
    }

    /// Deals with all that a handler did outside the fast path. Returns when the first of its sends is due.
    #[inline(never)]
    fn attend(
        &mut self,
        model: &M,
        envelope: &Envelope<M::Event>,
        lp: &Lp<M>,
        effects: &mut Effects<M>,
    ) -> Result<Time, Impossible> {
        let mut soonest = Time::MAX;
        if effects.sends.len() > self.kept_sends {
            soonest = self.lookaheads.check(model, envelope, &effects.sends[self.kept_sends..])?;
        }
        tally_marked(model, &effects.observations, self.output)?;
        if std::mem::take(&mut effects.fast_path.has_caught_up) {
            soonest = soonest.min(reconsider_deferred(model, lp, effects, &mut self.totals));
        }
        effects.observations.clear();
        (effects.needs_attention, self.kept_sends) = (false, effects.sends.len());
        Ok(soonest)
    }
}
