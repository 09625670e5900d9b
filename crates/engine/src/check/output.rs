//! Checks that what `tally`, `finish` and `conclude` give depends neither on earlier calls, nor on what saving loses.

use serde::{Deserialize, Serialize};
use warpsim_model::kernel::{Call, Effects, Rows};
use warpsim_model::{Impossible, LpId, Model, Output, Statistics, Table, TableId, Time, ensure};

use super::behaviour::{hash_in_any_order, reload, save};
use crate::count_lps;
use crate::diagnostic::show;
use crate::execution::Process;
use crate::lookahead::Lookaheads;
use crate::panics::{attempt, catch};

/// So many observations are tallied backwards at a time.
const BATCH: usize = 1024;

/// The run's output twice over: as a sequential run adds it up, and as many workers might, with the model's twin.
pub(super) struct OrderCheck<M: Model> {
    in_order: Part<M>,
    /// There is none once a part has not come back, or has made the model panic.
    scattered: Option<Part<M>>,
    batch: Vec<M::Observation>,
    tables: Vec<Table>,
}

/// Statistics, and a hash of the rows that were recorded with them.
pub(super) struct Part<M: Model> {
    output: Output<M::Statistics>,
    rows: u64,
}

/// All that is published of a run, but for its rows, of which it has hashes.
#[derive(PartialEq, Hash)]
pub(super) struct Published {
    totals: Option<(String, u64)>,
    conclusions: Option<(String, u64)>,
}

impl<M: Model> OrderCheck<M> {
    pub fn new(model: &M) -> Self {
        Self {
            in_order: Part::new(),
            scattered: Some(Part::new()),
            batch: Vec::new(),
            tables: model.tables(),
        }
    }

    /// Takes the next observations of the run.
    pub fn note(&mut self, twins: [&M; 2], observations: &[M::Observation]) {
        self.batch.extend(observations);
        if self.batch.len() >= BATCH {
            self.tally_batch(twins);
        }
    }

    /// Finishes the LPs, and compares the two results. Returns the statistics, as saved, unless a `finish` panics, which
    /// ends the run anyway.
    pub fn conclude(
        mut self,
        [model, twin]: [&M; 2],
        lps: &[Process<M>],
        end: End,
    ) -> Result<Option<Vec<u8>>, Impossible> {
        self.tally_batch([model, twin]);
        let lps = (0..lps.len() as u32).map(LpId).zip(lps);
        for (id, lp) in lps.clone() {
            if self.in_order.finish(model, (id, lp), end, &self.tables).is_none() {
                return Ok(None);
            }
        }
        lps.rev().for_each(|lp| self.scatter(|part, tables| part.finish(twin, lp, end, tables)));
        let saved = attempt(|| postcard::to_stdvec(&self.in_order.output.statistics).ok());
        let expected = self.in_order.publish(model, end, &self.tables);
        let found = self.scattered.map(|whole| whole.publish(twin, end, &self.tables));
        ensure!(
            found.as_ref().is_some_and(|found| found.totals == expected.totals),
            "the statistics come out otherwise when they are added up in parts, as in a parallel run, or the rows do. \
             `tally` and `finish` must only add to them, and their values must survive a trip through serde"
        );
        ensure!(
            found == Some(expected),
            "`conclude` gives something else when it is called again. It must depend only on the design and the \
             statistics, and not on the order of a hash map"
        );
        Ok(saved)
    }

    fn tally_batch(&mut self, [model, twin]: [&M; 2]) {
        let batch = std::mem::take(&mut self.batch);
        attempt(|| self.in_order.tally(model, batch.iter(), &self.tables));
        for half in 0..2 {
            self.scatter(|part, tables| part.tally(twin, batch.iter().rev().skip(half).step_by(2), tables));
        }
    }

    /// Has `add` fill a worker's part of the output, and merges that as a host does.
    fn scatter(&mut self, add: impl FnOnce(&mut Part<M>, &[Table]) -> Option<()>) {
        self.scattered = attempt(|| {
            let (mut whole, mut part) = (self.scattered.take()?, Part::new());
            add(&mut part, &self.tables)?;
            let saved = postcard::to_stdvec(&part.output.statistics).ok()?;
            whole.output.statistics.merge(postcard::from_bytes(&saved).ok()?);
            whole.rows = whole.rows.wrapping_add(part.rows);
            Some(whole)
        });
    }
}

/// The result of a run that is stopped before its first event. If that is another after the run, then handlers have
/// left something in the model or in a `static`, which each worker would keep to itself.
pub(super) fn result_at_zero<M: Model>(model: &M, lookaheads: &Lookaheads) -> Published {
    let (lps, tables) = (count_lps(&model.layout()), model.tables());
    let (effects, mut whole) = (&mut Effects::new(lps), Part::new());
    let end = End { time: Time::ZERO, is_partial: true };
    for id in (0..lps).map(LpId) {
        effects.clear();
        if let Ok(lp) =
            Process::start(id, lookaheads, &mut Call { model, effects, output: &mut whole.output })
        {
            whole.finish(model, (id, &lp), end, &tables);
        }
    }
    whole.publish(model, end, &tables)
}

impl<M: Model> Part<M> {
    pub fn new() -> Self {
        Self { output: Output::default(), rows: 0 }
    }

    /// Takes the rows out of a run's `output`.
    pub fn take_rows(&mut self, output: &mut Output<M::Statistics>, tables: &[Table]) {
        self.rows = self.rows.wrapping_add(hash_rows(&output.take_rows(), tables));
    }

    /// Takes its statistics too.
    pub fn take_all(&mut self, output: &mut Output<M::Statistics>, tables: &[Table]) {
        self.take_rows(output, tables);
        self.output.merge(std::mem::take(output));
    }

    fn tally<'a>(
        &mut self,
        model: &M,
        observations: impl Iterator<Item = &'a M::Observation>,
        tables: &[Table],
    ) -> Option<()> {
        for &observation in observations {
            model.tally(observation, &mut self.output);
            self.rows = self.rows.wrapping_add(hash_rows(&self.output.take_rows(), tables));
        }
        Some(())
    }

    fn finish(&mut self, model: &M, (id, lp): (LpId, &Process<M>), end: End, tables: &[Table]) -> Option<()> {
        let verdict = end.finish(model, id, lp, &mut self.output);
        self.rows = self.rows.wrapping_add(hash_rows(&self.output.take_rows(), tables));
        verdict.ok()
    }

    pub fn publish(self, model: &M, end: End, tables: &[Table]) -> Published {
        let mut totals = None;
        let conclusions = attempt(|| {
            let mut output = self.output.totalled();
            totals = Some((show(|| format!("{:?}", output.statistics)), self.rows));
            if end.is_partial {
                output.stop_at(end.time);
            }
            let json = model.conclude(end.time, &mut output).json;
            Some((format!("{json:?} {:?}", output.shares()), hash_rows(output.rows(), tables)))
        });
        Published { totals, conclusions }
    }
}

/// Of what `conclude` makes of some `saved` statistics.
pub(super) fn hash_conclusion<M: Model>(model: &M, saved: &[u8], end: End, tables: &[Table]) -> Option<u64> {
    let mut whole = Part::new();
    whole.output.statistics = postcard::from_bytes(saved).ok()?;
    Some(hash_in_any_order([whole.publish(model, end, tables)]))
}

pub(super) fn hash_output<S: Statistics>(output: Output<S>, tables: &[Table]) -> u64 {
    hash_in_any_order([(hash_rows(output.rows(), tables), show_total(output.statistics))])
}

/// Rows are sorted when they are published, so their order does not count.
fn hash_rows(rows: &Rows, tables: &[Table]) -> u64 {
    hash_in_any_order(tables.iter().enumerate().flat_map(|(id, table)| {
        let rows = rows.cells(TableId(id)).chunks(table.columns.len().max(1));
        rows.map(move |row| (id, Vec::from_iter(row.iter().map(|cell| cell.0))))
    }))
}

/// Where a result is drawn.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct End {
    pub time: Time,
    pub is_partial: bool,
}

impl End {
    /// Checks that `finish` gives the same for an LP that has been saved and loaded.
    pub fn check_finish<M: Model>(self, model: &M, id: LpId, lp: &Process<M>) -> Result<(), Impossible> {
        let tables = model.tables();
        let outcome = |lp: &Process<M>| -> Result<(u64, String), (Impossible, String)> {
            let mut output = Output::default();
            let verdict = self.finish(model, id, lp, &mut output);
            verdict.map_err(|reason| (reason, show(|| format!("{:?}", lp.state))))?;
            Ok((hash_rows(output.rows(), &tables), show_total(output.statistics)))
        };
        let restored = reload::<M>(&save(lp)?)?;
        ensure!(
            outcome(lp) == outcome(&restored),
            "`finish` gives something else once the LP has been saved and loaded: it depends on state that does not \
             come back (that was loaded as {:?})",
            restored.state
        );
        Ok(())
    }

    pub fn finish<M: Model>(
        self,
        model: &M,
        id: LpId,
        lp: &Process<M>,
        output: &mut Output<M::Statistics>,
    ) -> Result<(), Impossible> {
        if self.is_partial {
            output.stop_at(self.time);
        }
        catch("`finish`", || model.finish(id, &lp.state, self.time, output))
    }
}

fn show_total<S: Statistics>(statistics: S) -> String {
    show(|| format!("{:?}", statistics.total()))
}
