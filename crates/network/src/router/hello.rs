//! How a router finds out that a link has failed or has been repaired: by its signal, or else by the hello protocol.
//!
//! Every router sends greeting number `k` to all its neighbours at `k` × `every`, from 1 on.
//!
//! A greeting takes only the link's latency, which is less than packets and credits do. So that it does not shorten
//! the lookahead, its event is sent a little ahead of that time, with a delay that is so much longer.

use std::collections::BTreeMap;
use std::ops::{DerefMut, Range};

use serde::{Deserialize, Serialize};
use warpsim_model::{Impossible, Portable, Time, ensure, prefetch_one};

use super::design::Hello;
use crate::event::{Event, Greeting};
use crate::ids::{PortId, RouterId};
use crate::layout::placement::Node;
use crate::link_layer::link_end::{Far, LinkEnd};
use crate::link_layer::spans::coalesce;
use crate::scenario::keys::HORIZON;
use crate::topology::far_end;
use crate::{AnyNetwork, Context, Network};

impl Hello {
    /// The round in which a router gives up on a link, if it hears nothing after greeting `heard`.
    /// A greeting is missed only once it has had time to arrive.
    fn verdict_round(&self, heard: u64, latency: Time) -> u64 {
        heard.saturating_add(self.dead_after + latency.0 / self.every.0 + 1)
    }

    /// When the routers will hold each port to be dead, given the scenario's outages.
    pub fn foresee(&self, network: &Network) -> BTreeMap<(RouterId, PortId), Vec<Range<Time>>> {
        let mut dead = BTreeMap::new();
        for (lp, port, outages) in network.faults.outages() {
            if let Node::Router(router) = network.placement.node(lp)
                && let Some(latency) = slower_direction(router, port, network)
            {
                let time_of = |round: u64| Time(round.saturating_mul(self.every.0));
                let span = |lost: Range<u64>| {
                    time_of(self.verdict_round(lost.start - 1, latency))
                        ..time_of(lost.end).saturating_add(latency)
                };
                let spans = self.lost_greetings(outages).into_iter().map(span);
                dead.insert((router, port), spans.filter(|span| !span.is_empty()).collect());
            }
        }
        dead
    }

    /// The unbroken runs of greetings that a link's outages lose.
    fn lost_greetings(&self, outages: &[Range<Time>]) -> Vec<Range<u64>> {
        let first_from = |time: Time| time.0.div_ceil(self.every.0).max(1);
        let mut runs: Vec<_> =
            outages.iter().map(|outage| first_from(outage.start)..first_from(outage.end)).collect();
        coalesce(&mut runs);
        runs
    }
}

/// The greater latency of a port's link to another router, whose two directions may differ.
fn slower_direction(router: RouterId, port: PortId, network: &Network) -> Option<Time> {
    let Network { topology, links, .. } = network;
    let out = far_end(&**topology, router, port)?;
    Some(links[out.link].latency.max(links[topology.wire(out.router, out.port)?.link].latency))
}

/// Whether a router needs no hellos to know that it should avoid a port.
fn is_plainly_dead(port: &LinkEnd, network: &Network, now: Time) -> bool {
    network.circuits.is_avoided(port.far_end(), now) || network.faults.lacks_signal(port.far_end(), now)
}

/// One router's side of the protocol.
#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct HelloState {
    round: u64,
    /// The last greeting heard, by port.
    #[serde(with = "warpsim_model::in_bulk")]
    heard: Vec<u64>,
    /// Whether it has ever given up on a link. Until then a greeting need not touch its port.
    has_given_up: bool,
}

impl HelloState {
    pub fn start(ports: u16, network: &Network, cx: &mut Context<impl AnyNetwork>) -> Self {
        let Some(hello) = network.hello else { return Self::default() };
        cx.schedule(hello.every - hello.lead, Event::HelloTimer);
        Self { heard: vec![0; ports.into()], ..Self::default() }
    }

    /// The timer goes off ahead of each round, for the greetings. If a neighbour has long been silent, it goes off
    /// again at the round's own time, for the verdict.
    pub fn on_timer(
        &mut self,
        me: RouterId,
        ports: &mut [impl DerefMut<Target = LinkEnd>],
        network: &Network,
        cx: &mut Context<impl AnyNetwork>,
    ) {
        let Some(hello) = network.hello else { return };
        if cx.now() == hello.every * self.round {
            for ((id, port), &heard) in (0..).map(PortId).zip(ports).zip(&self.heard) {
                let Some(latency) = slower_direction(me, id, network) else { continue };
                port.dead |= self.round >= hello.verdict_round(heard, latency);
                self.has_given_up |= port.dead;
            }
            return;
        }
        self.round += 1;
        let (time, mut is_any_silent) = (cx.now() + hello.lead, false);
        // The planted bug goes back to the number that neighbours start from, which is old to all of them.
        let is_stale = network.faults.has_stale_hello(cx.me(), time - hello.every..time);
        let sequence = if is_stale { 0 } else { self.round };
        for (port, &heard) in ports.iter().zip(&self.heard) {
            let LinkEnd { far: Far::Router, peer, peer_port, link, .. } = **port else { continue };
            is_any_silent |= self.round > heard + hello.dead_after;
            if !port.is_down(time, network) {
                let delay = hello.lead + network.links[link].latency;
                cx.send_over(peer, delay, || Event::Greeting(Greeting { port: peer_port, sequence }));
            }
        }
        if is_any_silent {
            cx.schedule(hello.lead, Event::HelloTimer);
        }
        if time < HORIZON {
            cx.schedule(hello.every, Event::HelloTimer);
        }
    }

    pub fn on_greeting(
        &mut self,
        id: PortId,
        sequence: u64,
        port: &mut LinkEnd,
        network: &Network,
        now: Time,
    ) -> Result<(), Impossible> {
        let heard = &mut self.heard[id.index()];
        ensure!(
            sequence > *heard,
            "a greeting is out of sequence: number {sequence} came on {id:?} after number {heard}"
        );
        *heard = sequence;
        if self.has_given_up {
            port.dead = port.dead && is_plainly_dead(port, network, now);
        }
        Ok(())
    }

    /// Holds dead the ports that have no signal or whose circuits are to be avoided, beside those that have fallen silent.
    #[cold]
    pub fn on_change_of_links(
        &mut self,
        me: RouterId,
        ports: &mut [impl DerefMut<Target = LinkEnd>],
        network: &Network,
        now: Time,
    ) {
        for (id, port) in (0..).map(PortId).zip(ports) {
            let may_change = |_: &Time| {
                network.circuits.has(port.far_end()) || network.faults.signal_changes(port.far_end(), now)
            };
            let Some(latency) = slower_direction(me, id, network).filter(may_change) else { continue };
            let is_silent = network
                .hello
                .is_some_and(|it| now.0 / it.every.0 >= it.verdict_round(self.heard[id.index()], latency));
            port.dead = is_silent || is_plainly_dead(port, network, now);
            self.has_given_up |= is_silent;
        }
    }

    #[inline]
    pub fn anticipate_greeting(&self, port: PortId) {
        self.heard.get(port.index()).map_or((), prefetch_one)
    }
}
