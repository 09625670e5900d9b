//! Some of a router's ports, as a bit for each.

use std::ops::Range;

use smallvec::SmallVec;

use crate::ids::PortId;

/// Ports below 64 times this number need no allocation.
const INLINE_WORDS: usize = 4;

/// A set of one router's ports.
#[derive(Clone, Debug)]
pub struct PortSet {
    /// Port `p` is bit `p % 64` of word `p / 64`.
    words: SmallVec<[u64; INLINE_WORDS]>,
}

impl Default for PortSet {
    #[inline]
    fn default() -> Self {
        Self { words: SmallVec::from_buf([0; INLINE_WORDS]) }
    }
}

impl PortSet {
    /// The set of one port.
    #[inline]
    pub fn only(port: PortId) -> Self {
        Self::from_iter([port])
    }

    /// The ports with these numbers.
    #[inline]
    pub fn range(Range { mut start, end }: Range<u32>) -> Self {
        let mut set = Self::default();
        while start < end {
            let count = (end - start).min(64 - start % 64);
            *set.word_mut(start as usize / 64) = u64::MAX >> (64 - count) << (start % 64);
            start += count;
        }
        set
    }

    /// The ports whose bits are set, where port `p` is bit `p % 64` of word `p / 64`.
    #[inline]
    pub fn from_words(words: impl IntoIterator<Item = u64>) -> Self {
        let mut set = Self::default();
        words.into_iter().enumerate().for_each(|(place, word)| *set.word_mut(place) = word);
        set
    }

    /// Adds a port.
    #[inline]
    pub fn insert(&mut self, port: PortId) {
        *self.word_mut(port.index() / 64) |= 1 << (port.0 % 64);
    }

    /// Takes a port out.
    #[inline]
    pub fn remove(&mut self, port: PortId) {
        *self.word_mut(port.index() / 64) &= !(1 << (port.0 % 64));
    }

    /// Whether it has a port.
    #[inline]
    pub fn contains(&self, port: PortId) -> bool {
        self.words.get(port.index() / 64).is_some_and(|word| word >> (port.0 % 64) & 1 == 1)
    }

    /// Its port, if it has just one.
    #[inline]
    pub fn sole(&self) -> Option<PortId> {
        sole_bit(self.words.iter().copied())
    }

    /// Its ports, in ascending order.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = PortId> {
        let words = self.words.iter().enumerate();
        words.flat_map(|(place, &word)| bits(word).map(move |bit| PortId(64 * place as u16 + bit as u16)))
    }

    /// Keeps the ports that cost least. One whose cost is `u64::MAX` is never kept.
    #[inline(always)]
    pub fn keep_cheapest(&mut self, mut cost: impl FnMut(PortId) -> u64) {
        let (words, mut least) = (&mut self.words[..], u64::MAX - 1);
        for place in 0..words.len() {
            let (mut kept, least_before) = (0, least);
            // No branch depends on a cost, since among dozens of ports each would be mispredicted now and then.
            for bit in bits(words[place]) {
                let cost = cost(PortId(64 * place as u16 + bit as u16));
                kept =
                    std::hint::select_unpredictable(cost < least, 0, kept) | u64::from(cost <= least) << bit;
                least = least.min(cost);
            }
            words[place] = kept;
            if place > 0 && least < least_before {
                words[..place].fill(0);
            }
        }
    }

    #[inline]
    pub(crate) fn words(&self) -> &[u64] {
        &self.words
    }

    #[inline]
    fn word_mut(&mut self, place: usize) -> &mut u64 {
        if place >= self.words.len() {
            self.grow(place + 1);
        }
        &mut self.words[place]
    }

    #[cold]
    fn grow(&mut self, words: usize) {
        self.words.resize(words.next_power_of_two(), 0);
    }
}

impl FromIterator<PortId> for PortSet {
    #[inline]
    fn from_iter<I: IntoIterator<Item = PortId>>(ports: I) -> Self {
        let mut set = Self::default();
        ports.into_iter().for_each(|port| set.insert(port));
        set
    }
}

/// The port whose bit is set in the words of a [`PortSet`], if just one is.
#[inline(always)]
pub fn sole_bit(words: impl Iterator<Item = u64>) -> Option<PortId> {
    let mut found = None;
    for (place, word) in words.enumerate().filter(|&(_, word)| word != 0) {
        if found.is_some() || word & (word - 1) != 0 {
            return None;
        }
        found = Some(PortId(64 * place as u16 + word.trailing_zeros() as u16));
    }
    found
}

/// The positions of a word's set bits, in ascending order.
#[inline(always)]
pub fn bits(mut word: u64) -> impl Iterator<Item = u32> {
    std::iter::from_fn(move || {
        let lowest = std::num::NonZero::new(word)?.trailing_zeros();
        word &= word - 1;
        Some(lowest)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn numbers(set: &PortSet) -> Vec<u32> {
        set.iter().map(|port| port.0.into()).collect()
    }

    #[test]
    fn a_range_has_just_its_ports() {
        for range in [0..0, 0..1, 0..64, 63..65, 5..700, 65_000..65_535] {
            assert_eq!(numbers(&PortSet::range(range.clone())), Vec::from_iter(range));
        }
    }

    #[test]
    fn the_cheapest_ports_are_kept_whichever_word_they_are_in() {
        let mut set = PortSet::range(3..300);
        set.keep_cheapest(|port| match port.0 {
            70 | 71 | 299 => 4,
            100 => u64::MAX,
            other => 5 + u64::from(other % 3),
        });
        assert_eq!(numbers(&set), [70, 71, 299]);
        set.keep_cheapest(|_| u64::MAX);
        assert_eq!(numbers(&set), [0; 0]);
    }
}
