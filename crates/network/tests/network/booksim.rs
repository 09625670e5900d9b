//! Agreement with BookSim 2. `scripts/compare-booksim` compares whole curves.

use crate::study::*;

/// How long endpoints go on sending: past the end of the scenarios' measuring window. A packet takes a cycle.
const CYCLES: f64 = 11_000.0;

/// BookSim's mean latency in cycles at about half of saturation, and its accepted load when full.
fn agrees(study: &Study, (load, latency): (f64, f64), saturation: f64) {
    let at = |load: f64| {
        let messages = (load * CYCLES) as u32;
        study
            .traffic(&format!("kind = 'uniform', size = '125B', messages = {messages}, load = {load:?}"))
            .run()
    };
    assert_near(at(load).real("packet_latency_ps/mean"), 1000.0 * latency, 0.05);
    assert_near(at(1.0).real("accepted_load"), saturation, 0.1);
}

#[test]
fn a_switch_agrees() {
    agrees(&Study::whole(include_str!("../../../../scenarios/booksim/switch16.toml")), (0.3, 5.31), 0.60);
}

#[test]
fn a_mesh_agrees() {
    agrees(&Study::whole(include_str!("../../../../scenarios/booksim/mesh8x8.toml")), (0.2, 21.6), 0.40);
}

#[test]
fn a_torus_agrees() {
    agrees(&Study::whole(include_str!("../../../../scenarios/booksim/torus8x8.toml")), (0.3, 17.9), 0.68);
}

fn fat_tree() -> Study {
    let study = Study::whole(include_str!("../../../../scenarios/booksim/fattree64.toml"));
    study.file(include_str!("../../../../scenarios/booksim/fattree64.csv"))
}

#[test]
fn a_fat_tree_agrees() {
    agrees(&fat_tree(), (0.3, 16.1), 0.65);
}

/// With more channels it would agree too, but be another network.
#[test]
fn the_fat_tree_has_one_buffer_at_each_port_as_booksims_does() {
    let outcome = fat_tree().traffic("kind = 'uniform', size = '125B', messages = 1, load = 0.1").run();
    assert_eq!(outcome.count("inventory/buffer_bytes_per_router"), 8 * 4000);
}

#[test]
fn a_dragonfly_agrees() {
    agrees(&Study::whole(include_str!("../../../../scenarios/booksim/dragonfly72.toml")), (0.3, 113.4), 0.70);
}
