//! An endpoint: a NIC, and the traffic patterns that use it.

mod any_nic;
mod backlog;
mod in_flight;
mod inbox;
mod multi_queue;
mod nic;
mod outbox;
mod send_queue;
mod unanswered;
mod windows;

use std::hint::select_unpredictable;
use std::mem::offset_of;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use warpsim_model::{Impossible, Keyed, Portable, Time, ensure, prefetch, prefetch_at};
use warpsim_net_base::ids::{EndpointId, EntryId};
use warpsim_net_design::Network;
use warpsim_net_design::wire::credit_signal::Signal;
use warpsim_net_design::wire::event::{Announcement, Event, Fault, Manifest};
use warpsim_net_device::host::HostState;
use warpsim_net_figures::observation::{Delivery, Message, Observation, check_hops};
use warpsim_net_topology::packet::Packet;
use warpsim_net_workload::traffic::Tally;

pub use self::any_nic::{AnyNic, NicCounts};
use self::inbox::{Closed, Inbox, PacketId, Progress};
pub use self::multi_queue::MultiQueueNic;
use self::nic::Nic;
use self::send_queue::SendQueue;
use crate::model::Context;

/// Its port comes first, beside what the engine keeps for it, since a credit touches nothing else.
#[derive(Debug, Serialize, Deserialize, Portable)]
#[repr(C)]
pub struct Endpoint<N = Nic> {
    pub nic: N,
    pub host: HostState,
    inbox: Inbox,
}

impl Endpoint {
    /// Prefetches the parts of the endpoint at this address that an event will probably use.
    #[inline(always)]
    pub fn fetch_for(endpoint: *const Self, event: &Event) {
        const FLAGS: Range<usize> = offset_of!(Nic, id)..offset_of!(Nic, next_sequence);
        const WINDOWS: Range<usize> = offset_of!(Nic, queue.in_flight) - 24..offset_of!(Nic, counters);
        const HOST: usize = offset_of!(Endpoint, host);
        const INBOX: Range<usize> = offset_of!(Endpoint, inbox)..size_of::<Endpoint>();
        let fetch = |bytes: Range<usize>| {
            let lines = bytes.start / 64..bytes.end.div_ceil(64);
            lines.for_each(|line| prefetch_at(endpoint.wrapping_byte_add(64 * line)));
        };
        match event {
            Event::Arrival(packet) if packet.is_ack() => _ = (fetch(FLAGS), fetch(WINDOWS)),
            Event::Arrival(_) => _ = (fetch(0..FLAGS.end), fetch(HOST..INBOX.end)),
            Event::Manifest(_) => fetch(INBOX),
            _ => fetch(0..HOST),
        }
    }

    /// Prefetches the lists that an event will probably use.
    #[inline(always)]
    pub fn anticipate(&self, event: &Event, network: &Network) {
        let SendQueue { outbox, in_flight } = &self.nic.queue;
        match *event {
            Event::Arrival(ref ack) if ack.is_ack() => {
                outbox.prefetch_windows();
                in_flight.prefetch_attempt(ack.sequence);
            }
            Event::Arrival(ref packet) => {
                self.inbox.prefetch(packet.source);
                if network.traffic_often_reacts {
                    prefetch(&self.host.roles);
                }
            }
            Event::Manifest(Announcement { source, .. }) => self.inbox.prefetch(source),
            _ => {
                outbox.prefetch_windows();
                in_flight.prefetch_newest();
                outbox.prefetch(matches!(event, Event::Traffic { .. }));
                let counters = std::ptr::from_ref(&*self.nic.counters);
                prefetch_at(select_unpredictable(
                    self.nic.has_stalled,
                    counters,
                    std::ptr::from_ref(self).cast(),
                ));
                if matches!(event, Event::Traffic { .. }) {
                    prefetch(&self.host.roles);
                }
            }
        }
    }

    /// The same for many events.
    #[inline]
    pub fn warm_up(&self) {
        self.nic.queue.in_flight.prefetch_newest();
    }
}

impl<N: AnyNic> Endpoint<N> {
    pub fn start(id: EndpointId, network: &Network, cx: &mut Context) -> Self {
        let mut nic = N::new(id, network, cx);
        Self { host: HostState::start(&mut nic, network, cx), nic, inbox: Inbox::default() }
    }

    /// Each of the commonest events has a function of its own, which saves only the registers that it needs.
    #[inline(always)]
    pub fn handle(&mut self, event: &Event, network: &Network, cx: &mut Context) -> Result<(), Impossible> {
        match *event {
            Event::Arrival(ref ack) if ack.is_ack() => self.on_ack(ack, network, cx),
            Event::Arrival(ref packet) => self.on_data(packet, network, cx),
            Event::Wake(port) => {
                self.nic.on_wake(port, network, cx);
                Ok(())
            }
            _ => self.handle_other(event, network, cx),
        }
    }

    #[inline(never)]
    fn handle_other(&mut self, event: &Event, network: &Network, cx: &mut Context) -> Result<(), Impossible> {
        match *event {
            Event::Signal(Signal::Credit { port, channel, bytes }) => {
                self.nic.on_credit(port, channel, bytes, network, cx)?
            }
            Event::Manifest(Announcement { source, manifest }) => {
                self.inbox.expect(source, manifest, &network.transport)
            }
            Event::Traffic { entry, tag } => self.host.on_timer((entry, tag), &mut self.nic, network, cx)?,
            Event::Signal(Signal::Loss { source, sequence }) => {
                if let Some(closed) = self.inbox.lose(PacketId { source, sequence }, &network.transport) {
                    self.on_message(source, closed, network, cx)?;
                }
            }
            Event::Signal(Signal::Abandonment { source, sequence }) => {
                if let Some(closed) = self.inbox.cut_short(PacketId { source, sequence }) {
                    self.on_message(source, closed, network, cx)?;
                }
            }
            Event::Signal(Signal::OwnLoss { destination, sequence }) => {
                self.nic.on_loss(destination, sequence)
            }
            Event::Signal(Signal::Timeout) => self.nic.on_timeout(network, cx),
            Event::Fault(Fault::DuplicateAck) => self.nic.duplicate_next_ack(),
            _ => self.host.handle_in_chassis(event, &mut self.nic, network, cx)?,
        }
        Ok(())
    }

    #[inline(never)]
    fn on_ack(&mut self, ack: &Packet, network: &Network, cx: &mut Context) -> Result<(), Impossible> {
        match self.nic.on_ack(ack, network, cx)? {
            Some(sequence) if network.traffic_awaits_acks => {
                self.host.on_acknowledged(sequence..sequence + 1, &mut self.nic, network, cx)
            }
            _ => Ok(()),
        }
    }

    #[inline(never)]
    fn on_data(&mut self, packet: &Packet, network: &Network, cx: &mut Context) -> Result<(), Impossible> {
        let id = PacketId { source: packet.source, sequence: packet.sequence };
        let progress = self.inbox.accept(id);
        if network.traffic_often_reacts
            && let Some(Progress { seems_over: true, entry, .. }) = progress
        {
            self.host.prefetch_role(entry);
        }
        if network.transport.reliable {
            self.nic.acknowledge(packet, network, cx);
        }
        let Some(progress) = progress else {
            ensure!(network.transport.reliable, "a packet came twice, though nothing is retransmitted");
            cx.observe(Observation::Duplicate);
            return Ok(());
        };
        if progress.is_early {
            cx.observe(Observation::Reordered);
        }
        check_hops(packet.hops)?;
        self.host.bytes_received += u64::from(packet.payload());
        let port = self.nic.ports().nth({ packet.input }.index());
        cx.observe(Observation::Delivered(Delivery {
            time: cx.now(),
            latency: cx.now() - packet.transmission,
            payload: packet.payload(),
            hops: packet.hops,
            link: port.expect("a packet comes to a port").0.link,
            leg: packet.leg,
            measured: network.recording.window.contains(progress.created),
        }));
        if progress.seems_over { self.on_last_packet(id, network, cx) } else { Ok(()) }
    }

    #[inline(never)]
    fn on_last_packet(
        &mut self,
        packet: PacketId,
        network: &Network,
        cx: &mut Context,
    ) -> Result<(), Impossible> {
        let Some(closed) = self.inbox.close_if_over(packet) else { return Ok(()) };
        self.on_message(packet.source, closed, network, cx)
    }

    #[inline(always)]
    fn on_message(
        &mut self,
        source: EndpointId,
        Closed { manifest, failed }: Closed,
        network: &Network,
        cx: &mut Context,
    ) -> Result<(), Impossible> {
        if failed {
            let message = Message::new(source, self.nic.id(), manifest, Time::MAX);
            cx.observe(Observation::Failed(message));
            return Ok(());
        }
        self.host.on_message((source, manifest), &mut self.nic, network, cx)
    }

    /// The messages that it knows to be incomplete. Each is known to just one endpoint.
    pub fn failed(&self, network: &Network) -> impl Iterator<Item = Message> {
        self.incomplete(network).map(|(from, to, manifest)| Message::new(from, to, manifest, Time::MAX))
    }

    /// Tells the patterns how far they got here.
    pub fn finish_traffic(&self, network: &Network, tallies: &mut Keyed<EntryId, Tally>) {
        self.host.finish_traffic(network, tallies);
        for (.., Manifest { entry, tag, .. }) in self.incomplete(network) {
            network.traffic[entry.index()].note_failed(tag, tallies.at(entry));
        }
    }

    fn incomplete(&self, network: &Network) -> impl Iterator<Item = (EndpointId, EndpointId, Manifest)> {
        let me = self.nic.id();
        let unsent =
            self.nic.unstarted(network).map(move |message| (me, message.destination, message.manifest));
        let partial = self.inbox.unfinished().map(move |(source, manifest)| (source, me, manifest));
        unsent.chain(partial)
    }
}
