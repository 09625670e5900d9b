//! A sweep's runs: every combination, validated, and the folder of each.

use std::collections::{BTreeSet, HashMap};
use std::fs;
use std::path::PathBuf;

use miette::miette;
use serde_json::{Map, Value, json};

use super::axis::{Axis, MOST_RUNS, combinations};
use super::designs::Designs;
use super::flags::Flags;
use super::inputs::Inputs;
use super::point::{Point, RUNS, short_hash};
use super::validation;
use crate::directory;
use crate::failure::Failure;
use crate::scenario::{self, ModelKind, Source};

pub(super) const SEED: &str = "seed";

pub(super) struct Plan {
    pub out: PathBuf,
    scenario: String,
    /// The keys that are varied.
    pub keys: Vec<String>,
    /// With `--seeds`, how many each point has. The seed is then the last key.
    pub seeds: Option<u16>,
    /// Whether the first key's values are the names of designs.
    pub has_designs: bool,
    pub points: Vec<Point>,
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
        let mut plan = Self {
            seeds: flags.seeds,
            has_designs: flags.designs.is_some(),
            ..Self::empty(&flags.source, flags.out(), keys)
        };
        let mut inputs = Inputs::default();
        for values in combinations(&axes) {
            let varied = plan.keys.iter().zip(&values).flat_map(|(key, value)| designs.overrides(key, value));
            plan.points.push(Point::new(flags.source.with(varied), &plan.keys, values, models, &mut inputs)?);
        }
        validation::refuse_axes_without_effect(&plan.keys, &plan.points)?;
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
        validation::print_warnings(&plan.points);
        Ok(plan)
    }

    /// One that has no runs yet.
    pub fn empty(source: &Source, out: PathBuf, keys: Vec<String>) -> Self {
        Self { out, scenario: source.name(), keys, seeds: None, has_designs: false, points: Vec::new() }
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
