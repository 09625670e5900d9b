//! Frames from other hosts, at a gateway that relays over a grid.

#![no_main]

use warpsim_engine::gvt::{Gateway, Grid, Report, Round};
use warpsim_fuzz::sow;
use warpsim_fuzz::specimen::{plan, traces};

const HOSTS: u8 = 4;

libfuzzer_sys::fuzz_target!(init: sow(seeds()), |input: &[u8]| run(input));

fn run(input: &[u8]) {
    let Ok(frames) = postcard::from_bytes::<Vec<(u8, &[u8])>>(input) else { return };
    let hosts = HOSTS.into();
    let mut gateway = Gateway::new(&plan(hosts, hosts), Grid::with_dimensions(hosts, 2));
    for (peer, frame) in frames {
        while let Some(part) = gateway.poll_output(|_, _| {}) {
            gateway.handle_round(&Round::close([Report::EMPTY].into_iter(), Some(part)));
        }
        if gateway.handle_frame((peer % HOSTS).into(), frame).is_err() {
            return;
        }
        while gateway.poll_frame().is_some() {}
    }
}

fn seeds() -> Vec<Vec<u8>> {
    let seed = |batch: &Vec<u8>| {
        let mut sender = Gateway::new(&plan(HOSTS.into(), HOSTS.into()), Grid::with_dimensions(HOSTS.into(), 2));
        sender.handle_batch(batch).unwrap();
        let mut frames = Vec::new();
        while let Some(part) = sender.poll_output(|_, _| {}) {
            sender.handle_round(&Round::close([Report::EMPTY].into_iter(), Some(part)));
        }
        while let Some((_, frame)) = sender.poll_frame() {
            frames.extend([1u8, 2, 2, 1].map(|peer| (peer, frame.clone())));
        }
        postcard::to_stdvec(&frames).unwrap()
    };
    traces().batches.iter().take(4).map(seed).collect()
}
