//! Estimates of how much a pattern sends, for the progress bar, the forecast of memory and the warnings.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use warpsim_model::Time;

/// The longest that a pattern may last in a network that holds nothing up: about 20 hours.
pub const LONGEST: Time = Time(1 << 56);

/// What one message takes on average.
#[derive(Clone, Copy)]
pub struct Cost {
    /// How many packets it is cut into.
    pub packets: f64,
    /// How long it takes to leave an endpoint, in picoseconds.
    pub wire_time: f64,
}

/// About how much a pattern sends.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Volume {
    /// From all endpoints together.
    pub messages: f64,
    /// Of data, in those messages.
    pub packets: f64,
    /// The messages that are sure to exist at one time.
    pub at_once: f64,
    /// How many picoseconds all its packets would take on one endpoint's link.
    pub wire_time: f64,
    /// When it begins.
    pub start: Time,
    /// When it would end if only the endpoints' own links held it up.
    pub end: Time,
}

/// The load of a pattern that does not wait for the network.
pub struct OfferedLoad {
    /// The time for which all of it is offered.
    pub period: Range<Time>,
    /// The mean picoseconds for which a source creates messages.
    pub length: f64,
    /// The endpoints that offer it.
    pub sources: u32,
    /// The mean picoseconds between two messages of one source.
    pub gap: f64,
    /// The mean picoseconds that a message takes on an endpoint's link.
    pub wire_time: f64,
    /// That time, times the link's bandwidth, which gives the same for any other link.
    pub bit_picoseconds: f64,
    /// The mean square of a message's size, over the square of its mean: 1 if all are alike.
    pub burstiness: f64,
    /// The entry's key that makes it last longer.
    pub length_key: &'static str,
}
