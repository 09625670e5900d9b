//! `--check-handlers` names a call that reads anything from outside its LP, even if no other call does.

use crate::habits::assert_named;
use crate::program::{Finished, Program};

const FLAGS: [&str; 2] = ["flag-in-model", "flag-in-static"];
/// LP 0 raises the flag once, ten ticks before LP 49 reads it.
const EARLIER: &str = "[0,70,70]";
const IN_A_NEW_PROCESS: &str = "does something else in a new process";

fn check(source: &str, reader: &str, raised: &str) -> Finished {
    Program::clocks(&format!("--set source={source} --set reader={reader} --set raised={raised}"))
        .run("--check-handlers --handler-limit 2s")
}

#[test]
fn a_flag_that_nothing_reads_passes_the_check() {
    check("flag-in-static", "nobody", EARLIER).result();
}

#[test]
fn a_flag_that_only_one_event_reads_is_named() {
    // It is raised earlier, later or all the time by another LP, and earlier or later by the reader itself.
    for raised in [EARLIER, "[0,99,99]", "[48,0,100]", "[49,70,70]", "[49,99,99]"] {
        for source in FLAGS {
            assert_named(&check(source, "handler", raised), &["LP 49", "outside its LP"]);
        }
    }
}

#[test]
fn so_is_one_that_the_reader_raises_before_and_after() {
    assert_named(&check("flag-in-static", "handler", "[49,0,100]"), &["LP 49", "outside its LP"]);
}

#[test]
fn so_is_one_that_is_lowered_again() {
    for raised in ["[0,85,95]", "[0,70,70]", "[48,60,75]"] {
        assert_named(&check("passing-flag", "handler", raised), &["LP 49", "outside its LP"]);
    }
}

#[test]
fn so_is_one_that_is_kept_lowered_around_the_reading() {
    assert_named(&check("renewed-flag", "handler", "[0,85,95]"), &["LP 49", "outside its LP"]);
}

#[test]
fn so_is_one_that_only_tally_reads() {
    assert_named(&check("flag-in-static", "tally", EARLIER), &["LP 49", "`tally`", IN_A_NEW_PROCESS]);
}

#[test]
fn so_is_one_that_makes_an_event_fail_or_that_it_waits_for() {
    for reader in ["failing-handler", "waiting-handler"] {
        assert_named(&check("flag-in-static", reader, EARLIER), &["LP 49", IN_A_NEW_PROCESS]);
    }
}

#[test]
fn the_order_of_a_hash_map_in_a_static_is_named() {
    for (reader, name) in [
        ("handler", "the handler or `tally`"),
        ("tally", "the handler or `tally`"),
        ("seed", "`build`"),
        ("start", "`start`"),
        ("finish", "`finish`"),
        ("conclude", "`conclude`"),
    ] {
        let words = format!("{name} {IN_A_NEW_PROCESS}");
        assert_named(&check("order-in-static", reader, EARLIER), &[&words, "hash map"]);
    }
}

#[test]
fn a_call_that_goes_by_the_environment_is_named() {
    for reader in ["start", "handler", "finish"] {
        assert_named(&check("environment", reader, EARLIER), &["LP 49", IN_A_NEW_PROCESS, "environment"]);
    }
}

#[test]
fn a_check_shows_its_progress_long_before_a_plain_run_would() {
    let run = Program::phold("lps=100 end=20us").run("--check-handlers");
    let first = run.lines.iter().find(|line| line["type"] == "progress").expect("it showed no progress");
    assert!(first["events"].as_u64() < Some(10_000), "{first}");
}
