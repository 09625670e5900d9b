//! Runs that pass the width of a field, or get far in time. Each gives the right figure, or says that it has met a limit.

use crate::study::*;

const DAY_PS: f64 = 86_400e12;

/// One message from endpoint 1 to endpoint 0, across one Ethernet switch.
fn transfer(latency: &str, transport: &str, size: &str) -> Study {
    Study::whole(&format!(
        "topology = {{ kind = 'mesh', dimensions = [1], endpoints_per_router = 2 }}
         links = {{ bandwidth = '100Gbps', latency.endpoint = '{latency}' }}
         router = {{ kind = 'ethernet', delay = '100ns' }}
         transport = {{ mtu = '75B', header = '50B', {transport} }}"
    ))
    .flow(1, 0, &format!("size = '{size}', messages = 1, arrivals = 'together'"))
}

#[track_caller]
fn assert_meets_limit(study: &Study, which: &str) {
    let halt = study.try_run().map(|_| ()).expect_err("it has a result");
    assert!(halt.is_limit() && halt.reason.contains(which), "{}", halt.reason);
}

#[test]
fn an_outage_costs_go_back_n_its_length_however_many_packets_it_loses() {
    let study = transfer("100ns", "kind = 'roce'", "6MB");
    let sound = study.run().real("completion_time_ps") / 1e6;
    // A packet takes 10 ns, so these lose fewer than 2¹⁵, more, and more than 2¹⁶.
    for outage in [320, 335, 670] {
        let fault = format!("kind = 'link-down', endpoint = 0, at = '10us', repair_at = '{}us'", 10 + outage);
        assert_near(study.fault(&fault).run().real("completion_time_ps") / 1e6 - sound, outage.into(), 0.02);
    }
}

#[test]
fn a_negative_acknowledgement_covers_the_packets_before_the_gap() {
    // The outage takes acknowledgements too. Their packets would keep their room in the window, and cost another round trip.
    let study = transfer("1us", "kind = 'roce', congestion_control = 'swift'", "300kB");
    let but_for = |outage: u64| {
        let fault = format!(
            "kind = 'link-down', endpoint = 0, silent = true, at = '10us', repair_at = '{}ns'",
            10_000 + outage
        );
        study.fault(&fault).run().count("completion_time_ps") - 1000 * outage
    };
    // A packet takes 10 ns.
    let times = [480, 1200, 2400].map(but_for);
    assert!(times.iter().all(|time| time.abs_diff(times[0]) <= 10_000), "{times:?}");
}

#[test]
fn only_lost_packets_are_sent_again_however_many_acknowledgements_are_held() {
    // A map has room for 64 packets, and these sizes hold an acknowledgement for 16, 131 and 800.
    for ack_every in ["2kB", "16KiB", "100kB"] {
        for control in ["rccc", "nscc", "none"] {
            let keys = format!("kind = 'uet', congestion_control = '{control}', ack_every = '{ack_every}'");
            let one_path = transfer("20us", &keys, "3MB").with("router.trimming = true");
            // Packets overtake each other by hundreds.
            let uneven = one_path.with(
                "topology = { kind = 'graph', file = 'wiring', endpoints_per_router = 1 }
                 transport.load_balancing = 'oblivious'",
            );
            let uneven = Study::whole(&uneven.to_string().replace("dimensions = [1]", ""))
                .file("0,2,1us\n2,1,1us\n0,3,3us\n3,1,3us\n");
            for study in [one_path, uneven] {
                let outcome =
                    study.fault("kind = 'link-down', endpoint = 1, at = '5us', repair_at = '5.2us'").run();
                let [lost, again] =
                    ["dropped", "retransmitted"].map(|it| outcome.count(&format!("packets/{it}")));
                let trimmed = outcome.count("packets/trimmed");
                assert!(lost > 0 && again == lost + trimmed, "{again} for {lost} and {trimmed} in\n{study}");
            }
        }
    }
}

#[test]
fn a_queue_under_pfc_is_counted_in_full_or_meets_a_limit() {
    let flood = |senders: u32, latency: &str, size: &str| {
        transfer(latency, "kind = 'roce', congestion_control = 'none', retransmit_after = '100s'", "1B")
            .with(&format!("topology.endpoints_per_router = {}\noutput.sample_every = '10ms'", senders + 1))
            .with("transport = { mtu = '60000B', window = '512MiB' }")
            .traffic(&format!(
                "kind = 'incast', to = [0], endpoints.first = 1, arrivals = 'together', messages = 1, size = '{size}'"
            ))
    };
    // All has come before a pause can act, and only one sender's worth has left.
    let peaks = flood(8, "50ms", "500MB").run().rows("links", ["peak_queue_bytes"]);
    assert_near(peaks.last().unwrap()[0] as f64, 3.5e9, 0.01);
    assert_meets_limit(&flood(10, "50ms", "500MB"), "4GiB");
}

#[test]
fn a_path_is_counted_in_full_or_meets_a_limit() {
    for fabric in ["router.kind = 'credit'", "router.kind = 'ethernet'\ntransport.kind = 'uet'"] {
        let row = |routers: u32| {
            let study = mesh(&format!("[{routers}]")).with(fabric).with("transport.retransmit_after = '1s'");
            study.flow(routers - 1, 0, "size = '1B', messages = 1, arrivals = 'together'")
        };
        assert_eq!(row(65_534).run().count("mean_hops"), 65_534);
        assert_meets_limit(&row(65_536), "routers");
    }
}

/// So many jobs of 19 hours, one after another.
fn long_jobs(count: usize) -> Study {
    let job = |nth: usize| {
        let after = nth.checked_sub(1).map_or(String::new(), |last| format!(", after = 'j{last}'"));
        format!(
            "{{ kind = 'allreduce', size = '1KiB', iterations = 19, compute = '3600s', name = 'j{nth}'{after} }}"
        )
    };
    switch(2).with(&format!("traffic = [{}]", Vec::from_iter((0..count).map(job)).join(", ")))
}

#[test]
fn losses_are_mended_and_probes_are_read_until_the_one_end_of_time() {
    for fabric in ["", "router.kind = 'ethernet'\ntransport.kind = 'uet'", "transport.kind = 'roce'"] {
        let study = |jobs| long_jobs(jobs).with(fabric).with("links.loss = 0.002");
        let outcome = study(260).with("output.probes = [{ endpoint = 0, every = '3600s' }]").run();
        let end = outcome.real("completion_time_ps");
        assert!(outcome.json["outcome"] == "completed" && end > 200.0 * DAY_PS, "{fabric}: {}", outcome.text);
        assert_near(outcome.rows("probes", ["time_ps"]).last().unwrap()[0] as f64, end, 0.001);
        assert_meets_limit(&study(280), "time");
    }
}

#[test]
fn a_design_bug_strikes_however_late_it_is_planted() {
    for days in [10, 60, 190] {
        let study =
            long_jobs(260).fault(&format!("kind = 'duplicate-ack', endpoint = 0, at = '{}s'", days * 86_400));
        let halt = study.try_run().map(|_| ()).expect_err("the bug has not struck");
        assert!(!halt.is_limit() && halt.time_ps as f64 >= f64::from(days) * DAY_PS, "{halt:?}");
    }
}

#[test]
fn a_window_that_counts_short_packets_as_full_ones_is_named_with_a_size_that_cures_it() {
    let study = transfer("1us", "kind = 'roce', recovery = 'selective'", "1B").with("transport.mtu = '4KiB'");
    // In bytes, the window is then ample for the link between the switches.
    let further = study.with("topology = { dimensions = [2], endpoints_per_router = 1 }\nlinks.latency = { endpoint = '200ns', local = '500ns' }");
    for (study, size) in [&study, &further].into_iter().flat_map(|it| ["64B", "256B"].map(|size| (it, size)))
    {
        let study = study.flow(1, 0, &format!("size = '{size}', messages = 5000, load = 0.6"));
        let warnings = study.run().json["warnings"].to_string();
        let (_, advice) = warnings.split_once("set `transport.window` to ").expect(&warnings);
        let cured = study.with(&format!("transport.window = '{}'", advice.split(' ').next().unwrap())).run();
        assert!(
            cured.real("message_latency_ps/mean") < 4e6 && !cured.warns_of("window_limited"),
            "{}",
            cured.text
        );
    }
}
