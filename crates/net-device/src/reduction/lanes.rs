//! How reductions share a link with other traffic, and get over its losses.
//!
//! They have buffers of their own, so they need no credit and no pause holds them. A busy link gives them every other turn.
//! The turn in between is one packet, or as many small ones as take as long as theirs did.
//! Under wormhole switching their turn is a flit, for as long as other traffic uses the link too. A NIC books many flits at once,
//! and their turn is then as many.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use warpsim_model::{Context, Portable, Time};
use warpsim_net_base::containers::capacity::ReleaseSpare;
use warpsim_net_base::containers::portable_map::PortableMap;
use warpsim_net_base::ids::PortId;
use warpsim_net_design::Network;
use warpsim_net_design::wire::event::Event;
use warpsim_net_design::wire::reduction::{Piece, Signal};
use warpsim_net_figures::observation::Observation;
use warpsim_net_figures::traced::SentPiece;
use warpsim_net_topology::layout::placement::Node;

use crate::any_network::AnyNetwork;
use crate::link_layer::link_end::{Far, Loan, Stretch};

/// A device, as far as lanes need it.
pub trait Lender {
    type Model: AnyNetwork;

    fn lend(
        &mut self,
        port: PortId,
        stretch: Stretch,
        network: &Network,
        cx: &mut Context<Self::Model>,
    ) -> Loan<'_>;

    fn free_at(&mut self, port: PortId, network: &Network, cx: &mut Context<Self::Model>) -> Time;
}

/// A device's links, for one event.
pub struct Outlet<'a, 'cx, D: Lender> {
    pub device: &'a mut D,
    pub network: &'a Network,
    pub cx: &'a mut Context<'cx, D::Model>,
}

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct Lanes(PortableMap<PortId, Lane>);

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
struct Lane {
    next_turn: Time,
    /// From the end of its last packet, other traffic may keep the link for as long as that one took.
    others_turn: [Time; 2],
    /// The bytes of its first packet that have left as flits.
    sent: u32,
    /// How long a flit takes on its link, once it has had a turn.
    flit_time: Option<Time>,
    /// Whether other traffic has used the link since its latest packet began.
    is_shared: bool,
    /// While any wait, a [`Signal::Turn`] is on its way.
    waiting: VecDeque<Piece>,
}

impl Lanes {
    pub fn send(&mut self, piece: Piece, outlet: &mut Outlet<impl Lender>) {
        outlet.cx.observe(Observation::PieceQueued(piece.id()));
        let lane = self.0.entry(piece.port, Lane::default);
        lane.waiting.push_back(piece);
        if lane.waiting.len() == 1 {
            lane.serve(outlet);
        }
    }

    pub fn on_turn(&mut self, port: PortId, outlet: &mut Outlet<impl Lender>) {
        self.0.entry(port, Lane::default).serve(outlet);
    }

    /// The packets that have yet to leave for the first time.
    pub fn unsent(&self) -> impl Iterator<Item = &Piece> {
        self.0.iter().flat_map(|(_, lane)| &lane.waiting).filter(|piece| piece.retries == 0)
    }

    /// When a port's next turn is, unless a packet of some sort waits for it already.
    pub fn next_turn_unless(&self, port: PortId, is_of_sort: impl Fn(&Piece) -> bool) -> Option<Time> {
        let Some(lane) = self.0.get(port) else { return Some(Time::ZERO) };
        (!lane.waiting.iter().any(is_of_sort)).then_some(lane.next_turn)
    }
}

impl Lane {
    fn serve(&mut self, outlet: &mut Outlet<impl Lender>) {
        let now = outlet.cx.now();
        let [from, until] = self.others_turn;
        if let Some(next) = self.waiting.front().filter(|_| self.next_turn <= now && from < now) {
            let free_at = outlet.device.free_at(next.port, outlet.network, outlet.cx);
            self.is_shared |= free_at > from;
            if (now..until).contains(&free_at) {
                self.next_turn = free_at + Time(1);
            }
        }
        if let Some(&piece) = self.waiting.front().filter(|_| self.next_turn <= now) {
            let stretch = self.take_stretch(piece, outlet);
            outlet.transmit(piece, stretch, self);
        }
        match self.waiting.front() {
            Some(next) => outlet.cx.schedule(self.next_turn - now, Event::Reduction(Signal::Turn(next.port))),
            None => self.waiting.release_spare(),
        }
    }

    /// Takes what goes in this turn of its first `piece`. A whole packet would hold up every FIFO whose head wants the link.
    fn take_stretch(&mut self, piece: Piece, outlet: &mut Outlet<impl Lender>) -> Stretch {
        let network = outlet.network;
        let whole = network.transport.wire_bytes(piece.payload);
        let is_in_flits = self.sent > 0 || std::mem::take(&mut self.is_shared) && network.router.is_wormhole;
        let most = if is_in_flits {
            self.flits_of_turn(piece.port, outlet).saturating_mul(network.router.credit_unit)
        } else {
            whole
        };
        let bytes = most.min(whole - self.sent);
        self.sent += bytes;
        let completes = (self.sent == whole).then_some(whole);
        if completes.is_some() {
            self.waiting.pop_front();
            self.sent = 0;
        }
        Stretch { bytes, completes }
    }

    /// As many as others have booked ahead of it, and one at least.
    fn flits_of_turn(&self, port: PortId, Outlet { device, network, cx }: &mut Outlet<impl Lender>) -> u32 {
        let Some(Time(flit)) = self.flit_time else { return 1 };
        // Rounding can make a flit a picosecond longer.
        let since = cx.now().max(self.others_turn[0]) + Time(1);
        let Time(booked) = device.free_at(port, network, cx).saturating_sub(since);
        booked.div_ceil(flit.max(1)).clamp(1, u32::MAX.into()) as u32
    }
}

impl<D: Lender> Outlet<'_, '_, D> {
    /// Gives a packet the next free `stretch` of its link, and sets its `lane`'s next turn and that of others.
    fn transmit(&mut self, piece: Piece, stretch: Stretch, lane: &mut Lane) {
        let Self { device, network, cx } = self;
        let Loan { end, start, gets_across } = device.lend(piece.port, stretch, network, cx);
        let (transport, link) = (&network.transport, &network.links[end.link]);
        let (wait, length) = (start - cx.now(), end.free_at - start);
        cx.observe(Observation::PieceSent(SentPiece {
            id: piece.id(),
            bytes: transport.wire_bytes(piece.payload),
            stretch: stretch.bytes,
            is_whole: stretch.completes.is_some(),
            far_end: end.far_end(),
            start,
            gets_across,
        }));
        // The last picosecond lets any other packet that waits for the link go first.
        lane.next_turn = cx.now() + length + wait.min(link.time_for(transport.largest_packet())) + Time(1);
        // A FIFO can't use each turn between two flits, so what is left of those adds up, to a packet's time at most.
        let rest = link.time_for(transport.wire_bytes(piece.payload) - stretch.bytes);
        let unused = lane.others_turn[1].saturating_sub(start).min(rest);
        lane.others_turn = [end.free_at, end.free_at + length + unused];
        lane.flit_time = Some(link.time_for(network.router.credit_unit));
        if stretch.completes.is_none() {
            return;
        }
        if piece.retries == 0 && matches!(network.placement.node(cx.me()), Node::Endpoint(_)) {
            cx.observe(Observation::Sent { time: cx.now(), retry: false });
        }
        if !gets_across {
            cx.observe(Observation::OtherLost { time: start, site: end.drop_site() });
        }
        if gets_across {
            let delay = if end.far == Far::Router { link.delay } else { Time::ZERO };
            let arrival = Signal::Arrival(Piece { port: end.peer_port, retries: 0, ..piece });
            cx.send_over(end.peer, wait + length + link.latency + delay, || Event::Reduction(arrival));
        } else if let Some(retries) = piece.retries.checked_add(1)
            && u32::from(retries) <= network.forest.max_retries
        {
            let timeout =
                wait + network.forest[piece.tree].timeout.unwrap_or(transport.rto(piece.retries.into()));
            cx.schedule(timeout, Event::Reduction(Signal::Resend(Piece { retries, ..piece })));
            cx.observe(Observation::ReductionLoss { time: cx.now(), is_final: false });
        } else {
            cx.observe(Observation::ReductionLoss { time: cx.now(), is_final: true });
        }
    }
}
