//! Planes, servers and host costs, and one more `[[traffic]]` entry that is a job.

#[path = "../../../../network/tests/network/chakra_writer.rs"]
mod chakra_writer;

use serde_json::{Value, json};

use self::chakra_writer::Node;
use super::traffic::bytes;
use super::{Scenario, merge};
use crate::dice::Dice;

/// Given how many endpoints take part, and whether there are servers, each returns its keys.
type Kind = fn(&mut Dice, u64, bool, &mut Scenario) -> Value;

const KINDS: &[Kind] = &[collective, collective, training, chakra];

/// Those of each operation. The ones after the bar need a power of two.
const ALGORITHMS: &[(&str, &str)] = &[
    ("allreduce", "ring binomial tree hierarchical | recursive-doubling rabenseifner"),
    ("allgather", "bruck direct hierarchical | recursive-doubling"),
    ("reduce-scatter", "pairwise hierarchical | recursive-halving"),
    ("alltoall", "pairwise bruck hierarchical |"),
    ("broadcast", "binomial tree hierarchical |"),
    ("reduce", "binomial tree hierarchical |"),
    ("gather", "direct |"),
    ("scatter", "direct |"),
];

pub fn add(dice: &mut Dice, keys: &mut Value, scenario: &mut Scenario) {
    let planes = dice.maybe(0.2, |dice| dice.number(1..=4));
    keys["topology"]["planes"] = json!(planes);
    scenario.routers *= planes.unwrap_or(1);
    keys["servers"] = json!(dice.maybe(0.3, |dice| servers(dice, &keys["topology"], scenario)));
    keys["host"] = json!(dice.maybe(0.25, host));
    if dice.chance(0.4) {
        let count = dice.number(2..=scenario.endpoints.min(16));
        let has_servers = keys["servers"]["endpoints"].as_u64().is_some_and(|size| size > 1);
        let selects = |entry: &Value| !entry["endpoints"].is_null() || !entry["servers"].is_null();
        let is_crowded = keys["traffic"].as_array().unwrap().iter().any(selects);
        let common = json!({
            "name": dice.maybe(0.5, |_| "job"),
            "endpoints": place(dice, count, is_crowded, scenario),
            "start": dice.maybe(0.4, |dice| dice.time(0..=10_000)),
        });
        let job = dice.pick(KINDS)(dice, count, has_servers, scenario);
        // JSON has no `inf`, and this rate takes no time either.
        if (job["kind"] == "training" || job["kind"] == "trace") && keys["host"]["flops"].is_null() {
            keys["host"]["flops"] = json!(1e30);
        }
        keys["traffic"].as_array_mut().unwrap().push(merge(job, common));
        scenario.messages.push(None);
    }
}

pub fn reduce_in_network(dice: &mut Dice, keys: &mut Value, scenario: &mut Scenario) {
    for (entry, messages) in keys["traffic"].as_array_mut().unwrap().iter_mut().zip(&mut scenario.messages) {
        let has_no_tree =
            ["alltoall", "gather", "scatter", "scan"].iter().any(|&it| entry["operation"] == it)
                || scenario.is_rail_only;
        if let Some(algorithm) = entry.get_mut("algorithm").filter(|_| !has_no_tree) {
            (*algorithm, *messages) = (json!("in-network"), None);
        }
    }
    keys["router"]["reduction"] = json!(true);
    keys["router"]["reduction_buffer"] = json!(dice.maybe(0.3, |_| keys["transport"]["mtu"].clone()));
}

fn divisor(dice: &mut Dice, of: u64) -> u64 {
    dice.pick(&Vec::from_iter((1..=of).filter(|&part| of.is_multiple_of(part))))
}

fn servers(dice: &mut Dice, topology: &Value, scenario: &Scenario) -> Value {
    let per_leaf = match topology["kind"].as_str().unwrap() {
        "clos" => topology["children"][0].as_u64(),
        "dragonfly-plus" => topology["endpoints_per_router"].as_u64(),
        _ => None,
    };
    let per_leaf = per_leaf.filter(|_| dice.chance(0.7));
    json!({
        "endpoints": divisor(dice, scenario.endpoints / per_leaf.unwrap_or(1)),
        "rails": per_leaf.is_some(),
        "scale_up": dice.maybe(0.8, |dice| json!({ "bandwidth": rate(dice), "latency": dice.time(0..=300) })),
    })
}

fn rate(dice: &mut Dice) -> String {
    format!("{}Gbps", dice.pick(&[40, 70, 400, 3600]))
}

fn host(dice: &mut Dice) -> Value {
    let size = |dice: &mut Dice| format!("{}B", bytes(dice));
    json!({
        "message_overhead": dice.maybe(0.5, |dice| dice.time(0..=500)),
        "rendezvous": dice.maybe(0.5, |dice| json!({ "from": size(dice), "delay": dice.time(0..=2000) })),
        "bandwidth": dice.maybe(0.3, rate),
        "eager_rate": dice.maybe(0.3, rate),
        "reduce_rate": dice.maybe(0.5, rate),
        "copy_rate": dice.maybe(0.5, rate),
        "allocation": dice.maybe(0.5, |dice| json!({ "from": size(dice), "rate": rate(dice) })),
        "flops": dice.maybe(0.8, |_| 1e12),
    })
}

fn place(dice: &mut Dice, count: u64, is_crowded: bool, scenario: &mut Scenario) -> Value {
    let mut list = Vec::from_iter(0..scenario.endpoints);
    dice.shuffle(&mut list);
    list.truncate(count as usize);
    match dice.index(4) {
        0 => json!({ "list": list }),
        1 => json!({ "file": scenario.add_file("txt", list.iter().map(u64::to_string).collect()) }),
        2 if !is_crowded => json!({ "random": count }),
        _ => json!({ "count": count }),
    }
}

fn collective(dice: &mut Dice, count: u64, has_servers: bool, _: &mut Scenario) -> Value {
    let group_size = Some(divisor(dice, count)).filter(|&size| size > 1).unwrap_or(count);
    let mut choices = Vec::new();
    for (operation, algorithms) in ALGORITHMS {
        let (for_any, for_powers) = algorithms.split_once('|').unwrap();
        let for_any = for_any.split_whitespace().filter(|&it| has_servers || it != "hierarchical");
        // Few groups suit these, so they are more likely where they can be had.
        let for_powers = std::iter::repeat_n(for_powers, 4).flat_map(str::split_whitespace);
        let suited = for_any.chain(for_powers.filter(|_| group_size.is_power_of_two()));
        choices.extend(suited.map(|algorithm| (operation, algorithm)));
    }
    let (operation, algorithm) = dice.pick(&choices);
    json!({
        "kind": "collective",
        "operation": operation,
        "algorithm": dice.maybe(0.9, |_| algorithm),
        "size": format!("{}B", bytes(dice) * dice.number(1..=3)),
        "group_size": group_size,
        "iterations": dice.number(1..=3),
        "compute": dice.maybe(0.5, |dice| dice.time(0..=5000)),
    })
}

fn preferred_algorithm(dice: &mut Dice, has_servers: bool) -> Option<&'static str> {
    dice.maybe(
        0.5,
        |dice| if has_servers { "hierarchical" } else { dice.pick(&["bruck", "tree", "rabenseifner"]) },
    )
}

fn training(dice: &mut Dice, count: u64, has_servers: bool, _: &mut Scenario) -> Value {
    let mut left = count;
    let [tensor, pipeline, expert] = [(); 3].map(|()| {
        let degree = dice.number(1..=left.min(3));
        left /= degree;
        degree
    });
    let micro_batch = dice.number(1..=2);
    json!({
        "kind": "training",
        "layers": pipeline * dice.number(1..=2),
        "hidden": dice.number(4..=24),
        "sequence": dice.number(1..=32),
        "batch": micro_batch * left * expert * dice.number(1..=3),
        "micro_batch": micro_batch,
        "experts": expert * dice.number(1..=2),
        "experts_per_token": dice.maybe(0.3, |_| 1),
        "parallel": { "tensor": tensor, "pipeline": pipeline, "data": left, "expert": expert },
        "iterations": dice.number(1..=2),
        "algorithm": preferred_algorithm(dice, has_servers),
        "stragglers": dice.maybe(0.3, |_| json!({ "count": 1, "slowdown": 1.7 })),
    })
}

/// Each node may depend on an earlier one of its rank, so there is no cycle.
fn chakra(dice: &mut Dice, count: u64, has_servers: bool, scenario: &mut Scenario) -> Value {
    let (mut ranks, even) = (vec![Vec::new(); count as usize], Vec::from_iter((0..count).step_by(2)));
    for _ in 0..dice.number(1..=12) {
        let (a, b, size, comm_type) = (dice.index(count), dice.index(count), bytes(dice) / 4, dice.index(10));
        let nodes = match dice.index(7) {
            0 => vec![(
                a,
                Node::compute(dice.index(3), dice.index(1_000_000)).with_number("tensor_size", size),
            )],
            3 => vec![(a, Node::compute(dice.index(3), 0).on_host())],
            4 => vec![(
                a,
                Node::of_type(dice.pick(&[2, 3, 8, 9]), dice.index(2)).with_number("tensor_size", size),
            )],
            5 => {
                let node = Node::collective(comm_type, size, "").spanning(&[a % 2 == 0, b % 2 == 0]);
                (0..count).map(|rank| (rank, node.clone())).collect()
            }
            1 => vec![(a, Node::send(b, size)), (b, Node::receive(a, size))],
            2 => even.iter().map(|&rank| (rank, Node::collective(comm_type, size, "even"))).collect(),
            _ => (0..count).map(|rank| (rank, Node::collective(comm_type, size, ""))).collect(),
        };
        for (rank, node) in nodes {
            let own: &mut Vec<Node> = &mut ranks[rank as usize];
            let waits = !own.is_empty() && dice.chance(0.7);
            own.push(if waits { node.after(dice.index(own.len() as u64)) } else { node });
        }
    }
    let files =
        ranks.iter().enumerate().map(|(rank, nodes)| (format!("job.{rank}.et"), chakra_writer::file(nodes)));
    scenario.files.extend(files.chain([("job.json".into(), json!({ "even": even }).to_string().into())]));
    let row = divisor(dice, count);
    json!({
        "kind": "trace",
        "dimensions": [row, count / row],
        "memory_bandwidth": dice.maybe(0.5, rate),
        "storage_bandwidth": rate(dice),
        "format": "chakra",
        "file": "job.0.et",
        "element": dice.maybe(0.5, |_| "2B"),
        "algorithm": preferred_algorithm(dice, has_servers),
    })
}
