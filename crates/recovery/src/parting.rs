//! A host's last moments: it stays until those it has told of the ending have what they need.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::message::{Message, Outbox};
use crate::{Ending, HostId, Timing};

pub(crate) struct Parting {
    ending: Ending,
    /// Those who have been told, and have yet to say farewell.
    owed: BTreeSet<HostId>,
    /// It stays until then, even if nobody is owed anything.
    earliest: Duration,
    /// And for those who are, until then.
    latest: Duration,
}

impl Parting {
    pub fn new(ending: Ending, earliest: Duration) -> Self {
        Self { ending, owed: BTreeSet::new(), earliest, latest: earliest }
    }

    pub fn tell(&mut self, now: Duration, host: HostId, timing: &Timing, out: &mut Outbox) {
        // Only the first time, or a host that is deaf but not mute would keep this one for ever.
        if self.owed.insert(host) {
            self.latest = self.latest.max(now + timing.patience);
        }
        out.send(host, Message::Over(self.ending.clone()));
    }

    pub fn read(&mut self, now: Duration, from: HostId, message: Message, timing: &Timing, out: &mut Outbox) {
        match message {
            Message::Farewell => self.forget(from),
            Message::Over(_) => out.send(from, Message::Farewell),
            Message::Collecting => self.latest = now + timing.patience,
            _ => self.tell(now, from, timing, out),
        }
    }

    pub fn forget(&mut self, host: HostId) {
        self.owed.remove(&host);
    }

    pub fn repeat(&self, out: &mut Outbox) {
        self.owed.iter().for_each(|&host| out.send(host, Message::Over(self.ending.clone())));
    }

    pub fn is_over(&self, now: Duration) -> bool {
        now >= if self.owed.is_empty() { self.earliest } else { self.latest }
    }
}
