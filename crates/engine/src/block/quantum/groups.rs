//! The turns of a block's [groups](crate::block::groups) in a stage.

use std::ops::Range;

use warpsim_model::kernel::{self, Key, SWITCHES};
use warpsim_model::{Advance, Group, Impossible, LpId, Model, Random, Time};

use super::run::Run;
use crate::block::groups::{Gathered, Groups};
use crate::block::turns::{LpTurn, Turns};
use crate::current_event::CurrentEvent;
use crate::fetch::fetch_lp;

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
        let (mut next, mut left, is_first_stage) = (0, 0, self.order.stage == Some(SWITCHES));
        for Gathered { lps, group, is_kept } in &mut groups.list {
            while turns.turns.get(next).is_some_and(|turn| turn.lp < lps.start) {
                turns.turns.swap(left, next);
                (left, next) = (left + 1, next + 1);
            }
            let own = next..next + turns.turns[next..].partition_point(|turn| turn.lp < lps.end);
            next = own.end;
            self.mark_stretch(CurrentEvent::installed(), LpId(self.block.start + lps.start));
            if is_first_stage {
                let turn = turns.turns[own].first().cloned().unwrap_or(LpTurn::idle(lps.start));
                self.take_turn(advancer, Some((&mut **group, lps.start)), turn, turns, splits)?;
            } else {
                let pays =
                    self.advance_endpoints(advancer, (&mut **group, lps.start), (turns, own), splits)?;
                *is_kept = pays && !(splits && self.is_drawn(lps.end));
            }
        }
        turns.turns.drain(left..next);
        Ok(())
    }

    /// Those of a `group` have their `own` span of the turns. Says whether the group is worth keeping.
    #[inline(always)]
    fn advance_endpoints(
        &mut self,
        advancer: &mut impl Advance<M>,
        (group, switch): (&mut (dyn Group<M> + 'static), u32),
        (turns, mut own): (&mut Turns, Range<usize>),
        splits: bool,
    ) -> Result<bool, Impossible> {
        let (model, first, last) = (self.call.model, switch + 1, self.limit.time() - Time(1));
        let busy = turns.turns[own.clone()]
            .iter()
            .filter(|turn| !(turn.packets.is_empty() && turn.others.is_empty()));
        busy.for_each(|turn| group.exclude(turn.lp - first));
        let (lp, key) = (LpId(self.block.start + first), Key::at(self.order.base));
        self.call.effects.is_advancing = true;
        let counters = &mut self.lps[first as usize].process.counters;
        group.advance_together(model, last, &mut kernel::context(&mut self.call, lp, key, counters))?;
        self.call.effects.is_advancing = false;
        if self.call.effects.quantum.needs_attention {
            self.attend_to_advance(lp)?;
        }
        let mut left = group.next_left(0);
        while let Some(nth) = left {
            left = group.next_left(nth + 1).inspect(|next| fetch_lp(LpId(first + next), self.lps, 0));
            own.start += turns.turns[own.clone()].iter().take_while(|turn| turn.lp < first + nth).count();
            let turn = turns.turns[own.clone()].first().filter(|turn| turn.lp == first + nth).cloned();
            self.take_turn(
                advancer,
                Some((group, switch)),
                turn.unwrap_or(LpTurn::idle(first + nth)),
                turns,
                splits,
            )?;
        }
        let counters = &mut self.lps[first as usize].process.counters;
        Ok(group.finish(model, &mut kernel::context(&mut self.call, lp, key, counters)))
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
        let Some(group) = advancer.gather((lp, state), packets, (self.order.base, splits)) else {
            return Ok(false);
        };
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
