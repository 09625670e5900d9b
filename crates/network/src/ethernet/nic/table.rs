//! The busy connections at one half of a NIC, side by side in a list. There are nearly always a few, but may be millions.

use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, prefetch_at, prefetch_one};

use super::part::Lane;
use crate::containers::flat_map::FlatMap;
use crate::ethernet::frame::Handle;
use crate::ids::EndpointId;

/// An empty table keeps room for so many.
const SPARE_SLOTS: usize = 4;

#[derive(Debug, Serialize, Deserialize, Portable)]
#[repr(u32)]
enum Slot<C> {
    Used { serial: u32, connection: C },
    Free { next: u32 },
}

#[derive(Debug, Serialize, Deserialize, Portable)]
pub struct Table<C> {
    slots: Vec<Slot<C>>,
    /// The first of the free slots, or the number of slots if none is.
    free: u32,
    used: u32,
    next_serial: u32,
    /// Those that further messages may join, by their [keys](key). No packet needs this.
    lasting: FlatMap<Handle>,
}

#[inline(always)]
fn key(peer: EndpointId, Lane { class, number }: Lane) -> u64 {
    u64::from(class) << 40 | u64::from(number) << 32 | u64::from(peer.0)
}

impl<C> Default for Table<C> {
    fn default() -> Self {
        Self { slots: Vec::new(), free: 0, used: 0, next_serial: 0, lasting: FlatMap::default() }
    }
}

impl<C> Table<C> {
    #[inline(always)]
    pub fn get(&mut self, handle: Handle) -> Option<&mut C> {
        match self.slots.get_mut(handle.slot as usize)? {
            Slot::Used { serial, connection } if *serial == handle.serial => Some(connection),
            _ => None,
        }
    }

    /// The same, for reading.
    pub fn peek(&self, handle: Handle) -> Option<&C> {
        match self.slots.get(handle.slot as usize)? {
            Slot::Used { serial, connection } if *serial == handle.serial => Some(connection),
            _ => None,
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &C> {
        self.slots
            .iter()
            .filter_map(|slot| if let Slot::Used { connection, .. } = slot { Some(connection) } else { None })
    }

    /// The connection of a `lane`, which is made first if it is not busy. With no lane it is a new one.
    pub fn open(
        &mut self,
        peer: EndpointId,
        lane: Option<Lane>,
        make: impl FnOnce() -> C,
    ) -> (Handle, &mut C) {
        let vacancy = Handle { slot: self.free, serial: self.next_serial };
        let handle = lane.map_or(vacancy, |lane| *self.lasting.entry(key(peer, lane), || vacancy));
        if handle == vacancy {
            self.insert(make());
        }
        (handle, self.get(handle).expect("a lane is listed only while its connection is here"))
    }

    fn insert(&mut self, connection: C) {
        let used = Slot::Used { serial: self.next_serial, connection };
        (self.used, self.next_serial) = (self.used + 1, self.next_serial.wrapping_add(1));
        if let Some(slot) = self.slots.get_mut(self.free as usize) {
            let Slot::Free { next } = std::mem::replace(slot, used) else {
                unreachable!("it was listed as free")
            };
            self.free = next;
        } else {
            if self.slots.len() < SPARE_SLOTS {
                self.slots.reserve_exact(1);
            }
            self.slots.push(used);
            self.free += 1;
        }
    }

    /// Takes out a connection that is here.
    pub fn remove(&mut self, peer: EndpointId, lane: Option<Lane>, handle: Handle) -> C {
        let free = Slot::Free { next: std::mem::replace(&mut self.free, handle.slot) };
        let Slot::Used { connection, .. } = std::mem::replace(&mut self.slots[handle.slot as usize], free)
        else {
            unreachable!("a connection is removed twice")
        };
        if let Some(lane) = lane {
            self.lasting.remove(key(peer, lane));
        }
        self.used -= 1;
        if self.is_empty() && self.slots.len() > SPARE_SLOTS {
            (self.slots, self.free) = (Vec::new(), 0);
        }
        connection
    }

    /// Whichever has the first slot.
    #[inline(always)]
    pub fn first(&self) -> Option<&C> {
        if let Slot::Used { connection, .. } = self.slots.first()? { Some(connection) } else { None }
    }

    pub fn len(&self) -> u32 {
        self.used
    }

    pub fn is_empty(&self) -> bool {
        self.used == 0
    }

    /// Prefetches what it takes to open or to remove a peer's first lane.
    #[inline(always)]
    pub fn prefetch_lane(&self, peer: EndpointId) {
        self.lasting.prefetch(key(peer, Lane { class: 0, number: 0 }));
    }

    #[inline(always)]
    pub fn prefetch_vacancy(&self) {
        self.prefetch(Handle { slot: self.free, serial: 0 });
    }

    /// Prefetches enough to tell whether a connection is still here.
    #[inline(always)]
    pub fn prefetch_serial(&self, handle: Handle) {
        self.slots.get(handle.slot as usize).inspect(|&slot| prefetch_at(slot));
    }

    /// Prefetches the slot that a connection is in, or was.
    #[inline(always)]
    pub fn prefetch(&self, handle: Handle) {
        self.slots.get(handle.slot as usize).inspect(|&slot| prefetch_one(slot));
    }
}
