//! The credits that are due in a quantum. They are counted before it runs, and in no order.

use std::cell::Cell;
use std::hint::select_unpredictable;

use super::{LazyKey, Narrow, Refund};
use crate::{Key, Time};

/// Each credit has a *mark*, which no other credit of the epoch has. A port's [`Credits`](crate::Credits) keep the mark
/// of the last that was counted for them, and so need no clearing when the quantum ends.
pub struct EarlyCredits {
    /// The credits.
    pub refunds: Vec<Refund>,
    /// Their base.
    pub base: Time,
    /// For the mark `zero` and then for each credit.
    entries: Vec<Entry>,
    /// For each of those entries, and some more.
    readings: Vec<Cell<Reading>>,
    /// The mark before the first credit's, which stands for none.
    zero: u64,
    /// Those that were taken back, to happen in their turn like any other event.
    pub recalled: Vec<Refund>,
}

/// What a port had been given early, once a credit was counted.
#[derive(Clone, Copy, Default)]
struct Entry {
    /// The place of the entry of its credit before that one, or zero.
    previous: u32,
    sum: u32,
}

/// What was not yet due when a port was last read. Adaptive routing reads each port many times in a quantum.
#[derive(Clone, Copy, Default)]
struct Reading {
    /// The `zero` of the quantum that it is of.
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

impl Default for EarlyCredits {
    fn default() -> Self {
        Self::with_marks_after(0)
    }
}

impl EarlyCredits {
    /// Nobody else may use marks that are a little above `zero`.
    pub fn with_marks_after(zero: u64) -> Self {
        let entries = vec![Entry::default()];
        let readings = vec![Cell::new(Reading { quantum: zero, pending: Pending::NONE })];
        Self { refunds: Vec::new(), base: Time::ZERO, entries, readings, zero, recalled: Vec::new() }
    }

    /// Begins to count the refunds.
    #[inline]
    pub fn counter(&mut self) -> (&[Refund], Counter<'_>) {
        self.entries.resize(1 + self.refunds.len(), Entry::default());
        if self.readings.len() < self.entries.len() {
            self.readings.resize_with(self.entries.len(), Cell::default);
        }
        (&self.refunds, Counter { entries: &mut self.entries, zero: self.zero })
    }

    /// Whether a mark is that of one of these credits.
    #[inline(always)]
    pub(crate) fn has(&self, mark: u64) -> bool {
        mark.wrapping_sub(self.zero + 1) < self.refunds.len() as u64
    }

    /// The sum of the credits that were counted for the port that has this mark.
    #[inline(always)]
    pub(crate) fn sum(&self, mark: u64) -> u32 {
        find(mark, self.zero, &self.entries).1.sum
    }

    /// Those credits.
    #[inline(always)]
    fn counted(&self, mark: u64) -> impl Iterator<Item = &Refund> {
        let mut place = find(mark, self.zero, &self.entries).0;
        std::iter::from_fn(move || {
            let refund = self.refunds.get(place.wrapping_sub(1))?;
            place = self.entries[place].previous as usize;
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
        let reading = &self.readings[find(mark, self.zero, &self.entries).0];
        match reading.get() {
            Reading { quantum, pending } if (quantum == self.zero) & (now.time < pending.until) => pending,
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
        reading.set(Reading { quantum: self.zero, pending });
        pending
    }

    /// Ends the quantum.
    #[inline]
    pub fn clear(&mut self) {
        self.zero += self.refunds.len() as u64;
        self.refunds.clear();
        self.entries.truncate(1);
    }
}

/// Gives out the marks of a quantum's credits.
pub struct Counter<'a> {
    entries: &'a mut [Entry],
    zero: u64,
}

impl Counter<'_> {
    /// The same counter, which the compiler knows to have room for this many credits.
    #[inline(always)]
    pub fn for_so_many(&mut self, credits: usize) -> Counter<'_> {
        Counter { entries: &mut self.entries[..=credits], zero: self.zero }
    }

    /// Notes that the `nth` credit has been counted for a port that had this `mark`, and returns its new one.
    #[inline(always)]
    pub(crate) fn note(&mut self, nth: usize, amount: u32, mark: u64) -> u64 {
        let (previous, Entry { sum, .. }) = find(mark, self.zero, self.entries);
        self.entries[nth + 1] = Entry { previous: previous as u32, sum: sum.saturating_add(amount) };
        self.zero + nth as u64 + 1
    }
}

/// The place of the entry for a mark, and that entry.
#[inline(always)]
#[expect(unsafe_code)]
fn find(mark: u64, zero: u64, entries: &[Entry]) -> (usize, Entry) {
    let place = mark.wrapping_sub(zero);
    let place = select_unpredictable(place < entries.len() as u64, place as usize, 0);
    // SAFETY: there is always an entry for `zero`.
    (place, unsafe { *entries.get_unchecked(place) })
}
