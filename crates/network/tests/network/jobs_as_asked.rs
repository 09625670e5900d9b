//! A job has the shape, the endpoints and the waits that its scenario asks for.

use crate::chakra::{time, trace};
use crate::chakra_writer::Node;
use crate::study::*;

/// DeepSeek-V3's Technical Report, section 4.2: 128 heads, with queries and keys of 128 + 64 elements and values of 128.
#[test]
fn a_pair_of_tokens_costs_what_the_presets_heads_need() {
    const TOKENS: f64 = 16384.0;
    for (preset, split, operations) in
        [("llama3-70b", "tensor", 2 * 64 * 256), ("deepseek-v3", "expert", 2 * 128 * 320)]
    {
        let first_token = |prompt: f64| {
            let entry = format!(
                "kind = 'inference', preset = '{preset}', layers = 1, parallel.{split} = 1, endpoints.count = 1, \
                 memory_bandwidth = '100Tbps', requests = 1, rate = 1, prompt = {prompt}, output = 2"
            );
            let run = switch(2).with("host.flops = 1e15").traffic(&entry).run();
            run.real("traffic/0/time_to_first_token_ps/max") * 1e3
        };
        // A prompt of twice the length has TOKENS² more pairs than two prompts, and the same other work.
        let for_pairs = first_token(2.0 * TOKENS) - 2.0 * first_token(TOKENS);
        assert_near(for_pairs / TOKENS.powi(2), operations.into(), 0.01);
    }
}

#[test]
fn writing_out_a_value_of_a_preset_changes_nothing() {
    let rate = |key: &str| {
        let entry = format!(
            "kind = 'training', preset = 'deepseek-v3', layers = 1, batch = 1, endpoints.count = 1, \
             parallel = {{ expert = 1, pipeline = 1 }} {key}"
        );
        switch(2).with("host.flops = 5e14").traffic(&entry).run().real("traffic/0/tokens_per_second")
    };
    for key in [", hidden = 7168", ", heads = 128", ", kv_width = 576"] {
        assert_near(rate(key), rate(""), 0.0);
    }
}

#[test]
fn an_inference_job_keeps_to_its_endpoints() {
    let service = |prefill: &str| {
        switch(16).with("host.flops = 5e14").traffic(&format!(
            "kind = 'inference', layers = 1, hidden = 64, requests = 4, rate = 1e6, prompt = 4, output = 2, \
             endpoints.first = 8, prefill = {{ {prefill} }}"
        ))
    };
    for prefill in ["random = 4", "first = 8, count = 4"] {
        assert_near(service(prefill).run().real("traffic/0/ranks"), 8.0, 0.0);
    }
    assert_eq!(service("count = 4").build().err().expect("it is refused").key, "traffic.0.prefill");
}

#[test]
fn an_entry_waits_for_the_starts_of_those_that_it_follows_and_has_no_part_in() {
    let sum = "kind = 'allreduce', size = '8B'";
    let half = format!("{sum}, endpoints.count = 4, start = '1ms'");
    for (first, begins) in [(&*half, 2e9), (sum, 1e9)] {
        let traffic = format!(
            "traffic = [{{ name = 'a', {first} }}, {{ name = 'b', after = 'a', {half} }}, {{ after = 'b', {sum} }}]"
        );
        let run = switch(8).with(&traffic).check();
        assert_near(run.real("completion_time_ps"), begins, 0.01);
        assert_near(run.real("completion_time_ps") - run.real("traffic/2/iteration_time_ps"), begins, 0.01);
    }
}

/// Two sends of 50 µs each on one link, and then a computation of 1,000 µs.
fn sends_and_computes() -> Study {
    let sender = [Node::send(1, 600_000), Node::send(1, 600_000), Node::compute(1000, 0).after(1)];
    trace(&[&sender, &[Node::receive(0, 600_000), Node::receive(0, 600_000)]])
}

#[test]
fn a_chakra_send_lasts_as_long_as_the_planes_that_it_takes_need() {
    let planes = sends_and_computes().with("topology.planes = 4");
    for (study, planes_taken) in [
        (planes.clone(), 4.0),
        (planes.with("routing.kind = 'spray'"), 4.0),
        (ethernet(&planes).with("transport = { load_balancing = 'ecmp', connections = 1 }"), 1.0),
        (ethernet(&planes), 4.0),
    ] {
        assert_near(time(&study) as f64 - 1e9, 1e8 / planes_taken, 0.01);
    }
}

#[test]
fn a_chakra_send_takes_twice_as_long_behind_as_many_bytes_of_other_traffic() {
    let study = sends_and_computes().with(
        "traffic = [
            { kind = 'incast', endpoints.count = 1, to = [1], arrivals = 'together', messages = 1, size = '1200kB' },
            { kind = 'trace', file = 'x.0.et', start = '1ns' },
        ]",
    );
    assert_near(study.run().real("traffic/1/iteration_time_ps") - 1e9, 2e8, 0.05);
}
