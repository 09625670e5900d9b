//! A library for GPUs, such as NCCL: how it chooses, and what it adds to the time of its messages.
//!
//! It estimates each pair of an algorithm and a protocol as a latency plus a transfer, and takes the quickest. The winner's
//! messages are then simulated. A step begins with a *hop*. It ends when its messages have come, and the protocol's rate has
//! let the rank send its own and receive those.
//!
//! All times here are picoseconds, and rates are bytes in one.

use warpsim_model::{Bandwidth, Bytes, Time};

use crate::scenario::server_keys::{Library, Machine};
use crate::traffic::blueprint::Blueprint;
use crate::traffic::collectives::collective::Algorithm;
use crate::traffic::collectives::collective::Algorithm::*;
use crate::traffic::collectives::collective::Operation::*;
use crate::traffic::collectives::collective::{Collective, Protocol, Spread};
use crate::traffic::collectives::phase::Exchange;
use crate::traffic::collectives::step::Among;

/// The share of a ring's rate that trees reach.
const TREE_SHARE: f64 = 0.708;
/// Chunks take this times √(latency × transfer) to fill a tree.
const FILL: f64 = 1.69;
/// The latencies of a reduction in the scale-up switch, and of an all-to-all, in hops.
const SWITCH_HOPS: f64 = 17.0;
const ALLTOALL_HOPS: f64 = 8.0;
/// The scale-up switch reduces only for so many ranks in a server, or more.
const FEWEST_IN_SWITCH: u32 = 5;

/// What a protocol trades.
struct Terms {
    /// A factor on a hop in a server, and what is added to one between servers.
    hop: f64,
    nic_hop: f64,
    /// Its shares of the rates that `simple` has.
    port: f64,
    nic: f64,
}

impl Protocol {
    pub const ALL: [Self; 4] = [Self::Simple, Self::Ll128, Self::Ll, Self::Device];

    fn terms(self) -> Terms {
        match self {
            Self::Simple | Self::Device => Terms { hop: 8.7, nic_hop: 14.4e6, port: 1.0, nic: 1.0 },
            Self::Ll128 => Terms { hop: 3.9, nic_hop: 1.3e6, port: 0.94, nic: 0.299 },
            Self::Ll => Terms { hop: 1.0, nic_hop: 0.0, port: 0.493, nic: 0.0372 },
        }
    }
}

#[derive(Clone, Copy)]
pub struct Gpu {
    launch: Time,
    hop: f64,
    nic_hop: f64,
    post: f64,
    /// What a rank can send through its port, have reduced by its switch, and send through its NIC.
    port: f64,
    switch: Option<f64>,
    nic: f64,
    forwards: bool,
    /// What the port itself carries.
    wire: f64,
}

/// What a rank sends, or receives, in one step.
#[derive(Default)]
pub struct Load {
    in_server: f64,
    by_nic: f64,
    nic_messages: u32,
}

impl Load {
    pub fn add(&mut self, size: Bytes, stays_in_server: bool) {
        *(if stays_in_server { &mut self.in_server } else { &mut self.by_nic }) += size.0 as f64;
        self.nic_messages += u32::from(!stays_in_server);
    }
}

/// Of a whole collective.
struct Estimate {
    latency: f64,
    transfer: f64,
}

impl Gpu {
    pub fn new(library: Library, entry: &Blueprint) -> Self {
        let time = |time: Option<Time>| time.map_or(0.0, |it| it.0 as f64);
        let rate = |rate: Bandwidth, share: Option<f64>| rate.0 as f64 / 8e12 * share.unwrap_or(1.0);
        let switch = entry.servers().scale_up;
        Self {
            launch: library.launch.unwrap_or(Time::ZERO),
            hop: time(library.hop),
            nic_hop: time(library.nic_hop),
            post: time(library.post),
            port: switch.map_or(f64::INFINITY, |it| rate(it.bandwidth, library.share)),
            switch: switch
                .filter(|it| it.reduces)
                .map(|it| rate(it.bandwidth, library.reduction_share.or(library.share))),
            nic: rate(entry.given_bandwidth(), library.nic_share),
            wire: switch.map_or(f64::INFINITY, |it| rate(it.bandwidth, None)),
            forwards: switch.is_some_and(|it| it.always_forwards),
        }
    }

    /// The tables by which a library chooses that has no costs of its own.
    pub fn typical(entry: &Blueprint) -> Self {
        Self::new(Machine::DgxH100.library(Library::default()), entry)
    }

    pub fn choose(&self, collective: Collective, named: Option<Algorithm>) -> Collective {
        let algorithms = named.map_or_else(|| self.candidates(&collective), |it| vec![it]);
        let pairs = algorithms.into_iter().flat_map(|algorithm| {
            let has_one =
                collective.operation == Alltoall || matches!(algorithm, Nvls | NvlsTree | InNetwork);
            let protocols = Protocol::ALL[..if has_one { 1 } else { 3 }].iter();
            protocols.map(move |&protocol| Collective { algorithm, protocol: Some(protocol), ..collective })
        });
        pairs.min_by(|a, b| self.time(a).total_cmp(&self.time(b))).unwrap_or(collective)
    }

    fn candidates(&self, &Collective { operation, spread, ranks, .. }: &Collective) -> Vec<Algorithm> {
        let ring = if spread.rings > 1 { MultiRing } else { Ring };
        match operation {
            Allreduce => {
                let is_one_server = spread.per_server == ranks;
                let in_switch = (self.switch.is_some() && spread.per_server >= FEWEST_IN_SWITCH)
                    .then_some(if is_one_server { Nvls } else { NvlsTree });
                [Some(ring), (!is_one_server).then_some(RailTree), in_switch].into_iter().flatten().collect()
            }
            Allgather | ReduceScatter => vec![ring],
            Broadcast | Reduce => vec![MultiRing],
            Alltoall | Gather | Scatter => vec![Direct],
            Scan | Barrier => vec![Bruck],
        }
    }

    fn time(&self, collective: &Collective) -> f64 {
        if let Some(Estimate { latency, transfer }) = self.pipeline(collective) {
            return latency + transfer;
        }
        // Each phase takes as long as its busiest rank.
        let (ranks, Spread { per_server, servers, .. }) = (f64::from(collective.ranks), collective.spread);
        let phases =
            collective.shared_among(collective.rings(), 0).phases().into_iter().map(|(among, phase)| {
                let near = match phase.exchange {
                    _ if among == Among::Server || servers == 1 => 1.0,
                    Exchange::Direct | Exchange::Star(_) if among == Among::All => {
                        f64::from(per_server - 1) / (ranks - 1.0)
                    }
                    _ => 0.0,
                };
                let bytes = phase.busiest();
                let load = Load { in_server: near * bytes, by_nic: (1.0 - near) * bytes, nic_messages: 0 };
                self.least_time(collective, &load, &load).0 as f64
            });
        Self::steps(collective) * self.hop(collective).0 as f64 + phases.sum::<f64>()
    }

    /// The hops in a server and between two, and the rates of a port and of a NIC, under the collective's protocol.
    fn under(&self, collective: &Collective) -> [f64; 4] {
        let terms = collective.protocol.unwrap_or(Protocol::Simple).terms();
        [self.hop * terms.hop, self.nic_hop + terms.nic_hop, self.port * terms.port, self.nic * terms.nic]
    }

    /// Rings and trees keep all their links busy at once, so their steps share their costs evenly.
    fn pipeline(&self, collective: &Collective) -> Option<Estimate> {
        let &Collective { operation, algorithm, vector, ranks, spread, .. } = collective;
        let Spread { per_server, servers, rings, .. } = spread;
        let [hop, nic_hop, port, nic] = self.under(collective);
        let (n, p) = (vector.0 as f64, f64::from(ranks));
        let nics = nic * f64::from(if algorithm == Ring { 1 } else { rings });
        let chunked = |latency: f64, transfer: f64| Estimate {
            latency,
            transfer: transfer + FILL * (latency * transfer).sqrt(),
        };
        // Of the trees on a rail: their hops up and down, and how long a server's NICs take.
        let runs = ranks / per_server;
        let levels = 2.0 * f64::from(runs.next_power_of_two().ilog2());
        let across = f64::from((runs - 1).min(2)) * n / nics / TREE_SHARE;
        Some(match algorithm {
            Ring | MultiRing => {
                let laps = if operation == Allreduce { 2.0 } else { 1.0 };
                let moved =
                    if matches!(operation, Broadcast | Reduce) { n } else { laps * n * (p - 1.0) / p };
                let rates = [(ranks > servers).then_some(port), (servers > 1).then_some(nics)];
                Estimate {
                    latency: laps * (f64::from(ranks - servers) * hop + f64::from(servers - 1) * nic_hop),
                    transfer: moved / rates.into_iter().flatten().fold(f64::INFINITY, f64::min),
                }
            }
            RailTree => {
                let within = if per_server > 1 { 2.0 * n / port / TREE_SHARE } else { 0.0 };
                chunked(2.0 * f64::from(per_server - 1) * hop + levels * nic_hop, within.max(across))
            }
            Nvls | NvlsTree => {
                chunked(SWITCH_HOPS * self.hop + levels * nic_hop, (n / self.switch?).max(across))
            }
            _ => return None,
        })
    }

    /// The steps that one of a collective's rings takes.
    fn steps(collective: &Collective) -> f64 {
        let one = collective.shared_among(collective.rings(), 0);
        f64::from((one.steps() / one.rings()).max(1))
    }

    /// How long after a collective's start its first messages leave. The one step of `nvls` waits out here what it takes
    /// beyond its port's time, so that its messages arrive as it ends.
    pub fn lead(&self, collective: &Collective) -> Time {
        let wait = self.pipeline(collective).filter(|_| collective.algorithm == Nvls).map_or(0.0, |it| {
            it.transfer - collective.vector.0 as f64 * (1.0 + 1.0 / f64::from(collective.ranks)) / self.wire
        });
        self.launch.saturating_add(self.hop(collective)).saturating_add(Time(wait as u64))
    }

    /// How long a rank takes to begin a step.
    pub fn hop(&self, collective: &Collective) -> Time {
        let leaves_server = collective.spread.servers > 1;
        let [hop, nic_hop, ..] = self.under(collective);
        let time = match self.pipeline(collective) {
            Some(estimate) => estimate.latency / Self::steps(collective),
            None if collective.operation == Alltoall => {
                let once = self.hop + if leaves_server { self.nic_hop } else { 0.0 };
                ALLTOALL_HOPS * once / Self::steps(collective)
            }
            None if leaves_server => nic_hop,
            None => hop,
        };
        Time(time as u64)
    }

    /// How long a step lasts at least.
    pub fn least_time(&self, collective: &Collective, sent: &Load, received: &Load) -> Time {
        if let Some(estimate) = self.pipeline(collective) {
            let left = if collective.algorithm == Nvls { 0.0 } else { estimate.transfer };
            return Time((left / Self::steps(collective)) as u64);
        }
        let ([.., port, nic], per_server) = (self.under(collective), f64::from(collective.spread.per_server));
        let is_posted = (collective.operation, collective.protocol) == (Alltoall, Some(Protocol::Simple));
        let posts = if is_posted { f64::from(sent.nic_messages) } else { 0.0 };
        let forwarded =
            if collective.operation == Alltoall && self.forwards { 1.0 - 1.0 / per_server } else { 0.0 };
        let transfer = ((sent.in_server + forwarded * sent.by_nic) / port).max(sent.by_nic / nic);
        let receiving = (received.in_server / port).max(received.by_nic / nic);
        Time((posts * self.post + transfer).max(receiving) as u64)
    }
}
