//! A scenario as it is written. Topologies, routing rules and traffic patterns have their keys in their own
//! files. Elsewhere, keys that only some kinds need are optional, and are checked by the part that uses them.
//!
//! The doc comments are what editors show and what `docs/scenario-reference.md` says, in the form that
//! [`warpsim_model::schema_of`] describes. After a change, run `scripts/schema`.

pub mod kinds;
pub mod probes;

use schemars::JsonSchema;
use serde::{Deserialize, Deserializer};
use warpsim_model::{Bytes, Time};
use warpsim_net_base::scenario::Links;
use warpsim_net_base::scenario::by_tier::ByTier;
use warpsim_net_base::scenario::number_or_text::NumberOrText;
use warpsim_net_base::scenario::registry::{KindChoice, KindTable};
use warpsim_net_base::scenario::server_keys::{HostCosts, ServerKeys};
use warpsim_net_base::scenario::text_or_table::text_or_table;

use self::probes::ProbeKeys;
use crate::cost::Costs;
use crate::expectations::ExpectKeys;

/// An interconnect and its workload, simulated packet by packet.
#[derive(Clone, Debug, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    /// The seed of all random numbers. Default: `0`.
    #[serde(default)]
    pub seed: u64,
    /// How the routers are wired. Routers and endpoints are each numbered from 0, endpoints router by router.
    /// In a graph they keep the numbers of its file.
    pub topology: KindTable,
    /// The wires. Each carries data both ways at once.
    #[serde(default)]
    pub links: Links,
    /// What all routers are like, but for their `overrides`.
    pub router: Router,
    /// How a router picks the link by which a packet goes on.
    #[serde(default)]
    pub routing: KindTable,
    /// How endpoints cut messages into packets and get them through.
    #[serde(default)]
    pub transport: Transport,
    /// Routers greet their neighbours for ever, and route round a link that falls silent. Without this table
    /// they see a link lose its signal at once, unless its fault is `silent`.
    pub hello: Option<Hello>,
    /// Groups endpoints into servers. Without this table each is by itself.
    #[serde(default)]
    pub servers: ServerKeys,
    /// What communication and computing cost at an endpoint, outside the network. By default, nothing.
    #[serde(default)]
    pub host: HostCosts,
    /// What the endpoints send. Any number of entries run together.
    #[serde(default)]
    pub traffic: Vec<KindTable>,
    /// Failures and design bugs in the simulated network. One that is due after the last real event never
    /// happens, and gets a warning.
    #[serde(default)]
    pub faults: Vec<Fault>,
    /// Settings of optical circuit switches. A link of the topology that any of them names is dark unless the latest one does.
    /// Routing knows, and needs no `[hello]`.
    #[serde(default)]
    pub circuits: Vec<Circuit>,
    /// What is measured and written.
    #[serde(default)]
    pub output: Output,
    /// Bounds on the result's figures. If one is not met, the result is published all the same, and the exit status is 4.
    #[serde(default)]
    pub expect: Vec<ExpectKeys>,
    /// The price and the power of each part. With this table, the inventory has the network's `price` and `watts`.
    pub cost: Option<Costs>,
    /// No file can set this. It gains nothing, and is for the tests that compare sliced switches with whole ones. See
    /// `journal/switch-slices.md`.
    #[serde(skip)]
    #[doc(hidden)]
    pub keeps_switches_whole: bool,
}

#[derive(Clone, Debug, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Router {
    /// The kind of router. Default: `"credit"`.
    #[serde(default)]
    pub kind: RouterKind,
    /// From the arrival of a packet's head until it may leave; or from that of its last bit, in a switch that stores and
    /// forwards.
    pub delay: Time,
    /// For `credit`: from the departure of a packet's last bit until its credit is sent back. Default: none.
    #[serde(default)]
    pub credit_delay: Time,
    /// For `credit`: the room in each virtual channel of each input, or by the kind of its link. One that is smaller
    /// than a packet, which is `mtu` + `header`, turns on wormhole switching. Default: one packet or flit, if there is a `shared_buffer`.
    pub buffer: Option<ByTier<Bytes>>,
    // It models buffers that are smaller than a packet. It is off since each flit costs about what a whole packet otherwise
    // does. Turn it on for networks on a chip or in a package. See journal/wormhole.md.
    /// For `credit`: the unit of wormhole switching, which giving it turns on. Default: `"16B"` if any `buffer` is smaller than
    /// a packet, and otherwise none.
    pub flit: Option<Bytes>,
    /// For `credit`: where packets wait. Flits always wait in FIFOs. Default: `"voq"`.
    pub queueing: Option<Queueing>,
    /// For `credit`: the crossbar's rate over a link's. Default: no limit under `voq`, and 1 under `fifo`.
    pub speedup: Option<f64>,
    /// For `credit`: from 1 to 255 for each link and priority class. Too few get a warning, and may deadlock.
    /// Default: as many as the routing needs.
    pub virtual_channels: Option<u64>,
    // It halves the time of a large allreduce. It is off since most switches can't; turn it on for those that can.
    // See journal/in-network.md.
    /// Whether switches can add up and copy packets, for `algorithm = "in-network"`. Default: `false`.
    #[serde(default)]
    pub reduction: bool,
    /// With `reduction`: how much of one collective's vector a switch can hold. Default: what a rank sends in two idle
    /// round trips of its tree.
    pub reduction_buffer: Option<Bytes>,
    /// For `ethernet`: when a packet may go on. Default: `"store-and-forward"`.
    #[serde(default)]
    pub forwarding: Forwarding,
    /// For `ethernet`: each output's own data queue, for each class. Default: what its link carries in the round trip of
    /// six such links, or in `transport.base_rtt`, in whole packets; without trimming, five times that.
    pub queue: Option<Bytes>,
    /// A pool that the channels of each input of a credit router share, beside `buffer`; or that all queues of an
    /// Ethernet switch share, in place of `queue`. Default: none; under `roce` or PFC, 32MiB besides PFC's headroom.
    pub shared_buffer: Option<Bytes>,
    /// A channel, a queue, or under PFC an input, may take so many times what is unused of the shared buffer.
    /// Default: 1, or 1/16 under PFC.
    pub dynamic_threshold: Option<f64>,
    /// For `ethernet`: each output's queue of control packets. Default: twice `queue`, or no limit beside a shared
    /// buffer.
    pub control_queue: Option<Bytes>,
    /// For `ethernet`: without PFC, how many control packets an output sends for each data packet while both wait.
    /// Default: as many headers as are the size of that packet, so that a flood's trimmed headers take half a link at most.
    pub control_weight: Option<u64>,
    /// For `ethernet`: the shares of an output that priority classes get while they all wait, by `class` and the lowest first.
    /// Each is from 1 to 1,000. Default: a higher class always goes first.
    pub class_weights: Option<Vec<u64>>,
    /// For `ethernet`: how an output picks among priority classes. A program can add its own. Default: `priority`.
    pub scheduler: Option<KindChoice>,
    /// Whether packets that leave a long queue are marked, under the transports `uet` and `roce`. A table sets the thresholds. Default: `true`.
    pub ecn: Option<EcnChoice>,
    // A sender learns of a loss without a timeout; that gain was not measured by itself. It is off since Ultra
    // Ethernet leaves it optional, and plain switches drop. Turn it on for switches that have it. See journal/ethernet.md.
    /// For `ethernet`: whether a data packet that finds no room is cut down to its header, and not dropped.
    /// Default: `false`.
    #[serde(default)]
    pub trimming: bool,
    // It gains a fabric that drops nothing. Under `uet` it is off, since that is made for fabrics that don't pause, and
    // pauses spread and can deadlock. Turn it on there to study a lossless fabric. See journal/ethernet.md.
    /// For `ethernet`: whether an input that holds too much of the shared buffer pauses its neighbour. Default: under
    /// `roce` it does, unless `queue` or `trimming` is given.
    pub pfc: Option<bool>,
    /// For `ethernet`: under PFC, the room for what is on the way to each class of each input when it sends a pause.
    /// Default: the most that can be.
    pub headroom: Option<Bytes>,
    /// For `ethernet`: under PFC, what each class of each input keeps out of the pool besides its headroom. It may
    /// hold a quarter of this beyond the dynamic threshold. Default: 8 packets.
    pub reserved: Option<Bytes>,
    /// For `ethernet`: under PFC, how far below its threshold an input must be to resume its neighbour. Default:
    /// 2 packets.
    pub resume_offset: Option<Bytes>,
    /// For `ethernet`: under PFC, the size of a pause or a resume. Default: `"64B"`.
    pub pause_frame: Option<Bytes>,
    /// Routers that differ from the others. Where entries name the same router and key, the last one counts.
    #[serde(default)]
    pub overrides: Vec<Override>,
}

#[derive(Clone, Debug, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Override {
    /// The routers that are so many links from the nearest one with endpoints, so 0 is the leaves. Give this or `routers`.
    /// Default: none.
    pub tier: Option<u64>,
    /// These routers, by their numbers or their names in `topology.file`. Default: none.
    pub routers: Option<Vec<NumberOrText>>,
    /// Their own `router.delay`. Default: the others'.
    pub delay: Option<Time>,
    /// Among credit routers, their own `router.credit_delay`. Default: the others'.
    pub credit_delay: Option<Time>,
    /// Among credit routers, their own `router.buffer`. Default: the others'.
    pub buffer: Option<ByTier<Bytes>>,
    /// Among credit routers, their own `router.speedup`. Default: the others'.
    pub speedup: Option<f64>,
    /// Among Ethernet switches, their own `router.queue`. Default: the others'.
    pub queue: Option<Bytes>,
    /// Their own `router.shared_buffer`. Default: the others'.
    pub shared_buffer: Option<Bytes>,
    /// Their own `router.dynamic_threshold`. Default: the others'.
    pub dynamic_threshold: Option<f64>,
    /// Among Ethernet switches, their own `router.control_queue`. Default: the others'.
    pub control_queue: Option<Bytes>,
    /// Their own `router.ecn`. Default: the others'.
    pub ecn: Option<EcnChoice>,
    /// Among Ethernet switches, their own `router.headroom`. Default: the others'.
    pub headroom: Option<Bytes>,
    /// Among Ethernet switches, their own `router.reserved`. Default: the others'.
    pub reserved: Option<Bytes>,
    /// Among Ethernet switches, their own `router.resume_offset`. Default: the others'.
    pub resume_offset: Option<Bytes>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum RouterKind {
    /// Virtual cut-through or wormhole switching, with credit flow control.
    #[default]
    Credit,
    /// An output-queued Ethernet switch, for the transports `uet` and `roce`.
    Ethernet,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Forwarding {
    /// Once all of it has arrived.
    #[default]
    StoreAndForward,
    /// Once its head has. If it leaves by a faster link, it is held until that one can't outrun it.
    CutThrough,
}

#[derive(Clone, Copy, Debug, JsonSchema)]
#[schemars(untagged)]
pub enum EcnChoice {
    Flag(bool),
    Table(Ecn),
}

impl<'de> Deserialize<'de> for EcnChoice {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let expected = "true, false, or { min = \"20KiB\", max = \"80KiB\", probability = 1.0 }";
        text_or_table(deserializer, expected, Self::Flag, Self::Table)
    }
}

#[derive(Clone, Copy, Debug, Default, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Ecn {
    /// A queue of up to this length marks nothing. Default: a fifth of `queue` in whole packets (of its default with
    /// trimming, if it is not given); or under `roce` in a shared buffer, 100kB for each 100 Gb/s of the link, and no less;
    /// or with credits, a fifth of `buffer`.
    pub min: Option<Bytes>,
    /// A longer one than this marks everything. Default: four fifths of the same, or 400kB likewise.
    pub max: Option<Bytes>,
    /// In between, the chance of a mark rises linearly to this. Default: 1, or 0.2 under `roce` in a shared buffer.
    pub probability: Option<f64>,
    /// Whether the ports that lead to endpoints mark too. Default: they do, unless receivers give grants on Ethernet.
    pub last_hop: Option<bool>,
    /// Whether an Ethernet switch marks a packet as it joins its queue, and not as it leaves. Default: only under `dctcp`.
    pub on_arrival: Option<bool>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Queueing {
    /// Virtual output queues: a packet waits only for its own output.
    #[default]
    Voq,
    /// One queue for each channel of each input, with head-of-line blocking.
    Fifo,
}

#[derive(Clone, Debug, Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Transport {
    /// What is done about lost packets. Default: `"reliable"`.
    pub kind: TransportKind,
    /// The most payload in one packet. Default: `"4KiB"`.
    pub mtu: Option<Bytes>,
    /// What each packet takes on the wire besides its payload. It is the size of a trimmed packet, and by default
    /// of an acknowledgement. Default: `"64B"`.
    pub header: Option<Bytes>,
    /// For `reliable`, `uet`: the most unacknowledged payload from one source to one destination. Under `uet` it is
    /// each connection's first and largest window, in bytes on the wire. Default: what an endpoint can send in 15us, and at
    /// least 32 × `mtu`; under `uet`, what it can send in 1.5 round trips of the connection's path, and at least one round
    /// trip and five packets, or a packet more than 16KiB.
    pub window: Option<Bytes>,
    /// For `reliable`, `uet`, `roce`: how long a packet may go unanswered.
    /// Default: 4ms, and under `uet` and `roce` at least two round trips; on Ethernet under `uet`, and selective `roce`
    /// without PFC, 15us or two round trips if that is longer, plus the time to drain a queue for each link of the path.
    pub retransmit_after: Option<Time>,
    /// For `reliable`: whether that time doubles at each retry. Default: `true` if `retransmit_after` is given.
    pub backoff: Option<bool>,
    /// For `reliable`, `uet`, `roce`: the retries after which a sender gives a packet up, and its message with it
    /// (under `reliable` and `roce`, from 8 retries on, unless it may be only late or crowded out). Under `uet` and `roce` only timeouts
    /// count, and all of the connection's messages fail.
    /// Default: 8, or 100 under `uet` and selective `roce`.
    pub max_retries: Option<u64>,
    /// For `roce`: how a loss is mended. Default: `"go-back-n"`.
    pub recovery: Option<Recovery>,
    /// For `uet`: a sender gives a message up when its oldest missing packet has been trimmed more often than this.
    /// Default: `1000`.
    pub max_trims: Option<u64>,
    /// For `uet`, `roce`: without PFC, how many control packets a NIC sends for each data packet while both wait.
    /// Default: `10`.
    pub control_weight: Option<u64>,
    /// For `uet`, `roce`: the size of an acknowledgement, a request or a grant. Default: `header`.
    pub ack: Option<Bytes>,
    /// For `uet`, `roce`: what telemetry adds to `header`, if the congestion control reads it, as `hpcc` does. Default: `"42B"`.
    pub telemetry: Option<Bytes>,
    /// For `uet`: a receiver acknowledges when so much has come, if nothing has made it do so sooner. Default:
    /// `"16KiB"`.
    pub ack_every: Option<Bytes>,
    /// For `uet`, `roce`: how many lasting connections (queue pairs) a pair of endpoints has in a class, up to 256. A
    /// message is spread over them. `"per-message"` gives each message its own, as simulators of flows do. Default: `1`,
    /// or under `ecmp` one for each plane.
    pub connections: Option<Connections>,
    /// For `uet`, `roce`: when a connection may send. Give a name, or a table with that `kind` and any of its keys. Default:
    /// `nscc` under `uet`. Under `roce` it is `dcqcn`, or `dctcp` among routers with credits.
    pub congestion_control: Option<KindChoice>,
    /// For `uet`, `roce`: one round trip for every connection to start from, and every default queue to hold.
    /// Default: each connection takes that of its own path, when idle.
    pub base_rtt: Option<Time>,
    /// For `uet`, `roce`: how a connection picks each packet's entropy, which switches hash. Default: `reps` under `uet`, and
    /// `ecmp` under `roce`.
    pub load_balancing: Option<KindChoice>,
    /// For `uet`, `roce`: how many entropies a connection has. Default: `65536`.
    pub entropies: Option<u64>,
    /// For `uet`, `roce`: after a timeout, REPS keeps to the entropies that it knows for so long. Default: `"10ms"`.
    pub freeze_for: Option<Time>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Recovery {
    /// A receiver takes packets only in order, and all from the lost one on are sent again.
    GoBackN,
    /// As in IRN: only lost packets are sent again, and a connection has 1.5 round trips in flight at most.
    Selective,
}

#[derive(Clone, Copy, Debug, Deserialize, JsonSchema)]
#[serde(untagged, expecting = "expected a count, or \"per-message\"")]
pub enum Connections {
    Count(u64),
    Named(NamedConnections),
}

#[derive(Clone, Copy, Debug, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum NamedConnections {
    /// Each message has a path and a congestion state of its own.
    PerMessage,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum TransportKind {
    /// Every data packet is acknowledged across the network, and sent again if it is not.
    #[default]
    Reliable,
    /// Nothing is acknowledged, and what is lost stays lost.
    None,
    /// Ultra Ethernet: packets are sprayed, may arrive in any order, and are acknowledged selectively.
    Uet,
    /// RoCE: each packet is acknowledged, and by default a loss is mended by go-back-N.
    Roce,
}

#[derive(Clone, Debug, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Hello {
    /// The time between greetings, which take no bandwidth.
    pub every: Time,
    /// How many missed greetings make a link dead.
    pub dead_after: u64,
    /// Whether greetings are events even on links that have never been down. That changes only the digest, the count of
    /// events and their table. Default: `false`.
    // Leaving them out saves a few per cent of most runs, and far more of a long wait. Turn it on to see them among the
    // events, or to check that leaving them out changes nothing. See `journal/greetings.md`.
    #[serde(default)]
    pub send_all: bool,
}

#[derive(Clone, Debug, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Circuit {
    /// When the links that it does not name go dark. Default: the start of the run.
    pub at: Option<Time>,
    /// How much later those that it names are lit. One that is lit already stays so. Default: no time.
    pub reconfiguration: Option<Time>,
    /// The pairs of routers whose links it lights, as in `[[0, 2], [1, 3]]`, by their numbers or their names.
    pub connect: Vec<Vec<NumberOrText>>,
    /// For how long before `at` routing avoids the links that go dark. Packets that still wait for them at `at` are lost.
    /// Default: no time.
    pub drain: Option<Time>,
}

#[derive(Clone, Debug, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    /// What goes wrong.
    pub kind: FaultKind,
    /// When it does.
    pub at: Time,
    /// For `link-down`, `router-down`: when it works again. Default: never.
    pub repair_at: Option<Time>,
    /// For `link-down`, `router-down`: whether the link keeps its signal, so that only `[hello]` can find out. Otherwise its routers
    /// go round it at once. Default: `true` with `[hello]`, and else `false`.
    pub silent: Option<bool>,
    /// For `link-down`: the two routers that the link joins, as in `[0, 1]` or `["leaf1", "spine2"]`. Give this, `endpoint` or `random`. Default:
    /// none.
    pub routers: Option<Vec<NumberOrText>>,
    /// For `link-down`: so many links between routers, drawn at random. Default: none.
    pub random: Option<u64>,
    /// For `router-down`, `duplicate-credit`, `stale-hello`: the router at fault, by its number or its name.
    pub router: Option<NumberOrText>,
    /// For `link-down`, `duplicate-ack`: the endpoint whose link fails, or that is at fault. Default: none.
    pub endpoint: Option<NumberOrText>,
    /// For `link-down`: only that endpoint's link into this plane. Default: all.
    pub plane: Option<u64>,
    /// For `link-down`: only this one of the parallel links between the `routers`, counting from 0. Default: all.
    pub cable: Option<u64>,
    /// For `link-down`, `router-down`: the time from one failure to the next, if it flaps. Each outage is as long as the first.
    /// Default: it fails once.
    pub every: Option<Time>,
    /// For `link-down`, `router-down`: with `every`, how often it fails in all, up to 1000. Default: once.
    pub times: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum FaultKind {
    /// A link loses all that is sent on it.
    LinkDown,
    /// All of a router's links do.
    RouterDown,
    /// A design bug: an endpoint's next acknowledgement is sent twice. If both arrive, the run halts with
    /// exit status 3.
    DuplicateAck,
    /// A design bug: a router's next credit is returned twice. The run halts, at the latest when the buffer
    /// has drained or the run has ended.
    DuplicateCredit,
    /// A design bug: a router's next greeting repeats an old number. The run halts.
    StaleHello,
}

#[derive(Clone, Debug, Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Output {
    /// Latencies count the messages created in this window, and `accepted_load` what is delivered in it. With
    /// `"steady"`, each run finds its own, after the warm-up and before the drain. A `from` that is left out is 0, and a
    /// `to` the last delivery. Default: `"steady"` if all the traffic is long streams that last throughout that
    /// window, widened to take in every fault and change of circuits; and otherwise from
    /// when the first traffic begins to the last delivery.
    pub measure: Option<Measure>,
    /// The step of the time series. Default: `"10us"`.
    pub sample_every: Option<Time>,
    // They give a row for each message or event; no gain was measured. They are off since they can be large: the main
    // job's tables take 332 MiB. Ask for them when the summaries are not enough. See journal/rows.md.
    /// Tables to write besides the usual ones. They can be large. Default: `[]`.
    pub records: Vec<Record>,
    /// Links and connections to sample, into the table `probes`. They change no figure.
    pub probes: Vec<ProbeKeys>,
}

/// The measuring window: `"steady"`, or `{ from, to }`.
#[derive(Clone, Copy, Debug, JsonSchema)]
#[schemars(untagged)]
pub enum Measure {
    Named(NamedWindow),
    Between(Between),
}

impl<'de> Deserialize<'de> for Measure {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let expected = "\"steady\", or { from = \"20us\", to = \"100us\" }";
        text_or_table(deserializer, expected, Self::Named, Self::Between)
    }
}

#[derive(Clone, Copy, Debug, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum NamedWindow {
    /// After the streams have warmed up, and before they drain.
    Steady,
}

/// A window between two times.
#[derive(Clone, Copy, Debug, Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Between {
    /// Its start. Default: `"0ns"`.
    pub from: Time,
    /// Its end. Default: the last delivery.
    pub to: Option<Time>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Record {
    /// A row for each message.
    Messages,
    /// A row for each committed event.
    Events,
    /// A row for each buffer of each router, with its peak and its mean occupancy.
    Buffers,
}
