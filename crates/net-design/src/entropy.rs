//! Load balancing at the sender: which of its entropies, and so which path, a flow gives each packet.

use num_integer::gcd;
use serde::{Deserialize, Serialize};
use warpsim_model::{Portable, Random, Time};
use warpsim_net_base::state::AnyState;

use crate::balancing::{Echo, LoadBalancing};

/// How many entropies REPS remembers.
const CACHED: u8 = 8;

/// The plane of a connection that does not spray.
#[inline]
pub fn plane_of(entropy: u16, planes: usize) -> usize {
    (usize::from(entropy) * planes) >> u16::BITS
}

/// A flow's choice of entropies in one plane. They are numbered from 0.
#[derive(Debug, Serialize, Deserialize, Portable)]
pub enum Entropies {
    /// Always the first.
    Ecmp,
    Oblivious(Permutation),
    Reps(RepsCache),
    /// The state of a program's own [`Balancer`](crate::balancing::Balancer).
    Own(Box<AnyState>),
}

/// A walk that visits each value once, by a step that has no factor in common with their count.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, Portable)]
pub struct Permutation {
    at: u16,
    step: u16,
    left: u32,
}

/// The entropies that have lately come back unmarked.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, Portable)]
pub struct RepsCache {
    ring: [u16; CACHED as usize],
    /// Where the next one goes. The `unused` ones are just before it, and the `stored` ones are the ring's first.
    end: u8,
    unused: u8,
    stored: u8,
    /// While a flow is frozen, it goes round the stored ones and tries no others.
    cycle: u8,
}

impl Entropies {
    #[inline(always)]
    pub fn new(rule: &LoadBalancing, now: Time) -> Self {
        match rule {
            LoadBalancing::Own(own) => Self::Own(Box::new(own.start(now))),
            LoadBalancing::Ecmp => Self::Ecmp,
            LoadBalancing::Oblivious => Self::Oblivious(Permutation::default()),
            LoadBalancing::Reps => Self::Reps(RepsCache::default()),
        }
    }

    /// The next of `count` values. The flow may be `frozen_until` some time after a timeout.
    #[inline(always)]
    pub fn next(
        &mut self,
        (rule, count): (&LoadBalancing, u32),
        [now, frozen_until]: [Time; 2],
        random: &mut Random,
    ) -> u16 {
        if let Self::Reps(cache) = self {
            return cache.next(now < frozen_until).unwrap_or_else(|| Self::draw(count, random));
        }
        if let Self::Ecmp = self { 0 } else { self.next_by_other_rule((rule, count), now, random) }
    }

    /// Whether the next is just a [random one](Self::draw), unless the flow is frozen.
    #[inline(always)]
    pub fn will_draw(&self) -> bool {
        matches!(self, Self::Reps(RepsCache { unused: 0, .. }))
    }

    #[inline(always)]
    pub fn draw(count: u32, random: &mut Random) -> u16 {
        random.below(count.into()) as u16
    }

    #[cold]
    #[inline(never)]
    fn next_by_other_rule(
        &mut self,
        (rule, count): (&LoadBalancing, u32),
        now: Time,
        random: &mut Random,
    ) -> u16 {
        match (self, rule) {
            (Self::Oblivious(round), _) => round.next(count, random),
            (Self::Own(state), LoadBalancing::Own(own)) => own.choose(state, count, now, random),
            _ => 0,
        }
    }

    /// Notes a timeout. If it `is_repeated`, the paths that a frozen flow keeps to may all be dead, so REPS tries new entropies until
    /// one comes back.
    pub fn on_timeout(&mut self, rule: &LoadBalancing, is_repeated: bool, now: Time) {
        match (self, rule) {
            (Self::Reps(cache), _) if is_repeated => *cache = RepsCache::default(),
            (Self::Own(state), LoadBalancing::Own(own)) => own.on_timeout(state, now),
            _ => {}
        }
    }

    #[inline(always)]
    pub fn on_echo(&mut self, rule: &LoadBalancing, echo: Echo) {
        match (&mut *self, rule) {
            (Self::Own(state), LoadBalancing::Own(own)) => own.on_echo(state, echo),
            _ if echo.is_congested => {}
            _ => self.recycle(echo.entropy),
        }
    }

    /// Notes that a packet with this entropy has crossed the fabric unmarked.
    #[inline(always)]
    fn recycle(&mut self, entropy: u16) {
        if let Self::Reps(RepsCache { ring, end, unused, stored, .. }) = self {
            ring[usize::from(*end % CACHED)] = entropy;
            (*end, *unused, *stored) =
                ((*end + 1) % CACHED, CACHED.min(*unused + 1), CACHED.min(*stored + 1));
        }
    }
}

impl Permutation {
    #[inline]
    fn next(&mut self, count: u32, random: &mut Random) -> u16 {
        if self.left == 0 {
            let mut draw = || random.below(count.into()) as u32;
            let at = draw() as u16;
            let step = std::iter::repeat_with(draw).find(|&step| gcd(step, count) == 1);
            *self = Self { at, step: step.unwrap_or(1) as u16, left: count };
        }
        let ahead = u32::from(self.at) + u32::from(self.step);
        (self.at, self.left) = (if ahead < count { ahead } else { ahead - count } as u16, self.left - 1);
        self.at
    }
}

impl RepsCache {
    #[inline]
    fn next(&mut self, is_frozen: bool) -> Option<u16> {
        if is_frozen && self.stored > 0 {
            std::hint::cold_path();
            self.cycle = (self.cycle + 1) % self.stored;
            return Some(self.ring[usize::from(self.cycle)]);
        }
        let oldest = (self.end + CACHED - self.unused) % CACHED;
        self.unused = self.unused.checked_sub(1)?;
        Some(self.ring[usize::from(oldest)])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const THAWED: [Time; 2] = [Time(5), Time::ZERO];

    #[test]
    fn oblivious_spraying_uses_each_value_once_a_round_in_a_new_order() {
        let random = &mut Random::new(1, 0);
        for count in [1, 2, 12, 64, 1 << 16] {
            let mut entropies = Entropies::Oblivious(Permutation::default());
            let mut round =
                || {
                    Vec::from_iter((0..count).map(|_| {
                        u32::from(entropies.next((&LoadBalancing::Oblivious, count), THAWED, random))
                    }))
                };
            let (mut first, second) = (round(), round());
            assert!(count < 12 || first != second);
            first.sort_unstable();
            assert_eq!(first, Vec::from_iter(0..count));
        }
    }

    #[test]
    fn reps_reuses_the_last_eight_oldest_first_and_keeps_to_them_while_frozen() {
        let (mut entropies, random) = (Entropies::Reps(RepsCache::default()), &mut Random::new(1, 0));
        (100..110).for_each(|entropy| entropies.recycle(entropy));
        let mut draw =
            |times| Vec::from_iter((0..9).map(|_| entropies.next((&LoadBalancing::Reps, 1), times, random)));
        assert_eq!(draw(THAWED), [102, 103, 104, 105, 106, 107, 108, 109, 0]);
        assert!(draw([Time(5), Time(6)]).iter().all(|entropy| (102..110).contains(entropy)));
    }
}
