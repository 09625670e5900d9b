//! Any number of rails, rail-only fabrics, and jobs that take a part of each server.

use std::collections::BTreeSet;

use crate::study::*;

/// Four servers of six endpoints on three rails, under a Clos with these keys.
fn racks(clos: &str) -> Study {
    Study::new(&format!("topology = {{ kind = 'clos', {clos} }}")).with(
        "servers = { endpoints = 6, rails = 3, scale_up = { bandwidth = '900Gbps', latency = '100ns' } }",
    )
}

const RAIL_ONLY: &str = "children = [8, 3], parents = [1, 0]";
const ALL_TO_ALL: &str = "kind = 'alltoall', algorithm = 'direct', size = '6000B'";

/// Each endpoint's router.
fn homes(study: &Study) -> Vec<u64> {
    let mut rows = study.uniform(1, 0.1).run().rows("endpoints", ["endpoint", "router"]);
    rows.sort_unstable();
    rows.into_iter().map(|[_, router]| router).collect()
}

fn refusal(study: &Study) -> String {
    study.clone().build().err().expect("it is refused").key
}

#[test]
fn endpoints_are_dealt_out_over_the_rails() {
    let expected = |home: fn(u64) -> u64| Vec::from_iter((0..24).map(home));
    assert_eq!(homes(&racks(RAIL_ONLY)), expected(|it| it % 3));
    assert_eq!(homes(&racks("children = [4, 6], parents = [1, 2]")), expected(|it| it / 12 * 3 + it % 3));
    // Where nothing joins the pods, each is one rail.
    assert_eq!(
        homes(&racks("children = [4, 2, 3], parents = [1, 2, 0]")),
        expected(|it| it % 3 * 2 + it / 12)
    );
    let tree = racks("children = [4, 6], parents = [1, 2]");
    assert_eq!(homes(&tree.with("servers.rails = 6")), homes(&tree.with("servers.rails = true")));
    assert_eq!(homes(&tree.with("servers.rails = 1")), homes(&tree.with("servers.rails = false")));
}

#[test]
fn a_rail_only_clos_runs_as_its_wiring_from_a_file_does() {
    let file: String = (0..24).map(|endpoint| format!("{},e{endpoint}\n", endpoint % 3)).collect();
    let graph = Study::new("topology = { kind = 'graph', file = 'wiring' }")
        .file(&file)
        .with("servers = { endpoints = 6, scale_up = { bandwidth = '900Gbps', latency = '100ns' } }");
    let [built_in, from_file] = [racks(RAIL_ONLY), graph].map(|study| study.traffic(ALL_TO_ALL).run());
    assert_near(built_in.real("completion_time_ps"), from_file.real("completion_time_ps"), 0.02);
    assert_eq!(built_in.count("packets/delivered"), from_file.count("packets/delivered"));
}

#[test]
fn servers_join_the_rails_of_a_rail_only_clos_under_every_routing() {
    for clos in [RAIL_ONLY, "children = [4, 2, 3], parents = [1, 2, 0], links = [1, 2, 1]"] {
        for routing in ["minimal", "destination", "adaptive", "valiant", "ugal"] {
            let mut study = racks(clos).with(&format!("routing.kind = '{routing}'")).traffic(ALL_TO_ALL);
            study.build().unwrap();
            assert!(study.warnings.is_empty(), "{:?}", study.warnings);
            for study in [ethernet(&study), study.with("topology.planes = 2"), study] {
                assert!(study.check().delivered_everything(), "{study}");
            }
        }
    }
}

#[test]
fn without_a_scale_up_switch_what_is_for_another_rail_is_dropped_after_a_warning() {
    let credits = Study::new("topology = { kind = 'clos', children = [2, 2, 2], parents = [1, 2, 0] }")
        .with("transport.max_retries = 1")
        .traffic("kind = 'shift', by = 2, arrivals = 'together', messages = 1, size = '1B'");
    for mut study in [ethernet(&credits), credits] {
        study.build().unwrap();
        assert!(study.warnings.iter().any(|warning| warning.key == "topology.parents"));
        assert_eq!(study.run().count("messages/failed"), 4);
    }
}

#[test]
fn rails_that_do_not_fit_are_refused() {
    for rails in [0, 2, 4] {
        assert_eq!(refusal(&racks(RAIL_ONLY).with(&format!("servers.rails = {rails}"))), "servers.rails");
    }
    assert_eq!(refusal(&racks("children = [8, 3], parents = [0, 0]")), "topology.parents");
}

fn with_endpoints(selection: &str) -> Study {
    let stream = "kind = 'shift', by = 1, arrivals = 'together', messages = 1, size = '1B'";
    racks(RAIL_ONLY)
        .with("output.records = ['messages']")
        .traffic(&format!("{stream}, endpoints = {{ {selection} }}"))
}

fn selected(selection: &str) -> Vec<u64> {
    let sources = with_endpoints(selection).run().rows("messages", ["source"]);
    Vec::from_iter(BTreeSet::from_iter(sources.into_iter().flatten()))
}

#[test]
fn a_selection_takes_so_many_of_each_server() {
    assert_eq!(selected("per_server = 2"), [0, 1, 6, 7, 12, 13, 18, 19]);
    assert_eq!(selected("per_server = 4, first = 6, count = 6"), [6, 7, 8, 9, 12, 13]);
    assert_eq!(selected("per_server = 2, first = 10"), [10, 11, 16, 17, 22, 23]);
    assert_eq!(selected("per_server = 2, stride = 4, count = 4"), [0, 4, 6, 10]);
    let drawn = selected("per_server = 4, random = 8");
    assert_eq!(Vec::from_iter(drawn.iter().map(|it| it % 6)), [0, 1, 2, 3, 0, 1, 2, 3]);
    assert_eq!(BTreeSet::from_iter(drawn.iter().map(|it| it / 6)).len(), 2);
}

#[test]
fn a_selection_that_a_server_has_no_room_for_is_refused() {
    for (selection, key) in [
        ("per_server = 0", ".per_server"),
        ("per_server = 7", ".per_server"),
        ("per_server = 3, first = 4", ".per_server"),
        ("per_server = 4, count = 17", ".count"),
        ("per_server = 4, random = 6", ".random"),
        ("per_server = 4, list = [0, 1]", ""),
    ] {
        assert_eq!(refusal(&with_endpoints(selection)), format!("traffic.0.endpoints{key}"));
    }
}
