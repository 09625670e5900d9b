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

mod inventory;
mod network;
mod page;
mod run;
mod settings;
mod sweep;
mod table;
mod unreadable;

use std::path::{Path, PathBuf};

use serde::Serialize;

use crate::run::{Run, Source};
pub use crate::run::{Snapshot, TakeSnapshot};
use crate::sweep::Sweep;
pub use crate::table::Table;
pub use crate::unreadable::Unreadable;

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
                    if source.is_over()? { &mut sources } else { &mut pending }.push(source);
                }
            } else {
                titles.push(name.clone());
                sources.push(Source::new(folder.clone(), name, Default::default()));
            }
        }
        let run_count = sources.len();
        let runs = sources.into_iter().map(|source| Run::read(source, run_count, take_snapshot));
        let title = if titles.len() > 4 { format!("{run_count} runs") } else { titles.join(" · ") };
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
