//! A collective's default algorithm is close to the quickest at any size, so its time has no cliff.

use crate::study::*;

const ALGORITHMS: &str = "ring multi-ring recursive-doubling recursive-halving halving-doubling rabenseifner bruck \
                          pairwise direct binomial tree double-tree hierarchical";

pub fn tree(leaves: u32, uplinks: u32) -> Study {
    Study::whole(&format!(
        "topology = {{ kind = 'clos', children = [8, {leaves}], parents = [1, {uplinks}] }}
         links = {{ bandwidth = '400Gbps', latency = {{ endpoint = '50ns', global = '250ns' }} }}
         router = {{ delay = '300ns', buffer = '128KiB' }}
         routing.kind = 'adaptive'"
    ))
}

pub const SERVERS: &str =
    "servers = { endpoints = 4, rails = true, scale_up = { bandwidth = '3600Gbps', latency = '500ns' } }";

/// A collective's time by default, and the time and name of its quickest algorithm.
pub fn default_and_best(study: &Study, entry: &str) -> (f64, f64, &'static str) {
    let time = |more: &str| {
        let mut study = study.traffic(&format!("{entry}{more}"));
        study.build().is_ok().then(|| study.run().count("traffic/0/iteration_time_ps"))
    };
    let named = |name| Some((time(&format!(", algorithm = '{name}'"))?, name));
    let (best, name) = ALGORITHMS.split(' ').filter_map(named).min().unwrap();
    (time("").unwrap() as f64, best as f64, name)
}

/// Doubles the vector from 256 B to 8 MiB.
fn check(study: &Study) {
    let mut faults = Vec::new();
    for operation in ["allreduce", "allgather", "reduce-scatter", "alltoall", "broadcast", "reduce"] {
        let mut before = None;
        for size in (8..=23).map(|power| 1 << power) {
            let entry = format!("kind = 'collective', operation = '{operation}', size = '{size}B'");
            let (default, best, name) = default_and_best(study, &entry);
            let (excess, growth) = (default / best, default / before.replace(default).unwrap_or(default));
            if excess > 1.5 || !(0.9..2.4).contains(&growth) {
                faults.push(format!(
                    "{operation} of {size} B: {excess:.2} times {name}, {growth:.2} times half as much"
                ));
            }
        }
    }
    assert!(faults.is_empty(), "{faults:#?}");
}

#[test]
fn default_algorithms_are_near_the_best_on_a_full_tree() {
    check(&tree(4, 8));
}

#[test]
fn default_algorithms_are_near_the_best_on_a_tapered_tree_of_24_ranks() {
    check(&tree(3, 2));
}

#[test]
fn default_algorithms_are_near_the_best_on_tapered_rails() {
    check(&tree(4, 2).with(SERVERS));
}

#[test]
fn default_algorithms_are_near_the_best_in_six_servers_without_rails() {
    check(&tree(3, 8).with(SERVERS).with("servers.rails = false"));
}

#[test]
fn default_algorithms_are_near_the_best_with_host_costs() {
    check(&tree(4, 8).with(SERVERS).with("host = { message_overhead = '500ns', reduce_rate = '2Tbps' }"));
}

#[test]
fn a_large_allreduce_is_a_ring_by_default_in_a_server_and_on_a_rail() {
    for endpoints in ["count = 4", "stride = 4, count = 8"] {
        let entry = format!("kind = 'allreduce', size = '32MiB', endpoints = {{ {endpoints} }}");
        let run = |more| tree(4, 8).with(SERVERS).traffic(&format!("{entry}{more}")).run().totals;
        assert_eq!(run(""), run(", algorithm = 'ring'"), "{endpoints}");
    }
}
