//! Which of a connection's packets have arrived, as its receiver knows, or as its sender has heard.

use std::collections::VecDeque;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use warpsim_model::Portable;

const WORD: u32 = u64::BITS;
/// Sprayed packets seldom overtake more than so many.
const NEAR: u32 = u128::BITS;

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct PacketSet {
    /// The first packet that is missing.
    pub cumulative: u32,
    /// One past the last packet that has overtaken another.
    end: u32,
    /// A bit for each of the [`NEAR`] packets from the first missing one on. As one number it would be aligned as two words.
    near: [u64; 2],
    /// Those that were further ahead when they came.
    far: Option<Box<Bitmap>>,
}

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
struct Bitmap {
    first_word: u32,
    words: VecDeque<u64>,
}

impl PacketSet {
    #[inline(always)]
    fn near(&self) -> u128 {
        u128::from(self.near[1]) << WORD | u128::from(self.near[0])
    }

    #[inline(always)]
    fn set_near(&mut self, bits: u128) {
        self.near = [bits as u64, (bits >> WORD) as u64];
    }

    #[inline(always)]
    pub fn has_gaps(&self) -> bool {
        self.end > self.cumulative
    }

    #[inline(always)]
    fn reaches_far(&self) -> bool {
        self.end.saturating_sub(self.cumulative) > NEAR
    }

    #[inline(always)]
    pub fn contains(&self, packet: u32) -> bool {
        packet < self.cumulative || packet < self.end && self.map(packet) & 1 == 1
    }

    #[inline(always)]
    pub fn contains_all(&self, packets: Range<u32>) -> bool {
        packets.end <= self.cumulative
            || packets.end <= self.end && packets.start > self.cumulative && self.contains_early(packets)
    }

    #[inline(never)]
    fn contains_early(&self, Range { start, end }: Range<u32>) -> bool {
        (start..end).step_by(WORD as usize).all(|at| self.map(at).trailing_ones() >= WORD.min(end - at))
    }

    /// A bit for each of the 64 packets from `start` on that has not arrived.
    #[inline(always)]
    pub fn missing(&self, start: u32) -> u64 {
        !self.map(start) & u64::MAX.unbounded_shl(self.cumulative.saturating_sub(start))
    }

    /// A bit for each of the 64 packets from `start` on that has arrived, but for those before the first gap.
    #[inline(always)]
    pub fn map(&self, start: u32) -> u64 {
        let Some(offset) = start.checked_sub(self.cumulative) else {
            return self.near[0].unbounded_shl(self.cumulative - start);
        };
        let far = self.far.as_ref().filter(|_| self.reaches_far()).map_or(0, |far| far.map(start));
        self.near().unbounded_shr(offset) as u64 | far
    }

    /// Adds a packet, and says whether it is new.
    #[inline(always)]
    pub fn insert(&mut self, packet: u32) -> bool {
        if packet == self.cumulative && !self.has_gaps() {
            self.cumulative += 1;
            return true;
        }
        self.insert_out_of_order(packet)
    }

    #[inline(never)]
    fn insert_out_of_order(&mut self, packet: u32) -> bool {
        // Mostly it is one more beyond the first gap, which stays.
        if let offset @ 1..NEAR = packet.saturating_sub(self.cumulative)
            && !self.reaches_far()
        {
            let (word, bit) = (&mut self.near[(offset / WORD) as usize], 1 << (offset % WORD));
            self.end = self.end.max(packet + 1);
            return std::mem::replace(word, *word | bit) & bit == 0;
        }
        let is_new = !self.contains(packet);
        self.insert_map(packet, 1);
        is_new
    }

    /// Adds a packet for each bit of a `map` that begins at `start`.
    #[inline(always)]
    pub fn insert_map(&mut self, start: u32, map: u64) {
        let (start, map) =
            (start.max(self.cumulative), map.unbounded_shr(self.cumulative.saturating_sub(start)));
        if map == 0 {
            return;
        }
        let end = start + (WORD - map.leading_zeros());
        if end - self.cumulative > NEAR {
            self.far.get_or_insert_default().insert(start, map, self.cumulative);
        }
        self.set_near(self.near() | u128::from(map).unbounded_shl(start - self.cumulative));
        self.end = self.end.max(end);
        self.insert_before(self.cumulative + self.near().trailing_ones());
    }

    /// Adds all the packets before one.
    #[inline(always)]
    pub fn insert_before(&mut self, packet: u32) {
        match self.has_gaps() {
            true => self.close_gaps_before(packet),
            false => self.cumulative = self.cumulative.max(packet),
        }
    }

    #[inline]
    fn close_gaps_before(&mut self, packet: u32) {
        let mut step = packet.saturating_sub(self.cumulative);
        while step > 0 {
            let far = self.far.as_ref().filter(|_| self.reaches_far());
            self.cumulative += step;
            let words = |far: &Bitmap| {
                [0, WORD].map(|offset| u128::from(far.map(self.cumulative.saturating_add(offset))) << offset)
            };
            let [low, high] = far.map_or([0; 2], |far| words(far));
            self.set_near(self.near().unbounded_shr(step) | low | high);
            step = self.near().trailing_ones();
        }
    }
}

impl Bitmap {
    #[inline(never)]
    fn map(&self, start: u32) -> u64 {
        let word =
            |number: u32| u128::from(*self.words.get((number - self.first_word) as usize).unwrap_or(&0));
        ((word(start / WORD + 1) << WORD | word(start / WORD)) >> (start % WORD)) as u64
    }

    /// It is never again asked for packets before the `oldest`.
    #[inline(never)]
    fn insert(&mut self, start: u32, map: u64, oldest: u32) {
        let stale = oldest / WORD - std::mem::replace(&mut self.first_word, oldest / WORD);
        self.words.drain(..self.words.len().min(stale as usize));
        let (place, pair) = ((start / WORD - self.first_word) as usize, u128::from(map) << (start % WORD));
        self.words.resize(self.words.len().max(place + 2), 0);
        self.words[place] |= pair as u64;
        self.words[place + 1] |= (pair >> WORD) as u64;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use warpsim_model::Random;

    use super::*;

    fn assert_agree(received: &PacketSet, set: &BTreeSet<u32>, random: &mut Random) {
        assert_eq!(Some(received.cumulative), (0..).find(|packet| !set.contains(packet)));
        assert_eq!(received.has_gaps(), set.len() as u32 > received.cumulative);
        let start = (received.cumulative + random.below(200) as u32).saturating_sub(70);
        let early = set.range(start..start + 64).filter(|&&at| at > received.cumulative);
        assert_eq!(received.map(start), early.map(|at| 1 << (at - start)).sum::<u64>());
        let missing = (start..start + 64).filter(|at| !set.contains(at));
        assert_eq!(received.missing(start), missing.map(|at| 1 << (at - start)).sum::<u64>());
        for length in [1, 3, 70] {
            let mut packets = start..start + length;
            assert_eq!(received.contains_all(packets.clone()), packets.all(|at| set.contains(&at)));
        }
    }

    #[test]
    fn it_agrees_with_a_set_however_far_packets_are_out_of_order() {
        let mut random = Random::new(1, 0);
        for spread in [1, 3, 70, 500] {
            let mut packets = Vec::from_iter((0..2000).map(|nth| nth / 2));
            let lateness = |packet| if packet % 400 == 0 { 300 } else { 0 };
            packets.sort_by_cached_key(|&packet| u64::from(packet + lateness(packet)) + random.below(spread));
            let (mut received, mut set) = (PacketSet::default(), BTreeSet::new());
            for packet in packets {
                assert_eq!(received.insert(packet), set.insert(packet));
                assert!(received.contains(packet));
                assert_agree(&received, &set, &mut random);
            }
        }
    }

    #[test]
    fn it_agrees_with_a_set_when_given_maps_and_cumulative_numbers() {
        let (mut random, mut heard, mut set) = (Random::new(1, 0), PacketSet::default(), BTreeSet::new());
        for _ in 0..500 {
            let [start, cumulative] =
                [300, 110].map(|reach| (heard.cumulative + random.below(reach) as u32).saturating_sub(80));
            let map = random.bits() | random.bits();
            heard.insert_before(cumulative);
            heard.insert_map(start, map);
            set.extend((0..cumulative).chain((start..start + 64).filter(|at| map >> (at - start) & 1 == 1)));
            assert_agree(&heard, &set, &mut random);
        }
    }
}
