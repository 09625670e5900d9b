//! One run's folder, whether the run ended well, badly or not yet.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use warpsim_model::Time;

use crate::inventory::{self, Entry};
use crate::{Unreadable, network, read_json, settings};

const RESULT: &str = "result.json";
const DIAGNOSTIC: &str = "diagnostic.json";

/// Where a run is, and what to call it.
#[derive(Serialize)]
pub struct Source {
    #[serde(skip)]
    pub folder: PathBuf,
    pub name: String,
    /// What its sweep set, if it is part of one.
    pub values: Map<String, Value>,
    /// Why its process failed, as its sweep recorded.
    crash: Option<String>,
}

impl Source {
    pub fn new(folder: PathBuf, name: String, values: Map<String, Value>) -> Self {
        Self { crash: fs::read_to_string(folder.join("failure.txt")).ok(), folder, name, values }
    }

    pub fn is_over(&self) -> bool {
        [RESULT, DIAGNOSTIC].iter().any(|verdict| self.folder.join(verdict).exists())
    }
}

/// `job.json`.
#[derive(Deserialize)]
struct Job {
    model: String,
    scenario: String,
    files: BTreeMap<String, String>,
}

#[derive(Serialize)]
pub struct Run {
    #[serde(flatten)]
    source: Source,
    model: String,
    settings: BTreeMap<String, String>,
    result: Option<Value>,
    summary: Option<String>,
    diagnostic: Option<Value>,
    /// `run.json`.
    account: Option<Value>,
    /// Only of a run that is not over.
    last_commit_ps: Option<u64>,
    tables: Vec<Entry>,
    network: Option<network::Charts>,
}

impl Run {
    /// Reads one of `company` runs that share a page.
    pub fn read(
        source: Source,
        company: usize,
        last_commit: fn(&Path) -> Option<Time>,
    ) -> Result<Self, Unreadable> {
        let folder = &source.folder;
        let job_file = folder.join("job.json");
        let job: Job = read_json(&job_file)?
            .ok_or_else(|| Unreadable::new(folder, "it holds no run (job.json) and no sweep (sweep.json)"))?;
        let scenario = job.scenario.parse().map_err(|error| Unreadable::new(&job_file, error))?;
        let scenario = toml::Value::Table(scenario);
        let result: Option<Value> = read_json(&folder.join(RESULT))?;
        let tables = folder.join("tables");
        let is_network = result.is_some() && job.model == network::MODEL;
        Ok(Self {
            settings: settings::flatten(&job.model, &scenario, &job.files),
            summary: fs::read_to_string(folder.join("summary.txt")).ok(),
            diagnostic: read_json(&folder.join(DIAGNOSTIC))?,
            account: read_json(&folder.join("run.json"))?,
            last_commit_ps: (!source.is_over()).then(|| last_commit(folder)).flatten().map(|time| time.0),
            tables: inventory::list(&tables, !is_network)?,
            network: is_network.then(|| network::Charts::read(&tables, &scenario, company)).transpose()?,
            model: job.model,
            result,
            source,
        })
    }
}
