//! When the packets that wait in an Ethernet switch leave it, and how few events that takes.

use crate::study::*;

const ETHERNET: &str = r#"
    links = { bandwidth = "100Gbps", latency = { endpoint = "100ns", local = "200ns" } }
    router = { kind = "ethernet", delay = "30ns", ecn = false }
    transport = { kind = "uet", mtu = "1200B", header = "50B", congestion_control = "none", window = "1MB" }
    output.records = ["messages", "events"]
"#;
/// The number of `wake` in the table of events.
const WAKE: u64 = 3;

/// On one switch, each of 8 endpoints is sent 50 packets by each of two others.
fn pairs(router: &str) -> Study {
    let study = Study::whole(ETHERNET).with("topology = { kind = 'clos', children = [24], parents = [1] }");
    let flows = (8..24).map(|from| {
        let ends = format!("endpoints = {{ first = {from}, count = 1 }}, to = [{}]", from % 8);
        format!("{{ kind = 'incast', {ends}, messages = 1, arrivals = 'together', size = '60kB' }}")
    });
    study.with(router).with(&format!("traffic = [{}]", Vec::from_iter(flows).join(", ")))
}

#[test]
fn packets_that_wait_leave_back_to_back_with_no_event_of_their_own() {
    for router in ["router.queue = '1MB'", "router.shared_buffer = '8MB'", "router.pfc = true"] {
        let outcome = pairs(router).check();
        assert_eq!(outcome.count("completion_time_ps"), 2 * 100_000 + 30_000 + 101 * PACKET_PS, "{router}");
        let wakes = outcome.rows("events", ["event"]).into_iter().filter(|&[kind]| kind == WAKE).count();
        assert_eq!(wakes, 0, "{router}");
        // The senders may be woken for each packet, the switch once for all of its ports, and each NIC twice for its timers.
        let wake_ups = pairs(router).wake_ups();
        assert!((1..=16 * 50 + 100 + 2 * 24).contains(&wake_ups), "{wake_ups} under {router}");
    }
}

#[test]
fn a_packet_is_marked_by_its_queue_at_the_time_that_it_began_to_leave() {
    // Two come for each that leaves, and then none. So as they leave, the queue has 1, 2, … 50 packets, and 49, 48, … 1.
    let outcome = pairs("router = { queue = '1MB', ecn = { min = '50kB', max = '50kB' } }").check();
    assert_eq!(outcome.count("packets/marked"), 8 * (10 + 9));
}

#[test]
fn a_frame_counts_more_hops_than_its_header_has_room_for() {
    let line = Study::whole(ETHERNET)
        .with("topology = { kind = 'mesh', dimensions = [600], endpoints_per_router = 1 }");
    let outcome = line.flow(0, 599, "messages = 1, arrivals = 'together', size = '1200B'").check();
    assert_eq!(outcome.real("mean_hops"), 600.0);
    assert_eq!(
        outcome.count("completion_time_ps"),
        2 * 100_000 + 599 * 200_000 + 600 * 30_000 + 601 * PACKET_PS
    );
}
