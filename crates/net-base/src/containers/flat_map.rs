//! A hash map whose entries can be prefetched, since a key alone says about where its entry is.

use std::fmt::{self, Debug};

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use warpsim_model::{Portable, prefetch_at};

/// The slots that it begins with.
const FIRST_SLOTS: usize = 2;

/// It probes linearly. Like a [`PortableMap`](super::portable_map::PortableMap), it only ever shows its entries in the order
/// of their keys. It keeps its room until it is told to [shrink](Self::shrink_to_fit).
#[derive(Portable)]
pub struct FlatMap<V> {
    /// None, or a power of two, of which a quarter or more are empty.
    slots: Box<[Option<(u32, V)>]>,
    len: usize,
}

impl<V> Default for FlatMap<V> {
    fn default() -> Self {
        Self { slots: Box::default(), len: 0 }
    }
}

impl<V> FlatMap<V> {
    #[inline(always)]
    pub fn len(&self) -> usize {
        self.len
    }

    #[inline(always)]
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Where the search for a key begins. The golden ratio keeps evenly spaced keys apart.
    #[inline(always)]
    fn home(&self, key: u32) -> usize {
        ((u64::from(key.wrapping_mul(0x9e37_79b9)) * self.slots.len() as u64) >> u32::BITS) as usize
    }

    #[inline(always)]
    fn wrap(&self, place: usize) -> usize {
        place & (self.slots.len() - 1)
    }

    /// The slot that has a key, or else the one that it would get.
    #[inline(always)]
    fn search(&self, key: u32) -> Result<usize, usize> {
        let mut place = self.home(key);
        while let Some(Some((own, _))) = self.slots.get(place) {
            if *own == key {
                return Ok(place);
            }
            place = self.wrap(place + 1);
        }
        Err(place)
    }

    #[inline(always)]
    pub fn get(&self, key: u32) -> Option<&V> {
        if self.is_empty() {
            return None;
        }
        self.slots[self.search(key).ok()?].as_ref().map(|(_, value)| value)
    }

    #[inline(always)]
    pub fn get_mut(&mut self, key: u32) -> Option<&mut V> {
        self.slots[self.search(key).ok()?].as_mut().map(|(_, value)| value)
    }

    /// The value at `key`, which is made first if there is none.
    #[inline]
    pub fn entry(&mut self, key: u32, make: impl FnOnce() -> V) -> &mut V {
        let mut found = self.search(key);
        self.len += usize::from(found.is_err());
        if 4 * self.len > 3 * self.slots.len() {
            self.resize(FIRST_SLOTS.max(2 * self.slots.len()));
            found = self.search(key);
        }
        let (Ok(place) | Err(place)) = found;
        &mut self.slots[place].get_or_insert_with(|| (key, make())).1
    }

    #[inline]
    pub fn remove(&mut self, key: u32) -> Option<V> {
        let mut gap = self.search(key).ok()?;
        let (_, value) = self.slots[gap].take()?;
        self.len -= 1;
        let mut place = self.wrap(gap + 1);
        // An entry whose search would now stop at the gap moves there.
        while let Some((other, _)) = self.slots[place] {
            if self.wrap(place.wrapping_sub(self.home(other))) >= self.wrap(place.wrapping_sub(gap)) {
                self.slots.swap(std::mem::replace(&mut gap, place), place);
            }
            place = self.wrap(place + 1);
        }
        Some(value)
    }

    pub fn shrink_to_fit(&mut self) {
        self.resize(if self.is_empty() { 0 } else { (2 * self.len).next_power_of_two() });
    }

    #[inline(never)]
    fn resize(&mut self, slots: usize) {
        let old = std::mem::replace(&mut self.slots, (0..slots).map(|_| None).collect());
        for (key, value) in old.into_iter().flatten() {
            let (Ok(place) | Err(place)) = self.search(key);
            self.slots[place] = Some((key, value));
        }
    }

    /// Prefetches the slot that a key probably has or would get.
    #[inline(always)]
    pub fn prefetch(&self, key: u32) {
        self.slots.get(self.home(key)).inspect(|&slot| prefetch_at(slot));
    }

    /// In the order of their keys.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (u32, &V)> {
        let mut entries = Vec::from_iter(self.slots.iter().flatten().map(|(key, value)| (*key, value)));
        entries.sort_unstable_by_key(|&(key, _)| key);
        entries.into_iter()
    }
}

impl<V: Serialize> Serialize for FlatMap<V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iter())
    }
}

impl<'de, V: Deserialize<'de>> Deserialize<'de> for FlatMap<V> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut map = Self::default();
        Vec::deserialize(deserializer)?.into_iter().for_each(|(key, value)| _ = map.entry(key, || value));
        Ok(map)
    }
}

impl<V: Debug> Debug for FlatMap<V> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_map().entries(self.iter()).finish()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use warpsim_model::Random;

    use super::*;

    #[test]
    fn a_flat_map_holds_and_saves_what_a_tree_does_as_it_grows_and_shrinks() {
        let (mut random, mut flat, mut tree) = (Random::new(1, 0), FlatMap::default(), BTreeMap::new());
        let keys = Vec::from_iter((0..300).map(|_| random.bits() as u32));
        for step in 0..20_000 {
            let key = keys[random.below(300) as usize];
            if random.chance(if step / 2500 % 2 == 0 { 0.7 } else { 0.01 }) {
                *flat.entry(key, || 0) += 1;
                *tree.entry(key).or_insert(0) += 1;
            } else {
                assert_eq!(flat.remove(key), tree.remove(&key));
            }
            if step % 7 == 0 {
                flat.shrink_to_fit();
                assert!(flat.slots.len() <= 4 * tree.len());
            }
            assert!(keys.iter().all(|&key| flat.get(key) == tree.get(&key)));
            assert_eq!(flat.len(), tree.len());
        }
        let saved = postcard::to_stdvec(&flat).unwrap();
        assert_eq!(saved, postcard::to_stdvec(&tree).unwrap());
        assert!(postcard::from_bytes::<FlatMap<i32>>(&saved).unwrap().iter().eq(flat.iter()));
    }
}
