//! The keys of `[links]`.

use schemars::JsonSchema;
use serde::Deserialize;
use warpsim_model::{Bandwidth, Time};

use super::by_tier::ByTier;
use super::number_or_text::NumberOrText;

#[derive(Clone, Debug, Default, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Links {
    /// In each direction: of every link, or of each kind. It is needed unless `topology.file` gives each link its own.
    pub bandwidth: Option<ByTier<Bandwidth>>,
    /// How long a bit takes to cross each kind of link. Leave out a kind that the topology lacks.
    #[serde(default)]
    pub latency: Latency,
    /// The chance, from 0 to 1, that a link corrupts a packet, whatever its length. Default: `0`.
    #[serde(default)]
    pub loss: f64,
    /// The chance that a bit is wrong after any error correction. One such bit corrupts its packet. Default: `0`.
    #[serde(default)]
    pub bit_error_rate: f64,
    // It turns a transport's timeout into a link's round trip. It is off since plain Ethernet and InfiniBand drop a corrupted
    // packet. Turn it on for links that replay, as in Slingshot or with Ultra Ethernet's LLR. See journal/link-retry.md.
    /// Whether a corrupted packet is sent again on its link, in order, and not dropped. Each error costs the link that
    /// packet's time and a round trip. Default: `false`.
    #[serde(default)]
    pub retry: bool,
    /// Links that run slowly or have more errors, both ways. Routing is not told.
    #[serde(default)]
    pub slow: Vec<Slow>,
}

#[derive(Clone, Debug, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Slow {
    /// All the links of this router, by its number or its name in `topology.file`. Give this, `routers` or `endpoint`.
    /// Default: none.
    pub router: Option<NumberOrText>,
    /// The links that join these two routers, as in `[0, 1]`. Default: none.
    pub routers: Option<Vec<NumberOrText>>,
    /// Only this one of those, counting from 0. Default: all.
    pub cable: Option<u64>,
    /// This endpoint's link, in each plane. Default: none.
    pub endpoint: Option<NumberOrText>,
    /// The share of their rate that the links keep, from 0.001 to 1. Their private Ethernet queues and their ECN
    /// thresholds shrink likewise. Default: 1.
    pub factor: Option<f64>,
    /// Their own rate of bit errors. Give this, `factor` or both. Default: `links.bit_error_rate`.
    pub bit_error_rate: Option<f64>,
}

#[derive(Clone, Copy, Debug, Default, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Latency {
    /// Between an endpoint and its router.
    pub endpoint: Option<Time>,
    /// Between two routers, where the link is not global.
    pub local: Option<Time>,
    /// Between a dragonfly's groups, or to the top tier of a fat tree or a Clos.
    pub global: Option<Time>,
}
