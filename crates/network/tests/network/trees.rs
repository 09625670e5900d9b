//! Clos networks and Dragonfly+. `every_design` has both, for their paths, detours and freedom from deadlock.

use warpsim_model::FromScenario;

use crate::study::*;

fn clos(keys: &str) -> Study {
    Study::new(&format!("topology = {{ kind = 'clos', {keys} }}"))
}

#[test]
fn a_clos_with_the_numbers_of_a_fat_tree_is_that_fat_tree() {
    for (fat_tree, keys) in [
        ("radix = 6, tiers = 3", "children = [3, 3, 6], parents = [1, 3, 3]"),
        ("radix = 8, tiers = 2, oversubscription = 1.5", "children = [6, 8], parents = [1, 4]"),
    ] {
        let fat_tree = Study::new(&format!("topology = {{ kind = 'fat-tree', {fat_tree} }}"));
        let [theirs, ours] =
            [fat_tree, clos(keys)].map(|study| study.with("routing.kind = 'adaptive'").uniform(50, 0.9));
        assert_eq!(ours.run(), theirs.run());
        let inventory = |mut study: Study| study.build().unwrap().inventory();
        assert_eq!(inventory(ours), inventory(theirs));
    }
}

#[test]
fn a_tapered_clos_has_the_parts_that_its_tiers_add_up_to() {
    let inventory =
        clos("children = [16, 192, 8], parents = [1, 16, 28]").build().unwrap().inventory().unwrap();
    assert_eq!(inventory["routers"], 8 * 192 + 8 * 16 + 16 * 28);
    assert_eq!(inventory["max_radix"], 192 + 28);
    let links = ["endpoint", "local", "global"].map(|tier| inventory["links"][tier].as_u64().unwrap());
    assert_eq!(links, [24_576, 24_576, 8 * 16 * 28]);
    assert_eq!(inventory["bisection_bandwidth_bps"], 4 * 16 * 28 * 100_000_000_000u64);
}

#[test]
fn parallel_cables_multiply_what_a_tier_carries() {
    let accepted = |cables| {
        let study =
            clos(&format!("children = [8, 4], parents = [1, 2], links = [1, {cables}]")).with(UNRELIABLE);
        let study = study.with("routing.kind = 'adaptive'\noutput.measure = { from = '20us', to = '60us' }");
        study
            .traffic("kind = 'shift', by = 8, messages = 800, size = '1200B', load = 1")
            .run()
            .real("accepted_load")
    };
    assert_near(accepted(1), 0.25, 0.03);
    assert_near(accepted(3), 0.75, 0.03);
}

#[test]
fn a_clos_that_cannot_be_is_refused_by_key() {
    for (keys, key) in [
        ("children = [], parents = []", "children"),
        ("children = [4, 0], parents = [1, 2]", "children"),
        ("children = [70000], parents = [1]", "children"),
        ("children = [4000, 4000, 4000], parents = [1, 2, 2]", "children"),
        ("children = [4, 4], parents = [1]", "parents"),
        ("children = [4, 4], parents = [2, 2]", "parents"),
        ("children = [4, 4], parents = [1, 70000]", "parents"),
        ("children = [4, 4], parents = [1, 2], links = [2, 2]", "links"),
        ("children = [4, 4], parents = [1, 2], links = [1, 70000]", "links"),
    ] {
        assert_eq!(clos(keys).build().err().unwrap().key, format!("topology.{key}"), "{keys}");
    }
}

#[test]
fn ugal_spreads_next_group_traffic_over_all_the_global_links_of_a_dragonfly_plus() {
    let study = Study::new(
        "topology = { kind = 'dragonfly-plus', groups = 17, leaves_per_group = 4, endpoints_per_router = 4, \
         global_links_per_router = 4 }",
    );
    let study = study.with(UNRELIABLE).with("output.measure = { from = '40us', to = '80us' }");
    let study = study.traffic("kind = 'shift', by = 16, messages = 300, size = '1200B', load = 0.25");
    assert_near(study.run().real("accepted_load"), 1.0 / 16.0, 0.02);
    assert_near(study.with("routing.kind = 'ugal'").run().real("accepted_load"), 0.25, 0.1);
}
