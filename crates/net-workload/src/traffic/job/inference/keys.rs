//! The keys of an inference job, and the job that follows from them.

use schemars::JsonSchema;
use serde::Deserialize;
use warpsim_model::{Bandwidth, Invalid};

use super::Inference;
use super::instances::Instances;
use super::passes::Passes;
use super::requests::{MOST, Request, RequestKeys};
use super::scheduler::Limits;
use crate::link::{BANDWIDTHS, BIT_PICOSECONDS_PER_BYTE};
use crate::scenario::key_set::Both;
use crate::traffic::collectives::collective::{Algorithm, Collective, Operation};
use crate::traffic::job::estimate::Estimate;
use crate::traffic::job::layout::Layout;
use crate::traffic::job::transformer::grid::Kind::{Expert, Pipeline, Tensor};
use crate::traffic::job::transformer::memory::Memory;
use crate::traffic::job::transformer::presets::Preset;
use crate::traffic::job::transformer::shard::Shard;
use crate::traffic::job::transformer::{ModelKeys, Transformer, experts, placement};
use crate::traffic::job::{Job, choice};
use crate::traffic::{Blueprint, Members, Selection};

/// What a GPU of today can do while it reads a byte from its memory.
const OPERATIONS_PER_BYTE: f64 = 200.0;
/// Each stage has a batch, and each batch needs tags.
const MOST_STAGES: u32 = 256;

#[derive(Deserialize, JsonSchema)]
pub struct ServingKeys {
    /// The endpoints that read prompts. Default: the rest of `endpoints`.
    prefill: Option<Selection>,
    /// The endpoints that write answers. Default: the rest of `endpoints`, or without `prefill` each does both.
    decode: Option<Selection>,
    /// The most requests in a batch. Default: 256 × `parallel.expert`.
    batch: Option<u64>,
    /// The most tokens of prompts in a pass. A longer prompt has a pass to itself. Default: 8,192 × `parallel.expert`.
    batch_tokens: Option<u64>,
    /// The rate at which a rank reads its weights and its KV cache. Default: `host.memory_bandwidth`, or else a byte for
    /// each 200 of `host.flops`.
    memory_bandwidth: Option<Bandwidth>,
}

impl Inference {
    pub fn new(
        Both(shape, Both(given, requests)): Both<ModelKeys, Both<ServingKeys, RequestKeys>>,
        entry: &mut Blueprint,
    ) -> Result<Self, Invalid> {
        let (keys, model) = (entry.keys, Transformer::new(&shape, entry)?);
        shape.algorithm.check(entry)?;
        entry.require_flops()?;
        entry.check_shared_endpoints()?;
        let instances = given.instances(&shape, &model, entry)?;
        let (grid, ranks) = (&instances.grid, instances.ranks());
        let limit = |key, value: Option<u64>, each: u64| {
            keys.within(key, value.unwrap_or(MOST.min(each * u64::from(grid.degree(Expert)))), 1..=MOST)
        };
        let (batch, tokens) =
            (limit("batch", given.batch, 256)?, limit("batch_tokens", given.batch_tokens, 8192)?);
        let (loads, shard) = (experts::loads(&model, grid, entry), Shard::new(&model, grid));
        let requests = requests.draw(entry)?;
        let (memory, room) = memory(&model, &shard, grid.degree(Pipeline), &requests, entry);
        let limits = Limits { requests: batch, tokens };
        let mut warnings = placement::warnings(grid, ranks, entry);
        warnings.extend(memory.warning("Split it more.", entry));
        let most_tokens =
            requests.iter().map(|it| it.prompt.into()).fold(limits.tokens, u64::max) + limits.requests;
        let [tensor, expert] =
            [Tensor, Expert].map(|kind| Layout::new(grid.groups(grid.axis(&[kind]), ranks), entry));
        let vectors =
            (0..=most_tokens.ilog2()).map(|power| model.bytes(f64::from(1 << power) * model.hidden));
        let sums = Vec::from_iter(vectors.map(|it| {
            choice::preferring(
                shape.algorithm.of(Operation::Allreduce),
                Operation::Allreduce,
                it,
                &tensor,
                entry,
            )
        }));
        let route =
            choice::preferring(Some(Algorithm::Direct), Operation::Alltoall, sums[0].vector, &expert, entry)
                .posted_by_gpus();
        let taken =
            sums.iter().chain([&route]).filter(|it| it.ranks > 1).map(|it| (it.operation, it.algorithm));
        shape.algorithm.ignore_unless_taken(taken, entry);
        let operation_time = entry.host_costs().computing(1.0);
        entry.gpu_keys.extend(given.memory_bandwidth.is_none().then_some("memory_bandwidth"));
        let byte_time = match given.memory_bandwidth.or(entry.host_costs().memory_bandwidth) {
            Some(rate) => {
                BIT_PICOSECONDS_PER_BYTE as f64 / keys.within("memory_bandwidth", rate, BANDWIDTHS)?.0 as f64
            }
            None => OPERATIONS_PER_BYTE * operation_time,
        };
        let passes = Passes {
            model,
            shard,
            instances,
            requests,
            loads,
            sums,
            route,
            operation_time,
            byte_time,
            memory,
            room,
            warnings,
        };
        let (estimate, pass_count) = estimate(&passes, limits, most_tokens as f64, entry);
        // A rank computes twice for each layer. A message through shared ports has a head, a tail, and an alarm at either port.
        let ranks_of_a_layer = passes.instances.grid.ranks / passes.instances.grid.degree(Pipeline);
        let computations = 2.0 * pass_count * f64::from(passes.model.layers) * f64::from(ranks_of_a_layer);
        let events_in_servers = computations + 3.0 * estimate.in_servers;
        let mut volume = estimate.volume(ranks, ["hidden", "requests"], entry)?;
        volume.end = passes.requests.last().map_or(volume.end, |last| last.arrival.max(volume.end));
        let iterations = (!passes.requests.is_empty()).into();
        Ok(Self { job: Job::new(passes, ranks, iterations, volume, entry), limits, events_in_servers })
    }
}

impl ServingKeys {
    /// It also puts the entry's members in the order of the job's ranks.
    fn instances(
        &self,
        shape: &ModelKeys,
        model: &Transformer,
        entry: &mut Blueprint,
    ) -> Result<Instances, Invalid> {
        let keys = entry.keys;
        let mut parallel =
            shape.parallel.or(shape.preset.map(Preset::inference::<ModelKeys>).unwrap_or_default().parallel);
        if parallel.data.take().is_some() {
            entry.ignore("parallel.data", "there are as many instances as the endpoints hold");
        }
        if parallel.sequence.is_some() {
            entry.ignore("parallel.sequence", "only training splits a sequence");
        }
        if parallel.context.is_some_and(|ranks| ranks != 1) {
            return Err(keys.invalid(
                "parallel.context",
                "only training splits a sequence",
                "use 1, and raise `parallel.tensor`",
            ));
        }
        let mut pools = self.pools(entry)?;
        let fewest = pools.iter().map(|(pool, _)| pool.count).min().unwrap_or(0);
        let grid = model.split(&parallel, fewest, keys)?;
        keys.within("parallel.pipeline", grid.degree(Pipeline), 1..=MOST_STAGES)?;
        let mut counts = [0; 2];
        for (count, (pool, is_counted)) in counts.iter_mut().zip(&mut pools) {
            if !*is_counted {
                placement::align(&grid, pool, entry.servers());
            }
            *count = pool.count / grid.ranks;
        }
        let all = |each: [u32; 2]| {
            let taken =
                pools.iter().zip(each).flat_map(|((pool, _), count)| pool.iter().take(count as usize));
            Members::listed(taken.collect())
        };
        entry.members = all([u32::MAX; 2]).and(all(counts.map(|it| it * grid.ranks))).map_err(|both| {
            let fix = "keep them apart, or leave out both keys to have each endpoint do both";
            keys.invalid("decode", format!("{both:?} is in `prefill` too"), fix)
        })?;
        Ok(Instances { grid, prefills: counts[0], decodes: counts[1] })
    }

    /// The endpoints of each role, and whether the scenario says how many they are.
    fn pools(&self, entry: &mut Blueprint) -> Result<Vec<(Members, bool)>, Invalid> {
        let mut roles = [("prefill", &self.prefill), ("decode", &self.decode)];
        roles.sort_by_key(|(_, given)| given.as_ref().map_or(2, |it| it.is_random().into()));
        let [(first_key, Some(first)), (key, second)] = roles else {
            return Ok(vec![(entry.members.clone(), entry.is_counted)]);
        };
        let are_counted =
            [first.is_counted(), second.as_ref().map_or(entry.is_counted, Selection::is_counted)];
        let first = entry.subset(first_key, first)?;
        let second = match second {
            Some(second) => entry.subset(key, second)?,
            None => entry.members.without(&first).ok_or_else(|| {
                entry.keys.invalid(
                    first_key,
                    format!("it leaves no endpoint for `{key}`"),
                    "select fewer, or leave it out to have each endpoint do both",
                )
            })?,
        };
        let mut pools = Vec::from_iter([first, second].into_iter().zip(are_counted));
        pools.rotate_left((first_key == "decode").into());
        Ok(pools)
    }
}

/// What the fullest rank needs to serve the longest request, and the tokens of caches that it has room for.
/// A model whose weights alone do not fit has a warning, and no such limit.
fn memory(
    model: &Transformer,
    shard: &Shard,
    stages: u32,
    requests: &[Request],
    entry: &mut Blueprint,
) -> (Memory, Option<u64>) {
    let layers = f64::from(model.layers.div_ceil(stages));
    let weights = layers * shard.weights().iter().sum::<f64>() * model.input_element.0 as f64;
    let of_a_token = layers * shard.kv_width * model.element.0 as f64;
    let longest = requests.iter().map(|it| it.cached(true)).max().unwrap_or(0);
    let memory = Memory(vec![
        (weights, "of weights"),
        (longest as f64 * of_a_token, "for the longest request's cache"),
    ]);
    let room = entry.gpu_memory().filter(|room| room.0 as f64 > weights);
    (memory, room.map(|room| ((room.0 as f64 - weights) / of_a_token) as u64))
}

/// It takes each prompt to have a pass of its own, and all other passes to have the batch that Little's law gives.
/// The number of passes comes with it.
fn estimate(passes: &Passes, limits: Limits, most_tokens: f64, entry: &Blueprint) -> (Estimate, f64) {
    let (Passes { model, instances, requests, .. }, mut estimate) = (passes, Estimate::default());
    let Some(last) = requests.last() else { return (estimate, 0.0) };
    let total = |part: fn(&Request) -> u32| requests.iter().map(|it| f64::from(part(it))).sum::<f64>();
    let (count, prompts, outputs) = (requests.len() as f64, total(|it| it.prompt), total(|it| it.output - 1));
    let ([t, e, p], layers) = (
        [Tensor, Expert, Pipeline].map(|kind| f64::from(instances.grid.degree(kind))),
        f64::from(model.layers),
    );
    let (weights, weight_time) =
        (layers * model.active_weights(), model.input_element.0 as f64 * passes.byte_time);
    let decoders = f64::from(if instances.decodes > 0 { instances.decodes } else { instances.prefills });
    let in_progress =
        outputs * weights * weight_time / t / decoders / (last.arrival - entry.start).0.max(1) as f64;
    let batch = in_progress.clamp(1.0, count.min(limits.requests as f64));
    // The last adds nothing but the largest messages.
    for (times, tokens) in [(count, prompts / count), (outputs / batch, batch), (0.0, most_tokens)] {
        let sum = Collective {
            vector: model.bytes(tokens * model.hidden),
            ..passes.sums[(tokens as u64).ilog2() as usize]
        };
        estimate.collective(2.0 * times * layers, &sum, entry);
        let vector = passes.slice(tokens * model.experts_per_token * model.hidden / e);
        estimate.collective(2.0 * times * layers, &Collective { vector, ..passes.route }, entry);
        estimate.messages(times * t * (p - 1.0), passes.slice(tokens * model.hidden), false, entry);
        estimate.compute(times * weights * weight_time.max(2.0 * tokens * passes.operation_time));
    }
    for (times, tokens) in
        [(count, prompts / count), (0.0, most_tokens)].into_iter().filter(|_| instances.decodes > 0)
    {
        estimate.messages(times * t * p, passes.cache(tokens * (layers / p).ceil()), false, entry);
    }
    (estimate, count + outputs / batch)
}
