//! The messages that an endpoint has yet to send, and its window to each destination.
//!
//! Messages leave in the order of their creation, except that one which has to wait holds up no other destination. It steps
//! aside if its window is full. If its path is slower than the endpoint's link, it would only wait in the routers, so
//! destinations then take turns, packet by packet.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, Time};
use warpsim_net_base::containers::capacity::ReleaseSpare;
use warpsim_net_base::containers::portable_map::PortableMap;
use warpsim_net_base::ids::EndpointId;
use warpsim_net_design::Network;
use warpsim_net_design::transport::Transport;
use warpsim_net_design::wire::credit_signal::Signal;
use warpsim_net_design::wire::event::{Event, Manifest};
use warpsim_net_device::out_of_band::send_ahead;
use warpsim_net_device::outgoing::{Outgoing, Piece};
use warpsim_net_figures::observation::{Message, Observation};
use warpsim_net_topology::shortest_path;

use super::backlog::{Backlog, Flow};
use super::in_flight::InFlight;
use super::windows::Windows;
use crate::model::Context;

/// A destination is unreachable once the packets that were given up with no acknowledgement in between would fill its
/// window so often, counting each transmission, and they are not all just late. By default that is four windows, one after another.
const UNANSWERED_WINDOWS: u128 = 32;
/// So many destinations take turns at most. Messages for others wait in their order.
const MOST_TURNS: usize = 64;

/// The messages that have stepped aside.
#[derive(Debug, Default, Serialize, Deserialize, Portable)]
struct BlockedFlows {
    /// Their source's.
    window: u64,
    /// By destination. No list is empty.
    messages: PortableMap<EndpointId, Backlog>,
    /// The destinations whose first message has room, in the order of their turns. They go first, being older.
    resumed: VecDeque<EndpointId>,
    /// Whether all messages step aside, to take turns.
    takes_turns: bool,
    /// For some of those destinations, what has happened since the last acknowledgement.
    silences: PortableMap<EndpointId, Silence>,
}

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
struct Silence {
    /// The payload that has been given up.
    given_up: u64,
    /// Whether a watched transmission has been dropped, or the answer to one.
    has_loss: bool,
}

impl BlockedFlows {
    fn new(window: u64) -> Box<Self> {
        Box::new(Self { window, ..Self::default() })
    }

    fn set_aside(&mut self, message: Outgoing, source: EndpointId, network: &Network) {
        let destination = message.destination;
        let messages = self.messages.entry(destination, Backlog::default);
        messages.push(message, Flow { source, destination: Some(destination) }, network);
    }

    #[cold]
    #[inline(never)]
    fn end_silence(&mut self, destination: EndpointId) {
        self.silences.remove(destination);
    }

    /// Gives back a piece's room, and lets its destination's first message go if that waited for it.
    #[inline(never)]
    fn open_window(&mut self, piece: Piece, windows: &mut Windows, transport: &Transport) {
        let next = self.next_piece(piece.destination, transport);
        let waiting = next.filter(|&next| !windows.have_room(next, self.window));
        windows.open(piece);
        if waiting.is_some_and(|next| windows.have_room(next, self.window)) {
            self.resumed.push_back(piece.destination);
        }
    }

    fn can_resume(&self, destination: EndpointId, windows: &Windows, transport: &Transport) -> bool {
        self.next_piece(destination, transport).is_some_and(|piece| windows.have_room(piece, self.window))
    }

    fn next_piece(&self, destination: EndpointId, transport: &Transport) -> Option<Piece> {
        Some(self.messages.get(destination)?.front()?.next_piece(transport))
    }
}

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
#[repr(C)]
pub struct Outbox {
    queue: Backlog,
    windows: Windows,
    /// It exists only while messages are in it.
    blocked: Option<Box<BlockedFlows>>,
}

impl Outbox {
    #[inline(always)]
    pub fn push(&mut self, message: Outgoing, source: EndpointId, network: &Network) {
        if network.transport.may_take_turns {
            self.consider_turns(message.destination, source, network);
        }
        self.queue.push(message, Flow { source, destination: None }, network);
    }

    /// Has destinations take turns until none has anything left, if a new message or the one in front has a slower path.
    #[inline(never)]
    fn consider_turns(&mut self, destination: EndpointId, source: EndpointId, network: &Network) {
        let (front, blocked) =
            (self.queue.front().map(|message| message.destination), self.blocked.as_deref());
        let has_rivals =
            blocked.map_or(front.is_some_and(|front| front != destination), |it| !it.takes_turns);
        let resumed = blocked.and_then(|blocked| blocked.resumed.front().copied());
        if has_rivals
            && resumed.or(front).into_iter().chain([destination]).any(|to| narrows([source, to], network))
        {
            let window = network.window_of(source);
            self.blocked.get_or_insert_with(|| BlockedFlows::new(window)).takes_turns = true;
        }
    }

    /// Sets messages aside for their turns, as far as there are turns to be had.
    fn deal_turns(&mut self, source: EndpointId, network: &Network) {
        let Some(blocked) = self.blocked.as_mut().filter(|blocked| blocked.takes_turns) else { return };
        while let Some(&message) = self.queue.front() {
            let destination = message.destination;
            if blocked.messages.get(destination).is_none() {
                if blocked.resumed.len() >= MOST_TURNS {
                    break;
                } else if self.windows.have_room(message.next_piece(&network.transport), blocked.window) {
                    blocked.resumed.push_back(destination);
                }
            }
            self.queue.pop(network);
            blocked.set_aside(message, source, network);
        }
    }

    #[inline(always)]
    pub fn prefetch(&self, to_be_added: bool) {
        self.queue.prefetch(to_be_added);
    }

    #[inline(always)]
    pub fn prefetch_windows(&self) {
        self.windows.prefetch();
    }

    /// The next piece that its window lets go.
    #[inline(always)]
    pub fn peek(&mut self, source: EndpointId, network: &Network) -> Option<Piece> {
        if self.awaits_room() || self.windows.may_be_full(&network.transport) {
            return self.peek_past_full_windows(source, network);
        }
        Some(self.queue.front()?.next_piece(&network.transport))
    }

    #[inline(never)]
    fn peek_past_full_windows(&mut self, source: EndpointId, network: &Network) -> Option<Piece> {
        self.deal_turns(source, network);
        let transport = &network.transport;
        if let Some(blocked) = &self.blocked
            && let Some(&destination) = blocked.resumed.front()
        {
            return blocked.next_piece(destination, transport);
        }
        let window = network.window_of(source);
        loop {
            let message = self.queue.front()?;
            let destination = message.destination;
            let would_overtake =
                self.blocked.as_ref().is_some_and(|blocked| blocked.messages.get(destination).is_some());
            if !would_overtake && self.windows.have_room(message.next_piece(transport), window) {
                return Some(message.next_piece(transport));
            }
            let message = self.queue.pop(network)?;
            self.blocked.get_or_insert_with(|| BlockedFlows::new(window)).set_aside(message, source, network);
        }
    }

    /// Takes the piece that [`Self::peek`] gave, and returns its message's manifest if it is the first.
    #[inline(always)]
    pub fn take(&mut self, piece: Piece, in_flight: &InFlight, network: &Network) -> Option<Manifest> {
        if network.transport.reliable {
            self.windows.take(piece, in_flight, &network.transport);
        }
        match self.blocked.as_ref().is_some_and(|blocked| !blocked.resumed.is_empty()) {
            true => self.take_resumed(piece.destination, piece.payload, network),
            false => self.queue.advance(piece.payload, network),
        }
    }

    #[inline(never)]
    fn take_resumed(&mut self, destination: EndpointId, payload: u32, network: &Network) -> Option<Manifest> {
        let (blocked, transport) = (self.blocked.as_mut()?, &network.transport);
        blocked.resumed.pop_front();
        blocked.resumed.release_spare();
        let messages = blocked.messages.get_mut(destination)?;
        let manifest = messages.advance(payload, network);
        if messages.is_empty() {
            blocked.messages.remove(destination);
            blocked.silences.remove(destination);
        } else if blocked.can_resume(destination, &self.windows, transport) {
            blocked.resumed.push_back(destination);
        }
        self.blocked.take_if(|blocked| blocked.messages.is_empty());
        manifest
    }

    /// Notes that a destination has answered, even if too late.
    #[inline(always)]
    pub fn note_answer(&mut self, destination: EndpointId) {
        if let Some(blocked) = self.blocked.as_mut().filter(|blocked| !blocked.silences.is_empty()) {
            blocked.end_silence(destination);
        }
    }

    /// Notes that a watched transmission to a destination will not be answered.
    pub fn note_loss(&mut self, destination: EndpointId) {
        if let Some(blocked) =
            self.blocked.as_mut().filter(|blocked| blocked.messages.get(destination).is_some())
        {
            blocked.silences.entry(destination, Silence::default).has_loss = true;
        }
    }

    /// Gives back the room of a piece that was acknowledged.
    #[inline(always)]
    pub fn open_window(&mut self, piece: Piece, transport: &Transport) {
        match &mut self.blocked {
            Some(blocked) => blocked.open_window(piece, &mut self.windows, transport),
            None => self.windows.open(piece),
        }
    }

    /// Gives back the room of a piece that has had all its retries, and sends no more of its message, unless it may
    /// well be only late. If the destination is unreachable, all the messages that wait for its window fail.
    #[cold]
    pub fn give_up(
        &mut self,
        piece: Piece,
        may_be_late: bool,
        source: EndpointId,
        network: &Network,
        cx: &mut Context,
    ) {
        let (transport, destination) = (&network.transport, piece.destination);
        let has_failed = |message: &Outgoing| {
            !may_be_late && piece.sequence.wrapping_sub(message.manifest.first) < message.packets_sent
        };
        let mut drop_front = |queue: &mut Backlog, all: bool| {
            while queue.front().is_some_and(|message| all || has_failed(message))
                && let Some(message) = queue.pop(network)
            {
                abandon(message, source, network, cx);
            }
        };
        self.windows.open(piece);
        drop_front(&mut self.queue, false);
        let Some(blocked) = &mut self.blocked else { return };
        let Some(messages) = blocked.messages.get_mut(destination) else { return };
        let silence = blocked.silences.entry(destination, Silence::default);
        silence.given_up += u64::from(piece.payload);
        let unanswered = u128::from(silence.given_up) * (u128::from(transport.max_retries) + 1);
        drop_front(
            messages,
            silence.has_loss && unanswered >= UNANSWERED_WINDOWS * u128::from(blocked.window),
        );
        if messages.is_empty() {
            blocked.messages.remove(destination);
            blocked.silences.remove(destination);
        }
        blocked.resumed.retain(|&other| other != destination);
        if blocked.can_resume(destination, &self.windows, transport) {
            blocked.resumed.push_back(destination);
        }
        self.blocked.take_if(|blocked| blocked.messages.is_empty());
    }

    /// Whether any message has stepped aside, and so may wait for its window.
    #[inline]
    pub fn awaits_room(&self) -> bool {
        self.blocked.is_some()
    }

    /// The messages of which nothing has been sent.
    pub fn unstarted(&self, network: &Network) -> impl Iterator<Item = Outgoing> {
        let set_aside =
            self.blocked.iter().flat_map(|blocked| blocked.messages.iter().map(|(_, queue)| queue));
        let queues = std::iter::once(&self.queue).chain(set_aside);
        queues.flat_map(|queue| queue.messages(network)).filter(|message| message.packets_sent == 0)
    }
}

/// Whether the path between two endpoints has a link that is built slower than its first.
fn narrows(ends: [EndpointId; 2], network: &Network) -> bool {
    let path = shortest_path::links(ends, &*network.topology, &network.placement).unwrap_or_default();
    path.iter().any(|&link| network.links.full_rate(link) < network.links.full_rate(path[0]))
}

/// Has a message counted as failed: by its destination, if that knows of it.
fn abandon(message: Outgoing, source: EndpointId, network: &Network, cx: &mut Context) {
    let Outgoing { manifest, destination, packets_sent, .. } = message;
    if packets_sent == 0 {
        cx.observe(Observation::Failed(Message::new(source, destination, manifest, Time::MAX)));
    } else {
        let notice = Event::Signal(Signal::Abandonment { source, sequence: manifest.first + packets_sent });
        send_ahead(source, destination, notice, network, cx);
    }
}
