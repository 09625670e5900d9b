//! What a traffic pattern is built from, besides its own keys.

use schemars::JsonSchema;
use serde::Deserialize;
use warpsim_model::{Bandwidth, Bytes, Inputs, Invalid, Random, Time};

use super::members::{Members, Selection};
use super::volume::{Cost, LONGEST};
use crate::ids::EndpointId;
use crate::keys::Keys;
use crate::link::{BIT_PICOSECONDS_PER_BYTE, Links};
use crate::numbering::Numbering;
use crate::topology::Topology;

/// The first of the seed's streams from which rankings and partners are drawn.
const STREAMS: u64 = 2 << 32;

/// The keys that every kind of traffic has.
#[derive(Deserialize, JsonSchema)]
pub struct EntryKeys {
    /// When it begins. Default: `"0ns"`.
    #[serde(default)]
    start: Time,
    /// The endpoints that take part; all of them, if this is left out.
    #[serde(default)]
    endpoints: Selection,
    /// Its priority class, from 0 to 7. A higher one goes first. Default: `0`.
    #[serde(default)]
    pub class: u64,
}

/// What traffic needs to know of the network that carries it.
#[derive(Clone, Copy)]
pub struct Fabric<'a> {
    pub seed: u64,
    pub topology: &'a dyn Topology,
    pub numbering: &'a Numbering,
    pub links: &'a Links,
    pub mtu: u32,
    pub header: u32,
    pub acknowledges: bool,
}

/// One `[[traffic]]` entry, with what all kinds have in common already checked.
pub struct Blueprint<'a> {
    /// For checking the values of the entry's keys.
    pub keys: Keys<'a>,
    /// Its `endpoints`.
    pub members: Members,
    /// Its `start`.
    pub start: Time,
    /// Its own random numbers, for what all endpoints must agree on.
    pub random: Random,
    /// For reading files, and for warnings.
    pub inputs: &'a mut dyn Inputs,
    fabric: Fabric<'a>,
}

impl<'a> Blueprint<'a> {
    pub(crate) fn new(
        number: usize,
        keys: Keys<'a>,
        given: EntryKeys,
        fabric: Fabric<'a>,
        inputs: &'a mut dyn Inputs,
    ) -> Result<Self, Invalid> {
        if number >= u16::MAX.into() {
            return Err(keys.invalid(
                "kind",
                "there are too many entries",
                format!("use {} at most", u16::MAX),
            ));
        }
        let members = Members::new(given.endpoints, keys, "endpoints", fabric.numbering)?;
        let (start, random) =
            (keys.delay("start", given.start)?, Random::new(fabric.seed, STREAMS + number as u64));
        Ok(Self { keys, members, start, random, inputs, fabric })
    }

    /// The endpoints that one of the pattern's own keys selects.
    pub fn selection(&self, key: &str, given: Selection) -> Result<Members, Invalid> {
        Members::new(given, self.keys, key, self.fabric.numbering)
    }

    /// The endpoint that one of its keys names.
    pub fn endpoint(&self, key: &str, number: u64) -> Result<EndpointId, Invalid> {
        self.fabric.numbering.named(self.keys, key, Some(number))
    }

    /// Tells the designer that one of its keys has no effect. `reason` is a clause that can follow "because".
    pub fn ignore(&mut self, key: &str, reason: &str) {
        self.inputs.ignore(&format!("{}.{key}", self.keys.0), reason);
    }

    /// `transport.mtu`.
    pub fn mtu(&self) -> Bytes {
        Bytes(self.fabric.mtu.into())
    }

    /// `transport.header`.
    pub fn header(&self) -> Bytes {
        Bytes(self.fabric.header.into())
    }

    /// Whether the transport acknowledges packets.
    pub fn acknowledges(&self) -> bool {
        self.fabric.acknowledges
    }

    /// `links.bandwidth`, at which every [`Cost`] is reckoned.
    pub fn given_bandwidth(&self) -> Bandwidth {
        self.fabric.links.given.bandwidth
    }

    /// Of an endpoint's own link.
    pub fn bandwidth_of(&self, endpoint: EndpointId) -> Bandwidth {
        self.fabric.links[self.fabric.topology.endpoint_link(endpoint)].bandwidth
    }

    /// No message may be larger.
    pub fn largest_message(&self) -> Bytes {
        self.mtu() * (1 << 31)
    }

    /// What a message of this size takes.
    pub fn cost(&self, size: Bytes) -> Cost {
        self.cost_of(size.0 as f64, size.0.div_ceil(self.mtu().0) as f64)
    }

    /// What so much payload takes, in so many packets.
    pub fn cost_of(&self, payload: f64, packets: f64) -> Cost {
        let bytes = payload + packets * f64::from(self.fabric.header);
        Cost { packets, wire_time: bytes * BIT_PICOSECONDS_PER_BYTE as f64 / self.given_bandwidth().0 as f64 }
    }

    /// The end of the pattern, if one endpoint can send so many packets and go on for so many picoseconds.
    /// If it can't, `key` is blamed.
    pub fn end(&self, key: &str, packets: f64, duration: f64) -> Result<Time, Invalid> {
        if packets > u32::MAX.into() {
            let problem = format!("an endpoint would send {packets:.0} packets");
            return Err(self.keys.invalid(key, problem, format!("one can send {} at most", u32::MAX)));
        }
        if duration > LONGEST.0 as f64 {
            let problem = format!("this traffic would last {:.0} hours of virtual time", duration / 3.6e15);
            return Err(self.keys.invalid(key, problem, "send less, or send it faster"));
        }
        Ok(self.start + Time(duration as u64))
    }
}
