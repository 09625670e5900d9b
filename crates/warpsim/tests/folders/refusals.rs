//! The law of refusals: a command that exits with status 2 has changed no byte, whatever its folder held.

use std::collections::BTreeMap;
use std::fs;
use std::net::TcpListener;
use std::path::{Path, PathBuf};

use crate::desk::{Desk, WARPSIM};

const OUT: &str = "--out top/work/out";
const JOB: &str = r#"
topology = { kind = "clos", children = [2, 2], parents = [1, 2] }
links = { bandwidth = "100Gbps", latency = { endpoint = "1us", global = "1us" } }
router = { delay = "100ns", buffer = "256KiB" }
traffic = [{ kind = "allreduce", size = "256KiB" }]
"#;

const STOPPED: &str = "$w run job.toml --workers 1 --until 10us OUT";

/// Each is given as it is, and for another scenario.
const COMMANDS: [&str; 9] = [
    "run job.toml --workers 1",
    "run job.toml --workers 1 --overwrite",
    "run job.toml --sequential --overwrite",
    "run job.toml --fidelity flow",
    "run job.toml --fidelity flow --overwrite",
    "sweep job.toml --workers 1 --vary router.delay=100ns,200ns",
    "sweep job.toml --workers 1 --vary router.delay=100ns,200ns --fidelity flow --refine 1",
    "saturate design.toml --workers 1 --messages 16",
    "host job.toml --workers 1 --index 0 --hosts hosts.txt",
];

/// Flags for which a command is refused, if it has them at all.
const MISTAKES: [&str; 11] = [
    "--hosts hosts.txt --launch ./other",
    "--hosts hosts.txt --launch ./mistyped",
    "--set router.dely=1ns",
    "--set router.delay=soon",
    "--store job.toml/store",
    "--store unknown://bucket",
    "--etcd nowhere",
    "--from job.toml",
    "--hosts missing.txt",
    "--listen TAKEN",
    "--by no.such.figure",
];

/// Every file with its bytes, and every folder.
fn tree(top: &Path) -> BTreeMap<PathBuf, Option<Vec<u8>>> {
    let entries = fs::read_dir(top).unwrap().map(|entry| entry.unwrap().path());
    let below = |path: PathBuf| {
        let inside = if path.is_dir() { tree(&path) } else { BTreeMap::new() };
        inside.into_iter().chain([(path.clone(), fs::read(path).ok())])
    };
    entries.flat_map(below).collect()
}

/// Gives all commands with all mistakes in a folder that this shell script has prepared. `$w` is the program.
fn assert_refusals_change_nothing(preparation: &str) {
    assert_these_refusals_change_nothing(preparation, &MISTAKES);
}

fn assert_these_refusals_change_nothing(preparation: &str, mistakes: &[&str]) {
    let (desk, taken) = (Desk::new(), TcpListener::bind("127.0.0.1:0").unwrap());
    desk.write("job.toml", JOB);
    desk.write("hosts.txt", "127.0.0.1\n");
    desk.another_build();
    desk.shell(r#"printf '#!/bin/sh\nshift; exec ./rebuilt "$@"' >other; chmod +x other; mkdir top"#);
    let preparation = preparation.replace("OUT", OUT);
    desk.shell(&format!("w={WARPSIM}; {{ {preparation}; }} >/dev/null; cp -a top saved"));
    let (before, mut refusals, mut broken) = (tree(&desk.path("top")), 0, Vec::new());
    let mut give = |command: &str| {
        let finished = desk.call(&command.replace("TAKEN", &taken.local_addr().unwrap().to_string()));
        let after = tree(&desk.path("top"));
        refusals += usize::from(finished.status == Some(2));
        if after != before {
            let changed = before.keys().chain(after.keys()).find(|it| before.get(*it) != after.get(*it));
            broken.extend((finished.status == Some(2)).then(|| format!("{command}: {changed:?}")));
            desk.shell("rm -r top; cp -a saved top");
        }
        finished.status
    };
    for command in
        COMMANDS.iter().flat_map(|it| ["", "--set seed=9"].map(|seed| format!("{it} {OUT} {seed}")))
    {
        // The folder may be the mistake.
        if !command.starts_with("saturate") {
            give(&command);
        }
        // A sweep tries such a login again, and then fails with status 1.
        let is_refused = |mistake: &&&str| !mistake.contains("mistyped") || command.starts_with("run");
        mistakes.iter().filter(is_refused).for_each(|mistake| _ = give(&format!("{command} {mistake}")));
    }
    for command in ["join nowhere OUT", "report top/work/out job.toml", "explain top/work/out --nonsense"] {
        give(&command.replace("OUT", OUT));
    }
    assert!(broken.is_empty(), "{}", broken.join("\n"));
    assert!(refusals > 13 * mistakes.len(), "only {refusals} were refused");
}

#[test]
fn a_refused_command_makes_no_folder() {
    assert_refusals_change_nothing("true");
}

#[test]
fn a_refused_command_changes_no_byte_in_a_folder_of_the_users() {
    assert_refusals_change_nothing("mkdir -p top/work/out/empty; echo mine > top/work/out/notes.txt");
}

#[test]
fn a_refused_run_leaves_what_only_has_the_name_of_a_sweeps_lock_or_an_output() {
    let preparation =
        "mkdir -p top/work/out/tables; for name in .table .claim; do echo mine > top/work/out/$name; done";
    assert_these_refusals_change_nothing(preparation, &MISTAKES[..2]);
}

#[test]
fn a_refused_command_changes_no_byte_of_a_finished_run() {
    assert_refusals_change_nothing("$w run job.toml --workers 1 OUT; $w report top/work/out");
}

#[test]
fn a_refused_command_changes_no_byte_of_a_stopped_run() {
    assert_these_refusals_change_nothing(STOPPED, &MISTAKES[2..]);
}

/// The launcher writes its secret and its notes before it logs in.
#[test]
#[should_panic = "out/launcher"]
fn a_launch_that_its_hosts_refuse_changes_no_byte_of_a_stopped_run() {
    assert_these_refusals_change_nothing(STOPPED, &MISTAKES[..2]);
}

#[test]
fn a_refused_command_changes_no_byte_of_an_estimate() {
    assert_refusals_change_nothing("$w run job.toml --fidelity flow OUT");
}

#[test]
fn a_refused_command_changes_no_byte_of_an_estimate_whose_report_was_edited() {
    assert_refusals_change_nothing(
        "$w run job.toml --fidelity flow OUT; $w report top/work/out; echo mine >> top/work/out/report.html",
    );
}

#[test]
fn a_refused_command_changes_no_byte_of_a_sweep() {
    assert_refusals_change_nothing("$w sweep job.toml --workers 1 --vary router.delay=100ns,300ns OUT");
}

#[test]
fn overwriting_spares_a_sweeps_estimates() {
    let desk = Desk::new();
    desk.write("job.toml", JOB);
    desk.call("sweep job.toml --workers 1 --seeds 1 --fidelity flow --out out").ends_with(0, "");
    let before = tree(&desk.path("out"));
    let folder = fs::read_dir(desk.path("out/estimates")).unwrap().next().unwrap().unwrap().path();
    for flags in ["--fidelity flow --set seed=9", "--workers 1"] {
        desk.call(&format!("run job.toml --overwrite --out {} {flags}", folder.display()))
            .ends_with(2, "one of a sweep's runs");
    }
    assert!(tree(&desk.path("out")) == before);
}

#[test]
fn an_overwrite_that_ends_for_want_of_threads_puts_the_old_run_back() {
    let (desk, source) = (Desk::new(), concat!(env!("CARGO_MANIFEST_DIR"), "/tests/kernel/thread_limit.c"));
    desk.shell(&format!("cc -shared -fPIC '{source}' -o limit.so -ldl; touch shortage"));
    desk.run("--workers 1 --out old");
    let fails = |spared: &u32| {
        // A run whose scenario is a pipe does not wait for the shortage to pass.
        desk.shell(&format!(
            "rm -rf out; cp -a old out; cat design.toml | LD_PRELOAD=./limit.so SHORTAGE=shortage SHORT_OF='after {spared}' \
             {WARPSIM} run /dev/stdin --set seed=9 --workers 2 --out out --overwrite >said 2>&1 || true"
        ));
        assert!(!desk.path("out/warpsim-replaced").exists(), "after {spared}: {}", desk.read("said"));
        desk.read("said").contains("can't start a thread")
            && desk.read("out/result.json") == desk.read("old/result.json")
    };
    assert!((0..12).filter(fails).count() > 0);
}
