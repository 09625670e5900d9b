//! Each schedule has the bubble of its paper, and a step's time is split by its causes.

use crate::study::*;
use crate::training::{ATTENTION_PS, BOTH_PASSES_PS, PRODUCTS_PS, ideal, training};

const KINDS: [&str; 5] = ["tensor", "context", "expert", "data", "pipeline"];

/// Computing, bubble and exposed communication, after checking that the parts add up.
pub fn split(run: &Outcome) -> [f64; 3] {
    let figure = |key: &str| run.count(&format!("traffic/0/{key}"));
    let parts = ["computing_ps", "bubble_ps", "exposed_communication_ps"].map(figure);
    assert_eq!(parts.iter().sum::<u64>(), figure("iteration_time_ps"));
    assert_eq!(KINDS.map(|kind| exposed(run, kind) as u64).iter().sum::<u64>(), parts[2]);
    parts.map(|part| part as f64)
}

pub fn exposed(run: &Outcome, kind: &str) -> f64 {
    run.real(&format!("traffic/0/exposed_by_kind_ps/{kind}"))
}

#[test]
fn each_schedule_has_the_bubble_of_its_formula() {
    let (f, b, w) = (PRODUCTS_PS + ATTENTION_PS, 2 * PRODUCTS_PS + 5 * ATTENTION_PS / 2, PRODUCTS_PS);
    for (p, m) in [(2, 4), (4, 8), (4, 14), (8, 20)] {
        for (schedule, bubble) in [
            ("1f1b", (p - 1) * (f + b)),
            ("zero-bubble", (p - 1) * (f + b - 2 * w)),
            ("dualpipe", (p / 2 - 1) * (f + b + b - 3 * w)),
        ] {
            let run = ideal(&format!(
                "layers = {p}, batch = {m}, parallel.pipeline = {p}, schedule = '{schedule}'"
            ));
            let [computing, found, exposed] = split(&run);
            assert_eq!(computing, (m * BOTH_PASSES_PS) as f64);
            assert!(found == bubble as f64, "{schedule}, {p} stages: {found} for {bubble}");
            assert!(exposed < 1e-4 * computing, "{schedule} exposes {exposed}");
        }
    }
}

#[test]
fn every_schedule_ends_and_reduces_each_gradient_under_any_sharding_and_overlap() {
    let schedules =
        ["schedule = '1f1b'", "interleave = 2", "schedule = 'zero-bubble'", "schedule = 'dualpipe'"];
    let overlaps = ["[]", "['data']", "['expert']", "['tensor', 'context', 'expert', 'data']"];
    for (schedule, overlap) in schedules.into_iter().flat_map(|it| overlaps.map(|overlap| (it, overlap))) {
        for (sharding, split_by) in [("none", "tensor"), ("optimizer", "context"), ("full", "data")] {
            let study = training(&format!(
                "layers = 7, batch = 32, experts = 4, expert_skew = 0.5, vocabulary = 512, iterations = 2, {schedule}, \
                 overlap = {overlap}, sharding = '{sharding}', recompute = 'full', stragglers = {{ count = 1, slowdown = 1.2 }}, \
                 parallel = {{ pipeline = 4, expert = 2, {split_by} = 2, sequence = true }}"
            ));
            let run = study
                .with("transport.mtu = '64KiB'\nrouter.buffer = '1MiB'\nhost.library.overlap_cost = 0.45")
                .run();
            assert!(run.delivered_everything() && run.count("traffic/0/unfinished_ranks") == 0, "{study}");
            split(&run);
        }
    }
}

#[test]
fn dualpipe_holds_twice_the_weights_and_sums_the_gradients_of_both_copies() {
    let keys = |schedule| {
        format!("layers = 4, batch = 8, parallel.pipeline = 4, recompute = 'full', schedule = '{schedule}'")
    };
    let [single, dual] = ["1f1b", "dualpipe"].map(|it| training(&keys(it)).check());
    let (weights, input) = (12 * 256 * 256, 128 * 256 * 2);
    // The layer that is computed again has 16 times its input besides.
    assert_eq!(single.count("traffic/0/memory_bytes"), 16 * weights + (4 + 16) * input);
    assert_eq!(dual.count("traffic/0/memory_bytes"), 2 * 16 * weights + (5 + 16) * input);
    assert_eq!(dual.count("bytes_delivered") - single.count("bytes_delivered"), 4 * 2 * 2 * weights);
}

#[test]
fn waiting_for_a_straggler_or_a_busy_expert_is_no_communication() {
    for keys in [
        "batch = 8, parallel = { tensor = 2, data = 2, pipeline = 2 }, stragglers = { count = 1, slowdown = 2.0 }",
        "batch = 8, parallel = { expert = 4, pipeline = 2 }, experts = 8, expert_skew = 1",
    ] {
        let [computing, bubble, exposed] = split(&ideal(&format!("layers = 4, {keys}")));
        assert!(bubble > 0.5 * computing && exposed < 1e-3 * computing, "{keys}: {bubble}, {exposed}");
    }
}

#[test]
fn a_straggler_beside_a_busy_expert_hides_no_communication() {
    let keys = "layers = 4, batch = 16, parallel = { expert = 8, pipeline = 2 }, experts = 16, expert_skew = 1, \
                stragglers = { count = 1, slowdown = 2.0 }";
    for seed in 1..=4 {
        let [slow, fast] = ["1Gbps", "1000Tbps"]
            .map(|rate| training(keys).with(&format!("seed = {seed}\nlinks.bandwidth = '{rate}'")).run());
        let gain = slow.real("traffic/0/iteration_time_ps") - fast.real("traffic/0/iteration_time_ps");
        assert_near(split(&slow)[2], gain, 0.05);
    }
}

#[test]
fn exposed_time_goes_to_the_kind_that_causes_it_and_is_what_an_ideal_network_would_gain() {
    for kind in KINDS {
        let keys = format!("layers = 4, batch = 4, experts = 2, overlap = [], parallel.{kind} = 2");
        let (run, best) = (training(&keys).run(), ideal(&keys));
        let gain = run.real("traffic/0/iteration_time_ps") - best.real("traffic/0/iteration_time_ps");
        assert_near(split(&run)[2], gain, 1e-3);
        // The ranks of those two kinds also have gradients to sum.
        let of_gradients = if matches!(kind, "context" | "expert") { exposed(&run, "data") } else { 0.0 };
        assert!(exposed(&run, kind) > 0.0);
        assert_near(exposed(&run, kind) + of_gradients, gain, 1e-3);
    }
}

#[test]
fn a_slow_tensor_group_is_blamed_for_the_other_stages_waits_too() {
    let study = training("layers = 8, batch = 4, parallel = { tensor = 2, pipeline = 4 }");
    let run =
        study.with("servers = { endpoints = 2, scale_up = { bandwidth = '1Gbps', latency = '1us' } }").run();
    assert!(exposed(&run, "pipeline") < 0.02 * exposed(&run, "tensor"), "{}", run.json["traffic"]);
}

#[test]
fn gradients_that_slow_every_stage_are_not_blamed_on_the_pipeline() {
    for sharding in ["none", "optimizer", "full"] {
        let keys = format!(
            "layers = 16, batch = 8, sharding = '{sharding}', parallel = {{ data = 2, pipeline = 4 }}"
        );
        let run = training(&keys).with("host.library.overlap_cost = 0.45\ntransport.mtu = '8KiB'").run();
        assert!(
            exposed(&run, "pipeline") < 0.25 * exposed(&run, "data"),
            "{sharding}: {}",
            run.json["traffic"]
        );
    }
}

#[test]
fn computing_belongs_to_each_iteration_of_a_collective() {
    let alone =
        switch(4).traffic("kind = 'allreduce', size = '1MiB'").run().real("traffic/0/iteration_time_ps");
    for iterations in [1, 2, 10] {
        let entry = format!("kind = 'allreduce', size = '1MiB', compute = '1ms', iterations = {iterations}");
        let run = switch(4).traffic(&entry).run();
        assert_eq!(
            [run.count("traffic/0/computing_ps"), run.count("traffic/0/bubble_ps")],
            [1_000_000_000, 0]
        );
        assert_near(run.real("traffic/0/exposed_communication_ps"), alone, 1e-3);
    }
}

#[test]
fn a_straggler_or_a_busy_expert_moves_no_exposed_time_to_another_kind() {
    // The weights that ranks have in common are so few that their gradients take next to no time.
    let experts = "experts = 16, attention_weights = 1024, feed_forward = 256";
    let stragglers = "stragglers = { count = 2, slowdown = 2.0 }";
    for (kind, least, keys) in [
        ("expert", 0.93, format!("{experts}, expert_skew = 2, parallel.expert = 16")),
        ("expert", 0.93, format!("{experts}, expert_skew = 2, parallel.expert = 16, {stragglers}")),
        ("data", 0.5, format!("sharding = 'full', parallel = {{ data = 4, pipeline = 4 }}, {stragglers}")),
    ] {
        let study = training(&format!("layers = 4, batch = 32, {keys}"));
        let run = study.with("links.bandwidth = '40Gbps'\ntransport.mtu = '8KiB'").run();
        let by_kind = &run.json["traffic"][0]["exposed_by_kind_ps"];
        assert!(exposed(&run, kind) > least * split(&run)[2], "{keys}: {by_kind}");
    }
}

/// What is booked to the pipeline, and what a fabric gains that is a hundred times as fast. No other kind leaves a server.
fn booked_and_gained(keys: &str, rate: u32) -> [f64; 3] {
    let study = training(keys)
        .with("servers = { endpoints = 2, scale_up = { bandwidth = '10Gbps', latency = '200ns' } }")
        .with("transport.mtu = '8KiB'");
    let [run, fast] =
        [rate, 100 * rate].map(|rate| study.with(&format!("links.bandwidth = '{rate}Gbps'")).run());
    let gain = run.real("traffic/0/iteration_time_ps") - fast.real("traffic/0/iteration_time_ps");
    [exposed(&run, "pipeline"), gain, split(&run)[2]]
}

#[test]
fn the_pipeline_gets_what_its_sends_cost_and_no_other_kinds_time() {
    for (keys, rate) in [
        ("layers = 8, batch = 8, sharding = 'full', parallel = { data = 2, pipeline = 4 }", 400),
        ("layers = 8, batch = 8, vocabulary = 8192, parallel = { tensor = 2, pipeline = 8 }", 2),
        ("layers = 8, batch = 4, parallel = { tensor = 2, pipeline = 4 }", 2),
    ] {
        let [booked, gain, all] = booked_and_gained(keys, rate);
        assert!((booked - gain).abs() < 0.25 * gain + 0.005 * all, "{keys}: {booked} for {gain}, of {all}");
    }
}
