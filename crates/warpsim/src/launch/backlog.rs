//! Hosts go on while their launcher is stopped, as by Ctrl-Z. The lines that pile up have outlived their leases, and
//! another start of the run may have printed later ones.

use std::time::{Duration, Instant};

/// A launcher that has not looked at its hosts for this long has been held up.
const HELD_UP: Duration = Duration::from_secs(2);
/// It reads what has piled up in a quarter of the time for which it was, and in this at most.
const CATCHING_UP: Duration = Duration::from_secs(2);

pub(super) struct Backlog {
    last_look: Instant,
    ends: Instant,
}

impl Backlog {
    pub fn new() -> Self {
        let now = Instant::now();
        Self { last_look: now, ends: now }
    }

    /// Takes note that the launcher is running, and returns whether what it reads now may be old.
    pub fn look(&mut self) -> bool {
        let now = Instant::now();
        let pause = now - std::mem::replace(&mut self.last_look, now);
        if pause > HELD_UP {
            self.ends = self.ends.max(now + CATCHING_UP.min(pause / 4));
        }
        now < self.ends
    }
}
