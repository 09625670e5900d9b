//! Classes that share an Ethernet switch's output by their weights.

use crate::study::*;

/// Each of the first few endpoints sends so many packets to endpoint 3, in the class of its own number.
fn floods(packets: &[u32], weights: &str) -> Study {
    let flow = |(from, packets): (usize, &u32)| {
        let ends = format!("endpoints = {{ first = {from}, count = 1 }}, to = [3], class = {from}");
        format!(
            "{{ kind = 'incast', {ends}, messages = 1, arrivals = 'together', size = '{}B' }}",
            1200 * packets
        )
    };
    ethernet(&switch(4))
        .with(&format!("router = {{ queue = '4MB', {weights} }}\ntransport.window = '4MB'"))
        .with(&format!("traffic = [{}]", Vec::from_iter(packets.iter().enumerate().map(flow)).join(", ")))
}

/// When each flow is done, in packets' times.
fn ends<const N: usize>(outcome: &Outcome) -> [f64; N] {
    std::array::from_fn(|flow| {
        outcome.real(&format!("traffic/{flow}/message_latency_ps/max")) / PACKET_PS as f64
    })
}

#[test]
fn classes_that_all_wait_get_their_shares_and_then_what_the_others_leave() {
    for buffer in
        ["", "router.forwarding = 'cut-through'", "transport = { kind = 'roce', retransmit_after = '1ms' }"]
    {
        // The three get 1/8, 3/8 and 4/8 until the last is done. Then the first two get 1/4 and 3/4.
        let outcome = floods(&[400, 600, 400], "class_weights = [1, 3, 4]").with(buffer).run();
        for (end, expected) in ends::<3>(&outcome).into_iter().zip([1400.0, 1200.0, 800.0]) {
            assert_near(end, expected, 0.01);
        }
    }
    let strict = ends::<2>(&floods(&[100, 100], "trimming = false").run());
    let weighted = ends::<2>(&floods(&[100, 100], "class_weights = [4, 1]").check());
    for (end, expected) in strict.into_iter().chain(weighted).zip([200.0, 100.0, 125.0, 200.0]) {
        assert_near(end, expected, 0.03);
    }
}

#[test]
fn the_shares_are_of_bytes_and_an_idle_class_saves_nothing_up() {
    let outcome = floods(&[], "class_weights = [1, 1]").with(
        "traffic = [
            { kind = 'incast', endpoints = { first = 0, count = 1 }, to = [3], size = '1200kB', messages = 1, arrivals = 'together' },
            { kind = 'incast', endpoints = { first = 1, count = 1 }, to = [3], size = '200B', messages = 1000, arrivals = 'together', \
              class = 1, start = '30us' },
        ]",
    );
    // The short packets are as many bytes as 200 full ones.
    assert_near(ends::<2>(&outcome.run())[1], 400.0, 0.02);
}

#[test]
fn weights_that_are_missing_or_out_of_range_are_refused() {
    for weights in ["[1]", "[]", "[1, 0]", "[1, 1001]", "[1, 1, 1, 1, 1, 1, 1, 1, 1]"] {
        let refusal = floods(&[1, 1], &format!("class_weights = {weights}")).build().err().unwrap();
        assert_eq!(refusal.key, "router.class_weights", "{weights}");
    }
}

#[test]
fn each_congestion_control_follows_the_weights_or_is_refused() {
    let controls = [("uet", "nscc"), ("uet", "rccc"), ("uet", "swift"), ("uet", "dctcp"), ("uet", "none")];
    let controls = controls.into_iter().chain(["dcqcn", "hpcc", "dctcp", "swift"].map(|it| ("roce", it)));
    for ((transport, control), weights) in controls.flat_map(|it| [(it, [1, 3]), (it, [3, 1])]) {
        // The two meet on the link between the switches, or on their receiver's.
        for to in [[3, 4], [2, 2]] {
            let flow = |class: usize| {
                let ends = format!("endpoints.list = [{class}], to = [{}], class = {class}", to[class]);
                format!("{{ kind = 'incast', {ends}, messages = 1, arrivals = 'together', size = '12MB' }}")
            };
            let mut study = Study::whole(&format!(
                "topology = {{ kind = 'mesh', dimensions = [2], endpoints_per_router = 3 }}
                 links = {{ bandwidth = '100Gbps', latency = {{ endpoint = '500ns', local = '500ns' }} }}
                 router = {{ kind = 'ethernet', delay = '300ns', trimming = {}, class_weights = {weights:?} }}
                 transport = {{ kind = '{transport}', congestion_control = '{control}', mtu = '1200B', header = '50B' }}
                 traffic = [{}, {}]",
                transport == "uet",
                flow(0),
                flow(1)
            ));
            if control == "hpcc" {
                assert_eq!(study.build().err().expect("it is not refused").key, "router.class_weights");
                continue;
            }
            // With three quarters of the link, 10,000 packets take the time of 13,333. Swift yields a little more, and DCQCN leaves links idle.
            let (ends, heavy) = (ends::<2>(&study.run()), usize::from(weights[1] == 3));
            let is_right = (ends[heavy] / 13_333.0 - 1.0).abs() < 0.12 || control == "dcqcn";
            assert!(is_right && ends[heavy] < ends[1 - heavy], "{ends:?} in\n{study}");
        }
    }
}

#[test]
fn acknowledgements_of_any_size_leave_data_half_of_a_link() {
    // Endpoint 2's short messages draw acknowledgements that would fill its link several times.
    let study = floods(&[], "trimming = false").with(
        "traffic = [
            { kind = 'incast', endpoints.list = [3], to = [2], size = '240kB', messages = 1, arrivals = 'together' },
            { kind = 'incast', endpoints.list = [2], to = [0, 1], size = '100B', messages = 2000, arrivals = 'together' },
        ]",
    );
    for ack in ["250B", "625B", "1250B"] {
        let keys = format!("transport = {{ ack = '{ack}', ack_every = '1B', retransmit_after = '10ms' }}");
        let [end] = ends(&study.with(&keys).run());
        assert!(end < 1.05 * 400.0, "{ack}: {end}");
    }
}

#[test]
fn weights_are_named_as_ignored_if_all_traffic_has_one_class() {
    for (classes, is_ignored) in [([1, 1], true), ([0, 1], false)] {
        let [one, other] =
            classes.map(|class| format!("{{ kind = 'allreduce', size = '1kB', class = {class} }}"));
        let mut study =
            ethernet(&switch(2)).with(&format!("router.class_weights = [1, 3]\ntraffic = [{one}, {other}]"));
        study.build().unwrap();
        assert_eq!(study.ignored.contains(&"router.class_weights".into()), is_ignored);
    }
}
