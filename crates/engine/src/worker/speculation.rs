//! Running events that may have to be undone.

use warpsim_model::{Envelope, Event, Key, Model};

use super::Worker;
use super::page::{Before, Fate, Mark};
use super::rollback::Cause;
use super::safe::Certainty;

impl<M: Model> Worker<'_, M> {
    /// Runs a stretch of events on speculation, from each block in turn. Returns false if none may run.
    pub(super) fn speculate(&mut self) -> bool {
        if !self.course.has_begun() {
            return false;
        }
        if self.is_short_of_memory() {
            self.activity.memory_stalls += u64::from(!std::mem::replace(&mut self.pace.stalled, true));
            return false;
        }
        let limit = self.window.limit(self.course.gvt(), self.horizon).min(self.course.barrier());
        let (start, stretch) = (self.pace.work, self.window.ration(self.options.tuning.speculative_stretch));
        for _ in 0..self.blocks.len() {
            let block = self.pace.turn;
            self.pace.turn = (block + 1) % self.blocks.len();
            while let Some(envelope) = self.pop_unless_ended(block, limit) {
                self.run_speculative_event(block, envelope);
                self.pace.should_flush = true;
                if self.pace.work - start >= stretch || self.is_short_of_memory() {
                    return true;
                }
            }
        }
        if self.earliest_pending() < self.course.barrier() {
            self.window.note_too_narrow();
        }
        self.pace.work > start
    }

    /// Takes a block's next event before `limit`, unless the run may well have ended before it.
    #[inline]
    fn pop_unless_ended(&mut self, block: usize, limit: Key) -> Option<Envelope<M::Event>> {
        let block = &mut self.blocks[block];
        if block.revival > self.last_real && block.calendar.earliest() == block.revival {
            return None;
        }
        let envelope = block.calendar.pop_before(limit)?;
        // Keep-alives never run out, so a worker with nothing real to do would fill its memory with them
        // in every round, only for the next real event to undo them all.
        if envelope.event.is_maintenance() && envelope.key > self.last_real {
            if self.pace.past_the_end >= self.options.tuning.speculative_stretch {
                block.calendar.push(envelope);
                return None;
            }
            self.pace.past_the_end += 1;
        }
        Some(envelope)
    }

    #[inline]
    fn run_speculative_event(&mut self, block: usize, envelope: Envelope<M::Event>) {
        self.pace.work += 1;
        if !self.make_way(block, envelope) {
            return;
        }
        let (before, work) = self.history.save(&self.lps[self.reach.index(envelope.to)]);
        self.note_waste(work);
        self.window.note_saving(work);
        self.activity.speculated += 1;
        self.window.note_speculative();

        if let Err(reason) = self.execute(&envelope, Certainty::Speculative) {
            return self.suspend(envelope, Some(before), reason);
        }
        // If the run ended before this event, the real events that it sends would keep it going.
        let is_revival = envelope.event.is_maintenance()
            && envelope.key > self.last_real
            && self.effects.sends.iter().any(|sent| !sent.event.is_maintenance());
        if is_revival {
            self.effects.clear();
        }
        self.record(envelope, Fate::Ran, Some(before));
        self.dispatch(block);
        if is_revival {
            self.roll_back(block, envelope.to, envelope.key, Cause::Caution);
            self.blocks[block].revival = envelope.key;
        }
    }

    /// Rids an LP of its history before a safe event: what came later is undone, and the rest is final.
    /// Returns false if the LP is suspended, and has kept the event.
    #[inline(never)]
    pub(super) fn settle(&mut self, block: usize, envelope: Envelope<M::Event>) -> bool {
        let may_run = self.make_way(block, envelope);
        if may_run {
            let mark = if self.doubts.concern(envelope.to) { Mark::BEGINNING } else { Mark::NOWHERE };
            self.lps[self.reach.index(envelope.to)].mark = mark;
        }
        may_run
    }

    /// Brings an LP to the state in which `envelope` finds it, rolling it back if the event is a
    /// straggler. Returns false if the LP is suspended, and has kept the event.
    #[inline]
    fn make_way(&mut self, block: usize, envelope: Envelope<M::Event>) -> bool {
        let last = self.history.step(self.lps[self.reach.index(envelope.to)].mark);
        let is_ready = last.is_none_or(|last| {
            matches!(last.fate, Fate::Ran | Fate::Committed) && last.envelope.key < envelope.key
        });
        is_ready || self.turn_back(block, envelope)
    }

    #[inline(never)]
    fn turn_back(&mut self, block: usize, envelope: Envelope<M::Event>) -> bool {
        self.roll_back(block, envelope.to, envelope.key, Cause::Straggler);
        self.refresh(envelope.to);
        let last = self.history.step(self.lps[self.reach.index(envelope.to)].mark);
        let is_suspended = last.is_some_and(|last| matches!(last.fate, Fate::Failed | Fate::Deferred));
        if is_suspended {
            self.activity.deferred += 1;
            self.record(envelope, Fate::Deferred, None);
        }
        !is_suspended
    }

    /// Logs an event with its effects, and settles the doubts about what it sent before.
    #[inline]
    pub(super) fn record(&mut self, envelope: Envelope<M::Event>, fate: Fate, before: Option<Before>) {
        let lp = &mut self.lps[self.reach.index(envelope.to)];
        self.history.record(lp, envelope, fate, before, &mut self.effects);
        self.resolve_doubts(&envelope);
    }

    /// Counts work that a sequential run would not have done.
    #[inline]
    pub(super) fn note_waste(&mut self, events: usize) {
        self.pace.work += events;
        self.window.note_waste(events);
    }
}
