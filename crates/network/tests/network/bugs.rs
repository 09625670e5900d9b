//! The three planted design bugs.

use crate::study::*;

const BUGS: [(&str, &str); 3] = [
    ("kind = 'duplicate-ack', endpoint = 17", "duplicate or unknown acknowledgement"),
    ("kind = 'duplicate-credit', router = 5", "above the buffer's size"),
    ("kind = 'stale-hello', router = 5", "greeting is out of sequence"),
];

fn study() -> Study {
    Study::new(DRAGONFLY).with(HELLO).with("transport.retransmit_after = '20us'").uniform(60, 0.4)
}

#[test]
fn each_is_found_whenever_it_is_planted() {
    for (bug, reason) in BUGS {
        for (at, variant) in [
            ("0us", ""),
            ("3us", ""),
            ("7us", "router.queueing = 'fifo'"),
            ("5us", "transport.retransmit_after = '300ns'"),
        ] {
            let diagnostic =
                study().with(variant).fault(&format!("{bug}, at = '{at}'")).try_run().unwrap_err();
            assert!(diagnostic.reason.contains(reason), "{diagnostic:#?}");
        }
    }
}

#[test]
fn a_duplicate_acknowledgement_is_found_among_many_that_are_late() {
    let study = study().with("transport.retransmit_after = '100ns'\nrouting.kind = 'spray'");
    for at in ["5us", "10us", "15us"] {
        let diagnostic = study.fault(&format!("{}, at = '{at}'", BUGS[0].0)).try_run().unwrap_err();
        let event = diagnostic.event;
        assert!(event.contains("acknowledgement from endpoint 17 "), "{event}");
    }
}

#[test]
fn a_credit_too_many_overfills_a_buffer_that_is_not_draining() {
    let study = mesh("[4]").with(UNRELIABLE);
    let study = study.with("links.latency.local = '5us'\nrouter.queueing = 'fifo'\nrouter.buffer = '5000B'");
    let study = study.flow(0, 3, "messages = 100, size = '1200B', load = 1");
    let diagnostic = study.fault("kind = 'duplicate-credit', router = 0, at = '12us'").try_run().unwrap_err();
    assert_eq!(diagnostic.lp, "router 0");
    assert!(diagnostic.reason.contains("full buffer"), "{diagnostic:#?}");
}

#[test]
fn a_fault_that_is_due_after_the_last_real_event_changes_nothing_but_the_warnings() {
    let plain = study().run();
    let faults = BUGS
        .map(|(bug, _)| bug)
        .into_iter()
        .chain(["kind = 'link-down', random = 9", "kind = 'router-down', router = 0"]);
    for fault in faults {
        let mut late = study().fault(&format!("{fault}, at = '{}ps'", plain.totals.end.0 + 1)).run();
        let warning = late.json["warnings"].as_array_mut().unwrap().pop().unwrap();
        assert_eq!(warning["code"], "fault_after_end");
        assert_eq!(late, plain);
    }
}

#[test]
fn one_that_never_strikes_is_named() {
    let study = mesh("[4]").with("hello = { every = '1s', dead_after = 2 }");
    let study = study.flow(0, 1, "messages = 100, size = '1200B', arrivals = 'together'");
    assert!(!study.run().warns_of("bug_never_struck"));
    for bug in
        ["'duplicate-ack', endpoint = 0", "'duplicate-credit', router = 3", "'stale-hello', router = 1"]
    {
        assert!(
            study.fault(&format!("kind = {bug}, at = '3us'")).run().warns_of("bug_never_struck"),
            "{bug}"
        );
    }
}

#[test]
fn a_credit_too_many_is_found_in_a_deadlock() {
    let ring = Study::whole(
        "seed = 1
        topology = { kind = 'torus', dimensions = [8], endpoints_per_router = 2 }
        links = { bandwidth = '100Gbps', latency = { endpoint = '25ns', local = '100ns' } }
        router = { delay = '100ns', buffer = '16KiB', virtual_channels = 1 }
        traffic = [{ kind = 'uniform', load = 0.9, messages = 200, size = '4KiB' }]",
    );
    let (sound, mut audits) = (ring.run(), 0);
    assert!(sound.deadlocked());
    for (router, at) in (0..8).flat_map(|router| (1..9).map(move |step| (router, 1000 * step))) {
        match ring.fault(&format!("kind = 'duplicate-credit', router = {router}, at = '{at}ns'")).try_run() {
            Ok(outcome) => assert_eq!(outcome.count("credits_owed_bytes"), sound.count("credits_owed_bytes")),
            Err(diagnostic) => {
                audits += u32::from(diagnostic.reason.contains(&format!("router {router} has not returned")))
            }
        }
    }
    assert!(audits > 0);
}
