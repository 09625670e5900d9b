//! All that is fixed about a training job before it runs.

use std::collections::BTreeMap;

use schemars::JsonSchema;
use serde::Deserialize;
use warpsim_model::{Bytes, Warning};

use super::dispatch::Dispatch;
use super::layer::Layer;
use super::recipe::Sharding;
use super::schedule;
use super::stage::Stage;
use crate::traffic::job::transformer::grid::Grid;
use crate::traffic::shuffle::Shuffle;

#[derive(Clone, Copy, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Stragglers {
    /// How many ranks, drawn at random.
    pub(super) count: u64,
    /// How many times as long they take to compute, as in `1.3`.
    pub(super) slowdown: f64,
}

/// The stages of a replica that have stragglers, each with the one whose experts are busiest.
pub type SlowStages = BTreeMap<u32, u32>;

/// The ranks that set a job's pace. In each stage of the slowest replica, they are its straggler or the ranks with the
/// busiest experts, whichever compute longer.
#[derive(Default)]
pub struct Pacers {
    /// The replicas that have stragglers, the slowest first. Without any, all replicas are as slow.
    pub slow_replicas: Vec<(u32, SlowStages)>,
    pub busiest_load: f64,
    /// How many there are in a stage with no straggler.
    pub peers: f64,
}

pub struct Training {
    pub(super) grid: Grid,
    pub(super) pipeline: schedule::Pipeline,
    pub(super) stages: Vec<Stage>,
    pub(super) layer: Layer,
    pub(super) dispatch: Dispatch,
    pub(super) sharding: Sharding,
    pub(super) overlaps_data: bool,
    /// The share of its rate of computing that a rank loses while it communicates.
    pub(super) overlap_cost: f64,
    pub(super) iterations: u32,
    /// The sequences of an iteration.
    pub(super) batch: u64,
    /// The picoseconds in which the optimiser updates one weight.
    pub(super) update: f64,
    /// What a rank sends to the next stage.
    pub(super) activation_slice: Bytes,
    /// Of each place in an expert group, over the mean.
    pub(super) loads: Vec<f64>,
    /// The stragglers are the first so many in this order.
    pub(super) order: Shuffle,
    pub(super) stragglers: Stragglers,
    pub(super) pacers: Pacers,
    /// Of all ranks in an iteration.
    pub(super) tokens: f64,
    pub(super) operations: f64,
    /// Whether computing takes in the traffic of memory.
    pub(super) has_memory_traffic: bool,
    pub(super) warnings: Vec<Warning>,
}

impl Training {
    /// The messages between stages, of all ranks in all iterations.
    pub(super) fn sends(&self) -> f64 {
        let pipelines = f64::from(self.iterations) * f64::from(self.grid.ranks / self.pipeline.stages);
        2.0 * pipelines
            * f64::from(self.pipeline.micro_batches)
            * f64::from(self.pipeline.virtual_stages() - 1)
    }
}
