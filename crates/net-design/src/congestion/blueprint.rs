//! What a congestion control is built from, besides its own keys.

use warpsim_model::{Bandwidth, Bytes, Invalid, Time};
use warpsim_net_base::link::BIT_PICOSECONDS_PER_BYTE;
use warpsim_net_base::scenario::keys::Keys;

/// For checking the values of a congestion control's keys.
pub const KEYS: Keys = Keys("transport.congestion_control");

/// The transport that carries the flows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Protocol {
    /// Ultra Ethernet: packets may arrive in any order, and are acknowledged selectively.
    Uet,
    /// RoCE: each packet is acknowledged, and by default recovery is go-back-N.
    Roce,
}

/// What the scenario says of the network. A control is built for each kind of endpoint link and each round trip.
#[non_exhaustive]
pub struct Blueprint {
    /// `transport.kind`.
    pub protocol: Protocol,
    /// Of the links that one of an endpoint's flows can use: all together if it sprays, and otherwise one.
    pub bandwidth: Bandwidth,
    /// The round trip of a full packet and its acknowledgement on the flow's own path in an idle network, rounded up by
    /// a sixteenth at most; or `transport.base_rtt`.
    pub base_round_trip: Time,
    /// The round trip that a default queue on the endpoint's link is sized for, or the flow's own if that is longer. Near
    /// and far flows share queues, so a delay that they all aim for should follow from this.
    pub queue_delay: Time,
    /// Among routers with credits: the time that the endpoint's link takes to send what one of its buffers holds. A longer
    /// queue backs up into the links of other flows.
    pub buffer_time: Option<Time>,
    /// Whether switches trim packets.
    pub trims: bool,
    /// `transport.window`, or one and a half times what an endpoint can send in the base round trip, and at least five
    /// packets more than that.
    pub window: Bytes,
    /// The size on the wire of a full packet.
    pub packet: u32,
    /// Its payload.
    pub mtu: u32,
}

impl Blueprint {
    /// How many bytes an endpoint can send in a picosecond.
    pub fn bytes_per_picosecond(&self) -> f64 {
        self.bandwidth.0 as f64 / BIT_PICOSECONDS_PER_BYTE as f64
    }

    /// Refuses the congestion control with this `name` unless the scenario has the transport that it is made for.
    pub fn require(&self, protocol: Protocol, name: &str) -> Result<(), Invalid> {
        if self.protocol == protocol {
            return Ok(());
        }
        let kind = if protocol == Protocol::Uet { "uet" } else { "roce" };
        let fix = format!("set `transport.kind` to \"{kind}\", or leave this key out");
        Err(Invalid::new(KEYS.0, format!("\"{name}\" is made for another transport"), fix))
    }
}
