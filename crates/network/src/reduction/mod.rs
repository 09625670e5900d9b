//! Reduction and multicast in switches, for either kind of fabric. `docs/in-network.md` describes it.
//!
//! ```text
//!                     root: sums          A rank's `member` sends its packets up a `tree`.
//!                    ╱╱        ╲╲         Each switch waits for a packet from every child, and sends one on.
//!             sums ─╯╯          ╰╰─ sums  The result comes down the same way, and frees its place in the buffers.
//!            ╱╱  ╲╲             ╱╱  ╲╲    Every hop is on a `lane`, which shares its link with all other traffic.
//!       member    member   member    member
//! ```

mod forest;
mod lanes;
mod member;
mod signal;
mod sums;
mod tree;

use serde::{Deserialize, Serialize};
use warpsim_model::{Impossible, Portable, Time, impossible};

pub use self::forest::{Forest, Group, TreeId};
use self::lanes::{Lanes, Outlet};
use self::member::Member;
pub use self::signal::{Contribution, Portion, Signal};
use self::sums::Sums;
use crate::event::Event;
use crate::fabric::AnyDevice;
use crate::placement::Node;
use crate::{AnyNetwork, Context, Network};

/// What a device keeps for reductions, once it has had a part in one.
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

#[inline(never)]
pub fn handle<M: AnyNetwork>(
    signal: Signal,
    device: &mut impl AnyDevice<Model = M>,
    network: &Network,
    cx: &mut Context<M>,
) -> Result<(), Impossible> {
    let mut aggregator = device.aggregator().take().unwrap_or_else(|| {
        let role = match network.placement.node(cx.me()) {
            Node::Router(router) => Role::Switch(Sums::new(network.placement.twin(router))),
            Node::Endpoint(_) => Role::Endpoint(Vec::new()),
        };
        Box::new(Aggregator { role, lanes: Lanes::default() })
    });
    let outcome = aggregator.handle(signal, &mut Outlet { device, network, cx });
    *device.aggregator() = Some(aggregator);
    outcome
}

impl Aggregator {
    fn handle<D: AnyDevice<Model: AnyNetwork>>(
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
                if let Some(host) = outlet.device.host() {
                    host.bytes_received += u64::from(piece.payload);
                }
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

    /// The ranks that still wait for a result.
    pub fn members(&self) -> &[Member] {
        if let Role::Endpoint(members) = &self.role { members } else { &[] }
    }
}
