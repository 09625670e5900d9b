//! What a newcomer reads is true: the guides, the examples, the schemas, the reference and the tutorials.

#![allow(clippy::disallowed_methods)]

mod commands;
#[path = "../deadline/mod.rs"]
mod deadline;
mod examples;
mod extension;
mod imports;
mod links;
mod markdown;
#[path = "../kernel/program.rs"]
#[expect(dead_code, reason = "the kernel's tests use the rest")]
mod program;
mod schema;
mod tutorials;

use std::fs;
use std::path::{Path, PathBuf};

/// The place of a path that is relative to the top of the project.
fn locate(path: impl AsRef<Path>) -> PathBuf {
    Path::new("../..").join(path)
}

fn read(path: impl AsRef<Path>) -> String {
    fs::read_to_string(locate(&path)).unwrap_or_else(|error| panic!("{:?}: {error}", path.as_ref()))
}

/// The files with this extension in a folder, and in the folders within it.
fn files(folder: impl AsRef<Path>, extension: &str) -> Vec<PathBuf> {
    let mut found = Vec::new();
    for entry in fs::read_dir(locate(&folder)).unwrap() {
        let path = folder.as_ref().join(entry.unwrap().file_name());
        if locate(&path).is_dir() {
            found.extend(files(&path, extension));
        } else if path.extension().is_some_and(|ending| ending == extension) {
            found.push(path);
        }
    }
    found
}

/// Runs each `warpsim run SCENARIO --out DIR …` that a document gives on a line of its own.
fn run_commands_in<const N: usize>(document: &str) -> [program::Finished; N] {
    let text = read(document);
    let commands =
        text.lines().filter_map(|line| line.trim_start_matches(['#', ' ']).strip_prefix("warpsim run "));
    let runs = commands.map(|command| match &shlex::split(command).unwrap()[..] {
        [scenario, out, _, flags @ ..] if out == "--out" => {
            program::Program::warpsim(&locate(scenario)).run(&format!("--workers 2 {}", flags.join(" ")))
        }
        _ => panic!("{command} does not begin with a scenario and --out"),
    });
    Vec::from_iter(runs).try_into().unwrap_or_else(|_| panic!("{document} does not give {N} commands"))
}

/// A number in the `network` part of a run's result, by a path such as `packets/dropped`.
fn figure(run: &program::Finished, path: &str) -> f64 {
    run.json("result.json")["network"].pointer(&format!("/{path}")).unwrap().as_f64().unwrap()
}
