//! The *express* hop: a packet is routed, and booked on its output or queued, with no handler. Most hops are of that kind.

use std::cell::RefCell;
use std::panic::{AssertUnwindSafe, catch_unwind};

use warpsim_model::{Credit, Hops, PORTS, Time, prefetch_one};
use warpsim_net_base::containers::port_set::PortSet;
use warpsim_net_base::ids::PortId;
use warpsim_net_design::Network;
use warpsim_net_topology::packet::Header;
use warpsim_net_topology::routing::LoadCache;

use super::way::{Chart, Way};
use super::{Exit, Queues, Router};
use crate::model::{CreditModel, Wires};
use crate::port::{Port, Slot};
use crate::ports::Ports;

/// A packet's input, and its header as the engine sees it.
type Arrival<'a> = (PortId, &'a warpsim_model::Header);

/// The state of an LP, which need not be a router.
pub trait MaybeRouter {
    fn router(&self) -> Option<&Router>;
    fn router_mut(&mut self) -> Option<&mut Router>;
}

/// Offers the express hop to the packets at some routers.
#[inline(always)]
pub fn offer(network: &Network, hops: impl Hops<CreditModel>) {
    let (chart, loads) = (Chart::of(network), &RefCell::default());
    hops.each_charted(
        chart.map(|chart| {
            (
                as_chart(
                    #[inline(always)]
                    move |lp, _, words| chart.way(lp, words).0,
                ),
                fetch_ports,
            )
        }),
        #[inline(always)]
        move |device, input, words| {
            let Some(router) = device.router() else { return Way::UNDECIDED.0 };
            router.fetch_port(PortId(input));
            let Some(header) = Header::of_direct(words) else {
                std::hint::cold_path();
                return router.route_indirect(PortId(input), words, network).0;
            };
            let way = match &chart {
                Some(chart) => chart.direct_way(router.id, header),
                None => router.only_way(PortId(input), header, network),
            };
            match way {
                Way::UNDECIDED if router.is_express => router.likely_way(PortId(input), header, network).0,
                way => router.fetch_exit(way).0,
            }
        },
        #[inline(always)]
        move |device, input, words, way, wires| {
            let (Some(router @ Router { is_express: true, .. }), input) =
                (device.router_mut(), PortId(input))
            else {
                return declined();
            };
            if Way(way).is_decided() {
                return router.try_forward((input, words), (Way(way), false), network, wires);
            }
            std::hint::cold_path();
            !wires.is_in_a_hurry()
                && router.choose_and_forward(
                    (input, words, Way(way)),
                    &mut loads.borrow_mut(),
                    network,
                    &mut wires.reborrow(),
                )
        },
    );
}

/// Gives a closure the type of a chart's.
#[inline(always)]
fn as_chart<F: Fn(warpsim_model::LpId, u16, &warpsim_model::Header) -> u64>(way: F) -> F {
    way
}

#[inline(always)]
fn fetch_ports(device: &impl MaybeRouter, input: u16, way: u64) {
    if let Some(router) = device.router() {
        router.fetch_port(PortId(input));
        router.fetch_port(Way(way).hop().output);
    }
}

impl Router {
    /// By its [only exit](Self::only_exit), if it has one.
    #[inline(always)]
    fn only_way(&self, input: PortId, header: &Header, network: &Network) -> Way {
        let exit = self.only_exit(input, header, network);
        exit.map_or(
            Way::UNDECIDED,
            #[inline(always)]
            |exit| Way::new(exit, header, network.transport.header),
        )
    }

    /// Prefetches the output of a way, if it is decided.
    #[inline(always)]
    fn fetch_exit(&self, way: Way) -> Way {
        if way == Way::UNDECIDED {
            std::hint::cold_path();
            prefetch_one(&self.queues);
        } else {
            self.fetch_port(way.hop().output);
        }
        way
    }

    /// The way of a packet that has several, if no load can change it, or else its [favourite](Way::as_favourite): the one that
    /// wins all ties. It prefetches what the choice will read first.
    #[inline(never)]
    fn likely_way(&self, input: PortId, header: &Header, network: &Network) -> Way {
        let mut is_favourite = false;
        let foresee = || {
            self.foreseen_exit((input, header), network, |ports, seed| {
                is_favourite = true;
                LoadCache::favourite((ports, seed), |port| self.fetch_port(port))
            })
        };
        // The topology may be a user's, whose panics are for the handler to meet.
        let exit = catch_unwind(AssertUnwindSafe(foresee)).ok().flatten();
        let way = exit.map_or(Way::UNDECIDED, |exit| Way::new(exit, header, network.transport.header));
        let way = self.fetch_exit(way);
        if is_favourite {
            prefetch_one(&self.queues);
            way.as_favourite()
        } else {
            way
        }
    }

    /// The same for the only way of a packet that is not direct.
    #[inline(never)]
    fn route_indirect(&self, input: PortId, words: &warpsim_model::Header, network: &Network) -> Way {
        self.fetch_exit(
            Header::of(words).map_or(Way::UNDECIDED, |header| self.only_way(input, header, network)),
        )
    }

    /// As [`Self::try_forward`], for an exit that has just been chosen.
    #[inline(always)]
    pub(super) fn try_exit(
        &mut self,
        (input, header, words): (PortId, &Header, &warpsim_model::Header),
        (exit, is_settled): (Exit, bool),
        network: &Network,
        wires: &mut Wires,
    ) -> bool {
        let way = Way::new(exit, header, network.transport.header);
        way != Way::UNDECIDED && self.try_forward((input, words), (way, is_settled), network, wires)
    }

    /// [Forwards](crate::ports::Ports::forward) a packet or queues it, if its exit is [settled](Self::is_settled) and its link can't
    /// lose it. It says whether it did.
    #[inline(always)]
    fn try_forward(
        &mut self,
        arrival @ (input, words): Arrival,
        (way, is_settled): (Way, bool),
        network: &Network,
        wires: &mut Wires,
    ) -> bool {
        let (ports, hop) = (&mut self.ports.all[..], way.hop());
        let (Some(port), true) = (ports.get(hop.output.index()), input.index() < ports.len()) else {
            return declined();
        };
        let link = network.timings.of(port.link);
        let [owed, all_owed] = port.credits.bounds(hop.channel.0, wires);
        let is_never_turned = || {
            std::hint::cold_path();
            super::is_never_turned([input, hop.output], self.first_endpoint_port)
        };
        // A port that may be dead, or that any packet waits for, has no uneventful slots.
        if owed + u64::from(hop.bytes) <= link.buffer()
            && (is_settled || all_owed < link.settled_below() || is_never_turned())
            && let slot = port.next_slot(link.time_for(hop.bytes), wires.now())
            && port.is_uneventful(slot, network)
        {
            forget();
            ports[hop.output.index()].note_uneventful_queue(slot, hop.bytes, link);
            send_on(ports, arrival, (way, slot), network, wires);
            return true;
        }
        std::hint::cold_path();
        !wires.is_in_a_hurry()
            && self.forward_or_queue((input, way, is_settled), words, network, &mut wires.reborrow())
    }

    /// The same for a packet that may lack its credit, finds others waiting, or passes an edge of the measuring window.
    #[inline(never)]
    fn forward_or_queue(
        &mut self,
        (input, way, is_settled): (PortId, Way, bool),
        words: &warpsim_model::Header,
        network: &Network,
        wires: &mut Wires,
    ) -> bool {
        let (Some(header), Queues::Voq(queues)) = (Header::of(words), &mut self.queues) else {
            return declined();
        };
        let (hop, now) = (way.hop(), wires.moment());
        let port = &self.ports[hop.output];
        let is_settled = is_settled
            || super::is_never_turned([input, hop.output], self.first_endpoint_port)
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
        let (times, Ports { all, counters, .. }) = ([now.time(), port.free_at], &mut self.ports);
        send_on(all, (input, words), (way, slot), network, wires);
        all[hop.output.index()].update_counters(&mut counters[hop.output.index()], times, hop.bytes, network);
        true
    }

    #[inline(never)]
    fn choose_and_forward(
        &mut self,
        (input, words, likely): (PortId, &warpsim_model::Header, Way),
        loads: &mut LoadCache,
        network: &Network,
        wires: &mut Wires,
    ) -> bool {
        let is_unloaded = |way: &Way| {
            let port = self.ports.all.get(way.hop().output.index());
            port.is_some_and(|port| !port.dead && port.load_at(network, wires.moment()) == 0)
        };
        let favourite = likely.of_favourite().filter(is_unloaded);
        let way = favourite.unwrap_or_else(|| self.chosen_way((input, words), loads, network, wires));
        way != Way::UNDECIDED && self.try_forward((input, words), (way, false), network, wires)
    }

    /// The way of a packet that may have several, by the loads that their ports have now.
    #[inline(always)]
    fn chosen_way(
        &self,
        (input, words): (PortId, &warpsim_model::Header),
        loads: &mut LoadCache,
        network: &Network,
        wires: &Wires,
    ) -> Way {
        // Where packets wait, a new one may well be turned, and the handler would only make the same choice again.
        let may_turn = input.0 >= self.first_endpoint_port
            && network.routing.waypoints_from < u64::MAX
            && !matches!(&self.queues, Queues::Voq(queues) if queues.is_empty());
        let Some(header) = Header::of(words).filter(|_| !may_turn) else { return Way::UNDECIDED };
        let exit = self.foreseen_exit(
            (input, header),
            network,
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
        );
        exit.map_or(Way::UNDECIDED, |exit| Way::new(exit, header, network.transport.header))
    }

    /// Its way out, if that can be [foreseen](warpsim_net_topology::routing::Routing::foresee) with this choice among ports.
    #[inline(always)]
    fn foreseen_exit(
        &self,
        (input, header): (PortId, &Header),
        network: &Network,
        least_loaded: impl FnOnce(&PortSet, u64) -> Option<PortId>,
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
            least_loaded,
        )?;
        (class < routing.channels.classes).then(|| Exit {
            output,
            class,
            channel: routing.channel(header, class),
        })
    }
}

/// Books a packet that has its credit, and sends it and the credit for the room that it leaves.
#[inline(always)]
fn send_on(
    ports: &mut [Port],
    (input, words): Arrival,
    (way, slot): (Way, Slot),
    network: &Network,
    wires: &mut Wires,
) {
    let hop = way.hop();
    let port = &mut ports[hop.output.index()];
    let link = network.timings.of(port.link);
    // Such a slot's wait, a packet's time and a scenario's delays are all far too short to overflow.
    let flight = Time(port.flight(slot, link.delay()).0 + link.latency().0);
    port.spend_credit(hop);
    port.book(slot, hop);
    wires.send_packet(port.peer, port.peer_port.0 % PORTS, flight, words, |words| words[7] = way.last_word());
    let (input, credit) = (&ports[input.index()], way.credit());
    let delay = Time(slot.gone_after + network.timings.of(input.link).credit_lag().0);
    wires.return_credit(
        input.peer,
        delay,
        Credit::truncated(input.peer_port.0, credit.channel(), hop.bytes),
        credit.port(),
    );
}

/// Has the compiler read again what it has read so far. It would rather keep that, and has no registers for it.
#[inline(always)]
fn forget() {
    std::sync::atomic::compiler_fence(std::sync::atomic::Ordering::SeqCst);
}

/// Unless each way out says that it is rare, the compiler takes the end of the hop for rare, and gives it no registers.
#[inline(always)]
fn declined() -> bool {
    std::hint::cold_path();
    false
}
