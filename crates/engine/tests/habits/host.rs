//! One host's workers, stepped in turn, with a block for each of the model's segments.

use warpsim_engine::gvt::Grid;
use warpsim_engine::partition::{ClusterShape, Partition};
use warpsim_engine::worker::{NoPeers, Optimism, Options, Outcome, Pool, Step, Worker};
use warpsim_engine::{Diagnostic, Ledger};
use warpsim_model::{Model, Time};

/// Runs a whole model, as `sequential::simulate` does.
pub fn simulate<M: Model>(
    model: &M,
    workers: usize,
    optimism: Optimism,
) -> Result<Ledger<M::Statistics>, Box<Diagnostic>> {
    let plan = Partition::new(&model.layout(), &ClusterShape::even(1, workers)).plan(0, 1);
    let options = Options { optimism, ..Options::default() };
    let pool = Pool::new(&model.layout(), &plan, Grid::new(1), &options, Time::ZERO);
    let mut workers = Vec::from_iter((0..workers).map(|me| Worker::new(model, &pool, me, None)));
    let (mut ledger, mut bug) = (Ledger::default(), None);
    while !workers.is_empty() {
        workers.retain_mut(|worker| {
            match worker.step(&mut NoPeers, false).unwrap() {
                Step::Outcome(Outcome::Ended(part)) => ledger.merge(part),
                Step::Outcome(Outcome::Halted(found)) => bug = bug.take().or(found),
                _ => return true,
            }
            false
        });
    }
    bug.map_or(Ok(ledger), |bug| Err(Box::new(bug)))
}
