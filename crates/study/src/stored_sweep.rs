//! A sweep that another release has left in the folder. It opens, and is never written.

use std::collections::HashMap;
use std::path::{Path, PathBuf};

use serde::Deserialize;
use serde_json::{Value, json};
use warpsim_store::{own, unless_absent};

use super::candidates::Reader;
use super::flags::Flags;
use super::plan::{Finalists, Plan, Skipped};
use super::point::{Point, by_key, folder_of};
use super::status::Status;
use super::table::Table;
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

    /// Gives a `plan` that has no points yet the stored runs, if the command is one that has made just those.
    pub fn open(
        &self,
        plan: &mut Plan,
        combinations: &[Vec<String>],
        source_of: impl Fn(&[String]) -> Source,
        flags: &Flags,
        models: &[ModelKind],
    ) -> Option<()> {
        let choice = &flags.choice;
        let skipped = Vec::<Skipped>::deserialize(&self.manifest["skipped"]).unwrap_or_default();
        let mut skipped =
            HashMap::<_, _>::from_iter(skipped.into_iter().map(|it| (json!(it.values).to_string(), it)));
        let mut stored = self.runs("runs", plan, flags, models);
        for values in combinations {
            match skipped.remove(&json!(by_key(&plan.keys, values)).to_string()) {
                Some(it) if it.is_by_a_filter() && !choice.filters.iter().any(|filter| it.is_by(filter)) => {
                    return None;
                }
                Some(it) if !it.is_by_a_filter() && !choice.skip_invalid => return None,
                Some(it) => plan.skipped.push(it),
                None => {
                    let source = source_of(values);
                    let folder = stored.remove(&Values::of_source(&source, models)?)?;
                    plan.points.push(Point::stored(source, &plan.keys, values.clone(), folder));
                }
            }
        }
        // The manifest names only the filters that have left something out.
        let unnamed =
            Vec::from_iter(choice.filters.iter().filter(|it| !plan.skipped.iter().any(|one| one.is_by(it))));
        let reader = Reader::new(&plan.keys, models);
        let passes = |point: &Point| {
            let candidate = reader.read(point.source.with([]), point.values.clone(), plan.fidelity);
            candidate.is_ok_and(|it| unnamed.iter().all(|filter| filter.objection(&it.inventory).is_none()))
        };
        if plan.points.is_empty()
            || !self.is_all_of(plan)
            || !(unnamed.is_empty() || plan.points.iter().all(passes))
        {
            return None;
        }
        if let Some(count) = choice.refine {
            plan.finalists = Some(self.finalists(plan, count.into(), flags, models)?.into());
        }
        Some(())
    }

    /// The folders of the runs in a `list` that are of the plan's tier, and had the files which the scenario has now.
    fn runs(&self, list: &str, plan: &Plan, flags: &Flags, models: &[ModelKind]) -> HashMap<Values, PathBuf> {
        let (mut files, tier) = (StoredFiles::beside(&flags.source), Path::new(folder_of(plan.fidelity)));
        let stored = |path: PathBuf| {
            let folder = path.strip_prefix(&self.out).ok().filter(|it| it.parent() == Some(tier))?;
            let job = job_of_another_release(&path).filter(|job| files.are_those_of(job))?;
            Some((Values::of_job(&job, models)?, folder.to_owned()))
        };
        directory::listed_runs(&self.out, &self.manifest[list]).flatten().filter_map(stored).collect()
    }

    /// Those that it has chosen, if it was asked for so many, by the same figure and with the same `--refine-set`.
    fn finalists(&self, plan: &Plan, count: usize, flags: &Flags, models: &[ModelKind]) -> Option<Finalists> {
        let overrides = &flags.choice.refine_set;
        let mut found = Finalists::none(plan, overrides.iter().map(ToString::to_string).collect());
        let mut stored = self.runs("finalists", &found.packets, flags, models);
        for run in self.manifest["finalists"].as_array()? {
            let place = usize::deserialize(&run["run"]).ok()?;
            let Point { source, values, .. } = plan.points.get(place)?;
            let source = || source.with(overrides.iter().cloned());
            let packets = stored.remove(&Values::of_source(&source(), models)?)?;
            let estimate =
                run["estimate"].as_str().filter(|folder| own::inside(&self.out, folder).is_ok())?;
            let point = |folder| Point::stored(source(), &plan.keys, values.clone(), folder);
            found.add(place, [estimate.into(), packets].map(point));
        }
        // There may have been no more designs to choose.
        let are_all = || {
            let chosen = Finalists::choose(plan, &Table::read(plan).ranking?, &flags.choice, models).ok()?;
            Some(chosen.screened == found.screened)
        };
        let designs = found.screened.len() / plan.seeds.map_or(1, usize::from);
        let is_asked_for = self.manifest["by"] == json!(plan.merit) && (designs == count || are_all()?);
        is_asked_for.then_some(found)
    }

    /// Whether it is just the sweep that is planned. Its table, unless its user has moved that, must not be of an earlier command.
    fn is_all_of(&self, plan: &Plan) -> bool {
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
