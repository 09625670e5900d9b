//! Storm control: how far a worker may run past what is safe.
//!
//! The window widens while speculation pays and narrows when it does not. It is measured from the safe
//! horizon, which follows GVT, and GVT leaps over idle virtual time.

use std::str::FromStr;

use serde::{Deserialize, Serialize};
use warpsim_model::{Key, Time};

use super::Tuning;
use crate::gvt::horizon;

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

/// Speculation may waste one part in this many of the work that it does.
const WASTE_RATIO: u64 = 5;

pub(super) struct Window {
    optimism: Optimism,
    tuning: Tuning,
    lookahead: Time,
    width: u64,
    /// Events run in this round, safe or not.
    events: usize,
    /// Recent speculative events, and recent work on saving and undoing. Both fade by the round.
    done: u64,
    wasted: u64,
    /// The worker ran out of events inside the window in this round.
    was_too_narrow: bool,
}

impl Window {
    pub fn new(optimism: Optimism, tuning: Tuning, lookahead: Time) -> Self {
        Self { optimism, tuning, lookahead, width: 0, events: 0, done: 0, wasted: 0, was_too_narrow: false }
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
    pub fn note_safe(&mut self, events: usize) {
        self.events += events;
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

    pub fn note_too_narrow(&mut self) {
        self.was_too_narrow = true;
    }

    /// Adapts the width after a round in which GVT got `further`, given how many events are `speculative`.
    pub fn adapt(&mut self, further: Time, speculative: usize, short_of_memory: bool) {
        let tolerable = 2 * self.tuning.free_waste + self.done / WASTE_RATIO;
        // Even speculation that is never undone costs more than safe work. It buys longer rounds, which
        // gains nothing once they are long enough, or if lookahead alone would make them so.
        let safe_share = self.lookahead.0 as f64 / further.max(self.lookahead).0.max(1) as f64;
        let safe_alone = (std::mem::take(&mut self.events) as f64 * safe_share) as usize;
        let is_ample = speculative.max(4 * safe_alone) > self.tuning.ample;
        if short_of_memory || self.wasted > 3 * tolerable {
            self.width /= 2;
        } else if self.wasted > tolerable || is_ample {
            self.width -= self.width.div_ceil(8);
        } else if self.was_too_narrow {
            let step = if 4 * self.wasted <= tolerable { self.width / 2 } else { self.width / 16 };
            self.width = self.width.saturating_add(step + 1);
        }
        (self.done, self.wasted, self.was_too_narrow) = (self.done / 2, self.wasted / 2, false);
    }
}
