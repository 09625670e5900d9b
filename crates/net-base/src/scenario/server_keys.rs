//! The tables `[servers]` and `[host]` of a [scenario](crate::Scenario), as they are written.

use schemars::JsonSchema;
use serde::{Deserialize, Deserializer};
use warpsim_model::{Bandwidth, Bytes, Time};

use super::text_or_table::text_or_table;

#[derive(Clone, Copy, Debug, Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ServerKeys {
    /// A real server, which gives `endpoints`, `scale_up` and the GPU's keys in `[host]` their defaults. It sets nothing
    /// of the fabric. Default: none.
    pub machine: Option<Machine>,
    /// So many consecutive endpoints, such as GPUs, make a server. `rails` and `scale_up` need it. Default: `1`.
    pub endpoints: Option<u64>,
    // In `rail-cluster.toml` it shortens a step by over a quarter. It is off since it is a way of wiring that
    // only some designs have. Turn it on for those. See journal/jobs.md, and docs/jobs.md for the figures.
    /// Each leaf serves one rail of many servers, in place of all endpoints of a few. With a number n, a server's i-th endpoint
    /// is on rail i mod n. `true` gives each a rail of its own. It is for a fat tree, a Clos or a Dragonfly+. Default: `false`.
    pub rails: Option<Rails>,
    /// A switch inside each server, which carries what its endpoints send each other. It also takes a message to another
    /// rail.
    pub scale_up: Option<ScaleUpKeys>,
}

#[derive(Clone, Copy, Debug, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Machine {
    /// Eight A100s of 80 GB, with ports of 300 GB/s. They have no FP8.
    DgxA100,
    /// Eight H100s of 80 GB, with ports of 450 GB/s.
    DgxH100,
    /// Eight B200s of 180 GB, with ports of 900 GB/s.
    DgxB200,
    /// A rack of 72 GB200s of 186 GB, with ports of 900 GB/s.
    Gb200Nvl72,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, JsonSchema)]
#[serde(untagged, expecting = "expected true, false or a count")]
pub enum Rails {
    Flag(bool),
    Count(u64),
}

#[derive(Clone, Copy, Debug, Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ScaleUpKeys {
    /// Of each endpoint's port, in each direction. Default: the machine's.
    pub bandwidth: Option<Bandwidth>,
    /// How long a bit takes from one endpoint to another. Default: the machine's.
    pub latency: Option<Time>,
    /// Whether the switch can add up and copy data, for `nvls` and `nvls-tree`. Default: the machine's, or `false`.
    pub reduction: Option<bool>,
    /// Whether a message for another server first goes to the endpoint that has its destination's place. If not, only one
    /// does that the fabric has no path for. Default: it does.
    pub forwarding: Option<bool>,
}

/// A server's switch, as its keys and its machine have it.
#[derive(Clone, Copy, Debug)]
pub struct ScaleUp {
    pub bandwidth: Bandwidth,
    pub latency: Time,
    pub reduces: bool,
    pub always_forwards: bool,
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
    /// A GPU's memory. A model that needs more gets a warning, and inference keeps no more caches than fit. Default: no limit.
    pub memory: Option<Bytes>,
    /// How fast a GPU reads and writes its memory, in training, inference and Chakra traces. Default: in training
    /// and traces, no limit.
    pub memory_bandwidth: Option<Bandwidth>,
    /// The library that does collectives.
    pub library: LibraryChoice,
    /// Only a machine says so.
    #[serde(skip)]
    pub lacks_fp8: bool,
}

#[derive(Clone, Copy, Debug, JsonSchema)]
#[schemars(untagged)]
pub enum LibraryChoice {
    Name(LibraryKind),
    Table(Library),
}

impl Default for LibraryChoice {
    fn default() -> Self {
        Self::Table(Library::default())
    }
}

impl<'de> Deserialize<'de> for LibraryChoice {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let expected = "\"gpu\", \"mpi\", \"axes\", or { kind = \"gpu\", launch = \"7us\" }";
        text_or_table(deserializer, expected, Self::Name, Self::Table)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum LibraryKind {
    /// As NCCL: rings, trees and the scale-up switch, by an estimate that knows only the servers.
    Gpu,
    /// As MPICH: by fixed thresholds of size.
    Mpi,
    /// Along all axes of a torus, mesh or HyperX at once, if the group fills a box and the vector is large. Otherwise as `mpi`.
    Axes,
}

#[derive(Clone, Copy, Debug, Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Library {
    /// How it chooses algorithms. Default: `"gpu"` if it has costs or servers have `scale_up`, and otherwise `"axes"`.
    pub kind: Option<LibraryKind>,
    /// For `gpu`: what each collective takes to start. Default: the machine's, or none.
    pub launch: Option<Time>,
    /// For `gpu`: what the quickest protocol adds to a hop in a server. Default: the machine's, or none.
    pub hop: Option<Time>,
    /// For `gpu`: what it adds to a hop between servers. Default: the machine's, or none.
    pub nic_hop: Option<Time>,
    /// For `gpu`: what an all-to-all pays for each message that it posts to a NIC. Default: the machine's, or none.
    pub post: Option<Time>,
    /// For `gpu`: the share of its scale-up port that a rank can fill. Default: the machine's, or `1`.
    pub share: Option<f64>,
    /// For `gpu`: the vector's rate where the scale-up switch reduces, as a share of the port. Default: the machine's,
    /// or `share`.
    pub reduction_share: Option<f64>,
    /// For `gpu`: the share of its NIC that a rank can fill with payload. Default: the machine's, or `1`.
    pub nic_share: Option<f64>,
    /// The share of its rate of computing that a training rank loses while it communicates. Default: the machine's, or `0`.
    pub overlap_cost: Option<f64>,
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
