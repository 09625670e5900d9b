//! Any batch that is compressed for another host is expanded there to the same bytes.

#![no_main]

use warpsim_engine::Codec;
use warpsim_fuzz::sow;
use warpsim_fuzz::specimen::recording;

libfuzzer_sys::fuzz_target!(init: sow(recording(2).batches()), |input: &[u8]| run(input));

fn run(input: &[u8]) {
    let (words, _) = input.as_chunks::<8>();
    let (mut frame, mut expanded) = (Vec::new(), Vec::new());
    Codec::default().compress(words.as_flattened(), &mut frame);
    Codec::default().expand(&frame, &mut expanded).unwrap();
    assert_eq!(expanded, words);
}
