//! A map whose first few entries lie in its owner, which spares a rank two cache misses for each lookup.

use serde::{Deserialize, Serialize};
use warpsim_model::Portable;

use crate::containers::portable_map::PortableMap;

#[derive(Debug, Serialize, Deserialize, Portable)]
pub struct SmallMap<V> {
    near: [Option<(u32, V)>; 2],
    rest: PortableMap<u32, V>,
}

impl<V> Default for SmallMap<V> {
    fn default() -> Self {
        Self { near: [None, None], rest: PortableMap::default() }
    }
}

impl<V> SmallMap<V> {
    #[inline]
    fn place_of(&self, key: u32) -> Option<usize> {
        self.near.iter().position(|slot| slot.as_ref().is_some_and(|&(own, _)| own == key))
    }

    #[inline]
    pub fn get(&self, key: u32) -> Option<&V> {
        match self.place_of(key) {
            Some(place) => self.near[place].as_ref().map(|(_, value)| value),
            None => self.rest.get(key),
        }
    }

    /// The value at `key`, which is made first if there is none.
    #[inline]
    pub fn entry(&mut self, key: u32, make: impl FnOnce() -> V) -> &mut V {
        let vacant = || self.near.iter().position(Option::is_none).filter(|_| self.rest.get(key).is_none());
        match self.place_of(key).or_else(vacant) {
            Some(place) => &mut self.near[place].get_or_insert_with(|| (key, make())).1,
            None => self.rest.entry(key, make),
        }
    }

    #[inline]
    pub fn remove(&mut self, key: u32) -> Option<V> {
        match self.place_of(key) {
            Some(place) => self.near[place].take().map(|(_, value)| value),
            None => self.rest.remove(key),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use warpsim_model::Random;

    use super::*;

    #[test]
    fn a_small_map_holds_what_a_plain_one_does() {
        let (mut random, mut small, mut plain) = (Random::new(1, 0), SmallMap::default(), BTreeMap::new());
        for _ in 0..10_000 {
            let key = random.below(5) as u32;
            if random.chance(0.5) {
                *small.entry(key, || 0) += 1;
                *plain.entry(key).or_insert(0) += 1;
            } else {
                assert_eq!(small.remove(key), plain.remove(&key));
            }
            assert!((0..5).all(|key| small.get(key) == plain.get(&key)));
        }
    }
}
