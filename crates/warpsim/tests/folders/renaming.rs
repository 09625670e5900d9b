//! All of a run's files go where its `--out` leads, whatever is renamed on the way to it.

use std::process::Command;

use crate::desk::{Desk, Running, WARPSIM, wait_until};

fn start_in(desk: &Desk, folder: &str, flags: &str) -> Running {
    let mut command = Command::new("env");
    command.args(["-C", folder, WARPSIM, "run"]).arg(desk.path("design.toml"));
    desk.spawn(command, &format!("--json --workers 1 {flags}"))
}

/// Starts a run in `top/study`, and lets it get past 10 µs only once the script has run.
fn run_across(desk: &Desk, flags: &str, script: &str) -> Running {
    desk.shell("mkdir -p top/study");
    desk.write("pause_file", "10us");
    let held = format!("--pause-file {} --checkpoint-every 1h", desk.path("pause_file").display());
    let run = start_in(desk, "top/study", &format!("{flags} {held}"));
    run.await_line("started");
    desk.shell(&format!("{script}; rm pause_file"));
    run
}

#[test]
fn commits_follow_a_working_folder_that_is_renamed() {
    for flags in ["--out out", "--out ./out/ --hosts 1", "--out ../out", "--out ../out --hosts 1"] {
        let desk = Desk::new();
        let run = run_across(&desk, &format!("{flags} --until 30us"), "mv top renamed");
        assert_eq!(run.finish().ends_with(0, "").times("commit").last(), Some(&30));
        assert!(!desk.path("top").exists(), "{flags}");
        let again = start_in(&desk, "renamed/study", &format!("{flags} --until 40us")).finish();
        assert_eq!(again.ends_with(0, "").times("resumed"), [30], "{flags}");
    }
}

#[test]
fn the_result_follows_a_renamed_folder_though_another_study_has_taken_the_name() {
    for flags in ["--out out", "--out out --hosts 1"] {
        let desk = Desk::new();
        desk.run("--sequential --out reference");
        desk.run("--sequential --out other/study/out --set seed=7");
        let other = desk.files("other");
        run_across(&desk, flags, "mv top renamed; mv other top").finish().ends_with(0, "");
        assert_eq!(desk.read("renamed/study/out/result.json"), desk.read("reference/result.json"));
        assert!(desk.files("top") == other, "{flags}");
    }
}

#[test]
fn commits_follow_a_link_that_is_made_to_lead_elsewhere() {
    let desk = Desk::new();
    desk.shell("mkdir first second; ln -s first current");
    let out = format!("--out {}", desk.path("current/out").display());
    run_across(&desk, &format!("{out} --until 30us"), "ln -sfn second current").finish().ends_with(0, "");
    assert_eq!(desk.run(&format!("{out} --workers 1 --until 40us")).times("resumed"), [30]);
}

#[test]
fn a_run_whose_working_folder_is_removed_stops() {
    for flags in ["--out out --until 30us", "--out out --until 30us --hosts 1"] {
        let desk = Desk::new();
        let run = run_across(&desk, flags, "until rm -rf top; do :; done");
        run.finish().ends_with(2, "the folder in which the command was given");
        assert!(!desk.path("top").exists(), "{flags}");
    }
}

#[test]
fn a_launcher_finds_the_result_though_the_folder_that_it_held_was_removed() {
    let desk = Desk::new();
    let wipe = "for try in 1 2 3 4 5; do rm -rf top/out && break; done";
    run_across(&desk, "--out ../out --hosts 1", wipe).finish().ends_with(0, "");
    assert!(desk.path("top/out/result.json").exists());
}

#[test]
fn a_sweep_goes_on_though_the_folder_that_it_held_was_removed() {
    let desk = Desk::new();
    desk.shell("mkdir study");
    desk.write("pause_file", "10us");
    let mut command = Command::new("env");
    command.args(["-C", "study", WARPSIM, "sweep"]).arg(desk.path("design.toml"));
    let held = format!("--checkpoint-every 1h -- --pause-file {}", desk.path("pause_file").display());
    let sweep = desk.spawn(command, &format!("--out ../out --vary seed=1,2 --workers 1 --no-sharing {held}"));
    let has_begun = |run: std::fs::DirEntry| run.path().join("hosts/0/probe").exists();
    wait_until("a run has begun", || {
        std::fs::read_dir(desk.path("out/runs")).ok()?.flatten().any(has_begun).then_some(())
    });
    desk.shell("for try in 1 2 3 4 5; do rm -rf out && break; done; rm pause_file");
    sweep.finish().ends_with(0, "");
}

#[test]
fn a_run_stops_if_its_working_folder_is_removed_though_its_own_is_outside() {
    let desk = Desk::new();
    run_across(&desk, "--out ../out --hosts 1", "rmdir top/study").finish().ends_with(2, "has been removed");
}
