//! Spares come and go within an epoch.
//!
//! At first the plan's members [count](crate::attendance). One that the plan does not need is *dropped* when it is lost, as long as the rest are
//! enough to commit. A spare that comes later is *invited*, and records checkpoints like the others. It counts once it has
//! recorded one along with all that do. Those were then still in the epoch, so no other can have committed meanwhile.

use warpsim_catalog::CommitDelta;
use warpsim_model::Time;

use crate::attendance::Invitation;
use crate::context::Context;
use crate::epoch::{Epoch, Quorum, Standing};
use crate::followers::{Follower, Followers};
use crate::message::{Activity, Work, WorkLimit};
use crate::sickness::eviction::Evictions;
use crate::{Failure, HostId, timeouts};

impl Epoch {
    pub fn has_spares(&self) -> bool {
        self.plan.spares().next().is_some() || self.attendance.counted.len() > self.plan.members.len()
    }

    pub fn explain_spares(&self, limit: WorkLimit, cx: &mut Context) {
        let (why, advice) = match limit {
            WorkLimit::StolenTime => {
                ("the others lose a tenth of their processor time or more to other VMs", "")
            }
            WorkLimit::Parts => ("the scenario has no more parts that are worth a host", ""),
            WorkLimit::Network => (
                "more would make this scenario slower on this network",
                ". Give --workers to use all of them",
            ),
        };
        let (working, all) = (self.plan.working().count(), cx.config.host_count());
        cx.out.notice(format!(
            "{working} of the {all} hosts get work, since {why}; the rest stand in for any that fail{advice}"
        ));
    }

    /// Drops the hosts that are lost. It fails with the first that can't be, or that reports a failure.
    pub fn check_attendance(
        &mut self,
        followers: &Followers,
        cx: &mut Context,
    ) -> Result<(), (HostId, Failure)> {
        if let Some(host) = self.late_beginner(followers, cx.now) {
            return Err((
                host,
                Failure::Hung(host, timeouts::BEGINNING, "it does not begin the epoch".into()),
            ));
        }
        let mut lost = Vec::new();
        for (&host, &incarnation) in &self.attendance.counted {
            let why = match followers
                .get(&host)
                .map(|it| (it.incarnation == incarnation, &it.status.activity))
            {
                Some((true, Activity::Listed(id, ..)))
                    if *id == self.plan.epoch && self.processes.is_none() =>
                {
                    continue;
                }
                Some((true, Activity::Working(id, work))) if *id == self.plan.epoch => match &work.failure {
                    None => continue,
                    Some(failure) => return Err((host, failure.clone())),
                },
                Some((true, Activity::Refused(id, flaw))) if *id == self.plan.epoch => {
                    return Err((host, Failure::Transient(format!("it refuses the plan, since {flaw}"))));
                }
                // Late messages to its former life may even have led it into this epoch.
                Some(_) => "it restarted, or lost touch",
                None => "it does not answer",
            };
            lost.push((host, why));
            if self.plan.needs(host) {
                break;
            }
        }
        match lost.last() {
            Some(&(host, why)) if !self.drop_spares(&Vec::from_iter(lost.iter().map(|it| it.0)), cx) => {
                Err((host, Failure::Transient(why.into())))
            }
            _ => Ok(()),
        }
    }

    /// Goes on without these hosts, which are in order, if the epoch can do all that it could with them. Returns whether it can.
    pub fn drop_spares(&mut self, lost: &[HostId], cx: &mut Context) -> bool {
        let rest = self.attendance.hosts().filter(|host| lost.binary_search(host).is_err());
        if lost.iter().any(|&host| self.plan.needs(host))
            || Quorum::of(&self.plan, rest, cx.config) != self.quorum
        {
            return false;
        }
        for &host in lost {
            self.attendance.counted.remove(&host);
            if cx.config.needs_leases() && !self.have_all_printed() {
                self.await_leases(cx.now + cx.out.lease.left_to(host));
            }
        }
        let names = Vec::from_iter(lost.iter().map(HostId::to_string));
        cx.out.notice(format!("going on without spare {}", names.join(", ")));
        true
    }

    /// Invites the hosts for which there is no work, and counts those that have caught up.
    pub fn invite_spares(&mut self, followers: &Followers, evictions: &Evictions, cx: &mut Context) {
        let earlier = std::mem::take(&mut self.attendance.invited);
        // In any other case, a newcomer is worth a new epoch.
        if !(self.has_enough_workers()
            && self.is_durable()
            && matches!(self.standing, Standing::MayCommit(_)))
            || self.is_recomputing()
        {
            return;
        }
        let ordered = self.recording.as_ref().map(CommitDelta::time);
        for (&host, &Follower { incarnation, ref status, .. }) in followers {
            let is_ahead = Some(status.floor) > ordered.max(Some(self.floor));
            if self.attendance.counts(host) || evictions.contains(host) || is_ahead {
                continue;
            }
            let work = status.activity.work_in(self.plan.epoch);
            let known = earlier.get(&host).filter(|it| it.incarnation == incarnation && work.is_some());
            // One that has yet to begin may miss any.
            let missed = if work.is_some() { ordered } else { Some(Time::MAX) };
            let missed = known.map_or(missed, |known| known.missed.min(missed));
            if self.recorded_time() > missed && work.is_some_and(|work| self.has_caught_up(work)) {
                self.attendance.counted.insert(host, incarnation);
                cx.out.lease.note_latecomer(host);
            } else {
                self.attendance.invited.insert(host, Invitation { incarnation, missed });
            }
        }
    }

    /// Whether a host has the last record, and no line left to print.
    fn has_caught_up(&self, work: &Work) -> bool {
        work.failure.is_none()
            && work.recorded.map(|checkpoint| checkpoint.time) >= self.recorded_time()
            && work.has_printed(self.committed.as_ref())
    }

    /// The work of every host that counts, once all have begun.
    pub fn works<'f>(&self, followers: &'f Followers) -> Option<Vec<(HostId, &'f Work)>> {
        let work = |host| Some((host, followers.get(&host)?.status.activity.work_in(self.plan.epoch)?));
        self.attendance.hosts().map(work).collect()
    }
}
