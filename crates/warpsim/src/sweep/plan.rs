//! A sweep's runs: every combination, validated, and the folder of each.

use std::collections::{BTreeSet, HashMap};
use std::fs;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::path::PathBuf;

use miette::miette;
use serde_json::{Map, Value, json};
use warpsim_engine::count_lps;
use warpsim_model::Bytes;
use warpsim_runtime::Job;

use super::axis::{Axis, MOST_RUNS, combinations};
use super::designs::Designs;
use super::flags::Flags;
use super::validation;
use crate::arguments::Source;
use crate::failure::Failure;
use crate::scenario::{self, Finding, IgnoredKey, ModelKind, Scenario};
use crate::{directory, display};

pub(super) const SEED: &str = "seed";
const RUNS: &str = "runs";
/// How much of a job's fingerprint ends its folder's name. The job itself is compared too.
const HASH_LENGTH: usize = 12;
const LONGEST_NAME: usize = 80;

pub(super) struct Plan {
    pub out: PathBuf,
    scenario: String,
    /// The keys that are varied.
    pub keys: Vec<String>,
    /// With `--seeds`, how many each point has. The seed is then the last key.
    pub seeds: Option<u16>,
    pub points: Vec<Point>,
}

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
    pub footprint: Bytes,
    pub ignored: Vec<IgnoredKey>,
    pub warnings: Vec<Finding>,
    /// A hash of the settings that apply.
    pub effective: u64,
}

impl Plan {
    /// Validates every combination. It writes nothing.
    pub fn new(flags: &Flags, models: &[ModelKind]) -> Result<Self, Failure> {
        let refuse = |why: String| Err(Failure::BadInput(miette!("{why}")));
        let designs = flags.designs.as_deref().map(Designs::read).transpose()?.unwrap_or_default();
        let mut axes = Vec::from_iter(designs.axis().into_iter().chain(flags.axes.iter().cloned()));
        let mut taken = BTreeSet::from_iter(flags.source.overrides.iter().map(|set| &set.key));
        if let Some(key) = axes.iter().map(|axis| &axis.key).find(|key| !taken.insert(key)) {
            return refuse(format!("{key} is varied, and is also given in another --vary or --set"));
        }
        if let Some(seeds) = flags.seeds {
            if axes.iter().any(|axis| axis.key == SEED) {
                return refuse("seed is varied, and is also given by --seeds".into());
            }
            let values = (i128::from(scenario::seed(&flags.source)?)..).take(seeds.into());
            axes.push(Axis { key: SEED.into(), values: values.map(|seed| seed.to_string()).collect() });
        }
        if axes.iter().fold(1, |count, axis| axis.values.len().saturating_mul(count)) > MOST_RUNS {
            return refuse(format!("that is more than {MOST_RUNS} combinations"));
        }

        let keys = axes.iter().map(|axis| axis.key.clone()).collect();
        let mut plan = Self { seeds: flags.seeds, ..Self::empty(&flags.source, flags.out(), keys) };
        for values in combinations(&axes) {
            let varied = plan.keys.iter().zip(&values).flat_map(|(key, value)| designs.overrides(key, value));
            plan.points.push(Point::new(flags.source.with(varied), &plan.keys, values, models)?);
        }
        validation::refuse_axes_without_effect(&plan)?;
        let (mut earlier, mut labels) = (plan.earlier_folders(), HashMap::new());
        for point in &mut plan.points {
            let hash = short_hash(&point.job);
            if let Some(duplicate) = labels.insert(hash.clone(), point.label.clone()) {
                return refuse(format!("{duplicate} and {} are the same scenario", point.label));
            }
            if let Some(folder) = earlier.remove(&hash) {
                point.folder = folder;
            }
        }
        validation::print_warnings(&plan);
        Ok(plan)
    }

    /// One that has no runs yet.
    pub fn empty(source: &Source, out: PathBuf, keys: Vec<String>) -> Self {
        Self { out, scenario: source.name(), keys, seeds: None, points: Vec::new() }
    }

    /// The runs that are there already, by their hashes, whichever flags led to them.
    fn earlier_folders(&self) -> HashMap<String, PathBuf> {
        let entries = fs::read_dir(self.out.join(RUNS)).into_iter().flatten().flatten();
        let names = entries.filter_map(|entry| entry.file_name().into_string().ok());
        names
            .filter_map(|name| Some((name.rsplit_once('-')?.1.into(), [RUNS, &name].iter().collect())))
            .collect()
    }

    /// Makes the folder this sweep's, unless it is another scenario's, and lists the runs in it.
    pub fn publish(&self) -> Result<(), Failure> {
        let earlier = directory::read_json::<Value>(&self.out.join(directory::SWEEP)).ok();
        let other =
            earlier.map(|manifest| manifest["scenario"].clone()).filter(|name| *name != self.scenario);
        let run = directory::job_in(&self.out).ok().map(|_| "a single run".into());
        if let Some(what) = other.map(|name| format!("a sweep of {name}")).or(run) {
            return Err(directory::occupied(&self.out, &what));
        }
        directory::lock(&self.out, false)?;
        let runs = Vec::from_iter(self.points.iter().map(|point| self.entry(point)));
        let manifest =
            json!({ "scenario": self.scenario, "varied": self.keys, "seeds": self.seeds, "runs": runs });
        directory::write(&self.out, directory::SWEEP, directory::pretty(&manifest))
    }

    /// A run, as the manifest and the JSON lines name it.
    pub fn entry(&self, point: &Point) -> Value {
        let values = self.keys.iter().zip(&point.values).map(|(key, value)| (key.clone(), json!(value)));
        json!({ "folder": point.folder.to_string_lossy(), "values": Map::from_iter(values) })
    }

    pub fn path(&self, point: &Point) -> PathBuf {
        self.out.join(&point.folder)
    }
}

impl Point {
    /// The `source` has the `values` applied.
    pub fn new(
        source: Source,
        keys: &[String],
        values: Vec<String>,
        models: &[ModelKind],
    ) -> Result<Self, Failure> {
        let settings = Vec::from_iter(keys.iter().zip(&values).map(|(key, value)| format!("{key}={value}")));
        let label = settings.join(" ");
        let scenario = Scenario::read(&source, models)
            .and_then(|scenario| scenario.require_memory(1).map(|()| scenario))
            .inspect_err(|_| display::warn(&format!("Nothing was run, because of {label}:")))?;

        let is_plain = |character: char| character.is_ascii_alphanumeric() || character == '.';
        let words = values.iter().flat_map(|value| value.split(|character| !is_plain(character)));
        let mut name = Vec::from_iter(words.filter(|word| !word.is_empty())).join("_");
        name.truncate(LONGEST_NAME);
        let name = format!("{}-{}", name.trim_start_matches('.'), short_hash(&scenario.job));
        Ok(Self {
            folder: [RUNS, &name].iter().collect(),
            lps: count_lps(&scenario.simulation.layout()) as usize,
            footprint: scenario.footprint(),
            warnings: scenario.warnings(),
            effective: BuildHasherDefault::<DefaultHasher>::new().hash_one(scenario.effective_settings()),
            ignored: scenario.ignored,
            job: scenario.job,
            values,
            label,
            source,
        })
    }
}

fn short_hash(job: &Job) -> String {
    job.fingerprint()[..HASH_LENGTH].to_owned()
}
