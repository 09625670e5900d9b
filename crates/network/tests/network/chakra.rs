//! Chakra traces: what their nodes mean, and which traces are refused.

use crate::chakra_writer::{Node, file};
use crate::study::*;

const ALLREDUCE: u64 = 0;
const ALLGATHER: u64 = 2;
const BARRIER: u64 = 9;
/// From one endpoint of a switch to another, apart from the time on the wire.
const LATENCY_PS: u64 = 50_000;

fn trace(ranks: &[&[Node]]) -> Study {
    let study =
        switch(4).with(UNRELIABLE).with("host.flops = 1e12").traffic("kind = 'trace', file = 'x.0.et'");
    (0..)
        .zip(ranks)
        .fold(study, |study, (rank, nodes)| study.named_file(&format!("x.{rank}.et"), file(nodes)))
}

#[track_caller]
fn assert_refused(mut study: Study, words: &str) {
    let invalid = study.build().err().expect("it is refused");
    assert_eq!(invalid.key, "traffic.0.file");
    assert!(invalid.problem.contains(words), "{}", invalid.problem);
}

#[test]
fn a_node_starts_when_all_that_it_depends_on_have_finished() {
    // The file's order is not that of execution, and a rank computes one thing at a time.
    let first = [Node::send(1, 1200).after(1).after(2), Node::compute(2, 0), Node::compute(0, 3_000_000)];
    let second = [Node::compute(1, 999).after(1), Node::receive(0, 1200)];
    let run = trace(&[&first, &second]).check();
    let end = 5_000_000 + LATENCY_PS + PACKET_PS + 1_000_000;
    assert_eq!(run.count("traffic/0/iteration_time_ps"), end);
    assert_eq!(run.count("traffic/0/exposed_communication_ps"), end - 6_000_000 / 2);
    assert_eq!(["sends", "send_bytes"].map(|key| run.count(&format!("traffic/0/{key}"))), [1, 1200]);
}

#[test]
fn the_kth_collective_of_a_group_is_the_same_in_each_file_whenever_it_runs() {
    let nodes =
        |group| [Node::collective(ALLREDUCE, 600, group).after(1), Node::collective(ALLGATHER, 300, group)];
    let (even, odd) = (nodes("even"), nodes("odd"));
    let study = trace(&[&even, &odd, &even, &odd]).named_file("x.json", r#"{"even": [0, 2], "odd": [3, 1]}"#);
    let run = study.traffic("kind = 'trace', file = 'x.0.et', element = '4B'").check();
    assert_eq!(run.count("traffic/0/collectives"), 4);
    assert_eq!(run.count("traffic/0/collective_bytes"), 4 * 4 * (600 + 300));
    // The size of an all-gather is that of a rank's own block.
    assert_eq!((run.count("messages/sent"), run.count("bytes_delivered")), (4 * 3, 4 * 3 * 1200));
    assert_eq!(run.count("traffic/0/iteration_time_ps"), 3 * (LATENCY_PS + PACKET_PS));
}

#[test]
fn every_type_of_collective_runs_among_all_ranks_if_it_names_no_group() {
    let nodes = Vec::from_iter((0..=BARRIER).map(|comm_type| Node::collective(comm_type, 5000, "")));
    let run = trace(&[&nodes, &nodes, &nodes]).check();
    assert_eq!((run.count("traffic/0/collectives"), &run.json["outcome"]), (10, &"completed".into()));
}

#[test]
fn a_damaged_trace_is_refused_with_the_file_and_the_node() {
    let nodes = [Node::compute(1, 0), Node::compute(1, 0).after(0)];
    let whole = file(&nodes);
    let cut = trace(&[&nodes, &nodes]).named_file("x.1.et", &whole[..whole.len() - 3]);
    assert_refused(cut, "x.1.et: the node after node 0, at byte");
    assert_refused(trace(&[&nodes]).named_file("x.0.et", "text"), "x.0.et: it does not begin");
    assert_refused(trace(&[&[Node::compute(1, 0).after(7)]]), "x.0.et, node 0: it depends on node 7");
    assert_refused(trace(&[&[Node::collective(77, 1, "")]]), "node 0: its `comm_type`, 77, is unknown");
    assert_refused(trace(&[&[Node::collective(0, u64::MAX, "")]]), "node 0: its `comm_size` is negative");
    assert_refused(trace(&[&[Node::compute(u64::MAX, 0)]]), "node 0: it would take over an hour");
    assert_refused(trace(&[&nodes]).named_file("x.json", "[1"), "x.json: ");
}

#[test]
fn a_first_node_is_not_taken_for_missing_metadata() {
    // As protobuf writes node 0, which has no field for its id: named "n", a computation, of 10 µs.
    let node = [7, 2 << 3 | 2, 1, b'n', 3 << 3, 4, 7 << 3, 10];
    let without_metadata = trace(&[&[]]).named_file("x.0.et", node);
    assert_refused(without_metadata, "x.0.et: it does not begin with a trace's metadata");
}

#[test]
fn an_incomplete_trace_is_refused_with_what_is_missing() {
    let (sum, idle) = ([Node::collective(ALLREDUCE, 8, "")], [Node::compute(1, 0)]);
    assert_refused(trace(&[&sum, &idle]), "x.0.et, node 0: x.1.et has no collective to match it");
    assert_refused(trace(&[&[Node::send(1, 8)], &idle]), "x.0.et, node 0: x.1.et has no receive");
    assert_refused(trace(&[&idle, &[Node::receive(0, 8)]]), "x.1.et, node 0: x.0.et has no send");
    assert_refused(trace(&[&[Node::send(1, 8)]]), "its peer is rank 1, but there is no x.1.et");
    assert_refused(trace(&[&sum]).named_file("x.2.et", file(&sum)), "x.1.et is missing");
    assert_refused(trace(&[&[Node::collective(0, 8, "7")]]), "its group, 7, is not in x.json");
    assert_refused(trace(&[&sum]).named_file("x.json", r#"{"7": [0, 1]}"#), "there is no x.1.et");
    assert_refused(trace(&[&sum, &[Node::collective(ALLREDUCE, 9, "")]]), "its counterpart (x.0.et, node 0)");
    assert_refused(trace(&[&sum, &sum, &sum, &sum, &sum]), "more ranks than the 4 endpoints");
}

#[test]
fn a_trace_from_pytorch_is_refused_with_advice_that_can_be_followed() {
    for node in [Node::compute(1, 0).after(8), Node::collective(ALLREDUCE, 8, "0")] {
        let advice = |node: Node| trace(&[&[node]]).build().err().expect("it is refused").fix;
        assert!(advice(node.clone()).contains("export the whole trace again"));
        assert!(advice(node.with_number("rf_id", 1)).contains("PyTorch converter must be mended"));
    }
}

#[test]
fn a_cycle_is_refused_within_a_rank_or_through_others() {
    let looped = [Node::compute(1, 0).after(2), Node::compute(1, 0).after(2), Node::compute(1, 0).after(1)];
    assert_refused(trace(&[&looped]), "x.0.et, node 2: it waits for itself, in a cycle of 2 nodes");
    let answer = |peer| [Node::receive(peer, 8), Node::send(peer, 8).after(0)];
    assert_refused(trace(&[&answer(1), &answer(0)]), "in a cycle of 4 nodes");
    let sum = Node::collective(ALLREDUCE, 8, "");
    assert_refused(
        trace(&[&[sum.clone().after(1), sum.clone()], &[sum.clone(), sum.after(0)]]),
        "a cycle of 2",
    );
}

#[test]
fn a_trace_with_no_groups_must_have_a_file_for_each_endpoint() {
    let sum = [Node::collective(ALLREDUCE, 8, "")];
    let among = |endpoints: &str| {
        trace(&[&sum, &sum, &sum])
            .traffic(&format!("kind = 'trace', file = 'x.0.et', endpoints = {{ {endpoints} }}"))
    };
    for endpoints in ["count = 4", "list = [3, 2, 1, 0]", "random = 4"] {
        assert_refused(among(endpoints), "there is no x.3.et");
    }
    for (endpoints, warnings) in [("", 1), ("count = 3", 0)] {
        let mut study = among(endpoints);
        study.build().unwrap();
        assert_eq!(
            study.warnings.iter().filter(|warning| warning.problem.contains("x.3.et")).count(),
            warnings
        );
    }
}

/// No program can do this: three files of four are just a whole trace of three ranks, which must run.
#[test]
#[should_panic(expected = "it is refused")]
fn a_trace_with_no_groups_that_lacks_its_last_file_is_refused() {
    let sum = [Node::collective(ALLREDUCE, 8, "")];
    assert_refused(trace(&[&sum, &sum, &sum]), "x.3.et");
}

#[test]
fn a_trace_whose_groups_leave_out_its_missing_last_rank_is_refused() {
    let sum = Node::collective(ALLREDUCE, 8, "");
    let paired = [sum.clone(), Node::collective(ALLREDUCE, 8, "pair")];
    let study = trace(&[&paired, &paired, &[sum]]).named_file("x.json", r#"{"pair": [0, 1]}"#);
    assert_refused(study.traffic("kind = 'trace', file = 'x.0.et', endpoints.count = 4"), "x.3.et");
}
