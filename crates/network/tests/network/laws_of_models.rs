//! What holds of any transformer, however it is split, on small random ones.

use crate::laws::{Fabric, check};
use crate::study::*;
use crate::training_schedules::split;

const HEADS: u64 = 8;
const HIDDEN: u64 = 64;
const FLOPS: f64 = 1e12;

/// A model and a split of up to 32 ranks. Its weights are counted here, with nothing from the program.
struct Model {
    layers: u64,
    kv_heads: u64,
    feed_forward: u64,
    experts: u64,
    /// The degrees of tensor, expert and pipeline parallelism.
    degrees: [u64; 3],
    keys: String,
}

impl Model {
    fn draw(dice: &mut Fabric) -> Self {
        let degrees @ [t, e, p] =
            dice.pick(&[[1, 1, 1], [8, 1, 1], [4, 1, 2], [2, 2, 2], [1, 2, 4], [1, 4, 2]]);
        let (layers, kv_heads) = (dice.number(p..=3 * p), dice.pick(&[1, 2, 8]));
        let (feed_forward, experts) = (dice.pick(&[32, 256]), e * dice.pick(&[1, 2]));
        let skew = if e > 1 { dice.pick(&[0, 1]) } else { 0 };
        let keys = format!(
            "layers = {layers}, hidden = {HIDDEN}, heads = {HEADS}, kv_heads = {kv_heads}, feed_forward = {feed_forward}, \
             experts = {experts}, expert_skew = {skew}, parallel.tensor = {t}, parallel.expert = {e}, parallel.pipeline = {p}"
        );
        Self { layers, kv_heads, feed_forward, experts, degrees, keys }
    }

    /// A rank has whole heads.
    fn keys_and_values(&self) -> u64 {
        2 * HIDDEN / HEADS * self.kv_heads.div_ceil(self.degrees[0])
    }

    /// A rank's, in one layer.
    fn weights(&self) -> u64 {
        let [t, e, _] = self.degrees;
        HIDDEN * (2 * HIDDEN / t + self.keys_and_values())
            + self.experts / e * 2 * HIDDEN * self.feed_forward / t
    }
}

fn machine() -> Study {
    let keys = format!("host.flops = {FLOPS:e}\ntransport.mtu = '16KiB'\noutput.sample_every = '1s'");
    switch(32).with(UNRELIABLE).with(&keys)
}

#[test]
fn training_exchanges_every_weight_holds_a_plain_count_and_keeps_below_the_peak() {
    check(|dice| {
        let model = Model::draw(dice);
        let ([t, e, p], layers) = (model.degrees, model.layers);
        let (context, vocabulary, m) = (dice.pick(&[1, 2]), dice.pick(&[0, 64, 1024]), 2 * p);
        let schedules =
            ["schedule = '1f1b'", "schedule = 'zero-bubble'", "schedule = 'dualpipe'", "interleave = 2"];
        let schedule = dice.pick(&schedules[..if p == 1 { 2 } else { 3 + usize::from(layers > p) }]);
        let (sharding, splits) = (dice.pick(&["none", "optimizer", "full"]), dice.pick(&[false, true]));
        let overlap = dice.pick(&["[]", "['data']", "['expert']", "['tensor', 'context', 'expert', 'data']"]);
        let entry = format!(
            "kind = 'training', {}, sequence = 256, vocabulary = {vocabulary}, batch = {}, {schedule}, sharding = '{sharding}', \
             overlap = {overlap}, parallel.data = 2, parallel.context = {context}, parallel.sequence = {splits}",
            model.keys,
            2 * e * m
        );
        let [run, wide] =
            [2, 4].map(|it| machine().traffic(&format!("{entry}, gradient_element = '{it}B'")).run());
        split(&run);

        let copies = if schedule.contains("dualpipe") { 2 } else { 1 };
        let (in_a_stage, of_a_pipeline) =
            (2 * context * e * t, layers * model.weights() + 2 * vocabulary * HIDDEN / t);
        let exchanged =
            (wide.count("traffic/0/collective_bytes") - run.count("traffic/0/collective_bytes")) / 2;
        let due = in_a_stage * of_a_pipeline * if sharding == "full" { m } else { copies };

        // The mean stage, with one micro-batch for each stage of the first half.
        let bytes_of_a_weight = if sharding == "none" { 16 } else { 4 * u64::from(sharding != "full") };
        let of_a_token = 10 * HIDDEN / if splits { t } else { 1 } + 4 * (HIDDEN + model.feed_forward) / t;
        let least = (bytes_of_a_weight * copies * of_a_pipeline
            + p.div_ceil(2) * layers * of_a_token * 256 / context)
            / p;
        let (memory, rate) = (run.count("traffic/0/memory_bytes"), run.real("traffic/0/flops_per_rank"));
        (exchanged != due || memory < least || rate > FLOPS).then(|| {
            format!("{exchanged} gradients for {due}, {memory} B for {least}, and {rate} operations a second, in {entry}")
        })
    });
}

#[test]
fn inference_reads_whole_heads_and_holds_no_more_than_its_memory_unless_it_says_so() {
    check(|dice| {
        let model = Model::draw(dice);
        let ([t, e, p], prompt, output) = (model.degrees, dice.pick(&[100, 4000]), 4);
        let layers = model.layers.div_ceil(p);
        let (weights, cache) =
            (2 * layers * model.weights(), 2 * layers * model.keys_and_values() * (prompt + output));
        let memory = dice.pick(&[weights - 1, weights + cache / 2, weights + 100 * cache]);
        // A byte takes a nanosecond.
        let entry = format!(
            "kind = 'inference', {}, requests = 1, rate = 1, prompt = {prompt}, output = {output}, memory_bandwidth = '1GB/s', \
             endpoints.count = {}",
            model.keys,
            t * e * p + dice.number(0..=3)
        );
        let mut study = machine().with(&format!("host.memory = '{memory}B'")).traffic(&entry);
        if let Err(refusal) = study.build() {
            return Some(format!("{refusal:?}, for {entry}"));
        }
        let run = study.run();
        let (token, least) = (
            run.count("traffic/0/time_per_token_ps/min"),
            2000 * model.layers * model.keys_and_values() * prompt,
        );
        (token < least || run.warns_of("out_of_memory") != (memory < weights + cache)).then(|| {
            format!(
                "a token takes {token} ps for {least}, with {memory} B, in {entry}: {}",
                run.json["warnings"]
            )
        })
    });
}
