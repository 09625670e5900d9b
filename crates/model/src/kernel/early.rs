//! The credits that are due in a quantum. They are counted before it runs, and in no order.

use std::cell::Cell;
use std::hint::select_unpredictable;

use super::{LazyKey, Narrow, Refund};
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
    /// For each credit, the *place* of the one before it at its port: one more than its index, or else zero.
    previous: Vec<u32>,
    /// By place. Both lists may be longer than they need be.
    readings: Vec<Cell<Reading>>,
    /// The mark before the first credit's. Whoever counts credits for other LPs must set it to at least their last.
    pub zero: u64,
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
            self.previous.resize(self.refunds.len(), 0);
            self.readings.resize_with(self.refunds.len() + 1, Cell::default);
        }
        (&self.refunds, Counter { previous: &mut self.previous, zero: self.zero })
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
            place = self.previous[place - 1] as usize;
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
        self.quanta += 1;
    }
}

/// Gives out the marks of a quantum's credits.
pub struct Counter<'a> {
    previous: &'a mut [u32],
    zero: u64,
}

impl Counter<'_> {
    /// The same counter, which the compiler knows to have room for this many credits.
    #[inline(always)]
    pub fn for_so_many(&mut self, credits: usize) -> Counter<'_> {
        Counter { previous: &mut self.previous[..credits], zero: self.zero }
    }

    /// The place of the credit that has this mark, or zero if that is of an earlier quantum.
    #[inline(always)]
    pub(crate) fn place_of(&self, mark: u64) -> u32 {
        select_unpredictable(mark > self.zero, mark.wrapping_sub(self.zero) as u32, 0)
    }

    /// Notes that the `nth` credit has been counted for the port of that at the `previous` place, and returns its mark.
    #[inline(always)]
    pub(crate) fn note(&mut self, nth: usize, previous: u32) -> u64 {
        self.previous[nth] = previous;
        self.zero + nth as u64 + 1
    }
}
