//! A run that is over in milliseconds starts no host, unless it is asked to.

use serde_json::Value;

use crate::desk::Desk;

const OUTPUTS: [&str; 4] =
    ["result.json", "summary.txt", "tables/links.parquet", "tables/time_series.parquet"];

#[test]
fn a_tiny_run_starts_no_host_and_has_the_files_of_one_that_does() {
    let desk = Desk::new();
    desk.run("--out tiny");
    desk.run("--out usual --workers 2");
    assert!(!desk.path("tiny/hosts").exists());
    assert_eq!(desk.json("usual/run.json")["workers"], 2);
    let (tiny, usual) = (desk.files("tiny"), desk.files("usual"));
    assert!(OUTPUTS.map(std::path::Path::new).iter().all(|&file| tiny[file] == usual[file]));
    desk.call("verify tiny").ends_with(0, "");
}

#[test]
fn a_sweeps_tiny_runs_start_hosts_only_if_their_workers_are_named() {
    let desk = Desk::new();
    for (out, flags, has_hosts) in [("tiny", "", false), ("usual", "--workers-per-run 1", true)] {
        desk.call(&format!("sweep design.toml --seeds 1 --workers 1 --out {out} {flags}")).ends_with(0, "");
        assert_eq!(desk.files(out).keys().any(|file| file.iter().any(|step| step == "hosts")), has_hosts);
    }
}

#[test]
fn a_tiny_run_goes_on_from_a_checkpoint_that_its_folder_has() {
    let desk = Desk::new();
    desk.run("--out out --until 5us");
    assert_eq!(desk.run("--out out").times("resumed"), [5]);
}

/// The forecast does not count the greetings of a network that waits for a timeout.
#[test]
fn a_run_that_is_far_longer_than_its_forecast_is_left_to_a_host_which_takes_checkpoints() {
    let desk = Desk::new();
    let scenario = "design.toml --json --set hello={every='1us',dead_after=3,send_all=true} \
         --set transport.retransmit_after=100s --set faults=[{kind='link-down',at='0us',endpoint=0}]";
    let forecast = desk.call(&format!("check {scenario}")).ends_with(0, "").stdout;
    let forecast: Value = serde_json::from_str(forecast.lines().last().unwrap()).unwrap();
    assert!(forecast["expected_events"].as_u64().unwrap() < 100_000, "the run is not forecast to be tiny");
    let run = desk.start(&format!("run {scenario} --out out"));
    run.await_line("started");
    desk.shell(&format!("kill -USR1 {}", run.child.id()));
    let run = run.finish().ends_with(1, "");
    assert!(!run.times("commit").is_empty() && desk.path("out/hosts").exists(), "{}", run.stdout);
}
