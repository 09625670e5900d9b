//! Keeping a block's [groups](super::groups) from one quantum to the next, and disbanding them.

use warpsim_model::kernel::{self, Call, Envelope, Key, SWITCHES};
use warpsim_model::{Kept, LpId, Model, Time};

use super::groups::{Gathered, Groups};
use super::{FastPathFailure, Turn, Workspace};
use crate::panics::catch;
use crate::{Digest, Totals};

/// So many packets that a group keeps are as much work as one event.
const KEPT_PER_EVENT: usize = 2;

impl<M: Model> Turn<'_, M> {
    /// Leaves the block with no groups.
    #[inline(always)]
    pub fn disband_groups(&mut self) {
        if !self.block.groups.is_empty() {
            self.block.groups.list.iter_mut().for_each(|it| it.is_kept = false);
            self.disband_unkept();
        }
    }

    /// Disbands the groups that can't have their turn in a `stage`, and adds their events to those that are due.
    #[inline(never)]
    pub(super) fn prepare_groups(&mut self, stage: usize, limit: Key) {
        let count = self.block.groups.list.len();
        if !self.may_advance(self.block.calendar.is_staged().then_some(stage), limit) {
            self.disband_groups();
        } else if stage == SWITCHES {
            self.block.groups.note_strangers(&self.worker.quantum_room.due, self.block.ids.start);
            self.disband_unkept();
        }
        if self.block.groups.list.len() < count {
            self.block.calendar.take_due(stage, limit, &mut self.worker.quantum_room.due);
        }
    }

    /// Follows a quantum that has ended at this `limit`.
    #[inline(never)]
    pub(super) fn follow_groups(&mut self, limit: Key) {
        for nth in 0..self.block.groups.list.len() {
            let kept = std::mem::take(self.block.groups.list[nth].group.kept());
            self.count_kept(kept);
        }
        self.disband_unkept();
        let Some(Gathered { lps, group, .. }) = self.block.groups.list.first() else { return };
        let to = LpId(self.block.ids.start + lps.start);
        // A quantum ends no later than the last real event's time. This must not move the run's end past any event of that.
        let key = Key::wake_up(limit.time(), to);
        if key > self.worker.last_real && !self.worker.last_real.is_wake_up() {
            return self.disband_groups();
        }
        self.block.calendar.file(&[Envelope { key, to, event: group.wake_up() }]);
        (self.block.groups.floor, self.worker.last_real) = (key, self.worker.last_real.max(key));
    }

    /// After a call has failed, by this `time`. Groups can't be trusted then, so GVT must not pass anything that they held.
    #[cold]
    pub(super) fn abandon_groups(&mut self, time: Time) {
        let Groups { floor, .. } = std::mem::take(&mut self.block.groups);
        self.block.bug = Some((self.block.first_trigger().min(floor), Err(FastPathFailure(time))));
    }

    #[inline]
    fn disband_unkept(&mut self) {
        while let Some(nth) = self.block.groups.list.iter().rposition(|it| !it.is_kept) {
            self.disband(nth);
        }
    }

    #[inline(never)]
    fn disband(&mut self, nth: usize) {
        let (block, Workspace { effects, ledger, .. }) = (&mut *self.block, &mut *self.worker);
        let Gathered { lps, group, .. } = &mut block.groups.list[nth];
        let call = &mut Call { model: self.model, effects, output: &mut ledger.output };
        let give_back = || {
            for index in lps.clone() {
                let (lp, process) = (LpId(block.ids.start + index), &mut block.lps[index as usize].process);
                let cx = &mut kernel::context(call, lp, Key::ZERO, &mut process.counters);
                group.give_back(self.model, &mut process.state, cx);
            }
            group.end(call.output);
            *group.kept()
        };
        let Ok(kept) = catch("`give_back`", give_back) else {
            self.worker.effects.clear();
            return self.abandon_groups(self.plan.horizon.time());
        };
        self.block.groups.list.remove(nth);
        self.count_kept(kept);
        self.commit_sends();
    }

    fn count_kept(&mut self, Kept { packets, digest, last }: Kept) {
        let totals = Totals { real: packets, maintenance: 0, end: last, digest: Digest(digest) };
        self.worker.ledger.totals.merge(totals);
        // Those that have been given back are run twice.
        let packets = (packets as i64).max(0) as usize;
        self.worker.activity.processed += packets as u64;
        self.worker.activity.in_groups += packets as u64;
        self.worker.work += packets.div_ceil(KEPT_PER_EVENT);
    }
}
