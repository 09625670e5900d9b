//! A NIC's flows, in the order of their keys. There are nearly always a few, but may be millions.

use std::collections::BTreeMap;
use std::fmt::{self, Debug};

use serde::{Deserialize, Serialize};
use warpsim_model::Portable;

/// Flows are boxed, so that a search reads only keys, and a change in the middle moves little.
#[derive(Serialize, Deserialize, Portable)]
pub struct FlowTable<K: Ord, V>(BTreeMap<K, Box<V>>);

impl<K: Ord, V> Default for FlowTable<K, V> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<K: Ord + Copy, V> FlowTable<K, V> {
    /// The flow with the greatest key that is not above `key`. If any has that packet, it is this one.
    #[inline(always)]
    pub fn at_or_before(&mut self, key: K) -> Option<(K, &mut V)> {
        self.0.range_mut(..=key).next_back().map(|(key, flow)| (*key, &mut **flow))
    }

    #[inline(always)]
    pub fn get_mut(&mut self, key: K) -> Option<&mut V> {
        self.0.get_mut(&key).map(|flow| &mut **flow)
    }

    /// The flow at `key`, which is made first if there is none.
    #[inline]
    pub fn entry(&mut self, key: K, make: impl FnOnce() -> V) -> &mut V {
        self.0.entry(key).or_insert_with(|| Box::new(make()))
    }

    pub fn remove(&mut self, key: K) -> Option<Box<V>> {
        self.0.remove(&key)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline(always)]
    pub fn iter(&self) -> impl Iterator<Item = (K, &V)> {
        self.0.iter().map(|(key, flow)| (*key, &**flow))
    }

    /// The flows that are worth prefetching.
    #[inline(always)]
    pub fn first_few(&self) -> impl Iterator<Item = &V> {
        self.0.values().take(2).map(|flow| &**flow)
    }
}

impl<K: Ord + Copy + Debug, V: Debug> Debug for FlowTable<K, V> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_map().entries(self.iter()).finish()
    }
}
