//! A port books its link ahead. A partial result must leave out what lies past its time.

use warpsim_report::Table;

use crate::desk::Desk;

/// By 20 µs, the receiver's link is booked until well after it fails.
fn stopped_incast(until: &str) -> Desk {
    let desk = Desk::new();
    let flags = "--sequential --out out --set router.buffer=512KiB --set transport.kind=none \
         --set traffic=[{kind='incast',to=[0],arrivals='together',messages=1,size='1MiB'}] \
         --set faults=[{kind='link-down',endpoint=0,at='30us'}]";
    desk.run(&format!("{flags} --until {until}"));
    desk
}

#[test]
fn no_link_has_carried_more_than_it_can_by_then() {
    let links = Table::open(&stopped_incast("20us").path("out/tables"), "links").unwrap();
    let most = links.numbers(["wire_bytes"]).unwrap().into_iter().flatten().fold(0.0, f64::max);
    assert!((200_000.0..=250_000.0).contains(&most), "{most}");
}

#[test]
fn no_packet_is_dropped_before_its_link_fails() {
    let desk = stopped_incast("20us");
    let network = &desk.json("out/partial.json")["network"];
    assert_eq!(network["packets"]["dropped"], 0, "no link has been down yet");
    assert_eq!(network["messages"]["failed"], 0);
    assert_eq!(drops_by_interval(&desk), [[0.0, 0.0], [10e6, 0.0]]);
}

#[test]
fn a_dead_link_has_dropped_only_what_it_would_have_carried_by_then() {
    let desk = stopped_incast("35us");
    let dropped = desk.json("out/partial.json")["network"]["packets"]["dropped"].as_f64().unwrap();
    // A packet takes a third of a microsecond.
    assert!((15.0..=16.0).contains(&dropped), "{dropped}");
    assert_eq!(drops_by_interval(&desk).last(), Some(&[30e6, dropped]));
}

fn drops_by_interval(desk: &Desk) -> Vec<[f64; 2]> {
    let series = Table::open(&desk.path("out/tables"), "time_series").unwrap();
    series.numbers(["time_ps", "packets_dropped"]).unwrap()
}

#[test]
fn a_reductions_packet_is_not_sent_before_its_turn() {
    let desk = Desk::new();
    desk.run(
        "--sequential --out out --until 1ns --set router.reduction=true \
         --set traffic=[{kind='allreduce',algorithm='in-network',size='1MiB',endpoints.count=4}]",
    );
    assert_eq!(
        desk.json("out/partial.json")["network"]["packets"]["sent"],
        4,
        "only the first packets have left"
    );
}
