//! Random networks with background traffic, in each of which one cause of delay is planted.

use std::fs::File;

use parquet::file::reader::SerializedFileReader;
use parquet::record::RowAccessor;
use serde_json::Value;

use crate::dice::Dice;
use crate::program::Finished;
use crate::{explain, run};

/// Each has 128 endpoints, and so many routers.
const TREES: [(&str, u64); 2] =
    [("kind = 'fat-tree', radix = 16, tiers = 2", 24), ("kind = 'fat-tree', radix = 8, tiers = 3", 80)];
const OTHERS: [(&str, u64); 2] = [
    ("kind = 'hyperx', dimensions = [8, 4], endpoints_per_router = 4", 32),
    (
        "kind = 'dragonfly', groups = 8, routers_per_group = 8, endpoints_per_router = 2, global_links_per_router = 4",
        64,
    ),
];
const ENDPOINTS: u64 = 128;
const MICROSECOND: u64 = 1_000_000;

const CREDIT: [(&str, &str); 4] = [
    ("buffer = '32KiB'", "kind = 'reliable'"),
    ("buffer = '32KiB', queueing = 'fifo'", "kind = 'reliable'"),
    ("buffer = '16KiB', shared_buffer = '32KiB', speedup = 2", "kind = 'reliable'"),
    ("buffer = '64KiB'", "window = '32KiB'"),
];
const ETHERNET: [(&str, &str); 4] = [
    ("kind = 'ethernet', ecn = {}, trimming = true", "kind = 'uet'"),
    ("kind = 'ethernet', ecn = {}, trimming = true", "kind = 'uet', congestion_control = 'rccc'"),
    ("kind = 'ethernet', ecn = {}, forwarding = 'cut-through'", "kind = 'uet'"),
    ("kind = 'ethernet', ecn = {}, shared_buffer = '2MiB', pfc = true", "kind = 'roce'"),
];
/// Nothing but pauses holds these senders back.
const LOSSLESS: (&str, &str) =
    ("kind = 'ethernet', shared_buffer = '1MiB', pfc = true", "kind = 'roce', congestion_control = 'none'");

#[derive(Clone, Copy, Debug, PartialEq)]
enum Plant {
    Incast,
    SlowRouter,
    FailedLink,
    PfcStorm,
}

/// Whether the first cause is the planted one. If not, it prints the case.
fn is_found(plant: Plant, seed: u64) -> bool {
    let dice = &mut Dice::new(seed, &format!("{plant:?}"));
    let is_ethernet = plant == Plant::PfcStorm || dice.chance(0.5);
    let (router, transport) = match plant {
        Plant::PfcStorm => LOSSLESS,
        _ => dice.pick(if is_ethernet { &ETHERNET[..] } else { &CREDIT }),
    };
    let shapes = if is_ethernet || dice.chance(0.5) { TREES } else { OTHERS };
    let (topology, routers) = dice.pick(&shapes);
    let routing = if is_ethernet { "ecmp" } else { dice.pick(&["minimal", "spray", "adaptive"]) };
    let (load, size) = (dice.number(15..=30), dice.pick(&[4, 16, 32]));
    let (victim, slow, start) = (dice.index(ENDPOINTS), dice.index(routers), dice.number(20..=50));
    let (mut links, mut flood, mut fault) = Default::default();
    match plant {
        Plant::SlowRouter => {
            links = format!(", slow = [{{ router = {slow}, factor = 0.0{} }}]", dice.number(3..=8))
        }
        Plant::FailedLink => fault = format!("{{ kind = 'link-down', at = '{start}us', random = 1 }}"),
        Plant::Incast | Plant::PfcStorm => {
            let (senders, size) = (dice.number(12..=40), dice.pick(&[128, 256]));
            let size = if plant == Plant::PfcStorm { 4 * size } else { size };
            flood = format!(
                "{{ kind = 'incast', endpoints = {{ random = {senders} }}, to = [{victim}], start = '{start}us', \
                 arrivals = 'together', messages = 1, size = '{size}KiB' }}"
            );
        }
    }
    let [links, flood, fault]: [String; 3] = [links, flood, fault];
    let scenario = format!(
        "seed = {seed}
        topology = {{ {topology} }}
        links = {{ bandwidth = '100Gbps', latency = {{ endpoint = '50ns', local = '100ns', global = '300ns' }}{links} }}
        router = {{ delay = '200ns', {router} }}
        routing = {{ kind = '{routing}' }}
        transport = {{ mtu = '4KiB', header = '64B', {transport} }}
        hello = {{ every = '10us', dead_after = 3 }}
        traffic = [{{ kind = 'uniform', duration = '120us', size = '{size}KiB', load = 0.{load} }}, {flood}]
        faults = [{fault}]"
    );
    let run = run(&scenario);
    let cause = &explain(&run, "")["causes"][0];
    let number = |key: &str| cause[key].as_u64().unwrap_or(u64::MAX);
    let begins_on_time = number("from_ps").abs_diff(start * MICROSECOND) < 20 * MICROSECOND;
    let is_flooded = cause["kind"] == "endpoint" && cause["to"] == victim && cause["traffic"] == 1;
    let is_found = match plant {
        Plant::Incast => is_flooded && begins_on_time,
        Plant::PfcStorm => is_flooded && begins_on_time && cause["links_held_back"] != 0,
        Plant::SlowRouter => {
            cause["reason"] == "slow"
                && (cause["router"] == slow || cause["kind"] != "endpoint" && cause["to"] == slow)
        }
        Plant::FailedLink => cause["reason"] == "down" && has_failed(cause, &run) && begins_on_time,
    };
    if !is_found {
        println!("{plant:?} was missed in\n{scenario}\nThe first cause is {cause}");
    }
    is_found
}

fn has_failed(link: &Value, run: &Finished) -> bool {
    let outages = SerializedFileReader::new(File::open(run.folder().join("tables/outages.parquet")).unwrap());
    let mut rows = outages.unwrap().into_iter().map(Result::unwrap);
    rows.any(|row| link["router"] == row.get_long(0).unwrap() && link["port"] == row.get_long(1).unwrap())
}

/// `WARPSIM_PLANTED=200` tries more.
fn is_named_first_in_19_of_20(plant: Plant) {
    let cases = std::env::var("WARPSIM_PLANTED").map_or(20, |cases| cases.parse().unwrap());
    let found = (0..cases).filter(|&seed| is_found(plant, seed)).count() as u64;
    println!("{plant:?}: {found} of {cases}");
    assert!(20 * found >= 19 * cases);
}

#[test]
fn an_incast_is_named_first() {
    is_named_first_in_19_of_20(Plant::Incast);
}

#[test]
fn a_slow_router_is_named_first() {
    is_named_first_in_19_of_20(Plant::SlowRouter);
}

#[test]
fn a_failed_link_is_named_first() {
    is_named_first_in_19_of_20(Plant::FailedLink);
}

#[test]
fn the_root_of_a_pfc_storm_is_named_first() {
    is_named_first_in_19_of_20(Plant::PfcStorm);
}
