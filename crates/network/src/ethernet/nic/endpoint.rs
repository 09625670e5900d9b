//! An endpoint with an Ethernet NIC: what it receives, and the traffic patterns that use it.

use serde::{Deserialize, Serialize};
use warpsim_model::{Impossible, Model, Portable, Time, ensure, prefetch_one};

use super::counter::{Counter, OneByOne};
use super::design::NicDesign;
use super::incoming::{Incoming, Reception};
use super::link_layer::{Context, Ethernet, LinkLayer};
use super::pacer::{ConnectionId, Pacer};
use super::receiver::{Closed, Receiver};
use super::sender::Sender;
use crate::Network;
use crate::endpoint::{HostState, out_of_band};
use crate::ethernet::frame::{Flag, Frame, Handle, Kind, Signal};
use crate::event::{Announcement, Event};
use crate::ids::EndpointId;
use crate::report::{Delivery, Message, Observation};

#[derive(Debug, Serialize, Deserialize, Portable)]
#[serde(bound = "")]
pub struct Endpoint<L: LinkLayer = Ethernet> {
    pub sender: Sender<L>,
    receiver: Receiver,
    /// Once a flow has asked for a grant: one for all its links if flows spray, and otherwise one for each.
    pacers: Vec<Pacer>,
    pub host: HostState,
}

impl Endpoint {
    #[inline(always)]
    pub fn handle(
        &mut self,
        event: &Event<Frame>,
        network: &Network,
        cx: &mut Context<Ethernet>,
    ) -> Result<(), Impossible> {
        match event {
            Event::Arrival(frame) => self.on_frame(frame, &mut OneByOne, network, cx),
            Event::Wake(_) => {
                self.sender.on_wake(&mut OneByOne, network, cx);
                Ok(())
            }
            Event::Signal(signal) => self.on_signal(signal, network, cx),
            _ => self.on_other_event(event, network, cx),
        }
    }
}

impl<L: LinkLayer> Endpoint<L> {
    pub fn start(id: EndpointId, link: L, network: &Network, cx: &mut Context<L>) -> Self {
        let mut sender = Sender::new(id, link, network, cx);
        let host = HostState::start(&mut sender, network, cx);
        Self { sender, receiver: Receiver::default(), pacers: Vec::new(), host }
    }

    #[inline(always)]
    pub fn on_frame(
        &mut self,
        frame: &Frame,
        counter: &mut impl Counter,
        network: &Network,
        cx: &mut Context<L>,
    ) -> Result<(), Impossible> {
        ensure!(frame.destination() == self.sender.id, "it has come to the wrong endpoint");
        match frame.kind() {
            Kind::Data => self.on_data(frame, counter, network, cx),
            Kind::Ack => self.on_ack(frame, network, cx),
            _ => self.on_other_frame(frame, network, cx),
        }
    }

    #[inline(always)]
    fn on_data(
        &mut self,
        frame: &Frame,
        counter: &mut impl Counter,
        network: &Network,
        cx: &mut Context<L>,
    ) -> Result<(), Impossible> {
        self.receive((frame, Kind::Data), counter, network, cx)
    }

    #[inline(never)]
    fn on_ack(&mut self, frame: &Frame, network: &Network, cx: &mut Context<L>) -> Result<(), Impossible> {
        self.on_answer((frame, Kind::Ack), network, cx)
    }

    #[inline(never)]
    fn on_other_frame(
        &mut self,
        frame: &Frame,
        network: &Network,
        cx: &mut Context<L>,
    ) -> Result<(), Impossible> {
        match frame.is_answer() {
            true => self.on_answer((frame, frame.kind()), network, cx),
            false => self.receive((frame, frame.kind()), &mut OneByOne, network, cx),
        }
    }

    /// Takes any event but a packet, a wake-up or a signal.
    #[inline(never)]
    pub fn on_other_event(
        &mut self,
        event: &<L::Model as Model>::Event,
        network: &Network,
        cx: &mut Context<L>,
    ) -> Result<(), Impossible> {
        let sender = &mut self.sender;
        match *event {
            Event::Manifest(Announcement { source, manifest }) => {
                self.receiver.expect([source, sender.id], manifest, network);
            }
            Event::Traffic { entry, tag } => self.host.on_timer((entry, tag), sender, network, cx)?,
            Event::Fault(_) => {}
            _ => self.host.handle_in_chassis(event, sender, network, cx)?,
        }
        Ok(())
    }

    #[inline(never)]
    pub fn on_signal(
        &mut self,
        signal: &Signal,
        network: &Network,
        cx: &mut Context<L>,
    ) -> Result<(), Impossible> {
        let sender = &mut self.sender;
        match *signal {
            Signal::Pause { port, class } => sender.on_pause(port, class, cx)?,
            Signal::Resume { port, class } => sender.on_resume(port, class, network, cx)?,
            Signal::Timeout(connection) => sender.on_timeout(connection, network, cx)?,
            Signal::Pace(connection) => sender.on_pace(connection, network, cx),
            Signal::Lost { destination, sequence, cause } => {
                sender.on_loss(destination, sequence, cause, cx);
            }
            Signal::NextGrant { pacer } => {
                self.pacers[usize::from(pacer)].has_timer = false;
                self.grant(pacer, network, cx);
            }
            Signal::AckDue(connection) => self.on_ack_due(connection, network, cx),
            Signal::Close { source, first, is_acknowledged } => {
                let closed = self.receiver.close(source, first, is_acknowledged)?;
                self.on_close(source, closed, network, cx);
            }
            Signal::EndOfGrants { source, first } => self.end_grants((source, first), cx.now(), network),
            Signal::Telemetry(record) => sender.on_telemetry(record, network),
            Signal::Sweep => return Err(L::event(*signal).unexpected_at("an endpoint")),
        }
        Ok(())
    }

    /// The frame's kind is given apart, so that the code for each common one is compiled by itself.
    #[inline(always)]
    fn on_answer(
        &mut self,
        answer: (&Frame, Kind),
        network: &Network,
        cx: &mut Context<L>,
    ) -> Result<(), Impossible> {
        match self.sender.on_answer(answer, network, cx)? {
            Some(connection) => self.act_on_answer(connection, answer.0, network, cx),
            None => Ok(()),
        }
    }

    #[inline(never)]
    fn act_on_answer(
        &mut self,
        connection: Handle,
        answer: &Frame,
        network: &Network,
        cx: &mut Context<L>,
    ) -> Result<(), Impossible> {
        // Patterns hear of all of a part's packets at once, when the last is acknowledged.
        for packets in self.sender.act_on_answer(connection, answer, network, cx) {
            self.host.on_acknowledged(packets, &mut self.sender, network, cx)?;
        }
        Ok(())
    }

    #[inline(always)]
    fn receive(
        &mut self,
        (frame, kind): (&Frame, Kind),
        counter: &mut impl Counter,
        network: &Network,
        cx: &mut Context<L>,
    ) -> Result<(), Impossible> {
        let (design, now) = (network.nic(), cx.now());
        match kind {
            Kind::Trimmed => cx.observe(Observation::Trimmed(now)),
            Kind::Data if frame.has(Flag::Marked) => cx.observe(Observation::Marked(now)),
            _ => {}
        }
        let Some((span, connection)) = self.receiver.look_up(frame) else {
            if kind == Kind::Data {
                cx.observe(Observation::Duplicate);
            }
            return Ok(());
        };
        let packet = span.packet_number(frame.sequence);
        let (reception, answer) = connection.receive((frame, kind), packet, now, network);
        if packet > connection.received.cumulative
            && matches!(reception, Reception::New | Reception::OutOfOrder)
        {
            cx.observe(Observation::Reordered);
        }
        match reception {
            Reception::New => {
                self.host.bytes_received += u64::from(frame.payload());
                let delivery = Delivery {
                    time: now,
                    latency: now - frame.sent(),
                    payload: frame.payload(),
                    hops: frame.hops(),
                    link: self.sender.ports[frame.input.index()].link,
                    leg: frame.leg(),
                    measured: span.is_measured && network.recording.window.from() <= now,
                };
                counter.count_delivered(delivery, network, cx);
            }
            Reception::Copy => cx.observe(Observation::Duplicate),
            Reception::OutOfOrder => cx.observe(Observation::Dropped(now)),
            Reception::Header => {}
        }
        if !connection.has_timer && answer != Some(Kind::Ack) {
            set_ack_timer::<L>(span.connection, connection, design, cx);
        }
        let completes_part = reception == Reception::New
            && connection.received.contains_all(span.start..span.start + span.packets);
        if completes_part || design.needs.grants.is_some() {
            let handle = span.connection;
            return self.finish_reception((handle, frame, packet), answer, completes_part, network, cx);
        }
        if let Some(kind) = answer {
            send_answer((frame, packet), kind, connection, &mut self.sender, network, cx);
        }
        Ok(())
    }

    /// Answers a `packet` that completes its part or that may ask for grants, and hands over its message if that is whole.
    #[inline(never)]
    fn finish_reception(
        &mut self,
        (handle, frame, packet): (Handle, &Frame, u32),
        answer: Option<Kind>,
        completes_part: bool,
        network: &Network,
        cx: &mut Context<L>,
    ) -> Result<(), Impossible> {
        let design = network.nic();
        let message = completes_part.then(|| self.receiver.complete(frame, cx.now())).flatten();
        let connection = self.receiver.connections.get(handle).expect("it has just taken a packet");
        connection.follow_waypoints(frame, network);
        let mut answer = answer.map(|kind| connection.answer(frame, packet, kind, design));
        let (place, pacers) =
            if design.is_sprayed() { (0, 1) } else { (frame.input.0, self.sender.ports.len()) };
        if let Some(grants) = &design.profile(connection.profile).grants
            && (message.is_some() || !connection.is_complete())
        {
            self.pacers.resize_with(pacers, Pacer::default);
            let pacer = &mut self.pacers[usize::from(place)];
            pacer.on_packet(connection.id, frame, grants);
            if network.marking.is_some() && frame.kind() == Kind::Data && frame.has(Flag::Marked) {
                pacer.on_mark(frame, cx.now(), grants);
            }
            if frame.asks_only_for_grants() {
                answer = pacer.repeat_grants(connection.id, frame);
            }
            // A lasting connection may yet be given another message.
            if message.is_some() && connection.lane.is_none() {
                pacer.end(connection.id, grants);
            }
        }
        if let Some(answer) = answer {
            self.sender.send_control(&answer, frame.input, network, cx);
        }
        self.grant(place, network, cx);
        message.map_or(Ok(()), |it| self.host.on_message((frame.source(), it), &mut self.sender, network, cx))
    }

    fn on_ack_due(&mut self, handle: Handle, network: &Network, cx: &mut Context<L>) {
        let design = network.nic();
        let Some(connection) = self.receiver.connections.get(handle) else { return };
        if connection.next_ack_check(cx.now(), design) == Some(cx.now())
            && let Some((ack, plane)) = connection.release_ack(self.sender.id, design)
        {
            self.sender.send_control(&ack, plane, network, cx);
        }
        set_ack_timer::<L>(handle, connection, design, cx);
    }

    /// Gives a grant if it is time for one, and arranges to be called when it is time for the next.
    #[inline(always)]
    fn grant(&mut self, place: u16, network: &Network, cx: &mut Context<L>) {
        let Some(pacer) = self.pacers.get_mut(usize::from(place)) else { return };
        let Some(grants) = network.nic().grants(self.sender.ports[0].link) else { return };
        while !pacer.has_timer && !pacer.is_empty() {
            if pacer.free_at > cx.now() {
                pacer.has_timer = true;
                cx.schedule(pacer.free_at - cx.now(), L::event(Signal::NextGrant { pacer: place }));
            } else if let Some((grant, plane)) = pacer.grant(self.sender.id, cx.now(), grants) {
                self.sender.send_control(&grant, plane, network, cx);
            }
        }
    }

    fn on_close(&mut self, source: EndpointId, closed: Closed, network: &Network, cx: &mut Context<L>) {
        let me = self.sender.id;
        if let Some((manifest, delivered, is_acknowledged)) = closed.message {
            let message = Message::new(source, me, manifest, delivered);
            let acknowledged = match is_acknowledged {
                true => cx.now() - out_of_band::delay_ahead([source, me], network),
                false => Time::MAX,
            };
            cx.observe(match delivered {
                Time::MAX => Observation::Failed(message),
                _ => Observation::Closed { message, acknowledged },
            });
        }
        let Some((_, first)) = closed.connection.filter(|_| !self.pacers.is_empty()) else { return };
        // How soon the notice has come depends on the network's shortest link, which no packet may take.
        let [on_own_path, taken] =
            [out_of_band::idle_delay, out_of_band::delay_ahead].map(|delay| delay([source, me], network));
        cx.schedule(on_own_path.saturating_sub(taken), L::event(Signal::EndOfGrants { source, first }));
    }

    fn end_grants(&mut self, connection: ConnectionId, now: Time, network: &Network) {
        let Some(grants) = network.nic().grants(self.sender.ports[0].link) else { return };
        for pacer in &mut self.pacers {
            pacer.end(connection, grants);
            if self.receiver.connections.is_empty() {
                pacer.on_last_close(now);
            }
        }
    }

    /// The messages that their senders have not closed.
    pub fn open_messages(&self) -> impl Iterator<Item = Message> {
        self.receiver.open_messages(self.sender.id)
    }

    /// Prefetches what an event will probably use.
    #[inline]
    pub fn anticipate(&self, event: &Event<Frame>) {
        let Self { sender, receiver, .. } = self;
        sender.ports.first().inspect(|&port| prefetch_one(port));
        match event {
            Event::Arrival(frame) if !frame.is_answer() => match receiver.parts.has_many_short_parts() {
                true => receiver.parts.prefetch(frame.source()),
                false => receiver.prefetch(Some(frame)),
            },
            Event::Arrival(answer) if sender.parts.has_many_short_parts() => {
                sender.parts.prefetch(answer.source());
                sender.connections.prefetch_lane(answer.source());
            }
            Event::Arrival(answer) => sender.prefetch_answered(Some(answer)),
            &(Event::Manifest(Announcement { source, .. }) | Event::Signal(Signal::Close { source, .. })) => {
                receiver.parts.prefetch(source);
                receiver.connections.prefetch_lane(source);
                receiver.connections.prefetch_vacancy();
            }
            Event::Signal(Signal::Timeout(handle)) => sender.connections.prefetch_serial(*handle),
            _ => sender.prefetch_next(),
        }
    }

    /// Prefetches its ports and its latest connections, and says whether it has no others.
    #[inline(always)]
    pub fn prefetch_connections(&self) -> bool {
        match &self.sender.ports[..] {
            [port] => prefetch_one(port),
            ports => ports.iter().for_each(prefetch_one),
        }
        self.sender.prefetch_answered(None);
        self.receiver.prefetch(None);
        self.sender.connections.len() <= 1 && self.receiver.connections.len() <= 1
    }

    /// Prefetches the connections of short parts, whose `frames` have been [anticipated](Self::anticipate).
    #[inline(always)]
    pub fn prefetch_short_parts(&self, frames: impl Iterator<Item = Frame>) {
        let Self { sender, receiver, .. } = self;
        for frame in frames {
            _ = match frame.is_answer() {
                true => sender
                    .parts
                    .sole_connection(frame.source())
                    .inspect(|&it| sender.connections.prefetch(it)),
                false => receiver
                    .parts
                    .sole_connection(frame.source())
                    .inspect(|&it| receiver.connections.prefetch(it)),
            };
        }
    }

    #[inline(always)]
    pub fn has_many_short_parts(&self) -> bool {
        self.sender.parts.has_many_short_parts() || self.receiver.parts.has_many_short_parts()
    }
}

#[inline(never)]
fn send_answer<L: LinkLayer>(
    (frame, packet): (&Frame, u32),
    kind: Kind,
    connection: &mut Incoming,
    sender: &mut Sender<L>,
    network: &Network,
    cx: &mut Context<L>,
) {
    let answer = || connection.answer(frame, packet, kind, network.nic());
    sender.make_and_send_control(answer, frame.input, network, cx);
}

/// For a connection that has no timer: sets one if it holds an acknowledgement.
#[inline(never)]
fn set_ack_timer<L: LinkLayer>(
    handle: Handle,
    connection: &mut Incoming,
    design: &NicDesign,
    cx: &mut Context<L>,
) {
    let check = connection.next_ack_check(cx.now(), design);
    connection.has_timer = check.is_some();
    if let Some(time) = check {
        cx.schedule(time - cx.now(), L::event(Signal::AckDue(handle)));
    }
}
