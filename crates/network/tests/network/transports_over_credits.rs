//! `uet` and `roce` among routers with credits.

use crate::study::*;

const AT_ONCE: &str = "messages = 1, arrivals = 'together'";

fn transport(kind: &str, control: &str) -> String {
    format!("transport = {{ kind = '{kind}', congestion_control = '{control}' }}")
}

/// A traffic entry in which so many endpoints from the `first` on each send one message.
fn senders([first, count]: [u32; 2], to: u32, rest: &str) -> String {
    format!(
        "{{ kind = 'incast', endpoints = {{ first = {first}, count = {count} }}, to = [{to}], {AT_ONCE}, {rest} }}"
    )
}

/// Five endpoints flood one across a link that has room for them and for a victim, which sends 1,000 packets.
fn flood_and_victim(transport: &str) -> Study {
    let keys = "topology.endpoints_per_router = 6
        links.bandwidth = { endpoint = '100Gbps', local = '400Gbps', global = '400Gbps' }
        router.buffer = '64KiB'";
    let (flood, victim) =
        (senders([0, 5], 6, "size = '2400kB'"), senders([5, 1], 7, "start = '200us', size = '1200kB'"));
    mesh("[2]").with(keys).with(transport).with(&format!("traffic = [{flood}, {victim}]"))
}

fn slowdown_of_victim(outcome: &Outcome) -> f64 {
    assert!(outcome.delivered_everything());
    assert_eq!(["packets/dropped", "packets/retransmitted"].map(|path| outcome.count(path)), [0, 0]);
    outcome.real("traffic/1/message_latency_ps/max") / (1000 * PACKET_PS) as f64
}

#[test]
fn congestion_control_over_credits_saves_a_victim_from_an_incast() {
    // It gets as much of the shared buffer as each of the flood's senders.
    assert_near(slowdown_of_victim(&flood_and_victim(&transport("roce", "none")).run()), 5.0, 0.1);
    for (kind, control) in [("roce", "dcqcn"), ("roce", "dctcp"), ("roce", "swift"), ("uet", "nscc")] {
        let slowdown = slowdown_of_victim(&flood_and_victim(&transport(kind, control)).run());
        assert!(slowdown < 1.1, "{control}: {slowdown}");
    }
}

#[test]
fn an_output_that_only_lacks_credit_marks_nothing() {
    let keys = "router.ecn = { min = '20kB', max = '20kB' }";
    let study =
        mesh("[2]").with("topology.endpoints_per_router = 2").with(keys).with(&transport("roce", "none"));
    let [far, near] = [0, 3].map(|from| senders([from, 1], 2, "size = '1200kB'"));
    let study = study.with(&format!("traffic = [{far}, {near}]"));
    assert_near(study.run().real("packets/marked"), 2000.0, 0.03);
    let elsewhere = study.with("router.ecn.last_hop = false").run();
    let links = elsewhere.rows("links", ["router", "peak_queue_bytes"]);
    assert!(links.iter().any(|&[router, queue]| router == 0 && queue > 20_000));
    assert_eq!(elsewhere.count("packets/marked"), 0);
}

#[test]
fn a_lone_flow_over_credits_takes_as_long_under_any_transport_even_if_it_waits_for_them() {
    for buffer in ["32KiB", "1250B"] {
        let study = mesh("[3]").with(&format!("router.buffer = '{buffer}'"));
        let study = study.flow(0, 2, &format!("{AT_ONCE}, size = '120kB'"));
        let expected = study.run().count("completion_time_ps");
        for kind in ["uet", "roce"] {
            assert_eq!(study.with(&transport(kind, "none")).check().count("completion_time_ps"), expected);
        }
    }
}

#[test]
fn connections_over_credits_make_up_for_lossy_links_in_every_plane() {
    for kind in ["uet", "roce"] {
        let study =
            mesh("[3]").with("links.loss = 0.02\ntopology.planes = 2").with(&transport(kind, "dctcp"));
        let outcome = study.uniform(50, 0.3).check();
        assert!(outcome.delivered_everything() && outcome.count("packets/dropped") > 0);
        assert_eq!(outcome.count("credits_owed_bytes"), 0);
    }
}

#[test]
fn a_higher_class_is_not_marked_for_the_queue_of_a_lower_one() {
    let (high, low) = (senders([1, 1], 0, "size = '600kB', class = 1"), senders([2, 2], 0, "size = '600kB'"));
    for router in ["", "router.queueing = 'fifo'"] {
        let study = switch(4).with(router).with(&transport("roce", "dctcp"));
        let run = study.with(&format!("traffic = [{high}, {low}]")).run();
        assert_near(run.real("traffic/0/completion_time_ps"), 500.0 * PACKET_PS as f64, 0.02);
    }
}
