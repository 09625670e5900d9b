//! The receiving half of an Ethernet NIC: the messages that their senders have not closed, and their connections.
//!
//! Manifests and closes come in the order in which the sender took messages on and was done with them. So a connection
//! is busy here with the same messages as there, and needs no timer to be forgotten.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use warpsim_model::{Impossible, Portable, Time, ensure, impossible};

use super::directory::{Directory, Entries, Entry};
use super::incoming::Incoming;
use super::pacer::ConnectionId;
use super::part::parts;
use super::span::Span;
use super::table::Table;
use crate::Network;
use crate::ethernet::frame::Frame;
use crate::event::Manifest;
use crate::ids::EndpointId;
use crate::report::Message;

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
#[repr(C)]
pub struct Receiver {
    pub connections: Table<Incoming>,
    pub(super) parts: Directory<Progress>,
}

/// How far a part of a message has got.
#[derive(Debug, Serialize, Deserialize, Portable)]
pub(super) struct Progress {
    manifest: Manifest,
    /// Which of how many parts it is.
    nth: u16,
    parts: u16,
    /// When the last of it came, or [`Time::MAX`].
    delivered: Time,
    /// Once its sender is done with it: whether that has seen it acknowledged.
    is_acknowledged: bool,
}

/// What has ended with a part.
pub struct Closed {
    /// Its connection, if that has no other.
    pub connection: Option<ConnectionId>,
    /// Its message if that has no other; when it was delivered; and whether all of it was acknowledged.
    pub message: Option<(Manifest, Time, bool)>,
}

impl Receiver {
    #[inline]
    pub fn expect(&mut self, ends @ [source, _]: [EndpointId; 2], manifest: Manifest, network: &Network) {
        let parts = parts(manifest, network);
        let count = parts.len() as u16;
        for (nth, part) in (0..).zip(parts) {
            let (handle, connection) =
                self.connections.open(source, part.lane, || Incoming::new(ends, part, network));
            let span = Span {
                first: part.first,
                start: connection.expect(part.packets),
                packets: part.packets,
                connection: handle,
                is_measured: network.recording.window.admits(manifest.created),
            };
            let notes =
                Progress { manifest, nth, parts: count, delivered: Time::MAX, is_acknowledged: false };
            self.parts.push(source, span, notes);
        }
    }

    /// The part and the connection of a packet, unless its sender has closed it, and so wants no answer.
    #[inline(always)]
    pub fn look_up(&mut self, frame: &Frame) -> Option<(&Span, &mut Incoming)> {
        let span = self.parts.look_up(frame.source(), frame.sequence)?;
        Some((span, self.connections.get(span.connection)?))
    }

    /// Notes that a packet has completed its part. Returns its message if that is now whole.
    #[inline]
    pub fn complete(&mut self, frame: &Frame, now: Time) -> Option<Manifest> {
        let (entries, place) = self.parts.find(frame.source(), frame.sequence)?;
        entries[place].notes.delivered = now;
        (delivered(entries, siblings(entries, place)) == now).then_some(entries[place].notes.manifest)
    }

    /// Forgets a part that its sender has seen acknowledged, or has given up.
    #[inline]
    pub fn close(
        &mut self,
        source: EndpointId,
        first: u32,
        is_acknowledged: bool,
    ) -> Result<Closed, Impossible> {
        let not_open = || impossible!("the message is not open");
        let (entries, place) = self.parts.close(source, first).ok_or_else(not_open)?;
        let Entry { span: Span { connection: handle, .. }, ref mut notes, .. } = entries[place];
        ensure!(
            !is_acknowledged || notes.delivered != Time::MAX,
            "the sender takes a message for acknowledged, of which some has not arrived"
        );
        notes.is_acknowledged = is_acknowledged;
        let (manifest, places) = (notes.manifest, siblings(entries, place));
        let verdict = |all: bool, entry: &Entry<Progress>| {
            (!entry.is_open).then_some(all & entry.notes.is_acknowledged)
        };
        let message = places.clone().map(|place| &entries[place]).try_fold(true, verdict);
        let message = message.map(|all| (manifest, delivered(entries, places.clone()), all));
        if message.is_some() {
            self.parts.remove(source, manifest.first, places.len());
        }
        let connection = self.connections.get(handle).ok_or_else(not_open)?;
        connection.open_parts -= 1;
        let (lane, is_idle) = (connection.lane, connection.open_parts == 0);
        Ok(Closed { connection: is_idle.then(|| self.connections.remove(source, lane, handle).id), message })
    }

    pub fn open_messages(&self, me: EndpointId) -> impl Iterator<Item = Message> {
        self.parts.iter().flat_map(move |(source, entries)| {
            let heads = entries
                .iter()
                .enumerate()
                .filter(|(_, entry)| entry.span.first == { entry.notes.manifest.first });
            heads.map(move |(place, entry)| {
                Message::new(source, me, entry.notes.manifest, delivered(entries, siblings(entries, place)))
            })
        })
    }

    #[inline(always)]
    pub fn prefetch(&self, frame: Option<&Frame>) {
        self.connections.prefetch(self.parts.likely_connection(frame));
    }
}

/// The places of all the parts of one message, which lie side by side.
#[inline]
fn siblings(entries: &Entries<Progress>, place: usize) -> Range<usize> {
    let Progress { nth, parts, .. } = entries[place].notes;
    place - usize::from(nth)..place + usize::from(parts - nth)
}

/// When the last of these parts came, or [`Time::MAX`].
#[inline]
fn delivered(entries: &Entries<Progress>, places: Range<usize>) -> Time {
    places.map(|place| entries[place].notes.delivered).max().unwrap_or(Time::MAX)
}
