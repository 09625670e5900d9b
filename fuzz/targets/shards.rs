//! Shards, as a worker resumes from them.

#![no_main]

use warpsim_engine::partition::ClusterShape;
use warpsim_engine::worker::{Checkpoint, Worker};
use warpsim_fuzz::sow;
use warpsim_fuzz::specimen::{MODEL, Port, pool, recording};

libfuzzer_sys::fuzz_target!(init: sow(seeds()), |input: &[u8]| run(input));

fn run(input: &[u8]) {
    let Ok(checkpoint) = postcard::from_bytes::<Checkpoint>(input) else { return };
    for workers in [1, 2, 4] {
        let pool = pool(&ClusterShape::even(1, workers), 0, checkpoint.time);
        _ = Port::default().run(&mut Worker::new(*MODEL, &pool, 0, Some(checkpoint.clone())), 1);
    }
}

fn seeds() -> Vec<Vec<u8>> {
    let whole = |parts: &[Checkpoint]| {
        let shards = parts.iter().flat_map(|part| part.shards.clone()).collect();
        postcard::to_stdvec(&Checkpoint { time: parts[0].time, shards }).unwrap()
    };
    recording(2).cuts.chunks(2).map(whole).collect()
}
