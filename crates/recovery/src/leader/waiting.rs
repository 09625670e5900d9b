//! Tells the user which hosts a run is waiting for, once one step of the protocol has taken several seconds.

use std::collections::BTreeSet;
use std::time::Duration;

use warpsim_catalog::{CommitDelta, EpochId};
use warpsim_model::Time;

use crate::context::Context;
use crate::epoch::{Epoch, Lessor};
use crate::followers::Followers;
use crate::host_names::name_some;
use crate::leader::view_change::ViewChange;
use crate::message::{Activity, Work};
use crate::{HostId, timeouts};

/// A step that some hosts have yet to take.
pub(crate) struct Wait {
    step: Step,
    hosts: Vec<HostId>,
}

#[derive(Clone, Copy, PartialEq)]
struct Step {
    epoch: EpochId,
    /// The last checkpoint before it.
    after: Option<Time>,
    task: &'static str,
}

/// The step that is being waited for, since when, and whether the user has been told of it.
#[derive(Default)]
pub(crate) struct WaitNotice(Option<(Step, Duration, bool)>);

impl WaitNotice {
    /// Returns the hosts that have had time to answer.
    pub fn update(&mut self, wait: Option<Wait>, cx: &mut Context) -> Vec<HostId> {
        let Some(Wait { step, hosts }) = wait.filter(|wait| !wait.hosts.is_empty()) else {
            self.0 = None;
            return Vec::new();
        };
        self.0.take_if(|(last, ..)| *last != step);
        let (_, since, is_told) = self.0.get_or_insert((step, cx.now, false));
        if cx.now - *since >= timeouts::WAIT_NOTICE && !std::mem::replace(is_told, true) {
            cx.out.notice(format!("waiting for {} to {}", name_some(&hosts), step.task));
        }
        if cx.now - *since >= timeouts::ANSWER { hosts } else { Vec::new() }
    }
}

impl ViewChange {
    /// The step that the view change is waiting for.
    pub fn wait(&self, followers: &Followers, leader: HostId) -> Option<Wait> {
        let (task, hosts) = match followers.get(&leader)?.status.activity {
            _ if self.store.is_none() => ("list the shared store", vec![leader]),
            Activity::Listing(_) => ("list its disk", vec![leader]),
            _ => ("list the stored checkpoints", self.unlisted.clone()),
        };
        Some(Wait { step: Step { epoch: self.epoch, after: None, task }, hosts })
    }
}

impl Epoch {
    pub fn wait(&self, followers: &Followers, cx: &Context) -> Option<Wait> {
        let lacking = |task, has_done: &dyn Fn(&Work, u32) -> bool| {
            let is_late = |host, workers| match followers.get(&host).map(|follower| &follower.status.activity)
            {
                Some(Activity::Working(_, work)) => !has_done(work, workers),
                _ => true,
            };
            let workers = |host| self.plan.member(host).map_or(0, |member| member.workers);
            let hosts = self.attendance.hosts().filter(|&host| is_late(host, workers(host)));
            let step = Step { epoch: self.plan.epoch, after: self.recorded_time(), task };
            Wait { step, hosts: hosts.collect() }
        };
        let of_epoch = |task, hosts| Wait { step: Step { epoch: self.plan.epoch, after: None, task }, hosts };
        let is_printing = self.awaits_lines();
        if self.processes.is_none() {
            Some(lacking("load the checkpoint and start the workers", &|work, _| work.pids.is_some()))
        } else if let Some(commit) = self.recording.as_ref().filter(|_| self.recording != self.recorded) {
            Some(lacking("record a checkpoint", &|work, _| work.recorded == Some(commit.checkpoint)))
        } else if self.keeper.holds_up_commits() {
            let hosts = BTreeSet::from_iter(self.keeper.busy_hosts());
            Some(of_epoch("store files that lack copies", hosts.into_iter().collect()))
        } else if is_printing && !cx.me.has_lease {
            let hosts =
                self.attendance.hosts().filter(|&host| !cx.out.lease.is_granted_by_follower(host, cx.config));
            Some(of_epoch("answer soon enough for a lease", hosts.collect()))
        } else if is_printing && let Some(lessor) = self.lacks_lease {
            let task = match lessor {
                Lessor::Etcd => "hear from etcd soon enough for a lease",
                Lessor::Store => "get a lease from the shared store",
            };
            Some(of_epoch(task, vec![self.plan.leader]))
        } else if is_printing && self.uncommitted(cx.config).is_some() {
            let time = self.committed.as_ref().map(CommitDelta::time);
            let wait = lacking("print the last line", &|work, _| work.has_printed(self.committed.as_ref()));
            Some(Wait { step: Step { after: time, ..wait.step }, ..wait })
        } else {
            let has_stored = |work: &Work, workers| workers == 0 || !work.stored.is_empty();
            cx.me.storing.map(|_| lacking("store the copies of a checkpoint", &has_stored))
        }
    }
}
