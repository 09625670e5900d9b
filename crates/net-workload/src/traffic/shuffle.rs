//! A random order of some ranks, from a formula and not a table of them all.

use warpsim_model::{Random, mix};

const ROUNDS: usize = 8;

/// A Feistel network over the next even power of two, applied until the result is in range.
#[derive(Clone, Debug)]
pub struct Shuffle {
    count: u32,
    half_bits: u32,
    /// For each value of one half of a number: what each round then flips in the other.
    flips: Box<[[u16; ROUNDS]]>,
}

impl Shuffle {
    pub fn new(count: u32, random: &mut Random) -> Self {
        let (half_bits, key) = (count.next_power_of_two().ilog2().div_ceil(2), random.bits());
        let flip =
            |half: u64, round: usize| (mix(key ^ (round as u64) << 32 ^ half) % (1 << half_bits)) as u16;
        let flips = (0..1 << half_bits).map(|half| std::array::from_fn(|round| flip(half, round))).collect();
        Self { count, half_bits, flips }
    }

    /// The rank that is at `place` in the order.
    pub fn at(&self, place: u32) -> u32 {
        self.walk(place, |step| step)
    }

    pub fn place_of(&self, rank: u32) -> u32 {
        self.walk(rank, |step| ROUNDS - 1 - step)
    }

    /// Each round undoes itself, so the same rounds in the opposite order are the inverse.
    fn walk(&self, mut number: u32, round: impl Fn(usize) -> usize) -> u32 {
        let mut halves = [number % (1 << self.half_bits), number >> self.half_bits];
        loop {
            for round in (0..ROUNDS).map(&round) {
                halves[1 - round % 2] ^= u32::from(self.flips[halves[round % 2] as usize][round]);
            }
            number = halves[1] << self.half_bits | halves[0];
            if number < self.count {
                return number;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_rank_has_one_place() {
        for count in [1, 2, 3, 16, 17, 1000] {
            let shuffle = Shuffle::new(count, &mut Random::new(1, 2));
            assert!(
                (0..count)
                    .all(|place| shuffle.at(place) < count && shuffle.place_of(shuffle.at(place)) == place)
            );
        }
    }
}
