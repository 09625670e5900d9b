//! What warpsim 0.1.0, 0.2.0 and 0.3.0 have stored opens whole. `fixtures/stored-by-*` hold their files, and must never be renewed.

use std::collections::BTreeMap;

use serde_json::{Value, json};

use crate::desk::{Desk, Finished};
use crate::failing_writes::{self, call_with_fault};

const STORED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/stored-by");
const SWEEP: &str = "sweep design.toml --vary traffic.0.load=0.2 --workers 1 --out sweep";

fn desk() -> Desk {
    desk_of("0.1.0")
}

fn desk_of(release: &str) -> Desk {
    let desk = Desk::new();
    desk.shell(&format!("cp -r '{STORED}-{release}'/* ."));
    desk
}

/// Gives a command, which must leave its folder as it is.
#[track_caller]
fn look(desk: &Desk, command: &str, out: &str) -> Finished {
    let before = desk.files(out);
    let finished = desk.call(&format!("{command} --workers 1 --out {out}"));
    assert!(desk.files(out) == before, "{command} has changed {out}");
    finished
}

fn rows(desk: &Desk, file: &str) -> Vec<BTreeMap<String, String>> {
    csv::Reader::from_path(desk.path(file)).unwrap().deserialize().map(Result::unwrap).collect()
}

#[test]
fn a_result_of_an_earlier_release_is_already_finished_and_stays_untouched() {
    let desk = desk();
    desk.write("hosts.txt", "127.0.0.1\n");
    let before = desk.files("run");
    for command in
        ["run design.toml", "run design.toml --hosts 2", "host design.toml --hosts hosts.txt --index 0"]
    {
        let again = desk.call(&format!("{command} --json --out run")).ends_with(0, "Another release");
        let done: Value = serde_json::from_str(&again.stdout).unwrap();
        assert_eq!(done["digest"], desk.json("run/result.json")["digest"]);
        assert_eq!([&done["already_finished"], &done["model_version"]], [&json!(true), &Value::Null]);
    }
    for flags in ["--set seed=2", "--sequential"] {
        let refusal = desk.call(&format!("run design.toml --out run {flags}")).ends_with(2, "another folder");
        assert!(!refusal.stderr.contains("remove"), "{}", refusal.stderr);
    }
    assert!(desk.files("run") == before);
}

#[test]
fn the_checkpoints_of_an_earlier_release_stay_untouched() {
    let desk = desk();
    let before = desk.files("stopped");
    desk.call("run design.toml --out stopped").ends_with(2, "another folder");
    assert_eq!(desk.run("--from stopped --workers 1 --out what-if").times("branched"), [0]);
    assert!(desk.files("stopped") == before);
}

#[test]
fn a_sweep_of_an_earlier_release_keeps_every_cell_of_its_tables() {
    let desk = desk();
    let tables = || ["sweep/results.csv", "sweep/summary.csv"].map(|file| rows(&desk, file)).concat();
    let (before, runs) = (tables(), desk.files("sweep/runs"));
    desk.call(&format!("{SWEEP} --seeds 2")).ends_with(0, "Another release of warpsim made this sweep");
    assert_eq!(tables().len(), before.len());
    for (old, new) in before.iter().zip(tables()) {
        old.iter().for_each(|(column, cell)| assert_eq!(new.get(column), Some(cell), "{column}"));
    }
    assert!(desk.files("sweep/runs") == runs);
}

#[test]
fn a_sweep_of_an_earlier_release_opens_however_its_values_are_spelt() {
    look(&desk(), "sweep design.toml --vary traffic.0.load=0.20 --seeds 2", "sweep")
        .ends_with(0, "Another release of warpsim made this sweep");
}

/// Of the search's runs, the fixture has only one.
#[test]
fn a_search_of_an_earlier_release_gives_its_stored_answer_and_stays_untouched() {
    const SEARCH: &str = "saturate design.toml --messages 16 --workers 1 --out search";
    let desk = desk();
    let before = desk.files("search");
    let again = desk.call(SEARCH).ends_with(0, "Another release");
    assert!(again.stdout.contains("about 0.668: 0.664 was carried, and 0.672 was not"), "{}", again.stdout);
    let again = desk.call(&format!("{SEARCH} --json")).ends_with(0, "Another release");
    let answer: Value = serde_json::from_str(&again.stdout).unwrap();
    assert_eq!(answer["type"], "saturation");
    assert_eq!(answer["curve"], desk.json("search/saturation.json")["curve"]);
    desk.call(&format!("{SEARCH} --set seed=2")).ends_with(2, "another folder");
    assert!(desk.files("search") == before);
}

#[test]
fn a_sweep_from_before_there_were_receipts_is_refused_for_that_and_can_be_reported_on() {
    let desk = desk();
    desk.shell("rm -r sweep/warpsim-receipts sweep/runs/*/warpsim-receipts");
    let before = desk.files("sweep");
    desk.call(&format!("{SWEEP} --seeds 2")).ends_with(2, "older than warpsim 0.1.0");
    assert!(desk.files("sweep") == before);
    desk.call("report sweep").ends_with(0, "");
}

#[test]
fn a_stripped_copy_of_the_program_goes_on_with_its_run() {
    let desk = Desk::new();
    desk.shell(&format!("strip -o stripped '{}'", crate::desk::WARPSIM));
    desk.run("--workers 1 --until 5us --out out");
    let stripped = std::process::Command::new(desk.path("stripped"));
    let run = desk.spawn(stripped, "run design.toml --json --workers 1 --out out").finish().ends_with(0, "");
    assert_eq!(run.times("resumed"), [5]);
    desk.call("verify out").ends_with(0, "");
}

#[test]
fn all_that_the_last_release_stored_opens_and_stays_untouched() {
    let desk = desk_of("0.2.0");
    for (command, out, words) in [
        ("run design.toml", "run", "run/result.json"),
        ("sweep design.toml --vary traffic.0.load=0.2 --seeds 2", "sweep", "2 of them finished before"),
        ("saturate design.toml --messages 400", "search", "0.734 was carried, and 0.742 was not"),
        ("saturate service.toml", "service", "about 2490 requests"),
    ] {
        let opened = look(&desk, command, out).ends_with(0, "Another release");
        assert!(opened.stdout.contains(words), "{}", opened.stdout);
        look(&desk, &format!("{command} --set router.delay=90ns"), out).ends_with(2, "another folder");
    }
    desk.call("report run sweep").ends_with(0, "");
}

#[test]
fn a_stored_search_does_not_answer_one_of_another_length() {
    let desk = desk_of("0.2.0");
    for messages in [100, 1600] {
        look(&desk, &format!("saturate design.toml --messages {messages}"), "search")
            .ends_with(2, "another search");
        look(&desk, &format!("saturate service.toml --messages {messages}"), "service")
            .ends_with(2, "another search");
    }
}

/// One trace has a byte order mark, which 0.1.0 kept. The other has times with no unit, which are now refused.
#[test]
fn stored_runs_open_though_their_files_are_now_read_otherwise_or_refused() {
    for (command, out) in [("run traces.toml", "traces-run"), ("sweep traces.toml --seeds 2", "traces-sweep")]
    {
        let desk = desk();
        desk.call("check traces.toml").ends_with(2, "time_unit");
        look(&desk, command, out).ends_with(0, "Another release");
        look(&desk, &format!("{command} --set traffic.1.time_unit=ps"), out).ends_with(2, "another folder");
        desk.shell("echo 0,1,2,64 >>marked.csv");
        look(&desk, command, out).ends_with(2, "");
    }
}

#[test]
fn overwriting_spares_a_launched_run_of_an_earlier_release_that_may_be_going_on() {
    // The first is all that 0.1.0 leaves, and 0.2.0 leaves the second empty.
    for sign in ["stopped/launcher/secret", "stopped/launcher/launched"] {
        let desk = desk();
        desk.write(sign, "");
        desk.write("stopped/.lock", "");
        look(&desk, "run design.toml --overwrite", "stopped").ends_with(2, "may still be at work");
        desk.shell(&format!("rm {sign}"));
        desk.run("--workers 1 --overwrite --out stopped");
    }
}

#[test]
fn a_host_that_kept_no_files_of_an_earlier_releases_run_says_where_they_are() {
    let desk = desk_of("0.2.0");
    desk.write("hosts.txt", "127.0.0.1\n127.0.0.2\n");
    let build = desk.json("run/job.json")["build"].take();
    let store = format!("bare/hosts/1/{}-{}", "0".repeat(32), build.as_str().unwrap());
    desk.shell(&format!("mkdir -p {store}; cp run/job.json bare"));
    // As 0.2.0 wrote it: the keepers, the fetchers, the tables, the other files, and the tables' size.
    let (none, files) = (Vec::<u32>::new(), vec![("result.json", desk.read("run/result.json"))]);
    let note = postcard::to_stdvec(&(vec![0u32], &none, &none, files, 0u64)).unwrap();
    let note = [&blake3::hash(&note).as_bytes()[..], &note].concat();
    std::fs::write(desk.path(&store).join("completion"), note).unwrap();
    let shown =
        look(&desk, "host design.toml --hosts hosts.txt --index 1", "bare").ends_with(0, "Another release");
    assert!(shown.stdout.contains("on host 0 (127.0.0.1)"), "{}", shown.stdout);
}

/// This release refuses `traces.toml`, so no job of its own can be compared with that run's.
#[test]
fn a_stored_result_opens_again_after_an_overwrite_was_killed_at_any_rename() {
    let desk = failing_writes::desk();
    desk.shell(&format!("cp -r '{STORED}-0.1.0'/* ."));
    for (scenario, stored) in [("design.toml", "run"), ("traces.toml", "traces-run")] {
        for turn in 1.. {
            desk.shell(&format!("rm -rf out; cp -r {stored} out"));
            let overwrite = "run design.toml --sequential --overwrite --out out";
            call_with_fault(&desk, overwrite, ("crash", ""), turn).expect("it has yet to name its result");
            if desk.path("out/result.json").exists() {
                assert!(turn > 5);
                break;
            }
            desk.call(&format!("run {scenario} --workers 1 --out out")).ends_with(0, "Another release");
            desk.shell(&format!("diff -r --exclude=.lock {stored} out"));
        }
    }
}

#[test]
fn a_sweep_of_an_earlier_release_neither_gains_nor_loses_a_row() {
    for desk in ["0.1.0", "0.2.0"].map(desk_of) {
        for _table_is_moved in 0..2 {
            for varied in [
                "traffic.0.load=0.2 --seeds 1",
                "traffic.0.load=0.2 --seeds 3",
                "traffic.0.load=0.3 --seeds 2",
                "traffic.0.load=0.2 --seeds 2 --vary routing.kind=minimal,spray",
            ] {
                look(&desk, &format!("sweep design.toml --vary {varied}"), "sweep")
                    .ends_with(2, "another release");
            }
            look(&desk, "sweep design.toml --vary traffic.0.load=0.2 --seeds 2", "sweep")
                .ends_with(0, "Another release");
            desk.shell("rm -f sweep/results.csv");
        }
    }
}

#[test]
fn a_stored_sweep_opens_with_its_own_rows_whatever_became_of_its_runs() {
    let desk = desk_of("0.2.0");
    for (command, out, status) in [
        ("sweep design.toml --vary traffic.0.load=0.2", "unseeded-sweep", 0),
        ("sweep bug.toml --seeds 1", "bug-sweep", 3),
    ] {
        let opened = look(&desk, &format!("{command} --json"), out).ends_with(status, "Another release");
        let shown = &crate::desk::lines_of("table", &opened.stdout)[0]["rows"][0];
        let stored = rows(&desk, &format!("{out}/results.csv")).remove(0);
        assert_eq!([&shown["folder"], &shown["status"]], [&stored["folder"], &stored["status"]]);
        assert!(status == 0 || shown["model_version"] == 29, "{shown}");
    }
    look(&desk, "sweep unmatched.toml --seeds 1", "unmatched-sweep").ends_with(2, "another release");

    desk.shell("rm sweep/results.csv $(ls sweep/runs/*/result.json | head -1)");
    look(&desk, "sweep design.toml --vary traffic.0.load=0.2 --seeds 2", "sweep")
        .ends_with(1, "did not finish 1 of the 2");
}

#[test]
fn a_search_that_an_earlier_release_did_not_finish_stays_untouched() {
    let desk = desk_of("0.2.0");
    desk.shell("rm search/saturation.json");
    look(&desk, "saturate design.toml --messages 400", "search").ends_with(2, "another release");
}

const ESTIMATES: &str = "sweep design.toml --vary router.delay=50ns,100ns";
const FINALISTS: &str = "sweep design.toml --vary topology.endpoints_per_router=0,2,3,9 --fidelity flow \
    --skip-invalid --where inventory.links.endpoint<10 --refine 1 --refine-set traffic.0.messages=5";

#[test]
fn stored_estimates_and_finalists_open_with_the_figures_that_they_had() {
    let desk = desk_of("0.3.0");
    look(&desk, "run design.toml", "run").ends_with(0, "Another release");
    for (command, out) in [(&*format!("{ESTIMATES} --fidelity flow"), "estimates"), (FINALISTS, "finalists")]
    {
        look(&desk, command, out).ends_with(0, "Another release");
        let opened = look(&desk, &format!("{command} --json"), out).ends_with(0, "Another release");
        let shown = crate::desk::lines_of("table", &opened.stdout)[0]["rows"].clone();
        let stored = rows(&desk, &format!("{out}/results.csv"));
        assert_eq!(shown.as_array().unwrap().len(), stored.len());
        for (shown, stored) in shown.as_array().unwrap().iter().zip(stored) {
            for (column, cell) in stored.iter().filter(|(_, cell)| !cell.is_empty()) {
                let is_same = match &shown[column] {
                    Value::Number(number) => cell
                        .parse()
                        .is_ok_and(|it: f64| (it - number.as_f64().unwrap()).abs() <= it.abs() * 1e-12),
                    Value::String(text) => text == cell,
                    other => other.to_string().eq_ignore_ascii_case(cell),
                };
                assert!(is_same, "{out}: {column} was {cell}, and is {}", shown[column]);
            }
        }
    }
}

#[test]
fn stored_estimates_and_finalists_answer_no_other_command() {
    let desk = desk_of("0.3.0");
    for flags in ["", "--fidelity flow --refine 1", "--fidelity flow --where inventory.links.endpoint>4"] {
        look(&desk, &format!("{ESTIMATES} {flags}"), "estimates").ends_with(2, "");
    }
    for (given, other) in [
        ("--refine 1", "--refine 2"),
        ("--refine 1", "--refine 1 --by routers"),
        ("--refine 1", "--refine 1 --where inventory.links.endpoint<5"),
        ("messages=5", "messages=6"),
        ("<10", "<20"),
        ("3,9", "3,9,10"),
    ] {
        look(&desk, &FINALISTS.replace(given, other), "finalists").ends_with(2, "another release");
    }
    look(&desk, &FINALISTS.replace("--skip-invalid", ""), "finalists").ends_with(2, "endpoints_per_router");
}

#[test]
fn a_single_estimate_of_an_earlier_release_opens_with_its_own_command_only() {
    let desk = desk_of("0.3.0");
    desk.shell("cp -r estimates/estimates/100ns-* single");
    look(&desk, "run design.toml --fidelity flow", "single").ends_with(0, "Another release");
    look(&desk, "run design.toml --fidelity flow --set seed=9", "single").ends_with(2, "");
}

#[test]
fn a_stored_sweep_opens_in_whatever_order_it_lists_what_it_left_out() {
    let desk = desk_of("0.3.0");
    // The filtered value comes first, and the invalid one is still listed first.
    look(&desk, &FINALISTS.replace("0,2,3,9", "9,2,3,0"), "finalists").ends_with(0, "Another release");
}
