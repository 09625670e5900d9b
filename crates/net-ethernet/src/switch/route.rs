//! Choosing a frame's output.

use warpsim_model::{Random, Time};
use warpsim_net_base::ids::PortId;
use warpsim_net_design::Network;
use warpsim_net_design::wire::frame::Frame;
use warpsim_net_topology::packet::Leg;
use warpsim_net_topology::routing;
use warpsim_net_topology::topology::slicing::Slicing;

use super::Switch;
use crate::model::Context;
use crate::port::Port;
use crate::routes;
use crate::slices::foresight;

impl Switch {
    /// The port by which a frame goes on, live or not, where that takes no routing rule: at its last switch, where
    /// a hash picks it, and at a slice, for which its sender has.
    #[inline(always)]
    pub(super) fn plain_output(&self, frame: &Frame, network: &Network) -> Option<PortId> {
        match self.input_bits {
            Some(bits) => Some(Slicing::split(frame.input, bits.into())[0]),
            None => self.output_by_destination(|| *frame, network),
        }
    }

    /// The same at a switch that is no slice. It reads each of the `frame`'s fields only where it is needed.
    #[inline(always)]
    pub(super) fn output_by_destination(
        &self,
        frame: impl Fn() -> Frame,
        network: &Network,
    ) -> Option<PortId> {
        let (leaf, place) = network.placement.home(frame().destination());
        if leaf == self.twin {
            return Some(PortId(self.first_endpoint_port + place as u16));
        }
        if !network.ethernet().is_hashed || frame().leg() != Leg::Direct {
            return None;
        }
        match &self.fork {
            Some(fork) => Some(routes::in_tree(fork, self.id, leaf, &frame(), network)),
            None => self.hashed_output(frame(), network),
        }
    }

    #[inline(never)]
    fn hashed_output(&self, frame: Frame, network: &Network) -> Option<PortId> {
        let trip = routes::trip(self.id, self.plane, &frame, network);
        network.topology.hashed_hop(trip, routes::hash(self.id, trip.salt))
    }

    /// The same, if that port is live.
    #[inline(always)]
    pub(super) fn live_plain_output(&self, frame: &Frame, network: &Network) -> Option<PortId> {
        self.plain_output(frame, network).filter(|output| !self.ports[output.index()].dead)
    }

    /// The port that the routing rule picks, if there is any path. The rule may begin a new leg.
    pub(super) fn ask_rule(
        &mut self,
        frame: &mut Frame,
        network: &Network,
        cx: &mut Context,
    ) -> Option<PortId> {
        if let Some(parent) = network.placement.slicing.as_ref().and_then(|slicing| slicing.parent(cx.me())) {
            return foresight::output_at(parent, frame, cx.now(), network);
        }
        let (view, from_router) =
            (&mut RouteView { ports: &self.ports, cx }, frame.input.0 < self.first_endpoint_port);
        routes::ask_rule((self.id, view), &mut self.routing, frame, from_router, network)
    }
}

/// What routing sees of an Ethernet switch.
struct RouteView<'a, 'cx> {
    ports: &'a [Port],
    cx: &'a mut Context<'cx>,
}

impl routing::Switch for RouteView<'_, '_> {
    fn now(&self) -> Time {
        self.cx.now()
    }

    fn random(&mut self) -> &mut Random {
        self.cx.random()
    }

    fn is_live(&self, port: PortId) -> bool {
        !self.ports[port.index()].dead
    }

    fn load(&mut self, port: PortId) -> u64 {
        let port = &self.ports[port.index()];
        u64::from(port.waiting) + u64::from(port.leaving_bytes(self.cx.now()))
    }
}
