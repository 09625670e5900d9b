//! A NIC with a port into each plane, and send queues for each priority class.
//!
//! Where routing keeps a flow to one path, a hash pins the flow to a plane, and each port has send queues of its own.
//! Otherwise all ports share them, and take their packets in turn as they have credit. A retry may then go by another
//! plane. On each port the highest class goes first. Within a class, acknowledgements go first, then retries, then
//! new data. An acknowledgement has the class of the packet that it answers.

use serde::{Deserialize, Serialize};
use warpsim_model::{Bandwidth, Credits, Impossible, Portable, Time};
use warpsim_net_base::ids::{Channel, EndpointId, PortId};
use warpsim_net_base::priority::Priority;
use warpsim_net_design::Network;
use warpsim_net_design::wire::credit_signal::Signal;
use warpsim_net_design::wire::event::Event;
use warpsim_net_device::host::view::HostInterface;
use warpsim_net_device::outgoing::Outgoing;
use warpsim_net_device::submission::Submission;
use warpsim_net_device::timer::next_check;
use warpsim_net_figures::observation::Observation;
use warpsim_net_figures::stall::{SenderStalls, WindowStall};
use warpsim_net_topology::packet::Packet;

use super::any_nic::{AnyNic, NicCounts};
use super::send_queue::{Next, SendQueue};
use crate::model::Context;
use crate::model::CreditModel;
use crate::port::{Port, PortCounters};
use crate::ports::Ports;
use crate::uplinks::Uplinks;

#[derive(Debug, Serialize, Deserialize, Portable)]
pub struct MultiQueueNic {
    id: EndpointId,
    uplinks: Uplinks,
    /// By plane.
    schedulers: Vec<Scheduler>,
    /// By priority. All planes serve them.
    queues: Vec<SendQueue>,
    /// By queue. A transmission is named by its start, so each of a queue's starts at least a picosecond after the last.
    earliest_starts: Vec<Time>,
    /// The plane that is first to be offered the next packet.
    next_plane: usize,
    /// When the retransmission timer will next go off, or [`Time::MAX`].
    timeout_at: Time,
    next_sequence: u32,
    messages_sent: u64,
    window_stalls: Option<SenderStalls>,
    /// A planted bug.
    duplicates_next_ack: bool,
}

/// How far one port has got with its data.
#[derive(Clone, Debug, Default, Serialize, Deserialize, Portable)]
struct Scheduler {
    /// When the last data packet will have left.
    data_gone_at: Time,
    /// Whether a wake-up is on its way, and whether any class waits for a credit.
    is_sending: bool,
    is_stalled: bool,
}

/// What came of offering a port to one class.
enum Attempt {
    NothingToSend,
    NoCredit,
    BusyUntil(Time),
    Sent,
}

impl MultiQueueNic {
    pub fn ports_mut(&mut self) -> &mut Ports {
        &mut self.uplinks.ports
    }

    #[inline(never)]
    pub fn credits(&mut self, port: u16) -> Option<&mut Credits> {
        self.uplinks.ports.all.get_mut(usize::from(port)).map(|port| &mut port.credits)
    }

    /// Offers the data that is queued to each port that can take it.
    fn offer(&mut self, network: &Network, cx: &mut Context) {
        let (first, planes) = (self.next_plane, self.schedulers.len());
        for turn in first..first + planes {
            if !self.serve(turn % planes, network, cx) {
                break;
            }
        }
    }

    /// Books a packet on a plane if it can, and arranges to be called when it next can. Returns whether more may be
    /// waiting.
    fn serve(&mut self, plane: usize, network: &Network, cx: &mut Context) -> bool {
        while !self.schedulers[plane].is_sending {
            let (mut is_stalled, mut is_taken) = (false, false);
            for priority in network.priorities.highest_first() {
                match self.attempt(plane, priority, network, cx) {
                    Attempt::NothingToSend => continue,
                    Attempt::NoCredit => {
                        is_stalled = true;
                        continue;
                    }
                    Attempt::BusyUntil(turn) => {
                        self.schedulers[plane].is_sending = true;
                        cx.schedule(turn - cx.now(), Event::Wake(PortId(plane as u16)));
                    }
                    Attempt::Sent => {}
                }
                is_taken = true;
                break;
            }
            let was_stalled = std::mem::replace(&mut self.schedulers[plane].is_stalled, is_stalled);
            if is_stalled && !was_stalled {
                let stalls = &mut self.uplinks.ports.counters[plane].stalls;
                *stalls = stalls.saturating_add(1);
            }
            if !is_taken {
                return is_stalled;
            }
        }
        true
    }

    /// Sends a class's next packet into a plane, if it can. A booking can't be overtaken, so only the highest class
    /// books a link that is still busy.
    fn attempt(&mut self, plane: usize, priority: Priority, network: &Network, cx: &mut Context) -> Attempt {
        let (free_at, is_highest) =
            (self.uplinks.ports.all[plane].free_at, priority == network.priorities.highest());
        let has_acks = self.uplinks.has_acks(plane, priority, network);
        if has_acks && !is_highest {
            return match cx.now() < free_at {
                true => Attempt::BusyUntil(free_at),
                false if self.uplinks.send_ack(plane, priority, network, cx) => Attempt::Sent,
                false => Attempt::NoCredit,
            };
        }
        let place = priority.index();
        let Some(next) = self.queues[place].peek(self.id, network) else { return Attempt::NothingToSend };
        let turn = match free_at < self.earliest_starts[place] {
            true => self.earliest_starts[place],
            false if is_highest => self.schedulers[plane].data_gone_at,
            false => free_at,
        };
        if cx.now() < turn {
            return Attempt::BusyUntil(turn);
        }
        if has_acks || !self.uplinks.has_credit(plane, priority, next.piece.payload, network, cx) {
            return Attempt::NoCredit;
        }
        self.send_piece((plane, priority), next, network, cx);
        Attempt::Sent
    }

    fn send_piece(
        &mut self,
        (plane, priority): (usize, Priority),
        next: Next,
        network: &Network,
        cx: &mut Context,
    ) {
        let (place, start) = (priority.index(), self.uplinks.ports.all[plane].free_at.max(cx.now()));
        self.earliest_starts[place] = start + Time(1);
        let (packet, deadline) = self.queues[place].take(next, (self.id, start), network, cx);
        self.schedulers[plane].data_gone_at = self.uplinks.transmit(plane, priority, &packet, network, cx);
        self.next_plane = (plane + 1) % self.schedulers.len();
        self.set_timer(deadline, start, cx);
    }

    fn set_timer(&mut self, deadline: Option<Time>, last_sent: Time, cx: &mut Context) {
        let deadline = deadline.map(|deadline| next_check(deadline, last_sent, cx.now()));
        if let Some(deadline) = deadline.filter(|&deadline| deadline < self.timeout_at) {
            self.timeout_at = deadline;
            cx.schedule(deadline - cx.now(), Event::Signal(Signal::Timeout));
        }
    }

    /// Sends what an acknowledgement has made room for, and records how long a port stood idle for want of it.
    fn resume(&mut self, ack: &Packet, network: &Network, cx: &mut Context) {
        let plane = self.next_plane;
        let Scheduler { is_stalled: was_stalled, data_gone_at: gone_at, .. } = self.schedulers[plane];
        self.offer(network, cx);
        // One idle port is only its share of an idle NIC.
        let idle = Time(cx.now().saturating_sub(gone_at).0 / self.schedulers.len() as u64);
        let has_resumed = !was_stalled && idle > Time::ZERO && self.schedulers[plane].data_gone_at > gone_at;
        if has_resumed && gone_at > Time::ZERO && network.recording.window.contains(cx.now()) {
            let stall = WindowStall::new(ack, cx.now() - idle, cx.now());
            self.window_stalls.get_or_insert_default().add(stall);
            cx.observe(Observation::WindowStall(stall));
        }
    }
}

impl HostInterface<CreditModel> for MultiQueueNic {
    fn id(&self) -> EndpointId {
        self.id
    }

    fn bandwidth(&self, network: &Network) -> Bandwidth {
        Bandwidth(self.uplinks.ports.all.iter().map(|port| network.links[port.link].bandwidth.0).sum())
    }

    fn next_sequence(&self) -> u32 {
        self.next_sequence
    }

    fn submit(&mut self, message: Submission, network: &Network, cx: &mut Context) -> Result<(), Impossible> {
        let message = message.numbered(&mut self.next_sequence, &network.transport)?;
        self.messages_sent += 1;
        let place = network.priorities.of_entry(message.manifest.entry).index();
        self.queues[place].outbox.push(message, self.id, network);
        self.offer(network, cx);
        Ok(())
    }
}

impl AnyNic for MultiQueueNic {
    fn new(id: EndpointId, network: &Network, cx: &Context) -> Self {
        let placement = &network.placement;
        let planes = placement.planes as usize;
        let queues = network.priorities.count();
        Self {
            id,
            uplinks: Uplinks::new(id, network, cx),
            schedulers: vec![Scheduler::default(); planes],
            queues: (0..queues).map(|_| SendQueue::default()).collect(),
            earliest_starts: vec![Time::ZERO; queues],
            // So that the endpoints' first packets do not all take one plane.
            next_plane: placement.addresses.of([id])[0] as usize % planes,
            timeout_at: Time::MAX,
            next_sequence: 0,
            messages_sent: 0,
            window_stalls: None,
            duplicates_next_ack: false,
        }
    }

    fn acknowledge(&mut self, packet: &Packet, network: &Network, cx: &mut Context) {
        let (plane, priority) = ({ packet.input }.index(), network.priorities.of_channel(packet.channel));
        for _ in 0..1 + u8::from(std::mem::take(&mut self.duplicates_next_ack)) {
            self.uplinks.queue_ack(plane, priority, packet.acknowledgement(), network);
        }
        if priority == network.priorities.highest() {
            self.uplinks.send_highest_acks(plane, network, cx);
        } else {
            self.serve(plane, network, cx);
        }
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
        let place = network.priorities.of_channel(ack.channel).index();
        let settled = self.queues[place].on_ack(ack, cx.now(), network)?;
        if settled.is_some() && self.queues[place].outbox.awaits_room() {
            self.resume(ack, network, cx);
        }
        Ok(settled)
    }

    fn on_credit(
        &mut self,
        port: PortId,
        channel: Channel,
        bytes: u32,
        network: &Network,
        cx: &mut Context,
    ) -> Result<(), Impossible> {
        self.uplinks.refund((port, channel), bytes, network, cx)?;
        self.uplinks.send_highest_acks(port.index(), network, cx);
        if self.schedulers[port.index()].is_stalled {
            self.serve(port.index(), network, cx);
        }
        Ok(())
    }

    fn on_wake(&mut self, port: PortId, network: &Network, cx: &mut Context) {
        self.schedulers[port.index()].is_sending = false;
        self.serve(port.index(), network, cx);
    }

    fn on_timeout(&mut self, network: &Network, cx: &mut Context) {
        let transport = &network.transport;
        if self.timeout_at == cx.now() {
            self.timeout_at = Time::MAX;
        }
        self.queues.iter_mut().for_each(|queue| queue.expire(self.id, network, cx));
        let deadlines = self.queues.iter().filter_map(|queue| queue.in_flight.next_deadline(transport));
        let last_sent = self.schedulers.iter().map(|scheduler| scheduler.data_gone_at).max();
        self.set_timer(deadlines.min(), last_sent.unwrap_or_default(), cx);
        self.offer(network, cx);
    }

    fn on_loss(&mut self, destination: EndpointId, sequence: u32) {
        self.queues.iter_mut().for_each(|queue| queue.on_loss(destination, sequence));
    }

    fn unstarted(&self, network: &Network) -> impl Iterator<Item = Outgoing> {
        self.queues.iter().flat_map(|queue| queue.outbox.unstarted(network))
    }

    fn ports(&self) -> impl Iterator<Item = (&Port, &PortCounters)> {
        self.uplinks.ports.all.iter().zip(&self.uplinks.ports.counters)
    }

    fn counts(&self) -> NicCounts<'_> {
        let retries = self.queues.iter().map(|queue| queue.in_flight.retransmitted());
        let (messages_sent, retransmitted) = (self.messages_sent, retries.fold(0, u32::saturating_add));
        NicCounts { messages_sent, retransmitted, window_stalls: self.window_stalls.as_ref() }
    }
}
