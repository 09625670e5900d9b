//! One run of a sweep: its values, its scenario and its folder.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::path::{Path, PathBuf};

use serde_json::{Map, Value};
use warpsim_command::forecast::core_seconds;
use warpsim_engine::count_lps;
use warpsim_model::{Bytes, Screening};
use warpsim_runtime::Job;

use super::inputs::Inputs;
use crate::arguments::Fidelity;
use crate::failure::Failure;
use crate::run_names::short_hash;
use crate::scenario::settings::Settings;
use crate::scenario::{Finding, IgnoredKey, ModelKind, Scenario, Source};
use crate::{claim, console, directory};

pub(super) const RUNS: &str = "runs";
/// With fewer LPs than this for each, workers mostly wait for each other.
const LPS_FOR_A_WORKER: usize = 256;
const LONGEST_NAME: usize = 80;
/// An estimate has no packets, and needs about this many times less memory.
const LIGHTER_AS_FLOWS: u64 = 4;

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
    pub fidelity: Fidelity,
    pub lps: usize,
    pub useful_workers: usize,
    pub footprint: Bytes,
    /// The most that building its model may take.
    pub memory_to_read: Bytes,
    /// The processor time that its packets are forecast to take.
    pub core_s: Option<f64>,
    /// Only if the inventory was asked for.
    pub price: Option<f64>,
    /// The varied keys, with each entry given by its position.
    pub keys: Vec<String>,
    pub ignored: Vec<IgnoredKey>,
    pub warnings: Vec<Finding>,
    /// A hash of the settings that apply.
    pub effective: u64,
    /// Those that would apply to packets too, if it is estimated.
    pub unseen: Settings,
    /// Why its estimate can't be ranked.
    pub no_winner: Option<String>,
    /// Whether its folder has a run that another release finished.
    pub is_of_another_release: bool,
    /// While a search takes it from stop to stop, a number that no other such attempt has.
    pub trial: Option<u64>,
}

/// What decides the resources of a run.
#[derive(Clone, Copy)]
pub(super) struct Demand {
    pub is_estimate: bool,
    pub useful_workers: usize,
    pub footprint: Bytes,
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
        let mut scenario = Scenario::read(&source, models)
            .and_then(|scenario| scenario.require_memory(1).map(|()| scenario))
            .inspect_err(|_| {
                console::warn(&format!("Nothing was run, because of {}:", label(keys, &values)))
            })?;
        inputs.admit(&mut scenario)?;
        Ok(Self::of(scenario, None, source, keys, values))
    }

    /// With a `screening` it is to be estimated.
    pub fn of(
        scenario: Scenario,
        screening: Option<Screening>,
        source: Source,
        keys: &[String],
        values: Vec<String>,
    ) -> Self {
        let is_plain = |character: char| character.is_ascii_alphanumeric() || character == '.';
        let words = values.iter().flat_map(|value| value.split(|character| !is_plain(character)));
        let mut name = Vec::from_iter(words.filter(|word| !word.is_empty())).join("_");
        name.truncate(LONGEST_NAME);
        let name = format!("{}-{}", name.trim_start_matches('.'), short_hash(&scenario.job));
        let (simulation, layout) = (&*scenario.simulation, scenario.simulation.layout());
        let lps = count_lps(&layout) as usize;
        let (unseen, seen): (Settings, Settings) = (scenario.effective_settings().into_iter())
            .partition(|(key, _)| screening.as_ref().is_some_and(|screening| screening.ignores(key)));
        let fidelity = if screening.is_some() { Fidelity::Flow } else { Fidelity::Packet };
        let (useful_workers, footprint, core_s) = match &screening {
            Some(_) => (1, Bytes(scenario.footprint().0 / LIGHTER_AS_FLOWS), None),
            None => {
                let core_s = simulation.expected_events().map(|events| core_seconds(events, simulation));
                (useful_workers(lps, layout.len()), scenario.footprint(), core_s)
            }
        };
        Self {
            folder: [folder_of(fidelity), &name].iter().collect(),
            fidelity,
            lps,
            useful_workers,
            footprint,
            memory_to_read: scenario.memory.total(),
            core_s,
            price: None,
            warnings: scenario.warnings(),
            effective: BuildHasherDefault::<DefaultHasher>::new().hash_one(seen),
            unseen,
            no_winner: screening.and_then(|screening| screening.no_winner),
            keys: keys.iter().map(|key| scenario.key_of(key).to_owned()).collect(),
            ignored: scenario.ignored,
            job: scenario.job,
            is_of_another_release: false,
            trial: None,
            label: label(keys, &values),
            values,
            source,
        }
    }

    /// One in a `folder` that another release or command has run. It is only looked at, so its scenario is not even read.
    pub fn stored(source: Source, keys: &[String], values: Vec<String>, folder: PathBuf) -> Self {
        Self {
            label: label(keys, &values),
            values,
            folder,
            source,
            job: Job::default(),
            fidelity: Fidelity::Packet,
            lps: 0,
            useful_workers: 0,
            footprint: Bytes(0),
            memory_to_read: Bytes(0),
            core_s: None,
            price: None,
            keys: keys.into(),
            unseen: Settings::new(),
            no_winner: None,
            ignored: Vec::new(),
            warnings: Vec::new(),
            effective: 0,
            is_of_another_release: true,
            trial: None,
        }
    }

    pub fn demand(&self) -> Demand {
        let Self { useful_workers, footprint, .. } = *self;
        Demand { is_estimate: self.fidelity == Fidelity::Flow, useful_workers, footprint }
    }

    /// Refuses a `folder` whose files would be taken for this run's, and are not.
    pub fn require_folder(&self, folder: &Path) -> Result<(), Failure> {
        directory::require_own(folder)?;
        if self.is_of_another_release && folder.ends_with(&self.folder) {
            return Ok(());
        }
        claim::require_claimable(folder, &self.job)
    }
}

/// Up to `count` of a sweep's runs. Equal steps would meet the same value of an axis each time, and the golden ratio's don't.
pub(super) fn sample<T>(all: &[T], count: usize) -> impl Iterator<Item = &T> {
    const GOLDEN: f64 = 0.618_033_988_749_895;
    let place = |nth| {
        if all.len() <= count {
            nth
        } else {
            (((nth as f64 + 0.5) * GOLDEN).fract() * all.len() as f64) as usize
        }
    };
    Vec::from_iter((0..count.min(all.len())).map(place)).into_iter().map(|place| &all[place])
}

/// How many workers a model of so many LPs can keep busy. Each needs one of its `segments` at least.
pub(super) fn useful_workers(lps: usize, segments: usize) -> usize {
    segments.min(lps / LPS_FOR_A_WORKER)
}

/// The subfolder that has a sweep's runs of one tier.
pub(super) fn folder_of(fidelity: Fidelity) -> &'static str {
    if fidelity == Fidelity::Flow { "estimates" } else { RUNS }
}

pub(super) fn by_key(keys: &[String], values: &[String]) -> Map<String, Value> {
    keys.iter().cloned().zip(values.iter().map(|value| value.as_str().into())).collect()
}

pub(super) fn label(keys: &[String], values: &[String]) -> String {
    Vec::from_iter(keys.iter().zip(values).map(|(key, value)| format!("{key}={value}"))).join(" ")
}
