//! Traffic from files: what each format means, to the picosecond.

use serde_json::{Value, json};
use warpsim_model::Time;

use crate::study::{Outcome, Study, UNRELIABLE, mesh, switch};

/// In nanoseconds: a full packet through an idle switch, its acknowledgement, and word without a packet.
pub const TRIP: u64 = 150;
pub const ACK: u64 = 54;
pub const WORD: u64 = 50;

fn trace(name: &str, text: &str, keys: &str) -> Study {
    let entry = format!("kind = 'trace', file = '{name}'{}{keys}", if keys.is_empty() { "" } else { ", " });
    switch(8).traffic(&entry).with("output.records = ['messages']").file(text)
}

/// A block for each rank, with `;` between its lines.
pub fn goal_with(blocks: &[&str], keys: &str) -> Study {
    let block = |(rank, lines): (usize, &&str)| format!("rank {rank} {{\n{}\n}}\n", lines.replace(';', "\n"));
    let text: String = blocks.iter().enumerate().map(block).collect();
    trace("a.goal", &format!("num_ranks {}\n{text}", blocks.len()), keys)
}

pub fn goal(blocks: &[&str]) -> Study {
    goal_with(blocks, "")
}

pub fn matrix(lines: &str) -> Study {
    trace("a.cm", &format!("Nodes 8\n{}", lines.replace(';', "\n")), "time_unit = 'ps'")
}

pub fn account(outcome: &Outcome) -> &Value {
    &outcome.json["traffic"][0]["trace"]
}

/// Each message's creation in nanoseconds, source and destination, in a run that must finish.
pub fn sent(study: &Study) -> Vec<[u64; 3]> {
    let outcome = study.check();
    assert_eq!(account(&outcome)["finished"], true, "{}", outcome.text);
    let rows = outcome.rows("messages", ["created_ps", "source", "destination"]);
    rows.into_iter().map(|[time, from, to]| [time / 1000, from, to]).collect()
}

pub fn waits(study: &Study) -> Vec<String> {
    let outcome = study.check();
    assert!(
        account(&outcome)["finished"] == false && outcome.text.contains("UNFINISHED"),
        "{}",
        outcome.text
    );
    let wait = |wait: &Value| ["operation", "waits_for"].map(|key| wait[key].as_str().unwrap()).join(" | ");
    account(&outcome)["waiting"].as_array().unwrap().iter().map(wait).collect()
}

pub fn warnings(mut study: Study) -> String {
    study.build().unwrap();
    study.warnings.iter().map(|warning| warning.to_string()).collect()
}

#[test]
fn csv_rows_come_in_any_order_with_or_without_a_heading() {
    for text in [
        "9000,1,0,1200\n2000,1,2,1200\n2000,0,3,1200",
        "time_ps,source,destination,bytes\r\n2000, 0, 3, 1200\r\n\r\n9000,1,0,1200 # late\r\n2e3,1,2,1200\r\n",
        "bytes,\"source\",destination,note,time_ps\n1200,0,3,a,2000\n1200,1,0,b,9000\n1200,1,2,,2000\n",
    ] {
        assert_eq!(sent(&trace("a.csv", text, "")), [[2, 0, 3], [2, 1, 2], [9, 1, 0]]);
    }
}

#[test]
fn ranks_are_the_chosen_endpoints_and_times_count_from_the_start() {
    let keys = "start = '1us', endpoints = { first = 1, stride = 3 }";
    assert_eq!(sent(&trace("a.csv", "5000,2,0,1", keys)), [[1005, 7, 1]]);
    assert_eq!(
        sent(&goal_with(&["a: calc 5; b: send 1b to 1; b requires a", "recv 1b from 0"], keys)),
        [[1005, 1, 4]]
    );
}

#[test]
fn time_unit_scales_computations_and_starts() {
    let blocks = ["a: calc 4; b: send 0b to 0; b requires a; recv 0b from 0"];
    assert_eq!(sent(&goal_with(&blocks, "time_unit = '2.5ns'")), [[10, 0, 0]]);
    let flows = "Nodes 2\nConnections 1\n0->1 size 1 start 2500.5";
    assert_eq!(sent(&trace("a.cm", flows, "time_unit = 'ps'")), [[2, 0, 1]]);
    assert_eq!(sent(&trace("a.cm", flows, "time_unit = 'us'")), [[2_500_500, 0, 1]]);
}

#[test]
fn a_matrix_needs_a_time_unit_if_any_flow_starts_after_zero() {
    let flows = |start| format!("Nodes 2\n0->1 start 0 size 1\n1->0 start {start} size 1");
    assert_eq!(sent(&trace("a.cm", &flows("0.0"), "")), [[0, 0, 1], [0, 1, 0]]);
    for start in ["100", "0.25"] {
        let refusal = trace("a.cm", &flows(start), "").build().err().expect(start);
        assert!(refusal.problem.contains("line 3") && refusal.fix.contains("time_unit"), "{refusal}");
    }
}

#[test]
fn a_traces_format_is_the_one_given_or_else_that_of_its_name_or_its_first_word() {
    let flows = "Nodes 2\n0->1 start 0 size 1";
    for (name, text, keys) in [
        ("a.tm", flows, ""),
        ("flows.txt", flows, ""),
        ("a.goal", flows, "format = 'htsim'"),
        ("a.et", "0,0,1,1", "format = 'csv'"),
        ("a.txt", "num_ranks 2\nrank 0 { send 1b to 1 }\nrank 1 { recv 1b from 0 }", ""),
    ] {
        assert_eq!(sent(&trace(name, text, keys)), [[0, 0, 1]], "{name}");
    }
}

#[test]
fn a_ping_pong_takes_two_trips_and_its_computation() {
    let text = "// ping\nnum_ranks 3 /* one is\nidle */\nrank 1 {\nz requires y\ny requires x\nz:send 1200b to 0 tag 9\n\
                y : calc 1000 // pong\nx: recv 1200b from 0\n}\nrank 0\n{ send 1200b to 1\nrecv 1200b from 1 tag 9 }";
    let study = trace("a.goal", text, "");
    assert_eq!(sent(&study), [[0, 0, 1], [TRIP + 1000, 1, 0]]);
    let expected = json!({
        "finished": true, "operations": 5, "unfinished_operations": 0, "end_time_ps": (2 * TRIP + 1000) * 1000,
        "unreceived_messages": 0, "waiting": [],
    });
    assert_eq!(account(&study.run()), &expected);
    assert_eq!(warnings(study), "");
}

#[test]
fn irequires_waits_for_a_start_and_requires_for_all_ends() {
    let ordered = |rest| {
        sent(&goal(&[&format!("a: calc 70; b: calc 500; b requires a; s: send 1b to 1 cpu 1; {rest}"), ""]))
    };
    assert_eq!(ordered("s irequires b"), [[70, 0, 1]]);
    assert_eq!(ordered("s requires b; s requires a"), [[570, 0, 1]]);
}

#[test]
fn receives_match_by_source_and_tag_and_the_oldest_wins() {
    let late = "c: calc 1000; s: send 1200b to 0 tag 8; s requires c";
    let answers = |first: &str, second: &str| {
        let receiver = format!(
            "b: recv 1b from {second}; a: recv 1b from {first}; b irequires a; s: send 1b to 1; s requires a"
        );
        let all = sent(&goal(&[&receiver, "send 1200b to 0 tag 7", late]));
        all.iter().find(|[_, from, _]| *from == 0).unwrap()[0]
    };
    assert_eq!(answers("-1 tag -1", "-1 tag -1"), TRIP);
    assert_eq!(answers("-1 tag 7", "2 tag -1"), TRIP);
    assert_eq!(answers("-1 tag 8", "-1 tag -1"), 1000 + TRIP);
    assert_eq!(answers("2 tag -1", "1 tag 7"), 1000 + TRIP);
}

#[test]
fn no_message_overtakes_another_from_its_source() {
    let each = |line: &dyn Fn(u32) -> String| (0..40).map(line).collect::<Vec<_>>().join(";");
    // Were the wildcard to take a later message, the receive that names that one would never finish.
    let pair = |n| format!("a{n}: recv 1b from 0 tag -1; b{n}: recv 1b from 0 tag {}", 2 * n + 1);
    let sends = each(&|n| format!("send 1200b to 1 tag {}; send 1b to 1 tag {}", 2 * n, 2 * n + 1));
    let study = goal(&[&sends, &each(&pair)]).with("links.loss = 0.1");
    assert!(study.run().count("packets/retransmitted") > 0);
    assert_eq!(sent(&study).len(), 80);
}

#[test]
fn a_message_waits_only_for_an_earlier_one_that_its_receive_could_take() {
    let sends = "a: send 1200000b to 1 tag 1 nic 0; b: send 1200b to 1 tag 2 nic 1 cpu 1";
    let answer_at = |first: &str, second: &str, wait: u32| {
        let receives = format!(
            "c: calc {wait} cpu 2; r1: recv 1b from {first}; r2: recv 1b from {second}; r2 requires c; \
             s: send 1b to 0 tag 9 nic 1; s requires r2"
        );
        sent(&goal_with(&[sends, &receives], "nics = 2")).into_iter().map(|[time, ..]| time).max().unwrap()
    };
    // Word goes between a rank and its second NIC.
    for first in ["0 tag 1", "-1 tag 1"] {
        for second in ["0 tag 2", "-1 tag 2"] {
            assert_eq!([1, 5000].map(|wait| answer_at(first, second, wait)), [TRIP + 3 * WORD, 5000 + WORD]);
        }
        assert!(answer_at(first, "0 tag -1", 1) > 100_000);
    }
}

#[test]
fn a_message_goes_ahead_once_another_source_has_filled_the_wildcards_in_its_way() {
    let blocks = [
        "send 1200000b to 1 tag 1 nic 0; send 1200b to 1 tag 2 nic 1 cpu 1",
        "recv 1b from 0 tag 1; recv 1b from -1 tag -1; recv 1b from -1 tag -1; r: recv 1b from 0 tag 2; \
         s: send 1b to 0 tag 9 nic 1; s requires r",
        "c: calc 5000; a: send 1b to 1; a requires c; d: calc 4000; d requires a; b: send 1b to 1; b requires d",
    ];
    let answer = sent(&goal_with(&blocks, "nics = 2")).into_iter().map(|[time, ..]| time).max().unwrap();
    assert!((9100..50_000).contains(&answer), "{answer}");
}

/// If each receive had all of them tried, this would take minutes.
#[test]
fn thousands_of_messages_wait_behind_a_large_one_while_wildcards_take_others() {
    const COUNT: usize = 10_000;
    let each = |line: &dyn Fn(usize) -> String| (1..=COUNT).map(line).collect::<Vec<_>>().join(";");
    let small = each(&|n| format!("send 8b to 1 tag {n} nic 1 cpu 1"));
    let others = each(&|n| format!("s{n}: send 8b to 1 tag 99999; s{n} requires c"));
    for tag in ["99999", "-1"] {
        let wild = each(&|_| format!("recv 8b from -1 tag {tag} cpu 1"));
        let named = each(&|n| format!("r{n}: recv 8b from 0 tag {n}; r{n} requires b"));
        let blocks = [
            &*format!("send 24000000b to 1 tag 0 nic 0; {small}"),
            &format!("b: recv 24000000b from 0 tag 0; {wild}; {named}"),
            &format!("c: calc 500000; {others}"),
        ];
        assert_eq!(account(&goal_with(&blocks, "nics = 2").run())["finished"], true);
    }
}

#[test]
fn a_large_send_finishes_only_when_it_is_received() {
    let blocks = [
        "a: send 1200b to 1; b: send 1b to 1 tag 1; b requires a",
        "c: calc 900; r: recv 1200b from 0; r requires c",
    ];
    assert_eq!(sent(&goal_with(&blocks, "eager_limit = '1200B'"))[1], [100, 0, 1]);
    assert_eq!(sent(&goal_with(&blocks, "eager_limit = '1199B'"))[1], [900 + WORD, 0, 1]);
    assert!(warnings(goal(&blocks)).contains("a.goal, line 4: no receive takes this message"));
}

#[test]
fn a_flow_is_sent_when_acknowledged_and_received_when_it_arrives() {
    let study = matrix(
        "0->1 id 1 start 0 size 2400 send_done_trigger 1 recv_done_trigger 2 prio 3;0->2 trigger 1 size 1 msg addon;\
         1->3 trigger 2 size 1 msg 4;4->5 trigger 2 size 1;trigger id 1 oneshot;trigger oneshot id 2",
    );
    let arrival = TRIP + 100;
    assert_eq!(sent(&study), [[0, 0, 1], [arrival, 1, 3], [arrival + WORD, 4, 5], [arrival + ACK, 0, 2]]);
    assert!(sent(&study.with(UNRELIABLE)).contains(&[arrival + WORD, 0, 2]));
}

#[test]
fn each_kind_of_trigger_counts_its_signals() {
    let starts = |kind| {
        let signals =
            [0, 1, 2].map(|n| format!("{n}->7 start {n}000000 size 1200 recv_done_trigger 5")).join(";");
        let all = sent(&matrix(&format!(
            "trigger id 5 {kind};7->3 trigger 5 size 1;7->4 trigger 5 size 1;{signals}"
        )));
        all.into_iter().filter(|[_, from, _]| *from == 7).map(|[time, ..]| time - TRIP).collect::<Vec<_>>()
    };
    assert_eq!(starts("oneshot"), [0, 0]);
    assert_eq!(starts("multishot"), [0, 1000]);
    assert_eq!(starts("barrier count 2"), [1000, 1000]);
    assert_eq!(starts("barrier count 3"), [2000, 2000]);
}

#[test]
fn each_trace_among_other_traffic_has_its_own_account() {
    let entry = |first| format!("{{ kind = 'trace', file = 'a.csv', endpoints.first = {first} }}");
    let entries = format!("traffic = [{}, {{ kind = 'alltoall', size = '1B' }}, {}]", entry(0), entry(2));
    let study =
        mesh("[4]").with(&entries).file("0,0,1,1").fault("kind = 'router-down', at = '0ns', router = 3");
    let outcome = study.with(UNRELIABLE).check();
    let finished = [0, 1, 2].map(|entry| outcome.json["traffic"][entry]["trace"]["finished"].as_bool());
    assert_eq!(finished, [Some(true), None, Some(false)]);
}

#[test]
fn a_long_trace_leaves_a_rank_no_larger_than_a_short_one() {
    let state = |rounds: u32| {
        let round = |n| {
            format!(
                "s{n}: send 8b to 0 tag {n}; r{n}: recv 8b from 0 tag {n}; s{} requires r{n}; r{n} irequires s{n};",
                n + 1
            )
        };
        let block = (0..rounds).map(round).collect::<String>() + &format!("s{rounds}: calc 1");
        let bug =
            format!("kind = 'duplicate-ack', endpoint = 0, at = '{}'", Time::from_ns(20 * u64::from(rounds)));
        format!("{:?}", goal(&[&block]).fault(&bug).try_run().unwrap_err()).len()
    };
    let (short, long) = (state(100), state(50_000));
    assert!(long < short + 500, "{short} and {long} bytes");
}

#[test]
fn an_empty_trace_has_a_warning() {
    for text in ["", "time_ps,source,destination,bytes\n"] {
        assert!(warnings(trace("a.csv", text, "")).contains("a.csv has nothing to run"));
    }
}

#[test]
fn htsim_failures_are_left_out_with_a_warning() {
    let warning = warnings(matrix("Failures 1;failure switch_type AGG switch_id 0 link_id 1"));
    assert!(warning.contains("a.cm, line 3: failures are left out"), "{warning}");
}

#[test]
fn a_malformed_file_is_refused_with_its_line() {
    let cases = [
        ("goal", "", "1: `num_ranks` is missing"),
        ("goal", "num_ranks 9", "1: this needs 9 endpoints, and 8 take part"),
        ("goal", "num_ranks 2;rank 2 {}", "2: `2` is not a rank"),
        ("goal", "num_ranks 2;rank 0 {};rank 0 {}", "3: rank 0 already has a block, on line 2"),
        ("goal", "num_ranks 2;rank 0 {;calc 1", "2: the block of rank 0 never ends"),
        ("goal", "num_ranks 2;rank 0 {;/* calc 1;}", "3: this comment never ends"),
        ("goal", "num_ranks 2;/*;*/rank 0 {;a: sned 1b to 1;}", "4: `sned` stands where"),
        ("goal", "num_ranks 2;rank 0 {;send 1b to -1;}", "3: `-1` is not a rank"),
        ("goal", "num_ranks 2;rank 0 {;send 1b to 1 tag -1;}", "3: only a receive"),
        ("goal", "num_ranks 2;rank 0 {;recv 1b to 1;}", "3: `to` stands where `from` should"),
        (
            "goal",
            "num_ranks 2;rank 0 {;calc 99999999999999999999;}",
            "3: 99999999999999999999 times 1ns is longer",
        ),
        ("goal", "num_ranks 2;rank 0 {;a: calc 1;a: calc 2;}", "4: line 3 already has the label `a`"),
        (
            "goal",
            "num_ranks 2;rank 0 {a: calc 1};rank 1 {;b: calc 1;b requires a}",
            "5: rank 1 has no operation `a`",
        ),
        ("cm", "0->1 start 0 size 1", "1: `0->1` stands where `Nodes` should"),
        ("cm", "Nodes 2;Connections 3;0->1 start 0 size 1", "2: the file declares 3 connections but has 1"),
        ("cm", "Nodes 2;0->2 start 0 size 1", "2: `2` is not a rank"),
        ("cm", "Nodes 2;0->1 size 1", "2: a flow needs either"),
        ("cm", "Nodes 2;0->1 start 0 size", "2: a size in bytes is missing"),
        ("cm", "Nodes 2;0->1 trigger 4 size 1", "2: there is no trigger 4"),
        ("cm", "Nodes 2;trigger id 1 barrier", "2: `count` is missing"),
        ("cm", "Nodes 2;trigger id 1 oneshot;trigger id 1 oneshot", "3: line 2 already has trigger 1"),
        ("csv", "time,source,destination,bytes", "1: the heading has no `time_ps`"),
        ("csv", "0,0,1,1;0,0,1", "2: it has 3 fields"),
        ("csv", "-5,0,1,1", "1: `-5` is not a time"),
        ("csv", "0,0,1,0", "1: `0` is not a size"),
        ("csv", "0,0,1,1;0,8,1,1", "2: this needs 9 endpoints"),
    ];
    for (extension, text, expected) in cases {
        let refusal =
            trace(&format!("a.{extension}"), &text.replace(';', "\n"), "").build().err().expect(text);
        assert!(refusal.problem.starts_with(&format!("a.{extension}, line {expected}")), "{refusal}");
        assert_eq!(refusal.key, "traffic.0.file");
    }
    assert_eq!(goal_with(&[""], "time_unit = 'cycles'").build().err().unwrap().key, "traffic.0.time_unit");
}

#[test]
fn a_schedules_timeline_has_its_computations_and_its_waits_for_messages() {
    let blocks = [
        "a: calc 70; calc 90 cpu 1; s: send 1200b to 1; s requires a",
        "c: calc 20; r: recv 1b from 0; r requires c",
    ];
    let rows = goal(&blocks).check().rows("timeline", ["rank", "activity", "from_ps", "to_ps"]);
    let (compute, receive) = (0, 2);
    let expected =
        [[0, compute, 0, 70], [0, compute, 0, 90], [1, compute, 0, 20], [1, receive, 20, 70 + TRIP]];
    assert_eq!(rows, expected.map(|[rank, activity, start, end]| [rank, activity, start * 1000, end * 1000]));
}

/// Files are parsed a megabyte at a time.
#[test]
fn a_file_of_many_pieces_means_the_same_and_keeps_its_line_numbers() {
    let texts = |padding: usize| {
        let (note, each) =
            ("x".repeat(padding), |line: &dyn Fn(u32) -> String| String::from_iter((1..=200).map(line)));
        let block = |rank| each(&|n| format!("s{n}: send {n}b to {} // }}\n/* }} {note}\n}} */", 1 - rank));
        [
            ("a.goal", format!("num_ranks 2 rank 1 {{{}}} rank 0 {{{}}}\n", block(1), block(0))),
            (
                "a.csv",
                format!(
                    "bytes;time_ns;src;dst;note\n{}",
                    each(&|n| format!("{n};{};1;0;\"{note}\n9;9;2;3\"\n", n % 7))
                ),
            ),
            ("a.txt", format!("200\n{}", each(&|n| format!("{} 7 3 100 {n} 0 # {note}\n", n % 3)))),
            (
                "a.cm",
                format!(
                    "Nodes 3\n0->1 start 0 size 1 send_done_trigger 1\ntrigger id 201 oneshot\n{}",
                    each(&|n| format!(
                        "{}->2 trigger {n} size {n} recv_done_trigger {} # {note}\ntrigger id {} oneshot\n",
                        n % 2,
                        n + 1,
                        201 - n
                    ))
                ),
            ),
        ]
    };
    for ((name, short), (_, long)) in texts(0).into_iter().zip(texts(20_000)) {
        let outcomes = [&short, &long].map(|text| trace(name, text, "").run());
        assert!(
            outcomes[0].count("messages/delivered") >= 200 && outcomes[0].totals == outcomes[1].totals,
            "{name}"
        );
        let spoilt = long.replacen("200\n", "201\n", usize::from(name == "a.txt")) + "nonsense";
        let refusal = trace(name, &spoilt, "").build().err().expect(name);
        assert!(
            refusal.problem.starts_with(&format!("{name}, line {}:", spoilt.lines().count())),
            "{refusal}"
        );
    }
}

#[test]
fn tags_have_64_bits() {
    // These two have the same low 32 bits, and the last is -1 in 32 bits, which must be no wildcard.
    let [low, high, ones] = [7, 7 + (5 << 32), u64::from(u32::MAX)];
    for tag in [high, ones] {
        let receiver = format!("recv 8b from 0 tag {tag}");
        assert_eq!(sent(&goal(&[&format!("send 8b to 1 tag {tag}"), &receiver])), [[0, 0, 1]]);
        let waiting = waits(&goal(&[&format!("send 8b to 1 tag {low}"), &receiver]));
        assert_eq!(waiting, [format!("recv from 0 tag {tag} | a message, but no send matches it")]);
    }
}

#[test]
fn a_goal_ranks_nics_share_a_link_with_a_warning_or_have_an_endpoint_each() {
    let swap = |peer| {
        String::from_iter((0..4).map(|nic| {
            format!(
                "send 1200b to {peer} tag {nic} nic {nic}; recv 1200b from {peer} tag {nic} nic {};",
                3 - nic
            )
        }))
    };
    let with = |keys| goal_with(&[&swap(1), &swap(0)], keys).with(UNRELIABLE);
    let end = |keys| account(&with(keys).check())["end_time_ps"].as_u64().unwrap() / 1000;
    assert!(warnings(with("")).contains("the 4 nics of each rank in a.goal all share one endpoint's link"));
    assert_eq!([warnings(with("nics = 1")), warnings(with("nics = 4"))], ["", ""]);
    let mut pairs = Vec::from_iter(sent(&with("nics = 4")).into_iter().map(|[_, from, to]| [from, to]));
    pairs.sort_unstable();
    assert_eq!(pairs, Vec::from_iter((0..8).map(|from| [from, from ^ 4])));
    assert_eq!(
        [end("nics = 1"), end("nics = 2"), end("nics = 4")],
        [TRIP + 300, TRIP + 100 + 2 * WORD, TRIP + 2 * WORD]
    );
    assert!(with("nics = 5").build().err().unwrap().problem.contains("need 10 endpoints, and 8 take part"));
}

#[test]
fn a_matrix_says_which_keys_of_its_flows_are_not_used() {
    let said = warnings(matrix("0->1 start 0 size 9;1->2 start 0 size 9 prio 3"));
    assert!(said.contains("line 3: `prio` is not used") && !said.contains("msg"), "{said}");
}

#[test]
fn a_notice_takes_its_own_paths_delay_however_short_an_unused_link_is() {
    let large = goal_with(
        &["a: send 1200b to 1; b: send 1200b to 1; b requires a", "recv 1b from 0; recv 1b from 0"],
        "eager_limit = '1B'",
    );
    let trigger =
        matrix("0->1 start 0 size 1200 recv_done_trigger 1;0->1 trigger 1 size 1200;trigger id 1 oneshot");
    for (study, name) in [(large, "a.goal"), (trigger, "a.cm")] {
        for unused in ["5us", "1ns"] {
            let wiring = format!(
                "0,1,5us\n0,2,{unused}\n0,e0\n1,e1\n{}",
                String::from_iter((2..8).map(|it| format!("2,e{it}\n")))
            );
            let study = study
                .with("topology = { kind = 'graph', file = 'wiring' }")
                .named_file(name, study.text())
                .named_file("wiring", wiring);
            let way = 10 + 30 + 5000 + 30 + 10;
            assert_eq!(sent(&study), [[0, 0, 1], [way + 100 + way, 0, 1]], "{name}, {unused}");
        }
    }
}
