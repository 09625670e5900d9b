//! Renumbering a topology's file changes only the names.

use crate::study::*;

/// Two servers of four endpoints. Its routers count from `first`, and so do its endpoints, in steps of `step`.
fn servers(first: u32, step: u32, router_of: fn(u32) -> u32, are_joined: bool) -> Study {
    let links = (0..8).map(|nth| format!("r{},e{}\n", first + router_of(nth), first + nth * step));
    let between = are_joined.then(|| format!("r{first},r{}\n", first + 1));
    Study::new("topology = { kind = 'graph', file = 'wiring' }")
        .with("servers = { endpoints = 4, scale_up = { bandwidth = '800Gbps', latency = '100ns' } }")
        .file(&String::from_iter(links.chain(between)))
}

#[test]
fn servers_have_the_same_endpoints_however_those_are_numbered() {
    let by_server: fn(u32) -> u32 = |nth| nth / 4;
    for (router_of, are_joined) in [(by_server, true), (|nth| nth % 4, false)] {
        for traffic in [
            "kind = 'allreduce', size = '80kB', group_size = 4",
            "kind = 'allreduce', size = '80kB', endpoints.random = 4",
            "kind = 'allreduce', size = '80kB', algorithm = 'hierarchical'",
            "kind = 'alltoall', size = '9000B'",
        ] {
            let figures = |first, step| {
                let run = servers(first, step, router_of, are_joined).traffic(traffic).run();
                ["packets/sent", "bytes_delivered", "messages/failed"].map(|key| run.count(key))
            };
            assert_eq!([figures(1, 1), figures(3, 10)], [figures(0, 1); 2], "{traffic}");
        }
    }
}

#[test]
fn the_table_of_endpoints_has_the_files_numbers_for_routers_on_either_fabric() {
    let study = servers(5, 1, |nth| nth / 4, true).traffic("kind = 'alltoall', size = '8B'");
    for study in [ethernet(&study), study] {
        let expected = Vec::from_iter((0..8).map(|nth| [5 + nth, 5 + nth / 4]));
        assert_eq!(study.run().rows("endpoints", ["endpoint", "router"]), expected);
    }
}

#[test]
fn servers_that_span_too_many_numbers_to_forward_are_refused() {
    let mut study = servers(0, 11_000, |nth| nth % 4, false).traffic("kind = 'alltoall', size = '8B'");
    assert_eq!(study.build().err().map(|refusal| refusal.key).as_deref(), Some("servers.endpoints"));
}
