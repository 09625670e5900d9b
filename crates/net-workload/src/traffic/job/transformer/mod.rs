//! A transformer's shape, which training and inference have in common.

pub mod experts;
pub mod grid;
pub mod memory;
pub mod placement;
pub mod precision;
pub mod presets;
pub mod shard;
mod teams;

use schemars::JsonSchema;
use serde::Deserialize;
use warpsim_model::{Bytes, Invalid};

use self::grid::{Grid, Parallel};
use self::precision::Precision;
use self::presets::Preset;
use super::choice::Named;
use crate::scenario::keys::Keys;
use crate::traffic::blueprint::Blueprint;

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
    /// The heads of attention. No rank has a part of one. Default: none.
    heads: Option<u64>,
    /// The heads of keys and values, which the `heads` share. Default: as many as those.
    kv_heads: Option<u64>,
    /// The elements of a token's queries in all heads together, so a pair of tokens costs four times as many operations.
    /// Default: `hidden`.
    attention_width: Option<u64>,
    /// The elements of keys and values for a token in a layer, if they are compressed. Without `kv_heads`, each rank of a
    /// tensor group has them all.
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
    element: Option<Bytes>,
    /// That of the layers' matrix products. `element` overrides the sizes that follow from it. Default: `"bf16"`.
    precision: Option<Precision>,
    /// How it is split among ranks.
    #[serde(default)]
    pub parallel: Parallel,
    /// The algorithm of each collective that has it and whose group suits it, or a table of one for each operation.
    /// Default: the library's choice.
    #[serde(default)]
    #[schemars(with = "Option<Named>")]
    pub algorithm: Named,
}

/// Weights and widths are those of one whole layer. A rank has a [shard](shard::Shard) of them.
pub struct Transformer {
    pub layers: u32,
    pub hidden: f64,
    kv_width: f64,
    attention_weights: f64,
    attention_width: f64,
    heads: f64,
    /// Those of queries, and of keys and values, if the model says how many there are.
    whole_heads: [Option<f64>; 2],
    /// Of the feed-forward blocks that every token goes through.
    dense_weights: f64,
    dense_width: f64,
    /// Of one expert that tokens are routed to. A dense model has none.
    expert_weights: f64,
    expert_width: f64,
    pub experts: u32,
    pub experts_per_token: f64,
    pub skew: f64,
    pub precision: Precision,
    pub element: Bytes,
    /// Of what a product takes in: tokens that go out to experts, activations that are kept, and weights that are served.
    pub input_element: Bytes,
    /// Its layers over those of its preset, if it has one.
    pub share_of_preset: f64,
}

/// The elements of a head, in a model that does not give its `heads`.
const USUAL_HEAD: f64 = 128.0;
/// More than any model has, and few enough to list.
const MOST_EXPERTS: u64 = 1 << 20;

impl Transformer {
    pub fn new(given: &ModelKeys, entry: &mut Blueprint) -> Result<Self, Invalid> {
        let (keys, preset): (_, ModelKeys) =
            (entry.keys, given.preset.map(Preset::model).unwrap_or_default());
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
        let query_heads = value(|it| it.heads).map(|_| heads);
        let key_heads = value(|it| it.kv_heads).or(kv_width.map(|_| 1)).map(|it| it as f64).or(query_heads);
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
        let precision = Precision::choose(given.precision, preset.precision, entry)?;
        let element = element(keys, "element", given.element.unwrap_or(Bytes(2)))?;
        Ok(Self {
            share_of_preset: f64::from(layers) / preset.layers.unwrap_or(layers.into()) as f64,
            layers,
            hidden,
            kv_width,
            attention_weights: size("attention_weights", attention, hidden * (2.0 * width + kv_width))?,
            attention_width: width,
            heads,
            whole_heads: [query_heads, key_heads],
            dense_weights: matrices * hidden * dense_width,
            dense_width,
            expert_weights: matrices * hidden * expert_width,
            expert_width,
            experts: experts as u32,
            experts_per_token: keys.within("experts_per_token", per_token, 1..=experts)? as f64,
            skew: keys.within("expert_skew", given.expert_skew.unwrap_or(0.0), 0.0..=10.0)?,
            precision,
            element,
            input_element: if precision == Precision::Fp8 && given.element.is_none() {
                Bytes(1)
            } else {
                element
            },
        })
    }

    /// The weights of a layer that one token goes through.
    pub fn active_weights(&self) -> f64 {
        self.attention_weights + self.dense_weights + self.experts_per_token * self.expert_weights
    }

    /// The operations of a layer for a token that looks at so many.
    pub fn operations(&self, context: f64) -> f64 {
        2.0 * self.active_weights() + 4.0 * context * self.attention_width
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
