//! `sweep.json`, which lists a sweep's runs, and `saturation.json`, which has the answer of a search.

use std::path::{Component, Path, PathBuf};

use serde::Deserialize;
use serde_json::{Map, Value};

use crate::run::Source;
use crate::unreadable::{Unreadable, read_json};

#[derive(Deserialize)]
pub struct Sweep {
    pub scenario: String,
    /// The one that made it.
    command: Option<String>,
    /// How many each point has, with `--seeds`.
    seeds: Option<u32>,
    runs: Vec<Point>,
    #[serde(default)]
    finalists: Vec<Point>,
}

#[derive(Deserialize)]
struct Point {
    /// Relative to the sweep's own.
    folder: PathBuf,
    values: Map<String, Value>,
}

impl Sweep {
    /// The sweep in a folder, if it holds one.
    pub fn read(folder: &Path) -> Result<Option<Self>, Unreadable> {
        let file = folder.join("sweep.json");
        let is_inside =
            |run: &Point| run.folder.components().all(|step| matches!(step, Component::Normal(_)));
        match read_json::<Self>(&file)? {
            // A colleague's sweep could otherwise have the reader's private runs drawn in its page.
            Some(sweep) if !sweep.runs.iter().chain(&sweep.finalists).all(is_inside) => {
                Err(Unreadable::new(&file, "it lists a run outside its folder"))
            }
            sweep => Ok(sweep),
        }
    }

    pub fn is_search(&self) -> bool {
        self.command.as_deref() == Some("saturate")
    }

    /// What it has found, if it is a search that has ended.
    pub fn findings(folder: &Path) -> Result<Option<Value>, Unreadable> {
        read_json(&folder.join("saturation.json"))
    }

    /// Which designs are the best, if it has ranked them. The page works that list out again for any figure, so only the
    /// folders of the first few are returned beside the rest.
    pub fn ranking(folder: &Path) -> Result<Option<(Value, Vec<PathBuf>)>, Unreadable> {
        const BEST: usize = 10;
        let split = |mut ranking: Map<String, Value>| {
            let designs = ranking.remove("designs").unwrap_or_default();
            let best = (0..BEST).filter_map(|place| Some(folder.join(designs[place]["folder"].as_str()?)));
            (ranking.into(), best.collect())
        };
        Ok(read_json(&folder.join("ranking.json"))?.map(split))
    }

    pub fn sources(self, home: &Path, name: &str) -> Vec<Source> {
        let is_trial = self.is_search();
        let source = |Point { folder, values }| Source {
            is_sample: self.seeds.is_some(),
            is_trial,
            ..Source::new(home.join(folder), name.to_owned(), values)
        };
        let finalist = |point| {
            let name = if name.is_empty() { "packets".into() } else { format!("{name}, packets") };
            Source { is_finalist: true, name, ..source(point) }
        };
        self.finalists.into_iter().map(finalist).chain(self.runs.into_iter().map(source)).collect()
    }
}
