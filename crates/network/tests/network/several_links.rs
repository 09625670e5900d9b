//! A sender whose own link is faster than the links beyond it.

use crate::study::*;

/// Eight chips with a link between each pair. A chip can fill all seven.
fn board() -> Study {
    Study::whole(
        "topology = { kind = 'hyperx', dimensions = [8], endpoints_per_router = 1 }
         router = { delay = '50ns', buffer = '256KiB' }
         links.bandwidth = { endpoint = '336GB/s', local = '48GB/s' }
         links.latency = { endpoint = '10ns', local = '700ns' }",
    )
}

fn microseconds(study: &Study) -> f64 {
    let outcome = study.run();
    assert!(outcome.delivered_everything());
    outcome.real("completion_time_ps") / 1e6
}

/// Endpoint 0 sends messages of these sizes to these destinations, in this order.
fn sending(study: &Study, messages: &[(u32, &str)]) -> Study {
    let entry = |(start, (to, size)): (usize, &(u32, &str))| {
        format!(
            "{{ kind = 'incast', endpoints.count = 1, to = [{to}], arrivals = 'together', messages = 1, size = '{size}', \
             start = '{start}ns' }}"
        )
    };
    study.with(&format!("traffic = [{}]", Vec::from_iter(messages.iter().enumerate().map(entry)).join(", ")))
}

#[test]
fn an_all_to_all_fills_all_the_links_of_a_full_mesh() {
    let on_one_link = 2e6 * (4160.0 / 4096.0) / 48e3;
    for (keys, planes) in [
        ("", 1.0),
        (UNRELIABLE, 1.0),
        ("router.buffer = '64MiB'", 1.0),
        ("transport.window = '96KiB'", 1.0),
        ("topology.planes = 2\nrouting.kind = 'spray'", 2.0),
    ] {
        let study = board().with(keys).traffic("kind = 'alltoall', algorithm = 'direct', size = '2MB'");
        assert_near(microseconds(&study) * planes, on_one_link, 0.12);
    }
}

#[test]
fn a_message_for_a_slow_link_holds_up_none_behind_it() {
    let queue = [(1, "1MB"), (1, "1MB"), (1, "1MB"), (2, "100kB")];
    let outcome = sending(&board(), &queue).check();
    assert!(outcome.count("traffic/3/completion_time_ps") < 4_000_000);
    let [first, second] = [0, 1].map(|entry| outcome.real(&format!("traffic/{entry}/completion_time_ps")));
    assert_near(second, 2.0 * first, 0.05);
}

#[test]
fn where_no_path_narrows_messages_go_in_their_order() {
    let study = board().with("links.bandwidth.endpoint = '24GB/s'");
    let outcome = sending(&study, &[(1, "1MB"), (2, "1MB")]).run();
    let [first, second] = [0, 1].map(|entry| outcome.real(&format!("traffic/{entry}/completion_time_ps")));
    assert_near(second, 2.0 * first, 0.03);
}

#[test]
fn more_destinations_than_there_are_turns_all_get_their_messages() {
    let wide =
        board().with("topology.dimensions = [100]\nlinks.loss = 0.01\ntransport.retransmit_after = '20us'");
    let study = wide.traffic(
        "kind = 'uniform', endpoints.count = 100, arrivals = 'together', messages = 150, size = '9kB'",
    );
    assert!(study.run().delivered_everything());
}
