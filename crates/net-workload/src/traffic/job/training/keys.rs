//! The keys of a training job, and the job that follows from them.

use schemars::JsonSchema;
use serde::Deserialize;
use warpsim_model::{Bytes, Invalid};

use super::computing::Computing;
use super::dispatch::Dispatch;
use super::executor::Pace;
use super::layer::{Communication, Layer, Parts};
use super::plan::{Stragglers, Training};
use super::recipe::{Attention, Overlap, Recipe, Recompute, Sharding};
use super::schedule::{self, Order, Phase};
use super::stage::{self, Holdings, Stage};
use crate::scenario::key_set::Both;
use crate::scenario::keys::{Keys, LONGEST_DELAY};
use crate::traffic::blueprint::Blueprint;
use crate::traffic::collectives::collective::{Algorithm, Operation};
use crate::traffic::job::estimate::Estimate;
use crate::traffic::job::layout::Layout;
use crate::traffic::job::transformer::grid::Kind::{Context, Data, Expert, Pipeline, Tensor};
use crate::traffic::job::transformer::grid::{Grid, Parallel, share};
use crate::traffic::job::transformer::presets::Preset;
use crate::traffic::job::transformer::shard::Shard;
use crate::traffic::job::transformer::{self, ModelKeys, Transformer, experts, placement};
use crate::traffic::job::{Job, choice};
use crate::traffic::shuffle::Shuffle;

/// The forward passes of an iteration, over all virtual stages. The schedule lists each.
const MOST_PASSES: u64 = 1 << 22;

#[derive(Default, Deserialize, JsonSchema)]
pub struct TrainingKeys {
    /// The tokens in a sequence. Default: the `preset`'s.
    sequence: Option<u64>,
    /// The sequences in an iteration, over all replicas. Default: the `preset`'s, rounded up to suit them and the schedule.
    batch: Option<u64>,
    /// The sequences that go through the pipeline together. Default: `1`.
    micro_batch: Option<u64>,
    /// The tokens that the output layer chooses among. Default: 0, for no such layer, or the `preset`'s in proportion to `layers`.
    vocabulary: Option<u64>,
    /// The order of each stage's passes. Default: `"1f1b"`, or the `preset`'s where that suits the pipeline.
    schedule: Option<Order>,
    /// The virtual stages of each rank. More of them shorten the pipeline's bubble, and send more. Default: `1`.
    interleave: Option<u64>,
    /// What the replicas hold only a share of. Default: `"none"`.
    sharding: Option<Sharding>,
    /// What a backward pass computes again. Default: `"none"`.
    recompute: Option<Recompute>,
    /// The kernel that computes it. Default: `"fused"`.
    attention: Option<Attention>,
    /// The communication that runs beside computing. Default: `["data"]`.
    overlap: Option<Vec<Overlap>>,
    /// A token's experts are in so many servers at most. Default: any number.
    servers_per_token: Option<u64>,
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
    let (keys, model) = (entry.keys, Transformer::new(&shape, entry)?);
    let preset: TrainingKeys = shape.preset.map(Preset::training).unwrap_or_default();
    let parallel =
        shape.parallel.or(shape.preset.map(Preset::training::<ModelKeys>).unwrap_or_default().parallel);
    let mut grid = grid(&parallel, shape.preset.is_some(), &model, entry)?;
    let micro_batch = keys.count("micro_batch", given.micro_batch.unwrap_or(1))?;
    let sequence = f64::from(keys.count("sequence", given.sequence.or(preset.sequence))?);
    let tokens = f64::from(micro_batch) * sequence / f64::from(grid.degree(Context));
    let recipe = given.recipe(&preset, &model, &grid, &parallel, [sequence, tokens], keys)?;
    let is_paired = recipe.overlaps(Overlap::Expert) && grid.degree(Expert) > 1;
    let mut pipeline = given.pipeline(&preset, micro_batch, is_paired, &model, &grid, keys)?;
    let iterations = keys.repeats("iterations", given.iterations.unwrap_or(1))?;
    let stragglers = given.stragglers.unwrap_or(Stragglers { count: 0, slowdown: 1.0 });
    keys.within("stragglers.count", stragglers.count, 0..=grid.ranks.into())?;
    keys.within("stragglers.slowdown", stragglers.slowdown, 1.0..=1000.0)?;
    shape.algorithm.check(entry)?;
    entry.require_flops()?;
    let order = Shuffle::new(grid.ranks, &mut entry.random);
    let (loads, shard) = (experts::loads(&model, &grid, entry), Shard::new(&model, &grid));
    let load = loads.iter().copied().fold(1.0, f64::max);
    let holdings = Holdings { model: &model, shard: &shard, recipe: &recipe, grid: &grid, load };
    let larger =
        given.batch.is_none().then(|| suited(pipeline, given.schedule.or(preset.schedule))).flatten();
    let stages = stages(&holdings, &mut pipeline, larger, entry);
    entry.gpu_keys.extend(["memory_bandwidth", "library.overlap_cost"]);
    entry.gpu_keys.extend((recipe.attention == Attention::Fused).then_some("attention_flops"));

    // The library's own all-to-alls know nothing of tokens, so they carry a copy for each expert.
    let plain = shape
        .algorithm
        .of(Operation::Alltoall)
        .filter(|it| matches!(it, Algorithm::Direct | Algorithm::Pairwise | Algorithm::Bruck));
    let has_scale_up = entry.servers().scale_up.is_some();
    let dispatch = match plain {
        Some(_) => Dispatch::by_experts(&model, &loads),
        None => Dispatch::by_servers(&model, &loads, &grid, recipe.servers_per_token, entry),
    };
    if given.servers_per_token.is_some() && (plain.is_some() || !has_scale_up || grid.degree(Expert) == 1) {
        entry.ignore("servers_per_token", "no tokens go to experts by way of `servers.scale_up`");
    }

    let dispatch_axes = grid.split(Expert, dispatch.per_server);
    let replica_axes = [&[Context, Expert, Data][..], &[Context, Data]].map(|kinds| grid.axis(kinds));
    let (host, computing) =
        (entry.host_costs(), Computing::new(&model, &shard, &recipe, &grid, entry.host_costs()));
    let parts = Parts {
        model: &model,
        shard: &shard,
        recipe: &recipe,
        grid: &grid,
        computing: &computing,
        dispatch: &dispatch,
        dispatch_axes,
        replica_axes: replica_axes
            .map(|it| if pipeline.order == Order::Dualpipe { it.mirrored() } else { it }),
        choose: &|operation, vector, axis, algorithm| {
            let layout = Layout::new(grid.groups(axis, grid.ranks), entry);
            let chosen = choice::preferring(
                algorithm.or(shape.algorithm.of(operation)),
                operation,
                vector,
                &layout,
                entry,
            );
            if operation == Operation::Alltoall && plain.is_none() { chosen.posted_by_gpus() } else { chosen }
        },
        // Only a direct exchange has a message for each pair of ranks, whose size can then be its own.
        dispatch_algorithm: plain.filter(|_| model.skew == 0.0).unwrap_or(Algorithm::Direct),
    };
    let replicas = f64::from(grid.degree(Context) * grid.degree(Expert) * grid.degree(Data));
    let all_tokens = f64::from(pipeline.micro_batches) * replicas * tokens;
    let mut training = Training {
        layer: Layer::new(&parts),
        stages,
        update: computing.update,
        batch: (all_tokens / sequence).round() as u64,
        sharding: recipe.sharding,
        overlaps_data: recipe.overlaps(Overlap::Data),
        overlap_cost: host.library().overlap_cost.unwrap_or(0.0),
        activation_slice: model.bytes(tokens * model.hidden / f64::from(grid.degree(Tensor))),
        tokens: all_tokens,
        operations: all_tokens * computing.useful_operations,
        has_memory_traffic: host.memory_bandwidth.is_some(),
        warnings: placement::warnings(&grid, grid.ranks, entry),
        grid,
        pipeline,
        dispatch,
        iterations,
        loads,
        order,
        stragglers,
        pacers: Default::default(),
    };
    training.pacers = training.find_pacers();
    let schedule::Pipeline { stages, interleave, micro_batches, .. } = pipeline;
    let advice = match interleave > 1 && micro_batches > stages && !micro_batches.is_multiple_of(stages) {
        true => {
            "Split it more, use more `sharding` or `recompute`, or give a `batch` whose micro-batches divide by the stages."
        }
        false => "Split it more, or use more `sharding` or `recompute`.",
    };
    training.warnings.extend(stage::memory(&training.stages).warning(advice, entry));
    let by_servers = (plain.is_none() && training.grid.degree(Expert) > 1)
        .then_some((Operation::Alltoall, Algorithm::Hierarchical));
    let taken = training
        .layer
        .communications(true)
        .map(|it| (it.collective.operation, it.collective.algorithm))
        .chain(by_servers);
    shape.algorithm.ignore_unless_taken(taken, entry);
    let ranks = training.grid.ranks;
    let volume = estimate(&training, entry)?.volume(ranks, ["hidden", "iterations"], entry)?;
    Ok(Job::new(training, ranks, iterations, volume, entry))
}

/// It also places the ranks. A preset has as many replicas as then fit.
fn grid(
    parallel: &Parallel,
    is_preset: bool,
    model: &Transformer,
    entry: &mut Blueprint,
) -> Result<Grid, Invalid> {
    let grid = model.split(parallel, entry.members.count, entry.keys)?;
    if !entry.is_counted {
        let servers = entry.servers();
        placement::align(&grid, &mut entry.members, servers);
    }
    if !is_preset || parallel.data.is_some() {
        return Ok(grid);
    }
    let mut parallel = parallel.clone();
    parallel.data = Some((entry.members.count / grid.ranks).into());
    model.split(&parallel, entry.members.count, entry.keys)
}

/// The pipeline with the next batch that suits the `wanted` schedule. Interleaved stages hold the fewest activations if their
/// number divides that of the micro-batches, and DualPipe needs two for each stage.
fn suited(pipeline: schedule::Pipeline, wanted: Option<Order>) -> Option<schedule::Pipeline> {
    let schedule::Pipeline { stages, interleave, micro_batches, .. } = pipeline;
    if interleave > 1 {
        return Some(schedule::Pipeline {
            micro_batches: micro_batches.next_multiple_of(stages),
            ..pipeline
        });
    }
    (wanted == Some(Order::Dualpipe) && stages % 2 == 0 && micro_batches < 2 * stages)
        .then_some(schedule::Pipeline { order: Order::Dualpipe, micro_batches: 2 * stages, ..pipeline })
}

/// A preset's batch grows to a `larger` one, if the job then fits and otherwise does not.
fn stages(
    holdings: &Holdings,
    pipeline: &mut schedule::Pipeline,
    larger: Option<schedule::Pipeline>,
    entry: &mut Blueprint,
) -> Vec<Stage> {
    let stages = holdings.stages(pipeline);
    if let Some(larger) = larger.filter(|_| !stage::memory(&stages).fits(entry)) {
        let others = holdings.stages(&larger);
        if stage::memory(&others).fits(entry) {
            *pipeline = larger;
            return others;
        }
    }
    stages
}

impl TrainingKeys {
    fn recipe(
        &self,
        preset: &Self,
        model: &Transformer,
        grid: &Grid,
        parallel: &Parallel,
        [sequence, tokens]: [f64; 2],
        keys: Keys,
    ) -> Result<Recipe, Invalid> {
        let vocabulary = match self.vocabulary {
            Some(given) => f64::from(keys.repeats("vocabulary", given)?),
            // A few layers that stand for the model have their share of its output layer.
            None => preset.vocabulary.unwrap_or(0) as f64 * model.share_of_preset.min(1.0),
        };
        let (t, splits_sequence) = (f64::from(grid.degree(Tensor)), parallel.sequence == Some(true));
        let gradient = self.gradient_element.or(preset.gradient_element).unwrap_or(model.element);
        let servers_per_token = self.servers_per_token.or(preset.servers_per_token);
        Ok(Recipe {
            sequence,
            tokens,
            vocabulary,
            table: vocabulary * model.hidden / t,
            recompute: self.recompute.unwrap_or(Recompute::None),
            attention: self.attention.unwrap_or(Attention::Fused),
            sharding: self.sharding.or(preset.sharding).unwrap_or(Sharding::None),
            overlap: self.overlap.clone().or(preset.overlap.clone()).unwrap_or(vec![Overlap::Data]),
            splits_sequence,
            own_hidden: model.hidden / if splits_sequence { t } else { 1.0 },
            servers_per_token: servers_per_token.map(|it| keys.count("servers_per_token", it)).transpose()?,
            gradient_element: transformer::element(keys, "gradient_element", gradient)?,
        })
    }

    fn pipeline(
        &self,
        preset: &Self,
        micro_batch: u32,
        is_paired: bool,
        model: &Transformer,
        grid: &Grid,
        keys: Keys,
    ) -> Result<schedule::Pipeline, Invalid> {
        let (layers, stages) = (model.layers, grid.degree(Pipeline));
        let most = if stages > 1 { layers.div_ceil(stages).into() } else { 1 };
        let usual =
            preset.interleave.filter(|_| self.schedule.is_none_or(|it| it == Order::OneForwardOneBackward));
        let interleave = self.interleave.unwrap_or(usual.unwrap_or(1).min(most));
        let interleave = keys.within("interleave", interleave, 1..=most)? as u32;
        let together = u64::from(micro_batch) * u64::from(grid.degree(Data) * grid.degree(Expert));
        let rounded = preset.batch.map(|batch| {
            let (least, even) = (batch.div_ceil(together), batch.div_ceil(together).next_multiple_of(2));
            let is_dual = self.schedule.or(preset.schedule) == Some(Order::Dualpipe)
                && (interleave, stages % 2) == (1, 0)
                && even >= 2 * u64::from(stages);
            together * if is_dual { even } else { least }
        });
        let batch = self.batch.or(rounded);
        keys.within(
            "batch",
            batch,
            1..=together.saturating_mul((MOST_PASSES / u64::from(stages * interleave)).max(1)),
        )?;
        let among = "`micro_batch` × `parallel.data` × `parallel.expert`";
        let micro_batches = share(keys, "batch", keys.count("batch", batch)?, together, among)?;

        let obstacle = |order| {
            match order {
            Order::OneForwardOneBackward => None,
            _ if interleave > 1 => Some(keys.invalid("interleave", "only \"1f1b\" interleaves", "leave it out")),
            Order::Dualpipe if stages % 2 == 1 => Some(keys.invalid(
                "parallel.pipeline",
                format!("\"dualpipe\" pairs the stages, and there are {stages}"),
                "use an even number, or another `schedule`",
            )),
            Order::Dualpipe if micro_batches % 2 == 1 || micro_batches < 2 * stages => Some(keys.invalid(
                "batch",
                format!("\"dualpipe\" needs an even number of micro-batches, and two for each stage. There are {micro_batches}"),
                format!("use {}, or another `schedule`", together * u64::from(micro_batches.next_multiple_of(2).max(2 * stages))),
            )),
            _ => None,
        }
        };
        let usual = preset.schedule.filter(|&order| obstacle(order).is_none());
        let order = self.schedule.or(usual).unwrap_or(Order::OneForwardOneBackward);
        obstacle(order).map_or(
            Ok(schedule::Pipeline { order, layers, stages, interleave, micro_batches, is_paired }),
            Err,
        )
    }
}

fn estimate(training: &Training, entry: &Blueprint) -> Result<Estimate, Invalid> {
    let Training { grid, pipeline, layer, stragglers, .. } = training;
    let (mut estimate, m) = (Estimate::default(), f64::from(pipeline.micro_batches));
    let pipelines = f64::from(training.iterations) * f64::from(grid.ranks / pipeline.stages);
    let layers = pipelines * f64::from(pipeline.layers);
    let time =
        |work| Pace { load: training.pacers.busiest_load.max(1.0), slowdown: stragglers.slowdown }.time(work);
    let mut communicate = |times: f64, it: &Communication| {
        estimate.collective(times / f64::from(it.collective.ranks), &it.collective, entry)
    };
    for stage in &training.stages {
        for (sequence, units) in [(&stage.weights, &layer.gathers), (&stage.gradients, &layer.reductions)] {
            for (count, unit) in sequence.counts().into_iter().zip(units) {
                unit.iter().for_each(|it| communicate(count as f64 * pipelines, it));
            }
        }
    }
    let updates = training.stages.iter().map(|stage| (pipelines, training.update_of(stage)));
    let mut works = Vec::from_iter(updates);
    for phase in [Phase::Forward, Phase::Backward] {
        works.extend(layer.output(phase).work.map(|work| (m * pipelines, work)));
        for step in layer.steps(phase) {
            step.communications.iter().flatten().for_each(|it| communicate(m * layers, it));
            works.extend(step.work.map(|work| (m * layers, work)));
        }
    }
    for (times, work) in works {
        if time(work) > LONGEST_DELAY.0 as f64 {
            let problem = "a layer of the training job would take over an hour";
            return Err(Invalid::new("host.flops", problem, "raise it, or make the model smaller"));
        }
        estimate.compute(times * time(work));
    }
    estimate.messages(training.sends(), training.activation_slice, false, entry);
    Ok(estimate)
}
