//! Batches of events and anti-messages, at a worker that speculates in between.

#![no_main]

use warpsim_engine::gvt::Round;
use warpsim_engine::worker::Worker;
use warpsim_fuzz::sow;
use warpsim_fuzz::specimen::{MODEL, options, plan, recording, report};
use warpsim_model::Key;

libfuzzer_sys::fuzz_target!(init: sow(seeds()), |input: &[u8]| run(input));

fn run(input: &[u8]) {
    let Ok(batches) = postcard::from_bytes::<Vec<&[u8]>>(input) else { return };
    let mut worker = Worker::start(&*MODEL, &plan(1, 2), 0, options());
    let mut first = report(&mut worker, |_, _| {});
    first.floor = Key::ZERO;
    worker.handle_round(&Round::close([first].into_iter(), None));
    for batch in batches.into_iter().take(16) {
        if worker.handle_batch(batch).is_err() {
            return;
        }
        (0..8).for_each(|_| _ = worker.advance());
        worker.poll_output(|_, _| {});
    }
}

fn seeds() -> Vec<Vec<u8>> {
    let batches = recording().batches;
    (1..=batches.len().min(8)).map(|count| postcard::to_stdvec(&batches[..count]).unwrap()).collect()
}
