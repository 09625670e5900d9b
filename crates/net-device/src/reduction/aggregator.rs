//! What a device keeps for reductions, and which part of that takes each event.

use serde::{Deserialize, Serialize};
use warpsim_model::{Impossible, Portable, Time, impossible};
use warpsim_net_design::Network;
use warpsim_net_design::wire::event::Event;
use warpsim_net_design::wire::reduction::Signal;
use warpsim_net_topology::layout::placement::Node;

use super::lanes::{Lanes, Lender, Outlet};
use super::member::Member;
use super::sums::Sums;

/// A device has one once it has had a part in a reduction.
#[derive(Debug, Serialize, Deserialize, Portable)]
pub struct Aggregator {
    role: Role,
    lanes: Lanes,
}

#[derive(Debug, Serialize, Deserialize, Portable)]
enum Role {
    Switch(Sums),
    Endpoint(Vec<Member>),
}

impl Aggregator {
    pub(crate) fn new(node: Node, network: &Network) -> Self {
        let role = match node {
            Node::Router(router) => Role::Switch(Sums::new(network.placement.twin(router))),
            Node::Endpoint(_) => Role::Endpoint(Vec::new()),
        };
        Self { role, lanes: Lanes::default() }
    }

    pub(crate) fn handle<D: Lender>(
        &mut self,
        signal: Signal,
        outlet: &mut Outlet<D>,
    ) -> Result<(), Impossible> {
        let (Self { role, lanes }, network) = (self, outlet.network);
        match (signal, &mut *role) {
            (Signal::Turn(port), _) => lanes.on_turn(port, outlet),
            (Signal::Resend(piece), _) => lanes.send(piece, outlet),
            (Signal::Arrival(piece), Role::Switch(sums)) => {
                sums.add(piece, &network.forest, |onward| lanes.send(onward, outlet))?;
            }
            (Signal::Arrival(piece), Role::Endpoint(members)) => {
                let place = members.iter().position(|member| member.owns(&piece));
                let place = place.ok_or_else(|| impossible!("no rank waits for {piece:?}"))?;
                if members[place].receive(piece, network, outlet.cx)? {
                    let manifest = members.remove(place).manifest(network);
                    outlet.cx.schedule(Time::ZERO, Event::Reduced(manifest));
                }
            }
            (Signal::Join(given), Role::Endpoint(members)) => {
                members.push(Member::new(given, network, outlet.cx));
            }
            (Signal::Join(_), Role::Switch(_)) => return Err(impossible!("a switch has no rank")),
        }
        if let Role::Endpoint(members) = role {
            members.iter_mut().for_each(|member| member.send(lanes, outlet));
        }
        Ok(())
    }

    /// The packets of one of its members that the switches hold, or have lost.
    pub fn unanswered(&self, member: &Member) -> u64 {
        member.unanswered(&self.lanes)
    }

    /// The ranks that still wait for a result.
    pub fn members(&self) -> &[Member] {
        if let Role::Endpoint(members) = &self.role { members } else { &[] }
    }
}
