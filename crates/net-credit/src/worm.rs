//! A packet that leaves a router or an endpoint flit by flit.

use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, Time};
use warpsim_net_base::ids::Channel;
use warpsim_net_base::link::{Link, Tier};
use warpsim_net_design::Network;
use warpsim_net_design::wire::credit_signal::Signal;
use warpsim_net_design::wire::event::Event;
use warpsim_net_device::cargo::Carrier;
use warpsim_net_device::link_layer::link_end::Far;
use warpsim_net_figures::observation::Observation;
use warpsim_net_figures::traced::SentFlit;
use warpsim_net_topology::packet::Packet;

use crate::loss::drop_packet;
use crate::model::Context;
use crate::port::{Buffered, Hop};
use crate::ports::Ports;

#[derive(Clone, Copy, Debug, Serialize, Deserialize, Portable)]
pub struct Worm {
    pub whole: Buffered,
    flit: u32,
    /// The bytes that have left.
    sent: u32,
    /// Whether its link has lost it. Its flits then take their time, and no credit.
    is_lost: bool,
}

impl Worm {
    pub fn new(packet: &Packet, hop: Hop, flit: u32) -> Self {
        Self { whole: Buffered { packet: *packet, hop }, flit, sent: 0, is_lost: false }
    }

    pub fn has_begun(&self) -> bool {
        self.sent > 0
    }

    pub fn flits_left(&self) -> u32 {
        (self.whole.hop.bytes - self.sent).div_ceil(self.flit)
    }

    /// The hop of one flit. A short last one takes as much room as any.
    pub fn flit_hop(&self) -> Hop {
        Hop { bytes: self.flit, ..self.whole.hop }
    }

    fn next_bytes(&self) -> u32 {
        self.flit.min(self.whole.hop.bytes - self.sent)
    }

    /// The next flit's time on a link. They are rounded so as to add up to the packet's.
    pub fn next_time_on(&self, link: &Link) -> Time {
        (link.time_for(self.sent + self.next_bytes()) - link.time_for(self.sent)).max(Time(1))
    }

    /// Books the next flit, which has its credit. A router hears of each flit, and an endpoint only of the last.
    pub fn send_flit(&mut self, ports: &mut Ports, network: &Network, cx: &mut Context) {
        let (Buffered { packet, hop }, bytes, is_head) = (self.whole, self.next_bytes(), !self.has_begun());
        let (port, counters) = (&mut ports.all[hop.output.index()], &mut ports.counters[hop.output.index()]);
        let (link, was_free_at) = (&network.links[port.link], port.free_at);
        let (start, length) = (was_free_at.max(cx.now()), self.next_time_on(link));
        port.free_at = start + length;
        port.bytes_sent += u64::from(bytes);
        port.update_counters(counters, [cx.now(), was_free_at], bytes, network);
        self.sent += bytes;
        if is_head && port.fragile && port.cross((start, hop.bytes), counters, network, cx).is_none() {
            drop_packet(packet, start, port.drop_site(), network, cx);
            self.is_lost = true;
        }
        cx.observe(Observation::FlitSent(SentFlit {
            packet: packet.cargo(network).data,
            times: [port.free_at - length, port.free_at],
            far_end: port.far_end(),
            offset: self.sent - bytes,
            channel: hop.channel,
            is_tail: self.sent == hop.bytes,
            is_lost: self.is_lost,
        }));
        if self.is_lost {
            return;
        }
        let (gone_after, to_router) = (port.free_at - cx.now(), port.far == Far::Router);
        let delay = link.latency + if to_router { gone_after - length + link.delay } else { gone_after };
        if if to_router { is_head } else { self.flits_left() == 0 } {
            cx.send_packet(port.peer, port.peer_port.0, delay, &packet.words(), |words| hop.amend(words));
        } else if to_router {
            let flit = Signal::Flit { port: port.peer_port, channel: hop.channel };
            cx.send_over(port.peer, cx.within_step_limit(delay), || Event::Signal(flit));
        }
        ports.spend_credit(self.flit_hop());
    }
}

/// The channel for a head flit that is to make this `hop`: of those that its class may take and that are free, the one with most
/// room, if it has any.
pub fn choose_channel(
    hop: Hop,
    is_free: impl Fn(Channel) -> bool,
    ports: &mut Ports,
    network: &Network,
    cx: &Context,
) -> Option<Channel> {
    let (channels, priority) = (&network.routing.channels, network.priorities.of_channel(hop.channel));
    let choices = match ports[hop.output].tier(network) {
        Tier::Endpoint => channels.without_detours(),
        _ => channels.all_of(hop.class),
    };
    let choices = choices.map(|channel| network.priorities.copy_of(Channel(channel), priority));
    let with_credit = choices.filter(|&channel| is_free(channel)).filter_map(|channel| {
        let has_credit = ports.has_credit(Hop { channel, ..hop }, network, cx);
        has_credit.then(|| (ports.owed(hop.output, channel, cx), channel))
    });
    with_credit.min().map(|(_, channel)| channel)
}
