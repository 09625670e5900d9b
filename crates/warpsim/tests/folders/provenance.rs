//! Whoever reads a run's folder believes only that run's figures, and is led to no file outside it.

use serde_json::json;

use crate::desk::{Desk, WARPSIM};
use crate::failing_writes::{self, call_with_fault};
use crate::other_users::has_root;

#[test]
fn another_runs_verdict_is_neither_reported_nor_explained() {
    let desk = Desk::new();
    desk.run("--set seed=2 --sequential --out other");
    desk.run("--workers 1 --until 20us --out stopped");
    desk.write("pause_file", "10us");
    desk.start("run design.toml --json --workers 1 --pause-file pause_file --out killed")
        .await_line("started");
    for folder in ["stopped", "killed"] {
        desk.shell(&format!("cp -r other/result.json other/tables {folder}"));
        for command in ["report", "explain"] {
            desk.call(&format!("{command} {folder}")).ends_with(2, "is not as its run wrote it");
        }
    }
}

#[test]
fn a_copy_without_receipts_is_read_with_a_warning_however_often() {
    let desk = Desk::new();
    desk.run("--sequential --out out");
    desk.shell("rm -r out/warpsim-receipts");
    for command in ["explain out", "report out", "explain out"] {
        desk.call(command).ends_with(0, "lacks its receipts");
    }
}

#[test]
fn a_run_gets_no_explanation_or_report_of_the_one_that_it_has_replaced() {
    // The draft is put back, as if it had been made just after the run was replaced.
    let replace = format!(
        "mkdir -p aside; mv out/.*.draft aside; '{WARPSIM}' run design.toml --set seed=2 --sequential --overwrite --out out
         mv aside/.*.draft out"
    );
    for (command, file) in [("explain", "explanation.json"), ("report", "report.html")] {
        let desk = failing_writes::desk();
        desk.run("--sequential --out out");
        desk.write("meanwhile", &replace);
        let finished = call_with_fault(&desk, &format!("{command} out"), ("pause", "/out/."), 1).unwrap();
        assert!(!desk.path("out").join(file).exists(), "{command}");
        finished.ends_with(1, "was replaced");
    }
}

#[test]
fn no_linked_subfolder_is_followed_though_the_link_is_the_readers_own() {
    let desk = Desk::new();
    desk.call("sweep design.toml --seeds 1 --workers 1 --out sweep").ends_with(0, "");
    desk.shell("mv sweep/runs runs; ln -s ../runs sweep/runs");
    desk.call("report sweep").ends_with(2, "is a link");
    for name in ["warpsim-receipts", "tables"] {
        desk.shell(&format!("rm -rf out; cp -r runs/* out; mv out/{name} .; ln -s ../{name} out/{name}"));
        let before = desk.files(name);
        for command in ["explain out", "report out", "verify out"] {
            desk.call(command).ends_with(2, "is a link");
        }
        assert!(desk.files(name) == before);
    }
}

/// A stopped run whose job says that its trace is too large to hold, and is `private.csv`.
fn run_that_names_a_private_file() -> Desk {
    let desk = Desk::new();
    desk.write("trace.csv", "0,0,1,1000000\n");
    desk.write("private.csv", &"confidential,1,2,3\n".repeat(100));
    desk.set_mode("private.csv", 0o600);
    desk.run("--set traffic=[{kind='trace',file='trace.csv'}] --workers 1 --until 5us --out out");
    let mut job = desk.json("out/job.json");
    job["large_files"] = json!({ "trace.csv": desk.path("private.csv") });
    desk.write("out/job.json", &job.to_string());
    desk
}

#[test]
fn a_large_file_is_not_parsed_until_its_hash_has_been_checked() {
    let desk = run_that_names_a_private_file();
    let mut job = desk.json("out/job.json");
    for files in [job["files"].clone(), json!({})] {
        job["files"] = files;
        desk.write("out/job.json", &job.to_string());
        desk.call("report out").ends_with(0, "");
        assert!(!desk.read("out/report.html").contains("confidential"));
        desk.call("verify out").ends_with(1, "is not the file that the run began with");
    }
}

#[test]
fn another_users_job_leads_to_no_file_that_is_closed_to_them() {
    if !has_root() {
        return;
    }
    let desk = run_that_names_a_private_file();
    desk.shell("chown -R 65534 out");
    desk.call("verify out").ends_with(2, "is closed to that user");
}

#[test]
fn a_colleagues_job_can_name_no_file_that_only_another_group_may_read() {
    if !has_root() {
        return;
    }
    let desk = run_that_names_a_private_file();
    desk.shell("chown -R 65534:65534 out; chmod 640 private.csv");
    desk.call("verify out").ends_with(2, "is closed to that user");
    desk.shell("chgrp 65534 private.csv");
    desk.call("verify out").ends_with(1, "is not the file that the run began with");
}

/// A sweep of two seeds, during which a shell command is run: once the first run is over, and before the table is read.
fn sweep_around(command: &str) -> (Desk, Option<i32>) {
    let desk = failing_writes::desk();
    desk.write("meanwhile", &command.replace("warpsim", &format!("'{WARPSIM}'")));
    let sweep = "sweep design.toml --seeds 2 --workers 1 --out out";
    let status = call_with_fault(&desk, sweep, ("pause", "/runs/1-"), 1).unwrap().status;
    (desk, status)
}

fn statuses(desk: &Desk) -> Vec<String> {
    desk.read("out/results.csv").lines().skip(1).map(|row| row.split(',').nth(1).unwrap().into()).collect()
}

#[test]
fn a_run_that_is_replaced_during_its_sweep_gives_no_row() {
    let (desk, status) =
        sweep_around("set out/runs/0-*; rm -r $1; warpsim run design.toml --set router.buffer=8KiB --out $1");
    assert_eq!(statuses(&desk), ["failed", "done"]);
    assert_eq!(status, Some(1));
    desk.call("sweep design.toml --seeds 1 --out other -- --overwrite").ends_with(2, "--overwrite");
}

#[test]
fn a_sweep_that_ends_last_writes_the_table_of_the_last_command() {
    let (desk, status) = sweep_around("warpsim sweep design.toml --seeds 4 --workers 1 --out out");
    assert_eq!(statuses(&desk), ["done"; 4]);
    assert_eq!(status, Some(0));
}

#[test]
fn a_report_warns_of_another_runs_tables_or_summary() {
    let desk = Desk::new();
    desk.run("--set seed=2 --sequential --out other");
    for name in ["summary.txt", "tables"] {
        desk.run(&format!("--sequential --out with-{name}"));
        desk.shell(&format!("cp -r other/{name} with-{name}"));
        desk.call(&format!("report with-{name}")).ends_with(0, "may be another run's");
    }
}

#[test]
fn a_sweeps_report_draws_no_run_that_was_put_in_the_place_of_its_own() {
    let desk = Desk::new();
    desk.call("sweep design.toml --seeds 1 --workers 1 --out out").ends_with(0, "");
    desk.run("--set seed=7 --sequential --out other");
    desk.shell("set out/runs/*; rm -r $1; mv other $1");
    desk.call("report out").ends_with(2, "is not the run that its sweep made");
}

#[test]
fn no_sweeps_file_that_a_colleague_has_added_is_drawn() {
    if !has_root() {
        return;
    }
    let desk = Desk::new();
    desk.run("--sequential --out run");
    desk.call("sweep design.toml --seeds 1 --workers 1 --out sweep").ends_with(0, "");
    for (folder, name) in [("run", "sweep.json"), ("sweep", "ranking.json"), ("sweep", "saturation.json")] {
        desk.shell(&format!("cp sweep/sweep.json {folder}/{name}; chown 65534 {folder}/{name}"));
        desk.call(&format!("report {folder}")).ends_with(2, &format!("{name} belongs to another user"));
        desk.shell(&format!("rm {folder}/{name}"));
    }
    desk.shell("chown -R 65534 sweep");
    desk.call("report sweep").ends_with(0, "");
}
