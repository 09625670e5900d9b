//! Chakra traces: which nodes overlap, which take turns, and how long each takes.

use crate::chakra::{ALLGATHER, LATENCY_PS, time, trace, with_keys};
use crate::chakra_writer::{Node, nested, number};
use crate::study::*;

const MICROSECOND: u64 = 1_000_000;
/// An all-gather of one packet between two ranks.
const SWAP_PS: u64 = LATENCY_PS + PACKET_PS;

fn swap(group: &str) -> Node {
    Node::collective(ALLGATHER, 1200, group)
}

#[test]
fn the_host_and_the_gpu_work_side_by_side_and_each_does_one_thing_at_a_time() {
    let (gpu, host) = (Node::compute(10, 0), Node::compute(7, 0).on_host());
    assert_eq!(time(&trace(&[&[gpu.clone(), host.clone()]])), 10 * MICROSECOND);
    let run = trace(&[&[host.clone(), gpu, host]]).check();
    assert_eq!(run.count("traffic/0/iteration_time_ps"), 14 * MICROSECOND);
    assert_eq!(run.count("traffic/0/bubble_ps"), 4 * MICROSECOND);
}

#[test]
fn only_what_a_perfect_network_would_save_is_exposed_communication() {
    let nodes =
        |micros| [Node::compute(micros, 0).on_host(), Node::of_type(2, 5).after(0), swap("").after(1)];
    let run = trace(&[&nodes(7), &nodes(9)]).check();
    assert_eq!(run.count("traffic/0/iteration_time_ps"), 14 * MICROSECOND + SWAP_PS);
    assert_eq!(run.count("traffic/0/exposed_communication_ps"), SWAP_PS);
}

#[test]
fn a_computation_reads_its_bytes_at_the_hosts_rate_unless_its_entry_has_one() {
    let study = trace(&[&[Node::compute(0, 1).with_number("tensor_size", 3000)]])
        .with("host.memory_bandwidth = '8Gbps'");
    assert_eq!(
        [time(&study), time(&with_keys(study, "memory_bandwidth = '24Gbps'"))],
        [3 * MICROSECOND, MICROSECOND]
    );
}

#[test]
fn loads_stores_storage_and_data_operations_take_turns_beside_the_gpu() {
    let others = [2, 3, 8, 9].map(|kind| Node::of_type(kind, 5));
    let nodes = [&others[..], &[Node::compute(12, 0), Node::of_type(0, 99)]].concat();
    assert_eq!(time(&trace(&[&nodes])), 20 * MICROSECOND);
}

#[test]
fn a_transfer_with_no_duration_needs_the_rate_of_storage() {
    let load = Node::of_type(2, 0).with_number("tensor_size", 500);
    let read = Node::of_type(8, 0).with_fields(nested(11, &nested(10, &number(5, 1000))));
    for node in [load, read] {
        let mut study = trace(&[&[node]]);
        assert_eq!(study.build().err().expect("it is refused").key, "traffic.0.storage_bandwidth");
        assert_eq!(time(&with_keys(study, "storage_bandwidth = '8Gbps', element = '2B'")), MICROSECOND);
    }
}

#[test]
fn a_computation_takes_the_longer_of_its_operations_and_its_bytes() {
    let taken = |bytes| {
        let node = Node::compute(0, 2_000_000).with_number("tensor_size", bytes);
        time(&with_keys(trace(&[&[node]]), "memory_bandwidth = '8Gbps'"))
    };
    assert_eq!([taken(1000), taken(3000)], [2 * MICROSECOND, 3 * MICROSECOND]);
}

#[test]
fn counts_of_operations_with_no_duration_need_the_rate_of_the_host() {
    let without_flops = |node| {
        let study = switch(2).traffic("kind = 'trace', file = 'x.0.et', endpoints.count = 1");
        study.named_file("x.0.et", crate::chakra_writer::file(&[node]))
    };
    assert_eq!(without_flops(Node::compute(0, 5)).build().err().expect("it is refused").key, "host.flops");
    assert_eq!(time(&without_flops(Node::compute(3, 5))), 3 * MICROSECOND);
}

#[test]
fn a_number_may_have_any_of_the_schemas_types() {
    let fixed = |field: u8, bytes: &[u8]| {
        [if field < 128 { vec![field] } else { vec![field, 1] }, bytes.to_vec()].concat()
    };
    let double = fixed(3 << 3 | 1, &4e6_f64.to_le_bytes());
    let fixed64 = fixed(21 << 3 | 1, &4_000_000_u64.to_le_bytes());
    for value in [double, fixed64, number(17, 2 * 4_000_000)] {
        assert_eq!(time(&trace(&[&[Node::of_type(4, 0).with("num_ops", value)]])), 4 * MICROSECOND);
    }
}

#[test]
fn the_collectives_of_a_group_run_in_turn_and_those_of_different_groups_overlap() {
    let taken =
        |nodes: &[Node]| time(&trace(&[nodes, nodes]).named_file("x.json", r#"{"a": [0, 1], "b": [0, 1]}"#));
    assert_eq!(taken(&[swap("a"), swap("a"), swap("a")]), 3 * SWAP_PS);
    assert_eq!(taken(&[swap(""), swap("0")]), 2 * SWAP_PS);
    assert_eq!(taken(&[swap("a"), swap("b")]), SWAP_PS + PACKET_PS);
}

#[test]
fn a_collective_that_is_ready_late_does_not_hold_up_the_rest_of_its_group() {
    let behind_computation = [swap("").after(2), swap(""), Node::compute(5, 0)];
    assert_eq!(time(&trace(&[&behind_computation, &behind_computation])), 5 * MICROSECOND + SWAP_PS);
    // Rank 2's message takes 10 µs, and the first collective waits for it. The second is ready after 1 µs.
    let nodes = |last| {
        [swap("a").after(4), swap("a").after(2), Node::compute(1, 0), Node::compute(50, 0).after(1), last]
    };
    let (near, far) = (nodes(Node::receive(2, 120_000)), nodes(Node::compute(0, 0)));
    let study =
        trace(&[&near, &far, &[Node::send(0, 120_000)], &[]]).named_file("x.json", r#"{"a": [0, 1]}"#);
    let server = "servers = { endpoints = 2, scale_up = { bandwidth = '96Gbps', latency = '0ns' } }";
    assert_eq!(time(&study.with(server)), 51 * MICROSECOND + 100_000);
}

#[test]
fn ranks_at_which_collectives_become_ready_in_different_orders_agree_on_one() {
    let nodes = |late| {
        let mut nodes = [swap(""), Node::collective(ALLGATHER, 600, ""), Node::compute(1, 0)];
        nodes[late] = Node::clone(&nodes[late]).after(2);
        nodes
    };
    let run = trace(&[&nodes(0), &nodes(1)]).check();
    assert_eq!((run.count("traffic/0/collective_count"), run.count("traffic/0/unfinished_ranks")), (2, 0));
    // Rank 1 takes the second only once rank 0, which is late for the first, has sent its part of that.
    assert_eq!(run.count("traffic/0/iteration_time_ps"), MICROSECOND + 2 * SWAP_PS - 600 * 80);
}

/// As in ASTRA-sim. Word of that takes the latency of the way back, and at least a picosecond.
#[test]
fn a_send_finishes_when_its_message_has_arrived() {
    let sender = [Node::send(1, 12_000), Node::send(1, 12_000), Node::compute(5, 0).after(1)];
    let study = trace(&[&sender, &[Node::receive(0, 12_000), Node::receive(0, 12_000)]]);
    assert_eq!(time(&study), 20 * PACKET_PS + 2 * 50_000 + 5 * MICROSECOND);
    let server = "servers = { endpoints = 2, scale_up = { bandwidth = '960Gbps', latency = '0ns' } }";
    assert_eq!(time(&study.with(server)), 200_001 + 5 * MICROSECOND);
}
