//! Flowlet switching: a flow may change its path after a pause, when its packets can't overtake each other.

use std::collections::BTreeMap;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use warpsim_model::{Invalid, Portable, Time, mix};
use warpsim_network::routing::{Blueprint, RouteContext, Rule};
use warpsim_network::topology::{Paths, Trip};
use warpsim_network::{Keys, PortId};

pub const ABOUT: &str = "Each burst of a flow takes the next hop that is least loaded when it begins.";

#[derive(Deserialize, JsonSchema)]
pub struct FlowletKeys {
    /// The pause after which a flow may take another port.
    gap: Time,
    /// The entries of a router's table, which flows share by a hash. Default: `4096`.
    entries: Option<u64>,
}

pub struct Flowlets {
    gap: Time,
    entries: u64,
}

/// What a router remembers of a flow.
#[derive(Debug, Serialize, Deserialize, Portable)]
pub struct Flowlet {
    port: PortId,
    last_seen: Time,
}

impl Flowlets {
    pub fn new(given: FlowletKeys, _: &Blueprint) -> Result<Self, Invalid> {
        let keys = Keys("routing");
        let entries = keys.within("entries", given.entries.unwrap_or(4096), 1..=1 << 20)?;
        Ok(Self { gap: keys.delay("gap", given.gap)?, entries })
    }
}

impl Rule for Flowlets {
    type State = BTreeMap<u64, Flowlet>;

    fn paths(&self) -> Paths {
        Paths::Any
    }

    fn choose(&self, table: &mut Self::State, trip: Trip, cx: &mut RouteContext) -> Option<PortId> {
        let (source, destination) = cx.flow();
        let entry = mix(u64::from(source.0) << 32 | u64::from(destination.0)) % self.entries;
        let (ports, now) = (cx.next_hops(trip), cx.now());
        let port = match table.get(&entry) {
            Some(&Flowlet { port, last_seen })
                if now - last_seen < self.gap && ports.contains(port) && cx.is_live(port) =>
            {
                port
            }
            _ => cx.least_loaded(ports, trip.salt)?,
        };
        table.insert(entry, Flowlet { port, last_seen: now });
        Some(port)
    }
}
