//! Random ways to run a scenario. Each must leave the very files that the sequential run does.

use serde_json::json;

use crate::dice::Dice;
use crate::trial::{Run, Trial};

pub const LONE_PACKETS: &str = "lone packets";

/// Returns whether it has checked the handlers too.
pub fn compare(trial: &Trial, reference: &Run) -> bool {
    let dice = &mut Dice::new(trial.seed, "execution");
    if dice.chance(0.3) {
        stop_part_way(dice, trial, reference);
    }
    if dice.chance(0.15) {
        trial.run_and_crash("parallel", &format!("{} --checkpoint-every 2ms", parallel_flags(dice)));
    }
    let checkpoints = dice.maybe(0.4, |dice| format!("--checkpoint-every {}ms", dice.number(5..=50)));
    let mut flags = format!("{} {}", parallel_flags(dice), checkpoints.unwrap_or_default());
    // Hosts meet once in each window, so a million sparse events would take a quarter of an hour in the narrowest.
    if flags.contains("--hosts") && trial.reference_events("sequential") > Some(1 << 20) {
        flags = flags.replace("--optimism 100ns", "--optimism unbounded");
    }
    let run = trial.run("parallel", &flags);
    assert_same_files(&run, reference);
    compare_without_lone_packets(trial, &run);
    if dice.chance(0.1) {
        let verified = trial.verify("parallel");
        assert_eq!(verified.status, Some(0), "verify objects: {}", verified.stderr);
    }
    // The check compares whole states at every event. With long queues or thousands of open flows, that takes minutes.
    let is_quick = trial.scenario.crowd == 0 && trial.reference_events("sequential") < Some(1 << 14);
    let is_drawn = dice.chance(0.05);
    let is_checked = (is_drawn && trial.seed < crate::generator::CROWDED_SEEDS.start)
        || (is_quick && (is_drawn || trial.seed.is_multiple_of(12)));
    if is_checked {
        assert_same_files(&trial.run("checked", "--check-handlers"), reference);
    }
    is_checked
}

/// Even the reference keeps a lone packet's connection as a seed. A run that records its messages does not.
pub fn compare_without_lone_packets(trial: &Trial, run: &Run) {
    let Some(result) = run.json("result.json").filter(|_| run.fast_paths.contains(LONE_PACKETS)) else {
        return;
    };
    let mut keys = trial.scenario.keys.clone();
    keys["output"]["records"] = json!(["messages"]);
    trial.write_variant("recorded", &keys);
    let recorded = trial.run_reference("recorded").json("result.json").unwrap();
    assert_eq!(result["network"], recorded["network"], "lone packets change a figure");
}

pub fn parallel_flags(dice: &mut Dice) -> String {
    let optimism = dice.pick(&["auto", "auto", "unbounded", "unbounded", "none", "100ns", "3us"]);
    let flags = [
        Some(format!("--workers {} --optimism {optimism}", dice.pick(&[1, 2, 2, 3, 3, 4, 5, 8]))),
        dice.maybe(0.05, |dice| format!("--hosts {}", dice.number(2..=4))),
        dice.maybe(0.15, |dice| format!("--delay-messages {}us", dice.number(10..=200))),
        dice.maybe(0.15, |dice| format!("--memory {}", dice.pick(&["16KiB", "256KiB"]))),
    ];
    Vec::from_iter(flags.into_iter().flatten()).join(" ")
}

/// Stops at a random time before the last event, and leaves a checkpoint for the next run to resume from.
fn stop_part_way(dice: &mut Dice, trial: &Trial, reference: &Run) {
    let until = format!("--until {}ps", dice.number(0..=reference.busy_until()));
    let sequential = trial.run("sequential-part", &format!("--sequential {until}"));
    let parallel = trial.run("parallel", &format!("{} {until}", parallel_flags(dice)));
    assert_eq!((sequential.status, parallel.status), (Some(0), Some(0)), "{}", parallel.stderr);
    assert_eq!(parallel.last_commit(), sequential.last_commit(), "the commits at {until} differ");
    // A scenario without events ends before any time.
    assert_ne!(sequential.file("partial.json").is_some(), sequential.file("result.json").is_some());
    assert!(
        parallel.file("partial.json") == sequential.file("partial.json"),
        "partial.json differs at {until}"
    );
}

pub fn assert_same_files(run: &Run, reference: &Run) {
    assert_eq!(run.status, reference.status, "the exit status differs: {}", run.stderr);
    assert_eq!(run.table_files(), reference.table_files(), "the tables differ");
    let tables = run.table_files().into_iter().map(|name| format!("tables/{name}"));
    for name in ["result.json", "diagnostic.json", "partial.json", "summary.txt"]
        .map(String::from)
        .into_iter()
        .chain(tables)
    {
        assert!(run.file(&name) == reference.file(&name), "{name} differs from the sequential run's");
    }
}
