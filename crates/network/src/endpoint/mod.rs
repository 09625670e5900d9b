//! An endpoint: a NIC, and the traffic patterns that use it.

mod any_nic;
mod backlog;
pub mod chassis;
mod host;
mod in_flight;
mod inbox;
mod multi_queue;
mod nic;
mod outbox;
mod outgoing;
pub mod submission;
pub mod transport;
mod unanswered;
mod uplinks;
mod windows;

use std::hint::select_unpredictable;

use serde::{Deserialize, Serialize};
use warpsim_model::{Impossible, Keyed, Portable, Time, ensure, impossible, prefetch};

pub use self::any_nic::AnyNic;
use self::chassis::Chassis;
use self::host::HostView;
use self::inbox::{Closed, Inbox};
pub use self::multi_queue::MultiQueueNic;
use self::nic::Nic;
use crate::event::{Announcement, Event, Fault, Manifest};
use crate::ids::{EndpointId, EntryId};
use crate::packet::Packet;
use crate::report::{Delivery, Message, Observation};
use crate::state::AnyState;
use crate::traffic::{Tally, start_entry};
use crate::{Context, Network};

/// Its port comes first, beside what the engine keeps for it, since a credit touches nothing else.
#[derive(Debug, Serialize, Deserialize, Portable)]
#[repr(C)]
pub struct Endpoint<N = Nic> {
    pub nic: N,
    inbox: Inbox,
    /// Its part in each of the traffic entries that it has one in, in their order.
    pub roles: Box<[(EntryId, AnyState)]>,
    pub chassis: Option<Box<Chassis>>,
    pub messages_received: u64,
    /// Payload.
    pub bytes_received: u64,
    /// Of the messages received.
    pub total_latency: Time,
    pub worst_latency: Time,
}

impl<N: AnyNic> Endpoint<N> {
    pub fn start(id: EndpointId, network: &Network, cx: &mut Context) -> Self {
        let (mut nic, mut chassis) = (N::new(id, network, cx), Chassis::if_needed(network));
        let entries = (0..).map(EntryId).zip(&network.traffic);
        let roles = entries.filter_map(|(entry, pattern)| {
            start_entry(entry, (id, nic.bandwidth(network)), network, cx, |cx| {
                pattern.start(&mut HostView { entry, nic: &mut nic, chassis: &mut chassis, network, cx })
            })
        });
        let roles = roles.collect();
        Self {
            nic,
            inbox: Inbox::default(),
            roles,
            chassis,
            messages_received: 0,
            bytes_received: 0,
            total_latency: Time::ZERO,
            worst_latency: Time::ZERO,
        }
    }

    #[inline(never)]
    pub fn handle(&mut self, event: &Event, network: &Network, cx: &mut Context) -> Result<(), Impossible> {
        match *event {
            Event::Arrival(ack) if ack.is_ack() => {
                if let Some(sequence) = self.nic.on_ack(&ack, network, cx)?
                    && network.traffic_awaits_acks
                {
                    self.on_acknowledged(sequence, network, cx)?;
                }
            }
            Event::Arrival(packet) => self.on_data(&packet, network, cx)?,
            Event::Credit { port, channel, bytes } => {
                self.nic.on_credit(port, channel, bytes, network, cx)?
            }
            Event::Wake(port) => self.nic.on_wake(port, network, cx),
            Event::Manifest(Announcement { source, manifest }) => {
                self.inbox.expect(source, manifest, &network.transport)
            }
            Event::Traffic { entry, tag } => {
                let role = role(&mut self.roles, entry)?;
                let host =
                    &mut HostView { entry, nic: &mut self.nic, chassis: &mut self.chassis, network, cx };
                network.traffic[entry.index()].on_timer(role, tag, host)?;
            }
            Event::Loss { source, sequence } => {
                if let Some(closed) = self.inbox.lose(source, sequence, &network.transport) {
                    self.on_message(source, closed, network, cx)?;
                }
            }
            Event::Timeout => self.nic.on_timeout(network, cx),
            Event::Fault(Fault::DuplicateAck) => self.nic.duplicate_next_ack(),
            _ => self.handle_in_chassis(event, network, cx)?,
        }
        Ok(())
    }

    #[inline(never)]
    fn handle_in_chassis(
        &mut self,
        event: &Event,
        network: &Network,
        cx: &mut Context,
    ) -> Result<(), Impossible> {
        match (*event, &mut self.chassis) {
            (Event::Handover, Some(chassis)) => self.nic.submit(chassis.on_handover(cx)?, network, cx),
            (Event::ScaleUpHead(head), Some(chassis)) => chassis.on_scale_up_head(head, network, cx),
            (Event::ScaleUpTail(Announcement { source, manifest }), _) => {
                self.bytes_received += manifest.size.0;
                cx.observe(Observation::ScaledUp { time: cx.now(), size: manifest.size });
                self.on_message(source, Closed { manifest, failed: false }, network, cx)
            }
            _ => Err(event.unexpected_at("an endpoint")),
        }
    }

    #[inline]
    fn on_data(&mut self, packet: &Packet, network: &Network, cx: &mut Context) -> Result<(), Impossible> {
        if network.transport.reliable {
            self.nic.acknowledge(packet, network, cx);
        }
        let Some(progress) = self.inbox.accept(packet) else {
            ensure!(network.transport.reliable, "a packet came twice, though nothing is retransmitted");
            cx.observe(Observation::Duplicate);
            return Ok(());
        };
        self.bytes_received += u64::from(packet.payload());
        cx.observe(Observation::Delivered(Delivery {
            time: cx.now(),
            latency: cx.now() - packet.transmission,
            payload: packet.payload(),
            hops: packet.hops,
            leg: packet.leg,
            measured: network.recording.window.contains(progress.created),
        }));
        progress.closed.map_or(Ok(()), |closed| self.on_message(packet.source, closed, network, cx))
    }

    fn on_message(
        &mut self,
        source: EndpointId,
        Closed { manifest, failed }: Closed,
        network: &Network,
        cx: &mut Context,
    ) -> Result<(), Impossible> {
        let Manifest { entry, tag, created, .. } = manifest;
        if failed {
            let message = Message::new(source, self.nic.id(), manifest, Time::MAX);
            cx.observe(Observation::Failed(message));
            return Ok(());
        }
        self.messages_received += 1;
        self.total_latency = self.total_latency.saturating_add(cx.now() - created);
        self.worst_latency = self.worst_latency.max(cx.now() - created);
        cx.observe(Observation::Completed(Message::new(source, self.nic.id(), manifest, cx.now())));
        let pattern = &network.traffic[entry.index()];
        if !pattern.reacts() {
            return Ok(());
        }
        let role = role(&mut self.roles, entry)?;
        pattern.on_message(
            role,
            source,
            tag,
            &mut HostView { entry, nic: &mut self.nic, chassis: &mut self.chassis, network, cx },
        )
    }

    #[cold]
    fn on_acknowledged(
        &mut self,
        sequence: u32,
        network: &Network,
        cx: &mut Context,
    ) -> Result<(), Impossible> {
        self.roles.iter_mut().try_for_each(|(entry, role)| {
            let host =
                &mut HostView { entry: *entry, nic: &mut self.nic, chassis: &mut self.chassis, network, cx };
            network.traffic[entry.index()].on_acknowledged(role, sequence, host)
        })
    }

    /// Prefetches the lists that its next few events will probably use. To choose among them would cost a branch
    /// that is often guessed wrong.
    #[inline(always)]
    pub fn anticipate(&self, event: &Event) {
        self.nic.prefetch();
        prefetch(select_unpredictable(matches!(event, Event::Traffic { .. }), &*self.roles, &[]));
    }

    /// The messages that it knows to be incomplete. Each is known to just one endpoint.
    pub fn failed(&self, network: &Network) -> impl Iterator<Item = Message> {
        self.incomplete(network).map(|(from, to, manifest)| Message::new(from, to, manifest, Time::MAX))
    }

    /// Whether any of its patterns waits for a message.
    pub fn is_waiting(&self, network: &Network) -> bool {
        self.roles.iter().any(|(entry, role)| network.traffic[entry.index()].is_waiting(role))
    }

    /// Tells the patterns how far they got here.
    pub fn finish_traffic(&self, network: &Network, tallies: &mut Keyed<EntryId, Tally>) {
        for (entry, role) in &self.roles {
            network.traffic[entry.index()].finish(role, tallies.at(*entry));
        }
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

fn role(roles: &mut [(EntryId, AnyState)], entry: EntryId) -> Result<&mut AnyState, Impossible> {
    let place = roles.binary_search_by_key(&entry, |&(entry, _)| entry);
    Ok(&mut roles[place.map_err(|_| impossible!("it has no part in {entry:?}"))?].1)
}
