//! An endpoint with an Ethernet NIC: what it receives, and the traffic patterns that use it.

use serde::{Deserialize, Serialize};
use warpsim_model::{Impossible, Portable, Time, ensure, prefetch, touch};

use super::design::NicDesign;
use super::incoming::{Incoming, Reception};
use super::pacer::Pacer;
use super::receiver::{Arrival, Closed, Receiver};
use super::sender::Sender;
use crate::Network;
use crate::endpoint::HostState;
use crate::ethernet::frame::{Flag, Frame, Handle, Kind, Signal};
use crate::ethernet::{Context, Event};
use crate::event::Announcement;
use crate::ids::EndpointId;
use crate::report::{Delivery, Message, Observation};

#[derive(Debug, Serialize, Deserialize, Portable)]
pub struct Endpoint {
    pub sender: Sender,
    receiver: Receiver,
    /// Once a flow has asked for a grant: one for all its links if flows spray, and otherwise one for each.
    pacers: Vec<Pacer>,
    pub host: HostState,
}

impl Endpoint {
    pub fn start(id: EndpointId, network: &Network, cx: &mut Context) -> Self {
        let mut sender = Sender::new(id, network, cx);
        let host = HostState::start(&mut sender, network, cx);
        Self { sender, receiver: Receiver::default(), pacers: Vec::new(), host }
    }

    #[inline(never)]
    pub fn handle(&mut self, event: &Event, network: &Network, cx: &mut Context) -> Result<(), Impossible> {
        let sender = &mut self.sender;
        match *event {
            Event::Arrival(ref frame) => self.on_frame(frame, network, cx)?,
            Event::Wake(_) => sender.on_wake(network, cx),
            Event::Manifest(Announcement { source, manifest }) => {
                self.receiver.expect([source, sender.id], manifest, network);
            }
            Event::Traffic { entry, tag } => self.host.on_timer((entry, tag), sender, network, cx)?,
            Event::Signal(Signal::Pause { port, class }) => sender.on_pause(port, class, cx)?,
            Event::Signal(Signal::Resume { port, class }) => sender.on_resume(port, class, network, cx)?,
            Event::Signal(Signal::Timeout(connection)) => sender.on_timeout(connection, network, cx)?,
            Event::Signal(Signal::Pace(connection)) => sender.on_pace(connection, network, cx),
            Event::Signal(Signal::Lost { destination, sequence, cause }) => {
                sender.on_loss(destination, sequence, cause, cx);
            }
            Event::Signal(Signal::NextGrant { pacer }) => {
                self.pacers[usize::from(pacer)].has_timer = false;
                self.grant(pacer, network, cx);
            }
            Event::Signal(Signal::AckDue(connection)) => self.on_ack_due(connection, network, cx),
            Event::Signal(Signal::Close { source, first, is_acknowledged }) => {
                let closed = self.receiver.close(source, first, is_acknowledged)?;
                self.on_close(source, closed, network, cx);
            }
            Event::Fault(_) => {}
            _ => self.host.handle_in_chassis(event, sender, network, cx)?,
        }
        Ok(())
    }

    #[inline]
    fn on_frame(&mut self, frame: &Frame, network: &Network, cx: &mut Context) -> Result<(), Impossible> {
        ensure!(frame.destination() == self.sender.id, "it has come to the wrong endpoint");
        if !frame.is_answer() {
            return self.receive(frame, network, cx);
        }
        // Patterns hear of all of a part's packets at once, when the last is acknowledged.
        for packets in self.sender.on_answer(frame, network, cx)? {
            self.host.on_acknowledged(packets, &mut self.sender, network, cx)?;
        }
        Ok(())
    }

    #[inline]
    fn receive(&mut self, frame: &Frame, network: &Network, cx: &mut Context) -> Result<(), Impossible> {
        let (design, source, now) = (&network.ethernet().nic, frame.source(), cx.now());
        match frame.kind() {
            Kind::Trimmed => cx.observe(Observation::Trimmed(now)),
            Kind::Data if frame.has(Flag::Marked) => cx.observe(Observation::Marked(now)),
            _ => {}
        }
        let Some(Arrival { handle, connection, reception, mut answer, manifest, completes }) =
            self.receiver.receive(frame, now, network)
        else {
            if frame.kind() == Kind::Data {
                cx.observe(Observation::Duplicate);
            }
            return Ok(());
        };
        if !connection.has_timer {
            set_ack_timer(handle, connection, design, cx);
        }
        let (place, pacers) =
            if design.is_sprayed() { (0, 1) } else { (frame.input.0, self.sender.ports.len()) };
        if let Some(grants) = &design.profile(connection.profile).grants
            && (completes || !connection.is_complete())
        {
            self.pacers.resize_with(pacers, Pacer::default);
            let pacer = &mut self.pacers[usize::from(place)];
            pacer.on_packet(connection.id, frame, grants);
            if frame.asks_only_for_grants() {
                answer = pacer.repeat_grants(connection.id, frame);
            }
            // A lasting connection may yet be given another message.
            if completes && connection.lane.is_none() {
                pacer.end(connection.id, grants);
            }
        }
        if let Some(answer) = answer {
            self.sender.send_control(&answer, frame.input, network, cx);
        }
        self.grant(place, network, cx);
        match reception {
            Reception::New => {
                self.host.bytes_received += u64::from(frame.payload());
                cx.observe(Observation::Delivered(Delivery {
                    time: now,
                    latency: now - frame.sent(),
                    payload: frame.payload(),
                    hops: frame.hops,
                    link: self.sender.ports[frame.input.index()].link,
                    leg: frame.leg(),
                    measured: network.recording.window.contains(manifest.created),
                }));
            }
            Reception::Copy => cx.observe(Observation::Duplicate),
            Reception::OutOfOrder => cx.observe(Observation::Dropped(now)),
            Reception::Header => {}
        }
        if completes {
            self.host.on_message((source, manifest), &mut self.sender, network, cx)?;
        }
        Ok(())
    }

    fn on_ack_due(&mut self, handle: Handle, network: &Network, cx: &mut Context) {
        let design = &network.ethernet().nic;
        let Some(connection) = self.receiver.connections.get(handle) else { return };
        if connection.next_ack_check(cx.now(), design) == Some(cx.now())
            && let Some((ack, plane)) = connection.release_ack(self.sender.id)
        {
            self.sender.send_control(&ack, plane, network, cx);
        }
        set_ack_timer(handle, connection, design, cx);
    }

    /// Gives a grant if it is time for one, and arranges to be called when it is time for the next.
    #[inline(always)]
    fn grant(&mut self, place: u16, network: &Network, cx: &mut Context) {
        let Some(pacer) = self.pacers.get_mut(usize::from(place)) else { return };
        let Some(grants) = network.ethernet().nic.grants(self.sender.ports[0].link) else { return };
        while !pacer.has_timer && !pacer.is_empty() {
            if pacer.free_at > cx.now() {
                pacer.has_timer = true;
                cx.schedule(pacer.free_at - cx.now(), Event::Signal(Signal::NextGrant { pacer: place }));
            } else if let Some((grant, plane)) = pacer.grant(self.sender.id, cx.now(), grants) {
                self.sender.send_control(&grant, plane, network, cx);
            }
        }
    }

    fn on_close(&mut self, source: EndpointId, closed: Closed, network: &Network, cx: &mut Context) {
        let me = self.sender.id;
        if let Some((manifest, delivered, is_acknowledged)) = closed.message {
            let message = Message::new(source, me, manifest, delivered);
            let acknowledged = match is_acknowledged {
                true => cx.now() - Sender::out_of_band_delay([source, me], network),
                false => Time::MAX,
            };
            cx.observe(match delivered {
                Time::MAX => Observation::Failed(message),
                _ => Observation::Closed { message, acknowledged },
            });
        }
        let grants = network.ethernet().nic.grants(self.sender.ports[0].link);
        let Some((connection, grants)) = closed.connection.zip(grants) else { return };
        for pacer in &mut self.pacers {
            pacer.end(connection, grants);
            if self.receiver.connections.is_empty() {
                pacer.on_last_close(cx.now());
            }
        }
    }

    /// The messages that their senders have not closed.
    pub fn open_messages(&self) -> impl Iterator<Item = Message> {
        self.receiver.open_messages(self.sender.id)
    }

    /// Prefetches what an event will probably use.
    #[inline]
    pub fn anticipate(&self, event: &Event) {
        prefetch(&self.sender.ports);
        match event {
            Event::Arrival(frame) if !frame.is_answer() => self.receiver.prefetch(),
            _ => self.sender.prefetch(),
        }
    }

    /// Brings into the cache what a busy turn will need.
    #[inline]
    pub fn warm_up(&self) {
        touch(&self.sender.ports);
        self.sender.prefetch();
        self.receiver.prefetch();
    }
}

/// For a connection that has no timer: sets one if it holds an acknowledgement.
#[inline(always)]
fn set_ack_timer(handle: Handle, connection: &mut Incoming, design: &NicDesign, cx: &mut Context) {
    let check = connection.next_ack_check(cx.now(), design);
    connection.has_timer = check.is_some();
    if let Some(time) = check {
        cx.schedule(time - cx.now(), Event::Signal(Signal::AckDue(handle)));
    }
}
