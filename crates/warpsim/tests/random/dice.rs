//! Random choices that a seed reproduces.

use std::ops::RangeInclusive;

use warpsim_model::Random;

pub struct Dice(Random);

impl Dice {
    /// Each purpose has a stream of its own, so that a change to one leaves the others' choices alone.
    pub fn new(seed: u64, purpose: &str) -> Self {
        Self(Random::new(
            seed,
            purpose.bytes().fold(0, |hash: u64, byte| hash.wrapping_mul(131) ^ u64::from(byte)),
        ))
    }

    pub fn number(&mut self, range: RangeInclusive<u64>) -> u64 {
        range.start() + self.0.below(range.end() - range.start() + 1)
    }

    /// A number below `count`.
    pub fn index(&mut self, count: u64) -> u64 {
        self.0.below(count)
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        self.0.chance(probability)
    }

    pub fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.index(choices.len() as u64) as usize].clone()
    }

    /// With this probability, what `make` returns. A scenario leaves out the keys that are `None`.
    pub fn maybe<T>(&mut self, probability: f64, make: impl FnOnce(&mut Self) -> T) -> Option<T> {
        self.chance(probability).then(|| make(self))
    }

    pub fn shuffle<T>(&mut self, items: &mut [T]) {
        (1..items.len()).for_each(|last| items.swap(last, self.index(last as u64 + 1) as usize));
    }

    /// A time in a range of nanoseconds. Half are round numbers, so that many events fall on the same instant.
    pub fn time(&mut self, nanoseconds: RangeInclusive<u64>) -> String {
        let (least, most) = (nanoseconds.start() * 1000, nanoseconds.end() * 1000);
        let step = if self.chance(0.5) { 10u64.pow(most.max(10).ilog10() - 1) } else { 1 };
        format!("{}ps", (self.number(least..=most) / step * step).max(least))
    }
}
