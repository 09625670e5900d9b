//! The plainest hops, in three steps. Only the second needs the packets in their order, so the engine takes the first
//! and the last for many at once, with vectors.

use super::{Header, Wires};
use crate::{Credit, Link, LpId, Model, Time};

/// For speed only: the [hop](Model::hop) of a packet that goes straight on, and gives its credit back.
pub trait Convoy<M: Model>: Copy {
    /// Whether [`Self::way`] is to be asked in place of the hop's `route`.
    fn knows_ways(&self) -> bool;

    /// What `route` would give, or else `u32::MAX`. Like [`Self::plan`] it should take no branch, and must not panic.
    fn way(&self, switch: LpId, port: u16, header: &Header) -> u32;

    /// What a packet will send, if it can be booked.
    fn plan(&self, header: &Header, way: u32) -> Plan;

    /// [Prefetches](crate::prefetch_at) what [`Self::book`] will need.
    fn fetch(&self, switch: &M::Lp, port: u16, way: u32);

    /// Changes the switch as the hop would, for a packet whose plan has this `credit`, and says where that and the packet
    /// go. If there is more to the hop, it changes nothing, and returns nothing.
    fn book(&self, switch: &mut M::Lp, packet: (u16, u32, Credit), wires: &Wires<M>) -> Option<Booking>;
}

/// What follows from a packet's header and its way.
#[derive(Clone, Copy)]
pub struct Plan {
    /// The last word of the header that goes on. The others stay as they are.
    pub last_word: u32,
    /// The credit that goes back, with its [number](Wires::return_credit) in place of its port.
    pub credit: Credit,
}

/// Where a packet and its credit go.
#[derive(Clone, Copy)]
pub struct Booking {
    /// The packet's.
    pub onward: Crossing,
    /// The credit's.
    pub back: Crossing,
}

/// A send over a link.
#[derive(Clone, Copy, Default, zerocopy::IntoBytes, zerocopy::FromBytes)]
#[repr(C)]
pub struct Crossing {
    link: Link,
    port: u32,
    delay: u64,
}

impl Crossing {
    /// To a `port` of the LP that the link leads to. The port must be below [`PORTS`](super::PORTS), and the delay above zero.
    #[inline(always)]
    pub fn new(link: Link, port: u16, delay: Time) -> Self {
        Self { link, port: port.into(), delay: delay.0 }
    }

    /// It is read as whole words, which vectors take best.
    #[inline(always)]
    pub(crate) fn parts(self) -> (Link, u16, Time) {
        let [first, delay]: [u64; 2] = zerocopy::transmute!(self);
        let [link, port] = [first as u32, (first >> u32::BITS) as u32];
        let [link, port] = if cfg!(target_endian = "big") { [port, link] } else { [link, port] };
        (zerocopy::transmute!(link), port as u16 % super::PORTS, Time(delay))
    }
}

impl<M: Model> Wires<'_, M> {
    /// Sends what has been booked for the packet that has this `header`.
    #[inline(always)]
    pub fn pass_on(&mut self, header: &Header, Plan { last_word, credit }: Plan, booking: Booking) {
        let (link, port, delay) = booking.onward.parts();
        self.send_packet(link, port, delay, header, |header| header[7] = last_word);
        let (link, port, delay) = booking.back.parts();
        self.return_credit(link, delay, credit.for_port(port), credit.port());
    }
}
