//! A host that keeps being paused, as on a machine that swaps or is shared, can tell so by its own clock. If commits need such
//! hosts, timeouts stretch at once. Learning that from one failed epoch after another would take minutes, and each commit would undo it.

use std::time::Duration;

use crate::timeouts;

/// When a host's last two pauses ended, by the real clock.
#[derive(Default)]
pub(crate) struct Pauses([Option<Duration>; 2]);

impl Pauses {
    /// Takes two readings of the clock in a row. Returns whether the host keeps being paused.
    pub fn note(&mut self, before: Duration, clock: Duration) -> bool {
        if clock - before >= timeouts::ANSWER {
            self.0 = [self.0[1], Some(clock)];
        }
        self.0[0].is_some_and(|ended| clock - ended < timeouts::PAUSES)
    }
}
