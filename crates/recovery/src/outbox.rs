//! Where the protocol's steps put their actions, until the host polls for them.

use std::collections::VecDeque;
use std::time::Duration;

use crate::lease::Lease;
use crate::message::Body;
use crate::{Action, Announcement, HostId, Location, Message, RosterVersion};

/// Collects a node's actions, and numbers its messages.
#[derive(Default)]
pub(crate) struct Outbox {
    pub incarnation: u64,
    pub count: u64,
    pub age: Duration,
    pub crowding: u8,
    pub lease: Lease,
    pub roster: RosterVersion,
    pub guest: Option<(Location, String)>,
    pub actions: VecDeque<Action>,
}

impl Outbox {
    pub fn act(&mut self, action: Action) {
        self.actions.push_back(action);
    }

    pub fn send(&mut self, to: HostId, body: Body) {
        self.count += 1;
        let Self { incarnation, count: number, age, crowding, roster, .. } = *self;
        let times = self.lease.times(to, matches!(body, Body::Status(_)));
        self.act(Action::Send(
            to,
            Message { incarnation, number, age, times, crowding, roster, guest: self.guest.clone(), body },
        ));
    }

    pub fn announce(&mut self, announcement: Announcement) {
        self.act(Action::Announce(announcement));
    }

    pub fn notice(&mut self, text: String) {
        self.announce(Announcement::Notice(text));
    }

    /// A number that no host has used before. It is derived from this host's incarnation, which is random.
    pub fn unique(&mut self) -> u64 {
        self.count += 1;
        self.incarnation.wrapping_add(self.count)
    }
}
