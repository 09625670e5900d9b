//! Whether a launcher hears this host. It shows only the leader's lines, so a host that it can't hear must not lead while
//! there are others that it can.

use std::time::Duration;

use crate::timeouts;

#[derive(Default)]
pub(crate) struct Login {
    /// The first and the last of the launcher's answers that have come with no gap between them.
    answers: Option<(Duration, Duration)>,
}

impl Login {
    pub fn note_answer(&mut self, now: Duration) {
        self.answers = Some((self.unbroken_since(now).unwrap_or(now), now));
    }

    fn unbroken_since(&self, now: Duration) -> Option<Duration> {
        self.answers.filter(|&(_, last)| now - last < timeouts::LOGIN / 2).map(|(first, _)| first)
    }

    /// Whether it has worked for so long that the launcher has had time to reach any other host.
    pub fn is_steady(&self, now: Duration) -> bool {
        self.unbroken_since(now).is_some_and(|first| now - first >= timeouts::LOGIN)
    }

    /// Whether it has been silent for so long that all hosts, of this many, would have said so if the launcher had ended.
    pub fn is_lost(&self, now: Duration, hosts: usize, crowding: u32) -> bool {
        now - self.answers.unwrap_or_default().1 >= timeouts::LOGIN * crowding + timeouts::heartbeat(hosts)
    }
}
