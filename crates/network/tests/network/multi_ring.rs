//! Collectives among servers use every NIC.

use std::collections::{BTreeMap, BTreeSet};

use crate::chakra_writer::{self, Node};
use crate::study::*;

/// A multiple of every group's size here, times its rings, times a packet.
const VECTOR: u64 = 1200 * 5040 * 4;
/// What it takes on one NIC.
const ON_WIRE_PS: f64 = (VECTOR / 1200 * PACKET_PS) as f64;

/// Eight servers of four, on four rails that are joined by a thin top tier.
fn rails() -> Study {
    Study::new("topology = { kind = 'clos', children = [8, 4], parents = [1, 1] }").with(
        "servers = { endpoints = 4, rails = true, scale_up = { bandwidth = '1Tbps', latency = '200ns' } }\n\
         output.records = ['messages']",
    )
}

fn collective(study: &Study, operation: &str, more: &str) -> Outcome {
    study.traffic(&format!("kind = 'collective', operation = '{operation}', size = '{VECTOR}B' {more}")).run()
}

/// The time, over that of the NICs of a server if they each send their part of so many `vectors`.
fn over_bound(run: &Outcome, vectors: f64, nics: u64) -> f64 {
    run.real("traffic/0/iteration_time_ps") / (vectors * ON_WIRE_PS / nics as f64)
}

#[test]
fn the_default_collectives_keep_all_nics_busy_with_rails_or_planes_and_on_ethernet() {
    let plain = rails().with("servers.rails = false\ntopology.parents = [1, 8]\nrouting.kind = 'spray'");
    let planes = plain.with("topology.planes = 2\nlinks.bandwidth = '50Gbps'");
    for study in [rails(), ethernet(&rails()), plain, planes] {
        for (operation, passes) in [("allreduce", 2.0), ("allgather", 1.0), ("reduce-scatter", 1.0)] {
            let ratio = over_bound(&collective(&study, operation, ""), passes * 31.0 / 32.0, 4);
            assert!((1.0..1.05).contains(&ratio), "{operation} takes {ratio} times its bound in\n{study}");
        }
    }
}

#[test]
fn large_broadcasts_and_reductions_are_pipelined_through_all_nics() {
    for study in [rails(), ethernet(&rails())] {
        for operation in ["broadcast", "reduce"] {
            let ratio = over_bound(&collective(&study, operation, ""), 1.0, 4);
            assert!((1.0..1.1).contains(&ratio), "{operation} takes {ratio} times its bound in\n{study}");
        }
    }
}

#[test]
fn a_named_multi_ring_pipelines_a_broadcast_without_servers() {
    // Each of the six ranks adds 8 chunks of 420 packets, and the last chunk has five hops.
    let run = collective(&switch(6).with(UNRELIABLE), "broadcast", ", algorithm = 'multi-ring'");
    assert_eq!(run.count("traffic/0/iteration_time_ps"), (48 + 4) * 420 * PACKET_PS + 5 * 50_000);
}

#[test]
fn rings_stay_on_their_rails_in_any_number_of_servers_however_their_ranks_are_chosen() {
    let round_robin = Vec::from_iter((0..12).map(|rank| rank % 3 * 4 + rank / 3));
    let mut selections = Vec::from_iter([2, 3, 4, 5, 6, 7].map(|n| (format!("count = {}", 4 * n), 4 * n, 4)));
    selections.extend([
        ("count = 15".into(), 15, 3),
        ("first = 1, count = 15".into(), 15, 3),
        ("first = 2, count = 14".into(), 14, 2),
        ("first = 1, stride = 2, count = 12".into(), 12, 2),
        (format!("list = {round_robin:?}"), 12, 4),
    ]);
    for (selection, ranks, rings) in selections {
        let run = collective(&rails(), "allgather", &format!(", endpoints = {{ {selection} }}"));
        assert_eq!(run.real("mean_hops"), 1.0, "{selection}");
        let ratio = over_bound(&run, (ranks - 1) as f64 / ranks as f64, rings);
        assert!((1.0..1.05).contains(&ratio), "{selection}: {ratio}");
        let mut received = BTreeMap::<u64, u64>::new();
        for [destination, bytes] in run.rows("messages", ["destination", "bytes"]) {
            *received.entry(destination).or_default() += bytes;
        }
        assert_eq!(
            Vec::from_iter(received.into_values()),
            vec![VECTOR / ranks * (ranks - 1); ranks as usize]
        );
    }
}

#[test]
fn two_rings_through_an_odd_number_of_servers_change_rails_once() {
    let run = collective(&rails(), "allgather", ", endpoints = { stride = 2, count = 6 }");
    let pairs = BTreeSet::from_iter(run.rows("messages", ["source", "destination"]));
    let across = pairs.into_iter().filter(|[from, to]| from / 4 != to / 4 && from % 4 != to % 4);
    assert_eq!(Vec::from_iter(across), [[8, 2], [10, 0]]);
}

#[test]
fn a_rank_reduces_for_one_ring_at_a_time() {
    // At 8 Gb/s a byte takes a nanosecond.
    let run = collective(&rails().with("host.reduce_rate = '8Gbps'"), "reduce-scatter", "");
    let ratio = run.real("traffic/0/iteration_time_ps") / (VECTOR * 1000 * 31 / 32) as f64;
    assert!((1.0..1.01).contains(&ratio), "{ratio}");
}

#[test]
fn training_jobs_and_chakra_traces_send_from_every_nic() {
    let training = "kind = 'training', layers = 1, hidden = 256, sequence = 8, batch = 16, iterations = 2, \
                    parallel = { tensor = 2, data = 16 }";
    let mut chakra = rails().traffic("kind = 'trace', file = 'job.0.et'");
    for rank in 0..32 {
        let nodes = [Node::collective(0, 1 << 20, ""), Node::collective(0, 1 << 19, "")];
        chakra = chakra.named_file(&format!("job.{rank}.et"), chakra_writer::file(&nodes));
    }
    for study in [rails().with("host.flops = 1e15").traffic(training), chakra] {
        let run = study.check();
        let sent = run.rows("endpoints", ["wire_bytes"]);
        assert!(
            run.count("traffic/0/unfinished_ranks") == 0 && sent[0][0] > 0 && sent[0] == sent[31],
            "{sent:?}"
        );
    }
}
