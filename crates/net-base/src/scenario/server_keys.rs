//! The tables `[servers]` and `[host]` of a [scenario](crate::Scenario), as they are written.

use schemars::JsonSchema;
use serde::Deserialize;
use warpsim_model::{Bandwidth, Bytes, Time};

#[derive(Clone, Copy, Debug, Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ServerKeys {
    /// So many consecutive endpoints, such as GPUs, make a server. `rails` and `scale_up` need it. Default: `1`.
    pub endpoints: Option<u64>,
    // In `rail-cluster.toml` it shortens a step from 2.413 ms to 1.73. It is off since it is a way of wiring that
    // only some designs have. Turn it on for those. See journal/jobs.md, and docs/jobs.md for the figures.
    /// Whether a leaf serves the i-th endpoint of many servers, in place of all endpoints of a few. It is for a
    /// fat tree, a Clos or a Dragonfly+. Default: `false`.
    pub rails: bool,
    /// A switch inside each server, which carries what its endpoints send each other. It also takes a message to another
    /// rail, if the fabric does not join the two.
    pub scale_up: Option<ScaleUp>,
}

#[derive(Clone, Copy, Debug, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ScaleUp {
    /// Of each endpoint's port, in each direction.
    pub bandwidth: Bandwidth,
    /// How long a bit takes from one endpoint to another.
    pub latency: Time,
}

/// Each cost that is left out is nothing.
#[derive(Clone, Copy, Debug, Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct HostCosts {
    /// How long an endpoint works on each message before it can leave. It works on one at a time. Default: none.
    pub message_overhead: Time,
    /// The handshake that a large message waits for.
    pub rendezvous: Option<Rendezvous>,
    /// How fast an endpoint copies a message that needs no handshake into its library's buffers. That adds to
    /// `message_overhead`. Default: no limit.
    pub eager_rate: Option<Bandwidth>,
    /// The most that an endpoint can put into the fabric, or take from it. Its links run no faster than this, all
    /// planes together. Default: no limit.
    pub bandwidth: Option<Bandwidth>,
    /// How fast a collective adds the data that it receives to its own. Default: no limit.
    pub reduce_rate: Option<Bandwidth>,
    /// How fast a collective copies and packs data in memory, and a message passes between two ranks of one endpoint.
    /// Default: no limit.
    pub copy_rate: Option<Bandwidth>,
    /// The cost of touching fresh temporary memory, which a collective on a large vector needs.
    pub allocation: Option<Allocation>,
    /// The operations that an endpoint computes each second, as a bare number such as `4e14`, or `inf` if computing
    /// is to take no time. Training and inference need it, and so do Chakra nodes that have `num_ops` and no duration.
    pub flops: Option<f64>,
    /// The same for fused attention in training. Default: `flops`.
    pub attention_flops: Option<f64>,
    /// A GPU's memory. A training job that needs more gets a warning. Default: no limit.
    pub memory: Option<Bytes>,
    /// How fast a GPU reads and writes its memory, in training and inference. Default: in training, no limit.
    pub memory_bandwidth: Option<Bandwidth>,
    /// The library that does collectives.
    pub library: Library,
}

#[derive(Clone, Copy, Debug, Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Library {
    /// The share of its rate of computing that a training rank loses while it communicates. Default: `0`.
    pub overlap_cost: f64,
}

#[derive(Clone, Copy, Debug, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Rendezvous {
    /// The smallest message that needs one.
    pub from: Bytes,
    /// How much later that message leaves.
    pub delay: Time,
}

#[derive(Clone, Copy, Debug, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Allocation {
    /// The smallest temporary buffer that is fresh. Smaller ones are used again, and cost nothing.
    pub from: Bytes,
    /// How fast fresh memory is touched.
    pub rate: Bandwidth,
}
