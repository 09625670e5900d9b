//! A host's shutdown. It stays up until the hosts that it has told of the ending have acknowledged that, and have
//! fetched the files.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::message::Body;
use crate::outbox::Outbox;
use crate::{Ending, HostId, timeouts};

pub(crate) struct Shutdown {
    ending: Ending,
    /// The hosts that have been told, and have yet to say goodbye.
    pub awaited: BTreeSet<HostId>,
    /// It stays up until this time, even if nobody is awaited.
    earliest: Duration,
    /// It waits for the awaited hosts until this time at most.
    latest: Duration,
}

impl Shutdown {
    pub fn new(ending: Ending, earliest: Duration) -> Self {
        Self { ending, awaited: BTreeSet::new(), earliest, latest: earliest }
    }

    pub fn tell(&mut self, now: Duration, host: HostId, out: &mut Outbox) {
        // Only the first time counts, or a host that can send but not receive would keep this one for ever.
        if self.awaited.insert(host) {
            self.latest = self.latest.max(now + timeouts::LINGER);
        }
        out.send(host, Body::Finished(self.ending.clone()));
    }

    pub fn receive(&mut self, now: Duration, from: HostId, body: Body, out: &mut Outbox) {
        match body {
            Body::Goodbye => _ = self.awaited.remove(&from),
            Body::Finished(_) => out.send(from, Body::Goodbye),
            Body::Fetching => self.latest = now + timeouts::LINGER,
            Body::Heartbeat(_) | Body::Status(_) => self.tell(now, from, out),
            Body::Heard | Body::Roster(_) | Body::Signal(_) | Body::Relayed(..) => {}
        }
    }

    pub fn repeat(&self, out: &mut Outbox) {
        self.awaited.iter().for_each(|&host| out.send(host, Body::Finished(self.ending.clone())));
    }

    pub fn is_over(&self, now: Duration) -> bool {
        now >= if self.awaited.is_empty() { self.earliest } else { self.latest }
    }
}
