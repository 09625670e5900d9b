//! Routing a frame at the switch that it is about to be sent to, in order to send it to the slice that has its output.
//!
//! A sender can't see which of that switch's ports are dead. But what a switch holds to be dead follows from the
//! scenario, so it reads them from the table that detours use, and so does the switch itself.

use warpsim_model::{Header, Link, Random, Time};
use warpsim_net_base::ids::{PortId, RouterId};
use warpsim_net_design::Network;
use warpsim_net_design::wire::frame::Frame;
use warpsim_net_topology::packet::Leg;
use warpsim_net_topology::routing;
use warpsim_net_topology::topology::slicing::Parent;

use crate::model::Context;
use crate::routes;

/// A link, the port that it leads to, and the switch there if that has slices.
pub type Way<'a> = (Link, PortId, Option<&'a Parent>);

/// Where the event goes of a frame that leaves by this way. It is `None` if that takes [care](address_with_care). Each
/// of the `frame`'s fields is read only where it is needed.
#[inline(always)]
pub fn address(
    (peer, input, parent): Way,
    frame: impl Fn() -> Frame + Copy,
    network: &Network,
    cx: &Context,
) -> Option<(Link, PortId)> {
    if let Some(parent) = parent {
        let (leaf, _) = network.placement.home(frame().destination());
        if parent.may_lose(|| usual_output(parent, frame(), network)) || frame().leg() != Leg::Direct {
            return None;
        }
        if let Some(child) = parent.fork.child_towards(leaf) {
            let cables = parent.fork.cables();
            let cable =
                if cables == 1 { 0 } else { routes::choose(cables, parent.router, &frame(), network) };
            let (slice, port) = network.placement.slicing.as_ref()?.address(parent, input, (child, cable));
            return Some((cx.link_to(slice), port));
        }
    }
    Some((peer, input))
}

/// The same for any frame, which will arrive at this `time`. It may begin a detour there.
pub fn address_with_care(
    (peer, input, parent): Way,
    frame: &mut Frame,
    time: Time,
    network: &Network,
    cx: &Context,
) -> (Link, PortId) {
    let at_slice = parent.zip(network.placement.slicing.as_ref()).and_then(|(parent, slicing)| {
        let way_down = parent.fork.child_and_cable(output_at(parent, frame, time, network)?)?;
        Some(slicing.address(parent, input, way_down))
    });
    at_slice.map_or((peer, input), |(slice, port)| (cx.link_to(slice), port))
}

/// Has a switch send the frame that has this `header` over a sound link, on which it stays narrow.
#[inline(never)]
pub fn send(way: &Way, header: &Header, is_marked: bool, flight: Time, network: &Network, cx: &mut Context) {
    #[cold]
    #[inline(never)]
    fn with_care(
        way: &Way,
        header: &Header,
        is_marked: bool,
        flight: Time,
        network: &Network,
        cx: &mut Context,
    ) {
        let mut onward = *header;
        Frame::through_switch(header, is_marked)(&mut onward);
        let mut frame = Frame::read(way.1.0, &onward);
        let (to, port) = address_with_care(*way, &mut frame, cx.now() + flight, network, cx);
        cx.send_packet(to, port.0, flight, frame.header_bytes(), |_| {});
    }

    match address(*way, || Frame::read(0, header), network, cx) {
        Some((to, port)) => {
            cx.send_packet(to, port.0, flight, header, Frame::through_switch(header, is_marked))
        }
        None => with_care(way, header, is_marked, flight, network, cx),
    }
}

/// The port by which a frame that comes to a parent at this `time` goes on, if there is any path.
pub fn output_at(parent: &Parent, frame: &mut Frame, time: Time, network: &Network) -> Option<PortId> {
    let usual = usual_output(parent, *frame, network);
    if frame.leg() == Leg::Direct && network.routing.detours.is_live(parent.router, usual, time) {
        return Some(usual);
    }
    let view = &mut Foreseen { router: parent.router, time, network, random: Random::new(0, 0) };
    routes::ask_rule((parent.router, view), &mut network.routing.start(), frame, true, network)
}

/// The port that a hash picks for a frame at a parent, live or not.
#[inline(never)]
fn usual_output(parent: &Parent, frame: Frame, network: &Network) -> PortId {
    let (leaf, _) = network.placement.home(frame.destination());
    routes::in_tree(&parent.fork, parent.router, leaf, &frame, network)
}

/// A switch as it will be. A hashed rule has no state, and reads neither loads nor random numbers.
struct Foreseen<'a> {
    router: RouterId,
    time: Time,
    network: &'a Network,
    random: Random,
}

impl routing::Switch for Foreseen<'_> {
    fn now(&self) -> Time {
        self.time
    }

    fn random(&mut self) -> &mut Random {
        &mut self.random
    }

    fn is_live(&self, port: PortId) -> bool {
        self.network.routing.detours.is_live(self.router, port, self.time)
    }

    fn load(&mut self, _: PortId) -> u64 {
        0
    }
}
