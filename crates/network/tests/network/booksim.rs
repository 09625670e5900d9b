//! Agreement with BookSim 2. `scripts/compare-booksim` compares whole curves.

use crate::study::*;

/// How long endpoints go on sending: past the end of the scenarios' measuring window. A flit takes a cycle.
const CYCLES: f64 = 11_000.0;

/// BookSim's mean latency in cycles at about half of saturation, and its accepted load when full.
fn agrees(study: &Study, at_half: (f64, f64), saturation: f64) {
    agrees_in_flits(study, (1, 0.05), at_half, saturation);
}

/// The same for packets of so many `flits`, with a `tolerance` for the latency.
fn agrees_in_flits(
    study: &Study,
    (flits, tolerance): (u32, f64),
    (load, latency): (f64, f64),
    saturation: f64,
) {
    let at = |load: f64| {
        let (messages, size) = ((load * CYCLES) as u32 / flits, 125 * flits);
        study
            .traffic(&format!("kind = 'uniform', size = '{size}B', messages = {messages}, load = {load:?}"))
            .run()
    };
    assert_near(at(load).real("packet_latency_ps/mean"), 1000.0 * latency, tolerance);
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

#[test]
fn wormhole_switching_agrees() {
    let mesh = Study::whole(include_str!("../../../../scenarios/booksim/mesh8x8.toml"));
    let torus = Study::whole(include_str!("../../../../scenarios/booksim/torus8x8.toml"));
    for (study, [channels, buffer_flits, packet_flits], (load, latency), saturation) in [
        (&mesh, [1, 4, 8], (0.08, 31.6), 0.20),
        (&mesh, [4, 4, 8], (0.18, 35.6), 0.366),
        (&torus, [2, 8, 16], (0.2, 40.2), 0.378),
    ] {
        let [buffer, packet] = [buffer_flits, packet_flits].map(|flits| format!("'{}B'", 125 * flits));
        let study = study.with(&format!(
            "router = {{ flit = '125B', buffer = {buffer}, virtual_channels = {channels} }}\ntransport.mtu = {packet}"
        ));
        agrees_in_flits(&study, (packet_flits, 0.1), (load, latency), saturation);
    }
}
