//! Choosing a frame's output.

use warpsim_model::{Random, Time, mix};

use super::Switch;
use crate::ethernet::Context;
use crate::ethernet::frame::Frame;
use crate::ethernet::port::Port;
use crate::ids::PortId;
use crate::packet::{Leg, Packet};
use crate::topology::Trip;
use crate::{Network, routing};

impl Switch {
    /// The port by which a frame goes on, live or not, where that takes no routing rule: at its last switch, and
    /// under ECMP.
    #[inline(always)]
    pub(super) fn plain_output(&self, frame: &Frame, network: &Network) -> Option<PortId> {
        let (goal, place) = network.placement.home_in(self.plane, frame.destination());
        if goal == self.id {
            return Some(PortId(self.first_endpoint_port + place as u16));
        }
        let fabric = network.ethernet();
        if !fabric.is_ecmp || frame.leg() != Leg::Direct {
            return None;
        }
        let salt = mix(fabric.salt ^ frame.path_label());
        network.topology.hashed_hop(Trip { at: self.id, to: goal, salt }, mix(salt ^ u64::from(self.id.0)))
    }

    /// The port that the routing rule picks, if there is any path. The rule may begin a new leg.
    pub(super) fn ask_rule(
        &mut self,
        frame: &mut Frame,
        network: &Network,
        cx: &mut Context,
    ) -> Option<PortId> {
        let (goal, _) = network.placement.home_in(self.plane, frame.destination());
        let mut packet = Packet::new(frame.source(), frame.destination(), frame.sent(), frame.sequence, 0);
        packet.begin(frame.leg(), frame.waypoint());
        packet.input = frame.input;
        let mut salt = mix(network.ethernet().salt ^ frame.path_label());
        if !network.routing.keeps_flows_together() {
            salt = mix(salt ^ frame.sent().0 ^ u64::from(frame.sequence) << 32);
        }
        let (view, trip) = (&mut RouteView { ports: &self.ports, cx }, Trip { at: self.id, to: goal, salt });
        let from_router = frame.input.0 < self.first_endpoint_port;
        let way = network.routing.route_without_channels(
            &*network.topology,
            view,
            &mut self.routing,
            trip,
            packet,
            from_router,
        )?;
        frame.begin(way.leg, way.waypoint);
        Some(way.output)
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
