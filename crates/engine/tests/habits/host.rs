//! One host's workers, stepped in turn, with a block for each of the model's segments.

use warpsim_engine::gvt::Grid;
use warpsim_engine::partition::{ClusterShape, Partition};
use warpsim_engine::worker::{BadInput, NoPeers, Optimism, Options, Outcome, Pool, Step, Worker};
use warpsim_engine::{Diagnostic, Ledger};
use warpsim_model::{Model, Time};

/// Runs a whole model, as `sequential::simulate` does.
pub fn simulate<M: Model>(
    model: &M,
    workers: usize,
    optimism: Optimism,
) -> Result<Ledger<M::Statistics>, Box<Diagnostic>> {
    simulate_with(model, workers, Options { optimism, ..Options::default() })
}

fn simulate_with<M: Model>(
    model: &M,
    count: usize,
    options: Options,
) -> Result<Ledger<M::Statistics>, Box<Diagnostic>> {
    let plan = Partition::new(&model.layout(), &ClusterShape::even(1, count)).plan(0, 1);
    let pool = Pool::new(&model.layout(), &plan, Grid::new(1), &options, Time::ZERO);
    let mut workers = Vec::from_iter((0..count).map(|me| Worker::new(model, &pool, me, None)));
    let (mut ledger, mut bug, mut has_fast_path_failed) = (Ledger::default(), None, false);
    while !workers.is_empty() && !has_fast_path_failed {
        workers.retain_mut(|worker| {
            let step = worker.step(&mut NoPeers, false);
            if let Err(BadInput::FastPath(_)) = step {
                has_fast_path_failed = true;
                return false;
            }
            match step.unwrap() {
                Step::Outcome(Outcome::Ended(part)) => ledger.merge(part),
                Step::Outcome(Outcome::Halted(found)) => bug = bug.take().or(found),
                _ => return true,
            }
            false
        });
    }
    if has_fast_path_failed {
        let outcome =
            simulate_with(model, count, Options { optimism: Optimism::None, is_cautious: true, ..options });
        assert!(outcome.is_err(), "a fast path failed where the handler does not");
        return outcome;
    }
    bug.map_or(Ok(ledger), |bug| Err(Box::new(bug)))
}
