//! Servers on rails, which only their scale-up switches may join, and a collective with a ring through each NIC.

use serde_json::{Value, json};

use super::Scenario;
use super::topology::Topology;
use crate::dice::Dice;

/// The edge list of a rail-only fabric. Each rail is one switch, or a row of several with two cables between neighbours.
pub fn rail_only(servers: u64, rails: u64, switches: u64) -> Vec<String> {
    let links = (rails..rails * switches).map(|router| format!("{},{router}", router - rails));
    let links = links.flat_map(|link| [link.clone(), link]);
    let home = |endpoint: u64| endpoint / rails % switches * rails + endpoint % rails;
    links.chain((0..servers * rails).map(|endpoint| format!("{},e{endpoint}", home(endpoint)))).collect()
}

/// A topology, and its `[servers]`.
pub fn generate(dice: &mut Dice, scenario: &mut Scenario) -> (Topology, Value) {
    let (servers, rails) = (dice.number(2..=5), dice.number(2..=4));
    scenario.is_rail_only = dice.chance(0.6);
    let (keys, routers) = if scenario.is_rail_only {
        let file = scenario.add_file("csv", rail_only(servers, rails, 2));
        (json!({ "kind": "graph", "file": file }), 2 * rails)
    } else {
        (json!({ "kind": "clos", "children": [servers, rails], "parents": [1, 2] }), rails + 2)
    };
    let (endpoints, neighbours) = (servers * rails, Some([0, rails]));
    (
        Topology { keys, routers, endpoints, neighbours, has_indirect_routes: false },
        json!({ "endpoints": rails, "rails": !scenario.is_rail_only, "scale_up": switch(dice) }),
    )
}

/// The same for servers that have several endpoints on each rail. A rail is a leaf or a pod of two, and may have no tier above it.
pub fn racks(dice: &mut Dice, scenario: &mut Scenario) -> (Topology, Value) {
    let (servers, rails, each) = (dice.pick(&[2, 4]), dice.number(2..=3), dice.number(1..=2));
    scenario.is_rail_only = dice.chance(0.6);
    let (top, on_rail) = (if scenario.is_rail_only { 0 } else { 2 }, servers * each);
    let (children, parents, routers, neighbours) = match dice.chance(0.5) {
        true => (vec![on_rail, rails], vec![1, top], rails + top, (top > 0).then_some([0, rails])),
        false => (vec![on_rail / 2, 2, rails], vec![1, 2, top], 4 * rails + 2 * top, Some([0, 2 * rails])),
    };
    let keys = json!({ "kind": "clos", "children": children, "parents": parents });
    (
        Topology { keys, routers, endpoints: on_rail * rails, neighbours, has_indirect_routes: false },
        json!({ "endpoints": rails * each, "rails": rails, "scale_up": switch(dice) }),
    )
}

fn switch(dice: &mut Dice) -> Value {
    json!({ "bandwidth": dice.pick(&["70Gbps", "900Gbps"]), "latency": dice.time(0..=300) })
}

pub fn add(dice: &mut Dice, servers: Value, keys: &mut Value, scenario: &mut Scenario) {
    let size = servers["endpoints"].as_u64().unwrap();
    let has_spares = servers["rails"].as_u64().is_some_and(|rails| rails < size);
    keys["servers"] = servers;
    let selects = |entry: &Value| !entry["endpoints"]["random"].is_null() || entry["servers"].is_object();
    let entries = keys["traffic"].as_array_mut().unwrap();
    // Random endpoints avoid those of other entries, unless those take all.
    let ranks = scenario.endpoints - if entries.iter().any(selects) { 0 } else { dice.index(2) };
    let (ranks, endpoints) = match has_spares && !entries.iter().any(selects) {
        true => (scenario.endpoints / size * (size - 1), json!({ "per_server": size - 1 })),
        false => (ranks, json!({ "count": ranks })),
    };
    let operation = dice.pick(&["allreduce", "allgather", "reduce-scatter", "broadcast", "reduce"]);
    let algorithms = &["multi-ring", "double-tree", "direct"][..if operation == "allreduce" { 3 } else { 1 }];
    entries.push(json!({
        "kind": "collective",
        "operation": operation,
        "algorithm": dice.maybe(0.7, |dice| dice.pick(algorithms)),
        "size": format!("{}B", ranks * dice.number(4000..=18_000)),
        "endpoints": endpoints,
        "iterations": dice.number(1..=2),
        "start": dice.maybe(0.4, |dice| dice.time(0..=10_000)),
    }));
    scenario.messages.push(None);
}
