//! A map that nearly always holds a handful of entries, but holds thousands under incast.

use std::collections::BTreeMap;
use std::fmt::{self, Debug};

use serde::{Deserialize, Serialize};
use warpsim_model::Portable;

const FEW: usize = 8;

/// The first few entries are scanned in a flat list; only the rest pay for a tree.
#[derive(Serialize, Deserialize, Portable)]
pub struct SmallMap<K: Ord, V> {
    few: Vec<(K, V)>,
    many: BTreeMap<K, V>,
}

impl<K: Ord, V> Default for SmallMap<K, V> {
    fn default() -> Self {
        Self { few: Vec::new(), many: BTreeMap::new() }
    }
}

impl<K: Ord + Copy, V> SmallMap<K, V> {
    #[inline]
    pub fn get(&self, key: K) -> Option<&V> {
        self.position(key).map_or_else(|| self.many.get(&key), |found| Some(&self.few[found].1))
    }

    /// The value at `key`, which is made first if there is none.
    #[inline]
    pub fn entry(&mut self, key: K, make: impl FnOnce() -> V) -> &mut V {
        if let Some(found) = self.position(key) {
            &mut self.few[found].1
        } else if self.few.len() < FEW && !self.many.contains_key(&key) {
            &mut self.few.push_mut((key, make())).1
        } else {
            self.many.entry(key).or_insert_with(make)
        }
    }

    #[inline]
    pub fn remove(&mut self, key: K) -> Option<V> {
        match self.position(key) {
            Some(found) => Some(self.few.swap_remove(found).1),
            None => self.remove_from_tree(key),
        }
    }

    fn remove_from_tree(&mut self, key: K) -> Option<V> {
        let value = self.many.remove(&key);
        if self.many.is_empty() {
            // A tree that is emptied entry by entry keeps its root node.
            self.many = BTreeMap::new();
        }
        value
    }

    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.few.iter().map(|(key, value)| (key, value)).chain(&self.many)
    }

    #[inline]
    fn position(&self, key: K) -> Option<usize> {
        self.few.iter().position(|(other, _)| *other == key)
    }
}

impl<K: Ord + Copy + Debug, V: Debug> Debug for SmallMap<K, V> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_map().entries(self.iter()).finish()
    }
}
