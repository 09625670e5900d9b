//! Choosing a frame's output.

use warpsim_model::{Random, Time, mix};

use super::Switch;
use crate::ethernet::Context;
use crate::ethernet::frame::Frame;
use crate::ethernet::port::Port;
use crate::ids::PortId;
use crate::packet::{Leg, Packet};
use crate::port_set::share_of;
use crate::topology::Trip;
use crate::{Network, routing};

impl Switch {
    /// The port by which a frame goes on, live or not, where that takes no routing rule: at its last switch, and
    /// where a hash picks it.
    #[inline(always)]
    pub(super) fn plain_output(&self, frame: &Frame, network: &Network) -> Option<PortId> {
        let (leaf, place) = network.placement.home(frame.destination());
        if leaf == self.twin {
            return Some(PortId(self.first_endpoint_port + place as u16));
        }
        if !network.ethernet().is_hashed || frame.leg() != Leg::Direct {
            return None;
        }
        let hash = |salt| mix(salt ^ u64::from(self.id.0));
        let Some(fork) = &self.fork else {
            let trip = self.trip(frame, network);
            return network.topology.hashed_hop(trip, hash(trip.salt));
        };
        let ports = fork.ports_towards(leaf);
        let nth = match ports.end - ports.start {
            1 => 0,
            count => share_of(count, hash(salt(frame, network))),
        };
        Some(PortId((ports.start + nth) as u16))
    }

    #[inline(always)]
    fn trip(&self, frame: &Frame, network: &Network) -> Trip {
        let (to, _) = network.placement.home_in(self.plane, frame.destination());
        Trip { at: self.id, to, salt: salt(frame, network) }
    }

    /// The port that the routing rule picks, if there is any path. The rule may begin a new leg.
    pub(super) fn ask_rule(
        &mut self,
        frame: &mut Frame,
        network: &Network,
        cx: &mut Context,
    ) -> Option<PortId> {
        let mut packet = Packet::new(frame.source(), frame.destination(), frame.sent(), frame.sequence, 0);
        packet.begin(frame.leg(), frame.waypoint());
        packet.input = frame.input;
        let (view, trip) = (&mut RouteView { ports: &self.ports, cx }, self.trip(frame, network));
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

/// What breaks ties between paths: the same for all of a flow's frames with one entropy, or drawn anew for each.
#[inline(always)]
fn salt(frame: &Frame, network: &Network) -> u64 {
    let of_flow = mix(network.ethernet().salt ^ frame.path_label());
    match network.routing.keeps_flows_together() {
        true => of_flow,
        false => mix(of_flow ^ frame.sent().0 ^ u64::from(frame.sequence) << 32),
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
