//! A scenario as it is written. Keys that only some kinds need are optional here, and are checked by
//! the part of the model that uses them.

use std::fmt;

use serde::de::value::MapAccessDeserializer;
use serde::de::{self, IntoDeserializer};
use serde::{Deserialize, Deserializer};
use warpsim_model::{Bandwidth, Bytes, Time};

/// A scenario with `model = "network"`.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    #[serde(default)]
    pub(crate) seed: u64,
    pub(crate) topology: Topology,
    pub(crate) links: Links,
    pub(crate) router: Router,
    #[serde(default)]
    pub(crate) routing: Routing,
    #[serde(default)]
    pub(crate) transport: Transport,
    pub(crate) hello: Option<Hello>,
    #[serde(default)]
    pub(crate) traffic: Vec<Traffic>,
    #[serde(default)]
    pub(crate) faults: Vec<Fault>,
    #[serde(default)]
    pub(crate) output: Output,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Topology {
    pub kind: TopologyKind,
    pub groups: Option<u64>,
    pub routers_per_group: Option<u64>,
    pub endpoints_per_router: Option<u64>,
    pub global_links_per_router: Option<u64>,
    pub radix: Option<u64>,
    pub tiers: Option<u64>,
    pub oversubscription: Option<f64>,
    pub dimensions: Option<Vec<u64>>,
    pub file: Option<String>,
    /// The length of a cycle in an anynet file.
    pub cycle: Option<Time>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum TopologyKind {
    Dragonfly,
    FatTree,
    Torus,
    Mesh,
    Hyperx,
    Graph,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Links {
    pub bandwidth: Bandwidth,
    #[serde(default)]
    pub latency: Latency,
    #[serde(default)]
    pub loss: f64,
}

#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Latency {
    pub endpoint: Option<Time>,
    pub local: Option<Time>,
    pub global: Option<Time>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Router {
    pub delay: Time,
    pub buffer: Bytes,
    #[serde(default)]
    pub queueing: Queueing,
    pub virtual_channels: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Queueing {
    #[default]
    Voq,
    Fifo,
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Routing {
    pub kind: RoutingKind,
    /// The load on the shortest path that UGAL puts up with before it looks elsewhere.
    pub bias: Option<Bytes>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum RoutingKind {
    #[default]
    Minimal,
    Spray,
    Adaptive,
    Valiant,
    Ugal,
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Transport {
    pub kind: TransportKind,
    pub mtu: Option<Bytes>,
    pub header: Option<Bytes>,
    pub window: Option<Bytes>,
    pub retransmit_after: Option<Time>,
    pub max_retries: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum TransportKind {
    #[default]
    Reliable,
    None,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Hello {
    pub every: Time,
    pub dead_after: u64,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Traffic {
    pub kind: TrafficKind,
    #[serde(default)]
    pub start: Time,
    #[serde(default)]
    pub endpoints: Selection,
    pub messages: Option<u64>,
    pub size: Option<Size>,
    pub load: Option<f64>,
    pub by: Option<i64>,
    pub exponent: Option<f64>,
    pub to: Option<Vec<u64>>,
    pub servers: Option<Selection>,
    pub requests: Option<u64>,
    pub request_size: Option<Size>,
    pub response_size: Option<Size>,
    #[serde(default)]
    pub service_time: Time,
    #[serde(default)]
    pub think_time: Time,
    #[serde(default)]
    pub algorithm: Algorithm,
    pub group_size: Option<u64>,
    pub iterations: Option<u64>,
    #[serde(default)]
    pub compute: Time,
    /// `trace`: a GOAL schedule (`.goal`), an htsim connection matrix (`.cm`), or CSV with the columns
    /// `time_ps,source,destination,bytes`. Rank i is the i-th of `endpoints`.
    pub file: Option<String>,
    /// `trace`: the unit of the file's times, such as `"us"` or `"2.5ns"`. Default: `"ns"` for GOAL and
    /// `"ps"` for a connection matrix. CSV is always in picoseconds.
    pub time_unit: Option<String>,
    /// `trace`: a GOAL send of up to this size finishes at once, and a larger one only when a receive has
    /// taken its message. Default: `"65535B"`, as in LogGOPSim.
    pub eager_limit: Option<Bytes>,
}

/// The size of messages: a quantity such as `"64KiB"`, or `{ cdf = "FILE" }` to draw each one's from a
/// measured distribution.
#[derive(Clone, Debug)]
pub enum Size {
    Fixed(Bytes),
    Measured(Distribution),
}

/// A measured distribution of sizes.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Distribution {
    /// A file with lines of bytes and cumulative share, ascending to 1 or to 100.
    pub cdf: String,
}

/// An untagged enum would swallow the complaints about units and keys.
impl<'de> Deserialize<'de> for Size {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Either;
        impl<'de> de::Visitor<'de> for Either {
            type Value = Size;

            fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
                f.write_str("a size in quotes, such as \"64KiB\", or { cdf = \"FILE\" }")
            }

            fn visit_str<E: de::Error>(self, text: &str) -> Result<Size, E> {
                Bytes::deserialize(text.into_deserializer()).map(Size::Fixed)
            }

            fn visit_map<A: de::MapAccess<'de>>(self, table: A) -> Result<Size, A::Error> {
                Distribution::deserialize(MapAccessDeserializer::new(table)).map(Size::Measured)
            }
        }
        deserializer.deserialize_any(Either)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum TrafficKind {
    Uniform,
    Permutation,
    Shift,
    Zipf,
    Incast,
    Rpc,
    Allreduce,
    Alltoall,
    /// The messages of a `file`, with their dependencies.
    Trace,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Algorithm {
    #[default]
    Ring,
    HalvingDoubling,
}

/// Evenly spaced endpoints.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Selection {
    pub first: u64,
    pub count: Option<u64>,
    pub stride: Option<u64>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub kind: FaultKind,
    pub at: Time,
    pub repair_at: Option<Time>,
    pub routers: Option<Vec<u64>>,
    pub random: Option<u64>,
    pub router: Option<u64>,
    pub endpoint: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum FaultKind {
    LinkDown,
    RouterDown,
    DuplicateAck,
    DuplicateCredit,
    StaleHello,
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Output {
    pub measure: Measure,
    pub sample_every: Option<Time>,
    pub records: Vec<Record>,
}

#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Measure {
    pub from: Time,
    pub to: Option<Time>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Record {
    Messages,
    Events,
}
