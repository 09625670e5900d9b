//! Wirings that are read from files.

use warpsim_model::{FromScenario, Time};

use crate::study::*;

fn graph(file: &str) -> Study {
    Study::new("topology = { kind = 'graph', file = 'wiring' }").file(file)
}

fn latency_ns(study: &Study, from: u32, to: u32) -> f64 {
    study.flow(from, to, "messages = 1, size = '1200B', load = 1").check().real("packet_latency_ps/max")
        / 1000.0
}

#[test]
fn an_edge_list_gives_each_link_its_latency_and_bandwidth() {
    let study = graph("# a chain\nfrom,to,latency,bandwidth\n0,1,7ns,25Gbps\n1,2\n");
    assert_eq!(latency_ns(&study, 1, 2), 20.0 + 50.0 + 60.0 + 100.0);
    // The slowest link sets the time, though the packet leaves by faster ones.
    assert_eq!(latency_ns(&study, 0, 2), 20.0 + 57.0 + 90.0 + 400.0);
}

#[test]
fn an_edge_list_may_place_endpoints_which_keep_their_numbers() {
    let study = graph("r0,r1\nr1,r2\ne0,r2,3ns\nr0,e1\nr2,e2\n");
    assert_eq!(study.run().rows("endpoints", ["endpoint", "router"]), [[0, 2], [1, 0], [2, 2]]);
    assert_eq!(latency_ns(&study, 0, 2), 13.0 + 30.0 + 100.0);
}

#[test]
fn memory_is_estimated_whichever_numbers_the_endpoints_have() {
    let footprint = |file| graph(file).uniform(10, 0.5).build().unwrap().footprint();
    assert_eq!(footprint("0,1\n0,e5\n1,e9000000\n"), footprint("0,1\n0,e0\n1,e1\n"));
}

/// Even endpoints hang on router 0 and odd ones on router 1, as in a rail-optimised cluster.
const RAILS: &str = "0,1\n0,e0\n1,e1\n0,e2\n1,e3\n";

#[test]
fn traffic_and_tables_use_the_files_numbers() {
    let study = graph(RAILS).flow(0, 2, "messages = 1, size = '1B', load = 1");
    let outcome = study.with("output.records = ['messages']").check();
    assert_eq!(outcome.real("mean_hops"), 1.0);
    assert_eq!(outcome.rows("messages", ["source", "destination"]), [[0, 2]]);
    let outputs = outcome.rows("links", ["router", "port", "to"]);
    assert_eq!(outputs, [[0, 0, 1], [0, 1, 0], [0, 2, 2], [1, 0, 0], [1, 1, 1], [1, 2, 3]]);
}

#[test]
fn faults_and_diagnostics_use_the_files_numbers() {
    let study = graph(RAILS).flow(1, 2, "messages = 1, size = '1B', load = 1, start = '1us'");
    let diagnostic = study.fault("kind = 'duplicate-ack', endpoint = 2, at = '0ns'").try_run().unwrap_err();
    assert_eq!(diagnostic.lp, "endpoint 1");
    let outcome = study.fault("kind = 'router-down', router = 1, at = '0ns'").with(UNRELIABLE).run();
    assert_eq!(outcome.count("messages/failed"), 1);
}

#[test]
fn endpoint_numbers_may_have_gaps() {
    let mut study = graph("0,1\n1,e1\n0,e4\n1,e5\n0,e9\n").with("output.records = ['messages']");
    study.build().unwrap();
    assert_eq!(study.warnings.len(), 1);
    let pairs = |selection: &str| {
        let shift =
            format!("kind = 'shift', by = 1, messages = 1, size = '1B', load = 1, endpoints = {selection}");
        study.traffic(&shift).check().rows("messages", ["source", "destination"])
    };
    assert_eq!(pairs("{}"), [[1, 4], [4, 5], [5, 9], [9, 1]]);
    assert_eq!(pairs("{ first = 1, stride = 2, count = 2 }"), [[1, 5], [5, 1]]);
    assert_eq!(study.run().rows("endpoints", ["endpoint", "router"]), [[1, 1], [4, 0], [5, 1], [9, 0]]);
    let refusal = study.flow(1, 2, "messages = 1, size = '1B', load = 1").build().err().unwrap();
    assert_eq!((&*refusal.key, &*refusal.problem), ("traffic.0.to", "there is no endpoint 2"));
}

#[test]
fn an_anynet_latency_is_for_the_direction_written() {
    let study = graph("router 0 node 0 4 router 1 9\nrouter 1 node 1 router 2\nrouter 2 router 1\n");
    assert_eq!([latency_ns(&study, 0, 1), latency_ns(&study, 1, 0)], [174.0 + 9.0, 174.0 + 50.0]);
}

#[test]
fn a_graph_is_cut_at_its_long_links() {
    let file = "0,2,5ns\n2,4,5ns\n1,3,5ns\n3,5,5ns\n0,1,1us\n4,5,2us\n";
    let layout = graph(file).build().unwrap().layout();
    let seams: Vec<_> = layout.iter().map(|segment| segment.lookahead).collect();
    // A header takes 4 ns on the wire.
    assert_eq!(seams[..5], [9, 9, 1004, 9, 9].map(Time::from_ns));
}

#[test]
fn packets_between_the_pieces_of_a_broken_graph_are_dropped() {
    let mut study = graph("0,1\n2,3\n").with(UNRELIABLE).traffic("kind = 'alltoall', size = '1B'");
    study.build().unwrap();
    assert_eq!((study.warnings.len(), study.check().count("packets/dropped")), (1, 8));
}

#[test]
fn a_bad_line_is_named() {
    let files = [
        "0,1\ne1,e2",
        "0,1\n1,2,5",
        "0,1\n1,x",
        "0,1\n1,99999999999",
        "0,e0\n1,e0",
        "router 0\nrouter 1 nod 2",
        "0,1\n1,2,1ns,0bps",
    ];
    for file in files {
        let invalid = graph(file).build().err().unwrap();
        assert!(invalid.key == "topology.file" && invalid.problem.contains("wiring, line 2"), "{invalid}");
    }
}

#[test]
fn only_the_routers_that_a_file_names_exist() {
    for file in ["1,2\n2,8388608\n", "router 1 router 2\nrouter 2 router 8388608\n"] {
        let outcome = graph(file).uniform(10, 0.5).check();
        assert_eq!(outcome.rows("endpoints", ["endpoint", "router"]), [[0, 1], [1, 2], [2, 8_388_608]]);
        assert!(outcome.count("routers") == 3 && outcome.delivered_everything());
    }
}

/// Endpoints 0 and 1 hang on the ends of a chain.
const GAPS: &str = "10,20\n20,30\n10,e0\n30,e1\n";
const NAMED: &str = "leaf10,spine\nspine,leaf2\nleaf2,e0\nleaf10,e1\n";

#[test]
fn faults_slow_links_tables_and_diagnostics_use_the_files_router_numbers() {
    let study = graph(GAPS).flow(0, 1, "messages = 1, size = '1200B', load = 1");
    let failed = study.fault("kind = 'link-down', routers = [20, 30], at = '0ns'").with(UNRELIABLE).check();
    assert_eq!(failed.rows("outages", ["router", "port"]), [[20, 1], [30, 0]]);
    assert_eq!(
        failed.rows("links", ["router", "to"]),
        [[10, 0], [10, 20], [20, 10], [20, 30], [30, 1], [30, 20]]
    );
    let events =
        study.with("output.records = ['events']").run().rows("events", ["receiver_kind", "receiver"]);
    assert!(events.iter().all(|&[kind, number]| kind == 1 || [10, 20, 30].contains(&number)));
    let slow = study.with("links.slow = [{ router = 20, factor = 0.5 }]");
    assert_eq!(latency_ns(&slow, 0, 1), latency_ns(&study, 0, 1) + 100.0);
    let diagnostic = study.fault("kind = 'duplicate-credit', router = 20, at = '0ns'").try_run().unwrap_err();
    assert_eq!(diagnostic.lp, "router 10");
    let refusal = study.fault("kind = 'router-down', router = 2, at = '0ns'").build().err().unwrap();
    assert_eq!((&*refusal.key, &*refusal.problem), ("faults.0.router", "there is no router 2"));
}

#[test]
fn each_planes_router_numbers_follow_the_highest_of_the_plane_before() {
    let study = graph(GAPS).with("topology.planes = 2").with(UNRELIABLE).uniform(1, 0.5);
    let outcome = study.fault("kind = 'link-down', routers = [41, 51], at = '0ns'").check();
    assert_eq!(outcome.rows("outages", ["router"]), [[41], [51]]);
    assert!(study.fault("kind = 'router-down', router = 72, at = '0ns'").build().is_err());
}

#[test]
fn named_routers_are_numbered_in_the_order_of_their_names_and_faults_may_name_them() {
    let study = graph(NAMED).flow(0, 1, "messages = 1, size = '1200B', load = 1");
    let failed =
        study.fault("kind = 'link-down', routers = ['spine', 'leaf10'], at = '0ns'").with(UNRELIABLE).check();
    assert_eq!(failed.rows("endpoints", ["endpoint", "router"]), [[0, 0], [1, 1]]);
    assert_eq!(failed.rows("outages", ["router"]), [[1], [2]]);
    let diagnostic =
        study.fault("kind = 'duplicate-credit', router = 'spine', at = '0ns'").try_run().unwrap_err();
    assert_eq!(diagnostic.lp, "router 0 (leaf2)");
    let refusal = study.with("links.slow = [{ router = 'leaf3', factor = 0.5 }]").build().err().unwrap();
    assert_eq!(refusal.problem, "there is no router leaf3");
}

#[test]
fn a_warning_names_a_link_as_the_file_does() {
    let study = graph(&NAMED.replace("spine,leaf2", "spine,leaf2,20us"));
    let text =
        study.flow(0, 1, "messages = 200, size = '1200B', load = 1").run().json["warnings"].to_string();
    assert!(text.contains("the link from router 0 (leaf2) to router 2 (spine)"), "{text}");
}

#[test]
fn a_first_line_that_may_be_a_heading_or_a_link_is_refused() {
    for heading in ["router1,router2", "r0, r1"] {
        let invalid =
            graph(&format!("{heading}\n0,1\n0,2\n2,e0\n1,e1\n")).build().err().expect("it is refused");
        assert!(invalid.problem.contains("line 1: it may be a heading or a link"), "{invalid}");
    }
    assert!(graph("router1,router2,\nr0,r1\nr0,r2\nr2,e0\nr1,e1\n").build().is_err());
    for links in ["r0,r1\n", "r0,r1\n1,r2\n", "r0,r1,5ns\n1,2\n", "r0,r1\ne0,r0\ne1,r1\n"] {
        graph(links).build().unwrap();
    }
}

#[test]
fn a_packet_that_is_given_an_even_faster_link_still_waits_for_its_tail() {
    let file = "0,e0,,10Gbps\n0,e1\n1,e2\n1,e3\n0,1,,20Gbps\n0,1\n";
    let entry = |from, messages| {
        format!(
            "{{ kind = 'incast', endpoints = {{ first = {from}, count = 1 }}, to = [{}], \
             messages = {messages}, size = '1200B', load = 0.7 }}",
            from + 2
        )
    };
    let study = graph(file).with(UNRELIABLE).with("links.bandwidth = '400Gbps'\nrouting.kind = 'adaptive'");
    let outcome = study.with(&format!("traffic = [{}, {}]", entry(0, 300), entry(1, 12_000))).check();
    // Three links and two routers, and the whole packet at 10 Gbps.
    assert_eq!(outcome.count("traffic/0/message_latency_ps/min"), 130_000 + 10 * PACKET_PS);
}
