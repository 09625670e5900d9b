//! Published models, and how they are split. `docs/training.md` has the sources.

use schemars::JsonSchema;
use serde::Deserialize;
use serde::de::DeserializeOwned;

#[derive(Clone, Copy, Deserialize, JsonSchema)]
pub enum Preset {
    /// Llama 3 with 405 billion weights. A replica trains on 128 ranks.
    #[serde(rename = "llama3-405b")]
    Llama405,
    /// Llama 3 with 70 billion weights. A replica trains on 32 ranks.
    #[serde(rename = "llama3-70b")]
    Llama70,
    /// DeepSeek-V3, with 256 experts in a layer. A replica trains on 1,024 ranks.
    #[serde(rename = "deepseek-v3")]
    DeepSeek,
}

impl Preset {
    pub fn model<Keys: DeserializeOwned>(self) -> Keys {
        parse(match self {
            Self::Llama405 => {
                "layers = 126, hidden = 16384, feed_forward = 53248, gated = true, heads = 128, kv_heads = 8"
            }
            Self::Llama70 => {
                "layers = 80, hidden = 8192, feed_forward = 28672, gated = true, heads = 64, kv_heads = 8"
            }
            Self::DeepSeek => {
                "layers = 61, hidden = 7168, feed_forward = 2048, gated = true, heads = 128, kv_width = 576, \
                 attention_weights = 187_105_280, experts = 256, experts_per_token = 8, shared_experts = 1, precision = 'fp8'"
            }
        })
    }

    /// The mean of the elements in one head's query and in its value, unless the heads share out `hidden` for each.
    pub fn head_width(self) -> Option<f64> {
        matches!(self, Self::DeepSeek).then_some((192.0 + 128.0) / 2.0)
    }

    /// Those of its keys for training that the type has.
    pub fn training<Keys: DeserializeOwned>(self) -> Keys {
        parse(match self {
            Self::Llama405 => {
                "sequence = 8192, batch = 2048, interleave = 8, sharding = 'optimizer', gradient_element = '4B', \
                 vocabulary = 128_256, \
                 parallel = { tensor = 8, pipeline = 16, sequence = true, order = ['tensor', 'context', 'pipeline', 'data'] }"
            }
            Self::Llama70 => {
                "sequence = 8192, batch = 2048, interleave = 5, sharding = 'optimizer', gradient_element = '4B', \
                 vocabulary = 128_256, \
                 parallel = { tensor = 8, pipeline = 4, sequence = true, order = ['tensor', 'context', 'pipeline', 'data'] }"
            }
            Self::DeepSeek => {
                "sequence = 4096, batch = 15360, sharding = 'optimizer', gradient_element = '4B', vocabulary = 129_280, \
                 schedule = 'dualpipe', overlap = ['data', 'expert'], servers_per_token = 4, \
                 parallel = { pipeline = 16, expert = 64, sequence = true }"
            }
        })
    }

    pub fn inference<Keys: DeserializeOwned>(self) -> Keys {
        parse(match self {
            Self::Llama405 | Self::Llama70 => "parallel.tensor = 8",
            Self::DeepSeek => "parallel.expert = 32",
        })
    }
}

fn parse<Keys: DeserializeOwned>(keys: &str) -> Keys {
    let table: toml::Value = format!("{{ {keys} }}").parse().expect("presets are well formed");
    table.try_into().expect("presets have the types of their keys")
}
