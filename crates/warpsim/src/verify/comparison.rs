//! Comparing what a run has recorded and published with a replay's.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::io::{self, BufRead, BufReader, Read};
use std::path::Path;

use miette::miette;
use warpsim_engine::{Diagnostic, Totals};
use warpsim_files::{self as fs, Look};
use warpsim_model::Time;
use warpsim_runtime::{Conclusion, Job};
use warpsim_store::own;

use super::tables::ReplayedTables;
use crate::directory::TABLES;
use crate::failure::{Failure, While};
use crate::{console, directory, publish};

pub(super) const EXTRA: &str = "is there, and the sequential run has none";
pub(super) const DIFFERS: &str = "differs from the sequential run's";

/// Compares the records of a commit with a replay, which may have halted before it `reached` their time.
pub(super) fn compare_totals(
    time: Time,
    recorded: &[Totals],
    replayed: Totals,
    reached: bool,
) -> Result<(), Failure> {
    let Some(wrong) = recorded.iter().find(|&&recorded| !reached || recorded != replayed) else {
        return Ok(());
    };
    let describe = |totals: &Totals| format!("{} events, digest {}", totals.events(), totals.digest);
    let (wrong, replayed) = (describe(wrong), describe(&replayed));
    Err(Failure::Other(miette!("the checkpoint at {time} has {wrong}; the replay has {replayed}")))
}

pub(super) fn compare_result(
    out: &Path,
    conclusion: &Conclusion,
    tables: Option<ReplayedTables>,
    job: &Job,
) -> Result<(), Failure> {
    refuse_extra(&out.join("diagnostic.json"))?;
    compare(&out.join("result.json"), publish::result_json(conclusion, job).as_bytes())?;
    console::print("result.json matches the sequential run, byte for byte");
    compare(&out.join("summary.txt"), publish::summary_text(conclusion, job).as_bytes())?;
    tables.map_or(Ok(()), |tables| compare_tables(out, tables, conclusion))
}

pub(super) fn compare_diagnostic(out: &Path, diagnostic: &Diagnostic) -> Result<(), Failure> {
    let tables = out.join(TABLES);
    refuse_extra(&out.join("result.json"))?;
    list_tables(&tables).iter().try_for_each(|name| refuse_extra(&tables.join(name)))?;
    compare(&out.join("diagnostic.json"), directory::pretty(diagnostic).as_bytes())?;
    console::print("diagnostic.json matches the sequential run, byte for byte");
    Ok(())
}

pub(super) fn compare_tables(
    out: &Path,
    tables: ReplayedTables,
    conclusion: &Conclusion,
) -> Result<(), Failure> {
    let scratch = tables.write(conclusion)?;
    let (published, replayed) = (&out.join(TABLES), scratch.path());
    let names = list_tables(replayed);
    for name in &names {
        let expected = fs::open(&replayed.join(name)).while_("reading the replay's tables")?;
        compare(&published.join(name), expected)?;
    }
    list_tables(published).difference(&names).try_for_each(|name| refuse_extra(&published.join(name)))?;
    match names.len() {
        0 => {}
        1 => console::print("its one table matches the sequential run"),
        count => console::print(&format!("all {count} tables match the sequential run")),
    }
    Ok(())
}

fn list_tables(folder: &Path) -> BTreeSet<OsString> {
    let names = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.file_name());
    names.filter(|name| name.as_encoded_bytes().ends_with(b".parquet")).collect()
}

fn refuse_extra(file: &Path) -> Result<(), Failure> {
    match file.is_present() {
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
