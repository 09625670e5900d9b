//! A result belongs to the scenario and the build that were asked.

use std::fs;
use std::process::Command;

use rustix::process::{Pid, Signal, kill_process};

use crate::desk::{Desk, wait_until};

#[test]
fn tables_whose_job_is_gone_are_not_published_with_another_scenarios_result() {
    let desk = Desk::new();
    desk.run("--workers 1 --out out --until 10us");
    desk.shell("rm -r out/*.json out/tables");
    desk.run("--sequential --out out --set seed=2");
    desk.shell("rm out/*.json out/summary.txt");
    let before = desk.files("out");
    desk.call("run design.toml --workers 1 --out out").ends_with(2, "tables");
    assert!(desk.files("out") == before);
}

#[test]
fn a_run_whose_job_is_lost_or_damaged_goes_on_from_its_checkpoints() {
    let desk = Desk::new();
    desk.run("--workers 1 --out out --until 10us");
    desk.shell("rm out/job.json");
    assert_eq!(desk.run("--workers 1 --out out --until 20us").times("resumed"), [10]);
    desk.write("out/job.json", "{");
    assert_eq!(desk.run("--workers 1 --out out").times("resumed"), [20]);
}

#[test]
fn a_host_whose_folder_has_become_another_runs_publishes_nothing_in_it() {
    let desk = Desk::new();
    desk.write("hosts.txt", "127.0.0.1\n");
    desk.write("pause_file", "10us");
    let flags = "--hosts hosts.txt --launch env --workers 1 --pause-file pause_file --checkpoint-every 1h";
    let launcher = desk.start(&format!("run design.toml --json --out out {flags}"));
    let host = launcher.await_line("started")["hosts"][0]["pid"].as_i64().unwrap() as i32;
    drop(launcher);

    let signal = |signal| kill_process(Pid::from_raw(host).unwrap(), signal).unwrap();
    desk.run("--workers 1 --out other --set seed=2 --until 10us");
    signal(Signal::STOP);
    desk.shell("mv out removed; mv other out; rm pause_file");
    signal(Signal::CONT);
    wait_until("the host has ended", || fs::read_link(format!("/proc/{host}/exe")).err());

    desk.run("--workers 1 --out out --set seed=2");
    desk.run("--sequential --out right --set seed=2");
    assert_eq!(desk.read("out/result.json"), desk.read("right/result.json"));
    assert!(desk.files("out/tables") == desk.files("right/tables"));
}

#[test]
fn of_launches_that_claim_a_folder_together_only_one_has_it() {
    let desk = Desk::new();
    // Hosts share their folder, so no lock keeps these apart. Each goes on until it finds that it has no secret.
    desk.write("hosts.txt", "127.0.0.1\n");
    desk.write("hosts.txt.secret", "weak");
    for attempt in 0..10 {
        let flags = format!("--hosts hosts.txt --index 0 --out out{attempt}");
        let hosts =
            [1, 2, 3, 4].map(|seed| desk.start(&format!("host design.toml {flags} --set seed={seed}")));
        let errors = hosts.map(|host| host.finish().stderr);
        let refused = errors.iter().filter(|error| error.contains("another scenario")).count();
        assert_eq!(refused, 3, "{errors:?}");
    }
}

#[test]
fn another_build_neither_reuses_nor_replays_a_run_and_can_report_on_it() {
    let desk = Desk::new();
    let rebuilt = desk.another_build();
    let call = |arguments: &str| desk.spawn(Command::new(&rebuilt), arguments).finish();
    desk.run("--workers 1 --out finished --keep-checkpoints");
    desk.run("--workers 1 --out stopped --until 10us");
    for out in ["finished", "stopped"] {
        let before = desk.files(out);
        for command in ["run design.toml --out", "run design.toml --sequential --out", "verify", "explain"] {
            call(&format!("{command} {out}")).ends_with(2, "another build");
        }
        assert!(desk.files(out) == before);
        call(&format!("report {out}")).ends_with(0, "");
    }

    desk.shell("mkdir moved; cp -r stopped/hosts moved");
    for flags in ["--from finished --out what-if", "--out moved"] {
        let run = call(&format!("run design.toml --json --workers 1 {flags}")).ends_with(0, "");
        assert!(run.times("resumed").iter().all(|&time| time == 0), "{flags}: {}", run.stdout);
    }
}

fn through_loader(program: &std::path::Path) -> Command {
    let maps = std::fs::read_to_string("/proc/self/maps").unwrap();
    let mut command = Command::new(maps.split_whitespace().find(|path| path.contains("/ld-")).unwrap());
    command.args(["--argv0".as_ref(), "warpsim".as_ref(), program]);
    command
}

#[test]
fn a_program_that_the_dynamic_loader_has_started_can_start_its_workers_hosts_and_finisher() {
    let desk = Desk::new();
    desk.run("--workers 1 --until 10us --out out");
    desk.shell("rm out/partial.json");
    for command in [
        "report out",
        "run design.toml --hosts 2 --workers 2 --out out",
        "sweep design.toml --seeds 1 --workers 1",
    ] {
        let done =
            desk.spawn(through_loader(crate::desk::WARPSIM.as_ref()), command).finish().ends_with(0, "");
        assert!(!done.stderr.contains("failed"), "{}", done.stderr);
    }
}

#[test]
fn builds_are_told_apart_though_the_dynamic_loader_starts_them() {
    let desk = Desk::new();
    let call = |program: &std::path::Path| {
        desk.spawn(through_loader(program), "run design.toml --sequential --out out").finish()
    };
    call(env!("CARGO_BIN_EXE_warpsim").as_ref()).ends_with(0, "");
    call(&desk.another_build()).ends_with(2, "another build");
    desk.shell("mkdir 'odd\nname'; cp rebuilt 'odd\nname'");
    call(&desk.path("odd\nname/rebuilt")).ends_with(2, "another build");
    desk.shell(&format!("rm -r out; cp '{}' 'odd\nname/rebuilt'", env!("CARGO_BIN_EXE_warpsim")));
    call(&desk.path("odd\nname/rebuilt")).ends_with(0, "");
    desk.run("--sequential --out out");
}

#[test]
fn another_build_computes_a_sweep_afresh_and_keeps_the_old_runs() {
    let desk = Desk::new();
    let sweep = "sweep design.toml --seeds 1 --workers 1 --out out";
    let folder = || format!("out/{}", desk.json("out/sweep.json")["runs"][0]["folder"].as_str().unwrap());
    desk.call(sweep).ends_with(0, "");
    let (old, files) = (folder(), desk.files(&folder()));
    desk.spawn(Command::new(desk.another_build()), sweep).finish().ends_with(0, "");
    assert!(folder() != old && desk.files(&old) == files);
}

#[test]
fn a_sweep_does_not_take_another_scenarios_result_for_one_of_its_runs() {
    let desk = Desk::new();
    let sweep = "sweep design.toml --seeds 1 --workers 1 --out out";
    desk.call(sweep).ends_with(0, "");
    desk.run("--sequential --out other --set seed=9");
    desk.shell("cp other/*.json out/runs/*/");
    desk.call(sweep).ends_with(2, "another scenario");
}

#[test]
fn a_launcher_refuses_hosts_of_another_build() {
    let desk = Desk::new();
    desk.another_build();
    desk.write("hosts.txt", "127.0.0.1\n");
    desk.shell("printf '#!/bin/sh\\nshift; exec ./rebuilt \"$@\"' > stale; chmod +x stale");
    let run = desk.call("run design.toml --hosts hosts.txt --launch ./stale --workers 1 --out out");
    run.ends_with(2, "another build");
}

#[test]
fn a_host_that_outlived_its_launcher_stops_when_its_folder_is_removed() {
    let desk = Desk::new();
    desk.write("hosts.txt", "127.0.0.1\n");
    desk.write("pause_file", "10us");
    let flags = "--hosts hosts.txt --launch env --workers 1 --pause-file pause_file --checkpoint-every 1h";
    let launcher = desk.start(&format!("run design.toml --json --out out --until 30us {flags}"));
    let host = launcher.await_line("started")["hosts"][0]["pid"].as_i64().unwrap();
    drop(launcher);

    desk.shell("mv out removed");
    wait_until("the host has ended", || fs::read_link(format!("/proc/{host}/exe")).err());
    assert_eq!(desk.run("--workers 1 --out out --until 5us").times("commit").last(), Some(&5));
}

#[test]
fn a_run_stops_if_its_folder_is_removed_and_its_scenario_is_begun_afresh_there() {
    let desk = Desk::new();
    desk.write("pause_file", "10us");
    let flags = "--workers 1 --pause-file pause_file --checkpoint-every 1h --until 30us";
    let old = desk.start(&format!("run design.toml --json --out out {flags}"));
    old.await_line("started");
    desk.run("--workers 1 --out other --until 5us");

    let signal = |signal| kill_process(Pid::from_child(&old.child), signal).unwrap();
    signal(Signal::STOP);
    desk.shell("mv out removed; mv other out; rm pause_file");
    signal(Signal::CONT);
    old.finish().ends_with(1, "another run");
    assert_eq!(desk.run("--workers 1 --out out --until 6us").times("commit").last(), Some(&6));
}

#[test]
fn a_run_that_commits_again_in_a_folder_that_was_removed_keeps_other_runs_out() {
    for hosts in ["", "--hosts hosts.txt --launch env"] {
        let desk = Desk::new();
        desk.write("hosts.txt", "127.0.0.1\n");
        desk.write("pause_file", "10us");
        // The pause file gives a little at each checkpoint, so the run must be long.
        let run = "run design.toml --set traffic.0.messages=3000 --json --workers 1 --out out";
        let old = desk.start(&format!("{run} --pause-file pause_file --checkpoint-every 100ms {hosts}"));
        old.await_line("commit");
        desk.shell("mv out removed");
        // The first of them may have been begun before the removal.
        let two_records = "[ $(ls out/hosts/0/*/commits 2>&1 | grep -c ^[0-9-]*$) -ge 2 ]";
        desk.shell(&format!("timeout 240 sh -c 'until {two_records}; do sleep 0.1; done'"));

        let new = desk.call(&format!("{run} --until 5us"));
        desk.shell("rm pause_file");
        let old = old.finish();
        new.ends_with(2, "another warpsim is running");
        old.ends_with(0, "");
    }
}

/// Whoever has made those folders of a store can rename them, and any run's part within them.
#[test]
fn no_checkpoint_of_another_scenario_is_loaded_from_a_stores_folder_that_was_renamed() {
    let desk = Desk::new();
    desk.run("--sequential --out right");
    desk.run("--workers 1 --store names --out named --until 1us");
    desk.run("--workers 1 --store store --run-name one --out other --until 20us --set traffic.0.load=0.2");
    desk.shell("mv store/* store/$(ls names); cp -a store copy");
    for (store, name) in [("store", "one"), ("copy", "two")] {
        let run = desk.run(&format!("--workers 1 --store {store} --run-name {name} --out {name}"));
        assert!(!run.times("resumed").contains(&20));
        assert_eq!(desk.read(&format!("{name}/result.json")), desk.read("right/result.json"));
    }
}

/// Launches a run in a copy of hard links, while the original is held up. Returns how the copy's and the original's end.
fn launch_in_a_linked_copy() -> [crate::desk::Finished; 2] {
    let (desk, launch) = (Desk::new(), "run design.toml --json --hosts hosts.txt --launch env --workers 1");
    desk.write("hosts.txt", "127.0.0.1\n");
    desk.write("pause_file", "10us");
    let original = desk.start(&format!("{launch} --out out --pause-file pause_file"));
    original.await_line("started");
    // Drafts come and go meanwhile.
    desk.shell("until rm -rf copy && cp -al out copy; do :; done");
    let copy = desk.call(&format!("{launch} --out copy"));
    desk.shell("rm pause_file");
    [copy, original.finish()]
}

#[test]
fn a_launch_in_a_copy_of_hard_links_leaves_the_originals_hosts_alone() {
    let [_, original] = launch_in_a_linked_copy();
    original.ends_with(0, "");
}

#[test]
fn a_copy_of_hard_links_can_be_run_while_its_original_is() {
    let desk = Desk::new();
    desk.write("pause_file", "10us");
    let original = desk.start("run design.toml --json --workers 1 --out out --pause-file pause_file");
    original.await_line("started");
    desk.shell("mkdir copy; ln out/job.json out/.lock copy");
    desk.run("--workers 1 --out copy");
}
