//! The sending half of an endpoint. Acknowledgements go first, then retries, then new data.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use warpsim_model::{Impossible, Portable, Time};
use warpsim_net_base::ids::{Channel, EndpointId, PortId};
use warpsim_net_design::Network;
use warpsim_net_design::wire::credit_signal::Signal;
use warpsim_net_design::wire::event::Event;
use warpsim_net_device::link_layer::link_end::Far;
use warpsim_net_device::submission::Submission;
use warpsim_net_device::timer::next_check;
use warpsim_net_figures::observation::Observation;
use warpsim_net_figures::stall::{SenderStalls, WindowStall};
use warpsim_net_topology::packet::Packet;

use super::send_queue::{Next, SendQueue};
use crate::model::Context;
use crate::port::{Hop, Port, PortCounters, excess_credit};

/// An endpoint has one port, with one channel.
const PORT: PortId = PortId(0);
const CHANNEL: Channel = Channel(0);

/// What sending uses comes first.
#[derive(Debug, Serialize, Deserialize, Portable)]
#[repr(C)]
pub struct Nic {
    pub port: Port,
    pub id: EndpointId,
    status: Status,
    /// Whether it has ever lacked a credit for data, and so is likely to count more stalls.
    pub has_stalled: bool,
    /// A planted bug.
    pub duplicates_next_ack: bool,
    /// Whether any acknowledgements wait for a credit.
    holds_acks: bool,
    pub next_sequence: u32,
    /// They are no more than its packets, so they fit.
    pub messages_sent: u32,
    /// When the last data packet will have left. The next is not booked before then, so that
    /// acknowledgements can get in ahead of it.
    data_gone_at: Time,
    /// When the retransmission timer will next go off, or [`Time::MAX`]. It is not moved when packets are
    /// acknowledged.
    timeout_at: Time,
    pub queue: SendQueue,
    pub counters: Box<NicCounters>,
}

/// What few packets touch.
#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct NicCounters {
    pub port: PortCounters,
    /// Those that wait for a credit.
    acks: VecDeque<Packet>,
    /// Few endpoints have any.
    pub window_stalls: Option<Box<SenderStalls>>,
}

/// Why no data is being booked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Portable)]
enum Status {
    /// There is none, or no window for it.
    Idle,
    /// The link is busy, and a wake-up is on its way.
    Sending,
    /// There is no credit.
    Stalled,
}

impl Nic {
    pub fn new(id: EndpointId, network: &Network, cx: &Context) -> Self {
        let (router, port, link) = network.placement.attachment(id, 0, &*network.topology);
        let lp = network.placement.router_lp(router);
        Self {
            id,
            port: Port::new(network, Far::Router, cx.link_to(lp), port, link),
            counters: Box::default(),
            data_gone_at: Time::ZERO,
            status: Status::Idle,
            has_stalled: false,
            duplicates_next_ack: false,
            holds_acks: false,
            queue: SendQueue::default(),
            timeout_at: Time::MAX,
            next_sequence: 0,
            messages_sent: 0,
        }
    }

    /// Queues a new message.
    #[inline(always)]
    pub fn submit(
        &mut self,
        message: Submission,
        network: &Network,
        cx: &mut Context,
    ) -> Result<(), Impossible> {
        let message = message.numbered(&mut self.next_sequence, &network.transport)?;
        self.messages_sent += 1;
        self.queue.outbox.push(message, self.id, network);
        self.send_data(network, cx);
        Ok(())
    }

    #[inline(always)]
    pub fn send_ack(&mut self, packet: &Packet, network: &Network, cx: &mut Context) {
        if !self.holds_acks && self.has_credit(0, network, cx) {
            self.transmit(packet.acknowledgement(), network, cx);
        } else {
            self.queue_ack(packet);
        }
    }

    #[cold]
    #[inline(never)]
    pub fn send_duplicate_ack(&mut self, packet: &Packet, network: &Network, cx: &mut Context) {
        self.duplicates_next_ack = false;
        self.send_ack(packet, network, cx);
    }

    #[cold]
    #[inline(never)]
    fn queue_ack(&mut self, packet: &Packet) {
        self.counters.acks.push_back(packet.acknowledgement());
        self.holds_acks = true;
    }

    #[inline]
    pub fn on_credit(&mut self, bytes: u32, network: &Network, cx: &mut Context) -> Result<(), Impossible> {
        self.port
            .credits
            .refund(CHANNEL.0, bytes, cx)
            .map_err(|owed| excess_credit(owed, bytes, PORT, CHANNEL))?;
        self.port.credits.stop_awaiting();
        while self.holds_acks
            && self.has_credit(0, network, cx)
            && let Some(ack) = self.counters.acks.pop_front()
        {
            if self.counters.acks.is_empty() {
                (self.counters.acks, self.holds_acks) = (VecDeque::new(), false);
            }
            self.transmit(ack, network, cx);
        }
        if self.status == Status::Stalled {
            self.send_data(network, cx);
        }
        Ok(())
    }

    #[inline(always)]
    pub fn on_wake(&mut self, network: &Network, cx: &mut Context) {
        self.status = Status::Idle;
        self.send_data(network, cx);
    }

    /// Returns the sequence number of the packet that it settles, if any.
    #[inline(always)]
    pub fn on_ack(
        &mut self,
        ack: &Packet,
        network: &Network,
        cx: &mut Context,
    ) -> Result<Option<u32>, Impossible> {
        let settled = self.queue.on_ack(ack, cx.now(), network)?;
        if settled.is_some() && (self.status == Status::Stalled || self.queue.outbox.awaits_room()) {
            self.resume(ack, network, cx);
        }
        Ok(settled)
    }

    /// Sends what an acknowledgement has made room for, and records how long the link stood idle for want of it.
    #[inline(never)]
    fn resume(&mut self, ack: &Packet, network: &Network, cx: &mut Context) {
        let (was_idle, idle_since) = (self.status == Status::Idle, self.data_gone_at);
        self.send_data(network, cx);
        let has_resumed = was_idle && idle_since < cx.now() && self.data_gone_at > idle_since;
        if has_resumed && network.recording.window.contains(cx.now()) {
            let stall = WindowStall::new(ack, idle_since, cx.now());
            self.counters.window_stalls.get_or_insert_default().add(stall);
            cx.observe(Observation::WindowStall(stall));
        }
    }

    pub fn on_timeout(&mut self, network: &Network, cx: &mut Context) {
        if self.timeout_at == cx.now() {
            self.timeout_at = Time::MAX;
        }
        self.queue.expire(self.id, network, cx);
        if let Some(deadline) = self.queue.in_flight.next_deadline(&network.transport) {
            self.set_timer(next_check(deadline, self.data_gone_at, cx.now()), cx);
        }
        self.send_data(network, cx);
    }

    /// Books the next data packet if its turn has come, and arranges to be called when the next one's has.
    #[inline(always)]
    fn send_data(&mut self, network: &Network, cx: &mut Context) {
        if self.status != Status::Sending {
            self.status = self.serve(network, cx);
        }
    }

    /// The same, while no wake-up is on its way. Returns what it then waits for.
    #[inline(never)]
    fn serve(&mut self, network: &Network, cx: &mut Context) -> Status {
        if cx.now() >= self.data_gone_at {
            let Some(next) = self.queue.peek(self.id, network) else { return Status::Idle };
            if self.holds_acks || !self.has_credit(next.piece.payload, network, cx) {
                self.counters.port.stalls =
                    self.counters.port.stalls.saturating_add((self.status != Status::Stalled).into());
                self.has_stalled = true;
                return Status::Stalled;
            }
            self.send_piece(next, network, cx);
        }
        if self.queue.peek(self.id, network).is_none() {
            return Status::Idle;
        }
        cx.schedule(self.data_gone_at - cx.now(), Event::Wake(PORT));
        Status::Sending
    }

    #[inline(always)]
    fn send_piece(&mut self, next: Next, network: &Network, cx: &mut Context) {
        let start = self.port.free_at.max(cx.now());
        let (packet, deadline) = self.queue.take(next, (self.id, start), network, cx);
        if let Some(deadline) = deadline {
            self.set_timer(next_check(deadline, start, start), cx);
        }
        self.data_gone_at = self.transmit(packet, network, cx);
    }

    /// Whether the router has room for a packet. If not, the next credit is awaited.
    #[inline(always)]
    fn has_credit(&mut self, payload: u32, network: &Network, cx: &mut Context) -> bool {
        let (bytes, link) = (network.transport.wire_bytes(payload), &network.links[self.port.link]);
        let [most_owed, _] = self.port.credits.bounds(CHANNEL.0, &cx.wires());
        most_owed + u64::from(bytes) <= link.buffer.into() || self.has_last_credit(bytes, network, cx)
    }

    /// The same, where it depends on which credits are due.
    #[inline(never)]
    fn has_last_credit(&mut self, bytes: u32, network: &Network, cx: &mut Context) -> bool {
        let fits = self.port.has_credit(CHANNEL, bytes, &network.links[self.port.link], cx);
        if !fits {
            self.port.credits.await_credit(cx);
        }
        fits
    }

    #[inline(always)]
    fn transmit(&mut self, packet: Packet, network: &Network, cx: &mut Context) -> Time {
        let bytes = network.transport.wire_bytes(packet.payload());
        let hop = Hop { bytes, output: PORT, hops: 0, class: 0, channel: CHANNEL };
        let link = &network.links[self.port.link];
        let slot = self.port.next_slot(link.time_for(bytes), cx.now());
        if !self.port.is_uneventful(slot, network) {
            return self.transmit_eventfully(&{ packet }, hop, network, cx);
        }
        let delay = self.port.flight(slot, link.delay) + link.latency;
        self.port.spend_credit(hop);
        // An endpoint's longest queue is not reported.
        self.port.book(slot, hop);
        cx.send_packet(self.port.peer, self.port.peer_port.0, delay, &packet.words(), |_| {});
        slot.end
    }

    #[cold]
    #[inline(never)]
    fn transmit_eventfully(
        &mut self,
        packet: &Packet,
        hop: Hop,
        network: &Network,
        cx: &mut Context,
    ) -> Time {
        self.port.spend_credit(hop);
        // The state must not show which way a packet took, since a what-if's later fault changes that from time zero.
        let peak_queue = self.port.peak_queue;
        let gone_at = self.port.transmit(packet, hop, &mut self.counters.port, network, cx);
        self.port.peak_queue = peak_queue;
        gone_at
    }

    #[inline(always)]
    fn set_timer(&mut self, deadline: Time, cx: &mut Context) {
        if deadline < self.timeout_at {
            std::hint::cold_path();
            self.timeout_at = deadline;
            cx.schedule(deadline - cx.now(), Event::Signal(Signal::Timeout));
        }
    }
}
