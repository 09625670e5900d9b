//! What LPs hold must not grow with the length of a run. A snapshot or a checkpoint is as large as that.

use warpsim_engine::gvt::Grid;
use warpsim_engine::partition::{ClusterShape, Partition};
use warpsim_engine::worker::{NoPeers, Options, Outcome, Pool, Step, Worker};
use warpsim_model::{Model, Time};
use warpsim_network::with_model;

use crate::study::*;

/// The size of the checkpoint at `time`, less the time series, which has a row for each interval by design.
fn checkpoint_bytes(study: &Study, time: &str) -> usize {
    let network = study.with(WHOLE_RUN).with("output.sample_every = '1s'").build().unwrap();
    with_model!(network, |model| checkpoint_bytes_of(model, time))
}

fn checkpoint_bytes_of(network: &impl Model, time: &str) -> usize {
    let plan = Partition::new(&network.layout(), &ClusterShape::even(1, 1)).plan(0, 1);
    let options = Options { until: Some(time.parse::<Time>().unwrap()), ..Options::default() };
    let pool = Pool::new(&network.layout(), &plan, Grid::new(1), &options, Time::ZERO);
    let mut worker = Worker::new(network, &pool, 0, None);
    loop {
        match worker.step(&mut NoPeers, false).unwrap() {
            Step::Outcome(Outcome::Cut(checkpoint)) => {
                return checkpoint.shards.iter().map(|shard| shard.bytes.len()).sum();
            }
            Step::Outcome(_) => panic!("the run ended before {time}"),
            _ => {}
        }
    }
}

#[track_caller]
fn assert_flat(study: &Study) {
    let [early, late] = ["1ms", "4ms"].map(|time| checkpoint_bytes(study, time));
    assert!(late < early + early / 3, "the state grew from {early} to {late} bytes in\n{study}");
}

const INCAST: &str = "kind = 'incast', to = [0], messages = 100000, size = '1200B', load = 1";

#[test]
fn an_overloaded_source_does_not_hold_its_backlog() {
    assert_flat(&switch(6).with(UNRELIABLE).traffic(INCAST));
}

#[test]
fn messages_that_wait_for_a_window_are_not_held_either() {
    let study = switch(6).with("transport.window = '2400B'");
    assert_flat(&study.traffic(INCAST));
    assert_flat(&study.traffic("kind = 'zipf', exponent = 3, messages = 100000, size = '1200B', load = 1"));
}

#[test]
fn nor_are_those_of_several_sources_at_one_endpoint() {
    let background = "kind = 'uniform', messages = 100000, size = { cdf = 'sizes' }, load = 0.2";
    let study = switch(6).with(&format!("traffic = [{{ {INCAST} }}, {{ {background} }}]"));
    let study = study.file("100 0.5\n3000 1");
    assert_flat(&study.with(UNRELIABLE));
    assert_flat(&study.with("transport.window = '2400B'"));
}

#[test]
fn lost_transmissions_are_forgotten() {
    assert_flat(
        &switch(6).with("links.loss = 0.02\ntransport.retransmit_after = '5us'").uniform(20_000, 0.3),
    );
}

#[test]
fn a_backlog_leaves_as_it_was_created() {
    // What a stream creates does not depend on the network, so one that holds nothing up is the reference.
    let study = switch(6).with("output.records = ['messages']").file("100 0.5\n3000 1");
    let entry = |kind: &str| format!("{{ {kind}, messages = 300, size = {{ cdf = 'sizes' }}, load = 0.2 }}");
    let entries = ["kind = 'zipf', exponent = 2", "kind = 'uniform'", "kind = 'shift', by = 1"].map(entry);
    let study = study.with(&format!("traffic = [{}]", entries.join(", ")));
    let messages =
        |study: &Study| study.run().rows("messages", ["created_ps", "source", "destination", "bytes"]);
    let slow = study.with("links.latency.endpoint = '5us'");
    assert_eq!(messages(&slow.with("router.buffer = '1250B'")), messages(&study));
    assert_eq!(messages(&slow.with("transport.window = '1200B'")), messages(&study));
}

#[test]
fn a_backlog_survives_being_saved_and_restored() {
    let study = switch(4).with("transport.window = '1200B'\nlinks.loss = 0.01");
    assert!(study.traffic(&INCAST.replace("100000", "200")).check().delivered_everything());
}

#[test]
fn messages_that_are_lost_for_good_are_forgotten() {
    let study = switch(6).with("links.loss = 0.1").uniform(20_000, 0.2);
    assert_flat(&study.with(UNRELIABLE));
    for retries in 0..2 {
        assert_flat(
            &study.with(&format!("transport = {{ retransmit_after = '5us', max_retries = {retries} }}")),
        );
    }
}

#[test]
fn the_transport_headers_of_packets_that_credit_routers_lose_are_not_held() {
    let keys = "transport = { kind = 'uet', congestion_control = 'none', retransmit_after = '5us' }";
    let study = mesh("[4]").with(keys).with("links.loss = 0.05\ntopology.planes = 2");
    assert_flat(&study.with("topology.endpoints_per_router = 4").uniform(100_000, 0.02));
}
