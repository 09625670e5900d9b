//! How a calendar sets the length of its buckets: at first by the model's least delay, and then by a [census](Census).

use std::mem::take;

use warpsim_model::kernel::{Contents, Key, Places, Spacing, lists_of};
use warpsim_model::{Event, Time};

use super::Calendar;
use super::census::Census;
use crate::round::options::Tuning;

impl<E: Event> Calendar<E> {
    /// An empty calendar that is tuned as this one is, for events from `earliest` on.
    pub fn empty_like(&self, earliest: Time) -> Self {
        let now = Time(self.now).min(earliest);
        Self { is_tuned: self.is_tuned, ..Self::spaced(self.spacing, now) }
    }

    /// Tells it of its block's LPs and of the model's least delay, before it is given any event.
    pub fn fit(&mut self, places: Places, least_delay: Time, tuning: &Tuning) {
        (self.places, self.least_delay, self.census) = (places, least_delay, Census::new(tuning.census, 0));
        if !self.is_tuned && least_delay > Time::ZERO {
            self.space(Spacing::new(least_delay.min(tuning.first_bucket)), Time(self.now));
        }
    }

    /// Takes another least delay. Buckets that were as long as the old one follow at once.
    #[inline]
    pub fn prefer(&mut self, least_delay: Time) {
        if least_delay != self.least_delay
            && std::mem::replace(&mut self.least_delay, least_delay) == self.spacing.length()
        {
            self.refile(Spacing::new(least_delay));
        }
    }

    /// Only for a ring that is empty.
    pub(super) fn space(&mut self, spacing: Spacing, now: Time) {
        (self.spacing, self.time_scale, self.now) = (spacing, u64::MAX / spacing.length().0, now.0);
        self.move_to(spacing.bucket_of(now));
    }

    /// Tells the census of an event in the mail that stands for so many.
    #[inline]
    pub(super) fn count_mail(&mut self, Time(time): Time, events: usize) {
        // A block that has run ahead may have to go back, and the ring should still reach them then.
        let from = self.now.min(self.horizon.0);
        self.census.count(time.saturating_sub(from).max(self.least_delay.0), events as u32);
    }

    /// Tells the census of an event that stands for so many. A short delay on a downlink, or before an alarm, `is_harmless`:
    /// it is no reason for shorter buckets.
    #[inline(always)]
    pub fn count_delay(&mut self, Time(time): Time, is_harmless: bool, events: u32) {
        // A straggler's delay says how long buckets should be once the block has gone back.
        let delay = time.checked_sub(self.now).unwrap_or(time.saturating_sub(self.horizon.0));
        self.census.count(delay.max(if is_harmless { self.least_delay.0 } else { 0 }), events);
    }

    #[inline]
    pub(super) fn tune_if_due(&mut self) {
        if self.census.is_complete() {
            self.tune();
        }
    }

    /// Refiles everything if another length of bucket would do better, or if the ring has run ahead of the events.
    #[cold]
    fn tune(&mut self) {
        let pending = self.len();
        let next = self.census.next(pending);
        let census = std::mem::replace(&mut self.census, next);
        let spacing = Spacing::new(census.best_length(self.spacing.length(), self.least_delay, pending));
        let has_run_ahead =
            census.has_many_early() && self.next_bucket > self.spacing.bucket_of(Time(self.now)) + 1;
        self.is_tuned = true;
        if spacing != self.spacing || has_run_ahead {
            self.refile(spacing);
        }
    }

    #[cold]
    fn refile(&mut self, spacing: Spacing) {
        let now = Time(self.now).min(self.earliest().time());
        let (current, outliers) = (take(&mut self.current), take(&mut self.outliers));
        let (mut buckets, held, old_spacing) = (take(&mut self.buckets), self.held(), self.spacing);
        self.first_outlier = Key::MAX;
        self.space(spacing, now);
        // The old room is freed on the way, so that the events are never there twice.
        self.file(&current);
        outliers.into_values().for_each(|envelope| self.file(&[envelope]));
        let contents = &mut Contents::default();
        for bucket in held {
            lists_of(bucket..bucket + 1).for_each(|list| buckets.take(list, contents));
            buckets.trim(0);
            self.file_all(old_spacing.start_of(bucket), contents);
        }
    }
}
