//! One cable that is slow, fails or flaps.

use crate::study::*;

const BURST: &str = "messages = 1, size = '120kB', arrivals = 'together'";

/// Two routers, and two cables between them.
fn twins() -> Study {
    Study::new("topology = { kind = 'graph', file = 'wiring' }").file("0,1\n0,1").with(UNRELIABLE)
}

#[test]
fn a_slow_link_or_endpoint_slows_only_what_crosses_it() {
    let line = mesh("[3]").with("topology.endpoints_per_router = 2").with(UNRELIABLE);
    let time = |slow: &str, from, to| {
        let study = line.with(&format!("links.slow = [{{ {slow}, factor = 0.25 }}]"));
        (study.flow(from, to, BURST).check().real("completion_time_ps") / (100 * PACKET_PS) as f64).round()
    };
    assert_eq!(
        [(0, 2), (2, 0), (2, 4)].map(|(from, to)| time("routers = [0, 1]", from, to)),
        [4.0, 4.0, 1.0]
    );
    assert_eq!([(3, 0), (0, 3), (0, 2)].map(|(from, to)| time("endpoint = 3", from, to)), [4.0, 4.0, 1.0]);
}

#[test]
fn a_flow_is_harmed_only_by_the_one_of_two_cables_that_it_takes() {
    let study = twins().flow(0, 1, BURST);
    let taken =
        study.run().rows("links", ["router", "port", "wire_bytes"]).iter().position(|link| link[2] > 0);
    for cable in 0..2 {
        let down = study
            .fault(&format!(
                "kind = 'link-down', at = '0us', routers = [1, 0], cable = {cable}, silent = true"
            ))
            .run();
        assert_eq!(down.count("packets/dropped"), if taken == Some(cable) { 100 } else { 0 });
        let slow = study
            .with(&format!("links.slow = [{{ routers = [0, 1], cable = {cable}, factor = 0.5 }}]"))
            .run();
        assert_eq!(slow.count("completion_time_ps") > 200 * PACKET_PS, taken == Some(cable));
    }
}

#[test]
fn an_endpoints_link_that_flaps_loses_what_is_sent_in_each_outage() {
    for endpoint in 0..2 {
        let flaps = format!(
            "kind = 'link-down', endpoint = {endpoint}, at = '1us', repair_at = '1.5us', every = '2us', times = 3"
        );
        let outcome = switch(2).with(UNRELIABLE).flow(0, 1, BURST).fault(&flaps).check();
        assert_eq!(outcome.count("packets/dropped"), 3 * 5);
        assert_eq!(outcome.rows("outages", ["down_ps"]), [[1_000_000], [3_000_000], [5_000_000]]);
        let outcome = ethernet(&switch(2)).flow(0, 1, BURST).fault(&flaps).check();
        assert!(outcome.delivered_everything() && outcome.count("packets/dropped") >= 10);
    }
}

#[test]
fn an_endpoint_can_lose_its_link_into_one_plane() {
    let study =
        switch(2).with("topology.planes = 2\nrouting.kind = 'spray'").with(UNRELIABLE).flow(0, 1, BURST);
    let dropped = |plane| {
        study
            .fault(&format!("kind = 'link-down', at = '0us', endpoint = 1 {plane}"))
            .run()
            .count("packets/dropped")
    };
    assert_eq!([dropped(", plane = 1"), dropped("")], [50, 100]);
}

#[test]
fn a_failure_of_no_clear_cable_or_rhythm_is_refused() {
    for (fault, key) in [
        ("routers = [0, 1], endpoint = 0", "routers"),
        ("routers = [0, 1], cable = 2", "cable"),
        ("endpoint = 0, cable = 0", "cable"),
        ("endpoint = 0, plane = 1", "plane"),
        ("endpoint = 2", "endpoint"),
        ("endpoint = 0, times = 2", "times"),
        ("endpoint = 0, times = 2, every = '5us'", "every"),
        ("endpoint = 0, times = 2, every = '1us', repair_at = '2us'", "every"),
        ("endpoint = 0, times = 1001, every = '5us', repair_at = '2us'", "times"),
    ] {
        let refusal =
            twins().fault(&format!("kind = 'link-down', at = '1us', {fault}")).build().err().expect(fault);
        assert_eq!(refusal.key, format!("faults.0.{key}"), "{fault}");
    }
}
