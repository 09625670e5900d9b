//! An endpoint with an Ethernet NIC: its two halves, the traffic patterns that use it, and which of them takes each event.

use serde::{Deserialize, Serialize};
use warpsim_model::{Impossible, Model, Portable, Time, ensure};
use warpsim_net_base::ids::{EndpointId, EntryId};
use warpsim_net_design::Network;
use warpsim_net_design::wire::event::Event;
use warpsim_net_design::wire::frame::{Frame, Kind};
use warpsim_net_design::wire::signal::Signal;
use warpsim_net_device::host::HostState;
use warpsim_net_device::out_of_band;
use warpsim_net_figures::observation::{Message, Observation};

use super::counter::{Counter, OneByOne};
use super::handle::Handle;
use super::link_layer::{Context, Ethernet, LinkLayer};
use super::pacer::{ConnectionId, Pacer};
use super::receiver::{Ended, Receiver};
use super::sender::Sender;
use super::table::Listed;
use super::timers::Timer;

#[derive(Debug, Serialize, Deserialize, Portable)]
#[serde(bound = "")]
pub struct Endpoint<L: LinkLayer = Ethernet> {
    pub sender: Sender<L>,
    pub(super) receiver: Receiver,
    /// Once a flow has asked for a grant: one for all its links if flows spray, and otherwise one for each.
    pub(super) pacers: Vec<Pacer>,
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
    #[inline(always)]
    pub fn on_other_event(
        &mut self,
        event: &<L::Model as Model>::Event,
        network: &Network,
        cx: &mut Context<L>,
    ) -> Result<(), Impossible> {
        match *event {
            Event::Manifest(ref announcement) => self.receiver.expect(announcement, network),
            Event::Traffic { entry, tag } => return self.on_timer_of_traffic((entry, tag), network, cx),
            Event::Fault(_) => {}
            _ => return self.host.handle_in_chassis(event, &mut self.sender, network, cx),
        }
        Ok(())
    }

    #[inline(never)]
    fn on_timer_of_traffic(
        &mut self,
        timer: (EntryId, u32),
        network: &Network,
        cx: &mut Context<L>,
    ) -> Result<(), Impossible> {
        self.host.on_timer(timer, &mut self.sender, network, cx)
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
                self.receiver.sprout(source, network);
                let ended =
                    self.receiver.close((source, first), is_acknowledged, (&mut sender.timers, cx.now()))?;
                ended.inspect(|ended| self.record(source, ended, network, cx));
            }
            Signal::Sequel { source, first, since, bytes } => {
                self.receiver.sprout(source, network);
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
        let is_wanted = |timer| match timer {
            Timer::Timeout(handle) => connections.is_taken(handle.slot),
            Timer::AckDue(handle) => self.receiver.connections.is_taken(handle.slot),
            _ => true,
        };
        match timers.take(cx.now(), is_wanted) {
            Some(Timer::Timeout(connection)) => self.sender.on_timeout(connection, network, cx)?,
            Some(Timer::Pace(connection)) => self.sender.on_pace(connection, network, cx),
            Some(Timer::NextGrant(pacer)) => {
                self.pacers[usize::from(pacer)].has_timer = false;
                self.grant(pacer, network, cx);
            }
            Some(Timer::LonePackets) => self.sender.review_lone_packets(cx.now(), network),
            Some(Timer::AckDue(connection)) => self.on_ack_due(connection, network, cx),
            Some(Timer::Shrink) => {
                self.sender.connections.shrink();
                self.receiver.connections.shrink();
            }
            None => {}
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
        if self.sender.connections.seed(answer.0.source()).is_some()
            && self.on_answer_to_seed(answer.0, network, cx)?
        {
            return Ok(());
        }
        match self.sender.on_answer(answer, network, cx)? {
            Some(connection) => self.act_on_answer(connection, answer.0, network, cx),
            None => Ok(()),
        }
    }

    /// Says whether that has ended a [lone packet](super::lone). Otherwise it makes the seed sprout.
    #[inline(never)]
    fn on_answer_to_seed(
        &mut self,
        answer: &Frame,
        network: &Network,
        cx: &mut Context<L>,
    ) -> Result<bool, Impossible> {
        if !self.sender.end_lone_packet(answer, network, cx)? {
            self.sender.sprout(answer.source(), network);
            return Ok(false);
        }
        if network.traffic_awaits_acks {
            self.host.on_acknowledged(answer.sequence..answer.sequence + 1, &mut self.sender, network, cx)?;
        }
        Ok(true)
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

    #[cold]
    pub(super) fn record(&self, source: EndpointId, ended: &Ended, network: &Network, cx: &mut Context<L>) {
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
