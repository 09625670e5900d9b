//! One run's folder, whether the run ended well, badly or not yet.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use warpsim_model::Time;
use warpsim_store::own;

use crate::inventory::{self, Entry};
use crate::unreadable::{exists, read_json, read_text};
use crate::{Unreadable, network, settings};

const RESULT: &str = "result.json";
const PARTIAL: &str = "partial.json";
const ESTIMATE: &str = "estimate.json";
const DIAGNOSTIC: &str = "diagnostic.json";

/// A run that is not over, as it was at its last commit.
pub struct Snapshot {
    /// It covers the events earlier than this.
    pub time: Time,
    /// A folder with its `partial.json`, `summary.txt` and tables, or why those can't be made.
    pub files: Result<PathBuf, String>,
}

/// Makes the snapshot of the unfinished run in a folder, if it has a commit.
pub type TakeSnapshot<'a> = &'a dyn Fn(&Path) -> Option<Snapshot>;

/// Where a run is, and what to call it.
#[derive(Serialize)]
pub struct Source {
    #[serde(skip)]
    pub folder: PathBuf,
    pub name: String,
    /// What its sweep set, if it is part of one.
    pub values: Map<String, Value>,
    /// Whether it is to be averaged with the runs of its sweep that differ only in their seed.
    pub is_sample: bool,
    /// Whether it is of a search, which chooses the length and the measuring window of each run.
    pub is_trial: bool,
    /// Whether it is one of the designs that a sweep of estimates has run again as packets.
    pub is_finalist: bool,
    /// Why its process failed, as its sweep recorded.
    pub crash: Option<String>,
}

impl Source {
    pub fn new(folder: PathBuf, name: String, values: Map<String, Value>) -> Self {
        Self {
            crash: own::read_to_string(&folder.join("failure.txt")).ok(),
            folder,
            name,
            values,
            is_sample: false,
            is_trial: false,
            is_finalist: false,
        }
    }

    /// Whether the two are runs of one sweep that differ only in their seed.
    pub fn is_of_same_point(&self, other: &Self) -> bool {
        let is_shared =
            |(key, value): (&String, &Value)| key == "seed" || other.values.get(key) == Some(value);
        self.is_sample && self.name == other.name && self.values.iter().all(is_shared)
    }

    pub fn is_over(&self) -> Result<bool, Unreadable> {
        Ok(exists(&self.folder.join(RESULT))?
            || exists(&self.folder.join(DIAGNOSTIC))?
            || self.is_estimate()?)
    }

    pub fn is_estimate(&self) -> Result<bool, Unreadable> {
        Ok(exists(&self.folder.join(ESTIMATE))? && !exists(&self.folder.join(RESULT))?)
    }
}

/// What a run was given and what it found.
pub struct Record {
    /// Each value under the key that `--set` would give it, and a checksum of each file.
    pub settings: settings::Settings,
    /// Its result, its estimate, or what it had measured at `--until`.
    pub result: Value,
}

impl Record {
    /// Reads the folder of a run that has figures.
    pub fn read(folder: &Path) -> Result<Self, Unreadable> {
        if exists(&folder.join("sweep.json"))? {
            return Err(Unreadable::new(folder, "it holds a sweep; give one of the folders in its table"));
        }
        let Run { settings, result, .. } =
            Run::read(Source::new(folder.into(), String::new(), Map::new()), None, &|_| None)?;
        Ok(Self { settings, result: result.ok_or_else(|| Unreadable::new(folder, "its run has no result"))? })
    }
}

/// `job.json`.
#[derive(Deserialize)]
struct Job {
    model: String,
    scenario: String,
    files: BTreeMap<String, String>,
    version: Option<u32>,
    build: Option<String>,
    /// 0.1.0 left it out, as its results left out their `model_version`.
    release: Option<String>,
}

#[derive(Serialize)]
pub struct Run {
    #[serde(flatten)]
    source: Source,
    model: String,
    model_version: String,
    build: Option<String>,
    /// Whether [the page's defaults](network::defaults) are those that it ran with.
    has_our_defaults: bool,
    #[serde(serialize_with = "settings::as_text")]
    settings: settings::Settings,
    /// `result.json`, `estimate.json`, or for a run that is not over its partial result, which has `until_ps`.
    result: Option<Value>,
    summary: Option<String>,
    diagnostic: Option<Value>,
    /// What `warpsim explain` found, if it has been asked.
    explanation: Option<Value>,
    /// `run.json`.
    account: Option<Value>,
    /// Only of a run that is not over.
    last_commit_ps: Option<u64>,
    /// Why that commit can't be drawn.
    obstacle: Option<String>,
    /// Whether its summary, explanation and tables are on the page.
    is_in_full: bool,
    tables: Vec<Entry>,
    network: Option<network::Charts>,
}

impl Run {
    /// Reads one of so many runs that a page has `in_full`, or else only its figures.
    pub fn read(
        source: Source,
        in_full: Option<usize>,
        take_snapshot: TakeSnapshot,
    ) -> Result<Self, Unreadable> {
        let folder = &source.folder;
        let job_file = folder.join("job.json");
        let job: Job = read_json(&job_file)?
            .ok_or_else(|| Unreadable::new(folder, "it holds no run (job.json) and no sweep (sweep.json)"))?;
        let scenario = job.scenario.parse().map_err(|error| Unreadable::new(&job_file, error))?;
        let scenario = toml::Value::Table(scenario);
        let is_over = source.is_over()?;
        let snapshot = if is_over { None } else { take_snapshot(folder) };
        // Where no commit can be drawn, `--until` may have left its figures, though without tables.
        let drawn = snapshot.as_ref().and_then(|snapshot| snapshot.files.as_ref().ok());
        let files = drawn.unwrap_or(folder);
        let is_estimate = source.is_estimate()?;
        let name = if is_estimate {
            ESTIMATE
        } else if is_over {
            RESULT
        } else {
            PARTIAL
        };
        let result: Option<Value> = read_json(&files.join(name))?;
        let tables = files.join("tables");
        let is_network =
            result.is_some() && (is_over || drawn.is_some()) && job.model == network::MODEL && !is_estimate;
        let charts = |result| network::Charts::read(&tables, &scenario, result, in_full);
        let is_in_full = in_full.is_some();
        Ok(Self {
            settings: settings::flatten(&job.model, &scenario, &job.files),
            summary: read_text(&files.join("summary.txt"))?.filter(|_| is_in_full),
            diagnostic: read_json(&folder.join(DIAGNOSTIC))?,
            explanation: read_json(&folder.join("explanation.json"))?.filter(|_| is_in_full),
            account: read_json(&folder.join("run.json"))?,
            last_commit_ps: snapshot.as_ref().map(|snapshot| snapshot.time.0),
            obstacle: snapshot.as_ref().and_then(|snapshot| snapshot.files.clone().err()),
            is_in_full,
            tables: if is_in_full { inventory::list(&tables, !is_network)? } else { Vec::new() },
            network: result.as_ref().filter(|_| is_network).map(charts).transpose()?,
            has_our_defaults: job.model == network::MODEL
                && job.release.as_deref() == Some(env!("CARGO_PKG_VERSION")),
            model: job.model,
            model_version: job
                .release
                .and(job.version)
                .map_or("of 0.1.0 or older".into(), |number| number.to_string()),
            build: job.build,
            result,
            source,
        })
    }
}
