//! The [express](super::express) hop of a packet that goes straight on, in the steps of a [`Convoy`].

use std::hint::select_unpredictable as select;

use warpsim_model::{Booking, Convoy, Credit, Credits, LpId, Plan};

use super::express::UNDECIDED;
use super::{Exit, Router};
use crate::credits::device::Device;
use crate::endpoint::transport::Transport;
use crate::ids::{Channel, PortId, RouterId};
use crate::layout::divisor::SmallDivisor;
use crate::layout::numbering::Numbering;
use crate::packet::{Header, Leg};
use crate::topology::compass::Compass;
use crate::{CreditModel, Network, Wires};

#[derive(Clone, Copy)]
pub(super) struct Plain<'a> {
    network: &'a Network,
    pub chart: Option<Chart<'a>>,
    /// The bytes of a packet's header, which vectors can't read through the network.
    header: u32,
}

/// Finds the ways of a plain dragonfly by arithmetic.
#[derive(Clone, Copy)]
pub(super) struct Chart<'a> {
    compass: Compass<'a>,
    endpoints_per_router: SmallDivisor,
    lps_per_router: SmallDivisor,
}

impl<'a> Plain<'a> {
    #[inline(always)]
    pub fn new(network: &'a Network) -> Self {
        Self { network, chart: Chart::of(network), header: network.transport.header }
    }
}

impl<'a> Chart<'a> {
    #[inline(always)]
    fn of(network: &'a Network) -> Option<Self> {
        let compass = network.topology.compass().filter(|_| network.routing.channels.are_the_classes())?;
        let Numbering::Regular { per_router, .. } = network.placement.numbering else { return None };
        Some(Self {
            compass,
            endpoints_per_router: per_router,
            lps_per_router: network.placement.router_spacing()?,
        })
    }

    /// [`Router::only_exit`] for a direct packet, with no call and no branch.
    #[inline(always)]
    pub fn only_exit(&self, at: RouterId, header: &Header) -> Exit {
        let (goal, place) = self.endpoints_per_router.split(header.destination.0);
        let (onward, is_global) = self.compass.towards(at, RouterId(goal));
        let (class, is_home) = (header.class | u8::from(is_global), goal == at.0);
        let output = PortId(select(is_home, u32::from(self.compass.ports) + place, onward) as u16);
        Exit { output, class, channel: Channel(select(is_home, 0, class)) }
    }
}

impl Exit {
    /// Whether a port counts the credits of both of a packet's channels itself.
    #[inline(always)]
    pub fn fits_wires(self, header: &Header) -> bool {
        usize::from(self.channel.0 | header.channel.0) < Credits::CHANNELS
    }

    /// Only for one that [fits](Self::fits_wires).
    #[inline(always)]
    pub fn plan(self, header: &Header, network: &Network) -> Plan {
        self.plan_for(header, network.transport.wire_bytes(header.payload()))
    }

    #[inline(always)]
    fn plan_for(self, header: &Header, bytes: u32) -> Plan {
        Plan {
            last_word: Header::last_word(header.hops.saturating_add(1), self.class, self.channel),
            credit: Credit::truncated(self.output.0, header.channel.0, bytes),
        }
    }
}

impl Convoy<CreditModel> for Plain<'_> {
    #[inline(always)]
    fn knows_ways(&self) -> bool {
        self.chart.is_some_and(|chart| chart.compass.is_sound())
    }

    #[inline(always)]
    fn way(&self, LpId(lp): LpId, _: u16, words: &warpsim_model::Header) -> u32 {
        let (Some(chart), header) = (self.chart, Header::of_sound(words)) else { return UNDECIDED };
        let exit = chart.only_exit(RouterId(chart.lps_per_router.split(lp).0), &header);
        select(header.leg == Leg::Direct, exit.to_bits(), UNDECIDED)
    }

    /// The credit of a packet that can't be booked has no bytes.
    #[inline(always)]
    fn plan(&self, words: &warpsim_model::Header, way: u32) -> Plan {
        let (header, exit) = (Header::of_sound(words), Exit::from_bits(way));
        exit.plan_for(
            &header,
            select(exit.fits_wires(&header), Transport::bytes_with(self.header, header.payload()), 0),
        )
    }

    #[inline(always)]
    fn fetch(&self, device: &Device, input: u16, way: u32) {
        if let Device::Router(router) = device {
            router.fetch_port(PortId(input));
            router.fetch_port(Exit::from_bits(way).output);
        }
    }

    #[inline(always)]
    fn book(
        &self,
        device: &mut Device,
        (input, way, credit): (u16, u32, Credit),
        wires: &Wires,
    ) -> Option<Booking> {
        let (Device::Router(router @ Router { is_express: true, .. }), bytes @ 1..) =
            (device, credit.amount())
        else {
            std::hint::cold_path();
            return None;
        };
        router.book_plainly((PortId(input), bytes), (Exit::from_bits(way), false), self.network, wires)
    }
}
