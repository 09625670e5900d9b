//! Things that are counted before they happen, which a partial result must take back.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Sealed, Statistics};
use crate::Time;

/// How many things are due at each time. It keeps only those that were still to come when the latest was recorded. So it stays
/// small, and has all that lie past the time at which a run [has stopped](crate::Output::stopped_at).
#[derive(Default, Serialize, Deserialize)]
pub struct Upcoming {
    now: Time,
    counts: BTreeMap<Time, u64>,
}

impl Upcoming {
    /// Notes `now` that something is `due` at some time.
    pub fn record(&mut self, now: Time, due: Time) {
        if due > now {
            *self.counts.entry(due).or_default() += 1;
            self.advance(now);
        }
    }

    fn advance(&mut self, now: Time) {
        self.now = self.now.max(now);
        while let Some(past) = self.counts.first_entry().filter(|first| *first.key() <= self.now) {
            past.remove();
        }
    }
}

impl Sealed for Upcoming {}

impl Statistics for Upcoming {
    type Total = BTreeMap<Time, u64>;

    fn merge(&mut self, other: Self) {
        other.counts.into_iter().for_each(|(due, count)| *self.counts.entry(due).or_default() += count);
        self.advance(other.now);
    }

    fn total(self) -> Self::Total {
        self.counts
    }
}
