//! How long a GPU computes: its matrix products, its attention, and all else, which streams through its memory.
//!
//! The bytes here are fitted to published steps. `docs/hardware.md` says how well they do.

use std::ops::{Add, Mul};

use super::recipe::{Attention, Precision, Recipe};
use crate::host_costs::HostCosts;
use crate::link::BIT_PICOSECONDS_PER_BYTE;
use crate::traffic::job::transformer::Transformer;
use crate::traffic::job::transformer::grid::Grid;
use crate::traffic::job::transformer::grid::Kind::{Expert, Tensor};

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
    pub fn new(model: &Transformer, recipe: &Recipe, grid: &Grid, host: &HostCosts) -> Self {
        let [t, e] = [Tensor, Expert].map(|kind| f64::from(grid.degree(kind)));
        let (n, h, k) = (recipe.tokens, model.hidden, model.experts_per_token);
        let speed_up = if recipe.precision == Precision::Fp8 { 2.0 } else { 1.0 };
        let products = |weights: f64| host.computing(2.0 * n * weights / t) / speed_up;
        let byte = host.memory_bandwidth.map_or(0.0, |rate| BIT_PICOSECONDS_PER_BYTE as f64 / rate.0 as f64);
        let reading = |weights: f64| BYTES_PER_WEIGHT * byte * weights / t;
        let streaming = |elements: f64| BYTES_PER_ELEMENT * byte * n * elements;
        let half_of_input = streaming(h / if recipe.splits_sequence { t } else { 1.0 }) / 2.0;

        let attending = |operations| {
            host.attention_flops.map_or(host.computing(operations), |rate| operations * 1e12 / rate)
        };
        let pairs = n * recipe.sequence;
        let (attention, back) = match recipe.attention {
            // It skips the masked half, keeps no scores, and so computes them again on the way back.
            Attention::Fused => (attending(model.attending(pairs / 2.0) / t), 2.5),
            Attention::Unfused => {
                let scores = BYTES_PER_UNFUSED_SCORE * byte * pairs * model.heads / t;
                (host.computing(model.attending(pairs) / t) + scores, 2.0)
            }
        };
        let dense = products(model.dense_weights) + streaming(model.dense_width / t / 2.0);
        let sorting = if model.experts > 1 { BYTES_PER_ROUTED_ELEMENT * byte * k * n * h / t } else { 0.0 };
        let routed =
            products(k * model.expert_weights) + streaming(k * model.expert_width / t / 2.0) + sorting;
        let held = model.dense_weights + model.expert_weights * f64::from(model.experts) / e;
        // In whole picoseconds, the phases of a pass add up to the same under any schedule.
        let own = |own: f64| Work { own: own.round(), routed: 0.0 };
        let of_layer = model.attention(1.0, recipe.sequence / 2.0) + model.feed_forward(1.0, 1.0);
        let of_output = 2.0 * h * recipe.vocabulary;
        Self {
            projections: own(products(model.attention_weights)
                + reading(model.attention_weights)
                + half_of_input),
            attention: own(attention),
            attention_back: own(back * attention),
            feed_forward: Work { routed: routed.round(), ..own(dense + reading(held) + half_of_input) },
            // It keeps 16 bits under FP8. Its traffic is that of all three phases together.
            output: own(host.computing(n * of_output / t) + streaming(recipe.vocabulary / t) / 3.0),
            update: BYTES_PER_UPDATE * byte,
            useful_operations: 3.0 * (f64::from(model.layers) * of_layer + of_output),
        }
    }
}
