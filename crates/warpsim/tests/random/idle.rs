//! What a seed's design must do with next to no traffic, which is known without running it.

use std::collections::BTreeSet;

use serde_json::{Value, json};
use warpsim_model::Bytes;

use crate::dice::Dice;
use crate::generator::{has_connections, merge, remove_nulls};
use crate::trial::{Run, Trial};

pub fn check(trial: &Trial) {
    lone_message(&mut Dice::new(trial.seed, "lone message"), trial);
    renumbered_flow(&mut Dice::new(trial.seed, "renumbered flow"), trial);
    light_load(&mut Dice::new(trial.seed, "light load"), trial);
}

/// It takes exactly its `idle_latency_ps`.
fn lone_message(dice: &mut Dice, trial: &Trial) {
    let (mut keys, mut endpoints) = (design(trial), trial.scenario.endpoints);
    if keys["topology"]["kind"] == "graph" {
        let tree = Tree::new(dice);
        endpoints = tree.endpoints.len() as u64;
        tree.use_in(&mut keys, &Vec::from_iter(0..endpoints), "lone.csv", trial);
    }
    let size = if dice.chance(0.5) { dice.number(1..=256) } else { dice.number(1..=100_000) };
    // The first packet waits for no window, and takes the same time on all of the shortest paths. But its flits may wait for credits.
    if size > 256
        || !keys["router"]["flit"].is_null()
        || ["valiant", "ugal", "progressive"].iter().any(|&kind| keys["routing"]["kind"] == kind)
    {
        keep_to_one_path(&mut keys);
        make_roomy(&mut keys);
    }
    // The figure is for one of the shortest paths. A dragonfly's may have their local and global links in another order, which
    // matters to a short last packet if their bandwidths differ. The seed picks the path.
    let mtu = keys["transport"]["mtu"].as_str().map_or(4096, |mtu| mtu.parse::<Bytes>().unwrap().0);
    let has_choice = keys["topology"]["kind"] == "dragonfly"
        && keys["links"]["bandwidth"].is_object()
        && size > mtu
        && size % mtu > 0;
    // Where flits cross links that differ in bandwidth, the figure may be short. This allows one flit's time at 25 Gb/s.
    let is_mixed = keys["links"]["bandwidth"].is_object() || keys["topology"]["kind"] == "graph";
    let flit = keys["router"]["flit"].as_str().filter(|_| is_mixed);
    let slack = flit.map_or(0, |flit| 320 * flit.parse::<Bytes>().unwrap().0);
    // Packets that leave together for different planes start a picosecond apart.
    let slack =
        slack + keys["topology"]["planes"].as_u64().filter(|_| size > mtu).map_or(0, |planes| planes - 1);
    let keys = with_flow(keys, pair(dice, endpoints), size);
    let takes_idle_latency = (0..if has_choice { 30 } else { 1 }).any(|draw| {
        let run =
            run(trial, &format!("lone-{draw}"), merge(keys.clone(), json!({ "seed": trial.seed + draw })));
        let idle = only_message(&run, "idle_latency_ps");
        (idle..=idle + slack).contains(&only_message(&run, "latency_ps"))
    });
    assert!(takes_idle_latency, "a lone message does not take its idle latency");
}

/// It takes the same time, whatever numbers its ends and the other endpoints have. But marks, trims and the order of events
/// that tie are drawn by those numbers, along with the seed and the time. On Ethernet and among planes, where they matter, it has the
/// same range of times.
fn renumbered_flow(dice: &mut Dice, trial: &Trial) {
    let (mut keys, tree) = (design(trial), Tree::new(dice));
    if ["valiant", "ugal", "progressive"].iter().any(|&kind| keys["routing"]["kind"] == kind) {
        keep_to_one_path(&mut keys);
    }
    let mut numbers = Vec::from_iter(0..tree.endpoints.len() as u64);
    let (ends, size) = (pair(dice, numbers.len() as u64), dice.number(1..=400_000));
    let numberings = ["numbered", "renumbered"].map(|name| {
        dice.shuffle(&mut numbers);
        (name, numbers.clone())
    });
    let latencies = |tree: &Tree, draw: u64| {
        numberings.each_ref().map(|(name, numbers)| {
            let (name, mut keys) = (format!("{name}-{draw}"), merge(keys.clone(), json!({ "seed": draw })));
            tree.use_in(&mut keys, numbers, &format!("{name}.csv"), trial);
            let mut keys = with_flow(keys, ends.map(|end| numbers[end as usize]), size);
            keys["traffic"][0]["start"] = json!(format!("{draw}ps"));
            only_message(&run(trial, &name, keys), "latency_ps")
        })
    };
    let (mut a, mut b) = (BTreeSet::new(), BTreeSet::new());
    let has_chance = keys["router"]["kind"] == "ethernet" || !keys["topology"]["planes"].is_null();
    let overlap = (0..12).any(|draw| {
        let [first, second] = latencies(&tree, draw);
        assert!(
            has_chance || first == second,
            "a lone flow takes {first} or {second} ps, by the endpoints' numbers"
        );
        a.insert(first);
        b.insert(second);
        a.first() <= b.last() && b.first() <= a.last()
    });
    if !overlap {
        // Ties that recur at a fixed period fall in much the same pattern from any start. Without them, nothing may differ.
        let [first, second] = latencies(&tree.out_of_step(), 12);
        assert_eq!(first, second, "a lone flow's time depends on the endpoints' numbers: {a:?} or {b:?}");
    }
}

/// All of it together is a tenth of what the slowest link carries, and is never `saturated`. Its messages may spend
/// much of the stream's time on the wires.
fn light_load(dice: &mut Dice, trial: &Trial) {
    let (mut keys, endpoints) = (design(trial), trial.scenario.endpoints);
    make_roomy(&mut keys);
    if trial.scenario.is_rail_only {
        keys["servers"] = trial.scenario.keys["servers"].clone();
    }
    let planes = keys["topology"]["planes"].as_u64().unwrap_or(1);
    let load = 0.1 * (25.0 / 400.0) / (endpoints * planes) as f64;
    let (messages, size) = (dice.pick(&[10, 20, 40, 100]), dice.number(256..=4000));
    let duration_ns = (messages * size * 8) as f64 / (100.0 * planes as f64 * load);
    let mut latency = || format!("{}ns", (duration_ns * dice.pick(&[0.001, 0.03, 0.1, 0.3])) as u64);
    keys["links"]["latency"] = json!({ "endpoint": latency(), "local": latency(), "global": latency() });
    keys["traffic"] =
        json!([{ "kind": "uniform", "messages": messages, "size": format!("{size}B"), "load": load }]);
    keys["output"] = json!({ "measure": dice.maybe(0.5, |_| "steady"), "sample_every": "1ms" });
    let result = run(trial, "light", keys).json("result.json").unwrap();
    assert_eq!(result["network"]["outcome"], "completed");
    let warnings = result["network"]["warnings"].as_array().unwrap();
    assert!(warnings.iter().all(|warning| warning["code"] != "saturated"), "a light load is saturated");
}

/// The seed's topology, links, routers, routing and transport, with nothing that loses packets or sends them again.
pub fn design(trial: &Trial) -> Value {
    let given = &trial.scenario.keys;
    let mut keys = json!({ "output": { "records": ["messages"] } });
    for table in ["seed", "topology", "links", "router", "routing", "transport"] {
        keys[table] = given[table].clone();
    }
    for key in ["loss", "bit_error_rate", "slow"] {
        keys["links"][key] = Value::Null;
    }
    // Other wirings are put in the topology's place, and all of those have a router 0. Planes are kept alike.
    let has_own_router = trial.scenario.router_number(0) == 0 && keys["topology"]["planes"].is_null();
    for entry in
        keys["router"]["overrides"].as_array_mut().into_iter().flatten().filter(|it| it["tier"].is_null())
    {
        entry["routers"] = json!(Vec::from_iter(has_own_router.then_some(0)));
    }
    if keys["transport"]["kind"] != "none" {
        keys["transport"]["retransmit_after"] = json!("10s");
    }
    keys
}

fn keep_to_one_path(keys: &mut Value) {
    keys["routing"] = json!({ "kind": "minimal" });
    if has_connections(keys) {
        (keys["transport"]["entropies"], keys["transport"]["connections"]) = (json!(1), json!(1));
    }
}

/// Leaves no window, credit or pause to wait for.
fn make_roomy(keys: &mut Value) {
    for entry in keys["router"]["overrides"].as_array_mut().into_iter().flatten() {
        entry.as_object_mut().unwrap().retain(|key, _| ["tier", "routers", "delay"].contains(&key.as_str()));
    }
    if keys["transport"]["kind"] != "none" && keys["transport"]["kind"] != "roce" {
        keys["transport"]["window"] = json!("64MiB");
    }
    if has_connections(keys) {
        keys["transport"]["congestion_control"] = json!("none");
    }
    // Go-back-N discards what has been overtaken.
    if keys["transport"]["kind"] == "roce" {
        keys["transport"]["load_balancing"] = json!("ecmp");
        keep_to_one_path(keys);
    }
    if keys["router"]["kind"] == "ethernet" {
        make_switches_roomy(keys);
    } else {
        keys["router"] = merge(keys["router"].take(), json!({ "buffer": "16MiB", "virtual_channels": null }));
    }
}

fn make_switches_roomy(keys: &mut Value) {
    let Value::Object(router) = &mut keys["router"] else { panic!("`router` is a table") };
    router.retain(|key, _| ["kind", "delay", "forwarding", "trimming", "overrides"].contains(&key.as_str()));
    router.insert("queue".into(), json!("64MiB"));
}

pub fn pair(dice: &mut Dice, endpoints: u64) -> [u64; 2] {
    let from = dice.index(endpoints);
    [from, (from + dice.number(1..=endpoints - 1)) % endpoints]
}

fn with_flow(keys: Value, [from, to]: [u64; 2], size: u64) -> Value {
    let flow = json!({
        "kind": "incast",
        "endpoints": { "list": [from] },
        "to": [to],
        "arrivals": "together",
        "messages": 1,
        "size": format!("{size}B"),
    });
    merge(keys, json!({ "traffic": [flow] }))
}

pub fn run(trial: &Trial, name: &str, mut keys: Value) -> Run {
    remove_nulls(&mut keys);
    trial.write_variant(name, &keys);
    let run = trial.run_variant(name, name, "--sequential", None);
    assert_eq!(run.status, Some(0), "{name}: {}", run.stderr);
    run
}

/// A cell of its row, which for a message that has failed is as large as can be.
fn only_message(run: &Run, column: &str) -> u64 {
    run.table("messages").unwrap().column(column)[0].map_or(u64::MAX, |cell| cell as u64)
}

/// A graph with one path between any two endpoints, whose links all differ.
struct Tree {
    /// The lines of its edge list that join routers.
    links: Vec<String>,
    /// Each one's router, and its link's latency and bandwidth.
    endpoints: Vec<(u64, String)>,
}

impl Tree {
    fn new(dice: &mut Dice) -> Self {
        let routers = dice.number(2..=8);
        let link =
            |dice: &mut Dice| format!("{},{}Gbps", dice.time(10..=800), dice.pick(&[25, 100, 100, 400]));
        Self {
            links: (1..routers)
                .map(|router| format!("{},{router},{}", dice.index(router), link(dice)))
                .collect(),
            endpoints: (0..dice.number(2..=8)).map(|_| (dice.index(routers), link(dice))).collect(),
        }
    }

    /// With each link a little faster, so that no rate is a multiple of another.
    fn out_of_step(mut self) -> Self {
        let links = self.links.iter_mut().chain(self.endpoints.iter_mut().map(|(_, link)| link));
        for (nth, link) in (1..).zip(links) {
            *link = link.replace("Gbps", &format!(".{:03}Gbps", 17 * nth));
        }
        self
    }

    /// Makes it a scenario's topology, with these `numbers` for its endpoints.
    fn use_in(&self, keys: &mut Value, numbers: &[u64], file: &str, trial: &Trial) {
        let ends =
            self.endpoints.iter().zip(numbers).map(|((router, link), end)| format!("{router},e{end},{link}"));
        trial.write(file, &Vec::from_iter(self.links.iter().cloned().chain(ends)).join("\n"));
        keys["topology"] = json!({ "kind": "graph", "file": file, "both_ways": "two-cables", "planes": keys["topology"]["planes"] });
    }
}
