//! Following every data packet from hop to hop, by the events that handlers send.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use foldhash::HashMap;
use warpsim_model::kernel::Envelope;
use warpsim_model::{Bytes, LpId, Time};

use super::back_pressure::{Links, Reason, Root};
use super::blame::{Accounts, Evidence};
use super::crossing::{Cargo, Crossing, LinkId, Wiring};
use crate::Network;
use crate::ethernet::frame::Signal;
use crate::event::{Announcement, Event, Manifest};
use crate::ids::EndpointId;
use crate::placement::Node;
use crate::report::{DropSite, Observation, Transmission};

/// A message's source, and the sequence number of its first packet.
type MessageId = (EndpointId, u32);

/// Watches a whole run. It remembers only the links, what is on its way, and the slowest messages so far.
pub struct Tracer<'a> {
    pub(super) network: &'a Network,
    pub(super) links: Links,
    pub(super) accounts: Accounts,
    flights: HashMap<Transmission, Flight>,
    open: OpenMessages,
    pub(super) slowest: BTreeMap<(Reverse<Time>, MessageId), Journey>,
    wanted: usize,
}

/// A data packet on its way.
struct Flight {
    hops: Vec<Hop>,
    /// When it came through the delay of the router that it is at.
    ready: Time,
}

pub struct Hop {
    pub link: LinkId,
    pub ready: Time,
    pub start: Time,
    pub root: Option<Root>,
}

/// A message that has arrived, with the hops of the packet that completed it.
pub struct Journey {
    pub destination: EndpointId,
    pub manifest: Manifest,
    pub hops: Vec<Hop>,
    pub lost: u64,
    pub root: Option<Root>,
}

struct OpenMessage {
    manifest: Manifest,
    packets: u64,
    /// When its next packet could leave, if nothing else were in the way.
    ready: Time,
    evidence: Evidence,
}

#[derive(Default)]
struct OpenMessages(BTreeMap<MessageId, OpenMessage>);

impl OpenMessages {
    /// A packet that was sent twice may outlive its message.
    fn of(&mut self, packet: Transmission) -> Option<&mut OpenMessage> {
        let (&(source, first), message) =
            self.0.range_mut(..=(packet.source, packet.sequence)).next_back()?;
        (source == packet.source && u64::from(packet.sequence - first) < message.packets).then_some(message)
    }
}

impl<'a> Tracer<'a> {
    /// It will follow so many of the `slowest` messages.
    pub fn new(network: &'a Network, slowest: usize) -> Self {
        Self {
            network,
            links: Links::default(),
            accounts: Accounts::default(),
            flights: HashMap::default(),
            open: OpenMessages::default(),
            slowest: BTreeMap::new(),
            wanted: slowest,
        }
    }

    /// Takes the next event, or none for the start of the run, with what was sent and observed.
    pub fn watch(
        &mut self,
        event: Option<&Envelope<Event>>,
        sends: &[Envelope<Event>],
        seen: &[Observation],
    ) {
        if let Some(event) = event {
            self.on_event(event, sends, seen);
        }
        for sent in sends {
            if let Event::Manifest(Announcement { source, manifest }) = sent.event {
                let (packets, evidence) =
                    (self.network.transport.packets(manifest.size), Evidence::default());
                let message = OpenMessage { manifest, packets, ready: manifest.created, evidence };
                self.open.0.insert((source, manifest.first), message);
            }
        }
        let network = self.network;
        sends.iter().filter_map(|sent| Crossing::of(sent, network)).for_each(|it| self.on_crossing(&it));
        for observation in seen {
            if let (Some(event), &Observation::Lost { packet, time, site }) = (event, observation) {
                self.on_drop(event.to, packet, time, site);
            }
        }
    }

    fn on_event(&mut self, event: &Envelope<Event>, sends: &[Envelope<Event>], seen: &[Observation]) {
        let (here, now) = (event.to, event.key.time());
        match event.event {
            Event::Signal(Signal::Resume { port, .. }) => self.links.release((here, port), now),
            Event::Credit { port, .. }
                if sends.iter().any(|sent| matches!(sent.event, Event::Arrival(_))) =>
            {
                self.links.release((here, port), now);
            }
            _ => {}
        }
        let Some(packet) = Cargo::of(&event.event, self.network).and_then(|cargo| cargo.data) else { return };
        match self.network.placement.node(here) {
            Node::Router(_) => {
                self.flights.entry(packet).and_modify(|flight| flight.ready = now);
            }
            Node::Endpoint(destination) => {
                let flight = self.flights.remove(&packet);
                if seen.iter().any(|observation| matches!(observation, Observation::Completed(_))) {
                    self.complete(
                        packet,
                        flight.map_or_else(Vec::new, |flight| flight.hops),
                        destination,
                        now,
                    );
                }
            }
        }
    }

    fn on_crossing(&mut self, crossing: &Crossing) {
        self.links.book(crossing, self.network);
        let &Crossing { ref cargo, link: Wiring { id: link, name, .. }, start, end } = crossing;
        let Some(packet) = cargo.data else { return };
        if cargo.is_trimmed {
            // Only the switch that trims it still has its flight.
            if self.flights.remove(&packet).is_some() {
                self.note_loss(packet, Root { link, reason: Reason::Congested }, start);
            }
            return;
        }
        let Some(message) = self.open.of(packet) else { return drop(self.flights.remove(&packet)) };
        let flight = self.flights.entry(packet).or_insert(Flight { hops: Vec::new(), ready: message.ready });
        if name.from == Node::Endpoint(packet.source) {
            message.ready = end;
        }
        let (ready, input) = (flight.ready.min(start), flight.hops.last().map(|hop| hop.link));
        let root = self.links.root_of_wait(crossing, ready, input, self.network);
        flight.hops.push(Hop { link, ready, start, root });
        let Some(root) = root else { return };
        message.evidence.note_wait(root, start - ready);
        let account = self.accounts.entry(root).or_default();
        if root.link == link {
            account.note_wait((message.manifest.entry, cargo.bytes), [ready, start]);
        } else {
            account.victims.insert(link);
        }
    }

    fn on_drop(&mut self, here: LpId, packet: Transmission, time: Time, site: DropSite) {
        let (network, flight) = (self.network, self.flights.remove(&packet));
        let mut to = |lp, port| self.links.enter(Wiring::between(here, (lp, port), network)).wiring.id;
        let (link, reason) = match site {
            DropSite::Link(lp, port) if network.faults.is_down(lp, port, time) => {
                (to(lp, port), Reason::Down)
            }
            DropSite::Link(lp, port) => (to(lp, port), Reason::Corrupting),
            DropSite::Queue(lp, port) => (to(lp, port), Reason::Congested),
            DropSite::NoPath => match flight.as_ref().and_then(|flight| flight.hops.last()) {
                Some(hop) => (hop.link, Reason::NoPath),
                None => return,
            },
        };
        self.note_loss(packet, Root { link, reason }, time);
    }

    fn note_loss(&mut self, packet: Transmission, root: Root, time: Time) {
        let Some(OpenMessage { manifest, evidence, .. }) = self.open.of(packet) else { return };
        let transport = &self.network.transport;
        let bytes = transport.wire_bytes(manifest.size.0.min(transport.mtu.into()) as u32);
        evidence.note_loss(root, time);
        self.accounts.entry(root).or_default().note_loss((manifest.entry, bytes), time);
    }

    fn complete(&mut self, last: Transmission, hops: Vec<Hop>, destination: EndpointId, now: Time) {
        let id = self.open.of(last).map(|message| (last.source, message.manifest.first));
        let Some((id, message)) = id.and_then(|id| self.open.0.remove_entry(&id)) else { return };
        let (network, OpenMessage { manifest, packets, evidence, .. }) = (self.network, message);
        // In an idle network, its last packet would have waited only for its other packets.
        let before_last = Bytes((packets - 1) * u64::from(network.transport.largest_packet()));
        let due = manifest.created + network.injection_bandwidth.time_for(before_last);
        let waits = hops.iter().skip(1).map(|hop| hop.start - hop.ready);
        let delay = waits.fold(last.sent.saturating_sub(due), Time::saturating_add);
        let (lost, root) = (evidence.lost, evidence.charge(delay, now, true, &mut self.accounts));
        let journey = Journey { destination, manifest, hops, lost, root };
        self.slowest.insert((Reverse(now - manifest.created), id), journey);
        if self.slowest.len() > self.wanted {
            self.slowest.pop_last();
        }
    }

    /// Charges the messages that never arrived with all their time until the `end` of the run, and counts them.
    pub(super) fn close(&mut self, end: Time) -> usize {
        let open = std::mem::take(&mut self.open.0);
        let count = open.len();
        for OpenMessage { manifest, evidence, .. } in open.into_values() {
            evidence.charge(end.saturating_sub(manifest.created), end, false, &mut self.accounts);
        }
        count
    }
}
