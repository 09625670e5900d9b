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
use crate::traffic::job::transformer::grid::share;
use crate::traffic::job::transformer::presets::Preset;
use crate::traffic::job::transformer::{ModelKeys, Transformer, experts};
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
        let (keys, model) = (entry.keys, Transformer::new(&shape, entry.keys)?);
        shape.algorithm.check(entry)?;
        entry.require_flops()?;
        entry.check_shared_endpoints()?;
        let instances = given.instances(&shape, &model, entry)?;
        let (grid, ranks) = (&instances.grid, instances.ranks());
        let limit = |key, value: Option<u64>, each: u64| {
            keys.within(key, value.unwrap_or(MOST.min(each * u64::from(grid.degree(Expert)))), 1..=MOST)
        };
        let limits = Limits {
            requests: limit("batch", given.batch, 256)?,
            tokens: limit("batch_tokens", given.batch_tokens, 8192)?,
        };
        let loads = experts::loads(&model, grid.degree(Expert), &mut entry.random);
        let requests = requests.draw(entry)?;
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
        let byte_time = match given.memory_bandwidth.or(entry.host_costs().memory_bandwidth) {
            Some(rate) => {
                BIT_PICOSECONDS_PER_BYTE as f64 / keys.within("memory_bandwidth", rate, BANDWIDTHS)?.0 as f64
            }
            None => OPERATIONS_PER_BYTE * operation_time,
        };
        let element_time = model.element.0 as f64 * byte_time;
        let passes = Passes { model, instances, requests, loads, sums, route, operation_time, element_time };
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
        let pools = self.pools(entry)?;
        let fewest = pools.iter().map(|(_, pool)| pool.count).min().unwrap_or(0);
        let grid = model.split(&parallel, fewest, keys)?;
        keys.within("parallel.pipeline", grid.degree(Pipeline), 1..=MOST_STAGES)?;
        let mut counts = [0; 2];
        for (count, (key, pool)) in counts.iter_mut().zip(&pools) {
            *count = share(keys, key, pool.count, grid.ranks.into(), "the product of `parallel`")?;
        }
        entry.members =
            Members::listed(pools.iter().flat_map(|(_, pool)| pool.iter()).collect()).map_err(|both| {
                let fix = "keep them apart, or leave out both keys to have each endpoint do both";
                keys.invalid("decode", format!("{both:?} is in `prefill` too"), fix)
            })?;
        Ok(Instances { grid, prefills: counts[0], decodes: counts[1] })
    }

    /// The endpoints of each role, with their key.
    fn pools(&self, entry: &mut Blueprint) -> Result<Vec<(&'static str, Members)>, Invalid> {
        let mut roles = [("prefill", &self.prefill), ("decode", &self.decode)];
        roles.sort_by_key(|(_, given)| given.as_ref().map_or(2, |it| it.is_random().into()));
        let [(first_key, Some(first)), (key, second)] = roles else {
            return Ok(vec![("endpoints", entry.members.clone())]);
        };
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
        let mut pools = vec![(first_key, first), (key, second)];
        pools.sort_by_key(|&(key, _)| key == "decode");
        Ok(pools)
    }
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
    let weights = layers * (model.attention(1.0, 0.0) + model.feed_forward(1.0, 1.0)) / 2.0;
    let decoders = f64::from(if instances.decodes > 0 { instances.decodes } else { instances.prefills });
    let in_progress =
        outputs * weights * passes.element_time / t / decoders / (last.arrival - entry.start).0.max(1) as f64;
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
        estimate.compute(times * weights * passes.element_time.max(2.0 * tokens * passes.operation_time));
    }
    for (times, tokens) in
        [(count, prompts / count), (0.0, most_tokens)].into_iter().filter(|_| instances.decodes > 0)
    {
        estimate.messages(
            times * t * p,
            passes.slice(tokens * (layers / p).ceil() * model.kv_width),
            false,
            entry,
        );
    }
    (estimate, count + outputs / batch)
}
