//! A message that an endpoint has part of, or an empty slot for one.

use std::fmt;
use std::hint::select_unpredictable;

use serde::{Deserialize, Serialize};
use warpsim_model::{Bytes, Portable, Time};
use warpsim_net_base::ids::{EndpointId, EntryId};
use warpsim_net_design::wire::event::Manifest;

#[derive(Clone, Copy, Serialize, Deserialize, Portable)]
#[repr(C)]
pub struct Incoming {
    /// How many of its packets are sent, from the first on. An empty slot has none.
    pub packets: u32,
    /// One past the sequence number of the furthest packet that has come or been dropped.
    pub reached: u32,
    /// A bit for each of the packets before that, the latest lowest. It is set if the packet has been overtaken, is
    /// still to come, and is not known to have been dropped.
    gaps: u64,
    pub source: EndpointId,
    pub manifest: Manifest,
}

/// Names a packet, or a message by its first packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, Portable)]
pub struct PacketId {
    pub source: EndpointId,
    pub sequence: u32,
}

impl Default for Incoming {
    #[inline(always)]
    fn default() -> Self {
        let manifest =
            Manifest { first: 0, size: Bytes(0), created: Time::ZERO, entry: EntryId(0), tag: 0, origin: 0 };
        Self::new(EndpointId(0), manifest, 0)
    }
}

impl Incoming {
    #[inline(always)]
    pub fn new(source: EndpointId, manifest: Manifest, packets: u32) -> Self {
        Self { packets, reached: manifest.first, gaps: 0, source, manifest }
    }

    #[inline(always)]
    pub fn id(&self) -> PacketId {
        PacketId { source: self.source, sequence: self.manifest.first }
    }

    #[inline(always)]
    pub fn is_vacant(&self) -> bool {
        self.packets == 0
    }

    #[inline(always)]
    pub fn has(&self, packet: PacketId) -> bool {
        let number = |id: PacketId| u64::from(id.source.0) << 32 | u64::from(id.sequence);
        number(packet).wrapping_sub(number(self.id())) < self.packets.into()
    }

    /// Whether it waits for no packet, as far as it keeps track of them itself.
    #[inline(always)]
    pub fn seems_over(&self) -> bool {
        (self.gaps == 0) & (self.reached - self.manifest.first == self.packets)
    }

    /// Takes a packet in, if it is the next and no earlier one is among the gaps.
    #[inline(always)]
    pub fn take_in_order(&mut self, sequence: u32) -> bool {
        let is_in_order = sequence == self.reached && self.gaps == 0;
        if is_in_order {
            self.reached += 1;
        }
        is_in_order
    }

    /// Whether a packet that it has taken has overtaken any that it keeps track of.
    pub fn has_gap_before(&self, sequence: u32) -> bool {
        self.gaps.unbounded_shr(self.reached - sequence) != 0
    }

    /// Stops keeping track of a packet, and says whether it had been waiting for it. The gaps that this leaves too far
    /// behind are given to `spill`.
    #[inline(always)]
    pub fn take(&mut self, sequence: u32, mut spill: impl FnMut(u32)) -> bool {
        let step = (sequence + 1).saturating_sub(self.reached);
        if step > self.gaps.leading_zeros() {
            std::hint::cold_path();
            for gap in self.reached.saturating_sub(u64::BITS)..(sequence + 1).saturating_sub(u64::BITS) {
                if gap >= self.reached || self.gaps >> (self.reached - 1 - gap) & 1 == 1 {
                    spill(gap);
                }
            }
        }
        self.gaps = !(!self.gaps).unbounded_shl(step);
        self.reached += step;
        let bit = self.gaps & 1_u64.unbounded_shl(self.reached - 1 - sequence);
        self.gaps ^= bit;
        bit != 0
    }
}

impl fmt::Debug for Incoming {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { packets, reached, gaps, source, manifest } = self;
        match self.is_vacant() {
            true => f.write_str("vacant"),
            false => write!(
                f,
                "{manifest:?} of {packets} packets from {source:?}, up to {reached} but for {gaps:#b}"
            ),
        }
    }
}

/// The first of a few slots that is wanted, found with no branch, since which it is can't be foreseen.
#[inline(always)]
pub fn position<const N: usize>(
    slots: &[Incoming; N],
    is_wanted: impl Fn(&Incoming) -> bool,
) -> Option<usize> {
    let place =
        (0..N).rev().fold(N, |found, place| select_unpredictable(is_wanted(&slots[place]), place, found));
    (place < N).then_some(place)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use warpsim_model::Random;

    use super::*;

    #[test]
    fn each_packet_is_taken_once_however_far_it_is_out_of_order() {
        let mut random = Random::new(1, 0);
        for (first, reach) in [(0, 5), (3, 63), (70, 65), (1000, 200), (u32::MAX - 500, 500)] {
            let manifest = Manifest { first, ..Incoming::default().manifest };
            let (mut message, mut spilled) = (Incoming::new(EndpointId(1), manifest, 500), BTreeSet::new());
            let mut twice = Vec::from_iter((0..1000).map(|nth| first + nth / 2));
            twice.sort_by_cached_key(|&sequence| u64::from(sequence) + random.below(reach));
            let mut taken = BTreeSet::new();
            for sequence in twice {
                let is_new = message.take_in_order(sequence)
                    || message.take(sequence, |gap| assert!(spilled.insert(gap)))
                    || spilled.remove(&sequence);
                assert_eq!(is_new, taken.insert(sequence));
                assert_eq!(message.seems_over() && spilled.is_empty(), taken.len() == 500);
            }
        }
    }
}
