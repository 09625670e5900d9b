//! `warpsim verify`: replays a run sequentially, and compares all that the run recorded with the replay.

mod windows;

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read};
use std::path::Path;
use std::thread;

use miette::miette;
use warpsim_cluster::Publication;
use warpsim_engine::sequential::Pause;
use warpsim_engine::{Diagnostic, Totals, check};
use warpsim_model::Time;
use warpsim_model::kernel::Rows;
use warpsim_rows::Sorter;
use warpsim_runtime::{Conclusion, Job, Progress, Replay, Simulation};
use warpsim_store::{own, unless_absent};

use crate::directory::{JOB, PARTIAL, SWEEP, TABLES};
use crate::display::{self, Display};
use crate::failure::{Failure, While};
use crate::forecast::Forecast;
use crate::scenario::{self, ModelKind};
use crate::{arguments, claim, directory, partial, publish, records, sequential, tables};

const STORING: &str = "writing the replay's tables to a temporary folder, which TMPDIR chooses";
const EXTRA: &str = "is there, and the sequential run has none";
const DIFFERS: &str = "differs from the sequential run's";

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

/// Compares the records of a commit with a replay, which may have halted before it `reached` their time.
fn compare_totals(time: Time, recorded: &[Totals], replayed: Totals, reached: bool) -> Result<(), Failure> {
    let Some(wrong) = recorded.iter().find(|&&recorded| !reached || recorded != replayed) else {
        return Ok(());
    };
    let describe = |totals: &Totals| format!("{} events, digest {}", totals.events(), totals.digest);
    let (wrong, replayed) = (describe(wrong), describe(&replayed));
    Err(Failure::Other(miette!("the checkpoint at {time} has {wrong}; the replay has {replayed}")))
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

/// Replays the events before `until`. Returns the impossible state that it meets, if any.
fn advance(
    replay: &mut dyn Replay,
    until: Time,
    mut on_pause: impl FnMut(Rows, Option<Progress>) -> Result<(), Failure>,
) -> Result<Option<Box<Diagnostic>>, Failure> {
    loop {
        let (pause, events) = (replay.run(until, sequential::EVENTS_PER_UPDATE), replay.totals().events());
        let progress = match pause {
            Ok(Pause::BudgetSpent(time)) => {
                Some(Progress { time, committed: events, processed: events, rolled_back: 0 })
            }
            _ => None,
        };
        on_pause(replay.take_rows(), progress)?;
        match pause {
            Ok(Pause::BudgetSpent(_)) => {}
            Ok(Pause::Reached | Pause::Ended) => return Ok(None),
            Err(check::Failure::Impossible(bug) | check::Failure::Handler(bug)) => return Ok(Some(bug)),
            Err(check::Failure::Hook(panic)) => return Err(Failure::Other(miette!("{panic}"))),
            Err(check::Failure::Witness(_)) => unreachable!("only the check mode has a witness"),
        }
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

/// There is a `replay` unless the run ends before `until`.
fn compare_partial(
    out: &Path,
    (until, text): (Time, &[u8]),
    replay: Option<&dyn Replay>,
    (job, simulation): (&Job, &dyn Simulation),
) -> Result<(), Failure> {
    const DOING: &str = "summing up the replay";
    let object = |problem| Err(Failure::Other(miette!("{} {problem}", out.join(PARTIAL).display())));
    let Some(replay) = replay else { return object(EXTRA) };
    let (ledger, _) = simulation.partial_ledger(&replay.cut(until).shards, until).while_(DOING)?;
    match simulation.conclude_partial(&[&ledger], until).while_(DOING)? {
        Ok(conclusion) if partial::json(&conclusion, job, until).as_bytes() == text => Ok(()),
        Ok(_) => object(DIFFERS),
        Err(_) => object(EXTRA),
    }
}

fn compare_result(out: &Path, conclusion: &Conclusion, job: &Job) -> Result<(), Failure> {
    refuse_extra(&out.join("diagnostic.json"))?;
    compare(&out.join("result.json"), publish::result_json(conclusion, job).as_bytes())?;
    display::print("result.json matches the sequential run, byte for byte");
    compare(&out.join("summary.txt"), publish::summary_text(conclusion, job).as_bytes())
}

fn compare_diagnostic(out: &Path, diagnostic: &Diagnostic) -> Result<(), Failure> {
    let tables = out.join(TABLES);
    refuse_extra(&out.join("result.json"))?;
    list_tables(&tables).iter().try_for_each(|name| refuse_extra(&tables.join(name)))?;
    compare(&out.join("diagnostic.json"), directory::pretty(diagnostic).as_bytes())?;
    display::print("diagnostic.json matches the sequential run, byte for byte");
    Ok(())
}

fn compare_tables(published: &Path, replayed: &Path) -> Result<(), Failure> {
    let names = list_tables(replayed);
    for name in &names {
        let expected = File::open(replayed.join(name)).while_("reading the replay's tables")?;
        compare(&published.join(name), expected)?;
    }
    list_tables(published).difference(&names).try_for_each(|name| refuse_extra(&published.join(name)))?;
    match names.len() {
        0 => {}
        1 => display::print("its one table matches the sequential run"),
        count => display::print(&format!("all {count} tables match the sequential run")),
    }
    Ok(())
}

fn list_tables(folder: &Path) -> BTreeSet<OsString> {
    let names = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.file_name());
    names.filter(|name| name.as_encoded_bytes().ends_with(b".parquet")).collect()
}

fn refuse_extra(file: &Path) -> Result<(), Failure> {
    match file.exists() {
        true => Err(Failure::Other(miette!("{} {EXTRA}", file.display()))),
        false => Ok(()),
    }
}

fn compare(file: &Path, expected: impl Read) -> Result<(), Failure> {
    let problem = match own::open(file).and_then(|published| are_equal(published, expected)) {
        Ok(true) => return Ok(()),
        Ok(false) => DIFFERS.into(),
        Err(error) if error.kind() == io::ErrorKind::NotFound => {
            "is missing, and the sequential run has one".into()
        }
        Err(error) => format!("can't be read: {error}"),
    };
    Err(Failure::Other(miette!("{} {problem}", file.display())))
}

/// Compares a piece at a time, since a table may be larger than memory.
fn are_equal(left: impl Read, right: impl Read) -> io::Result<bool> {
    let (mut left, mut right) = (BufReader::new(left), BufReader::new(right));
    loop {
        let (ours, theirs) = (left.fill_buf()?, right.fill_buf()?);
        let length = ours.len().min(theirs.len());
        if length == 0 || ours[..length] != theirs[..length] {
            return Ok(ours.is_empty() && theirs.is_empty());
        }
        left.consume(length);
        right.consume(length);
    }
}
