//! Random changes to a scenario. A run `--from` the unchanged one must leave the very files that a run from zero does.
//!
//! Many changes fall just after a checkpoint, where a link that is booked ahead or a hello that is sent early makes them
//! reach back past it.

use serde_json::{Value, json};
use warpsim_model::Time;

use crate::conservation::check_window;
use crate::dice::Dice;
use crate::execution::{assert_same_files, parallel_flags};
use crate::generator::{Scenario, merge, remove_nulls};
use crate::trial::{Run, Trial};

/// Changes a scenario's keys, so that they seem to act from about a time in picoseconds.
type Change = fn(&mut Dice, &mut Value, u64, &Scenario);

/// The name of the changes that act from time zero.
pub const EARLY: &str = "design";
pub const CHANGES: &[(&str, Change)] = &[
    ("faults", add_fault),
    ("faults", add_fault),
    ("faults", move_faults),
    ("traffic", add_traffic),
    ("traffic", add_traffic),
    ("traffic", delay_traffic),
    ("length", lengthen),
    ("length", lengthen),
    ("window", move_window),
    (EARLY, change_design),
];

/// Returns what was changed, and where the what-if started.
pub fn compare(trial: &Trial) -> String {
    let dice = &mut Dice::new(trial.seed, "what-if");
    let original = trial.run("sequential", "--sequential");
    let (end, cuts) = (original.busy_until().max(10), checkpoint_times(dice, trial, &original));
    let changes = Vec::from_iter((0..dice.pick(&[1, 1, 1, 2])).map(|_| dice.pick(CHANGES)));
    // Either scenario may be the one that lacks the change, or both may have one of a kind.
    let unchanged = dice.pick(&["old", "old", "new", "neither"]);
    for name in ["old", "new"] {
        let mut keys = trial.scenario.keys.clone();
        for (_, change) in changes.iter().filter(|_| name != unchanged) {
            let gaps = [0, 1, dice.number(0..=30_000), dice.number(0..=500_000), dice.number(0..=end)];
            let time = dice.pick(&cuts) + dice.pick(&gaps);
            change(dice, &mut keys, time, &trial.scenario);
        }
        remove_nulls(&mut keys);
        trial.write_variant(name, &keys);
    }

    let store = if dice.chance(0.15) { "--store store" } else { "" };
    let times = Vec::from_iter(cuts.iter().map(|&cut| picoseconds(cut))).join(",");
    let times = dice.maybe(0.85, |_| format!("--checkpoint-at {times}")).unwrap_or_default();
    let old_flags = format!("{} --keep-checkpoints {times}", any_flags(dice, store));
    trial.run_reference("old");
    let old = trial.run_variant("old", "old", &old_flags, None);
    let reference = trial.run_reference("new");
    if [old.status, reference.status].contains(&Some(2)) {
        return "passed over, since the change is not valid".into();
    }
    assert!(matches!(old.status, Some(0 | 3)), "the first run failed: {}", old.stderr);

    let keeps = if dice.chance(0.2) { "--keep-checkpoints" } else { "" };
    let is_killed = dice.chance(0.2);
    if is_killed {
        let flags = format!("--from old {} {store} {keeps} --checkpoint-every 2ms", parallel_flags(dice));
        trial.run_variant("new", "what-if", &flags, Some(dice.pick(&["branched", "resumed", "commit"])));
    }
    let flags = format!("--from old {} {keeps}", any_flags(dice, store));
    let what_if = trial.run_variant("new", "what-if", &flags, None);
    assert_same_files(&what_if, &reference);
    if !keeps.is_empty() {
        let back =
            trial.run_variant("old", "back", &format!("--from what-if {}", any_flags(dice, store)), None);
        assert_same_files(&back, &old);
    }
    if !keeps.is_empty() {
        let windows = trial.verify_windows("what-if", store);
        let has_none = windows.stderr.contains("no whole checkpoint");
        assert!(windows.status == Some(0) || has_none, "verify --windows objects: {}", windows.stderr);
    }

    let time_in = |line| what_if.last_line(line).map_or(0, |line| line["time_ps"].as_u64().unwrap());
    if is_killed {
        return "killed and resumed".into();
    }
    // A run on several hosts may end before it says where it resumed, and an unchanged one finds itself in the store.
    let tells_its_start = !flags.contains("--hosts") && what_if.last_line("branched").is_some();
    assert!(!tells_its_start || time_in("resumed") == time_in("branched"), "it started elsewhere");
    let change = if let [(name, _)] = changes[..] { name } else { "two things" };
    format!("{change} {}", if time_in("branched") > 0 { "from a checkpoint" } else { "from zero" })
}

/// The same for long streams, whose default window moves with an outage and with their length. Many outages come while the
/// messages of a checkpoint are still under way.
pub fn compare_streams(trial: &Trial) -> String {
    let dice = &mut Dice::new(trial.seed, "what-if");
    let end = trial.run("sequential", "--sequential").busy_until();
    let cuts = [end / 8, end / 2, end / 2, end].map(|latest| dice.number(1..=latest));
    for (name, chance) in [("old", 0.3), ("new", 0.9)] {
        let mut keys = trial.scenario.keys.clone();
        if dice.chance(chance) {
            let longest_gap = dice.pick(&[1_500_000, 1_500_000, end / 8]);
            let at = dice.pick(&cuts) + 300_000 + dice.number(0..=longest_gap);
            let [at, repair_at] = [at, at + 5_000_000].map(picoseconds);
            keys["faults"] = json!([{ "kind": "link-down", "random": 1, "at": at, "repair_at": repair_at }]);
        }
        if dice.chance(0.15) {
            lengthen(dice, &mut keys, 0, &trial.scenario);
        }
        trial.write_variant(name, &keys);
    }
    let flags = format!(
        "{} --keep-checkpoints --checkpoint-at {}",
        any_flags(dice, ""),
        cuts.map(picoseconds).join(",")
    );
    let old = trial.run_variant("old", "old", &flags, None);
    assert_eq!(old.status, Some(0), "{}", old.stderr);
    let reference = trial.run_reference("new");
    let what_if = trial.run_variant("new", "what-if", &format!("--from old {}", any_flags(dice, "")), None);
    assert_same_files(&what_if, &reference);
    check_window(&reference);
    let is_late = what_if.last_line("branched").is_some_and(|line| line["time_ps"].as_u64() > Some(0));
    if is_late { "from a checkpoint" } else { "from zero" }.into()
}

/// Most are in the course of the traffic. Some are at the very time of a hello, and some after the run's end, which only
/// a scenario with more traffic reaches.
fn checkpoint_times(dice: &mut Dice, trial: &Trial, original: &Run) -> Vec<u64> {
    let last_event = original.json("result.json").and_then(|result| result["end_time_ps"].as_u64());
    let period = match trial.scenario.keys["hello"]["every"].as_str() {
        Some(every) if dice.chance(0.6) => every.parse::<Time>().unwrap().0,
        _ => 1,
    };
    let after = last_event.filter(|_| dice.chance(0.15)).unwrap_or(0);
    let time = |dice: &mut Dice| after + dice.number(1..=original.busy_until().max(10));
    (0..dice.number(1..=6)).map(|_| time(dice).next_multiple_of(period)).collect()
}

fn any_flags(dice: &mut Dice, store: &str) -> String {
    match store.is_empty() && dice.chance(0.5) {
        true => "--sequential".into(),
        false => format!("{} {store}", parallel_flags(dice)),
    }
}

fn picoseconds(time: u64) -> String {
    format!("{time}ps")
}

/// Adds to a list: mostly at its end, since anywhere else it changes the numbers of the others.
fn insert(dice: &mut Dice, list: &mut Value, item: Value) {
    let list = list.as_array_mut().unwrap();
    list.insert(if dice.chance(0.9) { list.len() } else { 0 }, item);
}

fn any_of<'a>(dice: &mut Dice, list: &'a mut Value) -> Option<&'a mut Value> {
    let list = list.as_array_mut().unwrap();
    let place = dice.index(list.len() as u64);
    list.get_mut(place as usize)
}

fn add_fault(dice: &mut Dice, keys: &mut Value, time: u64, scenario: &Scenario) {
    let router = scenario.router_number(dice.index(scenario.routers));
    let repair_at = dice.maybe(0.6, |dice| picoseconds(time + dice.number(1..=5_000_000)));
    let fault = match dice.index(10) {
        0 => json!({ "kind": "duplicate-ack", "endpoint": dice.index(scenario.endpoints) }),
        1 => json!({ "kind": "duplicate-credit", "router": router }),
        2 => json!({ "kind": "stale-hello", "router": router }),
        3..6 if scenario.routers > 4 => json!({ "kind": "link-down", "random": 1, "repair_at": repair_at }),
        _ => json!({ "kind": "router-down", "router": router, "repair_at": repair_at }),
    };
    let may_be_silent = !fault["repair_at"].is_null();
    let silent = Dice::new(time, "is silent").maybe(0.5, |dice| dice.chance(0.5)).filter(|_| may_be_silent);
    insert(dice, &mut keys["faults"], merge(fault, json!({ "at": picoseconds(time), "silent": silent })));
}

fn move_faults(dice: &mut Dice, keys: &mut Value, time: u64, scenario: &Scenario) {
    let Some(fault) = any_of(dice, &mut keys["faults"]) else { return add_fault(dice, keys, time, scenario) };
    let key = if fault["repair_at"].is_null() { "at" } else { dice.pick(&["at", "repair_at"]) };
    fault[key] = json!(picoseconds(time));
}

fn add_traffic(dice: &mut Dice, keys: &mut Value, time: u64, scenario: &Scenario) {
    let (size, count) = (dice.pick(&["64B", "3000B"]), dice.number(1..=12));
    let entry = match dice.index(6) {
        0 => json!({ "kind": "uniform", "arrivals": "together", "messages": count, "size": size }),
        1 => json!({ "kind": "allreduce", "algorithm": "ring", "size": size }),
        2 => json!({
            "kind": "rpc",
            "servers": { "first": 0, "count": 2 },
            "exponent": 1.0,
            "requests": count,
            "request_size": size,
            "response_size": size,
        }),
        _ => {
            json!({ "kind": dice.pick(&["uniform", "permutation"]), "messages": count, "size": size, "load": 0.5 })
        }
    };
    let count = dice.number(2..=scenario.endpoints.min(8));
    let common = json!({
        "start": picoseconds(time),
        "endpoints": dice.pick(&[Value::Null, json!({ "first": 0, "count": count }), json!({ "random": 2 })]),
        "seed": dice.maybe(0.5, |dice| dice.index(3)),
        "class": dice.maybe(0.1, |dice| dice.index(3)),
        "name": dice.maybe(0.1, |_| format!("added at {time}")),
    });
    insert(dice, &mut keys["traffic"], merge(entry, common));
}

fn delay_traffic(dice: &mut Dice, keys: &mut Value, time: u64, _: &Scenario) {
    if let Some(entry) = any_of(dice, &mut keys["traffic"]) {
        entry["start"] = json!(picoseconds(time));
    }
}

fn lengthen(dice: &mut Dice, keys: &mut Value, _: u64, _: &Scenario) {
    let Some(entry) = any_of(dice, &mut keys["traffic"]) else { return };
    for key in ["messages", "requests", "iterations"] {
        if let Some(count) = entry[key].as_u64() {
            entry[key] = json!(count + dice.number(1..=3));
        }
    }
    if entry["duration"].is_string() {
        entry["duration"] = json!(dice.time(1..=6000));
    }
}

fn move_window(dice: &mut Dice, keys: &mut Value, time: u64, _: &Scenario) {
    let window = &mut keys["output"]["measure"];
    if !window.is_object() {
        *window = json!({});
    }
    window[dice.pick(&["from", "to", "to"])] = json!(picoseconds(time));
}

fn change_design(dice: &mut Dice, keys: &mut Value, time: u64, _: &Scenario) {
    match dice.index(3) {
        0 => keys["seed"] = json!(time),
        1 => keys["links"]["loss"] = json!(0.001),
        _ => keys["output"]["sample_every"] = json!(dice.time(200..=20_000)),
    }
}
