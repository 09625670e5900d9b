//! `warpsim sweep`: a run for every combination of some values, and one table of their results.
//!
//! All that it knows is in the runs' folders. So it can be stopped at any moment, and any number of
//! processes can work on one sweep, each taking the runs that no other has claimed.

#![cfg_attr(test, allow(clippy::disallowed_methods))]
#![allow(missing_docs, reason = "only what the `warpsim` crate exports is for users")]
// Some helpers serve only `saturate`. The full build still finds what nothing uses.
#![cfg_attr(not(feature = "network"), allow(dead_code, unused_imports))]

mod algorithms;
mod axis;
mod backlog;
mod beginnings;
mod candidates;
#[cfg(feature = "network")]
mod capacity;
mod child;
mod choice;
mod columns;
#[cfg(feature = "network")]
mod conditions;
mod crew;
mod designs;
mod flags;
mod formats;
mod goal;
mod inputs;
mod overview;
mod plan;
mod planning;
mod point;
#[cfg(feature = "network")]
mod probe;
mod progress;
pub mod remote;
#[cfg(feature = "network")]
pub mod saturate;
mod scheduler;
mod screening;
mod status;
#[cfg(feature = "network")]
mod stored_search;
mod stored_sweep;
mod study;
mod summary;
mod table;
#[cfg(feature = "network")]
mod tail;
mod validation;
#[cfg(feature = "network")]
mod waits;

use crate::screening::dry_run;
use crate::screening::finalists;
use crew::{Crew, Halt};
pub use flags::Flags;
use miette::miette;
use plan::{Finalists, Plan};
use status::Status;
use table::Table;
use warpsim_command::{
    arguments, claim, console, directory, failure, host, kept_checkpoints, outcome, preemption, publish,
    run_names, scenario, slurm, tables, upgrade, what_if,
};
use warpsim_launcher as launch;
use warpsim_run_folder::{Made, finish_publishing};

use crate::failure::Failure;
use crate::preemption::StopSignals;
use crate::scenario::ModelKind;
use crate::upgrade::MODELS_MAY_DIFFER;

pub fn command(flags: &Flags, models: &[ModelKind]) -> Result<(), Failure> {
    let (machines, choice) = (flags.hosts.machines()?, &flags.choice);
    let ((run_flags, may_share), plan) = (flags.run_flags()?, planning::plan(flags, models)?);
    let to_refine = choice.refine.filter(|_| !plan.is_stored);
    let sample = to_refine.map(|_| finalists::sample(&plan, choice, models)).transpose()?;
    if choice.dry_run {
        let cores = machines.is_none().then(|| flags.workers.map_or_else(scheduler::cores, usize::from));
        dry_run::show(&plan, &sample.unwrap_or_default(), flags, models, cores);
        return Ok(());
    }
    let _made = Made::of(&plan.out);
    let mut plan = plan.hold()?;
    let signals = StopSignals::catch()?;
    signals.catch_interrupt()?;
    let mut crew = Crew::new(flags, run_flags, machines, &signals);
    crew.connect(&plan)?;
    // If the finalists are known already, it is for them that the command may be refused.
    if to_refine.is_some()
        && (0..plan.points.len()).all(|run| !crew::is_open(&plan, run))
        && let Some(ranking) = Table::read(&plan).ranking
    {
        let finalists = Finalists::choose(&plan, &ranking, choice, models)?;
        [&finalists.estimates, &finalists.packets].into_iter().try_for_each(|it| crew.connect(it))?;
        plan.finalists = Some(finalists.into());
    }
    plan.claim()?;
    candidates::describe(&plan).iter().filter(|_| !flags.json).for_each(|line| console::print(line));

    let mut left = crew.run(&plan, may_share.then_some(models));
    if to_refine.is_some() && matches!(left, Ok(0)) {
        left = refine(&mut plan, &mut crew, flags, models);
    }
    let left = match left {
        Ok(left) => left,
        // The table then has the runs that have finished.
        Err(Halt::NoHosts(failure)) => return Table::publish(&plan).and(Err(failure)),
        Err(Halt::Other(failure)) => return Err(failure),
    };
    let outcome = conclude(&plan, left, flags.json);
    crew.dismiss(left == 0);
    if flags.requeue && left > 0 {
        signals.requeue_if_warned();
    }
    outcome
}

/// Picks the finalists and runs them. It returns how many of their runs are left.
fn refine(plan: &mut Plan, crew: &mut Crew, flags: &Flags, models: &[ModelKind]) -> Result<usize, Halt> {
    // The estimates can be looked at while the finalists run.
    let Some(ranking) = Table::publish(plan).map_err(Halt::Other)?.ranking else { return Ok(0) };
    if plan.finalists.is_none() {
        plan.finalists =
            Some(Finalists::choose(plan, &ranking, &flags.choice, models).map_err(Halt::Other)?.into());
        plan.publish().map_err(Halt::Other)?;
    }
    let finalists = plan.finalists.as_ref().expect("they were just chosen");
    dry_run::announce(finalists, flags.json, crew.cores());
    match if finalists.overrides.is_empty() { 0 } else { crew.run(&finalists.estimates, None)? } {
        0 => crew.run(&finalists.packets, None),
        left => Ok(left + finalists.packets.points.len()),
    }
}

/// `left` runs were this process's to do, and are not over.
fn conclude(plan: &Plan, left: usize, json: bool) -> Result<(), Failure> {
    plan.all_points().filter(|_| !plan.is_stored).for_each(|point| finish_publishing(&plan.path(point)));
    let table = Table::publish(plan)?;
    progress::conclude(plan, &table, json);
    let statuses = table.statuses.iter().chain(&table.refined);
    let count = |test: fn(&Status) -> bool| statuses.clone().filter(|status| test(status)).count();
    let of = |some: usize| format!("{some} of the {} runs", count(|_| true));
    if plan.is_stored {
        console::warn(&format!("Another release of warpsim made this sweep. {MODELS_MAY_DIFFER}"));
        if let open @ 1.. = count(|status| !status.is_final()) {
            return Err(Failure::Other(miette!("that release did not finish {}", of(open))));
        }
    }
    if let (0, unfinished @ 1..) = (left, count(|status| matches!(status, Status::Unfinished))) {
        console::warn(&format!(
            "Other processes still have {}. The last to finish writes the whole table.",
            of(unfinished)
        ));
    }
    let first = table.statuses.iter().find_map(Status::complete_result).filter(|_| table.ranking.is_none());
    match (count(|it| matches!(it, Status::Failed(_))), count(|it| matches!(it, Status::Bug(_)))) {
        _ if left > 0 => Err(Failure::Other(miette!("stopped with {} to go; run again to resume", of(left)))),
        (0, 0) => match (count(Status::is_unmet), plan.merit.as_ref().zip(first)) {
            (_, Some((merit, result))) => Err(merit.missing_from(result)),
            (0, _) if table.refined.is_empty() && count(Status::is_unjudged) > 0 => Err(Failure::Unmet(
                "An estimate meets no expectation. Add --refine to judge the best designs as packets.".into(),
            )),
            (0, _) => Ok(()),
            (unmet, _) => Err(Failure::Unmet(format!("In {}, an expectation is not met.", of(unmet)))),
        },
        (0, bugs) => Err(Failure::Bugs(format!("In {}, the design reached an impossible state.", of(bugs)))),
        (failed, _) => Err(Failure::Other(miette!("{} failed; run again to retry", of(failed)))),
    }
}
