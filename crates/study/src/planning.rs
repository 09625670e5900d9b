//! From a sweep's flags to its plan.

use std::collections::BTreeSet;

use miette::miette;
use serde_json::Value;

use crate::arguments::Fidelity;
use crate::axis::{Axis, MOST_RUNS, combinations};
use crate::choice::merit::Merit;
use crate::designs::Designs;
use crate::failure::Failure;
use crate::flags::Flags;
use crate::plan::{Plan, SEED};
use crate::point::Point;
use crate::scenario::stored::Values;
use crate::scenario::{self, ModelKind, Scenario};
use crate::stored_sweep::StoredSweep;
use crate::{candidates, validation};

/// Validates every combination. It writes nothing.
pub(super) fn plan(flags: &Flags, models: &[ModelKind]) -> Result<Plan, Failure> {
    let refuse = |why: String| Err(Failure::BadInput(miette!("{why}")));
    let designs = flags.designs.as_deref().map(Designs::read).transpose()?.unwrap_or_default();
    let mut axes = Vec::from_iter(designs.axis().into_iter().chain(flags.axes.iter().cloned()));
    let mut taken = BTreeSet::from_iter(flags.source.overrides.iter().map(|set| &set.key));
    if let Some(key) = axes.iter().map(|axis| &axis.key).find(|key| !taken.insert(key)) {
        return refuse(format!("{key} is varied, and is also given in another --vary or --set"));
    }
    if let Some(seeds) = flags.seeds {
        if axes.iter().any(|axis| axis.key == SEED) {
            return refuse("seed is varied, and is also given by --seeds".into());
        }
        let values = (i128::from(scenario::seed(&flags.source)?)..).take(seeds.into());
        axes.push(Axis { key: SEED.into(), values: values.map(|seed| seed.to_string()).collect() });
    }
    if axes.iter().fold(1, |count, axis| axis.values.len().saturating_mul(count)) > MOST_RUNS {
        return refuse(format!("that is more than {MOST_RUNS} combinations"));
    }

    let keys = Vec::from_iter(axes.iter().map(|axis| axis.key.clone()));
    flags.choice.validate(&keys)?;
    let mut plan = Plan {
        seeds: flags.seeds,
        has_designs: flags.designs.is_some(),
        fidelity: flags.choice.fidelity,
        merit: flags.choice.merit(),
        ..Plan::empty(&flags.source, flags.out(), keys)
    };
    let own_seed = scenario::seed(&flags.source).ok().map(|seed| seed.to_string());
    let source_of = |values: &[String]| {
        let with = |is_wanted: &dyn Fn(&Axis) -> bool| {
            let varied = axes.iter().zip(values).filter(|(axis, _)| is_wanted(axis));
            flags.source.with(varied.flat_map(|(axis, value)| designs.overrides(&axis.key, value)))
        };
        let has_own_seed =
            axes.iter().zip(values).any(|it| it.0.key == SEED && Some(it.1) == own_seed.as_ref());
        let (seeded, plain) = (with(&|_| true), with(&|axis| axis.key != SEED));
        // A seed that changes nothing is left out, so that the run is the one which a sweep without seeds has made.
        let values_of = |source| Values::of_source(source, models);
        if has_own_seed && values_of(&seeded).is_some_and(|it| Some(it) == values_of(&plain)) {
            plain
        } else {
            seeded
        }
    };
    // This release may refuse what another has run.
    let combinations = combinations(&axes);
    if let Some(sweep) = StoredSweep::find(&plan.out) {
        if sweep.open(&mut plan, &combinations, source_of, flags, models).is_some() {
            return Ok(Plan { is_stored: true, ..plan });
        }
        (plan.points, plan.skipped) = Default::default();
    }
    candidates::admit(&mut plan, &combinations, source_of, flags, models)?;
    plan.settle_folders()?;
    require_merit(&plan, models)?;
    validation::print_warnings(&plan.points);
    Ok(plan)
}

/// Refuses a `--by` that the results of its first and last runs will lack.
fn require_merit(plan: &Plan, models: &[ModelKind]) -> Result<(), Failure> {
    let Some(merit @ Merit::Named(_)) = &plan.merit else { return Ok(()) };
    let is_flow = plan.fidelity == Fidelity::Flow;
    let blank = |point: &Point| {
        let scenario = Scenario::of_job(point.job.clone(), models).ok()?;
        if is_flow { warpsim_command::estimate::blank(&scenario) } else { scenario.overview.blank_result() }
    };
    let is_in = |blank: &Value| merit.may_be_in(blank) || merit.is_of_engine() && !is_flow;
    match Vec::from_iter([plan.points.first(), plan.points.last()].into_iter().filter_map(|it| blank(it?))) {
        blanks if blanks.is_empty() || blanks.iter().any(is_in) => Ok(()),
        blanks => Err(merit.missing_from(&blanks[0])),
    }
}
