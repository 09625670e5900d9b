//! The receiving half of an Ethernet NIC: the messages that it still waits for, and their connections.
//!
//! A manifest comes before any packet of its message. So a packet that the receiver knows nothing of is a copy, and it can
//! forget a part as soon as that and all earlier ones have come. A connection goes with its last part.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use warpsim_model::{Impossible, Portable, Time, ensure};
use warpsim_net_base::ids::EndpointId;
use warpsim_net_design::Network;
use warpsim_net_design::part::parts;
use warpsim_net_design::wire::event::Manifest;
use warpsim_net_figures::observation::Message;

use super::handle::Handle;
use super::incoming::{Expected, Incoming};
use super::part_queue::{Queued, Span};
use super::table::{Listed, Table};
use super::terms_cache::TermsCache;
use super::timers::Timers;

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
#[repr(C)]
pub struct Receiver {
    pub connections: Table<Incoming>,
    #[serde(skip)]
    pub terms: TermsCache,
    /// The messages that have several parts, or that are to be recorded: by their source and their first packet.
    tracked: BTreeMap<(EndpointId, u32), Tracked>,
}

/// How far the parts of one message have got.
#[derive(Debug, Serialize, Deserialize, Portable)]
struct Tracked {
    manifest: Manifest,
    /// How many have neither come nor been given up; and if it is to be recorded, how many its sender has yet to close.
    missing: u16,
    open: u16,
    /// When the last came, or [`Time::MAX`].
    delivered: Time,
    has_failed: bool,
    /// Whether all that are closed were acknowledged.
    is_acknowledged: bool,
}

/// A message that has failed, or that is to be recorded.
pub struct Ended {
    pub manifest: Manifest,
    /// [`Time::MAX`] for never.
    pub delivered: Time,
    pub is_acknowledged: bool,
}

impl Receiver {
    #[inline]
    pub fn expect(&mut self, source: EndpointId, manifest: Manifest, network: &Network) {
        let parts = parts(manifest, network);
        let (missing, is_recorded) = (parts.len() as u16, network.recording.messages);
        let is_tracked = missing > 1 || is_recorded;
        if is_tracked {
            let (open, delivered) = (missing * u16::from(is_recorded), Time::MAX);
            let all =
                Tracked { manifest, missing, open, delivered, has_failed: false, is_acknowledged: true };
            self.tracked.insert((source, manifest.first), all);
        }
        let is_measured = network.recording.window.admits(manifest.created);
        let notes = Expected { manifest, is_measured, is_tracked, has_come: false };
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
    pub fn complete(&mut self, handle: Handle, sequence: u32, now: Time) -> Option<Ended> {
        let connection = self.connections.get(handle)?;
        let (source, part) = (connection.peer(), &mut connection.parts.with_sequence(sequence).notes);
        part.has_come = true;
        let whole = Ended { manifest: part.manifest, delivered: now, is_acknowledged: false };
        if !part.is_tracked {
            return Some(whole);
        }
        let key = (source, part.manifest.first);
        let all = self.tracked.get_mut(&key)?;
        all.missing -= 1;
        if all.missing > 0 {
            return None;
        }
        let has_failed = all.has_failed;
        all.delivered = if has_failed { Time::MAX } else { now };
        self.end(key).or((!has_failed).then_some(whole))
    }

    /// Forgets a connection's oldest parts, as far as they have come.
    #[inline]
    pub fn retire(&mut self, handle: Handle, timers: &mut Timers, now: Time) {
        while let Some(connection) = self.connections.get(handle).filter(|it| it.parts.oldest.notes.has_come)
        {
            let (first, has_more) = (connection.parts.oldest.span.first, connection.drop_oldest());
            self.connections.close_part(handle, first);
            if !has_more {
                return self.connections.remove(handle, timers, now);
            }
        }
    }

    /// Hears that a sender is done with the part that has this `first` packet: it has seen that acknowledged, or has given it up.
    pub fn close(
        &mut self,
        (source, first): (EndpointId, u32),
        is_acknowledged: bool,
        (timers, now): (&mut Timers, Time),
    ) -> Result<Option<Ended>, Impossible> {
        // A connection's parts are closed in their order, so one that is missing is its oldest.
        let found =
            self.connections.find(source, first).filter(|(_, it)| it.parts.oldest.span.first == first);
        let missing = found.map(|(handle, connection)| {
            connection.parts.oldest.notes.has_come = true;
            (handle, connection.parts.oldest.notes)
        });
        if let Some((handle, Expected { manifest, is_tracked, .. })) = missing {
            ensure!(
                !is_acknowledged,
                "the sender takes a message for acknowledged, of which some has not arrived"
            );
            self.retire(handle, timers, now);
            if !is_tracked {
                return Ok(Some(Ended { manifest, delivered: Time::MAX, is_acknowledged }));
            }
        }
        let Some((&key, all)) = self.tracked.range_mut((source, 0)..=(source, first)).next_back() else {
            return Ok(None);
        };
        // Unless messages are recorded, a part that has come may be of a later one, which is forgotten. It then changes nothing.
        (all.missing, all.open) = (all.missing - u16::from(missing.is_some()), all.open.saturating_sub(1));
        all.has_failed |= missing.is_some();
        all.is_acknowledged &= is_acknowledged;
        Ok(self.end(key))
    }

    /// Forgets a message, if nothing more is to be heard of it.
    fn end(&mut self, key: (EndpointId, u32)) -> Option<Ended> {
        self.tracked.get(&key).filter(|all| all.missing == 0 && all.open == 0)?;
        let Tracked { manifest, delivered, is_acknowledged, .. } = self.tracked.remove(&key)?;
        Some(Ended { manifest, delivered, is_acknowledged })
    }

    /// Those that have not come, or are yet to be recorded. They are by their source, and then in its order.
    pub fn open_messages(&self, me: EndpointId) -> impl Iterator<Item = Message> {
        let parts =
            self.connections.iter().flat_map(|it| it.parts.iter().map(|part| (it.peer(), part.notes)));
        let missing = parts.filter(|(_, part)| !part.is_tracked && !part.has_come);
        let missing = missing.map(|(from, part)| (from, part.manifest, Time::MAX));
        let tracked = self.tracked.iter().map(|(&(from, _), all)| (from, all.manifest, all.delivered));
        let mut all = Vec::from_iter(missing.chain(tracked));
        all.sort_unstable_by_key(|&(from, manifest, _)| (from, manifest.first));
        all.into_iter().map(move |(from, manifest, delivered)| Message::new(from, me, manifest, delivered))
    }
}
