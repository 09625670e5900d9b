//! `warpsim verify`: replays a run sequentially, and compares all that the run recorded with the replay.

mod comparison;
mod replay;
mod windows;

use std::path::Path;
use std::thread;

use miette::miette;
use warpsim_cluster::Publication;
use warpsim_model::Time;
use warpsim_model::kernel::Rows;
use warpsim_rows::Sorter;
use warpsim_runtime::Progress;
use warpsim_store::{own, unless_absent};

use self::comparison::{
    compare_diagnostic, compare_partial, compare_result, compare_tables, compare_totals, list_tables,
};
use self::replay::advance;
use crate::directory::{JOB, PARTIAL, SWEEP, TABLES};
use crate::display::Display;
use crate::failure::{Failure, While};
use crate::forecast::Forecast;
use crate::scenario::{self, ModelKind};
use crate::{arguments, claim, directory, records, sequential, tables};

const STORING: &str = "writing the replay's tables to a temporary folder, which TMPDIR chooses";

pub(crate) fn verify(arguments: &arguments::Verify, models: &[ModelKind]) -> Result<(), Failure> {
    let out = arguments.folder.as_path();
    let nothing_to_verify = || {
        let help = "let the run reach a checkpoint or its end, or give the folder of a host that has one";
        let folder = out.display();
        Failure::Other(miette!(help = help, "nothing was verified: {folder} has no checkpoint and no result"))
    };
    if out.is_dir() && directory::first_taken(out, &[JOB, SWEEP])?.is_none() {
        return Err(nothing_to_verify());
    }
    let job = claim::require_job(out)?;
    claim::require_this_build(out)?;
    let simulation = scenario::rebuild(&job, models)?;
    let mut commits = records::audit(out, &job)?;
    let has_result = Publication::look_in(out).while_("looking for a result")?;
    if let Some(count) = arguments.windows {
        let stores = records::Stores::for_reading(out, &job, arguments.store.as_deref())?;
        let jobs = arguments.jobs.or(thread::available_parallelism().ok()).map_or(1, usize::from);
        let run = windows::Run { out, job: &job, simulation: &simulation, stores, has_result };
        return run.verify(count, jobs, arguments.handler_limit);
    }
    // A run that goes on may replace or remove the file before the replay gets there.
    let (partial_until, partial_text) = read_partial(out)?.unzip();
    if commits.is_empty() && !has_result {
        return Err(nothing_to_verify());
    }
    if !has_result && records::has_lost_checkpoints(out, &job)? {
        let help = "run it again to compute them afresh, or give the folder of a host that has them";
        let folder = out.display();
        return Err(Failure::Other(miette!(
            help = help,
            "{folder} records commits, and has none of their files"
        )));
    }
    if !has_result && records::lacks_last_checkpoint(out, &job)? {
        let (help, folder) = ("run it again to compute them afresh", out.display());
        return Err(Failure::Other(miette!(help = help, "{folder} lacks files of its last commit")));
    }

    sequential::watch_handlers(simulation.clone(), arguments.handler_limit)?;
    let (mut replay, mut bar) =
        (simulation.replay(None), Display::new(false, Forecast::new(&*simulation, None)));
    let scratch = directory::scratch().while_(STORING)?;
    let mut rows = Sorter::new(simulation.tables(), scratch.path()).while_(STORING)?;
    let count = commits.len();
    commits
        .extend(partial_until.filter(|until| !commits.contains_key(until)).map(|until| (until, Vec::new())));
    for (&time, copies) in &commits {
        let reached = advance(&mut *replay, time, recording(&mut rows, &mut bar))?.is_none();
        compare_totals(time, copies, replay.totals(), reached)?;
        if partial_until == Some(time) {
            compare_partial(
                out,
                (time, partial_text.as_deref().unwrap_or_default()),
                reached.then_some(&*replay),
                (&job, &*simulation),
            )?;
            bar.note("partial.json matches the sequential run, byte for byte");
        }
    }
    bar.note(&match count {
        0 => "there are no checkpoints to compare, as is usual for a sequential or a short run".to_owned(),
        1 => "its one checkpoint matches the sequential run".to_owned(),
        count => format!("all {count} checkpoints match the sequential run"),
    });
    if !has_result {
        bar.note("the run has no result here yet, so only its checkpoints were compared");
        let is_last = |until: &Time| commits.keys().last() == Some(until);
        let until = partial_until.filter(is_last).filter(|_| !list_tables(&out.join(TABLES)).is_empty());
        let Some(Ok(conclusion)) = until.map(|until| replay.conclude_partial(until)) else { return Ok(()) };
        tables::write_into(scratch.path(), &conclusion, rows).while_(STORING)?;
        let compared = compare_tables(&out.join(TABLES), scratch.path());
        let has_gone_on = read_partial(out)?.unzip().0 != until;
        return if has_gone_on { Ok(()) } else { compared };
    }
    let bug = advance(&mut *replay, Time::MAX, recording(&mut rows, &mut bar))?;
    drop(bar);
    let conclusion = match bug.map_or_else(|| replay.conclude(), Err) {
        Ok(conclusion) => conclusion,
        Err(diagnostic) => return compare_diagnostic(out, &diagnostic),
    };
    compare_result(out, &conclusion, &job)?;
    tables::write_into(scratch.path(), &conclusion, rows).while_(STORING)?;
    compare_tables(&out.join(TABLES), scratch.path())
}

/// Keeps a replay's rows, and shows its progress.
fn recording(
    rows: &mut Sorter,
    bar: &mut Display,
) -> impl FnMut(Rows, Option<Progress>) -> Result<(), Failure> {
    |new_rows, progress| {
        progress.into_iter().for_each(|progress| bar.progress(progress));
        rows.add_rows(&new_rows).while_(STORING)
    }
}

/// The time at which `partial.json` says that it ends, and its text, if there is one.
fn read_partial(out: &Path) -> Result<Option<(Time, Vec<u8>)>, Failure> {
    let file = out.join(PARTIAL);
    let reading = format!("reading {}", file.display());
    let Some(text) = unless_absent(own::read(&file)).while_(&reading)? else { return Ok(None) };
    match serde_json::from_slice::<serde_json::Value>(&text).while_(&reading)?["until_ps"].as_u64() {
        Some(until) => Ok(Some((Time(until), text))),
        None => Err(Failure::Other(miette!("{} has no until_ps", file.display()))),
    }
}
