//! Running the events that lookahead proves safe, and committing them on the spot.
//!
//! Nearly all run in [quanta](super::quantum). They run one at a time, here, where an LP may have to go back, where the
//! run may be about to end, and where the lookahead is too short for a quantum to pay.

use warpsim_model::kernel::{Call, Envelope, Key};
use warpsim_model::{Event, FastPaths, Impossible, Model};

use super::calendar::quanta::Taken;
use super::{Turn, Workspace};
use crate::Malformed;
use crate::fetch::fetch_ahead;
use crate::ledger::Counting;

/// Whether an event may have to be undone.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Certainty {
    Safe,
    Speculative,
}

impl<M: Model> Turn<'_, M> {
    /// Runs and commits a stretch of the block's safe events. Returns true if there are no more.
    pub fn run_safe_events(&mut self) -> Result<bool, Malformed> {
        let (enough, horizon) = (self.worker.work + self.setup.tuning.safe_stretch, self.plan.horizon);
        while self.worker.work < enough {
            if self.block.has_history() && self.block.calendar.is_crowded(self.block.quota.memory) {
                self.give_way_to_crowd();
            }
            let has_more = match self.block.bug {
                None => self.run_next_before(horizon)?.is_some_and(|reached| reached < horizon),
                Some((trigger, _)) => self.run_next_before_failure(horizon.min(trigger))?,
            };
            if !has_more {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// A quantum in which a switch has failed may have put its endpoints' earlier events back. The run can't halt until
    /// they have run, since one may fail too. Returns whether there was one.
    #[cold]
    fn run_next_before_failure(&mut self, limit: Key) -> Result<bool, Malformed> {
        Ok(self.block.calendar.earliest() < limit && self.run_next_safe_event(limit)?.is_some())
    }

    /// Runs the next quantum or event before `horizon`, if there is one. All that it ran is before the key that it returns.
    #[inline(always)]
    pub(super) fn run_next_before(&mut self, horizon: Key) -> Result<Option<Key>, Malformed> {
        // LPs are advanced only through whole instants.
        let last = self.worker.last_real;
        let in_run = horizon.min(if self.model.fast_paths().advancer().is_some() {
            Key::at(last.time())
        } else {
            last.next()
        });
        match self.run_quantum(in_run) {
            Taken::Quantum(limit) => Ok(Some(limit)),
            Taken::Nothing if in_run == horizon => Ok(None),
            Taken::Nothing | Taken::Open => self.run_next_safe_event(horizon),
        }
    }

    /// Returns nothing if there is none, or if it is a maintenance event that is later than every real one: no
    /// straggler can undo that, but the end of the run still can.
    fn run_next_safe_event(&mut self, horizon: Key) -> Result<Option<Key>, Malformed> {
        self.disband_groups();
        let (calendar, last_real) = (&mut self.block.calendar, &mut self.worker.last_real);
        let Some(envelope) = calendar.pop_before(horizon) else { return Ok(None) };
        if envelope.key > *last_real && envelope.event.is_maintenance() {
            calendar.push(&envelope);
            return Ok(None);
        }
        *last_real = envelope.key.max(*last_real);
        let mut next = Some(envelope);
        while let Some(envelope) = next {
            self.run_safe_event(envelope)?;
            next = envelope
                .key
                .is_wake_up()
                .then(|| self.block.calendar.pop_before(envelope.key.next()))
                .flatten();
        }
        Ok(Some(envelope.key.next()))
    }

    #[inline(always)]
    fn run_safe_event(&mut self, envelope: Envelope<M::Event>) -> Result<(), Malformed> {
        self.worker.work += 1;
        if self.block.lps[self.block.index(envelope.to)].has_history() && !self.settle(envelope)? {
            return Ok(());
        }
        let verdict = self.execute(&envelope, Certainty::Safe);
        if self.worker.budget.is_in_window() {
            self.worker.budget.spend_in_window(1);
        }
        match verdict {
            Ok(()) => {
                self.worker.ledger.totals.count(&envelope);
                self.note_real_sends();
                self.confirm_or_cancel(&envelope);
                self.dispatch();
            }
            Err(reason) => self.suspend(envelope, None, reason),
        }
        Ok(())
    }

    pub(super) fn note_safe(&mut self, events: usize) {
        self.worker.activity.processed += events as u64;
        self.worker.work += events;
    }

    /// Runs one event, outside any quantum. A safe event's observations are tallied for good.
    #[inline(always)]
    pub(super) fn execute(
        &mut self,
        envelope: &Envelope<M::Event>,
        certainty: Certainty,
    ) -> Result<(), Impossible> {
        let (block, Workspace { effects, ledger, discarded, activity, .. }) =
            (&mut *self.block, &mut *self.worker);
        let upcoming = block.calendar.upcoming();
        let ahead = |places: usize| upcoming.get(upcoming.len().wrapping_sub(places + 1));
        fetch_ahead(self.model, ahead, &block.lps, block.ids.start);
        activity.processed += u64::from(!envelope.key.is_wake_up());
        effects.keeps_observations = certainty == Certainty::Speculative;
        let output = if effects.keeps_observations { discarded } else { &mut ledger.output };
        let (index, call) = (block.index(envelope.to), &mut Call { model: self.model, effects, output });
        let verdict = block.lps[index].process.execute(envelope, &self.setup.lookaheads, call);
        effects.keeps_observations = false;
        verdict
    }

    /// Puts what committed events sent on its way.
    #[inline]
    pub(super) fn commit_sends(&mut self) {
        self.note_real_sends();
        self.dispatch();
    }

    #[inline]
    pub(super) fn note_real_sends(&mut self) {
        let Workspace { effects, last_real, .. } = self.worker;
        for sent in effects.sends.iter().filter(|sent| !sent.event.is_maintenance()) {
            *last_real = sent.key.max(*last_real);
        }
    }
}
