//! Sweeps on one machine.

use std::collections::HashMap;
use std::fs::{self, File};

use parquet::file::reader::SerializedFileReader;
use parquet::record::RowAccessor;
use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use serde_json::{Value, json};

use crate::session::{Workdir, eventually, of_type};

fn statuses(lines: &[Value]) -> Vec<&str> {
    let rows = of_type(lines, "table")[0]["rows"].as_array().unwrap();
    rows.iter().map(|row| row["status"].as_str().unwrap()).collect()
}

/// The most runs that went on at once.
fn abreast(lines: &[Value]) -> i32 {
    let changes = lines
        .iter()
        .map(|line| i32::from(line["type"] == "run_started") - i32::from(line["type"] == "run_ended"));
    changes.fold((0, 0), |(now, most), change| (now + change, most.max(now + change))).1
}

#[test]
fn every_combination_gets_its_own_result_and_a_row_in_each_table() {
    let workdir = Workdir::new();
    let flags = "--out out --vary traffic.0.load=0.1,0.3 --vary traffic.1.to=[3],[4,5] --workers 3";
    let output = workdir.command("sweep", flags).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    workdir.assert_runs_match_sequential(4);
    let printed = String::from_utf8(output.stdout).unwrap();
    assert!(
        printed.lines().any(|line| line.split_whitespace().take(3).eq(["0.3", "[4,5]", "done"])),
        "{printed}"
    );

    let manifest: Value = serde_json::from_str(&workdir.read("out/sweep.json")).unwrap();
    assert_eq!(manifest["varied"], json!(["traffic.0.load", "traffic.1.to"]));
    let last = &manifest["runs"][3];
    assert_eq!(last["values"], json!({ "traffic.0.load": "0.3", "traffic.1.to": "[4,5]" }));
    let result = workdir.read(&format!("out/{}/result.json", last["folder"].as_str().unwrap()));
    let end =
        serde_json::from_str::<Value>(&result).unwrap()["network"]["completion_time_ps"].as_i64().unwrap();

    let mut csv = csv::Reader::from_path(workdir.path("out/results.csv")).unwrap();
    let column = csv.headers().unwrap().iter().position(|name| name == "network.completion_time_ps").unwrap();
    let row = csv.records().nth(3).unwrap().unwrap();
    assert_eq!((&row[1], &row[column]), ("[4,5]", &*end.to_string()));
    let parquet =
        SerializedFileReader::new(File::open(workdir.path("out/results.parquet")).unwrap()).unwrap();
    let row = parquet.into_iter().nth(3).unwrap().unwrap();
    assert_eq!((row.get_double(0).unwrap(), row.get_long(column).unwrap()), (0.3, end));
}

#[test]
fn a_figure_in_the_table_has_every_digit_of_its_result() {
    let workdir = Workdir::new();
    assert!(workdir.command("sweep", "--out out --seeds 12 --workers 2").output().unwrap().status.success());
    let mut csv = csv::Reader::from_path(workdir.path("out/results.csv")).unwrap();
    for row in csv.deserialize::<HashMap<String, String>>().map(Result::unwrap) {
        let result = workdir.read(&format!("out/{}/result.json", row["folder"]));
        for key in ["mean_hops", "accepted_load"] {
            let line = format!("\"{key}\": {},", row[&format!("network.{key}")]);
            assert!(result.contains(&line), "{line}");
        }
    }
}

#[test]
fn runs_that_begin_alike_compute_their_beginning_once() {
    let workdir = Workdir::new();
    let flags = "--vary seed=1,2 --vary faults.0.at=0us,300us,350us,400us --workers 3";
    let (status, lines) = workdir.start("sweep", flags).finish();
    assert_eq!(status, Some(0));
    workdir.assert_runs_match_sequential(8);
    assert!(of_type(&lines, "beginning").iter().map(|line| &line["runs"]).eq(&[3, 3]), "{lines:?}");
    for run in of_type(&lines, "run_ended") {
        let file = |name| workdir.read(&format!("out/{}/{name}", run["folder"].as_str().unwrap()));
        let [result, account] = ["result.json", "run.json"].map(|name| file(name).parse::<Value>().unwrap());
        let count = |value: &Value| value.as_u64().unwrap();
        let computed = count(&account["events_processed"]) - count(&account["events_rolled_back"]);
        assert_eq!(
            computed < count(&result["events"]["real"]),
            run["values"]["faults.0.at"] != "0us",
            "{run}"
        );
    }
    assert!(!workdir.path("out/beginnings").exists());
}

#[test]
fn one_bad_combination_is_named_and_nothing_is_run() {
    for (flags, complaint) in [
        ("--vary seed=1,2 --vary routing.kind=ugal,psychic", "seed=1 routing.kind=psychic"),
        ("--vary traffic.0.load=0.5,0.50", "the same scenario"),
        ("--vary seed=1,2 --set seed=3", "also given"),
        ("--vary seed=1,2 --seeds 2", "also given"),
        ("--vary seed=5:1:1", "FIRST:LAST:STEP"),
        ("--vary seed=1:9999999999:1", "combinations"),
        ("--designs nowhere.toml", "nowhere.toml"),
        ("--vary seed=1,2 --checkpoint-every often", "often"),
        ("--vary seed=1,2 -- --until 1us", "--until"),
    ] {
        let workdir = Workdir::new();
        let output = workdir.command("sweep", &format!("--out out {flags}")).output().unwrap();
        assert_eq!(output.status.code(), Some(2), "{flags}");
        assert!(String::from_utf8_lossy(&output.stderr).contains(complaint), "{output:?}");
        assert!(!workdir.path("out").exists());
    }
}

#[test]
fn a_range_with_seeds_gives_each_points_mean_and_interval() {
    let workdir = Workdir::new();
    let (status, lines) = workdir.start("sweep", "--vary traffic.0.load=0.1:0.3:0.2 --seeds 3").finish();
    assert_eq!(status, Some(0));
    workdir.assert_runs_match_sequential(6);
    let (name, runs) = ("network.message_latency_ps.mean", &of_type(&lines, "table")[0]["rows"]);
    assert_eq!([3, 4, 5].map(|run| runs[run]["seed"].as_u64().unwrap()), [1, 2, 3]);
    let samples = [3, 4, 5].map(|run| runs[run][name].as_f64().unwrap());
    let mean = samples.iter().sum::<f64>() / 3.0;
    let interval = 4.303 * (samples.iter().map(|sample| (sample - mean).powi(2)).sum::<f64>() / 6.0).sqrt();

    let mut csv = csv::Reader::from_path(workdir.path("out/summary.csv")).unwrap();
    let numbers = |mut row: HashMap<String, String>| -> HashMap<String, f64> {
        row.remove("warnings").unwrap();
        row.into_iter().map(|(name, cell)| (name, cell.parse().unwrap())).collect()
    };
    let rows = Vec::from_iter(csv.deserialize().map(Result::unwrap).map(numbers));
    assert_eq!((rows.len(), rows[1]["traffic.0.load"], rows[1]["done"]), (2, 0.3, 3.0));
    assert!((rows[1][name] - mean).abs() < 1e-3 && interval > 0.0);
    assert!((rows[1][&format!("{name}.ci95")] - interval).abs() < 1e-3);
}

#[test]
fn a_design_replaces_tables_in_braces_and_changes_only_the_other_keys_that_it_names() {
    let workdir = Workdir::new();
    let tree = r#"topology={kind="fat-tree",radix=4,tiers=3}"#;
    let designs = format!(
        "[tree]\n{tree}\nrouting.kind='spray'\n[deep]\nrouter.buffer='1MiB'\ntraffic.0.load=0.2\n[as-is]"
    );
    fs::write(workdir.path("designs.toml"), designs).unwrap();
    let (status, lines) = workdir.start("sweep", "--designs designs.toml").finish();
    assert_eq!(status, Some(0));
    let tree = format!("--set {tree} --set routing.kind=spray");
    let expected =
        [("tree", &*tree), ("deep", "--set router.buffer=1MiB --set traffic.0.load=0.2"), ("as-is", "")];
    for (place, (name, flags)) in expected.into_iter().enumerate() {
        let row = &of_type(&lines, "table")[0]["rows"][place];
        assert_eq!(row["design"], name);
        let result = workdir.read(&format!("out/{}/result.json", row["folder"].as_str().unwrap()));
        assert_eq!(result, Workdir::reference(flags));
    }
}

#[test]
fn added_values_and_keys_reuse_what_is_done() {
    let workdir = Workdir::new();
    workdir.start("sweep", "--vary seed=1,2").finish();
    let (status, lines) =
        workdir.start("sweep", "--vary routing.kind=minimal,ugal --vary seed=3,2,1").finish();
    assert_eq!((status, of_type(&lines, "run_started").len()), (Some(0), 4));
    workdir.assert_runs_match_sequential(6);
}

#[test]
fn runs_keep_to_the_cores_and_the_memory() {
    for (limit, most) in
        [("--workers 3", 3), ("--workers 5 --workers-per-run 2", 2), ("--workers 3 --total-memory 1MiB", 1)]
    {
        let (status, lines) =
            Workdir::new().start("sweep", &format!("--vary seed=1,2,3,4,5 {limit}")).finish();
        assert_eq!((status, abreast(&lines)), (Some(0), most), "{limit}");
    }
}

#[test]
fn a_design_bug_is_a_row() {
    let faults = r#"--vary faults=[{kind="duplicate-credit",at="1us",router=0}],[] --workers 1"#;
    let (status, lines) = Workdir::new().start("sweep", faults).finish();
    assert_eq!((status, statuses(&lines)), (Some(3), vec!["bug", "done"]));
}

#[test]
fn a_failed_run_is_a_row_and_is_tried_again_next_time() {
    let workdir = Workdir::new();
    workdir.hold_back();
    let mut sweep = workdir.start("sweep", "--vary seed=1,2 --workers 1 -- --pause-file pause_file");
    sweep.wait_for(|line| line["type"] == "progress");
    let is_run = |process: &&std::path::PathBuf| {
        fs::read(process.join("cmdline"))
            .is_ok_and(|words| String::from_utf8_lossy(&words).contains("\0run\0"))
    };
    let run = workdir.processes().iter().find(is_run).unwrap().clone();
    kill_process(
        Pid::from_raw(run.file_name().unwrap().to_str().unwrap().parse().unwrap()).unwrap(),
        Signal::KILL,
    )
    .unwrap();
    sweep.wait_for(|line| line["type"] == "run_ended");
    workdir.release();
    let (status, lines) = sweep.finish();
    assert_eq!((status, statuses(&lines)), (Some(1), vec!["failed", "done"]));
    assert!(workdir.read("out/results.csv").contains("SIGKILL"));

    assert_eq!(workdir.start("sweep", "--vary seed=1,2").finish().0, Some(0));
    workdir.assert_runs_match_sequential(2);
}

#[test]
fn the_last_process_of_a_sweep_does_the_run_of_one_that_has_died() {
    let workdir = Workdir::new();
    workdir.hold_back();
    let [first, last] = [(); 2].map(|()| {
        let mut sweep = workdir.start("sweep", "--vary seed=1,2 --workers 1 -- --pause-file pause_file");
        sweep.wait_for(|line| line["running"][0]["started"] == true);
        sweep
    });
    kill_process(Pid::from_child(&first.child), Signal::TERM).unwrap();
    assert_eq!(first.finish().0, Some(1));
    workdir.release();
    let (status, lines) = last.finish();
    assert_eq!((status, statuses(&lines)), (Some(0), vec!["done", "done"]));
    workdir.assert_runs_match_sequential(2);
}

#[test]
fn a_sweep_that_is_interrupted_or_killed_leaves_no_process_and_resumes_from_checkpoints() {
    type Blow = fn(Pid) -> rustix::io::Result<()>;
    let blows: [Blow; 3] = [
        |pid| kill_process_group(pid, Signal::INT),
        |pid| kill_process(pid, Signal::INT),
        |pid| kill_process(pid, Signal::KILL),
    ];
    for command in blows {
        let workdir = Workdir::new();
        workdir.hold_back();
        let has_committed = |line: &Value| line["running"][1]["committed_ps"].as_u64() > Some(0);
        let flags = |pace| {
            format!("--vary seed=1,2,3 --workers 2 --checkpoint-every {pace} -- --pause-file pause_file")
        };
        let mut sweep = workdir.start("sweep", &flags("200ms"));
        sweep.wait_for(has_committed);
        command(Pid::from_child(&sweep.child)).unwrap();
        assert_ne!(sweep.finish().0, Some(0));
        eventually(|| workdir.processes().is_empty());
        assert!(!workdir.read("out/results.csv").contains("failed"));

        // It takes no checkpoint of its own, so this must be the earlier one.
        let mut sweep = workdir.start("sweep", &flags("1h"));
        eventually(|| has_committed(&sweep.wait_for(|_| true)));
        workdir.release();
        assert_eq!(sweep.finish().0, Some(0));
        workdir.assert_runs_match_sequential(3);
    }
}
