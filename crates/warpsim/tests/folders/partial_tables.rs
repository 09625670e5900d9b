//! The tables that a run writes at `--until`.

use crate::desk::Desk;

const RECORDS: &str = "--set output.records=['messages']";

#[test]
fn tables_at_until_are_the_sequential_ones_and_give_way_to_later_ones() {
    let desk = Desk::new();
    let mut earlier = None;
    for (stop, until) in ["--until 10us", "--until 30us", ""].into_iter().enumerate() {
        desk.run(&format!("--sequential {RECORDS} {until} --out right{stop}"));
        let right = desk.files(&format!("right{stop}/tables"));
        for (out, flags) in
            ["--workers 2", "--hosts 3 --workers 3", "--workers 2 --store store"].iter().enumerate()
        {
            desk.run(&format!("{flags} {RECORDS} {until} --out out{out}"));
            assert!(desk.files(&format!("out{out}/tables")) == right, "{flags} {until}");
        }
        let messages = right[std::path::Path::new("messages.parquet")].len();
        assert!(earlier.replace(messages) < Some(messages));
    }
}

#[test]
fn verify_compares_the_tables_at_until() {
    let desk = Desk::new();
    desk.run("--workers 2 --until 10us --out early");
    desk.run("--workers 2 --until 20us --out out");
    assert!(desk.call("verify out").ends_with(0, "").stdout.contains("tables match"));
    desk.shell("cp early/tables/links.parquet out/tables");
    desk.call("verify out").ends_with(1, "links.parquet differs");
}

#[test]
fn a_users_own_table_outlives_those_at_until() {
    let desk = Desk::new();
    desk.run("--workers 2 --until 10us --out out");
    desk.write("out/tables/notes.txt", "mine");
    for until in ["--until 20us", ""] {
        desk.run(&format!("--workers 2 {until} --out out"));
        assert_eq!(desk.read("out/tables/notes.txt"), "mine");
    }
}

#[test]
fn a_draft_that_a_crash_has_left_does_not_keep_a_launcher_from_writing_the_tables_at_until() {
    let (desk, launch) = (Desk::new(), "--workers 1 --hosts hosts --launch env --out out");
    desk.write("hosts", "127.0.0.2");
    desk.run(&format!("{launch} --until 10us"));
    desk.write("out/.tables.0123456789abcdef.draft/links.parquet", "");
    desk.run(&format!("{launch} --until 20us"));
    desk.run("--sequential --until 20us --out right");
    assert!(desk.files("out/tables") == desk.files("right/tables"));
}

#[test]
fn a_run_that_knows_of_no_later_commit_leaves_a_later_partial_result_alone() {
    let desk = Desk::new();
    desk.run("--workers 1 --until 20us --out out");
    let later = (desk.read("out/partial.json"), desk.files("out/tables"));
    desk.shell("rm -r out/hosts");
    desk.call("run design.toml --workers 1 --until 10us --out out").ends_with(1, "a later time");
    assert!(later == (desk.read("out/partial.json"), desk.files("out/tables")));
}
