//! The busy connections at one half of a NIC, side by side in a list. There are nearly always a few, but may be millions.
//!
//! Most peers have one connection, and a single entry of eight bytes leads to it, both from a frame and from a new message.
//!
//! An all-to-all opens hundreds at once, most of which wait long for their first packet. Until then such a one is a *seed* of
//! 32 bytes, in a map by its peer. It *sprouts* in the slot that was freed last, which is still in the cache.

use std::collections::VecDeque;
use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, Time, prefetch_at, prefetch_one};
use warpsim_net_base::containers::capacity::ReleaseSpare;
use warpsim_net_base::containers::flat_map::FlatMap;
use warpsim_net_base::ids::EndpointId;
use warpsim_net_design::part::Lane;

use super::handle::Handle;
use super::timers::{Timer, Timers};

/// An empty table keeps room for so many; and for more only for a while, since the next burst is often as large.
const SPARE_SLOTS: usize = 4;
const GRACE: Time = Time::from_ns(20_000);

const WORD: usize = u64::BITS as usize;

/// What a table asks of a connection.
pub trait Listed {
    fn key(&self) -> Key;

    /// The sequence numbers with which its parts begin, in order.
    fn firsts(&self) -> impl Iterator<Item = u32>;

    #[inline(always)]
    fn peer(&self) -> EndpointId {
        self.key().peer
    }

    #[inline(always)]
    fn first(&self) -> u32 {
        self.key().first
    }
}

/// What a connection is found by, or a part that needs one.
#[derive(Clone, Copy)]
pub struct Key {
    pub peer: EndpointId,
    /// Unless it ends with its one message.
    pub lane: Option<Lane>,
    /// The sequence number of its first packet.
    pub first: u32,
}

#[derive(Debug, Serialize, Deserialize, Portable)]
#[repr(C, align(64))]
struct Slot<C> {
    serial: u32,
    connection: Option<C>,
}

#[derive(Debug, Serialize, Deserialize, Portable)]
#[repr(C)]
pub struct Table<C, S> {
    slots: Vec<Slot<C>>,
    /// The last entry of `sole` that was used.
    #[serde(skip)]
    recent: Recent,
    used: u32,
    /// The slot that was freed last, or the one after that which was taken last.
    cursor: u32,
    /// By peer: one more than the slot of its only connection; or else what it has, if it has had several at once.
    sole: FlatMap<NonZeroU32>,
    crowds: Option<Box<FlatMap<Crowd>>>,
    /// By peer, with their serials. Such a peer has no other connection.
    seeds: FlatMap<(u32, S)>,
    next_serial: u32,
    /// Whether it has had more than a few of either since it was last empty.
    has_grown: bool,
    /// A bit for each slot that is free.
    free: Vec<u64>,
}

#[derive(Clone, Copy, Portable)]
struct Recent {
    peer: EndpointId,
    slot: u32,
}

impl Default for Recent {
    fn default() -> Self {
        Self { peer: EndpointId(u32::MAX), slot: u32::MAX }
    }
}

impl std::fmt::Debug for Recent {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("_")
    }
}

/// The slots of one peer's connections.
#[derive(Debug, Serialize, Deserialize, Portable)]
struct Crowd {
    /// By the sequence numbers with which their parts begin, and with which they got busy.
    by_first: VecDeque<(u32, u32)>,
    /// Of those that further messages may join, in order.
    by_lane: Vec<(Lane, u32)>,
}

impl Crowd {
    fn of(connection: &impl Listed, slot: u32) -> Self {
        let first = connection.first();
        let firsts = std::iter::once(first).chain(connection.firsts().filter(|&other| other != first));
        Self {
            by_first: firsts.map(|first| (first, slot)).collect(),
            by_lane: Vec::from_iter(connection.key().lane.map(|lane| (lane, slot))),
        }
    }

    fn place_of(&self, sequence: u32) -> Option<usize> {
        self.by_first.partition_point(|&(first, _)| first <= sequence).checked_sub(1)
    }

    fn unlist(&mut self, first: u32) {
        self.place_of(first).map(|place| self.by_first.remove(place));
        self.by_first.release_spare();
    }
}

impl<C, S> Default for Table<C, S> {
    fn default() -> Self {
        let (recent, sole, seeds) = Default::default();
        Self {
            slots: Vec::new(),
            recent,
            used: 0,
            cursor: 0,
            free: Vec::new(),
            sole,
            crowds: None,
            seeds,
            next_serial: 0,
            has_grown: false,
        }
    }
}

impl<C: Listed, S> Table<C, S> {
    #[inline(always)]
    pub fn get(&mut self, handle: Handle) -> Option<&mut C> {
        self.at(handle.slot).filter(|(own, _)| own.serial == handle.serial).map(|(_, connection)| connection)
    }

    /// The same, for reading.
    #[inline(always)]
    pub fn peek(&self, handle: Handle) -> Option<&C> {
        self.slots.get(handle.slot as usize).filter(|slot| slot.serial == handle.serial)?.connection.as_ref()
    }

    #[inline(always)]
    fn at(&mut self, slot: u32) -> Option<(Handle, &mut C)> {
        let Slot { serial, connection } = self.slots.get_mut(slot as usize)?;
        Some((Handle { slot, serial: *serial }, connection.as_mut()?))
    }

    pub fn iter(&self) -> impl Iterator<Item = &C> {
        self.slots.iter().filter_map(|slot| slot.connection.as_ref())
    }

    /// The only connection with a `peer` that can have the packet with a `sequence` number.
    #[inline(always)]
    pub fn find(&mut self, peer: EndpointId, sequence: u32) -> Option<(Handle, &mut C)> {
        let slot = if self.recent.peer == peer { self.recent.slot } else { self.search(peer, sequence)? };
        self.at(slot)
    }

    /// The one that was found last, if it is its peer's only one.
    #[inline(always)]
    pub fn recent(&mut self) -> Option<&mut C> {
        self.at(self.recent.slot).map(|(_, connection)| connection)
    }

    #[inline]
    fn search(&mut self, peer: EndpointId, sequence: u32) -> Option<u32> {
        if let Some(slot) = self.sole.get(peer.0) {
            self.recent = Recent { peer, slot: slot.get() - 1 };
            return Some(self.recent.slot);
        }
        self.in_crowd(peer, sequence)
    }

    #[inline(never)]
    fn in_crowd(&self, peer: EndpointId, sequence: u32) -> Option<u32> {
        let crowd = self.crowds.as_ref()?.get(peer.0)?;
        Some(crowd.by_first[crowd.place_of(sequence)?].1)
    }

    /// Whether a `peer` has any connection, or a seed.
    #[inline(always)]
    pub fn has(&self, peer: EndpointId) -> bool {
        self.sole.get(peer.0).is_some()
            || self.seeds.get(peer.0).is_some()
            || self.crowds.as_ref().is_some_and(|crowds| crowds.get(peer.0).is_some())
    }

    /// For a new connection.
    #[inline(always)]
    pub fn draw_serial(&mut self) -> u32 {
        let next = self.next_serial.wrapping_add(1);
        std::mem::replace(&mut self.next_serial, next)
    }

    /// Keeps a `seed` for a `peer` that [has](Self::has) nothing.
    #[inline(always)]
    pub fn sow(&mut self, peer: EndpointId, seed: S) -> Handle {
        let serial = self.draw_serial();
        self.seeds.entry(peer.0, || (serial, seed));
        self.has_grown |= self.seeds.len() > SPARE_SLOTS;
        Handle::of_seed(serial, peer)
    }

    /// Takes out a peer's seed, with its serial. The caller must [add](Self::add) its connection, or else [settle](Self::settle).
    #[inline(always)]
    pub fn take_seed(&mut self, peer: EndpointId) -> Option<(u32, S)> {
        if self.seeds.is_empty() { None } else { self.seeds.remove(peer.0) }
    }

    pub fn seeds(&self) -> impl Iterator<Item = (EndpointId, &S)> {
        self.seeds.iter().map(|(peer, (_, seed))| (EndpointId(peer), seed))
    }

    /// The connection that a `peer` has had for longest.
    pub fn oldest(&mut self, peer: EndpointId) -> Option<Handle> {
        let sole = self.sole.get(peer.0).map(|slot| slot.get() - 1);
        let slot = sole.or_else(|| Some(self.crowd(peer)?.by_first.front()?.1))?;
        self.at(slot).map(|(handle, _)| handle)
    }

    /// The busy connection, if any, that takes a part which is later than all others. Its peer must have no seed.
    #[inline(always)]
    pub fn join(&mut self, Key { peer, lane, first }: Key) -> Option<(Handle, &mut C)> {
        let lane = lane?;
        let slot = match self.sole.get(peer.0) {
            Some(slot) => slot.get() - 1,
            None => {
                let crowd = self.crowd(peer)?;
                let (_, slot) = crowd.by_lane[crowd.by_lane.binary_search_by_key(&lane, |it| it.0).ok()?];
                crowd.by_first.push_back((first, slot));
                slot
            }
        };
        self.at(slot).filter(|(_, connection)| connection.key().lane == Some(lane))
    }

    /// Adds the connection for a part that could [join](Self::join) none.
    #[inline(always)]
    pub fn add(&mut self, serial: u32, key: Key, make: impl FnOnce() -> C) -> (Handle, &mut C) {
        let slot = self.take_slot(key);
        let place = &mut self.slots[slot as usize];
        place.serial = serial;
        // To drop what is there, it would have to read it.
        std::mem::forget(place.connection.replace(make()));
        (Handle { serial, slot }, place.connection.as_mut().expect("it has just been made"))
    }

    #[inline(never)]
    fn take_slot(&mut self, key: Key) -> u32 {
        let slot = self.vacancy();
        if slot as usize == self.slots.len() {
            self.extend();
        }
        self.free[slot as usize / WORD] &= !(1 << (slot as usize % WORD));
        (self.cursor, self.used) = (slot + 1, self.used + 1);
        if !self.is_taken(slot + 2) {
            self.prefetch_slot(slot + 2);
        }
        let is_alone = self.crowds.as_ref().is_none_or(|crowds| crowds.get(key.peer.0).is_none())
            && self.sole.entry(key.peer.0, || NonZeroU32::MIN.saturating_add(slot)).get() == slot + 1;
        match is_alone {
            true => self.recent = Recent { peer: key.peer, slot },
            false => self.list_in_crowd(key, slot),
        }
        slot
    }

    /// The slot for the next connection. They are taken in turn, so that the connections of a burst lie in the order in which
    /// they are served. It is a new one if very few are free, since finding those could take long.
    #[inline(always)]
    fn vacancy(&self) -> u32 {
        let (slots, cursor) = (self.slots.len(), self.cursor as usize);
        if slots - self.used as usize <= slots / (WORD * WORD) {
            return slots as u32;
        }
        let later = self.free.get(cursor / WORD).map_or(0, |word| word >> (cursor % WORD));
        if later != 0 {
            return self.cursor + later.trailing_zeros();
        }
        let mut words = (cursor / WORD + 1..self.free.len()).chain(0..self.free.len());
        let word = words.find(|&word| self.free[word] != 0).expect("some are free");
        (word * WORD) as u32 + self.free[word].trailing_zeros()
    }

    /// Whether a `slot` has a connection. It does not read the slot.
    #[inline(always)]
    pub fn is_taken(&self, slot: u32) -> bool {
        let slot = slot as usize;
        slot < self.slots.len() && self.free[slot / WORD] >> (slot % WORD) & 1 == 0
    }

    #[inline(never)]
    fn extend(&mut self) {
        if self.slots.len() < SPARE_SLOTS {
            self.slots.reserve_exact(1);
        }
        self.slots.resize_with(self.slots.len() + 1, || Slot { serial: 0, connection: None });
        self.free.resize(self.slots.len().div_ceil(WORD), 0);
        self.has_grown |= self.slots.len() > SPARE_SLOTS;
    }

    /// For a new connection whose peer has others.
    #[inline(never)]
    fn list_in_crowd(&mut self, Key { peer, lane, first }: Key, slot: u32) {
        if let Some(other) = self.sole.remove(peer.0).map(|slot| slot.get() - 1) {
            let crowd =
                Crowd::of(self.at(other).expect("a connection is listed only while it is here").1, other);
            self.crowds.get_or_insert_default().entry(peer.0, || crowd);
            self.recent = Recent::default();
        }
        let crowd = self.crowd(peer).expect("it has several");
        if let Some(lane) = lane {
            crowd.by_lane.insert(crowd.by_lane.partition_point(|it| it.0 < lane), (lane, slot));
        }
        crowd.by_first.push_back((first, slot));
    }

    #[inline(always)]
    fn crowd(&mut self, peer: EndpointId) -> Option<&mut Crowd> {
        self.crowds.as_mut()?.get_mut(peer.0)
    }

    /// Notes that a connection no longer has the part that began with the packet `first`.
    #[inline(always)]
    pub fn close_part(&mut self, handle: Handle, first: u32) {
        if self.crowds.is_some()
            && let Some(peer) = self.peek(handle).filter(|it| it.first() != first).map(Listed::peer)
            && let Some(crowd) = self.crowd(peer)
        {
            crowd.unlist(first);
        }
    }

    /// Drops a connection that has no part left.
    #[inline]
    pub fn remove(&mut self, handle: Handle, timers: &mut Timers, now: Time) {
        self.unlist(handle);
        self.slots[handle.slot as usize].connection = None;
        self.vacate(handle, timers, now);
    }

    /// The same, but it hands that over.
    #[inline(never)]
    pub fn take(&mut self, handle: Handle, timers: &mut Timers, now: Time) -> Option<C> {
        self.unlist(handle);
        let connection = self.slots[handle.slot as usize].connection.take();
        self.vacate(handle, timers, now);
        connection
    }

    #[inline]
    fn unlist(&mut self, handle: Handle) {
        let connection = self.peek(handle).expect("a connection is removed only once");
        let (peer, first) = (connection.peer(), connection.first());
        self.recent = Recent::default();
        let Some(crowd) = self.crowd(peer) else {
            self.sole.remove(peer.0);
            return;
        };
        crowd.unlist(first);
        crowd.by_lane.retain(|&(_, slot)| slot != handle.slot);
        if crowd.by_first.is_empty() {
            self.crowds.take_if(|crowds| {
                crowds.remove(peer.0);
                crowds.is_empty()
            });
        }
    }

    #[inline(always)]
    fn vacate(&mut self, handle: Handle, timers: &mut Timers, now: Time) {
        self.free[handle.slot as usize / WORD] |= 1 << (handle.slot as usize % WORD);
        (self.used, self.cursor) = (self.used - 1, handle.slot);
        self.settle(timers, now);
    }

    /// Starts afresh if it is empty.
    #[inline(always)]
    pub fn settle(&mut self, timers: &mut Timers, now: Time) {
        if !self.is_empty() {
            return;
        }
        self.cursor = 0;
        if std::mem::take(&mut self.has_grown) {
            self.slots.clear();
            self.free.clear();
            timers.set(now + GRACE, Timer::Shrink);
        }
    }

    /// Gives back its memory, unless it has grown again.
    pub fn shrink(&mut self) {
        if !self.has_grown {
            self.slots.shrink_to_fit();
            self.free.shrink_to_fit();
            self.sole.shrink_to_fit();
            self.seeds.shrink_to_fit();
        }
    }

    /// With its seeds.
    #[inline(always)]
    pub fn len(&self) -> u32 {
        self.used + self.seeds.len() as u32
    }

    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The [recent](Self::recent) one, for reading.
    #[inline(always)]
    pub fn latest(&self) -> Option<&C> {
        self.slots.get(self.recent.slot as usize)?.connection.as_ref()
    }

    /// Prefetches that, or else the slot for its next connection.
    #[inline(always)]
    pub fn prefetch_latest(&self) {
        self.prefetch_slot(if self.used == 0 { 0 } else { self.recent.slot });
    }

    /// Prefetches what leads to a peer's connections.
    #[inline(always)]
    pub fn prefetch_entry(&self, peer: EndpointId) {
        self.sole.prefetch(peer.0);
        self.crowds.as_ref().inspect(|crowds| crowds.prefetch(peer.0));
    }

    #[inline(always)]
    pub fn prefetch_seed(&self, peer: EndpointId) {
        self.seeds.prefetch(peer.0);
    }

    #[inline(always)]
    pub fn has_seeds(&self) -> bool {
        !self.seeds.is_empty()
    }

    /// Prefetches the first line of a connection.
    #[inline(always)]
    pub fn prefetch_page_of(&self, handle: Handle) {
        self.slots.get(handle.slot as usize).inspect(|&slot| prefetch_at(slot));
    }

    /// Prefetches the first line of what that points to. Several of these find their pages at once, which takes longer than to
    /// fetch the rest.
    #[inline(always)]
    pub fn prefetch_page(&self, peer: EndpointId) {
        if let Some(slot) = self.sole.get(peer.0) {
            prefetch_at(self.slots.as_ptr().wrapping_add(slot.get() as usize - 1));
        } else if let Some(crowd) = self.crowds.as_ref().and_then(|crowds| crowds.get(peer.0)) {
            crowd.by_first.front().inspect(|&first| prefetch_at(first));
        }
    }

    /// Prefetches the connection that it would [find](Self::find).
    #[inline(always)]
    pub fn prefetch_peer(&self, peer: EndpointId, sequence: u32) {
        let slot = self.sole.get(peer.0).map(|slot| slot.get() - 1);
        slot.or_else(|| self.in_crowd(peer, sequence)).inspect(|&slot| self.prefetch_slot(slot));
    }

    #[inline(always)]
    pub fn prefetch_free_slots(&self) {
        self.free.first().inspect(|&word| prefetch_at(word));
    }

    /// Prefetches the slot that a connection is in, or was.
    #[inline(always)]
    pub fn prefetch(&self, handle: Handle) {
        self.prefetch_slot(handle.slot);
    }

    /// The same for only so many of its first bytes, or for its seed.
    #[inline(always)]
    pub fn prefetch_part<const BYTES: usize>(&self, handle: Handle) {
        if let Some(slot) = self.slots.get(handle.slot as usize) {
            let offsets = (0..size_of::<Handle>() + BYTES).step_by(align_of::<Slot<C>>());
            offsets.for_each(|offset| prefetch_at(std::ptr::from_ref(slot).wrapping_byte_add(offset)));
        } else if let Some(peer) = handle.peer_of_seed() {
            self.seeds.prefetch(peer.0);
            self.sole.prefetch(peer.0);
        }
    }

    #[inline(always)]
    fn prefetch_slot(&self, slot: u32) {
        self.slots.get(slot as usize).inspect(|&slot| prefetch_one(slot));
    }
}
