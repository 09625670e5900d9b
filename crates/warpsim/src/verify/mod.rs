//! `warpsim verify`: replays a run sequentially, and compares all that the run recorded with the replay.

mod comparison;
mod partial_result;
mod replay;
mod tables;
mod windows;

use std::thread;

use miette::miette;
use warpsim_files::Look;
use warpsim_model::Time;
use warpsim_model::kernel::Rows;
use warpsim_run_folder::Publication;
use warpsim_runtime::Progress;

use self::comparison::{compare_diagnostic, compare_result, compare_totals};
use self::partial_result::PartialResult;
use self::replay::advance;
use self::tables::ReplayedTables;
use crate::directory::{JOB, SWEEP};
use crate::display::Display;
use crate::failure::{Failure, While};
use crate::forecast::Forecast;
use crate::scenario::{self, ModelKind};
use crate::{arguments, claim, directory, records, sequential};

pub(crate) fn verify(arguments: &arguments::Verify, models: &[ModelKind]) -> Result<(), Failure> {
    let out = arguments.folder.as_path();
    let nothing_to_verify = || {
        let help = "let the run reach a checkpoint or its end, or give the folder of a host that has one";
        let folder = out.display();
        Failure::Other(miette!(help = help, "nothing was verified: {folder} has no checkpoint and no result"))
    };
    if out.is_folder() && directory::first_taken(out, &[JOB, SWEEP])?.is_none() {
        return Err(nothing_to_verify());
    }
    let job = claim::require_job_of_packets(out)?;
    claim::require_this_build(out)?;
    let simulation = scenario::rebuild(&job, models)?;
    let mut stores = records::Stores::for_reading(out, &job, arguments.store.as_deref())?;
    if let Some(gathered) = records::Stores::gathered(out, &job)? {
        if gathered.lack_last_checkpoint().while_("checking the checkpoints")? {
            return Err(Failure::Other(miette!(
                "the launcher's copy of the checkpoint in {} lacks files",
                out.display()
            )));
        }
        stores.add(gathered);
    }
    let mut commits = stores.audit()?;
    let has_result = Publication::look_in(out).while_("looking for a result")?;
    let partial = PartialResult::read(out)?;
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
    if let Some((time, file)) = stores.lost_kept_checkpoint().while_("checking the checkpoints")? {
        return Err(Failure::Other(miette!("the kept checkpoint at {time} lacks files: {file} is missing")));
    }
    if let Some(count) = arguments.windows {
        let jobs = arguments.jobs.or(thread::available_parallelism().ok()).map_or(1, usize::from);
        let run = windows::Run { out, job: &job, simulation: &simulation, stores, has_result, partial };
        return run.verify(count, jobs, arguments.handler_limit);
    }
    if commits.is_empty() && !has_result {
        return Err(nothing_to_verify());
    }

    sequential::watch_handlers(simulation.clone(), arguments.handler_limit)?;
    let (mut replay, mut bar) =
        (simulation.replay(None), Display::new(false, Forecast::new(&*simulation, None)));
    let mut tables = Some(ReplayedTables::new(&*simulation)?);
    let count = commits.len();
    if let Some(partial) = &partial {
        commits.entry(partial.until).or_default();
    }
    for (&time, copies) in &commits {
        let reached = advance(&mut *replay, time, recording(&mut tables, &mut bar))?.is_none();
        compare_totals(time, copies, replay.totals(), reached)?;
        if let Some(partial) = partial.as_ref().filter(|partial| partial.until == time) {
            let tables = tables.take_if(|_| !has_result);
            partial.compare(reached.then_some(&*replay), tables, (&job, &*simulation))?;
        }
    }
    bar.note(&match count {
        0 => "there are no checkpoints to compare, as is usual for a sequential or a short run".to_owned(),
        1 => "its one checkpoint matches the sequential run".to_owned(),
        count => format!("all {count} checkpoints match the sequential run"),
    });
    if !has_result {
        bar.note("the run has no result here yet");
        return Ok(());
    }
    let bug = advance(&mut *replay, Time::MAX, recording(&mut tables, &mut bar))?;
    drop(bar);
    match bug.map_or_else(|| replay.conclude(), Err) {
        Ok(conclusion) => compare_result(out, &conclusion, tables, &job),
        Err(diagnostic) => compare_diagnostic(out, &diagnostic),
    }
}

/// Keeps a replay's rows while its tables are yet to be compared, and shows its progress.
fn recording(
    tables: &mut Option<ReplayedTables>,
    bar: &mut Display,
) -> impl FnMut(Rows, Option<Progress>) -> Result<(), Failure> {
    |rows, progress| {
        progress.into_iter().for_each(|progress| bar.progress(progress));
        tables.iter_mut().try_for_each(|tables| tables.add_rows(&rows))
    }
}
