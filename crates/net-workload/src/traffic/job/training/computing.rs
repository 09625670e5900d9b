//! How long a GPU computes: its matrix products, its attention, and all else, which streams through its memory.
//!
//! The bytes here are fitted to published steps. `docs/hardware.md` says how well they do.

use std::ops::{Add, Mul};

use super::recipe::{Attention, Recipe};
use crate::host_costs::HostCosts;
use crate::link::BIT_PICOSECONDS_PER_BYTE;
use crate::traffic::job::transformer::Transformer;
use crate::traffic::job::transformer::grid::Grid;
use crate::traffic::job::transformer::grid::Kind::Tensor;
use crate::traffic::job::transformer::shard::Shard;

// What a forward pass moves through memory.
const BYTES_PER_WEIGHT: f64 = 4.3;
/// For each element of a layer's input, of half its feed-forward activation, and of the output layer's result.
const BYTES_PER_ELEMENT: f64 = 42.0;
const BYTES_PER_ROUTED_ELEMENT: f64 = 52.0;
const BYTES_PER_UNFUSED_SCORE: f64 = 17.0;
/// What the optimiser moves for each weight that it updates.
const BYTES_PER_UPDATE: f64 = 41.0;

/// Picoseconds for a rank's own tokens, and for an even share of those that are routed to experts.
#[derive(Clone, Copy, Default)]
pub struct Work {
    pub own: f64,
    pub routed: f64,
}

impl Add for Work {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { own: self.own + other.own, routed: self.routed + other.routed }
    }
}

impl Mul<f64> for Work {
    type Output = Self;

    fn mul(self, factor: f64) -> Self {
        Self { own: self.own * factor, routed: self.routed * factor }
    }
}

/// A rank's work on one micro-batch going forward. Each of the two gradients of a product takes as long again.
pub struct Computing {
    /// The products before and after attention.
    pub projections: Work,
    /// Attention itself, and its way back.
    pub attention: Work,
    pub attention_back: Work,
    pub feed_forward: Work,
    /// The output layer, which follows the last.
    pub output: Work,
    /// The picoseconds in which the optimiser updates one weight.
    pub update: f64,
    /// The operations that a token needs in all layers, forward and backward, as MFU counts them.
    pub useful_operations: f64,
}

impl Computing {
    pub fn new(model: &Transformer, shard: &Shard, recipe: &Recipe, grid: &Grid, host: &HostCosts) -> Self {
        let t = f64::from(grid.degree(Tensor));
        let (n, h, k) = (recipe.tokens, model.hidden, model.experts_per_token);
        let products = |weights: f64| host.computing(2.0 * n * weights) / model.precision.speed_up();
        let byte = host.memory_bandwidth.map_or(0.0, |rate| BIT_PICOSECONDS_PER_BYTE as f64 / rate.0 as f64);
        let reading = |weights: f64| BYTES_PER_WEIGHT * byte * weights;
        let streaming = |elements: f64| BYTES_PER_ELEMENT * byte * n * elements;
        let half_of_input = streaming(recipe.own_hidden) / 2.0;

        let attending = |operations| {
            host.attention_flops.map_or(host.computing(operations), |rate| operations * 1e12 / rate)
        };
        let pairs = n * recipe.sequence;
        let (attention, back) = match recipe.attention {
            // It skips the masked half, keeps no scores, and so computes them again on the way back.
            Attention::Fused => (attending(shard.attending(pairs / 2.0)), 2.5),
            Attention::Unfused => {
                let scores = BYTES_PER_UNFUSED_SCORE * byte * pairs * shard.heads;
                (host.computing(shard.attending(pairs)) + scores, 2.0)
            }
        };
        let dense = products(shard.dense_weights) + streaming(shard.dense_width / 2.0);
        let sorting = if model.experts > 1 { BYTES_PER_ROUTED_ELEMENT * byte * k * n * h / t } else { 0.0 };
        let routed = products(k * shard.expert_weights) + streaming(k * shard.expert_width / 2.0) + sorting;
        let held = shard.dense_weights + shard.experts * shard.expert_weights;
        // In whole picoseconds, the phases of a pass add up to the same under any schedule.
        let own = |own: f64| Work { own: own.round(), routed: 0.0 };
        let of_layer = model.operations(recipe.sequence / 2.0);
        let of_output = 2.0 * h * recipe.vocabulary;
        Self {
            projections: own(products(shard.attention_weights)
                + reading(shard.attention_weights)
                + half_of_input),
            attention: own(attention),
            attention_back: own(back * attention),
            feed_forward: Work { routed: routed.round(), ..own(dense + reading(held) + half_of_input) },
            // It keeps 16 bits under FP8. Its traffic is that of all three phases together.
            output: own(host.computing(2.0 * n * recipe.table) + streaming(recipe.vocabulary / t) / 3.0),
            update: BYTES_PER_UPDATE * byte,
            useful_operations: 3.0 * (f64::from(model.layers) * of_layer + of_output),
        }
    }
}
