//! The telemetry of a connection's packets that are not yet acknowledged.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use warpsim_model::Portable;
use warpsim_net_design::congestion::Telemetry;

/// By packet number.
#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct HeldTelemetry(BTreeMap<u32, Vec<Telemetry>>);

impl HeldTelemetry {
    pub fn add(&mut self, packet: u32, reading: Telemetry) {
        let path = self.0.entry(packet).or_default();
        path.insert(path.partition_point(|earlier| earlier.time <= reading.time), reading);
    }

    /// Takes a `packet`'s, and forgets that of all before the first `unacknowledged` one, whose own answers were lost.
    pub fn take(&mut self, packet: u32, unacknowledged: u32) -> Option<Vec<Telemetry>> {
        let path = self.0.remove(&packet);
        while let Some(oldest) = self.0.first_entry().filter(|oldest| *oldest.key() < unacknowledged) {
            oldest.remove();
        }
        path
    }
}
