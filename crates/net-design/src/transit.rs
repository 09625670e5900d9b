//! How long a frame takes on each kind of link. Nearly all frames have one of two sizes, for which it is worked out once.

use warpsim_model::Time;
use warpsim_net_base::link::{Link, LinkKind};

use crate::parts::Parts;
use crate::wire::frame::Frame;

/// A frame's way over a link.
#[derive(Clone, Copy)]
pub struct Transit {
    pub bytes: u32,
    /// For how long it keeps the link.
    pub length: Time,
    /// From its first bit's leaving to its event.
    pub flight: Time,
}

/// Those of a full data packet and of an acknowledgement.
#[repr(align(64))]
pub struct UsualTransits {
    pub full: Transit,
    pub ack: Transit,
    /// No frame has a shorter flight.
    pub least_flight: Time,
}

impl UsualTransits {
    /// The size of a `data` packet, which may be known to be [plain](Frame::is_plain).
    #[inline(always)]
    pub fn data_bytes<const IS_PLAIN: bool>(&self, data: &Frame, header: u32) -> u32 {
        if IS_PLAIN { self.full.bytes } else { data.payload() + header }
    }
}

#[derive(Default)]
pub struct Transits {
    /// By kind of link, and then by whether it leads to a switch.
    usual: Vec<[UsualTransits; 2]>,
    cuts_through: bool,
}

impl Transits {
    pub fn new(cuts_through: bool, ack_bytes: u32, parts: Parts) -> Self {
        let rule = Self { usual: Vec::new(), cuts_through };
        let usual = |link, to_switch| UsualTransits {
            full: rule.of(parts.transport.largest_packet(), link, to_switch),
            ack: rule.of(ack_bytes, link, to_switch),
            least_flight: rule.of(parts.transport.wire_bytes(0).min(ack_bytes), link, to_switch).flight,
        };
        let both = |link| [false, true].map(|to_switch| usual(link, to_switch));
        Self { usual: parts.links.kinds().iter().map(both).collect(), ..rule }
    }

    /// That of a frame of so many `bytes`.
    #[inline(always)]
    pub fn of(&self, bytes: u32, link: &Link, to_switch: bool) -> Transit {
        let length = link.time_for(bytes);
        // A packet's time and a scenario's delays are far too short to overflow.
        let awaited = if self.cuts_through && to_switch { 0 } else { length.0 };
        Transit {
            bytes,
            length,
            flight: Time(awaited + link.latency.0 + u64::from(to_switch) * link.delay.0),
        }
    }

    #[inline(always)]
    pub fn usual(&self, link: LinkKind, to_switch: bool) -> &UsualTransits {
        &self.usual[link.index()][usize::from(to_switch)]
    }
}
