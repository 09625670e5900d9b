//! A port books its link ahead. A partial result must leave out what lies past its time.

use warpsim_report::Table;

use crate::desk::Desk;

/// By 20 µs, the receiver's link is booked until well after it fails.
fn stopped_incast() -> Desk {
    let desk = Desk::new();
    desk.run(
        "--sequential --out out --until 20us --set router.buffer=512KiB --set transport.kind=none \
         --set traffic=[{kind='incast',to=[0],arrivals='together',messages=1,size='1MiB'}] \
         --set faults=[{kind='link-down',endpoint=0,at='30us'}]",
    );
    desk
}

#[test]
fn no_link_has_carried_more_than_it_can_by_then() {
    let links = Table::open(&stopped_incast().path("out/tables"), "links").unwrap();
    let most = links.numbers(["wire_bytes"]).unwrap().into_iter().flatten().fold(0.0, f64::max);
    assert!((200_000.0..=250_000.0).contains(&most), "{most}");
}

// Expected to fail: a packet counts as dropped when it is booked into a later outage.
#[test]
#[should_panic(expected = "no link has been down yet")]
fn no_packet_is_dropped_before_its_link_fails() {
    let partial = stopped_incast().json("out/partial.json");
    assert_eq!(partial["network"]["packets"]["dropped"], 0, "no link has been down yet");
}
