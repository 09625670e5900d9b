//! Transfers share the ports of a scale-up switch, and servers forward between rails.

use crate::study::*;

/// 100 kB take a microsecond.
const SERVERS: &str = "servers = { endpoints = 4, scale_up = { bandwidth = '800Gbps', latency = '200ns' } }\n\
                       output.records = ['messages']";
const LATENCY_PS: u64 = 200_000;
const MICROSECOND: u64 = 1_000_000;

/// When each message arrives, less the latency, in microseconds. A message is its start in microseconds, its source and
/// destination, its time on the wire, and its class. Both kinds of fabric must agree.
fn arrivals(messages: &[[u64; 5]]) -> Vec<f64> {
    let entry = |&[start, from, to, time, class]: &[u64; 5]| {
        format!(
            "{{ kind = 'incast', endpoints.list = [{from}], to = [{to}], messages = 1, arrivals = 'together', \
             size = '{time}00kB', start = '{start}us', class = {class} }}"
        )
    };
    let study = switch(4).with(SERVERS);
    let study = study.with(&format!("traffic = [{}]", Vec::from_iter(messages.iter().map(entry)).join(", ")));
    let [rows, on_ethernet] = [study.check(), ethernet(&study).check()]
        .map(|run| run.rows("messages", ["traffic", "delivered_ps"]));
    assert_eq!(rows, on_ethernet);
    rows.iter().map(|row| (row[1] - LATENCY_PS) as f64 / MICROSECOND as f64).collect()
}

#[test]
fn a_higher_class_has_all_of_either_port() {
    assert_eq!(arrivals(&[[0, 0, 2, 100, 0], [10, 1, 2, 1, 7]]), [101.0, 11.0]);
    assert_eq!(arrivals(&[[0, 0, 2, 100, 0], [10, 0, 1, 1, 7]]), [101.0, 11.0]);
    assert_eq!(arrivals(&[[0, 0, 2, 100, 0], [10, 0, 2, 1, 7]]), [101.0, 11.0]);
    assert_eq!(arrivals(&[[0, 0, 2, 100, 7], [10, 1, 2, 1, 0]]), [100.0, 101.0]);
    assert_eq!(arrivals(&[[0, 0, 2, 100, 7], [10, 0, 1, 1, 0]]), [100.0, 101.0]);
}

#[test]
fn the_flows_of_a_class_have_equal_shares_of_either_port() {
    // The first has 10 µs alone. Then two share the port for 4 µs, and three until the second has had its 5.
    let expected = [115.0, 23.0, 37.0];
    assert_eq!(arrivals(&[[0, 0, 3, 100, 0], [10, 1, 3, 5, 0], [14, 2, 3, 10, 0]]), expected);
    assert_eq!(arrivals(&[[0, 3, 0, 100, 0], [10, 3, 1, 5, 0], [14, 3, 2, 10, 0]]), expected);
}

#[test]
fn the_messages_of_a_flow_keep_their_order_and_have_one_share() {
    assert_eq!(arrivals(&[[0, 0, 3, 10, 0], [1, 0, 3, 1, 0], [0, 1, 3, 20, 0]]), [20.0, 22.0, 31.0]);
}

#[test]
fn an_all_to_all_keeps_every_port_full_with_a_few_events_a_message() {
    let study = switch(64).with(SERVERS).with("servers.endpoints = 64");
    let run = study.traffic("kind = 'alltoall', size = '100kB'").run();
    assert_eq!(run.count("completion_time_ps"), LATENCY_PS + 63 * MICROSECOND);
    assert!(run.totals.real < 3 * 64 * 63, "{} events", run.totals.real);
}

#[test]
fn a_ring_takes_one_event_a_message_until_other_traffic_may_come_and_no_time_changes_by_that() {
    let ring =
        "{ kind = 'allreduce', algorithm = 'ring', size = '400kB', endpoints.count = 4, iterations = 50 }";
    let beside = |start: &str| {
        let other = "kind = 'incast', endpoints.list = [4], to = [5], messages = 1, size = '1B', arrivals = 'together'";
        let study = switch(8).with(SERVERS).with("host.rendezvous = { from = '1kB', delay = '70ns' }");
        let run = study.with(&format!("traffic = [{ring}, {{ {other}, start = '{start}' }}]")).check();
        (run.totals.real, run.rows("messages", ["traffic", "source", "delivered_ps"])[..1200].to_vec())
    };
    let [never, halfway, always] = ["1s", "190us", "0us"].map(beside);
    assert!(never.1 == halfway.1 && never.1 == always.1);
    assert!(never.0 < 1220 && never.0 < halfway.0 && halfway.0 < always.0 && always.0 < 5 * 1220);
}

#[test]
fn two_rings_share_the_ports_that_they_have_in_common() {
    let ring = |order| {
        format!(
            "{{ kind = 'collective', operation = 'allgather', size = '400kB', endpoints.list = {order} }}"
        )
    };
    let rings = format!("traffic = [{}, {}]", ring("[0, 1, 2, 3]"), ring("[3, 2, 1, 0]"));
    let run = switch(4).with(SERVERS).with(&rings).check();
    assert_eq!(run.count("completion_time_ps"), 3 * (LATENCY_PS + 2 * MICROSECOND));
}

/// Three servers of four, and a switch for each rail.
fn rail_only() -> Study {
    let wiring = String::from_iter((0..12).map(|endpoint| format!("{},e{endpoint}\n", endpoint % 4)));
    Study::new("topology = { kind = 'graph', file = 'rails.csv' }")
        .with(SERVERS)
        .named_file("rails.csv", wiring)
}

#[test]
fn a_message_for_another_rail_crosses_its_server_and_then_that_rail() {
    for study in [rail_only(), ethernet(&rail_only())] {
        let time = |to| {
            let run = study.flow(1, to, "messages = 1, size = '1200B', arrivals = 'together'").check();
            let [source, latency, idle] =
                run.rows("messages", ["source", "latency_ps", "idle_latency_ps"])[0];
            assert_eq!([source, latency, run.count("bytes_delivered")], [1, idle, 1200]);
            assert_eq!(run.rows("endpoints", ["messages_sent", "endpoint"])[11], [1, 1]);
            (latency, run.count("scale_up/forwarded"))
        };
        assert_eq!([time(4), time(11)], [(time(5).0 + LATENCY_PS + 12_000, 1); 2]);
    }
}

#[test]
fn a_rail_only_fabric_delivers_every_kind_of_traffic() {
    let matrix = "Nodes 12\nConnections 2\nTriggers 1\n0->5 id 1 start 0 size 1000 send_done_trigger 1\n\
                  0->10 id 2 trigger 1 size 1000\ntrigger id 1 oneshot\n";
    for entry in [
        "kind = 'uniform', size = '3000B', messages = 300, load = 1.0",
        "kind = 'alltoall', size = '10kB'",
        "kind = 'allreduce', size = '1MB', algorithm = 'ring'",
        "kind = 'trace', file = 'a.cm'",
    ] {
        for study in [rail_only(), ethernet(&rail_only())] {
            let mut study =
                study.named_file("a.cm", matrix).with("host.message_overhead = '20ns'").traffic(entry);
            let run = study.check();
            assert!(run.delivered_everything() && run.json["outcome"] == "completed", "{study}");
            assert!(
                run.count("scale_up/forwarded") > 0 && study.build().is_ok() && study.warnings.is_empty()
            );
        }
    }
}

#[test]
fn a_server_that_lacks_a_rail_is_warned_of() {
    let wiring = "0,e0\n0,e1\n0,e2\n0,e3\n0,e4\n0,e5\n0,e6\n1,e7\n";
    let mut study = rail_only().named_file("rails.csv", wiring).uniform(1, 0.1);
    study.build().unwrap();
    assert_eq!(study.warnings[0].key, "servers.scale_up");
}
