//! How long the next window is.

use warpsim_model::Time;

use crate::round::long_window::Verdict;

/// These three are in lookaheads.
const SHORTEST: f64 = 4.0;
const FIRST: f64 = 32.0;
const LONGEST: f64 = 4096.0;
const MOST_GROWTH: f64 = 8.0;
/// With so little overhead, a longer window would only be slower to give way when the traffic changes.
const SLIGHT: f64 = 1.0 / 64.0;

pub(super) struct Length {
    lookaheads: f64,
    /// Until the first is undone or has slight overhead, windows grow quickly, as in TCP's slow start.
    is_starting: bool,
}

impl Default for Length {
    fn default() -> Self {
        Self { lookaheads: FIRST, is_starting: true }
    }
}

impl Length {
    pub fn of(&self, lookahead: Time) -> Time {
        Time((lookahead.0 as f64 * self.lookaheads) as u64)
    }

    /// A window that is kept grows by its `overhead`, as a share of its work, and one that is undone is halved. So
    /// about as much is lost by undoing as by overhead. No event can undo a window that is shorter than its `notice`.
    pub fn adapt(&mut self, verdict: Verdict, overhead: f64, notice: Option<f64>) {
        let growth = (1.0 + overhead).min(MOST_GROWTH) * if self.is_starting { 2.0 } else { 1.0 };
        let length = match (verdict, notice) {
            (Verdict::Undo, Some(notice)) if notice < self.lookaheads => notice,
            (Verdict::Undo, _) => self.lookaheads / 2.0,
            (Verdict::Keep, _) => (self.lookaheads * growth).min(notice.unwrap_or(LONGEST)),
        };
        self.lookaheads = length.clamp(SHORTEST, LONGEST);
        self.is_starting &= verdict == Verdict::Keep && overhead > SLIGHT;
    }
}
