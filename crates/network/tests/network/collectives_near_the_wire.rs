//! Collectives come near the time that their links need, wherever their ranks are.

use crate::study::*;

const SERVERS: &str = "servers = { endpoints = 8, scale_up = { bandwidth = '3600Gbps', latency = '500ns' } }";

/// Of a vector of so many packets, in units of the time that it takes on one link.
fn time(study: &Study, operation: &str, packets: u64, more: &str) -> f64 {
    let entry =
        format!("kind = 'collective', operation = '{operation}', size = '{}B' {more}", packets * 1200);
    study.traffic(&entry).run().real("traffic/0/iteration_time_ps") / (packets * PACKET_PS) as f64
}

#[test]
fn rings_use_every_nic_however_many_ranks_an_endpoint_has() {
    let study = switch(12).with(SERVERS).with("servers.endpoints = 4");
    for each in [1, 2, 4] {
        let (ranks, keys) =
            (f64::from(12 * each), format!(", algorithm = 'multi-ring', ranks_per_endpoint = {each}"));
        assert_near(time(&study, "allreduce", 9600, &keys), 2.0 * (ranks - 1.0) / ranks / 4.0, 0.1);
    }
}

#[test]
fn a_large_double_tree_takes_the_time_of_its_formula() {
    // (C + 2H − 1) × 2βn / C, with 60 chunks and a height of 4.
    assert_near(
        time(&switch(30), "allreduce", 12_400, ", algorithm = 'double-tree'"),
        67.0 * 2.0 / 60.0,
        0.2,
    );
}

#[test]
fn a_large_double_tree_over_connections_takes_the_time_of_its_formula() {
    let study = Study::whole(
        "topology = { kind = 'mesh', dimensions = [1], endpoints_per_router = 30 }
         links = { bandwidth = '400Gbps', latency.endpoint = '500ns' }
         router = { kind = 'ethernet', delay = '300ns' }
         transport.kind = 'roce'",
    );
    for study in [study.with("transport.kind = 'uet'"), study] {
        let run = study.traffic("kind = 'allreduce', size = '64MiB', algorithm = 'double-tree'").run();
        // With 128 chunks and a height of 4, at 20 ps for a byte.
        let excess = run.real("traffic/0/iteration_time_ps") / (135.0 * (1.3e6 + 20.0 * f64::from(1 << 20)));
        assert!(excess < 1.2, "it takes {excess} times its formula");
    }
}

#[test]
fn a_double_trees_host_pays_for_chunks_and_not_for_their_slices() {
    let taken = |study: &Study| time(study, "allreduce", 3000, ", algorithm = 'double-tree'");
    let costly = "host = { message_overhead = '200ns', eager_rate = '8Gbps', rendezvous = { from = '32KiB', delay = '100ns' } }";
    assert_near(taken(&switch(8).with(costly)), taken(&switch(8)), 0.1);
}

#[test]
fn a_double_tree_sends_whole_chunks_through_a_scale_up_switch() {
    let run = switch(8)
        .with(SERVERS)
        .traffic("kind = 'allreduce', size = '12MiB', algorithm = 'double-tree'")
        .run();
    // Each of 48 chunks goes up and down the seven links of both trees.
    assert_eq!(run.count("messages/delivered"), 48 * 4 * 7);
}

#[test]
fn the_default_alltoall_among_servers_takes_the_time_of_what_leaves_a_server() {
    let study = ethernet(&switch(16)).with(SERVERS);
    assert_near(time(&study, "alltoall", 6400, ""), 0.5, 0.2);
}

#[test]
fn a_direct_alltoall_among_servers_takes_the_time_of_what_leaves_a_server() {
    for (ranks, share) in [(16, 0.5), (32, 0.75)] {
        assert_near(
            time(&switch(ranks).with(SERVERS), "alltoall", 6400, ", algorithm = 'direct'"),
            share,
            0.1,
        );
    }
}
