//! Searching among designs: skipping, filters, ranking, estimates and their finalists.

use std::fs;
use std::process::{Command, Output};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::session::{Session, WARPSIM, Workdir, of_type};

/// Two leaves of four GPUs. The job's all-to-alls cross the spines.
const DESIGN: &str = r#"
topology = { kind = "clos", children = [4, 2], parents = [1, 4] }
links = { bandwidth = "100Gbps", latency = { endpoint = "25ns", global = "100ns" } }
router = { kind = "ethernet", delay = "100ns", trimming = true }
transport.kind = "uet"
host = { flops = 1e14, memory = "80GB" }
cost.link = { endpoint.price = { 100Gbps = 10, 400Gbps = 30 }, global.price = { 100Gbps = 100, 400Gbps = 300 } }

[[traffic]]
name = "moe"
kind = "training"
layers = 2
hidden = 512
sequence = 256
batch = 8
experts = 8
parallel = { expert = 8 }
"#;
const GRID: &str = "--vary topology.parents.1=1,2,4 --vary links.bandwidth=100Gbps,400Gbps";
const ITERATION: &str = "network.traffic.0.iteration_time_ps";

fn workdir() -> Workdir {
    let workdir = Workdir::new();
    fs::write(workdir.path("design.toml"), DESIGN).unwrap();
    workdir
}

fn command(workdir: &Workdir, line: &str) -> Command {
    let mut command = Command::new(WARPSIM);
    command.args(shlex::split(line).unwrap()).current_dir(workdir.path("")).env_remove("SLURM_JOB_ID");
    command
}

fn start(workdir: &Workdir, flags: &str) -> Session {
    Session::start(command(workdir, &format!("sweep design.toml --json --out out --workers 2 {flags}")))
}

/// Its lines, of which the last is its answer.
fn sweep(workdir: &Workdir, flags: &str, status: i32) -> (Vec<Value>, Value) {
    let (code, mut lines) = start(workdir, flags).finish();
    assert_eq!(code, Some(status), "{flags}");
    let last = lines.pop().unwrap();
    (lines, last)
}

fn column<'a>(rows: &'a Value, name: &str) -> Vec<&'a Value> {
    rows.as_array().unwrap().iter().map(|row| &row[name]).collect()
}

/// What it says, on one line, as it refuses and writes nothing.
fn refusal(workdir: &Workdir, flags: &str) -> String {
    let Output { status, stderr, .. } =
        command(workdir, &format!("sweep design.toml --out no {flags}")).output().unwrap();
    assert_eq!(status.code(), Some(2), "{flags}");
    assert!(!workdir.path("no").exists(), "{flags}");
    let said = String::from_utf8(stderr).unwrap();
    Vec::from_iter(said.split_whitespace().filter(|word| !["│", "|"].contains(word))).join(" ")
}

fn network(workdir: &Workdir, flags: &str, file: &str) -> Value {
    _ = fs::remove_dir_all(workdir.path("lone"));
    assert!(
        command(workdir, &format!("run design.toml --out lone {flags}")).output().unwrap().status.success()
    );
    serde_json::from_str::<Value>(&workdir.read(&format!("lone/{file}"))).unwrap()["network"].take()
}

#[test]
fn a_dry_run_lists_what_is_valid_fits_and_passes_and_writes_nothing() {
    let workdir = workdir();
    let grid = "--vary traffic.moe.parallel.expert=3,8 --vary host.memory=1MB,80GB --vary links.bandwidth=100Gbps,200Gbps";
    assert!(refusal(&workdir, grid).contains(
        "because of traffic.moe.parallel.expert=3 host.memory=1MB links.bandwidth=100Gbps (--skip-invalid"
    ));
    let (_, answer) =
        sweep(&workdir, &format!("{grid} --skip-invalid --where 'inventory.price < 1e3' --dry-run"), 0);
    assert!(!workdir.path("out").exists());
    assert_eq!(column(&answer["to_run"], "price"), [880.0]);
    assert!(answer["expected_core_s"].as_f64().unwrap() > 0.0);
    let count = |word| {
        column(&answer["skipped"], "why").iter().filter(|why| why.as_str().unwrap().contains(word)).count()
    };
    assert_eq!(["is invalid", "does not fit", "price < 1e3 does not hold"].map(count), [4, 2, 1]);
}

#[test]
fn a_key_from_which_the_window_follows_can_be_searched() {
    let (_, table) =
        sweep(&workdir(), "--fidelity flow --set router.queue=1MiB --vary transport.base_rtt=200ns,10us", 0);
    let steps = column(&table["rows"], &format!("estimate.{ITERATION}"));
    assert!(steps[0].as_f64() > steps[1].as_f64(), "{steps:?}");
}

#[test]
fn a_slip_in_a_search_is_refused_before_anything_runs() {
    let workdir = workdir();
    for (flags, words) in [
        ("--where 'prize < 1'", "no design has the figure inventory.prize"),
        ("--where 'price < 1'", "no combination is left"),
        ("--skip-invalid --set links.bandwith=1", "bandwith"),
        ("--by iteration_tim", "no figure `iteration_tim`"),
        ("--fidelity flow --by network.message_latency.p99", "these estimates have no figure"),
        ("--refine 2", "--refine is for a sweep of estimates"),
        ("--fidelity flow --refine 2 --refine-set traffic.mo.layers=1", "or by its name: moe"),
        ("--fidelity flow --refine 2 --refine-set links.bandwidth=1Tbps", "is varied"),
        ("--fidelity flow --vary transport.max_retries=8,9", "transport.max_retries can't be swept"),
        ("--fidelity flow --vary transport.retransmit_after=70us,1ms", "retransmit_after can't be swept"),
        ("-- --fidelity flow", "give --fidelity to the sweep itself"),
    ] {
        let said = refusal(&workdir, &format!("{GRID} {flags}"));
        assert!(said.contains(words), "{flags}: {said}");
    }
}

#[test]
fn packets_are_ranked_without_those_that_miss_an_expectation() {
    let workdir = workdir();
    let expect = "--set 'expect=[{ figure = \"inventory.price\", at_most = 2000 }]'";
    let (_, table) = sweep(&workdir, &format!("{GRID} {expect} --by moe.tokens_per_second"), 4);
    let rows = table["rows"].as_array().unwrap();
    assert_eq!(rows[5]["rank"], Value::Null);
    let figures =
        |row: &Value| [ITERATION, "network.inventory.price"].map(|name| row[name].as_f64().unwrap());
    for row in &rows[..5] {
        let ([time, price], others) = (figures(row), rows[..5].iter().map(figures));
        assert_eq!(row["rank"], 1 + others.clone().filter(|other| other[0] < time).count());
        let is_beaten = others.into_iter().any(|other| other[0] < time && other[1] <= price);
        assert_eq!(row["pareto"], !is_beaten, "{row}");
    }
    assert!(column(&table["rows"], "pareto").contains(&&json!(false)));
}

#[test]
fn a_collective_s_bus_bandwidth_can_be_ranked_by_and_expected() {
    let (workdir, figure) = (workdir(), "collectives.0.bus_bandwidth_bps");
    let expect = format!("--set 'expect=[{{ figure = \"traffic.moe.{figure}\", at_least = \"1Gbps\" }}]'");
    let flags = format!("--vary links.bandwidth=100Gbps,400Gbps --by {figure} {expect}");
    let (_, table) = sweep(&workdir, &format!("{flags} --fidelity flow --refine 2"), 0);
    assert_eq!(table["ranking"]["figure"], format!("network.traffic.0.{figure}"));
    assert_eq!(column(&table["rows"], "rank"), [2, 1]);
    let (_, table) = sweep(&workdir, &format!("{flags} --set expect.0.at_least=100Tbps"), 4);
    assert_eq!(column(&table["rows"], "unmet"), [&format!("traffic.moe.{figure}"); 2]);
}

#[test]
fn finalists_have_the_figures_of_lone_runs_in_both_tiers_and_are_run_once() {
    let workdir = workdir();
    let flags = format!("{GRID} --fidelity flow --refine 2 --refine-set traffic.moe.layers=1");
    let (lines, table) = sweep(&workdir, &flags, 0);
    assert_eq!(column(&table["rows"], "status"), ["estimated"; 6]);
    assert!(column(&table["rows"], ITERATION).iter().all(|cell| cell.is_null()));
    let said = lines.iter().position(|line| line["type"] == "finalists").unwrap();
    assert!(lines[said]["expected_core_s"].as_f64().unwrap() > 0.0);
    assert_eq!([&lines[..said], &lines[said..]].map(|some| of_type(some, "run_started").len()), [6, 4]);

    let (best, set) = (&table["rows"][5], "--set topology.parents.1=4 --set links.bandwidth=400Gbps");
    let time = |flags: &str, file| {
        network(&workdir, &format!("{set} {flags}"), file)["traffic"][0]["iteration_time_ps"].as_f64()
    };
    assert_eq!(best["rank"], 1);
    assert_eq!(best[format!("estimate.{ITERATION}")].as_f64(), time("--fidelity flow", "estimate.json"));
    let estimate = time("--set traffic.0.layers=1 --fidelity flow", "estimate.json").unwrap();
    let exact = time("--set traffic.0.layers=1 --sequential", "result.json").unwrap();
    let found = ["estimate", "packets", "error", ITERATION]
        .map(|name| best[format!("refined.{name}")].as_f64().unwrap());
    assert_eq!(found, [estimate, exact, estimate / exact - 1.0, exact]);
    assert_eq!(table["ranking"]["refinement"]["order_changed"], false);
    assert_eq!(
        column(&table["rows"], "refined.status").iter().filter(|status| **status == "done").count(),
        2
    );

    let (lines, again) = sweep(&workdir, &flags, 0);
    assert!(of_type(&lines, "run_started").is_empty());
    assert_eq!(again, table);
}

#[test]
fn a_search_that_is_stopped_among_its_finalists_goes_on_with_those() {
    let workdir = workdir();
    workdir.hold_back();
    let flags = format!("{GRID} --fidelity flow --refine 2 -- --pause-file pause_file");
    let mut session = start(&workdir, &flags);
    session.wait_for(|line| line["type"] == "finalists");
    session.wait_for(|line| line["type"] == "progress" && line["running"][0]["started"] == true);
    kill_process(Pid::from_child(&session.child), Signal::INT).unwrap();
    let (status, lines) = session.finish();
    let stopped = &of_type(&lines, "table")[0]["ranking"];
    assert_eq!((status, &stopped["refinement"]["order_changed"]), (Some(1), &Value::Null));
    assert!(stopped["findings"][0].as_str().unwrap().contains("none is named"));

    workdir.release();
    let (lines, table) = sweep(&workdir, &flags, 0);
    let started = of_type(&lines, "run_started");
    assert!(
        started.len() == 2
            && started.iter().all(|line| line["folder"].as_str().unwrap().starts_with("runs/"))
    );
    assert_eq!(column(&table["ranking"]["refinement"]["finalists"], "rank"), [1, 2]);
}

#[test]
fn on_hosts_a_search_has_the_ranking_of_one_machine() {
    let (flags, alone, dealt) = (format!("{GRID} --fidelity flow --refine 2"), workdir(), workdir());
    fs::write(dealt.path("hosts"), "one\ntwo\n").unwrap();
    let (lines, table) = sweep(&dealt, &format!("{flags} --hosts hosts --launch 'env HOST={{host}}'"), 0);
    assert!(of_type(&lines, "run_started").iter().all(|line| line["host"].is_number()));
    assert_eq!(table["ranking"], sweep(&alone, &flags, 0).1["ranking"]);
    assert!(!dealt.path("out/dealt").exists());
}

#[test]
fn estimates_name_no_winner_under_dcqcn_and_meet_no_expectation() {
    let workdir = workdir();
    let roce = "--set transport.kind=roce --set 'router={ kind = \"ethernet\", delay = \"100ns\" }'";
    let (_, table) = sweep(&workdir, &format!("{GRID} --fidelity flow {roce}"), 0);
    assert!(
        ["rank", "pareto"].iter().all(|name| column(&table["rows"], name).iter().all(|cell| cell.is_null()))
    );
    assert!(table["ranking"]["findings"][0].as_str().unwrap().starts_with("No winner"));

    let expect = "--set 'expect=[{ figure = \"traffic.moe.iteration_time_ps\", at_most = \"1s\" }]'";
    let (_, table) = sweep(&workdir, &format!("{GRID} --fidelity flow {expect}"), 4);
    assert_eq!(table["rows"][5]["rank"], 1);
    sweep(&workdir, &format!("{GRID} --fidelity flow {expect} --refine 1"), 0);
}

#[test]
fn a_diff_has_the_one_key_that_differs_and_the_figures_that_follow() {
    let workdir = workdir();
    for flags in ["--out a", "--out b --set traffic.moe.layers=1", "--out c --fidelity flow"] {
        assert!(command(&workdir, &format!("run design.toml {flags}")).output().unwrap().status.success());
    }
    let printed = |line| String::from_utf8(command(&workdir, line).output().unwrap().stdout).unwrap();
    let diff: Value = serde_json::from_str(&printed("diff a b --json")).unwrap();
    assert_eq!(diff["keys"], json!([{ "name": "traffic.0.layers", "old": 2, "new": 1, "change": -0.5 }]));
    assert_eq!(diff["figures"][0]["name"], ITERATION);
    assert!((-0.6..-0.4).contains(&diff["figures"][0]["change"].as_f64().unwrap()));
    assert_eq!(printed("diff a a"), "No key differs.\n\nNo figure differs.\n");
    let tiers = printed("diff a c");
    assert!(
        tiers.contains("about ") && tiers.contains("c is a flow estimate") && !tiers.contains("latency"),
        "{tiers}"
    );
    assert_eq!(command(&workdir, "diff a nothing").output().unwrap().status.code(), Some(2));
}

/// Expected to fail: the two keys are compared as they are written.
#[test]
#[should_panic(expected = "is not refused")]
fn a_key_that_is_varied_by_name_is_refused_to_finalists_by_position() {
    let line = "sweep design.toml --dry-run --vary traffic.moe.layers=1,2 --fidelity flow --refine 1 --refine-set traffic.0.layers=1";
    let status = command(&workdir(), line).output().unwrap().status;
    assert!(!status.success(), "it is not refused");
}
