//! A hash map that may be part of an LP's state.

use std::collections::HashMap;
use std::fmt::{self, Debug};
use std::hash::Hash;

use foldhash::fast::FixedState;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use warpsim_model::Portable;

/// A map may always keep room for so many entries.
const SMALL: usize = 14;

/// Its hash has no seed, so it works in every process. The order of its table depends on its history, which a rollback
/// changes, so it only ever shows its entries in the order of their keys.
pub struct PortableMap<K, V>(HashMap<K, V, FixedState>);

#[allow(unsafe_code, reason = "`HashMap` is another crate's")]
// SAFETY: it owns its table, or else points to an empty one that is part of the program, like a table of methods.
unsafe impl<K: Portable, V: Portable> Portable for PortableMap<K, V> {}

impl<K, V> Default for PortableMap<K, V> {
    fn default() -> Self {
        Self(HashMap::default())
    }
}

impl<K: Hash + Ord + Copy, V> PortableMap<K, V> {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    #[inline]
    pub fn get(&self, key: K) -> Option<&V> {
        self.0.get(&key)
    }

    #[inline]
    pub fn get_mut(&mut self, key: K) -> Option<&mut V> {
        self.0.get_mut(&key)
    }

    /// The value at `key`, which is made first if there is none.
    #[inline]
    pub fn entry(&mut self, key: K, make: impl FnOnce() -> V) -> &mut V {
        self.0.entry(key).or_insert_with(make)
    }

    /// Like a [queue](crate::containers::capacity), it gives back the room that it took at its largest.
    #[inline]
    pub fn remove(&mut self, key: K) -> Option<V> {
        let value = self.0.remove(&key);
        if self.0.capacity() > SMALL.max(8 * self.0.len()) {
            self.0.shrink_to(2 * self.0.len());
        }
        value
    }

    /// In the order of their keys.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (&K, &V)> {
        let mut entries = Vec::from_iter(&self.0);
        entries.sort_unstable_by_key(|&(&key, _)| key);
        entries.into_iter()
    }
}

impl<K: Hash + Ord + Copy + Serialize, V: Serialize> Serialize for PortableMap<K, V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.iter())
    }
}

impl<'de, K: Hash + Eq + Deserialize<'de>, V: Deserialize<'de>> Deserialize<'de> for PortableMap<K, V> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        HashMap::deserialize(deserializer).map(Self)
    }
}

impl<K: Hash + Ord + Copy + Debug, V: Debug> Debug for PortableMap<K, V> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_map().entries(self.iter()).finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn its_history_shows_neither_in_its_saved_form_nor_in_its_size() {
        let (mut plain, mut worn) = (PortableMap::default(), PortableMap::default());
        (0..10_u32).for_each(|key| _ = plain.entry(key, || key));
        (0..5000_u32).rev().for_each(|key| _ = worn.entry(key, || key));
        (10..5000).for_each(|key| _ = worn.remove(key));
        assert_eq!(postcard::to_stdvec(&worn), postcard::to_stdvec(&plain));
        assert!(worn.0.capacity() < 200, "{}", worn.0.capacity());
    }
}
