//! One run of a sweep: its values, its scenario and its folder.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::path::{Path, PathBuf};

use warpsim_engine::count_lps;
use warpsim_model::Bytes;
use warpsim_runtime::Job;

use super::inputs::Inputs;
use super::scheduler::useful_workers;
use crate::failure::Failure;
use crate::run_names::short_hash;
use crate::scenario::{Finding, IgnoredKey, ModelKind, Scenario, Source};
use crate::{claim, directory, display};

pub(super) const RUNS: &str = "runs";
const LONGEST_NAME: usize = 80;

/// One combination of values.
pub(super) struct Point {
    /// One for each key.
    pub values: Vec<String>,
    /// The keys and values, for people.
    pub label: String,
    /// Relative to the sweep's.
    pub folder: PathBuf,
    pub source: Source,
    pub job: Job,
    pub lps: usize,
    pub useful_workers: usize,
    pub footprint: Bytes,
    pub ignored: Vec<IgnoredKey>,
    pub warnings: Vec<Finding>,
    /// A hash of the settings that apply.
    pub effective: u64,
    /// Whether its folder has a run that another release finished.
    pub is_of_another_release: bool,
}

impl Point {
    /// The `source` has the `values` applied.
    pub fn new(
        source: Source,
        keys: &[String],
        values: Vec<String>,
        models: &[ModelKind],
        inputs: &mut Inputs,
    ) -> Result<Self, Failure> {
        let label = label(keys, &values);
        let mut scenario = Scenario::read(&source, models)
            .and_then(|scenario| scenario.require_memory(1).map(|()| scenario))
            .inspect_err(|_| display::warn(&format!("Nothing was run, because of {label}:")))?;
        inputs.admit(&mut scenario)?;

        let is_plain = |character: char| character.is_ascii_alphanumeric() || character == '.';
        let words = values.iter().flat_map(|value| value.split(|character| !is_plain(character)));
        let mut name = Vec::from_iter(words.filter(|word| !word.is_empty())).join("_");
        name.truncate(LONGEST_NAME);
        let name = format!("{}-{}", name.trim_start_matches('.'), short_hash(&scenario.job));
        let layout = scenario.simulation.layout();
        let lps = count_lps(&layout) as usize;
        Ok(Self {
            folder: [RUNS, &name].iter().collect(),
            lps,
            useful_workers: useful_workers(lps, layout.len()),
            footprint: scenario.footprint(),
            warnings: scenario.warnings(),
            effective: BuildHasherDefault::<DefaultHasher>::new().hash_one(scenario.effective_settings()),
            ignored: scenario.ignored,
            job: scenario.job,
            is_of_another_release: false,
            values,
            label,
            source,
        })
    }

    /// One in a `folder` that another release or command has run. It is only looked at, so its scenario is not even read.
    pub fn stored(source: Source, keys: &[String], values: Vec<String>, folder: PathBuf) -> Self {
        Self {
            label: label(keys, &values),
            values,
            folder,
            source,
            job: Job::default(),
            lps: 0,
            useful_workers: 0,
            footprint: Bytes(0),
            ignored: Vec::new(),
            warnings: Vec::new(),
            effective: 0,
            is_of_another_release: true,
        }
    }

    /// Refuses a `folder` whose files would be taken for this run's, and are not.
    pub fn require_folder(&self, folder: &Path) -> Result<(), Failure> {
        if let (Some(runs), Some(name)) = (folder.parent(), folder.file_name()) {
            directory::require_own(runs, &[&name.to_string_lossy()])?;
        }
        if self.is_of_another_release && folder.ends_with(&self.folder) {
            return Ok(());
        }
        claim::require_claimable(folder, &self.job)
    }
}

fn label(keys: &[String], values: &[String]) -> String {
    Vec::from_iter(keys.iter().zip(values).map(|(key, value)| format!("{key}={value}"))).join(" ")
}
