//! Any batches that are written for another host are read there as the same entries.

#![no_main]

use warpsim_engine::Dictionary;
use warpsim_fuzz::sow;
use warpsim_fuzz::specimen::{Batch, batch_seeds, decode, encode, parse_batches};

libfuzzer_sys::fuzz_target!(init: sow(batch_seeds()), |input: &[u8]| run(input));

fn run(input: &[u8]) {
    let (mut sent, mut received) = (Dictionary::default(), Dictionary::default());
    for batch in parse_batches(input) {
        assert_eq!(as_set(&decode(&encode(&batch, &mut sent), &mut received)), as_set(&batch));
    }
}

fn as_set(batch: &Batch) -> Vec<Vec<u8>> {
    let mut entries = Vec::from_iter(batch.iter().map(|entry| postcard::to_stdvec(entry).unwrap()));
    entries.sort_unstable();
    entries
}
