//! Connections that last from message to message.

use crate::study::*;

/// A full packet takes 332.8 ns on a link.
const PACKET_PS: f64 = 332_800.0;
/// 128 endpoints, 8 at each leaf, under 8 top switches.
const ROCE: &str = "
    topology = { kind = 'fat-tree', radix = 16, tiers = 2 }
    links = { bandwidth = '100Gbps', latency = { endpoint = '200ns', global = '500ns' } }
    router = { kind = 'ethernet', delay = '300ns' }
    transport.kind = 'roce'
    output.records = ['messages']
";
const UET: &str = "router.trimming = true\ntransport.kind = 'uet'";
const PER_MESSAGE: &str = "transport.connections = 'per-message'";

fn roce() -> Study {
    Study::whole(ROCE)
}

/// Each row has a time in microseconds, two ends and a number of packets.
fn trace(study: &Study, rows: impl IntoIterator<Item = [u64; 4]>) -> Study {
    let line = |[time, from, to, packets]: [u64; 4]| format!("{time}000000,{from},{to},{}\n", packets * 4096);
    study
        .traffic("kind = 'trace', file = 'messages.csv'")
        .file(&String::from_iter(rows.into_iter().map(line)))
}

/// The packets on each link from leaf 0 to a top switch that has any.
fn uplinks(outcome: &Outcome) -> Vec<u64> {
    let links = outcome.rows("links", ["router", "port", "wire_bytes"]).into_iter();
    links
        .filter(|&[router, port, bytes]| router == 0 && port < 8 && bytes > 0)
        .map(|row| row[2] / 4160)
        .collect()
}

#[test]
fn a_connection_keeps_its_path_unless_each_message_has_its_own() {
    for gap in [0, 100, 50_000] {
        let study = trace(&roce(), (0..64).map(|nth| [nth * gap, 0, 127, 2]));
        assert_eq!(uplinks(&study.check()), [128]);
        assert_eq!(uplinks(&study.with(PER_MESSAGE).check()).len(), 8);
    }
}

#[test]
fn each_line_of_a_connection_matrix_is_a_connection_of_its_own() {
    let matrix = format!("Nodes 128\n{}", "0->127 start 0 size 8192\n".repeat(64));
    let study = roce().traffic("kind = 'trace', file = 'flows.cm'").file(&matrix);
    assert_eq!(uplinks(&study.run()).len(), 8);
}

#[test]
fn a_message_is_spread_evenly_over_the_connections_of_its_pair() {
    let study = trace(&roce().with("transport.connections = 4"), [[0, 0, 127, 4000]]);
    let packets = uplinks(&study.check());
    assert!(packets.len() > 1 && packets.iter().all(|packets| packets % 1000 == 0), "{packets:?}");
    // They take the planes in turn.
    assert_near(study.with("topology.planes = 4").run().real("completion_time_ps"), 1000.0 * PACKET_PS, 0.02);
}

#[test]
fn the_messages_of_a_connection_go_one_after_another() {
    let outcome = trace(&roce(), [[0, 0, 1, 100]; 3]).run();
    let idle = 2 * 200_000 + 300_000;
    let times = [101, 201, 301].map(|packets| [idle + packets * PACKET_PS as u64]);
    assert_eq!(outcome.rows("messages", ["delivered_ps"]), times);
}

#[test]
fn congestion_control_holds_back_a_stream_of_small_messages() {
    let stream = "kind = 'incast', to = [0], endpoints = { first = 8, count = 4, stride = 8 }, size = '16KiB', \
                  load = 0.5, duration = '2ms'";
    for (keys, harm) in [("router.shared_buffer = '9MiB'", "pauses"), (UET, "packets/trimmed")] {
        let study = roce().with(keys).traffic(stream);
        let [lasting, fresh] = [study.clone(), study.with(PER_MESSAGE)].map(|study| study.run().count(harm));
        assert!(4 * lasting < fresh, "{lasting} and {fresh} {harm}");
    }
}

#[test]
fn an_idle_connection_keeps_its_rate_until_it_expires() {
    let study = roce().with(
        "transport.congestion_control = { kind = 'dcqcn', increase_every = '1s', min_rate = '10Gbps' }",
    );
    let slowdown_at = |study: &Study, start| {
        let flood = (1..=4).map(|from| [0, from, 0, 500]);
        let outcome = trace(study, flood.chain([[start, 1, 0, 100]])).check();
        let [_, latency, idle] =
            *outcome.rows("messages", ["created_ps", "latency_ps", "idle_latency_ps"]).last().unwrap();
        latency as f64 / idle as f64
    };
    assert!(slowdown_at(&study, 8000) > 2.0);
    assert_eq!(slowdown_at(&study.with(PER_MESSAGE), 8000), 1.0);
    assert_eq!(slowdown_at(&study, 30_000), 1.0);
}

#[test]
fn a_sender_keeps_the_state_of_only_its_latest_idle_connections() {
    // Whatever has to wait for the slow link is marked, and rates never recover.
    let study = roce().with(
        "topology.radix = 32
        links.bandwidth = { endpoint = '100Gbps', global = '80Gbps' }
        router.ecn = { min = '0B', max = '0B' }
        transport.congestion_control = { kind = 'dcqcn', increase_every = '1s' }",
    );
    let last_latency = |others| {
        let round = (0..=others).map(|nth| [10 * nth, 0, 16 + nth, 2]);
        let outcome = trace(&study, round.chain([[5000, 0, 16, 10]])).run();
        outcome.rows("messages", ["created_ps", "latency_ps"]).last().unwrap()[1]
    };
    let fresh = trace(&study, [[5000, 0, 16, 10]]).run().rows("messages", ["latency_ps"])[0][0];
    assert!(last_latency(100) > fresh);
    assert_eq!(last_latency(300), fresh);
}

#[test]
fn a_message_that_finds_its_connection_without_credit_waits_for_no_timeout() {
    let study =
        roce().with(UET).with("transport = { congestion_control = 'rccc', retransmit_after = '10ms' }");
    // The flood keeps the receiver from granting anything unasked.
    let flood = (1..=4).map(|from| [0, from, 0, 1000]);
    let outcome = trace(&study, flood.chain((0..200).map(|nth| [3 * nth, 127, 0, 1]))).check();
    assert_near(outcome.real("completion_time_ps"), 4200.0 * PACKET_PS, 0.05);
}

#[test]
fn every_transport_gets_spread_messages_through_lossy_links() {
    for keys in ["", UET, &format!("{UET}\ntransport.congestion_control = 'rccc'")] {
        let study = roce().with(keys).with("links.loss = 0.02\ntopology.radix = 4");
        let study = study.with("transport = { connections = 3, retransmit_after = '20us' }");
        let outcome = study.traffic("kind = 'uniform', messages = 60, size = '30kB', load = 0.8").check();
        assert!(outcome.delivered_everything() && outcome.count("packets/dropped") > 0, "{study}");
        assert_eq!(outcome.count("bytes_delivered"), 8 * 60 * 30_000);
    }
}

#[test]
fn a_connection_that_is_given_up_fails_what_it_has_and_the_next_message_starts_afresh() {
    let study = trace(
        &roce().with("transport.retransmit_after = '50us'"),
        [0, 0, 0, 2000].map(|time| [time, 0, 127, 4]),
    );
    let outcome = study.fault("kind = 'router-down', router = 15, at = '0us', repair_at = '1ms'").check();
    assert_eq!((outcome.count("messages/failed"), outcome.count("messages/delivered")), (3, 1));
    assert_eq!(outcome.count("packets/retransmitted"), 8 * 12);
}

#[test]
fn roce_gives_up_no_message_that_is_only_late() {
    // The lower class waits at the last switch for 100 timeouts.
    let flow = "kind = 'incast', to = [0], messages = 1, arrivals = 'together'";
    let study = roce().with(&format!(
        "transport = {{ congestion_control = 'none', retransmit_after = '30us' }}
         traffic = [
             {{ {flow}, endpoints.list = [1, 3], size = '20MB', class = 1 }},
             {{ {flow}, endpoints.list = [2], size = '4kB', start = '10us' }},
         ]"
    ));
    let outcome = study.check();
    assert!(outcome.delivered_everything() && outcome.real("traffic/1/message_latency_ps/max") > 3e9);
    assert_eq!(outcome.count("packets/retransmitted"), 8);
}

#[test]
fn roce_gives_up_no_message_whose_packets_find_queues_full() {
    let study = roce().with(
        "router.queue = '4160B'\ntransport = { congestion_control = 'none', retransmit_after = '20us' }",
    );
    let flood = trace(&study, (1..=32).map(|from| [0, from, 0, 50]));
    assert!(flood.check().delivered_everything());
    assert!(flood.with("transport.max_retries = 7").run().count("messages/failed") > 0);
}

/// 100,000 packets of 0.64 ns each, over a link with a round trip of 100 µs, so that all are on their way at once.
fn long_haul(keys: &str) -> Study {
    Study::whole(
        "topology = { kind = 'mesh', dimensions = [2], endpoints_per_router = 1 }
         links = { bandwidth = '800Gbps', latency = { endpoint = '50ns', local = '50us' } }
         router = { kind = 'ethernet', delay = '500ns' }
         transport = { mtu = '32B', header = '32B' }",
    )
    .with(keys)
    .traffic("kind = 'incast', endpoints.list = [0], to = [1], arrivals = 'together', messages = 100, size = '32kB'")
}

#[test]
fn a_connection_fills_a_long_link_however_many_packets_that_takes() {
    for transport in ["transport.kind = 'roce'", UET] {
        assert!(long_haul(transport).run().count("completion_time_ps") < 116_000_000, "{transport}");
    }
}

#[test]
fn and_makes_up_for_a_loss_that_is_far_behind() {
    for transport in ["transport.kind = 'roce'", UET] {
        let outcome = long_haul(transport).with("links.loss = 0.00002").run();
        assert!(outcome.delivered_everything() && outcome.count("packets/dropped") > 0, "{transport}");
    }
}

/// Each loses packets and answers, and has messages that follow others closely on their connections.
fn lossy_designs() -> impl Iterator<Item = Study> {
    let lossy = roce()
        .with(
            "topology.radix = 4\nlinks.loss = 0.03\ntransport.retransmit_after = '20us'\noutput.records = []",
        )
        .traffic("kind = 'uniform', size = '10kB', messages = 60, load = 0.3");
    let grants = format!("{UET}\ntransport.congestion_control = 'rccc'");
    let transports = ["", "transport.recovery = 'selective'", UET, &grants].map(|keys| lossy.with(keys));
    let connections = ["", "transport.connections = 2", PER_MESSAGE];
    transports.into_iter().flat_map(move |study| connections.map(|keys| study.with(keys)))
}

#[test]
fn a_receiver_that_has_forgotten_a_message_acknowledges_its_copies_and_delivers_it_once() {
    for study in lossy_designs() {
        let outcome = study.with("transport.max_retries = 50").check();
        assert!(outcome.count("packets/duplicates") > 0 && outcome.delivered_everything(), "{study}");
        let received = outcome.rows("endpoints", ["bytes_received"]).into_iter().flatten();
        assert_eq!(received.sum::<u64>(), 8 * 60 * 10_000, "{study}");
        // A sender that was never answered would use up all its retries.
        assert!(outcome.count("packets/retransmitted") < 2 * outcome.count("packets/delivered"), "{study}");
        let recorded = study.with("transport.max_retries = 50\noutput.records = ['messages']").run();
        let times = recorded.rows("messages", ["delivered_ps", "acknowledged_ps"]);
        assert!(times.iter().all(|&[delivered, acknowledged]| (delivered..u64::MAX).contains(&acknowledged)));
    }
}

#[test]
fn recording_messages_changes_no_figure_even_if_some_are_given_up() {
    for study in lossy_designs().map(|study| study.with("transport.max_retries = 0")) {
        let (plain, recorded) = (study.run(), study.with("output.records = ['messages']").run());
        assert!(plain.count("messages/failed") > 0, "{study}");
        assert_eq!(plain.json, recorded.json, "{study}");
        let delivered = recorded.rows("messages", ["delivered_ps"]).into_iter().flatten();
        let failed = delivered.clone().filter(|&time| time == u64::MAX).count() as u64;
        assert_eq!([delivered.count() as u64, failed], [8 * 60, plain.count("messages/failed")], "{study}");
    }
}
