//! Routing a frame at the switch that it is about to be sent to, in order to send it to the slice that has its output.
//!
//! A sender can't see which of that switch's ports are dead. But what a switch holds to be dead follows from the
//! scenario, so it reads them from the table that detours use, and so does the switch itself.

use warpsim_model::{Header, Link, LpId, Random, Time};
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
    let Some(parent) = parent else { return Some((peer, input)) };
    Some(
        slice_for((parent, input), frame, network)?
            .map_or((peer, input), |(slice, port)| (cx.link_to(slice), port)),
    )
}

/// The same for one that comes to a parent's `input`: the slice and its port, unless it stays with the parent.
#[inline(always)]
fn slice_for(
    (parent, input): (&Parent, PortId),
    frame: impl Fn() -> Frame + Copy,
    network: &Network,
) -> Option<Option<(LpId, PortId)>> {
    if parent.may_lose(|| usual_output(parent, frame(), network)) || frame().leg() != Leg::Direct {
        return None;
    }
    let (leaf, _) = network.placement.home(frame().destination());
    let Some(child) = parent.fork.child_towards(leaf) else { return Some(None) };
    let cable = if parent.fork.cables() == 1 { 0 } else { cable_of(parent, frame(), network) };
    Some(Some(network.placement.slicing.as_ref()?.address(parent, input, (child, cable))))
}

#[inline(never)]
fn cable_of(parent: &Parent, frame: Frame, network: &Network) -> u32 {
    routes::choose(parent.fork.cables(), parent.router, &frame, network)
}

/// The same for any frame, which will arrive at this `time`. It may begin a detour there.
pub fn address_with_care(
    (peer, input, parent): Way,
    frame: &mut Frame,
    time: Time,
    network: &Network,
    cx: &Context,
) -> (Link, PortId) {
    let at_slice = parent.and_then(|parent| slice_with_care((parent, input), frame, time, network));
    at_slice.map_or((peer, input), |(slice, port)| (cx.link_to(slice), port))
}

fn slice_with_care(
    (parent, input): (&Parent, PortId),
    frame: &mut Frame,
    time: Time,
    network: &Network,
) -> Option<(LpId, PortId)> {
    let way_down = parent.fork.child_and_cable(output_at(parent, frame, time, network)?)?;
    Some(network.placement.slicing.as_ref()?.address(parent, input, way_down))
}

/// Where the frames go that a switch sends over one sound link, if that leads to a parent.
#[derive(Clone, Copy)]
pub struct Onward<'a> {
    parent: Option<&'a Parent>,
    input: PortId,
    /// Its [plain way](warpsim_net_topology::topology::slicing::Slicing::plain_way). Without one there are no LPs.
    slices: &'a [LpId],
    port: PortId,
}

impl<'a> Onward<'a> {
    #[inline(always)]
    pub fn new(parent: Option<&'a Parent>, input: PortId, network: &'a Network) -> Self {
        let way = parent.and_then(|parent| network.placement.slicing.as_ref()?.plain_way(parent, input));
        let (slices, port) = way.unwrap_or((&[], input));
        Self { parent, input, slices, port }
    }

    /// The slice and its port for the frame that has this `header`, and comes at this `time`, unless it stays with the link's far end. It may
    /// begin a detour in the `copy` that is sent.
    #[inline(always)]
    pub fn slice_for(
        self,
        header: &Header,
        copy: &mut Header,
        time: Time,
        network: &Network,
    ) -> Option<(LpId, u16)> {
        let (parent, frame) = (self.parent?, || Frame::read(0, header));
        if self.slices.is_empty() || frame().leg() != Leg::Direct {
            std::hint::cold_path();
            return slice_for_any((parent, self.input), copy, time, network);
        }
        let child = parent.fork.child_towards(network.placement.home(frame().destination()).0)?;
        Some((self.slices[child as usize], self.port.0))
    }
}

#[inline(never)]
fn slice_for_any(
    way: (&Parent, PortId),
    header: &mut Header,
    time: Time,
    network: &Network,
) -> Option<(LpId, u16)> {
    let slice = slice_for(way, || Frame::read(0, header), network).unwrap_or_else(|| {
        let mut frame = Frame::read(way.1.0, header);
        let slice = slice_with_care(way, &mut frame, time, network);
        *header = *frame.header_bytes();
        slice
    });
    slice.map(|(slice, port)| (slice, port.0))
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
