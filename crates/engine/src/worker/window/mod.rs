//! Storm control: how far past the safe horizon events may run.
//!
//! A narrow window wastes time in waiting for rounds, and a wide one in running events that are undone. So an open
//! window widens while GVT keeps up with it and the workers lose more by waiting than by rollbacks, and narrows
//! otherwise. Whether it is open at all is decided by timed [trials].
//!
//! It goes by the reports of the whole run alone. All hosts see the same ones, and so choose the same widths.

mod period;
#[cfg(test)]
mod tests;
mod trials;

use period::{Period, RECENT};
use trials::Trials;
use warpsim_model::Time;
use warpsim_model::kernel::Key;

use crate::gvt::{Report, horizon};
use crate::round::options::{Optimism, Tuning};

/// The factor by which the width changes in a round.
const STEP: f64 = 1.25;
/// Rounds in which each worker commits so many events are long enough to hide any exchange. Longer ones only need more memory.
const LONG_ROUND: f64 = 16_384.0;
/// With no window, a run is in a storm while more than one in so many of its events have been undone, beyond as
/// many rounds' worth of speculation. A small run is thus never held back.
const STORM: u64 = 16;
/// The same within a fixed window, which may well have been chosen for more rollbacks than that.
const STORM_IN_A_WINDOW: u64 = 4;

/// A move of GVT counts only up to so many times what the round could run. The rest is a gap in the traffic, which is
/// skipped at no cost whatever the window.
const GAP: f64 = 2.0;
/// A round that undoes more than it commits, and so many events for each worker, has run into a burst.
const BURST: f64 = 1024.0;

/// How much speculation is worth risking to save a round.
#[derive(Clone, Copy)]
struct Boldness {
    /// The most strides of GVT that the width may be. The rest would only be far ahead of whoever holds GVT back.
    strides: f64,
    /// The events that may be undone for each that is committed, if workers wait for as long as they work.
    undone: f64,
    /// So few never narrow the window, however little the workers wait.
    calm: f64,
}

/// On a lone host, workers mostly wait for each other, and rollbacks make that worse. Between hosts they wait for the
/// network, and that time is there to be used.
const ALONE: Boldness = Boldness { strides: 2.5, undone: 1.0 / 128.0, calm: 1.0 / 256.0 };
const AMONG_HOSTS: Boldness = Boldness { strides: 10.0, undone: 1.0 / 3.0, calm: 1.0 / 64.0 };

pub(super) struct Window {
    optimism: Optimism,
    trials: Trials,
    boldness: Boldness,
    /// The most that a worker speculates in one of its host's rounds.
    speculation: u64,
    /// In picoseconds.
    width: f64,
    gvt: f64,
    last_move: f64,
    /// The run's totals, and the sum of its rounds, in which older ones count for less.
    totals: Period,
    recent: Period,
}

impl Window {
    pub fn new(optimism: Optimism, tuning: &Tuning, has_peers: bool) -> Self {
        let boldness = if has_peers { AMONG_HOSTS } else { ALONE };
        let trials = Trials::new(tuning, has_peers);
        Self {
            optimism,
            trials,
            boldness,
            speculation: tuning.speculation as u64,
            width: 0.0,
            gvt: 0.0,
            last_move: 0.0,
            totals: Period::default(),
            recent: Period::default(),
        }
    }

    /// Whether it needs the reports' [pace](crate::gvt::Pace).
    pub fn is_adaptive(&self) -> bool {
        self.optimism == Optimism::Auto
    }

    /// Whether it lets blocks speculate, if it is adaptive.
    pub fn is_open(&self) -> bool {
        self.trials.is_open
    }

    pub fn is_unbounded(&self) -> bool {
        self.optimism == Optimism::Unbounded
    }

    /// No event at or after this key may run, even if it is safe.
    pub fn ceiling(&self, gvt: Key) -> Key {
        match self.optimism {
            Optimism::Within(span) => horizon(gvt, span),
            _ => Key::MAX,
        }
    }

    /// No event at or after this key may run on speculation. No other host can send anything before `safe`.
    pub fn limit(&self, gvt: Key, safe: Key) -> Key {
        match self.optimism {
            Optimism::Auto if self.trials.is_open => {
                Key::at(safe.time().saturating_add(Time(self.width as u64)))
            }
            Optimism::Auto | Optimism::None => Key::ZERO,
            Optimism::Unbounded | Optimism::Within(_) => self.ceiling(gvt),
        }
    }

    /// Whether speculation must be rationed, because nothing else stops a storm of rollbacks.
    pub fn is_storm(&self, run: &Report) -> bool {
        let harmless = STORM * self.speculation * u64::from(run.pace.workers);
        let one_in = match self.optimism {
            Optimism::Unbounded => STORM,
            Optimism::Within(_) => STORM_IN_A_WINDOW,
            Optimism::Auto | Optimism::None => return false,
        };
        run.rolled_back > run.processed / one_in + harmless
    }

    /// Takes the report of a round of GVT, whose safe events covered `span`. One that is not `is_routine`, such as a
    /// checkpoint's, says nothing of the width.
    #[inline]
    pub fn adapt(&mut self, run: &Report, span: Time, is_routine: bool) {
        let mut now = self.totals.up_to(run);
        let moved = now.advance - std::mem::replace(&mut self.gvt, now.advance);
        now.advance = self.totals.advance
            + moved.min(GAP * (span.0 as f64 + if self.is_open() { self.width } else { 0.0 }));
        let round = now.since(std::mem::replace(&mut self.totals, now));
        // The first round's totals include those of earlier epochs.
        if is_routine && now.rounds > 1.0 {
            self.recent = round.add_weighted(self.recent, 1.0 - 1.0 / RECENT);
        }
        let was_open = self.trials.is_open;
        self.trials.note_round(now, self.width, is_routine);
        // A round commits what GVT moved past in the one before.
        let moved = std::mem::replace(&mut self.last_move, round.advance).max(round.advance);
        if was_open {
            self.trials.shut_in_a_burst(now, round.busiest * (span.0 as f64 / moved.max(1.0)).min(1.0));
        }
        if was_open && round.rolled_back > round.committed.max(BURST) {
            self.width = (self.width / STEP).min(round.advance).max(1.0);
        } else if was_open {
            self.width = if self.is_too_narrow() { self.width * STEP } else { (self.width / STEP).max(1.0) };
        } else if self.trials.is_open {
            self.width = self.width.max(self.boldness.strides / 3.0 * self.recent.stride()).max(1.0);
        }
    }

    fn is_too_narrow(&self) -> bool {
        let Period { rounds, time, waited, committed, rolled_back, .. } = self.recent;
        let tolerated = (self.boldness.undone * waited / (time - waited).max(1.0)).max(self.boldness.calm);
        rolled_back <= tolerated * committed
            && committed < LONG_ROUND * rounds
            && self.width < self.boldness.strides * self.recent.stride()
    }
}
