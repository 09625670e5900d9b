//! Ethernet switches, and the transports that run on them.

use crate::study::*;

const UET: &str = r#"
    links = { bandwidth = "100Gbps", latency = { endpoint = "100ns", local = "200ns", global = "500ns" } }
    router = { kind = "ethernet", delay = "30ns", ecn = {}, trimming = true }
    transport = { kind = "uet", mtu = "1200B", header = "50B" }
    output.records = ["messages"]
"#;
const ROCE: &str = r#"
    router = { shared_buffer = "1MiB", pfc = true, trimming = false, ecn = { min = "10kB", max = "40kB" } }
    transport.kind = "roce"
"#;
const NO_CONTROL: &str = "transport.congestion_control = 'none'";
const RCCC: &str = "transport.congestion_control = 'rccc'";
/// 32 endpoints, 4 at each of the leaves 0 to 7, under the top switches 8 to 11.
const TREE: &str = "topology = { kind = 'fat-tree', radix = 8, tiers = 2 }";
/// A 50 B acknowledgement's time on a link.
const ACK_PS: u64 = 4000;

fn tree() -> Study {
    Study::whole(UET).with(TREE)
}

fn together(study: &Study, rest: &str) -> Study {
    study.traffic(&format!("messages = 1, arrivals = 'together', {rest}"))
}

fn one_flow(study: &Study, packets: u64) -> Study {
    study.flow(0, 31, &format!("messages = 1, arrivals = 'together', size = '{}B'", 1200 * packets))
}

/// 16 senders of 500 packets each, which keep endpoint 0's link busy for [`INCAST_PS`].
fn incast(study: &Study) -> Study {
    together(study, "kind = 'incast', to = [0], endpoints = { first = 16 }, size = '600kB'")
}
const INCAST_PS: f64 = 16.0 * 500.0 * PACKET_PS as f64;

fn longest_queue(outcome: &Outcome) -> u64 {
    outcome.rows("links", ["peak_queue_bytes"]).last().unwrap()[0]
}

fn end(outcome: &Outcome) -> f64 {
    outcome.real("completion_time_ps")
}

#[test]
fn an_idle_path_takes_exactly_its_latencies_its_delays_and_its_times_on_the_wire() {
    let fixed = 2 * 100_000 + 2 * 500_000 + 3 * 30_000;
    for transport in ["", RCCC, ROCE] {
        for (forwarding, links) in [("store-and-forward", 4), ("cut-through", 1)] {
            let study = tree().with(transport).with(&format!("router.forwarding = '{forwarding}'"));
            let delivered = fixed + (9 + links) * PACKET_PS;
            let rows = one_flow(&study, 10).check().rows("messages", ["delivered_ps", "acknowledged_ps"]);
            assert_eq!(rows[0][0], delivered, "{study}");
            // Grants share the way back.
            assert!(transport == RCCC || rows[0][1] == delivered + fixed + links * ACK_PS, "{study}");
        }
    }
}

#[test]
fn a_message_that_is_alone_has_its_idle_latency() {
    let cut_through = tree().with("router.forwarding = 'cut-through'");
    let credit = Study::new(TREE).with("output.records = ['messages']\nrouting.kind = 'spray'");
    for study in
        [tree(), tree().with(ROCE), cut_through, credit.clone(), credit.with("routing.kind = 'ecmp'")]
    {
        for (planes, size) in [(1, 1), (1, 12_345), (4, 1), (4, 9600), (4, 9601), (4, 12_000)] {
            // Between two endpoints of one leaf, a short packet can't overtake.
            let study = study.with(&format!("topology.planes = {planes}"));
            let study = study.flow(0, 1, &format!("messages = 1, arrivals = 'together', size = '{size}B'"));
            let [latency, idle] = study.run().rows("messages", ["latency_ps", "idle_latency_ps"])[0];
            // The ports of a credit NIC start a picosecond apart.
            assert!((idle..idle + planes).contains(&latency), "{latency} and {idle} in\n{study}");
        }
    }
}

#[test]
fn a_packet_is_not_cut_through_faster_than_a_slow_link_brings_it() {
    let study =
        tree().with("router.forwarding = 'cut-through'\nlinks.slow = [{ router = 0, factor = 0.25 }]");
    let fixed = 2 * 100_000 + 2 * 500_000 + 3 * 30_000;
    // Its two slow links carry it at the same time.
    assert_eq!(one_flow(&study, 1).run().count("completion_time_ps"), fixed + 4 * PACKET_PS);
}

#[test]
fn slow_links_slow_credit_routers_too() {
    let study = one_flow(&Study::new(TREE).with("transport.window = '1MB'"), 1000);
    let slowed = study.with("links.slow = [{ router = 7, factor = 0.25 }]");
    assert_near(end(&slowed.run()) / end(&study.run()), 4.0, 0.02);
}

#[test]
fn a_receiver_acknowledges_the_first_packet_the_last_and_one_for_so_many_bytes() {
    let outcome = one_flow(&tree().with("transport.ack_every = '5000B'"), 100).run();
    assert_eq!(outcome.rows("endpoints", ["endpoint", "wire_bytes"])[31], [31, (1 + 24 + 1) * 50]);
}

#[test]
fn a_full_queue_trims_or_drops_and_never_outgrows_its_size() {
    for trimming in [true, false] {
        let outcome =
            incast(&tree().with(&format!("router = {{ queue = '20kB', trimming = {trimming} }}"))).run();
        let [trimmed, dropped] = ["trimmed", "dropped"].map(|key| outcome.count(&format!("packets/{key}")));
        assert!(outcome.delivered_everything() && (trimmed > 0, dropped > 0) == (trimming, !trimming));
        assert!((18_000..=20_000).contains(&longest_queue(&outcome)));
        assert_eq!(outcome.rows("time_series", ["max_queue_bytes"]).last(), Some(&[longest_queue(&outcome)]));
    }
}

#[test]
fn a_sender_whose_packets_come_just_as_room_is_made_loses_some_too() {
    let flow = "kind = 'incast', to = [0], messages = 1, arrivals = 'together', size = '600kB'";
    let study = tree().with(NO_CONTROL).with(&format!(
        "transport.window = '1MB'
         traffic = [
             {{ {flow}, endpoints = {{ list = [1] }}, start = '10ns' }},
             {{ {flow}, endpoints = {{ list = [2] }}, start = '50ns' }},
         ]"
    ));
    for trimming in [true, false] {
        let outcome = study.with(&format!("router = {{ queue = '20kB', trimming = {trimming} }}")).run();
        let rows = outcome.rows("endpoints", ["endpoint", "packets_retransmitted"]);
        assert!(rows[1][1].min(rows[2][1]) > 100, "{:?}", &rows[1..3]);
    }
}

#[test]
fn one_queue_takes_its_dynamic_share_of_a_shared_buffer() {
    let one_switch = "topology = { kind = 'mesh', dimensions = [1], endpoints_per_router = 32 }";
    for (factor, share) in [(1.0, 0.5), (3.0, 0.75), (0.25, 0.2)] {
        let keys = format!("router = {{ shared_buffer = '100kB', dynamic_threshold = {factor:?} }}");
        let outcome = incast(&Study::whole(UET).with(one_switch).with(&keys).with(NO_CONTROL)).run();
        assert_near(longest_queue(&outcome) as f64, share * 100e3, 0.06);
    }
}

#[test]
fn congestion_control_fills_the_last_link_with_far_fewer_trims() {
    let trims_without = incast(&tree().with(NO_CONTROL)).run().count("packets/trimmed");
    for control in ["", RCCC] {
        let outcome = incast(&tree().with(control)).check();
        assert_near(end(&outcome), INCAST_PS, 0.04);
        assert!(outcome.count("packets/trimmed") < trims_without / 10, "{control}");
        assert_eq!(outcome.count("packets/retransmitted"), outcome.count("packets/trimmed"));
    }
}

/// So many flows that the trimmed headers of one packet each would fill the last link.
fn header_flood() -> Study {
    let flood = "kind = 'incast', to = [0], messages = 40, arrivals = 'together', size = '6kB'";
    tree().traffic(flood).with("router.control_queue = '1MB'\ntransport.connections = 'per-message'")
}

#[test]
fn a_flood_whose_headers_crowd_out_its_data_ends_with_a_warning() {
    for control in ["", NO_CONTROL] {
        let outcome = header_flood()
            .with(control)
            .with("transport.max_trims = 50\nrouter.control_weight = 100000")
            .run();
        let warnings = outcome.json["warnings"].as_array().unwrap();
        assert!(warnings.iter().any(|warning| warning["code"] == "congestion_collapse"), "{warnings:?}");
        assert!(outcome.json["outcome"] == "lossy" && outcome.count("messages/delivered") > 0);
    }
}

#[test]
fn data_keeps_its_weighted_share_of_a_link_that_headers_would_fill() {
    for (weight, data_share) in [(25, 0.5), (75, 0.25)] {
        let study = header_flood().with(NO_CONTROL).with(&format!("router.control_weight = {weight}"));
        let study = study.with("transport.retransmit_after = '10ms'");
        let outcome = study.with("output.measure = { from = '50us', to = '250us' }").run();
        assert!(outcome.delivered_everything());
        assert_near(32.0 * outcome.real("accepted_load"), data_share, 0.01);
    }
}

#[test]
fn control_packets_that_wait_for_data_count_against_their_queue() {
    let study = header_flood().with("router = { control_weight = 1, control_queue = '2kB' }");
    let outcome = study
        .with("traffic = [{ kind = 'incast', to = [0], messages = 4, arrivals = 'together', size = '6kB' }]");
    let outcome = outcome.check();
    assert!(outcome.delivered_everything() && outcome.count("packets/dropped") > 0);
}

#[test]
fn a_flow_joins_the_idle_line_each_time_that_it_is_satisfied_unless_the_line_is_fair() {
    let grants = |is_fair: bool| {
        let keys = format!("transport.congestion_control = {{ kind = 'rccc', fair_idle_line = {is_fair} }}");
        // Behind a slow switch, a flow asks again and again for less than its receiver would give.
        let study = one_flow(&tree().with(&keys).with("links.slow = [{ router = 0, factor = 0.25 }]"), 1000);
        let outcome = study.with("transport.base_rtt = '3us'").run();
        outcome.rows("endpoints", ["endpoint", "wire_bytes"])[31][1] / 50
    };
    let (unfair, fair) = (grants(false), grants(true));
    assert!(unfair > fair + 200, "{unfair} and {fair} control packets");
}

#[test]
fn pfc_loses_nothing_and_dcqcn_spares_it_most_of_its_pauses() {
    // Hysteresis would itself spare many pauses.
    let lossless = tree().with(ROCE).with("router.resume_offset = '1B'");
    let [with, without] = ["", NO_CONTROL].map(|control| incast(&lossless.with(control)).check());
    for outcome in [&with, &without] {
        assert!(outcome.delivered_everything());
        assert_eq!(outcome.count("packets/dropped") + outcome.count("packets/retransmitted"), 0);
        let stalls = ["links", "endpoints"].into_iter().flat_map(|table| outcome.rows(table, ["stalls"]));
        assert_eq!(stalls.map(|[pauses]| pauses).sum::<u64>(), outcome.count("pauses"));
    }
    assert_near(end(&without), INCAST_PS, 0.01);
    assert!(with.count("packets/marked") > 0);
    // One seed's ratio is anywhere from 0.39 to 0.56.
    let [with, without] = ["", NO_CONTROL].map(|control| {
        let pauses =
            |seed| incast(&lossless.with(control).with(&format!("seed = {seed}"))).run().count("pauses");
        (0..10).map(pauses).sum::<u64>()
    });
    assert!(2 * with < without, "{with} pauses against {without}");
}

#[test]
fn too_little_headroom_is_warned_of_and_drops_packets() {
    let mut study = incast(&tree().with(ROCE).with(NO_CONTROL).with("router.headroom = '2kB'"));
    study.build().unwrap();
    assert!(study.warnings.iter().any(|warning| warning.key == "router.headroom"));
    let outcome = study.run();
    assert!(outcome.count("packets/dropped") > 0 && outcome.delivered_everything());
}

#[test]
fn a_pfc_deadlock_is_named_with_its_cycle() {
    let ring =
        Study::whole(UET).with("topology = { kind = 'torus', dimensions = [8], endpoints_per_router = 1 }");
    for hello in ["", "hello = { every = '100us', dead_after = 2 }"] {
        let study = ring.with(ROCE).with(NO_CONTROL).with(hello);
        let outcome = together(&study, "kind = 'shift', by = 3, size = '5MB'").check();
        assert!(outcome.deadlocked() && outcome.count("packets/dropped") == 0);
        let cycle = outcome.json["deadlock_cycle"].as_array().unwrap();
        assert_eq!(cycle.len(), 8);
        assert!(cycle.contains(&"router 0, class 0 of port 1 (from router 7)".into()), "{cycle:?}");
    }
}

#[test]
fn a_higher_class_passes_a_flood_at_switches_and_at_nics() {
    for transport in ["", ROCE] {
        let latency_in = |class: u8| {
            let traffic = format!(
                "traffic = [
                    {{ kind = 'incast', to = [0], endpoints.first = 16, messages = 4, size = '300kB', arrivals = 'together' }},
                    {{ kind = 'incast', to = [0], endpoints.first = 31, messages = 1, size = '12kB', arrivals = 'together', \
                       start = '100us', class = {class} }},
                ]"
            );
            tree()
                .with(transport)
                .with(NO_CONTROL)
                .with(&traffic)
                .run()
                .real("traffic/1/message_latency_ps/max")
        };
        let (urgent, plain) = (latency_in(5), latency_in(0));
        // An idle path takes 2.6 us. Trimmed packets go ahead of every class, and here take over half of the last link.
        assert!(urgent < 5e6 && plain > 50e6, "{urgent} and {plain} under {transport}");
    }
}

#[test]
fn spraying_beats_one_path_and_reps_steers_round_a_slow_switch() {
    let mean = |study: &Study, kind: &str| {
        let study = study.with(&format!("transport = {{ load_balancing = '{kind}', ack_every = '1B' }}"));
        together(&study, "kind = 'shift', by = 4, size = '2MB'").run().real("message_latency_ps/mean")
    };
    assert!(mean(&tree(), "oblivious") < 0.75 * mean(&tree(), "ecmp"));
    let degraded = tree().with("links.slow = [{ router = 8, factor = 0.25 }]");
    assert!(mean(&degraded, "reps") < 0.8 * mean(&degraded, "oblivious"));
}

#[test]
fn every_transport_gets_everything_through_lossy_links() {
    for transport in ["", RCCC, NO_CONTROL, ROCE] {
        let study = tree().with(transport).with("links.loss = 0.02\ntransport.retransmit_after = '20us'");
        let outcome = study.traffic("kind = 'uniform', messages = 8, size = '30kB', load = 0.5").check();
        assert!(outcome.delivered_everything() && outcome.count("packets/dropped") > 0, "{transport}");
        assert!(outcome.rows("messages", ["acknowledged_ps"]).iter().all(|&[time]| time < 1 << 40));
    }
}

#[test]
fn hellos_lead_round_a_dead_switch_and_without_them_its_flows_are_given_up() {
    let study = together(&tree().with(ROCE), "kind = 'shift', by = 4, size = '120kB'")
        .with("transport.retransmit_after = '50us'")
        .fault("kind = 'router-down', router = 8, at = '3us', silent = true");
    assert!(study.with(HELLO).run().delivered_everything());
    let outcome = study.run();
    assert!(outcome.json["outcome"] == "lossy" && outcome.rows("messages", ["bytes"]).len() == 32);
}

#[test]
fn every_topology_and_routing_rule_carries_it() {
    for design in every_design() {
        let study = design.with(UET).with("transport.retransmit_after = '50us'");
        let outcome = study.traffic("kind = 'uniform', messages = 2, size = '20kB', load = 0.9").run();
        assert!(outcome.delivered_everything(), "{study}");
    }
}

#[test]
fn a_trace_starts_a_flow_when_another_is_acknowledged_and_its_ids_are_recorded() {
    let matrix = "Nodes 32\n0->9 id 7 start 0 size 5000 send_done_trigger 1\n0->5 id 3 trigger 1 size 1\ntrigger id 1 oneshot";
    let outcome = tree().traffic("kind = 'trace', file = 'flows.cm'").file(matrix).run();
    let rows = outcome.rows("messages", ["id", "created_ps", "acknowledged_ps"]);
    assert_eq!([rows[0][0], rows[1][0], rows[0][1]], [3, 7, rows[1][2]]);
}

#[test]
fn a_round_trip_that_is_longer_than_virtual_time_is_refused() {
    let line = "topology = { kind = 'mesh', dimensions = [3000], endpoints_per_router = 1 }";
    let mut study = one_flow(
        &Study::whole(UET)
            .with(line)
            .with("links.latency = { endpoint = '1ns', local = '3600s', global = '3600s' }"),
        1,
    );
    assert_eq!(study.build().err().map(|invalid| invalid.key).as_deref(), Some("transport.base_rtt"));
}

#[test]
fn what_cannot_work_is_refused_by_key() {
    for (keys, key) in [
        ("transport.kind = 'reliable'", "transport.kind"),
        ("router.ecn = { min = '40kB', max = '10kB' }", "router.ecn.max"),
        ("router.ecn.probability = 2", "router.ecn.probability"),
        ("router.queue = '1249B'", "router.queue"),
        ("router = { queue = '1MB', shared_buffer = '1MB' }", "router.queue"),
        ("router = { pfc = true, queue = '1MB' }", "router.pfc"),
        ("router = { pfc = true, shared_buffer = '100kB' }", "router.shared_buffer"),
        ("transport.mtu = '64KiB'", "transport.mtu"),
        ("router.control_weight = 0", "router.control_weight"),
        ("transport.connections = 0", "transport.connections"),
        ("transport.connections = 257", "transport.connections"),
        ("transport.entropies = 0", "transport.entropies"),
        ("transport.congestion_control = 'dcqcn'", "transport.congestion_control"),
        ("transport = { kind = 'roce', congestion_control = 'rccc' }", "transport.congestion_control"),
        (
            "transport.congestion_control = { kind = 'nscc', decrease = 2 }",
            "transport.congestion_control.decrease",
        ),
        ("links.slow = [{ router = 12, factor = 0.5 }]", "links.slow.0.router"),
        ("links.slow = [{ router = 1, factor = 0 }]", "links.slow.0.factor"),
        ("traffic = [{ kind = 'alltoall', size = '1B', class = 8 }]", "traffic.0.class"),
    ] {
        assert_eq!(
            tree().with(keys).build().err().map(|invalid| invalid.key).as_deref(),
            Some(key),
            "{keys}"
        );
    }
}

#[test]
fn a_transport_that_needs_what_the_switch_lacks_is_warned_of_by_key() {
    let without_ecn = Study::whole(&UET.replace("ecn = {},", "")).with(TREE);
    for (mut study, keys) in [
        (tree(), &[][..]),
        (tree().with(ROCE), &[]),
        (without_ecn.with("router.ecn = true"), &[]),
        (without_ecn, &[]),
        (tree().with("router.ecn = false"), &["router.ecn"]),
        (
            tree().with("router = { queue = '10kB', ecn = { min = '10kB', max = '20kB' } }"),
            &["router.ecn.min"],
        ),
        (tree().with(RCCC).with("router.trimming = false"), &["router.trimming"]),
        (tree().with("transport.kind = 'roce'"), &["router.pfc"]),
        (tree().with(ROCE).with("transport.load_balancing = 'reps'"), &["transport.load_balancing"]),
        (tree().with(ROCE).with("routing.kind = 'adaptive'"), &["routing.kind"]),
    ] {
        study.build().unwrap();
        assert_eq!(
            Vec::from_iter(study.warnings.iter().map(|warning| warning.key.as_str())),
            keys,
            "{study}"
        );
    }
}

#[test]
fn a_flow_uses_all_planes_unless_it_has_one_connection_that_is_pinned() {
    for (balancing, planes) in
        [("'reps'", 4), ("'oblivious'", 4), ("'ecmp'", 4), ("'ecmp'\ntransport.connections = 1", 1)]
    {
        let study = tree().with(&format!("topology.planes = 4\ntransport.load_balancing = {balancing}"));
        let run = one_flow(&study, 4000).run();
        assert_near(end(&run), (4000 / planes * PACKET_PS) as f64, 0.03);
    }
}

#[test]
fn a_job_has_its_host_costs_and_its_scale_up_switch() {
    let servers =
        "servers = { endpoints = 4, rails = true, scale_up = { bandwidth = '960Gbps', latency = '20ns' } }";
    let entry = "kind = 'allreduce', algorithm = 'hierarchical', size = '9600B', endpoints.count = 8";
    let run = tree().with(servers).with("host.message_overhead = '1us'").traffic(entry).check();
    // Six steps are within the two servers, and two are across a leaf.
    let (within, across) = (20_000 + 20_000, 2 * 100_000 + 30_000 + 2 * PACKET_PS);
    assert_eq!(run.count("traffic/0/iteration_time_ps"), 8 * 1_000_000 + 6 * within + 2 * across);
    assert_eq!((run.count("packets/sent"), run.rows("messages", ["source"]).len()), (16, 64));
}
