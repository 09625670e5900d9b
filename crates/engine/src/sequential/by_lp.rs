//! Running a *stretch* of time LP by LP, so that memory is read in order, and each LP is fetched only once.
//!
//! A stretch is no longer than the model's least delay, to which every send is held. So no LP can affect another within
//! it, and each LP has the very events, in the very order, that it has when all go by their keys.

use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use warpsim_model::kernel::{Envelope, Key};
use warpsim_model::{Event, LpId, Model, Time, prefetch_one};

use super::Sequential;
use super::queue::TICK_PS;
use crate::Diagnostic;
use crate::execution::Process;
use crate::fetch::{anticipate, fetch_head, fetch_lp};
use crate::order::{Earliest, compare};

/// How many events ahead to fetch what an LP points to. The LP is fetched twice as far ahead, and the event three times.
const AHEAD: usize = 8;
/// The first pass of the sort deals into so many bins at most, which all stay in the cache.
const BINS: usize = 2048;
/// After so many events that an LP has scheduled within the stretch, the rest of its turn is put off, and then run in order. It may
/// be an endless storm that lies past another LP's failure.
const MOST_OWN: u64 = 1 << 12;

/// An event, with its LP and its time, which spare the sort a look at it.
type Ticket<'e, E> = ((LpId, u32), &'e Envelope<E>);

impl<M: Model> Sequential<'_, M> {
    /// The end of the stretch that begins `now`, unless it must be run in order. So must the one in which the run may end,
    /// since the maintenance events after the last real one never happen.
    pub(super) fn end_of_stretch(&self, now: Time, until: Time) -> Option<Time> {
        let end = now.0.saturating_add(self.model.least_delay().0.min(u32::MAX.into())).min(until.0);
        Some(Time(end - end % TICK_PS)).filter(|&end| now < end && end <= self.last_real_event)
    }

    /// Makes all events before `end` happen. If some fail, it tells of the one with the least key, as a run in order
    /// would. Later events of other LPs may have happened then.
    pub(super) fn run_by_lp(&mut self, now: Time, end: Time) -> Result<(), Box<Diagnostic>> {
        let pages = self.queue.take_before(end);
        let tickets = sort(&pages, now, self.lps.len());
        let mut failure: Option<(Key, Box<Diagnostic>)> = None;
        // What the LP whose turn it is has scheduled for itself within the stretch.
        let (mut own, mut place) = (BinaryHeap::<Earliest<M::Event>>::new(), 0);
        let (mut put_off, mut streak) = (BinaryHeap::new(), 0);
        loop {
            if place == tickets.len() {
                own.append(&mut put_off);
            }
            let next = tickets.get(place).map(|&(_, next)| next);
            let is_first =
                |own: &Envelope<_>| next.is_none_or(|next| next.to != own.to || compare(own, next).is_lt());
            let scheduled =
                own.peek_mut().filter(|first| is_first(&first.0)).map(|first| PeekMut::pop(first).0);
            let Some(envelope) = scheduled.as_ref().or(next) else { break };
            place += usize::from(scheduled.is_none());
            streak = if scheduled.is_some() { streak + 1 } else { 0 };
            if streak > MOST_OWN && place < tickets.len() {
                let rest = tickets[place..].iter().map(|&(_, it)| it).take_while(|it| it.to == envelope.to);
                place += rest.clone().count();
                put_off.extend(rest.chain([envelope]).copied().map(Earliest).chain(own.drain()));
                continue;
            }
            self.fetch_for(&tickets[place..]);
            if failure.as_ref().is_some_and(|&(key, _)| key <= envelope.key) {
                continue;
            }
            if let Err(diagnostic) = self.happen(envelope, Process::handle) {
                failure = Some((envelope.key, diagnostic));
                self.effects.clear();
            }
            self.apply_effects(|queue, sent| match sent.key.time() < end {
                true => {
                    assert!(sent.to == envelope.to, "an event has beaten the least delay");
                    own.push(Earliest(*sent));
                }
                false => queue.push(*sent),
            });
        }
        self.queue.recycle(pages);
        failure.map_or(Ok(()), |(_, diagnostic)| Err(diagnostic))
    }

    /// For speed only.
    #[inline(always)]
    fn fetch_for(&self, coming: &[Ticket<M::Event>]) {
        let Some((_, farthest)) = coming.get(3 * AHEAD) else { return };
        let [(_, far), (_, near)] = [coming[2 * AHEAD], coming[AHEAD]];
        prefetch_one(*farthest);
        prefetch_one(self.lookaheads.neighbours_of(far.to));
        match far.event.as_credit() {
            Some(_) => fetch_head(far.to, &self.lps, 0),
            None => fetch_lp(far.to, &self.lps, 0),
        }
        if near.event.as_credit().is_none() || self.model.is_switch(near.to) {
            anticipate(self.model, (near.to, &near.event), &self.lps, 0);
        }
    }
}

/// Puts events that are due from `now` on in the order of their LPs, and each LP's in the order of their keys.
fn sort<E: Event>(pages: &[Vec<Envelope<E>>], now: Time, lps: usize) -> Vec<Ticket<'_, E>> {
    let mut unsorted = Vec::with_capacity(pages.iter().map(Vec::len).sum());
    for page in pages {
        unsorted.extend(page.iter().map(|it| ((it.to, (it.key.time() - now).0 as u32), it)));
    }
    let bins = (unsorted.len() / 4).clamp(1, BINS);
    let shift = lps.div_ceil(bins).next_power_of_two().ilog2();
    let bin = |&((lp, _), _): &Ticket<E>| lp.index() >> shift;
    let mut ends = vec![0; bins];
    unsorted.iter().for_each(|ticket| ends[bin(ticket)] += 1);
    ends.iter_mut().fold(0, |before, count| before + std::mem::replace(count, before));
    let mut tickets = unsorted.clone();
    for ticket in unsorted {
        let end = &mut ends[bin(&ticket)];
        (tickets[*end], *end) = (ticket, *end + 1);
    }
    let mut start = 0;
    for end in ends {
        tickets[start..end].sort_unstable_by_key(|&((lp, time), _)| u64::from(lp.0) << 32 | u64::from(time));
        start = end;
    }
    for tied in tickets.chunk_by_mut(|(a, _), (b, _)| a == b) {
        tied.sort_unstable_by(|(_, one), (_, other)| compare(one, other));
    }
    tickets
}
