//! The table of all results: a row for each run, and a column for each value of `result.json` or `estimate.json`.

use std::collections::HashSet;

use serde_json::{Map, Value, json};
use warpsim_command::figures;
use warpsim_store::{held, unless_absent};

use super::plan::Plan;
use super::point::Point;
use super::status::{Status, UNMET, is_estimate};
use super::summary::{Row, summarise};
use crate::directory;
use crate::outcome::Warning;
use crate::publish::MODEL_VERSION;
use crate::screening::ranking;
use crate::screening::ranking::Ranking;
use crate::screening::refinement;

pub(super) struct Table {
    /// A row lacks the columns that its run has no value for.
    pub rows: Vec<Row>,
    /// One for each row, if those are runs.
    pub statuses: Vec<Status>,
    /// Those of the finalists' runs.
    pub refined: Vec<Status>,
    pub ranking: Option<Ranking>,
}

impl Table {
    /// Reads every run's folder.
    pub fn read(plan: &Plan) -> Self {
        let read = |point| {
            let folder = plan.path(point);
            let (status, metrics) = (Status::of(&folder), directory::read_json(&folder.join("run.json")));
            let (status, metrics) = match unless_absent(metrics) {
                // One that is not a file of JSON is the user's.
                Err(error) if error.raw_os_error().is_some() => (Status::unreadable(error), None),
                metrics => (status, metrics.ok().flatten()),
            };
            // Another command may have replaced the run since the sweep began.
            let status = match status.is_final().then(|| point.require_folder(&folder)) {
                Some(Err(failure)) => Status::Failed(held::named(&failure.to_string()).replace("\n  ", " ")),
                _ => status,
            };
            (row(plan, point, &status, metrics.unwrap_or_default()), status)
        };
        let (mut rows, statuses): (Vec<_>, Vec<_>) = plan.points.iter().map(read).unzip();
        let (mut ranking, mut refined) = (Ranking::new(plan, &statuses), Vec::new());
        if let Some(ranking) = &mut ranking {
            if let Some(chosen) = &plan.finalists {
                let [estimates, packets] = [&chosen.estimates, &chosen.packets].map(Self::read);
                refinement::add(
                    (plan, chosen),
                    &estimates.statuses,
                    (&packets.statuses, &packets.rows),
                    ranking,
                    &mut rows,
                );
                refined = packets.statuses;
                // Otherwise they are rows of this table.
                refined.extend(estimates.statuses.into_iter().filter(|_| !chosen.overrides.is_empty()));
            }
            ranking.mark(&mut rows);
            ranking.findings = ranking.conclusions();
        }
        Self { rows, statuses, refined, ranking }
    }

    /// A row for each point, with its seeds pooled. Those of different models never are.
    pub fn summary(&self, plan: &Plan) -> Self {
        let of_ranking = ranking::COLUMNS.into_iter().filter(|_| plan.merit.is_some());
        let keys = Vec::from_iter(
            plan.keys.iter().cloned().chain(of_ranking.chain([MODEL_VERSION]).map(String::from)),
        );
        Self { rows: summarise(&self.rows, &keys), statuses: Vec::new(), refined: Vec::new(), ranking: None }
    }

    pub fn has_several_models(&self) -> bool {
        self.column(MODEL_VERSION).any(|version| *version != self.rows[0][MODEL_VERSION])
    }

    /// The names of the columns, in the order in which they first come.
    pub fn columns(&self) -> Vec<&str> {
        let mut seen = HashSet::new();
        self.rows.iter().flat_map(Map::keys).map(String::as_str).filter(|name| seen.insert(*name)).collect()
    }

    pub fn column(&self, name: &str) -> impl Iterator<Item = &Value> + Clone {
        self.rows.iter().map(move |row| row.get(name).unwrap_or(&Value::Null))
    }

    /// How many rows miss an expectation.
    pub fn count_unmet(&self) -> usize {
        self.column(UNMET).filter_map(Value::as_str).filter(|figures| !figures.is_empty()).count()
    }

    pub fn count(&self, status: &str) -> usize {
        self.column("status").filter(|word| *word == status).count()
    }
}

fn row(plan: &Plan, point: &Point, status: &Status, metrics: Value) -> Row {
    let mut row = plan.cells(point);
    row.insert("status".into(), json!(status.word()));
    row.extend(
        ranking::COLUMNS.iter().filter(|_| plan.merit.is_some()).map(|&name| (name.into(), Value::Null)),
    );
    row.insert("reason".into(), json!(status.reason()));
    row.insert("folder".into(), json!(point.folder.to_string_lossy()));
    row.extend(["wall_s", "cpu_s", "workers"].map(|key| (key.into(), metrics[key].clone())));
    let published =
        if let Status::Published(result, assessment) = status { Some((result, assessment)) } else { None };
    let version = match status {
        Status::Published(result, _) if point.is_of_another_release => result[MODEL_VERSION].clone(),
        Status::Bug(_) if point.is_of_another_release => {
            // The results of 0.1.0 name no version, and its runs are all of one model.
            let job: Value = directory::read_json(&plan.path(point).join(directory::JOB)).unwrap_or_default();
            json!(job.get("release").and(job.get("version")))
        }
        _ => json!(point.job.version),
    };
    row.insert(MODEL_VERSION.into(), version);
    let warnings = |part: fn(&Warning) -> &str| Vec::from_iter(status.warnings().iter().map(part));
    row.insert("outcome".into(), json!(published.map(|(_, assessment)| &assessment.outcome)));
    row.insert("warnings".into(), json!(warnings(|warning| &warning.code).join(" ")));
    row.insert("warning_texts".into(), json!(warnings(|warning| &warning.text).join(" | ")));
    if let Some((result, assessment)) = published {
        if !assessment.expectations.is_empty() {
            let unmet = Vec::from_iter(assessment.unmet().map(|unmet| unmet.figure.as_str()));
            row.insert(UNMET.into(), json!(unmet.join(" ")));
        }
        match is_estimate(result) {
            true => figures::flatten("estimate.network", result["network"].clone(), &mut row),
            false => figures::flatten("", result.clone(), &mut row),
        }
    }
    row
}
