//! Shards, as a worker resumes from them.

#![no_main]

use warpsim_engine::worker::{Checkpoint, Worker};
use warpsim_fuzz::sow;
use warpsim_fuzz::specimen::{MODEL, options, plan, recording, report};

libfuzzer_sys::fuzz_target!(init: sow(seeds()), |input: &[u8]| run(input));

fn run(input: &[u8]) {
    let Ok(checkpoint) = postcard::from_bytes::<Checkpoint>(input) else { return };
    for workers in [1, 2, 4] {
        if let Ok(mut worker) = Worker::resume(&*MODEL, &plan(1, workers), 0, options(), &checkpoint) {
            report(&mut worker, |_, _| {});
        }
    }
}

fn seeds() -> Vec<Vec<u8>> {
    let whole = |parts: &[Checkpoint]| {
        let shards = parts.iter().flat_map(|part| part.shards.clone()).collect();
        postcard::to_stdvec(&Checkpoint { time: parts[0].time, shards }).unwrap()
    };
    recording().cuts.chunks(2).map(whole).collect()
}
