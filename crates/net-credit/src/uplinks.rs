//! The ports of a multi-queue NIC, one for each plane, and the acknowledgements that wait for them.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use warpsim_model::{Impossible, Portable, Time};
use warpsim_net_base::containers::capacity::ReleaseSpare;
use warpsim_net_base::ids::{Channel, EndpointId, PortId};
use warpsim_net_base::priority::Priority;
use warpsim_net_design::Network;
use warpsim_net_device::link_layer::link_end::Far;
use warpsim_net_topology::packet::Packet;

use crate::model::Context;
use crate::port::{Hop, Port};
use crate::ports::Ports;
use crate::worm::{Worm, choose_channel};

#[derive(Debug, Serialize, Deserialize, Portable)]
pub struct Uplinks {
    pub ports: Ports,
    /// By plane, then by priority.
    acks: Vec<VecDeque<Packet>>,
    /// Likewise under wormhole switching: the packet whose next flit waits for a credit.
    worms: Vec<Option<Worm>>,
}

impl Uplinks {
    pub fn new(id: EndpointId, network: &Network, cx: &Context) -> Self {
        let Network { placement, topology, priorities, .. } = network;
        let port = |plane| {
            let (router, port, link) = placement.attachment(id, plane as u8, &**topology);
            Port::new(network, Far::Router, cx.link_to(placement.router_lp(router)), port, link)
        };
        let acks = vec![VecDeque::new(); placement.planes as usize * priorities.count()];
        let worms = vec![None; if network.router.is_wormhole { acks.len() } else { 0 }];
        Self { ports: Ports::new((0..placement.planes).map(port).collect()), acks, worms }
    }

    /// Whether the router has room for a packet, or for its head if that is all that it needs. If not, the next credit is awaited.
    #[inline]
    pub fn has_credit(
        &mut self,
        plane: usize,
        priority: Priority,
        payload: u32,
        network: &Network,
        cx: &mut Context,
    ) -> bool {
        let hop = hop(plane, priority, payload, network);
        let fits = match self.worms.is_empty() {
            true => self.ports.has_credit(hop, network, cx),
            false => {
                self.worms[place(plane, priority, network)].is_none()
                    && self.channel_for_head(hop, network, cx).is_some()
            }
        };
        if !fits {
            self.ports.all[plane].credits.await_credit(cx);
        }
        fits
    }

    /// Books a packet that has its credit, and says when its last bit will have left; or of its flits, the last that has credit.
    pub fn transmit(
        &mut self,
        plane: usize,
        priority: Priority,
        packet: &Packet,
        network: &Network,
        cx: &mut Context,
    ) -> Time {
        let hop = hop(plane, priority, packet.payload(), network);
        if !self.worms.is_empty() {
            let channel = self.channel_for_head(hop, network, cx).unwrap_or(hop.channel);
            let worm = Worm::new(packet, Hop { channel, ..hop }, network.router.credit_unit);
            self.worms[place(plane, priority, network)] = Some(worm);
            self.send_flits(plane, network, cx);
            return self.ports[hop.output].free_at;
        }
        self.ports.spend_credit(hop);
        self.ports.transmit(packet, hop, network, cx)
    }

    /// Takes a credit. No other is awaited until something lacks one again.
    pub fn refund(
        &mut self,
        (port, channel): (PortId, Channel),
        bytes: u32,
        network: &Network,
        cx: &mut Context,
    ) -> Result<(), Impossible> {
        self.ports.refund(port, channel, bytes, cx)?;
        self.ports[port].credits.stop_awaiting();
        if !self.worms.is_empty() {
            self.send_flits(port.index(), network, cx);
        }
        Ok(())
    }

    #[inline(never)]
    fn channel_for_head(&mut self, hop: Hop, network: &Network, cx: &Context) -> Option<Channel> {
        choose_channel(
            Hop { bytes: network.router.credit_unit, ..hop },
            |_| true,
            &mut self.ports,
            network,
            cx,
        )
    }

    /// Books all the flits into a plane that there is credit for.
    #[inline(never)]
    fn send_flits(&mut self, plane: usize, network: &Network, cx: &mut Context) {
        for priority in network.priorities.highest_first() {
            let waiting = &mut self.worms[place(plane, priority, network)];
            while let Some(worm) = waiting {
                if !self.ports.has_credit(worm.flit_hop(), network, cx) {
                    self.ports.all[plane].credits.await_credit(cx);
                    break;
                }
                worm.send_flit(&mut self.ports, network, cx);
                waiting.take_if(|worm| worm.flits_left() == 0);
            }
        }
    }

    pub fn queue_ack(&mut self, plane: usize, priority: Priority, ack: Packet, network: &Network) {
        self.acks[place(plane, priority, network)].push_back(ack);
    }

    #[inline]
    pub fn has_acks(&self, plane: usize, priority: Priority, network: &Network) -> bool {
        !self.acks[place(plane, priority, network)].is_empty()
    }

    /// Books a class's oldest acknowledgement if there is credit for it, and says whether it did.
    #[inline]
    pub fn send_ack(
        &mut self,
        plane: usize,
        priority: Priority,
        network: &Network,
        cx: &mut Context,
    ) -> bool {
        let place = place(plane, priority, network);
        let Some(&ack) = self.acks[place].front() else { return false };
        if !self.has_credit(plane, priority, 0, network, cx) {
            return false;
        }
        self.acks[place].pop_front();
        self.acks[place].release_spare();
        self.transmit(plane, priority, &ack, network, cx);
        true
    }

    /// Nothing may overtake the acknowledgements of the highest class, so they are booked as soon as they have credit.
    #[inline]
    pub fn send_highest_acks(&mut self, plane: usize, network: &Network, cx: &mut Context) {
        while self.send_ack(plane, network.priorities.highest(), network, cx) {}
    }
}

#[inline]
fn place(plane: usize, priority: Priority, network: &Network) -> usize {
    plane * network.priorities.count() + priority.index()
}

#[inline]
fn hop(plane: usize, priority: Priority, payload: u32, network: &Network) -> Hop {
    let (bytes, channel) = (network.transport.wire_bytes(payload), priority.endpoint_channel());
    Hop { bytes, output: PortId(plane as u16), hops: 0, class: 0, channel }
}
