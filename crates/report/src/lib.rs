//! One self-contained page about some runs. `docs/report.md` says what it shows.
//!
//! It knows only the files that runs leave, and no engine. The Rust here boils the tables down to a
//! size that does not grow with the model, and the scripts in `web/` draw that.
//!
//! ```text
//!  sweep.json ─▶ sweep ─▶ run ◀─ job.json, result.json, run.json, diagnostic.json
//!                          ├─ network ◀─ table ◀─ tables/*.parquet
//!                          ▼
//!                         page ◀─ web/
//! ```
//!
//! What is particular to the network model is in `src/network` and `web/network`.

#![cfg_attr(test, allow(clippy::disallowed_methods))]

mod inventory;
mod network;
mod packing;
mod page;
mod perfetto;
mod run;
mod settings;
mod sweep;
mod table;
mod unreadable;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use serde::Serialize;
use warpsim_files as fs;

use crate::packing::Dictionary;
pub use crate::perfetto::Trace;
pub use crate::run::{Record, Snapshot, TakeSnapshot};
use crate::run::{Run, Source};
use crate::sweep::Sweep;
pub use crate::table::Table;
pub use crate::unreadable::Unreadable;

/// The charts of a run take 30 kB or more. Any further runs have only their figures on the page.
const MOST_IN_FULL: usize = 100;

/// All that the page shows.
#[derive(Serialize)]
pub struct Study {
    title: String,
    runs: Vec<Listed>,
    dictionary: Dictionary,
    /// The runs of sweeps that are left out, because they are not over.
    pending: Vec<Source>,
    searches: Vec<Search>,
    /// The `ranking.json` of a sweep that has the page to itself.
    ranking: Option<serde_json::Value>,
    defaults: BTreeMap<String, String>,
}

/// What `saturate` has found.
#[derive(Serialize)]
struct Search {
    name: String,
    found: serde_json::Value,
}

#[derive(Serialize)]
#[serde(untagged)]
enum Listed {
    InFull(Box<Run>),
    Packed(serde_json::Value),
}

impl Study {
    /// Reads the folders of runs and of sweeps.
    pub fn read(folders: &[PathBuf], take_snapshot: TakeSnapshot) -> Result<Self, Unreadable> {
        let (mut titles, mut sources, mut pending) = (Vec::new(), Vec::new(), Vec::new());
        let mut searches = Vec::new();
        let folders = &distinct(folders)?;
        for folder in folders {
            let name = name_among(folder, folders);
            if let Some(sweep) = Sweep::read(folder)? {
                let name = if folders.len() > 1 { name } else { String::new() };
                titles.push(format!(
                    "{} of {}",
                    if sweep.is_search() { "Saturation" } else { "Sweep" },
                    sweep.scenario
                ));
                searches.extend(Sweep::findings(folder)?.map(|found| Search { name: name.clone(), found }));
                for source in sweep.sources(folder, &name) {
                    if source.is_over()? { &mut sources } else { &mut pending }.push(source);
                }
            } else {
                titles.push(name.clone());
                sources.push(Source::new(folder.clone(), name, Default::default()));
            }
        }
        let (ranking, best) = if let [only] = &folders[..] { Sweep::ranking(only)? } else { None }.unzip();
        let (run_count, in_full) = (sources.len(), choose_in_full(&sources, &best.unwrap_or_default()));
        let mut dictionary = Dictionary::default();
        let read = |(place, source)| match in_full.contains(&place) {
            true => {
                Run::read(source, Some(in_full.len()), take_snapshot).map(|run| Listed::InFull(run.into()))
            }
            false => Run::read(source, None, take_snapshot)
                .map(|run| Listed::Packed(dictionary.pack(serde_json::json!(run)))),
        };
        let runs = sources.into_iter().enumerate().map(read).collect::<Result<_, _>>()?;
        let title = if titles.len() > 4 { format!("{run_count} runs") } else { titles.join(" · ") };
        Ok(Self { title, runs, dictionary, pending, searches, ranking, defaults: network::defaults() })
    }

    /// The page's HTML.
    pub fn page(&self) -> String {
        page::assemble(self)
    }
}

/// Takes each folder once, however it is spelt, since a run that came twice would count as two samples. A run that comes with
/// its sweep is left to that.
fn distinct(folders: &[PathBuf]) -> Result<Vec<PathBuf>, Unreadable> {
    let place = |folder: &PathBuf| fs::canonicalize(folder).unwrap_or_else(|_| folder.clone());
    let mut seen = BTreeSet::new();
    for folder in folders {
        for run in Sweep::read(folder)?.into_iter().flat_map(|sweep| sweep.sources(folder, "")) {
            seen.extend(run.is_over()?.then(|| place(&run.folder)));
        }
    }
    Ok(folders.iter().filter(|folder| seen.insert(place(folder))).cloned().collect())
}

/// The places of the runs whose tables are drawn: the finalists and the `best`, then the first seed of each point, evenly spread if
/// there are too many, and then others while there is room. An estimate has none.
fn choose_in_full(sources: &[Source], best: &[PathBuf]) -> BTreeSet<usize> {
    let places =
        Vec::from_iter((0..sources.len()).filter(|&place| !sources[place].is_estimate().unwrap_or(false)));
    let is_wanted = |&&place: &&usize| sources[place].is_finalist || best.contains(&sources[place].folder);
    let mut chosen = BTreeSet::from_iter(places.iter().filter(is_wanted).take(MOST_IN_FULL).copied());
    let is_first = |&place: &usize| place == 0 || !sources[place].is_of_same_point(&sources[place - 1]);
    let firsts = Vec::from_iter(places.iter().copied().filter(is_first));
    let count = firsts.len().min(MOST_IN_FULL - chosen.len());
    chosen.extend((0..count).map(|step| firsts[step * (firsts.len() - 1) / (count - 1).max(1)]));
    for place in places {
        chosen.extend((chosen.len() < MOST_IN_FULL).then_some(place));
    }
    chosen
}

/// A folder's own name, or its whole path if another has that name too.
fn name_among(folder: &Path, all: &[PathBuf]) -> String {
    let own =
        |folder: &Path| Some(fs::canonicalize(folder).ok()?.file_name()?.to_string_lossy().into_owned());
    let name = own(folder);
    let is_unique = all.iter().filter(|other| own(other) == name).count() == 1;
    name.filter(|_| is_unique).unwrap_or_else(|| folder.display().to_string())
}
