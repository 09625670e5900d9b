//! A worker's side of the rounds: vouching for what it has in flight, and learning what is safe.

use std::ops::Range;

use warpsim_model::{Key, LpId, Time};

use super::{Report, Round, horizon};
use crate::partition::HostPlan;

/// What one worker must remember from round to round.
pub(crate) struct Member {
    host: Range<u32>,
    near: Time,
    far: Time,
    /// The earliest event or anti-message sent since the last report: to anyone, and to other hosts.
    sent: Key,
    exported: Key,
    /// Nothing more can come from another host below this key.
    between_hosts: Key,
}

impl Member {
    pub fn new(plan: &HostPlan) -> Self {
        Self {
            host: plan.lps(),
            near: plan.near,
            far: plan.far,
            sent: Key::MAX,
            exported: Key::MAX,
            between_hosts: Key::ZERO,
        }
    }

    /// Notes an event or an anti-message that leaves the worker.
    #[inline]
    pub fn note_sent(&mut self, key: Key, to: LpId) {
        self.sent = self.sent.min(key);
        if !self.host.contains(&to.0) {
            self.exported = self.exported.min(key);
        }
    }

    /// Completes a report whose floor is only the worker's earliest pending event.
    pub fn report(&mut self, own: Report) -> Report {
        let sent = std::mem::replace(&mut self.sent, Key::MAX);
        let exported = std::mem::replace(&mut self.exported, Key::MAX);
        Report { floor: own.floor.min(sent), exported, ..own }
    }

    /// Takes the result of a round. Returns the key below which no block can be sent anything more by another.
    pub fn handle_round(&mut self, round: &Round) -> Key {
        if let Some(run) = round.run {
            self.between_hosts = horizon(run.gvt(), self.far);
        }
        horizon(round.host.gvt(), self.near).min(self.between_hosts)
    }
}
