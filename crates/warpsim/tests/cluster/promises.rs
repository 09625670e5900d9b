//! What every run must keep to, whatever befell it.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use tempfile::TempDir;
use warpsim_engine::sequential::Sequential;
use warpsim_model::{FromScenario, Inputs, Invalid, Time};
use warpsim_network::{EitherModel, Network};

use crate::files::files_in;
use crate::site::{Line, SCENARIO, WARPSIM};

struct NoInputs;

impl Inputs for NoInputs {
    fn read(&mut self, _: &str) -> std::io::Result<String> {
        Err(std::io::ErrorKind::NotFound.into())
    }

    fn warn(&mut self, _: Invalid) {}
}

/// On each machine, commits never go back and no run resumes from before one. Each commit is the
/// sequential run's prefix.
pub fn check_lines(lines: &[Line]) {
    let (mut latest, mut commits) = (BTreeMap::new(), Vec::new());
    for (source, line) in
        lines.iter().filter(|(_, line)| line["type"] == "commit" || line["type"] == "resumed")
    {
        let (time, floor) = (line["time_ps"].as_u64().unwrap(), latest.entry(source).or_insert(0));
        assert!(time >= *floor, "{line} came after a commit at {floor}");
        if line["type"] == "commit" {
            *floor = time;
            commits.push((Time(time), line));
        }
    }
    commits.sort_by_key(|(time, _)| *time);
    let scenario = toml::from_str(&fs::read_to_string(SCENARIO).unwrap()).unwrap();
    let network = Network::build(scenario, &mut NoInputs).unwrap();
    let EitherModel::Credits(model) = network.model() else { panic!("{SCENARIO} has credit routers") };
    let mut reference = Sequential::new(model);
    for (time, line) in commits {
        reference.run(time, u64::MAX).unwrap();
        assert_eq!(line["events"], reference.totals().events(), "{line}");
        assert_eq!(line["digest"], reference.totals().digest.to_string(), "{line}");
    }
}

/// Every folder has the sequential result and tables.
pub fn check_files(outs: &[PathBuf], overrides: &[&str]) {
    let reference = TempDir::new().unwrap();
    Command::new(WARPSIM)
        .args(["run", SCENARIO, "--sequential", "--out"])
        .arg(reference.path())
        .args(overrides.iter().flat_map(|change| ["--set", change]))
        .output()
        .unwrap();
    let result = |out: &Path| fs::read_to_string(out.join("result.json")).unwrap();
    let tables = |out: &Path| -> BTreeMap<_, _> {
        let files = files_in(&out.join("tables")).into_iter();
        files.map(|file| (file.file_name().unwrap().to_owned(), fs::read(file).unwrap())).collect()
    };
    outs.iter().for_each(|out| assert_eq!(result(out), result(reference.path())));
    outs.iter().for_each(|out| assert!(tables(out) == tables(reference.path()), "the tables of {out:?}"));
}
