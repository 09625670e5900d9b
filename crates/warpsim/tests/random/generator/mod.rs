//! Makes a small valid scenario from a seed.
//!
//! To add a kind of topology, traffic or fault, write a function that returns its keys, and list it in
//! that file's `KINDS`. Kinds of routing, router and transport are in `fabric.rs` and `ethernet.rs`. A test fails for as
//! long as the schema has a key or a kind that is never generated.

mod applications;
mod crowds;
mod ethernet;
mod fabric;
mod faults;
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

use std::collections::BTreeMap;
use std::ops::Range;

use serde_json::{Value, json};

pub use self::hardware::circuits;
pub use self::rails::rail_only;
use crate::dice::Dice;

/// These seeds make Ethernet fabrics, and so do those that are a multiple of the range's end higher.
pub const ETHERNET_SEEDS: Range<u64> = 400..550;

/// From the first of these seeds on, the traffic of credit routers has priority classes.
pub const PRIORITY_SEEDS: Range<u64> = 1_100_000..1_100_100;

/// From the first of these seeds on, an endpoint takes thousands of steps at one instant. Half of them are Ethernet's.
pub const CROWDED_SEEDS: Range<u64> = 2_200_394..2_200_406;

/// From the first of these seeds on, only one in ten is crowded, and more have [`mixtures`]. Half of these are Ethernet's.
pub const MIXED_SEEDS: Range<u64> = 3_300_360..3_300_440;

/// These seeds have servers on [`rails`]. Half of them are Ethernet's.
pub const RAIL_SEEDS: Range<u64> = 9_900_376..9_900_424;

/// The jobs of these seeds reduce in the network. Half of them are Ethernet's.
pub const REDUCING_SEEDS: Range<u64> = 11_000_340..11_000_460;

/// These seeds have an [application](applications). Half of them are Ethernet's.
pub const APPLICATION_SEEDS: Range<u64> = 12_100_360..12_100_440;

/// These seeds have [`imports`]. Half of them are Ethernet's.
pub const IMPORT_SEEDS: Range<u64> = 13_200_380..13_200_420;

/// From the first of these seeds on, Ethernet fabrics may have DCTCP, Swift and selective RoCE.
pub const TRANSPORT_SEEDS: Range<u64> = 22_000_400..22_000_450;

/// These seeds have `uet` or `roce` among routers with credits, and so do the next ones up to Ethernet's.
pub const CONNECTED_CREDIT_SEEDS: Range<u64> = 66_000_550..66_000_620;

/// These seeds, and the Ethernet seeds that directly follow them, have HPCC under RoCE, and may mark on arrival.
pub const TELEMETRY_SEEDS: Range<u64> = 66_000_950..66_001_010;

/// Whether a scenario's transport is `uet` or `roce`.
pub fn has_connections(keys: &Value) -> bool {
    ["uet", "roce"].iter().any(|&kind| keys["transport"]["kind"] == kind)
}

/// From the first of these seeds on, links and switches may have the features of [`hardware`]. A third of these are Ethernet's.
pub const HARDWARE_SEEDS: Range<u64> = 55_000_300..55_000_450;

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
    let (mut scenario, dice) = (Scenario::default(), |purpose| Dice::new(seed, purpose));
    let (topology, servers) = match RAIL_SEEDS.contains(&seed) {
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
    if ETHERNET_SEEDS.contains(&(seed % ETHERNET_SEEDS.end)) {
        ethernet::convert(&mut dice("ethernet"), &mut keys, &mut scenario);
        ethernet::vary_flood_limits(&mut dice("flood limits"), &mut keys);
        ethernet::vary_defaults(&mut dice("defaults"), &mut keys);
        if seed >= TRANSPORT_SEEDS.start {
            ethernet::vary_transport(&mut dice("transport"), &mut keys["transport"]);
        }
        if seed / ETHERNET_SEEDS.end == TELEMETRY_SEEDS.start / ETHERNET_SEEDS.end {
            ethernet::vary_signals(&mut dice("signals"), &mut keys);
        }
    }
    if (CONNECTED_CREDIT_SEEDS.start..CONNECTED_CREDIT_SEEDS.start + ETHERNET_SEEDS.start).contains(&seed) {
        ethernet::connect_over_credits(&mut dice("connections"), &mut keys, &mut scenario);
    }
    keys["topology"] = topology.keys;
    fabric::vary_router(&mut dice("variants"), &mut keys);
    jobs::add(&mut dice("jobs"), &mut keys, &mut scenario);
    if !servers.is_null() {
        rails::add(&mut dice("rings"), servers, &mut keys, &mut scenario);
    }
    if APPLICATION_SEEDS.contains(&seed) {
        applications::add(&mut dice("applications"), &mut keys, &mut scenario);
    }
    if IMPORT_SEEDS.contains(&seed) {
        imports::add(&mut dice("imports"), &mut keys, &mut scenario);
    }
    transformers::vary(&mut dice("transformers"), &mut keys);
    if seed >= PRIORITY_SEEDS.start && keys["router"]["kind"] != "ethernet" {
        fabric::add_classes(&mut dice("classes"), &mut keys, &mut scenario);
    }
    if seed >= MIXED_SEEDS.start {
        mixtures::vary(&mut dice("mixtures"), &mut keys, &mut scenario);
    }
    if seed >= CROWDED_SEEDS.start && (seed < MIXED_SEEDS.start || dice("is crowded").chance(0.1)) {
        crowds::add(&mut dice("crowds"), &mut keys, &mut scenario);
    }
    if REDUCING_SEEDS.contains(&seed) {
        jobs::reduce_in_network(&mut dice("reduction"), &mut keys, &mut scenario);
    }
    faults::narrow(&mut dice("cables"), topology.neighbours, &mut keys, &scenario);
    let has = |feature| seed >= HARDWARE_SEEDS.start && dice(feature).chance(0.4);
    if has("has bit errors") {
        hardware::add_bit_errors(&mut dice("bit errors"), &mut keys, &mut scenario);
    }
    if has("has flits") && !has_connections(&keys) {
        hardware::add_flits(&mut dice("flits"), &mut keys);
    }
    if let Some(ends) = topology.neighbours.filter(|_| has("has circuits")) {
        keys["circuits"] = circuits(&mut dice("circuits"), &[ends.map(|end| scenario.router_number(end))]);
        scenario.may_drop = true;
    }
    if has("has overrides") {
        hardware::add_overrides(&mut dice("overrides"), &mut keys, &scenario);
    }
    if dice("is probed").chance(0.2) {
        sign_off::add_probes(&mut dice("probes"), topology.neighbours, &mut keys, &scenario);
    }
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
