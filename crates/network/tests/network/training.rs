//! A training job computes and sends what `journal/training.md` says, in that order.

use crate::study::*;

/// A layer's forward pass with one sequence of 128 tokens and 256 elements, at a million million operations a second: its
/// products, and its attention, which skips the masked half.
pub const PRODUCTS_PS: u64 = 128 * 24 * 256 * 256;
pub const ATTENTION_PS: u64 = 2 * 128 * 128 * 256;
const LAYER_PS: u64 = PRODUCTS_PS + ATTENTION_PS;
/// Attention takes 2.5 times as long on the way back.
const SCORES_PS: u64 = ATTENTION_PS / 2;
pub const BOTH_PASSES_PS: u64 = 3 * LAYER_PS + SCORES_PS;
pub const ACTIVATION: u64 = 128 * 256 * 2;

pub fn training(keys: &str) -> Study {
    let entry = format!("kind = 'training', hidden = 256, sequence = 128, {keys}");
    switch(16).with("host.flops = 1e12").traffic(&entry)
}

/// With a network that takes next to no time.
pub fn ideal(keys: &str) -> Outcome {
    let links = "links = { bandwidth = '1000Tbps', latency.endpoint = '0ns' }\nrouter.delay = '1ps'";
    training(keys).with(links).run()
}

/// An iteration's time, and the part of it in which the average rank does not compute.
fn times(run: &Outcome) -> [f64; 2] {
    let [iteration, computing] =
        ["iteration_time_ps", "computing_ps"].map(|key| run.real(&format!("traffic/0/{key}")));
    [iteration, iteration - computing]
}

#[test]
fn a_pipeline_of_p_stages_with_m_micro_batches_has_a_bubble_of_p_less_one_over_m() {
    for (p, m) in [(1, 3), (2, 1), (4, 2), (4, 4), (4, 9), (8, 32)] {
        let [iteration, exposed] =
            times(&ideal(&format!("layers = 8, batch = {m}, parallel.pipeline = {p}, iterations = 2")));
        assert_near(iteration - exposed, (m * 8 / p * BOTH_PASSES_PS) as f64, 1e-9);
        let bubble = exposed / (iteration - exposed);
        assert!((bubble - (p - 1) as f64 / m as f64).abs() < 1e-4, "{bubble} with p = {p} and m = {m}");
    }
}

#[test]
fn a_stage_goes_forward_and_backward_in_turn_once_the_pipeline_is_full() {
    let study =
        training("layers = 3, batch = 5, parallel.pipeline = 3").with("output.records = ['messages']");
    let sent = study.run().rows("messages", ["source", "created_ps", "destination"]);
    let of_middle = sent.iter().filter(|row| row[0] == 1).map(|row| if row[2] == 2 { 'F' } else { 'B' });
    assert_eq!(String::from_iter(of_middle), "FFBFBFBFBB");
}

#[test]
fn a_dense_model_sends_its_activations_and_gradients() {
    let run = training(
        "layers = 4, batch = 12, micro_batch = 2, parallel = { tensor = 4, pipeline = 2, data = 2 }",
    )
    .check();
    let (activation, gradient, micro_batches) = (2 * ACTIVATION, 12 * 256 * 256 * 2 / 4, 3);
    // Each of the 4 tensor groups has 2 layers, and so has each of the 8 data groups.
    let (of_tensors, of_gradients) = (4 * 2 * 4 * micro_batches, 8 * 2);
    assert_eq!(run.count("traffic/0/collective_count"), of_tensors + of_gradients);
    assert_eq!(run.count("traffic/0/sends"), 16 * micro_batches);
    let bytes =
        of_tensors * 6 * activation + of_gradients * 2 * gradient + 16 * micro_batches * activation / 4;
    assert_eq!(run.count("bytes_delivered"), bytes);
}

#[test]
fn a_mixture_of_experts_routes_each_token_there_and_back_in_each_pass() {
    let run = training(
        "layers = 1, batch = 8, experts = 8, experts_per_token = 1, parallel = { expert = 4, data = 2 }",
    )
    .check();
    let (routings, attention, experts) = (2 * 4, 4 * 256 * 256 * 2, 2 * 8 * 256 * 256 * 2);
    assert_eq!(run.count("traffic/0/collective_count"), routings + 1 + 4);
    assert_eq!(run.count("bytes_delivered"), routings * 3 * ACTIVATION + 14 * attention + 4 * 2 * experts);
}

#[test]
fn gradients_are_reduced_while_earlier_layers_compute_so_only_the_last_is_exposed() {
    let [alone, _] = times(&switch(2).traffic("kind = 'allreduce', size = '1536KiB'").run());
    let [iteration, exposed] = times(&training("layers = 6, batch = 2, parallel.data = 2").run());
    assert!(alone < 2.0 * LAYER_PS as f64);
    assert_eq!([iteration, exposed], [(6 * BOTH_PASSES_PS) as f64 + alone, alone]);
}

#[test]
fn one_straggler_holds_up_all() {
    let keys = "layers = 2, batch = 4, parallel = { tensor = 2, data = 4 }";
    let [even, uneven] =
        ["", ", stragglers = { count = 1, slowdown = 1.5 }"].map(|more| ideal(&format!("{keys}{more}")));
    assert_near(times(&uneven)[0] / times(&even)[0], 1.5, 1e-3);
}

#[test]
fn time_in_which_ranks_only_compute_costs_no_events() {
    let study = training("layers = 2, batch = 4, parallel = { pipeline = 2, data = 2 }").with(UNRELIABLE);
    let [slow, slower] = ["1e10", "1e7"].map(|flops| study.with(&format!("host.flops = {flops}")).run());
    assert_eq!(slow.totals.real, slower.totals.real);
}

#[test]
fn a_model_that_does_not_divide_is_refused_by_key() {
    for (keys, key) in [
        ("layers = 3, batch = 1, parallel.pipeline = 4", "parallel.pipeline"),
        ("layers = 4, batch = 1, parallel.pipeline = 2, interleave = 3", "interleave"),
        ("layers = 1, batch = 1, parallel.order = ['data', 'data']", "parallel.order"),
        ("layers = 1, batch = 1, kv_heads = 2", "heads"),
        ("layers = 1, batch = 1, heads = 2, kv_heads = 3", "kv_heads"),
        ("layers = 1, batch = 1, expert_skew = nan", "expert_skew"),
        ("batch = 1", "layers"),
        ("layers = 1, batch = 6, micro_batch = 2, parallel.data = 2", "batch"),
        ("layers = 1, batch = 2, experts = 3, parallel.expert = 2", "experts"),
        ("layers = 1, batch = 1, experts_per_token = 2", "experts_per_token"),
        ("layers = 1, batch = 9, parallel = { tensor = 2, data = 9 }", "parallel"),
        ("layers = 1, batch = 1, parallel.tensor = 0", "parallel.tensor"),
        ("layers = 1, batch = 1, stragglers = { count = 2, slowdown = 2.0 }", "stragglers.count"),
        ("layers = 1, batch = 1, stragglers = { count = 1, slowdown = 0.5 }", "stragglers.slowdown"),
        (
            "layers = 4, batch = 8, parallel.pipeline = 2, interleave = 2, schedule = 'zero-bubble'",
            "interleave",
        ),
        ("layers = 4, batch = 8, parallel.pipeline = 3, schedule = 'dualpipe'", "parallel.pipeline"),
        ("layers = 4, batch = 6, parallel.pipeline = 4, schedule = 'dualpipe'", "batch"),
        ("layers = 1, batch = 1, servers_per_token = 0", "servers_per_token"),
        ("layers = 1, batch = 5000000", "batch"),
        ("layers = 1000000, batch = 1000000", "iterations"),
    ] {
        assert_eq!(training(keys).build().err().map(|invalid| invalid.key), Some(format!("traffic.0.{key}")));
    }
}

#[test]
fn training_needs_a_rate_of_computing_which_may_be_infinite() {
    let study = switch(2)
        .traffic("kind = 'training', hidden = 8, sequence = 8, layers = 1, batch = 2, parallel.data = 2");
    assert_eq!(study.clone().build().err().map(|invalid| invalid.key).as_deref(), Some("host.flops"));
    let time = |flops| study.with(&format!("host.flops = {flops}")).run().count("completion_time_ps");
    // At the second rate, all of its operations take far less than a picosecond.
    assert!(time("inf").abs_diff(time("1e30")) < 10 && time("inf") < time("1e9"));
}

#[test]
fn a_preset_that_is_too_large_is_refused_with_a_split_that_fits() {
    let refusal = training("preset = 'llama3-405b'").build().err().unwrap();
    let split = "{ tensor = 8, pipeline = 2 }";
    assert!(refusal.fix.ends_with(split), "{refusal:?}");
    assert!(training(&format!("preset = 'llama3-405b', parallel = {split}")).build().is_ok());
}

#[test]
fn interleaving_divides_the_bubble_and_multiplies_the_sends() {
    for (p, v, m) in
        [(2, 2, 2), (4, 2, 8), (4, 3, 4), (4, 6, 6), (3, 4, 7), (8, 3, 16), (4, 2, 29), (4, 3, 11)]
    {
        let run = ideal(&format!(
            "layers = 24, batch = {m}, parallel.pipeline = {p}, interleave = {v}, iterations = 2"
        ));
        assert_near(times(&run)[0], (24 / (p * v) * (m * v + p - 1) * BOTH_PASSES_PS) as f64, 1e-5);
        assert_eq!(run.count("traffic/0/sends"), 2 * 2 * m * (p * v - 1));
    }
}

#[test]
fn a_prime_number_of_micro_batches_holds_hardly_more_activations() {
    let [even, prime] = [28, 29].map(|m| {
        let run = ideal(&format!("layers = 16, batch = {m}, parallel.pipeline = 4, interleave = 4"));
        run.real("traffic/0/memory_bytes")
    });
    assert!(prime < 1.1 * even, "{prime} against {even}");
}

#[test]
fn any_number_of_layers_and_micro_batches_is_computed_and_reduced_exactly_once() {
    for (p, v, layers) in [(2, 1, 3), (4, 1, 7), (4, 2, 5), (4, 2, 6), (3, 3, 10), (8, 2, 14)] {
        for (m, sharding) in (1..=9).zip(["none", "optimizer", "full"].into_iter().cycle()) {
            let run = ideal(&format!(
                "layers = {layers}, batch = {}, parallel = {{ pipeline = {p}, data = 2 }}, interleave = {v}, sharding = '{sharding}'",
                2 * m
            ));
            let [iteration, exposed] = times(&run);
            assert_near(iteration - exposed, (m * layers * BOTH_PASSES_PS) as f64 / p as f64, 1e-6);
            assert_eq!(run.count("traffic/0/collective_count"), layers * [3 * m, 1, 2][m as usize % 3]);
        }
    }
}

#[test]
fn sharding_gathers_weights_and_scatters_gradients_of_their_own_widths() {
    let weights = 2 * 256 * 256 + 2 * 256 * 64 + 3 * 256 * 700;
    for (sharding, bytes_of_a_weight) in [("none", 2 * 4), ("optimizer", 2 + 4), ("full", 3 * (2 + 2 + 4))] {
        let run = training(&format!(
            "layers = 2, batch = 12, parallel.data = 4, heads = 8, kv_heads = 2, feed_forward = 700, gated = true, \
             gradient_element = '4B', sharding = '{sharding}'"
        ));
        assert_eq!(run.run().count("bytes_delivered"), 2 * 3 * weights * bytes_of_a_weight, "{sharding}");
    }
}

#[test]
fn only_the_first_gather_and_the_last_scatter_of_sharded_weights_are_exposed() {
    let [alone, _] =
        times(&switch(2).traffic("kind = 'collective', operation = 'allgather', size = '1536KiB'").run());
    for sharding in ["optimizer", "full"] {
        let run =
            training(&format!("layers = 3, batch = 2, parallel.data = 2, sharding = '{sharding}'")).check();
        assert_eq!(times(&run)[1], 2.0 * alone, "{sharding}");
    }
}

#[test]
fn a_context_group_shares_the_computing_and_exchanges_keys_and_values() {
    let run = training("layers = 1, batch = 1, parallel.context = 4, heads = 4, kv_heads = 1").check();
    assert_eq!(
        times(&run)[0] - times(&run)[1],
        ((3 * 128 * (21 * 256 * 256 + 2 * 128 * 256) + SCORES_PS) / 4) as f64
    );
    assert_eq!(run.count("bytes_delivered"), 3 * 3 * (2 * ACTIVATION / 4) + 6 * 21 * 256 * 256);
}

#[test]
fn the_order_of_the_kinds_decides_whom_a_rank_sends_to() {
    let (gradient, slice) = (12 * 256 * 256, ACTIVATION / 2);
    for (order, expected) in [
        ("[]", [4 * ACTIVATION, gradient, slice]),
        ("['tensor', 'pipeline']", [4 * ACTIVATION, slice, gradient]),
        ("['data', 'pipeline', 'tensor']", [gradient, slice, 4 * ACTIVATION]),
    ] {
        let keys = format!(
            "layers = 2, batch = 2, parallel = {{ tensor = 2, pipeline = 2, data = 2, order = {order} }}"
        );
        let sent = messages(&keys);
        assert_eq!([1, 2, 4].map(|to| sum(&sent, |ends| ends == [0, to])), expected, "{order}");
    }
}

#[test]
fn replicas_sum_their_gradients_even_with_stages_between_them() {
    let split = "{ context = 2, pipeline = 2, data = 2, order = ['context', 'pipeline'] }";
    let sent = messages(&format!("layers = 2, batch = 2, algorithm = 'ring', parallel = {split}"));
    let mut ring = Vec::from_iter(sent.iter().filter(|row| row[2] == 6 * 256 * 256).map(|row| row[1]));
    ring.dedup();
    assert_eq!(ring, [1, 4, 3, 6, 5, 0, 7, 2]);
}

fn messages(keys: &str) -> Vec<[u64; 3]> {
    training(keys)
        .with("output.records = ['messages']")
        .run()
        .rows("messages", ["source", "destination", "bytes"])
}

fn sum(messages: &[[u64; 3]], counts: impl Fn([u64; 2]) -> bool) -> u64 {
    messages.iter().filter(|row| counts([row[0], row[1]])).map(|row| row[2]).sum()
}

#[test]
fn skewed_experts_get_tokens_by_a_zipf_law_but_none_gets_a_token_twice() {
    for (k, shares) in [(1, [0.12, 0.16, 0.24, 0.48]), (3, [6.0, 8.0, 12.0, 13.0].map(|part| part / 39.0))] {
        let keys = format!(
            "layers = 1, batch = 4, experts = 4, experts_per_token = {k}, expert_skew = 1, parallel.expert = 4"
        );
        // Larger messages are gradients.
        let mut sizes =
            Vec::from_iter(messages(&keys).iter().map(|row| row[2]).filter(|&it| it <= ACTIVATION));
        sizes.sort_unstable();
        let expected = shares.map(|share| [(share * (k * ACTIVATION) as f64).round() as u64; 12]);
        assert_eq!(sizes, expected.concat());
        let block = (128 * 16 * 256 * 256) as f64;
        assert_near(
            times(&ideal(&keys))[0],
            3.0 * (LAYER_PS as f64 + (4.0 * shares[3] * k as f64 - 1.0) * block) + SCORES_PS as f64,
            1e-3,
        );
    }
}

#[test]
fn presets_have_their_published_numbers_of_active_weights() {
    // Each without its table of embeddings, which is only looked up.
    for (preset, weights) in
        [("llama3-405b", 405e9 - 2.1e9), ("llama3-70b", 70.5e9 - 1.05e9), ("deepseek-v3", 37.5e9 - 0.9e9)]
    {
        let split = "{ tensor = 1, pipeline = 1, expert = 1, data = 1 }";
        let entry = format!(
            "kind = 'training', preset = '{preset}', sequence = 1, batch = 1, precision = 'bf16', parallel = {split}"
        );
        let run = switch(2).with("host.flops = 1e15").traffic(&entry).run();
        assert_near(run.real("traffic/0/flops_per_rank"), 1e15, 1e-4);
        assert_near(1e15 / run.real("traffic/0/tokens_per_second"), 6.0 * weights, 0.02);
    }
}

/// Its report has 430 TFLOP/s for each GPU if a replica has 32 sequences, and 400 if it has 16.
#[test]
fn llama_3_loses_as_much_by_halving_its_replicas_batches_as_its_report_says() {
    let study = Study::whole(include_str!("../../../../examples/llama3.toml"))
        .with("topology = { children = [32, 8], parents = [1, 32] }\noutput.sample_every = '1s'")
        .with("transport = { mtu = '8MiB', retransmit_after = '1s' }\nrouter.buffer = '64MiB'");
    let [large, small] = [64, 32].map(|batch| {
        let entry = format!("kind = 'training', preset = 'llama3-405b', batch = {batch}");
        study.traffic(&entry).run().real("traffic/0/flops_per_rank")
    });
    assert_near(small / large, 400.0 / 430.0, 0.03);
}

#[test]
fn long_sequences_get_fewer_operations_a_second_than_short_ones_as_in_llama_3s_report() {
    // Two layers of its 405B model, with as many micro-batches as on 16,384 GPUs. There it reports 400 and 380 TFLOP/s.
    let study = Study::whole(include_str!("../../../../examples/llama3.toml")).with(
        "topology = { children = [8, 16], parents = [1, 8] }
         router.buffer = '64MiB'
         transport.mtu = '8MiB'
         host.flops = 6e14",
    );
    let [short, long] = [(8192, 1), (131_072, 16)].map(|(sequence, context)| {
        let entry = format!(
            "kind = 'training', preset = 'llama3-405b', layers = 2, interleave = 1, sequence = {sequence}, batch = {}, \
             parallel = {{ pipeline = 1, context = {context} }}",
            256 / context
        );
        study.traffic(&entry).run().real("traffic/0/flops_per_rank")
    });
    assert!(long < short, "long sequences are too fast: {long} against {short}");
}

#[test]
fn the_output_layers_weights_and_gradients_move_beside_the_layers_work_and_the_embeddings_do_not() {
    let [table, layer] = ["512KiB", "1536KiB"].map(|size| {
        times(
            &switch(2)
                .traffic(&format!("kind = 'collective', operation = 'allgather', size = '{size}'"))
                .run(),
        )[0]
    });
    for sharding in ["optimizer", "full"] {
        let keys =
            format!("layers = 3, batch = 2, vocabulary = 1024, parallel.data = 2, sharding = '{sharding}'");
        assert_near(times(&training(&keys).check())[1], 2.0 * (table + layer), 0.01);
    }
}
