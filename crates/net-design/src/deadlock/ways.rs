//! The ports by which routers can send a packet on to one destination.
//!
//! A wiring from a file has a table for each router, and each table takes a search of the whole wiring. One search from the
//! destination gives the same ports for all routers at once.

use warpsim_net_base::containers::port_set::PortSet;
use warpsim_net_base::ids::RouterId;
use warpsim_net_topology::topology::{Topology, Trip};

use super::ports::Ports;

pub enum Ways<'a> {
    Asked(&'a dyn Topology),
    /// By router.
    Searched(Vec<PortSet>),
}

impl<'a> Ways<'a> {
    pub fn new(topology: &'a dyn Topology, ports: &Ports, to: RouterId) -> Self {
        if !topology.offers_every_shortest_path() {
            return Self::Asked(topology);
        }
        let mut distances = ports.unreached();
        Ports::measure(to, |router| ports.neighbours(router), &mut distances);
        let nearer = |at: RouterId| {
            let onward =
                ports.neighbours(at).filter(|(_, next)| distances[next.index()] < distances[at.index()]);
            onward.map(|(output, _)| output).collect()
        };
        Self::Searched(ports.routers().map(nearer).collect())
    }

    #[inline]
    pub fn next_hops(&self, trip: Trip) -> PortSet {
        match self {
            Self::Asked(topology) => topology.next_hops(trip),
            Self::Searched(outputs) => outputs[trip.at.index()].clone(),
        }
    }

    /// What it took to find them.
    pub fn steps(&self, ports: &Ports) -> u64 {
        if matches!(self, Self::Searched(_)) { ports.steps_to_measure() } else { 0 }
    }
}
