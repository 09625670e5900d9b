//! How a model is trained: the choices of a job's keys, once they are checked and its preset has filled them in.

use schemars::JsonSchema;
use serde::Deserialize;
use warpsim_model::Bytes;

pub struct Recipe {
    pub sequence: f64,
    /// Those of one micro-batch that a tensor group has.
    pub tokens: f64,
    pub vocabulary: f64,
    /// A rank's weights of the embeddings, and as many of the output layer.
    pub table: f64,
    pub recompute: Recompute,
    pub attention: Attention,
    pub sharding: Sharding,
    pub overlap: Vec<Overlap>,
    /// Whether a tensor group shares the tokens between its products.
    pub splits_sequence: bool,
    /// So what a rank has there of a token's activation, on average.
    pub own_hidden: f64,
    pub servers_per_token: Option<u32>,
    pub gradient_element: Bytes,
}

#[derive(Clone, Copy, PartialEq, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Sharding {
    /// Nothing: gradients are summed by an allreduce.
    None,
    /// The optimiser's state: weights are gathered, and gradients scattered, once in an iteration.
    Optimizer,
    /// The weights too: they are gathered for each pass, and gradients are scattered after each backward pass.
    Full,
}

#[derive(Clone, Copy, PartialEq, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Recompute {
    /// Nothing: activations are kept.
    None,
    /// Attention itself, without its products.
    Attention,
    /// The whole forward pass, with its collectives.
    Full,
}

#[derive(Clone, Copy, PartialEq, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Attention {
    /// One kernel that skips the masked half, such as FlashAttention.
    Fused,
    /// Plain products, whose scores all go through memory.
    Unfused,
}

#[derive(Clone, Copy, PartialEq, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Overlap {
    /// A tensor group's collectives run beside their own matrix products.
    Tensor,
    /// Keys and values move beside attention.
    Context,
    /// One micro-batch goes forward beside another's way back, so each computes while the other's tokens move.
    Expert,
    /// Weights and gradients move beside other layers' work.
    Data,
}

impl Recipe {
    pub fn overlaps(&self, kind: Overlap) -> bool {
        self.overlap.contains(&kind)
    }
}
