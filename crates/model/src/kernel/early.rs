//! The credits that are due in a quantum. They are counted before it runs, and in no order.

use std::cell::Cell;
use std::hint::select_unpredictable;

use super::{LazyKey, Narrow, Refund};
use crate::credits::Mark;
use crate::{Key, Time};

/// A port has room for so many marks, which last a block for months. They begin again after a checkpoint is loaded.
const MARKS: u64 = u64::MAX >> u16::BITS;

/// Each credit has a *mark*, which no earlier credit for its LP has had. A port's [`Credits`](crate::Credits) keep the mark
/// of the last that was counted for them, and so need no clearing when the quantum ends.
#[derive(Default)]
pub struct EarlyCredits {
    /// The credits.
    pub refunds: Vec<Refund>,
    /// Their base.
    pub base: Time,
    /// For each credit, what its port had for a mark before it.
    previous: Vec<Mark>,
    /// By *place*, which is one more than a credit's index. Both lists may be longer than they need be.
    readings: Vec<Cell<Reading>>,
    /// The mark before the first credit's. Whoever counts credits for other LPs must set it to at least their last.
    pub zero: u64,
    /// The ports that any of them has been counted for have marks above this.
    pub(crate) stale: Mark,
    /// How many quanta have ended.
    quanta: u64,
    /// Those that were taken back, to happen in their turn like any other event.
    pub recalled: Vec<Refund>,
}

/// What was not yet due when a port was last read. Adaptive routing reads each port many times in a quantum.
#[derive(Clone, Copy, Default)]
struct Reading {
    /// How many quanta had ended by then.
    quantum: u64,
    pending: Pending,
}

/// The sum of a port's credits that were counted early and are not yet due, and when the first of them is.
#[derive(Clone, Copy, Default)]
pub(crate) struct Pending {
    pub sum: u32,
    pub until: Time,
}

impl Pending {
    const NONE: Self = Self { sum: 0, until: Time::MAX };
}

impl EarlyCredits {
    /// Begins to count the refunds.
    #[inline]
    pub fn counter(&mut self) -> (&[Refund], Counter<'_>) {
        assert!(self.zero + (self.refunds.len() as u64) < MARKS, "a block has had 2⁴⁸ credits in one epoch");
        if self.previous.len() < self.refunds.len() {
            self.previous.resize(self.refunds.len(), Mark::NONE);
            self.readings.resize_with(self.refunds.len() + 1, Cell::default);
        }
        self.stale = Mark::highest(self.zero);
        (&self.refunds, Counter { previous: &mut self.previous, stale: self.stale })
    }

    /// Whether a mark is that of one of these credits.
    #[inline(always)]
    pub(crate) fn has(&self, mark: u64) -> bool {
        mark.wrapping_sub(self.zero + 1) < self.refunds.len() as u64
    }

    /// The credits that were counted for the port that [has](Self::has) this mark.
    #[inline(always)]
    fn counted(&self, mark: u64) -> impl Iterator<Item = &Refund> {
        let mut place = (mark - self.zero) as usize;
        std::iter::from_fn(move || {
            let refund = self.refunds.get(place.wrapping_sub(1))?;
            place = self.previous[place - 1].number().saturating_sub(self.zero) as usize;
            Some(refund)
        })
    }

    /// Those of them that come after the event at `now`.
    #[inline]
    pub(crate) fn after(&self, mark: u64, now: Key) -> impl Iterator<Item = &Refund> {
        self.counted(mark).filter(move |refund| refund.is_from(now.next(), self.base))
    }

    /// What those come to. A port is read in the order of its LP's events.
    #[inline(always)]
    pub(crate) fn pending(&self, mark: u64, now: &LazyKey) -> Pending {
        let reading = &self.readings[(mark - self.zero) as usize];
        match reading.get() {
            Reading { quantum, pending } if (quantum == self.quanta) & (now.time < pending.until) => pending,
            _ => self.read_afresh(mark, now, reading),
        }
    }

    #[inline(never)]
    fn read_afresh(&self, mark: u64, now: &LazyKey, reading: &Cell<Reading>) -> Pending {
        let (next, mut pending) = (now.key().next(), Pending::NONE);
        for refund in self.counted(mark) {
            let is_pending = refund.is_from(next, self.base);
            pending.sum =
                pending.sum.wrapping_add(select_unpredictable(is_pending, refund.credit().amount(), 0));
            let due = select_unpredictable(is_pending, refund.address().time(self.base), Time::MAX);
            pending.until = pending.until.min(due);
        }
        reading.set(Reading { quantum: self.quanta, pending });
        pending
    }

    /// Ends the quantum.
    #[inline]
    pub fn clear(&mut self) {
        self.zero += self.refunds.len() as u64;
        self.refunds.clear();
        (self.stale, self.quanta) = (Mark::AWAITED, self.quanta + 1);
    }
}

/// Gives out the marks of a quantum's credits.
pub struct Counter<'a> {
    pub(crate) previous: &'a mut [Mark],
    pub(crate) stale: Mark,
}

impl Counter<'_> {
    /// The same counter, which the compiler knows to have room for this many credits.
    #[inline(always)]
    pub fn for_so_many(&mut self, credits: usize) -> Counter<'_> {
        Counter { previous: &mut self.previous[..credits], stale: self.stale }
    }
}
