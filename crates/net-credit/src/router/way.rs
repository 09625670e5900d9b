//! What an [express hop](super::express) can work out from a packet's header, before its turn.

use std::hint::select_unpredictable as select;

use warpsim_model::{Credit, Credits, LpId};
use warpsim_net_base::ids::{Channel, PortId, RouterId};
use warpsim_net_design::Network;
use warpsim_net_design::transport::Transport;
use warpsim_net_topology::divisor::SmallDivisor;
use warpsim_net_topology::layout::numbering::Numbering;
use warpsim_net_topology::packet::{Header, Leg};
use warpsim_net_topology::topology::compass::Compass;

use super::Exit;
use crate::port::Hop;

/// A packet's [`Hop`] in one word. Its high half is the last word of the header that goes on. Its low half is the credit
/// that goes back, with the output in place of its port.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Way(pub u64);

impl Way {
    /// That of a packet which has a choice, or which the handler must take.
    pub const UNDECIDED: Self = Self(0);

    /// For an express router, whose ports and packets fit in a credit. Headers take so many bytes.
    #[inline(always)]
    pub fn new(Exit { output, class, channel }: Exit, header: &Header, header_bytes: u32) -> Self {
        Self::of_words([output.0.into(), class.into(), channel.0.into()], header, header_bytes)
    }

    /// Vectors of one width take far fewer instructions.
    #[inline(always)]
    fn of_words([output, class, channel]: [u32; 3], header: &Header, header_bytes: u32) -> Self {
        let (bytes, [hops, _, came_by]) =
            (Transport::bytes_with(header_bytes, header.payload()), header.last_parts());
        let credit: u32 = zerocopy::transmute!(Credit::truncated(output as u16, came_by as u8, bytes));
        let last_word = Header::word_of([(hops + 1).min(u16::MAX.into()), class, channel]);
        let fits = (channel | came_by) < Credits::CHANNELS as u32;
        Self(u64::from(select(fits, last_word, 0)) << u32::BITS | u64::from(select(fits, credit, 0)))
    }

    /// The same way as a *favourite*: one of several, which is taken if its port has no load by then.
    #[inline(always)]
    pub fn as_favourite(self) -> Self {
        if self == Self::UNDECIDED { self } else { Self(self.0 | Self::favour()) }
    }

    /// The inverse of that, if it is one.
    #[inline(always)]
    pub fn of_favourite(self) -> Option<Self> {
        (self.0 & Self::favour() != 0).then_some(Self(self.0 ^ Self::favour()))
    }

    /// Whether it is the packet's only way.
    #[inline(always)]
    pub fn is_decided(self) -> bool {
        self != Self::UNDECIDED && self.0 & Self::favour() == 0
    }

    /// A bit that no channel has.
    #[inline(always)]
    fn favour() -> u64 {
        u64::from(Header::word_of([0, 0, 1 << 7])) << u32::BITS
    }

    #[inline(always)]
    pub fn last_word(self) -> u32 {
        (self.0 >> u32::BITS) as u32
    }

    #[inline(always)]
    pub fn credit(self) -> Credit {
        zerocopy::transmute!(self.0 as u32)
    }

    #[inline(always)]
    pub fn hop(self) -> Hop {
        let (credit, (hops, class, Channel(channel))) = (self.credit(), Header::parts_of(self.last_word()));
        let channel = Channel(channel % Credits::CHANNELS as u8);
        Hop { bytes: credit.amount(), output: PortId(credit.port()), hops, class, channel }
    }
}

/// Finds the ways of a plain dragonfly by arithmetic, with no call and no branch.
#[derive(Clone, Copy)]
pub(super) struct Chart<'a> {
    compass: Compass<'a>,
    endpoints_per_router: SmallDivisor,
    lps_per_router: SmallDivisor,
    header_bytes: u32,
}

impl<'a> Chart<'a> {
    #[inline(always)]
    pub fn of(network: &'a Network) -> Option<Self> {
        let compass = network.topology.compass().filter(|_| network.routing.channels.are_the_classes())?;
        let Numbering::Regular { per_router, .. } = network.placement.numbering else { return None };
        let (lps_per_router, header_bytes) = (network.placement.router_spacing()?, network.transport.header);
        Some(Self { compass, endpoints_per_router: per_router, lps_per_router, header_bytes })
    }

    /// That of a packet at an LP, if the packet is direct.
    #[inline(always)]
    pub fn way(&self, LpId(lp): LpId, words: &warpsim_model::Header) -> Way {
        let header = Header::of_sound(words);
        let way = self.direct_way(RouterId(self.lps_per_router.split(lp).0), &header);
        select(header.leg == Leg::Direct, way, Way::UNDECIDED)
    }

    /// By [`Router::only_exit`](super::Router::only_exit).
    #[inline(always)]
    pub fn direct_way(&self, at: RouterId, header: &Header) -> Way {
        let (goal, place) = self.endpoints_per_router.split(header.destination.0);
        let (onward, is_global) = self.compass.towards(at, RouterId(goal));
        let (class, is_home) = (header.last_parts()[1] | u32::from(is_global), goal == at.0);
        let output = select(is_home, u32::from(self.compass.ports).wrapping_add(place), onward);
        Way::of_words([output, class, select(is_home, 0, class)], header, self.header_bytes)
    }
}
