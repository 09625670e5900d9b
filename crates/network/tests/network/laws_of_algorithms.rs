//! The default algorithm of a collective is near the best, on small random trees.

use crate::default_algorithms::{SERVERS, default_and_best, tree};
use crate::laws::{Fabric, check};
use crate::study::{Study, switch};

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

#[test]
fn the_default_allreduce_of_a_small_vector_on_shared_endpoints_is_near_the_double_tree() {
    let study = tree(3, 2).with("links = { bandwidth = '100Gbps', latency.global = '500ns' }");
    assert_no_excess(&study, "operation = 'allreduce', size = '2103B', ranks_per_endpoint = 4");
}

#[test]
fn the_default_scatter_on_a_taper_is_near_the_tree_that_uses_all_of_the_roots_nics() {
    let study = tree(3, 2).with(SERVERS).with("servers.rails = false");
    let study =
        study.with("topology.children = [4, 3]\nlinks.latency.global = '100ns'\nservers.endpoints = 2");
    assert_no_excess(&study, "operation = 'scatter', size = '558890B', ranks_per_endpoint = 4");
}

#[test]
fn the_default_broadcast_of_a_middling_vector_among_twelve_servers_is_near_hierarchical() {
    let study = tree(3, 4).with(SERVERS).with("links.latency.global = '500ns'\nservers.endpoints = 2");
    assert_no_excess(&study.with("servers.rails = false"), "operation = 'broadcast', size = '92791B'");
}

#[test]
fn the_default_gather_has_each_sender_pay_its_own_overhead() {
    assert_no_excess(
        &tree(16, 8).with("host.message_overhead = '1us'"),
        "operation = 'gather', size = '1KiB'",
    );
}

#[test]
fn servers_that_have_no_switch_do_not_slow_the_default_broadcast() {
    assert_no_excess(&tree(4, 8).with("servers.endpoints = 8"), "operation = 'broadcast', size = '512KiB'");
}

#[test]
fn default_rooted_collectives_suit_shared_endpoints_on_rails() {
    let study = tree(8, 8).with(SERVERS).with("links.latency.global = '1us'\nrouter.delay = '100ns'");
    assert_no_excess(
        &study,
        "operation = 'gather', size = '2KiB', endpoints.count = 8, ranks_per_endpoint = 4",
    );
    let dealt = Vec::from_iter(0..8).repeat(8);
    assert_no_excess(&study, &format!("operation = 'reduce', size = '512KiB', endpoints.list = {dealt:?}"));
}

#[test]
fn the_default_on_a_mesh_knows_that_flows_meet_on_its_links() {
    let study = Study::whole(
        "topology = { kind = 'mesh', dimensions = [4, 4], endpoints_per_router = 2 }
         links = { bandwidth = '100Gbps', latency = { endpoint = '50ns', local = '100ns' } }
         router = { delay = '300ns', buffer = '128KiB' }",
    );
    assert_no_excess(&study, "operation = 'allgather', size = '1400kB'");
    assert_no_excess(&study, "operation = 'broadcast', size = '160kB'");
}

#[test]
fn the_default_knows_that_a_jobs_other_groups_share_the_taper() {
    let entry = "kind = 'training', layers = 1, hidden = 200, sequence = 1, batch = 8, parallel = { tensor = 8, data = 8 }";
    let study = tree(8, 1).with("host.flops = inf\nhost.message_overhead = '1us'");
    let (default, best, name) = default_and_best(&study, entry);
    assert!(default < 1.15 * best, "{default} against {best} by {name}");
}

#[test]
fn the_default_knows_that_a_flow_keeps_to_one_plane() {
    assert_no_excess(&switch(32).with("topology.planes = 8"), "operation = 'allreduce', size = '2MiB'");
}

/// Expected to fail: the estimate would need to know where congestion control makes many flows slower than one.
#[test]
#[should_panic(expected = "times direct")]
fn the_default_knows_that_a_connection_keeps_to_one_plane() {
    let study = Study::whole(
        "topology = { kind = 'mesh', dimensions = [1], endpoints_per_router = 32, planes = 8 }
         links = { bandwidth = '50Gbps', latency.endpoint = '500ns' }
         router = { kind = 'ethernet', delay = '300ns' }
         transport.kind = 'roce'",
    );
    assert_no_excess(&study, "operation = 'allgather', size = '16MiB'");
}

#[test]
fn the_default_knows_that_acknowledgements_do_not_pass_what_waits_at_a_taper() {
    let study = tree(32, 2).with("links = { bandwidth = '100Gbps', latency.global = '500ns' }");
    assert_no_excess(&study, "operation = 'reduce-scatter', size = '167B'");
}

fn messages_of_each(ranks: u64, study: &Study, keys: &str) -> u64 {
    study.traffic(&format!("kind = 'collective', {keys}")).run().count("messages/delivered") / ranks
}

/// Expected to fail: only `direct` is within the law there, and it has a message for each pair of ranks.
#[test]
#[should_panic(expected = "messages for each rank")]
fn the_default_allreduce_of_a_few_bytes_has_few_messages() {
    let messages = messages_of_each(256, &tree(32, 8), "operation = 'allreduce', size = '8B'");
    assert!(messages < 100, "{messages} messages for each rank");
}

/// Expected to fail: the estimate finds the two about as quick, so the usual one is kept.
#[test]
#[should_panic(expected = "by binomial")]
fn the_default_reduce_of_a_middling_vector_on_rails_is_within_the_margin_of_the_best() {
    let study = tree(4, 4).with(SERVERS).with("topology.children = [4, 4]\nservers.endpoints = 2");
    let study = study.with("links = { bandwidth = '100Gbps', latency.global = '500ns' }");
    let (default, best, name) =
        default_and_best(&study, "kind = 'collective', operation = 'reduce', size = '91640B'");
    assert!(default < 1.15 * best, "{default} against {best} by {name}");
}

#[test]
fn a_large_group_does_not_take_direct_for_a_gain_within_the_estimates_error() {
    let study = tree(32, 2).with("links = { bandwidth = '100Gbps', latency.global = '500ns' }");
    assert_eq!(messages_of_each(256, &study, "operation = 'reduce-scatter', size = '419360B'"), 8);
}
