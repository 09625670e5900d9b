//! How long a frame takes on each kind of link. Nearly all frames have one of two sizes, for which it is worked out once.

use warpsim_model::Time;

use super::frame::Frame;
use crate::Network;
use crate::link::LinkKind;
use crate::link_end::Far;

/// A frame's way over a link.
#[derive(Clone, Copy)]
pub struct Transit {
    pub bytes: u32,
    /// For how long it keeps the link.
    pub length: Time,
    /// How much of that the far end waits for. Its event can be sent that long after its first bit has left, and still take
    /// the link's latency and a switch's delay, as the lookahead needs.
    pub slack: Time,
    /// From its first bit's leaving to its event.
    pub flight: Time,
}

impl Transit {
    #[inline(always)]
    pub fn new(bytes: u32, (link, far): (LinkKind, Far), network: &Network) -> Self {
        let link = &network.links[link];
        let length = link.time_for(bytes);
        let slack = match &network.ethernet().switch.cuts_through_to {
            // Even the fastest link must not send a packet's last bit before it has come.
            Some(fastest) if far == Far::Router => length - fastest.time_for(bytes),
            _ => length,
        };
        // A packet's time and a scenario's delays are far too short to overflow.
        let delay = u64::from(far == Far::Router) * network.router.delay.0;
        Self { bytes, length, slack, flight: Time(slack.0 + link.latency.0 + delay) }
    }
}

/// Those of a full data packet and of an acknowledgement.
#[repr(align(64))]
pub struct UsualTransits {
    pub full: Transit,
    pub ack: Transit,
}

impl UsualTransits {
    /// The size of a `data` packet, which may be known to be [plain](Frame::is_plain).
    #[inline(always)]
    pub fn data_bytes<const IS_PLAIN: bool>(&self, data: &Frame, network: &Network) -> u32 {
        if IS_PLAIN { self.full.bytes } else { data.payload() + network.transport.header }
    }
}

/// By kind of link, and then by whether it leads to a switch.
#[derive(Default)]
pub struct Transits(Vec<[UsualTransits; 2]>);

impl Transits {
    pub fn new(network: &Network) -> Self {
        let usual = |way| UsualTransits {
            full: Transit::new(network.transport.largest_packet(), way, network),
            ack: Transit::new(network.nic().ack_bytes, way, network),
        };
        let both = |link| [Far::Endpoint, Far::Router].map(|far| usual((link, far)));
        Self(network.links.numbers().map(both).collect())
    }

    #[inline(always)]
    pub fn get(&self, link: LinkKind, far: Far) -> &UsualTransits {
        &self.0[link.index()][usize::from(far == Far::Router)]
    }
}
