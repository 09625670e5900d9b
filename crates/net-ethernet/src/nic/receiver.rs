//! The receiving half of an Ethernet NIC: the messages that it still waits for, and their connections.
//!
//! A manifest comes before any packet of its message. So a packet that the receiver knows nothing of is a copy, and it can
//! forget a part as soon as that and all earlier ones have come. A connection goes with its last part.

use std::collections::BTreeMap;
use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};
use warpsim_model::{Bytes, Impossible, Portable, Time, ensure};
use warpsim_net_base::ids::{EndpointId, EntryId};
use warpsim_net_design::Network;
use warpsim_net_design::part::{Part, parts};
use warpsim_net_design::wire::event::{Announcement, Manifest};
use warpsim_net_figures::observation::Message;

use super::handle::Handle;
use super::incoming::{Expected, Incoming};
use super::part_queue::{Queued, Span};
use super::table::{Key, Listed, Table};
use super::terms_cache::TermsCache;
use super::timers::Timers;

/// The connection for a message of several packets stays a seed if the receiver has so many others.
const BESIDE_SEED: u32 = 4;

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
#[repr(C)]
pub struct Receiver {
    pub connections: Table<Incoming, Seed>,
    #[serde(skip)]
    pub terms: TermsCache,
    /// The messages that have several parts, or that are to be recorded: by their source and their first packet.
    tracked: BTreeMap<(EndpointId, u32), Tracked>,
}

/// The manifest of a message that has one part and is not tracked, and none of whose packets has come.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, Portable)]
#[repr(Rust, packed(4))]
pub struct Seed {
    first: u32,
    size: NonZeroU32,
    created: Time,
    entry: EntryId,
    tag: u32,
    origin: i16,
}

const _: () = assert!(size_of::<Seed>() == 24);

impl Seed {
    #[inline(always)]
    fn of(Manifest { first, size, created, entry, tag, origin }: Manifest) -> Option<Self> {
        Some(Self { first, size: NonZeroU32::new(size.0.try_into().ok()?)?, created, entry, tag, origin })
    }

    #[inline(always)]
    pub fn manifest(self) -> Manifest {
        let Self { first, size, created, entry, tag, origin } = self;
        Manifest { first, size: Bytes(size.get().into()), created, entry, tag, origin }
    }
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
    #[inline(never)]
    pub fn expect(&mut self, &Announcement { source, manifest }: &Announcement, network: &Network) {
        let is_short = manifest.size.0 <= network.transport.mtu.into();
        let may_wait = is_short
            || self.connections.len() >= BESIDE_SEED
                && network.nic().connections.is_none_or(|count| count == 1);
        match Seed::of(manifest) {
            Some(seed) if may_wait && !network.recording.messages && !self.connections.has(source) => {
                self.connections.sow(source, seed);
            }
            _ => self.expect_on_connections(source, manifest, network),
        }
    }

    #[inline(never)]
    fn expect_on_connections(&mut self, source: EndpointId, manifest: Manifest, network: &Network) {
        self.sprout(source, network);
        let parts = parts(manifest, network);
        let (missing, is_recorded) = (parts.len() as u16, network.recording.messages);
        let is_tracked = missing > 1 || is_recorded;
        if is_tracked {
            let (open, delivered) = (missing * u16::from(is_recorded), Time::MAX);
            let all =
                Tracked { manifest, missing, open, delivered, has_failed: false, is_acknowledged: true };
            self.tracked.insert((source, manifest.first), all);
        }
        for part in parts {
            let queued = Expected::queued(manifest, (part.first, part.packets), is_tracked);
            if let Some((_, connection)) = self.connections.join(key_of(source, part)) {
                let start = connection.parts.newest().span.end();
                connection.parts.push(Queued { span: Span { start, ..queued.span }, ..queued });
            } else {
                let serial = self.connections.draw_serial();
                self.connections
                    .add(serial, key_of(source, part), || Incoming::new(source, part.lane, queued));
            }
        }
    }

    /// Makes the connection of a source's seed, if it has one.
    #[inline(always)]
    pub fn sprout(&mut self, source: EndpointId, network: &Network) {
        if let Some((serial, seed)) = self.connections.take_seed(source) {
            self.plant((serial, source), seed.manifest(), network);
        }
    }

    #[inline(never)]
    fn plant(&mut self, (serial, source): (u32, EndpointId), manifest: Manifest, network: &Network) {
        let part = parts(manifest, network).next().expect("a message has a part");
        let queued = Expected::queued(manifest, (part.first, part.packets), false);
        self.connections.add(serial, key_of(source, part), || Incoming::new(source, part.lane, queued));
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

    /// The source of each part that has not come, and its manifest unless that is tracked.
    pub fn missing_parts(&self) -> impl Iterator<Item = (EndpointId, Option<Manifest>)> {
        let parts =
            self.connections.iter().flat_map(|it| it.parts.iter().map(|part| (it.peer(), part.notes)));
        let missing = parts.filter(|(_, part)| !part.has_come);
        let missing = missing.map(|(from, part)| (from, (!part.is_tracked).then_some(part.manifest)));
        missing.chain(self.connections.seeds().map(|(from, seed)| (from, Some(seed.manifest()))))
    }

    /// The messages that have not come, or are yet to be recorded. They are by their source, and then in its order.
    pub fn open_messages(&self, me: EndpointId) -> impl Iterator<Item = Message> {
        let missing = self.missing_parts().filter_map(|(from, manifest)| Some((from, manifest?, Time::MAX)));
        let tracked = self.tracked.iter().map(|(&(from, _), all)| (from, all.manifest, all.delivered));
        let mut all = Vec::from_iter(missing.chain(tracked));
        all.sort_unstable_by_key(|&(from, manifest, _)| (from, manifest.first));
        all.into_iter().map(move |(from, manifest, delivered)| Message::new(from, me, manifest, delivered))
    }
}

#[inline(always)]
fn key_of(source: EndpointId, Part { lane, first, .. }: Part) -> Key {
    Key { peer: source, lane, first }
}
