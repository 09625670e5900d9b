//! Batches of events and anti-messages from another host, at a worker that speculates in between.

#![no_main]

use warpsim_engine::Dictionary;
use warpsim_engine::gvt::Report;
use warpsim_engine::partition::ClusterShape;
use warpsim_engine::worker::Worker;
use warpsim_fuzz::sow;
use warpsim_fuzz::specimen::{MODEL, Port, batch_seeds, encode, parse_batches, pool};
use warpsim_model::Time;
use warpsim_model::kernel::Key;

libfuzzer_sys::fuzz_target!(init: sow(batch_seeds()), |input: &[u8]| run(input));

fn run(input: &[u8]) {
    let (pool, mut port) = (pool(&ClusterShape::even(2, 2), 0, Time::ZERO), Port::default());
    let mut worker = Worker::new(*MODEL, &pool, 0, None);
    let mut frame = postcard::to_stdvec(&Report { floor: Key::ZERO, ..Report::EMPTY }).unwrap();
    frame.push(frame.len() as u8);
    port.deliver(1, frame);
    port.run(&mut worker, 2).unwrap();
    let mut dictionary = Dictionary::default();
    for batch in parse_batches(input).iter().take(16) {
        let mut frame = encode(batch, &mut dictionary);
        frame.push(0);
        port.deliver(1, frame);
        if port.run(&mut worker, 4).is_err() {
            return;
        }
    }
}
