//! A sweep's runs: the folder of each, and the file that lists them.

use std::collections::HashMap;
use std::io::Write;
use std::path::PathBuf;

use miette::miette;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};
use warpsim_cluster::Error;
use warpsim_files::{self as fs, Look};
use warpsim_run_folder::{Lock, RECEIPTS, REPORT, fence, note_claim};
use warpsim_store::{held, own};

use super::columns::short_keys;
use super::designs;
use super::point::{self, Point, RUNS};
use crate::arguments::Fidelity;
use crate::choice::filter::Filter;
use crate::choice::merit::Merit;
use crate::claim::RELEASE;
use crate::directory::{self, JOB, SWEEP, SWEEP_TABLES};
use crate::failure::{Failure, While};
use crate::run_names::short_hash;
use crate::scenario::Source;
use crate::status::is_estimate;

pub(super) const SEED: &str = "seed";
/// It is locked while the table is written.
pub(crate) const TABLE_LOCK: &str = ".table";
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
    pub skipped: Vec<Skipped>,
    pub fidelity: Fidelity,
    /// What its designs are ranked by, if they are.
    pub merit: Option<Merit>,
    /// With `--refine`, once its own runs are over.
    pub finalists: Option<Box<Finalists>>,
    /// Whether another release has made just this sweep in the folder, so that nothing is to be written.
    pub is_stored: bool,
}

/// A combination that is not run.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Skipped {
    pub values: Map<String, Value>,
    /// Many may have the same.
    pub why: String,
    pub reason: String,
}

impl Skipped {
    /// Stored sweeps have these words.
    const BY_A_FILTER: &str = " does not hold";

    pub fn why_by(filter: &Filter) -> String {
        filter.text.clone() + Self::BY_A_FILTER
    }

    pub fn is_by(&self, filter: &Filter) -> bool {
        self.why == Self::why_by(filter)
    }

    /// If not, it is by `--skip-invalid`.
    pub fn is_by_a_filter(&self) -> bool {
        self.why.ends_with(Self::BY_A_FILTER)
    }
}

/// The finalists' runs. The three lists are in one order.
pub(crate) struct Finalists {
    /// Those that they come from, as places in the sweep's plan.
    pub screened: Vec<usize>,
    pub estimates: Plan,
    pub packets: Plan,
    /// Those of `--refine-set`.
    pub overrides: Vec<String>,
}

impl Finalists {
    pub fn none(plan: &Plan, overrides: Vec<String>) -> Self {
        let [estimates, packets] = [Fidelity::Flow, Fidelity::Packet].map(|fidelity| plan.beside(fidelity));
        Self { screened: Vec::new(), estimates, packets, overrides }
    }

    pub fn add(&mut self, screened: usize, [estimate, packets]: [Point; 2]) {
        self.screened.push(screened);
        self.estimates.points.push(estimate);
        self.packets.points.push(packets);
    }

    /// As `sweep.json` lists them.
    pub fn manifest(&self) -> Value {
        let runs = self.screened.iter().zip(&self.estimates.points).zip(&self.packets.points);
        let entry = |((run, estimate), packets): ((&usize, &Point), &Point)| {
            let mut entry = self.packets.entry(packets);
            (entry["run"], entry["estimate"]) = (json!(run), json!(estimate.folder.to_string_lossy()));
            entry
        };
        runs.map(entry).collect()
    }
}

impl Plan {
    /// Gives each run the folder that it has had before, if any. It refuses two runs that would share one.
    pub fn settle_folders(&mut self) -> Result<(), Failure> {
        let (mut earlier, mut labels) = (self.earlier_folders(), HashMap::new());
        for point in &mut self.points {
            let hash = short_hash(&point.job);
            if let Some(duplicate) = labels.insert(hash.clone(), point.label.clone()) {
                return Err(Failure::BadInput(miette!(
                    "{duplicate} and {} are the same scenario",
                    point.label
                )));
            }
            if let Some(folder) = earlier.remove(&hash) {
                point.folder = folder;
            }
        }
        Ok(())
    }

    /// One that has no runs yet.
    pub fn empty(source: &Source, out: PathBuf, keys: Vec<String>) -> Self {
        Self::named(source.name(), out, keys)
    }

    /// One for further runs in this one's folder, which are no rows of its table.
    pub fn beside(&self, fidelity: Fidelity) -> Self {
        Self { fidelity, ..Self::named(self.scenario.clone(), self.out.clone(), self.keys.clone()) }
    }

    fn named(scenario: String, out: PathBuf, keys: Vec<String>) -> Self {
        Self {
            out,
            command: SWEEP_COMMAND,
            scenario,
            keys,
            seeds: None,
            has_designs: false,
            points: Vec::new(),
            skipped: Vec::new(),
            fidelity: Fidelity::Packet,
            merit: None,
            finalists: None,
            is_stored: false,
        }
    }

    /// The places of the runs, in groups that differ only in their seed.
    pub fn designs(&self) -> Vec<Vec<usize>> {
        let (places, keys) = (Vec::from_iter(0..self.points.len()), self.design_keys().len());
        let values = |&run: &usize| &self.points[run].values[..keys];
        places.chunk_by(|one, other| values(one) == values(other)).map(Vec::from).collect()
    }

    fn design_keys(&self) -> &[String] {
        &self.keys[..self.keys.len() - usize::from(self.seeds.is_some())]
    }

    /// The label and the values that a run has with those.
    pub fn design_of(&self, run: usize) -> (String, Map<String, Value>) {
        let (keys, values) = (self.design_keys(), &self.points[run].values);
        let label =
            if keys.is_empty() { self.scenario.clone() } else { point::label(&short_keys(keys), values) };
        (label, point::by_key(keys, values))
    }

    /// The runs that are there already, by their hashes, whichever flags led to them.
    fn earlier_folders(&self) -> HashMap<String, PathBuf> {
        let runs = point::folder_of(self.fidelity);
        let entries = fs::read_dir(self.out.join(runs)).into_iter().flatten().flatten();
        let names = entries.filter_map(|entry| entry.file_name().into_string().ok());
        names
            .filter_map(|name| Some((name.rsplit_once('-')?.1.into(), [runs, &name].iter().collect())))
            .collect()
    }

    /// Makes the folder if need be, unless it is another's. From then on it is used by the path that it is held by.
    pub fn hold(mut self) -> Result<Self, Failure> {
        self.require_folders()?;
        if !self.is_stored {
            self.out = directory::hold(&self.out)?;
        }
        Ok(self)
    }

    /// Makes it this sweep's. It is a command's first write, so all that can refuse the command comes before.
    pub fn claim(&self) -> Result<(), Failure> {
        if self.is_stored {
            return Ok(());
        }
        self.list_runs(true)?;
        // What would keep the table from being written shows now, and not after all the runs.
        let tried = Lock::try_take(&self.out.join(TABLE_LOCK), true).and_then(|_| note_claim(&self.out));
        tried.while_(format_args!("claiming {}", self.out.display()))
    }

    /// Fails if the folder has been moved, or another process has taken over from this one.
    pub fn confirm(&self) -> Result<(), Failure> {
        Ok(fence().and_then(|()| held::confirm(&self.out)).map_err(Error::of_lost_folder)?)
    }

    fn require_folders(&self) -> Result<(), Failure> {
        self.require_folder()?;
        self.all_points().try_for_each(|point| point.require_folder(&self.path(point)))
    }

    /// Its own and its finalists'.
    pub fn all_points(&self) -> impl Iterator<Item = &Point> {
        let finalists =
            self.finalists.iter().flat_map(|it| it.estimates.points.iter().chain(&it.packets.points));
        self.points.iter().chain(finalists)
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
        directory::make(&out.join(point::folder_of(self.fidelity)))?;
        // A search has no runs to list until it ends, and may yet be refused.
        if self.points.is_empty() && is_at_start { Ok(()) } else { directory::write(out, SWEEP, manifest) }
    }

    pub fn manifest(&self) -> Value {
        let mut manifest = json!({
            "command": self.command,
            "release": RELEASE,
            "scenario": self.scenario,
            "varied": self.keys,
            "seeds": self.seeds,
            "runs": Vec::from_iter(self.points.iter().map(|point| self.entry(point))),
        });
        if self.fidelity == Fidelity::Flow {
            manifest["fidelity"] = "flow".into();
        }
        if let Some(merit) = &self.merit {
            manifest["by"] = json!(merit);
        }
        if !self.skipped.is_empty() {
            manifest["skipped"] = json!(self.skipped);
        }
        if let Some(finalists) = &self.finalists {
            (manifest["finalists"], manifest["refine_set"]) =
                (finalists.manifest(), json!(finalists.overrides));
        }
        manifest
    }

    /// The plan of a later command, if that has listed other runs in the folder. It is only for reading them.
    pub fn successor(&self) -> Option<Self> {
        let manifest: Value = directory::read_json(&self.out.join(SWEEP)).ok()?;
        let ours = self.manifest();
        // Another process with this very command may have yet to pick its finalists.
        let has_other_finalists =
            manifest["finalists"].is_array() && manifest["finalists"] != ours["finalists"];
        let own = self.points.first().filter(|_| manifest["runs"] != ours["runs"] || has_other_finalists)?;
        let keys: Vec<String> = serde_json::from_value(manifest["varied"].clone()).ok()?;
        let point = |run: &Value, folder: &str| {
            let folder = run[folder].as_str().filter(|folder| own::inside(&self.out, folder).is_ok())?;
            let values =
                Option::from_iter(keys.iter().map(|key| run["values"][key].as_str().map(str::to_owned)))?;
            let mut point = Point::stored(own.source.with([]), &keys, values, folder.into());
            point.job.version = own.job.version;
            Some(point)
        };
        let mut later = Self {
            points: Option::from_iter(manifest["runs"].as_array()?.iter().map(|run| point(run, "folder")))?,
            has_designs: keys.first().is_some_and(|key| key == designs::KEY),
            seeds: serde_json::from_value(manifest["seeds"].clone()).ok().filter(|_| !keys.is_empty())?,
            fidelity: if is_estimate(&manifest) { Fidelity::Flow } else { Fidelity::Packet },
            merit: manifest.get("by").and_then(|by| serde_json::from_value(by.clone()).ok()),
            ..Self::empty(&own.source, self.out.clone(), keys.clone())
        };
        if let Some(runs) = manifest["finalists"].as_array() {
            let mut finalists =
                Finalists::none(&later, serde_json::from_value(manifest["refine_set"].clone()).ok()?);
            for run in runs {
                finalists
                    .add(run["run"].as_u64()? as usize, [point(run, "estimate")?, point(run, "folder")?]);
            }
            later.finalists = Some(finalists.into());
        }
        Some(later)
    }

    /// Refuses a folder that has files which this sweep would write over, and which an earlier one like it did not write.
    fn require_folder(&self) -> Result<(), Failure> {
        let (out, file) = (&self.out, self.out.join(SWEEP));
        directory::require_own(out)?;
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
        let unnamed = if out.join("saturation.json").is_present() { SATURATE } else { SWEEP_COMMAND };
        let what = match (&earlier["scenario"], earlier["command"].as_str().unwrap_or(unnamed)) {
            (name, _) if !(name.is_string() && earlier["runs"].is_array()) => {
                format!("a {SWEEP} that is damaged, or is not a sweep's")
            }
            (name, _) if *name != self.scenario => format!("a sweep of {name}"),
            (_, command) if command != self.command => format!("the results of `warpsim {command}`"),
            _ => match directory::require_replaceable(out, SWEEP_TABLES) {
                // Before 0.1.0 there were no receipts.
                Err(Failure::BadInput(_)) if earlier["release"].is_null() && !out.join(RECEIPTS).is_present() => {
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
        json!({ "folder": point.folder.to_string_lossy(), "values": point::by_key(&self.keys, &point.values) })
    }

    /// A run's values with their types, as its row of the table has them. Lists and tables stay text, and so do names.
    pub fn cells(&self, point: &Point) -> Map<String, Value> {
        let typed = |(axis, text): (usize, &String)| match text.parse() {
            _ if self.has_designs && axis == 0 => json!(text),
            Ok(toml::Value::Float(number)) if number.is_finite() => json!(number),
            Ok(value @ (toml::Value::Boolean(_) | toml::Value::Integer(_) | toml::Value::String(_))) => {
                json!(value)
            }
            _ => json!(text),
        };
        self.keys.iter().cloned().zip(point.values.iter().enumerate().map(typed)).collect()
    }

    pub fn path(&self, point: &Point) -> PathBuf {
        self.out.join(&point.folder)
    }
}
