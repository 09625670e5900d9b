//! One self-contained page about some runs. `docs/results.md` says what it shows.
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

mod inventory;
mod network;
mod page;
mod run;
mod settings;
mod sweep;
mod table;

use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::{fs, io};

use serde::Serialize;
use serde::de::DeserializeOwned;
use warpsim_model::Time;

use crate::run::{Run, Source};
use crate::sweep::Sweep;

/// A file or a folder that a report can't be made from.
#[derive(Debug, thiserror::Error)]
#[error("can't report on {}: {problem}", path.display())]
pub struct Unreadable {
    path: PathBuf,
    problem: String,
}

impl Unreadable {
    fn new(path: &Path, problem: impl Display) -> Self {
        Self { path: path.to_owned(), problem: problem.to_string() }
    }
}

/// A run that is not over, as it was at its last commit.
pub struct Snapshot {
    /// It covers the events earlier than this.
    pub time: Time,
    /// A folder with its `partial.json`, `summary.txt` and tables, or why those can't be made.
    pub files: Result<PathBuf, String>,
}

/// Makes the snapshot of the unfinished run in a folder, if it has a commit.
pub type TakeSnapshot<'a> = &'a dyn Fn(&Path) -> Option<Snapshot>;

/// All that the page shows.
#[derive(Serialize)]
pub struct Study {
    title: String,
    runs: Vec<Run>,
    /// The runs of sweeps that are left out, because they are not over.
    pending: Vec<Source>,
}

impl Study {
    /// Reads the folders of runs and of sweeps.
    pub fn read(folders: &[PathBuf], take_snapshot: TakeSnapshot) -> Result<Self, Unreadable> {
        let (mut titles, mut sources, mut pending) = (Vec::new(), Vec::new(), Vec::new());
        for folder in folders {
            let name = name_among(folder, folders);
            if let Some(sweep) = Sweep::read(folder)? {
                titles.push(format!("Sweep of {}", sweep.scenario));
                for source in sweep.sources(folder, if folders.len() > 1 { &name } else { "" }) {
                    if source.is_over() { &mut sources } else { &mut pending }.push(source);
                }
            } else {
                titles.push(name.clone());
                sources.push(Source::new(folder.clone(), name, Default::default()));
            }
        }
        let company = sources.len();
        let runs = sources.into_iter().map(|source| Run::read(source, company, take_snapshot));
        let title = if titles.len() > 4 { format!("{company} runs") } else { titles.join(" · ") };
        Ok(Self { title, runs: runs.collect::<Result<_, _>>()?, pending })
    }

    /// The page's HTML.
    pub fn page(&self) -> String {
        page::assemble(self)
    }
}

/// A folder's own name, or its whole path if another has that name too.
fn name_among(folder: &Path, all: &[PathBuf]) -> String {
    let own = |folder: &Path| Some(folder.canonicalize().ok()?.file_name()?.to_string_lossy().into_owned());
    let name = own(folder);
    let is_unique = all.iter().filter(|other| own(other) == name).count() == 1;
    name.filter(|_| is_unique).unwrap_or_else(|| folder.display().to_string())
}

/// Reads a JSON file, if it is there.
fn read_json<T: DeserializeOwned>(path: &Path) -> Result<Option<T>, Unreadable> {
    match fs::read(path) {
        Ok(bytes) => serde_json::from_slice(&bytes).map(Some).map_err(|error| Unreadable::new(path, error)),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        Err(error) => Err(Unreadable::new(path, error)),
    }
}

/// To four significant digits, which is all that a chart shows, and a quarter of the text.
fn rounded(value: f64) -> f64 {
    format!("{value:.3e}").parse().unwrap_or(value)
}
