//! What a scenario says of how a file of nodes with free names is to be read.

use schemars::JsonSchema;
use serde::Deserialize;

/// What a pair of nodes that is listed in both orders stands for.
#[derive(Clone, Copy, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum BothWays {
    /// The two ends of one cable, as in a table of each switch's neighbours.
    OneCable,
    /// Parallel cables.
    TwoCables,
}

#[derive(Clone, Copy)]
pub struct Options<'a> {
    pub endpoint_prefix: Option<&'a str>,
    pub both_ways: Option<BothWays>,
}
