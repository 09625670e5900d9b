//! Global virtual time: the key below which nothing can be rolled back any more.
//!
//! GVT is found in *rounds*, which never stop a worker from running events. In each round, every
//! worker sends a [`Report`] down the same first-in, first-out routes as its events. A report's floor
//! is the least of the worker's pending events and of all that it sent since its last report.
//!
//! A worker reports again only after it has taken in everything that was sent before the others' last
//! reports. So every message is counted by its sender in one round and by its receiver in the next,
//! and what is sent later can only come from an event at or above the least floor. One exchange a round
//! is enough: there are no acknowledgements and no counts of messages.
//!
//! Rounds run at two speeds. A host's workers hold fast ones in shared memory. Its [`Gateway`] joins
//! them like one more worker, and stands for the host in the slow rounds between hosts.
//!
//! # Replacing the algorithm
//!
//! It is all in this folder: a worker's side in `member`, a host's in `gateway` and `grid`, and here the
//! reports and how they merge. `course` says what GVT means for the run, however it was found.
//!
//! A worker tells its `Member` of all that it sends, and has it complete each report. The runtime carries
//! reports as [words](Report::to_words). Both read a [`Round`] only for [`Report::gvt`], `last_real` and
//! the counts, so a report can be given more to carry. An algorithm that counts what is received needs one
//! call more, in [`Worker::handle_batch`](crate::worker::Worker::handle_batch).
//!
//! # What the runtime must do
//!
//! 1. Deliver batches between two ports in order.
//! 2. Pass on a report only once the batches handed over before it are in their receivers' queues.
//! 3. Hand a port everything in its queue before it hands it the finished [`Round`]. What came
//!    after the round closed may wait: others can refill a queue for as long as GVT stands still.

mod course;
mod gateway;
mod grid;
mod member;

pub(crate) use course::{Course, Decision};
pub use gateway::Gateway;
pub use grid::Grid;
pub(crate) use member::Member;
use serde::{Deserialize, Serialize};
use warpsim_model::{Key, Time};

/// What some workers have to say in a round. Reports merge in any order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// The earliest event that is pending, or was sent or cancelled since the last report.
    pub floor: Key,
    /// The earliest of those that went to another host.
    pub exported: Key,
    /// The earliest event at which an LP is suspended. It is kept apart from the floor, which must be
    /// able to pass it.
    pub trigger: Key,
    /// The latest real event that is known to belong to the run.
    pub last_real: Key,
    /// Whether someone asked for a checkpoint.
    pub wants_cut: bool,
    /// Events committed so far, those of earlier epochs included.
    pub committed: u64,
    /// Events run so far in this epoch.
    pub processed: u64,
    /// Events undone so far in this epoch.
    pub rolled_back: u64,
}

impl Report {
    /// The report of nobody.
    pub const EMPTY: Report = Report {
        floor: Key::MAX,
        exported: Key::MAX,
        trigger: Key::MAX,
        last_real: Key::ZERO,
        wants_cut: false,
        committed: 0,
        processed: 0,
        rolled_back: 0,
    };

    /// The report of both.
    #[must_use]
    pub fn merge(self, other: Report) -> Report {
        Report {
            floor: self.floor.min(other.floor),
            exported: self.exported.min(other.exported),
            trigger: self.trigger.min(other.trigger),
            last_real: self.last_real.max(other.last_real),
            wants_cut: self.wants_cut || other.wants_cut,
            committed: self.committed.wrapping_add(other.committed),
            processed: self.processed.wrapping_add(other.processed),
            rolled_back: self.rolled_back.wrapping_add(other.rolled_back),
        }
    }

    /// Nothing below this key can be run, undone or woken any more by those who reported.
    pub fn gvt(&self) -> Key {
        self.floor.min(self.trigger)
    }

    /// How many words a report takes in shared memory.
    pub const WORDS: usize = 12;

    /// The report as words.
    #[inline]
    pub fn to_words(self) -> [u64; Self::WORDS] {
        let Self { floor, exported, trigger, last_real, wants_cut, committed, processed, rolled_back } = self;
        let mut words = [0; Self::WORDS];
        let (keys, rest) = words.split_at_mut(8);
        keys.copy_from_slice([floor, exported, trigger, last_real].map(Key::to_plain).as_flattened());
        rest.copy_from_slice(&[wants_cut.into(), committed, processed, rolled_back]);
        words
    }

    /// The inverse of [`Self::to_words`].
    #[inline]
    pub fn from_words(words: [u64; Self::WORDS]) -> Self {
        let [keys @ .., wants_cut, committed, processed, rolled_back] = words;
        let [floor, exported, trigger, last_real] =
            std::array::from_fn(|i| Key::from_plain(keys.as_chunks().0[i]));
        Self {
            floor,
            exported,
            trigger,
            last_real,
            wants_cut: wants_cut != 0,
            committed,
            processed,
            rolled_back,
        }
    }
}

/// The result of a round within one host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Round {
    /// The reports of the host's workers and gateway.
    pub host: Report,
    /// The reports of the whole run, if a round between hosts has finished since the last.
    pub run: Option<Report>,
}

impl Round {
    /// Closes a round, given the gateway's part in it unless this host is the only one.
    pub fn close(workers: impl Iterator<Item = Report>, gateway: Option<Round>) -> Round {
        let workers = workers.fold(Report::EMPTY, Report::merge);
        match gateway {
            Some(gateway) => Round { host: workers.merge(gateway.host), run: gateway.run },
            None => Round { host: workers, run: Some(workers) },
        }
    }
}

/// The earliest key that an event at or after `gvt` can send across a seam.
pub(crate) fn horizon(gvt: Key, lookahead: Time) -> Key {
    gvt.next().max(Key::at(gvt.time().saturating_add(lookahead)))
}

#[cfg(test)]
mod tests {
    use warpsim_model::mix;

    use super::*;

    #[test]
    fn every_part_of_a_report_comes_back_from_its_words() {
        let key = |i| Key::from_bits(u128::from(mix(i)) << 64 | u128::from(mix(!i)));
        let [floor, exported, trigger, last_real] = [1, 2, 3, 4].map(key);
        let report = Report {
            floor,
            exported,
            trigger,
            last_real,
            wants_cut: true,
            committed: 5,
            processed: 6,
            rolled_back: 7,
        };
        for report in [report, Report::EMPTY] {
            assert_eq!(Report::from_words(report.to_words()), report);
        }
    }
}
