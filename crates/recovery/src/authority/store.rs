//! The shared store as the authority. It has the run's id, and the leader records each commit there.
//!
//! Two groups of hosts, or two starts of the run, may use it without meeting. So before a line is printed, the leader marks its
//! time in the store, and sees that no later one is marked. The answer is a lease. A leader that finds an earlier mark of another
//! prints no commit until that one's lease is over. A run that has an etcd as well does the same.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use warpsim_catalog::{EpochId, Inventory, RunId};
use warpsim_model::Time;

use super::Authority;
use crate::context::Context;
use crate::followers::Followers;
use crate::past::{Mark, Marks};
use crate::{Action, FormerNames, timeouts};

/// The store, where the run has no etcd. All that it is asked is asked with an etcd too, by [`Store`].
pub(super) struct StoreAlone;

impl Authority for StoreAlone {}

/// A leader's dealings with the store.
#[derive(Default)]
pub(crate) struct Store {
    /// The run's id when it was last listed, and all that were found, under any name, with their last commits.
    pub run: RunId,
    pub found: BTreeMap<RunId, Time>,
    /// The last commit under any name that the disks remember the run to have had.
    pub under_former_names: Time,
    /// Whether any line had been marked before one of its own. If not, no launcher can have one yet to show.
    pub has_other_marks: bool,
    /// The former ids that it has had its host look for.
    sought: BTreeSet<RunId>,
    /// This leader's name, unless an etcd keeps the lines of all leaders in order.
    name: Option<u64>,
    /// The request that is under way, with the real clock and the running time as it was sent.
    asking: Option<(Mark, Duration, Duration)>,
    /// The last that was answered, with the latest time in the store, and the end of its lease by the real clock.
    answered: Option<(Mark, Time, Duration)>,
    /// How long that took.
    answer_time: Duration,
    /// The latest time that it has marked. No earlier mark has got a lease since.
    marked: Time,
    /// The time by which overtaken leaders have lost their leases, and the time before which nothing is marked.
    others_end: Duration,
    next_mark: Duration,
}

impl Store {
    pub fn new(name: Option<u64>) -> Self {
        Self { name, ..Self::default() }
    }

    /// The other ids that hosts remember the run to have had, if any is news. The leader's own disk may know of none.
    pub fn names_to_seek(&mut self, followers: &Followers) -> Option<FormerNames> {
        let (statuses, known) = (followers.values().map(|follower| &follower.status), self.sought.clone());
        let ids = statuses.clone().flat_map(|status| status.knowledge.memory.ids_in_stores());
        self.sought.extend(ids.filter(|&id| id != self.run));
        let floor = || statuses.map(|status| status.floor).max().unwrap_or_default();
        (self.sought != known).then(|| FormerNames { ids: self.sought.clone(), floor: floor() })
    }

    /// Returns the listing with the latest time that the store has told of. It may have no record of that commit.
    pub fn hear_listing(&mut self, listed: Inventory, run: RunId, found: BTreeMap<RunId, Time>) -> Inventory {
        (self.run, self.found) = (run, found);
        let marked = self.answered.map_or(Time::ZERO, |(_, latest, _)| latest);
        Inventory { recorded: listed.recorded.max(marked).max(self.under_former_names), ..listed }
    }

    /// Whether the lease would end before another could be had.
    pub fn is_running_out(&self, cx: &Context) -> bool {
        self.answered.is_none_or(|(.., end)| cx.out.lease.clock + self.answer_time >= end)
    }

    /// Whether a line of this time may be printed now. It fails with a later time that others have announced.
    pub fn allows(&self, epoch: EpochId, time: Time, is_commit: bool, cx: &Context) -> Result<bool, Time> {
        match self.answered.filter(|(mark, ..)| (mark.epoch, mark.time) == (epoch, time)) {
            Some((_, latest, _)) if latest > time => Err(latest),
            Some((.., end)) => Ok(cx.out.lease.clock < end && (!is_commit || cx.now >= self.others_end)),
            None => Ok(false),
        }
    }

    /// Asks for a lease, unless that would be in vain for now.
    pub fn ask(&mut self, epoch: EpochId, time: Time, is_commit: bool, cx: &mut Context) {
        let is_due = cx.now >= self.next_mark && (!is_commit || cx.now >= self.others_end);
        if is_due && self.asking.is_none_or(|(mark, ..)| mark.epoch != epoch) {
            let mark = Mark { epoch, time, author: self.name.unwrap_or(0) };
            self.asking = Some((mark, cx.out.lease.clock, cx.now));
            cx.out.act(Action::MarkStore(mark));
        }
    }

    pub fn hear_answer(&mut self, mark: Mark, Marks { latest, overtaken, is_first }: Marks, cx: &Context) {
        self.has_other_marks |= !is_first;
        let leases = timeouts::STORE_LEASE + cx.out.lease.until_last_line();
        let may_have_lease = |&(time, author): &(Time, u64)| time >= self.marked && author != mark.author;
        if overtaken.iter().any(may_have_lease) {
            self.others_end = cx.now + leases;
        }
        self.marked = self.marked.max(mark.time);
        let Some((_, clock, since)) = self.asking.take_if(|(asked, ..)| *asked == mark) else { return };
        // A store that is always slow must not silence the run. But one slow answer may be stale.
        let took = cx.now - since;
        let allowance = took.min(std::mem::replace(&mut self.answer_time, took) * 2);
        // A line needs the site's etcd's lease at the same moment, so this one must last until it is renewed.
        let allowance = allowance * if self.name.is_none() { 2 } else { 1 };
        self.answered = Some((mark, latest, clock + allowance + timeouts::STORE_LEASE));
        // Or two leaders that can't reach each other would each keep the other from printing.
        if latest > mark.time {
            self.next_mark = cx.now + leases + timeouts::TURN;
        }
    }
}
