//! The classes of virtual channel that designs need, and the verdicts from their graphs of channel dependencies.

use serde_json::Value;
use warpsim_model::{FromScenario, Summary};

use crate::study::*;

const PFC: &str =
    "router = { kind = 'ethernet', shared_buffer = '1MiB', pfc = true, ecn = true }\ntransport.kind = 'roce'";
const FAT_TREE: &str = "topology = { kind = 'fat-tree', radix = 4, tiers = 2 }";

/// What `check` says. A run must be warned just if that is not `true`.
fn verdicts(study: &Study) -> Summary {
    let mut study = study.uniform(1, 0.1);
    let verdicts = study.build().unwrap().verdicts();
    let is_warned = study.warnings.iter().any(|warning| warning.problem.contains("may deadlock"));
    assert_eq!(is_warned, verdicts.json["deadlock_free"] != true, "{}\n{study}", verdicts.text);
    verdicts
}

fn is_free(study: &Study) -> Value {
    verdicts(study).json["deadlock_free"].take()
}

fn with_channels(study: &Study, channels: u32) -> Study {
    study.with(&format!("router.virtual_channels = {channels}"))
}

fn needed(study: &Study) -> u32 {
    let description = study.uniform(1, 0.1).build().unwrap().describe();
    description[1].rsplit_once("needed: ").unwrap().1.parse().unwrap()
}

#[track_caller]
fn assert_proved_by_its_graph(study: &Study) {
    assert_eq!(verdicts(study).text, "free of deadlock: its channel dependencies have no cycle", "{study}");
}

/// So many channels are needed by every account: they leave no cycle, and one fewer does.
#[track_caller]
fn assert_needs(study: &Study, channels: u32) {
    assert_eq!(needed(study), channels, "{study}");
    assert_proved_by_its_graph(&with_channels(study, channels));
    assert!(channels == 1 || is_free(&with_channels(study, channels - 1)) == false, "{study}");
}

fn dragonfly(groups: u32, size: u32, globals: u32) -> Study {
    Study::new(DRAGONFLY).with(&format!(
        "topology = {{ groups = {groups}, routers_per_group = {size}, global_links_per_router = {globals} }}"
    ))
}

fn lattice(kind: &str, dimensions: &str, rule: &str) -> Study {
    mesh(dimensions).with(&format!("topology.kind = '{kind}'\nrouting.kind = '{rule}'"))
}

fn graph(links: impl Iterator<Item = (u32, u32)>) -> Study {
    let wiring = String::from_iter(links.map(|(a, b)| format!("{a},{b}\n")));
    Study::new("topology = { kind = 'graph', file = 'wiring' }").file(&wiring)
}

fn down(links: &[[u32; 2]]) -> String {
    let faults =
        links.iter().map(|link| format!("{{ kind = 'link-down', at = '1us', routers = {link:?} }},"));
    format!("{HELLO}\nfaults = [{}]", String::from_iter(faults))
}

#[test]
fn the_default_channels_of_every_design_leave_no_cycle() {
    for study in every_design() {
        for variant in ["", "topology.planes = 2", "links.slow = [{ router = 1, factor = 0.5 }]"] {
            assert_proved_by_its_graph(&study.with(variant));
        }
        assert_proved_by_its_graph(&with_channels(&study, 2 * needed(&study)));
        assert_proved_by_its_graph(&study.with(HELLO).fault("kind = 'link-down', at = '1us', random = 5"));
    }
}

#[test]
fn a_dragonfly_needs_three_channels_by_way_of_a_group_and_four_by_way_of_a_router() {
    // From one link between two groups to several for each router.
    for study in [dragonfly(9, 4, 2), dragonfly(6, 5, 2), dragonfly(5, 7, 2), dragonfly(4, 5, 2)] {
        assert_needs(&study, 2);
        for rule in ["valiant", "ugal"] {
            assert_needs(&study.with(&format!("routing = {{ kind = '{rule}', via = 'group' }}")), 3);
            assert_needs(&study.with(&format!("routing = {{ kind = '{rule}', via = 'router' }}")), 4);
        }
    }
    for study in
        [dragonfly(4, 5, 3), dragonfly(3, 3, 5), dragonfly(2, 4, 1), dragonfly(5, 1, 4), dragonfly(1, 4, 1)]
    {
        assert_proved_by_its_graph(&study.with("routing = { kind = 'ugal', via = 'group' }"));
    }
}

#[test]
fn ugal_by_way_of_a_group_does_not_deadlock_on_three_channels() {
    for (study, by) in [(dragonfly(9, 8, 4), 32), (dragonfly(9, 4, 2), 16)] {
        let study =
            with_channels(&study, 3).with("topology.endpoints_per_router = 4\nrouter.buffer = '1250B'");
        let shift = format!("kind = 'shift', by = {by}, size = '1200B', load = 1.0, messages = 300");
        let outcome = study.with("routing = { kind = 'ugal', via = 'group' }").traffic(&shift).run();
        assert!(outcome.delivered_everything() && outcome.count("packets/indirect") > 0, "{study}");
    }
}

#[test]
fn paths_that_cannot_wait_round_a_ring_need_one_channel() {
    assert_needs(&dragonfly(5, 1, 4), 1);
    assert_needs(&lattice("torus", "[3, 3, 2]", "minimal"), 1);
    assert_needs(&lattice("torus", "[3, 4]", "minimal"), 2);
    assert_needs(&graph((0..6).flat_map(|a| (0..a).map(move |b| (a, b)))), 1);
}

#[test]
fn any_order_of_dimensions_needs_a_channel_for_each_two_links_and_one_more() {
    for (kind, dimensions, channels) in [
        ("hyperx", "[3, 4]", 2),
        ("hyperx", "[3, 2, 4]", 2),
        ("hyperx", "[3, 3, 3, 3]", 3),
        ("mesh", "[2, 2, 2, 2]", 3),
        ("torus", "[4, 4]", 3),
        ("torus", "[3, 3, 3]", 2),
    ] {
        assert_needs(&lattice(kind, dimensions, "adaptive"), channels);
    }
}

#[test]
fn a_graph_of_diameter_two_or_three_needs_two_channels() {
    let petersen = (0..5).flat_map(|a| [(a, (a + 1) % 5), (a, a + 5), (a + 5, (a + 2) % 5 + 5)]);
    assert_needs(&graph(petersen), 2);
    let cube = (0..8).flat_map(|a| [1, 2, 4].map(|bit| (a, a ^ bit))).filter(|(a, b)| a < b);
    assert_needs(&graph(cube), 2);
    // The rook's moves on a board of 60 × 60 are too many to search from each square.
    let (side, squares) = (60, 0..3600);
    let moves = squares.flat_map(|a| (a + 1..3600).map(move |b| (a, b)));
    assert_eq!(needed(&graph(moves.filter(|(a, b)| a / side == b / side || a % side == b % side))), 2);
}

#[test]
fn a_long_ring_that_is_given_as_a_graph_needs_two_channels() {
    assert_needs(&graph((0..40).map(|a| (7 * a % 40, 7 * (a + 1) % 40))), 2);
}

#[test]
fn the_cycle_of_a_ring_with_one_channel_goes_once_round_it() {
    let cycle =
        verdicts(&with_channels(&lattice("torus", "[6]", "minimal"), 1)).json["dependency_cycle"].take();
    let expected = (0..6).map(|step| {
        format!("router {}, channel 0 of port 0 (from router {})", (6 - step) % 6, (7 - step) % 6)
    });
    assert_eq!(cycle, Value::from_iter(expected));
}

#[test]
fn pfc_is_free_of_deadlock_just_where_its_paths_have_no_cycle() {
    for (study, expected) in [
        (Study::new(FAT_TREE), true),
        (lattice("mesh", "[4, 4]", "minimal"), true),
        (lattice("hyperx", "[4, 4]", "minimal"), true),
        (lattice("hyperx", "[4, 4]", "valiant"), false),
        (lattice("mesh", "[4, 4]", "spray"), false),
        (lattice("torus", "[5]", "minimal"), false),
        (Study::new(DRAGONFLY), false),
    ] {
        assert_eq!(is_free(&study.with(PFC)), expected, "{study}");
        assert_eq!(is_free(&study.with(PFC).with("router.pfc = false")), true, "{study}");
    }
}

/// Leaves 0 to 3 are joined by spines 4 and 5. A packet that finds its way down dead bounces off another leaf.
#[test]
fn under_pfc_two_failed_links_of_a_fat_tree_can_close_a_cycle_and_one_cannot() {
    let study = Study::new(FAT_TREE).with(PFC);
    assert_eq!(is_free(&study.with(&down(&[[0, 4]]))), true);
    assert_eq!(is_free(&study.with(&down(&[[0, 4], [1, 4]]))), true);
    assert_eq!(is_free(&study.with(&down(&[[0, 4], [1, 5]]))), false);
}

/// A packet that has bounced off a leaf may go back to the spine that it came from, once that spine's link is up again.
#[test]
fn under_pfc_one_repaired_link_can_close_a_cycle_and_the_advice_says_so() {
    let repaired = Study::new(FAT_TREE)
        .with(PFC)
        .fault("kind = 'link-down', routers = [0, 4], at = '5us', repair_at = '50us', silent = true");
    assert_eq!(is_free(&repaired), true);
    let mut noticed = repaired.with(HELLO);
    assert_eq!(verdicts(&noticed).json["dependency_cycle"].as_array().unwrap().len(), 2);
    noticed.build().unwrap();
    assert!(noticed.warnings.iter().any(|warning| warning.to_string().contains("without `repair_at`")));
}

#[test]
fn detours_are_judged_by_the_channels_that_they_take() {
    let study = Study::new(FAT_TREE).with(&down(&[[0, 4], [1, 5]]));
    assert_eq!([1, 4].map(|channels| is_free(&with_channels(&study, channels))), [false, true]);
    let one_link = Study::new(FAT_TREE).with(&down(&[[0, 4]]));
    assert_eq!(is_free(&with_channels(&one_link, 1)), true);
}

#[test]
fn a_design_too_large_for_its_graph_is_judged_by_its_classes_or_by_the_first_cycle() {
    let study = dragonfly(460, 32, 16).with("routing.kind = 'ugal'");
    let failing = study.with(HELLO).fault("kind = 'link-down', at = '40us', random = 20");
    assert_eq!([is_free(&failing), is_free(&with_channels(&failing, 7))], [true, true]);
    assert_eq!(is_free(&with_channels(&study, 2)), false);
    assert_eq!(is_free(&with_channels(&failing, 5)), Value::Null);
}

#[test]
fn progressive_routing_needs_one_channel_more_than_ugal() {
    let study = dragonfly(9, 4, 2).with("routing.kind = 'progressive'");
    assert_needs(&study, 5);
    assert_needs(&study.with("routing.via = 'group'"), 4);
    assert_eq!(is_free(&study.with(PFC)), false);
}

#[test]
fn a_waypoint_doubles_the_channels_of_a_tree_a_torus_and_a_graph() {
    let ring = graph((0..8).map(|router| (router, (router + 1) % 8)));
    for (study, channels) in [(Study::new(FAT_TREE), 2), (lattice("torus", "[6, 5]", "ugal"), 4), (ring, 4)] {
        assert_needs(&study.with("routing.kind = 'valiant'"), channels);
        assert_eq!(is_free(&study.with("routing.kind = 'ugal'").with(PFC)), false);
    }
}

#[test]
fn a_run_has_the_verdict_of_check_however_often_circuits_change() {
    let rings = ["[[0, 1], [1, 2], [2, 3], [3, 4], [4, 0]]", "[[0, 2], [2, 4], [4, 1], [1, 3], [3, 0]]"];
    for (changes, expected) in [(20, true), (80, true), (1000, false)] {
        let circuits = (0..changes).map(|nth| format!("{{ at = '{nth}ms', connect = {} }},", rings[nth % 2]));
        let study = mesh("[5]")
            .with(&format!("topology.kind = 'hyperx'\ncircuits = [{}]", String::from_iter(circuits)));
        assert_eq!(is_free(&study), expected);
        assert_eq!(study.uniform(1, 0.1).run().json["deadlock_free"], expected);
    }
}

/// Its whole graph would take too much memory, but any three of its routers close a cycle.
#[test]
fn a_large_design_with_one_channel_gets_a_verdict() {
    let all_to_all = mesh("[1400]").with("topology.kind = 'hyperx'\nrouting.kind = 'valiant'");
    assert_eq!(is_free(&with_channels(&all_to_all, 1)), false, "there is no verdict");
}

#[test]
fn a_cycle_round_a_long_ring_is_found_in_a_torus_that_is_too_large_to_search_whole() {
    assert_eq!(is_free(&with_channels(&mesh("[200, 200]").with("topology.kind = 'torus'"), 1)), false);
}

/// The tables of its paths would take too long to make.
#[test]
fn a_large_graph_from_a_file_gets_a_verdict() {
    assert_eq!(is_free(&with_channels(&long_ring_from_a_file(), 1)), false, "there is no verdict");
}

/// Expected to fail: only a walk to every destination proves that there is no cycle, and those take too many steps.
#[test]
#[should_panic(expected = "there is no verdict")]
fn a_large_graph_from_a_file_is_proved_free_with_few_channels() {
    assert_eq!(is_free(&with_channels(&long_ring_from_a_file(), 2)), true, "there is no verdict");
}

fn long_ring_from_a_file() -> Study {
    let ring = String::from_iter((0..17_000).map(|router| format!("{router},{}\n", (router + 1) % 17_000)));
    Study::new("topology = { kind = 'graph', file = 'ring', endpoints_per_router = 1 }").file(&ring)
}
