//! The busy connections at one half of a NIC, side by side in a list. There are nearly always a few, but may be millions.
//!
//! Most peers have one connection, and a single entry of eight bytes leads to it, both from a frame and from a new message.
//!
//! An all-to-all opens hundreds at once, most of which wait long for their first packet. Until then such a one is a *seed* of
//! 40 bytes at most. It *sprouts* in the slot that was freed last, which is still in the cache.

mod crowd;
mod listed;
mod prefetch;
mod seeds;

use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, Time};
use warpsim_net_base::containers::flat_map::FlatMap;
use warpsim_net_base::ids::EndpointId;

use self::crowd::Crowd;
pub use self::listed::{Key, Listed};
use self::seeds::Seeds;
use super::handle::Handle;
use super::timers::{Timer, Timers};

/// An empty table keeps room for so many; and for more only for a while, since the next burst is often as large.
const SPARE_SLOTS: usize = 4;
const GRACE: Time = Time::from_ns(20_000);

const WORD: usize = u64::BITS as usize;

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
    /// By peer: its only connection; or else what it has, if it has had several at once.
    sole: FlatMap<Entry>,
    crowds: Option<Box<FlatMap<Crowd>>>,
    seeds: Seeds<S>,
    next_serial: u32,
    /// Whether it has had more than a few of either since it was last empty.
    has_grown: bool,
    /// A bit for each slot that is free.
    free: Vec<u64>,
}

enum Where {
    Slot(u32),
    Seed(u32),
}

/// The same in four bytes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, Portable)]
struct Entry(NonZeroU32);

impl Entry {
    const SEED: u32 = 1 << 31;

    #[inline(always)]
    fn new(place: Where) -> Self {
        Self(NonZeroU32::MIN.saturating_add(match place {
            Where::Slot(slot) => slot,
            Where::Seed(place) => Self::SEED | place,
        }))
    }

    #[inline(always)]
    fn get(self) -> Where {
        let number = self.0.get() - 1;
        number.checked_sub(Self::SEED).map_or(Where::Slot(number), Where::Seed)
    }

    #[inline(always)]
    fn slot(self) -> Option<u32> {
        if let Where::Slot(slot) = self.get() { Some(slot) } else { None }
    }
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

    /// Where a connection lies, so that it can be lent out. Nothing else may be done until it is back.
    #[inline(always)]
    pub fn place_of(&mut self, handle: Handle) -> &mut Option<C> {
        &mut self.slots[handle.slot as usize].connection
    }

    /// That of the [recent](Self::recent) one, if that is still there.
    #[inline(always)]
    pub fn recent_handle(&mut self) -> Option<Handle> {
        self.at(self.recent.slot).map(|(handle, _)| handle)
    }

    /// The one that was found last, if it is its peer's only one.
    #[inline(always)]
    pub fn recent(&mut self) -> Option<&mut C> {
        self.at(self.recent.slot).map(|(_, connection)| connection)
    }

    #[inline]
    fn search(&mut self, peer: EndpointId, sequence: u32) -> Option<u32> {
        if let Some(entry) = self.sole.get(peer.0) {
            self.recent = Recent { peer, slot: entry.slot()? };
            return Some(self.recent.slot);
        }
        self.in_crowd(peer, sequence)
    }

    #[inline(never)]
    fn in_crowd(&self, peer: EndpointId, sequence: u32) -> Option<u32> {
        self.crowds.as_ref()?.get(peer.0)?.find(sequence)
    }

    /// Whether a `peer` has any connection, or a seed.
    #[inline(always)]
    pub fn has(&self, peer: EndpointId) -> bool {
        self.sole.get(peer.0).is_some()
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
        let place = self.seeds.add(serial, peer, seed);
        self.sole.entry(peer.0, || Entry::new(Where::Seed(place)));
        self.has_grown |= place as usize >= SPARE_SLOTS;
        Handle::of_seed(peer, place)
    }

    /// Takes out a peer's seed, with its serial. The caller must [add](Self::add) its connection.
    #[inline(always)]
    pub fn take_seed(&mut self, peer: EndpointId) -> Option<(u32, S)> {
        match (self.seeds.len() > 0).then(|| self.sole.get(peer.0))??.get() {
            Where::Seed(place) => Some(self.seeds.take(place)),
            Where::Slot(_) => None,
        }
    }

    #[inline(always)]
    pub fn seed(&mut self, peer: EndpointId) -> Option<&mut S> {
        match (self.seeds.len() > 0).then(|| self.sole.get(peer.0))??.get() {
            Where::Seed(place) => self.seeds.get(peer, place),
            Where::Slot(slot) => {
                self.recent = Recent { peer, slot };
                None
            }
        }
    }

    /// The same for one that was put at some `place`, unless it has sprouted.
    #[inline(always)]
    pub fn seed_at(&mut self, (peer, place): (EndpointId, u32)) -> Option<&mut S> {
        self.seeds.get(peer, place)
    }

    /// Drops a peer's seed, which has needed no slot.
    #[inline(always)]
    pub fn forget(&mut self, peer: EndpointId, timers: &mut Timers, now: Time) {
        if let Some(Where::Seed(place)) = self.sole.remove(peer.0).map(Entry::get) {
            self.seeds.take(place);
        }
        self.settle(timers, now);
    }

    /// Makes room for all its seeds at once if it is full, so that the list is not copied again and again as they sprout.
    #[inline(always)]
    pub fn expect_sprouts(&mut self) {
        if self.slots.capacity() == self.used as usize && self.seeds.len() > self.used {
            self.slots.reserve_exact(self.seeds.len() as usize + 1);
        }
    }

    pub fn seeds(&self) -> impl Iterator<Item = (EndpointId, &S)> {
        self.seeds.iter()
    }

    /// The connection that a `peer` has had for longest.
    pub fn oldest(&mut self, peer: EndpointId) -> Option<Handle> {
        let sole = self.sole.get(peer.0).and_then(|entry| entry.slot());
        let slot = sole.or_else(|| self.crowd(peer)?.oldest())?;
        self.at(slot).map(|(handle, _)| handle)
    }

    /// The busy connection, if any, that takes a part which is later than all others. Its peer must have no seed.
    #[inline(always)]
    pub fn join(&mut self, Key { peer, lane, first }: Key) -> Option<(Handle, &mut C)> {
        let slot = match self.sole.get(peer.0) {
            Some(entry) => entry.slot()?,
            None => self.crowd(peer)?.join(lane?, first)?,
        };
        self.at(slot).filter(|(_, connection)| lane.is_some() && connection.key().lane == lane)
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
        let own = Entry::new(Where::Slot(slot));
        let is_crowded = self.crowds.as_ref().is_some_and(|crowds| crowds.get(key.peer.0).is_some());
        let entry = (!is_crowded).then(|| self.sole.entry(key.peer.0, || own));
        match entry.filter(|entry| entry.slot().is_none_or(|other| other == slot)) {
            Some(entry) => (*entry, self.recent) = (own, Recent { peer: key.peer, slot }),
            None => self.list_in_crowd(key, slot),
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
    fn list_in_crowd(&mut self, key: Key, slot: u32) {
        if let Some(other) = self.sole.remove(key.peer.0).and_then(Entry::slot) {
            let (_, connection) = self.at(other).expect("a connection is listed only while it is here");
            let crowd = Crowd::of(connection, other);
            self.crowds.get_or_insert_default().entry(key.peer.0, || crowd);
            self.recent = Recent::default();
        }
        self.crowd(key.peer).expect("it has several").add(key, slot);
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
        crowd.remove(first, handle.slot);
        if crowd.oldest().is_none() {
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
    fn settle(&mut self, timers: &mut Timers, now: Time) {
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
        self.used + self.seeds.len()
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
}
