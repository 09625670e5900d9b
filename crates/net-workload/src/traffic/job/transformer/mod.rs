//! A transformer's shape, which training and inference have in common.

pub mod experts;
pub mod grid;
pub mod presets;
mod teams;

use schemars::JsonSchema;
use serde::Deserialize;
use warpsim_model::{Bytes, Invalid};

use self::grid::{Grid, Kind, Parallel};
use self::presets::Preset;
use super::choice::Named;
use crate::scenario::keys::Keys;

#[derive(Default, Deserialize, JsonSchema)]
pub struct ModelKeys {
    /// A published model, whose values any other key overrides. Default: none.
    pub preset: Option<Preset>,
    /// The transformer's layers, each with attention and a feed-forward block. Default: the `preset`'s.
    layers: Option<u64>,
    /// The elements in a token's activation. Default: the `preset`'s.
    hidden: Option<u64>,
    /// The width of a feed-forward block, or of one expert. Default: 4 × `hidden`.
    feed_forward: Option<u64>,
    /// Whether a feed-forward block has three matrices, as with SwiGLU, and not two. Default: `false`.
    gated: Option<bool>,
    /// The heads of attention. Default: none.
    heads: Option<u64>,
    /// The heads of keys and values, which the `heads` share. Default: as many as those.
    kv_heads: Option<u64>,
    /// The elements of a token's queries in all heads together, so a pair of tokens costs four times as many operations.
    /// Default: `hidden`.
    attention_width: Option<u64>,
    /// The elements of keys and values for a token in a layer, if they are compressed.
    /// Default: 2 × `attention_width` × `kv_heads` / `heads`.
    kv_width: Option<u64>,
    /// The weights of a layer's attention. Default: `hidden` × (2 × `attention_width` + `kv_width`).
    attention_weights: Option<u64>,
    /// The feed-forward blocks in each layer of a mixture of experts. Default: `1`.
    experts: Option<u64>,
    /// How many of the experts each token goes to. Default: 2, or 1 in a dense model.
    experts_per_token: Option<u64>,
    /// Further experts, which every token goes through at its own rank. Default: `0`.
    shared_experts: Option<u64>,
    /// The i-th most popular expert gets tokens in proportion to 1 / i to this power. Default: `0`.
    expert_skew: Option<f64>,
    /// The size of a weight, or of an element of an activation. Default: `"2B"`.
    pub element: Option<Bytes>,
    /// How it is split among ranks.
    #[serde(default)]
    pub parallel: Parallel,
    /// The algorithm of each collective that has it and whose group suits it, or a table of one for each operation.
    /// Default: the library's choice.
    #[serde(default)]
    #[schemars(with = "Option<Named>")]
    pub algorithm: Named,
}

/// Weights are those of one whole layer.
pub struct Transformer {
    pub layers: u32,
    pub hidden: f64,
    pub kv_width: f64,
    pub attention_weights: f64,
    attention_width: f64,
    pub heads: f64,
    /// Of the feed-forward blocks that every token goes through.
    pub dense_weights: f64,
    pub dense_width: f64,
    /// Of one expert that tokens are routed to. A dense model has none.
    pub expert_weights: f64,
    pub expert_width: f64,
    pub experts: u32,
    pub experts_per_token: f64,
    pub skew: f64,
    pub element: Bytes,
    /// Its layers over those of its preset, if it has one.
    pub share_of_preset: f64,
}

/// The elements of a head, in a model that does not give its `heads`.
const USUAL_HEAD: f64 = 128.0;
/// More than any model has, and few enough to list.
const MOST_EXPERTS: u64 = 1 << 20;

impl Transformer {
    pub fn new(given: &ModelKeys, keys: Keys) -> Result<Self, Invalid> {
        let preset: ModelKeys = given.preset.map(Preset::model).unwrap_or_default();
        let value = |key: fn(&ModelKeys) -> Option<u64>| key(given).or(key(&preset));
        let size = |key, value: Option<u64>, default: f64| {
            value.map_or(Ok(default), |value| keys.within(key, value, 1..=1 << 48).map(|it| it as f64))
        };
        let layers = keys.count("layers", value(|it| it.layers))?;
        let hidden = f64::from(keys.count("hidden", value(|it| it.hidden))?);
        let kv_share = match value(|it| it.kv_heads) {
            Some(kv_heads) => {
                let heads = keys.count("heads", value(|it| it.heads))?;
                keys.within("kv_heads", kv_heads, 1..=heads.into())? as f64 / f64::from(heads)
            }
            None => 1.0,
        };
        // A preset's compressed attention gives way to keys that describe another.
        let head = given.preset.and_then(Preset::head_width).filter(|_| given.kv_heads.is_none());
        let heads = size("heads", value(|it| it.heads), hidden / USUAL_HEAD)?;
        let width = size("attention_width", given.attention_width, head.map_or(hidden, |head| heads * head))?;
        let kv_width = given.kv_width.or(preset.kv_width.filter(|_| given.kv_heads.is_none()));
        let kv_width = size("kv_width", kv_width, 2.0 * width * kv_share)?;
        let attention = preset.attention_weights.filter(|_| given.kv_heads.is_none());
        let attention = given.attention_weights.or(attention);
        let matrices = if given.gated.or(preset.gated) == Some(true) { 3.0 } else { 2.0 };
        let block = size("feed_forward", value(|it| it.feed_forward), 4.0 * hidden)?;
        let experts = keys.within("experts", value(|it| it.experts).unwrap_or(1), 1..=MOST_EXPERTS)?;
        let shared = keys.repeats("shared_experts", value(|it| it.shared_experts).unwrap_or(0))?;
        let per_token = value(|it| it.experts_per_token).unwrap_or(experts.min(2));
        let (dense_width, expert_width) =
            (block * (f64::from(shared) + f64::from(experts == 1)), block * f64::from(experts > 1));
        Ok(Self {
            share_of_preset: f64::from(layers) / preset.layers.unwrap_or(layers.into()) as f64,
            layers,
            hidden,
            kv_width,
            attention_weights: size("attention_weights", attention, hidden * (2.0 * width + kv_width))?,
            attention_width: width,
            heads,
            dense_weights: matrices * hidden * dense_width,
            dense_width,
            expert_weights: matrices * hidden * expert_width,
            expert_width,
            experts: experts as u32,
            experts_per_token: keys.within("experts_per_token", per_token, 1..=experts)? as f64,
            skew: keys.within("expert_skew", given.expert_skew.unwrap_or(0.0), 0.0..=10.0)?,
            element: element(keys, "element", given.element.unwrap_or(Bytes(2)))?,
        })
    }

    /// The operations of a layer's attention, for so many tokens that look at so many `pairs` of tokens in all.
    pub fn attention(&self, tokens: f64, pairs: f64) -> f64 {
        2.0 * tokens * self.attention_weights + self.attending(pairs)
    }

    /// Those of them that the pairs take.
    pub fn attending(&self, pairs: f64) -> f64 {
        4.0 * pairs * self.attention_width
    }

    /// The elements that a layer keeps of each token, for its way back. For a plain model they are the 17 × `hidden` of
    /// Korthikanti and others.
    pub fn kept_elements(&self) -> f64 {
        // The input and the output of two norms, and two masks of half the size.
        let around = 5.0 * self.hidden;
        // Queries and their results, keys and values.
        let attention = 2.0 * self.attention_width + self.kv_width;
        // What goes into the activation and what comes out. A gated one has two inputs, whose product is computed again.
        around + attention + 2.0 * (self.dense_width + self.experts_per_token * self.expert_width)
    }

    /// A rank's weights in one layer: those that all tokens use, and those of its experts.
    pub fn weights(&self, grid: &Grid) -> [f64; 2] {
        let [t, e] = [Kind::Tensor, Kind::Expert].map(|kind| f64::from(grid.degree(kind)));
        [
            (self.attention_weights + self.dense_weights) / t,
            f64::from(self.experts) / e * self.expert_weights / t,
        ]
    }

    /// The operations of a layer's feed-forward blocks, for a rank's own tokens, and as many as its experts serve in full.
    pub fn feed_forward(&self, own: f64, served: f64) -> f64 {
        2.0 * (own * self.dense_weights + served * self.experts_per_token * self.expert_weights)
    }

    /// Its ranks, of which there may be as many as `endpoints`.
    pub fn split(&self, parallel: &Parallel, endpoints: u32, keys: Keys) -> Result<Grid, Invalid> {
        Grid::new(parallel, [self.layers, self.experts], endpoints, keys)
    }

    pub fn bytes(&self, elements: f64) -> Bytes {
        bytes(elements, self.element)
    }
}

pub fn element(keys: Keys, key: &str, size: Bytes) -> Result<Bytes, Invalid> {
    keys.within(key, size, Bytes(1)..=Bytes(1024))
}

pub fn bytes(elements: f64, each: Bytes) -> Bytes {
    Bytes((elements * each.0 as f64).ceil().min(2e18) as u64)
}
