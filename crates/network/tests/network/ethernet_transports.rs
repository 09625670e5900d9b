//! HPCC, DCTCP, Swift and selective RoCE, against the analyses and the claims of their papers.

use crate::study::*;

/// One switch, and a round trip of about 100 packets.
fn star(endpoints: u32, keys: &str) -> Study {
    let common = "
        links = { bandwidth = '100Gbps', latency = { endpoint = '2433ns' } }
        router = { kind = 'ethernet', delay = '30ns', queue = '64MB' }
        transport = { kind = 'uet', mtu = '1200B', header = '50B' }
        output = { records = ['messages'], sample_every = '1ms' }";
    let topology = "topology = { kind = 'graph', file = 'wiring' }";
    let wiring = String::from_iter((0..endpoints).map(|endpoint| format!("0,e{endpoint}\n")));
    Study::whole(common).with(topology).file(&wiring).with(keys)
}

const ROUND_TRIP_PACKETS: f64 = 100.0;
const EACH_ACKNOWLEDGED: &str = "transport.ack_every = '1B'";
const SELECTIVE: &str = "transport = { kind = 'roce', recovery = 'selective', congestion_control = 'none' }";

/// So many `flows` keep endpoint 0's link busy for 20 ms.
fn incast(flows: u32, keys: &str) -> Study {
    let size = 200_000 / flows * 1200;
    let rest = format!("endpoints = {{ first = 1 }}, messages = 1, arrivals = 'together', size = '{size}B'");
    star(flows + 1, keys).traffic(&format!("kind = 'incast', to = [0], {rest}"))
}

/// In the middle of such a run: the link's utilisation, and its longest queue in packets.
fn steady_state(outcome: &Outcome) -> [f64; 2] {
    let rows = outcome.rows("time_series", ["time_ps", "packets_delivered", "max_queue_bytes"]);
    let delivered: u64 = rows[8..14].iter().map(|row| row[1]).sum();
    [delivered as f64 / 60_000.0, rows[8..14].iter().map(|row| row[2]).max().unwrap() as f64 / 1250.0]
}

fn dctcp(flows: u32, threshold: u32, gain: f64) -> [f64; 2] {
    steady_state(&dctcp_incast(flows, threshold, gain).run())
}

fn dctcp_incast(flows: u32, threshold: u32, gain: f64) -> Study {
    let bytes = 1250 * threshold;
    let keys = format!(
        "router.ecn = {{ min = '{bytes}B', max = '{bytes}B' }}
        transport.congestion_control = {{ kind = 'dctcp', gain = {gain:?} }}"
    );
    incast(flows, &keys).with(EACH_ACKNOWLEDGED)
}

#[test]
fn under_dctcp_the_longest_queue_is_the_threshold_and_a_packet_for_each_flow() {
    for (flows, threshold) in [(2, 40), (10, 40), (4, 80)] {
        let [utilisation, longest] = dctcp(flows, threshold, 0.0625);
        assert_near(longest, (threshold + flows).into(), 0.1);
        assert_near(utilisation, 1.0, 0.001);
    }
}

/// A queue is above the threshold for as long as a sender takes to hear of that. On departure that is sooner, by the wait.
#[test]
fn dctcp_has_the_share_of_marks_of_its_paper_unless_switches_mark_on_departure() {
    let share = |study: &Study| {
        let rows = study.run().rows("time_series", ["packets_marked"]);
        rows[8..14].iter().map(|row| row[0]).sum::<u64>() as f64 / 60_000.0
    };
    for (flows, threshold) in [(2, 40), (10, 40), (4, 80)] {
        let window = (ROUND_TRIP_PACKETS + f64::from(threshold)) / f64::from(flows);
        assert_near(share(&dctcp_incast(flows, threshold, 0.0625)), (2.0 / window).sqrt(), 0.1);
    }
    assert!(
        share(&dctcp_incast(4, 80, 0.0625).with("router.ecn.on_arrival = false"))
            < 0.9 * (2.0_f64 / 45.0).sqrt()
    );
}

/// With its telemetry, a header is as large as in the other tests.
const HPCC: &str = "transport = { kind = 'roce', header = '8B', congestion_control = { kind = 'hpcc' } }";

/// A rate is steady where its increase makes up for the cut, so the link's use is the target plus all the flows' increases.
#[test]
fn hpcc_uses_its_target_share_of_a_link_and_keeps_no_queue() {
    for (flows, target) in [(1, 0.95), (4, 0.95), (4, 0.6), (20, 0.8)] {
        let keys = format!(
            "transport.congestion_control = {{ target_utilisation = {target}, additive_increase = '200Mbps' }}"
        );
        let [utilisation, longest] = steady_state(&incast(flows, HPCC).with(&keys).run());
        assert_near(utilisation, target + 0.002 * f64::from(flows), 0.02);
        assert!(longest <= flows.into(), "{longest}");
    }
}

#[test]
fn hpcc_finds_a_slow_link_in_the_middle_of_its_path() {
    let study = incast(2, HPCC).file("0,e0\n0,1,100ns\n1,2,100ns,50Gbps\n2,3,100ns\n3,e1\n3,e2\n");
    let [utilisation, longest] = steady_state(&study.run());
    assert_near(utilisation, 0.95 / 2.0, 0.02);
    assert!(longest <= 2.0, "{longest}");
}

#[test]
fn telemetry_takes_its_bytes_in_packets_and_in_acknowledgements() {
    let study = star(2, HPCC).with("transport.telemetry = '92B'");
    let outcome = study.flow(0, 1, "messages = 1, arrivals = 'together', size = '12kB'").check();
    let mut rows = outcome.rows("endpoints", ["endpoint", "wire_bytes"]);
    rows.sort_unstable();
    assert_eq!(rows, [[0, 13_000], [1, 1000]]);
}

#[test]
fn hpcc_is_refused_among_routers_with_credits() {
    assert_eq!(switch(2).with(HPCC).build().err().unwrap().key, "transport.congestion_control");
}

/// Its paper needs a threshold of over a seventh. With no gain alpha stays at 1, which is TCP's halving.
#[test]
fn dctcp_fills_a_link_with_a_threshold_of_a_fifth_of_a_round_trip_where_halving_does_not() {
    assert_near(dctcp(2, 20, 0.0625)[0], 1.0, 0.001);
    assert!(dctcp(2, 20, 0.0)[0] < 0.95);
}

#[test]
fn under_swift_the_queue_is_at_the_target_and_the_link_is_full() {
    for packets in [50, 200] {
        let target = packets * PACKET_PS;
        let control = format!("{{ kind = 'swift', base_target = '{target}ps', flow_scaling = '0ps' }}");
        let study =
            incast(4, &format!("transport = {{ base_rtt = '10us', congestion_control = {control} }}"));
        let [utilisation, longest] = steady_state(&study.with(EACH_ACKNOWLEDGED).run());
        // Each flow adds a packet in the round trip that it takes to hear of the delay.
        assert_near(longest, (packets + 4) as f64, 0.1);
        assert_near(utilisation, 1.0, 0.001);
    }
}

#[test]
fn swift_paces_a_flood_of_more_flows_than_the_path_and_its_target_hold_packets() {
    let keys = "transport = { congestion_control = 'swift', window = '2500B' }";
    let [utilisation, longest] = steady_state(&incast(1000, keys).run());
    // With windows of a whole packet, 900 would wait.
    assert!(utilisation > 0.9 && longest < 1000.0 - 5.0 * ROUND_TRIP_PACKETS, "{utilisation}, {longest}");
}

#[test]
fn selective_roce_sends_again_only_what_is_lost_and_go_back_n_a_round_trip_for_each_loss() {
    let run = |keys: &str| {
        let study = star(2, SELECTIVE).with("links.loss = 0.001").with(keys);
        study.flow(0, 1, "messages = 1, arrivals = 'together', size = '24MB'").check()
    };
    let (selective, go_back_n) = (run(""), run("transport.recovery = 'go-back-n'"));
    let lost = selective.count("packets/dropped");
    assert!(selective.delivered_everything() && lost > 20);
    assert_eq!(selective.count("packets/retransmitted"), lost);
    // No loss waits for a timeout. Each stalls the sender for what two round trips are beyond its window.
    let packets = 20_000.0 + lost as f64 * ROUND_TRIP_PACKETS / 2.0;
    assert_near(selective.real("completion_time_ps"), packets * PACKET_PS as f64, 0.05);
    assert_near(go_back_n.real("packets/retransmitted"), 20_000.0 * 0.002 * ROUND_TRIP_PACKETS, 0.4);
}

#[test]
fn selective_roce_keeps_a_round_trip_and_a_half_in_flight() {
    let [utilisation, longest] =
        steady_state(&incast(4, SELECTIVE).with("transport.base_rtt = '10us'").run());
    assert_near(longest, (4.0 * 1.5 - 1.0) * ROUND_TRIP_PACKETS, 0.01);
    assert_near(utilisation, 1.0, 0.001);
}

#[test]
fn selective_roce_takes_no_gap_for_a_loss_if_it_sprays() {
    let study = star(2, SELECTIVE).with("transport.load_balancing = 'oblivious'\nrouting.kind = 'ecmp'");
    let study = study.file("0,e0\n3,e1\n0,1,1us\n1,3,1us\n0,2,2us\n2,3,2us\n");
    let outcome = study.flow(0, 1, "messages = 1, arrivals = 'together', size = '2MB'").check();
    assert!(outcome.delivered_everything());
    assert_eq!(outcome.count("packets/retransmitted"), 0);
}

/// The acknowledgement for a message that its receiver has forgotten overtakes one that names a packet of the next message.
#[test]
fn an_overtaken_acknowledgement_leaves_no_bytes_in_flight() {
    let study = Study::whole(
        "topology = { kind = 'clos', children = [8, 4], parents = [1, 2] }
        router = { kind = 'ethernet', delay = '300ns', queue = '32KiB' }
        routing.kind = 'spray'
        transport = { kind = 'uet', congestion_control = 'dctcp' }
        traffic = [{ kind = 'permutation', size = '16KiB', messages = 200, load = 0.9 }]
        links.bandwidth = '100Gbps'
        links.latency = { endpoint = '100ns', global = '1us' }
        links.slow = [{ router = 4, factor = 0.02 }]",
    );
    for seed in 0..6 {
        assert!(study.with(&format!("seed = {seed}")).run().delivered_everything(), "{seed}");
    }
}
