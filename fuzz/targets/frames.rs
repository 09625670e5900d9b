//! Frames from other hosts, at a gateway that relays over a grid.

#![no_main]

use warpsim_engine::gvt::{Gateway, Grid};
use warpsim_fuzz::sow;
use warpsim_fuzz::specimen::{close_rounds, plan, recording};

const HOSTS: u8 = 4;

libfuzzer_sys::fuzz_target!(init: sow(seeds()), |input: &[u8]| run(input));

fn run(input: &[u8]) {
    let Ok(frames) = postcard::from_bytes::<Vec<(u8, &[u8])>>(input) else { return };
    let mut gateway = gateway();
    for (peer, frame) in frames {
        close_rounds(&mut gateway);
        if gateway.handle_frame((peer % HOSTS).into(), frame).is_err() {
            return;
        }
        while gateway.poll_frame().is_some() {}
    }
}

fn gateway() -> Gateway {
    let hosts = HOSTS.into();
    Gateway::new(&plan(hosts, hosts), Grid::with_dimensions(hosts, 2))
}

fn seeds() -> Vec<Vec<u8>> {
    let seed = |batch: &Vec<u8>| {
        let mut sender = gateway();
        sender.handle_batch(batch).unwrap();
        let mut frames = Vec::new();
        close_rounds(&mut sender);
        while let Some((_, frame)) = sender.poll_frame() {
            frames.extend([1u8, 2, 2, 1].map(|peer| (peer, frame.clone())));
        }
        postcard::to_stdvec(&frames).unwrap()
    };
    recording().batches.iter().take(4).map(seed).collect()
}
