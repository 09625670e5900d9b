//! The starts of a launcher that have logged in to a host. The host may read an order long after it was given, as when it was
//! paused, so the orders of one start count for nothing while a later one is there.

use std::time::Instant;

use serde::{Deserialize, Serialize};
use warpsim_recovery::timeouts;

/// One login of a launcher.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Login {
    /// See [`HostConfig`](super::protocol::HostConfig) for both.
    pub start: u64,
    pub only_stop: bool,
}

#[derive(Default)]
pub(super) struct Starts {
    /// From the earliest on, each with when it was last heard, unless its login has ended since.
    heard: Vec<(u64, Option<Instant>)>,
    /// Whether the host is obeying an order to stop. A launcher that comes later must not take that for its own end.
    pub is_stopping: bool,
}

impl Starts {
    /// Returns whether it succeeds all that came before. One that comes only to stop the host is at its end, and succeeds none.
    pub fn note_heard(&mut self, Login { start, only_stop }: Login, now: Instant) -> bool {
        if let Some((_, heard)) = self.heard.iter_mut().find(|(known, _)| *known == start) {
            *heard = Some(now);
            return false;
        }
        self.heard.insert(if only_stop { 0 } else { self.heard.len() }, (start, Some(now)));
        !only_stop
    }

    pub fn note_ended(&mut self, login: Login) {
        self.heard.iter_mut().filter(|(start, _)| *start == login.start).for_each(|(_, heard)| *heard = None);
    }

    pub fn are_all_silent(&self, now: Instant) -> bool {
        self.heard.iter().all(|(_, heard)| heard.is_none_or(|heard| now >= heard + timeouts::LOGIN))
    }

    pub fn is_succeeded(&self, login: Login, now: Instant) -> bool {
        let mut later = self.heard.iter().skip_while(|(start, _)| *start != login.start).skip(1);
        later.any(|(_, heard)| heard.is_some_and(|heard| now < heard + timeouts::LOGIN))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_start_has_a_say_only_while_no_later_one_is_there() {
        let (mut starts, now) = (Starts::default(), Instant::now());
        let logins = [(7, false), (3, false), (5, true)].map(|(start, only_stop)| Login { start, only_stop });
        assert_eq!(logins.map(|login| starts.note_heard(login, now)), [true, true, false]);
        assert!(!starts.note_heard(logins[0], now));
        assert_eq!(logins.map(|login| starts.is_succeeded(login, now)), [true, false, true]);
        assert_eq!(logins.map(|login| starts.is_succeeded(login, now + timeouts::LOGIN)), [false; 3]);
        starts.note_ended(logins[1]);
        assert_eq!(logins.map(|login| starts.is_succeeded(login, now)), [false, false, true]);
    }
}
