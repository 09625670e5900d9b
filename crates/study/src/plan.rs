//! A sweep's runs: every combination, validated, and the folder of each.

use std::collections::{BTreeSet, HashMap};
use std::fs;
use std::io::Write;
use std::path::PathBuf;

use miette::miette;
use serde_json::{Map, Value, json};
use warpsim_cluster::Error;
use warpsim_run_folder::{RECEIPTS, REPORT, fence};
use warpsim_store::{held, own};

use super::axis::{Axis, MOST_RUNS, combinations};
use super::designs::{self, Designs};
use super::flags::Flags;
use super::inputs::Inputs;
use super::point::{Point, RUNS};
use super::stored_sweep::StoredSweep;
use super::validation;
use crate::claim::RELEASE;
use crate::directory::{self, JOB, SWEEP, SWEEP_FOLDERS, SWEEP_TABLES};
use crate::failure::{Failure, While};
use crate::run_names::short_hash;
use crate::scenario::stored::Values;
use crate::scenario::{self, ModelKind, Source};

pub(super) const SEED: &str = "seed";
const SWEEP_COMMAND: &str = "sweep";
pub(super) const SATURATE: &str = "saturate";

pub(super) struct Plan {
    pub out: PathBuf,
    /// The command that it is for. Two would write over each other's tables.
    pub command: &'static str,
    pub scenario: String,
    /// The keys that are varied.
    pub keys: Vec<String>,
    /// With `--seeds`, how many each point has. The seed is then the last key.
    pub seeds: Option<u16>,
    /// Whether the first key's values are the names of designs.
    pub has_designs: bool,
    pub points: Vec<Point>,
    /// Whether another release has made just this sweep in the folder, so that nothing is to be written.
    pub is_stored: bool,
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
        let source_of = |values: &[String]| {
            let varied =
                axes.iter().zip(values).flat_map(|(axis, value)| designs.overrides(&axis.key, value));
            flags.source.with(varied)
        };
        // This release may refuse what another has run.
        if let Some(sweep) = StoredSweep::find(&plan.out) {
            let mut stored = sweep.runs(&flags.source, models);
            let points = combinations(&axes).into_iter().map(|values| {
                let source = source_of(&values);
                let folder = stored.remove(&Values::of_source(&source, models)?)?;
                Some(Point::stored(source, &plan.keys, values, folder))
            });
            plan.points = Option::from_iter(points).unwrap_or_default();
            if !plan.points.is_empty() && sweep.is_all_of(&plan.manifest(), &plan.points) {
                return Ok(Self { is_stored: true, ..plan });
            }
            plan.points.clear();
        }
        let mut inputs = Inputs::default();
        for values in combinations(&axes) {
            plan.points.push(Point::new(source_of(&values), &plan.keys, values, models, &mut inputs)?);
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
        Self {
            out,
            command: SWEEP_COMMAND,
            scenario: source.name(),
            keys,
            seeds: None,
            has_designs: false,
            points: Vec::new(),
            is_stored: false,
        }
    }

    /// The runs that are there already, by their hashes, whichever flags led to them.
    fn earlier_folders(&self) -> HashMap<String, PathBuf> {
        let entries = fs::read_dir(self.out.join(RUNS)).into_iter().flatten().flatten();
        let names = entries.filter_map(|entry| entry.file_name().into_string().ok());
        names
            .filter_map(|name| Some((name.rsplit_once('-')?.1.into(), [RUNS, &name].iter().collect())))
            .collect()
    }

    /// Makes the folder this sweep's, unless it is another's. From then on it is used by the path that it is held by.
    pub fn claim(mut self) -> Result<Self, Failure> {
        self.require_folders()?;
        if self.is_stored {
            return Ok(self);
        }
        self.out = directory::hold(&self.out)?;
        self.list_runs(true).map(|()| self)
    }

    /// Fails if the folder has been moved, or another process has taken over from this one.
    pub fn confirm(&self) -> Result<(), Failure> {
        Ok(fence().and_then(|()| held::confirm(&self.out)).map_err(Error::of_lost_folder)?)
    }

    fn require_folders(&self) -> Result<(), Failure> {
        self.require_folder()?;
        self.points.iter().try_for_each(|point| point.require_folder(&self.path(point)))
    }

    /// Lists the runs in the folder.
    pub fn publish(&self) -> Result<(), Failure> {
        self.list_runs(false)
    }

    fn list_runs(&self, is_at_start: bool) -> Result<(), Failure> {
        let out = &self.out;
        self.confirm()?;
        self.require_folders()?;
        directory::make(out)?;
        let manifest = directory::pretty(&self.manifest());
        // Another sweep, or a run, may claim it at the same moment.
        directory::write_first(out, SWEEP, |file| file.write_all(manifest.as_bytes()))?;
        self.require_folder()?;
        // If others may write in the folder, they could otherwise be the first to make this, with results in it.
        directory::make(&out.join(RUNS))?;
        // A search has no runs to list until it ends, and may yet be refused.
        if self.points.is_empty() && is_at_start { Ok(()) } else { directory::write(out, SWEEP, manifest) }
    }

    pub fn manifest(&self) -> Value {
        json!({
            "command": self.command,
            "release": RELEASE,
            "scenario": self.scenario,
            "varied": self.keys,
            "seeds": self.seeds,
            "runs": Vec::from_iter(self.points.iter().map(|point| self.entry(point))),
        })
    }

    /// The plan of a later command, if that has listed other runs in the folder. It is only for reading them.
    pub fn successor(&self) -> Option<Self> {
        let manifest: Value = directory::read_json(&self.out.join(SWEEP)).ok()?;
        let own = self.points.first().filter(|_| manifest["runs"] != self.manifest()["runs"])?;
        let keys: Vec<String> = serde_json::from_value(manifest["varied"].clone()).ok()?;
        let point = |run: &Value| {
            let folder = run["folder"].as_str().filter(|folder| own::inside(&self.out, folder).is_ok())?;
            let values =
                Option::from_iter(keys.iter().map(|key| run["values"][key].as_str().map(str::to_owned)))?;
            let mut point = Point::stored(own.source.with([]), &keys, values, folder.into());
            point.job.version = own.job.version;
            Some(point)
        };
        Some(Self {
            points: Option::from_iter(manifest["runs"].as_array()?.iter().map(point))?,
            has_designs: keys.first().is_some_and(|key| key == designs::KEY),
            ..Self::empty(&own.source, self.out.clone(), keys)
        })
    }

    /// Refuses a folder that has files which this sweep would write over, and which an earlier one like it did not write.
    fn require_folder(&self) -> Result<(), Failure> {
        let (out, file) = (&self.out, self.out.join(SWEEP));
        directory::require_own(out, &[&[SWEEP, RECEIPTS], SWEEP_TABLES, SWEEP_FOLDERS].concat())?;
        // Another process may be at work on this sweep, so its tables are looked for before its manifest.
        let taken = directory::first_taken(out, &[SWEEP_TABLES, &[REPORT]].concat())?;
        let earlier = match directory::first_taken(out, &[JOB, SWEEP])? {
            Some(JOB) => return Err(directory::occupied(out, "a single run")),
            Some(_) => own::read(&file).while_(format_args!("reading {}", file.display()))?,
            None => {
                return taken
                    .map_or(Ok(()), |name| Err(directory::occupied(out, &format!("{name} from elsewhere"))));
            }
        };
        let earlier: Value = serde_json::from_slice(&earlier).unwrap_or_default();
        // Early versions of the program did not name the command.
        let unnamed = if out.join("saturation.json").exists() { SATURATE } else { SWEEP_COMMAND };
        let what = match (&earlier["scenario"], earlier["command"].as_str().unwrap_or(unnamed)) {
            (name, _) if !(name.is_string() && earlier["runs"].is_array()) => {
                format!("a {SWEEP} that is damaged, or is not a sweep's")
            }
            (name, _) if *name != self.scenario => format!("a sweep of {name}"),
            (_, command) if command != self.command => format!("the results of `warpsim {command}`"),
            _ => match directory::require_replaceable(out, SWEEP_TABLES) {
                // Before 0.1.0 there were no receipts.
                Err(Failure::BadInput(_)) if earlier["release"].is_null() && !out.join(RECEIPTS).exists() => {
                    format!(
                        "a sweep that has no {RECEIPTS}, so it is older than warpsim 0.1.0 or was copied without them"
                    )
                }
                _ if earlier["release"] != RELEASE && !self.is_stored => {
                    "what another release of warpsim made by another command, or did not finish. It stays as it is, and \
                     `warpsim report` opens it"
                        .to_owned()
                }
                outcome => return outcome,
            },
        };
        Err(directory::occupied(out, &what))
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
