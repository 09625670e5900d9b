//! Ethernet flows that must not wait for nothing, and NICs whose defaults must suit their own links and paths.

use warpsim_engine::sequential::{Pause, Sequential};
use warpsim_model::Time;
use warpsim_network::with_model;

use crate::study::*;

/// A full packet takes 332.8 ns on a link.
const PACKET_PS: f64 = 332_800.0;
const FABRIC: &str = "
    topology = { kind = 'fat-tree', radix = 16, tiers = 2 }
    links = { bandwidth = '100Gbps', latency = { endpoint = '200ns', local = '200ns', global = '500ns' } }
    router = { kind = 'ethernet', delay = '300ns', ecn = true, trimming = true }
    transport.kind = 'uet'
";
const RCCC: &str = "transport.congestion_control = 'rccc'";
/// So that a crowd of messages is as many flows.
const PER_MESSAGE: &str = "transport.connections = 'per-message'";

fn fabric() -> Study {
    Study::whole(FABRIC)
}

/// With another topology.
fn fabric_on(topology: &str) -> Study {
    Study::whole(&FABRIC.replace("kind = 'fat-tree', radix = 16, tiers = 2", topology))
}

fn flood(study: &Study, senders: u32, size: &str) -> Study {
    study.traffic(&format!(
        "kind = 'incast', to = [0], endpoints = {{ first = 1, count = {senders} }}, arrivals = 'together', \
         messages = 1, size = '{size}'"
    ))
}

fn lone_flow(study: &Study, from: u32, to: u32, size: &str) -> Outcome {
    study.flow(from, to, &format!("arrivals = 'together', messages = 1, size = '{size}'")).run()
}

/// Runs a study that must end by a `deadline`, and might otherwise never.
fn run_by(deadline: &str, study: &Study) -> Outcome {
    let network = study.clone().build().unwrap();
    let until = deadline.parse::<Time>().unwrap();
    let pause = with_model!(network, |model| Sequential::new(model).run(until, u64::MAX)).unwrap();
    assert!(matches!(pause, Pause::Ended), "it still runs at {deadline}:\n{study}");
    study.run()
}

/// How many times as long as its packets need on one link a run took.
fn slowdown(outcome: &Outcome) -> f64 {
    outcome.real("completion_time_ps") / (outcome.real("packets/delivered") * PACKET_PS)
}

fn codes(outcome: &Outcome) -> Vec<&str> {
    outcome.json["warnings"]
        .as_array()
        .unwrap()
        .iter()
        .map(|warning| warning["code"].as_str().unwrap())
        .collect()
}

#[test]
fn all_of_a_flood_arrives_under_rccc() {
    let tree = fabric().with(RCCC).with("topology.tiers = 3");
    let one_switch = fabric_on("kind = 'mesh', dimensions = [1], endpoints_per_router = 4").with(RCCC);
    for study in [
        flood(&tree, 1023, "4KiB"),
        // A flow that waits for its turn has not failed, however few retries it has.
        flood(&tree.with("transport.max_retries = 2"), 1023, "20KiB"),
        flood(&tree.with("topology.radix = 32"), 8000, "4KiB"),
        flood(
            &one_switch.with("transport.congestion_control = { kind = 'rccc', empty_grant = '1MB' }"),
            3,
            "48KiB",
        ),
    ] {
        let outcome = run_by("20ms", &study);
        assert!(outcome.delivered_everything(), "{study}");
    }
}

#[test]
fn so_do_the_messages_of_a_sender_whose_requests_fill_its_own_link() {
    let pair = fabric_on("kind = 'mesh', dimensions = [1], endpoints_per_router = 2").with(RCCC);
    // With requests of the usual size it takes some 50,000 messages.
    let study = pair.with(PER_MESSAGE).with("transport.ack = '1kB'");
    let outcome =
        study.traffic("kind = 'shift', by = 1, arrivals = 'together', messages = 5000, size = '12kB'").run();
    assert_eq!((outcome.count("packets/dropped"), outcome.count("messages/failed")), (0, 0));
}

#[test]
fn a_flow_that_is_cut_off_does_not_back_off_because_others_of_its_nic_wait_their_turn() {
    let crowd = "kind = 'incast', to = [24], arrivals = 'together', size = '12kB', start = '1ms'";
    let study = fabric().with(RCCC).with(PER_MESSAGE).with(&format!(
        "traffic = [
            {{ kind = 'incast', to = [9], endpoints.list = [0], arrivals = 'together', messages = 1, size = '1MiB' }},
            {{ {crowd}, endpoints = {{ first = 0, count = 8 }}, messages = 100 }},
            {{ {crowd}, endpoints = {{ first = 32, count = 96 }}, messages = 4 }},
        ]"
    ));
    let fault = "kind = 'router-down', router = 1, at = '10us'";
    assert_eq!(run_by("6ms", &study.fault(fault)).count("messages/failed"), 1);
    let mended = run_by("5ms", &study.fault(&format!("{fault}, repair_at = '4ms'")));
    assert!(mended.delivered_everything());
}

#[test]
fn nor_for_much_longer_than_their_answers_are_late() {
    let study = fabric().with(RCCC).with(PER_MESSAGE).with("topology.radix = 8").with("transport.ack = '1kB'").with(
        "traffic = [
            { kind = 'incast', to = [5], endpoints.list = [0], arrivals = 'together', messages = 1, size = '1MiB' },
            { kind = 'incast', to = [24], endpoints = { first = 0, count = 4 }, arrivals = 'together', messages = 300, size = '12kB', start = '1ms' },
        ]",
    );
    let mended = study.fault("kind = 'router-down', router = 1, at = '10us', repair_at = '4ms'");
    assert!(run_by("10ms", &mended).delivered_everything());
}

#[test]
fn a_flow_whose_grants_are_all_dropped_still_gets_them() {
    let study = fabric_on(
        "kind = 'dragonfly-plus', groups = 3, leaves_per_group = 2, endpoints_per_router = 3, global_links_per_router = 2",
    );
    let study = study.with(
        "seed = 11296
        hello = { every = '100us', dead_after = 3 }
        faults = [{ kind = 'link-down', random = 1, at = '0ns' }, { kind = 'link-down', random = 1, at = '0ns' }]
        links.bandwidth = { endpoint = '400Gbps', global = '100Gbps', local = '10Gbps' }
        links.latency.global = '200ns'
        router = { delay = '200ns', ecn = false, trimming = false, pfc = true, shared_buffer = '1GiB', control_queue = '300B' }
        transport.header = '500B'
        transport.retransmit_after = '200us'
        transport.congestion_control = { kind = 'rccc', grant = '1MB', fair_idle_line = true }",
    );
    let outcome =
        run_by("100ms", &study.traffic("kind = 'uniform', messages = 3, load = 1, size = '35579B'"));
    assert!(outcome.delivered_everything());
}

#[test]
fn a_receiver_stops_granting_soon_after_its_flows_have_ended() {
    let study = fabric().with("transport.congestion_control = { kind = 'rccc', grant_rate = 0.01 }");
    let outcome = flood(&study, 30, "256KiB").run();
    // It goes on for 500 µs, and its last grant takes 131 µs.
    assert!(outcome.delivered_everything());
    assert!(
        outcome.totals.end.0 - outcome.count("completion_time_ps") < 650_000_000,
        "{}",
        outcome.totals.end
    );
}

#[test]
fn no_flow_waits_a_timeout_for_an_acknowledgement_that_its_receiver_holds() {
    let scatter = "kind = 'collective', operation = 'scatter', size = '32MiB'";
    let seldom = "transport.ack_every = '1MiB'";
    for study in [
        flood(&fabric().with("router.shared_buffer = '32MiB'"), 32, "1MiB"),
        fabric().traffic(scatter),
        fabric().with(seldom).traffic(&format!("{scatter}, endpoints.count = 24")),
    ] {
        let outcome = study.run();
        assert_eq!(outcome.count("packets/retransmitted"), 0, "{study}");
        assert!(slowdown(&outcome) < 1.1, "{} in\n{study}", slowdown(&outcome));
    }
}

#[test]
fn a_flow_goes_by_the_links_of_its_own_endpoints() {
    let roce = "router = { trimming = false, pfc = true, shared_buffer = '8MiB' }\ntransport.kind = 'roce'";
    for transport in ["", RCCC, "transport.congestion_control = 'none'", roce] {
        let times = [[0, 1, 2], [2, 0, 1]].map(|[idle, from, to]| {
            let wiring = format!("0,e{idle},200ns,100Gbps\n0,e{from},200ns,400Gbps\n0,e{to},200ns,400Gbps\n");
            let study = fabric_on("kind = 'graph', file = 'wiring'").with(transport).file(&wiring);
            slowdown(&lone_flow(&study, from, to, "10MB"))
        });
        assert!(times[0] == times[1] && times[0] < 0.27, "{times:?} with {transport}");
    }
}

#[test]
fn a_receiver_grants_all_its_planes_and_each_no_more_than_it_carries() {
    let study = fabric()
        .with(RCCC)
        .with("topology.planes = 4\ntransport = { load_balancing = 'ecmp', connections = 1 }");
    let outcome = flood(&study, 64, "2MiB").run();
    assert!(slowdown(&outcome) < 0.4, "{}", slowdown(&outcome));
    assert!(outcome.real("packets/trimmed") < 0.1 * outcome.real("packets/delivered"));
}

#[test]
fn a_flood_with_a_connection_in_each_plane_loses_only_its_first_windows() {
    let study = fabric().with(RCCC).with("topology.planes = 4\ntransport.load_balancing = 'ecmp'");
    let [short, long] = ["512KiB", "2MiB"].map(|size| flood(&study, 16, size).run());
    assert!(slowdown(&long) < 0.27, "{}", slowdown(&long));
    assert_near(long.real("packets/trimmed"), short.real("packets/trimmed"), 0.2);
}

#[test]
fn the_base_round_trip_is_that_of_the_longest_path() {
    // The first endpoint is in the middle of this line.
    let line = "1,0\n0,2\n2,3\n1,4\n";
    for (topology, hops) in [
        ("kind = 'torus', dimensions = [16, 16]", 16),
        ("kind = 'torus', dimensions = [32, 16, 8]", 28),
        ("kind = 'mesh', dimensions = [5, 7]", 10),
        ("kind = 'graph', file = 'wiring'", 4),
    ] {
        let network = fabric_on(&format!("{topology}, endpoints_per_router = 1")).file(line).build().unwrap();
        let round_trip = Time((hops + 2) * (337_920 + 400_000) + (hops + 1) * 600_000);
        let said = warpsim_model::FromScenario::describe(&network).join("\n");
        assert!(said.contains(&format!("a base round trip of {round_trip} ")), "not {round_trip}: {said}");
    }
}

#[test]
fn a_small_window_gets_a_warning_only_where_it_holds_flows_back() {
    for control in ["nscc", "rccc", "none"] {
        for planes in [1, 4] {
            let study = fabric()
                .with(&format!("transport.congestion_control = '{control}'\ntopology.planes = {planes}"));
            let small = study.with("transport.window = '8KiB'");
            assert_eq!(codes(&lone_flow(&small, 0, 127, "4MiB")), ["window_limited"], "{small}");
            for study in [flood(&study, 1, "4MiB"), flood(&study, 127, "1MiB"), flood(&small, 127, "1MiB")] {
                assert!(!codes(&study.run()).contains(&"window_limited"), "{study}");
            }
            assert!(codes(&lone_flow(&study, 0, 127, "4MiB")).is_empty(), "{study}");
        }
    }
}

#[test]
fn a_flood_that_mostly_waits_for_grants_is_not_blamed_on_its_first_window() {
    let study = Study::whole(
        "topology = { kind = 'fat-tree', radix = 4, tiers = 3, planes = 2 }
        links = { bandwidth = '100Gbps', latency = { endpoint = '50ns', local = '200ns', global = '1500ns' } }
        router = { kind = 'ethernet', delay = '200ns', ecn = true, trimming = true }
        transport = { kind = 'uet', congestion_control = 'rccc', window = '64KiB' }",
    );
    let flood =
        "kind = 'incast', endpoints.first = 4, to = [0], arrivals = 'together', messages = 1, size = '1MB'";
    assert!(!study.traffic(flood).run().warns_of("window_limited"));
}

#[test]
fn a_roce_flow_over_idle_planes_arrives_in_order_whichever_endpoint_sends_it() {
    let roce = "router = { kind = 'ethernet', pfc = true, shared_buffer = '4MiB' }
        transport = { kind = 'roce', load_balancing = 'oblivious' }";
    for planes in [3, 4] {
        let study = switch(5).with(roce).with(&format!("topology.planes = {planes}"));
        let outcomes = [0, 1, 2, 3]
            .map(|from| study.flow(from, 4, "arrivals = 'together', messages = 1, size = '1200kB'").check());
        let times = outcomes.each_ref().map(|outcome| outcome.count("completion_time_ps"));
        assert_eq!(times, [times[0]; 4]);
        assert!(outcomes.iter().all(|outcome| outcome.count("packets/retransmitted") == 0));
    }
}
