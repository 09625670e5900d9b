//! Which fast paths the runs take. A comparison with the reference says nothing of a path that none takes, so none may be rare.

use std::collections::BTreeMap;

use crate::dice::Dice;
use crate::execution::{LONE_PACKETS, assert_same_files, compare_without_lone_packets};
use crate::generator::Transport::{self, *};
use crate::generator::busy_for;
use crate::trial::{Run, Trial};

/// Each with the transports that have it.
const PATHS: &[(&str, &[Transport])] = &[
    ("leaf groups", &[Uet, SelectiveRoce]),
    ("lanes", &[Uet, SelectiveRoce]),
    ("a second bank of lanes", &[Uet, SelectiveRoce]),
    ("steady stretches", &[Uet, SelectiveRoce]),
    ("calm outputs", &[Uet, SelectiveRoce, GoBackN]),
    (LONE_PACKETS, &[Uet, SelectiveRoce, GoBackN, UetWithCredits]),
    ("answers to lone packets", &[Uet, SelectiveRoce, GoBackN, UetWithCredits]),
    ("parcels", &Transport::ALL),
    ("long windows", &Transport::ALL),
];
const STEALING: &str = "with stealing";
const HOSTS: &str = "on several hosts";
const KILLS: &str = "after a kill";
/// A path is rare if fewer runs take it under some transport, or in some circumstance.
const LEAST_RUNS: u32 = 2;

/// A path, and a transport or a circumstance in which a run took it.
pub type Case = (String, String);

/// Holds some parallel runs to the `reference`, and returns the cases of each.
pub fn compare(trial: &Trial, reference: &Run) -> Vec<Case> {
    let dice = &mut Dice::new(trial.seed, "fast paths");
    let leaves = trial.scenario.keys["topology"]["children"][1].as_u64().unwrap();
    let mut cases = Vec::new();
    for (out, hosts) in [("one-host", 1), ("hosts", dice.number(2..=leaves))] {
        let flags = |dice: &mut Dice| {
            let (workers, optimism) = (dice.number(2..=3), dice.pick(&["none", "auto", "auto"]));
            format!("--workers {workers} --hosts {hosts} --optimism {optimism}")
        };
        let cut = dice.maybe(0.5, |dice| dice.number(1..=busy_for(&trial.scenario) / 2));
        let run = match cut.map(|cut| format!("{} --keep-checkpoints --checkpoint-at {cut}ps", flags(dice))) {
            Some(first) if dice.chance(0.5) => trial.run_and_lose_a_worker(out, &first),
            Some(first) => {
                trial.run_and_crash(out, &first);
                trial.run(out, &flags(dice))
            }
            None => trial.run(out, &flags(dice)),
        };
        assert_same_files(&run, reference);
        let has_stolen = run.json("run.json").is_some_and(|it| it["tasks_stolen"].as_u64() > Some(0));
        let has_resumed = run.last_line("resumed").is_some_and(|line| line["time_ps"].as_u64() > Some(0));
        let circumstances = [(STEALING, has_stolen), (HOSTS, hosts > 1), (KILLS, has_resumed)];
        let circumstances = circumstances.into_iter().filter(|it| it.1).map(|it| it.0.to_owned());
        for circumstance in circumstances.chain([format!("{:?}", Transport::of(trial.seed))]) {
            cases.extend(run.fast_paths.iter().map(|path| (path.clone(), circumstance.clone())));
        }
        if hosts == 1 {
            compare_without_lone_packets(trial, &run);
        }
    }
    cases
}

pub fn assert_none_is_rare(cases: &[Case]) {
    let mut counts = BTreeMap::<_, BTreeMap<_, u32>>::new();
    for (path, circumstance) in cases {
        *counts.entry(path.as_str()).or_default().entry(circumstance.as_str()).or_default() += 1;
    }
    counts.iter().for_each(|(path, counts)| println!("{path}: {counts:?}"));
    assert!(counts.keys().all(|path| PATHS.iter().any(|it| it.0 == *path)), "a fast path is not listed");
    for (path, transports) in PATHS {
        let transports = transports.iter().map(|transport| format!("{transport:?}"));
        for circumstance in transports.chain([STEALING, HOSTS, KILLS].map(String::from)) {
            let count = counts.get(path).and_then(|it| it.get(circumstance.as_str())).copied().unwrap_or(0);
            assert!(count >= LEAST_RUNS, "only {count} runs take {path}: {circumstance}");
        }
    }
}
