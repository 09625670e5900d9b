//! The ports of a router or of a multi-queue NIC, and the credits that flow through them.

use std::fmt;
use std::ops::{Index, IndexMut};

use serde::{Deserialize, Serialize};
use warpsim_model::{Credit, Credits, Impossible, PORTS, Portable, Random, Time, ensure, prefetch_at, touch};
use warpsim_net_base::ids::{Channel, PortId};
use warpsim_net_design::Network;
use warpsim_net_design::per_channel::PerChannel;
use warpsim_net_design::wire::credit_signal::Signal;
use warpsim_net_design::wire::event::Event;
use warpsim_net_device::link_layer::link_end::{Far, LinkEnd, Loan, Stretch};
use warpsim_net_figures::occupancy::{Lane, Occupancy};
use warpsim_net_topology::packet::Packet;

use crate::egress::EgressQueues;
use crate::model::{Context, Wires};
use crate::port::{Buffered, Hop, Port, PortCounters, excess_credit};

#[derive(Serialize, Deserialize, Portable)]
#[repr(C)]
pub struct Ports {
    #[serde(with = "warpsim_model::in_bulk")]
    pub all: Vec<Port>,
    /// A planted bug.
    pub duplicates_next_credit: bool,
    /// The credits that are owed to the channels beyond those that a port counts itself.
    more_owed: PerChannel<u32>,
    /// The bytes in each input's buffer that are not yet booked on an output.
    held: PerChannel<u32>,
    /// By input: when the head came of the last packet to [lag](Self::lag). The next can't come before it is done.
    head_at: Vec<Time>,
    #[serde(with = "warpsim_model::in_bulk")]
    pub counters: Vec<PortCounters>,
    pub(crate) egress: Option<Box<EgressQueues>>,
    pub occupancy: Option<Box<Occupancy>>,
}

impl Ports {
    pub fn new(all: Vec<Port>) -> Self {
        Self {
            counters: vec![PortCounters::default(); all.len()],
            more_owed: PerChannel::new(all.len()),
            held: PerChannel::new(all.len()),
            all,
            duplicates_next_credit: false,
            head_at: Vec::new(),
            egress: None,
            occupancy: None,
        }
    }

    /// Has a router's outputs serve packets by priority, if the traffic has several classes.
    pub fn with_egress_queues(self, network: &Network) -> Self {
        Self { egress: EgressQueues::if_needed(self.all.len(), network), ..self }
    }

    /// Whether the buffer that a packet is bound for has room for all of it.
    #[inline(always)]
    pub fn has_credit(&mut self, hop: Hop, network: &Network, cx: &Context) -> bool {
        let Hop { output, channel, bytes, .. } = hop;
        let link = &network.links[self[output].link];
        let fits = match channel.index() < Credits::CHANNELS {
            true => self[output].has_credit(channel, bytes, link, cx),
            false => *self.more_owed.at(output, channel) + bytes <= link.buffer,
        };
        fits || (network.router.has_pools && self.fits_in_pool(hop, network, cx))
    }

    /// What a channel has spent, and not been credited.
    pub fn owed(&self, output: PortId, channel: Channel, cx: &Context) -> u32 {
        match channel.index() < Credits::CHANNELS {
            true => self[output].credits.owed(channel.0, cx),
            false => self.more_owed.get(output, channel).copied().unwrap_or(0),
        }
    }

    /// Whether the far input's pool has room for what its channel's own buffer has none for.
    #[inline(never)]
    fn fits_in_pool(&self, Hop { output, channel, bytes, .. }: Hop, network: &Network, cx: &Context) -> bool {
        let (port, mut wanted, mut others) = (&self[output], 0, 0);
        let link = &network.links[port.link];
        if network.router.unassured(link) == 0 {
            return false;
        }
        let counted = (0..Credits::CHANNELS).map(|channel| port.credits.owed(channel as u8, cx));
        let owed = counted.chain(self.more_owed.of_port(output).skip(Credits::CHANNELS).copied());
        let in_pool = |bytes: u32| bytes.saturating_sub(link.buffer);
        for (number, owed) in owed.enumerate() {
            if number == channel.index() {
                wanted = in_pool(owed + bytes);
            } else {
                others += in_pool(owed);
            }
        }
        network.router[link.far].buffers.allows(wanted, others)
    }

    #[inline]
    pub fn refund(
        &mut self,
        port: PortId,
        channel: Channel,
        bytes: u32,
        cx: &mut Context,
    ) -> Result<(), Impossible> {
        let excess = |owed| excess_credit(owed, bytes, port, channel);
        if channel.index() >= Credits::CHANNELS {
            let owed = self.more_owed.at(port, channel);
            *owed = owed.checked_sub(bytes).ok_or_else(|| excess(*owed))?;
        }
        self[port].credits.refund(channel.0, bytes, cx).map_err(excess)
    }

    /// [Lends](Port::lend) an output's link, which puts off the wake-up of its egress queues.
    pub fn lend(
        &mut self,
        output: PortId,
        stretch: Stretch,
        network: &Network,
        cx: &mut Context,
    ) -> Loan<'_> {
        let loan = self.all[output.index()].lend(stretch, &mut self.counters[output.index()], network, cx);
        if self.egress.as_ref().is_some_and(|egress| egress.backlog(output) > Time::ZERO) {
            cx.schedule(loan.end.free_at - cx.now(), Event::Wake(output));
        }
        loan
    }

    pub fn differ_in_bandwidth(&self, network: &Network) -> bool {
        let wired = self.all.iter().filter(|port| port.far != Far::Nothing);
        let mut bandwidths = wired.map(|port| network.links[port.link].bandwidth);
        bandwidths.next().is_some_and(|first| bandwidths.any(|other| other != first))
    }

    /// How much longer a packet must wait before it leaves by a faster link, for its tail to keep up with
    /// its head. It then arrives again, from the router itself, and may be given a link that is faster still.
    #[inline]
    pub fn lag(
        &mut self,
        input: PortId,
        output: PortId,
        bytes: u32,
        network: &Network,
        cx: &Context,
    ) -> Time {
        let time_on = |port: PortId| network.links[self[port].link].time_for(bytes);
        let lag = time_on(input).saturating_sub(time_on(output));
        if lag == Time::ZERO {
            return lag;
        }
        self.head_at.resize(self.all.len(), Time::ZERO);
        if !cx.is_own() {
            self.head_at[input.index()] = cx.now();
        }
        (self.head_at[input.index()] + lag).saturating_sub(cx.now())
    }

    /// Claims a packet's room in the far buffer. An endpoint has none, and returns no credits.
    #[inline(always)]
    pub fn spend_credit(&mut self, hop: Hop) {
        if hop.channel.index() >= Credits::CHANNELS && self[hop.output].far == Far::Router {
            *self.more_owed.at(hop.output, hop.channel) += hop.bytes;
        }
        self[hop.output].spend_credit(hop);
    }

    /// Books a packet whose credit is spent on its link, and says when its last bit will have left.
    #[inline(always)]
    pub fn transmit(&mut self, packet: &Packet, hop: Hop, network: &Network, cx: &mut Context) -> Time {
        let (port, counters) = (&mut self.all[hop.output.index()], &mut self.counters[hop.output.index()]);
        port.transmit(packet, hop, counters, network, cx)
    }

    /// Books a packet that has its credit on its output, unless it must wait where a higher class can overtake it.
    #[inline(always)]
    pub fn forward(&mut self, packet: &Packet, hop: Hop, network: &Network, cx: &mut Context) {
        self.spend_credit(hop);
        let marked;
        let packet = if network.marking.is_some() && self.marks(packet, hop, network, cx) {
            let count = &mut self.counters[hop.output.index()].marked;
            *count = count.saturating_add(1);
            marked = packet.marked();
            &marked
        } else {
            packet
        };
        if self.egress.is_some() {
            return self.forward_by_priority(packet, hop, network, cx);
        }
        self.depart(packet, hop, network, cx);
    }

    #[cold]
    #[inline(never)]
    fn marks(&self, packet: &Packet, hop: Hop, network: &Network, cx: &mut Context) -> bool {
        let Some(marking) = network.marking.as_ref().filter(|_| !packet.is_ack()) else { return false };
        let port = &self[hop.output];
        let in_egress = |it: &EgressQueues| (it.backlog(hop.output), it.of_lower_classes(hop, network));
        let (backlog, overtaken) = self.egress.as_deref().map(in_egress).unwrap_or_default();
        let ahead = network.links[port.link].bytes_in(port.free_at.saturating_sub(cx.now()) + backlog);
        let queue = (ahead + u64::from(port.waiting) + u64::from(hop.bytes)).saturating_sub(overtaken);
        port.free_at >= cx.now() && marking.marks(port.link, queue, || Random::new(cx.random().bits(), 0))
    }

    /// See [`EgressQueues::count_unbooked`].
    #[inline(always)]
    fn count_unbooked(&mut self, hop: Hop, packets: i64, network: &Network) {
        if network.marking.is_some()
            && let Some(egress) = &mut self.egress
        {
            std::hint::cold_path();
            egress.count_unbooked(hop, packets, network);
        }
    }

    #[inline(always)]
    fn depart(&mut self, packet: &Packet, hop: Hop, network: &Network, cx: &mut Context) {
        let gone_at = self.transmit(packet, hop, network, cx);
        self.free_room(packet, hop, gone_at, network, cx);
    }

    /// Returns the credit for what leaves its input's buffer by this `hop`, and will be gone at that time.
    #[inline(always)]
    pub fn free_room(
        &mut self,
        packet: &Packet,
        hop: Hop,
        gone_at: Time,
        network: &Network,
        cx: &mut Context,
    ) {
        if let Some(occupancy) = &mut self.occupancy {
            occupancy.leave(
                (packet.input, packet.channel),
                Some((hop.output, hop.channel)),
                hop.bytes,
                gone_at,
            );
        }
        let input = &self[packet.input];
        let fits =
            Credit::new(input.peer_port.0, packet.channel.0, hop.bytes).is_some() && hop.output.0 < PORTS;
        if fits && !self.duplicates_next_credit {
            let delay = input.credit_due(gone_at, network) - cx.now();
            input.return_credit((packet.channel, hop), delay, &mut cx.wires());
        } else {
            self.return_unusual_credit((packet.input, packet.channel), hop.bytes, gone_at, network, cx);
        }
    }

    /// While any packet is in an output's egress queues, a wake-up is due when its link becomes free.
    #[cold]
    #[inline(never)]
    fn forward_by_priority(&mut self, packet: &Packet, hop: Hop, network: &Network, cx: &mut Context) {
        let (Some(egress), port) = (&mut self.egress, &mut self.all[hop.output.index()]) else { return };
        let (busy_for, backlog) = (port.free_at.saturating_sub(cx.now()), egress.backlog(hop.output));
        if backlog == Time::ZERO && port.free_at <= cx.now().max(network.booking_horizon) {
            return self.depart(packet, hop, network, cx);
        }
        if backlog == Time::ZERO {
            cx.schedule(busy_for, Event::Wake(hop.output));
        }
        port.note_any_queue(&mut self.counters[hop.output.index()], busy_for + backlog, hop.bytes, network);
        egress.push(Buffered { packet: *packet, hop }, network.links[port.link].time_for(hop.bytes), network);
    }

    /// Gives an output's link to the first packet in its egress queues, if it has such queues and the link is free.
    #[inline]
    pub fn on_wake(&mut self, output: PortId, network: &Network, cx: &mut Context) {
        let (Some(egress), port) = (&mut self.egress, &self.all[output.index()]) else { return };
        if port.free_at <= cx.now()
            && let Some(next) = egress.pop(output, |bytes| network.links[port.link].time_for(bytes), network)
        {
            let has_more = egress.backlog(output) > Time::ZERO;
            self.depart(&next.packet, next.hop, network, cx);
            if has_more {
                cx.schedule(self[output].free_at - cx.now(), Event::Wake(output));
            }
        }
    }

    /// Whether every packet and every credit of the first few channels can be sent over [`Wires`], and every link has its [timings](warpsim_net_design::router::timings).
    pub fn fit_wires(&self, network: &Network) -> bool {
        let fits = |port: &Port| {
            let is_instant = port.far == Far::Router
                && network.links[port.link].latency + network.links[port.link].delay == Time::ZERO;
            !is_instant
                && (port.far == Far::Nothing || port.counts_uneventful_queues(network))
                && (port.far == Far::Nothing || network.timings.has(port.link))
                && Credit::new(port.peer_port.0, 0, network.transport.largest_packet()).is_some()
        };
        self.all.len() <= PORTS.into() && self.all.iter().all(fits)
    }

    /// Returns the credit for so many `bytes` that are dropped as they come in, and says when they are gone.
    pub fn discard(&mut self, lane: Lane, bytes: u32, network: &Network, cx: &mut Context) -> Time {
        let gone_at = cx.now() + network.links[self[lane.0].link].time_for(bytes);
        self.return_unusual_credit(lane, bytes, gone_at, network, cx);
        gone_at
    }

    /// Tells a packet's sender that it leaves its buffer at `gone_at`, where the [usual way](Port::return_credit) will not do.
    #[cold]
    #[inline(never)]
    fn return_unusual_credit(
        &mut self,
        (input, channel): Lane,
        bytes: u32,
        gone_at: Time,
        network: &Network,
        cx: &mut Context,
    ) {
        let LinkEnd { peer, peer_port, .. } = *self[input];
        let delay = self[input].credit_due(gone_at, network) - cx.now();
        for _ in 0..1 + u8::from(std::mem::take(&mut self.duplicates_next_credit)) {
            cx.send_over(peer, delay, || Event::Signal(Signal::Credit { port: peer_port, channel, bytes }));
        }
    }

    /// Counts a packet that has to wait. It is *stalled* if it lacks its credit.
    #[inline(always)]
    pub fn hold(
        &mut self,
        (input, input_channel): (PortId, Channel),
        hop @ Hop { bytes, output, .. }: Hop,
        is_stalled: bool,
        network: &Network,
        wires: &mut Wires,
    ) -> Result<(), Impossible> {
        let buffer = network.links[self[input].link].most_held;
        let held = self.held.at(input, input_channel);
        ensure!(
            *held + bytes <= buffer,
            "a packet came for a full buffer: {input_channel:?} of {input:?} already holds {held}B of {buffer}B"
        );
        *held += bytes;
        self.count_unbooked(hop, 1, network);
        let (port, counters) = self.add_waiting(output, bytes.into());
        counters.stalls = counters.stalls.saturating_add(is_stalled.into());
        port.credits.await_credit_at(wires);
        port.note_any_queue(counters, port.free_at.saturating_sub(wires.now()), 0, network);
        Ok(())
    }

    /// [Forwards](Self::forward) a packet that was [held](Self::hold).
    #[inline(always)]
    pub fn release(&mut self, Buffered { packet, hop }: &Buffered, network: &Network, cx: &mut Context) {
        self.stop_holding(packet, *hop);
        self.count_unbooked(*hop, -1, network);
        self.forward(packet, *hop, network, cx);
    }

    #[inline(always)]
    pub fn stop_holding(&mut self, packet: &Packet, hop: Hop) {
        *self.held.at(packet.input, packet.channel) -= hop.bytes;
        let (port, _) = self.add_waiting(hop.output, -i64::from(hop.bytes));
        if port.waiting == 0 {
            port.credits.stop_awaiting();
        }
    }

    /// Prefetches what it takes to hold or release one packet.
    #[inline(always)]
    pub fn prefetch_for_waiting(&self, (input, channel): Lane, output: PortId) {
        prefetch_at(self.all.as_ptr().wrapping_add(input.index()));
        prefetch_at(self.counters.as_ptr().wrapping_add(output.index() + 1).wrapping_byte_sub(1));
        self.held.prefetch(input, channel);
    }

    /// Brings into the cache what only packets that wait need.
    pub fn warm_up_for_waiting(&self) {
        touch(&self.counters);
        touch(self.held.values());
    }

    #[inline]
    fn add_waiting(&mut self, output: PortId, bytes: i64) -> (&mut Port, &mut PortCounters) {
        let (port, counters) = (&mut self.all[output.index()], &mut self.counters[output.index()]);
        counters.waiting = counters.waiting.wrapping_add_signed(bytes);
        port.waiting = counters.waiting.try_into().unwrap_or(u32::MAX);
        (port, counters)
    }
}

impl Index<PortId> for Ports {
    type Output = Port;

    #[inline]
    fn index(&self, port: PortId) -> &Port {
        &self.all[port.index()]
    }
}

impl IndexMut<PortId> for Ports {
    #[inline]
    fn index_mut(&mut self, port: PortId) -> &mut Port {
        &mut self.all[port.index()]
    }
}

/// Shows only the ports that are not idle.
impl fmt::Debug for Ports {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let ports = (0..).map(PortId).zip(&self.all);
        let busy: Vec<_> = ports.filter(|(_, port)| !port.is_idle(f)).collect();
        let mut fields = f.debug_struct("Ports");
        fields.field("busy", &busy).field("more_credits_owed", &self.more_owed).field("held", &self.held);
        if let Some(egress) = &self.egress {
            fields.field("egress", egress);
        }
        fields.finish()
    }
}
