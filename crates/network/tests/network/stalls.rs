//! No flow waits long while its whole path is idle, and nothing that it does not touch changes its time.

use crate::study::{Outcome, Study, assert_near};

const RING: &str = "
    topology = { kind = 'torus', dimensions = [8], endpoints_per_router = 1 }
    links = { bandwidth = '400Gbps', latency = { endpoint = '50ns', local = '500ns' } }
    router = { kind = 'ethernet', delay = '300ns' }";

fn study(scenario: &str) -> Study {
    Study::whole(scenario).with("seed = 1\noutput.sample_every = '10ms'")
}

/// Leaves and spines that trim, with so many endpoints at a leaf.
fn leaves_and_spines(width: u32, bandwidth: &str) -> Study {
    study(&format!(
        "topology = {{ kind = 'clos', children = [{width}, {width}], parents = [1, {width}] }}
         links = {{ bandwidth = '{bandwidth}', latency = {{ endpoint = '500ns', global = '500ns' }} }}
         router = {{ kind = 'ethernet', delay = '300ns', trimming = true }}
         transport.kind = 'uet'"
    ))
}

fn under(study: &Study, kind: &str, control: &str) -> Study {
    study.with(&format!("transport = {{ kind = '{kind}', congestion_control = '{control}' }}"))
}

fn at_once(messages: u32, size: &str) -> String {
    format!("arrivals = 'together', messages = {messages}, size = '{size}'")
}

fn microseconds(run: &Outcome, entry: usize) -> f64 {
    assert!(run.delivered_everything(), "messages were lost");
    run.real(&format!("traffic/{entry}/completion_time_ps")) / 1e6
}

/// The microseconds that so many MiB take on a link, with a header of 64 bytes for each 4,096.
fn on_the_wire(mebibytes: f64, gbps: f64) -> f64 {
    mebibytes * 256.0 * 4160.0 * 8.0 / gbps / 1e3
}

#[track_caller]
fn assert_within(time: f64, most: f64) {
    assert!(time <= most, "it is too slow: {time} us, where {most} would do");
}

#[test]
fn a_short_packet_does_not_shrink_nsccs_window() {
    let tree = study(
        "topology = { kind = 'fat-tree', radix = 4, tiers = 3 }
         links = { bandwidth = '100Gbps', latency = { endpoint = '10ns', local = '25ns', global = '50ns' } }
         router = { kind = 'ethernet', delay = '100ns', trimming = true }
         transport.kind = 'uet'",
    );
    for size in ["524352B", "526000B"] {
        assert_near(
            microseconds(&tree.flow(0, 15, &at_once(16, size)).run(), 0),
            on_the_wire(8.0, 100.0),
            0.02,
        );
    }
}

#[test]
fn a_connection_that_loses_its_first_credit_before_its_turn_asks_for_a_grant() {
    let job = under(&leaves_and_spines(4, "100Gbps"), "uet", "rccc")
        .with("links.latency.global = '250ns'")
        .traffic("kind = 'allreduce', algorithm = 'direct', size = '64KiB', iterations = 2");
    let [usual, patient] =
        ["", "transport.retransmit_after = '10ms'"].map(|keys| microseconds(&job.with(keys).run(), 0));
    assert_eq!(usual, patient, "nothing is lost, so no timeout should matter");
}

#[test]
fn a_request_for_grants_is_answered_though_the_message_before_has_closed() {
    let stream = under(&leaves_and_spines(4, "100Gbps"), "uet", "rccc")
        .with("links.latency = { endpoint = '50ns', global = '300ns' }\ntransport.retransmit_after = '1ms'")
        .traffic("kind = 'uniform', size = '1kB', load = 0.3, messages = 200");
    assert_within(stream.run().real("message_latency_ps/max") / 1e6, 100.0);
}

#[test]
fn swift_cuts_only_once_for_each_round_trip_that_it_measures() {
    let flood = under(&leaves_and_spines(8, "400Gbps"), "uet", "swift")
        .with("links.latency.global = '1us'")
        .traffic(&format!("kind = 'incast', endpoints.first = 1, to = [0], {}", at_once(1, "1MiB")));
    for seed in 1..=4 {
        assert_within(
            microseconds(&flood.with(&format!("seed = {seed}")).run(), 0),
            1.5 * on_the_wire(63.0, 400.0),
        );
    }
}

#[test]
fn a_window_fills_a_detour_whether_the_link_dies_before_its_flow_or_during_it() {
    let ring = study(RING).with("hello = { every = '5us', dead_after = 2 }");
    for (control, at) in [("swift", "0us"), ("swift", "100us"), ("nscc", "0us"), ("nscc", "100us")] {
        let broken =
            under(&ring, "uet", control).fault(&format!("kind = 'link-down', routers = [0, 7], at = '{at}'"));
        let run = broken.flow(0, 7, &format!("start = '50us', {}", at_once(1, "64MiB"))).run();
        assert_within(microseconds(&run, 0), 2.0 * on_the_wire(64.0, 400.0));
    }
}

#[test]
fn a_ring_of_circuits_is_as_fast_as_a_ring_of_cables() {
    let pairs = (0..8).flat_map(|a| (a + 1..8).map(move |b| [a, b]));
    let (ring, rest): (Vec<_>, Vec<_>) = pairs.partition(|[a, b]| [1, 7].contains(&(b - a)));
    let circuits = format!(
        "topology.kind = 'hyperx'\ncircuits = [{{ connect = {ring:?} }}, {{ at = '100s', connect = {rest:?} }}]"
    );
    for (kind, control) in [("uet", "nscc"), ("roce", "hpcc"), ("uet", "swift")] {
        let wired = under(&study(RING), kind, control).flow(0, 4, &at_once(1, "8MiB"));
        assert_near(microseconds(&wired.with(&circuits).run(), 0), microseconds(&wired.run(), 0), 0.01);
    }
}

/// Seven endpoints flood an eighth with 28 MiB among credit routers. From 200 us on, a victim sends 2 MiB past them.
fn lossless_flood(kind: &str, control: &str, buffer: &str) -> Outcome {
    under(&flood_past_victim(buffer), kind, control).run()
}

fn flood_past_victim(buffer: &str) -> Study {
    study(&format!(
        "topology = {{ kind = 'mesh', dimensions = [2], endpoints_per_router = 8 }}
         links.bandwidth = {{ endpoint = '100Gbps', local = '400Gbps' }}
         links.latency = {{ endpoint = '100ns', local = '300ns' }}
         router = {{ delay = '200ns', buffer = '{buffer}' }}
         traffic = [
             {{ kind = 'incast', endpoints = {{ first = 1, count = 7 }}, to = [8], {} }},
             {{ kind = 'incast', endpoints.count = 1, to = [9], start = '200us', {} }},
         ]",
        at_once(1, "4MiB"),
        at_once(1, "2MiB")
    ))
}

#[test]
fn no_routing_changes_a_transport_where_no_packet_takes_a_waypoint() {
    let controls = [("uet", "nscc"), ("uet", "rccc"), ("uet", "none"), ("roce", "swift"), ("roce", "dctcp")];
    for fabric in ["", "router.kind = 'ethernet'"] {
        for (kind, control) in controls {
            let flood = under(&flood_past_victim("32KiB"), kind, control).with(fabric);
            let [minimal, others @ ..] = ["minimal", "valiant", "ugal"].map(|routing| {
                let run = flood.with(&format!("routing.kind = '{routing}'")).run();
                assert_eq!(run.count("packets/indirect"), 0);
                [0, 1].map(|entry| microseconds(&run, entry))
            });
            // Drawing waypoints changes the random numbers by which routers mark.
            for (time, expected) in others.into_iter().flatten().zip(minimal.into_iter().cycle()) {
                assert!((time / expected - 1.0).abs() < 0.1, "{time} us for {expected} in\n{flood}");
            }
        }
    }
}

#[test]
fn a_target_whose_queue_fits_no_buffer_gets_a_warning() {
    let warns = |buffer, keys| {
        let mut flood = flood_past_victim(buffer).with("transport.kind = 'uet'").with(keys);
        flood.build().unwrap();
        flood.warnings.iter().any(|warning| warning.key == "router.buffer")
    };
    let target = "transport.congestion_control = { kind = 'nscc', target_delay = '6us' }";
    assert_eq!([warns("12KiB", ""), warns("64KiB", "")], [true, false]);
    assert_eq!([warns("64KiB", target), warns("128KiB", target)], [true, false]);
}

#[test]
fn nscc_aims_for_a_queue_that_fits_a_credit_routers_buffer() {
    assert_within(
        microseconds(&lossless_flood("uet", "nscc", "64KiB"), 1) - 200.0,
        1.35 * on_the_wire(2.0, 100.0),
    );
}

#[test]
fn rccc_spares_a_floods_victim_among_small_buffers() {
    assert_within(
        microseconds(&lossless_flood("uet", "rccc", "64KiB"), 1) - 200.0,
        1.35 * on_the_wire(2.0, 100.0),
    );
}

#[test]
fn roces_default_keeps_a_floods_link_busy_among_credit_routers() {
    let run = flood_past_victim("128KiB").with("transport.kind = 'roce'").run();
    assert_within(microseconds(&run, 0), 1.05 * on_the_wire(28.0, 100.0));
    assert_within(microseconds(&run, 1) - 200.0, 1.2 * on_the_wire(2.0, 100.0));
}

#[test]
fn reps_leaves_a_dead_path_though_it_is_frozen() {
    let tree = study(
        "topology = { kind = 'fat-tree', radix = 16, tiers = 2 }
         links = { bandwidth = '400Gbps', latency = { endpoint = '500ns', global = '500ns' } }
         router = { kind = 'ethernet', delay = '200ns', trimming = true }
         transport.kind = 'uet'",
    );
    let broken = tree.fault("kind = 'link-down', routers = [0, 16], at = '100us'");
    assert!(broken.traffic("kind = 'alltoall', size = '128KiB'").run().delivered_everything());
}

/// Two switches in each of so many `planes`, and a timeout of 50 us. The link between those of the first is down from some time.
fn dead_plane(planes: u32, transport: &str, times: &str) -> Study {
    study(RING)
        .with(&format!("topology = {{ kind = 'mesh', dimensions = [2], planes = {planes} }}"))
        .with(&format!("transport = {{ retransmit_after = '50us', {transport} }}"))
        .fault(&format!("kind = 'link-down', routers = [0, 1], {times}"))
}

const SPRAYING: [&str; 5] = [
    "kind = 'uet'",
    "kind = 'uet', congestion_control = 'rccc'",
    "kind = 'uet', load_balancing = 'oblivious'",
    "kind = 'roce', load_balancing = 'oblivious'",
    "kind = 'roce', load_balancing = 'oblivious', recovery = 'selective'",
];

#[test]
fn a_connection_that_sprays_leaves_a_dead_plane() {
    for transport in SPRAYING {
        for (planes, at) in [(2, "at = '0us'"), (2, "at = '30us'"), (4, "at = '30us'")] {
            let run = dead_plane(planes, transport, at).flow(0, 1, &at_once(1, "32MiB")).run();
            assert_within(microseconds(&run, 0), 200.0 + on_the_wire(32.0, 400.0 * f64::from(planes - 1)));
        }
    }
}

#[test]
fn go_back_n_leaves_a_dead_plane_though_it_has_no_timeout() {
    let switch = study(RING)
        .with("topology = { kind = 'mesh', dimensions = [1], endpoints_per_router = 2, planes = 2 }")
        .with("links = { bandwidth = '100Gbps', latency.endpoint = '100ns' }")
        .with("transport = { kind = 'roce', load_balancing = 'oblivious', retransmit_after = '50us' }");
    for plane in 0..2 {
        let broken = switch.fault(&format!("kind = 'link-down', endpoint = 0, plane = {plane}, at = '0us'"));
        let run = broken.flow(1, 0, &at_once(1, "8MiB")).run();
        assert_within(microseconds(&run, 0), 200.0 + on_the_wire(8.0, 100.0));
    }
}

#[test]
fn a_connection_goes_back_to_a_plane_that_is_repaired() {
    for transport in SPRAYING {
        let flow =
            dead_plane(2, transport, "at = '0us', repair_at = '200us'").flow(0, 1, &at_once(1, "64MiB"));
        assert_within(microseconds(&flow.run(), 0), 250.0 + on_the_wire(64.0, 800.0));
    }
}

#[test]
fn short_messages_keep_out_of_a_plane_for_as_long_as_it_is_dead() {
    for transport in SPRAYING {
        let run = dead_plane(2, transport, "at = '0us', repair_at = '2ms'")
            .with("output.records = ['messages']")
            .flow(0, 1, "size = '64KiB', load = 0.01, messages = 60")
            .check();
        let messages = run.rows("messages", ["created_ps", "latency_ps", "idle_latency_ps"]);
        let slowdowns_from = |microseconds: u64| {
            let later = messages.iter().filter(move |[created, ..]| *created > microseconds * 1_000_000);
            later.map(|&[_, latency, idle]| latency as f64 / idle as f64)
        };
        // A timeout would make one 25 times as slow, and a single plane a third slower.
        assert_within(slowdowns_from(500).fold(0.0, f64::max), 5.0);
        assert_within(slowdowns_from(2500).fold(f64::MAX, f64::min), 1.05);
    }
}

/// Priority is strict, so it should take about as long as alone.
#[test]
fn a_higher_class_goes_first_under_every_congestion_control() {
    let switch = study(&format!(
        "topology = {{ kind = 'mesh', dimensions = [1], endpoints_per_router = 5 }}
         links = {{ bandwidth = '100Gbps', latency.endpoint = '1us' }}
         router = {{ kind = 'ethernet', delay = '300ns' }}
         traffic = [
             {{ kind = 'incast', endpoints = {{ first = 1, count = 1 }}, to = [0], start = '200us', class = 1, {} }},
             {{ kind = 'incast', endpoints.first = 2, to = [0], {} }},
         ]",
        at_once(1, "2MiB"),
        at_once(1, "8MiB")
    ));
    for (kind, controls) in [("roce", ["dcqcn", "dctcp", "hpcc"]), ("uet", ["nscc", "swift", "rccc"])] {
        for control in controls {
            let time = microseconds(&under(&switch, kind, control).run(), 0) - 200.0;
            assert!(time < 1.15 * on_the_wire(2.0, 100.0), "it takes {time} us under {control}");
        }
    }
}

fn shift_in_class(class: u8) -> Study {
    let tree = under(&leaves_and_spines(4, "100Gbps"), "roce", "dcqcn").with("router.trimming = false");
    tree.traffic(&format!("kind = 'shift', by = 4, class = {class}, {}", at_once(1, "256KiB")))
}

#[test]
fn one_class_for_all_is_the_same_as_none_on_ethernet() {
    let time = |class| microseconds(&shift_in_class(class).run(), 0);
    (1..8).for_each(|class| assert_eq!(time(class), time(0), "the class matters"));
}

#[test]
fn one_class_for_all_is_the_same_as_none_where_some_flows_are_trimmed_on_the_way() {
    let tree = under(&leaves_and_spines(4, "100Gbps"), "uet", "rccc").with("topology.parents = [1, 1]");
    let [none, one] = [0, 5].map(|class| {
        let flood =
            tree.traffic(&format!("kind = 'incast', to = [0], class = {class}, {}", at_once(1, "512KiB")));
        flood.run().json["traffic"][0]["message_latency_ps"].take()
    });
    assert_eq!(one, none);
}

/// A burst of its own class trims it between the switches at first. A lower class comes much later.
#[test]
fn a_higher_class_gets_its_precedence_back_once_it_is_no_longer_held_up() {
    let two_switches = study(&format!(
        "topology = {{ kind = 'mesh', dimensions = [2], endpoints_per_router = 5 }}
         links = {{ bandwidth = '100Gbps', latency = {{ endpoint = '500ns', local = '500ns' }} }}
         router = {{ kind = 'ethernet', delay = '300ns', trimming = true }}
         traffic = [
             {{ kind = 'incast', endpoints.list = [5], to = [0], class = 1, {} }},
             {{ kind = 'incast', endpoints.first = 6, to = [4], class = 1, {} }},
             {{ kind = 'incast', endpoints.list = [1, 2, 3], to = [0], start = '200us', {} }},
         ]",
        at_once(1, "16MiB"),
        at_once(1, "128KiB"),
        at_once(1, "16MiB")
    ));
    assert_within(
        microseconds(&under(&two_switches, "uet", "rccc").run(), 0),
        1.1 * on_the_wire(16.5, 100.0),
    );
}

#[test]
fn a_higher_class_that_is_held_up_elsewhere_leaves_grants_to_a_lower_one() {
    let two_switches = study(&format!(
        "topology = {{ kind = 'mesh', dimensions = [2], endpoints_per_router = 2 }}
         links.bandwidth = {{ endpoint = '400Gbps', local = '100Gbps' }}
         links.latency = {{ endpoint = '500ns', local = '500ns' }}
         router = {{ kind = 'ethernet', delay = '300ns', trimming = true }}
         traffic = [
             {{ kind = 'incast', endpoints.list = [2], to = [0], class = 1, {} }},
             {{ kind = 'incast', endpoints.list = [1], to = [0], start = '20us', {} }},
         ]",
        at_once(1, "64MiB"),
        at_once(1, "4MiB")
    ));
    assert_within(microseconds(&under(&two_switches, "uet", "rccc").run(), 1), 3.0 * on_the_wire(4.0, 400.0));
}

/// The time of a flow in a triangle with two long sides, whose short one is down from 20 us `until` some time.
fn round_a_triangle(control: &str, [side, until]: [&str; 2], size: &str, more_faults: &str) -> f64 {
    let triangle = study(&format!(
        "topology = {{ kind = 'graph', file = 'g.csv' }}
         links.bandwidth = '100Gbps'
         router = {{ kind = 'ethernet', delay = '300ns', trimming = true }}
         hello = {{ every = '5us', dead_after = 2 }}
         faults = [{{ kind = 'link-down', routers = [0, 1], at = '20us', repair_at = '{until}' }}, {more_faults}]"
    ))
    .file(&format!("from,to,latency\n0,e0,50ns\n1,e1,50ns\n0,1,500ns\n0,2,{side}\n2,1,{side}\n"));
    microseconds(&under(&triangle, "uet", control).flow(0, 1, &at_once(1, size)).run(), 0)
}

#[test]
fn a_flow_does_not_sleep_after_a_long_detour() {
    for (control, mebibytes) in [("nscc", 8.0), ("swift", 8.0), ("nscc", 64.0), ("swift", 64.0)] {
        let time = round_a_triangle(control, ["500us", "3ms"], &format!("{mebibytes}MiB"), "");
        assert_within(time, 2.0 * (3000.0 + on_the_wire(mebibytes, 100.0)));
    }
}

#[test]
fn a_timeout_is_short_again_once_a_detour_has_ended() {
    let flaps =
        "{ kind = 'link-down', endpoint = 1, at = '4ms', repair_at = '4020us', every = '2ms', times = 5 }";
    let [calm, flapping] =
        ["", flaps].map(|faults| round_a_triangle("nscc", ["200us", "1ms"], "128MiB", faults));
    assert_within(flapping - calm, 1000.0);
}

#[test]
fn an_idle_endpoint_that_is_faster_changes_no_others_window() {
    let flow = study("topology = { kind = 'graph', file = 'g.csv' }\nlinks = {}\nrouter = { delay = '100ns', buffer = '4MiB' }")
        .flow(1, 0, &at_once(1, "4MiB"));
    let [same, faster] = [100, 400].map(|idle| {
        let used = "from,to,latency,bandwidth\n0,1,20us,100Gbps\n0,e0,100ns,100Gbps\n1,e1,100ns,100Gbps";
        let run = flow.file(&format!("{used}\n1,e2,100ns,{idle}Gbps\n")).run();
        (microseconds(&run, 0), run.warns_of("window_limited"))
    });
    assert_eq!(faster, same);
}

#[test]
fn an_unused_fast_link_does_not_delay_packets_that_cut_through() {
    let packet = study(
        "topology = { kind = 'graph', file = 'g.csv' }
         links = {}
         router = { kind = 'ethernet', delay = '100ns', forwarding = 'cut-through' }
         transport.kind = 'uet'",
    )
    .flow(0, 1, &at_once(1, "4KiB"));
    let used =
        "from,to,latency,bandwidth\n0,e0,50ns,100Gbps\n0,1,50ns,100Gbps\n1,e1,50ns,100Gbps\n1,2,50ns,100Gbps";
    for (switch, rate) in [(2, 100), (2, 800), (1, 800)] {
        let run = packet.file(&format!("{used}\n{switch},e2,50ns,{rate}Gbps\n")).check();
        assert_near(microseconds(&run, 0), 3.0 * 0.05 + 2.0 * 0.1 + on_the_wire(1.0 / 256.0, 100.0), 1e-9);
    }
}

/// The times of a flood from seven endpoints under `ugal`, in a dragonfly whose global links are short and then long.
fn flood_in_a_group(first: u32) -> [f64; 2] {
    ["500ns", "500us"].map(|global| {
        let dragonfly = study(&format!(
            "topology = {{ kind = 'dragonfly', groups = 3, routers_per_group = 2, endpoints_per_router = 8, global_links_per_router = 1 }}
             links.bandwidth = {{ endpoint = '100Gbps', local = '1600Gbps', global = '100Gbps' }}
             links.latency = {{ endpoint = '100ns', local = '100ns', global = '{global}' }}
             router = {{ kind = 'ethernet', delay = '100ns', trimming = true }}
             routing.kind = 'ugal'
             transport.kind = 'uet'"
        ));
        let flood = format!("kind = 'incast', endpoints = {{ first = {first}, count = 7 }}, to = [0], {}", at_once(1, "1MiB"));
        microseconds(&dragonfly.traffic(&flood).run(), 0)
    })
}

#[test]
fn a_long_link_changes_nothing_within_one_switch_under_a_routing_with_waypoints() {
    let [short, long] = flood_in_a_group(1);
    assert_eq!(long, short);
}

#[test]
fn a_long_link_changes_nothing_between_two_switches_under_a_routing_with_waypoints() {
    let [short, long] = flood_in_a_group(8);
    assert_eq!(long, short, "the unused link matters");
}

#[test]
fn a_slow_link_keeps_a_queue_in_which_a_packet_can_wait() {
    let tree = study(
        "topology = { kind = 'fat-tree', radix = 4, tiers = 2 }
         links = { bandwidth = '100Gbps', latency = { endpoint = '100ns', global = '200ns' } }
         router = { kind = 'ethernet', delay = '100ns', trimming = true }",
    )
    .with("links.slow = [{ endpoint = 0, factor = 0.1 }]");
    for control in ["nscc", "rccc"] {
        let run = under(&tree, "uet", control).flow(7, 0, &at_once(1, "16MiB")).run();
        assert_within(microseconds(&run, 0), 1.5 * on_the_wire(16.0, 10.0));
    }
}

#[test]
fn recording_buffers_changes_no_latency_where_links_and_switches_take_no_time() {
    let mesh = Study::whole(
        "seed = 71
         topology = { kind = 'mesh', dimensions = [5, 2], endpoints_per_router = 1 }
         links.bandwidth = { endpoint = '50Gbps', local = '100Gbps' }
         links.latency = { endpoint = '100ns', local = '0ns' }
         router = { kind = 'ethernet', delay = '0ns' }
         transport = { kind = 'uet', mtu = '1500B' }
         traffic = [{ kind = 'alltoall', size = '5kB', ranks_per_endpoint = 2 }]",
    );
    let [plain, recorded] =
        ["", "output.records = ['buffers']"].map(|keys| mesh.with(keys).run().real("packet_latency_ps/max"));
    assert_eq!(recorded, plain);
}

#[test]
fn a_lone_flow_of_small_packets_fills_a_short_path() {
    let pair = study(
        "topology = { kind = 'mesh', dimensions = [2], endpoints_per_router = 1 }
         links = { bandwidth = '100Gbps', latency = { endpoint = '50ns', local = '100ns' } }
         router = { delay = '100ns', buffer = '256KiB' }",
    )
    .flow(0, 1, &at_once(1, "2MiB"));
    for mtu in [512, 1500, 4000] {
        let wire = f64::from(2 << 20) * f64::from(mtu + 64) / f64::from(mtu) * 8.0 / 1e5;
        for control in ["nscc", "rccc", "swift", "dctcp", "none"] {
            let run = under(&pair, "uet", control).with(&format!("transport.mtu = '{mtu}B'")).run();
            let time = microseconds(&run, 0);
            assert!(time < 1.05 * wire, "{control} takes {time} us for {wire}, in packets of {mtu} bytes");
        }
    }
}

#[test]
fn packets_that_a_flood_has_lost_are_sent_again_in_all_planes() {
    let flood = under(&leaves_and_spines(4, "400Gbps"), "uet", "rccc")
        .with("topology.planes = 2\nrouter.trimming = false\ntransport.load_balancing = 'oblivious'")
        .with("links = { latency = { endpoint = '50ns', global = '1us' }, slow = [{ routers = [0, 4], factor = 0.5 }] }")
        .traffic(&format!("kind = 'incast', endpoints.first = 4, to = [0], {}", at_once(1, "1MiB")));
    // A timeout takes about 230 us. In a single plane, some packets are dropped again and wait for a second.
    assert_within(microseconds(&flood.run(), 0), 350.0);
}

#[test]
fn a_buffer_that_is_too_small_is_named_under_every_control() {
    let pair = study(
        "topology = { kind = 'mesh', dimensions = [2], endpoints_per_router = 1 }
         links = { bandwidth = '400Gbps', latency = { endpoint = '50ns', local = '750ns' } }
         router.delay = '100ns'",
    )
    .flow(0, 1, &at_once(1, "16MiB"));
    for (kind, control) in [("roce", "dcqcn"), ("roce", "dctcp"), ("roce", "none"), ("uet", "nscc")] {
        let is_named = ["48KiB", "72KiB", "128KiB"].map(|buffer| {
            under(&pair, kind, control)
                .with(&format!("router.buffer = '{buffer}'"))
                .run()
                .warns_of("buffer_limited")
        });
        assert_eq!(is_named, [true, true, false], "{control}");
    }
}
