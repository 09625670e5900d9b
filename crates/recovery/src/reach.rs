//! Passing over a leader that too few hosts can talk to.
//!
//! Hosts stay with the leader that has the greatest claim for as long as they hear it, though it may hear none of them,
//! or be cut off from the rest. So hosts answer the heartbeats of every leader, and each leader says whether those that
//! answer are enough to commit. One with too few is left by the hosts that it does not hear, and by all once another
//! has enough. Where no leader can do better, as in a minority, nothing changes.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::context::Context;
use crate::message::{Claim, Heartbeat, Reach};
use crate::{HostId, timeouts};

/// The hosts that have lately answered a leader, whether or not they follow it.
#[derive(Default)]
pub(crate) struct Answers {
    heard: BTreeMap<HostId, Duration>,
    /// What they have amounted to, and since when.
    trend: (Reach, Duration),
    pub reach: Reach,
}

impl Answers {
    pub fn note(&mut self, now: Duration, host: HostId) {
        self.heard.insert(host, now);
    }

    pub fn contains(&self, host: HostId) -> bool {
        self.heard.contains_key(&host)
    }

    pub fn count(&self) -> usize {
        self.heard.len()
    }

    pub fn hosts(&self) -> impl Iterator<Item = HostId> {
        self.heard.keys().copied()
    }

    pub fn review(&mut self, &Context { now, me, config, .. }: &Context) {
        let suspicion = me.suspicion(config);
        self.heard.retain(|&host, heard| now - *heard < me.patience_with(host, suspicion));
        let are_enough = config.can_commit(self.heard.keys().copied());
        let reach = if are_enough { Reach::Enough } else { Reach::TooFew };
        if self.trend.0 != reach {
            (self.trend, self.reach) = ((reach, now), Reach::Unsettled);
        } else if now - self.trend.1 >= suspicion * timeouts::LINK_FACTOR {
            self.reach = reach;
        }
    }
}

/// Another host that claims to lead.
#[derive(Default)]
pub(crate) struct Candidate {
    pub claim: Claim,
    pub reach: Reach,
    /// When its last heartbeat came.
    pub heard: Duration,
    /// Since when its heartbeats have said that it does not hear this host.
    deaf_since: Option<Duration>,
}

impl Candidate {
    pub fn note(&mut self, now: Duration, Heartbeat { orders, hears_receiver, .. }: &Heartbeat) {
        (self.claim, self.reach, self.heard) = (orders.claim, orders.reach, now.max(Duration::from_nanos(1)));
        self.deaf_since = (!hears_receiver).then(|| self.deaf_since.unwrap_or(now));
    }

    /// Whether this host's answers have failed to reach it for so long.
    pub fn is_deaf_for(&self, span: Duration) -> bool {
        self.deaf_since.is_some_and(|since| self.heard - since >= span)
    }
}
