//! What an Ethernet fabric has where its scenario says nothing.

use warpsim_model::FromScenario;

use crate::study::*;

/// A full packet takes 332.8 ns on a link.
const PACKET_PS: f64 = 332_800.0;
const UET: &str = "
    topology = { kind = 'fat-tree', radix = 16, tiers = 2 }
    links = { bandwidth = '100Gbps', latency = { endpoint = '500ns', global = '500ns' } }
    router = { kind = 'ethernet', delay = '300ns' }
    transport.kind = 'uet'
    output.records = ['messages']
";
/// Of six such links and five switches.
const STANDARD_PS: u64 = 6 * (337_920 + 1_000_000) + 5 * 600_000;
const ROCE: &str = "transport.kind = 'roce'";
const TRIMMING: &str = "router.trimming = true";

fn uet() -> Study {
    Study::whole(UET)
}

fn flood(study: &Study, senders: u32, size: &str) -> Study {
    study.traffic(&format!(
        "kind = 'incast', to = [0], endpoints = {{ first = 32, count = {senders} }}, arrivals = 'together', \
         messages = 1, size = '{size}'"
    ))
}

fn assert_same(default: &Study, keys: &str) {
    assert_eq!(default.run().totals, default.with(keys).run().totals, "{keys}");
}

#[test]
fn roce_has_pfc_ecn_and_a_shared_buffer_unless_it_is_told_otherwise() {
    let counts = |keys: &str| {
        let outcome = flood(&uet().with(ROCE).with(keys), 96, "1MiB").run();
        ["pauses", "packets/marked", "packets/dropped", "packets/trimmed"].map(|key| outcome.count(key) > 0)
    };
    assert_eq!(counts(""), [true, true, false, false]);
    assert_eq!(counts("router.ecn = false"), [true, false, false, false]);
    assert_eq!(counts("router = { pfc = false, ecn = false }"), [false, false, true, false]);
    assert_eq!(counts("router.queue = '1MiB'"), [false, true, true, false]);
    // Each of 16 ports sets aside 8 packets, and what can arrive while a pause crosses its link.
    let headroom = 2 * 800 * 100 / 8 + 2 * 4160 + 64 + 1;
    let outcome = flood(&uet().with(ROCE), 1, "1B").run();
    assert_eq!(outcome.count("inventory/buffer_bytes_per_router"), (32 << 20) + 16 * (headroom + 8 * 4160));
}

#[test]
fn ultra_ethernet_has_ecn_but_neither_trimming_nor_pfc() {
    let outcome = flood(&uet(), 32, "1MiB").run();
    let counts = ["pauses", "packets/marked", "packets/dropped", "packets/trimmed"];
    assert_eq!(counts.map(|key| outcome.count(key) > 0), [false, true, true, false]);
}

#[test]
fn without_trimming_a_queue_holds_five_round_trips_and_the_target_delay_is_one() {
    let packets = (STANDARD_PS as f64 / PACKET_PS).ceil() as u64;
    for (keys, round_trips) in [("", 5), (TRIMMING, 1)] {
        let said = uet().with(keys).build().unwrap().describe().join("\n");
        assert!(
            said.contains(&format!("queues of {:.4};", warpsim_model::Bytes(round_trips * packets * 4160))),
            "{said}"
        );
    }
    assert_same(
        &flood(&uet().with("transport.base_rtt = '5952ns'"), 16, "1MiB"),
        "router = { queue = '374400B', ecn = { min = '16640B', max = '62400B' } }
        transport.congestion_control = { kind = 'nscc', target_delay = '5952ns' }",
    );
}

#[test]
fn trimmed_headers_take_half_a_link_at_most() {
    let study = uet().with(TRIMMING).with("topology.radix = 64");
    for size in [16_384, 1000] {
        let study =
            flood(&study, 1500, &format!("{size}B")).with("output.measure = { from = '20us', to = '120us' }");
        let outcome = study.with("transport.congestion_control = 'none'").run();
        assert!(outcome.delivered_everything());
        assert_near(2048.0 * outcome.real("accepted_load"), 0.5, 0.05);
    }
}

#[test]
fn spraying_spreads_a_connection_evenly_over_its_paths() {
    let study = uet().with("transport.load_balancing = 'oblivious'");
    let outcome = study.flow(0, 127, "arrivals = 'together', messages = 1, size = '64MiB'").run();
    for [.., bytes] in &outcome.rows("links", ["router", "port", "wire_bytes"])[..8] {
        assert_near(*bytes as f64, 2048.0 * 4160.0, 0.1);
    }
}

#[test]
fn the_idle_line_of_rccc_is_fair() {
    let study = uet().with(TRIMMING).with("transport.congestion_control = 'rccc'");
    assert_same(
        &flood(&study, 8, "1MiB"),
        "transport.congestion_control = { kind = 'rccc', fair_idle_line = true }",
    );
}

#[test]
fn dcqcn_and_its_thresholds_grow_with_links_above_100_gbps() {
    for (gbps, scale) in [(25, 1), (100, 1), (400, 4)] {
        let study = flood(&uet().with(ROCE).with(&format!("links.bandwidth = '{gbps}Gbps'")), 4, "32MiB");
        let [min, max, additive, hyper] = [100, 400, 40, 100].map(|value| value * scale);
        let keys = format!(
            "router.ecn = {{ min = '{min}kB', max = '{max}kB' }}
            transport.congestion_control = {{ kind = 'dcqcn', additive_increase = '{additive}Mbps', hyper_increase = '{hyper}Mbps' }}"
        );
        assert_same(&study, &keys);
        assert!(study.run().count("packets/marked") > 0);
    }
}

/// 16 endpoints on one switch, and one more at the end of a link of this latency.
fn two_sites(latency: &str) -> Study {
    let near = (0..16).map(|endpoint| format!("0,e{endpoint},50ns\n"));
    let study = Study::whole(
        &UET.replace("kind = 'fat-tree', radix = 16, tiers = 2", "kind = 'graph', file = 'wiring'"),
    );
    study.file(&format!("{}0,1,{latency}\n1,e16,50ns\n", String::from_iter(near)))
}

#[test]
fn a_long_link_changes_nothing_for_the_traffic_that_stays_off_it() {
    let flood = "kind = 'incast', to = [0], endpoints = { first = 1, count = 15 }, arrivals = 'together', messages = 1, size = '1MiB'";
    for keys in ["", TRIMMING, ROCE, "router.trimming = true\ntransport.congestion_control = 'rccc'"] {
        let times = |latency| {
            two_sites(latency).with(keys).traffic(flood).run().rows("messages", ["source", "delivered_ps"])
        };
        assert_eq!(times("500ns"), times("500us"), "{keys}");
    }
}

#[test]
fn a_connection_over_a_long_link_fills_it_from_the_start() {
    for keys in ["", TRIMMING, ROCE, "transport.congestion_control = 'none'"] {
        let study =
            two_sites("500us").with(keys).flow(0, 16, "arrivals = 'together', messages = 1, size = '64MiB'");
        let outcome = study.run();
        let [latency, idle] = outcome.rows("messages", ["latency_ps", "idle_latency_ps"])[0];
        assert_eq!((latency, outcome.count("packets/retransmitted")), (idle, 0), "{keys}");
    }
}

#[test]
fn packets_that_queue_for_a_long_link_do_not_time_out() {
    let flood = "kind = 'incast', to = [16], endpoints = { first = 0, count = 4 }, arrivals = 'together', messages = 1, size = '64MiB'";
    let outcome = two_sites("500us").traffic(flood).run();
    assert!(outcome.count("packets/dropped") > 0, "the queue has been full");
    assert_eq!(outcome.count("packets/retransmitted"), outcome.count("packets/dropped"));
}

#[test]
fn ultra_ethernet_marks_by_the_round_trip_in_a_shared_buffer_too() {
    let shared = flood(&uet().with("router.shared_buffer = '32MiB'"), 8, "1MiB");
    let packets = (STANDARD_PS as f64 / PACKET_PS).ceil() as u64;
    let [min, max] = [1, 4].map(|fifths| (packets * fifths).div_ceil(5) * 4160);
    assert_same(&shared, &format!("router.ecn = {{ min = '{min}B', max = '{max}B', probability = 1 }}"));
}

#[test]
fn a_pause_is_a_whole_frame_and_has_hysteresis() {
    let paused = flood(&uet().with(ROCE), 96, "1MiB");
    assert_same(&paused, "router = { pause_frame = '64B', resume_offset = '8320B' }");
}
