//! A NIC with a port into each plane.
//!
//! Where routing keeps a flow to one path, a hash pins the flow to a plane, and each port has a *sender* of its own.
//! Otherwise all ports share one, and take its packets in turn as they have credit. A retry may then go by another
//! plane. On each port, acknowledgements go first, then retries, then new data.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use warpsim_model::{Bandwidth, Credits, Impossible, Portable, Time, mix};

use super::any_nic::{AnyNic, NicCounts};
use super::in_flight::InFlight;
use super::nic::send_word;
use super::outbox::Outbox;
use super::outgoing::{Outgoing, Piece};
use super::submission::Submission;
use crate::capacity::ReleaseSpare;
use crate::event::{Announcement, Event};
use crate::ids::{Channel, EndpointId, PortId};
use crate::packet::Packet;
use crate::port::{Far, Hop, Port, PortCounters, excess_credit};
use crate::report::{Observation, SenderStalls, WindowStall};
use crate::{Context, Network};

const CHANNEL: Channel = Channel(0);

#[derive(Debug, Serialize, Deserialize, Portable)]
pub struct MultiportNic {
    id: EndpointId,
    /// By plane.
    uplinks: Vec<Uplink>,
    /// One for all planes, or one for each.
    senders: Vec<Sender>,
    /// The plane that is first to be offered the next packet of a shared sender.
    next_plane: usize,
    /// When the retransmission timer will next go off, or [`Time::MAX`].
    timeout_at: Time,
    next_sequence: u32,
    messages_sent: u64,
    retransmitted: u32,
    window_stalls: Option<SenderStalls>,
    /// A planted bug.
    duplicates_next_ack: bool,
}

#[derive(Debug, Serialize, Deserialize, Portable)]
struct Uplink {
    id: PortId,
    port: Port,
    counters: PortCounters,
    /// Acknowledgements that wait for a credit.
    acks: VecDeque<Packet>,
    /// When the last data packet will have left.
    data_gone_at: Time,
    /// Whether a wake-up is on its way, and whether data waits for a credit.
    is_sending: bool,
    is_stalled: bool,
}

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
struct Sender {
    outbox: Outbox,
    in_flight: InFlight,
    /// A transmission is named by its start, so each of a sender's starts at least a picosecond after the last.
    earliest_start: Time,
}

impl Uplink {
    /// Whether the router has room for a packet. If not, the next credit is awaited.
    fn has_credit(&mut self, payload: u32, network: &Network, cx: &mut Context) -> bool {
        let fits = self.port.has_credit(CHANNEL, network.transport.wire_bytes(payload), network, cx);
        if !fits {
            self.port.credits.await_credit(cx);
        }
        fits
    }

    fn transmit(&mut self, packet: &Packet, network: &Network, cx: &mut Context) -> Time {
        let bytes = network.transport.wire_bytes(packet.payload());
        let hop = Hop { bytes, output: self.id, hops: 0, class: 0, channel: CHANNEL };
        self.port.transmit(packet, hop, &mut self.counters, network, cx)
    }

    fn send_acks(&mut self, network: &Network, cx: &mut Context) {
        while !self.acks.is_empty()
            && self.has_credit(0, network, cx)
            && let Some(ack) = self.acks.pop_front()
        {
            self.acks.release_spare();
            self.transmit(&ack, network, cx);
        }
    }
}

impl MultiportNic {
    #[inline(never)]
    pub fn credits(&mut self, port: u16) -> Option<&mut Credits> {
        self.uplinks.get_mut(usize::from(port)).map(|uplink| &mut uplink.port.credits)
    }

    fn sender_of(&self, plane: usize) -> usize {
        plane.min(self.senders.len() - 1)
    }

    /// Offers a sender's data to each port that can take it.
    fn offer(&mut self, sender: usize, network: &Network, cx: &mut Context) {
        let (first, count) =
            if self.senders.len() > 1 { (sender, 1) } else { (self.next_plane, self.uplinks.len()) };
        for turn in first..first + count {
            if !self.send_data(turn % self.uplinks.len(), network, cx) {
                break;
            }
        }
    }

    /// Books a data packet on a plane if it can, and arranges to be called when it next can. Returns whether the
    /// sender may have more.
    fn send_data(&mut self, plane: usize, network: &Network, cx: &mut Context) -> bool {
        while !self.uplinks[plane].is_sending {
            let sender = self.sender_of(plane);
            let (uplink, sender) = (&mut self.uplinks[plane], &mut self.senders[sender]);
            let was_stalled = std::mem::take(&mut uplink.is_stalled);
            let retry = sender.in_flight.peek_retry();
            let Some(piece) = retry.or_else(|| sender.outbox.peek(self.id, network)) else { return false };
            // A port that is busy until the earliest start may book its packet before then.
            let turn = match uplink.port.free_at < sender.earliest_start {
                true => sender.earliest_start,
                false => uplink.data_gone_at,
            };
            if cx.now() < turn {
                uplink.is_sending = true;
                cx.schedule(turn - cx.now(), Event::Wake(uplink.id));
            } else if uplink.acks.is_empty() && uplink.has_credit(piece.payload, network, cx) {
                self.send_piece(plane, piece, retry.is_some(), network, cx);
            } else {
                uplink.counters.stalls = uplink.counters.stalls.saturating_add((!was_stalled).into());
                uplink.is_stalled = true;
                break;
            }
        }
        true
    }

    fn send_piece(&mut self, plane: usize, piece: Piece, retry: bool, network: &Network, cx: &mut Context) {
        let (sender, transport) = (self.sender_of(plane), &network.transport);
        let (uplink, sender) = (&mut self.uplinks[plane], &mut self.senders[sender]);
        let start = uplink.port.free_at.max(cx.now());
        sender.earliest_start = start + Time(1);
        let deadline = if retry {
            self.retransmitted = self.retransmitted.saturating_add(1);
            sender.in_flight.take_retry(start, transport)
        } else {
            if let Some(manifest) = sender.outbox.take(piece, &sender.in_flight, network) {
                let word = Event::Manifest(Announcement { source: self.id, manifest });
                send_word(self.id, piece.destination, word, network, cx);
            }
            transport.reliable.then(|| {
                sender.in_flight.push(start, piece);
                start + transport.rto(0)
            })
        };
        cx.observe(Observation::Sent { time: start, retry });
        let packet = Packet::new(self.id, piece.destination, start, piece.sequence, piece.payload);
        uplink.data_gone_at = uplink.transmit(&packet, network, cx);
        self.next_plane = (plane + 1) % self.uplinks.len();
        self.set_timer(deadline, cx);
    }

    fn set_timer(&mut self, deadline: Option<Time>, cx: &mut Context) {
        if let Some(deadline) = deadline.filter(|&deadline| deadline < self.timeout_at) {
            self.timeout_at = deadline;
            cx.schedule(deadline - cx.now(), Event::Timeout);
        }
    }

    /// Sends what an acknowledgement has made room for, and records how long a port stood idle for want of it.
    fn resume(&mut self, sender: usize, ack: &Packet, network: &Network, cx: &mut Context) {
        let plane = if self.senders.len() > 1 { sender } else { self.next_plane };
        let (was_stalled, gone_at) = (self.uplinks[plane].is_stalled, self.uplinks[plane].data_gone_at);
        self.offer(sender, network, cx);
        // One idle port is only its share of an idle NIC.
        let idle = Time(cx.now().saturating_sub(gone_at).0 / self.uplinks.len() as u64);
        let has_resumed = !was_stalled && idle > Time::ZERO && self.uplinks[plane].data_gone_at > gone_at;
        if has_resumed && gone_at > Time::ZERO && network.recording.window.contains(cx.now()) {
            let stall = WindowStall::new(ack, cx.now() - idle, cx.now());
            self.window_stalls.get_or_insert_default().add(stall);
            cx.observe(Observation::WindowStall(stall));
        }
    }
}

impl AnyNic for MultiportNic {
    fn new(id: EndpointId, network: &Network, cx: &Context) -> Self {
        let Network { placement, topology, .. } = network;
        let uplink = |plane: u8| {
            let (router, port, link) = placement.attachment(id, plane, &**topology);
            let peer = cx.link_to(placement.router_lp(router));
            Uplink {
                id: PortId(plane.into()),
                port: Port::new(network, Far::Router, peer, port, link),
                counters: PortCounters::default(),
                acks: VecDeque::new(),
                data_gone_at: Time::ZERO,
                is_sending: false,
                is_stalled: false,
            }
        };
        let senders = if network.routing.keeps_flows_together() { placement.planes } else { 1 };
        Self {
            id,
            uplinks: (0..placement.planes).map(|plane| uplink(plane as u8)).collect(),
            senders: (0..senders).map(|_| Sender::default()).collect(),
            // So that the endpoints' first packets do not all take one plane.
            next_plane: (id.0 % placement.planes) as usize,
            timeout_at: Time::MAX,
            next_sequence: 0,
            messages_sent: 0,
            retransmitted: 0,
            window_stalls: None,
            duplicates_next_ack: false,
        }
    }

    fn id(&self) -> EndpointId {
        self.id
    }

    fn bandwidth(&self, network: &Network) -> Bandwidth {
        Bandwidth(self.uplinks.iter().map(|uplink| network.links[uplink.port.link].bandwidth.0).sum())
    }

    fn next_sequence(&self) -> u32 {
        self.next_sequence
    }

    fn submit(&mut self, message: Submission, network: &Network, cx: &mut Context) -> Result<(), Impossible> {
        let message = message.numbered(&mut self.next_sequence, &network.transport)?;
        self.messages_sent += 1;
        let flow = u64::from(self.id.0) << 32 | u64::from(message.destination.0);
        let sender = (mix(mix(!network.seed) ^ flow) % self.senders.len() as u64) as usize;
        self.senders[sender].outbox.push(message, self.id, network);
        self.offer(sender, network, cx);
        Ok(())
    }

    fn acknowledge(&mut self, packet: &Packet, network: &Network, cx: &mut Context) {
        let uplink = &mut self.uplinks[{ packet.input }.index()];
        let copies = 1 + usize::from(std::mem::take(&mut self.duplicates_next_ack));
        uplink.acks.extend(std::iter::repeat_n(packet.acknowledgement(), copies));
        uplink.send_acks(network, cx);
    }

    fn duplicate_next_ack(&mut self) {
        self.duplicates_next_ack = true;
    }

    fn on_ack(
        &mut self,
        ack: &Packet,
        network: &Network,
        cx: &mut Context,
    ) -> Result<Option<u32>, Impossible> {
        let number = self.sender_of({ ack.input }.index());
        let sender = &mut self.senders[number];
        let Some(piece) = sender.in_flight.acknowledge(ack.transmission)? else { return Ok(None) };
        sender.outbox.open_window(piece, &network.transport);
        if sender.outbox.awaits_room() {
            self.resume(number, ack, network, cx);
        }
        Ok(Some(piece.sequence))
    }

    fn on_credit(
        &mut self,
        port: PortId,
        bytes: u32,
        network: &Network,
        cx: &mut Context,
    ) -> Result<(), Impossible> {
        let uplink = &mut self.uplinks[port.index()];
        let credits = &mut uplink.port.credits;
        credits.refund(CHANNEL.0, bytes, cx).map_err(|owed| excess_credit(owed, bytes, port, CHANNEL))?;
        credits.stop_awaiting();
        uplink.send_acks(network, cx);
        if uplink.is_stalled {
            self.send_data(port.index(), network, cx);
        }
        Ok(())
    }

    fn on_wake(&mut self, port: PortId, network: &Network, cx: &mut Context) {
        self.uplinks[port.index()].is_sending = false;
        self.send_data(port.index(), network, cx);
    }

    fn on_timeout(&mut self, network: &Network, cx: &mut Context) {
        let transport = &network.transport;
        if self.timeout_at == cx.now() {
            self.timeout_at = Time::MAX;
        }
        for Sender { outbox, in_flight, .. } in &mut self.senders {
            in_flight.expire(cx.now(), transport, |piece| outbox.open_window(piece, transport));
        }
        let deadlines = self.senders.iter().filter_map(|sender| sender.in_flight.next_deadline(transport));
        self.set_timer(deadlines.min(), cx);
        (0..self.senders.len()).for_each(|sender| self.offer(sender, network, cx));
    }

    fn unstarted(&self, network: &Network) -> impl Iterator<Item = Outgoing> {
        self.senders.iter().flat_map(|sender| sender.outbox.unstarted(network))
    }

    fn ports(&self) -> impl Iterator<Item = (&Port, &PortCounters)> {
        self.uplinks.iter().map(|uplink| (&uplink.port, &uplink.counters))
    }

    fn counts(&self) -> NicCounts<'_> {
        let (messages_sent, retransmitted) = (self.messages_sent, self.retransmitted);
        NicCounts { messages_sent, retransmitted, window_stalls: self.window_stalls.as_ref() }
    }
}
