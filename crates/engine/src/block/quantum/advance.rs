//! Running a stage by [advancing](Advance) each LP that has events through the whole quantum. `journal/advance.md` has the reasons.
//!
//! Most LPs have only packets and a wake-up, and take one call. Any other event ends a call, and goes to the handler.

use std::cmp::Reverse;
use std::ops::Range;

use warpsim_model::kernel::{self, Arrival, Envelope, Key, Narrow, PacketRoom, Stub};
use warpsim_model::{Advance, Impossible, LpId, Model, Random, Time};

use super::run::{Run, Running};
use crate::Totals;
use crate::current_event::CurrentEvent;
use crate::fetch::fetch_lp;
use crate::ledger::Counting;
use crate::panics::{catch, hook};

/// How many turns ahead to fetch an LP, what that points to, and what those point to.
const AHEAD: [usize; 3] = [4, 2, 1];
/// So few LPs stay in the cache, unless the worker has very many others.
const FEW_LPS: usize = 24;

/// A stage's events by their LPs, which are named by their places in the block.
#[derive(Default)]
pub(in crate::block) struct Turns {
    /// Each LP that has any, in ascending order, with the span of its packets' stubs.
    turns: Vec<(u32, Range<usize>)>,
    stubs: Vec<Stub>,
    /// The LP and the place of each event that is for the handler, the first LP's last.
    others: Vec<Reverse<(u32, u32)>>,
    /// By LP: how many packets it has, and a bit that says whether it has any event. All are zero between two stages.
    counts: Vec<u32>,
    marks: Vec<u64>,
    room: PacketRoom,
}

impl Turns {
    /// Packets keep the order in which they were filed, which is that of time among those of one link.
    #[inline(never)]
    fn arrange<E>(&mut self, lps: Range<u32>, (arrivals, base): (&[Arrival], Time), events: &[Envelope<E>]) {
        self.counts.resize(self.counts.len().max(lps.len()), 0);
        self.marks.resize(lps.len().div_ceil(64), 0);
        self.stubs.resize(self.stubs.len().max(arrivals.len()), Stub::default());
        let (counts, marks, stubs) = (&mut self.counts[..], &mut self.marks[..], &mut self.stubs[..]);
        let index = |lp: LpId| lp.0.wrapping_sub(lps.start) as usize;
        for lp in arrivals.iter().map(|arrival| index(arrival.address().to())) {
            counts[lp] += 1;
            marks[lp / 64] |= 1 << (lp % 64);
        }
        self.others.clear();
        for (place, event) in (arrivals.len() as u32..).zip(events) {
            let lp = index(event.to);
            marks[lp / 64] |= 1 << (lp % 64);
            if !event.key.is_wake_up() {
                self.others.push(Reverse((lp as u32, place)));
            }
        }
        self.others.sort_unstable();
        self.turns.clear();
        let mut start = 0;
        for (nth, word) in marks.iter_mut().enumerate() {
            while *word != 0 {
                let lp = 64 * nth + word.trailing_zeros() as usize;
                let end = start + std::mem::replace(&mut counts[lp], start);
                self.turns.push((lp as u32, start as usize..end as usize));
                (start, *word) = (end, *word & (*word - 1));
            }
        }
        for (place, arrival) in (0..).zip(arrivals) {
            let next = &mut counts[index(arrival.address().to())];
            stubs[*next as usize] = Stub::new(arrival, place, base);
            *next += 1;
        }
        self.turns.iter().for_each(|&(lp, _)| counts[lp as usize] = 0);
    }
}

impl<M: Model> Run<'_, M> {
    /// Runs all events of a stage, in a bucket of this `length`. If it `splits` calls, it does so at random.
    #[inline(never)]
    pub fn advance(&mut self, advancer: impl Advance<M>, turns: &mut Turns, length: Time, splits: bool) {
        self.totals.merge(Totals::of_narrow(self.arrivals, self.order.base));
        turns.arrange(self.block.clone(), (self.arrivals, self.order.base), self.events);
        turns.room.length = length;
        self.call.effects.quantum.refuse_alarms();
        self.call.effects.advancing_until = self.limit.time();
        if catch("`advance`", || self.take_turns(advancer, turns, splits)).flatten().is_err() {
            self.abandon();
        }
        (self.call.effects.advancing_until, self.call.effects.is_interrupted) = (Time::ZERO, false);
    }

    #[inline(always)]
    fn take_turns(
        &mut self,
        mut advancer: impl Advance<M>,
        turns: &mut Turns,
        splits: bool,
    ) -> Result<(), Impossible> {
        let (count, current_event) = (turns.turns.len(), CurrentEvent::installed());
        let lead = if self.is_cold || count > FEW_LPS { AHEAD[0] } else { 0 };
        let last = self.limit.time() - Time(1);
        for furthest in 0..count + lead {
            if lead > 0 {
                self.fetch_for_turns(&advancer, turns, furthest);
            }
            let Some((index, mut packets)) = turns.turns.get(furthest.wrapping_sub(lead)).cloned() else {
                continue;
            };
            self.mark_stretch(current_event, LpId(self.block.start + index));
            let has_others = turns.others.last().is_some_and(|&Reverse((lp, _))| lp == index);
            if has_others || splits || !self.call_once(&mut advancer, (index, &mut packets), last, turns)? {
                self.take_in_parts(&mut advancer, (index, packets), turns, splits)?;
            }
        }
        let counters = &mut self.lps[0].process.counters;
        advancer.finish(&mut kernel::context(&mut self.call, LpId(self.block.start), Key::ZERO, counters));
        Ok(())
    }

    /// Fetches the LP of the `furthest` turn, and what those of nearer ones point to.
    #[inline(always)]
    fn fetch_for_turns(
        &self,
        advancer: &impl Advance<M>,
        Turns { turns, stubs, .. }: &mut Turns,
        furthest: usize,
    ) {
        let [far, early, late] = AHEAD.map(|ahead| turns.get((furthest + ahead).wrapping_sub(AHEAD[0])));
        let (state, bucket) =
            (|lp: u32| &self.lps[lp as usize].process.state, (self.arrivals, self.order.base));
        far.inspect(|&&(lp, _)| fetch_lp(LpId(lp), self.lps, 0));
        if let Some((lp, span)) = early {
            hook(
                "`fetch_early`",
                #[inline(always)]
                || advancer.fetch_early(state(*lp), &kernel::packets(bucket, &mut stubs[span.clone()], None)),
            );
        }
        if let Some((lp, span)) = late {
            hook(
                "`fetch_late`",
                #[inline(always)]
                || advancer.fetch_late(state(*lp), &kernel::packets(bucket, &mut stubs[span.clone()], None)),
            );
        }
    }

    /// Advances the LP that has this `index`, and takes the packets that it has had off the `span`. Says whether it has got
    /// `through` that time.
    #[inline(always)]
    fn call_once(
        &mut self,
        advancer: &mut impl Advance<M>,
        (index, span): (u32, &mut Range<usize>),
        through: Time,
        Turns { stubs, room, .. }: &mut Turns,
    ) -> Result<bool, Impossible> {
        let (lp, process) = (LpId(self.block.start + index), &mut self.lps[index as usize].process);
        let packets =
            &mut kernel::packets((self.arrivals, self.order.base), &mut stubs[span.clone()], Some(room));
        self.call.effects.departures = Some(Vec::new());
        let cx = &mut kernel::context(&mut self.call, lp, Key::at(self.order.base), &mut process.counters);
        advancer.advance(&mut process.state, packets, through, cx)?;
        span.start = span.end - packets.len();
        let departures = self.call.effects.departures.take().unwrap_or_default();
        if self.call.effects.quantum.needs_attention {
            self.attend_to_advance(lp, &departures)?;
        }
        let is_through = !std::mem::take(&mut self.call.effects.is_interrupted);
        assert!(
            !is_through || packets.is_empty(),
            "`advance` has left packets, though it was not interrupted"
        );
        Ok(is_through)
    }

    /// The rest of a turn that takes several calls. The heap of late events has those that are for the handler.
    #[inline(never)]
    fn take_in_parts(
        &mut self,
        advancer: &mut impl Advance<M>,
        (index, mut span): (u32, Range<usize>),
        turns: &mut Turns,
        splits: bool,
    ) -> Result<(), Impossible> {
        let (lp, base, note_event) =
            (LpId(self.block.start + index), self.order.base, CurrentEvent::installed().marker());
        while let Some(Reverse((_, place))) = turns.others.pop_if(|&mut Reverse((lp, _))| lp == index) {
            let key = self.order.key_at(place, self.arrivals, self.events);
            self.late.push(Reverse((self.order.rank(lp, key.time()), key, place)));
        }
        kernel::packets((self.arrivals, base), &mut turns.stubs[span.clone()], Some(&mut turns.room)).sort();
        let (mut random, mut reached) = (Random::new(base.0, index.into()), base);
        loop {
            let next = self.late.peek().map_or(self.limit, |&Reverse((_, key, _))| key);
            let last = next.time().min(self.limit.time() - Time(1));
            let is_split = splits && reached < last && random.chance(0.7);
            let through = if is_split { reached + Time(random.below((last - reached).0)) } else { last };
            let end = if is_split { Key::at(through + Time(1)) } else { next };
            let is_before = |stub: &Stub| !self.arrivals[stub.place() as usize].is_from(end, base);
            let mut part = span.start..span.start + turns.stubs[span.clone()].partition_point(is_before);
            let is_through = self.call_once(advancer, (index, &mut part), through, turns)?;
            span.start = part.start;
            if !is_through {
                // It may have got as far as the event that has interrupted it.
                reached = self.late.peek().map_or(through, |&Reverse((_, key, _))| through.min(key.time()));
                continue;
            }
            reached = through;
            if is_split {
                continue;
            }
            let Some(Reverse((_, _, place))) = self.late.pop() else { return Ok(()) };
            self.running = Running::At(place);
            self.handle(place, &note_event)?;
            self.attend()?;
            self.mark_stretch(CurrentEvent::installed(), lp);
        }
    }
}
