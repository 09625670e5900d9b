//! Wormhole switching, against arithmetic. `booksim.rs` compares it with BookSim.

use crate::study::*;

/// A flit takes 1 ns, a packet has eight, and a credit is back after five.
const CHIP: &str = "
    links = { bandwidth = '128Gbps', latency = { endpoint = '1ns', local = '1ns' } }
    router = { delay = '2ns', buffer = '80B' }
    transport = { kind = 'none', mtu = '128B', header = '0B' }
    output.records = ['messages']
";
const TRANSFER: &str = "messages = 1, size = '128kB', arrivals = 'together'";

fn replay(study: &Study, messages: &str) -> Vec<[u64; 2]> {
    let outcome = study.traffic("kind = 'trace', file = 'messages.csv'").file(messages).check();
    outcome.rows("messages", ["source", "delivered_ps"])
}

#[test]
fn a_lone_packet_takes_its_hops_and_its_flits_if_buffers_cover_the_credit_loop() {
    for (size, on_wire) in [(128, 8000), (20, 1250), (1, 63)] {
        let lone = format!("messages = 1, size = '{size}B', arrivals = 'together'");
        let times = mesh("[4]")
            .with(CHIP)
            .flow(0, 3, &lone)
            .check()
            .rows("messages", ["latency_ps", "idle_latency_ps"]);
        assert_eq!(times, [[5000 + 4 * 2000 + on_wire; 2]]);
    }
}

#[test]
fn a_channel_carries_one_buffer_of_flits_in_each_credit_loop() {
    for flits in 1..=6 {
        let study = mesh("[3]").with(CHIP).with(&format!("router.buffer = '{}B'", 16 * flits + 15));
        let outcome = study.with("output.records = ['buffers']").flow(0, 2, TRANSFER).run();
        assert_near(outcome.real("completion_time_ps"), 8e6 * 5.0 / flits.min(5) as f64, 0.002);
        assert_eq!(outcome.warns_of("buffer_limited"), flits < 5);
        // Each flit stays for the router's delay and its own time.
        assert_eq!(outcome.rows("buffers", ["peak_bytes"]), [[16 * flits.min(3)]; 3]);
    }
}

#[test]
fn a_slow_link_delays_the_next_by_a_flit_and_not_by_a_packet() {
    let study = mesh("[2]").with(CHIP).with("links.bandwidth = { endpoint = '32Gbps', local = '128Gbps' }");
    assert_eq!(replay(&study, "0,0,1,128"), [[0, 3000 + 2 * 2000 + (4000 - 1000) + 8 * 4000]]);
}

#[test]
fn a_blocked_packet_holds_the_links_behind_it_unless_there_is_another_channel() {
    // A packet of 100 flits has the link to endpoint 4. Endpoint 0's waits for that, across the link that endpoint 1's needs.
    let study = mesh("[3]").with(CHIP).with("topology.endpoints_per_router = 2\ntransport.mtu = '1600B'");
    let messages = "0ns,5,4,1600\n0ns,0,4,1600\n20ns,1,2,16";
    let [[_, blocked], [_, bystander], [_, first]] = replay(&study, messages)[..] else { panic!() };
    assert_eq!([first, blocked], [104_000, 204_000]);
    assert!((190_000..blocked).contains(&bystander), "{bystander}");
    let [_, bystander] = replay(&study.with("router.virtual_channels = 2"), messages)[1];
    assert!((28_000..=30_000).contains(&bystander), "{bystander}");
}

#[test]
fn packets_on_two_channels_share_a_link_flit_by_flit_unless_one_has_priority() {
    let study = switch(3).with(CHIP).with("router.virtual_channels = 2");
    let mut ends = Vec::from_iter(replay(&study, "0,0,2,128\n0,1,2,128").iter().map(|message| message[1]));
    ends.sort();
    // The winner has sent a flit and taken its next turn before the other head is seen.
    assert_eq!(ends, [4000 + 14_000, 4000 + 16_000]);
    let entry = |source, start| {
        format!(
            "{{ kind = 'incast', endpoints = {{ list = [{source}] }}, to = [2], messages = 1, size = '128B', \
             arrivals = 'together', class = {source}, start = '{start}' }}"
        )
    };
    let outcome =
        switch(3).with(CHIP).with(&format!("traffic = [{}, {}]", entry(0, "0ns"), entry(1, "2.5ns"))).check();
    assert_eq!(
        outcome.rows("messages", ["source", "delivered_ps"]),
        [[0, 4000 + 16_000], [1, 4000 + 3000 + 8000]]
    );
}

#[test]
fn a_flow_is_not_starved_by_others_that_fill_its_input_and_its_output_out_of_step() {
    let study = mesh("[2]").with(CHIP).with("topology.endpoints_per_router = 3\nrouter.virtual_channels = 2");
    let ends =
        replay(&study.with("transport.mtu = '128kB'"), "0ps,0,3,128000\n500ps,5,4,128000\n100ns,1,4,16");
    assert!(ends[1][1] < 130_000, "{ends:?}");
}

#[test]
fn no_design_deadlocks_with_its_default_channels_and_a_ring_without_them_does() {
    let jam = |study: Study| {
        study.with(UNRELIABLE).with("router = { buffer = '250B', flit = '250B' }").uniform(30, 1.0)
    };
    for design in every_design() {
        let outcome = jam(design.clone()).run();
        assert!(outcome.delivered_everything() && outcome.json["deadlock_free"] == true, "{design}");
    }
    let ring =
        jam(mesh("[8]").with("topology.kind = 'torus'\nrouter.virtual_channels = 1")).uniform(300, 1.0).run();
    assert!(ring.deadlocked() && ring.json["deadlock_free"] == false);
    assert_eq!(ring.json["deadlock_cycle"].as_array().unwrap().len(), 8);
}

#[test]
fn packets_that_are_lost_or_have_no_path_give_back_their_channels_and_credits() {
    let study =
        mesh("[3, 3]").with("router = { buffer = '500B', flit = '100B' }\nlinks.loss = 0.01").with(HELLO);
    let study = study.fault("kind = 'router-down', router = 4, at = '2us', repair_at = '10us'");
    let outcome = study.with("transport.retransmit_after = '20us'").uniform(40, 0.2).run();
    assert!(outcome.delivered_everything() && outcome.count("packets/detoured") > 0);
}

/// In time that grew with the square of their number, it would pass for a hang.
#[test]
fn tens_of_thousands_of_heads_take_one_output_with_no_gap() {
    let flood = "kind = 'incast', to = [0], messages = 1, size = '32B', arrivals = 'together'";
    assert_eq!(
        switch(50_001).with(CHIP).traffic(flood).run().count("completion_time_ps"),
        4000 + 50_000 * 2000
    );
}
