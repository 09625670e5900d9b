//! A large collective on a fabric that blocks nothing comes close to the time that its NICs need, and never beats it.

use std::collections::BTreeMap;

use serde_json::{Value, json};

use crate::dice::Dice;
use crate::generator::{rail_only, remove_nulls};
use crate::trial::Trial;

/// The share of its bound's bandwidth that a collective must reach. It is lower for a chain, which has to fill, and
/// where servers forward, as on a rail-only fabric they must: a ring may then have a hop that is stored and forwarded.
const SHARE: f64 = 0.9;
const LOWER_SHARE: f64 = 0.85;

const MTU: u64 = 4000;
const HEADER: u64 = 80;

/// Returns the operation that it has checked.
pub fn check(trial: &Trial) -> &'static str {
    let dice = &mut Dice::new(trial.seed, "bandwidth bound");
    let (servers, size, gbps) = (dice.number(2..=5), dice.number(1..=6), dice.pick(&[25, 100, 400]));
    let (mut keys, planes) = (fabric(dice, [servers, size], trial), dice.pick(&[1, 1, 2, 4]));
    keys["topology"]["planes"] = json!(planes);
    keys["links"] =
        json!({ "bandwidth": format!("{gbps}Gbps"), "latency": { "endpoint": "20ns", "global": "50ns" } });
    let scale_up = format!("{}Gbps", gbps * planes * size * dice.number(2..=4));
    let forwards = Dice::new(trial.seed, "forwarding").chance(0.5);
    keys["servers"]["scale_up"] =
        json!({ "bandwidth": scale_up, "latency": dice.time(0..=100), "forwarding": forwards });

    let ranks = ranks(dice, servers, size);
    let mut by_server = BTreeMap::<u64, u64>::new();
    ranks.iter().for_each(|endpoint| *by_server.entry(endpoint / size).or_default() += 1);
    let (count, nics) = (ranks.len() as u64, by_server.into_values().min().unwrap());
    let blocks = (count - 1) as f64 / count as f64;
    // What must pass through the NICs of each server, in vectors.
    let (operation, vectors) = dice.pick(&[
        ("allreduce", 2.0 * blocks),
        ("allgather", blocks),
        ("reduce-scatter", blocks),
        ("broadcast", 1.0),
        ("reduce", 1.0),
    ]);
    // A lone ring waits out a latency in each step, so its blocks are larger.
    let packets = count * nics.max(3) * planes * 64;
    keys["traffic"] = json!([{
        "kind": "collective",
        "operation": operation,
        "size": format!("{}B", packets * MTU),
        "endpoints": { "list": ranks },
    }]);
    remove_nulls(&mut keys);
    let time_of = |name, keys: &Value| {
        trial.write_variant(name, keys);
        let run = trial.run_variant(name, name, "--sequential", None);
        assert_eq!(run.status, Some(0), "{}", run.stderr);
        run.json("result.json").unwrap()["network"]["traffic"][0]["iteration_time_ps"].as_f64().unwrap()
    };
    let default = time_of("default", &keys);
    keys["traffic"][0]["algorithm"] = json!("multi-ring");
    let time = time_of("bound", &keys);
    let bound = vectors * (packets * (MTU + HEADER) * 8000) as f64 / (nics * planes * gbps) as f64;
    let share =
        if ["broadcast", "reduce"].contains(&operation) || forwards || keys["topology"]["kind"] == "graph" {
            LOWER_SHARE
        } else {
            SHARE
        };
    assert!((share..=1.0).contains(&(bound / time)), "{operation} takes {time} ps, and its bound is {bound}");
    assert!(
        bound / default >= share,
        "the default {operation} takes {default} ps, and the rings' bound is {bound}"
    );
    operation
}

/// One switch, a rail-only fabric, or two tiers with all the links that they need, with rails or without.
fn fabric(dice: &mut Dice, [servers, size]: [u64; 2], trial: &Trial) -> Value {
    let tree = |leaves, each| json!({ "kind": "clos", "children": [each, leaves], "parents": [1, each] });
    let (topology, rails) = match dice.index(4) {
        0 => (json!({ "kind": "mesh", "dimensions": [1], "endpoints_per_router": servers * size }), false),
        1 => (tree(size, servers), true),
        2 => (tree(servers, size), false),
        _ => {
            trial.write("rails.csv", &rail_only(servers, size, 1).join("\n"));
            (json!({ "kind": "graph", "file": "rails.csv" }), false)
        }
    };
    let (router, mut transport) = match dice.chance(0.5) {
        true => (json!({ "buffer": "256KiB" }), json!({})),
        false => (
            json!({ "kind": "ethernet", "queue": "64MiB" }),
            json!({ "kind": "uet", "congestion_control": "none" }),
        ),
    };
    (transport["mtu"], transport["header"]) = (json!(format!("{MTU}B")), json!(format!("{HEADER}B")));
    transport["window"] = json!("16MiB");
    let mut keys = json!({
        "seed": trial.seed,
        "topology": topology,
        "servers": { "endpoints": size, "rails": rails },
        "router": router,
        "routing": { "kind": "adaptive" },
        "transport": transport,
    });
    keys["router"]["delay"] = json!("30ns");
    keys
}

/// All endpoints, or each server's first few, and perhaps in any order.
fn ranks(dice: &mut Dice, servers: u64, size: u64) -> Vec<u64> {
    let fewest = if dice.chance(0.5) { size } else { size.min(2) };
    let of_server = |server| server * size..server * size + dice.number(fewest..=size);
    let mut ranks = Vec::from_iter((0..servers).flat_map(of_server));
    if dice.chance(0.3) {
        dice.shuffle(&mut ranks);
    }
    ranks
}
