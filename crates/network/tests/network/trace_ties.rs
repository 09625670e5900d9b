//! The order in which a schedule's operations get their CPUs and NICs.

use warpsim_model::Random;

use crate::traces::{TRIP, account, goal, goal_with, sent, warnings};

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
fn a_computation_goes_after_a_send_that_the_start_of_another_computation_makes_ready() {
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
