//! Whatever a gateway takes from its workers, squeezed into frames, comes out at another host as it went in.

#![no_main]

use warpsim_engine::gvt::{Gateway, Grid};
use warpsim_fuzz::sow;
use warpsim_fuzz::specimen::{close_rounds, plan_of, recording};

libfuzzer_sys::fuzz_target!(init: sow(recording().batches), |input: &[u8]| run(input));

fn run(batch: &[u8]) {
    let [mut sender, mut receiver, mut direct] =
        [1, 0, 0].map(|rank| Gateway::new(&plan_of(rank, 2, 2), Grid::new(2)));
    if sender.handle_batch(batch).is_err() {
        return;
    }
    close_rounds(&mut sender);
    while let Some((_, frame)) = sender.poll_frame() {
        receiver.handle_frame(1, &frame).unwrap();
    }
    direct.handle_batch(batch).unwrap();
    assert_eq!(delivered(receiver), delivered(direct));
}

fn delivered(mut gateway: Gateway) -> Vec<u8> {
    let mut bytes = Vec::new();
    gateway.poll_output(|_, batch| bytes.extend_from_slice(batch));
    bytes
}
