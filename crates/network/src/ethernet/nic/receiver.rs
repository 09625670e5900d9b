//! The receiving half of an Ethernet NIC: the messages that their senders have not closed, and their connections.
//!
//! Manifests and closes come in the order in which the sender took messages on and was done with them. So a connection
//! is busy here with the same messages as there, and needs no timer to be forgotten.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use warpsim_model::{Impossible, Portable, Time, ensure, impossible};

use super::incoming::{Expected, Incoming};
use super::pacer::ConnectionId;
use super::part::parts;
use super::part_queue::{Queued, Span};
use super::table::{Handle, Listed, Table};
use super::terms_cache::TermsCache;
use crate::Network;
use crate::event::Manifest;
use crate::ids::EndpointId;
use crate::report::Message;

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
#[repr(C)]
pub struct Receiver {
    pub connections: Table<Incoming>,
    /// The messages that have several parts, by their source and their first packet.
    pub(super) spread: BTreeMap<(EndpointId, u32), Spread>,
    #[serde(skip)]
    pub terms: TermsCache,
}

/// How far the parts of one message have got.
#[derive(Debug, Serialize, Deserialize, Portable)]
pub(super) struct Spread {
    manifest: Manifest,
    /// How many have yet to come, and to be closed.
    missing: u16,
    open: u16,
    /// When the last came, or [`Time::MAX`].
    delivered: Time,
    /// Whether all that are closed were acknowledged.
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
    pub fn expect(&mut self, source: EndpointId, manifest: Manifest, network: &Network) {
        let parts = parts(manifest, network);
        let count = parts.len() as u16;
        if count > 1 {
            let all =
                Spread { manifest, missing: count, open: count, delivered: Time::MAX, is_acknowledged: true };
            self.spread.insert((source, manifest.first), all);
        }
        let is_measured = network.recording.window.contains(manifest.created);
        let notes = Expected { manifest, is_measured, is_spread: count > 1, delivered: Time::MAX };
        for part in parts {
            let span = Span { first: part.first, start: 0, packets: part.packets };
            let new = || Incoming::new(source, part.lane, Queued { span, notes });
            let (_, connection) = self.connections.open((source, part.lane, part.first), new);
            if connection.first() != part.first {
                let start = connection.parts.newest().span.end();
                connection.parts.push(Queued { span: Span { start, ..span }, notes });
            }
        }
    }

    /// Notes that the packet with a `sequence` number has completed its part. Returns its message if that is now whole.
    #[inline]
    pub fn complete(&mut self, handle: Handle, sequence: u32, now: Time) -> Option<Manifest> {
        let connection = self.connections.get(handle)?;
        let (source, part) = (connection.peer(), &mut connection.parts.with_sequence(sequence).notes);
        part.delivered = now;
        if part.is_spread {
            let all = self.spread.get_mut(&(source, part.manifest.first))?;
            all.missing -= 1;
            all.delivered = (all.missing == 0).then_some(now)?;
        }
        Some(part.manifest)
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
        let found =
            self.connections.find(source, first).filter(|(_, it)| it.parts.oldest.span.first == first);
        let (handle, connection) = found.ok_or_else(not_open)?;
        let (Expected { manifest, is_spread, delivered, .. }, id) =
            (connection.parts.oldest.notes, connection.id);
        ensure!(
            !is_acknowledged || delivered != Time::MAX,
            "the sender takes a message for acknowledged, of which some has not arrived"
        );
        let has_more = connection.close_oldest();
        self.connections.close_part(handle, first);
        if !has_more {
            self.connections.remove(handle);
        }
        let mut message = Some((manifest, delivered, is_acknowledged));
        if is_spread {
            let key = (source, manifest.first);
            let all = self.spread.get_mut(&key).ok_or_else(not_open)?;
            (all.open, all.is_acknowledged) = (all.open - 1, all.is_acknowledged & is_acknowledged);
            let all = (all.open == 0).then(|| self.spread.remove(&key)).flatten();
            message = all.map(|all| (manifest, all.delivered, all.is_acknowledged));
        }
        Ok(Closed { connection: (!has_more).then_some(id), message })
    }

    /// By their source, and then in its order.
    pub fn open_messages(&self, me: EndpointId) -> impl Iterator<Item = Message> {
        let parts =
            self.connections.iter().flat_map(|it| it.parts.iter().map(|part| (it.peer(), part.notes)));
        let whole =
            parts.filter(|(_, part)| !part.is_spread).map(|(from, it)| (from, it.manifest, it.delivered));
        let spread = self.spread.iter().map(|(&(from, _), all)| (from, all.manifest, all.delivered));
        let mut all = Vec::from_iter(whole.chain(spread));
        all.sort_unstable_by_key(|&(from, manifest, _)| (from, manifest.first));
        all.into_iter().map(move |(from, manifest, delivered)| Message::new(from, me, manifest, delivered))
    }
}
