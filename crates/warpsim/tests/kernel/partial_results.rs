//! `--until` leaves `partial.json`, and `warpsim report` draws a run that is not over.

use std::fs::File;
use std::process::Command;

use parquet::file::reader::SerializedFileReader;
use parquet::record::RowAccessor;
use serde_json::Value;

use crate::program::{Finished, Program};

fn example(name: &str) -> Program {
    Program::warpsim(format!("../../examples/{name}.toml").as_ref())
}

/// What the report's page is drawn from, for the one run that it shows.
fn reported(run: &Finished) -> Value {
    let done = Command::new(env!("CARGO_BIN_EXE_warpsim")).arg("report").arg(run.folder()).output().unwrap();
    assert!(done.status.success(), "{}", String::from_utf8_lossy(&done.stderr));
    let page = String::from_utf8(run.file("report.html").unwrap()).unwrap();
    let study = page.split_once(r#"id="study""#).unwrap().1.split_once('>').unwrap().1;
    serde_json::from_str::<Value>(study.split_once("</script>").unwrap().0).unwrap()["runs"][0].take()
}

#[test]
fn a_partial_result_is_the_sequential_runs_however_the_run_got_there() {
    for program in [example("failing-link"), Program::phold("lps=1000 end=100us")] {
        let expected = program.run("--sequential --until 55us");
        assert_eq!(expected.json("partial.json")["digest"], expected.lines.last().unwrap()["digest"]);
        let resumed = program.run_after(program.run("--workers 2 --until 20us"), "--workers 3 --until 55us");
        for run in [program.run("--workers 4 --optimism unbounded --until 55us"), resumed] {
            assert!(run.file("partial.json") == expected.file("partial.json"), "{}", run.stderr);
        }
    }
}

#[test]
fn what_is_under_way_in_a_partial_result_has_not_failed() {
    // The torus is saturated, so its buffers are full and wait for each other.
    let network = &example("torus").run("--sequential --until 30us").json("partial.json")["network"];
    let count = |key: &str| network["messages"][key].as_u64().unwrap();
    assert_eq!((&network["outcome"], &network["deadlocked"]), (&"partial".into(), &false.into()));
    assert!(
        count("failed") == 0
            && count("pending") > 0
            && count("pending") == count("sent") - count("delivered")
    );
    assert_eq!(network["packets"]["stuck"], 0);
}

#[test]
fn a_partial_result_has_the_rates_of_a_window_that_ends_with_it() {
    let torus = example("torus");
    let partial = reported(&torus.run("--workers 2 --until 30us"));
    let run = torus.run("--workers 2 --set output.measure.to=30us --set output.records=['messages']");
    let whole = reported(&run);
    let figures = [&partial, &whole].map(|page| &page["result"]["network"]);
    assert_eq!(figures[0]["measuring_window_ps"], figures[1]["measuring_window_ps"]);
    // It lacks just the beginnings of the packets that are still arriving. Each is a message, and takes 43.52 ns.
    let messages = File::open(run.folder().join("tables/messages.parquet")).unwrap();
    let delivered =
        SerializedFileReader::new(messages).unwrap().into_iter().map(|row| row.unwrap().get_long(5).unwrap());
    let begun: i64 =
        delivered.filter(|&time| time >= 30_000_000).map(|time| (30_043_520 - time).max(0)).sum();
    let [so_far, all] = figures.map(|network| network["accepted_load"].as_f64().unwrap());
    assert!(
        (so_far + begun as f64 / (64.0 * 20e6) - all).abs() < 1e-12,
        "{so_far} and {begun} ps are not {all}"
    );
    assert_eq!(partial["network"]["links"]["spreads"], whole["network"]["links"]["spreads"]);
    assert!(!whole["network"]["links"]["spreads"].is_null());
}

#[test]
fn a_verdict_takes_the_partial_results_place() {
    for (name, status) in [("failing-link", 0), ("protocol-bug", 3)] {
        let begun = example(name).run("--workers 2 --until 10us");
        assert!(begun.file("partial.json").is_some());
        let over = example(name).run_after(begun, "--workers 2");
        assert_eq!((over.status, over.file("partial.json")), (Some(status), None));
        assert!(reported(&over)["result"]["until_ps"].is_null());
    }
}

#[test]
fn the_report_draws_a_run_that_was_killed_from_its_last_commit() {
    let program = example("failing-link");
    let records = "--set output.records=['messages']";
    let mut running =
        program.start(&format!("--workers 2 --checkpoint-every 20ms --delay-messages 6ms {records}"));
    while running.wait_for("commit")["time_ps"].as_u64() < Some(5_000_000) {}
    running.child.kill().unwrap();
    let drawn = reported(&running.finish());
    let until = &drawn["result"]["until_ps"];
    assert!(until.as_u64() >= Some(5_000_000) && !drawn["network"].is_null(), "{}", drawn["obstacle"]);
    let expected = program.run(&format!("--sequential --until {until}ps {records}"));
    assert_eq!(drawn["result"], expected.json("partial.json"));
}

#[test]
fn a_model_that_cannot_be_finished_early_still_reaches_until() {
    for flags in ["--sequential", "--workers 2"] {
        let run = Program::relay_race("--set bug=panic-in-finish").run(&format!("{flags} --until 100ns"));
        assert_eq!(
            (run.status, run.file("partial.json"), run.file("diagnostic.json")),
            (Some(0), None, None)
        );
        assert!(run.stderr.contains("`finish` panicked"), "{}", run.stderr);
    }
}
