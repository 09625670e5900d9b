//! What the ranks of one stage of the pipeline do, and what they hold in memory.

use std::fmt;

use warpsim_model::Bytes;

use super::layer::Parts;
use super::recipe::{Attention, Recompute, Sharding};
use super::schedule::{Phase, Pipeline, Turn};
use crate::traffic::job::transformer::grid::Kind::Tensor;

/// Adam keeps a 32-bit copy of each weight, and two moments.
const OPTIMISER_BYTES: f64 = 12.0;
/// What a layer keeps for each score of unfused attention, by Korthikanti and others, *Reducing Activation Recomputation in
/// Large Transformer Models*.
const SCORE_BYTES: f64 = 5.0;

pub struct Stage {
    pub turns: Vec<Turn>,
    /// Those whose weights it holds.
    pub layers: u64,
    /// How often in an iteration it takes a micro-batch through one of them, either way.
    pub layer_passes: u64,
    /// The optimiser's picoseconds.
    pub update: f64,
    pub memory: Memory,
}

/// A rank's bytes at their peak.
#[derive(Clone, Copy)]
pub struct Memory {
    pub weights: f64,
    pub gradients: f64,
    pub optimiser: f64,
    pub activations: f64,
}

impl Memory {
    pub fn total(self) -> Bytes {
        Bytes((self.weights + self.gradients + self.optimiser + self.activations).round() as u64)
    }
}

impl fmt::Display for Memory {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let all = self.total().0 as f64;
        let (unit, name) = if all < 1e9 { (1e6, "MB") } else { (1e9, "GB") };
        let [all, weights, gradients, optimiser, activations] =
            [all, self.weights, self.gradients, self.optimiser, self.activations].map(|bytes| bytes / unit);
        write!(
            f,
            "{all:.1} {name} on the fullest rank: {weights:.1} of weights, {gradients:.1} of gradients, \
             {optimiser:.1} for the optimiser, {activations:.1} of activations"
        )
    }
}

impl Stage {
    pub fn new(number: u32, pipeline: &Pipeline, parts: &Parts) -> Self {
        let Parts { model, recipe, grid, .. } = parts;
        let turns = pipeline.turns(number);
        let (mut forward, mut in_flight, mut most_in_flight) = (0, 0, 0);
        for pass in turns.iter().flatten().flatten() {
            let layers = u64::from(pipeline.layers_of(pass.virtual_stage));
            match pass.phase {
                Phase::Forward => (forward, in_flight) = (forward + layers, in_flight + layers),
                Phase::Backward | Phase::WeightGradient => in_flight -= layers,
                Phase::InputGradient => {}
            }
            most_in_flight = most_in_flight.max(in_flight);
        }

        let t = f64::from(grid.degree(Tensor));
        let layers: u64 = pipeline.held_by(number).map(|it| u64::from(pipeline.layers_of(it))).sum();
        let ends = |it: u32| u32::from(it == 0) + u32::from(it + 1 == pipeline.virtual_stages());
        let tables =
            f64::from(pipeline.held_by(number).map(ends).sum::<u32>()) * recipe.vocabulary * model.hidden / t;
        let [shared, of_experts] = model.weights(grid);
        let held = [layers as f64 * shared + tables, layers as f64 * of_experts];
        let [among, experts_among] = parts.replica_axes.map(|axis| f64::from(grid.group_size(axis)));
        let (whole, shard) = (held[0] + held[1], held[0] / among + held[1] / experts_among);
        let updated = if recipe.sharding == Sharding::None { whole } else { shard };
        // Fully sharded, it has the layer in use and the next whole.
        let present = match recipe.sharding {
            Sharding::Full => whole.min(shard + 2.0 * (shared + of_experts)),
            _ => whole,
        };

        let input = recipe.tokens * model.hidden / t;
        let has_scores = recipe.attention == Attention::Unfused && recipe.recompute == Recompute::None;
        let kept = match recipe.recompute {
            Recompute::Full => input * model.element.0 as f64,
            _ => model.kept_elements() * recipe.tokens / t * recipe.input_element.0 as f64,
        };
        let scores =
            if has_scores { SCORE_BYTES * recipe.tokens * recipe.sequence * model.heads / t } else { 0.0 };
        let memory = Memory {
            weights: present * model.element.0 as f64,
            gradients: present * recipe.gradient_element.0 as f64,
            optimiser: updated * OPTIMISER_BYTES,
            activations: most_in_flight as f64 * (kept + scores),
        };
        Self { turns, layers, layer_passes: 2 * forward, update: updated * parts.computing.update, memory }
    }
}
