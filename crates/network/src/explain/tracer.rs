//! Following every data packet from hop to hop, by the events that handlers send.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use std::slice::from_ref;

use foldhash::HashMap;
use smallvec::SmallVec;
use warpsim_model::kernel::Envelope;
use warpsim_model::{LpId, Time, touch};
use warpsim_net_base::ids::{Channel, EndpointId, EntryId};
use warpsim_net_design::idle_latency::{self, Stage};
use warpsim_net_design::wire::any_packet::AnySignal;
use warpsim_net_design::wire::event::{Announcement, Event, Manifest};
use warpsim_net_design::wire::reduction::PieceId;
use warpsim_net_device::cargo::{Cargo, Carrier};
use warpsim_net_figures::observation::{DropSite, Observation};
use warpsim_net_figures::traced::Transmission;
use warpsim_net_topology::layout::placement::Node;

use super::back_pressure::{Blocker, Links};
use super::blame::{Accounts, Charge, Evidence};
use super::crossing::{BufferId, Crossing, Hop, MessageId, Owner, cargo_of, departure};
use super::flight::{Fate, Flight, Held, Journey, OpenMessage};
use super::flit_records::{Flit, Flits};
use super::root::{Reason, Root};
use super::trails::{RankId, Reductions, Trail};
use crate::{Network, with_model};

/// Watches some consecutive LPs. It remembers only the links that they send on, the packets that are at them, the messages
/// that they have begun to send, and the slowest of those so far.
pub struct Tracer<'a> {
    pub(super) network: &'a Network,
    lps: Range<u32>,
    /// By LP.
    nodes: Vec<Node>,
    /// By LP, and then by the sequence number of the first packet.
    open: Vec<BTreeMap<u32, OpenMessage>>,
    pub(super) links: Links,
    pub(super) accounts: Accounts,
    pub(super) flights: HashMap<Transmission, Box<Flight>>,
    pub(super) flits: Flits,
    pub(super) reductions: Reductions,
    /// The records of packets that have ended, to be used again.
    #[expect(clippy::vec_box, reason = "it saves allocations")]
    spare: Vec<Box<Flight>>,
    pub(super) slowest: BTreeMap<(Reverse<Time>, MessageId), Journey>,
    wanted: usize,
    /// It follows earlier messages only for what they do to later ones.
    pub(super) since: Time,
    pub(super) is_blind: bool,
    /// What it has yet to tell the tracers of other LPs.
    pub outbox: Vec<(LpId, Note)>,
}

/// What one tracer tells another.
pub struct Note(News);

pub(super) enum News {
    /// A packet is on a link to one of its LPs.
    Approaching(Transmission, Box<Flight>),
    Flit((LpId, Transmission), Flit),
    Piece((LpId, PieceId), Box<Trail>),
    /// A packet from one of its endpoints is at the end of its way.
    Ended(Box<Flight>),
    /// The head of one is lost, while its record is still with its tail.
    HeadLost(Transmission, Root, Time),
    /// A packet that one of its ranks needs is lost for good.
    ReductionFailed(RankId, Root, Time),
    /// What holds up the buffer at the far end of one of its links.
    Blocked(BufferId, Blocker),
    /// One of its links is to blame for something.
    Blamed(Root, Charge),
}

impl<'a> Tracer<'a> {
    /// It will follow so many of the `slowest` messages, among those that begin to leave `since` some time.
    pub fn new(network: &'a Network, lps: Range<u32>, slowest: usize, since: Time) -> Self {
        Self {
            network,
            nodes: lps.clone().map(|lp| network.placement.node(LpId(lp))).collect(),
            open: lps.clone().map(|_| BTreeMap::new()).collect(),
            lps,
            links: Links::default(),
            accounts: Accounts::default(),
            flights: HashMap::default(),
            flits: Flits::default(),
            reductions: Reductions::default(),
            spare: Vec::new(),
            slowest: BTreeMap::new(),
            wanted: slowest,
            since,
            is_blind: false,
            outbox: Vec::new(),
        }
    }

    /// Whether it has since met a packet that it knows nothing of, so that the replay should have begun earlier.
    pub fn is_blind(&self) -> bool {
        self.is_blind
    }

    /// Takes the next event, or none for the start of an LP, with what was sent and observed.
    #[inline]
    pub fn watch<P: Carrier>(
        &mut self,
        event: Option<&Envelope<Event<P>>>,
        sends: &[Envelope<Event<P>>],
        seen: &[Observation],
    ) {
        if let Some(event) = event {
            self.on_event(event, sends, seen);
        }
        for sent in sends {
            if let Event::Manifest(Announcement { source, manifest }) = sent.event {
                let (packets, evidence) =
                    (self.network.transport.packets(manifest.size), Evidence::default());
                let (ready, held, crossings) = (manifest.created, Held::default(), HashMap::default());
                let message = OpenMessage {
                    manifest,
                    packets,
                    sent: 0,
                    is_early: false,
                    held,
                    ready,
                    evidence,
                    crossings,
                };
                self.open_at(source).insert(manifest.first, message);
            }
        }
        let network = self.network;
        let sender = |sent: &Envelope<_>| with_model!(network, |model| sent.key.sender(model));
        let Some(here) = event.map(|event| event.to).or_else(|| sends.first().map(sender)) else { return };
        if !network.router.is_wormhole {
            for sent in sends {
                if let Some(cargo) = cargo_of(&sent.event, network) {
                    self.on_send(here, &sent.map(drop), cargo);
                }
            }
        }
        for observation in seen {
            match *observation {
                Observation::Lost { packet, time, site } => self.on_drop(here, packet, time, site),
                Observation::FlitSent(flit) => self.on_flit(here, flit),
                _ => {}
            }
        }
        if let Some(Envelope { key, event: Event::Reduction(signal), .. }) = event {
            let result = sends.iter().find_map(|sent| match sent.event {
                Event::Reduced(manifest) => Some(manifest),
                _ => None,
            });
            self.on_reduction((here, key.time()), *signal, result, seen);
        }
    }

    /// Takes other tracers' notes.
    pub fn read(&mut self, notes: &mut Vec<Note>) {
        for Note(news) in notes.iter() {
            if let News::Ended(flight) = news {
                touch(from_ref(&**flight));
            }
        }
        notes.drain(..).for_each(|Note(news)| self.hear(news));
    }

    /// Brings what most packets touch into the cache.
    pub fn warm_up(&self) {
        self.links.warm_up();
        self.open
            .iter()
            .flat_map(BTreeMap::values)
            .take(self.flights.len())
            .for_each(|it| touch(from_ref(it)));
        self.flights.values().for_each(|flight| touch(from_ref(&**flight)));
    }

    fn hear(&mut self, news: News) {
        match news {
            News::Approaching(packet, flight) => {
                self.flights.insert(packet, flight);
                self.forget_if_discarded(packet);
            }
            News::Flit(place, flit) => self.flits.expect(place, flit),
            News::Piece(place, trail) => self.reductions.expect(place, trail),
            News::HeadLost(packet, root, time) => self.on_lost_head(packet, root, time),
            News::ReductionFailed(rank, root, time) => self.reductions.fail(rank, root, time),
            News::Ended(flight) => {
                self.on_end(&flight);
                self.spare.push(flight);
            }
            News::Blocked(link, blocker) => self.links.block(link, blocker),
            News::Blamed(_, Charge::Loss(_, time)) if time < self.since => {}
            News::Blamed(root, charge) => self.accounts.entry(root).or_default().charge(charge),
        }
    }

    #[inline]
    pub(super) fn tell(&mut self, lp: LpId, news: News) {
        if self.lps.contains(&lp.0) { self.hear(news) } else { self.outbox.push((lp, Note(news))) }
    }

    pub(super) fn node(&self, lp: LpId) -> Node {
        self.nodes[(lp.0 - self.lps.start) as usize]
    }

    fn open_at(&mut self, source: EndpointId) -> &mut BTreeMap<u32, OpenMessage> {
        &mut self.open[(self.network.placement.endpoint_lp(source).0 - self.lps.start) as usize]
    }

    #[inline]
    fn on_event<P: Carrier>(
        &mut self,
        event: &Envelope<Event<P>>,
        sends: &[Envelope<Event<P>>],
        seen: &[Observation],
    ) {
        let (here, now) = (event.to, event.key.time());
        // Whatever a credit makes a wormhole router send to others is a flit, or that flit's own credit.
        let has_left = |sent: &Envelope<Event<P>>| {
            matches!(sent.event, Event::Arrival(_)) || self.network.router.is_wormhole && sent.to != here
        };
        if let Event::Signal(signal) = event.event
            && let Some(port) = signal.released_port(sends.iter().any(has_left))
        {
            self.links.release((here, port), now);
        }
        for observation in seen {
            if let &Observation::Replayed { far_end, took } = observation {
                self.links.replay(here, far_end, took, self.network);
            }
        }
        if let Some(packet) = cargo_of(&event.event, self.network).and_then(|cargo| cargo.data)
            && let Node::Endpoint(destination) = self.node(here)
            && let Some(flight) = self.flights.remove(&packet)
        {
            let completes = seen.iter().any(|observation| matches!(observation, Observation::Completed(_)));
            self.end(flight, if completes { Fate::Completed(destination, now) } else { Fate::Uneventful });
        }
    }

    /// At a packet's source: its message, unless that is over.
    pub(super) fn message_of(&mut self, packet: Transmission) -> Option<(MessageId, &mut OpenMessage)> {
        let (&first, message) = self.open_at(packet.source).range_mut(..=packet.sequence).next_back()?;
        (u64::from(packet.sequence - first) < message.packets).then_some(((packet.source, first), message))
    }

    /// Takes out the record of a packet that is `here`. At its source that begins it, unless the packet is a retry that has
    /// outlived its message. It leaves or is dropped at `start`, and the message's next packet is ready when this one has `left`.
    pub(super) fn take_flight(
        &mut self,
        here: LpId,
        packet: Transmission,
        (start, left): (Time, Option<Time>),
    ) -> Option<Box<Flight>> {
        if self.node(here) != Node::Endpoint(packet.source) {
            return self.flights.remove(&packet);
        }
        let (network, since) = (self.network, self.since);
        let ((_, first), message) = self.message_of(packet)?;
        message.is_early |= start < since;
        let OpenMessage { ready, manifest, held, .. } = *message;
        let number = u64::from(packet.sequence - first);
        let is_retry = number < message.sent;
        message.sent = message.sent.max(number + 1);
        message.ready = left.unwrap_or(ready);
        let (load, fate, hops) = (load_of(manifest, network), Fate::Uneventful, SmallVec::new());
        let new = Flight { packet, message: first, load, ready, is_retry, held, fate, hops };
        let Some(mut flight) = self.spare.pop() else { return Some(Box::new(new)) };
        *flight = new;
        Some(flight)
    }

    fn on_send(&mut self, here: LpId, sent: &Envelope<()>, cargo: Cargo) {
        let arrival = sent.key.time();
        // A packet that a router sends to itself, to let its tail catch up, crosses no link.
        if here == sent.to {
            return cargo
                .data
                .and_then(|it| self.flights.get_mut(&it))
                .map_or((), |flight| flight.ready = arrival);
        }
        let (network, bytes) = (self.network, cargo.bytes);
        let owner =
            cargo.data.and_then(|it| Some(Owner::Message((it.source, self.flights.get(&it)?.message))));
        let far_end = network.placement.input(sent.to, cargo.input, &*network.topology);
        let times = |kind, to_router| departure(bytes, arrival, kind, network, to_router);
        let crossing = self.links.book((here, far_end), times, owner, network);
        // Of a trimmed packet, only the switch that trims it still has the record.
        let Some(packet) = cargo.data else { return };
        let Some(mut flight) = self.take_flight(here, packet, (crossing.start, Some(crossing.end))) else {
            self.is_blind |= !cargo.is_trimmed && crossing.start >= self.since;
            return;
        };
        if cargo.is_trimmed {
            return self.lose(
                flight,
                Root { link: crossing.link, reason: Reason::Congested },
                crossing.start,
            );
        }
        let input = flight.hops.last().map(|hop| (hop.link, Channel(0)));
        let root = match input {
            None => self.root_at_source(&mut flight, &crossing),
            Some(_) => self.root_of_wait(&crossing, flight.ready.min(crossing.start), (input, owner)),
        };
        self.cross((flight, bytes), &crossing, (root, input), (sent.to, arrival));
    }

    pub(super) fn root_at_source(&mut self, flight: &mut Flight, crossing: &Crossing) -> Option<Root> {
        // A retry's sender was not trying to send it all that time, however busy the link was.
        let root = self.root_of_wait(crossing, flight.ready, (None, None)).filter(|_| !flight.is_retry);
        if root.is_none() && crossing.start > flight.ready {
            self.note_held(flight, crossing.start - flight.ready);
        }
        root
    }

    #[inline]
    pub(super) fn root_of_wait(
        &mut self,
        crossing: &Crossing,
        ready: Time,
        origin @ (input, _): (Option<BufferId>, Option<Owner>),
    ) -> Option<Root> {
        let (root, blocker) = self.links.root_of_wait(crossing, ready, origin, self.network);
        if let Some((input @ ((sender, _), _), blocker)) = input.zip(blocker)
            && !self.lps.contains(&sender.0)
        {
            self.tell(sender, News::Blocked(input, blocker));
        }
        root
    }

    /// Notes a packet's wait for a link, and passes its record on to the `next` LP.
    #[inline]
    pub(super) fn cross(
        &mut self,
        (mut flight, bytes): (Box<Flight>, u32),
        crossing: &Crossing,
        (root, input): (Option<Root>, Option<BufferId>),
        (next, arrival): (LpId, Time),
    ) {
        let (&Crossing { link, start, .. }, packet) = (crossing, flight.packet);
        let (ready, message) =
            (flight.ready.min(start), Some(Owner::Message((packet.source, flight.message))));
        match root.filter(|_| start >= self.since) {
            Some(root) if root.link == link => {
                self.accounts.entry(root).or_default().note_wait((flight.load.0, bytes), [ready, start]);
            }
            Some(root) => self.tell(root.link.0, News::Blamed(root, Charge::Victim(link))),
            None => {}
        }
        let is_own_wait = root.is_some_and(|root| {
            self.links.is_own_wait(root, crossing, ready, (input, message), self.network)
        });
        flight.hops.push(Hop { link, kind: crossing.kind, ready, start, root, is_own_wait });
        flight.ready = arrival;
        self.tell(next, News::Approaching(packet, flight));
    }

    fn note_held(&mut self, flight: &mut Flight, wait: Time) {
        flight.held.in_all += wait;
        if flight.is_retry {
            flight.held.to_retransmit += wait;
        }
        if let Some(message) = self.open_at(flight.packet.source).get_mut(&flight.message) {
            message.held = flight.held;
        }
    }

    #[cold]
    fn on_drop(&mut self, here: LpId, packet: Transmission, time: Time, site: DropSite) {
        let network = self.network;
        let flight =
            if network.router.is_wormhole { None } else { self.take_flight(here, packet, (time, None)) };
        let mut to = |lp, port| self.links.enter(here, (lp, port), network);
        let (link, reason) = match site {
            DropSite::Link(lp, port) => (to(lp, port), Reason::of_loss((lp, port), time, network)),
            DropSite::Queue(lp, port) => (to(lp, port), Reason::Congested),
            DropSite::NoPath => {
                let input = flight.as_ref().and_then(|flight| Some(flight.hops.last()?.link));
                let Some(link) = input.or_else(|| Some(self.flits.discard((here, packet))?.0)) else {
                    return;
                };
                (link, Reason::NoPath)
            }
        };
        let root = Root { link, reason };
        if let Some(flight) = flight {
            self.lose(flight, root, time);
        } else if network.router.is_wormhole {
            self.forget_if_discarded(packet);
            self.tell(network.placement.endpoint_lp(packet.source), News::HeadLost(packet, root, time));
        }
    }

    fn on_lost_head(&mut self, packet: Transmission, root: Root, time: Time) {
        let Some((_, &mut OpenMessage { manifest, ref mut evidence, .. })) = self.message_of(packet) else {
            return;
        };
        evidence.note_loss(root, time);
        self.tell(root.link.0, News::Blamed(root, Charge::Loss(load_of(manifest, self.network), time)));
    }

    fn lose(&mut self, flight: Box<Flight>, root: Root, time: Time) {
        self.tell(root.link.0, News::Blamed(root, Charge::Loss(flight.load, time)));
        self.end(flight, Fate::Lost(root, time));
    }

    fn end(&mut self, mut flight: Box<Flight>, fate: Fate) {
        flight.fate = fate;
        self.tell(self.network.placement.endpoint_lp(flight.packet.source), News::Ended(flight));
    }

    /// Adds what a packet has met to its message's evidence.
    fn on_end(&mut self, flight: &Flight) {
        let is_mixed = self.network.links.mixed;
        let Some(OpenMessage { evidence, crossings, .. }) =
            self.open_at(flight.packet.source).get_mut(&flight.message)
        else {
            return;
        };
        evidence.note_waits(&flight.hops);
        match flight.fate {
            Fate::Uneventful if is_mixed => {
                flight.hops.iter().for_each(|hop| *crossings.entry(hop.link).or_default() += 1);
            }
            Fate::Uneventful => {}
            Fate::Lost(root, time) => evidence.note_loss(root, time),
            Fate::Completed(destination, now) => self.complete(flight, destination, now),
        }
    }

    fn complete(&mut self, last: &Flight, destination: EndpointId, now: Time) {
        let message = self.open_at(last.packet.source).remove(&last.message);
        let Some(message) = message.filter(|it| !it.is_early) else { return };
        let alone = self.time_alone([last.packet.source, destination], &message, &last.hops);
        let delay = (now - message.manifest.created).saturating_sub(alone);
        let OpenMessage { manifest, evidence, .. } = message;
        let (lost, root) = (evidence.lost, self.charge(evidence, delay, now, true));
        let journey =
            || Journey { destination, manifest, hops: last.hops.to_vec(), held: last.held, lost, root };
        self.keep_if_slow(now - manifest.created, (last.packet.source, last.message), journey);
    }

    pub(super) fn keep_if_slow(
        &mut self,
        latency: Time,
        message: MessageId,
        journey: impl FnOnce() -> Journey,
    ) {
        let rank = (Reverse(latency), message);
        if self.slowest.len() < self.wanted || self.slowest.last_key_value().is_some_and(|(&it, _)| rank < it)
        {
            self.slowest.insert(rank, journey());
            self.keep_only_the_slowest();
        }
    }

    /// What a message would take in an idle network, if its last packet made these `hops`. That packet would wait only for
    /// the host, the window, and the others that took the same links. `links.slow` is left out, so that it can be blamed.
    fn time_alone(&self, ends: [EndpointId; 2], message: &OpenMessage, hops: &[Hop]) -> Time {
        let (network, size) = (self.network, message.manifest.size);
        let (ahead, bytes) = idle_latency::last_packet(ends, message.manifest, network);
        let stages = hops.iter().map(|hop| {
            let crossed = network.links.mixed.then(|| message.crossings.get(&hop.link).copied().unwrap_or(0));
            Stage {
                link: hop.kind,
                rate: network.links.full_rate(hop.kind),
                ahead: crossed.unwrap_or(ahead).min(ahead),
            }
        });
        let (work, handshake) = network.host.sending(size);
        let forwarder = network.servers.scale_up.filter(|_| message.manifest.origin != 0);
        let in_server =
            forwarder.map_or(Time::ZERO, |switch| switch.latency + switch.bandwidth.time_for(size));
        idle_latency::within_window(stages, (ahead, bytes), network)
            .saturating_add(work + handshake + in_server)
    }

    pub(super) fn charge(
        &mut self,
        evidence: Evidence,
        delay: Time,
        end: Time,
        arrived: bool,
    ) -> Option<Root> {
        evidence.share_out(delay, end, |root, delay| {
            self.tell(root.link.0, News::Blamed(root, Charge::Message { delay, arrived }));
        })
    }

    fn keep_only_the_slowest(&mut self) {
        while self.slowest.len() > self.wanted {
            self.slowest.pop_last();
        }
    }

    /// Takes over from the tracer of the LPs that come next, once the run is over and all notes have been read.
    pub fn join(mut self, next: Self) -> Self {
        self.lps.end = next.lps.end;
        self.is_blind |= next.is_blind;
        self.nodes.extend(next.nodes);
        self.open.extend(next.open);
        self.links.join(next.links);
        self.accounts.extend(next.accounts);
        self.flights.extend(next.flights);
        self.reductions.join(next.reductions);
        self.slowest.extend(next.slowest);
        self.keep_only_the_slowest();
        self
    }

    /// Charges the messages that never arrived with all their time until the `end` of the run, and counts them.
    pub(super) fn close(&mut self, end: Time) -> usize {
        let mut stuck = Vec::from_iter(self.flights.drain().map(|(_, flight)| flight));
        stuck.sort_by_key(|flight| (flight.packet.source, flight.packet.sequence, flight.packet.sent));
        stuck.iter().for_each(|flight| self.on_end(flight));
        let messages = std::mem::take(&mut self.open).into_iter().flat_map(BTreeMap::into_values);
        let open = Vec::from_iter(
            messages
                .filter(|it| !it.is_early)
                .map(|it| (it.manifest.created, it.evidence))
                .chain(self.reductions.close().filter(|&(created, _)| created >= self.since)),
        );
        let count = open.len();
        for (created, evidence) in open {
            if let Some((_, root)) = evidence.last_loss {
                self.tell(root.link.0, News::Blamed(root, Charge::Fatal));
            }
            self.charge(evidence, end.saturating_sub(created), end, false);
        }
        count
    }
}

/// A message's traffic entry, and the size of its first packet on the wire.
fn load_of(manifest: Manifest, network: &Network) -> (EntryId, u32) {
    let transport = &network.transport;
    (manifest.entry, transport.wire_bytes(manifest.size.0.min(transport.mtu.into()) as u32))
}
