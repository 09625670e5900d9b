//! A table's part in [prefetching](crate::nic::prefetch).

use warpsim_model::{prefetch_at, prefetch_one};
use warpsim_net_base::ids::EndpointId;

use super::{Listed, Slot, Table, Where};
use crate::nic::handle::Handle;

impl<C: Listed, S> Table<C, S> {
    /// Prefetches its [latest](Self::latest) connection, or else the slot for its next.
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

    /// Prefetches so many of the first bytes of the connection that it would [find](Self::find).
    #[inline(always)]
    pub fn prefetch_peer<const BYTES: usize>(&self, peer: EndpointId, sequence: u32) {
        match self.sole.get(peer.0).map(|entry| entry.get()) {
            Some(Where::Slot(slot)) => self.prefetch_bytes::<BYTES>(slot),
            Some(Where::Seed(place)) => self.seeds.prefetch(place),
            None => _ = self.in_crowd(peer, sequence).inspect(|&slot| self.prefetch_bytes::<BYTES>(slot)),
        }
    }

    /// Prefetches what a new connection changes.
    #[inline(always)]
    pub fn prefetch_vacancies(&self) {
        self.free.first().inspect(|&word| prefetch_at(word));
        self.seeds.prefetch_vacancy();
        self.sole.prefetch(0);
    }

    /// Prefetches so many of the first bytes of the slot that a connection is in, or was; or else its seed.
    #[inline(always)]
    pub fn prefetch<const BYTES: usize>(&self, handle: Handle) {
        match handle.seed() {
            Some((_, place)) => self.seeds.prefetch(place),
            None => self.prefetch_bytes::<BYTES>(handle.slot),
        }
    }

    #[inline(always)]
    fn prefetch_bytes<const BYTES: usize>(&self, slot: u32) {
        if let Some(slot) = self.slots.get(slot as usize) {
            for line in 0..(size_of::<Handle>() + BYTES).div_ceil(align_of::<Slot<C>>()) {
                prefetch_at(std::ptr::from_ref(slot).wrapping_byte_add(line * align_of::<Slot<C>>()));
            }
        }
    }

    #[inline(always)]
    pub(super) fn prefetch_slot(&self, slot: u32) {
        self.slots.get(slot as usize).inspect(|&slot| prefetch_one(slot));
    }
}
