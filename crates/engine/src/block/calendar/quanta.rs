//! Taking events out of a calendar by the [quantum](crate::block::quantum): a bucket as it is, or its first part.

use warpsim_model::kernel::{Buckets, Contents, Item, Key, Narrow, Places, Quantum, Spacing, list_of};
use warpsim_model::{Event, Time};

use super::Calendar;

/// Quanta take part of one bucket so often at most. After that it is quicker to open it.
const MOST_CUTS: u32 = 4;

/// What [`Calendar::begin_quantum`] found.
#[derive(Clone, Copy)]
pub(crate) enum Taken {
    /// All the events before this key, which are of one bucket.
    Quantum(Key),
    /// No event is due.
    Nothing,
    /// The next events must be taken one by one.
    Open,
}

impl<E: Event> Calendar<E> {
    /// Whether a bucket's switches can all run before its other LPs.
    #[inline]
    pub fn is_staged(&self) -> bool {
        self.spacing.length() <= self.least_delay
    }

    /// Moves the ring on to the first bucket that has anything before `horizon`, in a round whose safe events
    /// end at `round_end`.
    #[inline]
    pub fn begin_quantum(&mut self, horizon: Key, round_end: Time) -> Taken {
        if !self.current.is_empty() || self.cuts >= MOST_CUTS {
            return Taken::Open;
        }
        self.tune_if_due();
        let first =
            self.first_filed().map_or(Key::MAX, |bucket| self.start_of(bucket)).min(self.first_outlier);
        if first >= horizon {
            return Taken::Nothing;
        } else if first.time() < self.base {
            return Taken::Open;
        }
        let (bucket, before) = (self.bucket_of(first), self.next_bucket);
        if first == self.first_outlier {
            self.move_to(bucket);
        } else {
            (self.next_bucket, self.base) = (bucket, first.time());
        }
        self.end = self.spacing.end_after(self.base);
        let limit = Key::at(self.end).min(horizon);
        self.cuts = if bucket == before && limit.time() < self.end { self.cuts + 1 } else { 0 };
        // Rounds this short would cut the bucket too often.
        let stride = round_end.saturating_sub(self.horizon).0;
        if limit.time() < self.end
            && stride > 0
            && stride < self.spacing.length().0 / u64::from(2 * MOST_CUTS)
        {
            self.cuts = MOST_CUTS;
            return Taken::Open;
        }
        while self.first_outlier < limit {
            let outlier = self.remove_outlier(self.first_outlier);
            self.file(outlier.as_slice());
        }
        self.now = self.base.0.midpoint(limit.time().0);
        Taken::Quantum(limit)
    }

    /// Adds what the first bucket has before `limit` for a stage to what is `due`, in no order.
    #[inline(always)]
    pub fn take_due(&mut self, stage: usize, limit: Key, due: &mut Contents<E>) {
        let list = list_of(self.next_bucket, stage);
        if !self.buckets.is_occupied(list) {
            return;
        }
        if limit.time() < self.end {
            self.take_part(list, limit, due);
        } else {
            self.take_whole(list, due);
        }
    }

    #[inline(never)]
    fn take_whole(&mut self, list: usize, due: &mut Contents<E>) {
        self.buckets.take(list, due);
    }

    #[inline(never)]
    fn take_part(&mut self, list: usize, limit: Key, due: &mut Contents<E>) {
        let (base, buckets) = (self.base, &mut self.buckets);
        let before = [due.events.len(), due.arrivals.len(), due.refunds.len()];
        buckets.take(list, due);
        keep_due((&mut due.events, before[0]), |event| event.key < limit, buckets, list);
        keep_due((&mut due.arrivals, before[1]), |item| !item.is_from(limit, base), buckets, list);
        keep_due((&mut due.refunds, before[2]), |item| !item.is_from(limit, base), buckets, list);
    }

    /// Takes back what was [due](Self::take_due), to be taken one by one. That ends the quantum.
    pub fn put_back(&mut self, due: &mut Contents<E>) {
        self.file_all(self.base(), due);
        self.cuts = MOST_CUTS;
    }

    /// Ends the quantum, once all before its `limit` has been taken.
    #[inline]
    pub fn end_quantum(&mut self, limit: Key) {
        if limit.time() == self.end {
            (self.next_bucket, self.base) = (self.next_bucket + 1, self.end);
        }
    }

    /// Lends the buckets to the quantum, or takes them back. Returns when the ring ends.
    #[inline]
    pub fn swap_buckets(&mut self, quantum: &mut Quantum<E>) -> Time {
        std::mem::swap(&mut self.buckets, &mut quantum.buckets);
        self.end_of_ring()
    }

    /// Whether the quantum that has given them back has sent anything that it did not file.
    #[inline]
    pub fn has_unfiled(&self) -> bool {
        self.buckets.has_unfiled()
    }

    /// For taking that.
    #[inline]
    pub fn buckets_mut(&mut self) -> &mut Buckets<E> {
        &mut self.buckets
    }

    /// The base of the narrow events of the first bucket.
    #[inline]
    pub fn base(&self) -> Time {
        self.base
    }

    /// That of its buckets.
    #[inline]
    pub fn spacing(&self) -> Spacing {
        self.spacing
    }

    /// What moves a time within a bucket to the top of a word.
    #[inline]
    pub fn time_scale(&self) -> u64 {
        self.time_scale
    }

    /// Those of the block's LPs.
    #[inline]
    pub fn places(&self) -> &Places {
        &self.places
    }
}

/// Puts the items from `start` on that are not due back in their `list`.
#[inline]
fn keep_due<E: Copy, T: Item<E>>(
    (taken, start): (&mut Vec<T>, usize),
    is_due: impl Fn(&T) -> bool,
    buckets: &mut Buckets<E>,
    list: usize,
) {
    if start == taken.len() {
        return;
    }
    // Those that are due gather at the front, with no branch for each.
    let mut due = start;
    for place in start..taken.len() {
        let stays = is_due(&taken[place]);
        taken.swap(due, place);
        due += usize::from(stays);
    }
    taken[due..].iter().for_each(|&item| buckets.push(list, || item));
    taken.truncate(due);
}
