//! Whether a scenario is the one whose job another release has stored.
//!
//! No model is built, since today's may refuse what that release ran, or read other files for it.

use std::collections::HashMap;
use std::path::{Path, PathBuf};

use warpsim_files::Look;
use warpsim_runtime::Job;

use super::document::Document;
use super::{ModelKind, Source, choose, files};
use crate::console;

/// A scenario's model and values.
#[derive(PartialEq, Eq, Hash)]
pub struct Values(String, String);

impl Values {
    pub fn of_source(source: &Source, models: &[ModelKind]) -> Option<Self> {
        let mut table = Document::read(source).ok()?.parse().ok()?;
        let kind = choose(table.remove("model"), models).ok()?;
        Some(Self::new(kind, table, models))
    }

    pub fn of_job(job: &Job, models: &[ModelKind]) -> Option<Self> {
        let kind = models.iter().find(|kind| kind.name == job.model)?;
        Some(Self::new(kind, job.scenario.parse().ok()?, models))
    }

    fn new(kind: &ModelKind, mut table: toml::Table, models: &[ModelKind]) -> Self {
        kind.remove_other_models(&mut table, models);
        // `--seeds` spells out the seed that a run has had by default.
        let default = (kind.schema)()["properties"]["seed"]["default"].as_i64();
        if default.is_some() && table.get("seed").and_then(toml::Value::as_integer) == default {
            table.retain(|key, _| key != "seed");
        }
        Self(kind.name.to_owned(), table.to_string())
    }
}

/// Compares the files beside a scenario with those that jobs have stored, each only once.
pub struct StoredFiles {
    folder: PathBuf,
    known: HashMap<(String, Option<blake3::Hash>), bool>,
}

impl StoredFiles {
    pub fn beside(source: &Source) -> Self {
        Self { folder: source.scenario.parent().unwrap_or(Path::new("")).into(), known: HashMap::new() }
    }

    pub fn are_those_of(&mut self, job: &Job) -> bool {
        let Self { folder, known } = self;
        let is_unchanged = |(name, stored): (&String, &String)| {
            *known.entry((name.clone(), Some(blake3::hash(stored.as_bytes())))).or_insert_with(|| {
                let is_large = job.large_files.contains_key(name);
                files::is_stored_as(&folder.join(name), stored, is_large).unwrap_or(false)
            })
        };
        if missed_files(job).any(|name| folder.join(name).is_present()) || !job.files.iter().all(is_unchanged)
        {
            return false;
        }
        // 0.2.0 kept no hash of a Chakra trace that came before a large one.
        if let Some(name) = job.large_files.keys().find(|name| !job.files.contains_key(*name))
            && known.insert((name.clone(), None), true).is_none()
        {
            console::warn(&format!(
                "warning: the stored run has no hash of {name}, which may have changed since"
            ));
        }
        true
    }
}

/// The files that were looked for in vain: the groups of a Chakra trace, and the rank after its last.
fn missed_files(job: &Job) -> impl Iterator<Item = String> {
    let is_missed = |name: &String| !job.files.contains_key(name) && !job.large_files.contains_key(name);
    let traces = job.files.keys().chain(job.large_files.keys()).filter_map(|name| name.strip_suffix(".0.et"));
    traces.flat_map(move |stem| {
        let next_rank = (1..).map(|rank| format!("{stem}.{rank}.et")).find(is_missed);
        next_rank.into_iter().chain(Some(format!("{stem}.json")).filter(is_missed))
    })
}
