//! A reduction in the network takes the time of its own links, whatever else the scenario has.

use crate::study::*;

/// A vector of a thousand packets, which crosses a link in [`VECTOR_PS`].
const SUM: &str = "kind = 'allreduce', algorithm = 'in-network', size = '1200kB'";
const VECTOR_PS: f64 = 1000.0 * PACKET_PS as f64;

fn time(study: &Study) -> f64 {
    let run = study.with("router.reduction = true").run();
    run.json["traffic"][0]["iteration_time_ps"].as_f64().unwrap_or(f64::INFINITY)
}

/// Eight ranks on a switch, with all of Ultra Ethernet's defaults. One more endpoint is beyond a link of this latency.
fn ultra_ethernet(latency: &str) -> Study {
    let links = String::from_iter((0..8).map(|endpoint| format!("0,e{endpoint},50ns\n")));
    Study::whole(
        "topology = { kind = 'graph', file = 'wiring.csv' }
         links.bandwidth = '400Gbps'
         router = { kind = 'ethernet', delay = '300ns', trimming = true }
         transport.kind = 'uet'",
    )
    .file(&format!("{links}0,1,{latency}\n1,e8,50ns\n"))
    .traffic(&format!("{SUM}, endpoints.count = 8"))
}

#[test]
fn a_reduction_has_as_many_retries_as_its_transport() {
    let flap =
        ultra_ethernet("50ns").fault("kind = 'link-down', endpoint = 3, at = '5us', repair_at = '400us'");
    // The outage, and then a timeout and the vector's 24 µs at most.
    assert_near(time(&flap), 430e6, 0.07);
    assert_eq!(time(&flap), time(&flap.with("transport.max_retries = 100")));
}

#[test]
fn a_long_link_that_a_reduction_does_not_take_leaves_its_timeout_alone() {
    let [near, far] =
        ["500ns", "500us"].map(|latency| time(&ultra_ethernet(latency).with("links.loss = 0.001")));
    assert_near(far, near, 0.0);
}

#[test]
fn a_reduction_gets_every_other_turn_of_a_link_with_a_backlog() {
    let flood = "kind = 'incast', to = [0], endpoints.first = 8, arrivals = 'together', messages = 1, size = '1200kB'";
    let study = switch(16)
        .with(&format!("traffic = [{{ {SUM}, endpoints.count = 8, start = '50us' }}, {{ {flood} }}]"));
    assert_near(time(&study), 2.0 * VECTOR_PS, 0.05);
}

#[test]
fn trees_take_spines_of_their_own_in_whatever_order_their_ranks_are() {
    for turn in 0..3 {
        let groups = (0..4).flat_map(|group| {
            let mut ranks = [8 * group, 8 * group + 4, 32 + group];
            ranks.rotate_left(turn);
            ranks
        });
        let study = Study::new("topology = { kind = 'clos', children = [4, 9], parents = [1, 4] }")
            .traffic(&format!("{SUM}, group_size = 3, endpoints.list = {:?}", Vec::from_iter(groups)));
        assert_near(time(&study), VECTOR_PS, 0.05);
    }
}

#[test]
fn the_ranks_of_an_endpoint_send_the_vector_over_its_link_once() {
    let study = switch(8).traffic(&format!("{SUM}, ranks_per_endpoint = 4"));
    for servers in ["", "servers.endpoints = 2"] {
        assert_near(time(&study.with(servers)), VECTOR_PS, 0.05);
    }
}

#[test]
fn routers_that_could_reduce_and_are_not_asked_to_change_nothing() {
    let study = Study::new(DRAGONFLY).with("links.loss = 0.01").uniform(20, 0.9);
    assert_eq!(study.with("router.reduction = true").run().totals, study.run().totals);
}

#[test]
fn small_messages_get_half_of_a_link_beside_a_reduction() {
    // Each takes a tenth of a full packet's time.
    let small = "kind = 'incast', to = [0], endpoints.first = 8, arrivals = 'together', messages = 2000, size = '75B'";
    let traffic = format!("traffic = [{{ {SUM}, endpoints.count = 8 }}, {{ {small}, start = '10us' }}]");
    let credits = switch(9).with("router.reduction = true").with(&traffic);
    for study in [credits.with(UNRELIABLE), credits.with("router.flit = '125B'"), ethernet(&credits)] {
        assert_near(study.run().real("traffic/1/completion_time_ps") - 10e6, 400.0 * PACKET_PS as f64, 0.1);
        assert_near(time(&study), 1.2 * VECTOR_PS, 0.05);
    }
}

/// Every other turn is half of each link, so the vector takes twice its time on the wire.
#[test]
fn a_reduction_in_flits_gets_half_of_a_link_on_which_its_nic_sends_large_messages() {
    let large = "kind = 'shift', by = 1, arrivals = 'together', messages = 1, size = '4800kB'";
    for flit in [16, 125, 1024] {
        let both =
            switch(2).with(&format!("router.flit = '{flit}B'\ntraffic = [{{ {SUM} }}, {{ {large} }}]"));
        assert_near(time(&both), 2.0 * VECTOR_PS, 0.1);
    }
}

#[test]
fn a_late_reduction_changes_no_earlier_message_on_lossy_links() {
    let stream = "{ kind = 'uniform', size = '1200B', messages = 20, load = 0.9 }";
    let [without, with] =
        [String::new(), format!("{{ {SUM}, endpoints.count = 2, start = '1s' }}")].map(|late| {
            let study = Study::new(DRAGONFLY).with("links.loss = 0.01\nrouter.reduction = true");
            let study = study.with("output = { records = ['messages'], sample_every = '1s' }");
            study
                .with(&format!("traffic = [{stream}, {late}]"))
                .run()
                .rows("messages", ["delivered_ps", "source"])
        });
    assert!(with.starts_with(&without));
}

/// Small messages at a `load` cross a tree beside a reduction: as whole packets, and as flits with some more `keys`.
fn whole_and_in_flits(load: f64, keys: &str) -> [Outcome; 2] {
    let small = format!("{{ kind = 'shift', by = 2, size = '14B', duration = '100us', load = {load} }}");
    let tree = Study::new("topology = { kind = 'clos', children = [2, 2], parents = [1, 2] }")
        .with(WHOLE_RUN)
        .with(&format!("router.reduction = true\ntraffic = [{small}, {{ {SUM} }}]"));
    [tree.run(), tree.with("router.flit = '64B'").with(keys).run()]
}

#[test]
fn a_fifo_that_a_reduction_saturates_gets_a_warning_and_a_speedup_cures_it() {
    assert!(whole_and_in_flits(0.3, "")[1].warns_of("saturated"));
    let [whole, flits] = whole_and_in_flits(0.3, "router.speedup = 2")
        .map(|run| run.real("traffic/0/message_latency_ps/mean"));
    assert!(flits < 3.0 * whole, "flits are starved: {flits} ps, and else {whole}");
}

#[test]
fn small_messages_in_flits_get_their_share_of_several_links_beside_a_reduction() {
    for (load, speedup) in [(0.2, ""), (0.3, "router.speedup = 2")] {
        let runs = whole_and_in_flits(load, speedup);
        for figure in ["traffic/0/message_latency_ps/mean", "traffic/1/completion_time_ps"] {
            let [whole, flits] = runs.each_ref().map(|run| run.real(figure));
            assert!(flits < 1.1 * whole, "{figure} is {flits} with flits, and else {whole}");
        }
    }
}

#[test]
fn a_reduction_that_shares_lossy_links_flit_by_flit_loses_whole_packets() {
    let small = "{ kind = 'shift', by = 1, size = '14B', duration = '30us', load = 0.1 }";
    let sum = SUM.replace("1200kB", "240kB");
    let run = switch(4)
        .with("router = { reduction = true, flit = '64B' }\nlinks.loss = 0.02\ntransport.retransmit_after = '1us'")
        .with(&format!("traffic = [{{ {sum} }}, {small}]"))
        .check();
    // Its 200 packets have four fifths of each link. With a draw for each flit, a third of them would be lost.
    assert_near(run.real("traffic/0/completion_time_ps"), 270.0 * PACKET_PS as f64, 0.15);
}
