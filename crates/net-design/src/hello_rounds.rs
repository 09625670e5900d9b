//! Which greetings of the hello protocol a scenario's faults lose, and when routers will notice.

use std::collections::BTreeMap;
use std::ops::Range;

use warpsim_model::{LpId, Time};
use warpsim_net_base::ids::{PortId, RouterId};
use warpsim_net_base::spans::coalesce;
use warpsim_net_topology::layout::placement::Node;
use warpsim_net_topology::topology::far_end;

use crate::network::Network;
use crate::router::Hello;
use crate::wire::event::Fault;

impl Hello {
    /// The round in which a router gives up on a link, if it hears nothing after greeting `heard`.
    /// A greeting is missed only once it has had time to arrive.
    pub fn verdict_round(&self, heard: u64, latency: Time) -> u64 {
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

    /// The number of the first greeting at or after a time.
    pub fn first_from(&self, time: Time) -> u64 {
        time.0.div_ceil(self.every.0).max(1)
    }

    /// The number of the last greeting on a link that is taken for granted, in either direction. Only a link that can fail names its `far_end`.
    pub fn granted(&self, far_end: Option<(LpId, PortId)>, network: &Network) -> u64 {
        let outage = far_end.and_then(|end| network.faults.first_outage(end));
        if self.sends_all { 0 } else { outage.map_or(u64::MAX, |start| self.first_from(start) - 1) }
    }

    /// The first round in which a router may have anything to send or to miss.
    pub fn first_round(&self, router: LpId, network: &Network) -> Option<u64> {
        let rounds = network.faults.at(router).filter_map(|(time, fault)| match fault {
            Fault::Failure => Some(self.first_from(time)),
            Fault::StaleHello => Some(time.0 / self.every.0 + 1),
            _ => None,
        });
        if self.sends_all { Some(1) } else { rounds.min() }
    }

    /// The unbroken runs of greetings that a link's outages lose.
    fn lost_greetings(&self, outages: &[Range<Time>]) -> Vec<Range<u64>> {
        let mut runs: Vec<_> =
            outages.iter().map(|outage| self.first_from(outage.start)..self.first_from(outage.end)).collect();
        coalesce(&mut runs);
        runs
    }
}

/// The greater latency of a port's link to another router, whose two directions may differ.
pub fn slower_direction(router: RouterId, port: PortId, network: &Network) -> Option<Time> {
    let Network { topology, links, .. } = network;
    let out = far_end(&**topology, router, port)?;
    Some(links[out.link].latency.max(links[topology.wire(out.router, out.port)?.link].latency))
}
