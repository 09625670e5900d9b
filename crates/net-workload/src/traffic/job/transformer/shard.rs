//! What the fullest rank has of a layer. Its time, its messages and its memory all follow from this, in training and in inference.

use super::Transformer;
use super::grid::Grid;
use super::grid::Kind::{Expert, Tensor};

/// The fields are [the model's](Transformer), for one rank of a tensor group.
pub struct Shard {
    pub heads: f64,
    pub attention_width: f64,
    pub kv_width: f64,
    pub attention_weights: f64,
    pub dense_weights: f64,
    pub dense_width: f64,
    pub expert_weights: f64,
    pub expert_width: f64,
    /// Those that the rank holds.
    pub experts: f64,
    experts_per_token: f64,
}

impl Shard {
    pub fn new(model: &Transformer, grid: &Grid) -> Self {
        let [t, e] = [Tensor, Expert].map(|kind| f64::from(grid.degree(kind)));
        // No head is split, so ranks that outnumber the heads have copies.
        let [of_queries, of_keys] = model.whole_heads.map(|heads| heads.map_or(t, |it| it / (it / t).ceil()));
        let key_weights = model.attention_weights.min(model.hidden * model.kv_width);
        Self {
            heads: model.heads / of_queries,
            attention_width: model.attention_width / of_queries,
            kv_width: model.kv_width / of_keys,
            attention_weights: model.attention_weights / of_queries
                + key_weights * (1.0 / of_keys - 1.0 / of_queries),
            dense_weights: model.dense_weights / t,
            dense_width: model.dense_width / t,
            expert_weights: model.expert_weights / t,
            expert_width: model.expert_width / t,
            experts: f64::from(model.experts) / e,
            experts_per_token: model.experts_per_token,
        }
    }

    /// The weights that all tokens use, and those of its experts.
    pub fn weights(&self) -> [f64; 2] {
        [self.attention_weights + self.dense_weights, self.experts * self.expert_weights]
    }

    /// The operations of attention itself, for so many pairs of tokens.
    pub fn attending(&self, pairs: f64) -> f64 {
        4.0 * pairs * self.attention_width
    }

    /// The operations of the feed-forward blocks, for its own tokens, and as many as its experts serve in full.
    pub fn feed_forward(&self, own: f64, served: f64) -> f64 {
        2.0 * (own * self.dense_weights + served * self.experts_per_token * self.expert_weights)
    }
}
