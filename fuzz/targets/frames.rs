//! Frames from other hosts, at a host that relays over a grid.

#![no_main]

use warpsim_engine::partition::ClusterShape;
use warpsim_engine::worker::Worker;
use warpsim_fuzz::sow;
use warpsim_fuzz::specimen::{MODEL, Port, pool, recording};
use warpsim_model::Time;

const HOSTS: usize = 4;
/// The first host's neighbours in the square.
const PEERS: [usize; 2] = [1, 2];

libfuzzer_sys::fuzz_target!(init: sow(seeds()), |input: &[u8]| run(input));

fn run(input: &[u8]) {
    let Ok(frames) = postcard::from_bytes::<Vec<(bool, &[u8])>>(input) else { return };
    let (pool, mut port) = (pool(&ClusterShape::even(HOSTS, HOSTS), 0, Time::ZERO), Port::default());
    let mut worker = Worker::new(*MODEL, &pool, 0, None);
    for (is_second, frame) in frames.into_iter().take(32) {
        port.deliver(PEERS[usize::from(is_second)], frame.to_vec());
        if port.run(&mut worker, 4).is_err() {
            return;
        }
    }
}

fn seeds() -> Vec<Vec<u8>> {
    let frames = recording(HOSTS).frames.into_iter().map(|(peer, frame)| (peer == PEERS[1], frame));
    let frames = Vec::from_iter(frames.take(16));
    (1..=frames.len()).map(|count| postcard::to_stdvec(&frames[..count]).unwrap()).collect()
}
