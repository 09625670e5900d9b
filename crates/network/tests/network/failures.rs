//! Links and routers that fail, and how routers find out.

use crate::study::*;

const STREAM: &str = "messages = 1000, size = '1200B', load = 0.5";

#[test]
fn every_routing_detours_while_a_path_exists() {
    // Each design stays connected without any two of its links.
    for ((seed, study), hello) in every_design().iter().enumerate().flat_map(|it| [(it, HELLO), (it, "")]) {
        let study = study.with(hello).with(UNRELIABLE).with(&format!("seed = {seed}"));
        let study = study.fault("kind = 'link-down', at = '0us', random = 2");
        let outcome =
            study.traffic("kind = 'uniform', start = '4us', messages = 30, size = '1200B', load = 0.2").run();
        assert!(outcome.delivered_everything(), "{study}");
    }
}

#[test]
fn only_the_packets_of_a_dead_routers_own_endpoints_are_lost() {
    for study in every_design() {
        let study = study.with(HELLO).with(UNRELIABLE).with("output.records = ['messages']");
        let study = study.fault("kind = 'router-down', at = '0us', router = 5");
        let outcome =
            study.traffic("kind = 'uniform', start = '4us', messages = 30, size = '1200B', load = 0.2").run();
        let homes = outcome.rows("endpoints", ["endpoint", "router"]);
        let messages = outcome.rows("messages", ["source", "destination", "delivered_ps"]);
        assert_eq!(messages.len() as u64, outcome.count("messages/sent"));
        for [source, destination, delivered] in messages {
            let cut_off = [source, destination].iter().any(|&end| homes[end as usize][1] == 5);
            assert_eq!(delivered == u64::MAX, cut_off, "{source} to {destination} in\n{study}");
        }
    }
}

#[test]
fn a_link_loses_packets_until_its_greetings_are_missed() {
    let study = mesh("[2, 2]")
        .with(UNRELIABLE)
        .with("hello = { every = '10us', dead_after = 3 }\noutput.sample_every = '1us'");
    let outcome = study.fault("kind = 'link-down', at = '45us', routers = [0, 1]").flow(0, 1, STREAM).run();
    let lossy: Vec<_> = outcome
        .rows("time_series", ["time_ps", "packets_dropped"])
        .into_iter()
        .filter(|row| row[1] > 0)
        .collect();
    // The greetings of 50, 60 and 70 µs are lost, which the timer of 80 µs finds.
    assert_eq!([lossy[0][0], lossy[lossy.len() - 1][0]], [45_000_000, 79_000_000]);
    assert_eq!(outcome.count("packet_latency_ps/max"), 1000 * (20 + 3 * 50 + 4 * 30) + PACKET_PS);
}

/// A flow across a link that is down from 45 to 95 µs, on each kind of fabric. It goes round a ring, or by a spine.
fn flows_across_an_outage(fault: &str) -> [Study; 4] {
    let fault = format!("kind = 'link-down', at = '45us', repair_at = '95us', {fault}");
    let ring = mesh("[2, 2]").fault(&format!("{fault} routers = [0, 1]")).flow(0, 1, STREAM);
    let tree = Study::new("topology = { kind = 'clos', children = [1, 3], parents = [1, 2] }");
    let tree = tree.fault(&format!("{fault} routers = [1, 3]")).flow(0, 1, STREAM);
    [ethernet(&ring), ethernet(&tree), ring, tree.with("routing.kind = 'spray'")]
}

#[test]
fn routers_go_round_a_link_for_just_as_long_as_it_has_no_signal() {
    for (hello, fault) in [("", ""), ("hello = { every = '10us', dead_after = 9 }", "silent = false,")] {
        for (study, share) in flows_across_an_outage(fault).into_iter().zip([1.0, 0.5, 1.0, 0.5]) {
            let outcome = study.with(hello).check();
            // Only what was already queued is lost. The flow has 250 packets in those 50 µs.
            assert!(outcome.delivered_everything() && outcome.count("packets/dropped") < 5, "{study}");
            assert_near(outcome.real("packets/detoured"), 250.0 * share, 0.25);
        }
    }
}

#[test]
fn without_hellos_a_silent_failure_is_never_noticed() {
    for study in flows_across_an_outage("silent = true,") {
        let outcome = study.run();
        assert!(outcome.count("packets/dropped") > 10 && outcome.count("packets/detoured") == 0, "{study}");
    }
}

#[test]
fn a_greeting_that_was_under_way_does_not_revive_a_link_without_signal() {
    let study = mesh("[2, 2]").with(UNRELIABLE).with(HELLO).with("links.latency.local = '900ns'");
    let faults = "faults = [
        { kind = 'link-down', routers = [0, 2], at = '1us', repair_at = '20us' },
        { kind = 'link-down', routers = [0, 1], at = '40.5us', silent = false },
    ]";
    let flow = study.with(faults).flow(0, 1, &format!("{STREAM}, start = '40.5us'"));
    assert!(flow.run().delivered_everything());
}

#[test]
fn a_fault_that_leaves_the_last_packet_no_path_is_not_said_to_come_too_late() {
    let study = mesh("[2]").with(UNRELIABLE).with("links.latency.endpoint = '1us'");
    let study = study.flow(0, 1, "arrivals = 'together', messages = 1, size = '1B'");
    let outcome = study.fault("kind = 'link-down', routers = [0, 1], at = '500ns'").run();
    assert!(outcome.count("packets/dropped") == 1 && !outcome.warns_of("fault_after_end"));
    // Here it is the acknowledgement, which is on its first link from 2.1 µs on.
    let study = study.with("transport = { kind = 'reliable', max_retries = 0 }");
    let outcome = study.fault("kind = 'link-down', routers = [0, 1], at = '2.6us'").run();
    assert!(outcome.delivered_everything() && !outcome.warns_of("fault_after_end"));
}

#[test]
fn the_search_for_deadlocks_ends_however_often_links_flap() {
    let flaps = (0..60).map(|link| {
        let (ends, at) = ([link, link + 1], 10_000 * link + 1);
        format!("{{ kind = 'link-down', routers = {ends:?}, at = '{at}us', repair_at = '{at}.5us', every = '10us', times = 1000 }}")
    });
    let faults = format!("faults = [{}]", Vec::from_iter(flaps).join(", "));
    let mut ring = mesh("[100]").with("topology.kind = 'torus'").with(&faults);
    ring.build().unwrap();
    assert!(ring.warnings.iter().any(|warning| warning.to_string().contains("may deadlock")));
}

#[test]
fn a_detour_may_go_all_the_way_round() {
    let ring = mesh("[300]")
        .with("topology.kind = 'torus'")
        .with(HELLO)
        .fault("kind = 'link-down', at = '0us', routers = [1, 0]");
    assert_eq!(
        ring.flow(0, 1, "start = '5us', messages = 3, size = '1B', load = 1").run().count("mean_hops"),
        300
    );
}

#[test]
fn a_repaired_link_carries_its_full_load_however_short_or_unnoticed_the_outage() {
    for (hello, repair) in [(HELLO, "30us"), (HELLO, "11us"), (HELLO, "12us"), ("", "30us")] {
        let study = mesh("[2]").with(hello).with(UNRELIABLE).with("router.buffer = '3750B'");
        let study = study
            .fault(&format!("kind = 'link-down', at = '10us', repair_at = '{repair}', routers = [0, 1]"));
        let study = study.with("output.measure = { from = '40us', to = '90us' }");
        let outcome = study.traffic("kind = 'alltoall', size = '1200kB'").check();
        assert!(outcome.count("packets/dropped") > 0);
        assert_near(outcome.real("accepted_load"), 1.0, 0.003);
    }
}

#[test]
fn a_sender_gives_up_on_an_endpoint_that_is_cut_off() {
    for hello in [HELLO, ""] {
        let study =
            mesh("[3]").with(hello).with("transport = { retransmit_after = '10us', max_retries = 3 }");
        let study = study.fault("kind = 'link-down', at = '0us', routers = [1, 2]");
        let outcome = study.flow(0, 2, "messages = 100, size = '2400B', load = 1").run();
        assert_eq!([outcome.count("messages/failed"), outcome.count("packets/retransmitted")], [100, 600]);
        assert!(!outcome.deadlocked());
    }
}

#[test]
fn greetings_that_are_slower_than_their_period_are_not_taken_for_missing() {
    let study = Study::new(DRAGONFLY).with("hello = { every = '100ns', dead_after = 1 }").uniform(20, 0.3);
    assert_eq!(study.run().count("packets/detoured"), 0);
}

#[test]
fn leaving_out_greetings_changes_no_figure_and_no_table() {
    let mut detoured = 0;
    for (nth, study) in every_design().iter().flat_map(|it| [it.clone(), ethernet(it)]).enumerate() {
        // Some outages lose no greeting, some begin with one, and some greetings take longer than their period.
        let (every, at) = ([1000, 100, 30, 777, 250][nth % 5], [0, 1000, 1001, 2999][nth % 4]);
        let study = study.uniform(12, 0.3).with("output.records = ['messages']").with(&format!(
            "seed = {nth}
             transport.retransmit_after = '12us'
             faults = [
                 {{ kind = 'link-down', random = 2, at = '{at}ns', repair_at = '9us' }},
                 {{ kind = 'link-down', random = 2, at = '2us', repair_at = '2150ns', every = '3us', times = 3 }},
                 {{ kind = 'link-down', random = 1, at = '4us', repair_at = '7us', silent = false }},
             ]"
        ));
        let [some, all] = [false, true].map(|all| {
            study
                .with(&format!(
                    "hello = {{ every = '{every}ns', dead_after = {}, send_all = {all} }}",
                    1 + nth % 3
                ))
                .run()
        });
        assert_eq!((&some.json, some.totals.real), (&all.json, all.totals.real), "in\n{study}");
        assert!(some.tables().eq(all.tables()), "a table differs in\n{study}");
        assert!(some.totals.maintenance < all.totals.maintenance, "in\n{study}");
        detoured += some.count("packets/detoured");
    }
    assert!(detoured > 0);
}

#[test]
fn a_stale_greeting_gets_the_same_verdict_whether_or_not_the_others_are_sent() {
    for (every, at) in [("1us", "0us"), ("1us", "3us"), ("20ns", "2001ns")] {
        let study = Study::new(DRAGONFLY)
            .uniform(20, 0.3)
            .fault(&format!("kind = 'stale-hello', router = 5, at = '{at}'"));
        let [some, all] = [false, true].map(|all| {
            let hello = format!("hello = {{ every = '{every}', dead_after = 2, send_all = {all} }}");
            let diagnostic = study.with(&hello).try_run().unwrap_err();
            (diagnostic.lp, diagnostic.event, diagnostic.reason)
        });
        assert_eq!(some, all);
    }
}

#[test]
fn greetings_alone_do_not_keep_a_run_going() {
    let outcome = Study::new(DRAGONFLY).with(HELLO).fault("kind = 'link-down', at = '1us', random = 3").run();
    assert_eq!((outcome.totals.events(), outcome.real("accepted_load")), (0, 0.0));
}

#[test]
fn every_design_passes_the_check_mode_while_it_fails() {
    let faults = "faults = [
        { kind = 'link-down', at = '1us', random = 3, repair_at = '9us' },
        { kind = 'router-down', at = '2us', router = 1, repair_at = '6us' },
    ]";
    for (study, queueing) in every_design().iter().zip(["voq", "fifo"].iter().cycle()) {
        let study =
            study.with(HELLO).with(faults).with("links.loss = 0.01\ntransport.retransmit_after = '5us'");
        let study = study
            .with(&format!("router = {{ buffer = '2500B', queueing = '{queueing}' }}"))
            .uniform(12, 0.15);
        assert_eq!(study.check(), study.run());
    }
}

#[test]
fn faults_that_overlap_make_one_outage() {
    let fault = |from, to| {
        format!("{{ kind = 'link-down', routers = [0, 1], at = '{from}us', repair_at = '{to}us' }}")
    };
    let faults = [fault(3, 8), fault(1, 5), fault(4, 6), fault(10, 11)].join(", ");
    let outcome = mesh("[2]").uniform(200, 0.5).with(&format!("faults = [{faults}]")).run();
    let rows = outcome.rows("outages", ["router", "down_ps", "up_ps"]);
    assert_eq!(rows[..2], [[0, 1_000_000, 8_000_000], [0, 10_000_000, 11_000_000]]);
    assert_eq!(rows.len(), 4);
}
