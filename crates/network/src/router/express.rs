//! The *express* hop: a packet is routed, and booked on its output or queued, with no handler. Most hops are of that kind.

use std::cell::RefCell;

use warpsim_model::{Booking, Credits, Crossing, Hops, Time, prefetch_one};

use super::convoy::Plain;
use super::{Exit, Ports, Queues, Router};
use crate::credits::device::Device;
use crate::ids::{Channel, PortId};
use crate::link_layer::port::{Hop, Slot};
use crate::packet::Header;
use crate::routing::LoadCache;
use crate::{CreditModel, Network, Wires};

/// A packet's input, and its header as the model and the engine see it.
type Arrival<'a> = (PortId, &'a Header, &'a warpsim_model::Header);

/// Offers the express hop to the packets at some routers.
#[inline(always)]
pub fn offer(network: &Network, hops: impl Hops<CreditModel>) {
    let (convoy, loads) = (Plain::new(network), &RefCell::default());
    hops.each_in_convoy(
        convoy,
        #[inline(always)]
        move |device, input, words| {
            let Device::Router(router) = device else { return UNDECIDED };
            router.fetch_port(PortId(input));
            let Some(header) = Header::of_direct(words) else {
                std::hint::cold_path();
                return router.route_indirect(PortId(input), words, network);
            };
            router.fetch_exit(match convoy.chart {
                Some(chart) => Some(chart.only_exit(router.id, header)),
                None => router.only_exit(PortId(input), header, network),
            })
        },
        #[inline(always)]
        move |device, input, words, exit, wires| {
            let (Device::Router(router @ Router { is_express: true, .. }), input) = (device, PortId(input))
            else {
                return declined();
            };
            if let Some(header) = Header::of(words).filter(|_| exit != UNDECIDED) {
                return router.try_forward(
                    (input, header, words),
                    (Exit::from_bits(exit), false),
                    network,
                    wires,
                );
            }
            std::hint::cold_path();
            router.choose_and_forward((input, words), &mut loads.borrow_mut(), network, &mut wires.reborrow())
        },
    );
}

/// In place of the [bits](Exit::to_bits) of an exit that can't be known ahead of time.
pub(super) const UNDECIDED: u32 = u32::MAX;

impl Exit {
    #[inline(always)]
    pub fn to_bits(self) -> u32 {
        u32::from(self.channel.0) << 24 | u32::from(self.class) << 16 | u32::from(self.output.0)
    }

    #[inline(always)]
    pub fn from_bits(bits: u32) -> Self {
        Self { output: PortId(bits as u16), class: (bits >> 16) as u8, channel: Channel((bits >> 24) as u8) }
    }
}

impl Router {
    /// Prefetches the port of an exit, if there is one, and returns its bits.
    #[inline(always)]
    fn fetch_exit(&self, exit: Option<Exit>) -> u32 {
        let Some(exit) = exit else {
            std::hint::cold_path();
            prefetch_one(&self.queues);
            return UNDECIDED;
        };
        self.fetch_port(exit.output);
        exit.to_bits()
    }

    /// The same for the [only exit](Self::only_exit) of a packet that is not direct.
    #[inline(never)]
    fn route_indirect(&self, input: PortId, words: &warpsim_model::Header, network: &Network) -> u32 {
        self.fetch_exit(Header::of(words).and_then(|header| self.only_exit(input, header, network)))
    }

    /// [Forwards](super::Ports::forward) a packet or queues it, if its exit is [settled](Self::is_settled) and its link can't
    /// lose it. It says whether it did.
    #[inline(always)]
    pub(super) fn try_forward(
        &mut self,
        (input, header, words): Arrival,
        (exit, is_settled): (Exit, bool),
        network: &Network,
        wires: &mut Wires,
    ) -> bool {
        let ports = self.ports.all.len();
        if !exit.fits_wires(header) || input.index() >= ports || exit.output.index() >= ports {
            return declined();
        }
        let plan = exit.plan(header, network);
        if let Some(booking) =
            self.book_plainly((input, plan.credit.amount()), (exit, is_settled), network, wires)
        {
            wires.pass_on(words, plan, booking);
            return true;
        }
        std::hint::cold_path();
        self.forward_or_queue((input, exit.to_bits(), is_settled), words, network, &mut wires.reborrow())
    }

    /// Books a packet of so many `bytes`, if its exit is settled, it surely has its credit, and its slot is uneventful.
    #[inline(always)]
    pub(super) fn book_plainly(
        &mut self,
        (input, bytes): (PortId, u32),
        (exit, is_settled): (Exit, bool),
        network: &Network,
        wires: &Wires,
    ) -> Option<Booking> {
        let ports = &self.ports.all[..];
        let (Some(port), true) = (ports.get(exit.output.index()), input.index() < ports.len()) else {
            std::hint::cold_path();
            return None;
        };
        let link = network.timings.of(port.link);
        let [owed, all_owed] = port.credits.bounds(exit.channel.0 % Credits::CHANNELS as u8, wires);
        let is_never_turned = || {
            std::hint::cold_path();
            exit.is_never_turned(input, self.first_endpoint_port)
        };
        // A port that may be dead, or that any packet waits for, has no uneventful slots.
        if owed + u64::from(bytes) <= link.buffer()
            && (is_settled || all_owed < link.settled_below() || is_never_turned())
            && let slot = port.next_slot(link.time_for(bytes), wires.now())
            && port.is_uneventful(slot, network)
        {
            return Some(self.book((input, bytes), (exit, slot), network));
        }
        std::hint::cold_path();
        None
    }

    /// The same for a packet that may lack its credit, finds others waiting, or passes an edge of the measuring window.
    #[inline(never)]
    fn forward_or_queue(
        &mut self,
        (input, exit, is_settled): (PortId, u32, bool),
        words: &warpsim_model::Header,
        network: &Network,
        wires: &mut Wires,
    ) -> bool {
        let (Some(header), Queues::Voq(queues)) = (Header::of(words), &mut self.queues) else {
            return declined();
        };
        let (exit, now) = (Exit::from_bits(exit), wires.moment());
        let (port, hop) = (&self.ports[exit.output], exit.hop(header, network));
        let is_settled = is_settled
            || exit.is_never_turned(input, self.first_endpoint_port)
            || port.load_at(network, now) < network.routing.waypoints_from;
        if port.fragile || !is_settled {
            return false;
        }
        let has_credit = port.has_credit_at(hop.channel, hop.bytes, &network.links[port.link], now);
        if !(has_credit && queues.is_clear(hop, &self.ports)) {
            // The handler looks for room in a pool, and describes a buffer that overflows.
            let is_held = (has_credit || !network.router.has_pools)
                && self.ports.hold((input, header.channel), hop, !has_credit, network, wires).is_ok();
            if is_held {
                queues.push(input, header, hop);
            }
            return is_held;
        }
        let slot = port.next_slot(network.timings.of(port.link).time_for(hop.bytes), now.time());
        if !port.is_only_counted(slot, now.time()) {
            return declined();
        }
        let times = [now.time(), port.free_at];
        wires.pass_on(
            words,
            exit.plan(header, network),
            self.book((input, hop.bytes), (exit, slot), network),
        );
        let Ports { all, counters, .. } = &mut self.ports;
        all[hop.output.index()].update_counters(&mut counters[hop.output.index()], times, hop.bytes, network);
        true
    }

    /// Books a packet that has its credit, and says where it goes, and the credit for the room that it leaves.
    #[inline(always)]
    fn book(
        &mut self,
        (input, bytes): (PortId, u32),
        (exit, slot): (Exit, Slot),
        network: &Network,
    ) -> Booking {
        let ports = &mut self.ports.all[..];
        let (back, port) = (&ports[input.index()], &ports[exit.output.index()]);
        let link = network.timings.of(port.link);
        // Such a slot's wait, a packet's time and a scenario's delays are all far too short to overflow.
        let flight = Time(port.flight(slot, link.delay()).0 + link.latency().0);
        let lag = Time(slot.gone_after + network.timings.of(back.link).credit_lag().0);
        let booking = Booking {
            onward: Crossing::new(port.peer, port.peer_port.0, flight),
            back: Crossing::new(back.peer, back.peer_port.0, lag),
        };
        let (port, channel) =
            (&mut ports[exit.output.index()], Channel(exit.channel.0 % Credits::CHANNELS as u8));
        let hop = Hop { bytes, output: exit.output, hops: 0, class: exit.class, channel };
        port.note_queue(slot.wait(), bytes, link.rate());
        port.spend_credit(hop);
        port.book(slot, hop);
        booking
    }

    #[inline(never)]
    fn choose_and_forward(
        &mut self,
        (input, words): (PortId, &warpsim_model::Header),
        loads: &mut LoadCache,
        network: &Network,
        wires: &mut Wires,
    ) -> bool {
        // Where packets wait, a new one may well be turned, and the handler would only make the same choice again.
        let may_turn = input.0 >= self.first_endpoint_port
            && network.routing.waypoints_from < u64::MAX
            && !matches!(&self.queues, Queues::Voq(queues) if queues.is_empty());
        let Some(header) = Header::of(words).filter(|_| !may_turn) else { return false };
        let Some(exit) = self.chosen_exit((input, header), loads, network, wires) else { return false };
        self.try_forward((input, header, words), (exit, false), network, wires)
    }

    /// The way out of a packet that may have several, if it can be [foreseen](crate::routing::Routing::foresee).
    #[inline(always)]
    fn chosen_exit(
        &self,
        (input, header): (PortId, &Header),
        loads: &mut LoadCache,
        network: &Network,
        wires: &Wires,
    ) -> Option<Exit> {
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
            |ports, seed| {
                let now = &wires.moment();
                loads.least_loaded(
                    (self.id, wires.handlers_run(), now.time()),
                    (ports, seed),
                    |port| self.fetch_port(port),
                    #[inline(always)]
                    |port| {
                        let port = &self.ports[port];
                        if port.dead { (u64::MAX, Time::MAX) } else { port.load_until(network, now) }
                    },
                )
            },
        )?;
        (class < routing.channels.classes).then(|| Exit {
            output,
            class,
            channel: routing.channel(header, class),
        })
    }
}

/// Unless each way out says that it is rare, the compiler takes the end of the hop for rare, and gives it no registers.
#[inline(always)]
fn declined() -> bool {
    std::hint::cold_path();
    false
}
