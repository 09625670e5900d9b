//! The *express* hop: a packet is routed and booked on its output at once, with no handler. Most hops are of that kind.

use std::hint::select_unpredictable as select;

use warpsim_model::{Credits, Hops, Moment, PORTS, Time};

use super::{Exit, Queues, Router};
use crate::device::Device;
use crate::ids::{Channel, PortId, RouterId};
use crate::numbering::Numbering;
use crate::packet::Header;
use crate::{CreditModel, Network, Wires};

/// Offers the express hop to the packets at some routers.
#[inline(always)]
pub fn offer(network: &Network, hops: impl Hops<CreditModel>) {
    match only_exit_in_dragonfly(network) {
        Some(only_exit) => offer_with(network, hops, only_exit),
        None => offer_with(
            network,
            hops,
            #[inline(always)]
            |router, input, header| router.only_exit(input, header, network),
        ),
    }
}

#[inline(always)]
fn offer_with(
    network: &Network,
    hops: impl Hops<CreditModel>,
    only_exit: impl Fn(&Router, PortId, &Header) -> Option<Exit>,
) {
    hops.each_routed(
        #[inline(always)]
        move |device, input, words| {
            let Device::Router(router) = device else { return UNDECIDED };
            router.fetch_port(PortId(input));
            if let Some(header) = Header::of_direct(words)
                && let Some(exit) = only_exit(router, PortId(input), header)
            {
                router.fetch_port(exit.output);
                return exit.to_bits();
            }
            std::hint::cold_path();
            UNDECIDED
        },
        #[inline(always)]
        move |device, input, words, exit, wires| {
            let (Device::Router(router @ Router { is_express: true, .. }), input) = (device, PortId(input))
            else {
                return declined();
            };
            if let Some(header) = Header::of_direct(words).filter(|_| exit != UNDECIDED) {
                return router.try_forward(
                    (input, header, words),
                    (Exit::from_bits(exit), false),
                    network,
                    wires,
                );
            }
            std::hint::cold_path();
            router.choose_and_forward(input, words, network, &mut wires.reborrow())
        },
    );
}

/// In place of the [bits](Exit::to_bits) of an exit that can't be known ahead of time.
const UNDECIDED: u32 = u32::MAX;

impl Exit {
    #[inline(always)]
    fn to_bits(self) -> u32 {
        u32::from(self.channel.0) << 24 | u32::from(self.class) << 16 | u32::from(self.output.0)
    }

    #[inline(always)]
    fn from_bits(bits: u32) -> Self {
        Self { output: PortId(bits as u16), class: (bits >> 16) as u8, channel: Channel((bits >> 24) as u8) }
    }
}

/// [`Router::only_exit`] for the direct packets of a plain dragonfly, with no call and no branch that is hard to predict.
#[inline(always)]
fn only_exit_in_dragonfly(network: &Network) -> Option<impl Fn(&Router, PortId, &Header) -> Option<Exit>> {
    let compass = network.topology.compass().filter(|_| network.routing.channels.are_the_classes())?;
    let Numbering::Regular { per_router, .. } = network.placement.numbering else { return None };
    Some(
        #[inline(always)]
        move |router: &Router, _, header: &Header| {
            let (goal, place) = per_router.split(header.destination.0);
            let (onward, is_global) = compass.towards(&router.seat, RouterId(goal))?;
            let (class, home) = (header.class | u8::from(is_global), router.exit_to_endpoint(place, header));
            let is_home = goal == router.id.0;
            let output = PortId(select(is_home, home.output.0.into(), onward) as u16);
            Some(Exit { output, class, channel: Channel(select(is_home, home.channel.0, class)) })
        },
    )
}

impl Router {
    /// [Forwards](super::Ports::forward) a packet if its slot is [uneventful](crate::port::Port::is_uneventful), it surely has its
    /// credit, and its exit is or surely would be [settled](Self::is_settled). It says whether it did. A port that may be dead
    /// has no such slots.
    #[inline(always)]
    pub(super) fn try_forward(
        &mut self,
        arrival: (PortId, &Header, &warpsim_model::Header),
        exit: (Exit, bool),
        network: &Network,
        wires: &mut Wires,
    ) -> bool {
        self.forward_with::<false>(arrival, exit, network, wires)
    }

    /// The same for a packet that sets a record, or passes an edge of the measuring window.
    #[inline(never)]
    fn forward_and_count(
        &mut self,
        (input, exit): (PortId, u32),
        words: &warpsim_model::Header,
        network: &Network,
        wires: &mut Wires,
    ) -> bool {
        let exit = (Exit::from_bits(exit), true);
        Header::of(words)
            .is_some_and(|header| self.forward_with::<true>((input, header, words), exit, network, wires))
    }

    #[inline(always)]
    fn forward_with<const COUNTS: bool>(
        &mut self,
        (input, header, words): (PortId, &Header, &warpsim_model::Header),
        (exit, is_settled): (Exit, bool),
        network: &Network,
        wires: &mut Wires,
    ) -> bool {
        let (ports, hop) = (&mut self.ports.all[..], exit.hop(header, network));
        if usize::from(exit.channel.0 | header.channel.0) >= Credits::CHANNELS || input.index() >= ports.len()
        {
            return declined();
        }
        let Some(port) = ports.get_mut(exit.output.index()) else { return declined() };
        let link = network.timings.of(port.link);
        let [owed, all_owed] = port.credits.bounds(exit.channel.0 % Credits::CHANNELS as u8, wires);
        if owed + u64::from(hop.bytes) > link.buffer() {
            return declined();
        }
        if !is_settled && all_owed >= link.settled_below() {
            std::hint::cold_path();
            if !exit.is_never_turned(input, self.first_endpoint_port) {
                return declined();
            }
        }
        let slot = port.next_slot(link.time_for(hop.bytes), wires.now());
        if COUNTS && !port.is_only_counted(slot, wires.now()) {
            return declined();
        } else if !COUNTS && !port.is_uneventful(slot, network) {
            std::hint::cold_path();
            return self.forward_and_count((input, exit.to_bits()), words, network, &mut wires.reborrow());
        }
        let was_free_at = port.free_at;
        // An uneventful wait, a packet's time and a scenario's delays are all far too short to overflow.
        let flight = Time(port.flight(slot, link.delay()).0 + link.latency().0);
        port.spend_credit(hop);
        port.book(slot, hop);
        if COUNTS {
            let counters = &mut self.ports.counters[exit.output.index()];
            port.update_counters(counters, [wires.now(), was_free_at], hop.bytes, network);
        }
        // Read again so late, the count of hops takes no register until then.
        let amend = |words: &mut _| exit.hop(header, network).amend(words);
        wires.send_packet(port.peer, port.peer_port.0 % PORTS, flight, words, amend);
        let input = &ports[input.index()];
        let delay = Time(slot.gone_after + network.timings.of(input.link).credit_lag().0);
        input.return_credit((header.channel, hop), delay, wires);
        true
    }

    #[inline(never)]
    fn choose_and_forward(
        &mut self,
        input: PortId,
        words: &warpsim_model::Header,
        network: &Network,
        wires: &mut Wires,
    ) -> bool {
        // Where packets wait, this one may well have to, and the handler would only make the same choice again.
        let is_calm = matches!(&self.queues, Queues::Voq(queues) if queues.is_empty());
        let Some(header) = Header::of(words).filter(|_| is_calm) else { return declined() };
        let Some(exit) = self.chosen_exit(input, header, network, wires.moment()) else { return declined() };
        self.try_forward((input, header, words), (exit, false), network, wires)
    }

    /// The way out of a packet that may have several, if it can be [foreseen](crate::routing::Routing::foresee).
    #[inline(always)]
    fn chosen_exit(&self, input: PortId, header: &Header, network: &Network, now: Moment) -> Option<Exit> {
        let (routing, (goal, place)) =
            (&network.routing, network.placement.home_in(self.plane, header.destination));
        if goal == self.id {
            return Some(self.exit_to_endpoint(place, header));
        }
        let (output, class) = routing.foresee(
            &*network.topology,
            (self.id, goal),
            (header, input, input.0 < self.first_endpoint_port),
            #[inline(always)]
            |port| if self.ports[port].dead { u64::MAX } else { self.ports[port].load_at(network, now) },
        )?;
        (class < routing.channels.classes).then(|| Exit {
            output,
            class,
            channel: routing.channels.of(header, class),
        })
    }
}

/// Unless each way out says that it is rare, the compiler takes the end of the hop for rare, and gives it no registers.
#[inline(always)]
fn declined() -> bool {
    std::hint::cold_path();
    false
}
