//! What an endpoint does with a packet from a sender: it counts it, answers it, and hands over its message if that is whole.

use warpsim_model::{Impossible, Time};
use warpsim_net_design::Network;
use warpsim_net_design::wire::event::Manifest;
use warpsim_net_design::wire::frame::{Flag, Frame, Kind};
use warpsim_net_device::host::HostState;
use warpsim_net_figures::observation::{Delivery, Observation, check_hops};

use super::counter::Counter;
use super::endpoint::Endpoint;
use super::handle::Handle;
use super::incoming::{Expected, Incoming, Reception, answer_to_forgotten};
use super::link_layer::{Context, LinkLayer};
use super::pacer::Pacer;
use super::receiver::Receiver;
use super::sender::Sender;
use super::table::Listed;
use super::terms_cache::TermsCache;
use super::timers::Timer;

impl<L: LinkLayer> Endpoint<L> {
    #[inline(always)]
    pub(super) fn receive(
        &mut self,
        (frame, kind): (&Frame, Kind),
        counter: &mut impl Counter,
        network: &Network,
        cx: &mut Context<L>,
    ) -> Result<(), Impossible> {
        let (design, now) = (network.nic(), cx.now());
        check_hops(frame.hops())?;
        match kind {
            Kind::Trimmed => cx.observe(Observation::Trimmed(now)),
            Kind::Data if frame.has(Flag::Marked) => cx.observe(Observation::Marked(now)),
            _ => {}
        }
        if let Some(manifest) = self.receiver.connections.seed(frame.source()).map(|seed| seed.manifest()) {
            let is_whole = frame.sequence == manifest.first && u64::from(frame.payload()) == manifest.size.0;
            if kind == Kind::Data && is_whole && design.needs.grants.is_none() {
                return self.receive_whole_message(frame, manifest, counter, network, cx);
            }
            self.receiver.connections.expect_sprouts();
            self.receiver.sprout(frame.source(), network);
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
                count_delivered((frame, connection), (&self.sender, &mut self.host), counter, network, cx);
            }
            Reception::Copy => cx.observe(Observation::Duplicate),
            Reception::OutOfOrder => cx.observe(Observation::Discarded(now)),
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

    /// Takes a message of one packet that has a connection to itself. That ends as it begins, so it needs no slot.
    #[inline(never)]
    fn receive_whole_message(
        &mut self,
        frame: &Frame,
        manifest: Manifest,
        counter: &mut impl Counter,
        network: &Network,
        cx: &mut Context<L>,
    ) -> Result<(), Impossible> {
        let part = Expected::queued(manifest, (manifest.first, 1), false);
        let connection = &mut Incoming::new(frame.source(), None, part);
        let (_, answer) = connection.receive((frame, Kind::Data), 0, cx.now(), network);
        count_delivered((frame, connection), (&self.sender, &mut self.host), counter, network, cx);
        if let Some(kind) = answer {
            send_answer((frame, 0), kind, connection, &mut self.sender, network, cx);
        }
        self.receiver.connections.forget(frame.source(), &mut self.sender.timers, cx.now());
        self.host.on_message((frame.source(), manifest), &mut self.sender, network, cx)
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
        let left_out = answer.and_then(|kind| connection.ack_left_out((frame, packet), kind));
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
            pacer.on_packet(connection.id(), frame, (grants, design.class_weights.as_ref()));
            if network.marking.is_some() && frame.kind() == Kind::Data && frame.has(Flag::Marked) {
                pacer.on_mark(frame, cx.now(), grants);
            }
            if frame.asks_only_for_grants() {
                answer = pacer.repeat_grants(connection.id(), frame);
            }
            // A lasting connection may yet be given another message.
            if message.is_some() && connection.key().lane.is_none() {
                pacer.end(connection.id(), grants);
            }
        }
        for answer in answer.iter().chain(&left_out) {
            self.sender.send_control(answer, frame.input, network, cx);
        }
        self.receiver.retire(handle, &mut self.sender.timers, cx.now());
        self.grant(place, network, cx);
        message.map_or(Ok(()), |it| self.host.on_message((frame.source(), it), &mut self.sender, network, cx))
    }

    pub(super) fn on_ack_due(&mut self, handle: Handle, network: &Network, cx: &mut Context<L>) {
        let (Receiver { connections, terms, .. }, me, now) = (&mut self.receiver, self.sender.id, cx.now());
        let Some(connection) = connections.get(handle) else { return };
        if connection.next_ack_check((me, now), terms, network) == Some(now)
            && let Some((ack, plane)) = connection.release_ack(me)
        {
            self.sender.send_control(&ack, plane, network, cx);
        }
        set_ack_timer((handle, connection), terms, &mut self.sender, now, network);
    }

    /// Gives a grant if it is time for one, and arranges to be called when it is time for the next.
    #[inline(always)]
    pub(super) fn grant(&mut self, place: u16, network: &Network, cx: &mut Context<L>) {
        let Some(pacer) = self.pacers.get_mut(usize::from(place)) else { return };
        let Some(grants) = network.nic().grants(self.sender.ports[0].link) else { return };
        let terms = (grants, network.nic().class_weights.as_ref());
        while !pacer.has_timer && !pacer.is_empty() {
            if pacer.free_at > cx.now() {
                pacer.has_timer = true;
                self.sender.timers.set(pacer.free_at, Timer::NextGrant(place));
            } else if let Some((grant, plane)) = pacer.grant(self.sender.id, cx.now(), terms) {
                self.sender.send_control(&grant, plane, network, cx);
            }
        }
    }
}

#[inline(always)]
fn count_delivered<L: LinkLayer>(
    (frame, connection): (&Frame, &Incoming),
    (sender, host): (&Sender<L>, &mut HostState),
    counter: &mut impl Counter,
    network: &Network,
    cx: &mut Context<L>,
) {
    host.bytes_received += u64::from(frame.payload());
    let delivery = Delivery {
        time: cx.now(),
        latency: cx.now() - frame.sent(),
        payload: frame.payload(),
        hops: frame.hops(),
        link: sender.ports[frame.input.index()].link,
        leg: frame.leg(),
        measured: network.recording.window.contains(connection.created),
    };
    counter.count_delivered(delivery, network, cx);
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
    let left_out = connection.ack_left_out((frame, packet), kind);
    sender.make_and_send_control(
        #[inline(always)]
        || connection.answer(frame, packet, kind, network.nic()),
        frame.input,
        network,
        cx,
    );
    if let Some(ack) = left_out {
        sender.send_control(&ack, frame.input, network, cx);
    }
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
