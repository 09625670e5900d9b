//! A scenario as it is written. Keys that only some kinds need are optional here, and are checked by
//! the part of the model that uses them.
//!
//! The doc comments are what editors show and what `docs/scenario-reference.md` says, in the form that
//! [`warpsim_model::schema_of`] describes. After a change, run `scripts/schema`.

use schemars::JsonSchema;
use serde::{Deserialize, Deserializer};
use warpsim_model::{Bandwidth, Bytes, Time};

use crate::registry::KindTable;
use crate::text_or_table::text_or_table;
use crate::traffic::TrafficKind;

/// An interconnect and its workload, simulated packet by packet.
#[derive(Clone, Debug, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    /// The seed of all random numbers. Default: `0`.
    #[serde(default)]
    pub(crate) seed: u64,
    /// How the routers are wired. Routers and endpoints are each numbered from 0, endpoints router by router.
    /// In a graph they keep the numbers of its file.
    pub(crate) topology: KindTable,
    /// The wires. Each carries data both ways at once.
    pub(crate) links: Links,
    /// All routers are alike: virtual cut-through, with credit flow control.
    pub(crate) router: Router,
    /// How a router picks the link by which a packet goes on.
    #[serde(default)]
    pub(crate) routing: KindTable,
    /// How endpoints cut messages into packets and get them through.
    #[serde(default)]
    pub(crate) transport: Transport,
    /// Routers greet their neighbours for ever, and route round a link that falls silent. Without this table
    /// nobody finds out that a link is down.
    pub(crate) hello: Option<Hello>,
    /// What the endpoints send. Any number of entries run together.
    #[serde(default)]
    pub(crate) traffic: Vec<Traffic>,
    /// Failures and design bugs in the simulated network. One that is due after the last real event never
    /// happens, and gets a warning.
    #[serde(default)]
    pub(crate) faults: Vec<Fault>,
    /// What is measured and written.
    #[serde(default)]
    pub(crate) output: Output,
}

#[derive(Clone, Copy, Debug, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Links {
    /// Of every link, in each direction.
    pub bandwidth: Bandwidth,
    /// How long a bit takes to cross each kind of link. Leave out a kind that the topology lacks.
    #[serde(default)]
    pub latency: Latency,
    /// The chance, from 0 to 1, that a link corrupts a packet, which is then dropped. Default: `0`.
    #[serde(default)]
    pub loss: f64,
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

#[derive(Clone, Debug, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Router {
    /// From the arrival of a packet's head until it may leave.
    pub delay: Time,
    /// From the departure of a packet's last bit until its credit is sent back. Default: none.
    #[serde(default)]
    pub credit_delay: Time,
    /// For each virtual channel of each input. It must hold a packet: `mtu` + `header`.
    pub buffer: Bytes,
    /// Where packets wait. Default: `"voq"`.
    #[serde(default)]
    pub queueing: Queueing,
    /// From 1 to 255 for each link. Too few get a warning, and may deadlock. Default: as many as the routing
    /// needs.
    pub virtual_channels: Option<u64>,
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
    /// What each packet takes on the wire besides its payload, and the size of an acknowledgement. Default:
    /// `"64B"`.
    pub header: Option<Bytes>,
    /// For `reliable`: the most unacknowledged payload from one source to one destination. Default: 32 ×
    /// `mtu`.
    pub window: Option<Bytes>,
    /// For `reliable`: how long a packet may go unanswered. It doubles at each retry. Default: `"100us"`.
    pub retransmit_after: Option<Time>,
    /// For `reliable`: the retries after which a sender gives a packet up. Default: `8`.
    pub max_retries: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum TransportKind {
    /// Every data packet is acknowledged across the network, and sent again if it is not.
    #[default]
    Reliable,
    /// Nothing is acknowledged, and what is lost stays lost.
    None,
}

#[derive(Clone, Debug, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Hello {
    /// The time between greetings, which take no bandwidth.
    pub every: Time,
    /// How many missed greetings make a link dead.
    pub dead_after: u64,
}

#[derive(Clone, Debug, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Traffic {
    /// The pattern.
    pub kind: TrafficKind,
    /// When it begins. Default: `"0ns"`.
    #[serde(default)]
    pub start: Time,
    /// The endpoints that take part; all of them, if this is left out.
    #[serde(default)]
    pub endpoints: Selection,
    /// For `uniform`, `permutation`, `shift`, `zipf`, `incast`: how many messages each endpoint sends. Give
    /// this or `duration`. Default: none.
    pub messages: Option<u64>,
    /// For `uniform`, `permutation`, `shift`, `zipf`, `incast`: for how long each endpoint creates messages, in
    /// place of `messages`. Default: none.
    pub duration: Option<Time>,
    /// For `uniform`, `permutation`, `shift`, `zipf`, `incast`: when the messages are created. Default:
    /// `"poisson"`.
    #[serde(default)]
    pub arrivals: Arrivals,
    /// For `uniform`, `permutation`, `shift`, `zipf`, `incast`, `allreduce`, `alltoall`: the payload of a
    /// message. `{ cdf = "FILE" }` draws each one's from a file with lines of bytes and cumulative share, and
    /// `{ cdf = "FILE", unit = "1460B" }` from one that counts packets. In an
    /// allreduce it is the whole vector, and must be fixed.
    pub size: Option<Size>,
    /// For `uniform`, `permutation`, `shift`, `zipf`, `incast`: the share of its link, above 0 and up to 1,
    /// that an endpoint's wire bits fill. Poisson arrivals need it. Default: none.
    pub load: Option<f64>,
    /// For `shift`: how many places further on the destination is. It may be negative, but must not
    /// lead back to the sender.
    pub by: Option<i64>,
    /// For `zipf`, `rpc`: the k-th most popular destination is chosen in proportion to 1/k to this power.
    pub exponent: Option<f64>,
    /// For `incast`: the endpoints that receive. The i-th sender uses the i-th, wrapping round.
    pub to: Option<Vec<u64>>,
    /// For `rpc`: the endpoints that serve. The first is the most popular.
    pub servers: Option<Selection>,
    /// For `rpc`: how many requests each client makes.
    pub requests: Option<u64>,
    /// For `rpc`: the payload of a request.
    pub request_size: Option<Size>,
    /// For `rpc`: the payload of a response.
    pub response_size: Option<Size>,
    /// For `rpc`: how long a server works on a request. It serves one at a time. Default: `"0ns"`.
    #[serde(default)]
    pub service_time: Time,
    /// For `rpc`: from a response to the next request. Default: `"0ns"`.
    #[serde(default)]
    pub think_time: Time,
    /// For `allreduce`: the order of its exchanges. Default: `"ring"`.
    #[serde(default)]
    pub algorithm: Algorithm,
    /// For `allreduce`, `alltoall`: those who take part form consecutive groups of so many, with none left
    /// over. Default: one group of all.
    pub group_size: Option<u64>,
    /// For `allreduce`, `alltoall`: how often it is done. Default: `1`.
    pub iterations: Option<u64>,
    /// For `allreduce`, `alltoall`: the pause between iterations. Default: `"0ns"`.
    #[serde(default)]
    pub compute: Time,
    /// For `trace`: a GOAL schedule (`.goal`), an htsim connection matrix (`.cm`), or CSV with the columns
    /// `time_ps,source,destination,bytes`. Rank i is the i-th of `endpoints`.
    pub file: Option<String>,
    /// For `trace`: the unit of the file's times, such as `"us"` or `"2.5ns"`. CSV is always in
    /// picoseconds. Default: `"ns"` for GOAL, and `"ps"` for a connection matrix.
    pub time_unit: Option<String>,
    /// For `trace`: a GOAL send of up to this size finishes at once, and a larger one only when a receive
    /// has taken its message. Default: `"65535B"`.
    pub eager_limit: Option<Bytes>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Arrivals {
    /// At random times, as often as `load` asks.
    #[default]
    Poisson,
    /// All at `start`. It needs `messages`, and no `load`.
    Together,
}

/// The size of messages: a quantity such as `"64KiB"`, or `{ cdf = "FILE" }` to draw each one's from a
/// measured distribution.
#[derive(Clone, Debug, JsonSchema)]
#[schemars(untagged)]
pub enum Size {
    Fixed(Bytes),
    Measured(Distribution),
}

/// A measured distribution of sizes.
#[derive(Clone, Debug, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Distribution {
    /// A file with lines of bytes and cumulative share, ascending to 1 or to 100.
    pub cdf: String,
    /// What a size of 1 in the file stands for: `"1460B"`, say, if it counts packets. Default: `"1B"`.
    pub unit: Option<Bytes>,
}

impl<'de> Deserialize<'de> for Size {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let expected = "a size in quotes, such as \"64KiB\", or { cdf = \"FILE\" }";
        text_or_table(deserializer, expected, Self::Fixed, Self::Measured)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Algorithm {
    /// A group of n takes 2(n − 1) steps, each with 1/n of the vector.
    #[default]
    Ring,
    /// A group of n, a power of two, takes 2 log₂ n steps, with partners ever nearer and then ever further.
    HalvingDoubling,
}

/// Evenly spaced endpoints.
#[derive(Clone, Copy, Debug, Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Selection {
    /// The number of the first endpoint. Default: `0`.
    pub first: u64,
    /// How many there are. Default: as many as fit.
    pub count: Option<u64>,
    /// The step from one number to the next. Default: `1`.
    pub stride: Option<u64>,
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
    /// For `link-down`: the two routers that the link joins, as in `[0, 1]`. Give this or `random`. Default:
    /// none.
    pub routers: Option<Vec<u64>>,
    /// For `link-down`: so many links between routers, drawn at random. Default: none.
    pub random: Option<u64>,
    /// For `router-down`, `duplicate-credit`, `stale-hello`: the router at fault.
    pub router: Option<u64>,
    /// For `duplicate-ack`: the endpoint at fault.
    pub endpoint: Option<u64>,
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
    /// has drained.
    DuplicateCredit,
    /// A design bug: a router's next greeting repeats an old number. The run halts.
    StaleHello,
}

#[derive(Clone, Debug, Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Output {
    /// Latencies count the messages created in this window, and `accepted_load` what is delivered in it. With
    /// `"steady"`, each run finds its own, after the warm-up and before the drain. A `from` that is left out is 0, and a
    /// `to` the last delivery. Default: the whole run.
    pub measure: Measure,
    /// The step of the time series. Default: `"10us"`.
    pub sample_every: Option<Time>,
    /// Tables to write besides the usual ones. They can be large. Default: `[]`.
    pub records: Vec<Record>,
}

/// The measuring window: `"steady"`, or `{ from, to }`.
#[derive(Clone, Copy, Debug, JsonSchema)]
#[schemars(untagged)]
pub enum Measure {
    Named(NamedWindow),
    Between(Between),
}

impl Default for Measure {
    fn default() -> Self {
        Self::Between(Between::default())
    }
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
}
