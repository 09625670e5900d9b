//! What a fabric of credit routers, and a job, have where their scenario says nothing.

use crate::study::*;

fn tree() -> Study {
    Study::whole(
        "topology = { kind = 'fat-tree', radix = 16, tiers = 3 }
         links = { bandwidth = '400Gbps', latency = { endpoint = '100ns', local = '250ns', global = '500ns' } }
         router = { delay = '300ns', buffer = '256KiB' }",
    )
}

fn flood(senders: u32, size: &str) -> Study {
    tree().traffic(&format!(
        "kind = 'incast', to = [0], endpoints = {{ first = 512, count = {senders} }}, arrivals = 'together', \
         messages = 1, size = '{size}'"
    ))
}

#[test]
fn a_flood_that_loses_nothing_is_not_sent_again() {
    let flood = flood(64, "512KiB");
    assert_eq!(flood.run().count("packets/retransmitted"), 0);
    assert!(flood.with("transport.retransmit_after = '100us'").run().count("packets/retransmitted") > 0);
}

#[test]
fn a_packet_that_can_never_arrive_is_given_up_after_nine_timeouts_of_4_ms() {
    let outcome = flood(1, "1B").with("faults = [{ kind = 'router-down', router = 0, at = '0ns' }]").run();
    assert_eq!(outcome.count("packets/retransmitted"), 8);
    assert_eq!(outcome.totals.end.0 / 1_000_000_000, 36);
}

#[test]
fn one_flow_fills_a_fast_link() {
    let on_the_wire = 4096 * 83_200;
    assert!(flood(1, "16MiB").run().count("completion_time_ps") < on_the_wire + on_the_wire / 50);
}
