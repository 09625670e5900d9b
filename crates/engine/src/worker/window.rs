//! Storm control: how far a worker may run past what is safe.
//!
//! The window widens while speculation pays and narrows when it does not. It is measured from the safe
//! horizon, which follows GVT, and GVT leaps over idle virtual time.

use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use warpsim_model::{Key, Time};

use super::Tuning;
use crate::gvt::{Report, horizon};

/// How far past GVT a worker may run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Optimism {
    /// As far as pays.
    Auto,
    /// As far as memory allows.
    Unbounded,
    /// This far, safe or not.
    Within(Time),
    /// Only as far as lookahead proves safe, so that no handler ever sees a speculative state.
    None,
}

impl FromStr for Optimism {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text {
            "auto" => Ok(Self::Auto),
            "unbounded" => Ok(Self::Unbounded),
            "none" => Ok(Self::None),
            time => time
                .parse()
                .map(Self::Within)
                .map_err(|error| format!("{error}; or use auto, unbounded or none")),
        }
    }
}

/// Waste and leisure are counted in the time that the very quickest events take, which is about this.
const QUICK_EVENT: Duration = Duration::from_nanos(100);
/// An event that is undone has been run, taken back and cancelled.
const UNDOING: u64 = 4;

pub(super) struct Window {
    optimism: Optimism,
    tuning: Tuning,
    lookahead: Time,
    width: u64,
    /// How far GVT has lately moved in a round.
    stride: u64,
    /// Events run in this round, safe or not, and the time spent waiting.
    events: u64,
    waited: Duration,
    /// How long the worker has lately waited in a round.
    leisure: u64,
    /// Recent speculative events, and recent work on saving and undoing. Both fade by the round.
    done: u64,
    wasted: u64,
    /// The worker ran out of events inside the window in this round.
    was_too_narrow: bool,
    weather: Weather,
    k: [u64; 5],
}

/// How much of the whole run's recent work was undone. All workers see the same.
#[derive(Default)]
struct Weather {
    /// Events processed and rolled back: in all, and lately.
    totals: [u64; 2],
    recent: [u64; 2],
}

impl Weather {
    fn note(&mut self, run: &Report) {
        let totals = [run.processed, run.rolled_back];
        let before = std::mem::replace(&mut self.totals, totals);
        self.recent =
            [0, 1].map(|i| (self.recent[i] / 2).saturating_add(totals[i].saturating_sub(before[i])));
    }

    /// Whether more than one event in so many was undone.
    fn is_worse_than(&self, one_in: u64) -> bool {
        let [processed, rolled_back] = self.recent;
        rolled_back > processed / one_in
    }
}

impl Window {
    pub fn new(optimism: Optimism, tuning: Tuning, lookahead: Time) -> Self {
        let n = |name, default| super::trial::number(name, default) as u64;
        Self {
            optimism,
            tuning,
            lookahead,
            width: 0,
            stride: 0,
            events: 0,
            waited: Duration::ZERO,
            leisure: 0,
            done: 0,
            wasted: 0,
            was_too_narrow: false,
            weather: Weather::default(),
            k: [n("K", 8), n("L", 100), n("M", 6), n("G", 8), n("E", 1)],
        }
    }

    /// No event at or after this key may run, even if it is safe.
    pub fn ceiling(&self, gvt: Key) -> Key {
        match self.optimism {
            Optimism::Within(span) => horizon(gvt, span),
            _ => Key::MAX,
        }
    }

    /// No event at or after this key may run on speculation.
    pub fn limit(&self, gvt: Key, safe: Key) -> Key {
        match self.optimism {
            Optimism::Auto => safe.max(Key::at(safe.time().saturating_add(Time(self.width)))),
            Optimism::Unbounded | Optimism::Within(_) => self.ceiling(gvt),
            Optimism::None => Key::ZERO,
        }
    }

    #[inline]
    pub fn note_safe(&mut self) {
        self.events += 1;
    }

    #[inline]
    pub fn note_speculative(&mut self) {
        self.events += 1;
        self.done += 1;
    }

    #[inline]
    pub fn note_waste(&mut self, events: usize) {
        self.wasted += events as u64;
    }

    pub fn note_undone(&mut self, events: usize) {
        self.wasted += UNDOING * events as u64;
    }

    pub fn note_wait(&mut self, time: Duration) {
        self.waited += time;
    }

    pub fn note_too_narrow(&mut self) {
        self.was_too_narrow = true;
    }

    /// Adapts the width after a round in which GVT got `further`, given how many events are `speculative`.
    pub fn adapt(&mut self, run: &Report, further: Time, speculative: usize, short_of_memory: bool) {
        let [k, l, m, g, e] = self.k;
        self.weather.note(run);
        // A leap over idle virtual time says nothing about the rounds to come.
        let stride = further.0.min(self.width.saturating_add(self.lookahead.0).max(16).saturating_mul(2));
        self.stride = self.stride - self.stride.div_ceil(4) + stride.div_ceil(4);
        let waited = std::mem::take(&mut self.waited).div_duration_f64(QUICK_EVENT) as u64;
        self.leisure = (3 * self.leisure + waited.min(self.tuning.free_waste)) / 4;

        // Even speculation that is never undone costs more than safe work. It buys longer rounds, which
        // gains nothing once they are long enough, or if lookahead alone would make them so.
        let safe_share = self.lookahead.0 as f64 / further.max(self.lookahead).0.max(1) as f64;
        let safe_alone = (std::mem::take(&mut self.events) as f64 * safe_share) as usize;
        let is_ample = speculative.max(4 * safe_alone) > self.tuning.ample.max(self.leisure as usize);
        let rounds_are_quick = self.leisure <= self.tuning.ample as u64;
        let is_stormy = |one_in| rounds_are_quick && self.weather.is_worse_than(one_in);
        let tolerable = 2 * self.leisure * l / 100 + self.done * e;

        if short_of_memory || self.wasted > 3 * tolerable || is_stormy(2) {
            self.width /= 2;
        } else if self.wasted > tolerable || is_stormy(k) || is_ample {
            self.width -= self.width.div_ceil(8);
        } else if self.was_too_narrow {
            let widest = self.stride.saturating_mul(m).saturating_add(16);
            let is_calm = 4 * self.wasted <= tolerable && !is_stormy(4 * k);
            let step = if is_calm { self.stride / 2 } else { self.stride / g };
            self.width = self.width.saturating_add(step + 1).min(widest);
        }
        self.wasted -= self.wasted.div_ceil(2).min(tolerable + 1);
        (self.done, self.was_too_narrow) = (self.done / 2, false);
    }
}
