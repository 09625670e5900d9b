//! Routers that differ from the others.

use crate::study::*;

const LONE: &str = "messages = 1, size = '1200B', arrivals = 'together'";
const TRANSFER: &str = "messages = 1, size = '1200kB', arrivals = 'together'";

/// It has eight leaves of two endpoints, eight middle switches and four top ones.
fn tree() -> Study {
    Study::new("topology = { kind = 'fat-tree', radix = 4, tiers = 3 }")
}

fn overridden(study: &Study, entries: &str) -> Study {
    study.with(&format!("router.overrides = [{entries}]"))
}

/// On each of two switches, two endpoints flood the third.
fn two_floods() -> Study {
    let flood = |first| {
        format!(
            "{{ kind = 'incast', endpoints = {{ first = {first}, count = 2 }}, to = [{}], {TRANSFER} }}",
            first + 2
        )
    };
    ethernet(&mesh("[2]")).with(&format!(
        "topology.endpoints_per_router = 3\ntraffic = [{}, {}]",
        flood(0),
        flood(3)
    ))
}

/// A column of the links to those two endpoints.
fn at_floods(outcome: &Outcome, column: &str) -> Vec<u64> {
    let rows = outcome.rows("links", ["router", "port", column]);
    rows.iter().filter(|row| row[1] == rows.last().unwrap()[1]).map(|row| row[2]).collect()
}

#[test]
fn each_router_on_a_path_adds_its_own_delay() {
    let entries =
        "{ tier = 0, delay = '5ns' }, { tier = 2, delay = '1us' }, { routers = [7], delay = '70ns' }";
    for study in [tree(), ethernet(&tree())] {
        for (to, delays) in [(1, &[5][..]), (2, &[5, 30, 5]), (15, &[5, 30, 1000, 30, 70])] {
            let study = study.with("output.records = ['messages']").flow(0, to, LONE);
            let without = study.with("router.delay = '0ns'").run().count("completion_time_ps");
            let times =
                overridden(&study, entries).check().rows("messages", ["latency_ps", "idle_latency_ps"]);
            assert_eq!(times, [[without + 1000 * delays.iter().sum::<u64>(); 2]]);
        }
    }
}

#[test]
fn a_links_rate_goes_by_the_buffer_and_the_delays_of_the_router_that_it_leads_to() {
    let line = overridden(
        &mesh("[2]").with(UNRELIABLE),
        "{ routers = [1], buffer.local = '1250B', delay = '100ns', credit_delay = '200ns' }",
    );
    let each = |from, to| line.flow(from, to, TRANSFER).run().real("completion_time_ps") / 1000.0;
    assert_near(each(0, 1), (2 * 50_000 + 100_000 + 200_000 + PACKET_PS) as f64, 0.01);
    assert_near(each(1, 0), PACKET_PS as f64, 0.01);
}

#[test]
fn the_inventory_has_the_buffers_of_the_largest_router() {
    let outcome =
        overridden(&tree(), "{ tier = 1, buffer = '1MiB', shared_buffer = '2MiB' }").flow(0, 1, LONE).run();
    assert_eq!(outcome.count("inventory/buffer_bytes_per_router"), 4 * (3 << 20));
}

#[test]
fn a_switch_has_its_own_queues_and_marks() {
    let study = two_floods().with("router = { queue = '10kB', trimming = true }");
    let outcome = overridden(&study, "{ routers = [1], queue = '50kB', ecn = false }").run();
    assert_eq!(at_floods(&outcome, "peak_queue_bytes"), [10_000, 50_000]);
    assert!(matches!(at_floods(&outcome, "marked")[..], [(100..), 0]));
}

#[test]
fn a_credit_router_marks_by_its_own_thresholds() {
    let study = two_floods().with("router.kind = 'credit'");
    let marked = |study: &Study| study.run().real("packets/marked");
    let only_one = overridden(&study.with("router.ecn = false"), "{ routers = [1], ecn = true }");
    assert_near(marked(&only_one), marked(&study) / 2.0, 0.05);
}

#[test]
fn a_switch_under_pfc_does_what_it_would_if_all_were_like_it() {
    let study = two_floods()
        .with("transport.kind = 'roce'\nrouter = { shared_buffer = '1MB', dynamic_threshold = 0.125 }");
    let peaks = |study: &Study| at_floods(&study.run(), "peak_queue_bytes");
    let pauses = |study: &Study| study.run().rows("endpoints", ["endpoint", "stalls"]);
    for keys in [
        "shared_buffer = '4MB'",
        "dynamic_threshold = 0.5",
        "reserved = '100kB'",
        "headroom = '100kB'",
        "resume_offset = '20kB'",
    ] {
        let (one, all) = (
            overridden(&study, &format!("{{ routers = [1], {keys} }}")),
            study.with(&format!("router.{keys}")),
        );
        assert_ne!((peaks(&all), pauses(&all)), (peaks(&study), pauses(&study)), "{keys}");
        assert_eq!(peaks(&one), [peaks(&study)[0], peaks(&all)[1]], "{keys}");
        assert_eq!(pauses(&one), [&pauses(&study)[..3], &pauses(&all)[3..]].concat(), "{keys}");
    }
}

#[test]
fn a_problem_is_blamed_on_the_override_that_has_it() {
    for (study, entry, key) in [
        (tree(), "tier = 3", "tier"),
        (tree(), "delay = '1ns'", "tier"),
        (tree(), "tier = 0, routers = [0]", "tier"),
        (tree(), "routers = [20]", "routers"),
        (tree(), "tier = 1, buffer = '1B'", "buffer"),
        (tree(), "tier = 0, speedup = 0.5", "speedup"),
        (ethernet(&tree()), "tier = 1, shared_buffer = '1MB'", "shared_buffer"),
        (ethernet(&tree()), "tier = 1, ecn.probability = 2.0", "ecn.probability"),
        (
            ethernet(&tree()).with("transport.kind = 'roce'"),
            "tier = 2, shared_buffer = '10kB'",
            "shared_buffer",
        ),
    ] {
        let refusal =
            overridden(&study, &format!("{{ tier = 0, delay = '1ns' }}, {{ {entry} }}")).build().err();
        assert_eq!(refusal.expect(entry).key, format!("router.overrides.1.{key}"));
    }
    let mut study = overridden(&ethernet(&tree()), "{ tier = 0, buffer = '1MB', headroom = '1MB' }");
    study.build().unwrap();
    assert_eq!(study.ignored, ["router.overrides.0.buffer", "router.overrides.0.headroom"]);
}
