//! Designs that can't be built are refused, with the key at fault.

use warpsim_model::FromScenario;

use crate::study::*;

const HUGE: &str = "9223372036854775807";

#[track_caller]
fn assert_refused(mut study: Study, key: &str) {
    assert_eq!(study.build().err().map(|invalid| invalid.key).as_deref(), Some(key), "{study}");
}

#[test]
fn a_bad_value_is_blamed() {
    let settings = [
        "router.buffer = '15B'",
        "router.flit = '0B'",
        "router.buffer = '9TB'",
        "router.delay = '18000000s'",
        "router.virtual_channels = 0",
        "topology.groups = 0",
        "topology.groups = 16000000",
        "topology.groups = HUGE",
        "topology.routers_per_group = 70000",
        "topology.endpoints_per_router = 70000",
        "topology.global_links_per_router = 1",
        "topology.global_links_per_router = 70000",
        "links.bandwidth = '0bps'",
        "links.loss = nan",
        "links.loss = 1.5",
        "links.latency.global = '18000000s'",
        "transport.mtu = '0B'",
        "transport.header = '1TB'",
        "transport.window = '1B'",
        "transport.retransmit_after = '0ns'",
        "transport.max_retries = HUGE",
        "hello.every = '0ns'",
        "hello.dead_after = 0",
        "output.sample_every = '0ns'",
        "output.measure.to = '0ns'",
    ];
    for setting in settings {
        let study = Study::new(DRAGONFLY).with(HELLO).with(&setting.replace("HUGE", HUGE));
        assert_refused(study, setting.split(' ').next().unwrap());
    }
}

#[test]
fn so_is_a_shape_that_cannot_be() {
    assert_refused(mesh("[]"), "topology.dimensions");
    assert_refused(mesh("[4, 0]"), "topology.dimensions");
    assert_refused(mesh("[100000, 100000, 100000, 100000, 100000]"), "topology.dimensions");
    assert_refused(Study::new("topology = { kind = 'fat-tree', radix = 5, tiers = 2 }"), "topology.radix");
    assert_refused(
        Study::new("topology = { kind = 'fat-tree', radix = 4000000, tiers = 3 }"),
        "topology.radix",
    );
    assert_refused(Study::new("topology = { kind = 'fat-tree', radix = 4, tiers = 4 }"), "topology.tiers");
    assert_refused(Study::new("topology = { kind = 'fat-tree', tiers = 2 }"), "topology.radix");
}

#[test]
fn a_routing_that_does_not_suit_is_refused_with_those_that_do() {
    let invalid = mesh("[4]").with("routing.kind = 'progressive'").build().err().unwrap();
    assert!(invalid.key == "routing.kind" && invalid.fix.contains("ugal"), "{invalid}");
}

#[test]
fn so_is_one_that_needs_more_channels_than_a_link_can_have() {
    let mut torus = mesh("[1020, 3, 3, 3, 3, 3, 3]").with("topology.kind = 'torus'");
    assert!(torus.build().is_ok());
    assert_refused(torus.with("routing.kind = 'spray'"), "routing.kind");
}

#[test]
fn traffic_must_fit_the_network() {
    let entries = [
        ("kind = 'incast', to = [3, 72]", "to"),
        ("kind = 'incast', to = []", "to"),
        ("kind = 'uniform', endpoints.first = 72", "endpoints.first"),
        ("kind = 'uniform', endpoints = { count = 37, stride = 2 }", "endpoints.count"),
        ("kind = 'uniform', endpoints.stride = 0", "endpoints.stride"),
        ("kind = 'uniform', endpoints.count = 1", "endpoints"),
        ("kind = 'zipf', exponent = -1", "exponent"),
        ("kind = 'shift'", "by"),
        (
            "kind = 'rpc', servers.first = 99, exponent = 1, requests = 1, request_size = '1B', response_size = '1B'",
            "servers.first",
        ),
        ("kind = 'alltoall', group_size = 7", "group_size"),
        ("kind = 'allreduce', algorithm = 'halving-doubling', group_size = 6", "group_size"),
        ("kind = 'allreduce', iterations = 4000000000", "iterations"),
    ];
    for (entry, key) in entries {
        let study =
            Study::new(DRAGONFLY).traffic(&format!("{entry}, messages = 1, size = '1kB', load = 0.5"));
        assert_refused(study, &format!("traffic.0.{key}"));
    }
    assert_refused(Study::new(DRAGONFLY).uniform(1, 0.0), "traffic.0.load");
    assert_refused(Study::new(DRAGONFLY).uniform(u32::MAX, 1e-9), "traffic.0.messages");
}

#[test]
fn so_must_faults() {
    let entries = [
        ("kind = 'link-down', routers = [0, 4]", "routers"),
        ("kind = 'link-down', routers = [0, 36]", "routers"),
        ("kind = 'link-down', routers = [0]", "routers"),
        ("kind = 'link-down', random = 91", "random"),
        ("kind = 'link-down', random = 1, repair_at = '1us'", "repair_at"),
        ("kind = 'router-down', router = 36", "router"),
        ("kind = 'duplicate-ack', endpoint = 72", "endpoint"),
        ("kind = 'stale-hello'", "router"),
    ];
    for (entry, key) in entries {
        assert_refused(
            Study::new(DRAGONFLY).fault(&format!("{entry}, at = '2us'")),
            &format!("faults.0.{key}"),
        );
    }
}

#[test]
fn all_of_a_topologys_links_can_fail_at_random() {
    for study in every_design() {
        let links = study.run().rows("links", ["kind"]).iter().filter(|&&[kind]| kind != 0).count() / 2;
        let failing =
            |count| study.fault(&format!("kind = 'link-down', at = '0us', random = {count}")).build();
        assert!(failing(links).is_ok() && failing(links + 1).is_err(), "{study}");
    }
}

#[test]
fn an_all_to_all_that_cannot_fit_in_memory_shows_in_the_footprint() {
    let (bytes, key) =
        mesh("[500, 500]").traffic("kind = 'alltoall', size = '1B'").build().unwrap().footprint();
    assert!(bytes.0 > 1 << 40 && key == "traffic");
}
