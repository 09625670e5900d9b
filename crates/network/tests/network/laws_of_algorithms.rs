//! The default algorithm of a collective is near the best, on small random trees.

use crate::default_algorithms::{SERVERS, default_and_best, tree};
use crate::laws::{Fabric, check};
use crate::study::Study;

const OPERATIONS: [&str; 8] =
    ["allreduce", "allgather", "reduce-scatter", "alltoall", "broadcast", "reduce", "gather", "scatter"];

/// Makes it a tree, which may be tapered and have servers.
fn draw_tree(fabric: &mut Fabric) {
    let (per_leaf, leaves, gbps) = (fabric.pick(&[4, 8]), fabric.number(2..=4), fabric.pick(&[100, 400]));
    let (uplinks, latency) = (per_leaf / fabric.pick(&[1, 2, 4]), fabric.pick(&[100, 500]));
    let (server, rails) = (fabric.pick(&[2, 4]), fabric.pick(&[false, true]));
    let study = tree(leaves as u32, uplinks).with(&format!(
        "topology.children = [{per_leaf}, {leaves}]
         links = {{ bandwidth = '{gbps}Gbps', latency.global = '{latency}ns' }}"
    ));
    let servers = format!("servers.endpoints = {server}");
    fabric.study = match fabric.number(0..=3) {
        0 => study,
        1 => study.with(&servers),
        _ => {
            study.with(SERVERS).with(&format!("{servers}\nservers.rails = {}", rails && leaves % server == 0))
        }
    };
}

fn excess(study: &Study, entry: &str) -> Option<String> {
    let (default, best, name) = default_and_best(study, entry);
    (default > 1.5 * best)
        .then(|| format!("the default takes {:.2} times {name} for {entry}", default / best))
}

/// Of the first thousand seeds, 369, 551, 640 and 646 break it. The expected failures below are those cases; the first two are alike.
#[test]
fn a_default_algorithm_takes_at_most_half_as_long_again_as_the_best() {
    check(|fabric| {
        draw_tree(fabric);
        let (operation, each, power) =
            (fabric.pick(&OPERATIONS), fabric.pick(&[1, 1, 2, 4]), fabric.number(8..=20));
        let size = fabric.number(1 << power..=2 << power);
        let entry = format!(
            "kind = 'collective', operation = '{operation}', size = '{size}B', ranks_per_endpoint = {each}"
        );
        excess(&fabric.study, &entry)
    });
}

fn assert_no_excess(study: &Study, keys: &str) {
    assert_eq!(excess(study, &format!("kind = 'collective', {keys}")), None);
}

/// Expected to fail: the estimate has every level of the trees busy in every step, though there is only one chunk.
#[test]
#[should_panic(expected = "times double-tree")]
fn the_default_allreduce_of_a_small_vector_on_shared_endpoints_is_near_the_double_tree() {
    let study = tree(3, 2).with("links = { bandwidth = '100Gbps', latency.global = '500ns' }");
    assert_no_excess(&study, "operation = 'allreduce', size = '2103B', ranks_per_endpoint = 4");
}

/// Expected to fail: the estimate has all of a step's messages cross the taper together, so it keeps `direct`.
#[test]
#[should_panic(expected = "times binomial")]
fn the_default_scatter_on_a_taper_is_near_the_tree_that_uses_all_of_the_roots_nics() {
    let study = tree(3, 2).with(SERVERS).with("servers.rails = false");
    let study =
        study.with("topology.children = [4, 3]\nlinks.latency.global = '100ns'\nservers.endpoints = 2");
    assert_no_excess(&study, "operation = 'scatter', size = '558890B', ranks_per_endpoint = 4");
}

/// Expected to fail: it keeps `multi-ring`.
#[test]
#[should_panic(expected = "times hierarchical")]
fn the_default_broadcast_of_a_middling_vector_among_twelve_servers_is_near_hierarchical() {
    let study = tree(3, 4).with(SERVERS).with("links.latency.global = '500ns'\nservers.endpoints = 2");
    assert_no_excess(&study.with("servers.rails = false"), "operation = 'broadcast', size = '92791B'");
}
