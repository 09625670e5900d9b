//! `run --overwrite` replaces another scenario's run, and nothing of the user's.

use std::path::PathBuf;

use crate::desk::Desk;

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
