//! A sweep that another release has left in the folder. Its tables are never lost.

use std::collections::{HashMap, HashSet};
use std::io::Write;
use std::path::{Path, PathBuf};

use serde::Deserialize;
use serde_json::Value;
use warpsim_store::{own, unless_absent};

use super::point::{Point, RUNS};
use super::status::Status;
use crate::claim::{RELEASE, finished_by_another_release};
use crate::directory::{self, RESULT_TABLES, SWEEP};
use crate::display;
use crate::failure::{Failure, While};
use crate::scenario::stored::{StoredFiles, Values};
use crate::scenario::{ModelKind, Source};

/// The folders of the runs that the manifest lists and another release has finished, with the files that `source` has now.
pub(super) fn stored_runs(
    out: &Path,
    (source, models): (&Source, &[ModelKind]),
    is_wanted: impl Fn(&Path) -> bool,
) -> HashMap<Values, PathBuf> {
    let manifest: Value = directory::read_json(&out.join(SWEEP)).unwrap_or_default();
    let mut files = StoredFiles::beside(source);
    let stored = |path: PathBuf| {
        let folder =
            path.strip_prefix(out).ok().filter(|it| it.parent() == Some(RUNS.as_ref()) && is_wanted(it))?;
        let job = finished_by_another_release(&path).filter(|job| files.are_those_of(job))?;
        Some((Values::of_job(&job, models)?, folder.to_owned()))
    };
    directory::listed_runs(out, &manifest["runs"]).flatten().filter_map(stored).collect()
}

pub(super) struct StoredSweep {
    out: PathBuf,
    manifest: Value,
    rows: Vec<Row>,
}

#[derive(Deserialize)]
struct Row {
    folder: PathBuf,
    status: String,
}

impl StoredSweep {
    /// There is none unless the folder has a table. One that this release has written may still have another's runs.
    pub fn find(out: &Path) -> Result<Option<Self>, Failure> {
        if directory::first_taken(out, &[SWEEP])?.is_none() {
            return Ok(None);
        }
        let read = |name| match unless_absent(own::read(&out.join(name))) {
            Err(error) if own::is_refusal(&error) => Ok(None),
            read => read.while_(format_args!("reading {}", out.join(name).display())),
        };
        let manifest = read(SWEEP)?.and_then(|text| serde_json::from_slice::<Value>(&text).ok());
        let Some(manifest) = manifest else {
            return Ok(None);
        };
        let rows = match read(RESULT_TABLES[0])? {
            Some(table) => csv::Reader::from_reader(&*table).deserialize().flatten().collect(),
            None if directory::first_taken(out, &RESULT_TABLES)?.is_none() => return Ok(None),
            // Its user has moved that one.
            None => {
                let row = |run: PathBuf| {
                    Some(Row {
                        folder: run.strip_prefix(out).ok()?.into(),
                        status: Status::of(&run).word().into(),
                    })
                };
                directory::listed_runs(out, &manifest["runs"]).flatten().filter_map(row).collect()
            }
        };
        Ok(Some(Self { out: out.into(), manifest, rows }))
    }

    pub fn is_of_another_release(&self) -> bool {
        self.manifest["release"] != RELEASE
    }

    /// Whether its tables are just what the plan would write, but for the release's own columns.
    pub fn is_all_of(&self, planned: &Value, points: &[Point]) -> bool {
        let mut runs = self.rows.iter().zip(points);
        ["varied", "seeds", "runs"].iter().all(|key| self.manifest[key] == planned[key])
            && RESULT_TABLES.iter().all(|name| self.out.join(name).exists())
            && self.rows.len() == points.len()
            && runs.all(|(row, point)| {
                row.folder == point.folder && row.status == Status::of(&self.out.join(&point.folder)).word()
            })
    }

    /// Refuses a plan that would drop another release's row with a verdict. For any other, it copies that release's tables to a folder of their own.
    pub fn make_way_for(&self, keys: &[String], points: &[Point]) -> Result<(), Failure> {
        // A further key makes another scenario of every run, if that left it to its default. Its other values must still be there.
        let varied: Vec<String> = serde_json::from_value(self.manifest["varied"].clone()).unwrap_or_default();
        let adds_a_key = keys.len() > varied.len() && varied.iter().all(|key| keys.contains(key));
        let mut kept = HashSet::<&Path>::from_iter(points.iter().map(|point| &*point.folder));
        if adds_a_key {
            let places = Vec::from_iter(varied.iter().flat_map(|key| keys.iter().position(|it| it == key)));
            let former_values =
                |point: &Point| Vec::from_iter(places.iter().map(|&at| Value::from(&*point.values[at])));
            let planned = HashSet::<_>::from_iter(points.iter().map(former_values));
            let is_planned = |run: &&Value| {
                planned.contains(&Vec::from_iter(varied.iter().map(|key| run["values"][key].clone())))
            };
            let runs = self.manifest["runs"].as_array().into_iter().flatten();
            kept.extend(runs.filter(is_planned).filter_map(|run| run["folder"].as_str().map(Path::new)));
        }
        // A run that has its result may have the outcome `unfinished` too.
        let has_verdict = |row: &Row| {
            !["failed", "unfinished"].contains(&&*row.status)
                || Status::of(&self.out.join(&row.folder)).is_final()
        };
        let is_lost = |row: &&Row| !kept.contains(&*row.folder) && has_verdict(row);
        let listed =
            HashSet::<_>::from_iter(directory::listed_runs(&self.out, &self.manifest["runs"]).flatten());
        let is_stored = |row: &&Row| {
            self.is_of_another_release()
                || listed
                    .get(&self.out.join(&row.folder))
                    .is_some_and(|run| finished_by_another_release(run).is_some())
        };
        if let Some(Row { folder, .. }) = self.rows.iter().filter(is_lost).find(is_stored) {
            let what = format!(
                "the tables of another release of warpsim, whose run {} is not among this command's",
                folder.display()
            );
            return Err(directory::occupied(&self.out, &what));
        }
        if !self.is_of_another_release() {
            return Ok(());
        }
        let read = |name| own::read(&self.out.join(name));
        let table = RESULT_TABLES.into_iter().find_map(|name| unless_absent(read(name)).transpose());
        let table = table.transpose().while_("reading the stored table")?.unwrap_or_default();
        let copy = own::inside(&self.out, format!("earlier-tables-{:.12}", blake3::hash(&table).to_hex()));
        let copy = copy.while_("keeping the stored tables")?;
        directory::make(&copy)?;
        for name in RESULT_TABLES.into_iter().chain([SWEEP]) {
            if let Some(contents) =
                unless_absent(read(name)).while_(format_args!("reading the stored {name}"))?
            {
                directory::write_first(&copy, name, |file| file.write_all(&contents))?;
            }
        }
        display::warn(&format!("The tables of another release of warpsim are kept in {}.", copy.display()));
        Ok(())
    }
}
