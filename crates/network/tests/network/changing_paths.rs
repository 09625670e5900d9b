//! A lone flow fills its idle path, whenever and wherever that became a detour.

use crate::study::Study;

fn ring() -> Study {
    fabric("kind = 'torus', dimensions = [8], endpoints_per_router = 4")
}

fn fabric(topology: &str) -> Study {
    Study::whole(&format!("topology = {{ {topology} }}")).with(
        "links = { bandwidth = '400Gbps', latency = { endpoint = '50ns', local = '500ns', global = '1us' } }
         router = { kind = 'ethernet', delay = '300ns', trimming = true }
         transport.kind = 'uet'
         hello = { every = '50us', dead_after = 1 }
         output.sample_every = '10ms'",
    )
}

fn transfers(senders: u32, to: u32, size: &str, start: &str) -> String {
    format!(
        "{{ kind = 'incast', endpoints.count = {senders}, to = [{to}], arrivals = 'together', messages = 1, \
         size = '{size}', start = '{start}' }}"
    )
}

/// From 1 ms on, the first endpoint sends 32 MiB, which take 682 us on the wire.
#[track_caller]
fn assert_fills_its_path(study: &Study, to: u32, earlier: &str) {
    let run = study.with(&format!("traffic = [{}, {earlier}]", transfers(1, to, "32MiB", "1ms"))).run();
    let time = run.real("traffic/0/completion_time_ps") / 1e6 - 1000.0;
    assert!(run.delivered_everything() && time < 1.3 * 682.0, "it takes {time} us in\n{study}");
}

#[test]
fn round_trips_of_the_old_path_do_not_shrink_the_window_of_the_new_one() {
    let circuits = "circuits = [{ connect = [[0, 7], [3, 4]] }, { at = '1050us', connect = [[3, 4]] }]";
    assert_fills_its_path(&ring().with(circuits), 28, "");
}

#[test]
fn a_connection_that_is_idle_while_its_link_dies_starts_afresh() {
    let broken = ring().fault("kind = 'link-down', routers = [0, 7], at = '700us'");
    assert_fills_its_path(&broken, 28, &transfers(4, 28, "1MiB", "0us"));
}

#[test]
fn swift_goes_by_a_detour_that_only_some_paths_have() {
    let tree = fabric("kind = 'clos', children = [4, 4], parents = [1, 2]");
    for transport in ["kind = 'roce'", "kind = 'uet', load_balancing = 'oblivious'"] {
        let swift = tree.with(&format!("transport = {{ congestion_control = 'swift', {transport} }}"));
        for link in [[1, 4], [1, 5], [0, 4], [0, 5]] {
            assert_fills_its_path(
                &swift.fault(&format!("kind = 'link-down', routers = {link:?}, at = '0us'")),
                4,
                "",
            );
        }
    }
}

#[test]
fn a_connection_goes_by_the_detour_of_its_own_plane() {
    let planes = ring().with("topology.planes = 2\ntransport.load_balancing = 'ecmp'");
    for link in [[0, 7], [8, 15]] {
        assert_fills_its_path(
            &planes.fault(&format!("kind = 'link-down', routers = {link:?}, at = '0us'")),
            28,
            "",
        );
    }
}

/// Five allreduces among the two switches of one group. In each, four vectors of this `size` cross the link between those.
fn job_in_a_group(control: &str, size: &str) -> Study {
    fabric("kind = 'dragonfly', groups = 5, routers_per_group = 2, endpoints_per_router = 4")
        .with("topology.global_links_per_router = 4\nrouting.kind = 'ugal'")
        .with("links = { bandwidth = '100Gbps', latency = { local = '50ns', global = '5us' } }")
        .with(&format!("transport.congestion_control = '{control}'"))
        .traffic(&format!(
            "kind = 'allreduce', algorithm = 'recursive-doubling', size = '{size}', iterations = 5, endpoints.count = 8"
        ))
}

#[test]
fn a_job_whose_packets_take_waypoints_gets_the_windows_of_that_way() {
    let job = job_in_a_group("rccc", "2MiB");
    let [usual, wide] = ["", "transport.window = '256KiB'"].map(|keys| {
        (1..=4)
            .map(|seed| job.with(keys).with(&format!("seed = {seed}")).run().real("completion_time_ps"))
            .sum::<f64>()
    });
    assert!(usual < 1.15 * wide, "{usual} ps, and {wide} with a wide window");
}

/// The direct link alone needs 213 us.
#[test]
fn with_a_window_for_waypoints_short_transfers_under_nscc_are_nearly_as_quick_as_their_direct_link() {
    let job = job_in_a_group("nscc", "128KiB").with("transport.window = '256KiB'");
    let times = (1..=4).map(|seed| job.with(&format!("seed = {seed}")).run().real("completion_time_ps"));
    let mean = times.sum::<f64>() / 4e6;
    assert!(mean < 1.2 * 213.0, "short transfers are slow: {mean} us");
}

#[test]
fn packets_that_were_lost_before_a_detour_do_not_wait_for_its_timeout() {
    for control in ["rccc", "nscc", "none"] {
        let incast = ring()
            .with("topology.endpoints_per_router = 2\nlinks.latency.local = '2us'")
            .with("hello = { every = '5us', dead_after = 2 }")
            .with(&format!("transport.congestion_control = '{control}'"))
            .with(&format!("traffic = [{}]", transfers(6, 8, "1MiB", "0us")))
            .fault("kind = 'link-down', routers = [0, 7], at = '30us'");
        // That is about the timeout of the longest of the short paths.
        let [usual, given] = ["", "transport.retransmit_after = '120us'"]
            .map(|keys| incast.with(keys).run().real("completion_time_ps"));
        assert!(usual < 1.2 * given, "{control}: {usual} ps, and {given} with the short paths' timeout");
    }
}

#[test]
fn a_window_whose_acknowledgements_an_outage_loses_does_not_wait_for_a_timeout_among_credit_routers() {
    let incast = Study::whole(
        "topology = { kind = 'torus', dimensions = [4, 4], endpoints_per_router = 1 }
         links = { bandwidth = '400Gbps', latency = { endpoint = '50ns', local = '500ns' } }
         router = { delay = '100ns', buffer = '64KiB', virtual_channels = 4 }
         transport = { kind = 'uet', congestion_control = { kind = 'nscc', target_delay = '1us' } }
         hello = { every = '5us', dead_after = 2 }",
    )
    .with(&format!("traffic = [{}]", transfers(6, 11, "1MiB", "0us")))
    .fault("kind = 'link-down', routers = [0, 4], at = '30us', repair_at = '300us'");
    for seed in 1..=8 {
        let run = incast.with(&format!("seed = {seed}")).run();
        let time = run.real("completion_time_ps") / 1e6;
        assert!(time < 400.0 && run.count("packets/retransmitted") == 0, "seed {seed} takes {time} us");
    }
}

#[test]
fn swift_is_back_at_its_rate_soon_after_an_outage() {
    let stream = fabric("kind = 'clos', children = [8, 2], parents = [1, 8]")
        .with("links.latency.global = '250ns'\nrouter.trimming = false\nhello.every = '1s'")
        .with("transport = { congestion_control = 'swift', load_balancing = 'oblivious' }")
        .traffic("kind = 'shift', by = 8, load = 0.3, messages = 300, size = '8KiB'");
    let broken = stream.fault("kind = 'link-down', routers = [0, 2], at = '20us', repair_at = '50us'");
    let [sound, time] = [stream, broken].map(|study| study.run().real("completion_time_ps"));
    assert!(time < 1.5 * sound, "it takes {time} ps, and {sound} with no outage");
}

#[test]
fn a_lone_flow_fills_its_link_though_all_its_packets_take_waypoints() {
    let valiant = fabric("kind = 'dragonfly', groups = 9, routers_per_group = 4, endpoints_per_router = 2")
        .with(
            "topology.global_links_per_router = 2\nrouting.kind = 'valiant'\nlinks.latency.local = '100ns'",
        );
    for control in ["swift", "dctcp", "rccc", "none"] {
        assert_fills_its_path(&valiant.with(&format!("transport.congestion_control = '{control}'")), 20, "");
    }
}

#[test]
fn nscc_leaves_ugal_the_queues_by_which_it_finds_waypoints_among_credit_routers() {
    let swap = Study::whole(crate::study::DRAGONFLY)
        .with(
            "links = { bandwidth = '400Gbps', latency = { endpoint = '50ns', local = '100ns', global = '500ns' } }
             router = { delay = '100ns', buffer = '64KiB' }
             routing.kind = 'ugal'
             transport.kind = 'uet'",
        )
        .traffic("kind = 'shift', by = 8, endpoints.count = 16, arrivals = 'together', messages = 1, size = '8MiB'");
    let [usual, free] = ["", "transport.congestion_control = 'none'"]
        .map(|keys| swap.with(keys).run().real("completion_time_ps"));
    assert!(usual < 1.4 * free, "it takes {usual} ps, and {free} with no control");
}
