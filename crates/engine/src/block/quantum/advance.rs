//! Running a stage by [advancing](Advance) each LP that has events through the whole quantum. `journal/advance.md` has the reasons.
//!
//! Most LPs have only packets and a wake-up, and take one call. Any other event ends a call, and goes to the handler.

use std::cmp::Reverse;
use std::ops::Range;

use warpsim_model::kernel::{self, Key, Narrow, SWITCHES, Stub};
use warpsim_model::{Advance, Group, Impossible, LpId, Model, Random, Time, Until, prefetch_one};

use super::run::{Run, Running};
use crate::Totals;
use crate::block::groups::Groups;
use crate::block::turns::{LpTurn, Turns};
use crate::current_event::CurrentEvent;
use crate::fetch::fetch_lp;
use crate::ledger::Counting;
use crate::panics::{catch, hook};

/// How many turns ahead to fetch an LP, what that points to, and what those point to.
const AHEAD: [usize; 3] = [4, 2, 1];
/// So few LPs stay in the cache, unless the worker has very many others.
const FEW_LPS: usize = 24;
/// Of an LP's other events, at most so many are fetched for.
const FETCHED: usize = 64;
/// The envelope of one is fetched again so many events ahead.
const ENVELOPES_AHEAD: usize = 8;

/// The group that an LP is in, if any, and the place of its switch in the block.
type InGroup<'a, M> = Option<(&'a mut (dyn Group<M> + 'static), u32)>;

impl<M: Model> Run<'_, M> {
    /// Runs all events of a stage, in a bucket of this `length`. If it `splits` calls, it does so at random. It is
    /// given the block's `groups` if that may have any.
    #[inline(never)]
    pub fn advance(
        &mut self,
        advancer: impl Advance<M>,
        (groups, turns): (Option<&mut Groups<M>>, &mut Turns),
        length: Time,
        splits: bool,
    ) {
        self.totals.merge(Totals::of_narrow(self.arrivals, self.order.base));
        turns.arrange(self.block.clone(), (self.arrivals, self.order.base), self.events);
        turns.room.length = length;
        self.call.effects.quantum.refuse_alarms();
        self.call.effects.advancing_until = self.limit.time();
        if catch("`advance`", || self.take_turns(advancer, (groups, turns), splits)).flatten().is_err() {
            self.abandon();
        }
        let effects = &mut *self.call.effects;
        (effects.advancing_until, effects.is_advancing, effects.is_interrupted) = (Time::ZERO, false, false);
        effects.departures.clear();
    }

    #[inline(always)]
    fn take_turns(
        &mut self,
        mut advancer: impl Advance<M>,
        (mut groups, turns): (Option<&mut Groups<M>>, &mut Turns),
        splits: bool,
    ) -> Result<(), Impossible> {
        if let Some(groups) = groups.as_mut().filter(|groups| !groups.is_empty()) {
            self.advance_groups(&mut advancer, (groups, turns), splits)?;
        }
        groups.take_if(|_| self.order.stage != Some(SWITCHES));
        let (count, current_event) = (turns.turns.len(), CurrentEvent::installed());
        let lead = if self.is_cold || count > FEW_LPS { AHEAD[0] } else { 0 };
        for furthest in 0..count + lead {
            if lead > 0 {
                self.fetch_for_turns(&advancer, turns, furthest);
            }
            let Some(turn) = turns.turns.get(furthest.wrapping_sub(lead)).cloned() else { continue };
            self.mark_stretch(current_event, LpId(self.block.start + turn.lp));
            if let Some(groups) = groups.as_mut().filter(|_| turn.others.is_empty())
                && self.gather(&mut advancer, &turn, (groups, turns), splits)?
            {
                continue;
            }
            self.take_turn(&mut advancer, None, turn, turns, splits)?;
        }
        let counters = &mut self.lps[0].process.counters;
        advancer.finish(&mut kernel::context(&mut self.call, LpId(self.block.start), Key::ZERO, counters));
        Ok(())
    }

    #[inline(always)]
    pub(super) fn take_turn(
        &mut self,
        advancer: &mut impl Advance<M>,
        mut group: InGroup<M>,
        mut turn: LpTurn,
        turns: &mut Turns,
        splits: bool,
    ) -> Result<(), Impossible> {
        let until = kernel::until(self.limit.time() - Time(1), self.limit);
        let is_simple = turn.others.is_empty() && !splits;
        if is_simple && self.call_once((advancer, &mut group), (turn.lp, &mut turn.packets), until, turns)? {
            return Ok(());
        }
        self.take_in_parts(advancer, group, turn, turns, splits)
    }

    /// Fetches the LP of the `furthest` turn, and what those of nearer ones point to.
    #[inline(always)]
    fn fetch_for_turns(&self, advancer: &impl Advance<M>, turns: &mut Turns, furthest: usize) {
        let Turns { turns, stubs, others, .. } = turns;
        let [far, early, late] = AHEAD.map(|ahead| turns.get((furthest + ahead).wrapping_sub(AHEAD[0])));
        let (state, bucket) =
            (|lp: u32| &self.lps[lp as usize].process.state, (self.arrivals, self.order.base));
        let envelopes = |span: &Range<usize>| {
            let places = others[span.start..span.end.min(span.start + FETCHED)].iter();
            places.map(|&(_, place)| &self.events[place as usize - self.arrivals.len()])
        };
        let events = |span| envelopes(span).map(|envelope| &envelope.event);
        if let Some(LpTurn { lp, others, .. }) = far {
            fetch_lp(LpId(*lp), self.lps, 0);
            envelopes(others).for_each(prefetch_one);
        }
        if let Some(LpTurn { lp, packets, others }) = early {
            let packets = &kernel::packets(bucket, &mut stubs[packets.clone()], None);
            hook(
                "`fetch_early`",
                #[inline(always)]
                || advancer.fetch_early(state(*lp), packets, events(others)),
            );
        }
        if let Some(LpTurn { lp, packets, others }) = late {
            let packets = &kernel::packets(bucket, &mut stubs[packets.clone()], None);
            hook(
                "`fetch_late`",
                #[inline(always)]
                || advancer.fetch_late(state(*lp), packets, events(others)),
            );
        }
    }

    /// Advances the LP that has this `index`, and takes the packets that it has had off the `span`. Says whether it has got
    /// all the way.
    #[inline(always)]
    fn call_once(
        &mut self,
        (advancer, group): (&mut impl Advance<M>, &mut InGroup<M>),
        (index, span): (u32, &mut Range<usize>),
        until: Until,
        Turns { stubs, room, .. }: &mut Turns,
    ) -> Result<bool, Impossible> {
        let (lp, process) = (LpId(self.block.start + index), &mut self.lps[index as usize].process);
        if span.start == span.end && group.is_none() && advancer.due(&process.state) > until.through {
            return Ok(true);
        }
        let packets =
            &mut kernel::packets((self.arrivals, self.order.base), &mut stubs[span.clone()], Some(room));
        self.call.effects.is_advancing = true;
        let model = self.call.model;
        let cx = &mut kernel::context(&mut self.call, lp, Key::at(self.order.base), &mut process.counters);
        match group {
            Some((group, _)) => group.advance(model, &mut process.state, packets, until, cx)?,
            None => advancer.advance(&mut process.state, packets, until.through, cx)?,
        }
        self.spend(1 + span.len());
        (span.start, self.call.effects.is_advancing) = (span.end - packets.len(), false);
        if self.call.effects.quantum.needs_attention {
            self.attend_to_advance(lp)?;
            if std::mem::take(&mut self.call.effects.is_interrupted) {
                return Ok(false);
            }
        }
        assert!(packets.is_empty(), "`advance` has left packets, though it was not interrupted");
        Ok(true)
    }

    /// The rest of a turn that takes several calls. What the LP schedules for itself meanwhile is in the heap of late events.
    #[inline(never)]
    fn take_in_parts(
        &mut self,
        advancer: &mut impl Advance<M>,
        mut group: InGroup<M>,
        LpTurn { lp: index, mut packets, mut others }: LpTurn,
        turns: &mut Turns,
        splits: bool,
    ) -> Result<(), Impossible> {
        let (lp, base, current_event) =
            (LpId(self.block.start + index), self.order.base, CurrentEvent::installed());
        turns.others[others.clone()].sort_unstable_by_key(|&(key, _)| key);
        kernel::packets((self.arrivals, base), &mut turns.stubs[packets.clone()], Some(&mut turns.room))
            .sort();
        let (mut random, mut reached) = (splits.then(|| Random::new(base.0, index.into())), base);
        loop {
            let filed = turns.others[others.clone()].first().map_or(self.limit, |&(key, _)| key);
            let next = self.first_late().min(filed);
            let last = next.time().min(self.limit.time() - Time(1));
            // Events often follow each other with nothing in between.
            if splits
                || group.is_some()
                || turns.stubs[packets.clone()].first().is_some_and(|first| first.time(base) <= last)
                || advancer.due(&self.lps[index as usize].process.state) <= last
            {
                let split = random.as_mut().and_then(|random| random_split(random, reached..last));
                let (through, end) = split.map_or((last, next), |time| (time, Key::at(time + Time(1))));
                let is_before = |stub: &&Stub| {
                    stub.time(base) < end.time() || !self.arrivals[stub.place() as usize].is_from(end, base)
                };
                let count = turns.stubs[packets.clone()].iter().take_while(is_before).count();
                let mut part = packets.start..packets.start + count;
                let is_through = self.call_once(
                    (advancer, &mut group),
                    (index, &mut part),
                    kernel::until(through, end),
                    turns,
                )?;
                // If it was interrupted, it may have got as far as the event that did that.
                (packets.start, reached) = (part.start, through.min(self.first_late().time()));
                if !is_through || split.is_some() {
                    continue;
                }
            }
            let place = match next < filed {
                true => self.late.pop().map(|Reverse((_, _, place))| place),
                false => others.next().map(|nth| turns.others[nth].1),
            };
            let Some(place) = place else { return Ok(()) };
            if let Some(&(_, later)) = turns.others[others.clone()].get(ENVELOPES_AHEAD) {
                prefetch_one(&self.events[later as usize - self.arrivals.len()]);
            }
            if let Some((group, switch)) = &mut group {
                group.release(
                    self.call.model,
                    index - *switch - 1,
                    &mut self.lps[index as usize].process.state,
                );
            }
            self.running = Running::At(place);
            self.handle_envelope(place, &current_event.marker())?;
            self.attend()?;
            self.mark_stretch(current_event, lp);
        }
    }

    #[inline(always)]
    fn first_late(&self) -> Key {
        self.late.peek().map_or(Key::MAX, |&Reverse((_, key, _))| key)
    }
}

/// Mostly one of these `times`.
#[cold]
fn random_split(random: &mut Random, times: Range<Time>) -> Option<Time> {
    (!times.is_empty() && random.chance(0.7))
        .then(|| times.start + Time(random.below((times.end - times.start).0)))
}
