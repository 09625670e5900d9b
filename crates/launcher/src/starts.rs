//! The starts of a launcher that have logged in to a host. The host may read an order long after it was given, as when it was
//! paused, so the orders of one start count for nothing while a later one is there.

use std::path::Path;
use std::time::{Instant, SystemTime};

use serde::{Deserialize, Serialize};
use warpsim_catalog::RunId;
use warpsim_recovery::timeouts;
use warpsim_store::own;

use crate::directory;
use crate::failure::Failure;

/// Beside the launcher's records.
const FILE: &str = "start";

/// The place of a start among those from one launcher's folder. Their logins may reach a machine in any order.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct StartNumber {
    pub launcher: RunId,
    pub number: u64,
}

impl StartNumber {
    /// Syncs a number that is `above` this one, and above any that the folder has given. It also follows the clock, so that a
    /// disk which is rolled back seldom gives one that hosts must [refuse](super::protocol::HostMessage::Superseded).
    pub fn draw(launcher: RunId, records: &Path, above: u64) -> Result<Self, Failure> {
        let clock = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        let number = Self::last_in(records).max(above).saturating_add(1).max(clock);
        directory::write(records, FILE, number.to_string()).map(|()| Self { launcher, number })
    }

    /// The last that the folder has given.
    pub fn last_in(records: &Path) -> u64 {
        own::read_to_string(&records.join(FILE)).ok().and_then(|text| text.parse().ok()).unwrap_or(0)
    }

    pub fn is_before(self, other: Self) -> bool {
        self.launcher == other.launcher && self.number < other.number
    }
}

/// One login of a launcher.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Login {
    /// See [`HostConfig`](super::protocol::HostConfig) for all three.
    pub start: u64,
    pub number: StartNumber,
    pub only_stop: bool,
}

#[derive(Default)]
pub(super) struct Starts {
    /// From the earliest on, each with when it was last heard, unless its login has ended since.
    heard: Vec<(u64, Option<Instant>)>,
    /// Whether the host is obeying an order to stop. A launcher that comes later must not take that for its own end.
    pub is_stopping: bool,
    /// The last of them by its number.
    pub latest: StartNumber,
}

impl Starts {
    /// Returns whether it succeeds all that came before. One that comes only to stop the host is at its end, and succeeds none.
    pub fn note_heard(&mut self, Login { start, number, only_stop }: Login, now: Instant) -> bool {
        if !number.is_before(self.latest) {
            self.latest = number;
        }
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
        let logins = [(7, false), (3, false), (5, true)].map(|(start, only_stop)| Login {
            start,
            number: StartNumber::default(),
            only_stop,
        });
        assert_eq!(logins.map(|login| starts.note_heard(login, now)), [true, true, false]);
        assert!(!starts.note_heard(logins[0], now));
        assert_eq!(logins.map(|login| starts.is_succeeded(login, now)), [true, false, true]);
        assert_eq!(logins.map(|login| starts.is_succeeded(login, now + timeouts::LOGIN)), [false; 3]);
        starts.note_ended(logins[1]);
        assert_eq!(logins.map(|login| starts.is_succeeded(login, now)), [false, false, true]);
    }
}
