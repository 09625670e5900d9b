//! The messages that an endpoint has yet to send, and its window to each destination.
//!
//! Messages leave in the order of their creation, except that those whose window is full step aside.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use warpsim_model::Portable;

use super::backlog::{Backlog, Flow};
use super::in_flight::InFlight;
use super::outgoing::{Outgoing, Piece};
use super::transport::Transport;
use super::windows::Windows;
use crate::Network;
use crate::capacity::ReleaseSpare;
use crate::event::Manifest;
use crate::ids::EndpointId;
use crate::portable_map::PortableMap;

/// The messages that have stepped aside.
#[derive(Debug, Default, Serialize, Deserialize, Portable)]
struct BlockedFlows {
    /// By destination. No list is empty.
    messages: PortableMap<EndpointId, Backlog>,
    /// The destinations whose first message has room again. They go first, being older.
    resumed: VecDeque<EndpointId>,
}

impl BlockedFlows {
    fn can_resume(&self, destination: EndpointId, windows: &Windows, transport: &Transport) -> bool {
        self.next_piece(destination, transport).is_some_and(|piece| windows.have_room(piece, transport))
    }

    fn next_piece(&self, destination: EndpointId, transport: &Transport) -> Option<Piece> {
        Some(self.messages.get(destination)?.front()?.next_piece(transport))
    }
}

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct Outbox {
    queue: Backlog,
    windows: Windows,
    /// It exists only while messages are in it.
    blocked: Option<Box<BlockedFlows>>,
}

impl Outbox {
    #[inline]
    pub fn push(&mut self, message: Outgoing, source: EndpointId, network: &Network) {
        self.queue.push(message, Flow { source, destination: None }, network);
    }

    /// The next piece that its window lets go.
    #[inline(always)]
    pub fn peek(&mut self, source: EndpointId, network: &Network) -> Option<Piece> {
        let transport = &network.transport;
        if let Some(blocked) = &self.blocked
            && let Some(&destination) = blocked.resumed.front()
        {
            return blocked.next_piece(destination, transport);
        }
        loop {
            let message = self.queue.front()?;
            let destination = message.destination;
            let would_overtake =
                self.blocked.as_ref().is_some_and(|blocked| blocked.messages.get(destination).is_some());
            if !would_overtake && self.windows.have_room(message.next_piece(transport), transport) {
                return Some(message.next_piece(transport));
            }
            let blocked = self.blocked.get_or_insert_default().messages.entry(destination, Backlog::default);
            blocked.push(self.queue.pop(network)?, Flow { source, destination: Some(destination) }, network);
        }
    }

    /// Takes the piece that [`Self::peek`] gave, and returns its message's manifest if it is the first.
    #[inline(always)]
    pub fn take(&mut self, piece: Piece, in_flight: &InFlight, network: &Network) -> Option<Manifest> {
        let transport = &network.transport;
        let Piece { destination, payload, .. } = piece;
        let advance = |queue: &mut Backlog| {
            let message = queue.front_mut()?;
            let manifest = (message.packets_sent == 0).then_some(message.manifest);
            if message.unsent(transport) == u64::from(payload) {
                queue.pop(network);
            } else {
                message.packets_sent += 1;
            }
            manifest
        };
        if transport.reliable {
            self.windows.take(piece, transport, || in_flight.unsettled());
        }
        let Some(blocked) = self.blocked.as_mut().filter(|blocked| !blocked.resumed.is_empty()) else {
            return advance(&mut self.queue);
        };
        blocked.resumed.pop_front();
        blocked.resumed.release_spare();
        let messages = blocked.messages.get_mut(destination)?;
        let manifest = advance(messages);
        if messages.is_empty() {
            blocked.messages.remove(destination);
        } else if blocked.can_resume(destination, &self.windows, transport) {
            blocked.resumed.push_back(destination);
        }
        self.blocked.take_if(|blocked| blocked.messages.is_empty());
        manifest
    }

    /// Gives back the room of a piece that was acknowledged or given up.
    #[inline]
    pub fn open_window(&mut self, piece: Piece, transport: &Transport) {
        let destination = piece.destination;
        let waiting = self
            .blocked
            .as_mut()
            .filter(|blocked| !blocked.can_resume(destination, &self.windows, transport));
        self.windows.open(piece);
        if let Some(blocked) =
            waiting.filter(|blocked| blocked.can_resume(destination, &self.windows, transport))
        {
            blocked.resumed.push_back(destination);
        }
    }

    /// Whether any message has stepped aside for its window.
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
