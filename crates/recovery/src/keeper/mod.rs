//! The keeper of copies. It compares what must survive with where the present roster wants it, and has hosts copy and prune
//! until the two agree.
//!
//! ```text
//! listings ──► ledger ──► shortfalls ──► batches ──► each host fetches and syncs ──► receipts ──► ledger
//!                 └─────► safety ──► commits, hand-overs and pruning
//! ```
//!
//! It acts on states, and not on events: whatever has changed, it makes the same comparison. It works for the leader, and
//! knows nothing that the disks' listings don't tell the next one. What an epoch writes itself goes to its
//! [replicas](crate::replicas) at once, and the epoch ends if those are lost or fall short of the roster.

mod ledger;
mod presence;
mod safety;
mod shortfalls;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use ledger::Ledger;
use presence::Presence;
use safety::Safety;
pub(crate) use shortfalls::RowsAreGone;
use warpsim_catalog::{CheckpointId, Inventory, PieceLocation, Retention};
use warpsim_model::Time;

use crate::attendance::Attendance;
use crate::batch::{Batch, Progress, Purpose, Transfer};
use crate::context::Context;
use crate::followers::Followers;
use crate::message::Work;
use crate::sickness::eviction::Evictions;
use crate::{Config, HostId, Plan, timeouts};

/// So many transfers keep a heartbeat small.
const TRANSFERS_IN_A_BATCH: usize = 40;
/// The user is told of a kept file after this many tries to copy it.
const QUIET_TRIES: u32 = 3;

pub(crate) struct Keeper {
    ledger: Ledger,
    /// The hosts that it last compared the ledger with.
    presence: Presence,
    /// Whether a host that is not quarantined has listed its disk since the plan was made.
    has_late_listing: bool,
    safety: Safety,
    /// What each host has yet to copy. No purpose waits behind another.
    lanes: BTreeMap<(Purpose, HostId), Lane>,
    batches: u64,
    /// What transfers have failed for since the last comparison, how many comparisons have had such, and when the next is due.
    failed: BTreeSet<Purpose>,
    tries: u32,
    retry_at: Option<Duration>,
    /// Until when a checkpoint waits for spares. Many rows must not keep a run from committing.
    awaits_spares_until: Duration,
    holds_up_commits: bool,
    retention: Retention,
}

#[derive(Default)]
struct Lane {
    ordered: Option<Batch>,
    queue: VecDeque<Transfer>,
}

impl Keeper {
    /// It takes in the listings that the plan was made from, while their hosts still offer them.
    pub fn new(
        plan: &Plan,
        store: &Inventory,
        followers: &Followers,
        evictions: &Evictions,
        cx: &Context,
    ) -> Self {
        let origin = plan.origin.as_ref().map(|origin| origin.commit.checkpoint);
        let mut ledger = Ledger::new(plan, store, cx.config);
        ledger.read_listings(plan.epoch, followers, evictions);
        Self {
            ledger,
            presence: Presence::default(),
            has_late_listing: false,
            safety: Safety::default(),
            lanes: BTreeMap::new(),
            batches: 0,
            failed: BTreeSet::new(),
            tries: 0,
            retry_at: None,
            awaits_spares_until: cx.now + timeouts::SCRUB_HEAD_START,
            holds_up_commits: false,
            retention: Retention {
                epoch: plan.epoch,
                from: Time::ZERO,
                last_two: [origin, None],
                committed: None,
                may_be_committed: Time::MAX,
                latest_record: plan.floor,
            },
        }
    }

    /// Orders whatever copies are lacking. Returns the hosts that have a new batch.
    pub fn advance(
        &mut self,
        (plan, attendance): (&Plan, &Attendance),
        followers: &Followers,
        evictions: &Evictions,
        cx: &mut Context,
    ) -> Result<Vec<HostId>, RowsAreGone> {
        let work_of = |host| followers.get(&host)?.status.activity.work_in(plan.epoch);
        let listed = self.ledger.read_listings(plan.epoch, followers, evictions);
        self.has_late_listing |= listed.iter().any(|&host| !evictions.is_quarantined(host));
        self.read_receipts(work_of, cx);
        let presence =
            Presence::of(&self.ledger.listings, (plan, attendance), followers, evictions, cx.config);
        let is_due = self.retry_at.take_if(|at| cx.now >= *at).is_some()
            || !listed.is_empty()
            || self.presence != presence;
        let busy = self.busy_purposes();
        if is_due {
            self.presence = presence;
            self.compare(plan, cx.config)?;
        }
        self.lanes.retain(|_, lane| lane.ordered.is_some() || !lane.queue.is_empty());
        // The test takes time for each file, so it is not made at every receipt.
        if is_due || self.busy_purposes() != busy {
            self.safety = Safety::of(&self.ledger, plan, &self.presence, cx.config);
        }
        if self.lanes.is_empty() && self.failed.is_empty() {
            self.tries = 0;
        }
        let is_awaited = |purpose: Purpose| {
            purpose.is_vital() || purpose == Purpose::Spare && cx.now < self.awaits_spares_until
        };
        let failed = self.failed.iter().copied();
        self.holds_up_commits = self.lanes.keys().map(|&(purpose, _)| purpose).chain(failed).any(is_awaited);
        let mut told = Vec::new();
        for (&(purpose, host), lane) in &mut self.lanes {
            if lane.ordered.is_none() && work_of(host).is_some() {
                self.batches += 1;
                let transfers = lane.queue.drain(..lane.queue.len().min(TRANSFERS_IN_A_BATCH)).collect();
                lane.ordered = Some(Batch {
                    epoch: plan.epoch,
                    number: self.batches,
                    purpose,
                    transfers,
                    is_last: lane.queue.is_empty(),
                });
                told.push(host);
            }
        }
        Ok(told)
    }

    fn busy_purposes(&self) -> [bool; Purpose::ALL.len()] {
        Purpose::ALL.map(|it| self.lanes.range((it, HostId(0))..=(it, HostId(u32::MAX))).next().is_some())
    }

    fn read_receipts<'f>(&mut self, work_of: impl Fn(HostId) -> Option<&'f Work>, cx: &mut Context) {
        for (&(purpose, host), lane) in &mut self.lanes {
            let Some(Progress { number, failed: Some(failed) }) =
                work_of(host).and_then(|work| work.batches.get(&purpose))
            else {
                continue;
            };
            let Some(batch) = lane.ordered.take_if(|batch| batch.number == *number) else { continue };
            for (place, transfer) in batch.transfers.into_iter().enumerate() {
                if !failed.contains(&place) {
                    let is_on_disk = !(cx.config.shared_store && purpose.is_for_store());
                    self.ledger.add(is_on_disk.then_some(host), purpose, transfer.files);
                    continue;
                }
                if self.retry_at.is_none() {
                    let [least, most] = timeouts::COPY_RETRY;
                    self.retry_at = Some(cx.now + most.min(least * (1 << self.tries.min(16))));
                    self.tries += 1;
                    if self.tries == QUIET_TRIES && purpose == Purpose::Kept {
                        cx.out.notice(format!(
                            "{host} can't get a copy of {}, which lacks one",
                            transfer.files
                        ));
                    }
                }
                self.failed.insert(purpose);
            }
        }
    }

    /// Works out afresh what is to be copied. A batch that is under way stays, unless it waits for a host that is gone.
    fn compare(&mut self, plan: &Plan, config: &Config) -> Result<(), RowsAreGone> {
        let presence = &self.presence;
        self.failed.clear();
        self.lanes.retain(|&(_, host), lane| {
            lane.queue.clear();
            presence.is_member(host) && lane.sources().all(|source| presence.sources.contains(&source))
        });
        let items = self.ledger.items(plan, presence, config);
        for (purpose, host, transfer) in shortfalls::of(items, plan, presence, config)? {
            let lane = self.lanes.entry((purpose, host)).or_default();
            if lane.ordered.iter().flat_map(|batch| &batch.transfers).all(|it| it.files != transfer.files) {
                lane.queue.push_back(transfer);
            }
        }
        Ok(())
    }

    /// The batches that a host has yet to begin.
    pub fn batches_for(&self, host: HostId, work: &Work) -> Vec<Batch> {
        let ordered = Purpose::ALL.iter().filter_map(|&it| self.lanes.get(&(it, host))?.ordered.as_ref());
        let has_begun = |it: &Batch| work.batches.get(&it.purpose).is_some_and(|its| its.number == it.number);
        ordered.filter(|batch| !has_begun(batch)).cloned().collect()
    }

    /// Whether copies are under way that the next checkpoint is to wait for. Every checkpoint lists the inherited rows.
    pub fn holds_up_commits(&self) -> bool {
        self.holds_up_commits
    }

    /// The hosts that have copies to make.
    pub fn busy_hosts(&self) -> impl Iterator<Item = HostId> {
        self.lanes.keys().map(|&(_, host)| host)
    }

    /// Whether the epoch's checkpoints are [safe](safety).
    pub fn may_commit(&self) -> bool {
        self.safety.may_commit && !self.holds_up_commits
    }

    /// Whether all that must survive is [safe](safety) without a host that is leaving.
    pub fn can_do_without(&self, host: HostId) -> bool {
        self.retention.last_two[1].is_some() && !self.is_behind() && self.safety.dispensable.contains(&host)
    }

    /// Whether a new plan might begin with a later checkpoint than the epoch has.
    pub fn may_have_found_more(&self) -> bool {
        self.has_late_listing && self.is_behind()
    }

    fn is_behind(&self) -> bool {
        let [origin, last] = self.retention.last_two;
        last.or(origin).map_or(Time::ZERO, |checkpoint| checkpoint.time) < self.ledger.latest_record
    }

    /// Where the inherited rows can be had now.
    pub fn inherited_rows(&self, plan: &Plan) -> Vec<PieceLocation> {
        let mut rows = self.ledger.inherited_rows(plan, &self.presence);
        rows.iter_mut().for_each(|at| at.holders.retain(|host| self.presence.sources.contains(host)));
        rows
    }

    /// Which checkpoints are still wanted.
    pub fn retention(&self) -> Retention {
        self.retention
    }

    /// All members have recorded this checkpoint, so the origin needs no more copies.
    pub fn note_recorded(&mut self, checkpoint: CheckpointId) {
        let Retention { from, last_two, .. } = &mut self.retention;
        (*from, *last_two) = (checkpoint.time, [last_two[1].or(last_two[0]), Some(checkpoint)]);
        self.ledger.origin = None;
        self.lanes.retain(|&(purpose, _), _| purpose != Purpose::Origin);
        self.failed.remove(&Purpose::Origin);
    }

    pub fn note_committed(&mut self, checkpoint: CheckpointId, stop: Option<Time>) {
        self.retention.committed = Some(checkpoint);
        // Earlier runs may have stopped at the same time. Their checkpoints go only now that no other epoch can commit.
        if stop == Some(checkpoint.time) {
            self.retention.from = checkpoint.time.saturating_add(Time(1));
        }
    }
}

impl Lane {
    fn sources(&self) -> impl Iterator<Item = HostId> {
        let transfers = self.ordered.iter().flat_map(|batch| &batch.transfers).chain(&self.queue);
        transfers.flat_map(|transfer| transfer.from.iter().copied())
    }
}
