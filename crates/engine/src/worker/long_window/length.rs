//! How long the next window is.

use warpsim_model::Time;

use crate::round::long_window::Verdict;

const SHORTEST: f64 = 4.0;
const FIRST: f64 = 32.0;
const LONGEST: f64 = 4096.0;
const MOST_GROWTH: f64 = 8.0;

/// In lookaheads.
pub(super) struct Length(f64);

impl Default for Length {
    fn default() -> Self {
        Self(FIRST)
    }
}

impl Length {
    pub fn of(&self, lookahead: Time) -> Time {
        Time((lookahead.0 as f64 * self.0) as u64)
    }

    /// A window that is kept grows by its `overhead`, as a share of its work, and one that is undone is halved. So
    /// about as much is lost by undoing as by overhead. No event can undo a window that is shorter than its `notice`.
    pub fn adapt(&mut self, verdict: Verdict, overhead: f64, notice: Option<f64>) {
        let length = match (verdict, notice) {
            (Verdict::Undo, Some(notice)) if notice < self.0 => notice,
            (Verdict::Undo, _) => self.0 / 2.0,
            (Verdict::Keep, _) => (self.0 * (1.0 + overhead).min(MOST_GROWTH)).min(notice.unwrap_or(LONGEST)),
        };
        self.0 = length.clamp(SHORTEST, LONGEST);
    }
}
