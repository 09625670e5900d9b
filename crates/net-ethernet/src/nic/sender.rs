//! The sending half of an Ethernet NIC: its messages and connections, and what answers and timers do to them.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use warpsim_model::{Impossible, Portable, Random, Time, ensure};
use warpsim_net_base::ids::{EndpointId, PortId};
use warpsim_net_design::Network;
use warpsim_net_design::wire::frame::{Flag, Frame, Kind};
use warpsim_net_design::wire::signal::{Loss, Signal};
use warpsim_net_design::wire::telemetry::Record;
use warpsim_net_device::link_layer::link_end::Far;
use warpsim_net_device::out_of_band;
use warpsim_net_device::timer::next_check;
use warpsim_net_figures::observation::Observation;
use warpsim_net_figures::readings::ConnectionReading;
use warpsim_net_figures::stall::{SenderStalls, WindowStall};

use super::connection::{Congestion, Connection, Expiry, Insistence, NicContext, Seed, WaitsFor};
use super::handle::Handle;
use super::idle::IdleConnections;
use super::link_layer::{Context, LinkLayer};
use super::ready::Ready;
use super::table::{Listed, Table};
use super::terms_cache::TermsCache;
use super::timers::{Timer, Timers};
use crate::port::{Port, PortCounters};

/// The first of the seed's streams from which NICs draw entropies. With the endpoints' own, a change of transport
/// would change the traffic too.
const STREAMS: u64 = 16 << 32;

/// What every packet needs comes first.
#[derive(Debug, Serialize, Deserialize, Portable)]
#[serde(bound = "")]
#[repr(C)]
pub struct Sender<L: LinkLayer> {
    pub id: EndpointId,
    /// The plane that is offered the next packet first.
    pub(super) next_plane: u16,
    /// Whether any of its connections has ever had a silent plane. Until then none need be asked.
    pub(super) has_met_silence: bool,
    /// Whether a timer is set for its [lone packets](super::lone).
    pub(super) reviews_lone_packets: bool,
    /// When it next looks for a packet to send, or [`Time::MAX`].
    pub(super) wake_at: Time,
    pub(super) random: Random,
    /// One into each plane.
    #[serde(with = "warpsim_model::in_bulk")]
    pub ports: Vec<Port>,
    pub ready: Ready,
    pub(super) connections: Table<Connection, Seed>,
    /// Those of its receiving half too.
    pub(super) timers: Timers,
    /// No data packet is to start sooner, in any plane.
    pub(super) earliest_start: Time,
    /// When a request for grants, of any connection, was last answered after more than a timeout. A prompt answer says nothing
    /// of another connection's silence: that one may be cut off, and must not back off.
    late_answer_at: Time,
    pub(super) next_sequence: u32,
    pub(super) idle: IdleConnections<Congestion>,
    #[serde(skip)]
    pub(super) terms: TermsCache,
    pub messages_sent: u64,
    pub retransmitted: u64,
    /// The messages that it has given up because of `transport.max_trims`.
    pub trimmed_out: u32,
    /// For each port, once any has been paused.
    pub counters: Vec<PortCounters>,
    /// Few endpoints have any.
    pub window_stalls: Option<Box<SenderStalls>>,
    /// For how long all its links have stood idle in the measuring window while congestion held a connection back.
    pub held_back: Time,
    pub link: L,
}

impl<L: LinkLayer> Sender<L> {
    pub fn new(id: EndpointId, link: L, network: &Network, cx: &Context<L>) -> Self {
        let planes = network.planes();
        let ports = (0..planes).map(|plane| {
            let (router, port, link) = network.placement.attachment(id, plane as u8, &*network.topology);
            Port::new(network, Far::Router, cx.link_to(network.placement.router_lp(router)), port, link)
        });
        let [address] = network.placement.addresses.of([id]);
        Self {
            id,
            ports: ports.collect(),
            connections: Table::default(),
            timers: Timers::default(),
            ready: Ready::new(network.nic().shape),
            next_plane: (address % u64::from(planes)) as u16,
            has_met_silence: false,
            reviews_lone_packets: false,
            earliest_start: Time::ZERO,
            wake_at: Time::MAX,
            late_answer_at: Time::ZERO,
            random: Random::new(network.seed, STREAMS + address),
            next_sequence: 0,
            idle: IdleConnections::default(),
            terms: TermsCache::default(),
            messages_sent: 0,
            retransmitted: 0,
            trimmed_out: 0,
            counters: Vec::new(),
            window_stalls: None,
            held_back: Time::ZERO,
            link,
        }
    }

    pub fn read_connections(&self, peer: EndpointId, now: Time, network: &Network) -> Vec<ConnectionReading> {
        let nic = NicContext { design: network.nic(), me: self.id, now, waiting_flows: 0 };
        let waiting =
            self.connections.seeds().filter(|&(other, _)| other == peer).map(|(_, seed)| {
                seed.connection((self.id, peer), &mut TermsCache::default(), network).read(nic)
            });
        let busy = self.connections.iter().filter(|it| it.destination == peer);
        busy.map(|it| it.read(nic)).chain(waiting).collect()
    }

    /// The destination of each part that it has neither seen acknowledged nor given up.
    pub fn held_parts(&self) -> impl Iterator<Item = EndpointId> {
        let busy = self.connections.iter().flat_map(|it| it.firsts().map(|_| it.destination));
        busy.chain(self.connections.seeds().map(|(destination, _)| destination))
    }

    /// Takes an acknowledgement or a grant. Returns its connection if there is anything to [act on](Self::act_on_answer).
    #[inline(always)]
    pub fn on_answer(
        &mut self,
        (answer, kind): (&Frame, Kind),
        network: &Network,
        cx: &mut Context<L>,
    ) -> Result<Option<Handle>, Impossible> {
        let nic = self.nic(network, cx);
        let found = match kind {
            // It may name its connection by a part that is closed.
            Kind::Grant => {
                self.connections.find(answer.source(), answer.sequence).and_then(|(handle, it)| {
                    (it.first() == answer.sequence || it.queue.number_of(answer.sequence).is_some())
                        .then_some((handle, it, 0))
                })
            }
            _ => find(&mut self.connections, answer.source(), answer.sequence),
        };
        let Some((handle, connection, packet)) = found else {
            ensure!(answer.sequence < self.next_sequence, "a packet is answered that has not been sent");
            return Ok(None);
        };
        connection.on_answer((answer, kind), packet, nic, network)?;
        // One that has watched a packet has no timer.
        set_timer((handle, connection), &mut self.timers, nic.now);
        let calls_for_action = kind == Kind::Nack
            || connection.waits_for == WaitsFor::Answer && connection.has_backlog()
            || connection.has_completed_part();
        if kind == Kind::Grant && answer.has(Flag::Probe) && nic.now > answer.sent() + connection.timeout {
            self.late_answer_at = nic.now;
        }
        Ok(calls_for_action.then_some(handle))
    }

    /// Closes the parts that an `answer` has completed, and sends what it allows. Returns those parts' packets, if any
    /// traffic awaits them.
    #[inline]
    pub fn act_on_answer(
        &mut self,
        handle: Handle,
        answer: &Frame,
        network: &Network,
        cx: &mut Context<L>,
    ) -> Vec<Range<u32>> {
        let mut completed = Vec::new();
        while self.connections.get(handle).is_some_and(|connection| connection.has_completed_part()) {
            let packets = self.close_part(handle, true, network, cx);
            completed.extend(packets.filter(|_| network.traffic_awaits_acks));
        }
        if answer.kind() == Kind::Nack {
            self.probe_planes(handle, network, cx);
        }
        let Some(connection) = self.connections.get(handle) else { return completed };
        if answer.kind() == Kind::Nack && connection.trims_of_oldest() > network.nic().max_trims {
            self.trimmed_out += self.give_up(handle, network, cx);
        } else if connection.waits_for == WaitsFor::Answer {
            let stall = connection
                .window_round_trip(cx.now())
                .map(|it| (it, connection.window_overcharge(network.nic())));
            self.schedule(handle, network, cx);
            match stall {
                _ if self.ready.flows == 0 => {}
                _ if !network.recording.window.contains(cx.now()) => self.serve(network, cx),
                Some(stall) => self.serve_after_stall(answer, stall, network, cx),
                None => self.serve_after_congestion(network, cx),
            }
        }
        completed
    }

    /// Sends what an `answer` has made room for in a full window, and records how long links stood idle for want of it.
    fn serve_after_stall(
        &mut self,
        answer: &Frame,
        (round_trip, overcharge): (Time, f32),
        network: &Network,
        cx: &mut Context<L>,
    ) {
        let now = cx.now();
        let idle = |ports: &[Port]| -> u64 {
            ports.iter().map(|port| now.saturating_sub(port.data_gone_at).min(round_trip).0).sum()
        };
        let before = idle(&self.ports);
        self.serve(network, cx);
        // One idle port is only its share of an idle NIC.
        let duration = Time((before - idle(&self.ports)) / self.ports.len() as u64);
        if duration > Time::ZERO {
            let stall = WindowStall::of_frame(answer, duration, round_trip, overcharge);
            self.window_stalls.get_or_insert_default().add(stall);
            cx.observe(Observation::WindowStall(stall));
        }
    }

    /// The same for a connection that waited for anything but its largest window.
    fn serve_after_congestion(&mut self, network: &Network, cx: &mut Context<L>) {
        let gone_at = |ports: &[Port]| ports.iter().map(|port| port.data_gone_at).max().unwrap_or_default();
        let idle_since = gone_at(&self.ports);
        self.serve(network, cx);
        if gone_at(&self.ports) > idle_since {
            self.held_back += cx.now().saturating_sub(idle_since);
        }
    }

    pub fn on_pause(&mut self, plane: PortId, class: u8, cx: &mut Context<L>) -> Result<(), Impossible> {
        self.counters.resize(self.ports.len(), PortCounters::default());
        self.ports[plane.index()].pause(class, &mut self.counters[plane.index()], cx)
    }

    pub fn on_resume(
        &mut self,
        plane: PortId,
        class: u8,
        network: &Network,
        cx: &mut Context<L>,
    ) -> Result<(), Impossible> {
        self.counters.resize(self.ports.len(), PortCounters::default());
        self.ports[plane.index()].resume(class, &mut self.counters[plane.index()], cx.now())?;
        self.serve(network, cx);
        Ok(())
    }

    pub fn on_timeout(
        &mut self,
        handle: Handle,
        network: &Network,
        cx: &mut Context<L>,
    ) -> Result<(), Impossible> {
        let (nic, planes) = (self.nic(network, cx), self.ports.len());
        let Some(connection) = self.connections.get(handle) else { return Ok(()) };
        let plane = connection.plane_of_request(planes, &mut self.random, nic);
        let is_blocked = connection.waits_for == WaitsFor::Answer;
        connection.follow_path(nic, network);
        connection.note_late_answer(self.late_answer_at);
        match connection.expire(plane, &mut self.random, nic)? {
            Expiry::GiveUp => _ = self.give_up(handle, network, cx),
            Expiry::Request(request) => self.send_control(&request, PortId(plane as u16), network, cx),
            Expiry::Nothing if is_blocked => self.schedule(handle, network, cx),
            Expiry::Nothing => {}
        }
        if let Some(connection) = self.connections.get(handle) {
            let check = connection.next_check(nic.now);
            connection.has_timer = check.is_some();
            if let Some(time) = check {
                self.timers.set(time, Timer::Timeout(handle));
            }
        }
        self.probe_planes(handle, network, cx);
        self.serve(network, cx);
        Ok(())
    }

    /// Asks whether a connection's [silent planes](super::plane_watch) are back, if it is time to.
    #[inline]
    pub(super) fn probe_planes(&mut self, handle: Handle, network: &Network, cx: &mut Context<L>) {
        let nic = self.nic(network, cx);
        let Some(connection) = self.connections.get(handle).filter(|it| it.has_silent_planes()) else {
            return;
        };
        self.has_met_silence = true;
        for (probe, plane) in connection.probe_planes(&mut self.random, nic) {
            self.send_control(&probe, plane, network, cx);
        }
    }

    /// Hears that a watched packet is lost, or the answer to it.
    pub fn on_loss(&mut self, destination: EndpointId, sequence: u32, cause: Loss, cx: &mut Context<L>) {
        let chance = self.random.fraction();
        if let Some((handle, connection, packet)) = find(&mut self.connections, destination, sequence) {
            connection.on_loss(packet, cause, chance, cx.now());
            set_timer((handle, connection), &mut self.timers, cx.now());
        }
    }

    pub fn on_telemetry(&mut self, record: Record, network: &Network) {
        let (destination, sequence) = record.packet();
        self.sprout(destination, network);
        if let Some((_, connection, packet)) = find(&mut self.connections, destination, sequence) {
            connection.telemetry.get_or_insert_default().add(packet, record.reading(&network.links));
        }
    }

    /// Fails all of a connection's messages, as a queue pair in error does, and returns their number.
    fn give_up(&mut self, handle: Handle, network: &Network, cx: &mut Context<L>) -> u32 {
        std::iter::from_fn(|| self.close_part(handle, false, network, cx)).count() as u32
    }

    /// Forgets a connection's first part, which `is_acknowledged` or else given up, and returns its packets. The
    /// connection goes with its last part.
    fn close_part(
        &mut self,
        handle: Handle,
        is_acknowledged: bool,
        network: &Network,
        cx: &mut Context<L>,
    ) -> Option<Range<u32>> {
        let nic = self.nic(network, cx);
        let connection = self.connections.get(handle)?;
        let ((packets, has_more), destination, first) =
            (connection.queue.pop(), connection.destination, connection.first());
        let is_kept = !has_more && is_acknowledged && connection.is_worth_keeping(nic);
        self.connections.close_part(handle, packets.start);
        if is_kept {
            self.connections.take(handle, &mut self.timers, nic.now)?.rest(&mut self.idle, nic.now);
        } else if !has_more {
            self.connections.remove(handle, &mut self.timers, nic.now);
        }
        if !is_acknowledged || network.recording.messages {
            let close = Signal::Close { source: self.id, first: packets.start, is_acknowledged };
            out_of_band::send_ahead(self.id, destination, L::event(close), network, cx);
        }
        if !has_more && nic.design.needs.grants.is_some() {
            // How soon it could come depends on the network's shortest link, which no packet may take.
            let delays = [out_of_band::idle_delay, out_of_band::delay_ahead]
                .map(|delay| delay([self.id, destination], network));
            let end = L::event(Signal::EndOfGrants { source: self.id, first });
            cx.send(network.placement.endpoint_lp(destination), delays[0].max(delays[1]), end);
        }
        Some(packets)
    }

    /// For a connection that has no credit for a new message. Its last packet asked for nothing, so its receiver may
    /// never grant more.
    #[cold]
    pub(super) fn ask_for_grants(&mut self, handle: Handle, network: &Network, cx: &mut Context<L>) {
        let (nic, planes) = (self.nic(network, cx), self.ports.len());
        let Some(connection) = self.connections.get(handle) else { return };
        let plane = connection.plane_of_request(planes, &mut self.random, nic);
        let request = connection.request(false, Insistence::Full, plane, &mut self.random, nic);
        self.send_control(&request, PortId(plane as u16), network, cx);
    }

    #[inline(always)]
    pub(super) fn nic<'a>(&self, network: &'a Network, cx: &Context<L>) -> NicContext<'a> {
        let design = network.nic();
        NicContext { design, me: self.id, now: cx.now(), waiting_flows: self.ready.flows }
    }
}

/// The connection that has a packet, and the packet's number there.
#[inline(always)]
fn find(
    connections: &mut Table<Connection, Seed>,
    destination: EndpointId,
    sequence: u32,
) -> Option<(Handle, &mut Connection, u32)> {
    let (handle, connection) = connections.find(destination, sequence)?;
    connection.queue.number_of(sequence).map(|packet| (handle, connection, packet))
}

/// A connection has one timer. It is not moved when packets are answered.
#[inline(always)]
pub(super) fn set_timer((handle, connection): (Handle, &mut Connection), timers: &mut Timers, now: Time) {
    if !std::mem::replace(&mut connection.has_timer, true) {
        timers.set(next_check(now + connection.timeout, now, now), Timer::Timeout(handle));
    }
}
