//! What workers and hosts tell each other in a round of GVT.

use serde::{Deserialize, Serialize};
use warpsim_model::Time;
use warpsim_model::kernel::Key;

/// What some workers have to say in a round. Reports merge in any order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// The local virtual time of those who report: the earliest event that is pending, or event or anti-message that
    /// may still be in flight.
    pub floor: Key,
    /// The earliest event or anti-message that was sent to another host since the last report.
    pub exported: Key,
    /// The earliest event at which an LP is suspended. It is kept apart from the floor, which must be
    /// able to pass it.
    pub trigger: Key,
    /// The latest real event that is known to belong to the run.
    pub last_real: Key,
    /// At the end of a cautious run: the LPs below this one have been finished, and none has failed.
    pub finished: u32,
    /// Whether someone asked for a checkpoint.
    pub wants_cut: bool,
    /// Events committed so far, those of earlier epochs included.
    pub committed: u64,
    /// Events run so far in this epoch.
    pub processed: u64,
    /// Events undone so far in this epoch.
    pub rolled_back: u64,
    /// The bytes of the frames that have been sent so far in this epoch.
    pub frame_bytes: u64,
    /// How much wall time this epoch has taken, and how much of it went on waiting.
    pub pace: Pace,
    /// What bears on long windows.
    pub window: WindowReport,
}

impl Report {
    /// The report that changes nothing when it is merged with another.
    pub const EMPTY: Report = Report {
        floor: Key::MAX,
        exported: Key::MAX,
        trigger: Key::MAX,
        last_real: Key::ZERO,
        finished: 0,
        wants_cut: false,
        committed: 0,
        processed: 0,
        rolled_back: 0,
        frame_bytes: 0,
        pace: Pace { workers: 0, elapsed: 0, waited: 0, busiest: 0, rests_until: 0 },
        window: WindowReport::EMPTY,
    };

    /// Combines two reports.
    #[must_use]
    #[inline]
    pub fn merge(self, other: Report) -> Report {
        Report {
            floor: self.floor.min(other.floor),
            exported: self.exported.min(other.exported),
            trigger: self.trigger.min(other.trigger),
            last_real: self.last_real.max(other.last_real),
            finished: self.finished.max(other.finished),
            wants_cut: self.wants_cut || other.wants_cut,
            committed: self.committed.wrapping_add(other.committed),
            processed: self.processed.wrapping_add(other.processed),
            rolled_back: self.rolled_back.wrapping_add(other.rolled_back),
            frame_bytes: self.frame_bytes.wrapping_add(other.frame_bytes),
            pace: self.pace.merge(other.pace),
            window: self.window.merge(other.window),
        }
    }

    /// Nothing below this key can be run, undone or woken any more by those who reported.
    pub fn gvt(&self) -> Key {
        self.floor.min(self.trigger)
    }
}

/// How some hosts have spent this epoch so far. It steers the window and the stride, and can't change a result.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pace {
    /// How many workers they have.
    pub workers: u32,
    /// The nanoseconds since the first of them began.
    pub elapsed: u64,
    /// The nanoseconds that their workers have waited, added up.
    pub waited: u64,
    /// The events that the busiest worker of each of a host's rounds has committed, added up since the last GVT.
    pub busiest: u64,
    /// Nobody is to guess until `elapsed` has reached this, because guesses have overrun their budget. A worker counts it
    /// from its own report.
    pub rests_until: u64,
}

impl Pace {
    #[inline]
    pub(crate) fn is_resting(&self) -> bool {
        self.elapsed < self.rests_until
    }

    #[inline]
    fn merge(self, other: Self) -> Self {
        Self {
            workers: self.workers.saturating_add(other.workers),
            elapsed: self.elapsed.max(other.elapsed),
            waited: self.waited.saturating_add(other.waited),
            busiest: self.busiest.max(other.busiest),
            rests_until: self.rests_until.max(other.rests_until),
        }
    }
}

/// What some workers have done in this round of GVT. It decides whether a long window is kept, and whether one opens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WindowReport {
    /// All events that they have run in a long window are before this.
    pub front: Key,
    /// Whether any of them has speculation left, may send more before the next GVT, or has blocks to cut afresh.
    pub is_restless: bool,
    /// The least time by which an event that crossed was ahead of its sender.
    pub notice: Time,
    /// About how many plain rounds the window stands for.
    pub rounds: u64,
    /// The events of the busiest worker.
    pub work: u64,
    /// The most that a worker has spent on saving blocks, in events.
    pub saving: u64,
}

impl WindowReport {
    /// The report that changes nothing when it is merged with another.
    pub const EMPTY: Self =
        Self { front: Key::ZERO, is_restless: false, notice: Time::MAX, rounds: 0, work: 0, saving: 0 };

    #[inline]
    pub(crate) fn merge(self, other: Self) -> Self {
        Self {
            front: self.front.max(other.front),
            is_restless: self.is_restless || other.is_restless,
            notice: self.notice.min(other.notice),
            rounds: self.rounds.max(other.rounds),
            work: self.work.max(other.work),
            saving: self.saving.max(other.saving),
        }
    }

    /// Takes note of an event that was sent before one key and is `due` at another, unless that is [`Key::MAX`].
    #[inline]
    pub(crate) fn note_crossing(&mut self, sent_before: Key, due: Key) {
        if due < Key::MAX {
            self.notice = self.notice.min(due.time().saturating_sub(sent_before.time()));
        }
    }
}

/// The earliest key that an event at or after `gvt` can send across a seam.
pub(crate) fn horizon(gvt: Key, lookahead: Time) -> Key {
    gvt.next().max(Key::at(gvt.time().saturating_add(lookahead)))
}
