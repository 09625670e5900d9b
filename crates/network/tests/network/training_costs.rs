//! What a training job's computing takes, what overlap gains and costs, and what a rank holds in memory.

use crate::study::*;
use crate::training::{ACTIVATION, ATTENTION_PS, BOTH_PASSES_PS, PRODUCTS_PS, training};
use crate::training_schedules::split;

const WEIGHTS: u64 = 12 * 256 * 256;
const INPUT: u64 = 128 * 256;

fn computing(keys: &str, host: &str) -> u64 {
    training(&format!("layers = 1, batch = 1, {keys}")).with(host).run().count("traffic/0/computing_ps")
}

#[test]
fn precision_recomputation_attention_and_the_output_layer_each_change_their_own_part() {
    let (products, attention) = (3 * PRODUCTS_PS, 7 * ATTENTION_PS / 2);
    for (keys, host, expected) in [
        ("precision = 'fp8'", "", products / 2 + attention),
        ("precision = 'fp16'", "host.attention_flops = 2.5e11", products + 4 * attention),
        ("recompute = 'attention'", "", BOTH_PASSES_PS + ATTENTION_PS),
        ("recompute = 'full'", "", BOTH_PASSES_PS + PRODUCTS_PS + ATTENTION_PS),
        ("attention = 'unfused'", "host.attention_flops = 1", products + 3 * 2 * ATTENTION_PS),
        ("vocabulary = 1000", "", BOTH_PASSES_PS + 6 * INPUT * 1000),
        ("attention_width = 512, attention_weights = 262144", "", products + 2 * attention),
    ] {
        assert_eq!(computing(keys, host), expected, "{keys}");
    }
}

#[test]
fn memory_traffic_makes_small_micro_batches_slow() {
    // A byte takes a picosecond.
    let host = "host = { flops = inf, memory_bandwidth = '1000GB/s' }";
    let [one, four] = [1, 4].map(|it| {
        let run = training(&format!("layers = 1, batch = 4, micro_batch = {it}")).with(host).run();
        run.real("traffic/0/computing_ps")
    });
    let (reading, streaming) = (3.0 * 4.3 * WEIGHTS as f64, 3.0 * 42.0 * (4 * 3 * INPUT) as f64);
    assert_near(four, reading + streaming + 41.0 * WEIGHTS as f64, 1e-6);
    assert_near(one - four, 3.0 * reading, 1e-6);
}

#[test]
fn full_recomputation_repeats_collectives_and_a_split_sequence_halves_each_but_moves_the_same_bytes() {
    for (more, collectives, passes) in
        [("", 4, 2), (", recompute = 'full'", 6, 3), (", parallel.sequence = true", 8, 2)]
    {
        let run = training(&format!("layers = 1, batch = 1, parallel.tensor = 4{more}")).run();
        assert_eq!(run.count("traffic/0/collective_count"), collectives);
        assert_eq!(run.count("bytes_delivered"), passes * 2 * 6 * ACTIVATION);
    }
}

#[test]
fn overlap_hides_a_kinds_communication_but_for_its_cost() {
    for (kind, keys) in [
        ("tensor", "parallel = { tensor = 2, sequence = true }"),
        ("context", "parallel.context = 2, kv_width = 32"),
        ("data", "parallel.data = 2, sharding = 'full'"),
        ("expert", "parallel.expert = 2, experts = 2"),
    ] {
        let exposed = |overlap: &str, cost: f64| {
            let study = training(&format!("layers = 8, batch = 32, overlap = [{overlap}], {keys}"));
            let run =
                study.with(&format!("host.library.overlap_cost = {cost:?}\ntransport.mtu = '8KiB'")).run();
            (split(&run)[0], crate::training_schedules::exposed(&run, kind))
        };
        let [(computing, whole), free, costly] =
            [("", 0.4), (&*format!("'{kind}'"), 0.0), (&*format!("'{kind}'"), 0.4)]
                .map(|(it, cost)| exposed(it, cost));
        assert_near(costly.0, computing, 1e-6);
        assert!(free.1 < 0.15 * whole, "{kind}: {} of {whole}", free.1);
        assert_near(costly.1 - free.1, 0.4 * (whole - free.1), 0.1);
    }
}

#[test]
fn memory_counts_weights_gradients_and_the_optimiser_as_they_are_sharded_and_the_layers_in_flight() {
    for (keys, expected) in [
        ("parallel.data = 4", 8 * (16 * WEIGHTS + 34 * INPUT)),
        ("parallel.data = 4, gradient_element = '4B', precision = 'fp8'", 8 * (18 * WEIGHTS + 17 * INPUT)),
        (
            "parallel.data = 4, sharding = 'optimizer', recompute = 'full'",
            8 * (7 * WEIGHTS + 2 * INPUT) + 32 * INPUT,
        ),
        ("parallel.data = 4, sharding = 'full'", 8 * (4 * WEIGHTS + 34 * INPUT) + 2 * 4 * WEIGHTS),
        ("parallel = { tensor = 2, pipeline = 4, sequence = true }", 2 * (16 * WEIGHTS + 4 * 34 * INPUT) / 2),
        ("parallel.tensor = 8", 8 * (2 * WEIGHTS + (10 + 24 / 8) * INPUT)),
        ("vocabulary = 100", 8 * (16 * WEIGHTS + 34 * INPUT) + 16 * 2 * 100 * 256 + 4 * 128 * 100),
    ] {
        let study = training(&format!("layers = 8, batch = 4, {keys}")).with("transport.mtu = '8KiB'");
        for (room, warns) in [(expected, false), (expected - 1, true)] {
            let run = study.with(&format!("host.memory = '{room}B'")).run();
            assert_eq!(
                (run.count("traffic/0/memory_bytes"), run.warns_of("out_of_memory")),
                (expected, warns),
                "{keys}"
            );
        }
    }
}

#[test]
fn a_few_layers_of_a_preset_have_their_share_of_its_output_layer() {
    let [one, all] = [1, 80].map(|layers| {
        let split = "{ tensor = 1, pipeline = 1, data = 1 }";
        let entry = format!(
            "kind = 'training', preset = 'llama3-70b', layers = {layers}, batch = 1, parallel = {split}"
        );
        switch(2).with("host.flops = 1e15").traffic(&entry).run().real("traffic/0/computing_ps")
    });
    assert_near(all, 80.0 * one, 1e-6);
}

#[test]
fn what_a_layer_keeps_follows_from_its_shape() {
    let kept = |keys: &str| {
        let memory = |more| {
            training(&format!("layers = 2, batch = 1, {keys}{more}")).run().count("traffic/0/memory_bytes")
        };
        (memory("") - memory(", recompute = 'full'") + 2 * INPUT) / (2 * 128)
    };
    assert_eq!(kept("feed_forward = 600, gated = true, heads = 8, kv_heads = 1"), 7 * 256 + 64 + 2 * 600);
    assert_eq!(
        kept("feed_forward = 100, experts = 8, experts_per_token = 3, shared_experts = 1"),
        9 * 256 + 3 * 256 + 2 * 400
    );
}

#[test]
fn the_busiest_experts_keep_more_activations() {
    let [even, skewed] = [0, 1].map(|skew| {
        let keys = format!("layers = 1, batch = 8, experts = 8, parallel.expert = 8, expert_skew = {skew}");
        training(&keys).run().count("traffic/0/memory_bytes")
    });
    // The most popular of eight experts gets 280 in 761 of the copies, where the mean is one in eight.
    let of_copies = 2.0 * (2 * INPUT + 2 * 2 * 4 * INPUT) as f64;
    assert_near((skewed - even) as f64, (8.0 * 280.0 / 761.0 - 1.0) * of_copies, 1e-6);
}
