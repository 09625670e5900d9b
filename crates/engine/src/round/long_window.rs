//! What the tasks of a round are told about a [long window](crate::worker::long_window).

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use warpsim_model::Time;
use warpsim_model::kernel::Key;

/// A long window that is open. The round's horizon is then only a bet.
pub(crate) struct OpenWindow {
    /// The horizon that lookahead proves.
    pub safe_horizon: Key,
    /// The latest real event, if the window is kept.
    pub last_real: Key,
    /// Whether the mail that is read in this round was sent before the window, and so stands whatever becomes of it.
    pub is_first_round: bool,
    /// Whether the bet is that no block affects another. Otherwise it is that no host does.
    pub is_between_blocks: bool,
    /// When the earliest event that is known to have crossed is due. Reading it late only wastes work.
    end: AtomicU64,
}

impl OpenWindow {
    pub fn new(safe_horizon: Key, end: Time, last_real: Key, is_between_blocks: bool) -> Self {
        Self { safe_horizon, last_real, is_first_round: true, is_between_blocks, end: end.0.into() }
    }

    /// To run an event at or after this key would be in vain.
    #[inline]
    pub fn end(&self) -> Key {
        Key::at(Time(self.end.load(Relaxed)))
    }

    /// Has the window end at `time` at the latest.
    #[inline]
    pub fn end_by(&self, time: Time) {
        if time < self.end().time() {
            self.end.fetch_min(time.0, Relaxed);
        }
    }
}

/// What becomes of all that was done in a long window.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    Keep,
    Undo,
}
