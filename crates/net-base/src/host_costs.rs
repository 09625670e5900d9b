//! What communication costs outside the network: in the library, the memory and the processor of an endpoint.

use warpsim_model::{Bandwidth, Bytes, Inputs, Invalid, Time};

use crate::link::BANDWIDTHS;
use crate::scenario::keys::Keys;
pub use crate::scenario::server_keys::HostCosts;
use crate::scenario::server_keys::{Library, LibraryChoice, LibraryKind};

/// Of a library's launch, hop or post: a tenth of a second.
const LONGEST_COST: Time = Time::from_ns(100_000_000);

impl Library {
    fn times(&self) -> [(&'static str, Option<Time>); 4] {
        [
            ("library.launch", self.launch),
            ("library.hop", self.hop),
            ("library.nic_hop", self.nic_hop),
            ("library.post", self.post),
        ]
    }

    fn shares(&self) -> [(&'static str, Option<f64>); 3] {
        [
            ("library.share", self.share),
            ("library.reduction_share", self.reduction_share),
            ("library.nic_share", self.nic_share),
        ]
    }

    /// Whether it has any of the costs of a GPU library.
    pub fn has_costs(&self) -> bool {
        self.times().iter().any(|(_, it)| it.is_some()) || self.shares().iter().any(|(_, it)| it.is_some())
    }
}

impl HostCosts {
    pub fn checked(self) -> Result<Self, Invalid> {
        let keys = Keys("host");
        keys.delay("message_overhead", self.message_overhead)?;
        if let Some(rendezvous) = self.rendezvous {
            keys.delay("rendezvous.delay", rendezvous.delay)?;
        }
        let rates = [
            ("bandwidth", self.bandwidth),
            ("eager_rate", self.eager_rate),
            ("reduce_rate", self.reduce_rate),
            ("copy_rate", self.copy_rate),
            ("memory_bandwidth", self.memory_bandwidth),
            ("allocation.rate", self.allocation.map(|allocation| allocation.rate)),
        ];
        for (key, rate) in rates.into_iter().filter(|(_, rate)| rate.is_some()) {
            keys.within(key, rate, BANDWIDTHS)?;
        }
        for (key, flops) in [("flops", self.flops), ("attention_flops", self.attention_flops)] {
            if let Some(flops) = flops.filter(|flops| !(1.0..=f64::INFINITY).contains(flops)) {
                let problem = format!("{flops} is not a number of operations a second");
                return Err(keys.invalid(key, problem, "give 1 or more, as in `4e14`, or `inf`"));
            }
        }
        let library = self.library();
        for (key, time) in library.times().into_iter().filter(|(_, time)| time.is_some()) {
            keys.within(key, time, Time::ZERO..=LONGEST_COST)?;
        }
        for (key, share) in library.shares().into_iter().filter(|(_, share)| share.is_some()) {
            keys.within(key, share, 0.001..=1.0)?;
        }
        keys.within("library.overlap_cost", library.overlap_cost.unwrap_or(0.0), 0.0..=0.95)?;
        Ok(self)
    }

    pub fn library(&self) -> Library {
        match self.library {
            LibraryChoice::Name(kind) => Library { kind: Some(kind), ..Library::default() },
            LibraryChoice::Table(library) => library,
        }
    }

    /// Reports the costs that are given for work which no traffic entry does. Entries have read the `gpu_keys`.
    pub fn ignore_unused(&self, has_job: bool, gpu_keys: &[&str], inputs: &mut dyn Inputs) {
        let of_collectives = [
            ("host.reduce_rate", self.reduce_rate.is_some()),
            ("host.copy_rate", self.copy_rate.is_some()),
            ("host.allocation", self.allocation.is_some()),
        ];
        for (key, _) in of_collectives.into_iter().filter(|&(_, is_given)| is_given && !has_job) {
            inputs.ignore(key, "no traffic entry has collectives");
        }
        let library = self.library();
        if library.has_costs() && library.kind.is_some_and(|kind| kind != LibraryKind::Gpu) {
            inputs.ignore("host.library", "only the library \"gpu\" has costs of its own");
        }
        for (key, is_given, reason) in [
            ("flops", self.flops.is_some(), "gives its computations as counts of operations"),
            ("attention_flops", self.attention_flops.is_some(), "trains with fused attention"),
            ("memory", self.memory.is_some(), "trains or serves a model"),
            ("memory_bandwidth", self.memory_bandwidth.is_some(), "reads a GPU's memory at that rate"),
            ("library.overlap_cost", library.overlap_cost.is_some(), "trains a model"),
        ] {
            if is_given && !gpu_keys.contains(&key) {
                inputs.ignore(&format!("host.{key}"), &format!("no traffic entry {reason}"));
            }
        }
    }

    /// Whether any message waits at its source before it is handed to the network.
    pub fn delays_messages(&self) -> bool {
        self.message_overhead > Time::ZERO || self.rendezvous.is_some() || self.eager_rate.is_some()
    }

    /// How long the host works on a message, and how long that then waits for its handshake.
    pub fn sending(&self, size: Bytes) -> (Time, Time) {
        match self.rendezvous.filter(|rendezvous| size >= rendezvous.from) {
            Some(rendezvous) => (self.message_overhead, rendezvous.delay),
            None => (self.message_overhead.saturating_add(at(self.eager_rate, size)), Time::ZERO),
        }
    }

    /// The part of that for some bytes of a `whole` message. The first bear all that is not a copy.
    pub fn sending_slice(&self, whole: Bytes, bytes: std::ops::Range<Bytes>) -> (Time, Time) {
        let rate =
            self.eager_rate.filter(|_| self.rendezvous.is_none_or(|rendezvous| whole < rendezvous.from));
        let copying = at(rate, bytes.end) - at(rate, bytes.start);
        if bytes.start > Bytes::ZERO {
            return (copying, Time::ZERO);
        }
        (self.message_overhead.saturating_add(copying), self.sending(whole).1)
    }

    /// How long a message takes from one of its ranks to another.
    pub fn between_ranks(&self, size: Bytes) -> Time {
        self.message_overhead.saturating_add(self.copying(size)).max(Time(1))
    }

    pub fn reducing(&self, size: Bytes) -> Time {
        at(self.reduce_rate, size)
    }

    pub fn copying(&self, size: Bytes) -> Time {
        at(self.copy_rate, size)
    }

    /// For a temporary buffer of this size, of which so much is `touched`.
    pub fn allocating(&self, size: Bytes, touched: Bytes) -> Time {
        at(self.allocation.filter(|allocation| size >= allocation.from).map(|it| it.rate), touched)
    }

    /// The picoseconds that so many operations take.
    pub fn computing(&self, operations: f64) -> f64 {
        self.flops.map_or(0.0, |flops| operations * 1e12 / flops)
    }
}

fn at(rate: Option<Bandwidth>, size: Bytes) -> Time {
    rate.map_or(Time::ZERO, |rate| rate.time_for(size))
}
