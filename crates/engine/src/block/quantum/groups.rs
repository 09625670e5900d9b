//! The turns of a block's [groups](crate::block::groups) in a stage.

use warpsim_model::kernel::{self, Key, SWITCHES};
use warpsim_model::{Advance, Impossible, LpId, Model, Random, Time};

use super::run::Run;
use crate::block::groups::{Gathered, Groups};
use crate::block::turns::{LpTurn, Turns};
use crate::current_event::CurrentEvent;

/// Where calls are split at random, groups are gathered and disbanded at random too, with this chance in each quantum.
const CHANCE: f64 = 1.0 / 12.0;

impl<M: Model> Run<'_, M> {
    /// Advances the groups' LPs of this stage, whether they have events or not, and takes their turns out of the list.
    #[inline(never)]
    pub(super) fn advance_groups(
        &mut self,
        advancer: &mut impl Advance<M>,
        (groups, turns): (&mut Groups<M>, &mut Turns),
        splits: bool,
    ) -> Result<(), Impossible> {
        let (mut next, mut left, last) = (0, 0, self.limit.time() - Time(1));
        for Gathered { lps, group, is_kept } in &mut groups.list {
            let is_first_stage = self.order.stage == Some(SWITCHES);
            while turns.turns.get(next).is_some_and(|turn| turn.lp < lps.start) {
                turns.turns.swap(left, next);
                (left, next) = (left + 1, next + 1);
            }
            self.mark_stretch(CurrentEvent::installed(), LpId(self.block.start + lps.start));
            for lp in if is_first_stage { lps.start..lps.start + 1 } else { lps.start + 1..lps.end } {
                let own = turns.turns.get(next).filter(|turn| turn.lp == lp);
                next += usize::from(own.is_some());
                let is_quiet = own.is_none_or(|turn| turn.packets.is_empty() && turn.others.is_empty());
                let state = &mut self.lps[lp as usize].process.state;
                if is_quiet
                    && !(is_first_stage || splits)
                    && group.advance_quietly(self.call.model, lp - lps.start - 1, state, last)
                {
                    continue;
                }
                let turn = own.cloned().unwrap_or(LpTurn { lp, packets: 0..0, others: 0..0 });
                self.take_turn(advancer, Some((&mut **group, lps.start)), turn, turns, splits)?;
            }
            if !is_first_stage {
                let counters = &mut self.lps[lps.start as usize].process.counters;
                let switch = LpId(self.block.start + lps.start);
                let model = self.call.model;
                let pays =
                    group.finish(model, &mut kernel::context(&mut self.call, switch, Key::ZERO, counters));
                *is_kept = if splits { !self.is_drawn(lps.end) } else { pays };
            }
        }
        turns.turns.drain(left..next);
        Ok(())
    }

    /// Gives a switch its `turn` in a new group, if the model makes one. Says whether it has.
    #[inline(always)]
    pub(super) fn gather(
        &mut self,
        advancer: &mut impl Advance<M>,
        turn: &LpTurn,
        (groups, turns): (&mut Groups<M>, &mut Turns),
        splits: bool,
    ) -> Result<bool, Impossible> {
        if splits && !self.is_drawn(turn.lp) {
            return Ok(false);
        }
        let (lp, stubs) = (LpId(self.block.start + turn.lp), &mut turns.stubs[turn.packets.clone()]);
        let packets = &kernel::packets((self.arrivals, self.order.base), stubs, None);
        let state = &mut self.lps[turn.lp as usize].process.state;
        let Some(group) = advancer.gather((lp, state), packets, splits) else { return Ok(false) };
        std::hint::cold_path();
        let lps = turn.lp..turn.lp + 1 + group.endpoints();
        if lps.end as usize > self.lps.len() || !packets.iter().all(|(.., header)| group.admits(header)) {
            return Ok(false);
        }
        groups.floor = self.first_key().min(if groups.is_empty() { Key::MAX } else { groups.floor });
        let nth = groups.list.partition_point(|other| other.lps.start < lps.start);
        groups.list.insert(nth, Gathered { lps, group, is_kept: true });
        let group = Some((&mut *groups.list[nth].group, turn.lp));
        self.take_turn(advancer, group, turn.clone(), turns, splits).map(|()| true)
    }

    #[cold]
    fn is_drawn(&self, lp: u32) -> bool {
        Random::new(!self.order.base.0, lp.into()).chance(CHANCE)
    }
}
