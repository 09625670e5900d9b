//! A frame's route, as far as it can be worked out with or without its switch's state.

use warpsim_model::mix;
use warpsim_net_base::containers::port_set::share_of;
use warpsim_net_base::ids::{EndpointId, PortId, RouterId};
use warpsim_net_base::state::AnyState;
use warpsim_net_design::Network;
use warpsim_net_design::wire::frame::Frame;
use warpsim_net_topology::packet::Packet;
use warpsim_net_topology::routing;
use warpsim_net_topology::topology::Trip;
use warpsim_net_topology::topology::fork::Fork;

/// The port that a hash picks `at` a switch of a tree, towards another `leaf`.
#[inline(always)]
pub fn in_tree(fork: &Fork, at: RouterId, leaf: RouterId, frame: &Frame, network: &Network) -> PortId {
    let ports = fork.ports_towards(leaf);
    PortId((ports.start + choose(ports.end - ports.start, at, frame, network)) as u16)
}

/// Which of so many ports it picks.
#[inline(always)]
pub fn choose(count: u32, at: RouterId, frame: &Frame, network: &Network) -> u32 {
    if count == 1 { 0 } else { share_of(count, hash(at, salt(frame, network))) }
}

#[inline(always)]
pub fn hash(at: RouterId, salt: u64) -> u64 {
    mix(salt ^ u64::from(at.0))
}

#[inline(always)]
pub fn trip(at: RouterId, plane: u8, frame: &Frame, network: &Network) -> Trip {
    let (to, _) = network.placement.home_in(plane, frame.destination());
    Trip { at, to, salt: salt(frame, network) }
}

/// The port that the routing rule picks, if there is any path. The rule may begin a new leg.
#[inline(always)]
pub fn ask_rule(
    (at, view): (RouterId, &mut impl routing::Switch),
    state: &mut AnyState,
    frame: &mut Frame,
    from_router: bool,
    network: &Network,
) -> Option<PortId> {
    let mut packet = Packet::new(frame.source(), frame.destination(), frame.sent(), frame.sequence, 0);
    packet.begin(frame.leg(), frame.waypoint());
    packet.input = frame.input;
    let trip = trip(at, network.placement.plane_of(at), frame, network);
    let way =
        network.routing.route_without_channels(&*network.topology, view, state, trip, packet, from_router)?;
    frame.begin(way.leg, way.waypoint);
    Some(way.output)
}

#[inline(always)]
pub fn salt_of_flow(ends: [EndpointId; 2], entropy: u16, network: &Network) -> u64 {
    salt_of_addresses(network.ethernet().salt, network.placement.addresses.of(ends), entropy)
}

#[inline(always)]
fn salt_of_addresses(salt: u64, [source, destination]: [u64; 2], entropy: u16) -> u64 {
    mix(salt ^ (source << 40 | destination << 16 | u64::from(entropy)))
}

/// What breaks ties between paths: the same for all of a flow's frames with one entropy, or drawn anew for each.
#[inline(always)]
fn salt(frame: &Frame, network: &Network) -> u64 {
    let of_flow = salt_of_flow([frame.source(), frame.destination()], frame.entropy, network);
    if network.routing.keeps_flows_together() { of_flow } else { salt_of_packet(of_flow, frame) }
}

#[inline(always)]
fn salt_of_packet(of_flow: u64, frame: &Frame) -> u64 {
    mix(of_flow ^ frame.sent().0 ^ u64::from(frame.sequence) << 32)
}

/// What [`choose`] needs of the network, for a loop to keep at hand.
#[derive(Clone, Copy)]
pub struct Chooser {
    salt: u64,
    keeps_flows_together: bool,
}

impl Chooser {
    /// There is none unless a hash picks the routes, from the endpoints' own numbers.
    #[inline(always)]
    pub fn of(network: &Network) -> Option<Self> {
        let (salt, keeps_flows_together) = (network.ethernet().salt, network.routing.keeps_flows_together());
        (network.ethernet().is_hashed && network.placement.addresses.are_numbers())
            .then_some(Self { salt, keeps_flows_together })
    }

    /// Each of the `frame`'s fields is read only where it is needed.
    #[inline(always)]
    pub fn choose(self, count: u32, at: RouterId, frame: impl Fn() -> Frame) -> u32 {
        let mut salt = salt_of_addresses(
            self.salt,
            [frame().source(), frame().destination()].map(|end| end.0.into()),
            frame().entropy,
        );
        if !self.keeps_flows_together {
            salt = salt_of_packet(salt, &frame());
        }
        share_of(count, hash(at, salt))
    }
}
