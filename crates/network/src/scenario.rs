//! A scenario as it is written. Topologies, routing rules and traffic patterns have their keys in their own
//! files. Elsewhere, keys that only some kinds need are optional, and are checked by the part that uses them.
//!
//! The doc comments are what editors show and what `docs/scenario-reference.md` says, in the form that
//! [`warpsim_model::schema_of`] describes. After a change, run `scripts/schema`.

use schemars::JsonSchema;
use serde::{Deserialize, Deserializer};
use warpsim_model::{Bandwidth, Bytes, Time};

use crate::registry::KindTable;
use crate::text_or_table::text_or_table;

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
    pub(crate) traffic: Vec<KindTable>,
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
