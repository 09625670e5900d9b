//! A cut at an exact virtual time, saved by ranges of LPs so that any partition can load it.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use warpsim_model::{Envelope, Event, Key, LpId, Model, Output, Rows, Time};

use super::{Lp, Options, Place, Worker};
use crate::execution::Process;
use crate::panics::attempt;
use crate::partition::HostPlan;
use crate::{Ledger, Totals, wire};

/// Some or all of a run's state just before `time`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// Exactly the events before this time have happened.
    pub time: Time,
    /// In any order.
    pub shards: Vec<Shard>,
}

/// One block's LPs, the events that are pending at them, and perhaps a part of the ledger.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    /// The LPs.
    pub lps: Range<u32>,
    /// The totals of its part of the ledger. Those of a whole checkpoint add up to the run's so far.
    pub totals: Totals,
    /// The rest, which only a worker can read.
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
}

/// Shards that do not hold what a worker needs.
#[derive(Debug, thiserror::Error)]
#[error("the checkpoint is damaged or incomplete at LP {0}")]
pub struct Damaged(u32);

/// What a shard's bytes hold.
type Contents<M> =
    (Vec<Process<M>>, Vec<Envelope<<M as Model>::Event>>, Option<Output<<M as Model>::Statistics>>);

impl Shard {
    /// Whether it holds any of `lps`.
    pub fn overlaps(&self, lps: &Range<u32>) -> bool {
        self.lps.start.max(lps.start) < self.lps.end.min(lps.end)
    }
}

impl<'m, M: Model> Worker<'m, M> {
    pub(super) fn cut(&mut self, time: Time) -> Checkpoint {
        self.commit_before(Key::at(time));
        assert!(self.history.is_empty(), "a cut was taken with events uncommitted");
        let mut ledger = Some(&self.ledger);
        let shards = self.blocks.iter().map(|block| {
            let lps = &self.lps[self.reach.index(LpId(block.lps.start))..][..block.lps.len()];
            let processes: Vec<_> = lps.iter().map(|lp| &lp.process).collect();
            let pending: Vec<_> = block.calendar.events().collect();
            let ledger = ledger.take();
            let mut bytes = Vec::new();
            wire::append(&(processes, pending, ledger.map(|ledger| &ledger.output)), &mut bytes);
            Shard {
                lps: block.lps.clone(),
                totals: ledger.map(|ledger| ledger.totals).unwrap_or_default(),
                bytes,
            }
        });
        Checkpoint { time, shards: shards.collect() }
    }

    /// Takes out the rows of tables that have been committed, if they have at least so many cells. Shards hold
    /// no rows, so whoever stores a cut must take all of them out before the worker goes on.
    pub fn take_rows(&mut self, least_cells: usize) -> Option<Rows> {
        let output = &mut self.ledger.output;
        (output.rows().cell_count() >= least_cells).then(|| output.take_rows())
    }

    /// The host's worker number `me`, at a checkpoint that has at least the shards that overlap its LPs.
    pub fn resume(
        model: &'m M,
        plan: &HostPlan,
        me: usize,
        options: Options,
        checkpoint: &Checkpoint,
    ) -> Result<Self, Damaged> {
        let mut worker = Self::without_lps(model, plan, me, options, checkpoint.time);
        let mine = plan.worker_lps(me);
        let mut shards: Vec<_> = checkpoint.shards.iter().filter(|shard| shard.overlaps(&mine)).collect();
        shards.sort_by_key(|shard| shard.lps.start);
        let mut next = mine.start;
        for shard in shards {
            if shard.lps.start.max(mine.start) != next {
                return Err(Damaged(next));
            }
            attempt(|| worker.load(shard, checkpoint.time)).ok_or(Damaged(next))?;
            next = shard.lps.end.min(mine.end);
        }
        if next == mine.end { Ok(worker) } else { Err(Damaged(next)) }
    }

    fn load(&mut self, shard: &Shard, time: Time) -> Option<()> {
        let mine = &self.reach.worker;
        let (processes, pending, output): Contents<M> = postcard::from_bytes(&shard.bytes).ok()?;
        let belongs =
            |envelope: &Envelope<_>| shard.lps.contains(&envelope.to.0) && envelope.key.time() >= time;
        if processes.len() != shard.lps.len() || !pending.iter().all(belongs) {
            return None;
        }
        let processes = shard.lps.clone().zip(processes).filter(|(id, _)| mine.contains(id));
        self.lps.extend(processes.map(|(_, process)| Lp::new(process)));
        for envelope in pending.into_iter().filter(|envelope| mine.contains(&envelope.to.0)) {
            let Place::Block(block) = self.directory.find(envelope.to) else { return None };
            self.blocks[block as usize].calendar.push(envelope);
            if !envelope.event.is_maintenance() {
                self.last_real = self.last_real.max(envelope.key);
            }
        }
        // Several workers may share a shard, and only one must count its ledger.
        if mine.contains(&shard.lps.start) {
            self.ledger.merge(Ledger {
                totals: shard.totals,
                output: output.unwrap_or_default(),
                failure: None,
            });
        }
        Some(())
    }
}
