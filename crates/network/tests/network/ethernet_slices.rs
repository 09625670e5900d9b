//! Switches whose ports are in slices: they do what whole ones do, and let hosts exchange events less often.

use std::collections::BTreeSet;

use warpsim_model::{FastPaths, LpId, Model};
use warpsim_network::with_model;

use crate::study::*;

const ETHERNET: &str = r#"
    links = { bandwidth = "100Gbps", latency = { endpoint = "100ns", local = "200ns", global = "300ns" } }
    router = { kind = "ethernet", delay = "50ns", queue = "12kB" }
    routing.kind = "ecmp"
    transport = { kind = "uet", mtu = "1200B", header = "50B" }
    output.records = ["messages", "events", "buffers"]
    traffic = [
        { kind = "uniform", size = "12kB", messages = 12, load = 0.7 },
        { kind = "incast", to = [5], size = "24kB", messages = 1, arrivals = "together" },
    ]
"#;
/// Each with a link that leads down, and one that leads up.
const TREES: [(&str, [[u32; 2]; 2]); 5] = [
    ("kind = 'clos', children = [3, 2, 3], parents = [1, 2, 2]", [[6, 1], [7, 14]]),
    ("kind = 'clos', children = [2, 3, 2], parents = [1, 2, 1], links = [1, 3, 2]", [[6, 2], [7, 11]]),
    ("kind = 'clos', children = [2, 2, 2, 2], parents = [1, 2, 1, 2], planes = 2", [[10, 2], [8, 16]]),
    ("kind = 'clos', children = [1, 70], parents = [1, 10]", [[79, 5], [1, 70]]),
    ("kind = 'fat-tree', radix = 4, tiers = 3", [[10, 2], [8, 16]]),
];
/// The numbers of `wake`, `hello-timer` and `probe` in the table of events.
const TIMERS: [u64; 3] = [3, 7, 22];

fn tree(keys: &str) -> Study {
    Study::whole(ETHERNET).with(&format!("topology = {{ {keys} }}"))
}

fn lps(study: &Study) -> u32 {
    study.clone().build().unwrap().layout().iter().map(|segment| segment.lps).sum()
}

/// Returns the outcome with slices, in the check mode.
fn assert_same_as_whole(study: &Study) -> Outcome {
    assert!(lps(study) > lps(&study.with_whole_switches()), "there are no slices in\n{study}");
    let (sliced, whole) = (study.check(), study.with_whole_switches().run());
    assert_eq!(sliced.json, whole.json, "in\n{study}");
    for (one, other) in sliced.tables().zip(whole.tables()).filter(|((name, _), _)| *name != "events") {
        assert!(one == other, "the table {} differs in\n{study}", one.0);
    }
    let [one, other] = [&sliced, &whole].map(|outcome| {
        let mut events = outcome.rows("events", ["event", "time_ps", "sender", "receiver"]);
        events.retain(|[kind, ..]| !TIMERS.contains(kind));
        events
    });
    assert!(one == other, "the events differ in\n{study}");
    sliced
}

#[test]
fn slices_change_no_figure_and_no_table_under_congestion() {
    let variants = [
        "router.trimming = true",
        "routing.kind = 'spray'",
        "router.forwarding = 'cut-through'",
        "links.loss = 0.01",
    ];
    for (number, (keys, links)) in TREES.into_iter().enumerate() {
        let probes = links.map(|link| format!("{{ routers = {link:?} }}")).join(", ");
        for variant in [0, 1].map(|nth| variants[(number + nth) % variants.len()]) {
            let outcome =
                assert_same_as_whole(&tree(keys).with(variant).with(&format!("output.probes = [{probes}]")));
            assert!(
                outcome.count("packets/marked") > 0 && outcome.count("packets/retransmitted") > 0,
                "{keys}"
            );
        }
    }
}

#[test]
fn slices_take_the_detours_that_whole_switches_take() {
    for (keys, [down, up]) in TREES {
        let faults = format!(
            "faults = [{{ kind = 'link-down', routers = {down:?}, at = '1us', repair_at = '14us' }}, \
             {{ kind = 'link-down', routers = {up:?}, at = '3us' }}, {{ kind = 'link-down', random = 3, at = '5us' }}]"
        );
        let study = tree(keys).with("hello = { every = '1999ns', dead_after = 1 }");
        let outcome = assert_same_as_whole(&study.with(&faults));
        assert!(outcome.real("mean_hops") != study.run().real("mean_hops"), "{keys}");
    }
}

#[test]
fn a_switch_whose_ports_depend_on_each_other_stays_whole() {
    for keys in ["router.shared_buffer = '1MB'", "router.pfc = true", "routing.kind = 'adaptive'"] {
        let study = Study::whole(&ETHERNET.replace(r#", queue = "12kB""#, ""));
        let study = study.with(&format!("topology = {{ {} }}", TREES[0].0)).with(keys);
        assert_eq!(lps(&study), 16 + 18, "{keys}");
    }
}

#[test]
fn the_expected_flows_of_a_step_join_the_leaves_of_each_rail_in_each_pod() {
    let study = tree("kind = 'clos', children = [2, 8, 2], parents = [1, 2, 8]")
        .with(
            "servers = { endpoints = 4, rails = true, scale_up = { bandwidth = '1Tbps', latency = '1us' } }",
        )
        .with("host.flops = 1e14")
        .traffic(
            "kind = 'training', layers = 2, hidden = 1024, sequence = 128, batch = 4, \
             parallel = { tensor = 4, pipeline = 2, data = 4 }",
        );
    let network = study.clone().build().unwrap();
    let pairs = with_model!(network, |model| {
        let leaf = |lp: LpId| model.name(lp).trim_start_matches("router ").parse::<u32>().unwrap();
        BTreeSet::from_iter(
            model.fast_paths().expected_flows().into_iter().map(|flow| flow.map(leaf)).filter(|[a, b]| a < b),
        )
    });
    assert_eq!(pairs, [0, 1, 2, 3, 8, 9, 10, 11].map(|leaf| [leaf, leaf + 4]).into());
}

/// A tensor ring and a data ring share each scale-up port from the start, so a message's head crosses in the switch's latency.
#[test]
fn the_layout_allows_for_scale_up_ports_that_are_shared_from_the_start() {
    let outcome = tree("kind = 'clos', children = [2, 4], parents = [1, 2]")
        .with(
            "servers = { endpoints = 4, rails = true, scale_up = { bandwidth = '100Gbps', latency = '100ns' } }",
        )
        .with("host.flops = 1e14")
        .with(
            "traffic = [{ kind = 'training', algorithm = 'ring', layers = 1, hidden = 64, sequence = 64, batch = 4, \
             parallel = { tensor = 2, data = 4 } }]",
        )
        .check();
    assert!(outcome.delivered_everything());
}
