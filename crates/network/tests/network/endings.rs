//! A run ends soon after its last packet has been delivered or given up.

use crate::study::*;

const MICROSECOND: u64 = 1_000_000;
const PLANES: &str = "topology.planes = 2";
const UET: &str = "router = { kind = 'ethernet', ecn = true, trimming = true }\ntransport.kind = 'uet'";
const ROCE: &str =
    "router = { kind = 'ethernet', ecn = true, pfc = true, shared_buffer = '4MiB' }\ntransport.kind = 'roce'";

/// For how long a run went on after its last delivery.
fn idle_tail(outcome: &Outcome) -> u64 {
    outcome.totals.end.0 - outcome.count("completion_time_ps")
}

#[test]
fn a_timer_that_guards_nothing_does_not_keep_a_run_going() {
    for nic in ["", PLANES, UET, ROCE] {
        let study = mesh("[3]").with(nic).with("transport.retransmit_after = '3600s'");
        let outcome = study.uniform(20, 0.5).check();
        assert!(outcome.delivered_everything() && idle_tail(&outcome) <= 100 * MICROSECOND, "{nic}");
    }
}

#[test]
fn a_long_timeout_is_kept_exactly_and_the_run_ends_soon_after_the_retry() {
    for nic in ["", PLANES, UET, ROCE] {
        let study = mesh("[2]").with(nic).with("transport.retransmit_after = '10s'");
        let cuts = [0, 2].map(|first| {
            format!("{{ kind = 'router-down', router = {first}, at = '0us', repair_at = '1ms' }}")
        });
        let study = study.with(&format!("faults = [{}]", cuts[..1 + usize::from(nic == PLANES)].join(", ")));
        let outcome =
            study.flow(0, 1, "start = '1us', arrivals = 'together', messages = 1, size = '1B'").run();
        assert_eq!(outcome.count("message_latency_ps/max") / MICROSECOND, 10_000_000, "{nic}");
        assert!(idle_tail(&outcome) <= 100 * MICROSECOND && outcome.totals.events() < 100, "{nic}");
    }
}

/// A line of three routers, of which the last is cut off. A packet is given up after 511 µs.
fn cut_off() -> Study {
    let study = mesh("[3]").with("transport = { retransmit_after = '1us', window = '12000B' }");
    study.fault("kind = 'link-down', at = '0us', routers = [1, 2]").with("output.records = ['messages']")
}

#[test]
fn a_message_is_given_up_with_its_first_packet() {
    let outcome = cut_off().flow(0, 2, "arrivals = 'together', messages = 1, size = '1200kB'").check();
    assert_eq!([outcome.count("messages/failed"), outcome.count("packets/sent")], [1, 10]);
    assert!(outcome.totals.end.0 < 520 * MICROSECOND);
}

#[test]
fn the_backlog_for_an_unreachable_endpoint_is_given_up_and_no_other() {
    let entry = |to, class| {
        format!(
            "{{ kind = 'incast', endpoints.count = 1, to = [{to}], class = {class}, arrivals = 'together', \
             messages = 3000, size = '2400B' }}"
        )
    };
    for class in [0, 1] {
        let outcome = cut_off().with(&format!("traffic = [{}, {}]", entry(2, 0), entry(1, class))).run();
        assert_eq!(
            [outcome.count("traffic/0/messages/failed"), outcome.count("messages/delivered")],
            [3000; 2]
        );
        assert_eq!(outcome.rows("messages", ["created_ps"]).len(), 6000);
        assert!(outcome.totals.end.0 < 3200 * MICROSECOND, "{}", outcome.totals.end);
    }
}

#[test]
fn a_backlog_outlasts_an_outage_that_costs_only_a_few_windows() {
    let study = cut_off().fault("kind = 'link-down', at = '0us', repair_at = '1400us', routers = [1, 2]");
    let outcome = study.flow(0, 2, "arrivals = 'together', messages = 1000, size = '1200B'").run();
    assert_eq!(outcome.count("messages/failed"), 30);
}

#[test]
fn with_few_retries_a_sender_goes_on_while_answers_come_however_late() {
    let hasty =
        cut_off().with("transport = { retransmit_after = '200ns', max_retries = 0, window = '1200B' }");
    let flow = |to| hasty.flow(0, to, "arrivals = 'together', messages = 10, size = '120kB'").check();
    assert!(flow(1).delivered_everything());
    let unanswered = flow(2);
    assert!(unanswered.count("messages/failed") == 10 && unanswered.count("packets/sent") == 32);
    assert_eq!(unanswered.rows("messages", ["created_ps"]).len(), 10);
}

#[test]
fn a_flood_that_loses_nothing_is_delivered_although_its_queues_outlast_all_retries() {
    let flood =
        "kind = 'incast', endpoints.first = 1, to = [0], arrivals = 'together', messages = 1, size = '60kB'";
    for nic in ["", PLANES] {
        let outcome = switch(40).with(nic).with("transport.retransmit_after = '10ns'").traffic(flood).run();
        assert!(outcome.count("packets/dropped") == 0 && outcome.delivered_everything(), "{nic}");
    }
}

/// Whether all of a flood arrives whose senders have used up their retries before their first answer comes.
fn is_delivered_before_any_answer(more: &str) -> bool {
    let flood =
        "kind = 'incast', endpoints.first = 1, to = [0], arrivals = 'together', messages = 2, size = '300kB'";
    let design = "topology = { kind = 'mesh', dimensions = [1], endpoints_per_router = 60 }
        links = { bandwidth = '10Mbps', latency = { endpoint = '25ns' } }
        router = { delay = '100ns', buffer = '256KiB' }";
    let outcome = Study::whole(design).with(more).traffic(flood).run();
    assert_eq!(outcome.count("packets/dropped"), 0);
    outcome.delivered_everything()
}

#[test]
fn so_is_a_flood_whose_first_answers_come_after_all_retries() {
    assert!(is_delivered_before_any_answer(""));
}

#[test]
fn so_is_such_a_flood_where_links_might_have_lost_packets() {
    assert!(is_delivered_before_any_answer("links.loss = 1e-15"), "messages failed");
    assert!(is_delivered_before_any_answer(&format!("{PLANES}\nlinks.loss = 1e-15")));
}

/// Forty senders, whose queue takes 4 µs a round. They give a packet up after 511 ns.
fn hasty_flood() -> Study {
    let flood =
        "kind = 'incast', endpoints.first = 1, to = [0], arrivals = 'together', messages = 2, size = '60kB'";
    switch(41).with("transport.retransmit_after = '1ns'").traffic(flood)
}

#[test]
fn so_is_one_that_has_had_no_answer_for_many_windows() {
    for retries in [0, 8] {
        let deep =
            format!("router.buffer = '1MiB'\ntransport = {{ window = '1200B', max_retries = {retries} }}");
        assert!(hasty_flood().with(&deep).run().delivered_everything(), "{retries}");
    }
}

#[test]
fn so_is_one_in_a_design_that_might_have_deadlocked() {
    let ring = "topology = { kind = 'torus', dimensions = [4], endpoints_per_router = 10 }";
    let deep = "router = { buffer = '1MiB', virtual_channels = 1 }\ntransport.window = '1200B'";
    let outcome = hasty_flood().with(ring).with(deep).run();
    assert!(!outcome.deadlocked() && outcome.count("packets/dropped") == 0 && outcome.delivered_everything());
}

#[test]
fn so_is_one_that_loses_a_few_of_its_retries() {
    let outcome = hasty_flood().with("links.loss = 0.02\ntransport.window = '1200B'").run();
    assert!(outcome.count("packets/dropped") > 100 && outcome.delivered_everything());
}

#[test]
fn a_sender_whose_answers_are_all_dropped_gives_up_too() {
    // The two ways between opposite corners differ, and one of these links is on each.
    let outcomes = ["[0, 1]", "[0, 2]"].map(|routers| {
        let study = mesh("[2, 2]").with("transport = { retransmit_after = '1us', window = '12000B' }");
        let study =
            study.fault(&format!("kind = 'link-down', at = '0us', routers = {routers}, silent = true"));
        study.flow(0, 3, "arrivals = 'together', messages = 1, size = '1200kB'").check()
    });
    assert!(outcomes.iter().any(|outcome| outcome.count("packets/delivered") == 10));
    assert!(outcomes.iter().all(|outcome| outcome.totals.end.0 < 520 * MICROSECOND));
}

#[test]
fn one_whose_answers_are_stuck_in_a_deadlock_delivers_its_message_and_then_stops() {
    let ring = mesh("[8]").with("topology = { kind = 'torus', endpoints_per_router = 2 }");
    let jam = "kind = 'shift', by = 3, endpoints.stride = 2, messages = 300, size = '1200B', load = 1";
    let against = "kind = 'incast', endpoints.list = [3], to = [1], start = '100us', arrivals = 'together', \
                   messages = 1, size = '12MB'";
    let study =
        ring.with("router = { buffer = '1250B', virtual_channels = 1 }\ntransport.retransmit_after = '10us'");
    let outcome = study.with(&format!("traffic = [{{ {jam} }}, {{ {against} }}]")).run();
    assert!(outcome.deadlocked() && outcome.count("traffic/1/messages/delivered") == 1);
    // A packet is given up after 5,110 µs.
    assert!(idle_tail(&outcome) < 5200 * MICROSECOND, "{}", idle_tail(&outcome));
}

#[test]
fn what_is_given_up_does_not_depend_on_a_fault_that_is_yet_to_come() {
    let line = "topology = { dimensions = [2], endpoints_per_router = 20 }\nhello = { every = '10us', dead_after = 2 }";
    let deep = "router = { buffer = '1MiB', virtual_channels = 1 }\ntransport.window = '1200B'";
    let study = hasty_flood().with(line).with(deep);
    let later = study.fault("kind = 'link-down', at = '10s', routers = [0, 1]");
    assert_eq!(study.run().json["packets"], later.run().json["packets"]);
}
