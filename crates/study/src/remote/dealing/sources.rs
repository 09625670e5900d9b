//! Who sends a file that a scenario names to a machine that lacks it.
//!
//! The study could not send a large trace to a thousand machines in an hour. So each machine that has one passes it on.

use std::collections::HashMap;

use crate::remote::protocol::{Keeper, Key};

/// How many machines each sender serves at a time.
const FAN_OUT: usize = 3;

#[derive(Default)]
pub(super) struct Sources {
    holders: HashMap<Key, Vec<usize>>,
    /// Whom each machine is fetching from, which is one at a time. The study has no number.
    fetches: HashMap<usize, Option<usize>>,
}

impl Sources {
    /// Takes note that a machine fetches no more, and of what it now has.
    pub fn note_fetched(&mut self, host: usize, key: Option<Key>) {
        self.fetches.remove(&host);
        key.into_iter().for_each(|key| self.holders.entry(key).or_default().push(host));
    }

    pub fn forget(&mut self, host: usize) {
        self.fetches.remove(&host);
        self.holders.values_mut().for_each(|holders| holders.retain(|&holder| holder != host));
    }

    /// Whom a machine is to fetch a file from, unless all who have it are busy.
    pub fn choose(
        &mut self,
        host: usize,
        key: Key,
        shelf_of: impl Fn(usize) -> Option<Keeper>,
    ) -> Option<Keeper> {
        let (Self { holders, fetches }, mut load) = (self, HashMap::<_, usize>::new());
        fetches.remove(&host);
        fetches.values().for_each(|&source| *load.entry(source).or_default() += 1);
        let shelf = |&holder: &usize| Some((Some(holder), shelf_of(holder)?));
        let all = holders.get(&key).into_iter().flatten().filter_map(shelf).chain([(None, Keeper::Study)]);
        let load_of = |source: &Option<usize>| load.get(source).copied().unwrap_or(0);
        let (source, keeper) =
            all.min_by_key(|(source, _)| load_of(source)).filter(|it| load_of(&it.0) < FAN_OUT)?;
        fetches.insert(host, source);
        Some(keeper)
    }
}
