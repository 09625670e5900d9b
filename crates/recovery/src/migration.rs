//! When to leave an epoch in which nothing has failed: to evict a host, to admit one, or to even out the load.

use std::sync::Arc;
use std::time::Duration;

use warpsim_engine::Profile;

use crate::epoch::Epoch;
use crate::eviction::{Evictions, Penalty};
use crate::leader::Context;
use crate::view_change::Followers;
use crate::{Announcement, Move, timeouts};

/// A decision to end the epoch at its next checkpoint, or else at a deadline.
pub(crate) struct Migration {
    pub decided: Duration,
    pub deadline: Duration,
    /// The load to divide the LPs by, if that is the reason.
    pub profile: Option<Arc<Profile>>,
}

impl Epoch {
    /// Decides on a migration, if one is worth it. A slow host overrides one that is waiting for it.
    pub fn consider_migration(&mut self, followers: &Followers, evictions: &mut Evictions, cx: &mut Context) {
        let measured = self.measurements(followers);
        let slow = self.slow_hosts.find(&measured).filter(|(host, _)| !evictions.contains(*host));
        let (patience, profile) =
            if let Some((host, why)) = slow.filter(|_| evictions.has_room(measured.len())) {
                evictions.evict((host, followers[&host].incarnation), why, cx.out);
                ((cx.now - self.recorded_at) / 4, None)
            } else if self.migration.is_some() {
                return;
            } else if self.should_admit(followers, evictions, cx) {
                // No work is given up for them, so a host that comes and goes can't stop all progress.
                (Duration::MAX, None)
            } else if self.plan.cautious_until.is_none()
                && self.plan.lost() <= self.recorded_time()
                && let Some(loads) =
                    measured.iter().map(|(_, its)| its.loads.as_ref()).collect::<Option<Vec<_>>>()
                && let Some(uneven) = self.balancer.review(cx.now, &loads)
            {
                cx.out.announce(Announcement::Moving(Move::Uneven));
                (uneven.patience, Some(Arc::new(uneven.profile)))
            } else {
                return;
            };
        // Each epoch that ends with no checkpoint makes the next more patient, so moves can't go on for ever.
        let least = timeouts::FIRST_CHECKPOINT * ((1 << cx.me.setbacks.min(16)) / 8);
        self.migration = Some(Migration {
            decided: cx.now,
            deadline: cx.now.saturating_add(patience.max(least)),
            profile,
        });
    }

    /// Whether the hosts that are without work have together waited for longer than a new epoch costs.
    fn should_admit(&self, followers: &Followers, evictions: &Evictions, cx: &mut Context) -> bool {
        let has_enough = self.plan.working().count() >= cx.config.most_working;
        let mut waiting =
            followers.iter().filter(|&(&host, _)| match (evictions.penalty(host), self.plan.member(host)) {
                (None, member) if has_enough => member.is_none() && !self.is_durable,
                (None, member) => member.is_none_or(|member| member.workers == 0),
                (Some(penalty), member) => {
                    penalty == Penalty::Evicted && member.is_none() && !self.is_durable
                }
            });
        let waited: Duration = waiting.clone().map(|(_, host)| cx.now - host.arrived.max(self.began)).sum();
        let price =
            timeouts::ADMISSION * if self.is_durable { self.plan.working().count() as u32 } else { 1 };
        if waited >= price
            && waiting.any(|(host, _)| self.plan.evicted.contains(host) && !evictions.contains(*host))
        {
            cx.out.announce(Announcement::Moving(Move::Retry));
        }
        waited >= price
    }
}
