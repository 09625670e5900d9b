//! When to leave an epoch in which nothing has failed: to evict a host, to admit one, to even out the load, or to
//! change the number of hosts that work.

use std::sync::Arc;
use std::time::Duration;

use warpsim_balance::{Resize, Sharing};
use warpsim_partition::Load;

use crate::context::Context;
use crate::epoch::{Epoch, Migration};
use crate::followers::Followers;
use crate::sickness::eviction::{Evictions, Penalty};
use crate::{Announcement, Move, timeouts};

/// A move takes a checkpoint, waits until that is stored, and loads it. Each costs about the same.
const MOVE_OVER_CHECKPOINT: u32 = 3;

impl Epoch {
    pub fn end_at_next_checkpoint(&mut self, now: Duration) {
        self.migration = Some(Migration { decided: now, deadline: Duration::MAX });
    }

    /// Ends the epoch if the disks are not as its plan took them to be. The checkpoint that comes first takes the place of any that has
    /// lost a file, and the next plan may find the one that is being computed again.
    pub fn consider_planning_afresh(&mut self, followers: &Followers, now: Duration) {
        let has_changed = |host| followers.get(&host).is_some_and(|it| it.status.is_listing_outdated);
        if self.migration.is_none()
            && (self.keeper.may_have_found_more() || self.attendance.hosts().any(has_changed))
        {
            self.end_at_next_checkpoint(now);
        }
    }

    /// Decides on a migration, if one is worth it. A slow host overrides one that is waiting for it. Returns how the work is to
    /// be shared from now on, if that is the reason.
    pub fn consider_migration(
        &mut self,
        followers: &Followers,
        evictions: &mut Evictions,
        cx: &mut Context,
    ) -> Option<Arc<Sharing>> {
        let measured = self.measurements(followers);
        let crowded = measured.iter().filter(|(host, _)| cx.me.crowding.of(*host) > 1).count();
        let slow = self.slow_hosts.find(&measured, crowded).filter(|(host, _)| !evictions.contains(*host));
        let (checkpoint_wait, sharing) =
            if let Some((host, why)) = slow.filter(|_| evictions.has_room(measured.len())) {
                cx.out.announce(evictions.evict((host, followers[&host].incarnation), why, cx.out.age));
                ((cx.now - self.recorded_at) / 4, None)
            } else if self.migration.is_some() {
                return None;
            } else if self.should_admit(followers, evictions, cx) {
                // New hosts wait for the next checkpoint, however long it takes, so a host that comes and goes can't
                // stop all progress.
                (Duration::MAX, None)
            } else if self.plan.conservative_until.is_none()
                && !self.is_recomputing()
                && let Some(loads) =
                    measured.iter().map(|(_, its)| its.load.as_deref()).collect::<Option<Vec<_>>>()
                && let Some(better) = self.consider_sharing(&loads, cx)
            {
                (better.checkpoint_wait, Some(Arc::new(better.sharing)))
            } else {
                return None;
            };
        // Each epoch that ends with no checkpoint makes the next wait longer for one, so moves can't go on for ever.
        let least = timeouts::FIRST_CHECKPOINT * ((1 << cx.me.recent_view_changes.min(16)) / 8);
        self.migration =
            Some(Migration { decided: cx.now, deadline: cx.now.saturating_add(checkpoint_wait.max(least)) });
        sharing
    }

    /// Announces a better way to share the work, if the hosts' `loads` show one that is worth a move.
    fn consider_sharing(&mut self, loads: &[&Load], cx: &mut Context) -> Option<warpsim_balance::Migration> {
        let (working, spares) = (loads.len(), self.plan.spare_machines());
        if !self.balancer.review(cx.now, loads) {
            return None;
        }
        match self.balancer.resize(cx.now, working + spares) {
            Some(resize) if cx.config.may_resize => {
                cx.out.announce(Announcement::Moving(Move::Resize(resize.hosts, explain(&resize, working))));
                return Some(resize.migration);
            }
            Some(resize) if resize.hosts < working && !std::mem::replace(&mut self.has_advised, true) => {
                let (hosts, why) = (resize.hosts, explain(&resize, working));
                cx.out.notice(format!(
                    "this run would now be quicker on {hosts} of its hosts, which it would choose by itself without \
                     --workers, because {why}"
                ));
            }
            _ => {}
        }
        self.balancer.even_out(cx.now).inspect(|_| cx.out.announce(Announcement::Moving(Move::Uneven)))
    }

    /// Whether so many more hosts are expected to make up for a move twice over, before a failure ends their epoch.
    fn would_admission_pay(&self, newcomers: usize, cx: &Context) -> bool {
        self.measured_cost().zip(cx.me.failure_rate.mean_time(cx.now)).is_none_or(|(checkpoint, lifetime)| {
            let cost = checkpoint.saturating_mul(MOVE_OVER_CHECKPOINT * self.plan.working().count() as u32);
            lifetime.saturating_mul(newcomers as u32) / 2 >= cost
        })
    }

    /// Whether the hosts that are without work have together waited for longer than a new epoch costs.
    fn should_admit(&self, followers: &Followers, evictions: &Evictions, cx: &mut Context) -> bool {
        let has_enough = self.has_enough_workers();
        // A host that has not been asked may have the checkpoint that is being computed again.
        let is_recomputing = self.is_recomputing();
        // A host that is still busy with an earlier listing would only be left out again.
        let ready = followers.iter().filter(|(_, follower)| !follower.status.is_listing);
        let mut waiting =
            ready.filter(|&(&host, it)| match (evictions.penalty(host), self.attendance.counts(host)) {
                (None, counts) if has_enough => !counts && (!self.is_durable() || is_recomputing),
                (None, _) => self.plan.member(host).is_none_or(|member| member.workers == 0),
                (Some(penalty), counts) => {
                    let is_wanted = !self.is_durable() || is_recomputing && it.arrived > self.began;
                    penalty == Penalty::Evicted && !counts && is_wanted
                }
            });
        let waits = waiting.clone().map(|(_, host)| cx.now - host.arrived.max(self.began));
        if self.is_durable()
            && !is_recomputing
            && waits.clone().max() < Some(timeouts::ADMISSION_UNDER_CHURN)
            && !self.would_admission_pay(waits.clone().count(), cx)
        {
            return false;
        }
        let price =
            timeouts::ADMISSION * if self.is_durable() { self.plan.working().count() as u32 } else { 1 };
        let (longest, starts) = timeouts::LONGEST_ADMISSION;
        let is_due = waits.clone().sum::<Duration>() >= price
            || waits.max() >= Some(longest.max(self.start_time * starts));
        if is_due && waiting.any(|(host, _)| self.plan.evicted.contains(host) && !evictions.contains(*host)) {
            cx.out.announce(Announcement::Moving(Move::Retry));
        }
        is_due
    }
}

/// Why another number of hosts would be quicker than those that are `working`.
fn explain(&Resize { hosts, round: (round, on_events), .. }: &Resize, working: usize) -> String {
    let percent = 100.0 * on_events.div_duration_f64(round);
    if hosts > working {
        return format!("a round now takes {round:.1?}, and has work for more of them");
    }
    format!(
        "only {percent:.0}% of a round of {round:.1?} among {working} hosts goes on events; more hosts would pay with \
         a faster network between them, or with more traffic or longer links in the scenario"
    )
}
