//! Some of a router's ports, as a bit for each.

use std::cmp::Ordering;
use std::hint::select_unpredictable as select;
use std::ops::Range;

use smallvec::SmallVec;

use crate::ids::PortId;

/// A set of one router's ports. Ports below 256 need no allocation, and those below 64 are quickest.
#[derive(Clone, Debug, Default)]
pub struct PortSet {
    /// Port `p` is bit `p % 64` of word `p / 64`, and this is word 0.
    low: u64,
    high: SmallVec<[u64; 3]>,
}

impl PortSet {
    /// The set of one port.
    #[inline]
    pub fn only(port: PortId) -> Self {
        Self::from_iter([port])
    }

    /// The ports with these numbers.
    #[inline]
    pub fn range(Range { start, end }: Range<u32>) -> Self {
        let below = |port: u32| if port >= 64 { u64::MAX } else { (1 << port) - 1 };
        let word = |first: u32| below(end.saturating_sub(first)) & !below(start.saturating_sub(first));
        Self::from_words(word(0), (1..end.div_ceil(64)).map(|place| word(64 * place)))
    }

    /// The ports that cost least, of some that may come more than once.
    #[inline(always)]
    pub fn cheapest_of(ports: impl IntoIterator<Item = (PortId, u32)>) -> Self {
        let (mut low, mut high, mut least) = (0, Self::default(), u32::MAX);
        for (port, cost) in ports {
            low = select(cost < least, 0, low) | u64::from((cost <= least) & (port.0 < 64)) << (port.0 % 64);
            if port.0 >= 64 || !high.high.is_empty() {
                high.offer(port, cost.cmp(&least));
            }
            least = least.min(cost);
        }
        Self { low, ..high }
    }

    /// Takes a port that is cheaper than those in the set in place of them, and one that ties beside them.
    #[inline(never)]
    fn offer(&mut self, port: PortId, cost: Ordering) {
        if cost.is_lt() {
            self.high.clear();
        }
        if cost.is_le() {
            self.insert(port);
        }
    }

    #[inline(always)]
    pub(crate) fn from_words(low: u64, high: impl Iterator<Item = u64>) -> Self {
        let mut set = Self { low, high: SmallVec::new() };
        high.for_each(|word| set.high.push(word));
        set
    }

    /// Adds a port.
    #[inline(always)]
    pub fn insert(&mut self, port: PortId) {
        if port.0 < 64 { self.low |= 1 << port.0 } else { self.insert_high(port) }
    }

    #[inline(never)]
    fn insert_high(&mut self, port: PortId) {
        while self.high.len() < port.index() / 64 {
            self.high.push(0);
        }
        self.high[port.index() / 64 - 1] |= 1 << (port.0 % 64);
    }

    /// Whether it has a port.
    #[inline(always)]
    pub fn contains(&self, port: PortId) -> bool {
        let word =
            if port.0 < 64 { self.low } else { self.high.get(port.index() / 64 - 1).copied().unwrap_or(0) };
        word >> (port.0 % 64) & 1 == 1
    }

    /// Its port, if it has just one.
    #[inline(always)]
    pub fn sole(&self) -> Option<PortId> {
        sole_bit(self.low, self.high.iter().copied())
    }

    /// Its ports, in ascending order.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = PortId> {
        let words = [self.low].into_iter().chain(self.high.iter().copied()).enumerate();
        words.flat_map(|(place, word)| bits(word).map(move |bit| port(place, bit)))
    }

    /// Keeps the ports that cost least. One whose cost is `u64::MAX` is never kept.
    #[inline(always)]
    pub fn keep_cheapest(&mut self, mut cost: impl FnMut(PortId) -> u64) {
        let mut least = u64::MAX - 1;
        self.low = cheapest_in_word(0, self.low, &mut least, &mut cost);
        for place in 0..self.high.len() {
            let least_before = least;
            self.high[place] = cheapest_in_word(place + 1, self.high[place], &mut least, &mut cost);
            if least < least_before {
                self.low = 0;
                self.high[..place].fill(0);
            }
        }
    }

    /// Word 0, and the others.
    #[inline(always)]
    pub(crate) fn words(&self) -> (u64, &[u64]) {
        (self.low, &self.high)
    }
}

/// The ports of a word that cost least, unless that is more than `least`, which it lowers.
#[inline(always)]
fn cheapest_in_word(place: usize, word: u64, least: &mut u64, cost: &mut impl FnMut(PortId) -> u64) -> u64 {
    // No branch depends on a cost, since among dozens of ports each would be mispredicted now and then.
    bits(word).fold(0, |kept, bit| {
        let cost = cost(port(place, bit));
        let kept = select(cost < *least, 0, kept) | u64::from(cost <= *least) << bit;
        *least = cost.min(*least);
        kept
    })
}

#[inline(always)]
fn port(place: usize, bit: u32) -> PortId {
    PortId(64 * place as u16 + bit as u16)
}

impl FromIterator<PortId> for PortSet {
    #[inline(always)]
    fn from_iter<I: IntoIterator<Item = PortId>>(ports: I) -> Self {
        let mut set = Self::default();
        ports.into_iter().for_each(|port| set.insert(port));
        set
    }
}

/// The port whose bit is set in the words of a [`PortSet`], if just one is.
#[inline(always)]
pub fn sole_bit(low: u64, high: impl Iterator<Item = u64>) -> Option<PortId> {
    let (mut place, mut word, mut overlap) = (0, low, false);
    for (before, next) in high.enumerate() {
        overlap |= (word != 0) & (next != 0);
        (place, word) = (select(next != 0, before + 1, place), word | next);
    }
    (!overlap & word.is_power_of_two()).then(|| port(place, word.trailing_zeros()))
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
    fn it_agrees_with_a_list_of_ports() {
        let mut random = warpsim_model::Random::new(1, 0);
        for _ in 0..5000 {
            let radix = 1 + random.below(400);
            let offers = Vec::from_iter(
                (0..random.below(6)).map(|_| (PortId(random.below(radix) as u16), random.below(3) as u32)),
            );
            let least = offers.iter().map(|offer| offer.1).min();
            let cheapest = offers.iter().filter(|offer| Some(offer.1) == least).map(|offer| offer.0);
            let (set, list) =
                (PortSet::cheapest_of(offers.clone()), std::collections::BTreeSet::from_iter(cheapest));
            assert!(set.iter().eq(list.iter().copied()));
            assert_eq!(set.sole(), list.first().copied().filter(|_| list.len() == 1));
            assert!(offers.iter().all(|(port, _)| set.contains(*port) == list.contains(port)));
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
