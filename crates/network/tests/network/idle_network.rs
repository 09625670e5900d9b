//! What a lone message takes, against figures that are worked out without running it.

use warpsim_model::Random;

use crate::study::*;

fn alone(study: &Study, to: u32, bytes: u64) -> Study {
    let message = format!("messages = 1, arrivals = 'together', size = '{bytes}B'");
    study.flow(0, to, &message).with("output.records = ['messages']")
}

#[track_caller]
fn assert_has_no_slowdown(study: &Study, slack: u64) {
    let [[latency, idle]] = study.run().rows("messages", ["latency_ps", "idle_latency_ps"])[..] else {
        panic!()
    };
    assert!((idle..=idle + slack).contains(&latency), "{latency} is not {idle} in\n{study:?}");
}

#[test]
fn a_lone_message_takes_exactly_its_idle_latency() {
    let mut random = Random::new(1, 0);
    for round in 0..600 {
        let routers = 2 + random.below(5) as u32;
        let mut link = |ends: String| {
            format!(
                "{ends},{}ns,{}Gbps\n",
                1 + random.below(300),
                [7, 25, 100, 100, 400][random.below(5) as usize]
            )
        };
        let mut line = link("0,e0".into()) + &link(format!("{},e1", routers - 1));
        (1..routers).for_each(|router| line += &link(format!("{},{router}", router - 1)));
        let roomy =
            Study::new("topology = { kind = 'graph', file = 'line' }\ntransport.window = '4MiB'").file(&line);
        let credit = roomy.with("router.buffer = '4MiB'");
        let switched = ethernet(&roomy).with("router.queue = '64MiB'");
        let study = match round % 6 {
            0 => credit,
            1 => credit.with("router.queueing = 'fifo'"),
            2 => credit.with("topology.planes = 3\nrouting.kind = 'spray'"),
            3 => switched,
            4 => switched.with("router.forwarding = 'cut-through'"),
            _ => switched.with("topology.planes = 2\ntransport.load_balancing = 'ecmp'"),
        };
        let most = [1200, 5000, 100_000][random.below(3) as usize];
        // No two packets of a source leave in the same picosecond, even into different planes.
        let slack = if round % 6 == 2 { 2 } else { 0 };
        assert_has_no_slowdown(&alone(&study, 1, 1 + random.below(most)), slack);
    }
}

#[test]
fn a_path_of_any_length_has_its_idle_latency() {
    let line: String =
        (1..700).map(|router| format!("{},{router},{}ns\n", router - 1, router % 9 + 1)).collect();
    for study in [mesh("[700]"), Study::new("topology = { kind = 'graph', file = 'line' }").file(&line)] {
        assert_has_no_slowdown(&alone(&study, 699, 3000), 0);
    }
}

#[test]
fn a_small_window_is_named_where_bandwidths_differ() {
    let study = Study::new("topology = { kind = 'fat-tree', radix = 4, tiers = 3 }").with(
        "links.bandwidth = { endpoint = '25Gbps', local = '400Gbps', global = '400Gbps' }
        links.latency = { local = '5ns', global = '5ns' }
        transport.window = '1200B'",
    );
    assert!(alone(&study, 15, 1_000_000).run().warns_of("window_limited"));
}
