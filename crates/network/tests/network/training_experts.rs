//! A token crosses the fabric once for each server, and groups stay in the servers that they fit.

use crate::study::*;
use crate::training::{ACTIVATION, training};

/// Four servers of four.
fn in_servers(keys: &str) -> Study {
    let servers = "servers = { endpoints = 4, scale_up = { bandwidth = '800Gbps', latency = '500ns' } }";
    training(&format!("layers = 1, {keys}")).with(servers).with("output.records = ['messages']")
}

/// What the experts' all-to-alls put into the fabric, in micro-batches of 16-bit tokens for each rank and pass.
fn crossings(keys: &str) -> f64 {
    // Its one weight is all that it has to reduce.
    let run = in_servers(&format!("batch = 16, parallel.expert = 16, attention_weights = 1, {keys}")).check();
    let sent = run.rows("messages", ["source", "destination", "bytes"]);
    let crossing = sent.iter().filter(|[from, to, bytes]| from / 4 != to / 4 && *bytes > 2);
    let (mut bytes, mut changes_rail) = (0, false);
    for [from, to, size] in crossing {
        (bytes, changes_rail) = (bytes + size, changes_rail || from % 4 != to % 4);
    }
    assert!(!changes_rail || keys.contains("direct"), "{keys}");
    bytes as f64 / (16 * 2 * ACTIVATION) as f64
}

#[test]
fn a_token_crosses_once_for_each_other_server_that_has_any_of_its_experts() {
    // With two draws from 32, both miss a server's eight in 24 × 23 of 32 × 31 cases.
    let of_two = 3.0 * (1.0 - 24.0 * 23.0 / (32.0 * 31.0));
    for (keys, expected) in [
        ("experts_per_token = 1", 2.0 * 0.75),
        ("experts_per_token = 2", 2.0 * of_two),
        ("experts_per_token = 32", 2.0 * 3.0),
        ("experts_per_token = 32, algorithm = 'hierarchical'", 2.0 * 3.0),
        ("experts_per_token = 32, precision = 'fp8'", 1.5 * 3.0),
        ("experts_per_token = 32, precision = 'fp8', element = '2B'", 2.0 * 3.0),
        ("experts_per_token = 16, servers_per_token = 2", 2.0 * 2.0 * 0.75),
        ("experts_per_token = 8, algorithm = 'direct'", 2.0 * 8.0 * 0.75),
    ] {
        assert_near(crossings(&format!("experts = 32, {keys}")), expected, 1e-3);
    }
}

#[test]
fn a_tiny_skew_changes_a_step_by_a_tiny_amount() {
    let [even, tiny, large] = [0.0, 1e-4, 1.0].map(|skew| {
        let keys = format!(
            "batch = 16, parallel.expert = 16, experts = 32, experts_per_token = 4, expert_skew = {skew:?}"
        );
        in_servers(&keys).with("host.flops = inf").run().real("traffic/0/exposed_by_kind_ps/expert")
    });
    assert_near(tiny, even, 0.01);
    assert!(large > 1.1 * even);
}

#[test]
fn groups_stay_in_servers_that_they_fit_or_else_the_run_says_so() {
    for (keys, is_split) in [
        ("batch = 12, experts = 3, parallel = { expert = 3, data = 4 }", false),
        ("batch = 4, parallel = { tensor = 3, pipeline = 1, data = 4 }", false),
        ("batch = 15, experts = 3, parallel = { expert = 3, data = 5 }", true),
        ("batch = 6, experts = 3, parallel = { expert = 3, data = 2 }, endpoints.list = ['0-7']", true),
        ("batch = 1, parallel.tensor = 8", true),
        ("batch = 12, experts = 6, parallel = { expert = 6, data = 2 }", false),
        ("batch = 6, experts = 6, parallel.expert = 6, endpoints.list = ['0-5']", true),
    ] {
        let run = in_servers(keys).run();
        let sent = run.rows("messages", ["source", "destination"]);
        assert_eq!(run.warns_of("split_group"), is_split, "{keys}");
        assert_eq!(sent.iter().any(|[from, _]| from % 4 == 3), is_split, "{keys}");
    }
}

#[test]
fn a_preset_has_as_many_replicas_as_fit_whole_in_servers() {
    let keys =
        "preset = 'llama3-70b', batch = 20, feed_forward = 256, parallel = { tensor = 3, pipeline = 1 }";
    assert_eq!(in_servers(keys).run().count("traffic/0/ranks"), 12);
}

#[test]
fn deepseeks_preset_hides_most_of_its_all_to_alls() {
    let study = switch(64).with(
        "servers = { endpoints = 8, scale_up = { bandwidth = '1600Gbps', latency = '700ns' } }
         links.bandwidth = '400Gbps'
         router.buffer = '64MiB'
         transport = { kind = 'none', mtu = '8MiB' }
         output.sample_every = '1s'
         host.flops = 5.5e14",
    );
    let [own, plain] = ["", ", overlap = ['data'], precision = 'bf16', algorithm = 'direct'"].map(|more| {
        let entry = format!(
            "kind = 'training', preset = 'deepseek-v3', layers = 2, batch = 1024, parallel.pipeline = 1{more}"
        );
        study.traffic(&entry).run().real("traffic/0/exposed_by_kind_ps/expert")
    });
    assert!(own < 0.15 * plain, "{own} against {plain}");
}

#[test]
fn a_token_crosses_once_to_each_server_however_unequal_its_groups_parts() {
    // Three groups of five lie in parts of 4 + 1, 3 + 2 and 2 + 3, and each token goes to all experts.
    let keys = "batch = 15, experts = 5, experts_per_token = 5, parallel = { expert = 5, data = 3 }, endpoints.count = 15, \
                attention_weights = 1, feed_forward = 1";
    let sent = in_servers(keys).check().rows("messages", ["source", "destination", "bytes"]);
    let crossing = sent.iter().filter(|[from, to, _]| from / 4 != to / 4 && from / 5 == to / 5);
    assert_near(crossing.map(|row| row[2]).sum::<u64>() as f64, (15 * 4 * ACTIVATION) as f64, 1e-3);
}

/// The bytes that an expert group moves between servers, and within them.
fn moved(keys: &str, endpoints: &[u32]) -> [f64; 2] {
    let ranks = endpoints.len();
    let keys = format!(
        "batch = {ranks}, parallel.expert = {ranks}, attention_weights = 1, endpoints.list = {endpoints:?}, {keys}"
    );
    let mut bytes = [0.0; 2];
    for [from, to, size] in in_servers(&keys).check().rows("messages", ["source", "destination", "bytes"]) {
        bytes[usize::from(from / 4 == to / 4)] += size as f64;
    }
    bytes
}

#[test]
fn tokens_spread_in_their_servers_however_the_ranks_are_placed() {
    let keys = "experts = 32, experts_per_token = 4";
    let in_order = moved(keys, &[0, 1, 2, 3, 4, 5, 6, 7]);
    for endpoints in [[0, 4, 1, 5, 2, 6, 3, 7], [0, 1, 4, 5, 2, 3, 6, 7], [0, 1, 2, 4, 5, 6, 7, 3]] {
        moved(keys, &endpoints).into_iter().zip(in_order).for_each(|(it, same)| assert_near(it, same, 1e-3));
    }
    // Each token goes to all six ranks, and comes to one in each of two servers without its switch.
    for endpoints in [[0, 1, 2, 3, 4, 5], [1, 2, 3, 4, 5, 6], [3, 4, 5, 6, 2, 7]] {
        let [_, within] = moved("experts = 6, experts_per_token = 6", &endpoints);
        assert_near(within, (6 * 4 * 4 * ACTIVATION) as f64, 1e-3);
    }
}

#[test]
fn a_network_that_takes_next_to_no_time_exposes_next_to_nothing() {
    for sharding in ["none", "optimizer", "full"] {
        for overlap in ["[]", "['expert']", "['expert', 'data']"] {
            for (skew, schedule) in [(0, "1f1b"), (1, "1f1b"), (1, "dualpipe")] {
                let keys = format!(
                    "layers = 4, batch = 24, experts = 6, parallel = {{ expert = 6, pipeline = 2 }}, vocabulary = 50_000, \
                     sharding = '{sharding}', overlap = {overlap}, expert_skew = {skew}, schedule = '{schedule}'"
                );
                let run = training(&keys).with("host.flops = 1e9\ntransport = { kind = 'none', mtu = '1MiB' }\nrouter.buffer = '64MiB'\nlinks.bandwidth = '10Tbps'\noutput.sample_every = '100s'").run();
                let [exposed, all] = ["exposed_communication_ps", "iteration_time_ps"]
                    .map(|key| run.real(&format!("traffic/0/{key}")));
                assert!(exposed < 1e-3 * all, "{exposed} of {all} with {keys}");
            }
        }
    }
}

#[test]
fn a_job_ends_under_any_schedule_overlap_and_skew_and_keeps_its_bubble() {
    for schedule in ["1f1b", "dualpipe"] {
        for overlap in ["[]", "['data']", "['expert']", "['expert', 'data']"] {
            for (skew, vocabulary) in [(0, 0), (1, 0), (1, 100)] {
                let keys = format!(
                    "layers = 8, batch = 16, experts = 12, parallel = {{ expert = 2, pipeline = 4 }}, \
                     vocabulary = {vocabulary}, overlap = {overlap}, expert_skew = {skew}, schedule = '{schedule}'"
                );
                let run = training(&keys).run();
                assert!(run.json["outcome"] == "completed" && run.count("traffic/0/bubble_ps") > 0, "{keys}");
            }
        }
    }
}
