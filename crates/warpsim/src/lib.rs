//! warpsim's command line. A program that calls [`main`] with its own models gets all of it.

#![cfg_attr(test, allow(clippy::disallowed_methods))]
// Some helpers serve only the commands that need the network model. The full build still finds what nothing uses.
#![cfg_attr(not(feature = "network"), allow(dead_code, unused_imports))]

mod check;
mod commands;
mod diff;
mod examples;
mod explain;
mod interruption;
#[cfg(feature = "network")]
mod network;
mod provenance;
mod report;
mod retry;
mod run;
mod sequential;
mod tiny_run;
mod trace;
#[cfg(feature = "network")]
mod traced_replay;
mod verify;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::process::ExitCode;
use std::sync::Arc;

use clap::Parser;
use commands::{Arguments, Command};
use failure::{Failure, While};
#[cfg(feature = "network")]
pub use network::network;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
pub use scenario::ModelKind;
use scenario::Scenario;
use warpsim_command::{
    arguments, claim, console, directory, display, failure, forecast, host, kept_checkpoints, outcome,
    outlet, overwrite, overwrite_order, partial, preemption, publish, records, run_names, scenario,
    service_url, slurm, tables, upgrade, what_if,
};
use warpsim_launcher as launch;
use warpsim_model::Bytes;
use warpsim_recovery::HostId;
use warpsim_runtime::{Finisher, Simulation, Template, Witness};
use warpsim_study as sweep;

#[cfg(feature = "allocator")]
#[global_allocator]
static ALLOCATOR: warpsim_runtime::Allocator = warpsim_runtime::Allocator;

/// Runs the command line. The first of `models` is the one for scenarios that name none.
pub fn main(models: &[ModelKind]) -> ExitCode {
    warpsim_runtime::catch_failed_threads();
    warpsim_runtime::keep_ended_children();
    // A launcher has three pipes for each host, and a host has files for each worker and for each other host.
    let files = getrlimit(Resource::Nofile);
    _ = setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files });
    let command = match Arguments::try_parse() {
        Ok(arguments) => arguments.command,
        Err(mistake) if mistake.use_stderr() => mistake.exit(),
        Err(help) => {
            console::note_written(help.print());
            return exit_code(console::check_output());
        }
    };
    // A handler whose stack overflows may hold its heap's lock, and a watchdog in the same process must still report it.
    match &command {
        Command::Verify(_) | Command::Finisher => warpsim_runtime::use_a_heap_for_each_thread(),
        Command::Explain(explain) if explain.is_of_bug() => warpsim_runtime::use_a_heap_for_each_thread(),
        Command::Run(run) if run.is_sequential() => warpsim_runtime::use_a_heap_for_each_thread(),
        // It builds models on all cores.
        Command::Sweep(_) => warpsim_runtime::use_a_heap_for_each_thread(),
        _ => warpsim_runtime::use_one_heap(),
    }
    match command {
        // The parent of a host or a worker recognises a panic by Rust's own exit status, so it is not caught here.
        command @ (Command::Host(_) | Command::Worker) => execute(command, models),
        command => catch_unwind(AssertUnwindSafe(|| execute(command, models))).unwrap_or(ExitCode::FAILURE),
    }
}

fn execute(command: Command, models: &[ModelKind]) -> ExitCode {
    warpsim_runtime::Usage::disown_past_children();
    // A run's status says whether its folder has what was asked for, even if its terminal has long been closed.
    let is_run = matches!(command, Command::Run(_) | Command::Host(_));
    let outcome = match command {
        Command::Run(arguments) => run::run(&arguments, models),
        Command::Host(arguments @ arguments::Host { index: Some(index), .. })
            if launch::has_launched(&arguments) =>
        {
            launch::run_host(HostId(index), models)
        }
        Command::Host(arguments) => host::command(&arguments, models),
        Command::Sweep(flags) => sweep::command(&flags, models),
        #[cfg(feature = "network")]
        Command::Saturate(flags) => sweep::saturate::command(&flags, models),
        Command::Verify(arguments) => verify::verify(&arguments, models),
        Command::Explain(arguments) => explain::command(&arguments, models),
        Command::Examples(arguments) => examples::command(&arguments),
        Command::Check(arguments) => check::command(&arguments, models),
        Command::Schema(arguments) => scenario::schema::print(&arguments, models),
        Command::Report { folders } => report::report(&folders, models),
        Command::Diff(arguments) => diff::command(&arguments),
        Command::Trace(arguments) => trace::command(&arguments),
        Command::Join(flags) => sweep::remote::join(&flags),
        Command::NameBuild => launch::answer_query(),
        Command::Worker => work(models),
        Command::Witness => witness(models),
        Command::Finisher => finish(models),
    };
    exit_code(outcome.and_then(|()| if is_run { Ok(()) } else { console::check_output() }))
}

fn exit_code(outcome: Result<(), Failure>) -> ExitCode {
    let status = outcome.map_or_else(console::report, |()| 0);
    if outlet::finish() {
        return status.into();
    }
    console::warn(
        "The last lines of standard output are lost, because nobody has read them since the signal.",
    );
    status.max(1).into()
}

/// Reads what follows `warpsim check`, for those who drive a model themselves. Returns the model and
/// about how much memory it needs, or else what the user would be told.
pub fn load<'a>(
    arguments: impl IntoIterator<Item = &'a str>,
    models: &[ModelKind],
) -> Result<(Arc<dyn Simulation>, Bytes), String> {
    let parsed = Arguments::try_parse_from(["warpsim", "check"].into_iter().chain(arguments));
    let Command::Check(check::Arguments { source, .. }) = parsed.map_err(|error| error.to_string())?.command
    else {
        unreachable!("the command is given above")
    };
    match Scenario::load(&source, models) {
        Ok(scenario) => Ok((scenario.simulation.clone(), scenario.footprint())),
        Err(Failure::BadInput(report)) => Err(format!("{report:?}")),
        Err(failure) => Err(failure.to_string()),
    }
}

fn witness(models: &[ModelKind]) -> Result<(), Failure> {
    let witness = Witness::receive().while_("waiting for a run's orders")?;
    scenario::rebuild_for_witness(witness.job(), models)?.witness(witness).while_("repeating a run's calls")
}

fn finish(models: &[ModelKind]) -> Result<(), Failure> {
    // What a stop signal means is for its parent to decide.
    preemption::StopSignals::catch()?;
    preemption::ignore_interrupt()?;
    let finisher = Finisher::receive().while_("waiting for a run's orders")?;
    let simulation = scenario::rebuild(finisher.job(), models)?;
    finisher.serve(simulation).while_("summing up a checkpoint")
}

fn work(models: &[ModelKind]) -> Result<(), Failure> {
    // A worker must survive a stop signal, because its host needs it for the last checkpoint.
    preemption::StopSignals::catch()?;
    preemption::ignore_interrupt()?;
    let template = Template::receive().while_("waiting for a host's orders")?;
    scenario::rebuild(template.job(), models)?.work(template).while_("working for a host")
}
