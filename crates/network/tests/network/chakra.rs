//! Chakra traces: what their nodes mean, and which traces are refused.

use crate::chakra_writer::{Node, file, file_of};
use crate::study::*;

pub const ALLREDUCE: u64 = 0;
pub const ALLGATHER: u64 = 2;
const BARRIER: u64 = 9;
/// From one endpoint of a switch to another, apart from the time on the wire.
pub const LATENCY_PS: u64 = 50_000;

pub fn trace(ranks: &[&[Node]]) -> Study {
    let endpoints = ranks.len().next_power_of_two() as u32;
    let study = switch(endpoints)
        .with(UNRELIABLE)
        .with("host.flops = 1e12")
        .traffic("kind = 'trace', file = 'x.0.et'");
    (0..)
        .zip(ranks)
        .fold(study, |study, (rank, nodes)| study.named_file(&format!("x.{rank}.et"), file(nodes)))
}

pub fn with_keys(study: Study, keys: &str) -> Study {
    study.traffic(&format!("kind = 'trace', file = 'x.0.et', {keys}"))
}

pub fn time(study: &Study) -> u64 {
    study.check().count("traffic/0/iteration_time_ps")
}

#[track_caller]
pub fn assert_refused(mut study: Study, words: &str) {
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
    assert_eq!(run.count("traffic/0/exposed_communication_ps"), LATENCY_PS + PACKET_PS);
    assert_eq!(run.count("traffic/0/bubble_ps"), 6_000_000 / 2);
    assert_eq!(["sends", "send_bytes"].map(|key| run.count(&format!("traffic/0/{key}"))), [1, 1200]);
}

#[test]
fn the_kth_collective_of_a_group_is_the_same_in_each_file_whenever_it_runs() {
    let nodes =
        |group| [Node::collective(ALLREDUCE, 600, group).after(1), Node::collective(ALLGATHER, 300, group)];
    let (even, odd) = (nodes("even"), nodes("odd"));
    let study = trace(&[&even, &odd, &even, &odd]).named_file("x.json", r#"{"even": [0, 2], "odd": [3, 1]}"#);
    let run = study.traffic("kind = 'trace', file = 'x.0.et', element = '4B', algorithm = 'ring'").check();
    assert_eq!(run.count("traffic/0/collective_count"), 4);
    assert_eq!(run.count("traffic/0/collective_bytes"), 4 * 4 * (600 + 300));
    // The size of an all-gather is that of a rank's own block.
    assert_eq!((run.count("messages/sent"), run.count("bytes_delivered")), (4 * 3, 4 * 3 * 1200));
    assert_eq!(run.count("traffic/0/iteration_time_ps"), 3 * (LATENCY_PS + PACKET_PS));
}

#[test]
fn every_type_of_collective_runs_among_all_ranks_if_it_names_no_group() {
    let nodes = Vec::from_iter((0..=BARRIER).map(|comm_type| Node::collective(comm_type, 5000, "")));
    let run = with_keys(trace(&[&nodes, &nodes, &nodes]), "endpoints.count = 3").check();
    assert_eq!((run.count("traffic/0/collective_count"), &run.json["outcome"]), (10, &"completed".into()));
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
    assert_refused(
        trace(&[&sum[..]; 5]).with("topology.endpoints_per_router = 4"),
        "more ranks than the 4 endpoints",
    );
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
    let mut counted = among("count = 3");
    counted.build().unwrap();
    assert!(counted.warnings.iter().all(|warning| !warning.problem.contains("x.3.et")));
}

#[test]
fn a_trace_with_no_groups_that_lacks_its_last_files_is_refused() {
    let sum = [Node::collective(ALLREDUCE, 8, "")];
    for (files, endpoints) in [(3, 4), (1, 2), (7, 64), (4, 8), (8, 64)] {
        let study =
            trace(&vec![&sum[..]; files]).with(&format!("topology.endpoints_per_router = {endpoints}"));
        assert_refused(study, &format!("there is no x.{files}.et"));
    }
}

#[test]
fn an_all_to_all_of_uneven_sizes_has_the_algorithm_of_its_largest() {
    const ALLTOALL: u64 = 6;
    let messages = |size_of: &dyn Fn(usize) -> u64| {
        let nodes =
            Vec::from_iter((0..16).map(|rank| vec![Node::collective(ALLTOALL, size_of(rank), ""); 2]));
        let study =
            trace(&Vec::from_iter(nodes.iter().map(Vec::as_slice))).with("host.message_overhead = '1us'");
        let run = study.run();
        assert_eq!(run.json["outcome"], "completed");
        run.count("messages/sent")
    };
    let of_large = messages(&|_| 1 << 20);
    assert_ne!(messages(&|_| 128), of_large, "the two sizes have one default");
    for large in [0, 9] {
        assert_eq!(messages(&|rank| if rank == large { 1 << 20 } else { 128 }), of_large);
    }
}

#[test]
fn a_trace_that_outlasts_virtual_time_is_refused() {
    let nodes = vec![Node::compute(3_000_000_000, 0); 7000];
    assert_refused(trace(&[&nodes[..]; 4]), "hours");
}

#[test]
fn a_file_of_groups_that_has_every_rank_tells_how_many_there_are() {
    let sum = [Node::collective(ALLREDUCE, 8, "1")];
    let mut study = trace(&[&sum, &sum, &sum]).named_file("x.json", r#"{"1": [0, 1, 2]}"#);
    study.build().unwrap();
    assert!(study.warnings.iter().all(|warning| !warning.problem.contains("x.3.et")));
}

#[test]
fn a_trace_whose_groups_leave_out_its_missing_last_rank_is_refused() {
    let sum = Node::collective(ALLREDUCE, 8, "");
    let paired = [sum.clone(), Node::collective(ALLREDUCE, 8, "pair")];
    let study = trace(&[&paired, &paired, &[sum]]).named_file("x.json", r#"{"pair": [0, 1]}"#);
    assert_refused(study.traffic("kind = 'trace', file = 'x.0.et', endpoints.count = 4"), "x.3.et");
}

#[test]
fn a_collective_keeps_to_the_dimensions_that_it_involves() {
    let pairs = |involved: &[bool]| {
        let nodes = [Node::collective(ALLGATHER, 100, "").spanning(involved)];
        let study = trace(&[&nodes[..]; 12])
            .with("topology.endpoints_per_router = 16\noutput.records = ['messages']");
        let run = with_keys(study, "dimensions = [2, 3, 2], algorithm = 'direct'").check();
        let mut rows = run.rows("messages", ["source", "destination"]);
        rows.sort_unstable();
        (rows.len(), Vec::from_iter(rows.iter().filter(|[from, _]| *from == 3).map(|[_, to]| *to)))
    };
    assert_eq!(pairs(&[true, false, false]), (12, vec![2]));
    assert_eq!(pairs(&[false, true, false, true]), (12 * 2, vec![1, 5]));
    assert_eq!(pairs(&[true, false, true]), (12 * 3, vec![2, 8, 9]));
    assert_eq!(pairs(&[false; 3]), (0, vec![]));
    assert_eq!(pairs(&[true; 3]).0, 12 * 11);
}

#[test]
fn involved_dimensions_that_are_not_known_are_refused_with_the_key_that_would_tell() {
    let spanning =
        |involved: &[bool]| trace(&[&[Node::collective(ALLGATHER, 100, "").spanning(involved)][..]; 4]);
    assert_eq!(spanning(&[true, true]).check().count("traffic/0/collectives/0/ranks"), 4);
    for (mut study, words) in [
        (spanning(&[true, false]), "x.0.et, node 0: its `involved_dim` leaves out a dimension"),
        (with_keys(spanning(&[true]), "dimensions = [2, 2]"), "fewer than 2 dimensions"),
        (with_keys(spanning(&[true, false]), "dimensions = [2, 3]"), "6 ranks, but the last file is x.3.et"),
    ] {
        let invalid = study.build().err().expect("it is refused");
        assert!(invalid.key == "traffic.0.dimensions" && invalid.problem.contains(words), "{invalid}");
    }
}

#[test]
fn a_group_may_be_named_as_older_traces_and_astra_sim_do() {
    let nodes = [Node::collective(ALLGATHER, 8, "0")];
    assert_eq!(trace(&[&nodes[..]; 4]).check().count("traffic/0/collectives/0/ranks"), 4);
    let of = |group| [Node::collective(ALLGATHER, 8, "").with_number("comm_group", group)];
    let study =
        trace(&[&of(1), &of(1), &of(2), &of(2)]).named_file("x.json", r#"{"1": [0, 1], "2": [2, 3]}"#);
    assert_eq!(study.check().count("messages/sent"), 4);
}

#[test]
fn an_all_to_all_of_uneven_sizes_is_listed_once_and_is_no_faster_than_its_links() {
    let nodes = [1_600_000, 400_000, 3_200_000, 800_000].map(|size| [Node::collective(6, size, "")]);
    let run = trace(&nodes.each_ref().map(|it| &it[..])).run();
    let figure = |name| run.count(&format!("traffic/0/collectives/0/{name}"));
    assert_eq!([figure("count"), figure("bytes")], [1, 1_500_000]);
    assert!(
        run.json["traffic"][0]["collectives"][1].is_null() && figure("bus_bandwidth_bps") < 100_000_000_000
    );
}

#[test]
fn each_rank_may_put_its_own_amount_into_an_all_to_all() {
    let [less, more] = [200, 1000].map(|size| [Node::collective(6, size, "")]);
    assert_eq!(trace(&[&less, &more]).check().count("bytes_delivered"), 100 + 500);
}

#[test]
fn a_message_in_the_file_of_another_rank_is_refused() {
    let send = Node::send(1, 8).with_number("comm_src", 2);
    assert_refused(trace(&[&[send], &[Node::receive(0, 8)]]), "its `comm_src` is 2, in the file of rank 0");
}

#[test]
fn ties_and_streams_go_by_the_nodes_ids_and_not_by_the_order_of_the_file() {
    for stream in [None, Some(7)] {
        let kernel =
            |micros| stream.iter().fold(Node::compute(micros, 0), |node, &it| node.with_number("stream", it));
        let first = [kernel(1), kernel(100), Node::send(1, 1200).after(0)];
        let second = [Node::receive(0, 1200), Node::compute(100, 0).after(0)];
        let study = trace(&[&first, &second]);
        let reversed = file_of((0..3).map(|id| (id as u64, &first[id])).rev());
        assert_eq!(time(&study.clone().named_file("x.0.et", reversed)), time(&study));
    }
}

#[test]
fn a_stream_keeps_to_its_kernels_dependencies_whatever_their_ids() {
    let kernel = Node::compute(10, 0).with_number("stream", 7);
    assert_eq!(time(&trace(&[&[kernel.clone().after(1), kernel]])), 20_000_000);
}
