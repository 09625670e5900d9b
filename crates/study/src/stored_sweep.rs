//! A sweep that another release has left in the folder. It opens, and is never written.

use std::collections::HashMap;
use std::path::{Path, PathBuf};

use serde::Deserialize;
use serde_json::Value;
use warpsim_store::{own, unless_absent};

use super::plan::Plan;
use super::point::{Point, RUNS};
use super::status::Status;
use crate::claim::{RELEASE, job_of_another_release};
use crate::directory::{self, RESULT_TABLES, SWEEP};
use crate::scenario::stored::{StoredFiles, Values};
use crate::scenario::{ModelKind, Source};

pub(super) struct StoredSweep {
    out: PathBuf,
    manifest: Value,
}

#[derive(Deserialize, PartialEq)]
struct Row {
    folder: PathBuf,
    status: String,
}

impl StoredSweep {
    /// Whoever goes on to claim the folder says why a manifest can't be read.
    pub fn find(out: &Path) -> Option<Self> {
        let manifest: Value = directory::read_json(&out.join(SWEEP)).ok()?;
        (manifest["release"] != RELEASE).then(|| Self { out: out.into(), manifest })
    }

    /// The folders of its runs that had the files which `source` has now.
    pub fn runs(&self, source: &Source, models: &[ModelKind]) -> HashMap<Values, PathBuf> {
        let mut files = StoredFiles::beside(source);
        let stored = |path: PathBuf| {
            let folder = path.strip_prefix(&self.out).ok().filter(|it| it.parent() == Some(RUNS.as_ref()))?;
            let job = job_of_another_release(&path).filter(|job| files.are_those_of(job))?;
            Some((Values::of_job(&job, models)?, folder.to_owned()))
        };
        directory::listed_runs(&self.out, &self.manifest["runs"]).flatten().filter_map(stored).collect()
    }

    /// Whether it is just the sweep that is planned. Its table, unless its user has moved that, must not be of an earlier command.
    pub fn is_all_of(&self, plan: &Plan) -> bool {
        let (planned, points) = (plan.manifest(), &plan.points);
        let row = |Point { folder, .. }: &Point| Row {
            folder: folder.clone(),
            status: Status::of(&self.out.join(folder)).word().into(),
        };
        let is_of_points = |table: Vec<u8>| {
            csv::Reader::from_reader(&*table).deserialize::<Row>().flatten().eq(points.iter().map(row))
        };
        // Its runs were found by their scenarios, so a value may be spelt in any way. A design's name is in no scenario.
        let runs = |manifest: &Value| {
            let name = |run: &Value| plan.has_designs.then(|| run["values"][&plan.keys[0]].clone());
            let runs = manifest["runs"].as_array().into_iter().flatten();
            Vec::from_iter(runs.map(|run| (run["folder"].clone(), name(run))))
        };
        ["varied", "seeds", "fidelity"].iter().all(|key| self.manifest[key] == planned[key])
            && runs(&self.manifest) == runs(&planned)
            && unless_absent(own::read(&self.out.join(RESULT_TABLES[0])))
                .is_ok_and(|table| table.is_none_or(is_of_points))
    }
}
