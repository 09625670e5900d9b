//! Traffic from files: what each format means, to the picosecond.

use serde_json::{Value, json};
use warpsim_model::{Random, Time};

use crate::study::{Outcome, Study, UNRELIABLE, mesh, switch};

/// In nanoseconds: a full packet through an idle switch, its acknowledgement, and word without a packet.
const TRIP: u64 = 150;
const ACK: u64 = 54;
const WORD: u64 = 30;

fn trace(name: &str, text: &str, keys: &str) -> Study {
    let entry = format!("kind = 'trace', file = '{name}'{}{keys}", if keys.is_empty() { "" } else { ", " });
    switch(8).traffic(&entry).with("output.records = ['messages']").file(text)
}

/// A block for each rank, with `;` between its lines.
fn goal_with(blocks: &[&str], keys: &str) -> Study {
    let block = |(rank, lines): (usize, &&str)| format!("rank {rank} {{\n{}\n}}\n", lines.replace(';', "\n"));
    let text: String = blocks.iter().enumerate().map(block).collect();
    trace("a.goal", &format!("num_ranks {}\n{text}", blocks.len()), keys)
}

fn goal(blocks: &[&str]) -> Study {
    goal_with(blocks, "")
}

fn matrix(lines: &str) -> Study {
    trace("a.cm", &format!("Nodes 8\n{}", lines.replace(';', "\n")), "time_unit = 'ps'")
}

fn account(outcome: &Outcome) -> &Value {
    &outcome.json["traffic"][0]["trace"]
}

/// Each message's creation in nanoseconds, source and destination, in a run that must finish.
fn sent(study: &Study) -> Vec<[u64; 3]> {
    let outcome = study.check();
    assert_eq!(account(&outcome)["finished"], true, "{}", outcome.text);
    let rows = outcome.rows("messages", ["created_ps", "source", "destination"]);
    rows.into_iter().map(|[time, from, to]| [time / 1000, from, to]).collect()
}

fn waits(study: &Study) -> Vec<String> {
    let outcome = study.check();
    assert!(
        account(&outcome)["finished"] == false && outcome.text.contains("UNFINISHED"),
        "{}",
        outcome.text
    );
    let wait = |wait: &Value| ["operation", "waits_for"].map(|key| wait[key].as_str().unwrap()).join(" | ");
    account(&outcome)["waiting"].as_array().unwrap().iter().map(wait).collect()
}

fn warnings(mut study: Study) -> String {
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
fn a_cpu_and_a_nic_each_serve_one_operation_at_a_time() {
    let after = |cpu| {
        sent(&goal(&[
            &format!("a: calc 70; b: calc 50 cpu {cpu}; s: send 1b to 1; s requires a; s requires b"),
            "",
        ]))
    };
    assert_eq!([after(0), after(1)], [[[120, 0, 1]], [[70, 0, 1]]]);
    let sends = "calc 30; send 1200b to 1; send 1200b to 2; send 1200b to 3 nic 1";
    assert_eq!(sent(&goal(&[sends, "", "", ""])), [[0, 0, 1], [0, 0, 3], [100, 0, 2]]);
    assert_eq!(sent(&goal(&["a: calc 30; s: send 1b to 1; s irequires a", ""])), [[30, 0, 1]]);
}

#[test]
fn a_computation_goes_after_a_send_that_something_else_makes_ready_at_the_same_moment() {
    let rest = "c: calc 1000; s: send 1b to 1; c requires a; s requires b";
    for first in ["a: calc 100 cpu 1; b: calc 100 cpu 2", "b: calc 100 cpu 2; a: calc 100 cpu 1"] {
        assert_eq!(sent(&goal(&[&format!("{first}; {rest}"), ""])), [[100, 0, 1]], "{first}");
        assert_eq!(sent(&goal(&[&format!("{first}; calc 300; {rest}"), ""])), [[300, 0, 1]], "{first}");
    }
    let by_message = format!("a: calc {TRIP} cpu 1; b: recv 1b from 1 cpu 2; {rest}");
    assert_eq!(sent(&goal(&[&by_message, "send 1200b to 0"])), [[0, 1, 0], [TRIP, 0, 1]]);
    assert_eq!(sent(&goal(&["calc 1000; b: calc 0; s: send 1b to 1; s requires b", ""])), [[0, 0, 1]]);
}

#[test]
fn and_after_one_that_the_start_of_another_computation_makes_ready() {
    for first in ["c: calc 1000; d: calc 500 cpu 1", "d: calc 500 cpu 1; c: calc 1000"] {
        for rest in [
            "s irequires d",
            "s irequires d; e: calc 5; e irequires c",
            "e: calc 5 cpu 2; e irequires d; s irequires e",
        ] {
            let lines = format!("{first}; s: send 1b to 1; {rest}");
            assert_eq!(sent(&goal(&[&lines, ""])), [[0, 0, 1]], "{lines}");
        }
    }
    // Computations on one cpu keep their order.
    let lines = "calc 1000; d: calc 500; s: send 1b to 1 cpu 1; s irequires d";
    assert_eq!(sent(&goal(&[lines, ""])), [[1000, 0, 1]]);
}

#[test]
fn a_computation_whose_own_start_another_cpu_waits_for_goes_after_a_send_too() {
    let lines =
        "c: calc 1000; d: calc 500 cpu 1; s: send 1b to 1; s irequires d; e: calc 5 cpu 2; e irequires c";
    assert_eq!(sent(&goal(&[lines, ""])), [[0, 0, 1]], "the computation went first");
}

#[test]
fn two_computations_that_each_release_a_send_on_the_others_cpu_hold_up_neither() {
    let lines = "c: calc 1000; d: calc 500 cpu 1; s: send 1b to 1; t: send 1b to 2 cpu 1 nic 1; s irequires d; t irequires c";
    assert_eq!(sent(&goal(&[lines, "", ""])), [[0, 0, 1], [0, 0, 2]]);
}

#[test]
fn a_send_waits_for_the_computation_whose_start_led_to_it_by_way_of_another_cpu() {
    let lines = "c: calc 1000; d: calc 500 cpu 1; s: send 1b to 1; d irequires c; s irequires d";
    assert_eq!(sent(&goal(&[lines, ""])), [[1000, 0, 1]]);
}

#[test]
fn ties_go_by_the_numbers_in_labels_and_without_labels_from_the_next_rank_on() {
    let order = |lines| Vec::from_iter(sent(&goal(&["", lines, "", ""])).iter().map(|[_, _, to]| *to));
    assert_eq!(order("a10: send 1200b to 0; b9: send 1200b to 2; c2: send 1200b to 3"), [3, 2, 0]);
    assert_eq!(order("send 1200b to 0; send 1200b to 3; send 1200b to 2"), [2, 3, 0]);
}

/// Three ranks' lines, with so few different times and sizes that ties are everywhere.
fn schedule_of_ties(random: &mut Random) -> Vec<Vec<String>> {
    let (mut ranks, mut labels) = (vec![Vec::new(); 3], [0; 3]);
    for _ in 0..12 {
        let (from, to, size, tag) =
            (random.below(3), random.below(3), 1200 << random.below(2), random.below(2));
        let source = if random.chance(0.2) { "-1".to_owned() } else { from.to_string() };
        for (rank, operation) in [
            (from, format!("send {size}b to {to} tag {tag} nic {}", random.below(2))),
            (to, format!("recv {size}b from {source} tag {tag}")),
            (random.below(3), format!("calc {}", 100 * random.below(3))),
        ] {
            let (lines, label) = (&mut ranks[rank as usize], &mut labels[rank as usize]);
            let operation = format!("{operation} cpu {}", random.below(3));
            if random.chance(0.2) {
                lines.push(operation);
                continue;
            }
            lines.push(format!("l{label}: {operation}"));
            for _ in 0..random.below(3).min(*label) {
                let joint = if random.chance(0.5) { "requires" } else { "irequires" };
                lines.push(format!("l{label} {joint} l{}", random.below(*label)));
            }
            *label += 1;
        }
    }
    ranks
}

#[test]
fn the_order_of_a_schedules_lines_changes_nothing() {
    for seed in 0..200 {
        let mut random = Random::new(seed, 0);
        let mut ranks = schedule_of_ties(&mut random);
        let latency = if seed % 2 == 0 { "" } else { "links.latency.endpoint = '0ns'\nrouter.delay = '0ns'" };
        let mut shuffled = || {
            ranks.iter_mut().for_each(|lines| lines.sort_by_cached_key(|_| random.bits()));
            let blocks = Vec::from_iter(ranks.iter().map(|lines| lines.join(";")));
            let blocks = Vec::from_iter(blocks.iter().map(String::as_str));
            let outcome = goal_with(&blocks, "eager_limit = '1200B'").with(latency).run();
            let figures = ["end_time_ps", "unfinished_operations"].map(|key| account(&outcome)[key].clone());
            (figures, outcome.rows("messages", ["created_ps", "source", "destination"]), outcome.totals)
        };
        assert_eq!(shuffled(), shuffled(), "seed {seed}");
    }
}

#[test]
fn a_schedule_has_the_same_warnings_beside_a_wildcard_that_forces_a_dry_run() {
    let mut warned = 0;
    for seed in 0..2000 {
        let ranks = schedule_of_ties(&mut Random::new(seed, 0));
        let blocks = Vec::from_iter(ranks.iter().map(|lines| lines.join(";")));
        if blocks.iter().any(|block| block.contains("from -1")) {
            continue;
        }
        let [proved, played] = ["3", "-1"].map(|source| {
            let apart = format!("send 1b to 3; recv 1b from {source}");
            warnings(goal_with(&[&blocks[0], &blocks[1], &blocks[2], &apart], "eager_limit = '1200B'"))
        });
        assert_eq!(proved, played, "seed {seed}");
        warned += u32::from(played.contains("never finish"));
    }
    assert!(warned > 10, "{warned}");
}

#[test]
fn a_deadlock_that_depends_on_which_receive_starts_first_is_found_before_the_run() {
    let is_stuck = |a: u32, b: u32| {
        let racing = format!(
            "c: calc {a}; d: calc {b} cpu 1; a: recv 1b from 1; b: recv 1b from 1; a requires c; b requires d; \
             s: send 1b to 1; s requires a"
        );
        let partner = "send 1b to 0; r: recv 1b from 0; s: send 1b to 0; s requires r";
        warnings(goal(&[&racing, partner])).contains("never finish")
    };
    assert_eq!([is_stuck(1, 2), is_stuck(2, 1)], [false, true]);
}

#[test]
fn ranks_that_take_turns_for_over_twenty_hours_are_refused() {
    let first = "c: calc 15; s: send 1b to 1; s requires c";
    let build = |second| goal_with(&[first, second], "time_unit = '3600s'").build().map(drop);
    assert!(build("r: recv 1b from 0; c: calc 15").is_ok());
    let refusal = build("r: recv 1b from 0; c: calc 15; c requires r").unwrap_err();
    assert!(refusal.to_string().contains("would last over 20 hours"));
}

/// At 1000 ns rank 1 takes the message of `b`. Word of that comes just after `c` has become ready.
#[test]
fn a_notification_over_links_of_no_latency_takes_a_picosecond() {
    let blocks = [
        "a: calc 1000 cpu 1; b: send 1200b to 1; c: calc 5000; s: send 1b to 1; c requires a; s requires b",
        "w: calc 1000; x: calc 5; r: recv 1200b from 0 cpu 1; x requires w; r irequires x",
    ];
    let created = |first: &str| {
        let study = goal_with(&[first, blocks[1]], "eager_limit = '1B'");
        study
            .with("links.latency.endpoint = '0ns'\nrouter.delay = '0ns'")
            .check()
            .rows("messages", ["created_ps"])
    };
    assert_eq!(created(blocks[0]), [[0], [6_000_000]]);
    assert_eq!(created(&blocks[0].replace("5000", "5000 cpu 2")), [[0], [1_000_001]]);
}

#[test]
fn a_message_that_is_as_quick_as_the_word_of_its_start_is_received() {
    let blocks = ["send 1b to 1; recv 1b from 1", "send 1b to 0; recv 1b from 0"];
    for fastest in [
        "links = { bandwidth = '1000000Gbps', latency.endpoint = '0ns' }\nrouter.delay = '0ns'",
        "servers = { endpoints = 2, scale_up = { bandwidth = '1000000Gbps', latency = '0ns' } }",
    ] {
        assert_eq!(sent(&goal(&blocks).with(fastest)).len(), 2);
    }
}

#[test]
fn many_cpus_that_wait_for_one_nic_take_about_as_long_to_simulate_as_one() {
    let ticks = |cpus: u32| {
        let sends: String = (0..16_000).map(|send| format!("send 1200b to 1 cpu {};", send % cpus)).collect();
        let (study, start) = (goal(&[&sends, ""]), processor_time());
        assert_eq!(account(&study.run())["end_time_ps"], (15_999 * 100 + TRIP) * 1000);
        processor_time() - start
    };
    let (one, many) = (ticks(1), ticks(16_000));
    assert!(many < 10 * one + 100, "{many} ticks against {one}");
}

/// This thread's, in hundredths of a second.
fn processor_time() -> u64 {
    let status = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
    status.rsplit(')').next().unwrap().split_whitespace().nth(11).unwrap().parse().unwrap()
}

#[test]
fn a_send_that_has_waited_for_its_nic_needs_its_cpu_too() {
    let sends = "calc 1000; send 1200b to 1; send 1200b to 2; send 1200b to 3 cpu 1; send 1200b to 4";
    assert_eq!(sent(&goal(&[sends, "", "", "", ""])), [[0, 0, 1], [100, 0, 3], [1000, 0, 2], [1100, 0, 4]]);
    // It keeps its place ahead of what became ready later.
    let sends = "send 1200b to 1; send 1200b to 2; calc 1000; a: calc 50 cpu 1; c: calc 500; c requires a";
    assert_eq!(sent(&goal(&[sends, "", ""])), [[0, 0, 1], [1000, 0, 2]]);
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
fn a_cycle_is_named_before_the_run_and_after_it() {
    let study = goal(&["z: calc 1; a: calc 2; b: calc 3; z requires a; a requires b; b irequires a; calc 4"]);
    let expected = [
        "a: calc 2ns | b (line 5) to finish, in a cycle",
        "b: calc 3ns | a (line 4) to start, in a cycle",
        "z: calc 1ns | a (line 4) to finish",
    ];
    assert_eq!(waits(&study), expected);
    let warning = warnings(study);
    assert!(
        warning.contains("3 of the 4 operations") && warning.contains("line 4, rank 0: `a: calc 2ns`"),
        "{warning}"
    );
}

#[test]
fn a_receive_says_what_became_of_its_send() {
    let expected = [
        "a: recv from 1 tag 0 | the message of rank 1's d (line 9), which is never sent",
        "c: recv from any tag 3 | a message, but no send matches it",
        "b: send 70000b to 1 tag 0 | a (line 3) to finish",
        "d: send 1b to 0 tag 0 | c (line 8) to finish",
    ];
    let blocks = [
        "a: recv 1b from 1; b: send 70000b to 1; b requires a",
        "c: recv 1b from -1 tag 3; d: send 1b to 0; d requires c",
    ];
    assert_eq!(waits(&goal(&blocks)), expected);
    let unwanted = "send 70000b to 1 tag 0 | rank 1 to receive it, as it is above `eager_limit`";
    assert_eq!(waits(&goal(&["send 70000b to 1", ""])), [unwanted]);
}

#[test]
fn a_trigger_that_never_fires_is_named() {
    let flows = "0->1 id 1 start 0 size 1 send_done_trigger 1;2->3 id 2 trigger 1 size 1;";
    let starved = "a signal that no flow is left to give, having had 1";
    assert_eq!(
        waits(&matrix(&format!("{flows}trigger id 1 barrier count 2"))),
        [
            &format!("trigger 1: barrier count 2 | {starved}"),
            "flow 2: 2->3 size 1 | trigger 1 (line 4) to fire"
        ]
    );
    assert_eq!(
        waits(&matrix(&format!("{flows}trigger id 1 multishot;4->5 trigger 1 size 1"))),
        [&format!("trigger 1: multishot | {starved}"), "4->5 size 1 | trigger 1 (line 4) to fire"]
    );
}

#[test]
fn a_message_that_the_network_lost_is_blamed_for_what_waits_on_it() {
    let cut = |study: Study| study.fault("kind = 'router-down', at = '0ns', router = 0");
    let study = cut(goal(&["s: send 1b to 1", "recv 1b from 0"]));
    assert_eq!(
        waits(&study),
        ["recv from 0 tag 0 | the message of rank 0's s (line 3), which the network did not deliver"]
    );
    assert_eq!(warnings(study), "");
    let chain =
        cut(matrix("0->1 start 0 size 1 send_done_trigger 1;0->2 trigger 1 size 1;trigger id 1 oneshot"));
    for study in [chain.with(UNRELIABLE), chain] {
        assert_eq!(waits(&study)[0], "0->1 size 1 | its message, which the network did not deliver");
    }
}

#[test]
fn a_flow_whose_acknowledgement_is_merely_late_does_not_blame_the_network() {
    let chain = matrix("0->1 start 0 size 1 send_done_trigger 1;0->2 trigger 1 size 1;trigger id 1 oneshot");
    let impatient = chain.with("transport = { retransmit_after = '10ns', max_retries = 0 }");
    assert!(waits(&impatient)[0].contains("max_retries"));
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
