//! `[[faults]]` entries: failures of links and routers, and design bugs.

use serde_json::{Value, json};

use super::topology::Topology;
use super::{Scenario, merge};
use crate::dice::Dice;

/// Given the topology and the scenario's other keys, each returns its own keys, if it can apply.
type Kind = fn(&mut Dice, &Topology, &Value) -> Option<Value>;

const FAILURE_KINDS: &[Kind] = &[named_link_down, random_links_down, router_down];
const BUG_KINDS: &[Kind] = &[duplicate_ack, duplicate_credit, stale_hello];

pub fn generate(dice: &mut Dice, topology: &Topology, keys: &Value, scenario: &mut Scenario) -> Value {
    let mut faults = Vec::new();
    for _ in 0..dice.pick(&[0, 0, 0, 0, 1, 1, 2, 4]) {
        let Some(failure) = dice.pick(FAILURE_KINDS)(dice, topology, keys) else { continue };
        let repair_at = dice.maybe(0.6, |dice| dice.time(8001..=40_000));
        faults.push(merge(failure, json!({ "at": dice.time(0..=8000), "repair_at": repair_at })));
        scenario.may_drop = true;
    }
    for _ in 0..dice.maybe(0.15, |dice| dice.number(1..=3)).unwrap_or(0) {
        let Some(bug) = dice.pick(BUG_KINDS)(dice, topology, keys) else { continue };
        faults.push(merge(bug, json!({ "at": dice.time(0..=10_000) })));
        scenario.has_design_bug = true;
    }
    faults.into()
}

fn named_link_down(_: &mut Dice, topology: &Topology, _: &Value) -> Option<Value> {
    Some(json!({ "kind": "link-down", "routers": topology.neighbours? }))
}

fn random_links_down(dice: &mut Dice, topology: &Topology, _: &Value) -> Option<Value> {
    // A connected network has at least this many links, and leaves with no spine have none.
    let links = if topology.keys["parents"] == json!([1, 0]) { 0 } else { topology.routers - 1 };
    (links > 0).then(|| json!({ "kind": "link-down", "random": dice.number(1..=links.min(4)) }))
}

fn router_down(dice: &mut Dice, topology: &Topology, _: &Value) -> Option<Value> {
    Some(json!({ "kind": "router-down", "router": dice.index(topology.routers) }))
}

fn duplicate_ack(dice: &mut Dice, topology: &Topology, keys: &Value) -> Option<Value> {
    let has_acks = keys["transport"]["kind"] != "none";
    has_acks.then(|| json!({ "kind": "duplicate-ack", "endpoint": dice.index(topology.endpoints) }))
}

fn duplicate_credit(dice: &mut Dice, topology: &Topology, _: &Value) -> Option<Value> {
    Some(json!({ "kind": "duplicate-credit", "router": dice.index(topology.routers) }))
}

fn stale_hello(dice: &mut Dice, topology: &Topology, keys: &Value) -> Option<Value> {
    keys["hello"]
        .is_object()
        .then(|| json!({ "kind": "stale-hello", "router": dice.index(topology.routers) }))
}

/// Says of some failures whether they are silent.
pub fn vary_silence(dice: &mut Dice, faults: &mut Value) {
    let is_failure = |fault: &&mut Value| fault["kind"] == "link-down" || fault["kind"] == "router-down";
    for fault in faults.as_array_mut().expect("it is a list").iter_mut().filter(is_failure) {
        fault["silent"] = json!(dice.maybe(0.5, |dice| dice.chance(0.5)));
    }
}

/// Narrows some of a scenario's slow routers down to one cable, and may add a cable that flaps.
pub fn narrow(dice: &mut Dice, neighbours: Option<[u64; 2]>, keys: &mut Value, scenario: &Scenario) {
    let one_cable = |dice: &mut Dice| match neighbours.filter(|_| dice.chance(0.5)) {
        Some(ends) => json!({ "routers": ends, "cable": dice.maybe(0.5, |_| 0) }),
        None => json!({ "endpoint": dice.index(scenario.endpoints) }),
    };
    for slow in keys["links"]["slow"].as_array_mut().into_iter().flatten() {
        if dice.chance(0.3) {
            *slow = merge(one_cable(dice), json!({ "factor": slow["factor"] }));
        }
    }
    let faults = keys["faults"].as_array_mut().expect("it is a list");
    if faults.iter().any(|fault| fault["kind"] == "router-down") && dice.chance(0.5) {
        let mut fault = one_cable(dice);
        fault["plane"] = json!(dice.maybe(0.5, |_| 0).filter(|_| fault["endpoint"].is_u64()));
        faults.push(merge(
            fault,
            json!({
                "kind": "link-down",
                "at": dice.time(0..=2000),
                "repair_at": dice.time(2001..=6000),
                "every": dice.time(6001..=12_000),
                "times": dice.number(1..=4),
            }),
        ));
    }
}
