//! How a router finds out that a link has failed or has been repaired: by its signal, or else by the hello protocol.
//!
//! Every router sends greeting number `k` to all its neighbours at `k` × `every`, from 1 on.
//!
//! A greeting takes only the link's latency, which is less than packets and credits do. So that it does not shorten
//! the lookahead, its event is sent a little ahead of that time, with a delay that is so much longer.
//!
//! Until a link first goes down its greetings are all heard, and change nothing. So they are *taken for granted*, and are
//! no events, and a router has no timer before its first fault. Neither depends on any later fault, which a what-if may change.

use std::ops::DerefMut;

use serde::{Deserialize, Serialize};
use warpsim_model::{Context, Impossible, Portable, Time, impossible};
use warpsim_net_base::ids::{PortId, RouterId};
use warpsim_net_design::Network;
use warpsim_net_design::hello_rounds::slower_direction;
use warpsim_net_design::router::Hello;
use warpsim_net_design::wire::event::{Event, Greeting};
use warpsim_net_topology::layout::placement::Node;

use crate::any_network::AnyNetwork;
use crate::link_layer::link_end::{Far, LinkEnd};

/// That of the direction which leads to the port.
fn latency_towards(port: &LinkEnd, network: &Network) -> Time {
    let Node::Router(peer) = network.placement.node(port.peer.lp()) else { return Time::ZERO };
    network.topology.wire(peer, port.peer_port).map_or(Time::ZERO, |wire| network.links[wire.link].latency)
}

/// Whether a router needs no hellos to know that it should avoid a port.
fn is_plainly_dead(port: &LinkEnd, network: &Network, now: Time) -> bool {
    network.circuits.is_avoided(port.far_end(), now) || network.faults.lacks_signal(port.far_end(), now)
}

/// One router's side of the protocol.
#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct HelloState {
    round: u64,
    /// The last greeting that has come as an event, by port, as far as any has.
    #[serde(with = "warpsim_model::in_bulk")]
    heard: Vec<u64>,
}

impl HelloState {
    pub fn start(network: &Network, cx: &mut Context<impl AnyNetwork>) -> Self {
        if let Some(hello) = network.hello
            && let Some(round) = hello.first_round(cx.me(), network)
        {
            cx.plan_numbered(0, hello.every * round - hello.lead, Event::HelloTimer);
        }
        Self::default()
    }

    /// The last greeting on a port that has been heard, or is sure to be in its time.
    fn last(&self, id: PortId, port: &LinkEnd, hello: Hello, network: &Network) -> u64 {
        self.heard
            .get(id.index())
            .copied()
            .unwrap_or(0)
            .max(hello.granted(port.fragile.then(|| port.far_end()), network))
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
        let to_routers = (0..).map(PortId).zip(ports).filter(|(_, port)| port.far == Far::Router);
        if cx.now() == hello.every * self.round {
            for (id, port) in to_routers {
                let Some(latency) = slower_direction(me, id, network) else { continue };
                port.dead |= self.round >= hello.verdict_round(self.last(id, port, hello, network), latency);
            }
            return;
        }
        let (time, mut is_any_silent) = (cx.now() + hello.lead, false);
        self.round = time.0 / hello.every.0;
        // The planted bug goes back to the number that neighbours start from, which is old to all of them.
        let is_stale = network.faults.has_stale_hello(cx.me(), time - hello.every..time);
        let sequence = if is_stale { 0 } else { self.round };
        for (id, port) in to_routers {
            let LinkEnd { peer, peer_port, link, .. } = **port;
            is_any_silent |=
                self.round.saturating_sub(hello.dead_after) > self.last(id, port, hello, network);
            if (is_stale || self.round > hello.granted(port.fragile.then(|| port.far_end()), network))
                && !port.is_down(time, network)
            {
                let delay = hello.lead + network.links[link].latency;
                cx.send_over(peer, delay, || Event::Greeting(Greeting { port: peer_port, sequence }));
            }
        }
        if is_any_silent {
            cx.schedule(hello.lead, Event::HelloTimer);
        }
        cx.schedule(hello.every, Event::HelloTimer);
    }

    pub fn on_greeting(
        &mut self,
        id: PortId,
        sequence: u64,
        port: &mut LinkEnd,
        network: &Network,
        now: Time,
    ) -> Result<(), Impossible> {
        let hello =
            network.hello.ok_or_else(|| impossible!("a greeting came, though there are no hellos"))?;
        let last = self.last(id, port, hello, network);
        if sequence <= last {
            let sent = now.saturating_sub(latency_towards(port, network));
            let last = last.min(hello.first_from(sent) - 1);
            return Err(impossible!(
                "a greeting is out of sequence: number {sequence} came on {id:?} after number {last}"
            ));
        }
        self.heard.resize(self.heard.len().max(id.index() + 1), 0);
        self.heard[id.index()] = sequence;
        // Only one that ends a silence can revive its link.
        if sequence > last + 1 {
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
            let is_silent = network.hello.is_some_and(|hello| {
                now.0 / hello.every.0 >= hello.verdict_round(self.last(id, port, hello, network), latency)
            });
            port.dead = is_silent || is_plainly_dead(port, network, now);
        }
    }
}
