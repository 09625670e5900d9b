//! Taking a running epoch through its commits, until it fails or has done what it was to do.

use warpsim_catalog::CommitDelta;

use super::{Leader, Phase};
use crate::authority::Step;
use crate::context::Context;
use crate::epoch::{Lessor, Migration};
use crate::keeper::RowsAreGone;
use crate::sickness::failure_policy::FailureCounts;
use crate::sickness::suspects::Suspects;
use crate::{Ending, Failure, timeouts};

impl Leader {
    pub(super) fn supervise(&mut self, is_review: bool, cx: &mut Context) -> Result<(), Ending> {
        let Phase::Epoch(epoch) = &mut self.phase else { return Ok(()) };
        epoch.note_receipts(&self.followers);
        if epoch.failure.is_some() {
            return self.recover(cx);
        }
        epoch.invite_spares(&self.followers, &self.evictions, cx);
        if let Some(limit) = self.untold_limit.take_if(|_| epoch.has_spares()) {
            epoch.explain_spares(limit, cx);
        }
        let attendance = epoch.check_attendance(&self.followers, cx);
        if attendance.is_ok() {
            match epoch.keeper.advance((&epoch.plan, &epoch.attendance), &self.followers, &self.evictions, cx)
            {
                Ok(hosts) => self.to_tell.extend(hosts),
                Err(RowsAreGone) => {
                    cx.out.notice("recovering, since the hosts that had some stored rows are gone".into());
                    self.change_view(false, cx);
                    return Ok(());
                }
            }
        }
        match attendance.map(|()| epoch.works(&self.followers)) {
            Err((host, failure)) => {
                // Once failures recur, several hosts may be sick, and one epoch is to show them all.
                let may_be_many = !self.evictions.is_empty()
                    && failure.is_sign_of_sickness()
                    && epoch.plan.members.len() > 4;
                let links_fail = epoch.began + cx.me.suspicion(cx.config) * timeouts::LINK_FACTOR;
                let from =
                    if let Failure::Unreachable(_) = failure { links_fail.max(cx.now) } else { cx.now };
                let due = if may_be_many { from + timeouts::suspicion(cx.config.size) } else { cx.now };
                epoch.failure = Some((host, failure, due));
                return self.recover(cx);
            }
            Ok(Some(works)) if epoch.advance(&works, &self.followers, cx).map_err(Ending::Failed)? => {
                self.policy.failure_counts = FailureCounts::default();
                self.evictions.note_checkpoint();
                if epoch.is_durable() {
                    self.suspects = Suspects::default();
                }
            }
            Ok(_) => {}
        }
        match self.authority.consult(epoch, &self.followers, cx) {
            Step::Nothing => {}
            // A commit is announced before the epoch that made it may be left.
            Step::Committed => return Ok(()),
            Step::Overtaken(time, place) => {
                let advice = match cx.config.authority.needs_majority() {
                    true => "",
                    false => " (if those were another run of this scenario, give this one a --run-name)",
                };
                cx.out.notice(format!(
                    "other hosts have committed {time}{place}, so these begin again to catch up{advice}"
                ));
                self.change_view(false, cx);
                return Ok(());
            }
        }
        if epoch.processes.is_some() {
            if is_review
                && let Some(sharing) = epoch.consider_migration(&self.followers, &mut self.evictions, cx)
            {
                // Another number of hosts comes with its own reason.
                self.untold_limit.take_if(|_| sharing.most_working != epoch.plan.sharing.most_working);
                self.sharing = Some(sharing);
            }
            epoch.request_lease(cx);
            epoch.request_checkpoint(cx);
        }
        if is_review {
            epoch.consider_planning_afresh(&self.followers, cx.now);
            self.let_hosts_go(cx);
        }
        self.consider_leaving(cx)
    }

    /// Ends the epoch if it has done what it was to do.
    pub(super) fn consider_leaving(&mut self, cx: &mut Context) -> Result<(), Ending> {
        let Phase::Epoch(epoch) = &self.phase else { return Ok(()) };
        let stop = epoch.plan.stop(cx.config.until);
        // Ending prints that commit, which another start may have passed. A store is waited for longer than etcd.
        if let Some(commit) = epoch.committed.clone().filter(|commit| Some(commit.time()) == stop) {
            if epoch.have_all_printed() || epoch.lacks_lease.is_none() {
                return Err(Ending::Reached(commit));
            } else if epoch.lacks_lease == Some(Lessor::Store) {
                return Ok(());
            }
        }
        let is_at_stop = stop.is_some() && epoch.recorded_time() == stop;
        let [in_one_epoch, in_all] = timeouts::LAST_COMMIT;
        let waited = cx.now - cx.me.reached_stop_at.unwrap_or(cx.now);
        let is_overdue = is_at_stop && cx.now - epoch.recorded_at >= in_one_epoch || waited >= in_all;
        if is_overdue {
            let why = match (self.authority.own.failure(), self.authority.holdup()) {
                (Some((why, _)), _) => format!("etcd does not answer: {why}"),
                (None, Some(what)) => format!("no commit is announced until {what}"),
                (None, None) => "too few hosts are left".into(),
            };
            return Err(Ending::Failed(format!(
                "the run reached --until, but can't commit it, because {why}"
            )));
        }
        // A checkpoint is announced before its epoch is left, unless the authority holds it up.
        let is_printing = epoch.committed.is_some() && !epoch.have_all_printed() && cx.config.shared_store;
        let is_settled =
            epoch.uncommitted(cx.config).is_none() && !is_printing || self.authority.holdup().is_some();
        let has_passed_runaway =
            epoch.plan.conservative_until.is_some_and(|until| Some(until) <= epoch.recorded_time());
        if is_settled && has_passed_runaway && !is_at_stop {
            self.change_view(false, cx);
        } else if let Some(Migration { decided, deadline }) = &epoch.migration
            && (cx.now >= *deadline || is_settled && (epoch.recorded_at > *decided || is_at_stop))
        {
            if epoch.is_handing_over && self.are_all_leaving(cx.config) && !cx.config.is_launched {
                let commit = epoch
                    .committed
                    .as_ref()
                    .map(CommitDelta::time)
                    .filter(|_| epoch.committed == epoch.recorded);
                return if commit.is_some() && epoch.awaits_lines() {
                    Ok(())
                } else {
                    Err(Ending::Preempted(commit))
                };
            }
            self.change_view(true, cx);
        }
        Ok(())
    }
}
