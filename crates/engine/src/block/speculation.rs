//! Running events that may have to be undone.

use warpsim_model::kernel::Envelope;
use warpsim_model::{Event, Model};

use super::history::{ROOM_IN_A_QUEUE, first_undone_by};
use super::page::{Before, Mark, Status};
use super::rollback::Cause;
use super::safe::Certainty;
use super::{Block, Spent, Turn, Workspace};
use crate::Malformed;

/// In a storm, a block does only one part in so many of its quota of work, and that in a whole round of GVT.
const STORM_RATION: usize = 32;

/// A block weighs its history after so much work, in events. Saving a large state counts as many, and so does sending much.
const WEIGHING: usize = 8;

/// So does a handler that allocates so many bytes.
const BYTES_PER_EVENT: usize = 256;

/// An event that sends no more than this is never undone for lack of room.
const FEW_SENDS: usize = 64;
/// A send is held in the history, in the mail and in a queue.
const COPIES_OF_A_SEND: usize = 3;

/// Saving a state may take this much work, in events, which is 64 KiB and more than a router has unless its queues are
/// long. For each event of any excess, the block does [`REPAYMENT`] events of other work before it speculates again. So
/// saving takes a bounded share of the time however long a queue grows.
const FREE_SAVING: usize = 256;
const REPAYMENT: usize = 32;

/// The work that a block owes after saving one state that took so much `work`.
#[inline(always)]
pub(super) fn debt_for_saving(work: usize) -> usize {
    REPAYMENT * work.saturating_sub(FREE_SAVING)
}

impl<M: Model> Turn<'_, M> {
    /// Runs events on speculation, as far as the window and the block's quota allow.
    pub fn speculate(&mut self) {
        let Block { spent, quota, .. } = self.block;
        if spent.round != self.plan.gvt_rounds {
            *spent = Spent { round: self.plan.gvt_rounds, ..Spent::default() };
        }
        let ration = quota.work.div_ceil(STORM_RATION).saturating_sub(spent.work);
        let (start, work) =
            (self.worker.work, if self.plan.mode.ahead().is_storm { ration } else { quota.work });
        self.speculate_until(start + work);
        self.block.spent.work += self.worker.work - start;
    }

    /// Speculates until the worker's count of work reaches `end`.
    #[inline(never)]
    fn speculate_until(&mut self, end: usize) {
        let (mut next_weighing, is_guess) = (0, !self.plan.mode.ahead().is_certain);
        self.worker.budget.begin(self.plan.event_time);
        while self.worker.work < end && self.block.saving_debt == 0 && !self.worker.budget.has_overrun() {
            if self.block.calendar.is_crowded(self.block.quota.memory) {
                self.worker.activity.memory_stalls +=
                    u64::from(self.block.calendar.earliest() < self.plan.mode.ahead().limit);
                return;
            }
            if self.worker.work >= next_weighing {
                if self.block.is_short_of_memory() {
                    self.worker.activity.memory_stalls +=
                        u64::from(self.block.calendar.has_before(self.plan.mode.ahead().limit));
                    return;
                }
                next_weighing = self.worker.work + WEIGHING;
            }
            let Some(envelope) = self.pop_unless_ended() else { return };
            let before = self.worker.work;
            self.run_speculative_event(envelope);
            if is_guess {
                self.worker.budget.spend(self.worker.work - before);
            }
        }
    }

    /// Takes the next event within the window, unless the run may well have ended before it.
    #[inline(always)]
    fn pop_unless_ended(&mut self) -> Option<Envelope<M::Event>> {
        let (block, last_real) = (&mut *self.block, self.worker.last_real);
        if block.revival > last_real && block.calendar.earliest() == block.revival {
            return None;
        }
        let envelope = block.calendar.pop_before(self.plan.mode.ahead().limit)?;
        if envelope.key == block.oversized {
            block.calendar.push(&envelope);
            self.worker.activity.memory_stalls += 1;
            return None;
        }
        // Of two events with one key, one was sent on a wrong guess. They would undo each other until it is cancelled.
        if envelope.key.is_on_link()
            && block.history.has_step_at(&block.lps[block.index(envelope.to)], envelope.key)
        {
            block.calendar.push(&envelope);
            return None;
        }
        // Keep-alives never run out, so a block with nothing real to do would fill its memory with them
        // in every round, only for the next real event to undo them all.
        if envelope.event.is_maintenance() && envelope.key > last_real {
            if self.plan.mode.ahead().is_certain || block.spent.past_the_end >= block.quota.work.div_ceil(8) {
                block.calendar.push(&envelope);
                return None;
            }
            block.spent.past_the_end += 1;
        }
        Some(envelope)
    }

    #[inline(always)]
    fn run_speculative_event(&mut self, envelope: Envelope<M::Event>) {
        self.worker.work += 1;
        if !self.check_straggler(envelope) {
            return;
        }
        let (index, block) = (self.block.index(envelope.to), &mut *self.block);
        let (before, work) = block.history.save(&block.lps[index], &mut self.worker.saving_time);
        self.worker.work += work;
        block.saving_debt += debt_for_saving(work);
        self.worker.activity.speculated +=
            u64::from(!self.plan.mode.ahead().is_certain && !envelope.key.is_wake_up());

        let held = self.bytes_beside_sends();
        let verdict = self.execute(&envelope, Certainty::Speculative);
        if let Ok(grown @ 1..) = usize::try_from(self.bytes_beside_sends() - held) {
            self.block.history.charge(grown);
            self.worker.work += grown / BYTES_PER_EVENT;
        }
        if let Err(reason) = verdict {
            return self.suspend(envelope, Some(before), reason);
        }
        // If the run ended before this event, the real events that it sends would keep it going.
        let is_revival = envelope.event.is_maintenance()
            && envelope.key > self.worker.last_real
            && self.worker.effects.sends.iter().any(|sent| !sent.event.is_maintenance());
        let is_oversized = self.worker.effects.sends.len() > FEW_SENDS && self.sends_exceed_quota();
        self.worker.work += self.worker.effects.sends.len() / WEIGHING;
        if is_revival || is_oversized {
            self.worker.effects.clear();
        }
        self.record(envelope, Status::Ran, before);
        if self.plan.mode.ahead().is_certain {
            self.note_real_sends();
        }
        self.dispatch();
        if is_revival || is_oversized {
            self.roll_back(envelope.to, envelope.key, Cause::Caution);
            *if is_revival { &mut self.block.revival } else { &mut self.block.oversized } = envelope.key;
        }
    }

    /// A reading of the meter that leaves out the list of sends, which the history counts itself.
    #[inline(always)]
    fn bytes_beside_sends(&self) -> i64 {
        let Workspace { budget, effects, .. } = &*self.worker;
        budget.bytes() - (effects.sends.capacity() * size_of::<Envelope<M::Event>>()) as i64
    }

    /// Whether the history would charge more for the last event's sends alone than the block may hold.
    #[cold]
    fn sends_exceed_quota(&self) -> bool {
        let rivals = self.setup.all_workers.saturating_sub(2);
        let copies = |sent: &Envelope<_>| match self.block.ids.contains(&sent.to.0) {
            true => COPIES_OF_A_SEND,
            false => COPIES_OF_A_SEND + rivals * ROOM_IN_A_QUEUE,
        };
        let copies: usize = self.worker.effects.sends.iter().map(copies).sum();
        (copies * size_of::<Envelope<M::Event>>()) as u64 > self.block.quota.memory
    }

    /// Rids an LP of its history before a safe event: what came later is undone, and the rest is final.
    /// Returns false if the LP is suspended, and has kept the event.
    #[inline(never)]
    pub(super) fn settle(&mut self, envelope: Envelope<M::Event>) -> Result<bool, Malformed> {
        // A second copy would undo the first, for which no state may have been saved.
        let lp = &self.block.lps[self.block.index(envelope.to)];
        if !envelope.key.is_wake_up() && self.block.history.has_step_at(lp, envelope.key) {
            return Err(Malformed::Repeated(envelope.key));
        }
        let may_run = self.check_straggler(envelope);
        if may_run {
            let (index, block) = (self.block.index(envelope.to), &mut *self.block);
            let lp = &mut block.lps[index];
            block.history.free_shared_snapshot(lp);
            lp.mark = if lp.was_undone { Mark::BEGINNING } else { Mark::NOWHERE };
        }
        Ok(may_run)
    }

    /// Brings an LP to the state in which `envelope` finds it, rolling it back if the event is a
    /// straggler. Returns false if the LP is suspended, and has kept the event.
    #[inline(always)]
    fn check_straggler(&mut self, envelope: Envelope<M::Event>) -> bool {
        let is_ready =
            self.block.history.is_ready(&self.block.lps[self.block.index(envelope.to)], envelope.key);
        is_ready || self.roll_back_for(envelope)
    }

    #[inline(never)]
    fn roll_back_for(&mut self, envelope: Envelope<M::Event>) -> bool {
        self.roll_back(envelope.to, first_undone_by(envelope.key), Cause::Straggler);
        self.coast_forward(envelope.to);
        let last = self.block.history.step(self.block.lps[self.block.index(envelope.to)].mark);
        let is_suspended = last.is_some_and(|last| matches!(last.status, Status::Failed | Status::Deferred));
        if is_suspended {
            self.worker.activity.deferred += 1;
            self.record(envelope, Status::Deferred, Before::NOTHING);
        }
        !is_suspended
    }

    /// Logs an event with its effects, and confirms or cancels what it sent when it ran before.
    #[inline(always)]
    pub(super) fn record(&mut self, envelope: Envelope<M::Event>, status: Status, before: Before) {
        let (index, block) = (self.block.index(envelope.to), &mut *self.block);
        let Workspace { effects, last_real, .. } = self.worker;
        let fan_in = (block.ids.clone().into(), self.setup.all_workers.saturating_sub(2));
        block.history.record(&mut block.lps[index], &envelope, (status, before), effects, *last_real, fan_in);
        self.confirm_or_cancel(&envelope);
    }
}
