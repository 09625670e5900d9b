//! Checks that what `tally` and `finish` give depends neither on the order of their calls, nor on what saving loses.

use warpsim_model::kernel::Rows;
use warpsim_model::{Impossible, LpId, Model, Output, Statistics, Time, ensure};

use super::behaviour::{reload, save};
use crate::diagnostic::show;
use crate::execution::Process;
use crate::panics::{attempt, catch};

/// So many observations are tallied backwards at a time.
const BATCH: usize = 1024;

/// The run's statistics twice over: as a sequential run adds them up, and as many workers might.
pub(super) struct OrderCheck<M: Model> {
    in_order: Output<M::Statistics>,
    /// There is none once a part has not come back, or has made the model panic.
    scattered: Option<M::Statistics>,
    batch: Vec<M::Observation>,
}

impl<M: Model> OrderCheck<M> {
    pub fn new() -> Self {
        Self { in_order: Output::default(), scattered: Some(M::Statistics::default()), batch: Vec::new() }
    }

    /// Takes the next observations of the run.
    pub fn note(&mut self, model: &M, observations: &[M::Observation]) {
        self.batch.extend(observations);
        if self.batch.len() >= BATCH {
            self.tally_batch(model);
        }
    }

    /// Finishes the LPs, and compares the two totals. An LP whose `finish` panics ends the run anyway.
    pub fn conclude(mut self, model: &M, lps: &[Process<M>], end: End) -> Result<(), Impossible> {
        self.tally_batch(model);
        let lps = (0..lps.len() as u32).map(LpId).zip(lps);
        for (id, lp) in lps.clone() {
            if end.finish(model, id, lp, &mut self.in_order).is_err() {
                return Ok(());
            }
            self.in_order.take_rows();
        }
        lps.rev().for_each(|(id, lp)| self.scatter(|part| end.finish(model, id, lp, part).ok()));
        ensure!(
            self.scattered.map(show_total) == Some(show_total(self.in_order.statistics)),
            "the statistics come out otherwise when they are added up in parts, as in a parallel run. `tally` and \
             `finish` must only add to them, and their values must survive a trip through serde"
        );
        Ok(())
    }

    fn tally_batch(&mut self, model: &M) {
        let batch = std::mem::take(&mut self.batch);
        attempt(|| tally(model, batch.iter(), &mut self.in_order));
        self.in_order.take_rows();
        for half in 0..2 {
            self.scatter(|part| tally(model, batch.iter().rev().skip(half).step_by(2), part));
        }
    }

    /// Has `add` fill a worker's part of the statistics, and merges that as a host does.
    fn scatter(&mut self, add: impl FnOnce(&mut Output<M::Statistics>) -> Option<()>) {
        self.scattered = attempt(|| {
            let (mut whole, mut part) = (self.scattered.take()?, Output::default());
            add(&mut part)?;
            whole.merge(postcard::from_bytes(&postcard::to_stdvec(&part.statistics).ok()?).ok()?);
            Some(whole)
        });
    }
}

/// Where a result is drawn.
#[derive(Clone, Copy)]
pub(super) struct End {
    pub time: Time,
    pub is_partial: bool,
}

impl End {
    /// Checks that `finish` gives the same for an LP that has been saved and loaded.
    pub fn check_finish<M: Model>(self, model: &M, id: LpId, lp: &Process<M>) -> Result<(), Impossible> {
        let outcome = |lp: &Process<M>| -> Result<(Rows, String), (Impossible, String)> {
            let mut output = Output::default();
            let verdict = self.finish(model, id, lp, &mut output);
            verdict.map_err(|reason| (reason, show(|| format!("{:?}", lp.state))))?;
            Ok((output.take_rows(), show_total(output.statistics)))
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

    fn finish<M: Model>(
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

fn tally<'a, M: Model>(
    model: &M,
    observations: impl Iterator<Item = &'a M::Observation>,
    output: &mut Output<M::Statistics>,
) -> Option<()> {
    observations.for_each(|&observation| model.tally(observation, output));
    Some(())
}

fn show_total<S: Statistics>(statistics: S) -> String {
    show(|| format!("{:?}", statistics.total()))
}
