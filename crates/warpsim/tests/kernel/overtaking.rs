//! Handlers that do harm in states that only speculation leads to, and do so again and again.

use crate::program::Program;

const FAR_AHEAD: &str = "--workers 4 --optimism unbounded --delay-messages 1ms";

#[test]
fn a_handler_that_keeps_running_away_on_speculation_costs_only_a_few_restarts() {
    let race = Program::relay_race("--set bug=abort-when-overtaken --set laps=200");
    let run = race.run(FAR_AHEAD);
    assert_eq!(run.result(), race.run("--sequential").result());
    assert!(run.stderr.matches("ran away").count() <= 8, "{}", run.stderr);
}

#[test]
fn a_lock_that_a_speculative_panic_poisons_is_no_bug_of_the_design() {
    let race = Program::relay_race("--set bug=poison-when-overtaken");
    assert_eq!(race.run(FAR_AHEAD).result(), race.run("--sequential").result());
}

#[test]
fn a_panic_under_a_lock_that_name_takes_too_gets_its_diagnostic() {
    let race = Program::relay_race("--set bug=poison-for-name");
    let reference = race.run("--sequential");
    assert_eq!(reference.status, Some(3));
    for flags in ["--workers 1 --optimism none", "--workers 3", FAR_AHEAD] {
        let run = race.run(flags);
        assert_eq!(run.status, Some(3), "there is no diagnostic: {}", run.stderr);
        assert_eq!(run.json("diagnostic.json"), reference.json("diagnostic.json"));
    }
}

#[test]
fn so_does_one_under_a_lock_that_other_lps_take_as_they_start_or_finish() {
    for bug in ["poison-in-start", "poison-in-finish"] {
        let race = Program::relay_race(&format!("--set bug={bug} --set runners=32 --set laps=40"));
        let reference = race.run("--sequential");
        assert_eq!(reference.status, Some(3));
        for flags in ["--workers 1", "--workers 3", FAR_AHEAD] {
            let run = race.run(flags);
            assert_eq!(run.status, Some(3), "there is no diagnostic: {}", run.stderr);
            assert_eq!(run.json("diagnostic.json"), reference.json("diagnostic.json"));
        }
    }
}
