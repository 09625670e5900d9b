//! Which of a flow's packets have arrived.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, prefetch};

#[derive(Debug, Default, Serialize, Deserialize, Portable)]
pub struct ReceiveBitmap {
    /// The first packet that is missing.
    pub cumulative: u32,
    /// A bit for each packet that has overtaken it. The first word is the one that it is in. It is empty if none has.
    words: VecDeque<u64>,
    /// How many have.
    early: u32,
}

impl ReceiveBitmap {
    #[inline(always)]
    pub fn has_gaps(&self) -> bool {
        self.early > 0
    }

    #[inline(always)]
    fn word(&self, number: u32) -> u64 {
        self.words.get(number.wrapping_sub(self.cumulative / 64) as usize).copied().unwrap_or(0)
    }

    #[inline(always)]
    pub fn contains(&self, packet: u32) -> bool {
        packet < self.cumulative || self.word(packet / 64) >> (packet % 64) & 1 == 1
    }

    /// Adds a packet that it does not have.
    #[inline]
    pub fn insert(&mut self, packet: u32) {
        if packet == self.cumulative && !self.has_gaps() {
            self.cumulative += 1;
            return;
        }
        let place = (packet / 64 - self.cumulative / 64) as usize;
        if place >= self.words.len() {
            self.words.resize(place + 1, 0);
        }
        self.words[place] |= 1 << (packet % 64);
        self.early += 1;
        while let run @ 1.. = (self.word(self.cumulative / 64) >> (self.cumulative % 64)).trailing_ones() {
            (self.cumulative, self.early) = (self.cumulative + run, self.early - run);
            if self.cumulative.is_multiple_of(64) {
                self.words.pop_front();
            }
        }
        if !self.has_gaps() {
            self.words.clear();
        }
    }

    /// A bit for each of the 64 packets from `start` on that has arrived. Those before the first gap may be left out.
    #[inline]
    pub fn map(&self, start: u32) -> u64 {
        let pair = u128::from(self.word(start / 64 + 1)) << 64 | u128::from(self.word(start / 64));
        (pair >> (start % 64)) as u64
    }

    #[inline(always)]
    pub fn prefetch(&self) {
        prefetch(self.words.as_slices().0);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use warpsim_model::Random;

    use super::*;

    #[test]
    fn it_agrees_with_a_set_however_far_packets_are_out_of_order() {
        let mut random = Random::new(1, 0);
        for spread in [1, 3, 70, 500] {
            let mut packets = Vec::from_iter(0..1000);
            packets.sort_by_cached_key(|&packet| u64::from(packet) + random.below(spread));
            let (mut received, mut set) = (ReceiveBitmap::default(), BTreeSet::new());
            for packet in packets {
                assert!(!received.contains(packet));
                received.insert(packet);
                set.insert(packet);
                assert!(received.contains(packet));
                assert_eq!(Some(received.cumulative), (0..).find(|packet| !set.contains(packet)));
                assert_eq!(received.has_gaps(), set.len() as u32 > received.cumulative);
                let start = received.cumulative + random.below(100) as u32;
                assert_eq!(
                    received.map(start),
                    set.range(start..start + 64).map(|at| 1 << (at - start)).sum::<u64>()
                );
            }
        }
    }
}
