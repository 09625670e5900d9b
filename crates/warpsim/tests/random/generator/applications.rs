//! More `[[traffic]]` entries, which are an application.

use serde_json::{Value, json};

use super::traffic::bytes;
use super::{Scenario, merge, transformers};
use crate::dice::Dice;

/// Random endpoints avoid those of other entries, so with one more there might be too few.
pub fn has_random_endpoints(keys: &Value) -> bool {
    let draws = |entry: &Value| ["endpoints", "servers"].iter().any(|key| !entry[key]["random"].is_null());
    keys["traffic"].as_array().unwrap().iter().any(draws)
}

pub fn add(dice: &mut Dice, keys: &mut Value, scenario: &mut Scenario) {
    if has_random_endpoints(keys) {
        return;
    }
    let mut entries = phases(dice, scenario);
    if dice.chance(0.5) {
        keys["host"]["flops"] = json!(dice.pick(&[1e12, 1e30]));
        entries.push(transformers::inference(dice, scenario));
    }
    scenario.messages.extend(entries.iter().map(|_| None));
    keys["traffic"].as_array_mut().unwrap().extend(entries);
}

/// Entries of which most follow an earlier one.
fn phases(dice: &mut Dice, scenario: &mut Scenario) -> Vec<Value> {
    let last = dice.number(0..=3);
    let phase = |nth| {
        let (count, each) = (dice.number(2..=scenario.endpoints.min(9)), dice.pick(&[1, 1, 2, 3]));
        let (size, ranks) = (format!("{}B", bytes(dice)), count * each);
        let mut entry = match dice.index(5) {
            0 if scenario.endpoints >= 4 => permutation(dice, size),
            1 => {
                let operation = dice.pick(&["barrier", "scan", "gather", "scatter", "allreduce"]);
                let algorithm = dice.maybe(0.5, |_| if operation == "scan" { "bruck" } else { "binomial" });
                let size = (operation != "barrier").then_some(size);
                json!({ "kind": "collective", "operation": operation, "algorithm": algorithm, "size": size })
            }
            2 if nth == last => {
                json!({ "kind": "trace", "file": scenario.add_file("goal", ring(ranks, bytes(dice))) })
            }
            _ => stencil(dice, ranks, size),
        };
        if entry["endpoints"].is_null() {
            entry = merge(entry, json!({ "endpoints": { "count": count }, "ranks_per_endpoint": each }));
        }
        let after = (nth > 0 && dice.chance(0.8)).then(|| format!("phase {}", dice.index(nth)));
        let start = dice.maybe(0.4, |dice| dice.time(0..=3000));
        merge(entry, json!({ "name": format!("phase {nth}"), "after": after, "start": start }))
    };
    (0..=last).map(phase).collect()
}

fn permutation(dice: &mut Dice, size: String) -> Value {
    let kind = dice.pick(&["transpose", "bit-complement", "bit-reverse", "shuffle", "tornado"]);
    json!({
        "kind": kind,
        "dimensions": (kind == "tornado").then_some([4]),
        "endpoints": { "count": 4 },
        "size": size,
        "messages": dice.number(1..=8),
        "load": 0.7,
    })
}

fn stencil(dice: &mut Dice, ranks: u64, size: String) -> Value {
    let (is_halo, row) = (dice.chance(0.5), dice.number(2..=ranks.min(4)));
    json!({
        "kind": if is_halo { "halo" } else { "sweep" },
        "dimensions": [row, ranks / row],
        "periodic": is_halo.then(|| dice.chance(0.5)),
        "corners": (!is_halo).then(|| dice.number(1..=2)),
        "size": size,
        "iterations": dice.index(4),
        "compute": dice.maybe(0.5, |dice| dice.time(0..=2000)),
    })
}

/// A GOAL schedule in which each rank sends to the next.
fn ring(ranks: u64, size: u64) -> Vec<String> {
    let of_rank = |rank| {
        let [to, from] = [1, ranks - 1].map(|places| (rank + places) % ranks);
        format!("rank {rank} {{\na: send {size}b to {to} tag 0\nb: recv {size}b from {from} tag 0\n}}")
    };
    std::iter::once(format!("num_ranks {ranks}")).chain((0..ranks).map(of_rank)).collect()
}
