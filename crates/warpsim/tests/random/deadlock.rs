//! What `warpsim check` calls free of deadlock never deadlocks.
//!
//! A seed's topology and routing are jammed: buffers hold one packet or a few flits, channels are few, links fail or go dark, and every
//! endpoint sends all it can.

use serde_json::{Value, json};

use crate::dice::Dice;
use crate::generator::{circuits, merge, remove_nulls};
use crate::idle::run;
use crate::trial::Trial;

pub const LABELS: [&str; 3] = ["free", "has a cycle, and deadlocked", "has a cycle, and drained"];

pub fn check(trial: &Trial) -> String {
    let dice = &mut Dice::new(trial.seed, "jam");
    let has_pfc = dice.chance(0.4);
    trial.write_variant("jam", &jam(trial, has_pfc, dice));
    let checked = trial.check_variant("jam");
    assert_eq!(checked["valid"], true, "{checked}");
    let is_free = checked["deadlock_free"].as_bool().expect("a small design of built-in kinds has a verdict");
    assert_eq!(checked["dependency_cycle"].as_array().unwrap().is_empty(), is_free);

    let run = trial.run_reference("jam");
    let network = run.json("result.json").unwrap_or_else(|| panic!("{}", run.stderr))["network"].take();
    let is_warned =
        network["warnings"].as_array().unwrap().iter().any(|warning| warning["code"] == "may_deadlock");
    assert_eq!(is_warned, !is_free, "the result and `check` disagree");
    assert_eq!(network["deadlock_free"], is_free);
    let label = match (is_free, network["deadlocked"] == true) {
        (true, true) => {
            panic!("it is called free of deadlock, and deadlocks in {}", network["deadlock_cycle"])
        }
        (true, false) => LABELS[0],
        (false, true) => LABELS[1],
        (false, false) => LABELS[2],
    };
    format!("{}: {label}", if has_pfc { "PFC" } else { "credits" })
}

fn jam(trial: &Trial, has_pfc: bool, dice: &mut Dice) -> Value {
    let given = &trial.scenario.keys;
    let (router, transport) = match has_pfc {
        true => (
            json!({ "kind": "ethernet", "pfc": true, "shared_buffer": "4MiB", "reserved": "0B", "dynamic_threshold": 0.0003 }),
            json!({ "kind": "roce", "congestion_control": "none", "retransmit_after": "200us", "max_retries": 1 }),
        ),
        false => (
            json!({
                "buffer": "1050B",
                "queueing": dice.pick(&["voq", "fifo"]),
                "virtual_channels": dice.maybe(0.8, |dice| dice.pick(&[1, 1, 1, 2, 2, 3, 4])),
            }),
            json!({ "kind": "none" }),
        ),
    };
    let inventory = trial.check_variant("scenario")["inventory"].take();
    let (links, routers) = (&inventory["links"], inventory["routers"].as_u64().unwrap());
    let links = links["local"].as_u64().unwrap() + links["global"].as_u64().unwrap();
    let has_faults = links >= 3 && dice.chance(0.5);
    let fault = |dice: &mut Dice| {
        json!({
            "kind": "link-down",
            "random": dice.number(1..=3),
            "at": dice.time(0..=5000),
            "repair_at": dice.maybe(0.3, |dice| dice.time(6000..=20_000)),
        })
    };
    let mut faults = has_faults.then(|| Vec::from_iter((0..dice.number(1..=3)).map(|_| fault(dice))));
    let router_down = Dice::new(trial.seed, "router down").maybe(0.3, |dice| {
        let router = trial.scenario.router_number(dice.index(routers));
        merge(fault(dice), json!({ "kind": "router-down", "random": null, "router": router }))
    });
    faults.iter_mut().for_each(|faults| faults.extend(router_down.clone()));
    let pattern = dice.pick(&["uniform", "permutation"]);
    let mut keys = json!({
        "seed": trial.seed,
        "topology": given["topology"],
        "routing": given["routing"],
        "links": { "bandwidth": "100Gbps", "latency": { "endpoint": "10ns", "local": "20ns", "global": "50ns" } },
        "router": merge(router, json!({ "delay": "20ns" })),
        "transport": merge(transport, json!({ "mtu": "1000B", "header": "50B" })),
        "hello": has_faults.then(|| json!({ "every": "1us", "dead_after": 2 })),
        "faults": faults,
        "traffic": [{ "kind": pattern, "arrivals": "together", "messages": 100, "size": "4000B" }],
    });
    if !has_pfc && !given["router"]["flit"].is_null() {
        let buffer = format!("{}B", 210 * dice.number(1..=3));
        keys["router"] = merge(keys["router"].take(), json!({ "flit": "210B", "buffer": buffer }));
    }
    if !given["circuits"].is_null() {
        keys["circuits"] = circuits(dice, &links_between_routers(trial, &keys, links));
    }
    remove_nulls(&mut keys);
    keys
}

/// They are read from a run in which all of them, which are so many, fail.
fn links_between_routers(trial: &Trial, keys: &Value, count: u64) -> Vec<[u64; 2]> {
    let faults = json!([{ "kind": "link-down", "random": count, "at": "0us" }]);
    let traffic = json!([{ "kind": "uniform", "arrivals": "together", "messages": 1, "size": "1B" }]);
    let run = run(
        trial,
        "wiring",
        merge(keys.clone(), json!({ "faults": faults, "traffic": traffic, "hello": null })),
    );
    let [links, outages] = ["links", "outages"].map(|name| run.table(name).unwrap());
    let failed = Vec::from_iter(outages.values("router").zip(outages.values("port")));
    let ports = links.values("router").zip(links.values("port")).zip(links.values("to"));
    let links = ports.filter(|(port, to)| failed.contains(port) && port.0 < *to);
    links.map(|((from, _), to)| [from as u64, to as u64]).collect()
}
