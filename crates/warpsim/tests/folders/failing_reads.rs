//! Each read of a file, or look for one, fails in turn. That is never taken to mean that the file is not there.

use crate::desk::{Desk, Finished};
use crate::failing_writes::{call_with_fault, desk};

/// Ends the list of traffic. Only a run's warning tells of this overload, since the stream goes first in it.
const BESIDE_AN_INCAST: &str = r#"0.4, class = 1, endpoints = { list = [0, 7] } },
    { kind = "incast", to = [7], duration = "50us", size = "4KiB", load = 0.45, endpoints = { first = 5, count = 3 } }]"#;

/// Gives a command once for each such call that it makes, after `reset`.
fn with_each_fault(
    desk: &Desk,
    (reset, arguments): (&str, &str),
    fault: (&str, &str),
    check: impl Fn(Finished),
) {
    let call = |turn| {
        desk.shell(reset);
        call_with_fault(desk, arguments, fault, turn)
    };
    assert!((1..).map_while(call).map(check).count() > 0, "it makes no such call as {fault:?}");
}

#[test]
fn a_sweep_that_ends_well_has_every_runs_figures_in_its_table() {
    let (desk, sweep) = (desk(), "sweep design.toml --seeds 1 --workers 1 --out out");
    desk.call(sweep).ends_with(0, "");
    let table = desk.read("out/results.csv");
    for fault in [("read", "out/runs/"), ("stat", "/result.json")] {
        with_each_fault(&desk, ("", sweep), fault, |finished| {
            assert!(finished.status != Some(0) || desk.read("out/results.csv") == table, "{fault:?}");
        });
    }
}

#[test]
fn a_search_takes_no_overload_for_a_load_that_is_carried_and_leaves_no_run_out() {
    let (desk, search) = (desk(), "saturate design.toml --workers 1 --out out --messages 50");
    desk.write("design.toml", &desk.read("design.toml").replace("0.4 }]", BESIDE_AN_INCAST));
    desk.call(search).ends_with(0, "");
    let files = || ["out/saturation.json", "out/results.csv"].map(|name| desk.read(name));
    let (sound, answer) = (files(), desk.json("out/saturation.json"));
    let heaviest = answer["curve"].as_array().unwrap().last().unwrap();
    assert!(heaviest["saturated"] == true && heaviest["stopped_at_ps"].is_null(), "{heaviest}");
    let folder = format!("out/{}", heaviest["folder"].as_str().unwrap());
    for (reset, file) in
        [(format!("rm -r {folder}"), format!("{folder}/result.json")), (String::new(), "/run.json".into())]
    {
        with_each_fault(&desk, (&reset, search), ("read", &file), |finished| {
            assert!(finished.status != Some(0) || files() == sound, "{file}");
        });
    }
}

#[test]
fn a_report_that_is_drawn_lacks_nothing() {
    let desk = desk();
    desk.run("--sequential --out out");
    desk.call("report out").ends_with(0, "");
    let page = desk.read("out/report.html");
    for fault in [("stat", "out/"), ("read", "summary.txt")] {
        with_each_fault(&desk, ("", "report out"), fault, |finished| {
            assert!(finished.status != Some(0) || desk.read("out/report.html") == page, "{fault:?}");
        });
    }
}

#[test]
fn a_folder_is_not_marked_as_removed_for_a_look_that_fails() {
    let (desk, run) = (desk(), "run design.toml --workers 1 --out out --until 20us");
    with_each_fault(&desk, ("rm -rf out", run), ("stat", "hosts/0/.lock"), |finished| {
        finished.ends_with(0, "");
        assert_eq!(desk.run("--workers 1 --out out --until 10us").times("commit"), [20]);
    });
}

#[test]
fn a_failed_read_does_not_put_the_runs_own_file_in_the_way() {
    let (desk, run) = (desk(), "run design.toml --sequential --out out");
    for name in ["out/tables", "out/warpsim-receipts"] {
        with_each_fault(&desk, ("", run), ("stat", name), |finished| {
            assert!(!finished.stderr.contains("move that file"), "{}", finished.stderr);
        });
    }
}

#[test]
fn a_failed_look_does_not_make_a_folder_count_as_no_folder() {
    let (desk, run) = (desk(), "run design.toml --sequential --keep-checkpoints --until 1us --out out");
    desk.call(run).ends_with(0, "");
    with_each_fault(&desk, ("", run), ("stat", "out"), |finished| {
        assert!(matches!(finished.status, Some(0 | 1)), "{}", finished.stderr);
        assert!(!finished.stderr.contains("File exists"), "{}", finished.stderr);
    });
}

#[test]
fn a_log_of_the_users_is_not_written_over_for_a_read_that_fails() {
    let (desk, sweep) = (desk(), "sweep design.toml --seeds 1 --workers 1 --out out");
    desk.call(sweep).ends_with(0, "");
    let reset = "cd out/runs/*; rm -f result.json; echo mine > log.txt";
    with_each_fault(&desk, (reset, sweep), ("read", "log.txt"), |_| {
        desk.shell("grep -q mine out/runs/*/log.txt");
    });
}
