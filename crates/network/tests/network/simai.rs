//! SimAI's workloads and ns-3's lists of flows, to the picosecond.

use crate::study::{Study, switch};

/// In nanoseconds: a full packet through an idle switch.
const TRIP: u64 = 150;

fn file(text: &str) -> Study {
    switch(8).traffic("kind = 'trace', file = 'a.txt'").with("output.records = ['messages']").file(text)
}

/// Each layer is given from its first time on.
fn workload(header: &str, layers: &[&str]) -> Study {
    let rows: String = layers.iter().map(|layer| format!("layer\t-1\t{layer}\n")).collect();
    file(&format!(
        "HYBRID_TRANSFORMER_FWD_IN_BCKWD model_parallel_NPU_group: {header}\n{}\n{rows}",
        layers.len()
    ))
}

/// Each message's creation in nanoseconds, source, destination and bytes.
fn sent(study: &Study) -> Vec<[u64; 4]> {
    let rows = study.check().rows("messages", ["created_ps", "source", "destination", "bytes"]);
    rows.into_iter().map(|[time, from, to, bytes]| [time / 1000, from, to, bytes]).collect()
}

/// The iteration and its exposed communication, in nanoseconds.
fn times(study: &Study) -> [u64; 2] {
    let outcome = study.check();
    ["iteration_time_ps", "exposed_communication_ps"]
        .map(|key| outcome.count(&format!("traffic/0/{key}")) / 1000)
}

fn warnings(mut study: Study) -> String {
    study.build().unwrap();
    study.warnings.iter().map(ToString::to_string).collect()
}

#[test]
fn a_workload_goes_forward_through_its_layers_and_back_and_waits_for_their_collectives() {
    let layers = [
        "1000 ALLGATHER 2400 2000 ALLGATHER 2400 3000 NONE 0 7",
        "400 NONE 0 500 REDUCESCATTER 2400 600 NONE 0 9",
    ];
    let study = workload("2 all_gpus: 2", &layers);
    let second = 1000 + TRIP + 7 + 400 + 500;
    let third = second + TRIP + 9 + 600 + 2000;
    assert_eq!(sent(&study), [1000, second, third].map(|at| [[at, 0, 1, 1200], [at, 1, 0, 1200]]).concat());
    assert_eq!(times(&study), [third + TRIP + 7 + 3000, 3 * TRIP + 23]);
}

#[test]
fn weight_gradients_are_summed_one_at_a_time_beside_the_backward_pass() {
    let summed = "0 NONE 0 0 NONE 0 10 ALLGATHER 2400 30";
    let behind = |time| {
        times(&workload("1 all_gpus: 2", &[&format!("0 NONE 0 {time} NONE 0 0 NONE 0 0"), summed, summed]))
    };
    assert_eq!(behind(5000), [5020, 0]);
    assert_eq!(behind(0), [10 + 2 * (TRIP + 30), 2 * (TRIP + 30) - 10]);
}

#[test]
fn a_collectives_suffix_and_phase_choose_its_group() {
    let peers_of_3 = |header, forward, weight| {
        let all = sent(&workload(header, &[&format!("0 {forward} 4000 0 NONE 0 0 {weight} 4000 0")]));
        Vec::from_iter(all.iter().filter(|[_, from, ..]| *from == 3).map(|&[.., to, bytes]| (to, bytes)))
    };
    assert_eq!(peers_of_3("2 ep: 2", "ALLTOALL", "NONE"), [(2, 2000)]);
    assert_eq!(peers_of_3("2 ep: 2", "ALLTOALL_EP", "NONE"), [(1, 2000)]);
    assert_eq!(peers_of_3("2 ep: 2", "NONE", "ALLTOALL_DP_EP"), [(7, 2000)]);
    assert_eq!(peers_of_3("2 ep: 2", "NONE", "ALLTOALL"), [(1, 1000), (5, 1000), (7, 1000)]);
    assert_eq!(peers_of_3("2 pp: 2", "NONE", "ALLTOALL"), [(1, 2000)]);
    assert!(
        warnings(workload("2 pp: 2 pp_comm 64", &["1 NONE 0 1 NONE 0 1 NONE 0 1"])).contains("no bubble")
    );
}

#[test]
fn layers_are_computed_again_from_their_checkpoint() {
    let layers = [1, 20, 300, 4000].map(|time| format!("{time} NONE 0 0 NONE 0 0 NONE 0 0"));
    let study =
        workload("1 checkpoints: 2 0 1 checkpoint_initiates: 1 3", &layers.each_ref().map(String::as_str));
    assert_eq!(times(&study), [4321 + 320, 0]);
}

#[test]
fn a_list_of_flows_has_seconds_and_only_as_many_flows_as_it_declares() {
    let study =
        file("2\n2 1 3 100 1200 2\n3 4 5 700 2.000001\n5 6 3 100 9 3\n\nsource destination and so on\n");
    assert_eq!(sent(&study), [[2_000_000_000, 2, 1, 1200], [2_000_001_000, 3, 4, 700]]);
    let warnings = warnings(study);
    assert!(
        warnings.contains("line 4: the file declares 2")
            && warnings.contains("line 3: this flow has another"),
        "{warnings}"
    );
}

#[test]
fn flows_keep_the_node_numbers_of_a_topology_whose_switch_is_node_0() {
    let study = |flows: &str| {
        let topology = "4 1 3\n0\n0 1 100Gbps 1us 0\n0 2 100Gbps 1us 0\n0 3 100Gbps 1us 0\n";
        let study =
            Study::new("topology = { kind = 'graph', file = 'nodes' }\noutput.records = ['messages']");
        study
            .traffic("kind = 'trace', file = 'flows'")
            .named_file("nodes", topology)
            .named_file("flows", flows)
    };
    assert_eq!(sent(&study("1\n3 1 3 100 64 0")), [[0, 3, 1, 64]]);
    assert_eq!(
        study("1\n0 1 3 100 64 0").build().err().unwrap().problem,
        "flows, line 2: there is no endpoint 0"
    );
}

#[test]
fn a_malformed_workload_or_list_of_flows_is_refused_with_its_line() {
    let layer = "1 NONE 0 1 NONE 0 1 NONE 0 1";
    for (mut study, expected) in [
        (workload("2 all_gpus: 16", &[layer]), "1: this needs 16 endpoints, and 8 take part"),
        (workload("2 ep: 2 all_gpus: 6", &[layer]), "such as `all_gpus: 4`"),
        (workload("2 cp: 2", &[layer]), "1: a workload has no `cp`"),
        (workload("2 checkpoint_initiates: 1 0", &[layer]), "1: layer 0 of `checkpoint_initiates`"),
        (workload("2", &["1 GOSSIP 8 1 NONE 0 1 NONE 0 1"]), "3: `GOSSIP` stands where"),
        (workload("2", &["1 NONE 0"]), "3: it has 5 fields"),
        (file(&format!("MICRO\n2\nlayer -1 {layer}")), "2: the file declares 2 layers but has 1"),
        (file("HYBRID_DLRM\n1"), "1: `HYBRID_DLRM` stands where"),
        (file("3\n0 1 3 100 64 0"), "1: the file declares 3 flows but has 1"),
        (file("1\n0 1 64"), "2: it has 3 fields"),
        (file("1\n2 1 3 10000 2.0 9.5"), "2: `2.0 9.5` may be a size and a start, or a start and a stop"),
    ] {
        let refusal = study.build().err().expect(expected).to_string();
        assert!(
            refusal.starts_with("traffic.0.file: a.txt, line ") && refusal.contains(expected),
            "{refusal}"
        );
    }
}

#[test]
fn a_workload_may_have_the_keys_of_aicbs_other_generators() {
    let layers = ["500 ALLTOALL_EP 4800 0 NONE 0 0 NONE 0 100"];
    let plain = sent(&workload("1 ep: 4 all_gpus: 4", &layers));
    for header in ["1 ep: 4 all_gpus: 4 mode: 1", "1 expert_parallel_npu_group: 4 all_gpus: 4"] {
        assert_eq!(sent(&workload(header, &layers)), plain);
    }
}
