//! Promises 3 and 4: real bugs halt a run, speculative ones are silent, and keep-alives don't prolong it.

use std::process::Command;

use crate::program::{Program, Running};

#[test]
fn a_real_bug_halts_the_run_with_the_sequential_diagnostic() {
    for (bug, lp, reason) in
        [("second-baton", "runner 2", "came twice"), ("panic", "runner 1", "out of bounds")]
    {
        let race = Program::relay_race(&format!("--set bug={bug}"));
        let expected = race.run("--sequential");
        assert_eq!(expected.json("diagnostic.json")["lp"], lp);
        assert!(expected.stderr.contains(lp) && expected.stderr.contains(reason), "{}", expected.stderr);
        for flags in ["--sequential", "--workers 1", "--workers 8 --optimism unbounded --delay-messages 1ms"]
        {
            let run = race.run(flags);
            assert_eq!((run.status, run.file("result.json")), (Some(3), None));
            assert_eq!(run.file("diagnostic.json"), expected.file("diagnostic.json"));
            assert_eq!(run.stderr, expected.stderr);
        }
    }
}

#[test]
fn a_panic_after_the_last_real_event_is_suspended_and_prints_nothing() {
    let race = Program::relay_race("--set bug=panic-after-the-race");
    let run = race.run("--workers 4 --optimism unbounded --delay-messages 1ms --memory 1MiB");
    assert_eq!(run.result(), race.run("--sequential").result());
    assert!(run.count("suspensions") > 0);
    assert_eq!(run.stderr, "");
}

#[test]
fn keep_alives_stop_at_the_last_real_event() {
    let result = Program::relay_race("").run("--workers 3").json("result.json");
    assert_eq!(result["end_time_ps"], 400_000);
    assert_eq!(result["events"]["real"], 40);
    assert_eq!(result["events"]["maintenance"], 8 * (400 / 3));
}

#[test]
fn the_check_mode_names_a_handler_that_is_not_deterministic() {
    Program::relay_race("").run("--check-handlers").result();
    let run = Program::relay_race("--set bug=global-variable").run("--check-handlers");
    assert_eq!(run.status, Some(1));
    assert!(
        ["runner 1", "Baton", "deterministic"].iter().all(|word| run.stderr.contains(word)),
        "{}",
        run.stderr
    );
}

/// Each checkpoint undoes speculation. So now and then the router fails in a quantum whose endpoints must first go back,
/// and still have earlier events to run.
#[test]
fn a_run_halts_at_a_routers_bug_however_checkpoints_cut_its_speculation() {
    let program = Program::warpsim("../../faults/loads/uneven.toml".as_ref());
    let bug = r#"--set seed=0 --set faults.0={kind="duplicate-credit",at="200us",router=5}"#;
    let expected = program.run(&format!("{bug} --sequential")).json("diagnostic.json");
    let flags = format!("{bug} --hosts 5 --workers 6");
    let shortly_before = expected["time_ps"].as_u64().unwrap() / 1_000_000 - 14;
    let beginning = program.run(&format!("{flags} --until {shortly_before}us"));
    assert_eq!(beginning.status, Some(0), "{}", beginning.stderr);
    for _ in 0..40 {
        let (command, out) =
            program.command(&format!("{flags} --optimism 10us --delay-messages 2ms --checkpoint-every 20ms"));
        let copied = Command::new("cp").arg("-aT").args([beginning.folder(), out.path()]).status();
        assert!(copied.unwrap().success());
        let run = Running::new((command, out)).finish();
        assert_eq!((run.status, &run.json("diagnostic.json")), (Some(3), &expected));
    }
}
