//! The busy connections at one half of a NIC, side by side in a list. There are nearly always a few, but may be millions.
//!
//! Most peers have one connection, and a single entry of eight bytes leads to it, both from a frame and from a new message.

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
    fn peer(&self) -> EndpointId;

    fn lane(&self) -> Option<Lane>;

    /// The sequence number of the packet with which it got busy.
    fn first(&self) -> u32;

    /// Those with which its parts begin, in order.
    fn firsts(&self) -> impl Iterator<Item = u32>;
}

#[derive(Debug, Serialize, Deserialize, Portable)]
#[repr(C, align(64))]
struct Slot<C> {
    serial: u32,
    connection: Option<C>,
}

#[derive(Debug, Serialize, Deserialize, Portable)]
#[repr(C)]
pub struct Table<C> {
    slots: Vec<Slot<C>>,
    /// The last entry of `sole` that was used.
    #[serde(skip)]
    recent: Recent,
    used: u32,
    /// The slot after the one that was taken last.
    cursor: u32,
    /// By peer: one more than the slot of its only connection; or else what it has, if it has had several at once.
    sole: FlatMap<NonZeroU32>,
    crowds: Option<Box<FlatMap<Crowd>>>,
    next_serial: u32,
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
            by_lane: Vec::from_iter(connection.lane().map(|lane| (lane, slot))),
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

impl<C> Default for Table<C> {
    fn default() -> Self {
        let (recent, sole) = Default::default();
        Self {
            slots: Vec::new(),
            recent,
            used: 0,
            cursor: 0,
            free: Vec::new(),
            sole,
            crowds: None,
            next_serial: 0,
        }
    }
}

impl<C: Listed> Table<C> {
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

    /// Lends a connection out, or takes it back. Nothing else may be done in between.
    #[inline(always)]
    pub fn exchange(&mut self, handle: Handle, other: &mut Option<C>) {
        std::mem::swap(&mut self.slots[handle.slot as usize].connection, other);
    }

    /// The one that was found last, if it is its peer's only one.
    #[inline(always)]
    pub fn recent(&self) -> Option<Handle> {
        let slot = self.recent.slot;
        self.slots.get(slot as usize).map(|it| Handle { slot, serial: it.serial })
    }

    #[inline(never)]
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

    /// The connection for a part that begins with the packet `first`, and is later than all others. That is the one of its
    /// `lane` if that is busy, and otherwise a new one.
    #[inline(always)]
    pub fn open(
        &mut self,
        (peer, lane, first): (EndpointId, Option<Lane>, u32),
        make: impl FnOnce() -> C,
    ) -> (Handle, &mut C) {
        let vacancy = self.vacancy();
        let slot = self.list((peer, lane, first), vacancy);
        if slot == vacancy {
            if slot as usize == self.slots.len() {
                self.extend();
            }
            self.free[slot as usize / WORD] &= !(1 << (slot as usize % WORD));
            self.prefetch_slot(slot + 2);
            let place = &mut self.slots[slot as usize];
            place.serial = self.next_serial;
            // To drop what is there, it would have to read it.
            std::mem::forget(place.connection.replace(make()));
            (self.cursor, self.used, self.next_serial) =
                (slot + 1, self.used + 1, self.next_serial.wrapping_add(1));
        }
        self.at(slot).expect("a connection is listed only while it is here")
    }

    /// The slot for the next connection. They are taken in turn, so that the connections of a burst lie in the order in which
    /// they are served. It is a new one if few are free, since finding those could take long.
    #[inline(always)]
    fn vacancy(&self) -> u32 {
        let (slots, cursor) = (self.slots.len(), self.cursor as usize);
        if slots - self.used as usize <= slots / WORD {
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

    #[inline(never)]
    fn extend(&mut self) {
        if self.slots.len() < SPARE_SLOTS {
            self.slots.reserve_exact(1);
        }
        self.slots.resize_with(self.slots.len() + 1, || Slot { serial: 0, connection: None });
        self.free.resize(self.slots.len().div_ceil(WORD), 0);
    }

    /// The slot for a part, which is the `vacancy` if it needs a new connection.
    #[inline(never)]
    fn list(&mut self, (peer, lane, first): (EndpointId, Option<Lane>, u32), vacancy: u32) -> u32 {
        if self.crowds.as_ref().is_none_or(|crowds| crowds.get(peer.0).is_none()) {
            let slot = self.sole.entry(peer.0, || NonZeroU32::MIN.saturating_add(vacancy)).get() - 1;
            let other = (slot != vacancy).then(|| self.at(slot)).flatten().map(|(_, other)| other);
            let Some(other) = other.filter(|other| lane.is_none() || other.lane() != lane) else {
                self.recent = Recent { peer, slot };
                return slot;
            };
            let crowd = Crowd::of(other, slot);
            self.crowds.get_or_insert_default().entry(peer.0, || crowd);
            self.sole.remove(peer.0);
            self.recent = Recent::default();
        }
        let crowd = self.crowd(peer).expect("it has several");
        let slot = lane.map_or(vacancy, |lane| match crowd.by_lane.binary_search_by_key(&lane, |it| it.0) {
            Ok(place) => crowd.by_lane[place].1,
            Err(place) => {
                crowd.by_lane.insert(place, (lane, vacancy));
                vacancy
            }
        });
        crowd.by_first.push_back((first, slot));
        slot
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
        let Some(crowd) = self.crowd(peer) else { return self.sole.remove(peer.0) };
        crowd.unlist(first);
        crowd.by_lane.retain(|&(_, slot)| slot != handle.slot);
        if crowd.by_first.is_empty() {
            self.crowds.take_if(|crowds| {
                crowds.remove(peer.0);
                crowds.len() == 0
            });
        }
    }

    #[inline(always)]
    fn vacate(&mut self, handle: Handle, timers: &mut Timers, now: Time) {
        self.free[handle.slot as usize / WORD] |= 1 << (handle.slot as usize % WORD);
        self.used -= 1;
        if !self.is_empty() {
            return;
        }
        self.cursor = 0;
        if self.slots.len() > SPARE_SLOTS {
            self.slots.clear();
            self.free.clear();
            timers.set(now + GRACE, Timer::Shrink);
        }
    }

    /// Gives back its memory, if it is still empty.
    pub fn shrink(&mut self) {
        if self.is_empty() {
            self.slots.shrink_to_fit();
            self.free.shrink_to_fit();
        }
    }

    pub fn len(&self) -> u32 {
        self.used
    }

    pub fn is_empty(&self) -> bool {
        self.used == 0
    }

    /// The [recent](Self::recent) one, for reading.
    #[inline(always)]
    pub fn latest(&self) -> Option<&C> {
        self.slots.get(self.recent.slot as usize)?.connection.as_ref()
    }

    /// Prefetches that, or else the slot for its next connection.
    #[inline(always)]
    pub fn prefetch_latest(&self) {
        self.prefetch_slot(if self.is_empty() { 0 } else { self.recent.slot });
    }

    /// Prefetches what leads to a peer's connections.
    #[inline(always)]
    pub fn prefetch_entry(&self, peer: EndpointId) {
        self.sole.prefetch(peer.0);
        self.crowds.as_ref().inspect(|crowds| crowds.prefetch(peer.0));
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

    /// The same for only so many of its first bytes.
    #[inline(always)]
    pub fn prefetch_part<const BYTES: usize>(&self, handle: Handle) {
        if let Some(slot) = self.slots.get(handle.slot as usize) {
            let offsets = (0..size_of::<Handle>() + BYTES).step_by(align_of::<Slot<C>>());
            offsets.for_each(|offset| prefetch_at(std::ptr::from_ref(slot).wrapping_byte_add(offset)));
        }
    }

    #[inline(always)]
    fn prefetch_slot(&self, slot: u32) {
        self.slots.get(slot as usize).inspect(|&slot| prefetch_one(slot));
    }
}
