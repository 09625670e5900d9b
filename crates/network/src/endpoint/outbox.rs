//! The messages that an endpoint has yet to send, and its window to each destination.
//!
//! Messages leave in the order of their creation, except that those whose window is full step aside.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use warpsim_model::prefetch;

use super::Transport;
use super::in_flight::InFlight;
use super::windows::Windows;
use crate::event::Manifest;
use crate::ids::EndpointId;

/// A packet's worth of a message.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Piece {
    pub destination: EndpointId,
    pub sequence: u32,
    pub payload: u32,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Outgoing {
    pub manifest: Manifest,
    pub destination: EndpointId,
    pub packets_sent: u32,
}

impl Outgoing {
    #[inline]
    fn unsent(&self, transport: &Transport) -> u64 {
        self.manifest.size.0 - u64::from(self.packets_sent) * u64::from(transport.mtu)
    }

    #[inline]
    fn next_piece(&self, transport: &Transport) -> Piece {
        let payload = self.unsent(transport).min(transport.mtu.into()) as u32;
        Piece { destination: self.destination, sequence: self.manifest.first + self.packets_sent, payload }
    }
}

/// The messages that have stepped aside.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Siding {
    /// By destination. No list is empty.
    messages: BTreeMap<EndpointId, VecDeque<Outgoing>>,
    /// The destinations whose first message has room again. They go first, being older.
    resumed: VecDeque<EndpointId>,
}

impl Siding {
    fn can_resume(&self, destination: EndpointId, windows: &Windows, transport: &Transport) -> bool {
        self.messages
            .get(&destination)
            .is_some_and(|messages| windows.have_room(messages[0].next_piece(transport), transport))
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Outbox {
    queue: VecDeque<Outgoing>,
    windows: Windows,
    /// Most endpoints never need it.
    siding: Option<Box<Siding>>,
}

impl Outbox {
    #[inline]
    pub fn push(&mut self, destination: EndpointId, manifest: Manifest) {
        self.queue.push_back(Outgoing { manifest, destination, packets_sent: 0 });
    }

    /// The next piece that its window lets go.
    #[inline]
    pub fn peek(&mut self, transport: &Transport) -> Option<Piece> {
        if let Some(siding) = &self.siding
            && let Some(destination) = siding.resumed.front()
        {
            return Some(siding.messages[destination][0].next_piece(transport));
        }
        loop {
            let message = self.queue.front()?;
            let destination = message.destination;
            let would_overtake =
                self.siding.as_ref().is_some_and(|siding| siding.messages.contains_key(&destination));
            if !would_overtake && self.windows.have_room(message.next_piece(transport), transport) {
                return Some(message.next_piece(transport));
            }
            self.siding
                .get_or_insert_default()
                .messages
                .entry(destination)
                .or_default()
                .extend(self.queue.pop_front());
        }
    }

    /// Takes the piece that [`Self::peek`] gave, and returns its message's manifest if it is the first.
    #[inline]
    pub fn take(&mut self, piece: Piece, in_flight: &InFlight, transport: &Transport) -> Option<Manifest> {
        let Piece { destination, payload, .. } = piece;
        let advance = |queue: &mut VecDeque<Outgoing>| {
            let message = queue.front_mut()?;
            let manifest = (message.packets_sent == 0).then_some(message.manifest);
            if message.unsent(transport) == u64::from(payload) {
                queue.pop_front();
            } else {
                message.packets_sent += 1;
            }
            manifest
        };
        if transport.reliable {
            self.windows.take(piece, transport, || in_flight.unsettled());
        }
        let Some(siding) = self.siding.as_mut().filter(|siding| !siding.resumed.is_empty()) else {
            return advance(&mut self.queue);
        };
        siding.resumed.pop_front();
        let messages = siding.messages.get_mut(&destination)?;
        let manifest = advance(messages);
        if messages.is_empty() {
            siding.messages.remove(&destination);
        } else if self.windows.have_room(messages[0].next_piece(transport), transport) {
            siding.resumed.push_back(destination);
        }
        manifest
    }

    /// Gives back the room of a piece that was acknowledged or given up.
    #[inline]
    pub fn open_window(&mut self, piece: Piece, transport: &Transport) {
        let destination = piece.destination;
        let waiting =
            self.siding.as_mut().filter(|siding| !siding.can_resume(destination, &self.windows, transport));
        self.windows.open(piece);
        if let Some(siding) =
            waiting.filter(|siding| siding.can_resume(destination, &self.windows, transport))
        {
            siding.resumed.push_back(destination);
        }
    }

    /// Whether any message has stepped aside for its window.
    #[inline]
    pub fn awaits_room(&self) -> bool {
        self.siding.as_ref().is_some_and(|siding| !siding.messages.is_empty())
    }

    #[inline]
    pub fn prefetch(&self) {
        prefetch(self.queue.as_slices().0);
    }

    /// The messages of which nothing has been sent.
    pub fn unstarted(&self) -> impl Iterator<Item = &Outgoing> {
        let set_aside = self.siding.iter().flat_map(|siding| siding.messages.values().flatten());
        self.queue.iter().chain(set_aside).filter(|message| message.packets_sent == 0)
    }
}
