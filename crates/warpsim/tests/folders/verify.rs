//! `warpsim verify` on a run that is not over.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use rustix::process::{Pid, Signal, kill_process};

use crate::desk::{Desk, WARPSIM, wait_until};

#[test]
fn a_partial_result_is_compared_with_the_replay() {
    for flags in ["--sequential", "--workers 2"] {
        let desk = Desk::new();
        desk.run(&format!("{flags} --out out --until 20us"));
        desk.call("verify out").ends_with(0, "");
        desk.write("out/partial.json", &desk.read("out/partial.json").replace("\"sent\": ", "\"sent\": 1"));
        desk.call("verify out").ends_with(1, "partial.json differs");
    }
}

#[test]
fn commits_whose_files_are_all_gone_are_objected_to_unless_a_store_has_them() {
    let desk = Desk::new();
    desk.run("--workers 1 --out out --until 20us");
    desk.shell("rm out/hosts/*/*/checkpoints/*");
    desk.call("verify out").ends_with(1, "none of their files");
    desk.run("--workers 1 --out stored --until 20us --store store");
    desk.call("verify stored").ends_with(0, "");
}

#[test]
fn an_empty_folder_has_nothing_to_verify() {
    let desk = Desk::new();
    desk.shell("mkdir empty");
    desk.call("verify empty").ends_with(1, "nothing was verified");
    desk.call("verify misspelt").ends_with(2, "holds no run");
}

#[test]
fn the_replays_tables_are_hidden_from_other_users() {
    let desk = Desk::new();
    desk.run("--workers 1 --out out --until 20us --set traffic.0.messages=1000000000");
    // The replay is sent far ahead, so that it is caught at work.
    desk.shell("mkdir tmp; echo {} > out/result.json");
    let mut command = Command::new(WARPSIM);
    command.env("TMPDIR", desk.path("tmp"));
    let _verify = desk.spawn(command, "verify out");
    let scratch = wait_until("it makes its folder", || fs::read_dir(desk.path("tmp")).unwrap().next());
    assert_eq!(scratch.unwrap().metadata().unwrap().permissions().mode() & 0o077, 0);
}

#[test]
fn a_lone_hosts_last_checkpoint_must_be_whole() {
    for lost in ["checkpoints/*30000000-*", "rows/*"] {
        let desk = Desk::new();
        for until in [20, 30] {
            desk.run(&format!("--workers 1 --out out --until {until}us --set output.records=['messages']"));
        }
        desk.call("verify out").ends_with(0, "");
        desk.shell(&format!("rm out/hosts/0/*/{lost}"));
        desk.call("verify out").ends_with(1, "lacks files");
    }
}

#[test]
fn the_last_checkpoint_of_several_hosts_in_one_folder_must_be_whole() {
    // A checkpoint file is named TIME-EPOCH-RANK-RANKS-FIRST-END, and a piece EPOCH-RANK-INDEX.
    for lost in ["*/*/checkpoints/*-*-0-*-*-*", "*/*/rows/*-0-0", "0/*/checkpoints/*-*-0-*-*-* out/hosts/1"] {
        let desk = Desk::new();
        desk.run("--hosts 2 --workers 2 --out out --until 20us --set output.records=['messages']");
        desk.call("verify out").ends_with(0, "");
        desk.shell(&format!("rm -r out/hosts/{lost}"));
        // On a busy machine one host may have done all the work, and then no file is left.
        desk.shell("find out/hosts -path '*/checkpoints/*' > left");
        let objection = if desk.read("left").is_empty() { "none of their files" } else { "lacks files" };
        desk.call("verify out").ends_with(1, objection);
    }
}

#[test]
fn a_store_that_a_run_has_left_does_not_excuse_lost_checkpoints() {
    for how in ["--workers 2", "--sequential"] {
        let desk = Desk::new();
        desk.run("--hosts 3 --workers 3 --store store --out out --until 10us");
        desk.call("verify out").ends_with(0, "");
        desk.run(&format!("{how} --out out --until 20us --take-over"));
        desk.shell("rm out/hosts/*/*/checkpoints/*");
        desk.call("verify out").ends_with(1, "has none of their files");
    }
}

/// It is paused once it has made its temporary folder, which is just before the replay.
#[test]
fn a_run_may_go_on_while_its_partial_result_is_verified() {
    let desk = Desk::new();
    let flags = "--workers 2 --out out --set traffic.0.messages=30000";
    desk.run(&format!("{flags} --until 10ms"));
    desk.shell("mkdir tmp");
    let mut command = Command::new(WARPSIM);
    command.env("TMPDIR", desk.path("tmp"));
    let mut verify = desk.spawn(command, "verify out");
    wait_until("it replays", || {
        let has_folder = fs::read_dir(desk.path("tmp")).unwrap().next().is_some();
        (has_folder || verify.child.try_wait().unwrap().is_some()).then_some(())
    });
    let is_running = verify.child.try_wait().unwrap().is_none();
    let signal = |signal| _ = is_running.then(|| kill_process(Pid::from_child(&verify.child), signal));
    signal(Signal::STOP);
    desk.run(&format!("{flags} --until 11ms"));
    signal(Signal::CONT);
    verify.finish().ends_with(0, "");
}

#[test]
fn verify_compares_a_partial_result_and_its_tables_in_windows_and_after_later_commits() {
    let flags = "--workers 2 --set output.records=['messages'] --keep-checkpoints --checkpoint-at 10us";
    let desk = Desk::new();
    desk.run(&format!("{flags} --until 20us --out other --set seed=2"));
    desk.run(&format!("{flags} --until 20us --out stopped"));
    // This is what a run leaves that goes on, and is then stopped by a signal.
    desk.shell("cp -r stopped further");
    desk.run(&format!("{flags} --until 30us --out further"));
    desk.shell("cp -r stopped/partial.json stopped/tables further");
    for (sound, windows) in
        [("stopped", ""), ("further", ""), ("stopped", "--windows 1"), ("further", "--windows 1")]
    {
        desk.call(&format!("verify {sound} {windows}")).ends_with(0, "");
        for (damage, objection) in [
            ("cp other/partial.json out", "partial.json differs"),
            ("rm -r out/tables", "parquet is missing"),
            ("cp other/tables/messages.parquet out/tables", "messages.parquet differs"),
        ] {
            desk.shell(&format!("rm -rf out; cp -r {sound} out; {damage}"));
            desk.call(&format!("verify out {windows}")).ends_with(1, objection);
        }
    }
}

#[test]
fn a_sequential_runs_last_checkpoint_must_be_whole() {
    let desk = Desk::new();
    desk.run("--sequential --keep-checkpoints --checkpoint-at 10us --until 30us --out out");
    desk.shell("rm out/hosts/0/*/checkpoints/*30000000-*");
    desk.call("verify out").ends_with(1, "lacks files");
}

#[test]
fn verify_misses_the_file_or_the_record_of_an_earlier_kept_checkpoint() {
    for (run, store) in
        [("--sequential", ""), ("--workers 2 --hosts 2", ""), ("--workers 1", "--store store")]
    {
        let desk = Desk::new();
        desk.run(&format!("{run} {store} --keep-checkpoints --checkpoint-at 3us,6us --out out"));
        for part in ["checkpoints", "commits"] {
            desk.call(&format!("verify out --windows 99 {store}")).ends_with(0, "");
            desk.shell(&format!("tar cf lost.tar --remove-files $(find . -path '*/{part}/*0003000000-*')"));
            for flags in ["--windows 99"].into_iter().chain(store.is_empty().then_some("")) {
                desk.call(&format!("verify out {store} {flags}")).ends_with(1, "the kept checkpoint at 3us");
            }
            desk.shell("tar xf lost.tar");
        }
    }
}

#[test]
fn verify_does_not_miss_the_spares_of_rows_that_a_store_has() {
    let desk = Desk::new();
    desk.run("--workers 1 --store store --keep-checkpoints --checkpoint-at 6us --set output.records=['events'] --out out");
    desk.shell("rm out/hosts/0/*/rows/*");
    desk.call("verify out").ends_with(0, "");
}
