//! Sets, arrays, and statistics for each of many keys.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{Sealed, Statistics};

/// The distinct values that were seen.
#[derive(Serialize, Deserialize)]
pub struct Set<T: Ord>(BTreeSet<T>);

impl<T: Ord> Set<T> {
    /// Adds a value. It does not say whether the value is new, since that depends on order.
    pub fn insert(&mut self, value: T) {
        self.0.insert(value);
    }
}

impl<T: Ord> Default for Set<T> {
    fn default() -> Self {
        Self(BTreeSet::new())
    }
}

impl<T: Ord, V> Extend<V> for Set<T>
where
    BTreeSet<T>: Extend<V>,
{
    fn extend<I: IntoIterator<Item = V>>(&mut self, values: I) {
        self.0.extend(values);
    }
}

impl<T: Ord> Sealed for Set<T> {}

impl<T: Clone + Ord + Debug + Serialize + DeserializeOwned + Send> Statistics for Set<T> {
    type Total = BTreeSet<T>;

    fn merge(&mut self, other: Self) {
        self.0.extend(other.0);
    }

    fn total(self) -> BTreeSet<T> {
        self.0
    }
}

impl<S, const N: usize> Sealed for [S; N] {}

impl<S: Statistics, const N: usize> Statistics for [S; N]
where
    Self: Default + Serialize + DeserializeOwned,
    [S::Total; N]: Default,
{
    type Total = [S::Total; N];

    fn merge(&mut self, other: Self) {
        self.iter_mut().zip(other).for_each(|(mine, theirs)| mine.merge(theirs));
    }

    fn total(self) -> Self::Total {
        self.map(S::total)
    }
}

/// Statistics for each key that was used, such as each traffic class.
pub struct Keyed<K, S> {
    values: Vec<S>,
    /// Where each key's value is.
    places: BTreeMap<K, usize>,
    /// The last key that was used, which is likely to be the next one too, and its place.
    last: Option<(K, usize)>,
}

impl<K: Copy + Ord, S: Statistics> Keyed<K, S> {
    /// The statistics of one key, to add to.
    #[inline]
    pub fn at(&mut self, key: K) -> &mut S {
        let place = match self.last {
            Some((last, place)) if last == key => place,
            _ => self.look_up(key),
        };
        &mut self.values[place]
    }

    #[inline]
    pub(super) fn last_key(&self) -> Option<K> {
        self.last.map(|(key, _)| key)
    }

    #[inline(never)]
    fn look_up(&mut self, key: K) -> usize {
        let place = *self.places.entry(key).or_insert_with(|| {
            self.values.push(S::default());
            self.values.len() - 1
        });
        self.last = Some((key, place));
        place
    }

    /// How many keys this part of the run has used. It depends on the partition, so models may not ask.
    #[inline]
    pub(super) fn key_count(&self) -> usize {
        self.values.len()
    }

    pub(super) fn into_entries(self) -> impl Iterator<Item = (K, S)> {
        let Self { mut values, places, .. } = self;
        places.into_iter().map(move |(key, place)| (key, std::mem::take(&mut values[place])))
    }
}

impl<K, S> Default for Keyed<K, S> {
    fn default() -> Self {
        Self { values: Vec::new(), places: BTreeMap::new(), last: None }
    }
}

impl<K: Serialize, S: Serialize> Serialize for Keyed<K, S> {
    fn serialize<Z: Serializer>(&self, serializer: Z) -> Result<Z::Ok, Z::Error> {
        serializer.collect_map(self.places.iter().map(|(key, &place)| (key, &self.values[place])))
    }
}

impl<'de, K: Ord + Deserialize<'de>, S: Deserialize<'de>> Deserialize<'de> for Keyed<K, S> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let entries = BTreeMap::<K, S>::deserialize(deserializer)?.into_iter().enumerate();
        let (places, values) = entries.map(|(place, (key, value))| ((key, place), value)).unzip();
        Ok(Self { values, places, last: None })
    }
}

impl<K, S> Sealed for Keyed<K, S> {}

impl<K: Copy + Ord + Debug + Serialize + DeserializeOwned + Send, S: Statistics> Statistics for Keyed<K, S> {
    type Total = BTreeMap<K, S::Total>;

    fn merge(&mut self, other: Self) {
        other.into_entries().for_each(|(key, value)| self.at(key).merge(value));
    }

    fn total(self) -> Self::Total {
        self.into_entries().map(|(key, value)| (key, value.total())).collect()
    }
}
