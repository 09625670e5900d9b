//! An endpoint with an Ethernet NIC: what it receives, and the traffic patterns that use it.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use warpsim_model::{Impossible, Portable, Time, ensure, impossible, prefetch, touch};

use super::flow_table::FlowTable;
use super::host::HostView;
use super::incoming::{Incoming, Reception};
use super::pacer::{FlowKey, Pacer};
use super::sender::Sender;
use crate::endpoint::chassis::Chassis;
use crate::ethernet::frame::{Flag, Frame, Kind, Signal};
use crate::event::{Announcement, Event, Manifest};
use crate::ids::{EndpointId, EntryId};
use crate::report::{Delivery, Message, Observation};
use crate::state::AnyState;
use crate::traffic::start_entry;
use crate::{Context, Network};

#[derive(Debug, Serialize, Deserialize, Portable)]
pub struct Endpoint {
    pub sender: Sender,
    /// The flows that their senders have not closed.
    incoming: FlowTable<FlowKey, Incoming>,
    /// It exists once a flow has asked for a grant.
    pacer: Option<Box<Pacer>>,
    /// Its part in each of the traffic entries that it has one in, in their order.
    pub roles: Vec<(EntryId, AnyState)>,
    pub chassis: Option<Box<Chassis>>,
    pub messages_received: u64,
    /// Payload.
    pub bytes_received: u64,
    /// Of the messages received.
    pub total_latency: Time,
    pub worst_latency: Time,
}

impl Endpoint {
    pub fn start(id: EndpointId, network: &Network, cx: &mut Context) -> Self {
        let (mut sender, mut chassis) = (Sender::new(id, network, cx), Chassis::if_needed(network));
        let entries = (0..).map(EntryId).zip(&network.traffic);
        let roles = entries.filter_map(|(entry, pattern)| {
            start_entry(entry, (id, sender.bandwidth(network)), network, cx, |cx| {
                pattern.start(&mut HostView {
                    entry,
                    sender: &mut sender,
                    chassis: &mut chassis,
                    network,
                    cx,
                })
            })
        });
        Self {
            roles: roles.collect(),
            sender,
            chassis,
            incoming: FlowTable::default(),
            pacer: None,
            messages_received: 0,
            bytes_received: 0,
            total_latency: Time::ZERO,
            worst_latency: Time::ZERO,
        }
    }

    #[inline(never)]
    pub fn handle(&mut self, event: &Event, network: &Network, cx: &mut Context) -> Result<(), Impossible> {
        let sender = &mut self.sender;
        match *event {
            Event::Frame(ref frame) => self.on_frame(frame, network, cx)?,
            Event::Wake(_) => sender.on_wake(network, cx),
            Event::Manifest(Announcement { source, manifest }) => {
                self.incoming.entry((source, manifest.first), || Incoming::new(manifest, &network.transport));
            }
            Event::Traffic { entry, tag } => {
                let host = &mut HostView { entry, sender, chassis: &mut self.chassis, network, cx };
                network.traffic[entry.index()].on_timer(role(&mut self.roles, entry)?, tag, host)?;
            }
            Event::Signal(Signal::Pause { port, class }) => sender.on_pause(port, class, cx)?,
            Event::Signal(Signal::Resume { port, class }) => sender.on_resume(port, class, network, cx)?,
            Event::Signal(Signal::Timeout { flow }) => sender.on_timeout(flow, network, cx)?,
            Event::Signal(Signal::Pace { flow }) => sender.on_pace(flow, network, cx),
            Event::Signal(Signal::NextGrant) => {
                self.pacer.get_or_insert_default().has_timer = false;
                self.grant(network, cx);
            }
            Event::Signal(Signal::Close { source, flow, is_acknowledged }) => {
                self.close((source, flow), is_acknowledged, network, cx)?;
            }
            Event::Fault(_) => {}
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
            (Event::Handover, Some(chassis)) => self.sender.submit(chassis.on_handover(cx)?, network, cx),
            (Event::ScaleUpHead(head), Some(chassis)) => chassis.on_scale_up_head(head, network, cx),
            (Event::ScaleUpTail(Announcement { source, manifest }), _) => {
                self.bytes_received += manifest.size.0;
                cx.observe(Observation::ScaledUp { time: cx.now(), size: manifest.size });
                let message = Message::new(source, self.sender.id, manifest, cx.now());
                cx.observe(Observation::Closed { message, acknowledged: Time::MAX });
                self.on_message(source, manifest, network, cx)
            }
            _ => Err(event.unexpected_at("an Ethernet NIC")),
        }
    }

    #[inline]
    fn on_frame(&mut self, frame: &Frame, network: &Network, cx: &mut Context) -> Result<(), Impossible> {
        ensure!(frame.destination() == self.sender.id, "it has come to the wrong endpoint");
        if !frame.is_answer() {
            return self.receive(frame, network, cx);
        }
        let completed = self.sender.on_answer(frame, network, cx)?;
        if network.traffic_awaits_acks { self.on_acknowledged(completed, network, cx) } else { Ok(()) }
    }

    #[inline]
    fn receive(&mut self, frame: &Frame, network: &Network, cx: &mut Context) -> Result<(), Impossible> {
        let (design, source, sequence, now) =
            (&network.ethernet().nic, frame.source(), frame.sequence, cx.now());
        match frame.kind() {
            Kind::Trimmed => cx.observe(Observation::Trimmed(now)),
            Kind::Data if frame.has(Flag::Marked) => cx.observe(Observation::Marked(now)),
            _ => {}
        }
        let covers = |((from, first), flow): &(FlowKey, &mut Incoming)| {
            *from == source && sequence - first < flow.extent.packets
        };
        // The sender has closed any flow that is not here, and wants no answer.
        let Some((key, flow)) = self.incoming.at_or_before((source, sequence)).filter(covers) else {
            if frame.kind() == Kind::Data {
                cx.observe(Observation::Duplicate);
            }
            return Ok(());
        };
        let ((reception, answer), manifest) = (flow.receive(frame, design), flow.manifest);
        let completes = reception == Reception::New && flow.is_complete();
        if completes {
            flow.delivered = now;
        }
        if let Some(grants) = design.grants.as_ref().filter(|_| completes || !flow.is_complete()) {
            let pacer = self.pacer.get_or_insert_default();
            pacer.hear(key, frame);
            if completes {
                pacer.end(key, grants);
            }
        }
        if let Some(answer) = answer {
            self.sender.send_control(&answer, frame.input, network, cx);
        }
        self.grant(network, cx);
        match reception {
            Reception::New => {
                self.bytes_received += u64::from(frame.payload());
                cx.observe(Observation::Delivered(Delivery {
                    time: now,
                    latency: now - frame.sent(),
                    payload: frame.payload(),
                    hops: frame.hops.into(),
                    leg: frame.leg(),
                    measured: network.recording.window.contains(manifest.created),
                }));
            }
            Reception::Copy => cx.observe(Observation::Duplicate),
            Reception::OutOfOrder => cx.observe(Observation::Dropped(now)),
            Reception::Header => {}
        }
        if completes { self.on_message(source, manifest, network, cx) } else { Ok(()) }
    }

    /// Gives a grant if it is time for one, and arranges to be called when it is time for the next.
    #[inline(always)]
    fn grant(&mut self, network: &Network, cx: &mut Context) {
        let (Some(pacer), Some(grants)) = (&mut self.pacer, &network.ethernet().nic.grants) else { return };
        while !pacer.has_timer && !pacer.is_empty() {
            if pacer.free_at > cx.now() {
                pacer.has_timer = true;
                cx.schedule(pacer.free_at - cx.now(), Event::Signal(Signal::NextGrant));
            } else if let Some((grant, plane)) = pacer.grant(self.sender.id, cx.now(), grants) {
                self.sender.send_control(&grant, plane, network, cx);
            }
        }
    }

    fn on_message(
        &mut self,
        source: EndpointId,
        manifest: Manifest,
        network: &Network,
        cx: &mut Context,
    ) -> Result<(), Impossible> {
        let Manifest { entry, tag, created, .. } = manifest;
        self.messages_received += 1;
        self.total_latency = self.total_latency.saturating_add(cx.now() - created);
        self.worst_latency = self.worst_latency.max(cx.now() - created);
        cx.observe(Observation::Completed(Message::new(source, self.sender.id, manifest, cx.now())));
        let pattern = &network.traffic[entry.index()];
        if !pattern.reacts() {
            return Ok(());
        }
        let host = &mut HostView { entry, sender: &mut self.sender, chassis: &mut self.chassis, network, cx };
        pattern.on_message(role(&mut self.roles, entry)?, source, tag, host)
    }

    /// Patterns hear of all of a flow's packets at once, when the last is acknowledged.
    fn on_acknowledged(
        &mut self,
        packets: Range<u32>,
        network: &Network,
        cx: &mut Context,
    ) -> Result<(), Impossible> {
        for (entry, role) in &mut self.roles {
            let host = &mut HostView {
                entry: *entry,
                sender: &mut self.sender,
                chassis: &mut self.chassis,
                network,
                cx,
            };
            let pattern = &network.traffic[entry.index()];
            packets.clone().try_for_each(|sequence| pattern.on_acknowledged(role, sequence, host))?;
        }
        Ok(())
    }

    /// Forgets a flow that its sender has seen acknowledged, or has given up.
    fn close(
        &mut self,
        key: FlowKey,
        is_acknowledged: bool,
        network: &Network,
        cx: &mut Context,
    ) -> Result<(), Impossible> {
        let (source, me) = (key.0, self.sender.id);
        let flow = self.incoming.remove(key).ok_or_else(|| impossible!("the flow is not open"))?;
        let message = Message::new(source, me, flow.manifest, flow.delivered);
        if !flow.is_complete() {
            ensure!(
                !is_acknowledged,
                "the sender takes a message for acknowledged, of which some has not arrived"
            );
            cx.observe(Observation::Failed(message));
            if let (Some(pacer), Some(grants)) = (&mut self.pacer, &network.ethernet().nic.grants) {
                pacer.end(key, grants);
            }
        } else if is_acknowledged {
            let time = cx.now() - Sender::word_delay([source, me], network);
            cx.observe(Observation::Closed { message, acknowledged: time });
        } else {
            cx.observe(Observation::Closed { message, acknowledged: Time::MAX });
        }
        Ok(())
    }

    /// The messages that their senders have not closed.
    pub fn open_messages(&self) -> impl Iterator<Item = Message> {
        let flows = self.incoming.iter();
        flows.map(|((source, _), flow)| Message::new(source, self.sender.id, flow.manifest, flow.delivered))
    }

    /// Prefetches what an event will probably use.
    #[inline]
    pub fn anticipate(&self, event: &Event) {
        prefetch(&self.sender.ports);
        match event {
            Event::Frame(frame) if !frame.is_answer() => self.prefetch_incoming(),
            _ => self.sender.prefetch_flows(),
        }
    }

    /// Brings into the cache what a busy turn will need.
    #[inline]
    pub fn warm_up(&self) {
        touch(&self.sender.ports);
        self.sender.prefetch_flows();
        self.prefetch_incoming();
    }

    #[inline(always)]
    fn prefetch_incoming(&self) {
        self.incoming.first_few().for_each(Incoming::prefetch);
    }
}

fn role(roles: &mut [(EntryId, AnyState)], entry: EntryId) -> Result<&mut AnyState, Impossible> {
    let place = roles.binary_search_by_key(&entry, |&(entry, _)| entry);
    Ok(&mut roles[place.map_err(|_| impossible!("it has no part in {entry:?}"))?].1)
}
