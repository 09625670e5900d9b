//! Optical circuits.

use warpsim_model::FromScenario;

use crate::study::*;

/// Three routers, each wired to the others.
fn triangle() -> Study {
    mesh("[3]").with("topology.kind = 'hyperx'")
}

/// The link from 0 to 1 is lit from 3 to 8 µs, and from 12 on. That from 0 to 2 is always lit.
const TIMETABLE: &str = "circuits = [
    { connect = [[0, 2]] },
    { at = '8us', reconfiguration = '1us', connect = [[0, 2]] },
    { at = '1us', reconfiguration = '2us', connect = [[0, 1], [2, 0]] },
    { at = '10us', reconfiguration = '2us', connect = [[1, 0], [0, 2]] },
]";

#[test]
fn packets_take_a_circuit_exactly_while_it_is_lit_and_else_go_round_it() {
    // Each comes to its first router's output at a whole microsecond.
    for (study, way_in, hop) in [(triangle(), 40, 80_000), (ethernet(&triangle()), 140, 80_000 + PACKET_PS)] {
        let times = String::from_iter((1..=14).map(|nth| format!("{}ns,0,1,1200\n", 1000 * nth - way_in)));
        let study = study.traffic("kind = 'trace', file = 'times.csv'").file(&times).with(TIMETABLE);
        for study in [study.with(HELLO), study] {
            let outcome = study.with("output.records = ['messages']").check();
            let rows = outcome.rows("messages", ["created_ps", "latency_ps", "idle_latency_ps"]);
            let extra = Vec::from_iter(rows.iter().map(|[_, latency, idle]| latency - idle));
            assert_eq!(extra, [1, 1, 0, 0, 0, 0, 0, 1, 1, 1, 1, 0, 0, 0].map(|hops| hops * hop));
            assert_eq!(outcome.count("packets/dropped"), 0);
            let outages = outcome.rows("outages", ["router", "down_ps", "up_ps"]);
            assert_eq!(outages[..2], [[0, 0, 3_000_000], [0, 8_000_000, 12_000_000]]);
            assert_eq!(outages.len(), 4);
        }
    }
}

#[test]
fn a_queue_for_a_link_that_goes_dark_is_lost_unless_it_has_had_time_to_drain() {
    let dropped = |drain| {
        let study = triangle().with(UNRELIABLE).with(&format!(
            "links.slow = [{{ routers = [0, 1], factor = 0.5 }}]
             router.buffer = '25kB'
             circuits = [{{ connect = [[0, 1]] }}, {{ at = '20us', connect = [], drain = '{drain}' }}]"
        ));
        study.flow(0, 1, "messages = 1, size = '360kB', arrivals = 'together'").run().count("packets/dropped")
    };
    // The input holds twenty packets, and one leaves every 200 ns.
    assert_eq!(["0us", "2us", "4us"].map(dropped), [19, 9, 0]);
}

#[test]
fn a_message_with_no_lit_path_arrives_with_its_first_retry_after_there_is_one() {
    let study = mesh("[2]").with("circuits = [{ at = '20us', reconfiguration = '5us', connect = [[0, 1]] }]");
    let study = study.with("transport = { retransmit_after = '10us', backoff = false }");
    let outcome = study.flow(0, 1, "messages = 1, size = '1200B', arrivals = 'together'").check();
    assert_eq!([outcome.count("packets/dropped"), outcome.count("completion_time_ps")], [3, 30_230_000]);
}

#[test]
fn lighting_a_link_that_has_failed_does_not_bring_it_back() {
    let study = triangle().with(TIMETABLE).with(HELLO).with(UNRELIABLE);
    let study = study.fault("kind = 'link-down', routers = [0, 1], at = '0us'");
    let outcome = study.flow(0, 1, "messages = 100, size = '1200B', load = 0.5").run();
    assert_eq!(outcome.count("packets/detoured"), 100);
}

#[test]
fn the_verdict_on_deadlock_knows_the_detours_round_dark_links() {
    // Six routers that are all wired to each other, of which only a ring is lit at first.
    let chords = Vec::from_iter((0..6).flat_map(|router| [2, 3].map(|step| [router, (router + step) % 6])));
    let whole = mesh("[6]").with("topology = { kind = 'hyperx', endpoints_per_router = 2 }").with(UNRELIABLE);
    let whole = whole.with("router.buffer = '1250B'").uniform(500, 1.0);
    let ring = whole.with(&format!("circuits = [{{ at = '10ms', connect = {chords:?} }}]"));
    let verdict = |study: &Study, channels| {
        let outcome = study.with(&format!("router.virtual_channels = {channels}")).run();
        (outcome.json["deadlock_free"].as_bool(), outcome.deadlocked())
    };
    assert_eq!(verdict(&whole, 1), (Some(true), false));
    assert_eq!(verdict(&ring, 2), (Some(false), true));
    assert_eq!(verdict(&ring, 4), (Some(true), false));

    // The cycle is on the detours' channel, in each of three priority classes.
    let streams = [2, 5, 7].map(|class| {
        format!("{{ kind = 'uniform', size = '1B', messages = 1, load = 0.1, class = {class} }}")
    });
    let mut classes = ring.with(&format!("router.virtual_channels = 2\ntraffic = [{}]", streams.join(", ")));
    let text = classes.build().unwrap().verdicts().text;
    assert!(text.contains("class 2, channel 1 of"), "{text}");
}

#[test]
fn circuits_that_overlap_or_name_no_link_are_refused() {
    for (entry, key) in [
        ("at = '1us', connect = []", "at"),
        ("at = '3us', connect = [[0, 1], [0, 2]]", "connect.1"),
        ("at = '3us', connect = [[0, 7]]", "connect.0"),
        ("at = '3us', connect = [[0, 1, 2]]", "connect.0"),
    ] {
        let circuits =
            format!("circuits = [{{ reconfiguration = '2us', connect = [[0, 1]] }}, {{ {entry} }}]");
        assert_eq!(mesh("[3]").with(&circuits).build().err().expect(entry).key, format!("circuits.1.{key}"));
    }
}

#[test]
fn a_reduction_keeps_to_links_that_stay_lit() {
    const RING: &str = "[[0, 1], [1, 2], [2, 3], [3, 4], [4, 5], [5, 0]]";
    const OTHERS: &str = "[[0, 2], [2, 4], [4, 0], [1, 3], [3, 5], [5, 1], [0, 3], [1, 4], [2, 5]]";
    let both = format!("{}, {}", &RING[..RING.len() - 1], &OTHERS[1..]);
    let study = |circuits: &[(&str, &str)], start: &str| {
        let circuits = circuits.iter().map(|(at, links)| format!("{{ at = '{at}', connect = {links} }}"));
        Study::new("topology = { kind = 'hyperx', dimensions = [6], endpoints_per_router = 2 }")
            .with(&format!("router.reduction = true\ncircuits = [{}]", Vec::from_iter(circuits).join(", ")))
            .traffic(&format!(
                "kind = 'allreduce', algorithm = 'in-network', size = '120kB', start = '{start}'"
            ))
    };
    for (circuits, start) in [
        (&[("0us", RING), ("2s", OTHERS)][..], "0us"),
        (&[("0us", OTHERS), ("50us", RING)], "60us"),
        (&[("0us", &both), ("5us", RING), ("2s", OTHERS)], "0us"),
    ] {
        let outcome = study(circuits, start).run();
        assert!(outcome.delivered_everything() && outcome.count("reduction/lost") == 0, "{}", outcome.text);
        assert!(outcome.count("completion_time_ps") < 100_000_000, "{}", outcome.text);
    }
    let moved = study(&[("0us", RING), ("5us", OTHERS)], "0us").run();
    assert!(moved.json["outcome"] == "unfinished" && moved.warns_of("gave_up"), "{}", moved.text);
}

#[test]
fn circuits_may_move_while_a_job_computes_after_its_last_reduction() {
    let outcome = Study::new("topology = { kind = 'hyperx', dimensions = [3], endpoints_per_router = 2 }")
        .with("circuits = [{ connect = [[0, 1], [0, 2]] }, { at = '500us', connect = [[0, 1], [1, 2]] }]")
        .with("router.reduction = true")
        .traffic("kind = 'allreduce', algorithm = 'in-network', size = '64KiB', compute = '1ms'")
        .run();
    assert_eq!(outcome.json["outcome"], "completed");
}

#[test]
fn circuits_that_change_long_after_the_traffic_leave_a_reduction_its_direct_links() {
    let all = Vec::from_iter((0..8).flat_map(|one| (one + 1..8).map(move |other| [one, other])));
    let ring = Vec::from_iter((0..8).map(|one| [one, (one + 1) % 8]));
    let time = |later: &[[u32; 2]]| {
        Study::new("topology = { kind = 'hyperx', dimensions = [8], endpoints_per_router = 2 }")
            .with(&format!("circuits = [{{ connect = {all:?} }}, {{ at = '1s', connect = {later:?} }}]"))
            .with("router.reduction = true")
            .traffic("kind = 'allreduce', algorithm = 'in-network', size = '8B', iterations = 10")
            .run()
            .count("completion_time_ps")
    };
    assert_eq!(time(&ring), time(&all));
}
