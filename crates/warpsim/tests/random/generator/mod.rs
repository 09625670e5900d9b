//! Makes a small valid scenario from a seed.
//!
//! To add a kind of topology, traffic or fault, write a function that returns its keys, and list it in
//! that file's `KINDS`. Kinds of routing, router and transport are in `fabric.rs` and `ethernet.rs`. A test fails for as
//! long as the schema has a key or a kind that is never generated.

mod aimed;
mod applications;
mod crowds;
mod ethernet;
mod fabric;
mod families;
mod faults;
mod gpus;
mod graph;
mod graph_formats;
mod hardware;
mod imports;
mod jobs;
mod mixtures;
mod rails;
mod sign_off;
mod topology;
mod traces;
mod traffic;
mod transformers;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde_json::{Value, json};

pub use self::aimed::{Transport, busy_for};
pub use self::families::*;
pub use self::hardware::circuits;
pub use self::rails::rail_only;
use crate::dice::Dice;

/// Whether a scenario's transport is `uet` or `roce`.
pub fn has_connections(keys: &Value) -> bool {
    ["uet", "roce"].iter().any(|&kind| keys["transport"]["kind"] == kind)
}

/// A scenario, and what its run is known to give.
#[derive(Default)]
pub struct Scenario {
    /// The contents of the TOML file.
    pub keys: Value,
    /// The files that it names.
    pub files: BTreeMap<String, Vec<u8>>,
    pub routers: u64,
    pub endpoints: u64,
    /// For each traffic entry, the messages that it sends if it runs to its end, unless that is left to chance.
    pub messages: Vec<Option<u64>>,
    /// Whether links corrupt packets, or fail.
    pub may_drop: bool,
    /// Whether an Ethernet switch or NIC may discard packets, which a patient sender makes up for.
    pub may_discard: bool,
    /// Whether an Ethernet sender may run out of retries, although no link loses anything.
    pub may_give_up: bool,
    /// Whether there may be fewer virtual channels than the routing needs, or there is PFC.
    pub may_deadlock: bool,
    /// Whether a trace waits for something that never happens.
    pub has_stuck_trace: bool,
    pub has_design_bug: bool,
    /// How many messages its [`crowds`] entry sends, if it has one.
    pub crowd: u64,
    /// Whether a graph's endpoints are numbered otherwise than router by router.
    pub has_scattered_endpoints: bool,
    /// Whether only the servers' switches join its rails.
    pub is_rail_only: bool,
    /// The numbers of a plane's routers, unless they begin at 0.
    router_numbers: Range<u64>,
    /// Those that have changed it.
    features: BTreeSet<Feature>,
}

impl Scenario {
    /// The number of the router that has so many before it.
    pub fn router_number(&self, index: u64) -> u64 {
        let Range { start, end } = self.router_numbers;
        index.checked_div(end - start).map_or(index, |plane| plane * end + start + index % (end - start))
    }

    /// Turns the indices of routers in a list of faults or of slow links into their numbers.
    fn renumber_routers(&self, entries: &mut Value) {
        for (key, value) in
            entries.as_array_mut().into_iter().flatten().flat_map(|it| it.as_object_mut().unwrap())
        {
            let number = |index: &Value| self.router_number(index.as_u64().unwrap());
            match key.as_str() {
                "router" => *value = json!(number(value)),
                "routers" => *value = json!([number(&value[0]), number(&value[1])]),
                _ => {}
            }
        }
    }

    /// Adds a file, and returns its name.
    fn add_file(&mut self, extension: &str, lines: Vec<String>) -> String {
        let name = format!("input-{}.{extension}", self.files.len());
        self.files.insert(name.clone(), (lines.join("\n") + "\n").into());
        name
    }
}

pub fn generate(seed: u64) -> Scenario {
    match seed - seed % AIMED_FAMILY {
        first if first == BUSY_SEEDS.start => aimed::busy_leaves(seed),
        first if first == LATE_SEEDS.start => aimed::late_answers(seed),
        first if first == STREAM_SEEDS.start => aimed::long_streams(seed),
        _ => of_any_kind(seed),
    }
}

fn of_any_kind(seed: u64) -> Scenario {
    let (mut scenario, dice) = (Scenario::default(), |purpose| Dice::new(seed, purpose));
    let add = |feature: Feature,
               keys: &mut Value,
               scenario: &mut Scenario,
               vary: &dyn Fn(&mut Value, &mut Scenario)| {
        if feature.is_drawn(seed) {
            let before = keys.clone();
            vary(keys, scenario);
            scenario.features.extend((*keys != before).then_some(feature));
        }
    };
    let (topology, servers) = match Feature::Rails.is_drawn(seed) {
        true if seed >= OPEN_SEEDS.start && dice("has racks").chance(0.5) => {
            rails::racks(&mut dice("racks"), &mut scenario)
        }
        true => rails::generate(&mut dice("rails"), &mut scenario),
        false => (topology::generate(&mut dice("topology"), &mut scenario), Value::Null),
    };
    (scenario.routers, scenario.endpoints) = (topology.routers, topology.endpoints);
    let mut keys = fabric::generate(&mut dice("fabric"), &topology, &mut scenario);
    fabric::vary_routing(&mut dice("waypoints"), &topology, &mut keys["routing"]);
    keys["model"] = json!(dice("model").maybe(0.1, |_| "network"));
    keys["router"]["kind"] = json!(dice("router").maybe(0.1, |_| "credit"));
    keys["seed"] = json!(seed);
    keys["traffic"] = traffic::generate(&mut dice("traffic"), &mut scenario);
    keys["faults"] = faults::generate(&mut dice("faults"), &topology, &keys, &mut scenario);
    keys["output"] = output(&mut dice("output"));
    traffic::vary_streams(&mut dice("streams"), &mut keys, &mut scenario);
    add(Feature::Ethernet, &mut keys, &mut scenario, &|keys, scenario| {
        ethernet::convert(&mut dice("ethernet"), keys, scenario);
        ethernet::vary_flood_limits(&mut dice("flood limits"), keys);
        ethernet::vary_defaults(&mut dice("defaults"), keys);
        ethernet::add_weights(&mut dice("weights"), keys);
    });
    if keys["router"]["kind"] == "ethernet" {
        add(Feature::LaterTransports, &mut keys, &mut scenario, &|keys, _| {
            ethernet::vary_transport(&mut dice("transport"), &mut keys["transport"])
        });
        add(Feature::Telemetry, &mut keys, &mut scenario, &|keys, _| {
            ethernet::vary_signals(&mut dice("signals"), keys)
        });
    } else {
        add(Feature::ConnectedCredits, &mut keys, &mut scenario, &|keys, scenario| {
            ethernet::connect_over_credits(&mut dice("connections"), keys, scenario)
        });
    }
    keys["topology"] = topology.keys;
    fabric::vary_router(&mut dice("variants"), &mut keys);
    jobs::add(&mut dice("jobs"), &mut keys, &mut scenario);
    add(Feature::Rails, &mut keys, &mut scenario, &|keys, scenario| {
        rails::add(&mut dice("rings"), servers.clone(), keys, scenario)
    });
    add(Feature::Applications, &mut keys, &mut scenario, &|keys, scenario| {
        applications::add(&mut dice("applications"), keys, scenario)
    });
    add(Feature::Imports, &mut keys, &mut scenario, &|keys, scenario| {
        imports::add(&mut dice("imports"), keys, scenario)
    });
    transformers::vary(&mut dice("transformers"), &mut keys);
    gpus::vary(&mut dice("gpus"), &mut keys);
    if keys["router"]["kind"] != "ethernet" {
        add(Feature::CreditClasses, &mut keys, &mut scenario, &|keys, scenario| {
            fabric::add_classes(&mut dice("classes"), keys, scenario)
        });
    }
    add(Feature::Mixtures, &mut keys, &mut scenario, &|keys, scenario| {
        mixtures::vary(&mut dice("mixtures"), keys, scenario)
    });
    add(Feature::Crowds, &mut keys, &mut scenario, &|keys, scenario| {
        crowds::add(&mut dice("crowds"), keys, scenario)
    });
    add(Feature::Reduction, &mut keys, &mut scenario, &|keys, scenario| {
        jobs::reduce_in_network(&mut dice("reduction"), keys, scenario)
    });
    faults::narrow(&mut dice("cables"), topology.neighbours, &mut keys, &scenario);
    if seed >= OPEN_SEEDS.start {
        faults::vary_silence(&mut dice("silence"), &mut keys["faults"]);
        fabric::route_by_destination(&mut dice("static routes"), &mut keys["routing"]);
    }
    add(Feature::BitErrors, &mut keys, &mut scenario, &|keys, scenario| {
        hardware::add_bit_errors(&mut dice("bit errors"), keys, scenario)
    });
    if !has_connections(&keys) {
        add(Feature::Flits, &mut keys, &mut scenario, &|keys, _| {
            hardware::add_flits(&mut dice("flits"), keys)
        });
    }
    if let Some(ends) = topology.neighbours {
        add(Feature::Circuits, &mut keys, &mut scenario, &|keys, scenario| {
            keys["circuits"] =
                circuits(&mut dice("circuits"), &[ends.map(|end| scenario.router_number(end))]);
            scenario.may_drop = true;
        });
    }
    add(Feature::Overrides, &mut keys, &mut scenario, &|keys, scenario| {
        hardware::add_overrides(&mut dice("overrides"), keys, scenario)
    });
    add(Feature::Probes, &mut keys, &mut scenario, &|keys, scenario| {
        sign_off::add_probes(&mut dice("probes"), topology.neighbours, keys, scenario)
    });
    sign_off::add(&mut dice("sign-off"), &mut keys, &scenario);
    scenario.renumber_routers(&mut keys["faults"]);
    scenario.renumber_routers(&mut keys["links"]["slow"]);
    remove_nulls(&mut keys);
    Scenario { keys, ..scenario }
}

fn output(dice: &mut Dice) -> Value {
    let records = [dice.maybe(0.6, |_| "messages"), dice.maybe(0.15, |_| "events")];
    json!({
        "records": Vec::from_iter(records.into_iter().flatten()),
        "sample_every": dice.maybe(0.5, |dice| dice.time(200..=20_000)),
        "measure": dice.maybe(0.4, |dice| json!({
            "from": dice.maybe(0.7, |dice| dice.time(0..=4000)),
            "to": dice.maybe(0.7, |dice| dice.time(4001..=30_000)),
        })),
    })
}

/// Adds the keys of one table to another's.
pub fn merge(mut table: Value, more: Value) -> Value {
    let Value::Object(more) = more else { panic!("{more} is not a table") };
    table.as_object_mut().expect("it is a table").extend(more);
    table
}

pub fn remove_nulls(value: &mut Value) {
    match value {
        Value::Array(items) => items.iter_mut().for_each(remove_nulls),
        Value::Object(table) => {
            table.retain(|_, item| !item.is_null());
            table.values_mut().for_each(remove_nulls);
        }
        _ => {}
    }
}
