//! A run whose folder is removed goes on, and no later command takes its time for the one that was asked.

use rustix::process::{Pid, Signal, kill_process};

use crate::desk::{Desk, Running};

const RUN: &str = "run design.toml --json --out out";
const HELD: &str = "--pause-file pause_file --checkpoint-every 1h";

fn held_run(flags: &str) -> (Desk, Running) {
    let desk = Desk::new();
    desk.write("hosts.txt", "127.0.0.1\n");
    desk.write("pause_file", "10us");
    let run = desk.start(&format!("{RUN} {HELD} {flags}"));
    run.await_line("started");
    (desk, run)
}

#[test]
fn the_commits_of_a_run_whose_folder_was_removed_answer_no_earlier_until() {
    let ways = ["--workers 1", "--workers 1 --hosts 1", "--workers 1 --hosts hosts.txt --launch env"];
    for (way, removal) in ways.into_iter().zip(["mv out removed", "mv out/hosts removed", "mv out removed"]) {
        let (desk, old) = held_run(&format!("{way} --until 30us"));
        desk.shell(&format!("{removal}; rm pause_file"));
        assert_eq!(old.finish().ends_with(0, "").times("commit").last(), Some(&30));
        for way in ways.into_iter().chain(["--sequential"]) {
            let new = desk.call(&format!("{RUN} {way} --until 5us")).ends_with(2, "was removed");
            assert_eq!(new.times("commit"), [0; 0]);
        }
        // Its commits stay, since its disk may really have been lost.
        assert_eq!(desk.run(&format!("{way} --out out --until 40us")).times("resumed"), [30]);
        desk.shell("rm -r out/*");
        assert_eq!(desk.run("--workers 1 --out out --until 5us").times("commit"), [5]);
    }
}

#[test]
fn the_result_of_a_run_whose_folder_was_removed_answers_no_earlier_until() {
    let (desk, old) = held_run("--workers 1 --until 1s");
    desk.shell("mv out removed; rm pause_file");
    old.finish().ends_with(0, "");
    desk.call(&format!("{RUN} --until 5us")).ends_with(2, "was removed");
    desk.call("host design.toml --hosts hosts.txt --index 0 --out out --until 5us")
        .ends_with(2, "was removed");
    desk.run("--out out --until 1s");
}

#[test]
fn the_commits_of_a_host_that_restarted_in_a_removed_folder_answer_no_earlier_until() {
    for hosts in ["1", "hosts.txt --launch env"] {
        let (desk, old) = held_run(&format!("--workers 1 --until 30us --hosts {hosts}"));
        let host =
            Pid::from_raw(old.await_line("started")["hosts"][0]["pid"].as_i64().unwrap() as i32).unwrap();
        kill_process(host, Signal::STOP).unwrap();
        desk.shell("mv out removed; rm pause_file");
        kill_process(host, Signal::KILL).unwrap();
        old.finish().ends_with(0, "");
        desk.call(&format!("{RUN} --workers 1 --until 5us")).ends_with(2, "was removed");
    }
}

#[test]
fn a_last_record_that_came_just_after_a_removal_answers_no_earlier_until() {
    for (way, folder) in
        [("--workers 1", "hosts"), ("--hosts hosts.txt --launch env --workers 1", "launcher")]
    {
        let desk = Desk::new();
        desk.write("hosts.txt", "127.0.0.1\n");
        desk.run(&format!("{way} --out removed --until 30us"));
        desk.shell(&format!("mkdir out; cd removed; cp -r --parents $(find {folder} -name commits) ../out"));
        let new = desk.call(&format!("{RUN} {way} --until 5us")).ends_with(2, "was removed");
        assert_eq!(new.times("commit"), [0; 0]);
    }
}

#[test]
fn a_copy_that_has_lost_its_empty_folders_and_its_locks_is_not_taken_for_one_that_was_removed() {
    let ways =
        ["--workers 1", "--sequential --keep-checkpoints", "--hosts hosts.txt --launch env --workers 1"];
    for way in ways {
        let desk = Desk::new();
        desk.write("hosts.txt", "127.0.0.1\n");
        desk.run(&format!("{way} --out first --until 30us"));
        desk.shell("cp -r first out; find out -name '.*' -delete; find out -type d -empty -delete");
        desk.run(&format!("{way} --out out --until 5us"));
        assert!(!desk.path("out/hosts/remade").exists(), "{way}");
        assert_eq!(desk.run("--workers 1 --out out --until 40us").times("resumed"), [30], "{way}");
    }
}

/// Others can't copy the secret.
#[test]
fn a_copy_of_a_launched_run_without_its_secret_is_not_taken_for_one_that_was_removed() {
    let (desk, way) = (Desk::new(), "--hosts hosts.txt --launch env --workers 1");
    desk.write("hosts.txt", "127.0.0.1\n");
    desk.run(&format!("{way} --out first --until 30us"));
    desk.shell("cp -r first out; rm out/launcher/secret; find out -type d -empty -delete");
    let copy = desk.call(&format!("{RUN} {way} --until 5us"));
    assert!(!copy.stderr.contains("was removed"), "the copy was refused: {}", copy.stderr);
    assert_eq!(copy.ends_with(0, "").times("commit").last(), Some(&30));
}
