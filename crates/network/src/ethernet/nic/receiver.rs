//! The receiving half of an Ethernet NIC: the messages that their senders have not closed, and their connections.
//!
//! Manifests and closes come in the order in which the sender took messages on and was done with them. So a connection
//! is busy here with the same messages as there, and needs no timer to be forgotten.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use warpsim_model::{Impossible, Portable, Time, ensure, impossible};

use super::directory::{Directory, Entries, Entry};
use super::incoming::{Incoming, Reception};
use super::pacer::ConnectionId;
use super::part::parts;
use super::table::Table;
use crate::Network;
use crate::ethernet::frame::{Frame, Handle};
use crate::event::Manifest;
use crate::ids::EndpointId;
use crate::report::Message;

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct Receiver {
    parts: Directory<Progress>,
    pub connections: Table<Incoming>,
}

/// How far a part of a message has got.
#[derive(Debug, Serialize, Deserialize, Portable)]
struct Progress {
    missing: u32,
    manifest: Manifest,
    /// When the last of it came, or [`Time::MAX`].
    delivered: Time,
    /// Once its sender is done with it: whether that has seen it acknowledged.
    is_acknowledged: Option<bool>,
}

/// What a packet has done.
pub struct Arrival<'a> {
    pub handle: Handle,
    pub connection: &'a mut Incoming,
    pub reception: Reception,
    /// Whether an earlier packet of its connection is missing.
    pub is_early: bool,
    pub answer: Option<Frame>,
    /// Of its message; and whether that is now whole.
    pub manifest: Manifest,
    pub completes: bool,
}

/// What has ended with a part.
pub struct Closed {
    /// Its connection, if that has no other.
    pub connection: Option<ConnectionId>,
    /// Its message if that has no other; when it was delivered; and whether all of it was acknowledged.
    pub message: Option<(Manifest, Time, bool)>,
}

impl Receiver {
    pub fn expect(&mut self, ends @ [source, _]: [EndpointId; 2], manifest: Manifest, network: &Network) {
        for part in parts(manifest, network) {
            let (handle, connection) =
                self.connections.open(source, part.lane, || Incoming::new(ends, part, network));
            let notes =
                Progress { missing: part.packets, manifest, delivered: Time::MAX, is_acknowledged: None };
            let start = connection.expect(part.packets);
            self.parts.push(
                source,
                Entry { first: part.first, start, packets: part.packets, connection: handle, notes },
            );
        }
    }

    /// Takes a packet, unless its sender has closed it, and so wants no answer.
    #[inline(always)]
    pub fn receive(&mut self, frame: &Frame, now: Time, network: &Network) -> Option<Arrival<'_>> {
        let (entries, place) = self.parts.find(frame.source(), frame.sequence)?;
        let entry = &mut entries[place];
        let (handle, manifest) = (entry.connection, entry.notes.manifest);
        let connection = self.connections.get(handle).filter(|_| entry.notes.is_acknowledged.is_none())?;
        let (reception, answer) =
            connection.receive(frame, entry.packet_number(frame.sequence), now, network);
        let is_early = connection.has_gap_before(entry.packet_number(frame.sequence));
        entry.notes.missing -= u32::from(reception == Reception::New);
        let mut completes = false;
        if reception == Reception::New && entry.notes.missing == 0 {
            entry.notes.delivered = now;
            completes = delivered(entries, siblings(entries, place)) == now;
        }
        Some(Arrival { handle, connection, reception, is_early, answer, manifest, completes })
    }

    /// Forgets a part that its sender has seen acknowledged, or has given up.
    pub fn close(
        &mut self,
        source: EndpointId,
        first: u32,
        is_acknowledged: bool,
    ) -> Result<Closed, Impossible> {
        let not_open = || impossible!("the message is not open");
        let (entries, place) = self.parts.find(source, first).ok_or_else(not_open)?;
        let Entry { connection: handle, ref mut notes, .. } = entries[place];
        ensure!(
            !is_acknowledged || notes.missing == 0,
            "the sender takes a message for acknowledged, of which some has not arrived"
        );
        notes.is_acknowledged = Some(is_acknowledged);
        let (manifest, places) = (notes.manifest, siblings(entries, place));
        let verdicts = entries.range(places.clone()).map(|entry| entry.notes.is_acknowledged);
        let message = verdicts.reduce(|all, one| Some(all? & one?)).flatten();
        let message = message.map(|all| (manifest, delivered(entries, places.clone()), all));
        if message.is_some() {
            let firsts =
                smallvec::SmallVec::<[u32; 4]>::from_iter(entries.range(places).map(|entry| entry.first));
            firsts.into_iter().for_each(|first| self.parts.remove(source, first));
        }
        let connection = self.connections.get(handle).ok_or_else(not_open)?;
        connection.open_parts -= 1;
        let (lane, is_idle) = (connection.lane, connection.open_parts == 0);
        Ok(Closed { connection: is_idle.then(|| self.connections.remove(source, lane, handle).id), message })
    }

    pub fn open_messages(&self, me: EndpointId) -> impl Iterator<Item = Message> {
        self.parts.iter().flat_map(move |(source, entries)| {
            let heads =
                entries.iter().enumerate().filter(|(_, entry)| entry.first == { entry.notes.manifest.first });
            heads.map(move |(place, entry)| {
                Message::new(source, me, entry.notes.manifest, delivered(entries, siblings(entries, place)))
            })
        })
    }

    #[inline(always)]
    pub fn prefetch(&self) {
        self.parts.prefetch();
        self.connections.first_few().for_each(Incoming::prefetch);
    }
}

/// The places of all the parts of one message, which lie side by side.
fn siblings(entries: &Entries<Progress>, place: usize) -> Range<usize> {
    let message = entries[place].notes.manifest.first;
    let is_sibling = |entry: &&Entry<Progress>| message == { entry.notes.manifest.first };
    let before = entries.range(..place).rev().take_while(is_sibling).count();
    place - before..place + entries.range(place..).take_while(is_sibling).count()
}

/// When the last of these parts came, or [`Time::MAX`].
fn delivered(entries: &Entries<Progress>, places: Range<usize>) -> Time {
    entries.range(places).map(|entry| entry.notes.delivered).max().unwrap_or(Time::MAX)
}
