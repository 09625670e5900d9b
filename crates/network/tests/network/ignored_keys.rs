//! Keys that have no effect are reported, and no others.

use crate::study::*;

#[test]
fn keys_that_do_nothing_are_reported() {
    let by_tier = |value: &str| format!("{{ endpoint = '{value}', local = '{value}', global = '{value}' }}");
    let (bandwidths, buffers) =
        (format!("links.bandwidth = {}", by_tier("1Gbps")), format!("router.buffer = {}", by_tier("8KiB")));
    let (dragonfly, switched) = (Study::new(DRAGONFLY), ethernet(&mesh("[2]")));
    let graph = Study::new("topology = { kind = 'graph', file = 'wiring' }").file("0,1,5ns,7Gbps\n");
    let pfc = switched.with("router = { pfc = true, shared_buffer = '1MiB' }");
    let cases: [(Study, &[&str]); 11] = [
        (mesh("[2]").with(&bandwidths), &["links.bandwidth.global"]),
        (graph.with(&bandwidths), &["links.bandwidth.local", "links.bandwidth.global"]),
        (mesh("[2]").with(&buffers), &["router.buffer.global"]),
        (dragonfly.with(&bandwidths).with(&buffers), &[]),
        (dragonfly.with("router.dynamic_threshold = 2.0"), &["router.dynamic_threshold"]),
        (dragonfly.with("router = { dynamic_threshold = 2.0, shared_buffer = '8KiB' }"), &[]),
        (pfc.with("transport.control_weight = 3"), &["transport.control_weight"]),
        (switched.with("transport.control_weight = 3"), &[]),
        (switched.with("transport.max_trims = 3"), &["transport.max_trims"]),
        (switched.with("transport.max_trims = 3\nrouter.trimming = true"), &[]),
        (switch(2), &[]),
    ];
    for (mut study, expected) in cases {
        study.build().unwrap();
        study.ignored.retain(|key| !key.starts_with("links.latency"));
        assert_eq!(study.ignored, expected, "in\n{study}");
    }
}

#[test]
fn so_are_the_costs_and_algorithms_of_work_that_no_entry_does() {
    let host = switch(4).with("host = { flops = 1e12, reduce_rate = '1Gbps', copy_rate = '1Gbps' }");
    let training = |algorithm: &str| {
        let model = "hidden = 256, sequence = 128, layers = 1, batch = 4, parallel.data = 4";
        host.traffic(&format!("kind = 'training', {model}, algorithm = '{algorithm}'"))
    };
    let cases: [(Study, &[&str]); 4] = [
        (host.uniform(1, 0.5), &["host.reduce_rate", "host.copy_rate", "host.flops"]),
        (host.traffic("kind = 'allreduce', size = '1KiB'"), &["host.flops"]),
        (training("pairwise"), &["traffic.0.algorithm"]),
        (training("tree"), &[]),
    ];
    for (mut study, expected) in cases {
        study.build().unwrap();
        study.ignored.retain(|key| !key.starts_with("links.latency"));
        assert_eq!(study.ignored, expected, "in\n{study}");
    }
}

#[test]
fn the_buffer_of_a_tier_that_has_no_links_changes_nothing() {
    let study = mesh("[4, 4]").with("topology.kind = 'hyperx'\nrouting.kind = 'ugal'").uniform(100, 0.9);
    let with = |global: &str| {
        study
            .with(&format!("router.buffer = {{ endpoint = '32KiB', local = '32KiB', global = '{global}' }}"))
            .run()
    };
    assert_eq!(with("1250B").json, with("1MiB").json);
}
