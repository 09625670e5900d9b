//! Some of a router's ports, as a bit for each.

use std::hint::select_unpredictable as select;
use std::ops::Range;

use crate::ids::PortId;

/// The ports of one page.
pub const PAGE: u32 = u128::BITS;

/// A set of one router's ports.
///
/// It is a chain of *pages*, and nearly always of just one. That needs no allocation, and is built in registers.
#[derive(Clone, Debug, Default)]
pub struct PortSet {
    /// Port `first + n` is bit `n`. It is zero only in an empty set.
    bits: u128,
    /// A multiple of [`PAGE`].
    first: u32,
    /// The ports beyond this page, if there are any.
    rest: Option<Box<Self>>,
}

impl PortSet {
    /// The set of one port.
    #[inline]
    pub fn only(port: PortId) -> Self {
        let port = u32::from(port.0);
        Self { bits: 1 << (port % PAGE), first: port - port % PAGE, rest: None }
    }

    /// The ports with these numbers.
    #[inline]
    pub fn range(Range { start, end }: Range<u32>) -> Self {
        let first = start - start % PAGE;
        if end > first + PAGE && start < end {
            return Self::long_range(start..end);
        }
        let below = |port: u32| 1u128.unbounded_shl(port - first).wrapping_sub(1);
        Self { bits: below(end.max(start)) - below(start), first, rest: None }
    }

    #[cold]
    fn long_range(Range { start, end }: Range<u32>) -> Self {
        let turn = (start + 1).next_multiple_of(PAGE);
        Self { rest: Some(Box::new(Self::range(turn..end))), ..Self::range(start..turn) }
    }

    /// The ports whose bits are set, where port `first + n` is bit `n`. `first` is a multiple of [`PAGE`].
    #[inline(always)]
    pub fn of_bits(first: u32, bits: u128) -> Self {
        Self { bits, first, rest: None }
    }

    /// The ports that are in either set.
    #[inline(always)]
    pub fn union(self, other: Self) -> Self {
        let clash = (self.first != other.first) & (self.bits != 0) & (other.bits != 0);
        if clash || self.rest.is_some() || other.rest.is_some() {
            return Self::merge(self, other);
        }
        Self {
            bits: self.bits | other.bits,
            first: select(self.bits == 0, other.first, self.first),
            rest: None,
        }
    }

    #[cold]
    fn merge(one: Self, other: Self) -> Self {
        if one.bits == 0 || other.bits == 0 {
            return if one.bits == 0 { other } else { one };
        }
        let (low, high) = if one.first <= other.first { (one, other) } else { (other, one) };
        let rest_of = |rest: Option<Box<Self>>| rest.map_or_else(Self::default, |rest| *rest);
        let (bits, high) = if low.first == high.first { (high.bits, rest_of(high.rest)) } else { (0, high) };
        let rest = Some(Self::merge(rest_of(low.rest), high)).filter(|rest| rest.bits != 0);
        Self { bits: low.bits | bits, first: low.first, rest: rest.map(Box::new) }
    }

    /// Adds a port.
    #[inline]
    pub fn insert(&mut self, port: PortId) {
        *self = std::mem::take(self).union(Self::only(port));
    }

    /// Whether it has a port.
    #[inline]
    pub fn contains(&self, port: PortId) -> bool {
        let only = Self::only(port);
        self.pages().any(|page| page.first == only.first && page.bits & only.bits != 0)
    }

    /// Its port, if it has just one.
    #[inline]
    pub fn sole(&self) -> Option<PortId> {
        self.has_at_most(1).then(|| self.few().next())?
    }

    /// Its ports, in ascending order.
    #[inline]
    pub fn iter(&self) -> impl Iterator<Item = PortId> {
        self.pages().flat_map(Self::few)
    }

    /// How many ports it has.
    #[inline]
    #[expect(clippy::len_without_is_empty, reason = "nothing asks that")]
    pub fn len(&self) -> u32 {
        self.pages().map(|page| page.bits.count_ones()).sum()
    }

    /// The port that is `share` / 2⁶⁴ of the way through the set, if it has any. Given a hash, that is ECMP's choice.
    #[inline]
    pub fn at_share(&self, share: u64) -> Option<PortId> {
        let mut skipped = share_of(self.len(), share);
        self.pages().find_map(|page| {
            let (lowest, ones) = (page.bits.trailing_zeros(), page.bits.count_ones());
            if skipped >= ones {
                skipped -= ones;
                None
            } else if (page.bits >> lowest).trailing_ones() == ones {
                Some(PortId((page.first + lowest + skipped) as u16))
            } else {
                page.few().nth(skipped as usize)
            }
        })
    }

    /// Whether it has no more than `count` ports, all in its first page.
    #[inline(always)]
    pub fn has_at_most(&self, count: u32) -> bool {
        (0..count).fold(self.bits, |bits, _| bits & bits.wrapping_sub(1)) == 0 && self.rest.is_none()
    }

    /// The ports of its first page, in ascending order.
    #[inline(always)]
    pub fn few(&self) -> impl Iterator<Item = PortId> {
        let (mut bits, first) = (self.bits, self.first);
        std::iter::from_fn(move || {
            let lowest = std::num::NonZero::new(bits)?.trailing_zeros();
            bits &= bits - 1;
            Some(PortId((first + lowest) as u16))
        })
    }

    /// Visits each 64 ports of which it has any: the number of the first, and a bit for each.
    #[inline(always)]
    pub fn for_each_word(&self, mut visit: impl FnMut(u32, u64)) {
        for page in self.pages() {
            let mut left = page.bits;
            while left != 0 {
                let (low, high) = (left as u64, (left >> 64) as u64);
                visit(page.first + select(low == 0, 64, 0), select(low == 0, high, low));
                left = select(low == 0, 0, u128::from(high) << 64);
            }
        }
    }

    #[inline(always)]
    fn pages(&self) -> impl Iterator<Item = &Self> {
        std::iter::successors(Some(self), |page| page.rest.as_deref())
    }
}

impl FromIterator<PortId> for PortSet {
    #[inline]
    fn from_iter<I: IntoIterator<Item = PortId>>(ports: I) -> Self {
        ports.into_iter().map(Self::only).fold(Self::default(), Self::union)
    }
}

/// The number below `count` that is `share` / 2⁶⁴ of the way there.
#[inline(always)]
pub fn share_of(count: u32, share: u64) -> u32 {
    ((u128::from(share) * u128::from(count)) >> 64) as u32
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
    use std::collections::BTreeSet;

    use warpsim_model::Random;

    use super::*;

    fn numbers(set: &PortSet) -> Vec<u32> {
        set.iter().map(|port| port.0.into()).collect()
    }

    #[test]
    fn a_range_has_just_its_ports() {
        for range in [0..0, 0..1, 0..64, 63..65, 0..128, 127..129, 128..128, 128..256, 5..700, 65_000..65_535]
        {
            assert_eq!(numbers(&PortSet::range(range.clone())), Vec::from_iter(range));
        }
    }

    #[test]
    fn it_agrees_with_an_ordered_set() {
        let mut random = Random::new(1, 0);
        for _ in 0..2000 {
            let (mut set, mut plain, radix) = (PortSet::default(), BTreeSet::new(), 1 + random.below(600));
            for _ in 0..12 {
                let [port, other] = [(); 2].map(|()| PortId(random.below(radix) as u16));
                if random.chance(0.5) {
                    set.insert(port);
                } else {
                    set = PortSet::from_iter([port, other]).union(set);
                    plain.insert(other);
                }
                plain.insert(port);
                assert_eq!(Vec::from_iter(set.iter()), Vec::from_iter(plain.iter().copied()));
                assert_eq!(set.sole(), plain.first().copied().filter(|_| plain.len() == 1));
                assert_eq!(set.contains(other), plain.contains(&other));
            }
        }
    }
}
