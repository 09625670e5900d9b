//! Running speculative events in a tight loop, as [safe ones](super::safe) are run.
//!
//! A streak takes the events that need no special care: each is later than all that its LP has run, and that LP has
//! nothing to confirm or cancel. Their sends take the fast path, and are logged and put on their way together.

use warpsim_model::{Effects, Envelope, Event, Impossible, Key, Model, Output, Time, TimeSpan};

use super::history::History;
use super::page::{Before, Status};
use super::speculation::FREE_SAVING;
use super::{Block, Lp, SavingTime, Turn, Workspace};
use crate::breadcrumb::Breadcrumb;
use crate::execution::check_and_tally;
use crate::lookahead::Lookaheads;
use crate::panics::catch;

impl<M: Model> Turn<'_, M> {
    /// Runs some of the events that are due within the window, and at most so `many`. Returns false if the first
    /// needs more care.
    #[inline(never)]
    pub(super) fn run_speculative_streak(&mut self, many: usize) -> bool {
        let Workspace { effects, discarded, saving_time, last_real, .. } = self.worker;
        let Block { calendar, history, lps, ids, quota, unconfirmed, .. } = self.block;
        let due = calendar.due(self.plan.limit);
        let many = many.min(history.lines_left()).min(due.len());
        let fast_path = &mut effects.fast_path;
        fast_path.times = TimeSpan::between(due[due.len() - many].key.time(), Time::MAX);
        fast_path.block = ids.clone().into();
        // A passive event could not be cancelled.
        let defers = std::mem::take(&mut fast_path.defers);
        effects.needs_attention = false;
        let mut streak = Streak {
            model: self.model,
            lookaheads: &self.pool.lookaheads,
            history,
            saving_time,
            discarded,
            first_lp: ids.start,
            last_real: *last_real,
            memory: (quota.memory as usize).saturating_sub(unconfirmed.footprint()),
            events: 0,
            saving: [0; 2],
            in_hand: None,
        };
        let end = catch("the handler", || streak.run(due, many, lps, effects)).flatten();
        let Streak { events, saving, in_hand, .. } = streak;
        Breadcrumb::installed().clear();
        (effects.fast_path.times, effects.fast_path.defers) = (TimeSpan::NONE, defers);

        let failure = end.err().map(|reason| {
            let InHand { before, sends } = in_hand.unwrap_or_else(|| panic!("a snapshot failed: {reason}"));
            effects.fast_path.events.iter_mut().zip(sends).for_each(|(list, kept)| list.truncate(kept));
            effects.clear();
            (before, reason)
        });
        let ran = events + usize::from(failure.is_some());
        if ran > 0 {
            self.end_streak(events, saving, failure);
        }
        ran > 0
    }

    fn end_streak(&mut self, events: usize, saving: [usize; 2], failure: Option<(Before, Impossible)>) {
        let Workspace { effects, activity, work, last_real, .. } = self.worker;
        let ran = events + usize::from(failure.is_some());
        activity.processed += ran as u64;
        activity.speculated += ran as u64;
        *work += ran + saving[0];
        self.block.history.note_sends(effects, *last_real);
        self.note_saving(saving[1]);
        self.block.calendar.consume(events);
        let failed = failure.map(|failure| {
            (self.block.calendar.pop_before(Key::MAX).expect("the event that failed is the first"), failure)
        });
        self.dispatch_fast_path();
        if !self.worker.effects.sends.is_empty() {
            self.dispatch();
        }
        if let Some((envelope, (before, reason))) = failed {
            self.suspend(envelope, Some(before), reason);
        }
    }
}

/// The state of a streak, which outlives a handler's panic.
struct Streak<'a, M: Model> {
    model: &'a M,
    lookaheads: &'a Lookaheads,
    history: &'a mut History<M>,
    saving_time: &'a mut SavingTime,
    discarded: &'a mut Output<M::Statistics>,
    first_lp: u32,
    last_real: Key,
    /// What the history may hold.
    memory: usize,
    /// How many events have succeeded, and the work of saving the states before the last event and of that one.
    events: usize,
    saving: [usize; 2],
    in_hand: Option<InHand>,
}

/// What it takes to go back on the event that is running, should it fail.
#[derive(Clone, Copy)]
struct InHand {
    before: Before,
    /// The lengths of the fast path's lists.
    sends: [usize; 2],
}

impl<M: Model> Streak<'_, M> {
    /// Runs so `many` of the events that are `due`, of which the earliest is last, or fewer.
    #[inline(always)]
    fn run(
        &mut self,
        mut due: &[Envelope<M::Event>],
        many: usize,
        lps: &mut [Lp<M>],
        effects: &mut Effects<M>,
    ) -> Result<(), Impossible> {
        let breadcrumb = Breadcrumb::installed();
        while let Some((envelope, later)) = due.split_last() {
            crate::fetch::fetch_ahead(self.model, later, lps, self.first_lp);
            let lp = &mut lps[envelope.to.0.wrapping_sub(self.first_lp) as usize];
            let may_be_past_the_end = envelope.event.is_maintenance() && envelope.key > self.last_real;
            if may_be_past_the_end || lp.was_undone || !self.history.is_ready(lp, envelope.key) {
                break;
            }
            self.in_hand = None;
            let (before, saving) = self.history.save(lp, self.saving_time);
            self.saving = [self.saving[0] + self.saving[1], saving];
            self.in_hand = Some(InHand { before, sends: effects.fast_path.events.each_ref().map(Vec::len) });
            breadcrumb.mark(envelope.key, envelope.to);
            lp.run_on_fast_path(self.model, envelope, effects)?;
            if std::mem::take(&mut effects.needs_attention) {
                self.attend(envelope, effects)?;
            }
            self.history.record(lp, envelope, Status::Ran, before, effects);
            (due, self.events) = (later, self.events + 1);
            // A send outside the fast path may be due before the next event.
            if self.events == many
                || !effects.sends.is_empty()
                || saving > FREE_SAVING
                || self.is_full(effects)
            {
                break;
            }
        }
        Ok(())
    }

    #[inline(never)]
    fn attend(&mut self, envelope: &Envelope<M::Event>, effects: &Effects<M>) -> Result<Time, Impossible> {
        let Effects { sends, observations, .. } = effects;
        check_and_tally(self.model, self.lookaheads, envelope, sends, observations, self.discarded)
    }

    #[inline(always)]
    fn is_full(&self, effects: &Effects<M>) -> bool {
        let sends = effects.fast_path.events.iter().map(|list| size_of_val(&list[..])).sum::<usize>();
        self.history.footprint() + 2 * sends >= self.memory
    }
}
