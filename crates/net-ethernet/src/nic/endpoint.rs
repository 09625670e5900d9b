//! An endpoint with an Ethernet NIC: what it receives, and the traffic patterns that use it.

use serde::{Deserialize, Serialize};
use warpsim_model::{Impossible, Model, Portable, Time, ensure};
use warpsim_net_base::ids::EndpointId;
use warpsim_net_design::Network;
use warpsim_net_design::wire::event::{Announcement, Event};
use warpsim_net_design::wire::frame::{Flag, Frame, Kind};
use warpsim_net_design::wire::signal::Signal;
use warpsim_net_device::host::HostState;
use warpsim_net_device::out_of_band;
use warpsim_net_figures::observation::{Delivery, Message, Observation};

use super::counter::{Counter, OneByOne};
use super::handle::Handle;
use super::incoming::{Incoming, Reception, answer_to_forgotten};
use super::link_layer::{Context, Ethernet, LinkLayer};
use super::pacer::{ConnectionId, Pacer};
use super::receiver::{Ended, Receiver};
use super::sender::Sender;
use super::table::Listed;
use super::terms_cache::TermsCache;
use super::timers::Timer;

#[derive(Debug, Serialize, Deserialize, Portable)]
#[serde(bound = "")]
pub struct Endpoint<L: LinkLayer = Ethernet> {
    pub sender: Sender<L>,
    pub(super) receiver: Receiver,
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

    #[inline(never)]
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
                self.receiver.expect(source, manifest, network);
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
            Signal::Lost { destination, sequence, cause } => {
                sender.on_loss(destination, sequence, cause, cx);
            }
            Signal::Close { source, first, is_acknowledged } => {
                let ended =
                    self.receiver.close((source, first), is_acknowledged, (&mut sender.timers, cx.now()))?;
                ended.inspect(|ended| self.record(source, ended, network, cx));
            }
            Signal::Sequel { source, first, since, bytes } => {
                let new = self.receiver.connections.find(source, first).filter(|(_, it)| it.first() == first);
                new.into_iter().for_each(|(_, connection)| connection.continue_from(since, bytes));
            }
            Signal::EndOfGrants { source, first } => self.end_grants((source, first), cx.now(), network),
            Signal::Telemetry(record) => sender.on_telemetry(record, network),
        }
        Ok(())
    }

    /// Takes the timer that is due now, if any is.
    #[inline(never)]
    pub(super) fn on_alarm(&mut self, network: &Network, cx: &mut Context<L>) -> Result<(), Impossible> {
        let Sender { timers, connections, .. } = &mut self.sender;
        let is_wanted =
            |timer| !matches!(timer, Timer::Timeout(handle) if connections.peek(handle).is_none());
        match timers.take(cx.now(), is_wanted) {
            Some(Timer::Timeout(connection)) => self.sender.on_timeout(connection, network, cx)?,
            Some(Timer::Pace(connection)) => self.sender.on_pace(connection, network, cx),
            Some(Timer::NextGrant(pacer)) => {
                self.pacers[usize::from(pacer)].has_timer = false;
                self.grant(pacer, network, cx);
            }
            Some(Timer::AckDue(connection)) => self.on_ack_due(connection, network, cx),
            Some(Timer::Shrink) => {
                self.sender.connections.shrink();
                self.receiver.connections.shrink();
            }
            None => {}
        }
        self.prefetch_for_later_timer();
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
        let found = self.receiver.connections.find(frame.source(), frame.sequence);
        let Some((packet, handle, connection)) =
            found.and_then(|(handle, it)| Some((it.look_up(frame.sequence)?, handle, it)))
        else {
            if kind == Kind::Data {
                cx.observe(Observation::Duplicate);
            }
            self.sender.send_control(&answer_to_forgotten(frame, design), frame.input, network, cx);
            return Ok(());
        };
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
                    measured: connection.is_measured && network.recording.window.from() <= now,
                };
                counter.count_delivered(delivery, network, cx);
            }
            Reception::Copy => cx.observe(Observation::Duplicate),
            Reception::OutOfOrder => cx.observe(Observation::Dropped(now)),
            Reception::Header => {}
        }
        if !connection.has_timer && answer != Some(Kind::Ack) {
            set_ack_timer((handle, connection), &mut self.receiver.terms, &mut self.sender, now, network);
        }
        let completes_part = reception == Reception::New && connection.has_whole_part();
        if completes_part || design.needs.grants.is_some() {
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
        let ended =
            completes_part.then(|| self.receiver.complete(handle, frame.sequence, cx.now())).flatten();
        let message = ended.as_ref().filter(|it| it.delivered != Time::MAX).map(|it| it.manifest);
        if let (Some(failed), None) = (&ended, message) {
            self.record(frame.source(), failed, network, cx);
        }
        let connection = self.receiver.connections.get(handle).expect("it has just taken a packet");
        connection.follow_waypoints(frame);
        let mut answer = answer.map(|kind| connection.answer(frame, packet, kind, design));
        let (place, pacers) =
            if design.is_sprayed() { (0, 1) } else { (frame.input.0, self.sender.ports.len()) };
        if design.needs.grants.is_some()
            && let (profile, _) = connection.terms(self.sender.id, &mut self.receiver.terms, network)
            && let Some(grants) = &design.profile(profile).grants
            && (message.is_some() || !connection.is_complete())
        {
            self.pacers.resize_with(pacers, Pacer::default);
            let pacer = &mut self.pacers[usize::from(place)];
            pacer.on_packet(connection.id(), frame, grants);
            if network.marking.is_some() && frame.kind() == Kind::Data && frame.has(Flag::Marked) {
                pacer.on_mark(frame, cx.now(), grants);
            }
            if frame.asks_only_for_grants() {
                answer = pacer.repeat_grants(connection.id(), frame);
            }
            // A lasting connection may yet be given another message.
            if message.is_some() && connection.lane().is_none() {
                pacer.end(connection.id(), grants);
            }
        }
        if let Some(answer) = answer {
            self.sender.send_control(&answer, frame.input, network, cx);
        }
        self.receiver.retire(handle, &mut self.sender.timers, cx.now());
        self.grant(place, network, cx);
        message.map_or(Ok(()), |it| self.host.on_message((frame.source(), it), &mut self.sender, network, cx))
    }

    fn on_ack_due(&mut self, handle: Handle, network: &Network, cx: &mut Context<L>) {
        let (Receiver { connections, terms, .. }, me, now) = (&mut self.receiver, self.sender.id, cx.now());
        let Some(connection) = connections.get(handle) else { return };
        if connection.next_ack_check((me, now), terms, network) == Some(now)
            && let Some((ack, plane)) = connection.release_ack(me, network.nic())
        {
            self.sender.send_control(&ack, plane, network, cx);
        }
        set_ack_timer((handle, connection), terms, &mut self.sender, now, network);
    }

    /// Gives a grant if it is time for one, and arranges to be called when it is time for the next.
    #[inline(always)]
    fn grant(&mut self, place: u16, network: &Network, cx: &mut Context<L>) {
        let Some(pacer) = self.pacers.get_mut(usize::from(place)) else { return };
        let Some(grants) = network.nic().grants(self.sender.ports[0].link) else { return };
        while !pacer.has_timer && !pacer.is_empty() {
            if pacer.free_at > cx.now() {
                pacer.has_timer = true;
                self.sender.timers.set(pacer.free_at, Timer::NextGrant(place));
            } else if let Some((grant, plane)) = pacer.grant(self.sender.id, cx.now(), grants) {
                self.sender.send_control(&grant, plane, network, cx);
            }
        }
    }

    #[cold]
    fn record(&self, source: EndpointId, ended: &Ended, network: &Network, cx: &mut Context<L>) {
        let (&Ended { manifest, delivered, is_acknowledged }, me) = (ended, self.sender.id);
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

    fn end_grants(&mut self, connection: ConnectionId, now: Time, network: &Network) {
        let Some(grants) = network.nic().grants(self.sender.ports[0].link) else { return };
        for pacer in &mut self.pacers {
            pacer.end(connection, grants);
            if self.receiver.connections.is_empty() {
                pacer.on_last_close(now);
            }
        }
    }

    /// The messages that have not come, or are yet to be recorded.
    pub fn open_messages(&self) -> impl Iterator<Item = Message> {
        self.receiver.open_messages(self.sender.id)
    }
}

#[inline(always)]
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
    (handle, connection): (Handle, &mut Incoming),
    known: &mut TermsCache,
    sender: &mut Sender<L>,
    now: Time,
    network: &Network,
) {
    let check = connection.next_ack_check((sender.id, now), known, network);
    connection.has_timer = check.is_some();
    if let Some(time) = check {
        sender.timers.set(time, Timer::AckDue(handle));
    }
}
