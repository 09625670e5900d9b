//! `run --overwrite` replaces another scenario's run, and nothing of the user's.

use std::collections::BTreeMap;
use std::path::PathBuf;

use crate::desk::{Desk, wait_until};
use crate::failing_writes::{self, call_with_fault};

const WORK: &str = "a week's work";
const AGAIN: &str = "run design.toml --set seed=2 --out out --overwrite --sequential";

#[test]
fn overwriting_leaves_the_users_files_and_nothing_of_the_former_run() {
    let desk = Desk::new();
    desk.run("--out out --hosts 2 --workers 2 --keep-checkpoints --set output.records=['messages']");
    for command in ["explain out", "report out"] {
        desk.call(command).ends_with(0, "");
    }
    let own = ["notes.txt", "plots/tail.png", "hosts/list.txt", "hosts/0/notes.txt"];
    own.iter().for_each(|name| desk.write(&format!("out/{name}"), WORK));
    desk.call(AGAIN).ends_with(0, "");
    desk.run("--set seed=2 --out fresh --sequential");
    let [mut found, fresh] = ["out", "fresh"].map(|folder| desk.files(folder));
    assert!(own.iter().all(|name| found.remove(&PathBuf::from(name)).unwrap() == WORK.as_bytes()));
    assert_eq!(found.len(), fresh.len(), "{:?}", found.keys());
    assert_eq!(desk.read("out/result.json"), desk.read("fresh/result.json"));
}

#[test]
fn overwriting_removes_nothing_if_a_users_file_is_in_the_way() {
    for name in
        ["result.json", "summary.txt", "report.html", "tables/own.parquet", "tables/notes.txt", "job.json"]
    {
        let desk = Desk::new();
        desk.run("--out out --sequential");
        desk.write(&format!("out/{name}"), WORK);
        let before = desk.files("out");
        desk.call(AGAIN).ends_with(2, name);
        assert!(desk.files("out") == before, "{name}");
    }
}

#[test]
fn overwriting_spares_a_sweep_a_parent_and_a_run_that_is_going_on() {
    let desk = Desk::new();
    desk.call("sweep design.toml --seeds 1 --workers 1 --out sweep").ends_with(0, "");
    desk.call("run design.toml --out sweep --overwrite").ends_with(2, "holds a sweep");
    desk.run("--out parent --sequential --keep-checkpoints");
    desk.call("run design.toml --set seed=2 --out parent --from parent --overwrite").ends_with(2, "--from");
    let running =
        desk.start("run design.toml --out out --json --workers 1 --set traffic.0.messages=100000000");
    running.await_line("started");
    let job = desk.read("out/job.json");
    desk.call(AGAIN).ends_with(2, "another warpsim is running");
    assert_eq!(desk.read("out/job.json"), job);
}

#[test]
fn overwriting_resumes_the_scenarios_own_run() {
    let desk = Desk::new();
    desk.run("--out out --workers 1 --until 20us");
    assert_eq!(desk.run("--out out --workers 1 --overwrite").times("resumed"), [20]);
}

#[test]
fn an_edited_report_is_neither_replaced_nor_removed() {
    let desk = Desk::new();
    desk.run("--out out --workers 1 --until 20us");
    desk.call("report out").ends_with(0, "");
    let edited = desk.read("out/report.html").replacen("<title>", "<title>Signed off: ", 1);
    desk.write("out/report.html", &edited);
    for command in ["report out", AGAIN] {
        desk.call(command).ends_with(2, "report.html is not as warpsim wrote it");
    }
    desk.run("--out out --workers 1");
    assert!(desk.read("out/report.html") == edited);
}

#[test]
fn a_report_from_before_pages_had_receipts_is_set_aside() {
    for command in ["report out", AGAIN] {
        let (desk, page) = (Desk::new(), format!(r#"<span class="brand">warpsim</span>{WORK}"#));
        desk.run("--out out --sequential");
        desk.write("out/report.html", &page);
        desk.call(command).ends_with(0, "");
        assert!(desk.files("out").values().any(|file| file == page.as_bytes()), "{command}");
    }
}

#[test]
fn overwriting_leaves_users_files_that_are_named_like_a_hosts_or_a_launchers() {
    let desk = Desk::new();
    desk.run("--out out --workers 1 --until 20us");
    let hash = "0123456789abcdef".repeat(2);
    let own = [
        "launcher/log/monday.txt",
        "launcher/secret",
        "hosts/0/control/plan.txt",
        "hosts/7/peers",
        &format!("hosts/0/{hash}.txt"),
        &format!("warpsim-receipts/{hash}.txt"),
    ];
    own.iter().for_each(|name| desk.write(&format!("out/{name}"), WORK));
    desk.call(AGAIN).ends_with(0, "");
    own.iter().for_each(|name| assert_eq!(desk.read(&format!("out/{name}")), WORK));
}

#[test]
fn a_launch_is_refused_if_a_users_file_has_the_name_of_a_launchers() {
    let desk = Desk::new();
    desk.write("hosts.txt", "127.0.0.1\n");
    desk.write("out/launcher/run-id", WORK);
    desk.call("run design.toml --out out --hosts hosts.txt --launch env --workers 1")
        .ends_with(2, "did not write");
    assert_eq!(desk.read("out/launcher/run-id"), WORK);
}

#[test]
fn a_search_on_several_machines_leaves_the_users_files_there() {
    let (desk, own) = (
        Desk::new(),
        ["out/dealt/host-127.0.0.1.0/measurements/data.csv", "out/dealt/host-127.0.0.1.0/probe"],
    );
    desk.write("hosts.txt", "127.0.0.1\n");
    own.iter().for_each(|name| desk.write(name, WORK));
    desk.call("saturate design.toml --messages 16 --workers 1 --out out --hosts hosts.txt --launch env")
        .ends_with(0, "");
    own.iter().for_each(|name| assert_eq!(desk.read(name), WORK));
}

#[test]
fn overwriting_removes_nothing_for_a_run_that_cannot_begin() {
    let desk = Desk::new();
    desk.run("--out out --sequential");
    desk.write("hosts.txt", "127.0.0.1\n");
    desk.another_build();
    desk.shell(r#"printf '#!/bin/sh\nshift; exec ./rebuilt "$@"' >other; chmod +x other"#);
    let before = desk.files("out");
    for flags in [
        "--store design.toml/store",
        "--store design.toml/store --sequential",
        "--store unknown://bucket",
        "--hosts hosts.txt --launch ./mistyped",
        "--hosts hosts.txt --launch false",
        "--hosts hosts.txt --launch ./other",
    ] {
        let status = desk.call(&format!("run design.toml --set seed=2 --out out --overwrite {flags}")).status;
        assert!(desk.files("out") == before, "{flags}");
        assert_eq!(status, Some(2), "{flags}");
    }
}

#[test]
fn overwriting_can_be_repeated_whichever_removal_has_failed() {
    let desk = failing_writes::desk();
    desk.run("--out before --workers 1 --until 20us");
    desk.call("report before").ends_with(0, "");
    for turn in 1.. {
        desk.shell("rm -rf out; cp -a before out");
        let Some(finished) = call_with_fault(&desk, AGAIN, ("unlink", ""), turn) else { break };
        assert!(finished.status == Some(0) || finished.stderr.contains("os error 5"), "{}", finished.stderr);
        desk.call(AGAIN).ends_with(0, "");
    }
}

#[test]
fn a_search_that_is_refused_leaves_the_earlier_answer_and_its_list_of_runs() {
    let (desk, search) = (Desk::new(), "saturate design.toml --messages 16 --workers 1 --out out");
    let files = || ["out/saturation.json", "out/sweep.json"].map(|name| desk.read(name));
    desk.call(search).ends_with(0, "");
    let before = files();
    desk.write("hosts.txt", "127.0.0.1\n");
    assert_ne!(
        desk.call(&format!("{search} --set seed=2 --hosts hosts.txt --launch ./mistyped")).status,
        Some(0)
    );
    assert!(files() == before);
}

#[test]
fn a_run_that_has_lost_its_checkpoints_can_be_overwritten_and_one_of_a_sweeps_cannot() {
    let desk = Desk::new();
    desk.run("--out out --workers 1");
    desk.shell("rm -r out/hosts/0/*-*/");
    desk.call(AGAIN).ends_with(0, "");
    desk.call("sweep design.toml --seeds 1 --workers 1 --out sweep").ends_with(0, "");
    let folder = desk.json("sweep/sweep.json")["runs"][0]["folder"].take();
    let command =
        format!("run design.toml --set seed=2 --overwrite --out sweep/{}", folder.as_str().unwrap());
    desk.call(&command).ends_with(2, "one of a sweep's runs");
}

#[test]
fn overwriting_removes_nothing_for_a_run_whose_store_is_past_its_until() {
    let (desk, flags) = (Desk::new(), "--out out --workers 1 --overwrite --store store");
    desk.run(&format!("{flags} --until 40us"));
    desk.run(&format!("{flags} --set seed=2"));
    let before = desk.files("out");
    desk.call(&format!("run design.toml {flags} --until 20us")).ends_with(2, "past");
    assert!(desk.files("out") == before);
}

/// The files in `out`, but for its lock, in which a sequential run leaves a mark.
fn files_but_the_lock(desk: &Desk) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut files = desk.files("out");
    files.remove(&PathBuf::from(".lock"));
    files
}

/// Has the folder `before` hold a finished run with checkpoints and a report, and returns its files.
fn old_run(desk: &Desk) -> BTreeMap<PathBuf, Vec<u8>> {
    desk.run("--out out --workers 1 --until 20us");
    desk.run("--out out --workers 1");
    desk.call("report out").ends_with(0, "");
    desk.shell("cp -a out before");
    files_but_the_lock(desk)
}

#[test]
fn the_old_run_is_put_back_whichever_write_of_the_new_one_fails() {
    let desk = failing_writes::desk();
    let (before, mut failures) = (old_run(&desk), 0);
    for call in ["write", "rename"] {
        for turn in 1.. {
            desk.shell("rm -r out; cp -a before out; chmod 700 out/tables");
            let Some(finished) = call_with_fault(&desk, AGAIN, (call, "/out/"), turn) else { break };
            if finished.status != Some(0) {
                failures += 1;
                desk.shell("[ $(stat -c %a out/tables) = 700 ]");
                assert!(files_but_the_lock(&desk) == before, "{call} {turn}: {}", finished.stderr);
            }
            assert!(!desk.path("out/warpsim-replaced").exists(), "{call} {turn}");
        }
    }
    assert!(failures > 0);
}

#[test]
fn either_command_goes_on_after_an_overwrite_was_killed_at_any_rename() {
    let desk = failing_writes::desk();
    let before = old_run(&desk);
    desk.run("--set seed=2 --out fresh --sequential");
    let has_new_result = || {
        desk.files("out").get(&PathBuf::from("result.json")) == Some(&desk.read("fresh/result.json").into())
    };
    for turn in 1.. {
        desk.shell("rm -r out; cp -a before out");
        if call_with_fault(&desk, AGAIN, ("crash", ""), turn).is_none() {
            break;
        }
        if !has_new_result() {
            desk.shell("cp -a out killed");
            assert!(
                desk.run("--out out --workers 1").stdout.contains(r#""already_finished":true"#),
                "{turn}"
            );
            assert!(files_but_the_lock(&desk) == before, "{turn}");
            desk.shell("rm -r out; mv killed out");
        }
        desk.call(AGAIN).ends_with(0, "");
        assert!(has_new_result() && !desk.path("out/warpsim-replaced").exists(), "{turn}");
    }
}

#[test]
fn the_old_run_is_removed_at_the_first_commit_of_the_new_one() {
    let desk = Desk::new();
    desk.run("--out out --sequential");
    let running = desk
        .start("run design.toml --out out --json --workers 1 --overwrite --set traffic.0.messages=100000000");
    running.await_line("commit");
    wait_until("it is removed", || (!desk.path("out/warpsim-replaced").exists()).then_some(()));
    drop(running);
    desk.call("run design.toml --out out").ends_with(2, "another scenario");
}

#[test]
fn a_signal_ends_the_wait_for_a_login_and_leaves_the_old_run() {
    let desk = Desk::new();
    desk.run("--out out --sequential");
    desk.write("hosts.txt", "127.0.0.1\n");
    desk.write("script", "#!/bin/sh\nkill $PPID; exec cat");
    desk.shell("install script hanging");
    let before = desk.files("out");
    desk.call("run design.toml --set seed=2 --out out --overwrite --hosts hosts.txt --launch ./hanging")
        .ends_with(1, "stopped by a signal");
    assert!(desk.files("out") == before);
}

#[test]
fn a_full_disk_leaves_the_old_run_and_says_how_to_give_it_up() {
    if !crate::other_users::has_root() {
        return;
    }
    let (desk, program) = (Desk::new(), crate::desk::WARPSIM);
    let run = format!("{program} run design.toml --workers 1 --out disk/out");
    let script = format!(
        "mount -t tmpfs -o size=4m none disk; {run} --keep-checkpoints >lines; cp -a disk/out before
         cat /dev/zero >disk/filler 2>errors || truncate -s -8192 disk/filler
         if {run} --set seed=2 --overwrite 2>errors; then exit 1; fi
         diff -r before disk/out; rm -r disk/out/hosts disk/out/tables; {run} --set seed=2 --overwrite >lines"
    );
    desk.write("script", &script);
    desk.shell("mkdir disk; unshare --mount sh -e script");
    assert!(desk.read("errors").contains("needs room for both"), "{}", desk.read("errors"));
}

#[test]
fn a_signal_keeps_both_the_old_run_and_a_checkpoint_that_has_no_commit() {
    let desk = Desk::new();
    desk.run("--out out --sequential");
    let result = desk.read("out/result.json");
    let run = desk.start(&format!("{AGAIN} --json --set traffic.0.messages=100000000 --store store"));
    run.await_line("started");
    desk.shell(&format!("until rm -rf store && echo >store; do :; done; kill {}", run.child.id()));
    assert!(run.finish().ends_with(1, "with a checkpoint at").times("commit").is_empty());
    desk.shell("test -f out/hosts/0/*/checkpoints/*");
    desk.call("run design.toml --out out").ends_with(2, "is whole in out/warpsim-replaced/1");
    assert!(desk.run("--out out --overwrite").stdout.contains(r#""already_finished":true"#));
    assert_eq!(desk.read("out/result.json"), result);
}

#[test]
fn an_estimate_spares_the_packets_that_a_killed_overwrite_has_set_aside() {
    let desk = Desk::new();
    desk.run("--out out --sequential");
    let result = desk.read("out/result.json");
    let other = "run design.toml --out out --set traffic.0.size=1GiB";
    let running = desk.start(&format!("{other} --sequential --overwrite"));
    let is_replaced =
        || ["job.json", "warpsim-replaced/1/job.json"].map(|it| desk.path("out").join(it).exists());
    wait_until("it is set aside", || (is_replaced() == [true; 2]).then_some(()));
    drop(running);
    desk.call(&format!("{other} --fidelity flow")).ends_with(2, "a run of packets");
    desk.run("--out out --sequential");
    assert!(desk.read("out/result.json") == result);
}
