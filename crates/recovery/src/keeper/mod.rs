//! The keeper of copies. It compares what must survive with where the present roster wants it, and has hosts copy and prune
//! until the two agree.
//!
//! ```text
//! listings ──► ledger ──► shortfalls ──► batches ──► each host fetches and syncs ──► receipts ──► ledger
//! ```
//!
//! It acts on states, and not on events: whatever has changed, it makes the same comparison. It works for the leader, and
//! knows nothing that the disks' listings don't tell the next one. What an epoch writes itself goes to its
//! [replicas](crate::replicas) at once, and the epoch ends if those are lost or fall short of the roster.

mod ledger;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

pub(crate) use ledger::RowsAreGone;
use ledger::{Ledger, Presence};
use warpsim_catalog::{CheckpointId, Inventory, Retention};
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
/// A host that is leaving waits for this many tries to copy a file of its.
const TRIES_FOR_A_LEAVER: u32 = 3;

pub(crate) struct Keeper {
    ledger: Ledger,
    /// The hosts that it last compared the ledger with. It has none while a comparison is due.
    compared: Option<Presence>,
    /// What each host has yet to copy. No purpose waits behind another.
    lanes: BTreeMap<(Purpose, HostId), Lane>,
    batches: u64,
    /// The transfers that have failed since the last comparison, how many comparisons have had such, and when the next is due.
    failed: Vec<(Purpose, Transfer)>,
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
    pub fn new(now: Duration, plan: &Plan, store: &Inventory, config: &Config) -> Self {
        let origin = plan.origin.as_ref().map(|origin| origin.commit.checkpoint);
        Self {
            ledger: Ledger::new(plan, store, config),
            compared: None,
            lanes: BTreeMap::new(),
            batches: 0,
            failed: Vec::new(),
            tries: 0,
            retry_at: None,
            awaits_spares_until: now + timeouts::SCRUB_HEAD_START,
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

    /// Takes in listings, while their hosts still offer them.
    pub fn read_listings(&mut self, followers: &Followers, evictions: &Evictions) {
        if self.ledger.read_listings(self.retention.epoch, followers, evictions) {
            self.compared = None;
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
        self.read_listings(followers, evictions);
        self.read_receipts(work_of, cx);
        let presence = self.ledger.presence(plan, attendance, followers, evictions, cx.config);
        if self.retry_at.take_if(|at| cx.now >= *at).is_some() || self.compared.as_ref() != Some(&presence) {
            self.compare(plan, &presence, cx.config)?;
            self.compared = Some(presence);
        }
        self.lanes.retain(|_, lane| lane.ordered.is_some() || !lane.queue.is_empty());
        if self.lanes.is_empty() && self.failed.is_empty() {
            self.tries = 0;
        }
        let is_awaited = |purpose: Purpose| {
            purpose.is_vital() || purpose == Purpose::Spare && cx.now < self.awaits_spares_until
        };
        let failed = self.failed.iter().map(|(purpose, _)| *purpose);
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
                    self.ledger.add((purpose != Purpose::Upload).then_some(host), transfer.files);
                    continue;
                }
                if self.retry_at.is_none() {
                    let [least, most] = timeouts::COPY_RETRY;
                    self.retry_at = Some(cx.now + most.min(least * (1 << self.tries.min(16))));
                    self.tries += 1;
                    if self.tries == TRIES_FOR_A_LEAVER && purpose == Purpose::Kept {
                        cx.out.notice(format!(
                            "{host} can't get a copy of {}, which lacks one",
                            transfer.files
                        ));
                    }
                }
                self.failed.push((purpose, transfer));
            }
        }
    }

    /// Works out afresh what is to be copied. A batch that is under way stays, unless it waits for a host that is gone.
    fn compare(&mut self, plan: &Plan, presence: &Presence, config: &Config) -> Result<(), RowsAreGone> {
        self.failed.clear();
        self.lanes.retain(|&(_, host), lane| {
            lane.queue.clear();
            presence.counts(host) && lane.sources().all(|source| presence.sources.contains(&source))
        });
        for (purpose, host, transfer) in self.ledger.shortfalls(plan, presence, config)? {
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

    /// Every checkpoint lists the inherited rows, so none is durable until those are.
    pub fn holds_up_commits(&self) -> bool {
        self.holds_up_commits
    }

    /// The hosts that have copies to make.
    pub fn busy_hosts(&self) -> impl Iterator<Item = HostId> {
        self.lanes.keys().map(|&(_, host)| host)
    }

    /// Whether a host has a file that is still to be copied.
    pub fn needs(&self, host: HostId) -> bool {
        let failed = self.failed.iter().flat_map(|(_, transfer)| transfer.from.iter().copied());
        let failed = failed.filter(|_| self.tries < TRIES_FOR_A_LEAVER);
        self.lanes.values().flat_map(Lane::sources).chain(failed).any(|source| source == host)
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
        self.failed.retain(|&(purpose, _)| purpose != Purpose::Origin);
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
