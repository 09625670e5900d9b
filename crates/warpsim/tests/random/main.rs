//! Random scenarios through the real program. A seed decides the scenario and the flags of its runs.
//!
//! ```sh
//! cargo test -p warpsim --test random                            # the first 550 seeds, and some of each later family
//! WARPSIM_SEEDS=550..10000 cargo test -p warpsim --test random   # more
//! WARPSIM_SEEDS=77000100..77010000 cargo test -p warpsim --test random   # more, in which all features meet
//! WARPSIM_SEEDS=44000070..44001000 cargo test -p warpsim --test random fast_path   # more with busy leaves
//! WARPSIM_SEEDS=17..18 cargo test -p warpsim --test random       # one that failed
//! WARPSIM_OTHER_BUILD=/path/to/warpsim cargo test -p warpsim --test random another_build -- --ignored --nocapture
//! ```
//!
//! The folder of a seed that fails is kept, with the scenario and a `commands` file that repeats its runs.
//! To add a kind of topology, traffic or the like, see [`generator`].

#![allow(clippy::disallowed_methods)]

mod bandwidth;
mod conservation;
mod cut_transfer;
mod deadlock;
mod dice;
mod endings;
mod execution;
mod fast_paths;
mod generator;
mod idle;
mod other_build;
mod probes;
#[path = "../recoveries/mod.rs"]
mod recoveries;
mod table;
mod trial;
mod unused_link;
mod what_if;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::Path;
use std::sync::Mutex;
use std::{env, thread};

use serde_json::Value;
use trial::Trial;

const DEFAULT_SEEDS: &[Range<u64>] = &[
    0..generator::ETHERNET_SEEDS.end,
    generator::PRIORITY_SEEDS,
    generator::CROWDED_SEEDS,
    generator::MIXED_SEEDS,
    generator::RAIL_SEEDS,
    generator::REDUCING_SEEDS,
    generator::APPLICATION_SEEDS,
    generator::IMPORT_SEEDS,
    generator::TRANSPORT_SEEDS,
    generator::CONNECTED_CREDIT_SEEDS,
    generator::TELEMETRY_SEEDS,
    generator::HARDWARE_SEEDS,
    generator::OPEN_SEEDS,
];
/// No more seeds are begun after this many have failed.
const MAX_FAILURES: usize = 10;

fn seeds() -> Vec<Range<u64>> {
    let Ok(text) = env::var("WARPSIM_SEEDS") else { return DEFAULT_SEEDS.into() };
    let (first, end) = text.split_once("..").unwrap_or(("0", &text));
    let number = |text: &str| text.parse().expect("WARPSIM_SEEDS is a count, or a range such as 100..200");
    std::iter::once(number(first)..number(end)).collect()
}

/// Runs `check` on every seed, side by side, and prints how often it returned each label.
fn for_each_seed(check: impl Fn(&Trial) -> String + Sync) -> BTreeMap<String, u32> {
    for_each_of(seeds().into_iter().filter(|seeds| !is_aimed(seeds)).collect(), check)
}

fn is_aimed(seeds: &Range<u64>) -> bool {
    (generator::BUSY_SEEDS.start..generator::STREAM_SEEDS.start + generator::AIMED_FAMILY)
        .contains(&seeds.start)
}

/// The same for the seeds of a `family` that has its own test, or for those of `WARPSIM_SEEDS` if they are of that family.
fn for_each_aimed(family: Range<u64>, check: impl Fn(&Trial) -> String + Sync) -> BTreeMap<String, u32> {
    let is_of_family =
        |seeds: &Range<u64>| seeds.start - seeds.start % generator::AIMED_FAMILY == family.start;
    match seeds() {
        seeds if seeds == DEFAULT_SEEDS => for_each_of(vec![family], check),
        seeds => for_each_of(seeds.into_iter().filter(is_of_family).collect(), check),
    }
}

fn for_each_of(seeds: Vec<Range<u64>>, check: impl Fn(&Trial) -> String + Sync) -> BTreeMap<String, u32> {
    let (seeds, labels, failures) =
        (Mutex::new(seeds.into_iter().flatten()), Mutex::new(BTreeMap::new()), Mutex::new(Vec::new()));
    let next_seed = || seeds.lock().unwrap().next().filter(|_| failures.lock().unwrap().len() < MAX_FAILURES);
    let work = || {
        while let Some(seed) = next_seed() {
            match Trial::attempt(seed, &check) {
                Ok(label) => *labels.lock().unwrap().entry(label).or_insert(0) += 1,
                Err(failure) => failures.lock().unwrap().push(failure),
            }
        }
    };
    // Each run has several processes.
    let threads = thread::available_parallelism().map_or(1, usize::from).div_ceil(3).max(2);
    thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(work)));
    let (labels, failures) = (labels.into_inner().unwrap(), failures.into_inner().unwrap());
    println!("{labels:?}");
    assert!(failures.is_empty(), "\n{}", failures.join("\n"));
    labels
}

#[test]
fn parallel_runs_equal_sequential_runs_and_nothing_is_lost_or_made_up() {
    let checked = Mutex::new(Vec::new());
    let outcomes = for_each_seed(|trial| {
        let reference = trial.run("sequential", "--sequential");
        conservation::check(&trial.scenario, &reference);
        conservation::check_with_more_retries(trial, &reference);
        if execution::compare(trial, &reference) {
            checked.lock().unwrap().push(trial.seed);
        }
        reference.outcome()
    });
    if seeds() == DEFAULT_SEEDS {
        for outcome in ["completed", "deadlocked", "unfinished", "lossy", "design bug"] {
            assert!(outcomes.contains_key(outcome), "no scenario's outcome is {outcome}");
        }
        let checked = checked.into_inner().unwrap();
        for family in DEFAULT_SEEDS.iter().filter(|&family| *family != generator::CROWDED_SEEDS) {
            assert!(
                checked.iter().any(|seed| family.contains(seed)),
                "no handlers are checked in {family:?}"
            );
        }
    }
}

#[test]
fn every_fast_path_gives_the_sequential_result_under_each_transport_and_none_is_rare() {
    let cases = Mutex::new(Vec::new());
    for_each_aimed(generator::BUSY_SEEDS, |trial| {
        let reference = trial.run("sequential", "--sequential");
        conservation::check(&trial.scenario, &reference);
        let taken = fast_paths::compare(trial, &reference);
        cases.lock().unwrap().extend(taken);
        reference.outcome()
    });
    if seeds() == DEFAULT_SEEDS && cfg!(debug_assertions) {
        fast_paths::assert_none_is_rare(&cases.into_inner().unwrap());
    }
}

#[test]
fn a_sound_design_never_halts_however_late_lost_or_reordered_its_packets_are() {
    let labels = for_each_aimed(generator::LATE_SEEDS, |trial| {
        let reference = trial.run("sequential", "--sequential");
        conservation::check(&trial.scenario, &reference);
        if trial.seed.is_multiple_of(4) {
            let run = trial.run("parallel", "--workers 2");
            execution::assert_same_files(&run, &reference);
            execution::compare_without_lone_packets(trial, &run);
        }
        let copies = reference.json("result.json").unwrap()["network"]["packets"]["duplicates"].as_u64();
        if copies > Some(0) { "late" } else { "in time" }.into()
    });
    assert!(seeds() != DEFAULT_SEEDS || labels["late"] >= 50, "{labels:?}");
}

#[test]
fn a_what_if_that_moves_the_default_window_equals_its_run_from_zero() {
    let labels = for_each_aimed(generator::STREAM_SEEDS, what_if::compare_streams);
    assert!(seeds() != DEFAULT_SEEDS || labels["from a checkpoint"] >= 20, "{labels:?}");
}

#[test]
fn every_run_gets_on_and_ends_in_time_and_sends_nothing_twice_in_silence() {
    for_each_seed(|trial| {
        let run = trial.run("sequential", "--sequential");
        endings::check(&trial.scenario, &run);
        conservation::check_retransmissions(&trial.scenario, &run);
        run.outcome()
    });
}

/// In each, full queues drop one RoCE packet at all of its usual retries.
#[test]
fn congestion_alone_makes_roce_give_up_nothing() {
    for seed in [3_304_392, 3_304_824, 3_305_445, 3_307_074, 3_307_130] {
        let check = |trial: &Trial| {
            let reference = trial.run("sequential", "--sequential");
            conservation::check(&trial.scenario, &reference);
            conservation::check_with_more_retries(trial, &reference);
        };
        Trial::attempt(seed, check).unwrap();
    }
}

/// Failed links cut off 220 Ethernet messages, and each of their `connections` has its 100 retries.
fn cut_off_messages(connections: Value) {
    let check = |trial: &Trial| {
        let mut scenario = generator::generate(trial.seed);
        scenario.keys["transport"]["connections"] = connections.clone();
        trial.write_variant("cut-off", &scenario.keys);
        let run = trial.run_reference("cut-off");
        std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| endings::check(&scenario, &run)))
    };
    // The panic is passed on only now, so that the trial's folder is not kept.
    Trial::attempt(3_343_311, check).unwrap().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
}

#[test]
fn messages_that_are_cut_off_share_the_retries_of_their_connections() {
    cut_off_messages(1.into());
}

#[test]
fn hundreds_of_connections_that_are_cut_off_are_given_up_within_a_million_events() {
    cut_off_messages("per-message".into());
}

/// By default it takes the mixed seeds and a quarter of the others. With `WARPSIM_SEEDS` it takes all of those.
#[test]
fn an_idle_network_gives_the_figures_that_are_known_beforehand() {
    let is_default = env::var_os("WARPSIM_SEEDS").is_none();
    for_each_seed(|trial| {
        if is_default && trial.seed % 4 > 0 && !generator::MIXED_SEEDS.contains(&trial.seed) {
            return "passed over".into();
        }
        idle::check(trial);
        "checked".into()
    });
}

/// By default it takes a quarter of the seeds. With `WARPSIM_SEEDS` it takes all of those.
#[test]
fn a_collective_comes_close_to_its_bandwidth_bound_and_never_beats_it() {
    let is_default = env::var_os("WARPSIM_SEEDS").is_none();
    for_each_seed(|trial| match is_default && trial.seed % 4 > 0 {
        true => "passed over".into(),
        false => bandwidth::check(trial).into(),
    });
}

#[test]
fn cutting_a_transfer_into_more_messages_does_not_change_its_path() {
    let labels = for_each_seed(|trial| cut_transfer::check(trial).into());
    assert!(seeds() != DEFAULT_SEEDS || labels["checked"] > 100, "{labels:?}");
}

/// By default it takes every Ethernet seed and a quarter of the others. With `WARPSIM_SEEDS` it takes all of those.
#[test]
fn a_link_that_no_packet_takes_changes_nothing() {
    let is_default = env::var_os("WARPSIM_SEEDS").is_none();
    for_each_seed(|trial| {
        if is_default && trial.seed % 4 > 0 && trial.scenario.keys["router"]["kind"] != "ethernet" {
            return "passed over".into();
        }
        unused_link::check(trial);
        "checked".into()
    });
}

#[test]
fn probes_and_recorded_buffers_change_no_figure() {
    let labels = for_each_seed(probes::check);
    assert!(env::var_os("WARPSIM_SEEDS").is_some() || labels.contains_key(probes::LABEL));
}

/// By default it takes a half of the seeds. With `WARPSIM_SEEDS` it takes all of those.
#[test]
fn what_check_calls_free_of_deadlock_never_deadlocks() {
    let is_default = env::var_os("WARPSIM_SEEDS").is_none();
    let labels = for_each_seed(|trial| match is_default && trial.seed % 2 > 0 {
        true => "passed over".into(),
        false => deadlock::check(trial),
    });
    // The jam is tight enough to matter, with either kind of flow control.
    for label in
        ["credits", "PFC"].iter().flat_map(|kind| deadlock::LABELS.map(|label| format!("{kind}: {label}")))
    {
        assert!(!is_default || labels.contains_key(&label), "no scenario is labelled {label}");
    }
}

#[test]
fn every_run_can_be_explained() {
    for_each_seed(|trial| {
        let reference = trial.run("sequential", "--sequential");
        let run = trial.explain("sequential");
        assert_eq!(run.status, Some(0), "{}", run.stderr);
        let explanation = run.json("explanation.json").unwrap();
        if let Some(bug) = reference.json("diagnostic.json") {
            assert_eq!(explanation["events"].as_array().unwrap().last().unwrap()["event"], bug["event"]);
        }
        for message in explanation["slowest"].as_array().into_iter().flatten() {
            let hops = message["hops"].as_array().unwrap();
            assert_eq!(hops[hops.len() - 1]["to"], message["destination"]);
            assert!(hops.windows(2).all(|pair| pair[0]["to"] == pair[1]["router"]));
            // A rank's result from the switches may have come by way of another rank, which joined earlier.
            if message["source"] == message["destination"] && hops[0]["endpoint"] != message["source"] {
                assert!(
                    reference.json("result.json").unwrap()["network"]["reduction"]["trees"].as_u64()
                        > Some(0)
                );
                continue;
            }
            // A message that its server forwards leaves by another endpoint's link.
            if hops[0]["endpoint"] != message["source"] {
                let scale_up = &reference.json("result.json").unwrap()["network"]["scale_up"];
                assert!(scale_up["forwarded"].as_u64() > Some(0) && hops[0]["endpoint"].is_u64());
            }
            let waits = hops.iter().map(|hop| hop["wait_ps"].as_u64().unwrap());
            assert!(waits.sum::<u64>() < message["latency_ps"].as_u64().unwrap());
        }
        explanation["causes"][0]["reason"].as_str().unwrap_or("no cause").into()
    });
}

/// By default it takes a quarter of the seeds. With `WARPSIM_SEEDS` it takes all of those.
#[test]
fn a_what_if_equals_its_run_from_zero() {
    let is_default = env::var_os("WARPSIM_SEEDS").is_none();
    let labels = for_each_seed(|trial| match is_default && trial.seed % 4 > 0 {
        true => "passed over".into(),
        false => what_if::compare(trial),
    });
    for (change, _) in what_if::CHANGES.iter().filter(|_| is_default) {
        let start = if *change == what_if::EARLY { "from zero" } else { "from a checkpoint" };
        assert!(labels.contains_key(&format!("{change} {start}")), "no change of {change} starts {start}");
    }
}

/// For work that is meant to change how the simulator computes, but not what.
#[test]
#[ignore = "it needs another build, in WARPSIM_OTHER_BUILD"]
fn packets_do_what_they_do_in_another_build() {
    let program = env::var_os("WARPSIM_OTHER_BUILD").expect("WARPSIM_OTHER_BUILD names the other program");
    let verdicts = for_each_seed(|trial| other_build::compare(trial, Path::new(&program)).into());
    assert!(verdicts.contains_key(other_build::SAME), "no scenario could be compared");
}

#[test]
fn the_default_seeds_use_every_key_and_every_kind_in_the_schema() {
    let mut used = BTreeSet::new();
    for seed in DEFAULT_SEEDS.iter().cloned().flatten() {
        words_in_scenario(&generator::generate(seed).keys, &mut used);
    }
    let mut known = BTreeSet::new();
    words_in_schema(
        &serde_json::from_str(include_str!("../../../../schemas/network.json")).unwrap(),
        &mut known,
    );
    assert!(known.contains("dragonfly") && known.contains("think_time"));
    assert_eq!(Vec::from_iter(known.difference(&used)), [""; 0], "add these to the generator");
}

fn words_in_scenario(value: &Value, words: &mut BTreeSet<String>) {
    match value {
        Value::String(word) => _ = words.insert(word.clone()),
        Value::Array(items) => items.iter().for_each(|item| words_in_scenario(item, words)),
        Value::Object(table) => {
            words.extend(table.keys().cloned());
            table.values().for_each(|item| words_in_scenario(item, words));
        }
        _ => {}
    }
}

/// Collects the names of properties, and the values of enumerations.
fn words_in_schema(schema: &Value, words: &mut BTreeSet<String>) {
    words.extend(schema["properties"].as_object().into_iter().flat_map(|table| table.keys().cloned()));
    let values = schema["enum"].as_array().into_iter().flatten().chain([&schema["const"]]);
    words.extend(values.filter_map(Value::as_str).map(String::from));
    let parts = schema.as_object().into_iter().flat_map(|table| table.values());
    parts.chain(schema.as_array().into_iter().flatten()).for_each(|part| words_in_schema(part, words));
}
