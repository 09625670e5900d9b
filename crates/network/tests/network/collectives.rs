//! On an idle switch each collective takes the time of its formula, with host costs and without.

use crate::study::*;

/// From one endpoint of a switch to another, apart from the time on the wire.
const LATENCY_PS: u64 = 50_000;
/// A block is this many full packets.
const BLOCK: u64 = 3;

fn collective(ranks: u64, operation: &str, algorithm: &str) -> Study {
    let size = ranks * BLOCK * 1200;
    switch(ranks as u32).with(UNRELIABLE).traffic(&format!(
        "kind = 'collective', operation = '{operation}', algorithm = '{algorithm}', size = '{size}B'"
    ))
}

fn time(study: &Study) -> u64 {
    study.check().count("traffic/0/iteration_time_ps")
}

#[test]
fn a_collective_takes_a_latency_for_each_step_and_the_time_of_the_blocks_on_its_longest_chain() {
    for (ranks, operation, algorithm, steps, blocks) in [
        (6, "allreduce", "ring", 10, 10),
        (8, "allreduce", "recursive-doubling", 3, 3 * 8),
        (8, "allreduce", "halving-doubling", 6, 14),
        (8, "allreduce", "rabenseifner", 6, 14),
        (8, "allreduce", "binomial", 6, 6 * 8),
        (7, "allreduce", "tree", 4, 8 * 7),
        (6, "allreduce", "direct", 2, 10),
        (6, "allreduce", "bruck", 6, 10),
        (6, "reduce-scatter", "bruck", 3, 5),
        (6, "allgather", "ring", 5, 5),
        (8, "allgather", "recursive-doubling", 3, 7),
        (6, "allgather", "bruck", 3, 5),
        (6, "allgather", "pairwise", 5, 5),
        (6, "allgather", "direct", 1, 5),
        (6, "reduce-scatter", "ring", 5, 5),
        (8, "reduce-scatter", "recursive-halving", 3, 7),
        (6, "reduce-scatter", "pairwise", 5, 5),
        (6, "alltoall", "direct", 1, 5),
        (6, "alltoall", "pairwise", 5, 5),
        (8, "alltoall", "bruck", 3, 3 * 4),
        (6, "alltoall", "bruck", 3, 3 + 2 + 2),
        (8, "broadcast", "binomial", 3, 3 * 8),
        (7, "broadcast", "tree", 2, 4 * 7),
        (8, "reduce", "binomial", 3, 3 * 8),
        (8, "gather", "binomial", 3, 7),
        (8, "scatter", "binomial", 3, 7),
        (8, "scan", "bruck", 3, 3 * 8),
        (6, "gather", "direct", 1, 5),
        (6, "scatter", "direct", 1, 5),
    ] {
        let (taken, formula) =
            (time(&collective(ranks, operation, algorithm)), steps * LATENCY_PS + blocks * BLOCK * PACKET_PS);
        assert_eq!(taken, formula, "{operation} by {algorithm} among {ranks}");
    }
}

#[test]
fn a_barrier_takes_a_byte_s_time_for_each_doubling() {
    let barrier = switch(6).with(UNRELIABLE).traffic("kind = 'collective', operation = 'barrier'");
    assert_eq!(time(&barrier), 3 * (LATENCY_PS + 51 * 80));
}

#[test]
fn a_double_tree_sends_each_vector_twice_in_few_steps() {
    let allreduce = |size: &str| {
        let entry = format!("kind = 'allreduce', algorithm = 'double-tree', size = '{size}'");
        switch(30).with(UNRELIABLE).traffic(&entry)
    };
    // One chunk of a packet goes four levels up and four down, and may wait behind one other at each.
    let on_wires = time(&allreduce("2400B")) - 8 * LATENCY_PS;
    assert!((8 * PACKET_PS..=16 * PACKET_PS).contains(&on_wires), "{on_wires}");
    // Each half has 60 chunks of 104 packets, and a step sends four at most.
    let large = allreduce("14880000B");
    let run = large.run();
    assert_eq!(run.count("bytes_delivered"), 2 * 29 * 14_880_000);
    let taken = run.count("traffic/0/iteration_time_ps");
    assert!(
        (2 * 12_400 * PACKET_PS..(60 + 7) * (LATENCY_PS + 4 * 104 * PACKET_PS)).contains(&taken),
        "{taken}"
    );
    // A rank with two children reduces their halves, at a byte in a nanosecond.
    let reducing = large.with("host.reduce_rate = '8Gbps'").run().real("traffic/0/iteration_time_ps");
    assert!((1.0..1.3).contains(&(reducing / 14_880_000_000.0)), "{reducing}");
}

#[test]
fn rabenseifner_sends_the_nearest_partner_the_most() {
    for (algorithm, partner) in [("rabenseifner", 1), ("halving-doubling", 4)] {
        let run = collective(8, "allreduce", algorithm).with("output.records = ['messages']").run();
        let first = run.rows("messages", ["created_ps", "source", "destination", "bytes"])[0];
        assert_eq!(first, [0, 0, partner, 4 * BLOCK * 1200]);
    }
}

#[test]
fn a_hierarchical_allreduce_leaves_the_fabric_only_each_rail_s_share() {
    let study = collective(12, "allreduce", "hierarchical")
        .with("servers = { endpoints = 4, scale_up = { bandwidth = '960Gbps', latency = '20ns' } }");
    // A server's ring moves a quarter of the vector at 10 ns a packet, and a rail's a twelfth.
    let (within, across) = (20_000 + 3 * BLOCK * 10_000, LATENCY_PS + BLOCK * PACKET_PS);
    assert_eq!(time(&study), 6 * within + 4 * across);
    assert_eq!(study.run().count("packets/sent"), 12 * 4 * BLOCK);
}

#[test]
fn iterations_and_groups_are_counted_and_computing_is_not_exposed() {
    let entry = "kind = 'collective', operation = 'allgather', size = '4800B', group_size = 4, start = '7us'";
    let run = switch(8)
        .with(UNRELIABLE)
        .traffic(&format!("{entry}, algorithm = 'ring', iterations = 5, compute = '1us'"))
        .run();
    let each = 3 * (LATENCY_PS + PACKET_PS);
    assert_eq!(run.count("traffic/0/collective_count"), 2 * 5);
    assert_eq!(run.count("traffic/0/iteration_time_ps"), each + 1_000_000);
    assert_eq!(run.count("traffic/0/exposed_communication_ps"), each);
    assert_eq!(run.rows("timeline", ["rank", "from_ps", "to_ps"])[0], [0, 7_000_000, 7_000_000 + each]);
}

#[test]
fn a_job_that_loses_a_message_has_no_iteration_time() {
    let run = collective(4, "allreduce", "ring").with("links.loss = 0.2").run();
    assert_eq!(run.json["outcome"], "unfinished");
    assert!(run.json["traffic"][0]["iteration_time_ps"].is_null() && run.text.contains("UNFINISHED"));
}

#[test]
fn each_host_cost_adds_its_own_term() {
    // At 8 Gb/s a byte takes a nanosecond.
    let (block, vector) = (BLOCK * 1200 * 1000, 4 * BLOCK * 1200 * 1000);
    for (algorithm, costs, more) in [
        ("ring", "message_overhead = '1us'", 6 * 1_000_000),
        ("ring", "rendezvous = { from = '3600B', delay = '2us' }", 6 * 2_000_000),
        ("ring", "rendezvous = { from = '3601B', delay = '2us' }", 0),
        ("rabenseifner", "rendezvous = { from = '3601B', delay = '2us' }", 2 * 2_000_000),
        ("ring", "bandwidth = '25Gbps'", 6 * 3 * BLOCK * PACKET_PS),
        ("ring", "bandwidth = '200Gbps'", 0),
        ("ring", "reduce_rate = '8Gbps'", 3 * block),
        ("recursive-doubling", "reduce_rate = '8Gbps'", 2 * vector),
        ("ring", "copy_rate = '8Gbps'", vector),
        ("ring", "allocation = { from = '1B', rate = '8Gbps' }", block),
        ("ring", "allocation = { from = '4000B', rate = '8Gbps' }", 0),
        ("rabenseifner", "allocation = { from = '14400B', rate = '8Gbps' }", vector / 2),
        ("ring", "eager_rate = '8Gbps'", 6 * block),
        ("ring", "eager_rate = '8Gbps', rendezvous = { from = '3600B', delay = '0us' }", 0),
    ] {
        let free = collective(4, "allreduce", algorithm);
        assert_eq!(
            time(&free.with(&format!("host = {{ {costs} }}"))) - time(&free),
            more,
            "{algorithm}, {costs}"
        );
    }
}

#[test]
fn a_host_works_on_one_message_at_a_time_whatever_its_traffic_but_handshakes_overlap() {
    let study = switch(2).flow(0, 1, "messages = 3, size = '1200B', arrivals = 'together'");
    let run = study
        .with("host = { message_overhead = '1us', rendezvous = { from = '1B', delay = '5us' } }")
        .check();
    let last = 3_000_000 + 5_000_000 + LATENCY_PS + PACKET_PS;
    assert_eq!(["completion_time_ps", "message_latency_ps/max"].map(|key| run.count(key)), [last; 2]);
}

#[test]
fn what_cannot_be_done_is_refused_by_key() {
    for (mut study, key) in [
        (collective(6, "broadcast", "ring"), "traffic.0.algorithm"),
        (collective(6, "allreduce", "hierarchical"), "traffic.0.algorithm"),
        (collective(6, "allgather", "recursive-doubling"), "traffic.0.group_size"),
        (switch(2).traffic("kind = 'collective', size = '1B'"), "traffic.0.operation"),
        (switch(2).with("host.flops = 0.0"), "host.flops"),
        (switch(2).with("host.flops = nan"), "host.flops"),
        (switch(2).with("host.reduce_rate = '0bps'"), "host.reduce_rate"),
        (switch(2).with("host.message_overhead = '9000s'"), "host.message_overhead"),
    ] {
        assert_eq!(study.build().err().map(|invalid| invalid.key).as_deref(), Some(key), "{study}");
    }
}
