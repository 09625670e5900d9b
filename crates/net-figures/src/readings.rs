//! What devices tell probes, and the samples that come of it.

use std::collections::BTreeMap;

use warpsim_model::{Portable, Time};
use warpsim_net_base::link::LinkKind;

#[derive(Clone, Copy, Debug, Portable)]
pub enum Quantity {
    Queue,
    Utilisation,
    Paused,
    Window,
    InFlight,
    Rate,
    RoundTrip,
}

impl Quantity {
    pub const NAMES: &[&str] = &[
        "queue_bytes",
        "utilisation",
        "paused",
        "window_bytes",
        "in_flight_bytes",
        "rate_bps",
        "round_trip_ps",
    ];
}

/// What a device tells a probe of one of its outputs.
pub struct OutputReading {
    pub link: LinkKind,
    /// All that it has booked, and when that will have left.
    pub bytes_sent: u64,
    pub free_at: Time,
    /// By channel or class: the bytes of the packets that have yet to leave in full.
    pub queues: BTreeMap<u8, u64>,
    /// Under PFC, a bit for each class that is paused.
    pub paused: Option<u8>,
}

/// Likewise of a connection that is busy.
pub struct ConnectionReading {
    pub class: u8,
    pub in_flight: u64,
    pub window: Option<u64>,
    pub rate: Option<u64>,
    pub round_trip: Option<Time>,
}

/// A row of the table `probes`.
#[derive(Clone, Copy, Debug, Portable)]
pub struct Sample {
    pub probe: u32,
    pub time: Time,
    pub quantity: Quantity,
    pub channel: Option<u8>,
    pub value: f64,
}
