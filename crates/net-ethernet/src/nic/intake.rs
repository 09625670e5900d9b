//! How a sender takes a new message: it tells the receiver, and puts each part on a connection.

use warpsim_model::{Bandwidth, Impossible};
use warpsim_net_base::ids::EndpointId;
use warpsim_net_design::Network;
use warpsim_net_design::entropy::plane_of;
use warpsim_net_design::nic::Terms;
use warpsim_net_design::part::{Lane, Part, parts};
use warpsim_net_design::wire::event::{Announcement, Event};
use warpsim_net_design::wire::signal::Signal;
use warpsim_net_device::host::view::HostInterface;
use warpsim_net_device::out_of_band;
use warpsim_net_device::submission::Submission;

use super::connection::{Congestion, Connection, Seed, WaitsFor};
use super::handle::Handle;
use super::link_layer::{Context, LinkLayer};
use super::sender::Sender;
use super::table::{Key, Listed};
use super::timers::Timer;

/// A new connection stays a seed if so many wait for the link before it.
const AHEAD_OF_SEED: u32 = 4;

impl<L: LinkLayer> HostInterface<L::Model> for Sender<L> {
    fn id(&self) -> EndpointId {
        self.id
    }

    fn next_sequence(&self) -> u32 {
        self.next_sequence
    }

    fn bandwidth(&self, network: &Network) -> Bandwidth {
        Bandwidth(self.ports.iter().map(|port| network.links[port.link].bandwidth.0).sum())
    }

    fn submit(
        &mut self,
        message: Submission,
        network: &Network,
        cx: &mut Context<L>,
    ) -> Result<(), Impossible> {
        let manifest = message.numbered(&mut self.next_sequence, &network.transport)?.manifest;
        let (to, class) = (message.destination, network.classes[manifest.entry.index()]);
        self.messages_sent += 1;
        let announcement = Event::Manifest(Announcement { source: self.id, manifest });
        out_of_band::send_ahead(self.id, to, announcement, network, cx);
        for part in parts(manifest, network) {
            self.enqueue((to, class), part, network, cx);
        }
        // Otherwise it will be woken when a link is free, or before.
        if self.ports.iter().any(|port| port.free_at <= cx.now() || port.free_at < self.wake_at) {
            self.serve(network, cx);
        }
        Ok(())
    }
}

impl<L: LinkLayer> Sender<L> {
    /// Puts a part of a message on its connection.
    #[inline(always)]
    fn enqueue(&mut self, (to, class): (EndpointId, u8), part: Part, network: &Network, cx: &mut Context<L>) {
        let (design, is_known) = (network.nic(), self.connections.has(to));
        if is_known && self.join(to, part, network, cx) {
            return;
        }
        let entropy_of = |lane: Lane| lane.first_entropy([self.id, to], network);
        let entropy = part.lane.map_or_else(|| self.random.bits() as u16, entropy_of);
        let seed = Seed::new(part, class, entropy, cx.now());
        if (self.ready.flows >= AHEAD_OF_SEED || seed.is_lone(design))
            && design.starts_at_once
            && !is_known
            && part.lane.is_none_or(|lane| !self.idle.has((to, lane)))
        {
            let queue = design.shape.queue(plane_of(entropy, self.ports.len()), class);
            return self.ready.push(queue, self.connections.sow(to, seed));
        }
        self.open(to, &seed, network, cx);
    }

    /// Adds a part to the connection of its lane, and says whether that is busy.
    #[inline(never)]
    fn join(&mut self, to: EndpointId, part: Part, network: &Network, cx: &mut Context<L>) -> bool {
        self.sprout(to, network);
        let key = Key { peer: to, lane: part.lane, first: part.first };
        let Some((handle, connection)) = self.connections.join(key) else { return false };
        let had_backlog = connection.has_backlog();
        if connection.has_sent_all() {
            let (source, since, bytes) = (self.id, connection.first(), connection.queue.bytes as u32);
            let sequel = Signal::Sequel { source, first: part.first, since, bytes };
            out_of_band::send_ahead(source, to, L::event(sequel), network, cx);
        }
        connection.queue.push(part);
        connection.has_yet_to_ask |= !had_backlog && network.nic().needs.grants.is_some();
        let is_blocked = !had_backlog && connection.waits_for == WaitsFor::Answer;
        self.go_on(handle, is_blocked, network, cx);
        true
    }

    /// Makes a new connection at once.
    #[inline(never)]
    fn open(&mut self, to: EndpointId, seed: &Seed, network: &Network, cx: &mut Context<L>) {
        let (nic, serial) = (self.nic(network, cx), self.connections.draw_serial());
        let kept = seed.key(to).lane.and_then(|lane| self.idle.take((to, lane), nic.now));
        let terms = seed.terms((self.id, to), kept.as_ref().map(Congestion::way), &mut self.terms, network);
        let (handle, connection) = self.plant((serial, to), seed, &terms, network);
        if let Some(kept) = kept {
            connection.recall(kept, &terms, nic);
        }
        connection.has_yet_to_ask = nic.design.needs.grants.is_some();
        self.go_on(handle, true, network, cx);
    }

    #[inline(always)]
    fn go_on(&mut self, handle: Handle, is_blocked: bool, network: &Network, cx: &mut Context<L>) {
        if is_blocked {
            self.schedule(handle, network, cx);
        }
        // A connection of short messages never lasts until its timer.
        if self.has_met_silence {
            self.probe_planes(handle, network, cx);
        }
    }

    /// Makes the connection of a peer's seed, if it has one.
    #[inline(never)]
    pub(super) fn sprout(&mut self, peer: EndpointId, network: &Network) -> Option<Handle> {
        let (serial, seed) = self.connections.take_seed(peer)?;
        let terms = seed.terms((self.id, peer), None, &mut self.terms, network);
        let me = self.id;
        let (handle, connection) = self.plant((serial, peer), &seed, &terms, network);
        if let Some(due) = connection.catch_up_with(&seed, me, network) {
            self.timers.set(due, Timer::Timeout(handle));
        }
        Some(handle)
    }

    #[inline(never)]
    fn plant(
        &mut self,
        (serial, peer): (u32, EndpointId),
        seed: &Seed,
        terms: &Terms,
        network: &Network,
    ) -> (Handle, &mut Connection) {
        self.connections.add(
            serial,
            seed.key(peer),
            #[inline(always)]
            || Connection::new(peer, seed, terms, network),
        )
    }
}
