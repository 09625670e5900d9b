//! What a routing rule can see of its router.

use warpsim_model::{Random, Time};

use super::tie_break;
use crate::containers::port_set::PortSet;
use crate::ids::{EndpointId, PortId, RouterId};
use crate::topology::{Topology, Trip};

/// A router as routing sees it. Every reading of a port goes through here.
#[doc(hidden)]
pub trait Switch {
    fn now(&self) -> Time;

    /// The router's own random numbers.
    fn random(&mut self) -> &mut Random;

    /// Whether the router still trusts the port's link.
    fn is_live(&self, port: PortId) -> bool;

    /// How congested a port is, in bytes.
    fn load(&mut self, port: PortId) -> u64;

    /// The same as [`Self::load`], or `u64::MAX` for a dead port.
    #[inline(always)]
    fn cost(&mut self, port: PortId) -> u64 {
        if self.is_live(port) { self.load(port) } else { u64::MAX }
    }

    /// The live port with the least load, and of those the one that wins the [draw](tie_break::draw). It is here so that
    /// many ports take one dynamic call.
    fn least_loaded(&mut self, ports: &PortSet, seed: u64) -> Option<PortId> {
        if let Some(port) = ports.sole() {
            return self.is_live(port).then_some(port);
        }
        tie_break::draw_among_cheapest(
            ports,
            seed,
            #[inline(always)]
            |port| self.cost(port),
        )
    }
}

/// What a router knows when it routes a packet.
pub struct RouteContext<'a> {
    pub(super) topology: &'a dyn Topology,
    pub(super) switch: &'a mut dyn Switch,
    pub(super) at: RouterId,
    pub(super) flow: (EndpointId, EndpointId),
}

impl<'a> RouteContext<'a> {
    /// The network's wiring.
    #[inline]
    pub fn topology(&self) -> &'a dyn Topology {
        self.topology
    }

    /// The packet's source and destination.
    #[inline]
    pub fn flow(&self) -> (EndpointId, EndpointId) {
        self.flow
    }

    /// The virtual time.
    #[inline]
    pub fn now(&self) -> Time {
        self.switch.now()
    }

    /// The router's own random numbers.
    #[inline]
    pub fn random(&mut self) -> &mut Random {
        self.switch.random()
    }

    /// Whether the router still trusts a port's link.
    #[inline]
    pub fn is_live(&self, port: PortId) -> bool {
        self.switch.is_live(port)
    }

    /// How congested a port is: the bytes queued for it here or in the next router, leaving out those that would be
    /// on the way even if nothing held them up.
    #[inline]
    pub fn load(&mut self, port: PortId) -> u64 {
        self.switch.load(port)
    }

    /// The ports that begin a shortest path, live or not.
    #[inline]
    pub fn next_hops(&self, trip: Trip) -> PortSet {
        self.topology.next_hops(trip)
    }

    /// One of the live `ports`, if any. It is random, but the same for the same `salt`.
    #[inline]
    pub fn pick(&self, ports: &PortSet, salt: u64) -> Option<PortId> {
        let winner = ports.sole().or_else(|| tie_break::draw(ports, self.seed(salt)))?;
        if self.is_live(winner) { Some(winner) } else { self.pick_among_live(ports, salt) }
    }

    #[cold]
    fn pick_among_live(&self, ports: &PortSet, salt: u64) -> Option<PortId> {
        tie_break::draw(&ports.iter().filter(|&port| self.is_live(port)).collect(), self.seed(salt))
    }

    /// The least loaded of the live `ports`, if any. Ties go as in [`Self::pick`].
    #[inline]
    pub fn least_loaded(&mut self, ports: PortSet, salt: u64) -> Option<PortId> {
        self.switch.least_loaded(&ports, self.seed(salt))
    }

    #[inline]
    fn seed(&self, salt: u64) -> u64 {
        tie_break::seed(self.at, salt)
    }
}
