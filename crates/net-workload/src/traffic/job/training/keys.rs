//! The keys of a training job, and the work that follows from them.

use schemars::JsonSchema;
use serde::Deserialize;
use warpsim_model::{Bytes, Invalid};

use super::schedule::Schedule;
use super::{Sharding, Stragglers, TAGS, Training, Work};
use crate::scenario::key_set::Both;
use crate::scenario::keys::{Keys, LONGEST_DELAY};
use crate::traffic::blueprint::Blueprint;
use crate::traffic::job::collective::Algorithm;
use crate::traffic::job::collective::Operation::{Allgather, Allreduce, Alltoall, ReduceScatter};
use crate::traffic::job::estimate::Estimate;
use crate::traffic::job::layout::Layout;
use crate::traffic::job::transformer::experts::{self, Way};
use crate::traffic::job::transformer::grid::Kind::{self, Context, Data, Expert, Pipeline, Tensor};
use crate::traffic::job::transformer::grid::{Grid, share};
use crate::traffic::job::transformer::presets::Preset;
use crate::traffic::job::transformer::{self, ModelKeys, Transformer, bytes};
use crate::traffic::job::{Job, choice};
use crate::traffic::shuffle::Shuffle;

#[derive(Default, Deserialize, JsonSchema)]
pub struct TrainingKeys {
    /// The tokens in a sequence. Default: the `preset`'s.
    sequence: Option<u64>,
    /// The sequences in an iteration, over all replicas. Default: the `preset`'s, rounded up so that they share it equally.
    batch: Option<u64>,
    /// The sequences that go through the pipeline together. Default: `1`.
    micro_batch: Option<u64>,
    /// The virtual stages of each rank. More of them shorten the pipeline's bubble, and send more. Default: `1`.
    interleave: Option<u64>,
    /// What the replicas hold only a share of. Default: `"none"`.
    sharding: Option<Sharding>,
    /// The size of an element of a gradient. Default: that of `element`.
    gradient_element: Option<Bytes>,
    /// How often it is done. Default: `1`.
    iterations: Option<u64>,
    /// Ranks that compute more slowly than the rest.
    stragglers: Option<Stragglers>,
}

pub fn job(
    Both(shape, given): Both<ModelKeys, TrainingKeys>,
    entry: &mut Blueprint,
) -> Result<Job<Training>, Invalid> {
    let (keys, model) = (entry.keys, Transformer::new(&shape, entry.keys)?);
    let preset: TrainingKeys = shape.preset.map(Preset::training).unwrap_or_default();
    let grid = grid(&shape, &model, entry)?;
    let micro_batch = keys.count("micro_batch", given.micro_batch.unwrap_or(1))?;
    let schedule = given.schedule(&preset, micro_batch, &model, &grid, keys)?;
    let sequence = f64::from(keys.count("sequence", given.sequence.or(preset.sequence))?);
    let gradient = given.gradient_element.or(preset.gradient_element).unwrap_or(model.element);
    let gradient = transformer::element(keys, "gradient_element", gradient)?;
    let sharding = given.sharding.or(preset.sharding).unwrap_or(Sharding::None);
    let iterations = keys.repeats("iterations", given.iterations.unwrap_or(1))?;
    let stragglers = given.stragglers.unwrap_or(Stragglers { count: 0, slowdown: 1.0 });
    keys.within("stragglers.count", stragglers.count, 0..=grid.ranks.into())?;
    keys.within("stragglers.slowdown", stragglers.slowdown, 1.0..=1000.0)?;
    choice::check_servers(shape.algorithm, entry)?;
    entry.require_flops()?;

    let collective = |operation, vector: Bytes, kinds: &[Kind], way: Option<Way>| {
        let axis =
            Some(grid.axis(kinds)).filter(|&axis| grid.group_size(axis) > 1 && vector > Bytes::ZERO)?;
        // Only a direct exchange has a message for each pair of ranks, whose size can then be its own.
        let wanted = way.map(|_| Algorithm::Direct).or(shape.algorithm);
        let layout = Layout::new(grid.groups(axis, grid.ranks), entry);
        Some(Work::Collective(choice::preferring(wanted, operation, vector, &layout, entry), axis, way))
    };
    let [t, c, e] = [Tensor, Context, Expert].map(|kind| f64::from(grid.degree(kind)));
    let tokens = f64::from(micro_batch) * sequence / c;
    let operations = [
        model.attention(tokens, tokens * sequence),
        model.feed_forward(tokens, 0.0),
        model.feed_forward(0.0, tokens),
    ];
    let [attention, own, routed] = operations.map(|operations| entry.host_costs().computing(operations / t));
    // The scores are too many to keep, so a backward pass computes them again, as FlashAttention does. All its work is doubled.
    let scores = entry.host_costs().computing(model.scores(tokens * sequence) / t);
    let [attention, attention_back] =
        [attention, attention + scores / 2.0].map(|own| Some(Work::Compute { own, routed: 0.0 }));
    let feed_forward = Some(Work::Compute { own, routed });
    let sum = collective(Allreduce, model.bytes(tokens * model.hidden), &[Tensor], None);
    let routed = model.bytes(tokens * model.experts_per_token * model.hidden / t);
    let [there, back] = [Way::ToExperts, Way::Back]
        .map(|way| collective(Alltoall, routed, &[Expert], (model.skew > 0.0).then_some(way)));
    let [gather, scatter] = [Allgather, ReduceScatter]
        .map(|it| collective(it, model.bytes(c * tokens * model.kv_width / t), &[Context], None));
    let of_weights = |operation, element| {
        let shared = bytes((model.attention_weights + model.dense_weights) / t, element);
        let of_experts = bytes(f64::from(model.experts) / e * model.expert_weights / t, element);
        present(&[
            collective(operation, shared, &[Context, Expert, Data], None),
            collective(operation, of_experts, &[Context, Data], None),
        ])
    };
    let is_sharded = sharding != Sharding::None;
    let micro_batches = f64::from(schedule.micro_batches) * c * e * f64::from(grid.degree(Data));
    let training = Training {
        forward: present(&[gather, attention, sum, there, feed_forward, back, sum]),
        backward: present(&[there, feed_forward, back, sum, gather, attention_back, scatter, sum]),
        gathers: if is_sharded { of_weights(Allgather, model.element) } else { Vec::new() },
        reductions: of_weights(if is_sharded { ReduceScatter } else { Allreduce }, gradient),
        activation_slice: model.bytes(tokens * model.hidden / t),
        order: Shuffle::new(grid.ranks, &mut entry.random),
        loads: experts::loads(&model, grid.degree(Expert), &mut entry.random),
        tokens: micro_batches * tokens,
        operations: 3.0 * micro_batches * f64::from(model.layers) * operations.iter().sum::<f64>(),
        grid,
        schedule,
        sharding,
        iterations,
        stragglers,
    };
    choice::ignore_unless_taken(shape.algorithm, training.collectives().map(|(it, _)| it.algorithm), entry);
    let ranks = training.grid.ranks;
    let volume = estimate(&training, model.layers, entry)?.volume(ranks, ["hidden", "iterations"], entry)?;
    Ok(Job::new(training, ranks, iterations, volume, entry))
}

fn present(works: &[Option<Work>]) -> Vec<Work> {
    works.iter().flatten().copied().collect()
}

/// A preset has as many replicas as fit.
fn grid(shape: &ModelKeys, model: &Transformer, entry: &Blueprint) -> Result<Grid, Invalid> {
    let preset: ModelKeys = shape.preset.map(Preset::training).unwrap_or_default();
    let (mut parallel, endpoints) = (shape.parallel.or(preset.parallel), entry.members.count);
    if shape.preset.is_some() && parallel.data.is_none() {
        parallel.data = Some((endpoints / model.split(&parallel, endpoints, entry.keys)?.ranks).into());
    }
    model.split(&parallel, endpoints, entry.keys)
}

impl TrainingKeys {
    fn schedule(
        &self,
        preset: &Self,
        micro_batch: u32,
        model: &Transformer,
        grid: &Grid,
        keys: Keys,
    ) -> Result<Schedule, Invalid> {
        let stages = grid.degree(Pipeline);
        let most = if stages > 1 { model.layers.div_ceil(stages).into() } else { 1 };
        let interleave = self.interleave.unwrap_or(preset.interleave.unwrap_or(1).min(most));
        let interleave = keys.within("interleave", interleave, 1..=most)? as u32;
        let together = u64::from(micro_batch) * u64::from(grid.degree(Data) * grid.degree(Expert));
        let batch = self.batch.or(preset.batch.map(|batch| batch.next_multiple_of(together)));
        // Each pass of an iteration has a tag of its own.
        keys.within("batch", batch, 1..=together.saturating_mul((TAGS / interleave).into()))?;
        let among = "`micro_batch` × `parallel.data` × `parallel.expert`";
        let micro_batches = share(keys, "batch", keys.count("batch", batch)?, together, among)?;
        Ok(Schedule::new(model.layers, stages, interleave, micro_batches))
    }
}

fn estimate(training: &Training, layers: u32, entry: &Blueprint) -> Result<Estimate, Invalid> {
    let Training { grid, schedule, forward, backward, gathers, reductions, stragglers, .. } = training;
    let (mut estimate, m) = (Estimate::default(), f64::from(schedule.micro_batches));
    let pipelines = f64::from(training.iterations) * f64::from(grid.ranks / schedule.stages);
    let (gathered, reduced) = if training.sharding == Sharding::Full { (2.0 * m, m) } else { (1.0, 1.0) };
    let busiest = training.loads.iter().copied().fold(1.0, f64::max);
    for (works, times, effort) in
        [(forward, m, 1.0), (backward, m, 2.0), (gathers, gathered, 0.0), (reductions, reduced, 0.0)]
    {
        let times = times * pipelines * f64::from(layers);
        for work in works {
            match *work {
                Work::Compute { own, routed } => {
                    let time = effort * (own + routed * busiest) * stragglers.slowdown;
                    if time > LONGEST_DELAY.0 as f64 {
                        let problem = "a layer of the training job would take over an hour";
                        return Err(Invalid::new(
                            "host.flops",
                            problem,
                            "raise it, or make the model smaller",
                        ));
                    }
                    estimate.compute(times * time);
                }
                Work::Collective(it, ..) => estimate.collective(times / f64::from(it.ranks), &it, entry),
            }
        }
    }
    let sends = 2.0 * pipelines * m * f64::from(schedule.virtual_stages() - 1);
    estimate.messages(sends, training.activation_slice, false, entry);
    Ok(estimate)
}
