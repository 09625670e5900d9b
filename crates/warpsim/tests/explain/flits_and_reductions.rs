//! Packets that go flit by flit, and those that switches reduce.

use serde_json::Value;

use crate::{explain, list, run};

const FLITS: &str = "buffer = '1KiB', flit = '32B', virtual_channels = 1";
const REDUCING: [&str; 3] = [
    "buffer = '64KiB', reduction = true",
    "kind = 'ethernet', reduction = true",
    "buffer = '8KiB', flit = '256B', reduction = true",
];
const ALLREDUCE: &str = "{ kind = 'allreduce', algorithm = 'in-network', size = '256KiB' }";
const FLOOD: &str = "kind = 'incast', arrivals = 'together', messages = 1, size = '256KiB'";
const STREAM: &str =
    "{ kind = 'incast', endpoints.list = [1], to = [4], load = 0.3, messages = 60, size = '4KiB' }";
const OUTAGE: &str = "faults = [{ kind = 'link-down', routers = [1, 2], at = '5us', silent = true }]";

/// Of a run on a line of four routers, with two endpoints at each.
fn explanation(router: &str, keys: &str, traffic: &str) -> Value {
    let transport = if router.contains("ethernet") { "uet" } else { "reliable" };
    let scenario = format!(
        "topology = {{ kind = 'mesh', dimensions = [4], endpoints_per_router = 2 }}
        links.bandwidth = '100Gbps'
        links.latency = {{ endpoint = '1ns', local = '1ns' }}
        router = {{ delay = '1ns', {router} }}
        transport.kind = '{transport}'
        traffic = [{traffic}]
        {keys}"
    );
    explain(&run(&scenario), "")
}

fn slow(endpoint: u32) -> String {
    format!("links.slow = [{{ endpoint = {endpoint}, factor = 0.25 }}]")
}

#[test]
fn a_slow_link_is_blamed_for_the_channels_that_its_packets_hold_further_on() {
    let traffic = format!("{{ {FLOOD}, endpoints.list = [0], to = [7] }}, {STREAM}");
    let cause = &explanation(FLITS, &slow(0), &traffic)["causes"][0];
    assert!(cause["reason"] == "slow" && cause["messages"].as_u64() > Some(30), "{cause}");
}

#[test]
fn a_dead_link_is_blamed_for_the_packets_of_flits_that_it_loses() {
    let cause = &explanation(FLITS, OUTAGE, STREAM)["causes"][0];
    assert!(cause["reason"] == "down" && cause["undelivered"].as_u64() > Some(30), "{cause}");
}

#[test]
fn a_reduction_in_an_idle_network_blames_no_link() {
    for router in REDUCING {
        let explanation = explanation(router, "", ALLREDUCE);
        assert!(list(&explanation["causes"]).is_empty(), "{explanation}");
        let slowest = &explanation["slowest"][0];
        assert_eq!(list(&slowest["hops"]).last().unwrap()["to"], slowest["destination"]);
    }
}

#[test]
fn one_ranks_slow_link_is_blamed_for_the_delay_of_every_rank() {
    for router in REDUCING {
        let cause = &explanation(router, &slow(7), ALLREDUCE)["causes"][0];
        assert!(cause["reason"] == "slow" && cause["endpoint"] == 7 && cause["messages"] == 8, "{cause}");
        // The vector takes 21.3 µs at the full rate, and three times that longer on this link.
        assert!((cause["delay_ps"].as_f64().unwrap() / (8.0 * 63.9e6) - 1.0).abs() < 0.1, "{cause}");
    }
}

#[test]
fn a_link_that_a_reduction_shares_with_a_flood_is_congested_by_both() {
    for router in REDUCING {
        let traffic = format!("{ALLREDUCE}, {{ {FLOOD}, endpoints.list = [3, 4], to = [2] }}");
        let cause = &explanation(router, "", &traffic)["causes"][0];
        assert!(
            cause["kind"] == "endpoint" && cause["to"] == 2 && list(&cause["shares"]).len() == 2,
            "{cause}"
        );
    }
}

#[test]
fn a_dead_link_is_blamed_for_a_reduction_that_never_ends() {
    for router in REDUCING {
        let cause = &explanation(router, OUTAGE, ALLREDUCE)["causes"][0];
        assert!(cause["reason"] == "down" && cause["undelivered"] == 8, "{cause}");
    }
}

fn first_cause_in_a_tree(keys: &str) -> Value {
    let links = "links.bandwidth = '100Gbps'\nlinks.latency = { endpoint = '2ns', global = '5ns' }";
    let run = run(&format!("topology = {{ kind = 'fat-tree', radix = 8, tiers = 2 }}\n{links}\n{keys}"));
    explain(&run, "")["causes"][0].take()
}

#[test]
fn an_incast_of_packets_that_lie_across_several_routers_is_blamed_on_its_last_link() {
    let cause = first_cause_in_a_tree(
        "router = { delay = '5ns', buffer = '1KiB', flit = '128B' }
        traffic = [{ kind = 'incast', to = [31], load = 0.0625, messages = 60, size = '4KiB' }]",
    );
    assert!(cause["to"] == 31 && cause["delay_share"].as_f64() > Some(0.8), "{cause}");
}

#[test]
fn a_slow_link_is_blamed_for_an_allgather_whose_window_it_keeps_full() {
    let cause = first_cause_in_a_tree(
        "links.slow = [{ endpoint = 5, factor = 0.1 }]
        router = { delay = '50ns', buffer = '1MiB', reduction = true }
        traffic = [{ kind = 'collective', operation = 'allgather', algorithm = 'in-network', size = '4MiB' }]",
    );
    assert!(cause["reason"] == "slow" && cause["delay_share"].as_f64() > Some(0.8), "{cause}");
}
