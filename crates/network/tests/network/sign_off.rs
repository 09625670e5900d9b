//! Expectations and costs.

use serde_json::json;

use crate::study::{DRAGONFLY, Study, switch};

/// One packet, which takes 150 ns.
fn expecting(entry: &str) -> Study {
    switch(2).flow(0, 1, "messages = 1, size = '1200B', load = 1").with(&format!("expect = [{{ {entry} }}]"))
}

#[test]
fn an_expectation_is_met_up_to_its_bound_and_no_further() {
    for (entry, is_met) in [
        ("figure = 'packet_latency_ps.max', at_most = '150ns'", true),
        ("figure = 'packet_latency_ps.max', at_most = 149999", false),
        ("figure = 'packet_latency_ps.mean', at_least = 150000, at_most = 1.5e5", true),
        ("figure = 'packet_latency_ps.mean', at_least = 150000.5, at_most = '1s'", false),
        ("figure = 'network.bytes_delivered', equals = '1.2kB'", true),
        ("figure = 'traffic.0.messages.sent', equals = 2", false),
        ("figure = 'outcome', equals = 'completed'", true),
        ("figure = 'deadlock_free', equals = false", false),
        ("figure = 'inventory.bisection_bandwidth_bps', at_least = '0Gbps'", false),
    ] {
        assert_eq!(expecting(entry).run().json["expectations"][0]["met"], is_met, "{entry}");
    }
    let text = "packet_latency_ps.max is 150ns, and must be at most 100ns";
    assert_eq!(
        expecting("figure = 'packet_latency_ps.max', at_most = '0.1us'").run().json["expectations"],
        json!([{ "figure": "packet_latency_ps.max", "value": 150_000, "met": false, "text": text, "at_most": 100_000 }])
    );
}

#[test]
fn an_expectation_that_could_never_be_judged_is_refused_before_the_run() {
    for (entry, key) in [
        ("figure = 'packet_latency_ps.p98', at_most = 1", "figure"),
        ("figure = 'packet_latency_ps', at_most = 1", "figure"),
        ("figure = 'traffic.1.messages.sent', at_most = 1", "figure"),
        ("figure = 'traffic.0.iteration_time_ps', at_most = 1", "figure"),
        ("figure = 'inventory.price', at_most = 1", "figure"),
        ("figure = 'mean_hops'", "figure"),
        ("figure = 'mean_hops', at_most = '3us'", "at_most"),
        ("figure = 'completion_time_ps', at_least = '3KiB'", "at_least"),
        ("figure = 'outcome', at_most = 'lossy'", "at_most"),
        ("figure = 'deadlocked', equals = 'false'", "equals"),
    ] {
        assert_eq!(expecting(entry).build().err().expect(entry).key, format!("expect.0.{key}"), "{entry}");
    }
}

#[test]
fn the_cost_is_the_sum_over_routers_ports_and_links() {
    let costs = "cost.router = { price = 1000, watts = 0.1 }\ncost.port.price = 10\n\
                 cost.link = { endpoint.price = 1, local.price = 2, global = { price = 50, watts = 7 } }";
    let study = Study::new(DRAGONFLY).with(costs);
    // Nine groups of four routers, each with two endpoints, three local ports and two global ones.
    let price = f64::from(36 * 1000 + 36 * 7 * 10 + 72 + 54 * 2 + 36 * 50);
    let totals = |study: &Study| ["inventory/price", "inventory/watts"].map(|path| study.run().real(path));
    assert_eq!(totals(&study), [price, 255.6]);
    assert_eq!(totals(&study.with("topology.planes = 2")), [2.0 * price, 511.2]);
    assert_eq!(study.with("cost.port.watts = -1").build().err().unwrap().key, "cost.port.watts");
}

#[test]
fn a_part_costs_what_the_slowest_does_that_is_fast_enough() {
    // Two leaves, each with three endpoints at 100 Gb/s, and one spine at 400.
    let tree = "topology = { kind = 'clos', children = [3, 2], parents = [1, 1] }";
    let study = Study::new(tree).with("links.bandwidth = { endpoint = '100Gbps', global = '400Gbps' }");
    let price = |study: &Study, costs: &str| study.with(costs).run().real("inventory/price");
    let speeds = "{ 800Gbps = 8000, 100Gbps = 1, 400Gbps = 100 }";
    assert_eq!(price(&study, &format!("cost.port.price = {speeds}")), 406.0);
    assert_eq!(price(&study, &format!("cost.router.price = {speeds}")), 300.0);
    let links =
        "cost.link = { endpoint.price = { 200Gbps = 1 }, global.price = { 400Gbps = 100, 800Gbps = 8000 } }";
    assert_eq!(price(&study, links), 206.0);
    assert_eq!(price(&study.with("links.slow = [{ routers = [0, 2], factor = 0.3 }]"), links), 206.0);
    for (costs, key) in [("{ 100Gbps = 1 }", "cost.port.price"), ("{ fast = 1 }", "cost.port.price.fast")] {
        assert_eq!(study.with(&format!("cost.port.price = {costs}")).build().err().unwrap().key, key);
    }
}

#[test]
fn a_kind_of_link_that_has_no_cost_while_others_have_one_is_refused() {
    let graph = Study::new("topology = { kind = 'graph', file = 'wiring' }").file("0,1");
    let priced = graph.with("cost.link = { endpoint.price = 1, global.price = 50 }");
    assert_eq!(priced.clone().build().err().unwrap().key, "cost.link.local");
    let price = |study: Study| study.run().real("inventory/price");
    assert_eq!(price(priced.with("cost.link.local.price = 7")), 9.0);
    assert_eq!(price(priced.with("cost.link.local.price = 0")), 2.0);
    assert_eq!(price(graph.with("cost.router.price = 5")), 10.0);
}

#[test]
fn an_empty_trace_meets_no_bound_on_a_time() {
    for figure in ["completion_time_ps", "traffic.0.trace.end_time_ps"] {
        let verdicts = ["", "time_ps,source,destination,bytes", "0,0,1,9"].map(|text| {
            let study = switch(2).traffic("kind = 'trace', file = 'a.csv'").file(text);
            let run = study.with(&format!("expect = [{{ figure = '{figure}', at_most = '1us' }}]")).run();
            run.json["expectations"][0]["met"].clone()
        });
        assert_eq!(verdicts, [false, false, true], "{figure}");
    }
}

#[test]
fn a_chakra_trace_without_nodes_meets_no_bound_on_a_time() {
    for figure in ["completion_time_ps", "traffic.0.iteration_time_ps"] {
        let gate = format!("expect = [{{ figure = '{figure}', at_most = '1us' }}]");
        assert_eq!(crate::chakra::trace(&[&[], &[]]).with(&gate).run().json["expectations"][0]["met"], false);
    }
}
