//! Traces in the shape that Chakra's PyTorch converter gives them.

use crate::chakra::{ALLGATHER, ALLREDUCE, LATENCY_PS, assert_refused, time, trace};
use crate::chakra_writer::{Node, file, nested, number};
use crate::study::*;
use crate::traces::warnings;

fn call(name: &str, arguments: &str) -> Node {
    let fields = [nested(2, name.as_bytes()), nested(8, &nested(1, arguments.as_bytes()))].concat();
    Node::of_type(4, 0).with_fields(fields).with_number("rf_id", 1).on_host()
}

fn called_by(node: Node, caller: u64) -> Node {
    node.with_fields(number(4, caller))
}

/// Each with its name, its ranks and its size.
fn groups(groups: &[(&str, &[u32], u32)]) -> Node {
    let group =
        |&(name, ranks, size)| serde_json::json!({ "pg_name": name, "ranks": ranks, "group_size": size });
    call(
        "## process_group:init ##",
        &format!("['{}']", serde_json::Value::from_iter(groups.iter().map(group))),
    )
}

#[test]
fn a_root_may_hang_on_a_node_0_that_is_not_there() {
    let node = [number(1, 1), number(3, 4), number(4, 0), number(7, 10)].concat();
    let study = trace(&[&[]]).named_file("x.0.et", [file(&[]), vec![node.len() as u8], node].concat());
    assert_eq!(time(&study), 10_000_000);
}

#[test]
fn a_caller_that_was_left_out_or_comes_later_is_not_waited_for() {
    let nodes =
        [called_by(call("a", ""), 2), called_by(Node::compute(3, 0), 8), Node::compute(4, 0).after(0)];
    assert_eq!(time(&trace(&[&nodes])), 7_000_000);
    assert_refused(trace(&[&nodes[1..]]), "it depends on node 8, which is not there");
    assert_refused(trace(&[&[call("a", "").after(7)]]), "it depends on node 7, which is not there");
}

#[test]
fn groups_are_those_that_each_rank_declares() {
    let nodes =
        |pair: &[u32]| [groups(&[("0", &[], 4), ("1", pair, 2)]), Node::collective(ALLGATHER, 8, "1")];
    let (even, odd) = (nodes(&[0, 2]), nodes(&[1, 3]));
    let run = trace(&[&even, &odd, &even, &odd]).with("output.records = ['messages']").check();
    assert_eq!(run.rows("messages", ["source", "destination"]), [[0, 2], [1, 3], [2, 0], [3, 1]]);
}

#[test]
fn the_group_of_all_ranks_tells_how_many_files_there_must_be() {
    let nodes = |size| [groups(&[("0", &[], size)]), Node::collective(ALLREDUCE, 8, "0")];
    assert_eq!(trace(&[&nodes(3)[..]; 3]).check().count("traffic/0/ranks"), 3);
    assert_refused(trace(&[&nodes(5)[..]; 4]), "group 0 has rank 4, but there is no x.4.et");
    let (new, old) = (nodes(2), nodes(4));
    assert_refused(trace(&[&new, &new, &old, &old]), "the job has 2 ranks, but there is also x.2.et");
}

#[test]
fn the_peer_of_a_send_or_a_receive_is_in_the_arguments_of_its_call() {
    let nodes = |kind, verb, place| {
        let arguments = format!(
            "[[[5, 6, 0, 300, 4, 'cuda:0']], [7, True], ['2', 'pipe'], {place}, '{verb}', [], [], 1, 2, 2]"
        );
        let kernel = Node::of_type(kind, 99).with_number("comm_size", 1200);
        let launch = called_by(call(&format!("nccl:{verb}"), ""), 1);
        [groups(&[("2", &[1, 3], 2)]), call("record_param_comms", &arguments), launch, called_by(kernel, 2)]
    };
    let run = trace(&[&[], &nodes(6, "recv", 1), &[], &nodes(5, "send", 0)])
        .with("output.records = ['messages']")
        .check();
    assert_eq!(run.rows("messages", ["source", "destination"]), [[3, 1]]);
    assert_refused(trace(&[&[Node::of_type(5, 1).with_number("comm_size", 8)]]), "it has no `comm_dst`");
}

#[test]
fn a_call_on_the_host_with_the_type_of_a_collective_only_takes_its_time() {
    assert_eq!(time(&trace(&[&[Node::of_type(7, 6).on_host()]])), 6_000_000);
}

#[test]
fn the_kernels_of_a_stream_run_in_the_order_of_their_launch() {
    let taken = |stream| {
        let on = |node: Node, stream| node.with_number("stream", stream);
        let swap = on(Node::collective(ALLGATHER, 1200, ""), stream);
        let nodes = [on(Node::compute(2, 0), 7), swap, on(Node::compute(3, 0), 7)];
        time(&trace(&[&nodes, &nodes]))
    };
    assert_eq!([taken(20), taken(7)], [5_000_000, 5_000_000 + LATENCY_PS + PACKET_PS]);
}

#[test]
fn a_trace_of_the_host_alone_is_refused_since_it_would_send_nothing() {
    let nodes = [call("nccl:all_reduce", "")];
    assert_refused(trace(&[&nodes, &nodes]), "node 0 (nccl:all_reduce): it calls NCCL");
    for name in ["gloo:all_reduce", "mpi:all_gather", "c10d::allreduce_"] {
        let nodes = [call(name, "")];
        assert_refused(trace(&[&nodes, &nodes]), "the file has no node that communicates");
    }
}

#[test]
fn a_call_over_gloo_beside_kernels_that_communicate_has_a_warning() {
    let nodes = [call("gloo:barrier", ""), Node::collective(ALLGATHER, 1200, "")];
    assert!(warnings(trace(&[&nodes, &nodes])).contains("(gloo:barrier): it keeps its recorded wait"));
}

#[test]
fn a_trace_that_lacks_a_wait_for_the_network_has_a_warning() {
    let on = |node: Node, stream| node.with_number("stream", stream);
    let said = |last: Node| {
        let nodes = [call("step", ""), on(Node::collective(ALLGATHER, 1200, ""), 20), last];
        warnings(trace(&[&nodes, &nodes]))
    };
    let (kernel, waiting) = (|| on(Node::compute(3, 0), 7), |node: Node| node.with_fields(number(5, 1)));
    assert!(said(kernel()).contains("x.0.et, node 1: no computation waits for it"), "{}", said(kernel()));
    assert!(said(waiting(call("cudaStreamSynchronize", ""))).contains("it keeps its recorded wait"));
    assert_eq!(said(waiting(kernel())), "");
}
