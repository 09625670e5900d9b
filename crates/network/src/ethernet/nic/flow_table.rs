//! A NIC's flows, in the order of their keys. There are nearly always a few, but may be many thousands.

use std::collections::VecDeque;
use std::fmt::{self, Debug};

use serde::{Deserialize, Serialize};
use warpsim_model::Portable;

use crate::capacity::ReleaseSpare;

/// Flows are boxed, so that a search reads only keys, and a change in the middle moves little.
#[derive(Serialize, Deserialize, Portable)]
pub struct FlowTable<K, V>(VecDeque<(K, Box<V>)>);

impl<K, V> Default for FlowTable<K, V> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<K: Ord + Copy, V> FlowTable<K, V> {
    /// The flow with the greatest key that is not above `key`. If any has that packet, it is this one.
    #[inline(always)]
    pub fn at_or_before(&mut self, key: K) -> Option<(K, &mut V)> {
        let place = self.0.partition_point(|(other, _)| *other <= key).checked_sub(1)?;
        self.0.get_mut(place).map(|(key, flow)| (*key, &mut **flow))
    }

    #[inline(always)]
    pub fn get_mut(&mut self, key: K) -> Option<&mut V> {
        self.at_or_before(key).filter(|(found, _)| *found == key).map(|(_, flow)| flow)
    }

    /// The flow at `key`, which is made first if there is none.
    #[inline]
    pub fn entry(&mut self, key: K, make: impl FnOnce() -> V) -> &mut V {
        let place = self.place(key).unwrap_or_else(|place| {
            self.0.insert(place, (key, Box::new(make())));
            place
        });
        &mut self.0[place].1
    }

    pub fn remove(&mut self, key: K) -> Option<Box<V>> {
        let (_, flow) = self.0.remove(self.place(key).ok()?)?;
        self.0.release_spare();
        Some(flow)
    }

    #[inline(always)]
    pub fn iter(&self) -> impl Iterator<Item = (K, &V)> {
        self.0.iter().map(|(key, flow)| (*key, &**flow))
    }

    /// The flows that are worth prefetching.
    #[inline(always)]
    pub fn first_few(&self) -> impl Iterator<Item = &V> {
        self.0.as_slices().0.iter().take(2).map(|(_, flow)| &**flow)
    }

    #[inline(always)]
    fn place(&self, key: K) -> Result<usize, usize> {
        self.0.binary_search_by_key(&key, |(key, _)| *key)
    }
}

impl<K: Ord + Copy + Debug, V: Debug> Debug for FlowTable<K, V> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_map().entries(self.iter()).finish()
    }
}
