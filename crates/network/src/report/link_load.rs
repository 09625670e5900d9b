//! Whether a stream asks more of the busiest link than it can carry, or is too short to tell.
//!
//! A link carries all that it is offered sooner or later. So the time for which it sent in the whole run, beside the time
//! for which the stream lasts, is the load that it was offered, whatever the wires and the queues held meanwhile. Messages
//! come at random, so that load is known only to within the square root of their number.

use super::bottleneck::{BusyLink, FULL, LinkName};
use super::totals::Totals;
use crate::Network;
use crate::ids::EntryId;

/// A link's load may be so many standard deviations from what it would be in a long run.
const DEVIATIONS: f64 = 2.0;

/// A link that was offered as much as it can carry, for all that the run can tell.
pub struct LinkAtLimit {
    pub name: LinkName,
    /// It was offered more than that, beyond chance.
    pub is_overloaded: bool,
}

impl LinkAtLimit {
    /// The busiest link of the measuring window, if it is one under this stream.
    pub fn find(entry: EntryId, totals: &Totals, network: &Network) -> Option<Self> {
        let load = network.traffic[entry.index()].offered_load()?;
        let BusyLink { in_window, in_all, name, bandwidth } = totals.bottleneck.busiest?;
        let message = load.bit_picoseconds / bandwidth.0 as f64;
        let excess = |sending: f64, time: f64| (sending - time) / (time * message * load.burstiness).sqrt();
        let offered = excess(in_all.0 as f64, load.length);
        // Other traffic may have used the link at other times, so it must have been as busy in the window.
        let window = network.recording.window.length(totals.last_delivery);
        let measured = excess(in_window.0 as f64, FULL * window.0 as f64);
        let is_at_limit = offered > -DEVIATIONS && measured > -DEVIATIONS && !has_job(entry, totals, network);
        is_at_limit.then_some(Self { name, is_overloaded: offered > DEVIATIONS })
    }
}

/// Whether a job runs throughout a stream's quarters. It fills any link that it can, and its queues are bounded.
pub fn has_job(entry: EntryId, totals: &Totals, network: &Network) -> bool {
    let edges = network.recording.quarters[entry.index()].edges;
    totals.entries.iter().any(|(other, its)| {
        let pattern = &network.traffic[other.index()];
        pattern.offered_load().is_none() && pattern.volume().start < edges[1] && its.last_delivery > edges[3]
    })
}
