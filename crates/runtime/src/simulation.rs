//! A model with its types erased, so that nothing above the engines need be generic.

use std::any::Any;
use std::io;

use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use warpsim_engine::check::{Checker, Failure};
use warpsim_engine::current_event::Call;
use warpsim_engine::partition::Outlook;
use warpsim_engine::retrace::{self, OnProgress, PastEvent};
use warpsim_engine::sequential::{Pause, Sequential};
use warpsim_engine::what_if::{self, Converter};
use warpsim_engine::worker::{Checkpoint, Damaged, Shard};
use warpsim_engine::{Diagnostic, Ledger, Scaling, Totals, catch_hook_panics, count_lps};
use warpsim_model::kernel::{DeferredRows, Rows, Shares, TableSize};
use warpsim_model::{Divergence, LpId, Model, Segment, Statistics, Summary, Table, TableId, Time};

use crate::huge_pages::HugePages;
use crate::shared::{AddressSpace, Pages, SharedHeap};
use crate::{Template, Witness, WitnessProcess};

/// What the runtime and the program need of a model.
pub trait Simulation: Any + Send + Sync {
    /// See [`Model::layout`].
    fn layout(&self) -> Vec<Segment>;

    /// See [`Model::expected_end`].
    fn expected_end(&self) -> Option<Time>;

    /// See [`Model::busy_until`].
    fn busy_until(&self) -> Option<Time>;

    /// See [`Model::tables`].
    fn tables(&self) -> Vec<Table>;

    /// See [`Model::expected_events`].
    fn expected_events(&self) -> Option<u64>;

    /// What it can tell of good partitions.
    fn outlook(&self) -> Outlook;

    /// How many machines it can use.
    fn scaling(&self) -> Scaling {
        // A long wait for a last timeout takes next to no rounds.
        let end = self
            .expected_end()
            .into_iter()
            .chain(self.busy_until().map(|busy| busy.saturating_add(busy)))
            .min();
        Scaling::new(&self.layout(), self.expected_events().zip(end))
    }

    /// Starts a sequential run. It is in the check mode if it is given a twin and a witness, which were built from the
    /// same scenario.
    fn replay<'a>(&'a self, check: Option<(&'a dyn Simulation, WitnessProcess)>) -> Box<dyn Replay + 'a>;

    /// Goes on sequentially from a whole checkpoint.
    fn resume(&self, checkpoint: &Checkpoint) -> Result<Box<dyn Replay + '_>, Damaged>;

    /// See [`what_if::converter`]. The `old` design is of the same model.
    fn converter<'a>(
        &'a self,
        old: &'a dyn Simulation,
        keys: &[String],
    ) -> Result<Box<dyn Converter + 'a>, Divergence>;

    /// See [`retrace::events_before`].
    fn events_before(&self, bug: &Diagnostic, progress: OnProgress) -> Option<Vec<PastEvent>>;

    /// See [`Call::describe`].
    fn describe_call(&self, call: Call) -> String;

    /// Does the work of a worker process.
    fn work(&self, template: Template) -> io::Result<()>;

    /// Does the work of a witness.
    fn witness(&self, witness: Witness) -> io::Result<()>;

    /// Adds up the [ledgers](crate::WorkerResult::ledgers) of some workers, so that one need be sent in their place.
    fn merge_ledgers(&self, ledgers: &[&[u8]]) -> io::Result<Vec<u8>>;

    /// Draws the conclusions from the [ledgers](crate::WorkerResult::ledgers) of all of a run's workers.
    fn conclude(&self, ledgers: &[&[u8]]) -> io::Result<Verdict>;

    /// The ledger of some shards of the checkpoint at `until`, with what their LPs know, and the rows that those add.
    /// It calls `finish` on this thread, which must be [watched](crate::watch_this_thread).
    fn partial_ledger(
        &self,
        shards: &[Shard],
        until: Time,
    ) -> io::Result<Result<(Vec<u8>, Rows), FailedFinish>>;

    /// Draws the conclusions from such ledgers of a whole checkpoint.
    fn conclude_partial(&self, ledgers: &[&[u8]], until: Time) -> io::Result<Verdict>;
}

/// A sequential run under way.
pub trait Replay {
    /// See [`Sequential::run`].
    fn run(&mut self, until: Time, budget: u64) -> Result<Pause, Failure>;

    /// The events that have happened so far.
    fn totals(&self) -> Totals;

    /// See [`Sequential::cut`].
    fn cut(&self, time: Time) -> Checkpoint;

    /// See [`Sequential::fingerprints`].
    fn fingerprints(&self) -> Vec<u128>;

    /// See [`Sequential::take_rows`].
    fn take_rows(&mut self) -> Rows;

    /// Draws the conclusions from a run that has ended.
    fn conclude(self: Box<Self>) -> Verdict;

    /// Draws them from one that has reached `until`.
    fn conclude_partial(self: Box<Self>, until: Time) -> Verdict;
}

/// A call of `finish` that has failed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FailedFinish {
    /// Whose it was.
    pub lp: LpId,
    /// Whether it panicked. Otherwise it did not return.
    pub is_panic: bool,
    /// What to tell the user.
    pub why: String,
}

/// What a run that has ended comes to. There is a diagnostic if the model panics in finishing it.
pub type Verdict = Result<Conclusion, Box<Diagnostic>>;

/// All that is published of a run that ended well.
pub struct Conclusion {
    /// How many LPs there were.
    pub lps: u32,
    /// The events that happened.
    pub totals: Totals,
    /// What the model makes of them.
    pub summary: Summary,
    /// The rows of tables that had not been taken out before.
    pub last_rows: Rows,
    /// What each table has been given in the whole run.
    pub table_sizes: Vec<TableSize>,
    /// The columns whose cells are yet to be divided by a total.
    pub shares: Vec<Shares>,
    /// The tables whose rows are yet to be made from a series on disk.
    pub deferred: Vec<DeferredRows>,
}

impl Conclusion {
    fn new<M: Model>(model: &M, ledger: Ledger<M::Statistics>) -> Verdict {
        let totals = ledger.totals;
        let (summary, mut output) = ledger.conclude(model)?;
        let table_sizes = (0..model.tables().len()).map(|id| output.size(TableId(id))).collect();
        Ok(Self {
            lps: count_lps(&model.layout()),
            totals,
            summary,
            last_rows: output.take_rows(),
            table_sizes,
            shares: output.shares().to_vec(),
            deferred: output.take_deferred(),
        })
    }
}

impl<M: Model> Simulation for M {
    fn layout(&self) -> Vec<Segment> {
        Model::layout(self)
    }

    fn expected_end(&self) -> Option<Time> {
        Model::expected_end(self)
    }

    fn busy_until(&self) -> Option<Time> {
        Model::busy_until(self)
    }

    fn tables(&self) -> Vec<Table> {
        Model::tables(self)
    }

    fn expected_events(&self) -> Option<u64> {
        Model::expected_events(self)
    }

    fn outlook(&self) -> Outlook {
        Outlook::of(self)
    }

    fn replay<'a>(&'a self, check: Option<(&'a dyn Simulation, WitnessProcess)>) -> Box<dyn Replay + 'a> {
        let Some((twin, mut witness)) = check else {
            return Box::new(Reference::new(self, Sequential::new(self)));
        };
        let twin = (twin as &dyn Any).downcast_ref().expect("a twin is of the same model");
        // The run allocates from a shared heap as a worker would, so that memory from before it can be told apart.
        let heap = SharedHeap::create(1, AddressSpace::Half, Pages::HugeOnceFull)
            .expect("a process can make a heap for one checked run");
        let checker = Checker::new(self, twin)
            .watch_memory(SharedHeap::private_frees)
            .with_witness(Box::new(move |calls| witness.repeat(calls)));
        let run = heap.within(0, || Sequential::new(self));
        Box::new(Reference { checker: Some((checker, heap)), ..Reference::new(self, run) })
    }

    fn resume(&self, checkpoint: &Checkpoint) -> Result<Box<dyn Replay + '_>, Damaged> {
        Ok(Box::new(Reference::new(self, Sequential::resume(self, checkpoint)?)))
    }

    fn converter<'a>(
        &'a self,
        old: &'a dyn Simulation,
        keys: &[String],
    ) -> Result<Box<dyn Converter + 'a>, Divergence> {
        let old = (old as &dyn Any).downcast_ref().ok_or_else(|| Divergence::at_zero("model"))?;
        what_if::converter(old, self, keys)
    }

    fn events_before(&self, bug: &Diagnostic, progress: OnProgress) -> Option<Vec<PastEvent>> {
        retrace::events_before(self, bug, progress)
    }

    fn describe_call(&self, call: Call) -> String {
        call.describe(self)
    }

    fn work(&self, template: Template) -> io::Result<()> {
        template.serve(self)
    }

    fn witness(&self, witness: Witness) -> io::Result<()> {
        witness.serve(self)
    }

    fn conclude(&self, ledgers: &[&[u8]]) -> io::Result<Verdict> {
        Ok(Conclusion::new(self, merge_encoded(ledgers)?))
    }

    fn partial_ledger(
        &self,
        shards: &[Shard],
        until: Time,
    ) -> io::Result<Result<(Vec<u8>, Rows), FailedFinish>> {
        let mut shards = Vec::from_iter(shards);
        shards.sort_by_key(|shard| shard.lps.start);
        let (mut whole, mut rows) = (Ledger::default(), Rows::default());
        for shard in shards {
            let mut ledger = shard.partial_ledger(self, until).map_err(io::Error::other)?;
            if let Some((lp, panic)) = ledger.failure {
                return Ok(Err(FailedFinish { lp, is_panic: true, why: panic.reason }));
            }
            rows.extend(&ledger.output.take_rows());
            whole.merge(ledger);
        }
        Ok(Ok((postcard::to_stdvec(&whole).map_err(io::Error::other)?, rows)))
    }

    fn conclude_partial(&self, ledgers: &[&[u8]], until: Time) -> io::Result<Verdict> {
        let mut whole = merge_encoded(ledgers)?;
        whole.output.stop_at(until);
        Ok(Conclusion::new(self, whole))
    }

    fn merge_ledgers(&self, ledgers: &[&[u8]]) -> io::Result<Vec<u8>> {
        postcard::to_stdvec(&merge_encoded::<M::Statistics>(ledgers)?).map_err(io::Error::other)
    }
}

fn merge_encoded<S: Statistics>(ledgers: &[&[u8]]) -> io::Result<Ledger<S>> {
    const LEAST_SHARED_BYTES: usize = 1 << 20;
    crate::start_rayon();
    // Threads queue for a host's one heap, so small ledgers are decoded sooner by one.
    let share = LEAST_SHARED_BYTES / ledgers.first().map_or(1, |ledger| ledger.len().max(1));
    let parts = ledgers.par_iter().with_min_len(share.max(1));
    let parts = parts.map(|bytes| postcard::from_bytes(bytes).map_err(io::Error::other));
    parts.try_reduce(Ledger::default, |mut whole, part| {
        whole.merge(part);
        Ok(whole)
    })
}

struct Reference<'m, M: Model> {
    model: &'m M,
    run: Sequential<'m, M>,
    checker: Option<(Checker<'m, M>, &'static SharedHeap)>,
    huge_pages: HugePages,
}

impl<'m, M: Model> Reference<'m, M> {
    fn new(model: &'m M, run: Sequential<'m, M>) -> Self {
        Self { model, huge_pages: HugePages::new(run.totals().events()), run, checker: None }
    }
}

impl<M: Model> Replay for Reference<'_, M> {
    fn run(&mut self, until: Time, budget: u64) -> Result<Pause, Failure> {
        catch_hook_panics(|| match &mut self.checker {
            Some((checker, heap)) => heap.within(0, || checker.run(&mut self.run, until, budget)),
            None => {
                self.huge_pages.note(self.run.totals().events());
                self.run.run(until, budget).map_err(Failure::Impossible)
            }
        })
        .map_err(Failure::Hook)?
    }

    fn totals(&self) -> Totals {
        self.run.totals()
    }

    fn cut(&self, time: Time) -> Checkpoint {
        self.run.cut(time)
    }

    fn fingerprints(&self) -> Vec<u128> {
        self.run.fingerprints()
    }

    fn take_rows(&mut self) -> Rows {
        self.run.take_rows()
    }

    fn conclude(self: Box<Self>) -> Verdict {
        Conclusion::new(self.model, self.run.finish())
    }

    fn conclude_partial(self: Box<Self>, until: Time) -> Verdict {
        Conclusion::new(self.model, self.run.finish_early(until))
    }
}
